//! One feed of the log, read over several connections at once.
//!
//! TCP carries one window in a round trip, and Linux's default buffers keep that to 2 to 4 MiB.
//! Only the operator of a server can raise it. So a reader that needs more opens several feeds,
//! each with every n-th batch, and takes a batch from each in turn.

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Response, Streaming};

use crate::{
    Code, Refusal,
    v1::{FollowRequest, FollowResponse, follow_request::From, follow_response::Item},
};

/// The most connections that carry one feed: a quarter of a member's feeds, by default.
pub const MAX_STRIPES: usize = 16;
/// How many messages wait to be taken, in all, though each stripe can have one. Beyond it, the
/// server is made to wait.
const READ_AHEAD: usize = 4;

/// A message of a feed. Nothing about it has been checked.
pub enum Message<T> {
    /// An encoded `FinalRound`. Every stripe sends each round, so they come in order only within one.
    Round {
        /// Which stripe sent it.
        stripe: usize,
        /// The encoding.
        bytes: Bytes,
    },
    /// What was made of a batch, or of its header, when it arrived.
    Batch(T),
}

/// Feeds that together have every batch.
pub struct Stripes<T> {
    stripes: Vec<mpsc::Receiver<Result<Message<T>, Refusal>>>,
    /// The stripe that has the next batch.
    turn: usize,
    _readers: Vec<AbortOnDropHandle<()>>,
}

impl<T: Send + 'static> Stripes<T> {
    /// Opens `count` feeds with `call`, which should give each stripe a connection of its own.
    /// One that fails to open says so when its turn comes.
    /// `on_arrival` gets each batch before its turn, so that work on several can overlap.
    ///
    /// # Panics
    /// If `count` is 0, or if it is above 1 and `request` does not start at a height.
    pub fn open<F>(
        request: FollowRequest,
        count: usize,
        call: impl Fn(usize, FollowRequest) -> F,
        on_arrival: impl Fn(Bytes) -> T + Clone + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Response<Streaming<FollowResponse>>, Refusal>> + Send + 'static,
    {
        let request = |stripe: usize| {
            let from = match request.from {
                Some(From::Height(first)) => {
                    Some(From::Height(first.saturating_add(stripe as u64)))
                }
                from if stripe == 0 => from,
                _ => panic!("stripes must start at a height"),
            };
            FollowRequest { from, stride: count as u32, ..request }
        };
        let read_ahead = READ_AHEAD.div_ceil(count);
        let start = |stripe| {
            let ((sender, receiver), feed) =
                (mpsc::channel(read_ahead), call(stripe, request(stripe)));
            let on_arrival = on_arrival.clone();
            let reader = tokio::spawn(async move {
                match feed.await {
                    Ok(feed) => read(stripe, feed.into_inner(), on_arrival, sender).await,
                    Err(refusal) => _ = sender.send(Err(refusal)).await,
                }
            });
            (receiver, AbortOnDropHandle::new(reader))
        };
        let (stripes, _readers) = (0..count).map(start).unzip();
        Self { stripes, turn: 0, _readers }
    }

    /// The stripe from which the next message comes.
    pub fn turn(&self) -> usize {
        self.turn
    }

    /// The next message, in the order of heights if the servers are honest. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<Message<T>, Refusal> {
        let ended = || Refusal::new(Code::Unreachable, "the stream has ended");
        let message = self.stripes[self.turn].recv().await.ok_or_else(ended)??;
        if let Message::Batch(_) = message {
            self.turn = (self.turn + 1) % self.stripes.len();
        }
        Ok(message)
    }
}

async fn read<T>(
    stripe: usize,
    mut feed: Streaming<FollowResponse>,
    on_arrival: impl Fn(Bytes) -> T,
    messages: mpsc::Sender<Result<Message<T>, Refusal>>,
) {
    // A message is read only once it has a place, so that none is held beyond the bound.
    while let Ok(place) = messages.reserve().await {
        match feed.message().await.map(|response| response?.item) {
            Ok(Some(Item::FinalRound(bytes))) => place.send(Ok(Message::Round { stripe, bytes })),
            Ok(Some(Item::Batch(bytes) | Item::CertifiedHeader(bytes))) => {
                place.send(Ok(Message::Batch(on_arrival(bytes))));
            }
            Ok(None | Some(Item::BatchPart(_))) => return,
            Err(status) => return place.send(Err(status.into())),
        }
    }
}
