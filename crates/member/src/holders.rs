//! Whoever else may have a batch of this member's log (W28): its peers, the ledger and the archives.
//! Repair and the reader of whole batches both ask here.
//!
//! The protocol has no part in it. Requests go straight to a link, and the answers are taken out before
//! the replica sees them.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use larkspur_api::Code;
use larkspur_base::{
    Batches,
    fetch::{AnyOf, Fetcher, Run},
};
use larkspur_proof::{Batch, Committees, Height, MemberId};
use larkspur_protocol::{Event, Message};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{sync::mpsc, task::spawn_blocking, time::Instant};

use crate::links::{Frame, Queue};

/// If this many peers lack a batch, most have probably pruned it, so the ledger is asked before the rest.
const PEERS_BEFORE_LEDGER: usize = 2;
/// A request is forgotten after this long. Until then its answers are expected, even if another source
/// has been quicker, so that an honest peer is not charged for them (F1).
const REQUEST_LIFETIME: Duration = Duration::from_secs(30);

/// It outlasts epochs, as the client API does.
#[derive(Default)]
pub struct Holders {
    fetcher: Fetcher,
    epoch: Mutex<Option<Epoch>>,
}

/// The sources of one epoch.
#[derive(Clone)]
pub struct Epoch {
    pub known: Arc<Committees>,
    /// It has no links in standby.
    pub links: Arc<LinkRequests>,
    /// The ledger and the archives, and for a batch of an earlier epoch, members' URLs.
    pub others: Arc<dyn Batches>,
}

impl Holders {
    pub fn enter(&self, epoch: Epoch) {
        *self.epoch.lock() = Some(epoch);
    }
}

/// Peers are asked in random order, so that Byzantine members can only delay a read.
impl Batches for Holders {
    fn read(&self, from: Height, count: u32) -> Run {
        let Some(Epoch { known, links, others }) = self.epoch.lock().clone() else {
            return stream::iter([Err(Code::CatchingUp.into())]).boxed();
        };
        let named = |name: String, source: Arc<dyn Batches>| -> (_, Arc<dyn Batches>) {
            (name, Arc::new(Certified(source, known.clone())))
        };
        let peer = |peer| named(format!("member {peer}"), Arc::new(Peer(links.clone(), peer)));
        let mut sources = Vec::from_iter(links.linked().map(peer));
        sources.shuffle(&mut rand::rng());
        let others = named("the ledger and any archives".into(), others);
        sources.insert(PEERS_BEFORE_LEDGER.min(sources.len()), others);
        AnyOf(self.fetcher.clone(), sources).read(from, count)
    }
}

/// A source whose run ends at a false certificate. It would otherwise hide the next source.
struct Certified(Arc<dyn Batches>, Arc<Committees>);

impl Batches for Certified {
    fn read(&self, from: Height, count: u32) -> Run {
        let (source, known) = (self.0.clone(), self.1.clone());
        let verify = move |batch: Batch| {
            let known = known.clone();
            let check = move || {
                let verified = known.of(batch.header()).and_then(|it| batch.certified.verify(it));
                verified.map(|()| batch).map_err(|_| Code::BadData.into())
            };
            async { spawn_blocking(check).await.map_err(|_| Code::ShuttingDown)? }
        };
        // A source is asked only once its turn has come.
        stream::once(async move { source.read(from, count) }).flatten().and_then(verify).boxed()
    }
}

struct Peer(Arc<LinkRequests>, MemberId);

impl Batches for Peer {
    fn read(&self, from: Height, count: u32) -> Run {
        let mut answers = self.0.ask(self.1, from, count.try_into().unwrap_or(u8::MAX));
        stream::poll_fn(move |context| answers.poll_recv(context)).map(Ok).boxed()
    }
}

struct Request {
    peer: MemberId,
    /// The heights still to come, in order. Only these bypass the peer's token bucket.
    heights: Range<Height>,
    answers: mpsc::Sender<Batch>,
    asked: Instant,
}

/// The requests that are under way on one epoch's links. Their number is bounded, as each reader has one
/// read open, and asks a further peer only when one has answered or has been silent for a while.
#[derive(Default)]
pub struct LinkRequests {
    /// By member number.
    queues: Vec<Arc<Queue>>,
    /// Oldest first, which is the order in which a peer answers.
    open: Mutex<Vec<Request>>,
}

impl LinkRequests {
    pub fn new(queues: Vec<Arc<Queue>>) -> Self {
        Self { queues, open: Mutex::default() }
    }

    fn linked(&self) -> impl Iterator<Item = MemberId> {
        let peers = (0..=u8::MAX).map(MemberId).zip(&self.queues);
        peers.filter_map(|(peer, queue)| queue.is_open().then_some(peer))
    }

    fn ask(&self, peer: MemberId, from: Height, count: u8) -> mpsc::Receiver<Batch> {
        let (answers, received) = mpsc::channel(count.max(1).into());
        let (heights, mut open) = (from..from.plus(count.into()), self.open.lock());
        // A peer may drop a request (F4). One that is given up must not take the answers to this one.
        let is_replaced = |it: &Request| {
            it.answers.is_closed() && it.peer == peer && heights.contains(&it.heights.start)
        };
        open.retain(|it| it.asked.elapsed() < REQUEST_LIFETIME && !is_replaced(it));
        open.push(Request { peer, heights, answers, asked: Instant::now() });
        self.queues[peer.index()].push(Frame::of(&Message::BatchesRequest(from, count, false)));
        received
    }

    /// Takes an event that answers one of the requests, and gives any other back.
    pub fn intercept(&self, event: Event) -> Option<Event> {
        let Event::Message(from, message) = &event else { return Some(event) };
        let (height, batch) = match message {
            Message::Batch(batch) => (batch.header().height, Some(batch)),
            Message::Lacking(height) => (*height, None),
            _ => return Some(event),
        };
        // `Lacking` travels on the other connection, so it can overtake the batches before it.
        let awaits = |heights: &Range<Height>| match batch {
            Some(_) => heights.start == height,
            None => heights.contains(&height),
        };
        let mut open = self.open.lock();
        let Some(request) = open.iter_mut().find(|it| it.peer == *from && awaits(&it.heights))
        else {
            return Some(event);
        };
        match batch {
            Some(batch) => {
                _ = request.answers.try_send(batch.clone());
                request.heights.start = height.next();
            }
            None => request.heights.end = height,
        }
        open.retain(|it| !it.heights.is_empty());
        None
    }
}

#[cfg(test)]
mod tests;
