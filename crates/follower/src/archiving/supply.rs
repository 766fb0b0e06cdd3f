//! Batches that are not in the follower's log, from whoever has them.

use std::{future::ready, time::Duration};

use futures::{Stream, StreamExt, future::join_all};
use larkspur_api::{Code, Refusal};
use larkspur_proof::{Batch, Height};
use tokio::time::timeout;

use crate::{catch_up, chain, shared::Shared};

/// How long the ledger or a source has for each batch.
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);

/// Nobody gave a batch.
#[derive(Debug, thiserror::Error)]
#[error("nobody supplies height {height}: no source, no archive, and not the ledger ({ledger})")]
pub struct Unsupplied {
    height: Height,
    ledger: Refusal,
    /// The ledger answered, and most sources said that they have pruned it.
    pub is_lasting: bool,
    /// The same, but a follower is in the ledger's place, and said that it is behind.
    pub awaits_follower: bool,
}

/// Exactly `count` verified batches from `from` on. The ledger is asked first, as it has no losing
/// side of a fork.
pub async fn batches(
    shared: &Shared,
    from: Height,
    count: usize,
) -> Result<Vec<Batch>, Unsupplied> {
    let mut found = Vec::new();
    while found.len() < count {
        found.extend(some(shared, from.plus(found.len() as u64), count - found.len()).await?);
    }
    Ok(found)
}

/// At least one batch from `from` on, and at most `count`.
async fn some(shared: &Shared, from: Height, count: usize) -> Result<Vec<Batch>, Unsupplied> {
    let of_ledger = catch_up::verified(shared, shared.batches.read(from, count as u32), None);
    let ledger = match prefix(of_ledger).await {
        Ok(batches) => return Ok(batches),
        Err(refusal) => refusal,
    };
    // A feed waits for a batch that nobody has, so first ask who has its header.
    let (sources, known) = (shared.sources.read().all(), shared.known());
    let headers = join_all(sources.iter().map(|it| it.certified_in(from, &known))).await;
    if headers.iter().flatten().any(|it| it.header.height == from)
        && let Ok(batches) =
            prefix(chain::batches_of_sources(shared, from).take(count).map(Ok)).await
    {
        return Ok(batches);
    }
    // Damage to one batch of its own archive's chunk leaves the others readable.
    for archive in [&shared.config.archive, &shared.config.read_archive] {
        let Some(archive) = archive else { continue };
        let read = catch_up::archived(shared, archive, from, count as u32);
        let batches: Vec<_> = read.scan((), |(), it| ready(it.ok())).collect().await;
        if !batches.is_empty() {
            return Ok(batches);
        }
    }
    let pruned = headers.iter().filter(|it| matches!(it, Err(it) if it.code == Code::Pruned));
    let is_pruned = sources.is_empty() || pruned.count() * 2 > sources.len();
    let lacks_it = [Code::Pruned, Code::NotFound, Code::Internal, Code::BadData];
    let is_lasting = is_pruned && lacks_it.contains(&ledger.code);
    let awaits_follower = is_pruned
        && shared.config.committee.file().ledger.contract().is_some()
        && [Code::CatchingUp, Code::Stalled].contains(&ledger.code);
    Err(Unsupplied { height: from, ledger, is_lasting, awaits_follower })
}

/// The batches before the first failure, or that failure if there are none.
async fn prefix(
    batches: impl Stream<Item = Result<Batch, Refusal>>,
) -> Result<Vec<Batch>, Refusal> {
    let (mut batches, mut found) = (std::pin::pin!(batches), Vec::new());
    let refusal = loop {
        match timeout(BATCH_TIMEOUT, batches.next()).await {
            Ok(Some(Ok(batch))) => found.push(batch),
            Ok(Some(Err(refusal))) => break refusal,
            Ok(None) => break Code::NotFound.into(),
            Err(_) => break Code::Unreachable.into(),
        }
    };
    if found.is_empty() { Err(refusal) } else { Ok(found) }
}
