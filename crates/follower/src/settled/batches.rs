//! Settled batches, from the log or else from an archive. An archive may hold the losing side of a
//! fork, so what it gives must have the digest that a round lists.

use std::{ops::Range, sync::Arc};

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_archive::{Archive, Chunk};
use larkspur_proof::{Batch, CertifiedHeader, Digest, Header, Height, Position, RoundHeader};

use super::{
    Settled,
    gaps::is_lost,
    search::{Found, first_around_gaps},
    unless_pruned,
};

/// Enough for two hours of batches, and for the upper levels of every search.
pub(super) const CACHED_SPANS_BYTES: usize = 16 << 20;

/// Where a batch lies in the log.
#[derive(Clone)]
pub(super) struct Span {
    pub(super) positions: Range<Position>,
    pub(super) indexes: Range<u64>,
}

impl Span {
    fn of(header: &Header) -> Self {
        Self {
            positions: header.first..header.end(),
            indexes: header.first_index..header.end_index(),
        }
    }
}

impl Settled {
    /// The batch at a height that `newest` settles.
    pub(super) async fn batch(
        &self,
        connection: &Connection,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Batch, Refusal> {
        match unless_pruned(self.shared.log.read(connection, move |log| log.batch(height)).await)? {
            Some(batch) => Ok(batch),
            None => self.archived_batch(height, newest).await,
        }
    }

    pub(super) async fn archived_batch(
        &self,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Batch, Refusal> {
        self.archives.batch(height, self.settled_digest(height, newest).await?).await
    }

    pub(super) async fn archived_header(
        &self,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Arc<CertifiedHeader>, Refusal> {
        self.archives.header(height, self.settled_digest(height, newest).await?).await
    }

    async fn settled_digest(
        &self,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Digest, Refusal> {
        let settling = self.rounds.settling(height, newest.round).await?;
        Ok(settling.digest_at(height).ok_or(Code::Pruned)?)
    }

    /// The first batch that ends after `position`, which is behind the settled head of `newest`.
    pub(super) async fn height_from(
        &self,
        connection: &Connection,
        position: Position,
        newest: &RoundHeader,
    ) -> Result<Height, Refusal> {
        let own = self.shared.log.read(connection, move |log| log.height_from(position)).await;
        match unless_pruned(own)?.flatten() {
            Some(height) => Ok(height),
            None => self.first_archived(newest, position, |it| it.positions).await,
        }
    }

    /// The first height below the log's oldest whose `span` ends after `sought`, or else that oldest.
    pub(super) async fn first_archived<T: Ord + Copy>(
        &self,
        newest: &RoundHeader,
        sought: T,
        span: fn(Span) -> Range<T>,
    ) -> Result<Height, Refusal> {
        if self.archives.is_empty() {
            return Err(Code::Pruned.into());
        }
        let claims =
            |height| async move { Ok(span(self.claimed_span(Height(height)).await?).end > sought) };
        let last = self.shared.log.oldest_height().min(newest.settled_height);
        let found = first_around_gaps(1..last.0.max(1), Chunk::LEN, claims).await;
        let Found { first, gap } = self.search_remnants(found, |it| span(it).end > sought).await;
        // The search believed the archive, and a feed must skip nothing.
        let settled = |height| async move {
            self.archived_header(Height(height), newest).await.map(|it| span(Span::of(&it.header)))
        };
        let before = match gap {
            Some(refusal) => Err(refusal),
            None if first == 1 => return Ok(Height(1)),
            None => settled(first - 1).await,
        };
        match before {
            Ok(before) if before.end > sought => Err(self.misled()),
            Err(refusal) if !settled(first).await.is_ok_and(|it| it.start <= sought) => {
                Err(refusal)
            }
            _ => Ok(Height(first)),
        }
    }

    /// Goes on with a search that has ended just after a lost chunk, whose last batches may be remnants
    /// (X18). Each of those is an object of its own.
    async fn search_remnants(&self, found: Found, holds: impl Fn(Span) -> bool) -> Found {
        let holds = &holds;
        let claims = |height| async move {
            let read = move |archive: Archive| async move { archive.header(Height(height)).await };
            Ok(holds(Span::of(&self.archives.read(read).await?.header)))
        };
        if !found.gap.as_ref().is_some_and(is_lost) {
            return found;
        }
        let last = found.first - 1;
        match claims(last).await {
            Ok(true) => first_around_gaps(Chunk::of(Height(last)).first().0..last, 1, claims).await,
            Ok(false) => Found { gap: None, ..found },
            Err(refusal) if is_lost(&refusal) => found,
            Err(refusal) => Found { gap: Some(refusal), ..found },
        }
    }

    async fn claimed_span(&self, height: Height) -> Result<Span, Refusal> {
        let chunk = Chunk::of(height);
        let spans = match self.claimed_spans.get(chunk.0) {
            Some(spans) => spans,
            None => {
                let read = |archive: Archive| async move { archive.headers(chunk).await };
                let spans: Arc<[_]> =
                    self.archives.read(read).await?.iter().map(Span::of).collect();
                self.claimed_spans.insert(chunk.0, spans.clone(), size_of_val(&*spans));
                spans
            }
        };
        Ok(spans[(height.0 - chunk.first().0) as usize].clone())
    }

    /// The refusal for a search that an archive has misled. The next one asks the archives again.
    pub(super) fn misled(&self) -> Refusal {
        self.claimed_spans.clear();
        Code::Internal.into()
    }
}
