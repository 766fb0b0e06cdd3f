//! Opening a source's feed, and verifying its batches while later ones arrive.

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use larkspur_api::{
    ChannelError, Code, MAX_MESSAGE_BYTES, Meter, Refusal, metered_channel,
    stripes::{Message, Stripes},
    v1::{
        FollowRequest, follow_request::From, ledger_client::LedgerClient,
        member_client::MemberClient,
    },
};
use tokio_util::task::AbortOnDropHandle;

use super::reader::Item;
use crate::{
    Client, Error,
    certificates::{joined, off_thread},
    ledger::LEDGER_TIMEOUT,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// A member or a follower, by its index among the feed sources.
    Server(usize),
    Ledger,
}

/// A batch that has arrived. Waiting for its check is not held against its source.
pub type Verifying<T> = BoxFuture<'static, Result<Verified<T>, Error>>;

/// A batch with a valid certificate, and with the data that its header names.
pub struct Verified<T> {
    pub item: T,
    /// The length of its encoding.
    pub bytes: usize,
}

/// One source's feed. It connects when it is first read.
pub struct Opened<T> {
    pub source: Source,
    pub connections: usize,
    pub messages: BoxStream<'static, Result<Message<Verifying<T>>, Refusal>>,
    meter: Meter,
    counted_bytes: u64,
}

impl<T: Item> Opened<T> {
    /// With `is_apart`, or over several connections, it makes its own, which close with it.
    pub fn new(
        client: &Client,
        source: Source,
        from: Option<From>,
        connections: usize,
        is_apart: bool,
    ) -> Self {
        let roster = client.network.roster();
        let meter = match source {
            Source::Server(it) => roster.feed_sources().get(it).map(|it| it.meter.clone()),
            Source::Ledger => Some(roster.ledger_meter.clone()),
        };
        let meter = meter.unwrap_or_default();
        let read = |mut stripes: Stripes<_>| async { Some((stripes.next().await, stripes)) };
        let messages = open(client.clone(), source, from, connections, is_apart, meter.clone())
            .map_ok(move |stripes| stream::unfold(stripes, read))
            .try_flatten_stream()
            .boxed();
        Self { source, connections, messages, counted_bytes: meter.bytes(), meter }
    }

    /// Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<Message<Verifying<T>>, Error> {
        Ok(self.messages.next().await.ok_or_else(Error::stream_ended)??)
    }

    /// How many bytes have come from its server since the last call.
    pub fn new_bytes(&mut self) -> u64 {
        let total = self.meter.bytes();
        total - std::mem::replace(&mut self.counted_bytes, total)
    }
}

async fn open<T: Item>(
    client: Client,
    source: Source,
    from: Option<From>,
    connections: usize,
    is_apart: bool,
    meter: Meter,
) -> Result<Stripes<Verifying<T>>, Refusal> {
    let (roster, is_striped, meter) = (client.network.roster(), connections > 1, &meter);
    let (url, shared) = &match source {
        Source::Server(it) => {
            // The committee may have changed since the source was chosen.
            let server = roster.feed_sources().get(it).ok_or(Code::Unreachable)?;
            (&server.url, server.channel()?)
        }
        Source::Ledger => (&roster.ledger_url, roster.ledger_channel.clone()),
    };
    let call = |request| async move {
        let channel = match is_striped || is_apart {
            true => metered_channel(url, meter.clone()).map_err(unreachable)?,
            false => shared.clone(),
        };
        Ok(if source == Source::Ledger {
            let mut ledger =
                LedgerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
            // A feed of the settled log has no rival to turn to.
            let opened = tokio::time::timeout(LEDGER_TIMEOUT, ledger.follow(request)).await;
            opened.map_err(|_| Code::Unreachable)??
        } else {
            let mut server =
                MemberClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
            server.follow(request).await?
        })
    };
    let on_arrival = move |encoding| {
        let task = tokio::spawn(verify(client.clone(), encoding, is_striped));
        AbortOnDropHandle::new(task).then(joined).boxed()
    };
    Stripes::open(FollowRequest::of(from, T::HEADERS_ONLY), connections, call, on_arrival).await
}

async fn verify<T: Item>(
    client: Client,
    encoding: bytes::Bytes,
    is_striped: bool,
) -> Result<Verified<T>, Error> {
    let bytes = encoding.len();
    let mut item = off_thread(|| T::from_bytes(encoding)).await?;
    let (claimed, certificates) = (item.certified().clone(), &client.network.certificates);
    if let Some(proof) = item.closing_proof() {
        certificates.learn(proof).await?;
    }
    if is_striped {
        // The client's cache checks one certificate at a time, and a backlog has none that it knows.
        let committee = certificates.committee_of(&claimed.header)?;
        off_thread(move || claimed.verify(&committee)).await?;
    } else {
        *item.certified() = certificates.adopt_final(claimed).await?;
    }
    Ok(Verified { item, bytes })
}

fn unreachable(error: ChannelError) -> Refusal {
    Refusal::new(Code::Unreachable, error.to_string())
}
