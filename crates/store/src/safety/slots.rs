//! The layout of a safety file.
//!
//! Each write has a sequence number, and goes to both files, to the slot that the write before did
//! not use. Every sector of a file carries a label and a checksum of its own. A write that a power
//! loss interrupted therefore leaves intact sectors, some old and some new, whereas damage leaves
//! sectors that fail their checksum.

use std::ops::Range;

use bytes::Bytes;
use larkspur_proof::{
    Digest, MemberId,
    codec::{self, Codec},
    codec_of_fields,
};

use crate::{
    block_file::{BLOCK_BYTES, SECTOR_BYTES, aligned},
    checksum::{CHECKSUM_BYTES, seal, unseal},
    identity::StoreId,
};

/// The sizes of the slots and files follow from this. A write costs only what its state needs.
pub const MAX_STATE_BYTES: usize = 16 << 10;
/// More than the rest of [`Contents`] takes, with its length and checksum.
const OTHER_FIELDS_BYTES: usize = 128;
const LABEL_BYTES: usize = 32;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - LABEL_BYTES - CHECKSUM_BYTES;
/// Every write covers whole blocks, so at least this many sectors at the start of its slot.
pub const ALWAYS_WRITTEN: usize = BLOCK_BYTES / SECTOR_BYTES;
const SLOT_SECTORS: usize = sectors_for(MAX_STATE_BYTES + OTHER_FIELDS_BYTES);
const SLOT_BYTES: usize = SLOT_SECTORS * SECTOR_BYTES;
pub const FILE_BYTES: usize = 2 * SLOT_BYTES;

const fn sectors_for(payload_bytes: usize) -> usize {
    payload_bytes.div_ceil(PAYLOAD_BYTES).next_multiple_of(ALWAYS_WRITTEN)
}

/// A place in the log's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition {
    pub file: u64,
    pub offset: u64,
}

codec_of_fields!(LogPosition { file, offset });

/// What one write puts in a slot.
#[derive(Clone)]
pub struct Contents {
    pub committee: Digest,
    pub owner: Option<MemberId>,
    /// The log had been synced up to here when this write began. A shorter log is damaged (W3).
    pub log_end: LogPosition,
    /// `None` if the member cannot know what it has signed.
    pub state: Option<Bytes>,
}

codec_of_fields!(Contents { committee, owner, log_end, state });

/// Says which write a sector is part of, and where it belongs.
#[derive(Clone, Copy)]
pub struct Label {
    pub sequence: u64,
    pub store: StoreId,
    /// The sector's number within its slot.
    index: u32,
    /// How many sectors the write covers.
    pub sectors: u32,
}

codec_of_fields!(Label { sequence, store, index, sectors });

/// One write, ready for either file.
#[derive(Clone)]
pub struct SlotWrite {
    /// That of its first sector.
    label: Label,
    pub blocks: Bytes,
}

impl SlotWrite {
    pub fn new(store: StoreId, sequence: u64, contents: &Contents) -> Self {
        let mut payload = Bytes::from(seal(contents.to_bytes())).to_bytes();
        let sectors = sectors_for(payload.len());
        payload.resize(sectors * PAYLOAD_BYTES, 0);
        let label = Label { sequence, store, index: 0, sectors: codec::length(sectors) };
        let parts = payload.chunks(PAYLOAD_BYTES).enumerate();
        let sectors: Vec<_> = parts.map(|(index, part)| sector(label, index, part)).collect();
        Self { label, blocks: aligned(&sectors.concat()) }
    }

    pub fn sequence(&self) -> u64 {
        self.label.sequence
    }

    pub fn offset(&self) -> u64 {
        self.sequence() % 2 * SLOT_BYTES as u64
    }

    /// A whole file that holds only this write. All its other sectors are labelled too, so that
    /// they can show how far a later and longer write got.
    pub fn as_file(&self) -> Vec<u8> {
        let blank = |label, indexes: Range<usize>| {
            indexes.map(|index| sector(label, index, &[0; PAYLOAD_BYTES])).collect::<Vec<_>>()
        };
        let before = Label { sequence: self.sequence().wrapping_sub(1), ..self.label };
        let rest = blank(self.label, self.label.sectors as usize..SLOT_SECTORS);
        let slots = [self.blocks.to_vec(), rest.concat(), blank(before, 0..SLOT_SECTORS).concat()];
        let mut file = slots.concat();
        file.rotate_right(self.offset() as usize);
        file
    }
}

fn sector(label: Label, index: usize, payload: &[u8]) -> Vec<u8> {
    let mut sector = Vec::with_capacity(SECTOR_BYTES);
    Label { index: codec::length(index), ..label }.write(&mut sector);
    sector.extend_from_slice(payload);
    seal(sector)
}

#[derive(Clone)]
pub struct Sector {
    pub label: Label,
    pub payload: Bytes,
}

/// One slot of one file. A sector that is damaged or in the wrong place is `None`.
pub type Slot = Vec<Option<Sector>>;

pub fn read_slots(file: &Bytes) -> [Slot; 2] {
    let sector = |slot: usize, index: usize| {
        let at = slot * SLOT_BYTES + index * SECTOR_BYTES;
        let mut payload = file.slice_ref(unseal(file.get(at..at + SECTOR_BYTES)?)?);
        let label = Label::read(&mut payload).ok()?;
        let belongs_here = label.sequence % 2 == slot as u64 && label.index as usize == index;
        belongs_here.then_some(Sector { label, payload })
    };
    [0, 1].map(|slot| (0..SLOT_SECTORS).map(|index| sector(slot, index)).collect())
}

/// The number and the encoded [`Contents`] of the write that `slot` begins with, if each sector
/// that it needs is intact there or in `other`.
pub fn assemble(slot: &Slot, other: &Slot) -> Option<(u64, Bytes)> {
    let sequence = slot[0].as_ref()?.label.sequence;
    let payloads = slot.iter().zip(other).map_while(|(a, b)| {
        let sector = a.iter().chain(b).find(|sector| sector.label.sequence == sequence)?;
        Some(&sector.payload[..])
    });
    let sealed = Bytes::read(&mut payloads.collect::<Vec<_>>().concat().into()).ok()?;
    Some((sequence, sealed.slice_ref(unseal(&sealed)?)))
}
