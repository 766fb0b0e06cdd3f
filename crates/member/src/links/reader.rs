//! Reads one connection: puts pieces together, and hands the replica each message.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use larkspur_proof::{Error, codec::Codec};
use larkspur_protocol::{Event, Message};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};

use super::{
    channel::Channel,
    link::{Broken, Ended, Link},
    meter::Meter,
    wire::{Class, Header, PIECE_BYTES, Signal},
};
use crate::{input::Input, pool::Work};

/// The messages of one channel may take as much as its longest frame of each class while they wait for
/// the replica, and be this many. Beyond that the channel is not read, so a flood holds up only its sender.
pub const WAITING_MESSAGES: usize = 128;
/// Signals take no tokens, as the replica never sees them. So once this many have come with no frame
/// between them, each takes a pause instead.
const SIGNALS_PER_PAUSE: u32 = 4;
const SIGNAL_PAUSE: Duration = Duration::from_millis(1);
/// After reading this much, a channel lets the other one have a turn.
const TURN_BYTES: usize = 64 << 10;
/// A frame's buffer starts with up to this much, which is enough for a full bundle.
const FIRST_BUFFER_BYTES: usize = 512 << 10;

/// The frames that one channel is reading. It outlives the link, so that a peer which ends the link,
/// or replaces it, still answers for what it has sent.
#[derive(Default)]
pub struct Unfinished {
    /// How much has been read. The replica has not seen it, and so has taken no tokens.
    pub bytes: usize,
    pub decoding: Option<BoxFuture<'static, Result<Message, Error>>>,
    /// TLS rules out damage on the way, and the greeting another version. So the peer is to blame.
    pub is_garbled: bool,
}

/// For how many periods each class has shown no sign of life. For a class that has begun a frame, only
/// the next piece is one. So a peer can hold a frame open only by sending it at some rate.
#[derive(Default)]
pub struct Silence([AtomicU32; 2]);

impl Silence {
    /// Ends a period, and returns the longer count.
    pub fn tick(&self) -> u32 {
        self.0.iter().map(|periods| periods.fetch_add(1, Relaxed)).fold(0, u32::max)
    }
}

/// A frame of which some pieces have come.
struct Partial {
    bytes: Vec<u8>,
    length: usize,
    room: OwnedSemaphorePermit,
}

pub struct Reader<'a, R> {
    pub link: &'a Link,
    pub channel: Channel,
    pub stream: R,
    pub meter: Meter,
    pub silence: &'a Silence,
    pub unfinished: &'a mut Unfinished,
}

impl<R: AsyncRead + Unpin> Reader<'_, R> {
    pub async fn run(mut self) -> Ended {
        let room = Arc::new(Semaphore::new(self.room_bytes()));
        let mut partial: [Option<Partial>; 2] = [None, None];
        let (mut turn_bytes, mut signals) = (0, 0);
        loop {
            self.link.gate.readable().await;
            let header = Header::decode(self.stream.read_u32().await?)?;
            self.meter.on_header();
            let mut resumed = match header {
                Header::Piece { class, .. } => partial[class as usize].take(),
                Header::Signal(_) => None,
            };
            let alive = self.silence.0.iter().zip(&partial).filter(|(_, frame)| frame.is_none());
            alive.for_each(|(periods, _)| periods.store(0, Relaxed));
            match header {
                Header::Signal(signal) => {
                    self.on_signal(signal);
                    signals = (signals + 1) % SIGNALS_PER_PAUSE;
                    if signals == 0 {
                        sleep(SIGNALS_PER_PAUSE * SIGNAL_PAUSE).await;
                    }
                }
                Header::Piece { class, left } => {
                    let mut frame = match resumed.take() {
                        Some(frame) => frame,
                        None => self.begin(&room, class, left).await?,
                    };
                    turn_bytes += self.read_piece(&mut frame, left).await?;
                    if frame.bytes.len() < frame.length {
                        partial[class as usize] = Some(frame);
                    } else {
                        self.deliver(class, frame).await?;
                        signals = 0;
                    }
                }
            }
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// An open frame of one class thus never takes the room that the other needs.
    fn room_bytes(&self) -> usize {
        [Class::Urgent, Class::Bulk].map(|it| self.channel.max_frame_bytes(it)).iter().sum()
    }

    fn on_signal(&self, signal: Signal) {
        match signal {
            Signal::Heartbeat => {}
            Signal::ReadCount(count) => self.link.vitals.lock().on_read_count(count),
            Signal::Probe => {
                // The peer judges by the read count that it has when the echo comes.
                let answer =
                    self.link.vitals.lock().take_read_count().into_iter().chain([Signal::Echo]);
                answer.for_each(|it| self.link.queue.signal(Channel::Control, it));
            }
            Signal::Echo => self.link.vitals.lock().on_echo(Instant::now()),
        }
    }

    async fn begin(
        &mut self,
        room: &Arc<Semaphore>,
        class: Class,
        length: usize,
    ) -> Result<Partial, Broken> {
        if length > self.channel.max_frame_bytes(class) {
            return Err(Error::Malformed("too long").into());
        }
        let share = length.max(self.room_bytes() / WAITING_MESSAGES) as u32;
        let room = room.clone().acquire_many_owned(share).await.map_err(io::Error::other)?;
        Ok(Partial { bytes: Vec::new(), length, room })
    }

    /// Returns the piece's length.
    async fn read_piece(&mut self, frame: &mut Partial, left: usize) -> Result<usize, Broken> {
        if left != frame.length - frame.bytes.len() {
            return Err(Error::Malformed("a piece that does not continue its frame").into());
        }
        let on_read = |count| {
            self.meter.on_contents(count);
            self.unfinished.bytes += count;
        };
        read_piece(&mut self.stream, left, &mut frame.bytes, on_read).await?;
        if self.channel == Channel::Payload {
            self.link.vitals.lock().on_received();
        }
        Ok(left.min(PIECE_BYTES))
    }

    /// A frame of several pieces takes so long to hash that the pool decodes it.
    async fn deliver(&mut self, class: Class, frame: Partial) -> Result<(), Broken> {
        let (Link { peer, inputs, pool, metrics, .. }, Partial { bytes, length, room }) =
            (self.link, frame);
        metrics.peer_received_bytes.inc_by(length as u64);
        let message = if length <= PIECE_BYTES {
            Message::from_bytes(bytes)?
        } else {
            let work = if class == Class::Urgent { Work::Decode } else { Work::DecodeBulk };
            let decoding = pool.run(work, || Message::from_bytes(bytes)).boxed();
            let decoded = self.unfinished.decoding.insert(decoding).await;
            self.unfinished.decoding = None;
            decoded?
        };
        let input = Input::holding(room, Event::Message(*peer, message));
        inputs.send(input).await.map_err(|_| io::Error::other("the member has stopped"))?;
        self.unfinished.bytes -= length;
        Ok(())
    }
}

/// Adds the next piece to a frame that lacks `left` bytes. Memory follows the bytes that arrive, and
/// not the length that was claimed.
async fn read_piece(
    mut reader: impl AsyncRead + Unpin,
    left: usize,
    bytes: &mut Vec<u8>,
    mut on_read: impl FnMut(usize),
) -> io::Result<()> {
    let end = bytes.len() + left.min(PIECE_BYTES);
    if bytes.capacity() < end {
        bytes.reserve_exact(bytes.len().max(FIRST_BUFFER_BYTES).min(left));
    }
    while bytes.len() < end {
        match (&mut reader).take((end - bytes.len()) as u64).read_buf(bytes).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => on_read(count),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read_frame(mut sent: &[u8], length: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
        while bytes.len() < length {
            read_piece(&mut sent, length - bytes.len(), bytes, drop).await?;
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_frame_takes_memory_only_as_its_bytes_arrive() {
        let (sent, mut half, mut whole) = (vec![7; 1_500_000], Vec::new(), Vec::new());
        read_frame(&sent, Message::MAX_BYTES, &mut half).await.unwrap_err();
        assert!(half.capacity() <= 2 * sent.len());
        read_frame(&sent, sent.len() - 1, &mut whole).await.unwrap();
        assert_eq!((whole.len(), whole.capacity()), (sent.len() - 1, sent.len() - 1));
    }
}
