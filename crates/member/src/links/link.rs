//! One live link: frames out, messages in, until either end is silent or misbehaves.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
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
    meter::{Meter, Wasteful},
    queue::{Frame, Queue},
};
use crate::{
    input::Input,
    metrics::Metrics,
    pool::{Pool, Work},
};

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
/// A larger message takes so long to hash that it is decoded in the pool.
const INLINE_DECODE_BYTES: usize = 16 << 10;
/// No bundle is longer. A buffer starts with up to this much.
const BUFFER_BYTES: usize = 512 << 10;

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

/// The frame that one channel is reading. It outlives the link, so that a peer which ends the link,
/// or replaces it, still answers for what it has sent.
#[derive(Default)]
pub struct Unfinished {
    /// How much has been read. The replica has not seen it, and so has taken no tokens.
    bytes: usize,
    decoding: Option<BoxFuture<'static, Result<Message, larkspur_proof::Error>>>,
    /// TLS rules out damage on the way, and the greeting another version. So the peer is to blame.
    is_garbled: bool,
}

impl Unfinished {
    async fn decode(&mut self, pool: &Pool, bytes: Vec<u8>) -> Result<Message, Broken> {
        if bytes.len() <= INLINE_DECODE_BYTES {
            return Ok(Message::from_bytes(bytes)?);
        }
        let work = if bytes.len() <= BUFFER_BYTES { Work::Decode } else { Work::DecodeBulk };
        let decoded =
            self.decoding.insert(pool.run(work, || Message::from_bytes(bytes)).boxed()).await;
        self.decoding = None;
        Ok(decoded?)
    }
}

/// This member's side of its links to one peer, one after another.
pub struct Link {
    pub peer: MemberId,
    pub queue: Arc<Queue>,
    pub gate: Arc<Gate>,
    pub inputs: mpsc::Sender<Input>,
    pub pool: Pool,
    pub metrics: Arc<Metrics>,
}

impl Link {
    /// Runs until either channel breaks, and then closes both. However it ends, `unfinished` must
    /// then go to [`Self::account_for`].
    pub async fn run(&self, [control, bulk]: Streams, unfinished: &mut [Unfinished; 2]) -> Broken {
        let [of_control, of_bulk] = unfinished;
        let Err(broken) = tokio::select! {
            biased;
            ended = self.run_channel(Channel::Control, control, of_control) => ended,
            ended = self.run_channel(Channel::Bulk, bulk, of_bulk) => ended,
            () = self.gate.banned() => Err(Broken::Banned),
        };
        match broken {
            // Every restart of a peer ends so, and the TLS library words it as a fault.
            Broken::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof => Broken::Closed,
            broken => broken,
        }
    }

    /// Tells the replica of a frame that never reached it. The next link waits for this, so a peer
    /// has at most one frame of each channel being decoded.
    pub async fn account_for(&self, Unfinished { bytes, decoding, mut is_garbled }: Unfinished) {
        if let Some(decoding) = decoding {
            is_garbled |= decoding.await.is_err();
        }
        if is_garbled {
            _ = self.inputs.send(Event::Garbled(self.peer).into()).await;
        } else if bytes > 0 {
            _ = self.inputs.send(Event::Discarded(self.peer, bytes).into()).await;
        }
    }

    async fn run_channel(&self, channel: Channel, stream: Stream, frame: &mut Unfinished) -> Ended {
        let meter = stream.get_ref().0.meter();
        let (reader, writer) = tokio::io::split(stream);
        let (heard, spoke) = (AtomicBool::new(false), AtomicBool::new(false));
        let Err(broken) = tokio::select! {
            biased;
            ended = self.write(channel, writer, &spoke) => ended,
            ended = self.read(channel, reader, &meter, &heard, frame) => ended,
            ended = self.watch(channel, &heard, &spoke) => ended,
        };
        frame.is_garbled = match &broken {
            Broken::Io(error) => error.get_ref().is_some_and(|cause| cause.is::<Wasteful>()),
            broken => matches!(broken, Broken::Malformed(_)),
        };
        Err(broken)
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
            buffer.shrink_to(BUFFER_BYTES);
        }
    }

    async fn read(
        &self,
        channel: Channel,
        mut reader: impl AsyncRead + Unpin,
        meter: &Meter,
        heard: &AtomicBool,
        frame: &mut Unfinished,
    ) -> Ended {
        let max_bytes = channel.max_frame_bytes();
        let room = Arc::new(Semaphore::new(max_bytes));
        let mut turn_bytes = 0;
        loop {
            self.gate.readable().await;
            let length = reader.read_u32().await? as usize;
            meter.on_frame();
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
            let on_read = |count| {
                meter.on_contents(count);
                frame.bytes += count;
            };
            read_frame(&mut reader, length, &mut bytes, on_read).await?;
            self.metrics.peer_received_bytes.inc_by(length as u64);
            let message = frame.decode(&self.pool, bytes).await?;
            let input = Input::holding(room, Event::Message(self.peer, message));
            self.inputs
                .send(input)
                .await
                .map_err(|_| io::Error::other("the member has stopped"))?;
            frame.bytes = 0;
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
    mut reader: impl AsyncRead + Unpin,
    length: usize,
    bytes: &mut Vec<u8>,
    mut on_read: impl FnMut(usize),
) -> io::Result<()> {
    while bytes.len() < length {
        if bytes.len() == bytes.capacity() {
            bytes.reserve_exact(bytes.len().max(BUFFER_BYTES).min(length - bytes.len()));
        }
        let part = (length - bytes.len()).min(Meter::MAX_READ_BYTES);
        match (&mut reader).take(part as u64).read_buf(bytes).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => on_read(count),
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
        read_frame(&sent[..], Message::MAX_BYTES, &mut half, drop).await.unwrap_err();
        assert!(half.capacity() <= 2 * sent.len());
        read_frame(&sent[..], sent.len() - 1, &mut whole, drop).await.unwrap();
        assert_eq!((whole.len(), whole.capacity()), (sent.len() - 1, sent.len() - 1));
    }
}
