//! How a member knows that it cannot have signed in an epoch yet, whatever its disk says (N8).

use larkspur_chain::Checkpoint;
use larkspur_proof::{Committees, codec::Codec};

/// A random number that one process puts in each plan that it accepts. A closing block that has it
/// was made after the process started, so no earlier process took part in the next epoch.
#[derive(Debug)]
pub struct ProcessNonce {
    nonce: u128,
    /// The last epoch for which this process has started a replica.
    started: Option<u64>,
}

impl ProcessNonce {
    /// `random` must be secret, and must never be read from a disk.
    pub fn new(random: u128) -> Self {
        Self { nonce: random, started: None }
    }

    /// The number, for [`larkspur_proof::Plan::accept`].
    pub fn get(&self) -> u128 {
        self.nonce
    }

    /// Whether the member is known never to have run in the newest epoch, and so need not abstain
    /// (R12). Call it each time that this process starts a replica.
    pub fn is_first_start(&mut self, committees: &Committees) -> bool {
        let epoch = Some(committees.newest().epoch());
        let is_first_replica = self.started < epoch;
        self.started = self.started.max(epoch);
        let closing = committees.last_closing();
        let checkpoint = closing.and_then(|it| Checkpoint::from_bytes(it.checkpoint.clone()).ok());
        let mut nonces = checkpoint.into_iter().flat_map(|checkpoint| checkpoint.recovery_nonces);
        is_first_replica && nonces.any(|it| it.nonce == self.nonce)
    }
}
