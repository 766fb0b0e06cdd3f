//! What readers of the old log cost a committee on narrow links, and how fast they read.
//!
//! One member misses the old log, and catches up from bare parts, so it must fetch each batch for its
//! readers. Then f others are killed, so that every quorum waits for that member's link.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use larkspur_client::{
    Client, Options, Start, Update,
    proof::{Height, MemberId},
};
use larkspur_harness::{
    Topology,
    cluster::{self, Cluster},
    faults::{Action, Target},
    layout::Setting,
};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    feed::Server,
    latency,
    load::{Confirmed, Load, key},
    network::{DEADLINE, binary},
};

/// The old log has few and large transactions, so that it is quickly made.
const OLD_PAYLOAD_BYTES: usize = 8 << 10;
const OLD_RATE: u64 = 2_000;
const PAYLOAD_BYTES: usize = 256;
const POLL: Duration = Duration::from_millis(100);

/// Measure confirmations while readers replay the log over narrow links
#[derive(clap::Args, Serialize)]
pub struct Args {
    #[arg(long, default_value_t = 10)]
    members: u8,
    /// Each member's link, in Mbit/s
    #[arg(long, default_value_t = 100)]
    link_mbit: u32,
    /// The size of the old log
    #[arg(long, default_value_t = 200)]
    megabytes: u64,
    #[arg(long, default_value_t = 4)]
    readers: u64,
    /// Transactions a second, while they read
    #[arg(long, default_value_t = 1_000)]
    rate: u64,
    /// How long to measure each kind of reader
    #[arg(long, default_value_t = 8)]
    seconds: u64,
}

pub async fn run(args: Args) -> Result<Value> {
    let topology = Topology::named("continent")?;
    let bare = MemberId(args.members - 1);
    let region = topology.region_of(bare);
    let mut cluster = Cluster::start(&cluster::Options {
        topology,
        may_cap_links: true,
        settings: vec![Setting::new("tuning.bare_parts_from_mbit", 0)],
        ..cluster::Options::new(binary("larkspur")?, args.members)
    })
    .await?;
    let (committee, options) = (cluster.committee().clone(), cluster.client_options(region));
    let client = Client::new(committee.clone(), options.clone())?;
    let (first, last) = make_old_log(&mut cluster, &client, bare, args.megabytes).await?;
    let pid = cluster.pid(bare).context("a member has ended")?;
    let bare_batches = cluster.counters().await[&pid]["larkspur_bare_batches_total"];
    let faulty = 0..committee.max_faulty() as u8;
    cluster.apply(Action::Kill, Target::Members(faulty.map(MemberId).collect())).await?;
    cluster.apply(Action::CapLink(args.link_mbit), Target::All).await?;
    // The committee first finds a live leader, and the client live members.
    play(&client, args.rate, args.rate, PAYLOAD_BYTES).await?;

    let (bytes, readers) = (&Cell::new(0), args.readers);
    let starts = || (0..readers).map(|nth| first.plus((last.0 - first.0) * nth / readers));
    let of_one_member = async |member: MemberId| {
        let server = &Server::member(&options.member_urls[&member]);
        let read = async |mut from| loop {
            let mut feed = server.follow(Some(from), false).await?;
            for _ in from.0..=last.0 {
                let count = feed.next().await?.count as usize;
                bytes.update(|it| it + count * OLD_PAYLOAD_BYTES);
            }
            from = first;
        };
        try_join_all(starts().map(read)).await.map(|_: Vec<()>| ())
    };
    let with_the_sdk = async |options: Options| loop {
        let mut feed =
            Client::new(committee.clone(), options.clone())?.follow(Start::Height(first));
        let mut height = first;
        while height < last {
            if let Update::Batch(batch) = feed.next().await? {
                bytes.update(|it| it + batch.data_bytes());
                height = batch.header().height;
            }
        }
    };
    // A feed that is given its sources by URL reads from one at a time.
    let follower_urls = options.member_urls.values().cloned().collect();
    let unspread = Options { follower_urls, ..options.clone() };
    let stage = (&args, &client, bytes);
    Ok(json!({
        "arguments": args,
        "old_batches": last.0 + 1 - first.0,
        "bare_batches": bare_batches,
        "no_reader": measure(stage, std::future::pending()).await?,
        "at_the_bare_member": measure(stage, of_one_member(bare)).await?,
        "at_a_whole_member": measure(stage, of_one_member(MemberId(bare.0 - 1))).await?,
        "one_sdk_feed_unspread": measure(stage, with_the_sdk(unspread)).await?,
        "one_sdk_feed": measure(stage, with_the_sdk(options.clone())).await?,
    }))
}

/// Returns the first and the last height, once `bare` has caught up with them and they have settled.
async fn make_old_log(
    cluster: &mut Cluster,
    client: &Client,
    bare: MemberId,
    megabytes: u64,
) -> Result<(Height, Height)> {
    client.ready().await;
    play(client, 100, 100, PAYLOAD_BYTES).await?;
    cluster.apply(Action::Partition, Target::members([bare.0])).await?;
    // The ledger has only whole batches.
    cluster.cut_from_ledger([bare].into_iter().collect())?;
    // A link that lasts would only bring the blocks late.
    until(async || Ok(client.member_status(bare).await?.connected.is_empty())).await?;
    let count = megabytes * 1_000_000 / OLD_PAYLOAD_BYTES as u64;
    let old = play(client, count, OLD_RATE, OLD_PAYLOAD_BYTES).await?;
    let heights = || old.iter().flatten().map(|it| it.height);
    let (first, last) = heights().min().zip(heights().max()).context("nothing was confirmed")?;
    cluster.apply(Action::Heal, Target::All).await?;
    until(async || Ok(client.member_status(bare).await?.refusing.is_none())).await?;
    cluster.cut_from_ledger(Default::default())?;
    until(async || {
        let round = client.ledger_status().await?.final_round;
        Ok(round.is_some_and(|it| it.header.settled_height >= last))
    })
    .await?;
    Ok((first, last))
}

async fn until(holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !timeout(DEADLINE, holds()).await?? {
        ensure!(began.elapsed() < DEADLINE, "the committee is stuck");
        sleep(POLL).await;
    }
    Ok(())
}

async fn play(
    client: &Client,
    count: u64,
    rate: u64,
    bytes: usize,
) -> Result<Vec<Option<Confirmed>>> {
    let make = move |number| (key(number), vec![0; bytes]);
    Load { count, rate, make, sent: |_, _, _| () }.play(client).await
}

/// Plays the load beside `readers`, which add what they read to `bytes`.
async fn measure(
    (args, client, bytes): (&Args, &Client, &Cell<usize>),
    readers: impl Future<Output = Result<()>>,
) -> Result<Value> {
    let began = Instant::now();
    let outcomes = tokio::select! {
        outcomes = play(client, args.rate * args.seconds, args.rate, PAYLOAD_BYTES) => outcomes?,
        ended = readers => return ended.and(None.context("the readers have ended")),
    };
    Ok(json!({
        "latency": latency::summary(outcomes.iter().flatten().map(|it| it.latency)),
        "refused": outcomes.iter().filter(|it| it.is_none()).count(),
        "read_mb_per_s": (bytes.take() as f64 / 1e5 / began.elapsed().as_secs_f64()).round() / 10.0,
    }))
}
