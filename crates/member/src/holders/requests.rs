//! Asking peers for batches and parts over the links.
//!
//! The protocol has no part in it. Requests go straight to a link, and the answers are taken out before
//! the replica sees them, so that they take no tokens (F1).

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use larkspur_chain::{HeldBatch, WholePart};
use larkspur_proof::{Height, MemberId};
use larkspur_protocol::{Event, Message};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};

use super::gather::Holder;
use crate::links::{Frame, Queue};

/// A request is forgotten after this long. Until then its answers are expected, even if another source
/// has been quicker, so that an honest peer is not charged for them.
const REQUEST_LIFETIME: Duration = Duration::from_secs(30);
/// Beyond this many to one peer, the oldest is forgotten. A silent peer would otherwise have one for each
/// batch of a backlog. It is about twice what can be awaited at once.
const MAX_OPEN: usize = 512;

/// What is still to come in answer to a request.
enum Awaited {
    /// In order.
    Batches(Range<Height>),
    Held(Height),
    Parts(Height, BTreeSet<u32>),
}

impl Awaited {
    /// Whether `message` answers the request. If so, it is awaited no more.
    fn take(&mut self, message: &Message) -> bool {
        match (self, message) {
            (Self::Batches(heights), Message::Batch(batch)) => next(heights, batch.header().height),
            (Self::Batches(heights), Message::PartialBatch(it)) => {
                next(heights, it.header().height)
            }
            // It travels on the other connection, so it can overtake the batches before it.
            (Self::Batches(heights), Message::Lacking(height)) if heights.contains(height) => {
                heights.end = *height;
                true
            }
            (Self::Held(height), Message::PartsHeld(of, _)) => height == of,
            (Self::Parts(height, numbers), Message::Part(of, part)) => {
                height == of && numbers.remove(&part.number)
            }
            _ => false,
        }
    }

    /// Whether an answer that has just been taken was the last.
    fn is_answered(&self) -> bool {
        match self {
            Self::Batches(heights) => heights.is_empty(),
            Self::Held(_) => true,
            Self::Parts(_, numbers) => numbers.is_empty(),
        }
    }

    /// Whether it would take an answer to `later`.
    fn overlaps(&self, later: &Self) -> bool {
        match (self, later) {
            (Self::Batches(own), Self::Batches(later)) => later.contains(&own.start),
            (Self::Held(own), Self::Held(later)) => own == later,
            (Self::Parts(own, numbers), Self::Parts(later, others)) => {
                own == later && !numbers.is_disjoint(others)
            }
            _ => false,
        }
    }
}

fn next(heights: &mut Range<Height>, height: Height) -> bool {
    let is_next = heights.start == height;
    heights.start = heights.start.plus(is_next.into());
    is_next
}

struct Request {
    awaited: Awaited,
    answers: mpsc::Sender<Message>,
    forgotten_at: Instant,
}

/// The requests that are under way on one epoch's links.
#[derive(Default)]
pub struct LinkRequests {
    /// By member number, as is the next.
    queues: Vec<Arc<Queue>>,
    /// Oldest first, which is the order in which a peer answers.
    open: Vec<Mutex<Vec<Request>>>,
}

impl LinkRequests {
    pub fn new(queues: Vec<Arc<Queue>>) -> Self {
        Self { open: queues.iter().map(|_| Mutex::default()).collect(), queues }
    }

    pub fn linked(&self) -> impl Iterator<Item = MemberId> {
        let peers = (0..=u8::MAX).map(MemberId).zip(&self.queues);
        peers.filter_map(|(peer, queue)| queue.is_open().then_some(peer))
    }

    /// Whether a request to `peer` is open.
    #[cfg(test)]
    pub fn awaits(&self, peer: MemberId) -> bool {
        !self.open[peer.index()].lock().is_empty()
    }

    /// Takes an event that answers one of the requests, and gives any other back.
    pub fn intercept(&self, event: Event) -> Option<Event> {
        use Message::{Batch, Lacking, Part, PartialBatch, PartsHeld};
        let Event::Message(
            from,
            message @ (Batch(_) | PartialBatch(_) | Lacking(_) | PartsHeld(..) | Part(..)),
        ) = event
        else {
            return Some(event);
        };
        let mut open = self.open[from.index()].lock();
        let Some(place) = open.iter_mut().position(|it| it.awaited.take(&message)) else {
            return Some(Event::Message(from, message));
        };
        _ = open[place].answers.try_send(message);
        if open[place].awaited.is_answered() {
            open.remove(place);
        }
        None
    }
}

#[derive(Clone)]
pub struct Peer(pub Arc<LinkRequests>, pub MemberId);

impl Peer {
    /// At most `count` answers come.
    fn ask(
        &self,
        request: &Message,
        awaited: Awaited,
        count: usize,
    ) -> BoxStream<'static, Message> {
        let (answers, mut received) = mpsc::channel(count.max(1));
        let mut open = self.0.open[self.1.index()].lock();
        // A peer may drop a request (F4). One that is given up must not take the answers to this one.
        let is_replaced = |it: &Request| it.awaited.overlaps(&awaited) && it.answers.is_closed();
        let asked = Instant::now();
        open.retain(|it| asked < it.forgotten_at && !is_replaced(it));
        if open.len() == MAX_OPEN {
            open.remove(0);
        }
        open.push(Request { awaited, answers, forgotten_at: asked + REQUEST_LIFETIME });
        self.0.queues[self.1.index()].push(Frame::of(request));
        stream::poll_fn(move |context| received.poll_recv(context)).boxed()
    }

    /// Up to `count` batches from `from` on, whose certificates are not checked.
    pub fn batches(
        &self,
        from: Height,
        count: u8,
        bare_parts: bool,
    ) -> BoxStream<'static, HeldBatch> {
        let request = Message::BatchesRequest(from, count, bare_parts);
        let awaited = Awaited::Batches(from..from.plus(count.into()));
        let batch = async |answer| match answer {
            Message::Batch(batch) => Some(batch.into()),
            Message::PartialBatch(batch) => Some(batch.into()),
            _ => None,
        };
        self.ask(&request, awaited, usize::from(count) + 1).filter_map(batch).boxed()
    }
}

impl Holder for Peer {
    fn name(&self) -> String {
        format!("member {}", self.1)
    }

    fn held(&self, height: Height) -> BoxFuture<'static, Vec<u32>> {
        let answer = self.ask(&Message::PartsQuery(height), Awaited::Held(height), 1).into_future();
        let numbers = |(answer, _)| match answer {
            Some(Message::PartsHeld(_, numbers)) => numbers,
            _ => Vec::new(),
        };
        answer.map(numbers).boxed()
    }

    fn parts(&self, height: Height, numbers: Vec<u32>) -> BoxStream<'static, WholePart> {
        let (awaited, count) =
            (Awaited::Parts(height, numbers.iter().copied().collect()), numbers.len());
        let part = async |answer| match answer {
            Message::Part(_, part) => Some(part),
            _ => None,
        };
        self.ask(&Message::PartsRequest(height, numbers), awaited, count).filter_map(part).boxed()
    }
}
