//! What waits to go to one peer.

use std::collections::VecDeque;

use bytes::Bytes;
use larkspur_proof::codec::{self, Codec};
use larkspur_protocol::Message;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::channel::Channel;

/// Once this much has been taken for one write, the rest waits for the next.
const WRITE_BYTES: usize = 128 << 10;

/// An encoded message behind its length. One is shared by all the peers that it goes to.
#[derive(Clone)]
pub struct Frame {
    bytes: Bytes,
    channel: Channel,
}

impl Frame {
    pub fn of(message: &Message) -> Self {
        Self::new(Channel::of(message), |out| message.write(out))
    }

    /// A [`Message::Batch`], from the batch's encoding.
    pub fn of_batch(batch: &[u8]) -> Self {
        Self::new(Channel::Bulk, |out| Message::write_batch(batch, out))
    }

    /// Says nothing, and shows that a channel is alive.
    pub fn heartbeat(channel: Channel) -> Self {
        Self::new(channel, |_| ())
    }

    fn new(channel: Channel, write: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut bytes = Vec::with_capacity(160);
        0u32.write(&mut bytes);
        write(&mut bytes);
        let length = codec::length(bytes.len() - 4);
        bytes[..4].copy_from_slice(&length.to_be_bytes());
        Self { bytes: bytes.into(), channel }
    }
}

#[derive(Default)]
struct State {
    is_open: bool,
    /// By channel.
    frames: [VecDeque<Bytes>; 2],
    bytes: usize,
}

pub struct Queue {
    state: Mutex<State>,
    /// By channel.
    changed: [Notify; 2],
    limit_bytes: usize,
}

impl Queue {
    pub fn new(limit_bytes: usize) -> Self {
        Self { state: Mutex::default(), changed: Default::default(), limit_bytes }
    }

    /// Empties the queue. While it is not open, what is pushed is dropped.
    pub fn reset(&self, is_open: bool) {
        *self.state.lock() = State { is_open, ..State::default() };
    }

    /// At the bound the queue closes, which breaks the link: the peer then knows to catch up,
    /// whereas a message dropped from a live link would be missed in silence.
    pub fn push(&self, frame: Frame) {
        let mut state = self.state.lock();
        if !state.is_open {
            return;
        }
        state.bytes += frame.bytes.len();
        if state.bytes > self.limit_bytes {
            *state = State::default();
            self.changed.iter().for_each(Notify::notify_one);
        } else {
            state.frames[frame.channel.index()].push_back(frame.bytes);
            self.changed[frame.channel.index()].notify_one();
        }
    }

    pub fn is_open(&self) -> bool {
        self.state.lock().is_open
    }

    pub fn waiting_bytes(&self) -> usize {
        self.state.lock().bytes
    }

    /// Waits for frames of one channel, and moves them to `out`. Returns how many, or `None` once
    /// the queue has closed.
    pub async fn take(&self, channel: Channel, out: &mut Vec<u8>) -> Option<usize> {
        loop {
            match self.take_now(channel, out)? {
                0 => self.changed[channel.index()].notified().await,
                frames => return Some(frames),
            }
        }
    }

    fn take_now(&self, channel: Channel, out: &mut Vec<u8>) -> Option<usize> {
        let (mut state, mut frames) = (self.state.lock(), 0);
        while out.len() < WRITE_BYTES
            && let Some(frame) = state.frames[channel.index()].pop_front()
        {
            out.extend_from_slice(&frame);
            state.bytes -= frame.len();
            frames += 1;
        }
        state.is_open.then_some(frames)
    }
}
