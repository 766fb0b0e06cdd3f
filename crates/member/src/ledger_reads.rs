//! Reading runs of settled batches from the ledger, for a member that is catching up (R10).

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{Stream, StreamExt};
use larkspur_proof::Height;
use parking_lot::Mutex;
use tokio::time::timeout;

/// Requests beyond this many are dropped.
const MAX_READS: usize = 16;
/// How long one batch may take. Nine runs share the link, and a dead connection fails sooner by itself.
const BATCH_TIME: Duration = Duration::from_secs(30);

/// The heights of each read that is under way.
#[derive(Clone, Default)]
pub struct LedgerReads(Arc<Mutex<Vec<Range<Height>>>>);

impl LedgerReads {
    /// Passes on `batches` until one is late, unless another read covers the first of `heights`.
    /// The replica repeats a request every second, and copies would only slow each other down.
    pub async fn run<T, E>(
        self,
        heights: Range<Height>,
        mut batches: impl Stream<Item = Result<T, E>> + Unpin,
        deliver: impl AsyncFn(T),
    ) {
        {
            let mut open = self.0.lock();
            if open.len() >= MAX_READS || open.iter().any(|it| it.contains(&heights.start)) {
                return;
            }
            open.push(heights.clone());
        }
        while let Ok(Some(Ok(batch))) = timeout(BATCH_TIME, batches.next()).await {
            deliver(batch).await;
        }
        self.0.lock().retain(|it| *it != heights);
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use tokio::time::sleep;

    use super::*;

    /// Each batch takes 4 s, and every second the replica asks for all that it still lacks.
    #[tokio::test(start_paused = true)]
    async fn slow_batches_arrive_and_each_is_fetched_once() {
        let (reads, arrived) = (LedgerReads::default(), Arc::new(Mutex::new(Vec::new())));
        for _ in 0..16 {
            let from = arrived.lock().last().map_or(1, |last| last + 1);
            let slow = |height| async move {
                sleep(Duration::from_secs(4)).await;
                Ok::<u64, ()>(height)
            };
            let (batches, arrived) = (stream::iter(from..=4).then(slow).boxed(), arrived.clone());
            let deliver = async move |height| arrived.lock().push(height);
            tokio::spawn(reads.clone().run(Height(from)..Height(5), batches, deliver));
            sleep(Duration::from_secs(1)).await;
        }
        sleep(Duration::from_secs(60)).await;
        assert_eq!(*arrived.lock(), [1, 2, 3, 4]);
    }
}
