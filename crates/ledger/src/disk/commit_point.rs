//! How far the ledger's own files reached when it last answered anyone (G12).

use larkspur_proof::{Height, Round, codec_of_fields};

use super::label::LedgerId;

/// It is saved as each store's safety state, after all that it covers has been synced. So a record
/// before it that is not intact is damage, and never an interrupted write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CommitPoint {
    pub(super) ledger: LedgerId,
    pub(super) posted: Height,
    pub(super) round: Round,
    /// An offset in `forced`.
    pub(super) forced_end: u64,
}

codec_of_fields!(CommitPoint { ledger, posted, round, forced_end });

impl CommitPoint {
    /// How far both directories are known to have come. One without a commit point may be empty.
    pub(super) fn reached_by_both(ledger: LedgerId, points: [Option<Self>; 2]) -> Self {
        let [Some(first), Some(second)] = points else {
            return Self { ledger, posted: Height(0), round: Round(0), forced_end: 0 };
        };
        Self {
            ledger,
            posted: first.posted.min(second.posted),
            round: first.round.min(second.round),
            forced_end: first.forced_end.min(second.forced_end),
        }
    }

    /// How far either has come.
    pub(super) fn max(self, other: Self) -> Self {
        Self {
            ledger: self.ledger,
            posted: self.posted.max(other.posted),
            round: self.round.max(other.round),
            forced_end: self.forced_end.max(other.forced_end),
        }
    }
}
