//! What a look-up and a settlement proof of a random transaction cost, at each kind of node.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use larkspur_archive::Object;
use larkspur_client::proof::{MemberId, Position, Round, TxId};
use larkspur_harness::cluster::Usage;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    asking,
    load::{Load, SECONDS_AHEAD, key, keys},
    network::{self, DEADLINE, Network, Server, binary, follower_command},
};

const PAYLOAD_BYTES: usize = 256;
/// After this long, no node has a batch in memory.
const RECENT: Duration = Duration::from_secs(3);

/// Measure look-ups at a member and a follower, and settlement proofs at the ledger and a follower
///
/// The load is played first. Its rate sets the size of a batch. One last trial plays it again meanwhile.
#[derive(clap::Args, Serialize)]
pub struct Args {
    #[command(flatten)]
    #[serde(flatten)]
    network: network::Args,
    /// How long each server is asked, for each kind of question
    #[arg(long, default_value_t = 3)]
    trial_seconds: u64,
    /// Then offer the follower twice what it has answered, on this many connections
    #[arg(long, default_value_t = 8_000)]
    crowd: usize,
}

pub async fn run(args: Args) -> Result<Value> {
    let mut network = Network::start(&args.network).await?;
    let (confirmed, batches) = play(&network, &args.network).await?;
    let confirmed = Arc::new(confirmed);
    let (file, mut report) = (
        network.cluster.committee().file().clone(),
        json!({ "arguments": args, "mean_batch": batches }),
    );
    let member = network.cluster.pid(MemberId(0)).context("no member")?.to_string();
    for (name, ask) in asking::BY_ID_AND_POSITION {
        let questions = asking::at_random(confirmed.clone(), ask);
        let (seconds, Network { follower, cluster, .. }) = (args.trial_seconds, &mut network);
        let settled_url = follower.ledger_url.as_ref().context("no URL")?;
        let of_member = || Usage::of(&member).context("a member has died");
        let of_ledger = || cluster.ledger_usage().context("the ledger has died");
        let at_follower =
            asking::saturate(&follower.api.url, &questions, seconds, || follower.usage()).await?;
        let twice = (args.crowd, 2 * at_follower.answered_a_second.max(1));
        report[name] = json!({
            "member": asking::saturate(&file.members[0].url, &questions, seconds, of_member).await?,
            "follower": at_follower,
            "ledger_settlement": asking::saturate(&file.ledger.url, &questions, seconds, of_ledger).await?,
            "follower_settlement": asking::saturate(settled_url, &questions, seconds, || follower.usage()).await?,
            "follower_offered_twice": asking::offer(&follower.api.url, &questions, twice, seconds, || follower.usage()).await?,
        });
    }
    report["by_position"]["follower_pruned_settlement"] =
        json!(pruned(&network, confirmed.clone(), args.trial_seconds).await?);
    report["by_id"]["follower_under_load"] = json!(under_load(&network, confirmed, &args).await?);
    Ok(report)
}

/// Asks the follower while the load is played again.
async fn under_load(
    network: &Network,
    confirmed: Arc<Vec<(TxId, Position)>>,
    args: &Args,
) -> Result<asking::Trial> {
    let (rate, seconds, follower) = (args.network.rate, args.trial_seconds, &network.follower);
    let make = |number| (key(number % 1_000), vec![0; PAYLOAD_BYTES]);
    let load = Load { count: rate * (seconds + 2), rate, make, sent: |_, _, _| () };
    let questions = asking::at_random(confirmed, asking::BY_ID_AND_POSITION[0].1);
    let (_, trial) = tokio::try_join!(load.play(&network.client), async {
        sleep(Duration::from_secs(SECONDS_AHEAD as u64 + 1)).await;
        asking::saturate(&follower.api.url, &questions, seconds, || follower.usage()).await
    })?;
    Ok(trial)
}

/// Asks a follower that has these transactions only in an archive, which a further one writes first.
async fn pruned(
    network: &Network,
    confirmed: Arc<Vec<(TxId, Position)>>,
    seconds: u64,
) -> Result<asking::Trial> {
    let layout = network.cluster.layout();
    let start = async |name: &str, flags: &[&str]| {
        let mut command = follower_command(binary("larkspur")?, None);
        command.args(["--source", &network.follower.api.url, "--data", name]).args(flags);
        command.arg("--committee").arg(layout.committee()).current_dir(layout.dir());
        Server::start(command).await
    };
    let status = network.follower.api.get("/v1/status").await?;
    let settling = status["settled"]["round"].as_u64().context("no round")?;
    let round = layout.dir().join("archive").join(Object::Round(Round(settling)).to_string());
    larkspur_archive::mark(&layout.dir().join("archive"))?;
    let writer = start("writer", &["--archive=archive"]).await?;
    let archived = async {
        while !round.exists() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(DEADLINE, archived).await.context("the archive does not catch up")?;
    drop(writer);

    let flags = ["--read-archive=archive", "--skip-history", "--ledger-listen=127.0.0.1:0"];
    let reader = start("reader", &flags).await?;
    let is_ready = |it: &Value| it["refusing"].is_null() && it["oldest_height"].as_u64() > Some(1);
    reader.api.poll("/v1/status", is_ready).await?;
    sleep(RECENT).await;
    let questions = asking::at_random(confirmed, asking::BY_ID_AND_POSITION[1].1);
    let url = reader.ledger_url.as_ref().context("no URL")?;
    asking::saturate(url, &questions, seconds, || reader.usage()).await
}

/// Plays the load until it is settled and on disk. Returns what was confirmed, and the mean size of a batch.
async fn play(network: &Network, args: &network::Args) -> Result<(Vec<(TxId, Position)>, usize)> {
    let (ids, keys) = (Arc::new(Mutex::new(Vec::new())), keys(1_000));
    let (count, rate, noted) = (args.rate * args.seconds, args.rate, ids.clone());
    let make = move |number| (keys[number as usize % keys.len()].clone(), vec![0; PAYLOAD_BYTES]);
    let sent = move |_, id, _| noted.lock().expect("nothing panics").push(id);
    let outcomes = Load { count, rate, make, sent }.play(&network.client).await?;
    let mut heights = Vec::from_iter(outcomes.iter().flatten().map(|it| it.height));
    heights.sort_unstable();
    heights.dedup();
    let last = heights.last().context("nothing was confirmed")?.0;
    let has_settled = |status: &Value| status["settled"]["settled_height"].as_u64() >= Some(last);
    timeout(DEADLINE, network.follower.api.poll("/v1/status", has_settled)).await??;
    sleep(RECENT).await;
    let ids = std::mem::take(&mut *ids.lock().expect("nothing panics"));
    let confirmed = Vec::from_iter(
        ids.into_iter().zip(outcomes).filter_map(|(id, it)| Some((id, it?.position))),
    );
    let mean_batch = confirmed.len() / heights.len();
    Ok((confirmed, mean_batch))
}
