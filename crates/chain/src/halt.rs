//! The errors after which a member must not go on.

use std::sync::Arc;

use larkspur_proof::{CertifiedHeader, Height, Round};

use crate::IndexFailure;

/// Why a member must stop for good rather than risk a wrong answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    /// More than f members are faulty.
    #[error(
        "the committee committed something at height {height} that contradicts this member's log"
    )]
    Forked {
        /// Where it showed.
        height: Height,
        /// The certificate that showed it, if one did.
        rival: Option<Arc<CertifiedHeader>>,
    },
    /// The ledger broke its own rules, and going on could give a transaction a second position.
    #[error("the ledger's round {0} forces a transaction that had expired, or that lives too long")]
    ForcedOutOfTime(Round),
    /// The disk has been in a later epoch than the member knows of. It can go on once it has the
    /// closing proofs that lead there.
    #[error("the data is of epoch {0}, and this member lacks the closing proofs that lead there")]
    LaterEpoch(u64),
    /// See [`IndexFailure`].
    #[error(transparent)]
    Index(#[from] IndexFailure),
    /// The disk passed its checksums, yet holds something that this member cannot have written.
    #[error("the {0} on disk cannot be read")]
    Unreadable(&'static str),
}
