//! What a follower's answers cost once its log is long.
//!
//! A committee would take hours to make such a log, so it is written straight into the follower's store.
//! Its certificates are real, and so are the signatures of the one sender who is searched for.

use std::{
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_client::{Client, Options, Query, Senders};
use larkspur_proof::{
    Batch, Committee, Position, PublicKey, Signature, TransactionDraft, TxId, Via,
    fixtures::Fixture,
};
use larkspur_store::{Store, Trees};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    asking,
    load::key,
    network::{Server, binary, follower_command},
};

/// The log begins in 2025, and has a batch every 32 ms.
const START_MS: u64 = 1_750_000_000_000;
const BATCH_MS: u64 = 32;
/// About how many entries are written with one sync, and are kept to be asked about.
const COMMIT_ENTRIES: u64 = 1 << 16;
const SAMPLES: u64 = 1 << 20;

/// Measure a follower with a long log: building its index, one sender's entries, and look-ups
#[derive(clap::Args, Serialize)]
pub struct Args {
    /// The length of the log. Each entry takes about 260 bytes in the temporary directory, and its payload
    #[arg(long, default_value_t = 10_000_000)]
    entries: u64,
    #[arg(long, default_value_t = 1_280)]
    batch: u64,
    #[arg(long, default_value_t = 8)]
    payload_bytes: usize,
    /// How many entries, spread evenly, are of the sender who is searched for. Every other has a new sender
    #[arg(long, default_value_t = 100_000)]
    own: u64,
    /// How long look-ups are measured, for each kind
    #[arg(long, default_value_t = 3)]
    trial_seconds: u64,
    /// Then time a new follower of this binary, while it reads the whole log. Repeat it to compare binaries
    #[arg(long, value_name = "BINARY")]
    copy_with: Vec<PathBuf>,
    /// Pin the follower to these cores, as `taskset -c` takes them
    #[arg(long, value_name = "LIST")]
    follower_cores: Option<String>,
}

/// What the log has.
#[derive(Default)]
struct Written {
    height: u64,
    own: Vec<(TxId, Position)>,
    samples: Vec<(TxId, Position)>,
}

pub async fn run(args: Args) -> Result<Value> {
    ensure!(
        args.batch > 0 && (1..=args.entries).contains(&args.own),
        "--own must be from 1 to --entries, and --batch above 0"
    );
    // It stands in for every member and the ledger, and answers nothing.
    let (dir, nobody, fixture) =
        (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?, Fixture::new(4));
    let mut file = fixture.committee.file().clone();
    file.ledger.url = format!("http://{}", nobody.local_addr()?);
    file.members.iter_mut().for_each(|member| member.url.clone_from(&file.ledger.url));
    fs::write(dir.path().join("committee.json"), serde_json::to_vec(&file)?)?;
    let (committee, args) = (Arc::new(Committee::new(file)?), Arc::new(args));
    let (log, own_args, own_committee) =
        (dir.path().join("follower/log"), args.clone(), committee.clone());
    let Written { height, own, samples } =
        spawn_blocking(move || write(&log, &own_committee, &fixture, &own_args)).await??;

    let start = |binary, name: &str, source: Option<&str>| {
        let mut command = follower_command(binary, args.follower_cores.as_deref());
        command.arg("--committee").arg(dir.path().join("committee.json"));
        command
            .arg("--data")
            .arg(dir.path().join(name))
            .args(source.map(|it| format!("--source={it}")));
        Server::start(command)
    };
    let follower = start(binary("larkspur")?, "follower", None).await?;
    let mut report = json!({ "arguments": *args, "building_the_index": until(&follower, height, args.entries).await? });
    report["one_sender"] = search(&follower, committee, &own).await?;
    let samples = Arc::new(samples);
    for (name, ask) in asking::BY_ID_AND_POSITION {
        let questions = asking::at_random(samples.clone(), ask);
        report[name] = json!(
            asking::saturate(&follower.api.url, &questions, args.trial_seconds, || follower
                .usage())
            .await?
        );
    }
    report["follower_max_rss_mib"] = (follower.usage()?.max_rss_kib >> 10).into();
    let mut copies = Vec::new();
    for binary in &args.copy_with {
        let mut copy = start(binary.clone(), "copy", Some(&follower.api.url)).await?;
        copies.push(until(&copy, height, args.entries).await?);
        copy.process.kill().await?;
        fs::remove_dir_all(dir.path().join("copy"))?;
    }
    report["copies"] = copies.into();
    Ok(report)
}

/// Waits until a follower that has just started has `height`, also in its index if it has one.
async fn until(follower: &Server, height: u64, entries: u64) -> Result<Value> {
    let began = Instant::now();
    loop {
        let status = follower.api.get("/v1/status").await?;
        if status.get("indexed_height").unwrap_or(&status["height"]).as_u64() >= Some(height) {
            let a_second = entries as f64 / began.elapsed().as_secs_f64();
            let cpu_ns = follower.usage()?.cpu.as_nanos() as u64 / entries;
            return Ok(json!({ "entries_a_second": a_second as u64, "cpu_ns": cpu_ns }));
        }
        sleep(Duration::from_millis(50)).await;
    }
}

/// Reads and verifies all of the one sender's entries, which must be `expected`.
async fn search(
    follower: &Server,
    committee: Arc<Committee>,
    expected: &[(TxId, Position)],
) -> Result<Value> {
    let client = Client::new(
        committee,
        Options { follower_urls: vec![follower.api.url.clone()], ..Options::default() },
    )?;
    let (before, began, mut found, mut count) = (follower.usage()?, Instant::now(), Vec::new(), 0);
    // The log is old, so the follower would refuse a search up to the present.
    let newest_ms = follower.api.get("/v1/status").await?["log_time_ms"].as_u64().unwrap_or(0);
    let whole = Query::of(Senders::new([key(0).public()])?);
    let mut pages = client.find_entries(Query { until_ms: newest_ms + 1, ..whole });
    while let Some(page) = pages.next().await? {
        found.extend(
            page.excerpts.iter().flat_map(|it| it.positions()).map(|(at, it)| (*it.id(), at)),
        );
        count += 1;
    }
    let (seconds, cpu) = (began.elapsed().as_secs_f32(), follower.usage()?.cpu - before.cpu);
    ensure!(
        found == expected,
        "the pages have {} entries, and the log {}",
        found.len(),
        expected.len()
    );
    Ok(
        json!({ "entries": found.len(), "pages": count, "seconds": seconds, "follower_cpu_s": cpu.as_secs_f32() }),
    )
}

/// Writes the log as a follower would have, with its trees.
fn write(
    dir: &Path,
    committee: &Arc<Committee>,
    fixture: &Fixture,
    args: &Args,
) -> Result<Written> {
    let mut store = Store::open(dir, committee.clone(), Default::default())?;
    let (trees, mut written, (made, groups)) =
        (Trees::new(&store.reader), Written::default(), mpsc::sync_channel(1));
    let (sender, sample_every) = (key(0).public(), args.entries.div_ceil(SAMPLES) as usize);
    thread::scope(|scope| {
        scope.spawn(move || make(fixture, args).try_for_each(|group| made.send(group)));
        for batches in groups {
            let mut records = Vec::new();
            for batch @ Batch { certified, checkpoint, entries } in &batches {
                store.ids.add(batch.header(), entries);
                let named = || batch.positions().map(|(at, it)| (it.sender(), (*it.id(), at)));
                written.own.extend(named().filter(|it| it.0 == sender).map(|it| it.1));
                written.samples.extend(named().step_by(sample_every).map(|it| it.1));
                let (header, checkpoint, entries) =
                    (batch.header().clone(), checkpoint.clone(), entries.clone());
                records.push(Record::Batch(
                    UncertifiedBatch { header, checkpoint, entries },
                    Source::Inline,
                ));
                records.push(Record::Certificate(certified.clone()));
            }
            store.writer.commit(&Write { records, safety_state: Default::default() })?;
            batches.iter().try_for_each(|batch| trees.add(batch))?;
            written.height += batches.len() as u64;
        }
        Ok(written)
    })
}

/// The batches, a commit's worth at a time.
fn make(fixture: &Fixture, args: &Args) -> impl Iterator<Item = Vec<Batch>> {
    let (mut log, own, payload) = (fixture.log(), key(0), vec![7; args.payload_bytes]);
    let (network, own_every) = (fixture.committee.network(), args.entries / args.own);
    let time_ms = |number: u64| START_MS + number / args.batch * BATCH_MS;
    let sign = move |salt: u64| {
        let draft = TransactionDraft {
            network,
            via: Via::Either,
            expiry_ms: time_ms(salt) + 1_000,
            salt,
            payload: &payload,
        };
        match salt.is_multiple_of(own_every) {
            true => draft.sign(&own),
            false => draft.sign_with(PublicKey(rand::random()), |_| Signature([0; 64])),
        }
    };
    let step = COMMIT_ENTRIES.next_multiple_of(args.batch);
    (0..args.entries).step_by(step as usize).map(move |first| {
        let signed: Vec<_> =
            (first..args.entries.min(first + step)).into_par_iter().map(&sign).collect();
        let batches = signed.chunks(args.batch as usize);
        batches.map(|it| log.append(time_ms(it[0].salt()), it.to_vec())).collect()
    })
}
