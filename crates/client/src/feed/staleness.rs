//! Finding out how far the log has got, without relying on a feed's own source.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use larkspur_proof::{CertifiedHeader, Header, Height, codec::Codec};
use tokio::time::timeout;

use crate::{Client, Error, network::now_ms};

/// A reader is in sync while its [staleness](Client::staleness) is at most this. An idle committee
/// still certifies a batch every second.
pub const IN_SYNC_WITHIN: Duration = Duration::from_millis(2_500);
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

    pub(super) fn newest_height(&self) -> Height {
        self.network.newest_seen.borrow().height
    }

    /// The height of a feed source's newest header, if it shows a valid one.
    pub(super) async fn poll(&self, source: usize) -> Option<Height> {
        let roster = self.network.roster();
        let status = self.unverified_status(roster.feed_sources().get(source)?).await.ok()?;
        Some(self.note_newest(status.certified_header).await.ok()??.header.height)
    }

    /// Verifies the header in a status, if it has one, and keeps [`NewestSeen`] up with it.
    pub(crate) async fn note_newest(
        &self,
        claimed: Bytes,
    ) -> Result<Option<Arc<CertifiedHeader>>, Error> {
        if claimed.is_empty() {
            return Ok(None);
        }
        let certified = self.network.certificates.adopt_final(Codec::from_bytes(claimed)?).await?;
        let Header { height, log_time_ms, .. } = certified.header;
        let shown = NewestSeen { height, log_time_ms };
        self.network.newest_seen.send_modify(|newest| *newest = shown.max(*newest));
        Ok(Some(certified))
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
        Some(self.newest_height()).filter(|&height| height > Height(0))
    }
}
