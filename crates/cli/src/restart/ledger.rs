//! The ledger, as the steps of a restart use it.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use larkspur_api::v1::PostRequest;
use larkspur_client::{Client, Code, Error, Inclusion, Key, Options};
use larkspur_commands::present::require_stand_in;
use larkspur_ledger::MAX_POST_BATCHES;
use larkspur_proof::{Batch, Committee, Height, RoundHeader, TxId, codec::Codec};
use tokio::time::{sleep, timeout};

use super::refused;
use crate::{
    common::{Advise, Result, TrustArgs, while_busy},
    user::{self, explain},
};

const POLL: Duration = Duration::from_millis(250);
const POST_TIMEOUT: Duration = Duration::from_secs(120);
/// A post has one batch, or as many as fit in this.
const POST_BYTES: usize = 4 << 20;
const LOOKUPS_AT_ONCE: usize = 32;
const LEDGER_NEEDED: &str = "a restart needs the ledger: start it, and run this again";

pub struct Ledger {
    pub client: Client,
    url: Option<String>,
}

impl Ledger {
    pub async fn of(trusted: &TrustArgs) -> Result<Self> {
        Self::new(user::connect(trusted, Options::default())?, None).await
    }

    /// `url` replaces the one in the committee file.
    pub async fn new(client: Client, url: Option<String>) -> Result<Self> {
        require_stand_in(&client)?;
        client.refresh_committees().await.map_err(explain).advise(LEDGER_NEEDED)?;
        Ok(Self { client, url })
    }

    /// That of the newest epoch that it knows.
    pub fn committee(&self) -> Arc<Committee> {
        self.client.committees().newest().clone()
    }

    /// The newest round, and the height of the last batch that is posted.
    pub async fn status(&self) -> Result<(RoundHeader, Height)> {
        let status = self.client.ledger_status().await.map_err(explain).advise(LEDGER_NEEDED)?;
        let round = status.final_round.context("the ledger has closed no round yet");
        Ok((round.advise("wait for its first")?.header, status.posted_height))
    }

    /// The first of its newest rounds of which `holds` is true.
    pub async fn round_once(&self, holds: impl Fn(&RoundHeader) -> bool) -> Result<RoundHeader> {
        loop {
            match self.status().await? {
                (round, _) if holds(&round) => return Ok(round),
                _ => sleep(POLL).await,
            }
        }
    }

    /// Posts batches of consecutive heights. Those that it has already do no harm (G2).
    pub async fn post(&self, batches: &[Batch]) -> Result {
        let is_posted = self.post_unless_forked(batches).await?.then_some(());
        (is_posted.context("the ledger has taken another batch in their place").map_err(refused))
            .advise("the notice is void: begin again from step 1 of docs/operate/restart.md")
    }

    /// The same, but it only returns false if they are of another branch than the ledger's log.
    pub async fn post_unless_forked(&self, batches: &[Batch]) -> Result<bool> {
        let url = self.url.clone().unwrap_or_else(|| self.committee().file().ledger.url.clone());
        let (ledger, mut rest) = (larkspur_api::ledger_client(&url)?, batches);
        while let Some(first) = rest.first().map(|it| it.header().height) {
            let mut bytes = 0;
            let fits = |batch: &&Batch| {
                bytes += batch.data_bytes() + batch.certified.certificate.encoded_bytes();
                bytes <= POST_BYTES
            };
            let some;
            (some, rest) =
                rest.split_at(rest.iter().take(MAX_POST_BATCHES).take_while(fits).count().max(1));
            let batches = some.iter().map(|it| it.to_bytes().into()).collect();
            let request = PostRequest { batches, ..PostRequest::default() };
            let post = while_busy(async || Ok(ledger.clone().post(request.clone()).await?));
            let answer = timeout(POST_TIMEOUT, post).await.context("the ledger did not answer");
            match answer.advise("run this again")? {
                Ok(_) => {}
                Err(error) if error.code() == Some(Code::Fork) => return Ok(false),
                Err(error) => {
                    return Err(
                        explain(error).context(format!("cannot post from batch {first} on"))
                    );
                }
            }
        }
        Ok(true)
    }

    /// Those of `ids` that have a position in a batch up to `base`, which has settled.
    pub async fn settled_among(&self, ids: Vec<TxId>, base: Height) -> Result<Vec<TxId>> {
        let look_up = async |id| {
            let found = while_busy(async || self.client.ledger_inclusion(Key::Id(id)).await).await;
            match found {
                Ok(Some(Inclusion::Settled(proof))) if proof.header.height <= base => Ok(Some(id)),
                Err(error) if error.code() != Some(Code::Void) => Err(error),
                Ok(_) | Err(_) => Ok::<_, Error>(None),
            }
        };
        let found = stream::iter(ids).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE);
        let found: Vec<_> = found.try_collect().await.map_err(explain)?;
        Ok(found.into_iter().flatten().collect())
    }
}
