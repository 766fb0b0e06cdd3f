//! The two slow steps by which the log grows: deriving batches, and indexing their ids. Each owns
//! all that it reads, so it can run on another thread while the [`crate::Log`] moves on.

use std::sync::Arc;

use larkspur_proof::{Committee, Header, MemberSet};

use crate::{
    ChainState, Contents, Derived, Halt, HeldEntries, IdIndex, IndexFailure, Source,
    UncertifiedBatch,
    derive::{Derivation, End},
};

/// Derives one chain of batches on top of a log as it was.
///
/// The index of ids is shared with that log. So a result is right only if, when it is finished,
/// the index has taken no batch but its ancestors.
pub struct Deriver {
    pub(crate) committee: Arc<Committee>,
    pub(crate) ids: Arc<dyn IdIndex>,
    pub(crate) log_end: End,
    /// The batches after `log_end`, oldest first. The index may have some of their ids.
    pub(crate) ahead: Vec<Arc<Derived>>,
}

impl Deriver {
    /// The header that the next batch will follow.
    pub fn last(&self) -> &Header {
        self.ahead.last().map_or(self.log_end.chain.last(), |last| &last.batch.header)
    }

    /// Sequencing (S1 to S6): the batch of the next block, whose contents are derivable. `state` is the
    /// chain's state after the block, and `good` is the lanes whose clients' signatures in it are all
    /// valid.
    pub fn derive(
        &mut self,
        contents: &Contents,
        state: Arc<ChainState>,
        good: MemberSet,
    ) -> Result<Arc<Derived>, Halt> {
        let derivation = Derivation::new(&self.committee, (&self.log_end, &*self.ids), &self.ahead);
        let derived = Arc::new(derivation.run(contents, state, good)?);
        self.ahead.push(derived.clone());
        Ok(derived)
    }
}

/// Records the ids of committed batches, and joins them with their payloads.
pub struct Indexer {
    pub(crate) ids: Arc<dyn IdIndex>,
}

/// A batch whose ids the index has. Only a restart takes them back, so it must join the log.
pub struct Indexed {
    pub(crate) derived: Arc<Derived>,
    pub(crate) batch: UncertifiedBatch<HeldEntries>,
    source: Source,
}

/// The payloads of a block that its batch takes over (S10).
pub enum Payloads {
    /// Those of its first body, to which the batch can refer.
    InFirstBody(Contents),
    /// Some are in further bodies, so the batch writes them all again.
    Scattered(Contents),
}

impl Indexer {
    /// Records the ids of the next committed batch.
    pub fn index(&self, derived: Arc<Derived>, payloads: &Payloads) -> Result<Indexed, Halt> {
        let UncertifiedBatch { header, entries, .. } = &derived.batch;
        if !self.ids.claim_all(header.first_index, entries)? {
            return Err(IndexFailure("it has an id that it did not have before".into()).into());
        }
        let (batch, source) = match payloads {
            Payloads::InFirstBody(contents) => derived.with_payloads(contents),
            Payloads::Scattered(contents) => (derived.with_payloads(contents).0, Source::Inline),
        };
        Ok(Indexed { derived, batch, source })
    }
}

impl Indexed {
    /// What its block became.
    pub fn derived(&self) -> &Derived {
        &self.derived
    }

    /// Marks the batch as owed (R23) if it has a bare part, and says whether it has.
    pub fn mark_owed(&mut self) -> bool {
        let HeldEntries::Partial(entries) = Arc::make_mut(&mut self.batch.entries) else {
            return false;
        };
        Arc::make_mut(entries).mark_owed();
        true
    }

    /// The batch with the transactions that are here, and where those are on the disk.
    pub fn into_batch(self) -> (UncertifiedBatch<HeldEntries>, Source) {
        (self.batch, self.source)
    }
}
