//! Keeps a connection's HTTP/2 calls inside its own task, where their time is charged.

use std::{future::poll_fn, mem, sync::Arc, task::ready};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;

use crate::fair_share::time::{QUANTUM, preempt_after};

/// The calls that the transport has started, and that the connection's task has yet to take.
#[derive(Clone, Default)]
pub(super) struct Calls(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl Calls {
    pub(super) fn take_new(&self) -> Vec<BoxFuture<'static, ()>> {
        mem::take(&mut self.0.lock())
    }

    pub(super) fn start(&self, call: impl Future + Send + 'static) {
        let mut call = Box::pin(call);
        let preemptible = poll_fn(move |context| {
            ready!(preempt_after(QUANTUM, context));
            call.poll_unpin(context).map(drop)
        });
        self.0.lock().push(preemptible.boxed());
    }
}
