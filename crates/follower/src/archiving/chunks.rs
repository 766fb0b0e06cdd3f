//! Writing new chunks, filling in older ones beside that, and reading chunks back for pruning.

use std::{
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use larkspur_archive::{Chunk, EncodedChunk, Fault, Object};
use larkspur_proof::{Batch, CertifiedHeader, Header, Height, Round, codec::Codec};
use tokio::time::sleep;

use super::{Archiver, Backfill, Failure, Item, supply};
use crate::shared::Shared;

/// How many chunks each of the three tasks has in hand.
const CHUNKS_AT_ONCE: usize = Chunk::WRITTEN_AT_ONCE as usize;

impl Archiver {
    /// The archive's last chunk, which may be beyond its head.
    pub(super) async fn last_chunk(&self) -> Option<Chunk> {
        let reached = self.archiving.progress.borrow().newest.clone();
        let in_head = reached.map(|it| Chunk::of(it.header.height));
        self.until_done(|| async { Ok(self.archive().last_chunk(in_head).await?) }).await
    }

    /// Returns the first chunk that is beyond the archive's `end` and wholly in the follower's log. Those
    /// between the head and that one are left to [`Self::backfill`].
    pub(super) async fn resume_chunks(&self, end: Option<Chunk>) -> Chunk {
        let reached = self.archiving.progress.borrow().newest.clone();
        let in_head = reached.as_ref().map(|it| Chunk::of(it.header.height));
        self.shared.tip_when(|tip| tip.height >= end.map_or(Height(1), Chunk::last)).await;
        let compared = match end {
            Some(end) => self.until_done(|| self.compare_end(end)).await,
            None => None,
        };
        let after_head = in_head.map_or(Chunk(0), Chunk::next);
        // A kill may have left gaps among the last few, and only there does `verify` allow one.
        let last_few =
            end.map_or(0..0, |it| (it.0 + 1).saturating_sub(Chunk::WRITTEN_AT_ONCE)..it.0);
        let first_own = Chunk((self.oldest_own().0 - 1).div_ceil(Chunk::LEN));
        for chunk in last_few.map(Chunk).filter(|&it| it >= after_head.max(first_own)) {
            self.until_done(|| self.fill(chunk)).await;
        }
        let first_new = end.map_or(Chunk(0), Chunk::next).max(first_own);
        let remaining = after_head..first_new;
        self.archiving.progress.send_modify(|progress| {
            progress.newest = compared.or(reached.clone());
            progress.backfill = (!remaining.is_empty()).then_some(Backfill { remaining, reached });
        });
        first_new
    }

    /// Compares the archive's last chunk with the log, so that no chunk is added to another chain (X2).
    /// Returns its last header, unless its batches cannot be had.
    async fn compare_end(&self, end: Chunk) -> Result<Option<Arc<CertifiedHeader>>, Failure> {
        match self.write(end).await {
            Err(Failure::Unsupplied(_)) => Ok(None),
            Err(failure) if failure.is_lasting() => Ok(None),
            written => written.map(Some),
        }
    }

    pub(super) async fn write_chunks(&self, first: Chunk) -> Infallible {
        let write = |chunk: Chunk| async move {
            self.shared.tip_when(|tip| tip.height >= chunk.last()).await;
            self.until_done(|| self.write(chunk)).await
        };
        let first_alone = stream::once(write(first));
        let rest = chunks_from(first.next()).map(write).buffered(CHUNKS_AT_ONCE);
        let mut written = pin!(first_alone.chain(rest));
        loop {
            let newest = written.next().await.expect("the chunks never end");
            self.archiving.progress.send_modify(|progress| progress.newest = Some(newest));
        }
    }

    /// Brings the head up to the new chunks (X11), and then does nothing more.
    pub(super) async fn backfill(&self) -> Infallible {
        let backfill = self.archiving.progress.borrow().backfill.clone();
        let Some(Backfill { remaining, mut reached }) = backfill else { return pending().await };
        let fill = |chunk| async move { (chunk, self.until_done(|| self.fill(chunk)).await) };
        let chunks = stream::iter(remaining.start.0..remaining.end.0).map(Chunk);
        let mut filled = chunks.map(fill).buffered(CHUNKS_AT_ONCE);
        while let Some((chunk, last)) = filled.next().await {
            reached = last.or(reached);
            let (remaining, reached) = (chunk.next()..remaining.end, reached.clone());
            self.archiving.progress.send_modify(|progress| {
                let both = progress.newest.iter().chain(&reached);
                progress.newest = both.max_by_key(|it| it.header.height).cloned();
                progress.backfill =
                    (!remaining.is_empty()).then_some(Backfill { remaining, reached });
            });
        }
        pending().await
    }

    /// Returns the chunk's last header, or `None` if it is passed over. One that was never written is
    /// passed over only if waiting will not help.
    async fn fill(&self, chunk: Chunk) -> Result<Option<Arc<CertifiedHeader>>, Failure> {
        let filled = match self.archive().verified_chunk(chunk).await {
            Ok(batches) => Ok(batches.last().expect("no chunk is empty").0.certified.clone()),
            Err(error) if error.fault.is_repairable() => self.write(chunk).await,
            Err(error) => Err(error.into()),
        };
        match filled {
            Ok(last) => Ok(Some(last)),
            Err(failure) if is_rival(&failure) => Err(failure),
            Err(it) if it.is_lasting() || self.archive().has(Object::Headers(chunk)).await? => {
                self.note_lost(Item::Chunk(chunk), &it);
                Ok(None)
            }
            Err(failure) => Err(failure),
        }
    }

    /// Reads each chunk back once it is unneeded. The gate checks it again just before its file goes.
    /// The archive had chunks up to `end` at the start.
    pub(super) async fn confirm_chunks(&self, end: Option<Chunk>) -> Infallible {
        let confirm = |chunk: Chunk| async move {
            self.shared.tip_when(|tip| tip.height >= chunk.last()).await;
            if let Some((last, expiry_ms)) = self.until_done(|| self.own_header(chunk.last())).await
            {
                self.shared.pruning.until_unneeded(&last, expiry_ms).await;
                // Nothing new is written until the log has reached the end, and the head may be lost.
                if end.is_none_or(|end| self.shared.tip.borrow().height >= end.last()) {
                    self.written_when(|header| header.height >= chunk.last()).await;
                    self.progress_when(|it| it.round >= last.round()).await;
                }
                // A store that has lost an object once may show it for a moment, and lose it again.
                while self.until_done(|| self.read_back(&last)).await > 0 {
                    sleep(self.shared.config.poll_interval).await;
                }
            }
            chunk.last()
        };
        let chunks = chunks_from(Chunk::of(self.oldest_own()));
        let mut confirmed = chunks.map(confirm).buffered(CHUNKS_AT_ONCE);
        loop {
            let last = confirmed.next().await.expect("the chunks never end");
            self.archiving.confirmed.store(last.0, Relaxed);
        }
    }

    /// Reads back the follower's part of the chunk that ends with `last`, and the rounds that it absorbs
    /// (X4). Returns how many objects were repaired meanwhile.
    async fn read_back(&self, last: &Header) -> Result<u64, Failure> {
        self.archive().require_mark().await?;
        let repairing = self.repairing.read().await;
        let (repairs, mut repaired) = (self.archive().repairs(), Round(0));
        let chunk = Chunk::of(last.height);
        let from = self.oldest_own().clamp(chunk.first(), chunk.last());
        if from == chunk.first() || self.archive().check_batches(from, last).await.is_err() {
            self.confirm(chunk).await?;
        }
        // A round may never come, and chunks must be repaired meanwhile.
        drop(repairing);
        while let Err(error) = self.archive().check_rounds_from(from).await {
            match error.object {
                Object::Round(round) if error.fault.is_repairable() && round > repaired => {
                    self.repair_round(round).await?;
                    repaired = round;
                }
                _ => return Err(error.into()),
            }
        }
        Ok(self.archive().repairs() - repairs)
    }

    /// Returns the chunk's last header.
    async fn write(&self, chunk: Chunk) -> Result<Arc<CertifiedHeader>, Failure> {
        let encoded = self.encode(chunk).await?;
        self.archive().write_chunk(&encoded).await?;
        Ok(encoded.last().clone())
    }

    /// Reads the chunk back, after writing whatever is missing or damaged.
    pub(super) async fn confirm(&self, chunk: Chunk) -> Result<(), Failure> {
        let encoded = self.encode(chunk).await;
        if encoded.as_ref().is_err_and(Failure::is_lasting) {
            self.salvage(chunk).await?;
        }
        Ok(self.archive().confirm_chunk(&encoded?).await?)
    }

    /// Archives what is left of a chunk, so that the logs which begin in it can be pruned.
    async fn salvage(&self, chunk: Chunk) -> Result<(), Failure> {
        let mut batches = Vec::new();
        for height in (chunk.first().0..=chunk.last().0).rev().map(Height) {
            let Ok(batch) = self.batch(height).await else { break };
            batches.push(batch);
        }
        if !batches.is_empty() {
            self.archive().salvage(chunk, batches).await?;
        }
        Ok(())
    }

    /// From the follower's log, or else from whoever has it.
    pub(super) async fn batch(&self, height: Height) -> Result<Batch, Failure> {
        match self.shared.off_thread(move |it| Ok(it.reader.batch(height)?)).await {
            Ok(Some(own)) => Ok(own),
            _ => Ok(supply::batches(&self.shared, height, 1).await?.remove(0)),
        }
    }

    pub(super) fn oldest_own(&self) -> Height {
        self.shared.reader.heights().map_or(Height(1), |kept| *kept.start())
    }

    /// With the latest expiry of the ids up to there, or `None` if it is pruned.
    async fn own_header(&self, height: Height) -> Result<Option<(Header, u64)>, Failure> {
        let read = move |Shared { reader, .. }: &Shared| {
            let Some(header) = reader.header(height)? else { return Ok(None) };
            Ok(Some((header, reader.latest_expiry_ms(height)?)))
        };
        Ok(self.shared.off_thread(read).await?)
    }

    /// Others supply the heights that the follower has skipped or pruned.
    async fn encode(&self, chunk: Chunk) -> Result<EncodedChunk, Failure> {
        let heights = (chunk.first().0..=chunk.last().0).map(Height);
        let read_own = move |shared: &Shared| {
            let newest_first =
                heights.rev().map_while(|it| shared.reader.batch_bytes(it).transpose());
            Ok(newest_first.collect::<Result<Vec<_>, _>>()?)
        };
        let own = self.shared.off_thread(read_own).await?;
        let lacking = Chunk::LEN as usize - own.len();
        let fetched = supply::batches(&self.shared, chunk.first(), lacking).await?;
        let encode = move |shared: &Shared| {
            let fetched = fetched.iter().map(|batch| Bytes::from(batch.to_bytes()));
            let encoded = EncodedChunk::new(chunk, fetched.chain(own.into_iter().rev()).collect());
            Ok(encoded.map(|it| it.without_covered_certificates(&shared.known())))
        };
        Ok(self.shared.off_thread(encode).await??)
    }
}

/// A rival header is never passed over: [`Archiver::until_done`] must raise its alarm.
pub(super) fn is_rival(failure: &Failure) -> bool {
    matches!(failure, Failure::Archive(error) if matches!(error.fault, Fault::Rival(_)))
}

fn chunks_from(first: Chunk) -> impl Stream<Item = Chunk> {
    stream::iter(first.0..).map(Chunk)
}
