//! Asks other members for the batches that are damaged on this member's disk. The protocol has no
//! part in it: requests go straight to a link, and the answers are taken out before it sees them.

use std::{ops::Range, sync::Arc};

use futures::Stream;
use larkspur_proof::{Batch, Height, MemberId};
use larkspur_protocol::{Event, Message};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::{mpsc, watch};

use crate::{
    Status,
    links::{Frame, Queue},
};

/// The one request that is under way.
struct Request {
    peer: MemberId,
    /// The heights still to come, in order. Only these bypass the peer's token bucket.
    heights: Range<Height>,
    answers: mpsc::Sender<Batch>,
}

pub struct PeerRepair {
    /// By member number.
    queues: Vec<Arc<Queue>>,
    status: watch::Receiver<Status>,
    request: Mutex<Option<Request>>,
}

impl PeerRepair {
    pub fn new(queues: Vec<Arc<Queue>>, status: watch::Receiver<Status>) -> Self {
        Self { queues, status, request: Mutex::default() }
    }

    /// Asks a connected peer, drawn at random so that Byzantine members can only delay a repair.
    pub fn ask(&self, from: Height, count: u8) -> impl Stream<Item = Batch> + use<> {
        let (answers, mut received) = mpsc::channel(count.into());
        if let Some(peer) = self.status.borrow().connected.iter().choose(&mut rand::rng()) {
            let heights = from..from.plus(count.into());
            *self.request.lock() = Some(Request { peer, heights, answers });
            self.queues[peer.index()].push(Frame::of(&Message::BatchesRequest(from, count, false)));
        }
        futures::stream::poll_fn(move |context| received.poll_recv(context))
    }

    /// Takes an event that answers the request under way, and gives any other back.
    pub fn intercept(&self, event: Event) -> Option<Event> {
        let Event::Message(from, message) = &event else { return Some(event) };
        let (height, batch) = match message {
            Message::Batch(batch) => (batch.header().height, Some(batch)),
            Message::Lacking(height) => (*height, None),
            _ => return Some(event),
        };
        let mut request = self.request.lock();
        let is_awaited = |it: &mut Request| it.peer == *from && it.heights.start == height;
        let Some(mut awaited) = request.take_if(is_awaited) else { return Some(event) };
        if let Some(batch) = batch {
            _ = awaited.answers.try_send(batch.clone());
            awaited.heights.start = height.next();
            *request = Some(awaited).filter(|it| !it.heights.is_empty());
        }
        None
    }
}
