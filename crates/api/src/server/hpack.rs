//! Rewrites header blocks (RFC 7541) so that they neither use nor change a dynamic table.
//!
//! This is a connection's only table. The HTTP/2 library's stays empty, because each of its entries
//! could keep alive the whole buffer in which it arrived. Strings are copied as they were encoded, and
//! the library decodes and checks them.

use std::collections::VecDeque;

use prost::encoding::decode_varint;

const STATIC_ENTRIES: usize = 61;
/// The size of a client's table, which we never raise, and what an entry counts beside its text.
const TABLE_SIZE: usize = 4_096;
const ENTRY_OVERHEAD: usize = 32;
/// The longest code for one byte.
const MAX_HUFFMAN_BITS: usize = 30;
/// No string is long enough to need more.
const MAX_INTEGER_BYTES: usize = 5;

/// The client's dynamic table, newest entry first, followed by some entries that the client has evicted.
///
/// An entry counts for no more here than at the client, so it is evicted no sooner. That spares us
/// decoding it. Indexes count from the newest entry, so the extra entries displace nothing.
#[derive(Default)]
pub(super) struct Table {
    entries: VecDeque<Entry>,
    size: usize,
    field_bytes: usize,
}

struct Entry {
    /// A literal field without indexing: its name, and then its value.
    field: Box<[u8]>,
    value_at: usize,
    name_size: usize,
    size: usize,
}

impl Table {
    pub(super) fn allocated_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>() + self.field_bytes
    }

    /// Takes one field from `block`, and appends it to `output`. `None` if it is malformed.
    pub(super) fn rewrite_field(&mut self, block: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
        let (index_bits, is_inserted) = match block.first()?.leading_zeros() {
            0 => {
                match integer(block, 7)? {
                    index @ 1..=STATIC_ENTRIES => output.push(0x80 | index as u8),
                    index => output.extend_from_slice(&self.entry(index)?.field),
                }
                return Some(());
            }
            1 => (6, true),
            // The client resizes its table, which can only evict entries that we may keep.
            2 => return (integer(block, 5)? <= TABLE_SIZE).then_some(()),
            _ => (4, false),
        };
        let start = output.len();
        let name_size = self.rewrite_name(integer(block, index_bits)?, block, output)?;
        let value_at = output.len() - start;
        let size = ENTRY_OVERHEAD + name_size + copy_string(block, output)?;
        if is_inserted {
            self.insert(Entry { field: output[start..].into(), value_at, name_size, size });
        }
        Some(())
    }

    /// Returns a lower bound on the name's length.
    fn rewrite_name(&self, index: usize, block: &mut &[u8], output: &mut Vec<u8>) -> Option<usize> {
        match index {
            0 => {
                output.push(0);
                return copy_string(block, output);
            }
            1..15 => output.push(index as u8),
            15..=STATIC_ENTRIES => output.extend([15, index as u8 - 15]),
            _ => {
                let entry = self.entry(index)?;
                output.extend_from_slice(&entry.field[..entry.value_at]);
                return Some(entry.name_size);
            }
        }
        Some(0)
    }

    fn entry(&self, index: usize) -> Option<&Entry> {
        self.entries.get(index.checked_sub(STATIC_ENTRIES + 1)?)
    }

    fn insert(&mut self, entry: Entry) {
        self.size += entry.size;
        self.field_bytes += entry.field.len();
        self.entries.push_front(entry);
        while self.size > TABLE_SIZE
            && let Some(oldest) = self.entries.pop_back()
        {
            self.size -= oldest.size;
            self.field_bytes -= oldest.field.len();
        }
    }
}

/// Moves one string from `input` to `output`, and returns a lower bound on its decoded length.
fn copy_string(input: &mut &[u8], output: &mut Vec<u8>) -> Option<usize> {
    let whole = *input;
    let is_huffman = whole.first()? & 0x80 != 0;
    let length = integer(input, 7)?;
    input.split_off(..length)?;
    output.extend_from_slice(&whole[..whole.len() - input.len()]);
    Some(if is_huffman { length.saturating_sub(1) * 8 / MAX_HUFFMAN_BITS } else { length })
}

/// Takes one integer: a prefix of `bits` bits and, if that is full, a varint to add.
fn integer(input: &mut &[u8], bits: u32) -> Option<usize> {
    let (full, before) = ((1 << bits) - 1, input.len());
    let prefix = usize::from(*input.split_off_first()?) & full;
    let rest = if prefix == full { decode_varint(input).ok()? } else { 0 };
    (before - input.len() <= MAX_INTEGER_BYTES).then(|| prefix + rest as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewrite(table: &mut Table, mut block: &[u8]) -> Option<Vec<u8>> {
        let mut output = Vec::new();
        while !block.is_empty() {
            table.rewrite_field(&mut block, &mut output)?;
        }
        Some(output)
    }

    #[test]
    fn every_field_becomes_a_static_index_or_a_literal_that_is_not_inserted() {
        let mut table = Table::default();
        for (block, rewritten) in [
            (&b"\x20\x82\x04\x01/"[..], &b"\x82\x04\x01/"[..]),
            (b"\x44\x01/", b"\x04\x01/"),
            (b"\x40\x84\xb9\x58\xd3\x3f\x81\x07", b"\0\x84\xb9\x58\xd3\x3f\x81\x07"),
            (b"\xbf\xbe", b"\x04\x01/\0\x84\xb9\x58\xd3\x3f\x81\x07"),
            (b"\x7f\0\x01y\xbe", b"\x04\x01y\x04\x01y"),
            (b"\x57\x01t\x1f\x2f\x01u", b"\x0f\x08\x01t\x0f\x08\x01u"),
        ] {
            assert_eq!(rewrite(&mut table, block).as_deref(), Some(rewritten), "{block:x?}");
        }
    }

    #[test]
    fn a_malformed_block_is_refused() {
        let overlong_integer = b"\x04\x7f\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01";
        for block in
            [&b"\x80"[..], b"\xbe", b"\x7e\0", b"\x04\x02/", b"\x3f\xe2\x1f", overlong_integer]
        {
            assert_eq!(rewrite(&mut Table::default(), block), None, "{block:x?}");
        }
    }

    #[test]
    fn the_table_keeps_all_that_the_client_does_and_stays_small() {
        let mut table = Table::default();
        // The client counts 32 + 1 + 31 bytes for each, so it keeps 64.
        let field = |byte| [&b"\x01a\x1f"[..], &[byte; 31]].concat();
        for byte in 0..=255 {
            rewrite(&mut table, &[&[0x40][..], &field(byte)].concat()).unwrap();
        }
        assert_eq!(rewrite(&mut table, &[0x80 | 125]).unwrap()[1..], field(192));
        assert_eq!(rewrite(&mut table, &[0x80 | 126]), None);
        assert!(table.allocated_bytes() < 2 * TABLE_SIZE);
    }
}
