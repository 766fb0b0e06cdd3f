//! Two stores of batches as one.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::select_ok,
    stream::{self, BoxStream},
};
use larkspur_api::{Code, Refusal};
use larkspur_proof::{Batch, Height};
use tokio::time::timeout;

use crate::Batches;

/// A store that hangs must leave the others most of the 2 s that a repair allows.
const HEDGE_AFTER: Duration = Duration::from_millis(400);

type Run = BoxStream<'static, Result<Batch, Refusal>>;

/// Reads the first store, and also the second if the first fails, lacks the batch or is slow. The
/// whole run comes from whichever gives a batch first.
pub struct Fallback(pub Arc<dyn Batches>, pub Arc<dyn Batches>);

impl Batches for Fallback {
    fn read(&self, from: Height, count: u32) -> Run {
        let [first, second] = [&self.0, &self.1].map(|it| begin(it.clone(), from, count));
        let run = async {
            let mut first = pin!(first);
            match timeout(HEDGE_AFTER, &mut first).await {
                Ok(Ok(run)) => Ok(run),
                Ok(Err(_)) => second.await,
                Err(_) => Ok(select_ok([first.boxed(), second.boxed()]).await?.0),
            }
        };
        run.try_flatten_stream().boxed()
    }
}

async fn begin(store: Arc<dyn Batches>, from: Height, count: u32) -> Result<Run, Refusal> {
    let mut rest = store.read(from, count);
    let first = rest.next().await.ok_or(Code::NotFound)??;
    Ok(stream::iter([Ok(first)]).chain(rest).boxed())
}
