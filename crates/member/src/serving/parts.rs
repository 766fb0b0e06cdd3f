//! Serves parts to a peer that gathers a batch (W29), only from this member's own disk.

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, stream};
use larkspur_base::until_stored;
use larkspur_chain::WholePart;
use larkspur_proof::Height;
use larkspur_protocol::Message;
use larkspur_store::Reader;
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use super::{REQUEST_LIFETIME, Server};
use crate::links::Frame;

/// So many of a peer's requests may wait at once for their batches, or for their turns.
const OPEN_REQUESTS: usize = 32;
/// The store reads all of a batch for any of its parts. So many bytes of that cost as much as one sent.
const READ_PER_SENT: usize = 8;

pub struct PartsRequest {
    height: Height,
    /// `None` asks which parts are here.
    numbers: Option<Vec<u32>>,
    deadline: Instant,
}

impl PartsRequest {
    /// The request that has just come, if `message` is one.
    pub fn of(message: &Message) -> Option<Self> {
        let (height, numbers) = match message {
            Message::PartsQuery(height) => (*height, None),
            Message::PartsRequest(height, numbers) => (*height, Some(numbers.clone())),
            _ => return None,
        };
        Some(Self { height, numbers, deadline: Instant::now() + REQUEST_LIFETIME })
    }
}

impl Server {
    pub async fn serve_parts(self, mut requests: mpsc::Receiver<PartsRequest>) {
        let (server, turns) = (&self, &Arc::new(Semaphore::new(1)));
        let requests = stream::poll_fn(|context| requests.poll_recv(context));
        let answer = |request| async move { _ = server.answer(request, turns).await };
        requests.for_each_concurrent(OPEN_REQUESTS, answer).await;
    }

    async fn answer(&self, request: PartsRequest, turns: &Arc<Semaphore>) -> Option<()> {
        let PartsRequest { height, numbers, deadline } = request;
        let ready = async {
            // The peer may have had the certificate first.
            until_stored(&self.reader, height).await;
            let turn = self.turn(turns).await;
            if numbers.is_some() {
                self.until_payloads_have_room().await;
            }
            turn
        };
        let turn = timeout_at(deadline, ready).await.ok()??;
        let reader = self.reader.clone();
        let (frames, read_bytes) =
            spawn_blocking(move || read(&reader, height, numbers)).await.ok()?;
        let sent_bytes: usize = frames.iter().map(Frame::bytes).sum();
        let queue = self.links.queue(self.peer);
        frames.into_iter().for_each(|frame| queue.push(frame));
        self.charge(turn, sent_bytes + read_bytes / READ_PER_SENT).await
    }
}

fn read(reader: &Reader, height: Height, numbers: Option<Vec<u32>>) -> (Vec<Frame>, usize) {
    let Some(numbers) = numbers else {
        let held = reader.whole_part_numbers(height).ok().flatten().unwrap_or_default();
        return (vec![Frame::of(&Message::PartsHeld(height, held))], 0);
    };
    let (parts, read_bytes) = read_parts(reader, height, numbers);
    (parts.into_iter().map(|part| Frame::of(&Message::Part(height, part))).collect(), read_bytes)
}

/// Those of these parts that are whole here, and the size of all that are. A damaged batch has none.
pub fn read_parts(reader: &Reader, height: Height, numbers: Vec<u32>) -> (Vec<WholePart>, usize) {
    let mut parts = reader.whole_parts(height).ok().flatten().unwrap_or_default();
    let read_bytes = parts.iter().map(|part| part.transactions.len()).sum();
    let numbers = BTreeSet::from_iter(numbers);
    parts.retain(|part| numbers.contains(&part.number));
    (parts, read_bytes)
}
