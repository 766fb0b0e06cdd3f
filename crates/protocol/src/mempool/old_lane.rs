//! Carrying a member's own transactions from one epoch into the next (N9).

use std::iter;

use larkspur_chain::{BareEntries, Checkpoint};
use larkspur_proof::{MemberId, Transaction, codec::Codec};
use larkspur_safety::Safety;

use super::{Mempool, lane::OwnLane, pass_own_bundles};
use crate::{context::Context, time::Belief};

/// A member's lanes of an epoch that has closed.
pub struct OldLane {
    pub(super) lanes: [OwnLane; 2],
    epoch: u64,
    member: MemberId,
    /// Its view of a jump of its clock, which goes to the same replica (T5).
    pub(crate) clock: Option<Belief>,
}

impl OldLane {
    /// Their transactions, in each lane's order. If the log has not reached the closing header, some of them may
    /// be in the batches that it lacks.
    pub fn transactions(&self) -> impl DoubleEndedIterator<Item = &Transaction> {
        self.lanes.iter().flat_map(OwnLane::transactions)
    }
}

impl Mempool {
    /// A member that still has an earlier lane has not joined this epoch, and has taken nothing in.
    pub fn into_old_lane(self, cx: &Context) -> OldLane {
        let own =
            OldLane { lanes: self.own, epoch: cx.committee.epoch(), member: cx.me, clock: None };
        self.old_lane.unwrap_or(own)
    }

    /// Only once the log has the whole of the old lane's epoch is it known which transactions are
    /// left. One that was excluded must not go out again, or it could follow what came after it (L2).
    pub fn inherit(&mut self, safety: &Safety, old: OldLane) {
        if safety.log().last().epoch_of_child().is_some_and(|(next, _)| next > old.epoch) {
            for (new, old) in iter::zip(&mut self.own, &old.lanes) {
                new.reopen(old.transactions());
                new.has_gaps = old.has_gaps;
            }
        } else {
            self.old_lane = Some(old);
        }
    }

    /// Takes a batch of the old lane's epoch, which has just been fetched.
    pub(super) fn advance_old_lane(
        &mut self,
        cx: &mut Context,
        safety: &Safety,
        entries: &BareEntries,
    ) {
        let Some(mut old) = self.old_lane.take() else { return };
        let batch = safety.last_certified().filter(|batch| batch.header().epoch == old.epoch);
        let checkpoint = batch.and_then(|it| Checkpoint::from_bytes(it.checkpoint().clone()).ok());
        if let Some(Checkpoint { state, .. }) = checkpoint {
            pass_own_bundles(cx, safety, (&mut old.lanes, old.member), (&state, entries));
        }
        self.inherit(safety, old);
    }
}
