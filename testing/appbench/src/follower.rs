//! How far the readers of one follower are behind that follower's source.
//!
//! One reader notes when the source sends each header. Every other reader has a connection of its
//! own to the follower, and its lag for a batch is how much later it has received all of it. Slow
//! readers join halfway, so the two halves show whether they slow the others.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use larkspur_client::proof::Height;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    feed::{Feed, Server},
    latency,
    load::{Load, key},
    network::{self, DEADLINE, Network},
};

/// The mean of the default traffic.
const PAYLOAD_BYTES: usize = 256;
/// A slow reader takes one batch in this time, and so falls ever further behind.
const SLOW_READ: Duration = Duration::from_millis(100);

/// Measure how far a follower's readers are behind its source
#[derive(clap::Args, Serialize)]
pub struct Args {
    #[command(flatten)]
    #[serde(flatten)]
    network: network::Args,
    #[arg(long, default_value_t = 1_000)]
    header_feeds: usize,
    #[arg(long, default_value_t = 20)]
    full_feeds: usize,
    /// More full feeds, which start at height 1 halfway. Half read slowly, and half not at all
    #[arg(long, default_value_t = 20)]
    slow_feeds: usize,
}

/// When each batch arrived, and how many entries it had.
type Arrivals = Vec<(Height, Instant, u32)>;

pub async fn run(args: Args) -> Result<Value> {
    let network = Network::start(&args.network).await?;
    let source = Server::member(&network.cluster.committee().file().members[0].url);
    let follower = Server::follower(&network.follower.api.url);
    let last = watch::Sender::new(Height(u64::MAX));
    let reference = tokio::spawn(read(source.follow(None, true).await?, last.subscribe()));
    let mut readers = [JoinSet::new(), JoinSet::new()];
    for number in 0..args.header_feeds + args.full_feeds {
        let headers_only = number < args.header_feeds;
        let feed = follower.follow(None, headers_only).await?;
        readers[usize::from(!headers_only)].spawn(read(feed, last.subscribe()));
    }

    let network::Args { rate, seconds, .. } = args.network;
    let (count, (passed_half, mut half)) = (rate * seconds, watch::channel(None));
    let sent = move |number, _, due| {
        if number == count / 2 {
            passed_half.send_replace(Some(due));
        }
    };
    let load = Load { count, rate, make: |number| (key(number), vec![0; PAYLOAD_BYTES]), sent };
    let (before, began) = (network.follower.usage()?, Instant::now());
    let (outcomes, (half, mut slow)) = tokio::try_join!(load.play(&network.client), async {
        let half = half.wait_for(Option::is_some).await?.context("no halfway")?;
        Ok((half, open_slow_readers(&follower, args.slow_feeds).await?))
    })?;
    let (after, elapsed) = (network.follower.usage()?, began.elapsed());
    if let Some(ended) = slow.try_join_next() {
        ended?.context("a slow reader's feed ended")?;
    }

    let newest = outcomes.iter().flatten().map(|it| it.height).max();
    last.send_replace(newest.context("nothing was confirmed")?);
    // Only batches with entries count, so that the idle time before the load flatters nothing.
    let reference = timeout(DEADLINE, reference).await???.into_iter().filter(|it| it.2 > 0);
    let at_source: HashMap<_, _> = reference.map(|(height, at, _)| (height, at)).collect();
    let mut lags = Vec::new();
    for readers in readers {
        let arrivals = timeout(DEADLINE, readers.join_all()).await.context("a feed is stuck")?;
        let arrivals = arrivals.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let lag = |second_half: bool| {
            latency::summary(arrivals.iter().filter_map(|(height, at, _)| {
                let sent = at_source.get(height).filter(|&&sent| (sent >= half) == second_half)?;
                Some(at.saturating_duration_since(*sent))
            }))
        };
        lags.push(json!({ "alone": lag(false), "with_slow_readers": lag(true) }));
    }
    Ok(json!({
        "arguments": args,
        "offered": count,
        "confirmed": outcomes.iter().flatten().count(),
        "batches": at_source.len(),
        "confirmation_latency": latency::summary(outcomes.iter().flatten().map(|it| it.latency)),
        "header_feed_lag": lags[0],
        "full_feed_lag": lags[1],
        "feeds_reopened": { "source": source.reopened(), "follower": follower.reopened() },
        "follower_cores": (after.cpu - before.cpu).div_duration_f32(elapsed),
        "follower_max_rss_mib": after.max_rss_kib >> 10,
    }))
}

/// Reads up to the `last` height.
async fn read(mut feed: Feed, last: watch::Receiver<Height>) -> Result<Arrivals> {
    let mut arrivals = Arrivals::new();
    while arrivals.last().is_none_or(|&(height, ..)| height < *last.borrow()) {
        let header = feed.next().await?;
        arrivals.push((header.height, Instant::now(), header.count));
    }
    Ok(arrivals)
}

async fn open_slow_readers(follower: &Server, count: usize) -> Result<JoinSet<Result<()>>> {
    let mut readers = JoinSet::new();
    for number in 0..count {
        let mut feed = follower.follow(Some(Height(1)), false).await?;
        let pause = if number % 2 == 0 { SLOW_READ } else { Duration::MAX };
        readers.spawn(async move {
            loop {
                feed.next().await?;
                sleep(pause).await;
            }
        });
    }
    Ok(readers)
}
