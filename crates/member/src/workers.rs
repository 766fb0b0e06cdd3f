//! Hands the replica's work on transactions to the pool: deriving batches, indexing their ids, and
//! checking clients' signatures.

use std::sync::Arc;

use larkspur_proof::Transaction;
use larkspur_protocol::{Check, Event, Job, JobKind, batch_check};
use tokio::sync::mpsc;

use crate::{
    input::Input,
    metrics::Metrics,
    pool::{Pool, Work},
};

/// Signatures are checked in groups of up to this many. Larger ones save little.
const LARGEST_GROUP: usize = 4_096;
/// A block may be waiting, so a check is spread over idle threads, in groups of at least this many.
/// Each signature then costs up to a quarter more.
const SMALLEST_GROUP: usize = 1_024;

/// The replica has one job of each kind under way at most, and a few checks, which bounds the queues.
pub struct Workers {
    pool: Pool,
    inputs: mpsc::Sender<Input>,
    metrics: Arc<Metrics>,
    /// Each job holds a clone while it uses the store. Nothing is sent.
    in_use: mpsc::Sender<()>,
    unused: mpsc::Receiver<()>,
}

impl Workers {
    pub fn new(pool: Pool, inputs: mpsc::Sender<Input>, metrics: Arc<Metrics>) -> Self {
        let (in_use, unused) = mpsc::channel(1);
        Self { pool, inputs, metrics, in_use, unused }
    }

    pub fn run(&self, job: Job) {
        let work = if job.kind() == JobKind::Derive { Work::Derive } else { Work::Index };
        let (inputs, in_use) = (self.inputs.clone(), self.in_use.clone());
        self.pool.spawn(work, move || {
            _ = inputs.blocking_send(Event::Finished(job.run()).into());
            drop(in_use);
        });
    }

    pub fn check(&self, check: Check) {
        self.metrics.signatures_checked.inc_by(check.transactions() as u64);
        let (inputs, pool) = (self.inputs.clone(), self.pool.clone());
        self.pool.spawn(Work::Check, move || {
            let signatures = check.transactions();
            let checked = check.run(|all| are_well_signed(&pool, &all));
            _ = inputs.blocking_send(Event::Checked(checked).into());
            release_pages(signatures);
        });
    }

    /// Blocks until no job uses the store.
    pub fn finish(self) {
        let Self { in_use, mut unused, .. } = self;
        drop(in_use);
        unused.blocking_recv();
    }
}

/// The allocator keeps an empty page of every size that a thread has used, which is several MiB for
/// each checker. After a check that is long enough to hide the cost, other threads may have them.
fn release_pages(signatures: usize) {
    if signatures >= SMALLEST_GROUP {
        mimalloc::collect(false);
    }
}

fn groups(signatures: usize, threads: usize) -> usize {
    signatures.div_ceil(LARGEST_GROUP).max(threads.min(signatures / SMALLEST_GROUP))
}

fn are_well_signed(pool: &Pool, all: &[&Transaction]) -> bool {
    let groups = groups(all.len(), 1 + pool.free_threads(Work::Check));
    if groups <= 1 {
        return batch_check::transactions(all.iter().copied(), &mut rand::rng());
    }
    let groups = all.chunks(all.len().div_ceil(groups));
    let groups = groups.map(|group| group.iter().copied().cloned().collect()).collect();
    pool.all(Work::Check, groups, |group: Vec<Transaction>| {
        let is_good = batch_check::transactions(&group, &mut rand::rng());
        release_pages(group.len());
        is_good
    })
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{codec::Codec, fixtures::Fixture};

    use super::*;

    #[test]
    fn a_split_check_finds_one_bad_signature_in_any_part() {
        let good = Fixture::new(4).transaction(0, 1);
        let mut bytes = good.to_bytes();
        let signature = bytes.windows(64).position(|it| it == good.signature().0).unwrap();
        bytes[signature + 40] ^= 1;
        let bad = Transaction::from_bytes(bytes).unwrap();
        let pool = crate::pool::tests::pool(4);
        let all = vec![&good; 2 * LARGEST_GROUP + 2];
        assert!(are_well_signed(&pool, &all));
        for at in [0, LARGEST_GROUP + 1, all.len() - 1] {
            let mut all = all.clone();
            all[at] = &bad;
            assert!(!are_well_signed(&pool, &all), "at {at}");
        }
    }

    #[test]
    fn groups_are_as_large_as_they_may_be_unless_threads_are_idle() {
        assert_eq!([1, 2_047, 4_096, 4_097].map(|it| groups(it, 1)), [1, 1, 1, 2]);
        assert_eq!([1, 2_047, 4_096, 30_000].map(|it| groups(it, 6)), [1, 1, 4, 8]);
    }
}
