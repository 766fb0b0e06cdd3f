//! What the HTTP libraries get in place of a client's socket.
//!
//! Input waits here, where its size is known, and is handed on a little at a time.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::poll_read_buf;

use super::{
    frames::{Delivered, Frames, PREFACE},
    sizes::UNFINISHED_BYTES,
    surplus,
    tally::{Tallied, Tally, grown_buffers},
};
use crate::fair_share::time::{QUANTUM, preempt_after};

/// Half of HTTP/1's first buffer, which grows whenever a read fills it.
const HTTP1_READ_BYTES: usize = 4 << 10;
/// The most output that TLS keeps while the socket takes none.
const TLS_OUTPUT_BYTES: usize = 64 << 10;

/// A socket that is not used beyond its connection's turn. Dropping it refuses a connection that was
/// never admitted.
pub(super) struct Socket<S: AsyncWrite + Unpin> {
    socket: S,
    tally: Arc<Tally>,
    input: Queue,
    /// `None` for HTTP/1.
    frames: Option<Frames>,
    /// The rest of the frames that `frames` last made.
    rewritten: Queue,
    most_unparsed_bytes: usize,
    input_charge: Tallied,
    /// `None` without TLS.
    output_charge: Option<Tallied>,
    output: Output,
    /// Set while the end of input means that the client has left, and so fails the output too.
    pub(super) needs_open_input: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq)]
enum Output {
    Unused,
    /// It may end in the middle of a frame.
    Unflushed,
    Flushed,
}

/// Bytes that take no memory once they have all been consumed.
#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    consumed: usize,
}

impl Queue {
    fn waiting(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    /// The waiting bytes, to append to.
    fn compacted(&mut self) -> &mut Vec<u8> {
        self.bytes.drain(..self.consumed);
        self.consumed = 0;
        &mut self.bytes
    }

    fn consume(&mut self, length: usize) {
        self.consumed += length;
        self.free_if_empty();
    }

    fn free_if_empty(&mut self) {
        if self.waiting().is_empty() {
            *self = Self::default();
        }
    }

    fn move_to(&mut self, buffer: &mut ReadBuf<'_>, most_bytes: usize) -> usize {
        let length = self.waiting().len().min(buffer.remaining()).min(most_bytes);
        buffer.put_slice(&self.waiting()[..length]);
        self.consume(length);
        length
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Socket<S> {
    pub(super) fn new(socket: S, tally: &Arc<Tally>, is_tls: bool) -> Self {
        Self {
            socket,
            tally: tally.clone(),
            input: Queue::default(),
            frames: None,
            rewritten: Queue::default(),
            most_unparsed_bytes: 0,
            input_charge: tally.add(0),
            output_charge: is_tls.then(|| tally.add(0)),
            output: Output::Unused,
            needs_open_input: Arc::default(),
        }
    }

    /// Reads until the protocol is known. `None` means HTTP/1.
    pub(super) async fn detect_http2(&mut self) -> io::Result<Option<Delivered>> {
        while !self.input.waiting().starts_with(PREFACE) {
            if !PREFACE.starts_with(self.input.waiting())
                || !poll_fn(|context| self.poll_more(context)).await?
            {
                return Ok(None);
            }
        }
        self.input.consume(PREFACE.len());
        self.rewritten.bytes = PREFACE.to_vec();
        Ok(Some(self.frames.insert(Frames::default()).delivered()))
    }

    /// Adds to `input`. False at the end of the socket.
    fn poll_more(&mut self, context: &mut Context<'_>) -> Poll<io::Result<bool>> {
        let (socket, input) = (Pin::new(&mut self.socket), self.input.compacted());
        input.reserve_exact(UNFINISHED_BYTES - input.len());
        let read = poll_read_buf(socket, context, input);
        self.input.free_if_empty();
        let length = ready!(read)?;
        self.tally.undecrypted_bytes.store(0, Relaxed);
        Poll::Ready(Ok(length > 0))
    }

    fn charge_input(&mut self) {
        let bytes = self.input.bytes.capacity()
            + self.rewritten.bytes.capacity()
            + self.frames.as_ref().map_or(0, Frames::kept_bytes)
            + grown_buffers(self.most_unparsed_bytes);
        self.input_charge.resize(bytes);
    }

    /// Whether the input has ended. If it has not, the task is woken when more comes.
    fn has_ended(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        Ok(self.input.waiting().is_empty() && self.poll_more(context)? == Poll::Ready(false))
    }

    fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.rewritten.waiting().is_empty() {
            ready!(preempt_after(QUANTUM, context));
            match &mut self.frames {
                Some(frames) if frames.is_turn_full() => {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Some(frames) => {
                    let rewritten = frames.rewrite(self.input.waiting(), &mut self.rewritten.bytes);
                    if let Some(length) = rewritten.map_err(io::Error::other)? {
                        self.input.consume(length);
                        continue;
                    }
                }
                None if self.input.waiting().is_empty() => {}
                None => {
                    let length = self.input.move_to(buffer, HTTP1_READ_BYTES);
                    let unparsed = self.tally.unparsed_bytes.fetch_add(length, Relaxed) + length;
                    self.most_unparsed_bytes = self.most_unparsed_bytes.max(unparsed);
                    return Poll::Ready(Ok(()));
                }
            }
            if !ready!(self.poll_more(context))? {
                break;
            }
        }
        self.rewritten.move_to(buffer, usize::MAX);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> Drop for Socket<S> {
    fn drop(&mut self) {
        let is_http2 = self.frames.is_some();
        let can_answer =
            self.output == Output::Unused || is_http2 && self.output == Output::Flushed;
        if can_answer && !self.tally.is_admitted() {
            let context = &mut Context::from_waker(Waker::noop());
            _ = Pin::new(&mut self.socket).poll_write(context, surplus::answer(is_http2));
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Socket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let polled = self.poll_input(context, buffer);
        self.charge_input();
        polled
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Socket<S> {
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
        self.output_charge.iter_mut().for_each(|it| it.resize(TLS_OUTPUT_BYTES));
        self.output = Output::Unflushed;
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    /// HTTP/1 reads nothing during a response, but it flushes each time that it is polled.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(context))?;
        self.output_charge.iter_mut().for_each(|it| it.resize(0));
        if self.output == Output::Unflushed {
            self.output = Output::Flushed;
        }
        if self.needs_open_input.load(Relaxed) {
            if self.has_ended(context)? {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.charge_input();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
