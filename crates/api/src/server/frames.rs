//! Reads a connection's HTTP/2 input ahead of the transport, to learn what the transport will keep.

use std::collections::VecDeque;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// A frame starts with a 24-bit length, a type, flags and a stream's number.
pub(super) const FRAME_HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;
/// An unfinished header block is in a growing buffer here, and in another in the transport.
const BLOCK_COPIES: usize = 4;
/// The largest buffer into which the transport reads.
const READ_BUFFER_BYTES: usize = 2 * super::FRAME_BYTES as usize;
/// HPACK's static table begins with the pseudo-headers, and its dynamic table follows it.
const STATIC_PSEUDO_HEADERS: usize = 14;
const STATIC_ENTRIES: usize = 61;
/// The dynamic table has 4 KiB, and an entry counts at least 32 bytes.
const MAX_DYNAMIC_ENTRIES: usize = 128;
/// The first seven bits of a Huffman-coded string that begins with a colon.
const HUFFMAN_COLON: u8 = 0b101_1100;

/// The frames of one connection. HTTP/1 has none.
#[derive(Default)]
pub(super) struct Frames {
    /// How much of the preface has matched.
    preface_bytes: usize,
    is_http1: bool,
    header: Vec<u8>,
    payload_left: usize,
    /// The header block so far, and where the present frame's payload begins in it.
    block: Vec<u8>,
    payload_at: usize,
    longest_block_bytes: usize,
    table: HeaderTable,
    /// Whether the transport's table may differ from this one. The two agree only while each header
    /// block is one HEADERS frame that can be decoded, and whose stream does not depend on itself.
    has_lost_track: bool,
}

impl Frames {
    /// Takes in more input, and returns how many DATA frames begin in it.
    pub(super) fn read(&mut self, mut input: &[u8]) -> usize {
        let preface = take(&mut input, PREFACE.len() - self.preface_bytes);
        self.is_http1 |= !PREFACE[self.preface_bytes..].starts_with(preface);
        self.preface_bytes += preface.len();
        let mut data_frames = 0;
        while !self.is_http1 && !input.is_empty() {
            let missing = FRAME_HEADER_BYTES - self.header.len();
            let header = take(&mut input, missing);
            self.header.extend_from_slice(header);
            self.table.bytes_since_pseudo_header += header.len();
            let [high, middle, low, kind, flags, _, _, _, _] = self.header[..] else { break };
            if missing > 0 {
                self.payload_left = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.payload_at = self.block.len();
                data_frames += usize::from(kind == DATA);
                self.has_lost_track |=
                    kind == PUSH_PROMISE || (kind == HEADERS && flags & END_HEADERS == 0);
            }
            let payload = take(&mut input, self.payload_left);
            self.payload_left -= payload.len();
            self.table.bytes_since_pseudo_header += payload.len();
            if kind == HEADERS || kind == CONTINUATION {
                self.extend_block(kind, flags, payload);
            }
            if self.payload_left == 0 {
                self.header.clear();
            }
        }
        data_frames
    }

    /// The memory that header blocks, past and unfinished, make the transport keep.
    pub(super) fn kept_bytes(&self) -> usize {
        let worst_bytes = MAX_DYNAMIC_ENTRIES * READ_BUFFER_BYTES;
        let pinned_bytes = if self.has_lost_track { worst_bytes } else { self.table.pinned_bytes };
        BLOCK_COPIES * self.longest_block_bytes + pinned_bytes
    }

    fn extend_block(&mut self, kind: u8, flags: u8, payload: &[u8]) {
        self.block.extend_from_slice(payload);
        self.longest_block_bytes = self.longest_block_bytes.max(self.block.len());
        if self.payload_left > 0 {
            return;
        }
        if kind == HEADERS {
            let mut fields = &self.block[self.payload_at..];
            let padding = take(&mut fields, usize::from(flags & PADDED != 0));
            let priority =
                take(&mut fields, if flags & PRIORITY != 0 { PRIORITY_BYTES } else { 0 });
            self.has_lost_track |= stream_number(priority) == stream_number(&self.header[5..]);
            let start = self.block.len() - fields.len();
            let padding = padding.first().map_or(0, |&bytes| fields.len().min(bytes.into()));
            self.block.truncate(self.block.len() - padding);
            self.block.drain(..start);
        }
        if flags & END_HEADERS != 0 {
            let mut fields = &self.block[..];
            while !fields.is_empty() {
                if self.table.read_field(&mut fields).is_none() {
                    self.has_lost_track = true;
                    break;
                }
            }
            self.block.clear();
        }
    }
}

/// The transport copies other headers into HPACK's dynamic table (RFC 7541), but an entry for a
/// pseudo-header such as `:path` keeps alive the whole buffer into which it was read.
#[derive(Default)]
struct HeaderTable {
    /// Newest first. For a pseudo-header, the part of its buffer that no older entry pays for.
    entries: VecDeque<Option<u32>>,
    pinned_bytes: usize,
    bytes_since_pseudo_header: usize,
}

impl HeaderTable {
    /// `None` if it cannot be decoded.
    fn read_field(&mut self, fields: &mut &[u8]) -> Option<()> {
        let (index_bits, is_inserted) = match fields.first()?.leading_zeros() {
            0 => return integer(fields, 7).map(drop),
            1 => (6, true),
            2 => return integer(fields, 5).map(drop),
            _ => (4, false),
        };
        let is_pseudo_header = match integer(fields, index_bits)? {
            0 => begins_with_colon(fields)?,
            index @ ..=STATIC_ENTRIES => index <= STATIC_PSEUDO_HEADERS,
            index => self.entries.get(index - STATIC_ENTRIES - 1)?.is_some(),
        };
        let value_bytes = integer(fields, 7)?;
        take(fields, value_bytes);
        if is_inserted {
            self.insert(is_pseudo_header);
        }
        Some(())
    }

    fn insert(&mut self, is_pseudo_header: bool) {
        if self.entries.len() == MAX_DYNAMIC_ENTRIES {
            self.pinned_bytes -= self.entries.pop_back().flatten().unwrap_or(0) as usize;
        }
        let pinned = is_pseudo_header
            .then(|| std::mem::take(&mut self.bytes_since_pseudo_header).min(READ_BUFFER_BYTES));
        self.pinned_bytes += pinned.unwrap_or(0);
        self.entries.push_front(pinned.map(|bytes| bytes as u32));
    }
}

/// The top bit is not part of the number.
fn stream_number(bytes: &[u8]) -> Option<u32> {
    bytes.first_chunk().map(|&bytes| u32::from_be_bytes(bytes) << 1 >> 1)
}

/// Takes one of HPACK's strings.
fn begins_with_colon(input: &mut &[u8]) -> Option<bool> {
    let is_huffman = input.first()? & 0x80 != 0;
    let length = integer(input, 7)?;
    let first = take(input, length).first();
    Some(first.is_some_and(|&it| if is_huffman { it >> 1 == HUFFMAN_COLON } else { it == b':' }))
}

/// Takes one of HPACK's integers: a prefix of `bits` bits and, if that is full, a varint to add.
fn integer(input: &mut &[u8], bits: u32) -> Option<usize> {
    let full = (1 << bits) - 1;
    let prefix = usize::from(*input.split_off_first()?) & full;
    let rest = if prefix == full { prost::encoding::decode_varint(input).ok()? } else { 0 };
    prefix.checked_add(rest.try_into().ok()?)
}

fn take<'a>(input: &mut &'a [u8], most: usize) -> &'a [u8] {
    input.split_off(..most.min(input.len())).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
    }

    /// What is pinned by `headers`, if they follow a DATA frame of 1,000 bytes.
    fn pinned_bytes(headers: &[u8]) -> usize {
        // `a: b` and then `:authority: x` are inserted, so they have the indexes 63 and 62.
        let first = frame(HEADERS, END_HEADERS, b"\x40\x01a\x01b\x41\x01x");
        let input = [&frame(DATA, 0, &[0; 1_000]), headers].concat();
        let [whole, in_bytes] = [input.len(), 1].map(|length| {
            let mut frames = Frames::default();
            frames.read(&[PREFACE, &first].concat());
            let before = frames.table.pinned_bytes;
            assert_eq!(input.chunks(length).map(|it| frames.read(it)).sum::<usize>(), 1);
            frames.table.pinned_bytes - before
        });
        assert_eq!(whole, in_bytes);
        whole
    }

    #[test]
    fn a_header_block_that_the_transport_may_drop_releases_no_charge() {
        let evictions = b"\x40\x01a\0".repeat(MAX_DYNAMIC_ENTRIES);
        let whole = frame(HEADERS, END_HEADERS, &evictions);
        let depending_on = |stream: &[u8]| {
            frame(HEADERS, END_HEADERS | PRIORITY, &[stream, &[0], &evictions].concat())
        };
        for (input, may_be_dropped) in [
            (whole.clone(), false),
            (depending_on(&[0, 0, 0, 3]), false),
            (depending_on(&[0, 0, 0, 1]), true),
            (depending_on(&[0x80, 0, 0, 1]), true),
            ([frame(HEADERS, 0, b"\x41\x01x"), whole].concat(), true),
            (
                [frame(HEADERS, 0, b"\x40\0\0"), frame(CONTINUATION, END_HEADERS, b"")].concat(),
                true,
            ),
            (frame(PUSH_PROMISE, END_HEADERS, b"\0\0\0\x02\x41\x01x"), true),
            (frame(HEADERS, END_HEADERS, b"\x7e\x01y"), true),
        ] {
            let mut frames = Frames::default();
            frames.read(&[PREFACE, &input].concat());
            let worst_bytes = MAX_DYNAMIC_ENTRIES * READ_BUFFER_BYTES;
            assert_eq!(frames.kept_bytes() >= worst_bytes, may_be_dropped);
        }
    }

    #[test]
    fn only_a_pseudo_header_that_is_inserted_pins_its_buffer_however_it_is_encoded() {
        let whole = |fields: &[u8]| frame(HEADERS, END_HEADERS, fields);
        for headers in [
            whole(b"\x20\x82\x04\x01/\x44\x01/"),
            whole(b"\x40\x05:path\x01/"),
            whole(b"\x40\x84\xb9\x58\xd3\x3f\x01/"),
            whole(b"\x7e\x01y"),
            frame(HEADERS, END_HEADERS | PADDED | PRIORITY, b"\x02\0\0\0\0\x0f\x44\x01/\0\0"),
            [frame(HEADERS, PADDED, b"\x01\x44\0"), frame(CONTINUATION, END_HEADERS, b"\x01/")]
                .concat(),
        ] {
            assert!(pinned_bytes(&headers) > 1_000, "{headers:x?}");
        }
        for fields in [&b"\x04\x01/"[..], b"\xbe", b"\x7f\x00\x01c", b"\x40\x01c\x03\x44\x01/"] {
            assert_eq!(pinned_bytes(&whole(fields)), 0, "{fields:x?}");
        }
    }
}
