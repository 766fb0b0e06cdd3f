//! Builds an unsettled backlog, and prints what it costs in memory, in claims and at a restart.
//!
//!     cargo run --release -p larkspur-store --example backlog -- [IDS [LIFETIME_S [one-second]]]
//!
//! Log time advances as it would at 40,000 transactions a second. With `one-second`, all ids that
//! are live together expire in the same second. It needs 185 bytes of temporary disk an id.

use std::{
    env,
    error::Error,
    fs,
    path::Path,
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use larkspur_chain::{IdIndex, Record, Source, UncertifiedBatch, Write};
use larkspur_proof::{
    Batch, Entries, Signature, TransactionDraft, Via,
    fixtures::{Fixture, Log},
};
use larkspur_store::{Options, Store};

/// The allocator that a member runs with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_IDS: u64 = 800;
const BATCH_MS: u64 = 20;

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let fixture = Fixture::new(4);
    if let [command, dir] = &arguments[..]
        && command == "reopen"
    {
        return reopen(Path::new(dir), &fixture);
    }
    let ids = arguments.first().map_or(Ok(29_000_000), |ids| ids.parse())?;
    let lifetime_ms = 1000 * arguments.get(1).map_or(Ok(60), |seconds| seconds.parse())?;
    let step_ms = if arguments.len() > 2 { lifetime_ms } else { 1 };
    let dir = tempfile::tempdir()?;
    build(dir.path(), &fixture, ids, |now_ms| (now_ms + lifetime_ms) / step_ms * step_ms)?;
    // In a process of its own, so that its memory is measured by itself.
    let reopened = Command::new(env::current_exe()?).arg("reopen").arg(dir.path()).status()?;
    if reopened.success() { Ok(()) } else { Err("the store did not reopen".into()) }
}

fn build(dir: &Path, fixture: &Fixture, ids: u64, expiry_ms: impl Fn(u64) -> u64) -> Outcome {
    let mut store = Store::open(dir, fixture.committee.clone(), Options::default())?;
    let mut log = fixture.log();
    // The store checks no certificates, and one signer is quicker than a quorum.
    log.signers.truncate(1);
    let mut claims = Vec::new();
    while log.last.end_index() < ids {
        let expiry_ms = expiry_ms(log.last.log_time_ms);
        let Batch { certified, checkpoint, entries } = next_batch(fixture, &mut log, expiry_ms);
        let started = Instant::now();
        for (transaction, index) in entries.transactions().iter().zip(log.last.first_index..) {
            assert!(store.ids.claim(transaction.id(), index)?);
        }
        claims.push(started.elapsed());
        let batch = UncertifiedBatch { header: certified.header.clone(), checkpoint, entries };
        let records = vec![Record::Batch(batch, Source::Inline), Record::Certificate(certified)];
        store.writer.commit(&Write { records, safety_state: vec![0; 512].into() })?;
    }
    claims.sort();
    let mean_ns = claims.iter().sum::<Duration>().as_nanos() / u128::from(ids);
    let [p50, p99, max] = [50, 99, 100].map(|percent| claims[(claims.len() - 1) * percent / 100]);
    println!("claim: {mean_ns} ns; a batch of them: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    println!("built: {} files, peak memory {}", fs::read_dir(dir)?.count(), peak_memory()?);
    Ok(())
}

fn next_batch(fixture: &Fixture, log: &mut Log, expiry_ms: u64) -> Batch {
    let (network, sender) = (fixture.committee.network(), fixture.sender.public());
    let transaction = |salt| {
        TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload: &[] }
            .sign_with(sender, |_| Signature([0; 64]))
    };
    let transactions = (log.last.end_index()..).take(BATCH_IDS as usize).map(transaction).collect();
    log.append_with(log.last.log_time_ms + BATCH_MS, Entries::new(transactions, Vec::new()), |_| ())
}

fn reopen(dir: &Path, fixture: &Fixture) -> Outcome {
    let started = Instant::now();
    let store = Store::open(dir, Arc::clone(&fixture.committee), Options::default())?;
    println!("reopened in {:.2?}, peak memory {}", started.elapsed(), peak_memory()?);

    let heights = store.reader.heights().ok_or("the store is empty")?;
    let (mut found, mut took) = (0, Duration::ZERO);
    for height in (heights.start().0..=heights.end().0).step_by(100) {
        let batch = store.reader.batch(larkspur_proof::Height(height))?.ok_or("a batch is gone")?;
        let Some(first) = batch.entries.transactions().first() else { continue };
        let started = Instant::now();
        assert_eq!(store.ids.get(first.id())?, Some(batch.header().first_index));
        (found, took) = (found + 1, took + started.elapsed());
    }
    println!("found {found} ids from all over the backlog, in {:.1?} each", took / found);
    Ok(())
}

fn peak_memory() -> Result<String, Box<dyn Error>> {
    let status = fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).ok_or("no VmHWM")?;
    Ok(format!("{} MiB", line.trim().trim_end_matches(" kB").parse::<u64>()? >> 10))
}
