//! Reads the ledger's log, once.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::time::{Instant, timeout, timeout_at};
use tonic::Streaming;

use super::Survey;
use crate::{
    format::{Committee, FinalRound, Input},
    wire::{
        self,
        v1::{self, follow_request::From, follow_response::Item},
    },
};

const MAX_SILENCE: Duration = Duration::from_secs(60);

/// Each `Inbox` up to the first that covers the record, and the height that it settles. If none
/// does within `limit`, all that there are: the checker then finds what is missing.
pub async fn rounds(
    committee: &Committee,
    survey: &Survey,
    limit: Duration,
) -> Result<(Vec<Bytes>, u64)> {
    let mut client = wire::ledger(&wire::endpoint(&committee.ledger.url)?);
    let call = client.rounds(v1::RoundsRequest { from_round: 1 });
    let mut responses =
        timeout(MAX_SILENCE, call).await.context("asking for rounds")??.into_inner();
    let deadline = Instant::now() + limit;
    let (mut inboxes, mut settled_height) = (Vec::new(), 0);
    while let Ok(response) = timeout_at(deadline, responses.message()).await {
        let inbox = response?.context("the ledger ended its rounds")?.inbox;
        let round = FinalRound::read(&mut Input(&inbox))?;
        settled_height = round.settled_height;
        inboxes.push(inbox);
        if survey.is_covered_by(&round) {
            break;
        }
    }
    Ok((inboxes, settled_height))
}

/// The first `count` settled batches, or those before one that the ledger says it cannot read.
pub async fn batches(committee: &Committee, count: u64, mut take: impl FnMut(Bytes)) -> Result<()> {
    let mut client = wire::ledger(&wire::endpoint(&committee.ledger.url)?);
    let request = v1::FollowRequest { from: Some(From::Height(1)), headers_only: false, stride: 1 };
    let call = client.follow(request);
    let mut responses = match timeout(MAX_SILENCE, call).await.context("asking for batches")? {
        Err(status) if is_unreadable(&status) => return Ok(()),
        response => response?.into_inner(),
    };
    for height in 1..=count {
        let batch = timeout(MAX_SILENCE, next_batch(&mut responses)).await;
        match batch.with_context(|| format!("waiting for height {height}"))? {
            Err(error) if error.downcast_ref().is_some_and(is_unreadable) => break,
            batch => take(batch?),
        }
    }
    Ok(())
}

fn is_unreadable(status: &tonic::Status) -> bool {
    wire::code(status) == "internal"
}

/// Skips rounds, which go on closing whether or not a batch comes.
async fn next_batch(responses: &mut Streaming<v1::FollowResponse>) -> Result<Bytes> {
    loop {
        let response = responses.message().await?.context("the ledger ended its feed")?;
        if let Some(Item::Batch(batch)) = response.item {
            return Ok(batch);
        }
    }
}
