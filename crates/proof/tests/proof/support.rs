//! Logs, rounds and vouchers to test with.

use std::{ops::Range, sync::Arc};

use larkspur_proof::{
    Batch, CertifiedHeader, Inbox, Preconfirmation, Transaction, Voucher,
    fixtures::{Fixture, Log},
    merkle::{self, Path, Tree},
};

pub const NOW_MS: u64 = 1_700_000_000_000;
pub const EXPIRY_MS: u64 = NOW_MS + 60_000;

pub fn transactions(fixture: &Fixture, salts: Range<u64>) -> Vec<Transaction> {
    salts.map(|salt| fixture.transaction(salt, EXPIRY_MS)).collect()
}

/// The pre-confirmation of slot `entry`, with its transaction.
pub fn confirmed(batch: &Batch, entry: u32) -> Preconfirmation {
    let transaction = batch.entries.transactions().get(entry as usize).cloned();
    Preconfirmation { transaction, ..batch.preconfirmation(entry).unwrap() }
}

/// `proof`, with an early certificate by the same signers.
pub fn early(fixture: &Fixture, proof: &Preconfirmation) -> Preconfirmation {
    let signers = proof.certified.certificate().signers.iter().map(|member| member.0);
    Preconfirmation { certified: fixture.early(proof.header(), signers).into(), ..proof.clone() }
}

/// `proof`, with its header or certificate changed after signing.
pub fn tampered(
    proof: &Preconfirmation,
    edit: impl FnOnce(&mut CertifiedHeader),
) -> Preconfirmation {
    let mut certified = proof.certified.as_final().unwrap().clone();
    edit(Arc::make_mut(&mut certified));
    Preconfirmation { certified: certified.into(), ..proof.clone() }
}

/// The path of `batches[index]` in the tree of the headers of `batches`.
pub fn history_path(batches: &[Batch], index: usize) -> Path {
    let leaves = batches.iter().map(|batch| merkle::header_leaf(&batch.header().digest()));
    Tree::new(leaves.collect()).path(index)
}

/// `batches[earlier]`, under the certificate of `batches[later]`. `batches` start at height 1.
pub fn vouched(batches: &[Batch], earlier: usize, later: usize) -> Batch {
    let path = history_path(&batches[..later], earlier);
    let certified = Arc::new(CertifiedHeader {
        header: batches[earlier].header().clone(),
        voucher: Some(Voucher { header: batches[later].header().clone(), path }),
        certificate: batches[later].certified.certificate.clone(),
    });
    Batch { certified, ..batches[earlier].clone() }
}

/// The round after the last that `log` absorbed. It settles all of `log`.
pub fn next_round(log: &Log, forced: Vec<Transaction>) -> Inbox {
    log.round(log.last.round().next(), log.last.log_time_ms, log.last.inbox, forced)
}

/// A short history with one of everything.
pub struct Story {
    pub fixture: Fixture,
    /// Heights 1 to 6: five entries; none; one; round 1's three forced slots, of which the second
    /// is void; six; and round 2's first batch, which is empty.
    pub batches: Vec<Batch>,
    /// Rounds 1 and 2, which settle heights 3 and 5.
    pub rounds: [Inbox; 2],
    /// The log after each number of batches, from none, signed by the last quorum of members.
    pub forks: Vec<Log>,
}

impl Story {
    pub fn new(size: usize) -> Self {
        let fixture = Fixture::new(size);
        let some = |salts| transactions(&fixture, salts);
        let mut log = fixture.log();
        let (mut batches, mut forks) = (Vec::new(), vec![log.clone()]);
        let mut record = |batch, log: &Log| {
            batches.push(batch);
            forks.push(log.clone());
        };
        record(log.append(NOW_MS, some(0..5)), &log);
        record(log.append(NOW_MS + 20, Vec::new()), &log);
        record(log.append(NOW_MS + 40, some(5..6)), &log);
        let first = next_round(&log, [some(6..7), some(0..1), some(7..8)].concat());
        record(log.absorb(NOW_MS + 60, &first, vec![1]), &log);
        record(log.append(NOW_MS + 80, some(8..14)), &log);
        let second = next_round(&log, Vec::new());
        record(log.absorb(NOW_MS + 100, &second, Vec::new()), &log);
        for fork in &mut forks {
            fork.signers = ((size - fixture.committee.quorum()) as u8..size as u8).collect();
        }
        Self { fixture, batches, rounds: [first, second], forks }
    }
}
