//! The history bound (R18): which batches a member needs. An empty log starts by it (R4), and
//! pruning stops at it (W5).

use larkspur_proof::{Committee, Header, Height};

use crate::{ChainState, IdKey};

/// A member needs every batch that is not settled, and every batch that could hold an id which can
/// still be claimed.
///
/// No id is claimed again once the log has absorbed a round that closed after its expiry (S5). Only
/// rounds that settled batches have absorbed count, as a later batch may be lost on every member, and
/// is then derived again. And no id outlives its batch's log time by more than the greatest lifetime.
/// So a header alone shows that its batch, and all before it, can be done without.
///
/// It also needs the batches that its next share will answer for, however old they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryBound {
    settled: Height,
    closed_ms: u64,
    log_time_ms: u64,
    lookback: u64,
}

impl HistoryBound {
    /// The bound that holds once the batch with this state in its checkpoint is settled.
    pub fn new(committee: &Committee, last_settled: &ChainState) -> Self {
        let (settled, closed_ms) = (last_settled.ballot.block.height, last_settled.closed_ms);
        Self { settled, closed_ms, log_time_ms: 0, lookback: 0 }.in_epoch_of(committee)
    }

    /// The same bound for the batches of another epoch. The greatest lifetime can only rise, so an
    /// epoch's bound is safe for the earlier ones too. But members may have pruned those by their own.
    #[must_use]
    pub fn in_epoch_of(self, committee: &Committee) -> Self {
        let closed_ms = self.closed_ms;
        let log_time_ms = start_of_second(closed_ms).saturating_sub(lifetime_ms(committee));
        Self { log_time_ms, lookback: committee.lookback(), ..self }
    }

    /// The height of the last settled batch, which is always needed.
    pub fn settled(&self) -> Height {
        self.settled
    }

    /// No batch after the last settled one claims an id that expires before this.
    pub fn closed_ms(&self) -> u64 {
        self.closed_ms
    }

    /// The batches from this log time on are needed. Members also keep the last batch before it, as
    /// that is where an empty log starts: its header proves that no earlier one is needed.
    pub fn log_time_ms(&self) -> u64 {
        self.log_time_ms
    }

    /// An empty log starts no later than this, whatever the log times are.
    pub fn latest_start(&self) -> Height {
        Height(self.settled.0.saturating_sub(self.lookback.max(1)))
    }

    /// Whether a member needs the batch with this header.
    pub fn needs(&self, header: &Header) -> bool {
        header.height > self.latest_start() || header.log_time_ms >= self.log_time_ms
    }

    /// The earliest close of a round after which no id of this batch, or of an earlier one, matters.
    pub fn released_at_ms(committee: &Committee, header: &Header) -> u64 {
        let latest_expiry_ms = header.log_time_ms.saturating_add(lifetime_ms(committee));
        start_of_second(latest_expiry_ms).saturating_add(IdKey::EXPIRY_STEP_MS)
    }
}

fn lifetime_ms(committee: &Committee) -> u64 {
    committee.parameters().max_lifetime_ms.into()
}

/// The duplicate check compares expiries in whole seconds (S4), so the bound splits no second.
fn start_of_second(ms: u64) -> u64 {
    ms - ms % IdKey::EXPIRY_STEP_MS
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn a_batch_is_needed_until_a_close_is_past_the_whole_second_of_its_latest_possible_expiry() {
        let committee = Fixture::new(4).committee;
        let mut state = ChainState::genesis(&committee);
        state.ballot.block.height = Height(8 + Header::MAX_LOOKBACK);
        // The batch's log time, the close, and whether it is needed. The lifetime is 300 s.
        let table = [
            (1, 0, true),
            (5_000, 305_000, true),
            (5_000, 305_999, true),
            (5_000, 306_000, false),
            (5_999, 306_000, false),
            (6_000, 306_000, true),
            (u64::MAX, u64::MAX - 1, true),
        ];
        for row @ (log_time_ms, closed_ms, is_needed) in table {
            state.closed_ms = closed_ms;
            let bound = HistoryBound::new(&committee, &state);
            let header = Header { height: Height(8), log_time_ms, ..Header::genesis(&committee) };
            assert_eq!(bound.needs(&header), is_needed, "{row:?}");
            assert_eq!(HistoryBound::released_at_ms(&committee, &header) > closed_ms, is_needed);
            assert!(bound.needs(&Header { height: Height(9), ..header }));
        }
    }
}
