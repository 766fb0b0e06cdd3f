//! Where a member with an empty disk starts its log (R4).

use std::ops::ControlFlow;

use larkspur_proof::{Batch, Committee, Height};

use crate::Checkpoint;

/// The search for the batch to start from. The member needs every batch that is not settled, and
/// every id that may not be forgotten, which is also what its peers must keep. It finds the place
/// by probing certified batches, so no peer can make it start too late, or much too early.
pub struct StartSearch {
    goal: Height,
    /// Known once the goal's batch has come: all ids before the start must expire before this.
    before_ms: Option<u64>,
    early_enough: Height,
    too_late: Height,
}

impl StartSearch {
    /// Searches up to `goal`, the highest certified height that the member knows of.
    pub fn new(goal: Height) -> Self {
        Self { goal, before_ms: None, early_enough: Height(1), too_late: goal.next() }
    }

    /// The height to fetch next, or `Break` with the height to start at once the search is over.
    pub fn next(&self) -> ControlFlow<Height, Height> {
        let (early, late) = (self.early_enough.0, self.too_late.0);
        if self.before_ms.is_none() {
            ControlFlow::Continue(self.goal)
        } else if late.saturating_sub(early) <= 1 + (self.goal.0 - early.min(self.goal.0)) / 16 {
            ControlFlow::Break(self.early_enough)
        } else {
            // Halve the gap, but go back gradually, as recent batches are the cheap ones to get.
            let back = (self.goal.next().0 - late).saturating_mul(3).max(64);
            ControlFlow::Continue(Height(early.midpoint(late).max(late.saturating_sub(back))))
        }
    }

    /// Learns from the batch that [`Self::next`] asked for.
    pub fn probe(&mut self, committee: &Committee, batch: &Batch) {
        let header = batch.header();
        let checkpoint = Checkpoint::of(committee, header, &batch.checkpoint);
        let Some(before_ms) = self.before_ms else {
            let (settled, closed_ms) = checkpoint
                .map_or((Height(0), 0), |it| (it.state.settled_height, it.state.closed_ms));
            (self.before_ms, self.too_late) = (Some(closed_ms), self.goal.min(settled.plus(2)));
            return;
        };
        match checkpoint.is_some_and(|checkpoint| checkpoint.earlier_expiry_ms < before_ms) {
            true => self.early_enough = header.height,
            false => self.too_late = header.height,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larkspur_proof::{Tc, codec::Codec, fixtures::Fixture, merkle::History};

    use super::*;
    use crate::{ChainState, RecoveryNonce};

    /// The start in a log of 20 batches, in which batch h holds an id that expires at h.
    fn start(closed_ms: u64, settled_height: Height) -> Height {
        let (fixture, mut search) = (Fixture::new(4), StartSearch::new(Height(20)));
        let mut batch = fixture.log().append(100, Vec::new());
        let genesis = ChainState::genesis(&fixture.committee);
        let mut state = ChainState { log_time_ms: 100, closed_ms, settled_height, ..genesis };
        loop {
            let height = match search.next() {
                ControlFlow::Continue(height) => height,
                ControlFlow::Break(start) => return start,
            };
            (Arc::make_mut(&mut batch.certified).header.height, state.ballot.block.height) =
                (height, height);
            let (recovery_nonces, history) = (Vec::<RecoveryNonce>::new(), History::default());
            let checkpoint = [
                None::<Tc>.to_bytes(),
                state.to_bytes(),
                recovery_nonces.to_bytes(),
                history.to_bytes(),
                (height.0 - 1).to_bytes(),
            ];
            batch.checkpoint = checkpoint.concat().into();
            search.probe(&fixture.committee, &batch);
        }
    }

    /// The ledger may still force an id that expires just as the round closed (S5).
    #[test]
    fn a_start_skips_no_id_that_expires_at_the_close_and_no_unsettled_batch() {
        for height in 10..=15 {
            assert_eq!(start(height, Height(19)), Height(height));
            assert_eq!(start(100, Height(height - 1)), Height(height));
        }
    }
}
