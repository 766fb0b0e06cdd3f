//! The batches that a member has derived, and that are not in its log yet (C7).
//!
//! They form one chain on top of the log. From the newest to the oldest, each is:
//!
//! 1. being derived, by a job;
//! 2. a *draft*, which assumes a verdict on its clients' signatures. Nothing may be signed for it;
//! 3. *decided*: the verdict has come, and is the one that was assumed (K2);
//! 4. committed, and being indexed by a job;
//! 5. indexed, and so bound to join the log.

use std::{collections::VecDeque, sync::Arc};

use larkspur_chain::{BlockId, ChainState, Derived, Halt, Indexed, Log, Payloads};
use larkspur_proof::{Header, MemberSet};

use crate::{
    Finished, Job,
    jobs::{Draft, Outcome, Ticket, Underived, Work},
};

/// None of this is on disk, and it binds the member to nothing: the signer keeps the headers that do.
#[derive(Default)]
pub struct Ahead {
    /// The decided batches, oldest first, and then the drafts.
    batches: Vec<Arc<Derived>>,
    drafts: VecDeque<Draft>,
    /// How many of `batches` have gone to the index, and the oldest of those, which it has finished.
    given_to_index: usize,
    indexed: VecDeque<Indexed>,
    /// The jobs that are under way.
    deriving: Option<Ticket>,
    indexing: Option<Ticket>,
}

impl Ahead {
    /// The decided batches.
    pub fn batches(&self) -> &[Arc<Derived>] {
        &self.batches
    }

    /// Those, and then the drafts.
    fn chain(&self) -> impl DoubleEndedIterator<Item = &Arc<Derived>> {
        self.batches.iter().chain(self.drafts.iter().map(|draft| &draft.derived))
    }

    /// How many blocks have a decided batch or a draft.
    pub fn derived_blocks(&self) -> usize {
        self.batches.len() + self.drafts.len()
    }

    /// The state after the newest of them.
    pub fn state(&self) -> Option<&Arc<ChainState>> {
        self.chain().next_back().map(|derived| &derived.checkpoint().state)
    }

    /// Drops the batches from where they leave `path`, which begins at the end of the log, with the
    /// committed blocks. If they merely go further than `path`, all are kept.
    pub fn follow(&mut self, path: &[BlockId]) {
        let leaves = |(derived, id): (&Arc<Derived>, &BlockId)| block_of(derived) != *id;
        let fork = self.chain().zip(path).position(leaves);
        if let Some(at) = fork {
            assert!(at >= self.given_to_index, "a committed block is never abandoned (V8)");
            self.drafts.truncate(at.saturating_sub(self.batches.len()));
            self.batches.truncate(at);
        }
    }

    /// The block of the oldest draft.
    pub fn undecided(&self) -> Option<BlockId> {
        self.drafts.front().map(|draft| block_of(&draft.derived))
    }

    /// Takes the verdict on that block, and returns its batch if the draft was right. If not, every
    /// draft must be derived again.
    pub fn decide(&mut self, good: MemberSet) -> Option<&Arc<Derived>> {
        let Some(draft) = self.drafts.pop_front_if(|draft| draft.good == good) else {
            self.drafts.clear();
            return None;
        };
        self.batches.push(draft.derived);
        self.batches.last()
    }

    pub fn is_deriving(&self) -> bool {
        self.deriving.is_some()
    }

    /// The job that derives these blocks, which must continue the chain.
    pub fn begin_deriving(&mut self, log: &Log, blocks: Vec<Underived>) -> Job {
        let deriver = Box::new(log.deriver(self.chain().cloned().collect()));
        let ticket = self.deriving.insert(Ticket::default()).clone();
        Job { ticket, work: Work::Derive(deriver, blocks) }
    }

    /// How many batches the index may have ids of, beyond those of the log.
    pub fn given_to_index(&self) -> usize {
        self.given_to_index
    }

    pub fn is_indexing(&self) -> bool {
        self.indexing.is_some()
    }

    /// The job that indexes the batches of the next blocks, which must be committed.
    pub fn begin_indexing(&mut self, log: &Log, blocks: Vec<Payloads>) -> Job {
        let batches = self.batches[self.given_to_index..][..blocks.len()].iter().cloned();
        self.given_to_index += blocks.len();
        let batches = batches.zip(blocks).collect();
        let ticket = self.indexing.insert(Ticket::default()).clone();
        Job { ticket, work: Work::Index(log.indexer(), batches) }
    }

    /// Takes the result of a job that is under way, and ignores any other.
    ///
    /// Drafts count only if the chain still ends where their job began. The index then has no batch
    /// but their ancestors. Otherwise it may have taken one from elsewhere (C5) while the job read it,
    /// so the drafts, or their failure, mean nothing.
    pub fn finish(
        &mut self,
        log: &Log,
        Finished { ticket, outcome }: Finished,
    ) -> Result<(), Halt> {
        let is_awaited = |job: &mut Option<Ticket>| job.take_if(|it| *it == ticket).is_some();
        match outcome {
            Outcome::Derived(parent, drafts) if is_awaited(&mut self.deriving) => {
                let last = self.chain().next_back().map_or(log.last(), |it| &it.batch().header);
                if last.digest() == parent {
                    self.drafts.extend(drafts?);
                }
            }
            Outcome::Indexed(indexed) if is_awaited(&mut self.indexing) => {
                self.indexed.extend(indexed?);
            }
            _ => {}
        }
        Ok(())
    }

    /// The oldest batch, if it is indexed. It must then be [passed](Self::pass).
    pub fn take_indexed(&mut self) -> Option<Indexed> {
        self.indexed.pop_front().inspect(|_| self.given_to_index -= 1)
    }

    /// Notes that `header` has joined the log. If it is a rival, no batch here follows it.
    pub fn pass(&mut self, header: &Header) {
        if self.chain().next().is_none_or(|oldest| oldest.batch().header != *header) {
            self.batches.clear();
            self.drafts.clear();
        } else if self.batches.is_empty() {
            self.drafts.pop_front();
        } else {
            self.batches.remove(0);
        }
    }
}

fn block_of(derived: &Derived) -> BlockId {
    derived.checkpoint().state.ballot.block
}
