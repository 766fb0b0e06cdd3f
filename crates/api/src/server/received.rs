//! Charges a connection for what the transport has received and no handler has read yet.
//!
//! The transport does not say how much that is. So all that comes from the socket is counted, less
//! what handlers read. The count returns to zero whenever every request's body has been read to its
//! present end, which also writes off the headers and pings that no handler ever reads.
//!
//! The transport's tables of frames and of calls never shrink, so those are charged at their largest.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker, ready},
};

use bytes::Bytes;
use futures::task::AtomicWaker;
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connection::{Buffered, Connection};
use crate::fair_share::time::{QUANTUM, preempt_after};

const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// An HTTP/2 frame starts with a 24-bit length, a type, flags and a stream's number.
const FRAME_HEADER_BYTES: usize = 9;
const DATA_FRAME: u8 = 0;
/// What the transport allocates for each frame that waits, however short.
const FRAME_SLOT_BYTES: usize = 256;
/// The same for each call.
const CALL_SLOT_BYTES: usize = 1_536;

/// One connection's unread input.
#[derive(Default)]
pub(super) struct Received {
    unread: Mutex<Unread>,
    /// How many bodies may have input waiting.
    behind: AtomicUsize,
}

#[derive(Default)]
struct Unread {
    bytes: usize,
    frames: usize,
    most_frames: usize,
    most_calls: usize,
    /// `None` until the connection is admitted. Until then every request is refused and dropped.
    charge: Option<Buffered>,
}

impl Received {
    pub(super) fn charge_to(&self, connection: &Connection) {
        self.unread.lock().charge = Some(connection.buffer(0));
    }

    /// Brings the charge up to date, at the end of a turn in which there were this many `calls`.
    pub(super) fn settle(&self, calls: usize) {
        let Unread { bytes, frames, most_frames, most_calls, charge } = &mut *self.unread.lock();
        if self.behind.load(Relaxed) == 0 {
            (*bytes, *frames) = (0, 0);
        }
        *most_calls = calls.max(*most_calls);
        let tables = *most_frames * FRAME_SLOT_BYTES + *most_calls * CALL_SLOT_BYTES;
        charge.iter_mut().for_each(|it| it.resize(*bytes + tables));
    }

    pub(super) fn socket<S>(self: &Arc<Self>, socket: S) -> Socket<S> {
        Socket { socket, received: self.clone(), frames: FrameCounter::default() }
    }

    pub(super) fn body(self: &Arc<Self>, incoming: Incoming) -> RequestBody {
        let (is_behind, reader) = (AtomicBool::new(false), AtomicWaker::new());
        let progress = Arc::new(Progress { received: self.clone(), is_behind, reader });
        progress.set_behind(true);
        RequestBody { incoming, progress }
    }
}

/// A socket that counts what is read from it, and is not used beyond its connection's turn.
pub(super) struct Socket<S> {
    socket: S,
    received: Arc<Received>,
    frames: FrameCounter,
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(preempt_after(QUANTUM, context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let input = &buffer.filled()[before..];
        let frames = self.frames.count(input);
        let mut unread = self.received.unread.lock();
        unread.bytes += input.len();
        unread.frames += frames;
        unread.most_frames = unread.most_frames.max(unread.frames);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// The transport reads first, so writing has a second quantum, which reading cannot take.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(preempt_after(2 * QUANTUM, context));
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Finds the DATA frames in a connection's input. HTTP/1 has none.
#[derive(Default)]
struct FrameCounter {
    /// How much of the preface has matched.
    preface_bytes: usize,
    is_http1: bool,
    header: Vec<u8>,
    payload_left: usize,
}

impl FrameCounter {
    fn count(&mut self, mut input: &[u8]) -> usize {
        let preface = take(&mut input, HTTP2_PREFACE.len() - self.preface_bytes);
        self.is_http1 |= !HTTP2_PREFACE[self.preface_bytes..].starts_with(preface);
        self.preface_bytes += preface.len();
        let mut frames = 0;
        while !self.is_http1 && !input.is_empty() {
            self.payload_left -= take(&mut input, self.payload_left).len();
            let missing = FRAME_HEADER_BYTES - self.header.len();
            self.header.extend_from_slice(take(&mut input, missing));
            if let [high, middle, low, kind, _, _, _, _, _] = self.header[..] {
                self.payload_left = u32::from_be_bytes([0, high, middle, low]) as usize;
                frames += usize::from(kind == DATA_FRAME);
                self.header.clear();
            }
        }
        frames
    }
}

fn take<'a>(input: &mut &'a [u8], most: usize) -> &'a [u8] {
    input.split_off(..most.min(input.len())).unwrap_or_default()
}

/// A request's body, which tells its connection how far it has been read.
pub(super) struct RequestBody {
    incoming: Incoming,
    progress: Arc<Progress>,
}

/// The waker that a body leaves with the transport, which wakes it when more input has come.
struct Progress {
    received: Arc<Received>,
    is_behind: AtomicBool,
    reader: AtomicWaker,
}

impl Progress {
    fn set_behind(&self, is_behind: bool) {
        match (self.is_behind.swap(is_behind, Relaxed), is_behind) {
            (false, true) => _ = self.received.behind.fetch_add(1, Relaxed),
            (true, false) => _ = self.received.behind.fetch_sub(1, Relaxed),
            _ => {}
        }
    }
}

impl Wake for Progress {
    fn wake(self: Arc<Self>) {
        self.set_behind(true);
        self.reader.wake();
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.set_behind(false);
    }
}

impl RequestBody {
    /// The next part, or `None` at the end. Trailers count as an empty part.
    pub(super) fn poll_chunk(
        &mut self,
        context: &Context<'_>,
    ) -> Poll<Result<Option<Bytes>, hyper::Error>> {
        self.progress.reader.register(context.waker());
        self.progress.set_behind(false);
        let waker = Waker::from(self.progress.clone());
        let polled = Pin::new(&mut self.incoming).poll_frame(&mut Context::from_waker(&waker));
        let Some(frame) = ready!(polled).transpose()? else { return Poll::Ready(Ok(None)) };
        self.progress.set_behind(true);
        let chunk = frame.into_data().unwrap_or_default();
        let mut unread = self.progress.received.unread.lock();
        unread.bytes = unread.bytes.saturating_sub(FRAME_HEADER_BYTES + chunk.len());
        unread.frames = unread.frames.saturating_sub(1);
        Poll::Ready(Ok(Some(chunk)))
    }
}
