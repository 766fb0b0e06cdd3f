//! The two schedules that nobody can influence: who leads a view, and the order of lanes in a block.

use larkspur_proof::{Committee, Digest, Domain, Height, MemberId, codec::Codec};

use crate::{BundleRef, View};

const SHUFFLE: Domain = Domain::new("larkspur/lot/v1");

/// The leader shuffle (E1): each member leads once in a rotation of n views, in a pseudo-random
/// order that is new in each rotation. It depends on the view's number alone, so members at any
/// heights agree on it, and Byzantine members seldom lead many views in a row.
pub fn leader(committee: &Committee, view: View) -> MemberId {
    let size = committee.size() as u64;
    let mut lots = lots(committee, view.0 / size);
    lots.select_nth_unstable((view.0 % size) as usize).1.1
}

/// Deputies (T12): the f members that lead a view, in this order, if its leader cannot. The order is
/// new in each view, so no member inherits the views of several dead leaders in a row.
pub fn deputies(committee: &Committee, view: View) -> Vec<MemberId> {
    let (mut lots, leader) = (lots(committee, view.0), leader(committee, view));
    lots.sort_unstable();
    let others = lots.into_iter().map(|(_, member)| member).filter(|&member| member != leader);
    others.take(committee.max_faulty()).collect()
}

/// Each member's lot in the draw of this number.
fn lots(committee: &Committee, number: u64) -> Vec<(Digest, MemberId)> {
    let draw = [committee.network().to_bytes(), number.to_bytes()].concat();
    let lot = |member: MemberId| (SHUFFLE.hash(&[&draw[..], &[member.0]].concat()), member);
    committee.ids().map(lot).collect()
}

/// The lane order (B2): a block lists every lane's first bundle, then every lane's second, and so
/// on. Each pass starts at the lane whose number is the height modulo n. So a leader chooses how
/// far each lane goes, and nothing about the order. Each lane's own bundles keep their order.
/// All light lanes come before any bulk lane.
pub fn interleave(committee: &Committee, height: Height, bundles: &[BundleRef]) -> Vec<BundleRef> {
    let size = committee.size();
    let first_lane = (height.0 % size as u64) as usize;
    let mut passes = [0usize; 1 << u8::BITS];
    let with_place = |bundle: &BundleRef| {
        let (lane, pass) = (bundle.lane, &mut passes[usize::from(bundle.lane.0)]);
        *pass += 1;
        ((lane.is_bulk(), *pass, (lane.member().index() + size - first_lane) % size), *bundle)
    };
    let mut placed: Vec<_> = bundles.iter().map(with_place).collect();
    placed.sort_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, bundle)| bundle).collect()
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{MemberSet, fixtures::Fixture};

    use super::*;
    use crate::{Block, ChainState, Cursor, Lane};

    #[test]
    fn each_view_has_f_deputies_other_than_its_leader_and_every_member_is_often_the_first() {
        let committee = &Fixture::new(31).committee;
        let mut firsts = [0; 31];
        for view in (0..12_400).map(View) {
            let deputies = deputies(committee, view);
            let members = MemberSet::from_iter(deputies.iter().copied());
            assert!(members.len() == 10 && !members.contains(leader(committee, view)));
            firsts[deputies[0].index()] += 1;
        }
        assert!(firsts.iter().all(|count| (300..500).contains(count)), "{firsts:?}");
    }

    #[test]
    fn ten_who_lead_in_a_row_once_do_not_do_so_again() {
        let committee = &Fixture::new(31).committee;
        let leaders = Vec::from_iter((0..31 * 100).map(|view| leader(committee, View(view))));
        assert!(
            leaders.chunks(31).all(|all| MemberSet::from_iter(all.iter().copied()).len() == 31)
        );
        let (party, later) = (&leaders[..10], &leaders[31..]);
        let runs = later.split(|member| !party.contains(member));
        assert!(runs.map(<[_]>::len).max() < Some(8));
    }

    #[test]
    fn a_block_is_valid_in_only_one_order() {
        let committee = &Fixture::new(4).committee;
        let genesis = ChainState::genesis(committee);
        let is_valid = |order: [(u8, u64); 6]| {
            let name = |(lane, sequence)| BundleRef {
                lane: Lane(lane),
                cursor: Cursor { incarnation: 0, sequence },
                ..BundleRef::default()
            };
            let block = Block {
                view: View(1),
                parent: genesis.ballot.block,
                views_ended: 0,
                log_time_ms: 1,
                round: None,
                bundles: order.map(name).into(),
                recovery_nonces: Vec::new(),
                tc: None,
                plan: None,
            };
            genesis.after(committee, &block).is_some()
        };
        let right = [(1, 0), (3, 0), (0, 0), (3, 1), (128 + 1, 0), (128, 0)];
        assert!(is_valid(right));
        for (a, b) in (0..6).flat_map(|b| (0..b).map(move |a| (a, b))) {
            let mut swapped = right;
            swapped.swap(a, b);
            assert!(!is_valid(swapped), "{swapped:?}");
        }
    }
}
