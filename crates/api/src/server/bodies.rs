//! Makes a call's memory follow the bytes that have really moved, and charges it to the connection.
//!
//! `tonic` allocates a message's whole length as soon as it reads the five-byte prefix that claims
//! it. So a handler is shown no byte of a message until all of the message has arrived.

use std::{
    fmt::Display,
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use axum::body::Body;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use parking_lot::Mutex;
use prost::encoding::{WireType, decode_key, decode_varint};
use tonic::Status;

use super::{
    connection::{Buffered, CALL_BYTES, Connection, Held},
    request_body::RequestBody,
};
use crate::{
    Code, Refusal,
    fair_share::time::{QUANTUM, preempt_after},
    json::malformed,
};

/// A gRPC message starts with a flag and a 32-bit length.
const PREFIX_BYTES: usize = 5;
/// A field takes two bytes to send, and about this many to decode and keep in a growing list.
const FIELD_BYTES: usize = 64;
/// Up to this size a buffer is always a power of two, for the reason that `sizes` gives.
const ROUNDED_BYTES: usize = 128 << 10;

/// The memory of one call, which stays charged until its request and its response have both ended.
#[derive(Clone)]
pub(super) struct Call {
    connection: Connection,
    max_request_bytes: usize,
    charge: Arc<Mutex<Buffered>>,
    _head: Arc<Buffered>,
    is_cut_short: Arc<AtomicBool>,
}

impl Call {
    pub(super) fn new(connection: Connection, head_bytes: usize, max_request_bytes: usize) -> Self {
        let charge = Arc::new(Mutex::new(connection.buffer_call()));
        let _head = Arc::new(connection.buffer(head_bytes));
        Self { connection, max_request_bytes, charge, _head, is_cut_short: Arc::default() }
    }

    /// Whether the request broke off. That is no garbage: it happens when a client cancels a call.
    pub(super) fn is_cut_short(&self) -> bool {
        self.is_cut_short.load(Relaxed)
    }

    fn cut_short(&self, why: impl Display) -> Refusal {
        self.is_cut_short.store(true, Relaxed);
        malformed(why)
    }

    async fn next_chunk(&self, body: &mut RequestBody) -> Result<Option<Bytes>, Refusal> {
        let chunk = poll_fn(|context| {
            ready!(preempt_after(QUANTUM, context));
            body.poll_chunk(context)
        });
        chunk.await.map_err(|error| self.cut_short(error))
    }

    /// Reads the whole body of an HTTP request.
    pub(super) async fn read_whole(&self, mut body: RequestBody) -> Result<Body, Refusal> {
        let mut whole = Vec::new();
        while let Some(chunk) = self.next_chunk(&mut body).await? {
            self.check_length(whole.len() + chunk.len())?;
            self.append(&mut whole, &chunk, self.max_request_bytes, 0);
        }
        Ok(whole.into())
    }

    /// The body of a gRPC request, one whole message at a time.
    pub(super) fn read_messages(&self, body: RequestBody) -> Body {
        let start = Messages { call: self.clone(), body, chunk: Bytes::new(), longest_bytes: 0 };
        let messages = stream::try_unfold(start, async |mut messages| {
            Ok::<_, Refusal>(messages.next().await?.map(|message| (message, messages)))
        });
        Body::from_stream(messages.map_err(Status::from))
    }

    /// How long `message` will be with its prefix, as far as that is known yet.
    fn framed_length(&self, message: &[u8]) -> Result<usize, Refusal> {
        let Some(&[_, length @ ..]) = message.first_chunk::<PREFIX_BYTES>() else {
            return Ok(PREFIX_BYTES);
        };
        let length = u32::from_be_bytes(length) as usize;
        self.check_length(length).map(|()| PREFIX_BYTES + length)
    }

    fn check_length(&self, length: usize) -> Result<(), Refusal> {
        let limit = self.max_request_bytes;
        if length <= limit {
            return Ok(());
        }
        Err(self.oversized(format!("A request to this path may have at most {limit} bytes.")))
    }

    /// Decoding may take no more memory than the call is charged for. Counting the fields first
    /// allocates nothing. It stops at one that cannot be decoded, and so will `tonic`.
    fn check_fields(&self, mut message: &[u8]) -> Result<(), Refusal> {
        for _ in 0..=(CALL_BYTES + message.len()) / FIELD_BYTES {
            let length = match decode_key(&mut message) {
                Ok((_, WireType::Varint)) => decode_varint(&mut message).map(|_| 0),
                Ok((_, WireType::LengthDelimited)) => decode_varint(&mut message),
                Ok((_, WireType::ThirtyTwoBit)) => Ok(4),
                Ok((_, WireType::SixtyFourBit)) => Ok(8),
                Ok((_, WireType::StartGroup | WireType::EndGroup)) => Ok(0),
                Err(error) => Err(error),
            };
            match length.ok().and_then(|length| message.get(usize::try_from(length).ok()?..)) {
                Some(rest) => message = rest,
                None => return Ok(()),
            }
        }
        Err(self.oversized("The message has too many fields for its length.".to_owned()))
    }

    /// A request that is too large to read is garbage.
    fn oversized(&self, message: String) -> Refusal {
        self.connection.dismiss();
        Refusal::new(Code::Oversized, message)
    }

    /// Copies, because a small slice of the transport's buffer would keep all of it alive. The call
    /// is charged for `buffer`, and for `other_bytes` beside it.
    fn append(&self, buffer: &mut Vec<u8>, bytes: &[u8], max_length: usize, other_bytes: usize) {
        let length = buffer.len() + bytes.len();
        if length > buffer.capacity() {
            let capacity =
                length.next_power_of_two().min(max_length.max(ROUNDED_BYTES)).max(length);
            self.charge.lock().resize(CALL_BYTES + other_bytes + capacity);
            buffer.reserve_exact(capacity - buffer.len());
        }
        buffer.extend_from_slice(bytes);
    }

    /// Charges each part of a response until it has been written, and the next has been made.
    pub(super) fn meter_response(self, body: Body) -> Body {
        let whole = self.connection.buffer(body.size_hint().exact().unwrap_or(0) as usize);
        Body::new(Metered { body, call: self, whole, last: Bytes::new() })
    }
}

struct Messages {
    call: Call,
    body: RequestBody,
    /// What has been taken from the transport, and is not part of any message so far.
    chunk: Bytes,
    /// It stays charged, because `tonic`'s buffer stays as large as the longest message.
    longest_bytes: usize,
}

impl Messages {
    async fn next(&mut self) -> Result<Option<Bytes>, Refusal> {
        let Self { call, body, chunk, longest_bytes } = self;
        let mut message = Vec::new();
        while let wanted = call.framed_length(&message)?
            && message.len() < wanted
        {
            if chunk.is_empty() {
                match call.next_chunk(body).await? {
                    Some(next) => *chunk = next,
                    None if message.is_empty() => return Ok(None),
                    None => return Err(call.cut_short("The last message is cut short.")),
                }
            }
            let part = chunk.split_to(chunk.len().min(wanted - message.len()));
            call.append(&mut message, &part, wanted, *longest_bytes);
        }
        // Decoding and handling a message cannot be interrupted, so each begins within a turn.
        poll_fn(|context| preempt_after(QUANTUM, context)).await;
        call.check_fields(&message[PREFIX_BYTES..])?;
        *longest_bytes = message.len().max(*longest_bytes);
        call.charge.lock().resize(CALL_BYTES + *longest_bytes);
        Ok(Some(message.into()))
    }
}

struct Metered {
    body: Body,
    call: Call,
    /// For a body that is made already, which may have to wait for the next turn.
    whole: Buffered,
    /// `tonic` keeps the buffer of its last message, and would reuse it for ever if it were the only
    /// owner. Holding it too keeps it charged, and makes `tonic` let go of it at the next message.
    last: Bytes,
}

impl HttpBody for Metered {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        ready!(preempt_after(QUANTUM, context));
        let polled = Pin::new(&mut self.body).poll_frame(context);
        polled.map_ok(|frame| {
            frame.map_data(|bytes| {
                self.whole.resize(0);
                // A short part keeps alive the buffer in which it was made, for which the call pays.
                let charges = (self.call.connection.buffer(bytes.len()), self.call.clone());
                self.last = Held::bytes(bytes, charges);
                self.last.clone()
            })
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
