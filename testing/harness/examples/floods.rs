//! What one client's floods cost the others, on 31 members across a continent at peak load.
//!
//! ```sh
//! cargo run --release --example floods -- target/release/larkspur DOWN [KEY=VALUE]...
//! ```

use std::{
    env,
    error::Error,
    path::Path,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use larkspur_api::v1;
use larkspur_harness::{
    Topology,
    check::check,
    cluster::{self, Cluster},
    faults::{Action, Target},
    history::{self, Outcome, Record},
    load::{self, Load, Share, Trace, Traffic},
    report::Report,
};
use larkspur_proof::SecretKey;
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use tokio::time::{Instant, sleep_until};

const FLOOD: usize = 40_000;
const FLOODS_AT_S: [u64; 4] = [6, 10, 14, 18];
const TRAFFIC: Traffic = Traffic { rate: 40_000, seconds: 22, burst: None };

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<()> {
    let mut cluster = start().await?;
    let committee = cluster.committee().clone();
    let (client, key) = (cluster.client()?, SecretKey::from_seed(&rand::random()));
    let sign = |_| client.draft(&[0; 16], Duration::from_secs(60)).sign(&key).bytes().clone();
    let floods = FLOODS_AT_S.map(|at_s| (at_s, (0..FLOOD).into_par_iter().map(sign).collect()));
    let (seed, history) = (rand::random(), cluster.layout().dir().join("history"));
    let share = |region| (Share::all_of(region), cluster.client_options(region as usize));
    let options = load::Options {
        issuer: None,
        trace: Trace::generated(TRAFFIC, seed),
        seed,
        regions: 4,
        shares: (0..4).map(share).collect(),
        latest_start: SystemTime::now() + Duration::from_secs(10),
        ahead_mib: 2048,
    };
    let load = Load::prepare(committee.clone(), options).await?;
    load.signed_ahead().await;

    let start = Instant::now();
    let floods = floods.map(|(at_s, flood)| {
        let member = cluster.awake().iter().choose(&mut rand::rng()).expect("a quorum is up");
        let url = &committee.file().members[member.index()].url;
        throw(flood, url, start + Duration::from_secs(at_s))
    });
    let (played, floods) =
        tokio::join!(load.play(SystemTime::now(), &history), futures::future::join_all(floods));
    played?;

    let waits = waits(&history)?;
    println!("before any flood: {:?}", p50_p99_ms(&waits, 3_000, 3_000));
    for (at_s, flood) in FLOODS_AT_S.into_iter().zip(floods) {
        let halves = (0..8).map(|half| p50_p99_ms(&waits, at_s * 1_000 + half * 500, 500).0);
        let (worst, whole) = (halves.max().unwrap_or(0), p50_p99_ms(&waits, at_s * 1_000, 2_000));
        println!("others: {whole:?} in 2 s, p50 {worst} in the worst half second; {}", flood?);
    }
    let tally =
        check(committee.clone(), (&committee.file().ledger.url, None), vec![history], &|_| ());
    println!("violations: {:?}", Report::new(tally.await?, &[]).violations);
    println!("unexpected exits: {:?}", cluster.unexpected_exits());
    Ok(())
}

/// Those that are down are taken from region 1, and then from region 2.
async fn start() -> Result<Cluster> {
    let mut args = env::args().skip(1);
    let (binary, down) =
        args.next().zip(args.next()).ok_or("give a binary, and how many are down")?;
    let settings = ["retention_seconds=5".into(), "warm_memory_mib=192".into()].into_iter();
    let mut cluster = Cluster::start(&cluster::Options {
        round: Duration::from_secs(2),
        topology: Topology::named("continent")?,
        settings: settings.chain(args).map(|it: String| it.parse()).collect::<Result<_, _>>()?,
        ..cluster::Options::new(binary, 31)
    })
    .await?;
    let mut victims = Vec::from_iter(cluster.committee().ids());
    victims.sort_by_key(|id| (id.0 + 3) % 4);
    let victims = victims.into_iter().take(down.parse()?).collect();
    cluster.apply(Action::Kill, Target::Members(victims)).await?;
    cluster.wait_until_ready().await?;
    Ok(cluster)
}

/// Sends it all at once to one member, and says how that was answered.
async fn throw(flood: Vec<Bytes>, url: &str, at: Instant) -> Result<String> {
    let request = |part: &[Bytes]| v1::SubmitRequest::of(part.to_vec());
    let requests = futures::stream::iter(Vec::from_iter(flood.chunks(1_000).map(request)));
    sleep_until(at).await;
    let mut answers = larkspur_api::member_client(url)?.submit(requests).await?.into_inner();
    let mut confirmed = 0;
    while let Some(answer) = answers.message().await? {
        confirmed += answer.confirmed.iter().map(|batch| batch.entries.len()).sum::<usize>();
    }
    Ok(format!("flood: {confirmed} confirmed, by {} ms", at.elapsed().as_millis()))
}

/// When each row was due, and its latency, in milliseconds.
fn waits(history: &Path) -> Result<Vec<(u64, u64)>> {
    let mut waits = Vec::new();
    history::read(history, |record| {
        if let Record::Row(row) = record {
            let is_confirmed = matches!(row.outcome, Outcome::Confirmed { .. });
            waits.push((
                row.due_us / 1_000,
                if is_confirmed { row.latency_us / 1_000 } else { u64::MAX },
            ));
        }
        Ok(())
    })?;
    Ok(waits)
}

fn p50_p99_ms(waits: &[(u64, u64)], from_ms: u64, for_ms: u64) -> (u64, u64) {
    let due = waits.iter().filter(|(due_ms, _)| (from_ms..from_ms + for_ms).contains(due_ms));
    let mut waits = Vec::from_iter(due.map(|&(_, wait_ms)| wait_ms));
    waits.sort_unstable();
    (waits[waits.len() / 2], waits[waits.len() * 99 / 100])
}
