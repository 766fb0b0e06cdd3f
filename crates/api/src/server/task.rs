//! Work for a request that goes on when its connection is not polled.

use std::{future::pending, sync::LazyLock, thread};

use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

use crate::{Code, Refusal};

/// Runs `work` as a task of its own, which is cancelled if the returned future is dropped.
///
/// The server stops polling a response whose client has stopped reading, wherever that stream
/// happens to be waiting. A lock or a permit that it holds there, or is next in line for, would be
/// lost to every other client. So a stream must wait for anything shared through this function.
pub async fn in_own_task<T: Send + 'static>(
    work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
) -> Result<T, Refusal> {
    AbortOnDropHandle::new(tokio::spawn(work)).await.map_err(|_| Code::ShuttingDown)?
}

/// Runs a task that only waits for a thread and then starts a job there. Dropping the result cancels it.
///
/// It has a thread of its own. On a busy network thread it would wait behind every connection that is
/// ready, so the jobs' threads would idle while that refuses requests for want of them (journal 2722).
pub(super) fn dispatch(start: impl Future<Output = ()> + Send + 'static) -> AbortOnDropHandle<()> {
    static DISPATCHER: LazyLock<Handle> = LazyLock::new(|| {
        let runtime = Builder::new_current_thread().build().expect("it has no driver to fail");
        let (handle, thread) = (runtime.handle().clone(), thread::Builder::new());
        let run = move || runtime.block_on(pending::<()>());
        thread.name("dispatcher".into()).spawn(run).expect("a server needs threads");
        handle
    });
    AbortOnDropHandle::new(DISPATCHER.spawn(start))
}
