//! Deferred acknowledgements (L13): in a large committee, a small bundle is at first acknowledged only to
//! its own member and to the leaders.
//!
//! Otherwise each member reads n acknowledgements of each of n lanes in every tick. The others need them
//! only if the bundle is not committed in good time, to report it (L5) or to fetch it (L7).

use std::collections::{BTreeMap, VecDeque};

use larkspur_chain::{BundleRef, Cursor};
use larkspur_proof::{MemberId, MemberSet};

use crate::context::Context;

/// The acknowledgements of a larger bundle cost under an eighth of what it does, even with 100 members.
/// They go to all at once, as such bundles make the stockpiles that must be fetched early (L12).
const SMALL_BYTES: usize = 48 << 10;
/// At this many, the oldest are told to everyone at once.
const MOST_DEFERRED: usize = 1 << 14;

#[derive(Default)]
pub struct Deferred {
    /// What everyone has yet to be told, and since when. Oldest first.
    names: VecDeque<(BundleRef, u64)>,
    /// The members that have been told all of that.
    leaders: MemberSet,
}

impl Deferred {
    /// Takes the names that can wait out of `held`, and returns who is told which of them now. While
    /// bundles have few holders, all need to know who those are (J4).
    pub fn defer(
        &mut self,
        cx: &Context,
        held: &mut Vec<BundleRef>,
    ) -> BTreeMap<MemberId, Vec<BundleRef>> {
        let mut told = BTreeMap::<_, Vec<_>>::new();
        if !cx.defers_acknowledgements() || cx.takes_manifests() {
            return told;
        }
        for name in held.extract_if(.., |it| it.lane != cx.me && it.load.bytes <= SMALL_BYTES) {
            self.names.push_back((name, cx.clock.now_ms));
            let mut peers = self.leaders;
            peers.insert(name.lane);
            peers.iter().for_each(|peer| told.entry(peer).or_default().push(name));
        }
        told
    }

    /// These peers lead this view and the next. Returns the new ones, and what they have missed.
    pub fn follow(
        &mut self,
        leaders: MemberSet,
        committed: &[Cursor],
    ) -> (MemberSet, Vec<BundleRef>) {
        let new = leaders.difference(std::mem::replace(&mut self.leaders, leaders));
        let names = self.names.iter().map(|(name, _)| *name).take_while(|_| !new.is_empty());
        (new, names.filter(|name| is_uncommitted(name, committed)).collect())
    }

    /// The bundles that should have been committed by now, and are not.
    pub fn take_late(&mut self, cx: &Context, committed: &[Cursor]) -> Vec<BundleRef> {
        // A tick until the leader has heard, its next block, and the proposal, votes and order votes.
        let wait_ms = cx.tick_ms() + cx.block_ms() + 5 * cx.round_trip_ms / 2;
        let mut late = Vec::new();
        while let Some(&(name, since_ms)) = self.names.front() {
            if is_uncommitted(&name, committed) {
                if self.names.len() < MOST_DEFERRED && !cx.clock.passed(since_ms, wait_ms) {
                    break;
                }
                late.push(name);
            }
            self.names.pop_front();
        }
        late
    }
}

fn is_uncommitted(name: &BundleRef, committed: &[Cursor]) -> bool {
    name.cursor >= committed[name.lane.index()]
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Load;

    use super::*;
    use crate::fixtures::{Member, SIZE};

    #[test]
    fn a_small_bundle_is_told_to_its_member_and_the_leaders_and_to_all_only_if_it_is_late() {
        let (mut member, mut deferred) = (Member::leader_of(1), Deferred::default());
        (member.cx.tuning.defer_acknowledgements, member.cx.round_trip_ms) = (Some(true), 100);
        let me = member.cx.me;
        let [one, other, leader, next] = [1, 2, 3, 4].map(|it| MemberId((me.0 + it) % SIZE as u8));
        let name = |lane, bytes| BundleRef {
            lane,
            load: Load { transactions: 1, bytes },
            ..BundleRef::default()
        };
        let [prompt, late, large, own] =
            [name(one, 1), name(other, 1), name(other, SMALL_BYTES + 1), name(me, 1)];
        let mut committed = [Cursor::default(); SIZE];
        deferred.follow(MemberSet::from_iter([leader]), &committed);

        let mut held = vec![prompt, late, large, own];
        let told = deferred.defer(&member.cx, &mut held);
        assert_eq!(held, [large, own]);
        assert_eq!(
            told,
            [(one, vec![prompt]), (other, vec![late]), (leader, vec![prompt, late])].into()
        );

        committed[one.index()] = prompt.cursor.next();
        let missed = deferred.follow(MemberSet::from_iter([leader, next]), &committed);
        assert_eq!(missed, (MemberSet::from_iter([next]), vec![late]));
        for (now_ms, expected) in [(303, vec![]), (304, vec![late]), (999, vec![])] {
            member.set_time(now_ms);
            assert_eq!(deferred.take_late(&member.cx, &committed), expected);
        }
    }
}
