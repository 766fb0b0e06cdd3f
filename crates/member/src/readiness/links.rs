//! Whom to count out so that the rest of a committee are all linked to each other.
//!
//! That is a vertex cover of the graph of missing links. Faulty members choose which of their own links
//! count as missing, so they can make any greedy choice too large, and the search has to be exact.

use larkspur_proof::{MemberId, MemberSet};

/// For each member, the peers to which it has no link. It is symmetric.
pub(super) struct MissingLinks(pub(super) Vec<MemberSet>);

impl MissingLinks {
    /// Members of `among` without whom no link is missing. They are at most `spare` if that is possible.
    pub(super) fn count_out(&self, among: MemberSet, spare: usize) -> MemberSet {
        let greedy = self.greedy_cover(among);
        if greedy.len() <= spare { greedy } else { self.cover(among, spare).unwrap_or(greedy) }
    }

    /// Whoever lacks the most links goes first. After a mistake, those are the members to look at.
    fn greedy_cover(&self, among: MemberSet) -> MemberSet {
        let mut left = among;
        while let Some((_, worst)) = self.degrees(left).max() {
            left.remove(worst);
        }
        among.difference(left)
    }

    /// A cover of at most `spare` members. Either a member is in it, or all that it has no link to are.
    /// It branches only where those are at least three, so it takes about 1.47^`spare` steps at worst.
    fn cover(&self, among: MemberSet, spare: usize) -> Option<MemberSet> {
        let Some((most, worst)) = self.degrees(among).max() else {
            return Some(MemberSet::default());
        };
        if self.disjoint_pairs(among) > spare {
            return None;
        }
        let with = |chosen: MemberSet| {
            let rest = self.cover(among.difference(chosen), spare.checked_sub(chosen.len())?)?;
            Some(rest.union(chosen))
        };
        match self.degrees(among).find(|&(degree, _)| degree == 1) {
            // Its one peer covers all that it would.
            Some((_, leaf)) => with(self.peers(leaf, among)),
            // Only cycles are left, in which any member is as good as another.
            None if most == 2 => with(MemberSet::from_iter([worst])),
            None => with(MemberSet::from_iter([worst])).or_else(|| with(self.peers(worst, among))),
        }
    }

    /// The size of a greedy matching. No cover is smaller.
    fn disjoint_pairs(&self, among: MemberSet) -> usize {
        let mut left = among;
        for member in among.iter() {
            if let Some(peer) = self.peers(member, left).iter().next()
                && left.contains(member)
            {
                left = left.difference(MemberSet::from_iter([member, peer]));
            }
        }
        (among.len() - left.len()) / 2
    }

    /// The members that lack any link, each after the number that it lacks.
    fn degrees(&self, among: MemberSet) -> impl Iterator<Item = (usize, MemberId)> {
        among.iter().map(move |it| (self.peers(it, among).len(), it)).filter(|it| it.0 > 0)
    }

    fn peers(&self, member: MemberId, among: MemberSet) -> MemberSet {
        self.0[member.index()].intersection(among)
    }
}

#[cfg(test)]
mod tests {
    use rand::{prelude::*, rngs::StdRng};

    use super::*;

    fn graph(size: u8, pairs: impl IntoIterator<Item = (u8, u8)>) -> (MissingLinks, MemberSet) {
        let mut missing = vec![MemberSet::default(); size.into()];
        for (first, second) in pairs.into_iter().filter(|it| it.0 != it.1) {
            missing[usize::from(first)].insert(MemberId(second));
            missing[usize::from(second)].insert(MemberId(first));
        }
        (MissingLinks(missing), (0..size).map(MemberId).collect())
    }

    fn is_cover(links: &MissingLinks, all: MemberSet, out: MemberSet) -> bool {
        links.degrees(all.difference(out)).next().is_none()
    }

    #[test]
    fn three_liars_of_ten_cannot_have_four_honest_members_counted_out() {
        let (links, all) = graph(10, [(0, 9), (0, 6), (1, 9), (1, 7), (2, 9), (2, 8)]);
        assert_eq!(links.greedy_cover(all).len(), 4);
        assert_eq!(links.count_out(all, 3), (0..3).map(MemberId).collect());
    }

    #[test]
    fn it_finds_a_cover_whenever_trying_every_set_does() {
        let random = &mut StdRng::seed_from_u64(1);
        for count in (0..2_000).map(|it| it % 30) {
            let mut member = || random.random_range(0..10);
            let (links, all) = graph(10, (0..count).map(|_| (member(), member())));
            let covers = (0..1 << 10).map(MemberSet).filter(|&it| is_cover(&links, all, it));
            let least = covers.map(MemberSet::len).min().unwrap();
            let found = links.cover(all, least).unwrap();
            assert!(is_cover(&links, all, found) && found.len() == least);
            assert_eq!(least.checked_sub(1).and_then(|it| links.cover(all, it)), None);
        }
    }

    /// Sparse, regular graphs make it branch most. With less to spare, it must rule out every choice.
    #[test]
    fn a_hundred_members_are_searched_whichever_links_a_third_of_them_deny() {
        let random = &mut StdRng::seed_from_u64(1);
        for (reach, denied) in [33, 45, 55, 66, 100]
            .into_iter()
            .flat_map(|it| [2, 3, 4, 5, 8, 20].map(|denied| (it, denied)))
        {
            let mut pairs = Vec::new();
            for _ in 0..denied {
                let mut peers = Vec::from_iter(0..reach);
                peers.shuffle(random);
                pairs.extend((0..33).zip(peers));
            }
            let (links, all) = graph(100, pairs);
            for spare in 0..=33 {
                let out = links.count_out(all, spare);
                assert!(is_cover(&links, all, out) && (spare < 33 || out.len() <= 33));
            }
        }
    }
}
