//! Charges a connection for what the transport keeps of it.
//!
//! The transport does not say how much input waits for a handler. So all that comes from the socket is counted, less
//! what handlers read. The count returns to zero whenever every request's body has been read to its
//! present end, which also writes off the headers and pings that no handler ever reads.
//!
//! The transport's tables of frames and of calls never shrink, so those are charged at their largest.
//! It also keeps what is left of header blocks (`frames`), the calls that were answered before their
//! request had ended, and the heads of responses that the socket has not taken.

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

use super::{
    connection::{Buffered, Connection},
    frames::{FRAME_HEADER_BYTES, Frames},
};
use crate::fair_share::time::{QUANTUM, preempt_after};

/// What the transport allocates for each frame that waits, however short.
const FRAME_SLOT_BYTES: usize = 256;
/// The same for each call.
const CALL_SLOT_BYTES: usize = 1_536;
/// The same for each call that it remembers having reset, and the most that it remembers.
const RESET_SLOT_BYTES: usize = 768;
const MAX_RESETS: usize = 8_192;
/// A connection that is not admitted has no share of memory, and may make the transport keep this much.
const UNADMITTED_BYTES: usize = 512 << 10;

/// What the transport keeps of one connection.
pub(super) struct Received {
    max_calls: usize,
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
    header_bytes: usize,
    resets: usize,
    /// Whether the socket left output waiting when it was last offered some.
    is_write_blocked: bool,
    /// The responses since all output was last written, and the longest of their heads.
    unsent_heads: usize,
    longest_head_bytes: usize,
    /// `None` until the connection is admitted. Until then every request is refused and dropped.
    charge: Option<Buffered>,
}

impl Received {
    pub(super) fn new(max_calls: usize) -> Self {
        Self { max_calls, unread: Mutex::default(), behind: AtomicUsize::new(0) }
    }

    pub(super) fn charge_to(&self, connection: &Connection) {
        self.unread.lock().charge = Some(connection.buffer(0));
    }

    /// Notes a response that is handed to the transport.
    pub(super) fn note_response(&self, head_bytes: usize) {
        let mut unread = self.unread.lock();
        unread.unsent_heads = self.max_calls.min(unread.unsent_heads + 1);
        unread.longest_head_bytes = unread.longest_head_bytes.max(head_bytes);
    }

    /// Notes that the transport has had its turn, and that this many `calls` are now running.
    pub(super) fn note_turn(&self, calls: usize) {
        let mut unread = self.unread.lock();
        if !unread.is_write_blocked {
            (unread.unsent_heads, unread.longest_head_bytes) = (0, 0);
        }
        let open_calls = self.max_calls.min(calls + unread.unsent_heads);
        unread.most_calls = unread.most_calls.max(open_calls);
    }

    /// Brings the charge up to date at the end of a turn. False if there is nobody to charge it to.
    pub(super) fn settle(&self) -> bool {
        let unread = &mut *self.unread.lock();
        if self.behind.load(Relaxed) == 0 {
            (unread.bytes, unread.frames) = (0, 0);
        }
        let kept = unread.most_frames * FRAME_SLOT_BYTES
            + unread.most_calls * CALL_SLOT_BYTES
            + unread.resets * RESET_SLOT_BYTES
            + unread.unsent_heads * unread.longest_head_bytes
            + unread.header_bytes;
        unread.charge.iter_mut().for_each(|it| it.resize(unread.bytes + kept));
        unread.charge.is_some() || kept <= UNADMITTED_BYTES
    }

    pub(super) fn socket<S>(self: &Arc<Self>, socket: S) -> Socket<S> {
        Socket { socket, received: self.clone(), frames: Frames::default() }
    }

    pub(super) fn body(self: &Arc<Self>, incoming: Incoming) -> RequestBody {
        let (is_behind, reader) = (AtomicBool::new(false), AtomicWaker::new());
        let progress = Arc::new(Progress { received: self.clone(), is_behind, reader });
        progress.set_behind(true);
        RequestBody { incoming, progress, has_ended: false }
    }
}

/// A socket that counts what is read from it, and is not used beyond its connection's turn.
pub(super) struct Socket<S> {
    socket: S,
    received: Arc<Received>,
    frames: Frames,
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
        let frames = self.frames.read(input);
        let mut unread = self.received.unread.lock();
        unread.bytes += input.len();
        unread.frames += frames;
        unread.header_bytes = self.frames.kept_bytes();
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
        let written = match preempt_after(2 * QUANTUM, context) {
            Poll::Ready(()) => Pin::new(&mut self.socket).poll_write_vectored(context, slices),
            Poll::Pending => Poll::Pending,
        };
        self.received.unread.lock().is_write_blocked = written.is_pending();
        written
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.socket).poll_flush(context);
        self.received.unread.lock().is_write_blocked = flushed.is_pending();
        flushed
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// A request's body, which tells its connection how far it has been read.
pub(super) struct RequestBody {
    incoming: Incoming,
    progress: Arc<Progress>,
    has_ended: bool,
}

/// The transport resets a call whose request is left unfinished.
impl Drop for RequestBody {
    fn drop(&mut self) {
        if !self.has_ended && !self.incoming.is_end_stream() {
            let resets = &mut self.progress.received.unread.lock().resets;
            *resets = MAX_RESETS.min(*resets + 1);
        }
    }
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
        self.has_ended |= matches!(polled, Poll::Ready(None | Some(Err(_))));
        let Some(frame) = ready!(polled).transpose()? else { return Poll::Ready(Ok(None)) };
        self.progress.set_behind(true);
        let chunk = frame.into_data().unwrap_or_default();
        let mut unread = self.progress.received.unread.lock();
        unread.bytes = unread.bytes.saturating_sub(FRAME_HEADER_BYTES + chunk.len());
        unread.frames = unread.frames.saturating_sub(1);
        Poll::Ready(Ok(Some(chunk)))
    }
}
