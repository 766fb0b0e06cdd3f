//! One gateway with default limits, in front of a replica that certifies everything every 20 ms.
//!
//! One connection offers the load for three seconds, and a second probes with a transaction every
//! 10 ms. Run `cargo bench -p larkspur-member --bench gateway [-- CASE...]`, on Linux.

#[allow(dead_code)]
#[path = "../tests/gateway/rig.rs"]
mod rig;

use std::{
    env, fs, thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use larkspur_api::v1;
use larkspur_proof::{SecretKey, TransactionDraft, Via};
use rig::{Rig, Stream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECONDS: usize = 3;

/// A name, the committee's size, transactions a second, and how often one is forged.
const CASES: [(&str, usize, usize, usize); 7] = [
    ("peak-of-31", 31, 1_300, 0),
    ("capacity-of-31", 31, 8_000, 0),
    ("capacity-of-4", 4, 62_000, 0),
    ("some-forged", 31, 8_000, 200),
    ("all-forged", 31, 100_000, 1),
    ("flood-of-31", 31, 400_000, 0),
    ("flood-of-4", 4, 400_000, 0),
];

#[tokio::main(worker_threads = 4)]
async fn main() {
    let chosen: Vec<_> = env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    println!(
        "case            confirmed/s  cpu_us/tx  confirmed_ms  refused_ms  probe_ms (p50/p99)"
    );
    for (name, members, rate, forge_every) in CASES {
        if chosen.is_empty() || chosen.iter().any(|it| it == name) {
            run(name, Rig::with(members, |_| ()), rate, forge_every).await;
        }
    }
}

async fn run(name: &str, mut rig: Rig, rate: usize, forge_every: usize) {
    let mut load = sign(&rig, (rate + 100) * SECONDS, forge_every, 100 * SECONDS);
    let probes = load.drain(..100 * SECONDS).collect();
    let (main, probe) = (rig.stream().await, rig.stream().await);
    let (main, probe) = (tokio::spawn(offer(main, load)), tokio::spawn(offer(probe, probes)));
    let (began, cpu_before) = (Instant::now(), gateway_cpu());
    let mut blocks = tokio::time::interval(Duration::from_millis(20));
    while !(main.is_finished() && probe.is_finished()) {
        blocks.tick().await;
        let taken: Vec<_> =
            std::iter::from_fn(|| rig.submissions.try_recv().ok()).flat_map(|it| it.1).collect();
        rig.certify(&taken);
    }
    let (seconds, cpu) = (began.elapsed().as_secs_f64(), gateway_cpu() - cpu_before);
    let ([confirmed, refused], [probed, missed]) = (main.await.unwrap(), probe.await.unwrap());
    println!(
        "{name:15} {:11.0}  {:9.1}  {:>12}  {:>10}  {:>8}, {} probes refused",
        confirmed.len() as f64 / seconds,
        cpu.as_secs_f64() * 1e6 / ((rate + 100) * SECONDS) as f64,
        quantiles(confirmed),
        quantiles(refused),
        quantiles(probed),
        missed.len(),
    );
}

/// Transactions of many senders. The first `spared` are never forged.
fn sign(rig: &Rig, count: usize, forge_every: usize, spared: usize) -> Vec<Bytes> {
    let (network, expiry_ms) = (rig.fixture.committee.network(), rig.log_time_ms + 200_000);
    let keys: Vec<_> = (0..4_096).map(|_| SecretKey::from_seed(&rand::random())).collect();
    let one = |n: usize| {
        let (salt, payload) = (n as u64, &[0; 256]);
        let draft = TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload };
        let signed = draft.sign(&keys[n % keys.len()]);
        let forge = n >= spared && n.is_multiple_of(forge_every);
        if forge { rig::forged(&signed) } else { signed }.bytes().clone()
    };
    let numbers: Vec<_> = (0..count).collect();
    thread::scope(|scope| {
        let part = |part: &[usize]| part.iter().map(|&n| one(n)).collect::<Vec<_>>();
        let parts = numbers.chunks(count.div_ceil(8)).map(|it| scope.spawn(move || part(it)));
        Vec::from_iter(parts).into_iter().flat_map(|part| part.join().unwrap()).collect()
    })
}

/// Sends `load` evenly. Returns the latencies, from when each was due, of the confirmed and
/// refused.
async fn offer(
    Stream { requests, mut responses, .. }: Stream,
    load: Vec<Bytes>,
) -> [Vec<Duration>; 2] {
    let (began, count) = (Instant::now(), load.len());
    let gap = Duration::from_secs(SECONDS as u64) / count as u32;
    tokio::spawn(async move {
        let mut sent = 0;
        while sent < count {
            tokio::time::sleep_until((began + gap * sent as u32).into()).await;
            let due = (began.elapsed().div_duration_f64(gap) as usize + 1).min(sent + 2_000);
            let transactions = load[sent..due.clamp(sent, count)].to_vec();
            sent += transactions.len();
            requests.send(v1::SubmitRequest::of(transactions)).await.unwrap();
        }
    });
    let (mut confirmed, mut refused) = (Vec::new(), Vec::new());
    while let Some(response) = responses.message().await.unwrap() {
        let wait = |number: u64| began.elapsed().saturating_sub(gap * number as u32);
        let entries = response.confirmed.iter().flat_map(|batch| &batch.entries);
        confirmed.extend(entries.map(|entry| wait(entry.number)));
        refused.extend(response.refused.into_iter().flat_map(|group| group.numbers).map(wait));
    }
    assert_eq!(confirmed.len() + refused.len(), count);
    [confirmed, refused]
}

fn quantiles(mut waits: Vec<Duration>) -> String {
    waits.sort();
    let at = |percent: usize| waits.get(waits.len() * percent / 100).map(Duration::as_millis);
    at(50).zip(at(99)).map_or("-".to_owned(), |(p50, p99)| format!("{p50}/{p99}"))
}

/// The time that the gateway's own threads have run.
fn gateway_cpu() -> Duration {
    let of_thread = |task: fs::DirEntry| {
        let read = |file| fs::read_to_string(task.path().join(file)).ok();
        read("comm").filter(|name| ["gateway", "checker"].contains(&name.trim()))?;
        read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(of_thread).sum()
}
