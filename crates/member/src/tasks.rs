//! Tasks that end with their epoch, on a runtime that outlasts it.

use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// Spawns tasks that all end at [`Self::cancel`].
#[derive(Clone)]
pub struct Tasks {
    runtime: Handle,
    cancelled: CancellationToken,
}

impl Tasks {
    pub fn on(runtime: &Handle) -> Self {
        Self { runtime: runtime.clone(), cancelled: CancellationToken::new() }
    }

    pub fn runtime(&self) -> &Handle {
        &self.runtime
    }

    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        // A token of its own, as each poll takes the token's lock.
        self.runtime.spawn(self.cancelled.child_token().run_until_cancelled_owned(task));
    }

    pub fn cancel(&self) {
        self.cancelled.cancel();
    }
}
