//! Serves batches to a peer that is behind, as fast as its token bucket allows (F4). A Byzantine
//! member can pretend to be behind.

mod parts;

use std::{sync::Arc, time::Duration};

use larkspur_proof::{Height, MemberId};
use larkspur_protocol::{Event, Message};
use larkspur_store::Reader;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::spawn_blocking,
    time::{Instant, sleep},
};

pub use self::parts::{PartsRequest, read_parts};
use crate::{
    input::Input,
    links::{Frame, Links},
};

/// A smaller answer counts as this large, as finding it costs more than sending it.
const LEAST_SERVED_BYTES: usize = 64 << 10;
/// A peer is served only while its link has less than this waiting.
const SERVE_BELOW_BYTES: usize = 1 << 20;
/// By then the peer has asked another member, and an answer would use up its share on copies.
const REQUEST_LIFETIME: Duration = Duration::from_secs(1);

pub struct Request {
    pub from: Height,
    pub count: u8,
    pub bare_parts: bool,
    pub arrived: Instant,
}

#[derive(Clone)]
pub struct Server {
    pub peer: MemberId,
    pub reader: Reader,
    pub links: Links,
    pub inputs: mpsc::Sender<Input>,
}

impl Server {
    /// Serves the peer's requests, one at a time. A damaged batch counts as lacking, and so does one with
    /// a bare part if the peer needs it whole.
    pub async fn serve_batches(self, mut requests: mpsc::Receiver<Request>) -> Option<()> {
        let (queue, turns) = (self.links.queue(self.peer), Arc::new(Semaphore::new(1)));
        loop {
            let Request { from, count, bare_parts, .. } = next_alive(&mut requests).await?;
            for height in (0..count).map(|step| from.plus(step.into())) {
                let turn = self.turn(&turns).await?;
                // Bare parts need not wait for bundles.
                if !bare_parts {
                    self.until_payloads_have_room().await;
                }
                let reader = self.reader.clone();
                let read = spawn_blocking(move || read(&reader, height, bare_parts));
                let batch = read.await.ok().flatten();
                self.charge(turn, batch.as_ref().map_or(0, Frame::bytes)).await?;
                let Some(batch) = batch else {
                    queue.push(Frame::of(&Message::Lacking(height)));
                    break;
                };
                while queue.bytes_ahead_of(&batch) > SERVE_BELOW_BYTES {
                    sleep(Duration::from_millis(2)).await;
                }
                queue.push(batch);
            }
        }
    }

    /// Waits until the last answer is paid for, and the peer has tokens for another.
    async fn turn(&self, turns: &Arc<Semaphore>) -> Option<OwnedSemaphorePermit> {
        let turn = turns.clone().acquire_owned().await.ok()?;
        self.links.gate(self.peer).servable().await;
        Some(turn)
    }

    /// Payloads are not read before they can be sent.
    async fn until_payloads_have_room(&self) {
        while self.links.queue(self.peer).waiting_bytes() > SERVE_BELOW_BYTES {
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// The replica gives the turn back once it has taken the tokens.
    async fn charge(&self, turn: OwnedSemaphorePermit, bytes: usize) -> Option<()> {
        let event = Event::Served(self.peer, bytes.max(LEAST_SERVED_BYTES));
        self.inputs.send(Input::holding(turn, event)).await.ok()
    }
}

fn read(reader: &Reader, height: Height, bare_parts: bool) -> Option<Frame> {
    Some(match bare_parts {
        true => Frame::of_partial_batch(&reader.bare_bytes(height).ok()??),
        false => Frame::of_batch(&reader.batch_bytes(height).ok()??),
    })
}

async fn next_alive(requests: &mut mpsc::Receiver<Request>) -> Option<Request> {
    loop {
        let request = requests.recv().await?;
        if request.arrived.elapsed() < REQUEST_LIFETIME {
            return Some(request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_that_its_peer_has_given_up_is_passed_over() {
        let (sender, mut requests) = mpsc::channel(2);
        for from in [Height(1), Height(2)] {
            sleep(REQUEST_LIFETIME).await;
            sender
                .try_send(Request { from, count: 1, bare_parts: false, arrived: Instant::now() })
                .unwrap();
        }
        assert_eq!(next_alive(&mut requests).await.unwrap().from, Height(2));
    }
}
