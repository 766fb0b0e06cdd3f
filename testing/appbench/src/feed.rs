//! A plain gRPC feed that verifies no signature, so that a thousand of them cost little.
//!
//! A server that is out of sync ends each feed that has sent all it has. A busy machine causes that,
//! so such a feed is opened again at its next height. Any other end fails the run, as does a gap.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use larkspur_api::{
    Code, Refusal,
    v1::{FollowRequest, FollowResponse, follow_request::From, follow_response::Item},
};
use larkspur_client::{
    IN_SYNC_WITHIN,
    proof::{CertifiedHeader, Header, Height, codec::Codec},
};
use tokio::time::sleep;
use tonic::{Status, Streaming};

#[derive(Clone)]
pub struct Server {
    url: String,
    is_follower: bool,
    reopened: Arc<AtomicU64>,
}

impl Server {
    pub fn member(url: &str) -> Self {
        Self { url: url.into(), is_follower: false, reopened: Arc::default() }
    }

    /// It must have been in sync once, as a follower that has just started ends feeds sooner.
    pub fn follower(url: &str) -> Self {
        Self { is_follower: true, ..Self::member(url) }
    }

    /// Opens a feed on a connection of its own, at `from` or else at the newest batch.
    pub async fn follow(&self, from: Option<Height>, headers_only: bool) -> Result<Feed> {
        let stream = self.open(from, headers_only).await?;
        Ok(Feed { server: self.clone(), headers_only, stream, next: from, log_time_ms: 0 })
    }

    /// How many times it has ended a feed because it was out of sync.
    pub fn reopened(&self) -> u64 {
        self.reopened.load(Relaxed)
    }

    async fn open(
        &self,
        from: Option<Height>,
        headers_only: bool,
    ) -> Result<Streaming<FollowResponse>> {
        let request = FollowRequest::of(from.map(|it| From::Height(it.0)), headers_only);
        Ok(larkspur_api::member_client(&self.url)?.follow(request).await?.into_inner())
    }

    /// Whether it was right to end a feed whose last batch has this age. A follower goes by log
    /// time alone, so a reader on the same machine can check its claim.
    fn may_end_feed(&self, code: Code, age: Duration) -> bool {
        matches!(code, Code::Stalled | Code::CatchingUp)
            && (!self.is_follower || age > IN_SYNC_WITHIN)
    }
}

pub struct Feed {
    server: Server,
    headers_only: bool,
    stream: Streaming<FollowResponse>,
    next: Option<Height>,
    /// Of the last batch.
    log_time_ms: u64,
}

impl Feed {
    /// Receives the next batch, whose encoding begins with its header.
    pub async fn next(&mut self) -> Result<Header> {
        loop {
            let item = match self.stream.message().await {
                Ok(message) => message.and_then(|it| it.item).context("the server hung up")?,
                Err(status) => {
                    self.reopen(status.into()).await?;
                    continue;
                }
            };
            if let Item::Batch(mut bytes) | Item::CertifiedHeader(mut bytes) = item {
                let header = CertifiedHeader::read(&mut bytes)?.header;
                let is_next = self.next.is_none_or(|next| next == header.height);
                ensure!(is_next, "a feed skipped to height {}", header.height);
                (self.next, self.log_time_ms) = (Some(header.height.next()), header.log_time_ms);
                return Ok(header);
            }
        }
    }

    async fn reopen(&mut self, mut end: Refusal) -> Result<()> {
        self.server.reopened.fetch_add(1, Relaxed);
        loop {
            let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
            let age = now.saturating_sub(Duration::from_millis(self.log_time_ms));
            let is_allowed = self.server.may_end_feed(end.code, age);
            ensure!(is_allowed, "a feed ended with a batch that is {age:?} old: {end}");
            sleep(Duration::from_millis(end.retry_after_ms.into())).await;
            match self.server.open(self.next, self.headers_only).await {
                Ok(stream) => {
                    self.stream = stream;
                    return Ok(());
                }
                // A member that is catching up opens no feed.
                Err(error) => end = error.downcast::<Status>()?.into(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_may_end_only_because_its_server_is_out_of_sync() {
        let (member, follower) = (Server::member(""), Server::follower(""));
        let (fresh, stale) = (IN_SYNC_WITHIN, IN_SYNC_WITHIN + Duration::from_millis(1));
        for code in [Code::Stalled, Code::CatchingUp] {
            assert!(member.may_end_feed(code, fresh) && follower.may_end_feed(code, stale));
            assert!(!follower.may_end_feed(code, fresh));
        }
        for code in [Code::Overloaded, Code::Pruned, Code::Fork, Code::Unreachable] {
            assert!(!member.may_end_feed(code, stale) && !follower.may_end_feed(code, stale));
        }
    }
}
