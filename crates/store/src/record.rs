//! Records as they are on disk: their bulk in blobs, and a reference to those in the frame's table.

use bytes::Bytes;
use larkspur_chain::WholePart;
use larkspur_proof::{
    Digest, Entries, Error, Header, Height, Position, TxId, codec::Codec, codec_of_fields,
};

use crate::frame::Extent;

/// One record in a frame's table. Each can be understood without those before it.
#[derive(Clone, Copy)]
pub enum RecordRef {
    Body(BodyRef),
    Batch(BatchRef),
    Certified(CertifiedRef),
    Later(LaterRef),
}

impl Codec for RecordRef {
    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Body(body) => tagged(1, body, out),
            Self::Batch(batch) => tagged(2, batch, out),
            Self::Certified(certified) => tagged(3, certified, out),
            Self::Later(later) => tagged(4, later, out),
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        match u8::read(input)? {
            1 => Codec::read(input).map(Self::Body),
            2 => Codec::read(input).map(Self::Batch),
            3 => Codec::read(input).map(Self::Certified),
            4 => Codec::read(input).map(Self::Later),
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
    /// Whether the batch was owed when it was written (W30).
    pub is_owed: bool,
}

/// The mark is the highest bit of the count, which no batch reaches. So every index of the batch has it,
/// and those of earlier versions keep their layout.
const OWED_BIT: u32 = 1 << 31;

impl Codec for BatchInfo {
    fn write(&self, out: &mut Vec<u8>) {
        self.height.write(out);
        self.log_time_ms.write(out);
        self.first.write(out);
        self.first_index.write(out);
        (self.count | if self.is_owed { OWED_BIT } else { 0 }).write(out);
        self.last_expiry_ms.write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let (height, log_time_ms) = (Codec::read(input)?, Codec::read(input)?);
        let (first, first_index) = (Codec::read(input)?, Codec::read(input)?);
        let (marked, last_expiry_ms) = (u32::read(input)?, Codec::read(input)?);
        let (count, is_owed) = (marked & !OWED_BIT, marked & OWED_BIT != 0);
        Ok(Self { height, log_time_ms, first, first_index, count, last_expiry_ms, is_owed })
    }
}

impl BatchInfo {
    pub fn new(header: &Header, last_expiry_ms: u64) -> Self {
        let Header { height, log_time_ms, first, first_index, count, .. } = *header;
        Self { height, log_time_ms, first, first_index, count, last_expiry_ms, is_owed: false }
    }

    pub fn end_index(&self) -> u64 {
        self.first_index.saturating_add(self.count.into())
    }
}

#[derive(Clone, Copy)]
pub struct BatchRef {
    pub info: BatchInfo,
    /// The blob that is a `BatchMetadata`.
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

/// Payloads that came after their batch (W27).
#[derive(Clone, Copy)]
pub struct LaterRef {
    pub height: Height,
    /// The blob that is a [`LaterParts`].
    pub bytes: Extent,
}

codec_of_fields!(LaterRef { height, bytes });

pub struct LaterParts {
    /// The digest of the header that they were checked against.
    pub header: Digest,
    pub parts: Vec<WholePart>,
}

codec_of_fields!(LaterParts { header, parts });

/// As much of an id as the duplicate check looks at: the expiry, and 128 bits of the hash.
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

    /// An id that the duplicate check takes for the true one. The rest of it is zeros.
    pub fn padded(self) -> TxId {
        let mut id = [0; _];
        id[..8].copy_from_slice(&self.expiry_ms.to_be_bytes());
        id[8..24].copy_from_slice(&self.hash.to_be_bytes());
        TxId(id)
    }
}

/// Each id that has its position in this batch, with its running index.
pub fn live_ids(header: &Header, entries: &Entries) -> impl Iterator<Item = (TxId, u64)> {
    let index = |slot: u32| header.first_index.saturating_add(slot.into());
    entries.live().map(move |(slot, tx)| (*tx.id(), index(slot)))
}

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
