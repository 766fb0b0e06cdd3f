//! What a member stores, drops, loses and refills.

use super::{
    Bundle, Lanes, Rule,
    bundle::{self, Bundles, RIVALS},
    state::{LEASE, Member, Refill, State},
};

impl Lanes {
    /// M1: what a member would store if it were sent it or had fetched it.
    pub(super) fn accepts(&self, state: &State, member: &Member) -> Bundles {
        let refused = if self.keeps(Rule::MatchManifest) { Bundle::Mismatched.bit() } else { 0 };
        let wanted = !state.passed() | state.unsettled();
        bundle::set_of(&self.bundles) & wanted & !refused & !member.disks
    }

    /// M8.
    pub(super) fn may_drop(&self, state: &State, bundle: Bundle) -> bool {
        if bundle.is_in(state.committed) {
            return self.obeys(Rule::KeepUntilSettled, bundle.is_in(state.settled));
        }
        let rival_has_qc =
            || bundle.is_in(RIVALS) && self.ordered(state) & RIVALS & !bundle.bit() != 0;
        self.obeys(Rule::KeepUnordered, bundle.is_in(state.passed()))
            || (!self.keeps(Rule::KeepUntilRivalCommits) && rival_has_qc())
    }

    /// A member starts with only `kept` on its disks, and begins to refill (M9).
    pub(super) fn lose_disks(&self, state: &mut State, at: usize, kept: Bundles) {
        // The fresh block is at least the next one, and the earliest is the worst for safety.
        let blocks = if self.keeps(Rule::OutlastLease) { LEASE as u8 } else { 1 };
        let refills = kept == 0 || self.keeps(Rule::RefillAtEveryStart);
        let owed = if refills { state.unsettled() } else { 0 };
        let member = &mut state.members[at];
        (member.disks, member.refill) = (kept, Some(Refill { blocks, owed }));
    }

    /// The sketch's rule in place of the lease: all who hear of a start forget that member's
    /// acknowledgements, and every report.
    pub(super) fn forget_start(state: &mut State, started: usize, unaware: usize) {
        for (at, member) in state.members.iter_mut().enumerate() {
            member.forgotten = 0;
            if at == started {
                member.forgotten = std::mem::take(&mut member.acknowledged)[LEASE - 1];
            }
            (member.reported, member.is_unaware) = ([0; LEASE], at == unaware);
        }
    }

    /// M9: whether a member that is refilling may say that it is whole.
    pub(super) fn is_refilled(&self, state: &State, member: &Member) -> bool {
        let Some(Refill { blocks, mut owed }) = member.refill else { return false };
        if !self.keeps(Rule::RefillOnlyCommitted) {
            // A Byzantine member acknowledges them all.
            owed |= bundle::set_of(&self.bundles) & !state.passed();
        }
        blocks == 0 && self.obeys(Rule::RefillPayloads, owed & !member.disks == 0)
    }

    /// A block commits, so every stamp is one block older (M4).
    pub(super) fn commit(&self, state: &mut State, block: &[Bundle]) {
        let added = bundle::set_of(block);
        state.committed |= added;
        let was_extended = state.parent.take() == Some(block);
        for member in &mut state.members {
            member.votes = [if was_extended { member.votes[1] } else { 0 }, 0];
            if self.keeps(Rule::Lease) {
                for stamped in [&mut member.acknowledged, &mut member.reported] {
                    stamped.rotate_right(1);
                    stamped[0] = 0;
                }
            }
            if let Some(refill) = member.refill.as_mut().filter(|refill| refill.blocks > 0) {
                *refill = Refill { blocks: refill.blocks - 1, owed: refill.owed | added };
            }
        }
    }

    /// The ledger takes the oldest bundle that it lacks. Even a Byzantine member may have posted it.
    pub(super) fn settle(state: &mut State) {
        state.settled |= bundle::each(state.unsettled()).next().map_or(0, Bundle::bit);
        for refill in state.members.iter_mut().filter_map(|member| member.refill.as_mut()) {
            refill.owed &= !state.settled;
        }
    }
}
