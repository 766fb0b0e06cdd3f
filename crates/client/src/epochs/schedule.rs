//! When the ledger is asked for closing proofs.
//!
//! A false closing proof can name a ledger of its own. So each address that the ledger has had is on
//! its own schedule, and nothing that one of them does can delay a call to another.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// Between two calls to one address, whatever has happened.
const LEAST_PAUSE: Duration = Duration::from_secs(10);
/// The pause doubles with each failure up to this, as an old address may be gone for good.
const LONGEST_BACKOFF: Duration = Duration::from_secs(160);
const PAUSE_AFTER_ANSWER: Duration = Duration::from_secs(3_600);

#[derive(Clone, Default)]
pub(super) struct Schedule {
    suspicion: watch::Sender<()>,
    /// How many addresses have yet to answer once, or fail to. `None` before the start.
    unasked: watch::Sender<Option<usize>>,
}

impl Schedule {
    /// Cuts every pause down to the least.
    pub fn ask_soon(&self) {
        self.suspicion.send_replace(());
    }

    /// Waits until each address has answered once, or has failed to.
    pub async fn first_asking(&self) {
        _ = self.unasked.subscribe().wait_for(|&unasked| unasked == Some(0)).await;
    }

    /// Runs until it is dropped. `ask` learns all that an address has from an epoch on, and returns
    /// the epoch that this leads to.
    pub async fn run<F: Future<Output = Option<u64>>>(
        &self,
        pinned: u64,
        urls: impl Fn() -> BTreeSet<String>,
        ask: impl Fn(String, u64) -> F,
    ) {
        let mut watched = urls();
        self.unasked.send_replace(Some(watched.len()));
        let watch = |url, is_awaited| self.watch(url, pinned, is_awaited, &ask);
        let mut watchers: FuturesUnordered<_> =
            watched.iter().map(|url| watch(url.clone(), true)).collect();
        loop {
            tokio::select! {
                Some(()) = watchers.next() => {}
                () = sleep(LEAST_PAUSE) => {}
            }
            let new = urls().into_iter().filter(|url| watched.insert(url.clone()));
            watchers.extend(new.map(|url| watch(url, false)));
        }
    }

    /// Up to the epoch `agreed`, this address has shown the same closing proofs as the client holds.
    async fn watch<F: Future<Output = Option<u64>>>(
        &self,
        url: String,
        mut agreed: u64,
        mut is_awaited: bool,
        ask: &impl Fn(String, u64) -> F,
    ) {
        let (mut suspicion, mut backoff) = (self.suspicion.subscribe(), Duration::ZERO);
        loop {
            let pause = if let Some(epoch) = ask(url.clone(), agreed).await {
                (agreed, backoff) = (epoch, Duration::ZERO);
                PAUSE_AFTER_ANSWER
            } else {
                backoff = (2 * backoff).clamp(LEAST_PAUSE, LONGEST_BACKOFF);
                backoff
            };
            if std::mem::take(&mut is_awaited) {
                self.unasked.send_modify(|unasked| *unasked = unasked.map(|it| it - 1));
            }
            sleep(LEAST_PAUSE).await;
            _ = timeout(pause.saturating_sub(LEAST_PAUSE), suspicion.changed()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::Instant;

    use super::*;

    /// When the true ledger is called, in seconds, if it is down for its first six calls.
    async fn calls_s(false_ledger_takes: Duration) -> Vec<u64> {
        let (began, calls) = (Instant::now(), &RefCell::new(Vec::new()));
        let urls = || ["true", "false"].map(String::from).into();
        let ask = |url, after| async move {
            if url == "false" {
                sleep(false_ledger_takes).await;
                return Some(after);
            }
            calls.borrow_mut().push(began.elapsed().as_secs());
            (calls.borrow().len() > 6).then_some(after)
        };
        _ = timeout(2 * PAUSE_AFTER_ANSWER, Schedule::default().run(1, urls, ask)).await;
        calls.take()
    }

    #[tokio::test(start_paused = true)]
    async fn a_false_ledger_delays_no_call_to_the_true_one_by_answering_or_by_never_finishing() {
        for takes in [Duration::ZERO, 3 * PAUSE_AFTER_ANSWER] {
            assert_eq!(calls_s(takes).await, [0, 10, 30, 70, 150, 310, 470, 4_070]);
        }
    }
}
