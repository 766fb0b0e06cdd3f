//! Rewrites a client's HTTP/2 frames (RFC 9113) into the few forms that the library is given.
//!
//! | the client sends | the library gets |
//! |---|---|
//! | A request's header block, in any frames | One HEADERS frame that uses no dynamic table (`hpack`) |
//! | A request's trailers, which no handler reads | An empty DATA frame |
//! | DATA | The same bytes, in frames too short to make its buffer grow |
//! | RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE | The same frame |
//! | PRIORITY, or an unknown type | Nothing |
//! | Anything else, or anything malformed or too long | Nothing more, as the connection ends |

use std::sync::Arc;

use parking_lot::Mutex;

use super::{FRAME_BYTES, hpack::Table, tally::grown_buffers};

pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// A frame starts with a 24-bit length, a type, flags and a stream's number.
pub(super) const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 0x01;
const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;
/// With its header, half of the buffer into which the library reads.
const DATA_PIECE_BYTES: usize = (4 << 10) - HEADER_BYTES;
/// The library has a table of frames that wait, which never shrinks. It is emptied after this many.
const FRAMES_PER_TURN: usize = 24;

/// The stream of each HEADERS and DATA frame that the library was given in this turn.
pub(super) type Delivered = Arc<Mutex<Vec<u32>>>;

/// Something that no honest client sends.
#[derive(Debug, thiserror::Error)]
#[error("the client sent a malformed or oversized HTTP/2 frame")]
pub(super) struct Garbage;

#[derive(Clone, Copy)]
struct Header {
    kind: u8,
    flags: u8,
    stream: u32,
}

/// The frames of one connection, after its preface.
#[derive(Default)]
pub(super) struct Frames {
    delivered: Delivered,
    table: Table,
    /// The HEADERS frame whose block has not ended, and the block so far.
    unfinished: Option<(Header, Vec<u8>)>,
    newest_stream: u32,
    /// Of the frames that could not be cut.
    longest_bytes: usize,
}

impl Frames {
    pub(super) fn delivered(&self) -> Delivered {
        self.delivered.clone()
    }

    /// Whether the library has had all the frames that it may have in one turn.
    pub(super) fn is_turn_full(&self) -> bool {
        self.delivered.lock().len() >= FRAMES_PER_TURN
    }

    /// The memory that is kept here, and that long frames have made the library keep.
    pub(super) fn kept_bytes(&self) -> usize {
        let block_bytes = self.unfinished.as_ref().map_or(0, |(_, block)| block.capacity());
        self.table.allocated_bytes() + block_bytes + grown_buffers(self.longest_bytes)
    }

    /// Rewrites the first frame of `input`, and returns its length. `None` if it is not all there.
    pub(super) fn rewrite(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<usize>, Garbage> {
        let Some(length) = length(input) else { return Ok(None) };
        if length > HEADER_BYTES + FRAME_BYTES as usize {
            return Err(Garbage);
        }
        let frame = input.get(..length).and_then(<[u8]>::split_first_chunk::<HEADER_BYTES>);
        let Some((&[_, _, _, kind, flags, stream @ ..], payload)) = frame else { return Ok(None) };
        // The top bit is not part of the number.
        let header = Header { kind, flags, stream: u32::from_be_bytes(stream) << 1 >> 1 };
        self.rewrite_whole(header, payload, output).ok_or(Garbage)?;
        Ok(Some(length))
    }

    fn rewrite_whole(
        &mut self,
        header: Header,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let (first, block) = match (header.kind, self.unfinished.take()) {
            (HEADERS, None) => (header, fields(header.flags, payload)?.to_vec()),
            (CONTINUATION, Some((first, mut block))) if first.stream == header.stream => {
                block.extend_from_slice(payload);
                (block.len() <= FRAME_BYTES as usize).then_some((first, block))?
            }
            (CONTINUATION | PUSH_PROMISE, _) | (_, Some(_)) => return None,
            // Padding counts in flow control, so it must reach the library as it is.
            (DATA, None) if header.flags & PADDED == 0 => {
                self.deliver_data(header, payload, output);
                return Some(());
            }
            (DATA | RST_STREAM | SETTINGS | PING | GOAWAY | WINDOW_UPDATE, None) => {
                self.longest_bytes = self.longest_bytes.max(payload.len());
                self.deliver(header, payload, output);
                return Some(());
            }
            (_, None) => return Some(()),
        };
        if header.flags & END_HEADERS == 0 {
            self.unfinished = Some((first, block));
            return Some(());
        }
        self.deliver_block(first, &block, output)
    }

    fn deliver_block(
        &mut self,
        first: Header,
        mut block: &[u8],
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let mut fields = Vec::with_capacity(256);
        while !block.is_empty() {
            self.table.rewrite_field(&mut block, &mut fields)?;
            if fields.len() > FRAME_BYTES as usize {
                return None;
            }
        }
        let flags = first.flags & END_STREAM;
        if first.stream > self.newest_stream {
            self.newest_stream = first.stream;
            self.longest_bytes = self.longest_bytes.max(fields.len());
            self.deliver(Header { flags: flags | END_HEADERS, ..first }, &fields, output);
        } else {
            self.deliver(Header { kind: DATA, flags, ..first }, &[], output);
        }
        Some(())
    }

    /// The pieces are about equally long, because the library limits how many tiny ones it takes.
    fn deliver_data(&self, header: Header, mut payload: &[u8], output: &mut Vec<u8>) {
        let pieces = payload.len().div_ceil(DATA_PIECE_BYTES);
        output.reserve(pieces * HEADER_BYTES + payload.len());
        for pieces_left in (2..=pieces).rev() {
            let (piece, rest) = payload.split_at(payload.len() / pieces_left);
            self.deliver(Header { flags: 0, ..header }, piece, output);
            payload = rest;
        }
        self.deliver(header, payload, output);
    }

    fn deliver(
        &self,
        Header { kind, flags, stream }: Header,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) {
        if kind == DATA || kind == HEADERS {
            self.delivered.lock().push(stream);
        }
        output.reserve(HEADER_BYTES + payload.len());
        output.extend_from_slice(&(payload.len() as u32).to_be_bytes()[1..]);
        output.extend([kind, flags]);
        output.extend(stream.to_be_bytes());
        output.extend_from_slice(payload);
    }
}

/// The length of the frame with which `input` begins, header included.
pub(super) fn length(input: &[u8]) -> Option<usize> {
    let &[high, middle, low] = input.first_chunk()?;
    Some(HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize)
}

/// A HEADERS frame's part of its block, without padding and priority.
fn fields(flags: u8, mut payload: &[u8]) -> Option<&[u8]> {
    let padding = if flags & PADDED != 0 { *payload.split_off_first()? } else { 0 };
    let start = if flags & PRIORITY != 0 { PRIORITY_BYTES } else { 0 };
    payload.get(start..payload.len().checked_sub(padding.into())?)
}
