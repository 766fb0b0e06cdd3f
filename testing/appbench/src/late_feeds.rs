//! How soon feeds of chosen senders that start behind catch up, and what that costs the live ones.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use larkspur_client::proof::PublicKey;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::{io::AsyncBufReadExt, task::JoinSet, time::sleep};

use crate::{
    asking::Reader,
    latency,
    load::{Load, keys},
    network::{self, Network},
};

const PAYLOAD_BYTES: usize = 256;
/// The load begins this long after it is started.
const LEAD: Duration = Duration::from_secs(2);
/// A feed has caught up once it gets a batch that is younger than this.
const CAUGHT_UP: Duration = Duration::from_millis(300);

/// Measure feeds of one sender each, which start behind a follower's log
#[derive(clap::Args, Serialize)]
pub struct Args {
    #[command(flatten)]
    #[serde(flatten)]
    network: network::Args,
    #[arg(long, default_value_t = 1_000)]
    late_feeds: usize,
    /// Feeds that start at the same moment, at the newest batch
    #[arg(long, default_value_t = 100)]
    live_feeds: usize,
    /// How far behind the late ones start. They are read for the rest of --seconds
    #[arg(long, default_value_t = 10)]
    behind_seconds: u64,
    /// How many senders take turns in the load
    #[arg(long, default_value_t = 100_000)]
    senders: u64,
}

pub async fn run(args: Args) -> Result<Value> {
    let network::Args { rate, seconds, .. } = args.network;
    ensure!(seconds > args.behind_seconds, "--seconds must be more than --behind-seconds");
    let (network, keys) = (Network::start(&args.network).await?, keys(args.senders));
    let chosen = Vec::from_iter(
        keys.iter().cycle().take(args.late_feeds + args.live_feeds).map(|it| it.public()),
    );
    let make = move |number| (keys[number as usize % keys.len()].clone(), vec![0; PAYLOAD_BYTES]);
    let load = Load { count: rate * seconds, rate, make, sent: |_, _, _| () };
    let end = Instant::now() + LEAD + Duration::from_secs(seconds);
    let (outcomes, (feeds, cores)) = tokio::try_join!(load.play(&network.client), async {
        sleep(LEAD).await;
        let behind = network.follower.api.get("/v1/status").await?["height"]
            .as_u64()
            .context("no height")?;
        sleep(Duration::from_secs(args.behind_seconds)).await;
        let (before, began, mut feeds) =
            (network.follower.usage()?, Instant::now(), JoinSet::new());
        for (number, sender) in chosen.into_iter().enumerate() {
            let (url, from) =
                (network.follower.api.url.clone(), (number >= args.live_feeds).then_some(behind));
            feeds.spawn(async move {
                Ok((from.is_some(), read(&url, number, sender, from, end).await?))
            });
        }
        let feeds = feeds.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        Ok((feeds, (network.follower.usage()?.cpu - before.cpu).div_duration_f32(began.elapsed())))
    })?;
    let of = |is_late| feeds.iter().filter(move |it| it.0 == is_late).map(|it| &it.1);
    let caught_up = of(true).filter_map(|lags| Some(lags.iter().find(|it| it.1 < CAUGHT_UP)?.0));
    Ok(json!({
        "arguments": args,
        "confirmed": outcomes.iter().flatten().count(),
        "late_feeds_caught_up_after": latency::summary(caught_up),
        "live_feed_lag": latency::summary(of(false).flatten().map(|it| it.1)),
        "follower_cores": cores,
    }))
}

/// Reads one feed until `end`. Returns when each batch came, and how old it was then.
async fn read(
    url: &str,
    number: usize,
    sender: PublicKey,
    mut next: Option<u64>,
    end: Instant,
) -> Result<Vec<(Duration, Duration)>> {
    let (began, mut reader) = (Instant::now(), Reader::connect(url, number).await?);
    let from = next.map(|height| format!("&height={height}")).unwrap_or_default();
    let (status, _) = reader.request(&format!("/v1/excerpts?senders={sender}{from}")).await?;
    ensure!(status == 200, "a feed was refused with status {status}");
    let (mut lags, mut line) = (Vec::new(), String::new());
    while Instant::now() < end {
        line.clear();
        if reader.0.read_line(&mut line).await? == 0 || line.starts_with(r#"{"type":"error""#) {
            bail!("a feed has ended: {line}");
        }
        // The other lines are rounds, and the lengths of chunks.
        let field = |name| line.split_once(name)?.1.split_once(',')?.0.parse::<u64>().ok();
        let Some((height, log_time_ms)) = field(r#""height":"#).zip(field(r#""log_time_ms":"#))
        else {
            continue;
        };
        ensure!(
            next.replace(height + 1).is_none_or(|it| it == height),
            "a feed skipped to height {height}"
        );
        let age =
            SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(Duration::from_millis(log_time_ms));
        lags.push((began.elapsed(), age));
    }
    Ok(lags)
}
