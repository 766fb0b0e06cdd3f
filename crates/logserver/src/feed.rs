//! The certified log as a stream. It reads only as fast as its client does, and skips nothing
//! that was asked for.
//!
//! A reader that keeps up is served from memory, and takes no turn at the disk. So a reader that
//! has fallen behind competes only with others that have.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, stream};
use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_proof::{FinalRound, Height, Position, Round, codec::Codec};
use tokio::time::timeout;

use crate::{Host, elsewhere, encoding::Encoding};

/// How often a feed with nothing to send looks at the server's status.
const STATUS_PERIOD: Duration = Duration::from_millis(250);
/// While a feed waits for a batch with bare parts, up to this many of its next ones are fetched too.
const READ_AHEAD: u64 = 3;

/// The next batch to send.
#[derive(Clone, Copy)]
pub enum Cursor {
    /// The one at this height.
    Height(Height),
    /// The one that holds this position, or else the first after it.
    Position(Position),
}

/// Whom a feed is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    Client,
    /// A member, a follower or a stripe that has other sources. It is served only from this server's own
    /// disk, or two nodes could ask each other for what neither has. With fewer copies no other source has
    /// whole batches either, so bare parts are gathered for it, which asks no feed.
    Node,
}

pub enum Item {
    /// A batch or its header, in the feed's encoding.
    Batch(Bytes),
    Round(Box<FinalRound>),
}

struct Feed {
    host: Arc<dyn Host>,
    connection: Connection,
    reader: Reader,
    cursor: Cursor,
    stride: u64,
    encoding: Encoding,
    round_sent: Round,
}

/// Fails if a client should rather read another server's feed.
pub fn check_ready(host: &dyn Host) -> Result<(), Refusal> {
    host.check_serving()?;
    host.refuses_feeds().map_or(Ok(()), |code| Err(code.into()))
}

/// Every `stride`-th batch from `from`, or else from the newest. Its last item is why it ended.
pub async fn open(
    host: Arc<dyn Host>,
    (connection, reader): (Connection, Reader),
    from: Option<Cursor>,
    stride: u32,
    encoding: Encoding,
) -> Result<impl Stream<Item = Result<Item, Refusal>>, Refusal> {
    host.check_serving()?;
    let (feeds, party) = (host.feeds().clone(), connection.party);
    let cursor = match from.unwrap_or(Cursor::Height(host.log().head().height)) {
        Cursor::Height(height) => Cursor::Height(height.max(Height(1))),
        position => position,
    };
    let (stride, round_sent) = (stride.max(1).into(), Round(0));
    let mut feed = Feed { host, connection, reader, cursor, stride, encoding, round_sent };
    if feed.next_height().await?.is_some_and(|height| height < feed.host.log().oldest_height()) {
        return Err(Code::Pruned.into());
    }
    feeds.open(
        party,
        stream::try_unfold(feed, async |mut feed| Ok(Some((feed.next().await?, feed)))),
    )
}

impl Feed {
    async fn next(&mut self) -> Result<Item, Refusal> {
        let mut published = self.host.log().watch();
        loop {
            self.host.check_serving()?;
            if let Some(round) = self.newer_round() {
                return Ok(Item::Round(Box::new(round)));
            }
            if let Some(height) = self.next_height().await? {
                self.cursor = Cursor::Height(height.plus(self.stride));
                return self.read(height).await.map(Item::Batch);
            }
            // A feed that only waited would hide the batches that other servers have.
            if let Some(code) = self.host.ends_idle_feeds() {
                return Err(code.into());
            }
            _ = timeout(STATUS_PERIOD, published.changed()).await;
        }
    }

    fn newer_round(&mut self) -> Option<FinalRound> {
        let newer = self.host.final_round().filter(|it| it.header.round > self.round_sent)?;
        self.round_sent = newer.header.round;
        Some(newer)
    }

    /// The height that the cursor stands for, if that batch has been published.
    async fn next_height(&mut self) -> Result<Option<Height>, Refusal> {
        match self.cursor {
            Cursor::Height(height) => {
                Ok((height <= self.host.log().head().height).then_some(height))
            }
            Cursor::Position(position) => {
                self.host.log().read(&self.connection, move |log| log.height_from(position)).await
            }
        }
    }

    async fn read(&mut self, height: Height) -> Result<Bytes, Refusal> {
        let (encoding, connection) = (self.encoding, self.connection.clone());
        let failure = match self.read_own(height).await {
            Err(failure) if self.may_fetch(height, &failure) => failure,
            read => return read,
        };
        let next = Vec::from_iter((1..=READ_AHEAD).map(|nth| height.plus(nth * self.stride)));
        let batch = elsewhere::fetch(&*self.host, height, &next).await.ok_or(failure)?;
        // The batch may wait for a thread, and clients decide how many do.
        let charge = connection.buffer(batch.data_bytes());
        let encode = self.connection.work(move || {
            let encoded = encoding.encode(&batch.certified, Some(batch.to_bytes().into()));
            drop(charge);
            Ok(connection.hold(encoded))
        });
        let encoded = encode.await?;
        self.host.budget().spend(encoded.len()).await;
        Ok(encoded)
    }

    fn may_fetch(&self, height: Height, failure: &Refusal) -> bool {
        let has_fewer_copies =
            self.host.whole_batches().is_some_and(|it| it.has_fewer_copies(height));
        !self.encoding.headers_only
            && match self.reader {
                Reader::Client => elsewhere::may_help(failure),
                Reader::Node => has_fewer_copies && failure.code == Code::CatchingUp,
            }
    }

    async fn read_own(&mut self, height: Height) -> Result<Bytes, Refusal> {
        let encoding = self.encoding;
        if let Some(cached) = self.host.log().cached(height) {
            return cached.encoded(encoding).await;
        }
        if encoding.headers_only
            && let Some(certified) = self.host.log().recent_header(height)
        {
            return Ok(encoding.encode(&certified, None));
        }
        let connection = self.connection.clone();
        let read = self.host.log().read(&self.connection, move |log| {
            let batch = (!encoding.headers_only).then(|| log.batch_bytes(height)).transpose()?;
            Ok(connection.hold(encoding.encode(&*log.certified(height)?, batch)))
        });
        let batch = read.await?;
        self.host.budget().spend(batch.len()).await;
        Ok(batch)
    }
}
