//! Serving a batch of which this server's disk has only the ids, or a damaged copy (W28).

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_proof::{Batch, Height};

use crate::{Host, log::Log};

/// Whether a read of the log may have failed for one of those reasons.
pub(crate) fn may_help(failure: &Refusal) -> bool {
    matches!(failure.code, Code::CatchingUp | Code::Internal)
}

/// The batch at the height that `locate` finds, from whoever has it, and whatever else `locate` has found.
/// If there is none to be had, the client is told of the original `failure`, and never that the batch is
/// pruned or does not exist.
pub(crate) async fn fetch<T: Send + 'static>(
    host: &dyn Host,
    connection: &Connection,
    locate: impl FnOnce(&Log) -> Result<Option<(Height, T)>, Refusal> + Send + 'static,
    failure: Refusal,
) -> Result<(Batch, T), Refusal> {
    let fetch = async {
        // A server that is behind needs its link for catching up.
        let whole = host.whole_batches().filter(|_| host.behind().is_none())?;
        let own = move |log: &Log| {
            locate(log)?.map(|(height, more)| Ok((log.certified(height)?, more))).transpose()
        };
        let (own, more) = host.log().look_up(connection, own).await.ok()??;
        let fetched = whole.fetch_for_client(own, host.budget()).await;
        let batch =
            fetched.inspect_err(|refusal| tracing::debug!(%refusal, "cannot fetch a batch"));
        Some((batch.ok()?, more))
    };
    fetch.await.ok_or(failure)
}
