//! The base ledger: the production ledger state, and its rounds so far.

use std::sync::Arc;

use larkspur_ledger::{Forced, LedgerState, MemoryLog};
use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Height, Inbox, Round, Transaction, fixtures::Fixture,
};

use crate::oracle::{Promise, Verdict};

pub struct Ledger {
    fixture: Arc<Fixture>,
    state: LedgerState,
    archive: MemoryLog,
    rounds: Vec<Inbox>,
    /// The batches as they were posted, and those that close epochs.
    batches: Vec<Batch>,
    closing_proofs: Vec<ClosingProof>,
}

impl Ledger {
    pub fn new(fixture: Arc<Fixture>) -> Self {
        let state = LedgerState::new(fixture.committee.clone());
        let (archive, rounds, batches, closing_proofs) = Default::default();
        Self { fixture, state, archive, rounds, batches, closing_proofs }
    }

    pub fn posted(&self) -> Height {
        self.state.posted().height
    }

    /// The posted batches, from height 1.
    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    pub fn closing_proofs(&self) -> &[ClosingProof] {
        &self.closing_proofs
    }

    /// The ledger must take whatever the committee has certified.
    pub fn post(&mut self, batch: &Batch, signers: &Fixture) -> Verdict {
        let (mut real, closing_proof) = (batch.clone(), ClosingProof::of(batch));
        // The ledger's state verifies a closing proof itself, so that needs real signatures.
        if closing_proof.is_some() {
            let members = batch.certified.certificate.signers.iter().map(|member| member.0);
            let certificate = signers.certificate(batch.header(), members);
            real.certified =
                Arc::new(CertifiedHeader { certificate, ..(*batch.certified).clone() });
        }
        if let Err(rejection) = self.state.accept(&real, &mut self.archive) {
            return Promise::Settled.broken(format!("the ledger says: {rejection}"));
        }
        self.batches.push(batch.clone());
        self.closing_proofs.extend(closing_proof);
        Ok(())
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
        &self.batches[..self.settled_height().0 as usize]
    }
}
