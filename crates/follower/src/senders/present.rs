//! How far a follower's log must reach before a page may be the last of its search.

use std::time::UNIX_EPOCH;

use larkspur_api::{Code, Refusal};
use larkspur_client::IN_SYNC_WITHIN;
use larkspur_proof::Height;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout},
};

use crate::{config::Upstream, shared::Shared};

/// When a request came.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    instant: Instant,
    unix_ms: u64,
}

impl Moment {
    pub fn now() -> Self {
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { instant: Instant::now(), unix_ms }
    }
}

/// When the ledger was last asked for its settled height, and its answer. Searches share one question,
/// so readers cannot make a follower ask more often than it polls.
#[derive(Default)]
pub struct SettledHeight(Mutex<Option<(Instant, Option<Height>)>>);

impl Shared {
    /// Waits a moment until the log has every batch from before `until_ms`, or from before `asked` if that
    /// is earlier. Being in sync is not enough, as a payment of the last second may still be missing.
    pub(super) async fn reach(&self, until_ms: u64, asked: Moment) -> Result<(), Refusal> {
        let reached = async {
            // The settled log is always rounds behind the clock.
            if self.config.upstream == Upstream::Ledger && until_ms > asked.unix_ms {
                let settled = self.settled_height_after(asked.instant).await?;
                self.tip_when(|tip| tip.height >= settled).await;
            } else {
                self.tip_when(|tip| tip.log_time_ms + 1 >= until_ms.min(asked.unix_ms)).await;
            }
            Some(())
        };
        timeout(IN_SYNC_WITHIN, reached).await.ok().flatten().ok_or_else(|| {
            let ends_ms = self.tip.borrow().log_time_ms;
            let why =
                format!("This follower's log ends at log time {ends_ms} ms, before the span does.");
            Refusal::new(Code::CatchingUp, why)
        })
    }

    async fn settled_height_after(&self, asked: Instant) -> Option<Height> {
        let mut last = self.senders.settled_height.0.lock().await;
        match *last {
            Some((at, height)) if at >= asked && height.is_some() => return height,
            Some((at, _)) => sleep_until(at + self.config.poll_interval).await,
            None => {}
        }
        let (_, height) = last.insert((Instant::now(), None));
        // In this order, or a node that catches up in between would vouch for its old round.
        if self.ledger.is_current().await.ok()? {
            let round = self.ledger.newest_round().await.ok()?;
            *height = Some(round.map_or(Height(0), |it| it.header.settled_height));
        }
        *height
    }
}
