//! The threads that do the replica's work on transactions: deriving batches, indexing their ids, and
//! checking clients' signatures.

use std::{io, sync::Arc, thread::JoinHandle, time::Instant};

use larkspur_proof::Transaction;
use larkspur_protocol::{Check, Event, Job, JobKind, batch_check};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use tokio::sync::mpsc;

use crate::{input::Input, metrics::Metrics, sizing::Sizing};

/// A check is split only into parts of at least this many signatures, as a smaller batch costs more
/// for each.
const LEAST_PART: usize = 1_024;
/// More threads than a full block has parts would only wake each other.
const MOST_CHECKERS: usize = 12;

/// The replica has one job of each kind under way at most, and a few checks, so nothing here waits
/// for room.
pub struct Workers {
    deriver: mpsc::Sender<Job>,
    indexer: mpsc::Sender<Job>,
    /// Only for large checks. Its idle threads spin before they sleep, which small ones cannot repay.
    checkers: Arc<ThreadPool>,
    inputs: mpsc::Sender<Input>,
    metrics: Arc<Metrics>,
}

impl Workers {
    /// The threads end when this is dropped. The two that are returned use the store until then.
    pub fn start(
        inputs: mpsc::Sender<Input>,
        metrics: Arc<Metrics>,
    ) -> io::Result<(Self, [JoinHandle<()>; 2])> {
        let spawn = |name: &'static str| {
            let (jobs, mut pending) = mpsc::channel::<Job>(1);
            let (inputs, seconds) = (inputs.clone(), metrics.work_seconds(name));
            let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
                while let Some(job) = pending.blocking_recv() {
                    let began = Instant::now();
                    let finished = job.run();
                    seconds.observe(began.elapsed().as_secs_f64());
                    _ = inputs.blocking_send(Event::Finished(finished).into());
                }
            });
            thread.map(|thread| (jobs, thread))
        };
        let ((deriver, first), (indexer, second)) = (spawn("derive")?, spawn("index")?);
        // A quarter of the cores stay free for votes and links.
        let threads = (Sizing::cores() * 3).div_ceil(4).min(MOST_CHECKERS);
        let checkers =
            ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "check".into());
        let checkers = Arc::new(checkers.build().map_err(io::Error::other)?);
        Ok((Self { deriver, indexer, checkers, inputs, metrics }, [first, second]))
    }

    pub fn run(&self, job: Job) {
        let thread = if job.kind() == JobKind::Derive { &self.deriver } else { &self.indexer };
        thread.try_send(job).expect("one job of each kind at a time");
    }

    pub fn check(&self, check: Check) {
        self.metrics.signatures_checked.inc_by(check.transactions() as u64);
        let (inputs, checkers) = (self.inputs.clone(), self.checkers.clone());
        let (began, seconds) = (Instant::now(), self.metrics.work_seconds("check"));
        tokio::task::spawn_blocking(move || {
            let signatures = check.transactions();
            let checked = check.run(|all| are_well_signed(&checkers, &all));
            seconds.observe(began.elapsed().as_secs_f64());
            _ = inputs.blocking_send(Event::Checked(checked).into());
            release_pages(signatures);
        });
    }
}

/// The allocator keeps an empty page of every size that a thread has used, which is several MiB for
/// each checker. After a check that is long enough to hide the cost, other threads may have them.
fn release_pages(signatures: usize) {
    if signatures >= LEAST_PART {
        mimalloc::collect(false);
    }
}

fn are_well_signed(checkers: &ThreadPool, all: &[&Transaction]) -> bool {
    let verify = |part: &[&Transaction]| {
        let is_good = batch_check::transactions(part.iter().copied(), &mut rand::rng());
        release_pages(part.len());
        is_good
    };
    match (all.len() / LEAST_PART).min(checkers.current_num_threads()) {
        0 | 1 => verify(all),
        parts => checkers.install(|| all.par_chunks(all.len().div_ceil(parts)).all(verify)),
    }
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
        let checkers = ThreadPoolBuilder::new().num_threads(3).build().unwrap();
        let all = vec![&good; 3 * LEAST_PART + 1];
        assert!(are_well_signed(&checkers, &all));
        for at in [0, LEAST_PART + 1, all.len() - 1] {
            let mut all = all.clone();
            all[at] = &bad;
            assert!(!are_well_signed(&checkers, &all), "at {at}");
        }
    }
}
