//! Records as they are on disk: their bulk in blobs, and a reference to those in the frame's table.

use std::ops::Range;

use bytes::Bytes;
use larkspur_chain::UncertifiedBatch;
use larkspur_proof::{
    Digest, Entries, Error, Header, Height, Part, Position, TxId,
    codec::{self, Codec},
    codec_of_fields,
};

use crate::frame::Extent;

/// One record in a frame's table. Each can be understood without those before it.
#[derive(Clone, Copy)]
pub enum RecordRef {
    Body(BodyRef),
    Batch(BatchRef),
    Certified(CertifiedRef),
}

impl Codec for RecordRef {
    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Body(body) => tagged(1, body, out),
            Self::Batch(batch) => tagged(2, batch, out),
            Self::Certified(certified) => tagged(3, certified, out),
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        match u8::read(input)? {
            1 => Codec::read(input).map(Self::Body),
            2 => Codec::read(input).map(Self::Batch),
            3 => Codec::read(input).map(Self::Certified),
            _ => Err(Error::Malformed("unknown kind of record")),
        }
    }
}

fn tagged(tag: u8, value: &impl Codec, out: &mut Vec<u8>) {
    tag.write(out);
    value.write(out);
}

#[derive(Clone, Copy)]
pub struct BodyRef {
    pub height: Height,
    pub key: Digest,
    pub bytes: Extent,
}

codec_of_fields!(BodyRef { height, key, bytes });

/// All that it takes to search for a batch, to prune it, or to skip its ids.
#[derive(Clone, Copy)]
pub struct BatchInfo {
    pub height: Height,
    pub log_time_ms: u64,
    pub first: Position,
    pub first_index: u64,
    pub count: u32,
    /// 0 if the batch is empty.
    pub last_expiry_ms: u64,
}

codec_of_fields!(BatchInfo { height, log_time_ms, first, first_index, count, last_expiry_ms });

impl BatchInfo {
    pub fn new(header: &Header, entries: &Entries) -> Self {
        let Header { height, log_time_ms, first, first_index, count, .. } = *header;
        let last_expiry_ms = entries.last_expiry_ms();
        Self { height, log_time_ms, first, first_index, count, last_expiry_ms }
    }

    pub fn end_index(&self) -> u64 {
        self.first_index.saturating_add(self.count.into())
    }
}

#[derive(Clone, Copy)]
pub struct BatchRef {
    pub info: BatchInfo,
    /// The blob that is a [`BatchMetadata`].
    pub metadata: Extent,
    /// The blob that the transactions are in. It is never after `metadata`.
    pub data: Extent,
}

codec_of_fields!(BatchRef { info, metadata, data });

/// A batch that has its certificate.
#[derive(Clone, Copy)]
pub struct CertifiedRef {
    pub batch: BatchRef,
    /// The blob that is a `CertifiedHeader`.
    pub certificate: Extent,
    /// No id in an earlier batch expires later. It bounds the ids of batches that are lost (W8).
    pub earlier_expiry_ms: u64,
}

codec_of_fields!(CertifiedRef { batch, certificate, earlier_expiry_ms });

impl CertifiedRef {
    pub fn height(&self) -> Height {
        self.batch.info.height
    }

    /// No id in this batch or an earlier one expires later.
    pub fn latest_expiry_ms(&self) -> u64 {
        self.earlier_expiry_ms.max(self.batch.info.last_expiry_ms)
    }
}

/// As much of an id as the index looks at: the expiry, and 128 bits of the hash.
#[derive(Clone, Copy)]
pub struct ShortId {
    pub expiry_ms: u64,
    pub hash: u128,
}

codec_of_fields!(ShortId { expiry_ms, hash });

impl ShortId {
    pub fn of(id: &TxId) -> Self {
        let hash = u128::from_be_bytes(id.hash().0.as_chunks().0[0]);
        Self { expiry_ms: id.expiry_ms(), hash }
    }
}

/// Each id that has its position in this batch, with its running index.
pub fn live_ids(header: &Header, entries: &Entries) -> impl Iterator<Item = (ShortId, u64)> {
    let index = |slot: u32| header.first_index.saturating_add(slot.into());
    entries.live().map(move |(slot, tx)| (ShortId::of(tx.id()), index(slot)))
}

/// Part of a batch's data blob.
#[derive(Clone, Copy)]
pub struct Span {
    start: u32,
    end: u32,
}

codec_of_fields!(Span { start, end });

/// A batch without its transactions.
pub struct BatchMetadata {
    pub header: Header,
    pub checkpoint: Bytes,
    pub voids: Vec<u32>,
    /// The transactions are these, one after another.
    pub spans: Vec<Span>,
    /// One for each slot, so that a restart need not read and hash the transactions.
    pub ids: Vec<ShortId>,
    /// A batch of version 2 has none.
    pub parts: Trailing<Vec<Part>>,
}

codec_of_fields!(BatchMetadata { header, checkpoint, voids, spans, ids, parts });

/// A last field that takes no bytes if it is absent, so that what was written before it is still read.
#[derive(Default)]
pub struct Trailing<T>(pub Option<T>);

impl<T: Codec> Codec for Trailing<T> {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|value| value.write(out));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        (!input.is_empty()).then(|| T::read(input)).transpose().map(Self)
    }
}

impl BatchMetadata {
    /// `None` unless `ranges` lie within `data`, and are as long as the batch's transactions.
    pub fn new(batch: &UncertifiedBatch, ranges: &[Range<usize>], data: Extent) -> Option<Self> {
        let within =
            |range: &Range<usize>| range.start <= range.end && range.end <= data.len as usize;
        let fits = ranges.iter().all(within)
            && ranges.iter().map(Range::len).sum::<usize>() == batch.entries.bytes();
        let span = |range: &Range<usize>| Span {
            start: codec::length(range.start),
            end: codec::length(range.end),
        };
        fits.then(|| Self {
            header: batch.header.clone(),
            checkpoint: batch.checkpoint.clone(),
            voids: batch.entries.voids().to_vec(),
            spans: ranges.iter().map(span).collect(),
            ids: batch.entries.slots().map(|tx| ShortId::of(tx.id())).collect(),
            parts: Trailing(batch.entries.parts().map(<[_]>::to_vec)),
        })
    }

    /// Appends the transactions, given the data blob. `None` if it is too short.
    pub fn write_transactions(&self, data: &[u8], out: &mut Vec<u8>) -> Option<()> {
        out.reserve(data.len());
        for span in &self.spans {
            out.extend_from_slice(data.get(span.start as usize..span.end as usize)?);
        }
        Some(())
    }

    /// As [`live_ids`].
    pub fn live_ids(&self) -> impl Iterator<Item = (ShortId, u64)> {
        let live =
            (0u32..).zip(&self.ids).filter(|(slot, _)| self.voids.binary_search(slot).is_err());
        live.map(|(slot, id)| (*id, self.header.first_index.saturating_add(slot.into())))
    }
}
