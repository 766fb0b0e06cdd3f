//! Reading the log from an archive, which is trusted no more than any other source.

use std::{future, pin::pin, sync::Arc};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use larkspur_api::{Code, Refusal};
use larkspur_base::Batches;
use larkspur_proof::{Batch, ClosingProof, Committee, Height};
use tokio::{task::spawn_blocking, time::sleep};

use crate::shared::Shared;

/// How many certificates are checked at once.
const CHECKS_AT_ONCE: usize = 8;
/// The upstream may be silent for this many poll intervals before the archive is asked again.
const SILENT_POLLS: u32 = 10;

/// The archive's batches from `from` on, verified, up to the first that it lacks or has wrong.
pub fn batches(shared: &Shared, from: Height) -> impl Stream<Item = Batch> + use<> {
    let read = verified(shared, from, u32::MAX).inspect_err(move |refusal| match refusal.code {
        Code::NotFound => tracing::info!(%refusal, "the archive has no more"),
        _ => tracing::warn!(%refusal, "cannot read the archive, and turns to the upstream"),
    });
    read.scan((), |(), batch| future::ready(batch.ok()))
}

/// Resolves if, after a while, the archive has the next batch. Drop it when the upstream gives one.
pub async fn until_archive_has(shared: &Shared, next: Height) {
    loop {
        sleep(shared.config.poll_interval * SILENT_POLLS).await;
        if let Some(Ok(_)) = pin!(verified(shared, next, 1)).next().await {
            return;
        }
    }
}

fn verified(
    shared: &Shared,
    from: Height,
    count: u32,
) -> impl Stream<Item = Result<Batch, Refusal>> + use<> {
    let client = shared.client.clone();
    // One batch at a time, as those after a closing one need its committee.
    let find_committee = move |batch: Batch| {
        let client = client.clone();
        async move {
            if let Some(proof) = ClosingProof::of(&batch) {
                client.learn(proof).await?;
            }
            Ok((client.committees().of(batch.header())?.clone(), batch))
        }
    };
    let verify = |found: Result<(Arc<Committee>, Batch), Refusal>| {
        let check = spawn_blocking(move || {
            let (committee, batch) = found?;
            batch.certified.verify(&committee)?;
            Ok(batch)
        });
        async { check.await.map_err(|_| Code::Internal)? }
    };
    let unverified = shared.config.read_archive.as_ref().map(|archive| archive.read(from, count));
    // `try_buffered` would pass a failure on ahead of the good batches before it.
    stream::iter(unverified).flatten().and_then(find_committee).map(verify).buffered(CHECKS_AT_ONCE)
}
