//! The blob of a batch's record: all of the batch but its transactions.

use std::ops::Range;

use bytes::{Buf, Bytes};
use larkspur_chain::{PartialEntries, UncertifiedBatch};
use larkspur_proof::{
    BarePart, Error, Header, Part, Transaction, TxId,
    codec::{self, Codec},
    codec_of_fields,
};

use crate::{
    frame::Extent,
    record::{ShortId, Trailing},
};

/// It begins the blob since version 8 of the store. Before, the header's own version did.
const VERSION: u8 = 8;

/// Part of a batch's data blob.
#[derive(Clone, Copy)]
pub struct Span {
    start: u32,
    end: u32,
}

codec_of_fields!(Span { start, end });

impl Span {
    pub fn range(&self) -> Range<u32> {
        self.start..self.end
    }

    /// `None` unless `ranges` lie within `data`, and have so many `bytes` in all.
    fn all(ranges: &[Range<usize>], data: Extent, bytes: usize) -> Option<Vec<Self>> {
        let within = |it: &Range<usize>| it.start <= it.end && it.end <= data.len as usize;
        let fits =
            ranges.iter().all(within) && ranges.iter().map(Range::len).sum::<usize>() == bytes;
        let span =
            |it: &Range<usize>| Self { start: codec::length(it.start), end: codec::length(it.end) };
        fits.then(|| ranges.iter().map(span).collect())
    }
}

fn size_of_all<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> usize {
    transactions.into_iter().map(|tx| tx.bytes().len()).sum()
}

/// A batch without its transactions.
pub struct BatchMetadata {
    pub header: Header,
    pub checkpoint: Bytes,
    pub voids: Vec<u32>,
    /// The transactions are these, one after another. Those of bare parts are left out.
    pub spans: Vec<Span>,
    pub slots: Slots,
}

/// An id for each slot, so that a restart need not read and hash the transactions. A batch of
/// version 2 has no parts.
pub enum Slots {
    /// As versions 6 and 7 of the store wrote them. Every part is whole.
    Short {
        ids: Vec<ShortId>,
        parts: Trailing<Vec<Part>>,
    },
    Full {
        ids: Vec<TxId>,
        parts: Option<Vec<StoredPart>>,
    },
}

pub struct StoredPart {
    pub bare: BarePart,
    pub whole: Option<InData>,
}

codec_of_fields!(StoredPart { bare, whole });

/// A part whose transactions are in the batch's data.
pub struct InData {
    pub front: Part,
    /// The size of those transactions.
    pub bytes: u32,
}

codec_of_fields!(InData { front, bytes });

impl BatchMetadata {
    /// `None` unless `ranges` lie within `data`, and are as long as the batch's transactions.
    pub fn new(batch: &UncertifiedBatch, ranges: &[Range<usize>], data: Extent) -> Option<Self> {
        let UncertifiedBatch { header, checkpoint, entries } = batch;
        let spans = Span::all(ranges, data, entries.bytes())?;
        let mut ids = Vec::with_capacity(entries.count() as usize);
        ids.extend(entries.slots().map(Transaction::id));
        let mut sizes = entries.slots().skip(header.forced as usize).map(|tx| tx.bytes().len());
        let stored = |(front, bare): (&Part, &BarePart)| {
            let bytes = codec::length(sizes.by_ref().take(bare.selection.slots() as usize).sum());
            StoredPart { bare: bare.clone(), whole: Some(InData { front: front.clone(), bytes }) }
        };
        let parts = entries.parts().zip(entries.bare_parts());
        let parts = parts.map(|(fronts, bare)| fronts.iter().zip(bare).map(stored).collect());
        Some(Self {
            header: header.clone(),
            checkpoint: checkpoint.clone(),
            voids: entries.voids().to_vec(),
            spans,
            slots: Slots::Full { ids, parts },
        })
    }

    /// The same for the transactions that a partial batch has.
    pub fn of_partial(
        batch: &UncertifiedBatch<PartialEntries>,
        ranges: &[Range<usize>],
        data: Extent,
    ) -> Option<Self> {
        let spans = Span::all(ranges, data, size_of_all(batch.entries.transactions()))?;
        let (entries, mut held) = (batch.entries.bare(), batch.entries.held_parts().peekable());
        let stored = |(number, bare): (u32, &BarePart)| {
            let whole = held.next_if(|it| it.0 == number).map(|(_, front, transactions)| InData {
                front: front.clone(),
                bytes: codec::length(size_of_all(transactions)),
            });
            StoredPart { bare: bare.clone(), whole }
        };
        let parts = entries.parts().map(|parts| (0..).zip(parts).map(stored).collect());
        Some(Self {
            header: batch.header.clone(),
            checkpoint: batch.checkpoint.clone(),
            voids: entries.voids().to_vec(),
            spans,
            slots: Slots::Full { ids: entries.ids().to_vec(), parts },
        })
    }

    /// Each part, if the record says where it is.
    pub fn parts(&self) -> &[StoredPart] {
        match &self.slots {
            Slots::Full { parts: Some(parts), .. } => parts,
            _ => &[],
        }
    }

    /// Whether the record lacks a payload. A later one may have it.
    pub fn has_bare_part(&self) -> bool {
        self.parts().iter().any(|part| part.whole.is_none())
    }

    /// What a batch's encoding has of its parts, which must be whole.
    pub fn fronts(&self) -> Option<Vec<Part>> {
        match &self.slots {
            Slots::Short { parts, .. } => parts.0.clone(),
            Slots::Full { parts, .. } => {
                let whole = parts.as_ref()?.iter().filter_map(|part| part.whole.as_ref());
                Some(whole.map(|whole| whole.front.clone()).collect())
            }
        }
    }

    /// Replaces its list of ids by those of these transactions.
    pub fn set_ids(&mut self, transactions: &[Transaction]) {
        let own = transactions.iter().map(Transaction::id);
        match &mut self.slots {
            Slots::Short { ids, .. } => *ids = own.map(ShortId::of).collect(),
            Slots::Full { ids, .. } => *ids = own.copied().collect(),
        }
    }

    /// The pieces of the data blob that its transactions are, in order. `None` if that is too short.
    pub fn slices_of(&self, data: &Bytes) -> Option<Vec<Bytes>> {
        let slice = |span: &Span| data.get(span.start as usize..span.end as usize);
        self.spans.iter().map(|span| Some(data.slice_ref(slice(span)?))).collect()
    }

    /// Appends the transactions, given the data blob. `None` if it is too short.
    pub fn write_transactions(&self, data: &Bytes, out: &mut Vec<u8>) -> Option<()> {
        out.reserve(data.len());
        self.slices_of(data)?.iter().for_each(|slice| out.extend_from_slice(slice));
        Some(())
    }

    /// Given the id of each slot, those that have their position here, with their running indexes.
    pub fn live(&self, ids: impl Iterator<Item = TxId>) -> Vec<(TxId, u64)> {
        let live = (0u32..).zip(ids).filter(|(slot, _)| self.voids.binary_search(slot).is_err());
        live.map(|(slot, id)| (id, self.header.first_index.saturating_add(slot.into()))).collect()
    }
}

impl Codec for BatchMetadata {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(matches!(self.slots, Slots::Full { .. }).then_some(VERSION));
        self.header.write(out);
        self.checkpoint.write(out);
        self.voids.write(out);
        self.spans.write(out);
        match &self.slots {
            Slots::Short { ids, parts } => {
                ids.write(out);
                parts.write(out);
            }
            Slots::Full { ids, parts } => {
                ids.write(out);
                parts.write(out);
            }
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let is_full = input.first() == Some(&VERSION);
        input.advance(is_full.into());
        Ok(Self {
            header: Codec::read(input)?,
            checkpoint: Codec::read(input)?,
            voids: Codec::read(input)?,
            spans: Codec::read(input)?,
            slots: match is_full {
                true => Slots::Full { ids: Codec::read(input)?, parts: Codec::read(input)? },
                false => Slots::Short { ids: Codec::read(input)?, parts: Codec::read(input)? },
            },
        })
    }
}
