//! The promises, checked by somebody who sees every message and every disk.

mod early;
mod liveness;
mod log;
mod payloads;
mod signing_history;

use std::fmt;

pub use early::EarlyShares;
pub use liveness::{Circumstances, Duty, LivenessBound, Stall};
pub use log::CertifiedLog;
pub use signing_history::SigningHistory;

/// What a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Promise {
    /// P1: no two certificates that could be made, early or final, give a position two transactions, or a
    /// transaction two positions.
    Unique,
    /// P2: the ledger takes every certified batch, and has settled a prefix of the certified log.
    Settled,
    /// P4: a member that stays up confirms or refuses all that it was given.
    Answered,
    /// P5: only well-signed, fitting and unexpired transactions get a position from the committee.
    Authentic,
    /// P6: whatever could be certified is on an honest member's disk until it is settled.
    Durable,
    /// P7: an honest member never signs two things that conflict, and is never blamed or unread.
    Blameless,
    /// P8: a forced transaction has the slot on its receipt, or an earlier position.
    Forced,
    /// Honest members derive the same batch at each height, and so never have to halt.
    Agreement,
    /// What one member is given in one stream keeps its order.
    StreamOrder,
    /// Joining and freshness (R5, R7): a member that says it is in sync has every batch that was
    /// published before it started, or longer ago than its greatest lag.
    InSync,
    /// What a member holds in memory is bounded.
    Bounded,
    /// While the network is timely, every healthy member keeps to the [`LivenessBound`].
    Liveness,
    /// Once the faults heal, every live honest member catches up, votes and confirms again.
    Progress,
    /// The replica keeps to what its disk, its encoding and its caller expect, and never panics.
    Contract,
    /// An honest member keeps the voting rules, and starts an empty log where it should (R4).
    /// Breaking one is not yet harm.
    Rules,
}

impl Promise {
    pub(crate) fn broken(self, what: String) -> Verdict {
        Err(Violation { promise: self, what })
    }

    /// Whether it holds however many members are faulty.
    pub(crate) fn holds_beyond_f(self) -> bool {
        matches!(self, Self::Blameless | Self::Contract | Self::Rules)
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}

pub type Verdict = Result<(), Violation>;

/// Returns a violation of the promise unless the condition holds.
macro_rules! ensure {
    ($holds:expr, $promise:expr, $($what:tt)*) => {
        match $holds {
            true => {}
            false => return $promise.broken(format!($($what)*)),
        }
    };
}

pub(crate) use ensure;
