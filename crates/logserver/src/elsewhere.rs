//! Serving a batch of which this server's disk has bare parts, or a damaged copy (W28).

use std::time::Duration;

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_proof::{Batch, Height};
use tokio::time::timeout;

use crate::{Host, log::Log};

/// A client that has waited this long is better served by another member.
const CLIENT_PATIENCE: Duration = Duration::from_secs(2);

/// Whether a read of the log may have failed for one of those reasons.
pub(crate) fn may_help(failure: &Refusal) -> bool {
    matches!(failure.code, Code::CatchingUp | Code::Internal)
}

/// The batch at `height`, from whoever has it. Meanwhile the batches at the `next` heights may be fetched
/// too. If it cannot be had, the caller reports its original failure, and never that the batch is pruned
/// or does not exist.
pub(crate) async fn fetch(host: &dyn Host, height: Height, next: &[Height]) -> Option<Batch> {
    // With the default copies others have the batch whole, so a server whose log is behind keeps its
    // link for catching up. With fewer, no status is a reason to refuse: all may have the same one.
    let is_behind = matches!(host.behind(), Some(Code::CatchingUp | Code::Stalled));
    let whole =
        host.whole_batches().filter(|whole| whole.has_fewer_copies(height) || !is_behind)?;
    let published = host.log().head().height;
    let next = next.iter().copied().filter(|&next| next <= published);
    let (fetched, ()) = tokio::join!(
        biased;
        timeout(CLIENT_PATIENCE, whole.fetch_in_turn(height, host.budget())),
        async { next.for_each(|next| whole.read_ahead(next, host.budget())) },
    );
    fetched.ok()?.inspect_err(|refusal| tracing::debug!(%refusal, "cannot fetch a batch")).ok()
}

/// As [`fetch`], for the batch that holds the entry whose running index `locate` finds. It returns that too.
pub(crate) async fn fetch_entry(
    host: &dyn Host,
    connection: &Connection,
    locate: impl FnOnce(&Log) -> Result<Option<u64>, Refusal> + Send + 'static,
) -> Option<(Batch, u64)> {
    let locate = move |log: &Log| {
        locate(log)?.map(|index| Ok((log.height_of_index(index)?, index))).transpose()
    };
    let (height, index) = host.log().look_up(connection, locate).await.ok()??;
    Some((fetch(host, height, &[]).await?, index))
}
