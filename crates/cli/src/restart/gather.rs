//! Posting the batches that the ledger lacks, and saving those that it cannot take.

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use larkspur_client::{Options, Start, Update};
use larkspur_proof::Height;
use serde_json::json;
use tokio::time::timeout;

use super::{Ledger, Own, survivors::Gathered, write};
use crate::{
    common::{Advise, Output, Result, TrustArgs},
    user::{self, OutArgs, explain},
};

/// A follower's feed does not end. One that is silent for this long has sent all that it has.
const FEED_SILENCE: Duration = Duration::from_secs(5);
/// It posts whenever it has read this much, so that a backlog which the ledger takes is never all in memory.
const READ_AHEAD_BYTES: usize = 64 << 20;

/// Step 1, for every operator: post the certified batches that the ledger lacks
///
/// Stop your member first, and do the same for each spare and leaver. What the ledger cannot take, as it is
/// incomplete, uncertified or after a lost batch, is saved for `plan`. It gives up nothing, and is safe to run again.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  larkspur restart gather --config member.toml\n  \
    larkspur restart gather --follower http://follower.example.com:7800")]
#[command(mut_arg("out", |it| it.help("Save the rest to this file [default: NAME.lkrb, after your member]")))]
pub struct Args {
    /// Your member's configuration file
    #[arg(long, value_name = "FILE", required_unless_present = "follower")]
    config: Option<PathBuf>,
    /// Take them from this follower, which is running, instead
    #[arg(long, value_name = "URL", conflicts_with_all = ["config", "out"])]
    follower: Option<String>,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let Some(config) = &args.config else { return from_follower(&args, output).await };
    let own = Own::load(config)?;
    let (stopped, ledger) = (own.stopped()?, own.ledger().await?);
    let before = ledger.status().await?.1;
    let (mut rest, mut unposted_bytes) = (Gathered::default(), 0);
    for batch in stopped.batches_after(before) {
        let batch = batch?;
        unposted_bytes += batch.data_bytes();
        rest.add(batch)?;
        if unposted_bytes >= READ_AHEAD_BYTES {
            rest.post(&ledger).await?;
            unposted_bytes = 0;
        }
    }
    let posted = rest.post(&ledger).await?;
    // What it has posted may have closed an epoch.
    ledger.client.refresh_committees().await.map_err(explain)?;

    let committee = ledger.committee();
    rest.add_uncertified((&own, &stopped), &committee, posted)?;
    let name = match own.keys.seat_in(&committee).and_then(|it| committee.member(it.me)) {
        Some(entry) => entry.name.clone(),
        None => format!("standby-{:.8}", own.keys.current().identity().public().to_string()),
    };
    let file = rest.into_file();
    let (path, saved) = (write(args.out, (&name, "lkrb"), &file)?, file.batches.len());
    let loss = own.loss(&stopped, &committee, posted)?;
    let state = loss.map_or("Your member has lost nothing that it can tell.".into(), |loss| {
        format!("Your member has LOST data: {loss}.")
    });
    output.print(
        &json!({ "posted_height": posted, "saved": saved, "file": path, "has_lost": loss.is_some() }),
        format_args!(
            "The ledger had {before} batches, and now has {posted}. {saved} more are saved in {}.\n\
             {state}\nSend that file to whoever writes the plan.",
            path.display()
        ),
    )
}

async fn from_follower(args: &Args, output: Output) -> Result {
    let follower_urls = Vec::from_iter(args.follower.clone());
    let client = user::connect(&args.committee, Options { follower_urls, ..Options::default() })?;
    let ledger = Ledger::new(client, None).await?;
    let url = args.follower.as_deref().unwrap_or_default();
    let newest = larkspur_client::Source::member(url)?;
    let newest = newest.certified_in(Height(u64::MAX), &ledger.client.committees()).await;
    let newest =
        newest.with_context(|| format!("cannot ask {url}")).advise("start the follower")?;
    let before = ledger.status().await?.1;
    let (mut feed, mut posted) = (ledger.client.follow(Start::Height(before.next())), before);
    while posted < newest.header.height {
        let update = timeout(FEED_SILENCE, feed.next()).await;
        let update = update.context("the follower has stopped sending").advise("run this again")?;
        if let Update::Batch(batch) = update.map_err(explain)? {
            posted = batch.header().height;
            ledger.post(&[batch]).await?;
        }
    }
    let text = format!("The ledger had {before} batches, and now has {posted}.");
    output.print(&json!({ "posted_height": posted }), text)
}
