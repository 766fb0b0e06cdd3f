//! How far a follower's log must reach before a page may be the last of its search.

use std::time::UNIX_EPOCH;

use larkspur_api::{Code, Refusal};
use larkspur_client::IN_SYNC_WITHIN;
use tokio::time::timeout;

use crate::{config::Upstream, shared::Shared};

pub(super) fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Shared {
    /// Waits a moment until the log has every batch from before `until_ms`. Being in sync is not enough, as a
    /// payment of the last second may still be missing. Nor is having all that has settled.
    pub(super) async fn reach(&self, until_ms: u64) -> Result<(), Refusal> {
        let reached = self.tip_when(|tip| tip.log_time_ms + 1 >= until_ms);
        timeout(IN_SYNC_WITHIN, reached).await.map(drop).map_err(|_| {
            let ends_ms = self.tip.borrow().log_time_ms;
            let mut why =
                format!("This follower's log ends at log time {ends_ms} ms, before the span does.");
            if self.config.upstream == Upstream::Ledger {
                why += " It has only what has settled, so give the span an earlier end.";
            }
            Refusal::new(Code::CatchingUp, why)
        })
    }
}
