//! Finding out how far the log has got, without relying on a feed's own source.

use std::time::Duration;

use futures::{StreamExt, stream, stream::FuturesUnordered};
use larkspur_proof::Height;
use tokio::time::{sleep, timeout};

use crate::{Client, network::now_ms};

/// A reader is in sync while its [staleness](Client::staleness) is at most this. An idle committee
/// still certifies a batch every second.
pub const IN_SYNC_WITHIN: Duration = Duration::from_millis(2_500);
/// A feed asks one source for its newest header this often, each in turn.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Enough that sources which never answer do not delay the turns of the others.
const MAX_OPEN_POLLS: usize = 8;
/// The longest that a feed's start waits for sources that do not answer.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

/// The highest header that any server's status has shown with a valid certificate.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct NewestSeen {
    pub height: Height,
    pub log_time_ms: u64,
}

impl Client {
    /// How far behind a reader is whose last batch has this log time.
    ///
    /// It is measured against this machine's clock, or against the newest header that any server
    /// has proved to be certified if that is later. So no server can make it smaller.
    pub fn staleness(&self, log_time_ms: u64) -> Duration {
        let present_ms = now_ms().max(self.network.newest_seen.borrow().log_time_ms);
        Duration::from_millis(present_ms.saturating_sub(log_time_ms))
    }

    /// Keeps [`NewestSeen`] up to date. It ends at once if there is no second source to turn to.
    pub(super) async fn poll_sources(&self) {
        let count = self.network.roster().feed_sources().len();
        if count > 1 {
            let paced = stream::iter(rand::random_range(0..count)..).then(|turn| async move {
                sleep(POLL_INTERVAL).await;
                turn % self.network.roster().feed_sources().len()
            });
            let poll = |source| async move { _ = self.source_status(source).await };
            paced.for_each_concurrent(MAX_OPEN_POLLS, poll).await;
        }
    }

    /// The highest certified height that f+1 sources in sync show, so that an honest one is among them.
    pub(super) async fn survey_newest(&self) -> Option<Height> {
        let sources = 0..self.network.roster().feed_sources().len();
        let answers: FuturesUnordered<_> = sources.map(|it| self.source_status(it)).collect();
        let in_sync = answers.filter(|answer| {
            std::future::ready(answer.as_ref().is_ok_and(|status| status.refusing.is_none()))
        });
        _ = timeout(
            SURVEY_TIMEOUT,
            in_sync.take(self.network.certificates.newest().max_faulty() + 1).count(),
        )
        .await;
        Some(self.network.newest_seen.borrow().height).filter(|&height| height > Height(0))
    }
}
