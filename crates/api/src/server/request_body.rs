//! The body of a request, in either version of HTTP.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker, ready},
};

use axum::BoxError;
use bytes::Bytes;
use h2::RecvStream;
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;

use super::tally::{Tallied, Tally};

/// Frames are joined up to this length.
const CHUNK_BYTES: usize = 32 << 10;
/// A frame this long is probably part of a long message, so room is made for a whole chunk.
const LONG_FRAME_BYTES: usize = 3 << 10;

pub(super) enum RequestBody {
    Http1(Incoming, Arc<Tally>),
    Http2(Arc<Mutex<Inbox>>),
}

impl RequestBody {
    /// The next part, or `None` at the end. Trailers count as an empty part.
    pub(super) fn poll_chunk(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<Bytes>, BoxError>> {
        match self {
            Self::Http1(incoming, tally) => {
                let frame = ready!(Pin::new(incoming).poll_frame(context)).transpose()?;
                tally.unparsed_bytes.store(0, Relaxed);
                Poll::Ready(Ok(frame.map(|it| it.into_data().unwrap_or_default())))
            }
            Self::Http2(inbox) => inbox.lock().poll_chunk(context).map_err(BoxError::from),
        }
    }
}

/// Copies of what an HTTP/2 client has sent on one stream, and its handler has not read.
///
/// Left in the library, each frame would keep alive the whole buffer in which it arrived.
pub(super) struct Inbox {
    stream: RecvStream,
    chunks: VecDeque<Vec<u8>>,
    /// The capacity of `chunks`, and of the one that the reader has now.
    waiting_bytes: usize,
    lent_bytes: usize,
    ending: Option<Result<(), h2::Error>>,
    reader: Waker,
    charge: Tallied,
}

impl Inbox {
    pub(super) fn new(stream: RecvStream, tally: &Arc<Tally>) -> Self {
        Self {
            stream,
            chunks: VecDeque::new(),
            waiting_bytes: 0,
            lent_bytes: 0,
            ending: None,
            reader: Waker::noop().clone(),
            charge: tally.add(0),
        }
    }

    /// Takes all that the library has for this stream. The client's window opens only when it is read.
    pub(super) fn collect(&mut self) {
        while self.ending.is_none() {
            match self.stream.poll_data(&mut Context::from_waker(&self.reader)) {
                Poll::Ready(Some(Ok(data))) => self.append(&data),
                Poll::Ready(Some(Err(error))) => self.ending = Some(Err(error)),
                Poll::Ready(None) => self.ending = Some(Ok(())),
                Poll::Pending => break,
            }
        }
        let list_bytes = self.chunks.capacity() * size_of::<Vec<u8>>();
        self.charge.resize(self.waiting_bytes + self.lent_bytes + list_bytes);
    }

    fn append(&mut self, data: &[u8]) {
        let last = self.chunks.pop_back_if(|last| last.len() + data.len() <= CHUNK_BYTES);
        self.waiting_bytes -= last.as_ref().map_or(0, Vec::capacity);
        let capacity = if data.len() < LONG_FRAME_BYTES { 0 } else { CHUNK_BYTES };
        let mut chunk = last.unwrap_or_else(|| Vec::with_capacity(capacity));
        chunk.extend_from_slice(data);
        self.waiting_bytes += chunk.capacity();
        self.chunks.push_back(chunk);
    }

    fn poll_chunk(&mut self, context: &Context<'_>) -> Poll<Result<Option<Bytes>, h2::Error>> {
        self.reader.clone_from(context.waker());
        self.lent_bytes = 0;
        self.collect();
        let Some(chunk) = self.chunks.pop_front() else {
            let Some(ending) = self.ending.take() else { return Poll::Pending };
            return Poll::Ready(ending.map(|()| None));
        };
        self.waiting_bytes -= chunk.capacity();
        self.lent_bytes = chunk.capacity();
        // This fails only for more than was received.
        _ = self.stream.flow_control().release_capacity(chunk.len());
        Poll::Ready(Ok(Some(chunk.into())))
    }
}

/// What was never read must not take up the connection's window.
impl Drop for Inbox {
    fn drop(&mut self) {
        _ = self.stream.flow_control().release_capacity(self.chunks.iter().map(Vec::len).sum());
    }
}
