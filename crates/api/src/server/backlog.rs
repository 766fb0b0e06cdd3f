//! The look-ups that wait for a thread. The age of the oldest shows overload, whatever one costs.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Newcomers are refused while a job has waited this long. At twice the capacity, those that got in
/// wait up to twice as long, which is well within [`Backlog::MAX_WAIT`].
const LONG_WAIT: Duration = Duration::from_millis(250);

/// When each waiting job arrived, in that order.
#[derive(Default)]
pub(super) struct Backlog(Mutex<BTreeMap<u64, Instant>>);

/// A place in a [`Backlog`], until it is dropped.
pub(super) struct Waiting<'a>(&'a Backlog, u64);

impl Backlog {
    /// A job that has no thread after this long is refused after all.
    pub(super) const MAX_WAIT: Duration = Duration::from_secs(1);

    pub(super) fn is_long(&self) -> bool {
        self.0.lock().first_key_value().is_some_and(|(_, since)| since.elapsed() >= LONG_WAIT)
    }

    pub(super) fn join(&self) -> Waiting<'_> {
        let mut waiting = self.0.lock();
        let number = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
        waiting.insert(number, Instant::now());
        Waiting(self, number)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_is_long_only_while_an_old_job_still_waits() {
        let backlog = Backlog::default();
        let first = backlog.join();
        tokio::time::advance(LONG_WAIT / 2).await;
        let _second = backlog.join();
        assert!(!backlog.is_long());
        tokio::time::advance(LONG_WAIT / 2).await;
        assert!(backlog.is_long());
        drop(first);
        assert!(!backlog.is_long());
    }
}
