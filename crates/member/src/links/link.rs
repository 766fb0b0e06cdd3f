//! One live link: frames out, messages in, until either end is silent or misbehaves.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use larkspur_proof::{MemberId, codec::Codec};
use larkspur_protocol::{Event, Message};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Semaphore, mpsc},
    time::sleep,
};

use super::{
    channel::Channel,
    gate::Gate,
    handshake::{Stream, Streams},
    queue::{Frame, Queue},
};
use crate::{input::Input, metrics::Metrics};

/// How often a quiet channel shows that it is alive, and after how many misses it counts as dead.
const HEARTBEAT: Duration = Duration::from_secs(2);
const MISSED_HEARTBEATS: u32 = 3;
/// The messages of one channel may take as much as its longest frame while they wait for the replica,
/// and be this many. Beyond that the channel is not read, so a flood holds up only its sender.
pub const WAITING_MESSAGES: usize = 128;
/// Heartbeats take no tokens, as the replica never sees them. So each takes this long instead.
const HEARTBEAT_PAUSE: Duration = Duration::from_millis(1);
/// After decoding this much, a channel lets the other one have a turn.
const TURN_BYTES: usize = 64 << 10;
/// A larger message takes so long to hash that it is decoded on another thread.
const INLINE_DECODE_BYTES: usize = 512 << 10;

#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it closed the connection")]
    Closed,
    #[error("it sent what is not a message: {0}")]
    Malformed(#[from] larkspur_proof::Error),
    #[error("it does not read what it is sent")]
    Overflow,
    #[error("it has gone silent")]
    Silent,
    #[error("it violated the protocol, and is banned")]
    Banned,
}

/// This member's side of its links to one peer, one after another.
pub struct Link {
    pub peer: MemberId,
    pub queue: Arc<Queue>,
    pub gate: Arc<Gate>,
    pub inputs: mpsc::Sender<Input>,
    pub metrics: Arc<Metrics>,
}

impl Link {
    /// Runs until either channel breaks, and then closes both.
    pub async fn run(&self, [control, bulk]: Streams) -> Broken {
        let Err(broken) = tokio::select! {
            biased;
            ended = self.run_channel(Channel::Control, control) => ended,
            ended = self.run_channel(Channel::Bulk, bulk) => ended,
            () = self.gate.banned() => Err(Broken::Banned),
        };
        match broken {
            // Every restart of a peer ends so, and the TLS library words it as a fault.
            Broken::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof => Broken::Closed,
            // TLS rules out damage on the way, and the greeting another version.
            Broken::Malformed(_) => {
                _ = self.inputs.send(Event::Garbled(self.peer).into()).await;
                broken
            }
            broken => broken,
        }
    }

    async fn run_channel(&self, channel: Channel, stream: Stream) -> Ended {
        let (reader, writer) = tokio::io::split(stream);
        let (heard, spoke) = (AtomicBool::new(false), AtomicBool::new(false));
        tokio::select! {
            biased;
            ended = self.write(channel, writer, &spoke) => ended,
            ended = self.read(channel, reader, &heard) => ended,
            ended = self.watch(channel, &heard, &spoke) => ended,
        }
    }

    async fn write(
        &self,
        channel: Channel,
        mut writer: impl AsyncWrite + Unpin,
        spoke: &AtomicBool,
    ) -> Ended {
        let mut buffer = Vec::new();
        loop {
            let frames = self.queue.take(channel, &mut buffer).await.ok_or(Broken::Overflow)?;
            writer.write_all(&buffer).await?;
            writer.flush().await?;
            spoke.store(true, Relaxed);
            self.metrics.sent(frames, buffer.len());
            buffer.clear();
            buffer.shrink_to(INLINE_DECODE_BYTES);
        }
    }

    async fn read(
        &self,
        channel: Channel,
        mut reader: impl AsyncRead + Unpin,
        heard: &AtomicBool,
    ) -> Ended {
        let max_bytes = channel.max_frame_bytes();
        let room = Arc::new(Semaphore::new(max_bytes));
        let mut turn_bytes = 0;
        loop {
            self.gate.readable().await;
            let length = reader.read_u32().await? as usize;
            heard.store(true, Relaxed);
            if length > max_bytes {
                return Err(larkspur_proof::Error::Malformed("too long").into());
            }
            if length == 0 {
                sleep(HEARTBEAT_PAUSE).await;
                continue;
            }
            let share = length.max(max_bytes / WAITING_MESSAGES) as u32;
            let room = room.clone().acquire_many_owned(share).await.map_err(io::Error::other)?;
            let mut bytes = Vec::new();
            read_frame(&mut reader, length, &mut bytes).await?;
            self.metrics.peer_received_bytes.inc_by(length as u64);
            let decode = || Message::from_bytes(bytes);
            let message = match length <= INLINE_DECODE_BYTES {
                true => decode(),
                false => tokio::task::spawn_blocking(decode).await.map_err(io::Error::other)?,
            };
            let input = Input { event: Event::Message(self.peer, message?), _room: Some(room) };
            self.inputs
                .send(input)
                .await
                .map_err(|_| io::Error::other("the member has stopped"))?;
            turn_bytes += length;
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    async fn watch(&self, channel: Channel, heard: &AtomicBool, spoke: &AtomicBool) -> Ended {
        let mut missed = 0;
        while missed < MISSED_HEARTBEATS {
            sleep(HEARTBEAT).await;
            missed = if heard.swap(false, Relaxed) { 0 } else { missed + 1 };
            if !spoke.swap(false, Relaxed) {
                self.queue.push(Frame::heartbeat(channel));
            }
        }
        Err(Broken::Silent)
    }
}

type Ended = Result<std::convert::Infallible, Broken>;

/// Reads `length` bytes. Memory follows the bytes that arrive, and not the length that was claimed.
async fn read_frame(
    reader: impl AsyncRead + Unpin,
    length: usize,
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    let mut rest = reader.take(length as u64);
    while bytes.len() < length {
        if bytes.len() == bytes.capacity() {
            bytes.reserve_exact(bytes.len().max(INLINE_DECODE_BYTES).min(length - bytes.len()));
        }
        if rest.read_buf(bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_frame_takes_memory_only_as_its_bytes_arrive() {
        let (sent, mut half, mut whole) = (vec![7; 1_500_000], Vec::new(), Vec::new());
        read_frame(&sent[..], Message::MAX_BYTES, &mut half).await.unwrap_err();
        assert!(half.capacity() <= 2 * sent.len());
        read_frame(&sent[..], sent.len() - 1, &mut whole).await.unwrap();
        assert_eq!((whole.len(), whole.capacity()), (sent.len() - 1, sent.len() - 1));
    }
}
