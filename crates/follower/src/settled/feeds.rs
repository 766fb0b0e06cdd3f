//! Final rounds and the settled log, as streams. Each reads only as fast as its client does.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use larkspur_api::{Refusal, server::Connection};
use larkspur_archive::Archives;
use larkspur_logserver::{
    ledger::{Feed, Item, Start},
    log::Log,
};
use larkspur_proof::{Height, Inbox, Round, RoundHeader, codec::Codec};

use super::{Settled, unless_pruned};

/// One reader's place in the settled log.
struct Cursor<T> {
    settled: Arc<Settled>,
    connection: Connection,
    next: Start,
    stride: u64,
    /// The newest round that it has been sent.
    round: Round,
    headers_only: bool,
    encode: fn(Item) -> T,
}

impl Settled {
    pub(super) fn inboxes<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        from: Round,
        encode: fn(Inbox) -> T,
    ) -> Result<Feed<T>, Refusal> {
        let start = (self.clone(), connection.clone(), from.max(Round(1)));
        let rounds = stream::try_unfold(start, move |(settled, connection, number)| async move {
            settled.round_when(|newest| newest.round >= number).await?;
            let inbox = settled.rounds.get(number).await?.round.inbox.clone();
            let payer = connection.clone();
            let encode = move || Ok((payer.buffer(inbox.entries.bytes()), encode(inbox)));
            let (_charge, item) = connection.work(encode).await?;
            Ok(Some((item, (settled, connection, number.next()))))
        });
        self.open(&connection, rounds)
    }

    pub(super) fn batches<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        start: Option<Start>,
        stride: u32,
        headers_only: bool,
        encode: fn(Item) -> T,
    ) -> Result<Feed<T>, Refusal> {
        let next = match start.unwrap_or(Start::Height(self.settled_height())) {
            Start::Height(height) => Start::Height(height.max(Height(1))),
            start => start,
        };
        let (settled, stride, round) = (self.clone(), stride.max(1).into(), Round(0));
        let payer = connection.clone();
        let cursor = Cursor { settled, connection, next, stride, round, headers_only, encode };
        let next = |mut cursor: Cursor<T>| async { Ok(Some((cursor.advance().await?, cursor))) };
        self.open(&payer, stream::try_unfold(cursor, next))
    }

    /// The encodings of as many of `count` batches as are settled now.
    pub(super) fn range(
        self: &Arc<Self>,
        connection: Connection,
        from: Height,
        count: u32,
    ) -> Result<Feed<Bytes>, Refusal> {
        let end = from.plus(count.into()).min(self.settled_height().next());
        let encode = |item: Item| if let Item::Batch(_, batch) = item { batch } else { None };
        let items = self.batches(connection, Some(Start::Height(from)), 1, false, encode)?;
        let batches =
            items.filter_map(async |item| item.map_err(Archives::refusal_for_a_node).transpose());
        Ok(batches.take(end.0.saturating_sub(from.0.max(1)) as usize).boxed())
    }

    /// Whether the log has this batch, and no alarm casts doubt on it.
    pub(super) fn can_give(&self, height: Height) -> bool {
        let log = &self.shared.log;
        (log.oldest_height().max(Height(1))..=log.head().height).contains(&height)
            && !self.shared.alarms.cast_doubt()
    }

    /// The encodings of as many of `count` batches as the log has now, settled or not (U8).
    pub(super) fn certified_range(
        &self,
        connection: Connection,
        from: Height,
        count: u32,
    ) -> Result<Feed<Bytes>, Refusal> {
        let (log, reader) = (self.shared.log.clone(), connection.clone());
        let end = from.plus(count.into()).min(log.head().height.next());
        let read = move |height| {
            let (log, reader, payer) = (log.clone(), reader.clone(), reader.clone());
            let read = move |log: &Log| Ok(payer.hold(log.batch_bytes(Height(height))?));
            async move { log.read(&reader, read).await }
        };
        self.open(&connection, stream::iter(from.0..end.0).then(read))
    }

    fn settled_height(&self) -> Height {
        self.newest_round().map_or(Height(0), |newest| newest.header.settled_height)
    }

    fn open<T: Send + 'static>(
        &self,
        connection: &Connection,
        items: impl Stream<Item = Result<T, Refusal>> + Send + 'static,
    ) -> Result<Feed<T>, Refusal> {
        Ok(self.shared.feeds.open(connection.party, items)?.boxed())
    }
}

impl<T: Send + 'static> Cursor<T> {
    async fn advance(&mut self) -> Result<T, Refusal> {
        let (next, sent) = (self.next, self.round);
        let has_news = |newest: &RoundHeader| match next {
            _ if newest.round > sent => true,
            Start::Height(height) => height <= newest.settled_height,
            Start::Position(position) => position < newest.settled_head,
        };
        let newest = self.settled.round_when(has_news).await?;
        if newest.header.round > sent {
            self.round = newest.header.round;
            return Ok((self.encode)(Item::Round(&newest)));
        }
        let height = match next {
            Start::Height(height) => height,
            Start::Position(at) => {
                self.settled.height_from(&self.connection, at, &newest.header).await?
            }
        };
        self.next = Start::Height(height.plus(self.stride));
        self.read(height, &newest.header).await
    }

    async fn read(&self, height: Height, newest: &RoundHeader) -> Result<T, Refusal> {
        let &Self { ref settled, ref connection, headers_only, encode, .. } = self;
        let payer = connection.clone();
        let own = settled.shared.log.read(connection, move |log: &Log| {
            let batch = (!headers_only).then(|| log.batch_bytes(height)).transpose()?;
            Ok(encode(Item::Batch(&*log.certified(height)?, batch.map(|it| payer.hold(it)))))
        });
        if let Some(item) = unless_pruned(own.await)? {
            return Ok(item);
        }
        if headers_only {
            return Ok(encode(Item::Batch(&*settled.archived_header(height, newest).await?, None)));
        }
        let (batch, payer) = (settled.archived_batch(height, newest).await?, connection.clone());
        let _charge =
            payer.buffer(batch.entries.transactions().iter().map(|it| it.bytes().len()).sum());
        let encode = move || {
            Ok(encode(Item::Batch(&batch.certified, Some(payer.hold(batch.to_bytes().into())))))
        };
        connection.work(encode).await
    }
}
