//! Hands the replica's work on transactions to the pool: deriving batches, indexing their ids, and
//! checking clients' signatures.

use std::sync::Arc;

use larkspur_proof::Transaction;
use larkspur_protocol::{
    Check, Event, Job, JobKind,
    batch_check::{self, Library},
};
use tokio::sync::mpsc;

use crate::{
    input::Input,
    metrics::Metrics,
    pool::{Pool, Work},
};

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
            let checked = check.run(|all| are_well_signed(&pool, &all));
            _ = inputs.blocking_send(Event::Checked(checked).into());
        });
    }

    /// Blocks until no job uses the store.
    pub fn finish(self) {
        let Self { in_use, mut unused, .. } = self;
        drop(in_use);
        unused.blocking_recv();
    }
}

/// A verdict waits for each check, so it is shared among threads in parts that take about 5 ms: this many
/// signatures, or up to twice as many. Parts of 2,048 would save up to a tenth of the CPU time.
fn least_part(library: Library) -> usize {
    match library {
        Library::Commonware => 1_024,
        Library::Zebra => 384,
    }
}

fn are_well_signed(pool: &Pool, all: &[&Transaction]) -> bool {
    let parts = all.len() / least_part(Library::best());
    if parts == 0 {
        return batch_check::transactions(all.iter().copied(), &mut rand::rng());
    }
    let parts = all.chunks(all.len().div_ceil(parts));
    let parts = parts.map(|part| part.iter().copied().cloned().collect()).collect();
    pool.all(Work::Check, parts, |part: Vec<Transaction>| {
        let is_good = batch_check::transactions(&part, &mut rand::rng());
        // The allocator keeps an empty page of every size that a thread has used, which is several MiB
        // for each checker. A part is long enough to hide the cost of giving them to other threads.
        mimalloc::collect(false);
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
        let all = vec![&good; 4_098];
        assert!(are_well_signed(&pool, &all));
        for at in [0, 2_049, all.len() - 1] {
            let mut all = all.clone();
            all[at] = &bad;
            assert!(!are_well_signed(&pool, &all), "at {at}");
        }
    }
}
