//! Fetches good copies of the batches that a store has found damaged, from its mirror or from
//! whoever else holds them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream};
use larkspur_proof::{Batch, Committees, Height};
use larkspur_store::Repairer;
use tokio::{task::spawn_blocking, time::sleep};

use crate::Batches;

/// The most batches asked for at once.
const RUN_BATCHES: u8 = 16;
/// How long the sources have for one request.
const ANSWER_TIME: Duration = Duration::from_secs(2);
/// The pause between two passes over the damaged batches.
const PAUSE: Duration = Duration::from_millis(250);

/// Repairs the store until it is dropped. `holders` need not be trusted.
pub async fn run(
    committees: impl Fn() -> Committees,
    holders: Arc<dyn Batches>,
    repairer: Repairer,
) -> Infallible {
    let ask = |from, count: u8| holders.read(from, count.into()).filter_map(async |it| it.ok());
    loop {
        let mut below = Height(u64::MAX);
        while let Some((from, count)) = repairer.wanted(below, RUN_BATCHES) {
            let last = from.plus(u64::from(count) - 1);
            offer(
                committees(),
                &repairer,
                stream::iter(mirrored(&repairer, from, count).await),
                count,
            )
            .await;
            // A source stops at the first batch that it lacks itself, so the last one, which the
            // rest are checked against, is then asked for alone.
            for (from, count) in [(from, count), (last, 1)] {
                if repairer.wants(last) {
                    offer(committees(), &repairer, ask(from, count), count).await;
                }
            }
            below = if repairer.wants(last) { from } else { last };
        }
        sleep(PAUSE).await;
    }
}

/// The copies in a mirror that is being imported (W22). Until they are posted, there may be no others.
async fn mirrored(repairer: &Repairer, from: Height, count: u8) -> Vec<Batch> {
    let (repairer, heights) = (repairer.clone(), (0..count.into()).map(move |nth| from.plus(nth)));
    let read = move || heights.filter_map(|height| repairer.mirrored_batch(height)).collect();
    spawn_blocking(read).await.unwrap_or_default()
}

/// Gives the store those of `batches` that it wants and that have a valid certificate.
async fn offer(
    known: Committees,
    repairer: &Repairer,
    batches: impl Stream<Item = Batch>,
    count: u8,
) {
    let batches: Vec<_> = batches.take(count.into()).take_until(sleep(ANSWER_TIME)).collect().await;
    let repairer = repairer.clone();
    let store = move || {
        for batch in batches.iter().rev().filter(|batch| repairer.wants(batch.header().height)) {
            if known.of(batch.header()).and_then(|it| batch.certified.verify(it)).is_ok()
                && let Err(error) = repairer.repair(batch)
            {
                tracing::error!(%error, "cannot store a repaired batch");
            }
        }
    };
    _ = spawn_blocking(store).await;
}
