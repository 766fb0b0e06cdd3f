//! The work on batches that [`crate::Safety`] hands to its caller, to be done on other threads.
//!
//! The caller may delay a job, drop it, or bring its result to a later start of the member. It cannot
//! make or alter a result, and `ahead.rs` decides whether one still counts.

use std::{fmt, sync::Arc};

use larkspur_chain::{ChainState, Contents, Derived, Deriver, Halt, Indexed, Indexer, Payloads};
use larkspur_proof::{Digest, MemberSet};

/// What a job does. One of each kind may be under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// Derives the batches of some blocks.
    Derive,
    /// Records the ids of some committed batches.
    Index,
}

/// Work that takes time in proportion to the transactions of a few blocks.
#[must_use = "the log stalls until this is run"]
pub struct Job {
    pub(crate) ticket: Ticket,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    Derive(Box<Deriver>, Vec<Underived>),
    /// Each batch with the payloads that it takes over.
    Index(Indexer, Vec<(Arc<Derived>, Payloads)>),
}

/// A derivable block, the state after it, and the lanes that are not known to be bad in it.
pub(crate) struct Underived {
    pub contents: Contents,
    pub state: Arc<ChainState>,
    pub good: MemberSet,
}

/// The batch that a block becomes if exactly these lanes turn out to be good (K2).
pub(crate) struct Draft {
    pub derived: Arc<Derived>,
    pub good: MemberSet,
}

/// The result of a [`Job`]. Hand it back to the replica that asked for it.
pub struct Finished {
    pub(crate) ticket: Ticket,
    pub(crate) outcome: Outcome,
}

pub(crate) enum Outcome {
    /// With the digest of the header that the drafts follow.
    Derived(Digest, Result<Vec<Draft>, Halt>),
    Indexed(Result<Vec<Indexed>, Halt>),
}

/// Tells jobs apart by the address of an allocation. A number would let the result of a job from
/// before a restart, which read another index, pass for that of a new one.
#[derive(Clone, Default)]
pub(crate) struct Ticket(Arc<()>);

impl PartialEq for Ticket {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Job {
    /// What it does.
    pub fn kind(&self) -> JobKind {
        match self.work {
            Work::Derive(..) => JobKind::Derive,
            Work::Index(..) => JobKind::Index,
        }
    }

    /// How many transactions it works on.
    pub fn transactions(&self) -> usize {
        match &self.work {
            Work::Derive(_, blocks) => {
                blocks.iter().map(|it| it.contents.block().load().transactions).sum()
            }
            Work::Index(_, batches) => {
                batches.iter().map(|(it, _)| it.batch().header.count as usize).sum()
            }
        }
    }

    /// Does the work. It may read the disk.
    pub fn run(self) -> Finished {
        let outcome = match self.work {
            Work::Derive(mut deriver, blocks) => {
                let parent = deriver.last().digest();
                let draft = |Underived { contents, state, good }| {
                    Ok(Draft { derived: deriver.derive(&contents, state, good)?, good })
                };
                Outcome::Derived(parent, blocks.into_iter().map(draft).collect())
            }
            Work::Index(indexer, batches) => {
                let index = |(derived, payloads)| indexer.index(derived, &payloads);
                Outcome::Indexed(batches.into_iter().map(index).collect())
            }
        };
        Finished { ticket: self.ticket, outcome }
    }
}

impl Finished {
    /// What its job did.
    pub fn kind(&self) -> JobKind {
        match self.outcome {
            Outcome::Derived(..) => JobKind::Derive,
            Outcome::Indexed(_) => JobKind::Index,
        }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Job").field(&self.kind()).finish_non_exhaustive()
    }
}

impl fmt::Debug for Finished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Finished").field(&self.kind()).finish_non_exhaustive()
    }
}
