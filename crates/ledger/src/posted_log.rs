//! The accepted batches and the final rounds, which grow with the log and so live outside the state machine.

use std::collections::BTreeMap;

use larkspur_chain::IndexFailure;
use larkspur_proof::{Batch, Digest, Height, Round, RoundHeader, TxId};

/// The batches that a [`LedgerState`](crate::LedgerState) has accepted, and the rounds that it has closed. It forgets nothing.
pub trait PostedLog {
    /// The running index of the entry that gives `id` its position, if there is one.
    fn index_of(&self, id: &TxId) -> Result<Option<u64>, IndexFailure>;

    /// The digest of the header at `height`, which has been appended.
    fn digest_at(&self, height: Height) -> Result<Digest, IndexFailure>;

    /// The header of a final round. The state's owner adds each as it closes.
    fn round(&self, round: Round) -> Result<RoundHeader, IndexFailure>;

    /// Adds the next batch, which has passed every check.
    fn append(&mut self, batch: &Batch) -> Result<(), IndexFailure>;
}

/// A posted log for simulations and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryLog {
    batches: Vec<Batch>,
    indexes: BTreeMap<TxId, u64>,
    rounds: BTreeMap<Round, RoundHeader>,
}

impl MemoryLog {
    /// Every batch, from height 1.
    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    /// Adds a round that has closed.
    pub fn add_round(&mut self, round: &RoundHeader) {
        self.rounds.insert(round.round, round.clone());
    }
}

impl PostedLog for MemoryLog {
    fn index_of(&self, id: &TxId) -> Result<Option<u64>, IndexFailure> {
        Ok(self.indexes.get(id).copied())
    }

    fn digest_at(&self, height: Height) -> Result<Digest, IndexFailure> {
        let batch = height.0.checked_sub(1).and_then(|at| self.batches.get(at as usize));
        let digest = batch.map(|batch| batch.header().digest());
        digest.ok_or_else(|| IndexFailure(format!("no batch has height {height}")))
    }

    fn round(&self, round: Round) -> Result<RoundHeader, IndexFailure> {
        self.rounds.get(&round).cloned().ok_or_else(|| IndexFailure(format!("no round {round}")))
    }

    fn append(&mut self, batch: &Batch) -> Result<(), IndexFailure> {
        let first = batch.header().first_index;
        let live = batch.entries.live().map(|(entry, tx)| (*tx.id(), first + u64::from(entry)));
        self.indexes.extend(live);
        self.batches.push(batch.clone());
        Ok(())
    }
}
