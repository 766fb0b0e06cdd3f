//! How far the ledger's own files reached when it last answered anyone (G12).

use larkspur_proof::{Height, Round, codec_of_fields};

use super::label::LedgerId;

/// It is saved as the store's safety state, after all that it covers has been synced. So a record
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
