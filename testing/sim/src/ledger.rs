//! The base ledger: the production ledger state, and its rounds so far.

use std::sync::Arc;

use larkspur_ledger::{Forced, LedgerState, MemoryLog};
use larkspur_proof::{Batch, Height, Inbox, Round, Transaction, fixtures::Fixture};

use crate::oracle::{Promise, Verdict};

pub struct Ledger {
    fixture: Arc<Fixture>,
    state: LedgerState,
    archive: MemoryLog,
    rounds: Vec<Inbox>,
}

impl Ledger {
    pub fn new(fixture: Arc<Fixture>) -> Self {
        let state = LedgerState::new(fixture.committee.clone());
        Self { fixture, state, archive: MemoryLog::default(), rounds: Vec::new() }
    }

    pub fn posted(&self) -> Height {
        self.state.posted().height
    }

    /// The posted batches, from height 1.
    pub fn batches(&self) -> &[Batch] {
        self.archive.batches()
    }

    /// The ledger must take whatever the committee has certified.
    pub fn post(&mut self, batch: &Batch) -> Verdict {
        match self.state.accept(batch, &mut self.archive) {
            Ok(_) => Ok(()),
            Err(rejection) => Promise::Settled.broken(format!("the ledger says: {rejection}")),
        }
    }

    /// `None` if the ledger refuses.
    pub fn force(&mut self, transaction: &Transaction, unix_ms: u64) -> Option<Forced> {
        self.state.force(transaction, unix_ms, &self.archive).ok()
    }

    pub fn close(&mut self, unix_ms: u64) {
        let mut inbox = self.state.close(unix_ms, &self.fixture.ledger);
        inbox.round = self.fixture.finalize(inbox.round.header);
        self.archive.add_round(&inbox.round.header);
        self.rounds.push(inbox);
    }

    pub fn last_round(&self) -> Round {
        Round(self.rounds.len() as u64)
    }

    pub fn round(&self, round: Round) -> Option<&Inbox> {
        self.rounds.get(round.0.checked_sub(1)? as usize)
    }

    /// A valid child of the true round before it, which the ledger has not closed and never will.
    pub fn false_round(&self, round: Round) -> Option<Inbox> {
        let parent = &self.round(Round(round.0 - 1))?.round.header;
        Some(self.fixture.log().round(round, parent.closed_ms + 1, parent.digest(), Vec::new()))
    }

    pub fn settled_height(&self) -> Height {
        self.state.last_round().map_or(Height(0), |round| round.settled_height)
    }

    /// The settled batches, from height 1.
    pub fn settled(&self) -> &[Batch] {
        &self.archive.batches()[..self.settled_height().0 as usize]
    }
}
