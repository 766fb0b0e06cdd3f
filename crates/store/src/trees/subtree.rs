//! Up to 64 consecutive entries of a batch, with all that it takes to prove them.

use std::{ops::Range, sync::Arc};

use larkspur_chain::HeldBatch;
use larkspur_proof::{
    Batch, CertifiedHeader, Digest, Position, Preconfirmation, Transaction, codec_of_fields,
    merkle::{self, Path, Tree},
};

use super::location::{Blob, Location, Locations};
use crate::log::Log;

/// A subtree is a read of under 4 KiB, and takes about 53 bytes for each entry.
const LEVELS: usize = 6;
pub(super) const LEAVES: usize = 1 << LEVELS;

/// One slot of a certified batch, with its proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvedEntry {
    /// The batch's header and certificate.
    pub certified: Arc<CertifiedHeader>,
    /// The slot's number in the batch.
    pub entry: u32,
    /// Its path to the header's `entries_root`.
    pub path: Path,
    /// What is in the slot. It does not keep its batch in memory.
    pub transaction: Transaction,
    /// Whether that transaction has an earlier position.
    pub is_void: bool,
}

impl ProvedEntry {
    /// Slot `entry` of `batch`, if it has so many.
    pub fn of(batch: &Batch, entry: u32) -> Option<Self> {
        Some(Self {
            transaction: batch.entries.slot(entry)?.detached(),
            certified: batch.certified.clone(),
            entry,
            path: batch.entries.tree().path(entry as usize),
            is_void: batch.entries.is_void(entry),
        })
    }

    /// The slot with this running index, if `batch` has it.
    pub fn with_index(batch: &Batch, index: u64) -> Option<Self> {
        Self::of(batch, index.checked_sub(batch.header().first_index)?.try_into().ok()?)
    }

    /// The slot's position.
    pub fn position(&self) -> Position {
        self.certified.header.first.plus(self.entry)
    }

    /// The pre-confirmation, with its transaction. `None` if the slot is void.
    pub fn into_preconfirmation(self) -> Option<Preconfirmation> {
        let Self { certified, entry, path, transaction, is_void } = self;
        let (certified, id) = (certified.into(), *transaction.id());
        (!is_void).then(|| Preconfirmation {
            certified,
            id,
            entry,
            path,
            transaction: Some(transaction),
        })
    }
}

/// Some consecutive entries of a certified batch, with all that it takes to prove them.
pub struct Subtree {
    /// The batch's header and certificate.
    pub certified: Arc<CertifiedHeader>,
    first_index: u64,
    below: Tree,
    above: Path,
    pub(super) blob: Blob,
    locations: Vec<Location>,
}

impl Subtree {
    /// The subtree of `batch` that has the entry with this running index.
    pub fn of(batch: &HeldBatch, index: u64) -> Self {
        let nth = (index - batch.header().first_index) as usize / LEAVES;
        let first_index = batch.header().first_index + (nth * LEAVES) as u64;
        let stored = StoredSubtree::of(batch, &Locations::default(), nth);
        stored.into_subtree(batch.certified().clone(), first_index)
    }

    /// The running indexes of its entries.
    pub fn indexes(&self) -> Range<u64> {
        self.first_index..self.first_index + self.below.leaves().len() as u64
    }

    /// The path of one of them in the batch's tree, by its slot in the batch.
    pub fn path(&self, entry: u32) -> Path {
        let mut path = self.below.path(entry as usize % LEAVES);
        path.0.extend(&self.above.0);
        path
    }

    /// One of them with its transaction. `None` if neither directory has that intact.
    pub(super) fn entry(&self, log: &Log, index: u64) -> Option<ProvedEntry> {
        let (header, at) = (&self.certified.header, (index - self.first_index) as usize);
        let (location, leaf) = (self.locations.get(at)?, self.below.leaves()[at]);
        log.directory.both().find_map(|directory| {
            let transaction = self.blob.read(directory, header.height, location)?;
            let is_void = merkle::entry_leaf(transaction.id()) != leaf;
            if is_void && merkle::void_leaf(transaction.id()) != leaf {
                return None;
            }
            let (certified, entry) = (self.certified.clone(), (index - header.first_index) as u32);
            Some(ProvedEntry { certified, entry, path: self.path(entry), transaction, is_void })
        })
    }
}

/// A [`Subtree`] as it is on disk, after its first running index and its certified header.
pub(super) struct StoredSubtree {
    above: Path,
    leaves: Vec<Digest>,
    blob: Blob,
    locations: Vec<Location>,
}

codec_of_fields!(StoredSubtree { above, leaves, blob, locations });

impl StoredSubtree {
    pub(super) fn of(batch: &HeldBatch, locations: &Locations, nth: usize) -> Self {
        let (tree, skipped) = (batch.tree(), nth * LEAVES);
        Self {
            above: tree.path_from(LEVELS, nth),
            leaves: tree.leaves().iter().skip(skipped).take(LEAVES).copied().collect(),
            blob: locations.blob,
            locations: locations.each.iter().skip(skipped).take(LEAVES).copied().collect(),
        }
    }

    pub(super) fn into_subtree(self, certified: Arc<CertifiedHeader>, first_index: u64) -> Subtree {
        let Self { above, leaves, blob, locations } = self;
        Subtree { certified, first_index, below: Tree::new(leaves), above, blob, locations }
    }
}
