//! The batches that a member has derived before their blocks were committed (C7).

use std::sync::Arc;

use larkspur_chain::{BlockId, ChainState, Derived};
use larkspur_proof::Header;

/// One chain of batches on top of the log, oldest first. None of this is on disk, and it binds the
/// member to nothing: the signer keeps the headers that do.
#[derive(Default)]
pub struct Ahead {
    batches: Vec<Derived>,
}

impl Ahead {
    pub fn batches(&self) -> &[Derived] {
        &self.batches
    }

    /// The state after the newest batch's block.
    pub fn state(&self) -> Option<&Arc<ChainState>> {
        self.batches.last().map(|derived| &derived.checkpoint().state)
    }

    /// Drops the batches from where they leave `path`, which begins at the end of the log. If they
    /// merely go further than `path`, all are kept.
    pub fn follow(&mut self, path: &[BlockId]) {
        let leaves = |(derived, id): (&Derived, &BlockId)| block_of(derived) != *id;
        if let Some(at) = self.batches.iter().zip(path).position(leaves) {
            self.batches.truncate(at);
        }
    }

    pub fn push(&mut self, derived: Derived) {
        self.batches.push(derived);
    }

    /// Notes that `header` has joined the log. If it is a rival, no batch here follows it.
    pub fn pass(&mut self, header: &Header) {
        match self.batches.first().is_some_and(|oldest| oldest.batch().header == *header) {
            true => drop(self.batches.remove(0)),
            false => self.batches.clear(),
        }
    }
}

fn block_of(derived: &Derived) -> BlockId {
    derived.checkpoint().state.ballot.block
}
