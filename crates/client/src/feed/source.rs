//! Opening a source's feed, and verifying its batches while later ones arrive.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use larkspur_api::{
    ChannelError, Code, MAX_MESSAGE_BYTES, Meter, Refusal, STANDBY_HEADER, metered_channel,
    stripes::{Message, Stripes},
    v1::{
        FollowRequest, FollowSendersRequest, follow_request::From, follower_client::FollowerClient,
        ledger_client::LedgerClient, member_client::MemberClient,
    },
};
use tokio_util::task::AbortOnDropHandle;

use super::{helpers::MAX_HELPERS, item::Item};
use crate::{
    Client, Error, Senders,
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

/// What to ask of whom.
#[derive(Clone)]
pub struct Call {
    pub source: Source,
    pub from: Option<From>,
    pub senders: Option<Senders>,
    pub connections: usize,
    /// The URLs of the members that may carry some of those for a source that is a member, best first.
    pub candidates: Vec<String>,
    /// With this, or over several connections, the call makes its own, which close with it.
    pub is_apart: bool,
}

/// One source's feed. It connects when it is first read.
pub struct Opened<T> {
    pub call: Call,
    pub messages: BoxStream<'static, Result<Message<Verifying<T>>, Refusal>>,
    helpers: Vec<String>,
    /// The stripe that is being waited for, or that has sent the last message.
    turn: Arc<AtomicUsize>,
    /// It counts the helpers' bytes too.
    meter: Meter,
    counted_bytes: u64,
}

impl<T: Item> Opened<T> {
    pub fn new(client: &Client, call: Call) -> Self {
        let roster = client.network.roster();
        let (meter, helpers) = match call.source {
            Source::Server(it) => {
                roster.feed_sources().get(it).map_or_else(Default::default, |it| {
                    let others = call.candidates.iter().filter(|url| **url != it.url).cloned();
                    (it.meter.clone(), others.take(MAX_HELPERS.min(call.connections - 1)).collect())
                })
            }
            Source::Ledger => (roster.ledger_meter.clone(), Vec::new()),
        };
        let turn = Arc::new(AtomicUsize::new(0));
        let noted = turn.clone();
        let read = move |mut stripes: Stripes<_>| {
            noted.store(stripes.turn(), Relaxed);
            async { Some((stripes.next().await, stripes)) }
        };
        let messages = open(client.clone(), call.clone(), helpers.clone(), meter.clone())
            .map_ok(move |stripes| stream::unfold(stripes, read))
            .try_flatten_stream()
            .boxed();
        Self { call, messages, helpers, turn, counted_bytes: meter.bytes(), meter }
    }

    /// The helper that is being waited for, or that has sent the last message, unless the source is.
    pub fn helper_in_turn(&self) -> Option<&String> {
        helper_of(self.turn.load(Relaxed), &self.helpers)
    }

    /// Whether a committee of this size could give it more helpers.
    pub fn is_short_of_helpers(&self, members: usize) -> bool {
        self.helpers.len() < MAX_HELPERS.min(self.call.connections.min(members) - 1)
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

/// `helpers` have the stripes in turn with the source.
async fn open<T: Item>(
    client: Client,
    Call { source, from, senders, connections, is_apart, .. }: Call,
    helpers: Vec<String>,
    meter: Meter,
) -> Result<Stripes<Verifying<T>>, Refusal> {
    let (roster, is_striped) = (client.network.roster(), connections > 1);
    let (url, shared) = match source {
        Source::Server(it) => {
            // The committee may have changed since the source was chosen.
            let server = roster.feed_sources().get(it).ok_or(Code::Unreachable)?;
            (&server.url, server.channel()?)
        }
        Source::Ledger => (&roster.ledger_url, roster.ledger_channel.clone()),
    };
    // Only followers pick senders' entries out. From any other source, the feed does that itself.
    let is_follower = source != Source::Ledger && !client.network.options.follower_urls.is_empty();
    let chosen = senders.as_ref().filter(|_| is_follower).map(Senders::encoded);
    let call = |stripe, request| {
        let helper = helper_of(stripe, &helpers);
        let (url, is_helper) = (helper.unwrap_or(url).clone(), helper.is_some());
        let (shared, meter, chosen) = (shared.clone(), meter.clone(), chosen.clone());
        async move {
            let channel = match is_striped || is_apart {
                true => metered_channel(&url, meter).map_err(unreachable)?,
                false => shared,
            };
            Ok(if source == Source::Ledger {
                let mut ledger =
                    LedgerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
                // A feed of the settled log has no rival to turn to.
                let opened = tokio::time::timeout(LEDGER_TIMEOUT, ledger.follow(request)).await;
                opened.map_err(|_| Code::Unreachable)??
            } else if let Some(senders) = chosen {
                let mut follower =
                    FollowerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
                follower
                    .follow_senders(FollowSendersRequest { feed: Some(request), senders })
                    .await?
            } else {
                let mut server =
                    MemberClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
                let mut request = tonic::Request::new(request);
                if is_helper {
                    // One that had to fetch its batches would hold up every stripe.
                    request.metadata_mut().insert(STANDBY_HEADER, 1.into());
                }
                server.follow(request).await?
            })
        }
    };
    let on_arrival = move |encoding| {
        let task = tokio::spawn(verify(
            client.clone(),
            encoding,
            senders.clone(),
            is_follower,
            is_striped,
        ));
        AbortOnDropHandle::new(task).then(joined).boxed()
    };
    Ok(Stripes::open(FollowRequest::of(from, T::HEADERS_ONLY), connections, call, on_arrival))
}

fn helper_of(stripe: usize, helpers: &[String]) -> Option<&String> {
    helpers.get((stripe % (helpers.len() + 1)).checked_sub(1)?)
}

async fn verify<T: Item>(
    client: Client,
    encoding: bytes::Bytes,
    senders: Option<Senders>,
    is_from_follower: bool,
    is_striped: bool,
) -> Result<Verified<T>, Error> {
    let bytes = encoding.len();
    let chosen = senders.clone();
    let decode = move || match is_from_follower {
        true => T::from_bytes(encoding),
        false => T::from_follow(encoding, chosen.as_ref()),
    };
    let mut item = off_thread(decode).await?;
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
    if let Some(senders) = senders {
        let committee = certificates.committee_of(&item.certified().header)?;
        item = off_thread(move || item.check_chosen(&senders, &committee).map(|()| item)).await?;
    }
    Ok(Verified { item, bytes })
}

fn unreachable(error: ChannelError) -> Refusal {
    Refusal::new(Code::Unreachable, error.to_string())
}
