//! Fetching the batches that a member owes after a start (R23), and saying how many are left.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use larkspur_api::budget::Budget;
use larkspur_archive::Custody;
use larkspur_base::{BaseLedger, WholeBatches};
use larkspur_proof::{Committee, Height, MemberId};
use larkspur_store::{Completer, Room};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::Status;

/// How often the store's list is looked at.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Between two checks of what is kept, and two attempts at a batch that nobody could supply.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A member that has just caught up needs its link and its peers' for taking its duties back. With short
/// rounds, all that it owes is also kept elsewhere by then (journal 2860).
const GRACE: Duration = Duration::from_secs(5);
/// About this much is fetched at once. At the highest rates that is two batches, which bring about half as
/// much as the log. Small batches take as many round trips, so more of them must overlap.
const BYTES_AT_ONCE: usize = 16 << 20;
const LEAST_AT_ONCE: usize = 2;
const MOST_AT_ONCE: usize = 16;

pub struct Debtor {
    pub whole: WholeBatches,
    pub budget: Budget,
    pub completer: Completer,
    pub ledger: Arc<dyn BaseLedger>,
    pub custody: Custody,
    pub committee: Arc<Committee>,
    pub me: Option<MemberId>,
    pub status: watch::Sender<Status>,
}

impl Debtor {
    pub async fn run(self) -> Infallible {
        tokio::select! {
            never = self.report() => never,
            never = self.discharge_what_is_kept() => never,
            never = self.fetch_all() => never,
        }
    }

    async fn report(&self) -> Infallible {
        let log = self.whole.log();
        loop {
            // The height comes first, so that the count covers every batch up to there.
            let through = log.heights().map_or(Height(0), |held| *held.end());
            let count = log.owed_batches();
            self.status.send_if_modified(|status| {
                let before = status.owed_batches();
                status.owed_in_store = (count, through);
                match (before, status.owed_batches()) {
                    (0, 1..) => tracing::info!("fetching the payloads that this start owes"),
                    (1.., 0) => tracing::info!("every owed batch is whole here, or kept elsewhere"),
                    _ => return false,
                }
                true
            });
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// A batch that is kept elsewhere (X13) no longer depends on this member's copy.
    async fn discharge_what_is_kept(&self) -> Infallible {
        let (log, mut custody) = (self.whole.log(), self.custody.clone());
        loop {
            let settled = self.ledger.kept_round().map_or(Height(0), |it| it.header.settled_height);
            let first_settled = || log.first_owed().filter(|&first| first <= settled);
            if let Some(first) = first_settled() {
                // A check reads the archived batches, which is wasted once all have been fetched.
                let all_fetched = async {
                    while first_settled().is_some() {
                        sleep(LOOK_INTERVAL).await;
                    }
                };
                custody.begin_at(first);
                tokio::select! {
                    kept = custody.check(&self.committee, self.me) => {
                        log.discharge(Height(0)..=kept.of_settled(settled));
                    }
                    () = all_fetched => {}
                }
                sleep(RETRY_INTERVAL).await;
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// The newest go first, as they will be the last to be kept.
    async fn fetch_all(&self) -> Infallible {
        let log = self.whole.log();
        let mut is_paying = false;
        loop {
            // Until it has caught up, the member needs its link for the ids.
            _ = self.status.subscribe().wait_for(|it| it.voting || it.standby().is_some()).await;
            let was_paying = std::mem::replace(&mut is_paying, log.owed_batches() > 0);
            if is_paying && !was_paying {
                sleep(GRACE).await;
            }
            let newest = log.last_owed_below(Height(u64::MAX));
            self.fetch_each_once().await;
            let has_failed = newest.is_some_and(|it| log.last_owed_below(it.next()).is_some());
            sleep(if has_failed { RETRY_INTERVAL } else { LOOK_INTERVAL }).await;
        }
    }

    async fn fetch_each_once(&self) {
        let (mut open, mut below, mut at_once) =
            (FuturesUnordered::new(), Height(u64::MAX), LEAST_AT_ONCE);
        loop {
            // W32: what is fetched while the disk is short could not be stored.
            while open.len() < at_once
                && self.whole.log().room() > Room::Short
                && let Some(height) = self.whole.log().last_owed_below(below)
            {
                open.push(self.fetch(height));
                below = height;
            }
            let Some(bytes) = open.next().await else { return };
            // One more at a time, as the next batches may be far larger.
            let fitting = bytes.map_or(0, |bytes| BYTES_AT_ONCE / bytes.max(1));
            at_once = fitting.min(at_once + 1).clamp(LEAST_AT_ONCE, MOST_AT_ONCE);
        }
    }

    /// Returns the batch's size if it came, once the budget for backlogs has paid for it.
    async fn fetch(&self, height: Height) -> Option<usize> {
        let fetched = self.whole.fetch(height).await;
        let log = |refusal: &_| tracing::debug!(%height, %refusal, "an owed batch did not come");
        let (batch, completer) = (fetched.inspect_err(log).ok()?, self.completer.clone());
        let bytes = batch.data_bytes();
        if let Ok(Err(error)) = spawn_blocking(move || completer.complete(&batch)).await {
            tracing::warn!(%height, %error, "an owed batch could not be stored");
        }
        self.budget.pay_for_fetch(bytes).await;
        Some(bytes)
    }
}
