//! Saving the certified batches that the ledger lacks.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::Context;
use larkspur_chain::PartialBatch;
use larkspur_client::{Options, Start, Update};
use larkspur_proof::{ClosingProof, Height, codec::Codec, restart::Survivors};
use serde_json::json;
use tokio::time::timeout;

use super::{Ledger, Own, invalid, read, write};
use crate::{
    common::{Advise, Output, Result, TrustArgs},
    user::{self, OutArgs, explain},
};

/// A follower's feed does not end. One that is silent for this long has sent all that it has.
const FEED_SILENCE: Duration = Duration::from_secs(5);

/// Step 1, for every operator: post the certified batches that the ledger lacks
///
/// Stop your member first. What the ledger cannot take yet, as it is incomplete or comes after a lost
/// batch, is saved for `plan`. It gives up nothing, and is safe to run again.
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
    let mut rest = Gathered::default();
    for batch in stopped.batches_after(before) {
        rest.add(batch?)?;
    }
    let posted = rest.post(&ledger).await?;

    let committee = ledger.committee();
    let seat = own.keys.seat_in(&committee).and_then(|it| committee.member(it.me));
    let (name, saved) = (seat.map_or("standby", |it| &it.name), rest.0.len());
    let path = write(args.out, (name, "lkrb"), &Survivors { batches: rest.encodings() })?;
    let loss = stopped.loss(posted)?;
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

/// Certified batches, each with all the parts that any of its copies had.
#[derive(Default)]
pub struct Gathered(pub BTreeMap<Height, PartialBatch>);

impl Gathered {
    /// Reads files of `gather`, and verifies what they hold after the last posted batch.
    pub async fn from_files(paths: &[PathBuf], ledger: &Ledger) -> Result<Self> {
        let (mut all, posted) = (Self::default(), ledger.status().await?.1);
        let mut known = ledger.client.committees();
        for path in paths {
            let mut add = |all: &mut Self, bytes| {
                let batch = PartialBatch::from_bytes(bytes)?;
                if batch.header().height > posted {
                    batch.certified().verify(known.nearest(batch.header().epoch))?;
                    batch
                        .to_batch()
                        .and_then(|it| ClosingProof::of(&it))
                        .map(|it| known.learn(&it))
                        .transpose()?;
                    all.add(batch)?;
                }
                anyhow::Ok(())
            };
            for bytes in read::<Survivors>(path, "lkrb")?.batches {
                (add(&mut all, bytes).with_context(|| format!("cannot use {}", path.display())))
                    .map_err(invalid)
                    .advise("leave that file out. Holders can still present what is in it")?;
            }
        }
        Ok(all)
    }

    fn add(&mut self, copy: PartialBatch) -> anyhow::Result<()> {
        let height = copy.header().height;
        let Some(batch) = self.0.get_mut(&height) else {
            self.0.insert(height, copy);
            return Ok(());
        };
        anyhow::ensure!(
            batch.header() == copy.header(),
            "another file has a rival of batch {height}"
        );
        Ok(copy.whole_parts().try_for_each(|part| batch.fill(&part))?)
    }

    /// Posts those that are whole and go on from the ledger's log, and keeps only the later ones.
    /// Returns the height that the ledger then has.
    pub async fn post(&mut self, ledger: &Ledger) -> Result<Height> {
        let posted = ledger.status().await?.1;
        let next = |height| self.0.get(&Height(height))?.to_batch();
        let whole = Vec::from_iter((posted.next().0..).map_while(next));
        ledger.post(&whole).await?;
        let posted = posted.plus(whole.len() as u64);
        self.0.retain(|height, _| *height > posted);
        Ok(posted)
    }

    pub fn encodings(&self) -> Vec<bytes::Bytes> {
        self.0.values().map(|batch| batch.to_bytes().into()).collect()
    }
}
