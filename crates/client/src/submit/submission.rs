//! What a caller submits, and what it gets back.

use std::time::Instant;

use larkspur_api::{Code, Refusal};
use larkspur_proof::{MemberId, Preconfirmation, Transaction, TxId};

/// How a submission ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The transaction has this position for ever. The pre-confirmation has been verified.
    Confirmed(Preconfirmation),
    /// The transaction is invalid, or every member that this submission reached declined it.
    /// [`Code::retry`] says whether sending it again can help. It may settle all the same: ask
    /// for its fate before signing a replacement.
    Refused(Refusal),
    /// A member may have taken the transaction, and no confirmation came in time. Send the same
    /// bytes again, which is always safe, or look the id up.
    Unknown {
        /// Why some member declined it, if any did.
        last_refusal: Option<Code>,
    },
}

/// Which members a transaction may go through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// One of the nearest that has room, and others if that one fails.
    #[default]
    Nearest,
    /// This member first, unless it is known to be failing, and then as [`Route::Nearest`].
    First(MemberId),
    /// This member only, and only once: nothing is tried again, and any refusal is that one
    /// member's word. Like the routes above, it promises no order.
    Pinned(MemberId),
    /// As part of the [`Stream`](crate::Stream) with this number, which the caller chooses. It lets
    /// one [`Submitter`](crate::Submitter) feed many streams.
    Stream(u64),
}

/// A transaction for a [`Submitter`](crate::Submitter).
#[derive(Clone, Debug)]
pub struct Submission {
    /// What to submit. Two submissions of the same bytes each get their own answer.
    pub transaction: Transaction,
    /// The caller's own number, which comes back in the [`Answer`].
    pub token: u64,
    /// Through whom.
    pub route: Route,
}

/// The end of one [`Submission`].
#[derive(Clone, Debug)]
pub struct Answer {
    /// The submission's token.
    pub token: u64,
    /// The transaction's id.
    pub id: TxId,
    /// When the outcome was known and verified.
    pub at: Instant,
    /// A pre-confirmation here leaves out the transaction.
    pub outcome: Outcome,
}
