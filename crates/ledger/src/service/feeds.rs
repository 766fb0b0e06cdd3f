//! The two feeds: final rounds, and the settled log. Each reads the disk only as fast as its
//! client reads it, so a slow client holds at most one chunk.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use larkspur_api::{
    Code, Refusal,
    fair_share::Party,
    server::{Buffered, Connection},
};
use larkspur_archive::Archives;
use larkspur_logserver::ledger::{Item, Start};
use larkspur_proof::{CertifiedHeader, FinalRound, Height, Inbox, Round, codec::Codec};

use super::{Ledger, release::end_of, writer::Tip};

/// Batches are read in chunks of about this size, to reduce hand-offs between threads.
const CHUNK_BYTES: usize = 1 << 20;
/// Each batch takes a read of the disk however small it is, and other callers wait for the thread.
const CHUNK_BATCHES: usize = 16;

struct Cursor<T> {
    next: Start,
    stride: u64,
    /// The newest round that it has been sent.
    round: Round,
    headers_only: bool,
    encode: fn(Item) -> T,
}

impl Ledger {
    /// Every final round from `from` on.
    pub(super) fn inboxes<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        from: Round,
        encode: fn(Inbox) -> T,
    ) -> Result<impl Stream<Item = Result<T, Refusal>> + use<T>, Refusal> {
        let (party, start) = (connection.party, (self.clone(), connection, from.max(Round(1))));
        let rounds = stream::try_unfold(start, move |(ledger, connection, round)| async move {
            ledger.tip_when(|tip| tip.round() >= round).await?;
            ledger.until_released(end_of(round)).await?;
            let payer = connection.clone();
            let read = move |ledger: &Self| {
                let inbox = ledger.rounds.inbox(round)?;
                let bytes = inbox.entries.transactions().iter().map(|it| it.bytes().len()).sum();
                Ok((payer.buffer(bytes), encode(inbox)))
            };
            let (_charge, inbox) = ledger.blocking(&connection, read).await?;
            Ok(Some((inbox, (ledger, connection, round.next()))))
        });
        self.capacity.of(party).round_feeds.open(party, rounds)
    }

    /// Every `stride`-th batch of the settled log, by default from its newest. A batch comes after
    /// a round that settles it.
    pub(super) fn follow<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        start: Option<Start>,
        stride: u32,
        headers_only: bool,
        encode: fn(Item) -> T,
    ) -> Result<impl Stream<Item = Result<T, Refusal>> + use<T>, Refusal> {
        let next = match start.unwrap_or(Start::Height(self.tip.borrow().settled_height())) {
            Start::Height(height) => Start::Height(height.max(Height(1))),
            start => start,
        };
        let cursor =
            Cursor { next, stride: stride.max(1).into(), round: Round(0), headers_only, encode };
        let (party, start) = (connection.party, (self.clone(), connection, cursor));
        let chunks = stream::try_unfold(start, move |(ledger, connection, cursor)| async move {
            let (tip, payer) =
                (ledger.tip_when(|tip| cursor.has_news(tip)).await?, connection.clone());
            ledger.until_released(end_of(tip.round())).await?;
            let (chunk, cursor) = match cursor.next {
                Start::Height(height)
                    if cursor.round == tip.round() && ledger.is_pruned(height) =>
                {
                    cursor.read_archived(&ledger, height, &connection).await?
                }
                _ => {
                    let read = move |ledger: &Self| cursor.read_chunk(ledger, &tip, &payer);
                    ledger.blocking(&connection, read).await?
                }
            };
            let chunk = stream::iter(chunk.into_iter().map(|(item, _charge)| Ok(item)));
            Ok::<_, Refusal>(Some((chunk, (ledger, connection, cursor))))
        });
        self.capacity.of(party).log_feeds.open(party, chunks.try_flatten())
    }

    /// The encodings of as many of `count` batches as are settled now. A member also gets those that
    /// are only posted, as it must catch up with them before it votes (R5).
    pub(super) async fn read_range(
        self: &Arc<Self>,
        connection: Connection,
        from: Height,
        count: u32,
    ) -> Result<impl Stream<Item = Result<Bytes, Refusal>> + use<>, Refusal> {
        let tip = self.tip.borrow().clone();
        let last = match connection.party {
            Party::Member(_) => tip.posted.height,
            _ => self.until_released(end_of(tip.round())).await.map(|()| tip.settled_height())?,
        };
        let end = from.plus(count.into()).min(last.next());
        let (party, start) = (connection.party, (self.clone(), connection, from.max(Height(1))));
        let batches = stream::try_unfold(start, move |(ledger, connection, height)| async move {
            if height >= end {
                return Ok(None);
            }
            let batch = ledger.encoded_batch(&connection, height).await;
            let batch = batch.map_err(Archives::refusal_for_a_node)?;
            Ok(Some((batch, (ledger, connection, height.next()))))
        });
        self.capacity.of(party).log_feeds.open(party, batches)
    }

    /// From the stores, or from an archive if they have pruned it or cannot read it.
    async fn encoded_batch(
        self: &Arc<Self>,
        connection: &Connection,
        height: Height,
    ) -> Result<Bytes, Refusal> {
        let archived = async {
            Ok(connection.hold(self.archived_batch(connection, height).await?.to_bytes().into()))
        };
        if self.is_pruned(height) {
            return archived.await;
        }
        let payer = connection.clone();
        let read = move |ledger: &Self| Ok(payer.hold(ledger.batches.batch_bytes(height)?));
        match self.blocking(connection, read).await {
            Err(damage) if damage.code == Code::Internal => archived
                .await
                .map_err(|it: Refusal| if it.code == Code::Pruned { damage } else { it }),
            read => read,
        }
    }

    /// The first tip that is `ready`, and may be shown.
    pub(super) async fn tip_when(&self, ready: impl Fn(&Tip) -> bool) -> Result<Tip, Refusal> {
        let ready = |tip: &Tip| tip.is_shown() && ready(tip);
        Ok(self.tip.clone().wait_for(ready).await.map_err(|_| Code::ShuttingDown)?.clone())
    }
}

impl<T> Cursor<T> {
    fn has_news(&self, tip: &Tip) -> bool {
        let has_batch = matches!(self.next, Start::Height(next) if next <= tip.settled_height());
        has_batch || tip.round() > self.round
    }

    async fn read_archived(
        mut self,
        ledger: &Arc<Ledger>,
        height: Height,
        payer: &Connection,
    ) -> Result<(Vec<(T, Buffered)>, Self), Refusal> {
        let (header, batch) = if self.headers_only {
            (ledger.archives.header(height, ledger.digest(payer, height).await?).await?, None)
        } else {
            let batch = ledger.archived_batch(payer, height).await?;
            (batch.certified.clone(), Some(Bytes::from(batch.to_bytes())))
        };
        let charge = payer.buffer(bytes_of(&header, batch.as_ref()));
        self.next = Start::Height(height.plus(self.stride));
        Ok((vec![((self.encode)(Item::Batch(&header, batch)), charge)], self))
    }

    /// Each item is charged to `payer` until the server takes it.
    fn read_chunk(
        mut self,
        ledger: &Ledger,
        tip: &Tip,
        payer: &Connection,
    ) -> Result<(Vec<(T, Buffered)>, Self), Refusal> {
        let (last, mut chunk, mut bytes) = (tip.settled_height(), Vec::new(), 0);
        if let Start::Position(position) = self.next
            && position < tip.settled_head()
        {
            self.next = Start::Height(ledger.batches.first_past(position, last)?);
        }
        if tip.round() > self.round {
            self.round = tip.round();
            let round = tip.final_round.as_ref().map(Item::Round).map(self.encode);
            chunk.extend(round.map(|round| (round, payer.buffer(size_of::<FinalRound>()))));
        }
        let full_len = chunk.len() + CHUNK_BATCHES;
        while let Start::Height(height) = self.next
            && height <= last
            && !ledger.is_pruned(height)
            && bytes < CHUNK_BYTES
            && chunk.len() < full_len
        {
            let batch =
                (!self.headers_only).then(|| ledger.batches.batch_bytes(height)).transpose()?;
            // A batch begins with its header, which spares a read of the disk.
            let header = match &batch {
                Some(batch) => Codec::read(&mut batch.clone())?,
                None => ledger.batches.certified_header(height)?,
            };
            let charge = payer.buffer(bytes_of(&header, batch.as_ref()));
            bytes += charge.bytes();
            chunk.push(((self.encode)(Item::Batch(&header, batch)), charge));
            self.next = Start::Height(height.plus(self.stride));
        }
        Ok((chunk, self))
    }
}

fn bytes_of(header: &CertifiedHeader, batch: Option<&Bytes>) -> usize {
    batch.map_or(size_of_val(header) + header.certificate.encoded_bytes(), Bytes::len)
}
