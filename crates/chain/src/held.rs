//! A batch as one member has it.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{Batch, CertifiedHeader, Entries, Header, Transaction, TxId, merkle::Tree};

use crate::{PartialBatch, PartialEntries, Record, Source, UncertifiedBatch};

/// A certified batch, whole or with bare parts (S8). Either kind has all that it takes to extend a log,
/// and to prove a position. Clones share their data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeldBatch {
    /// It has every transaction.
    Whole(Batch),
    /// It may have only the ids of some.
    Partial(PartialBatch),
}

impl From<Batch> for HeldBatch {
    fn from(batch: Batch) -> Self {
        Self::Whole(batch)
    }
}

/// A batch with no bare part becomes [`Self::Whole`].
impl From<PartialBatch> for HeldBatch {
    fn from(batch: PartialBatch) -> Self {
        batch.to_batch().map_or(Self::Partial(batch), Self::Whole)
    }
}

impl HeldBatch {
    /// The batch, if it is whole.
    pub fn whole(&self) -> Option<&Batch> {
        if let Self::Whole(batch) = self { Some(batch) } else { None }
    }

    /// The batch without its certificate.
    pub fn uncertified(&self) -> UncertifiedBatch<HeldEntries> {
        match self {
            Self::Whole(batch) => UncertifiedBatch::of(batch).into(),
            Self::Partial(batch) => batch.uncertified().into(),
        }
    }

    /// The header and its final certificate.
    pub fn certified(&self) -> &Arc<CertifiedHeader> {
        match self {
            Self::Whole(batch) => &batch.certified,
            Self::Partial(batch) => batch.certified(),
        }
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.certified().header
    }

    /// See [`Batch::checkpoint`].
    pub fn checkpoint(&self) -> &Bytes {
        match self {
            Self::Whole(batch) => &batch.checkpoint,
            Self::Partial(batch) => batch.checkpoint(),
        }
    }

    /// The Merkle tree of its slots.
    pub fn tree(&self) -> &Tree {
        match self {
            Self::Whole(batch) => batch.entries.tree(),
            Self::Partial(batch) => batch.entries().tree(),
        }
    }

    /// The id in slot `entry`, if it has so many.
    pub fn id(&self, entry: u32) -> Option<&TxId> {
        match self {
            Self::Whole(batch) => batch.entries.slot(entry).map(Transaction::id),
            Self::Partial(batch) => batch.entries().ids().get(entry as usize),
        }
    }

    /// The ids of the slots that are not void, each with its number.
    pub fn live_ids(&self) -> impl Iterator<Item = (u32, &TxId)> {
        match self {
            Self::Whole(batch) => live_ids(Some(&batch.entries), None),
            Self::Partial(batch) => live_ids(None, Some(&batch.slots)),
        }
    }

    /// The latest expiry of any transaction, or 0 if there is none.
    pub fn last_expiry_ms(&self) -> u64 {
        match self {
            Self::Whole(batch) => batch.entries.last_expiry_ms(),
            Self::Partial(batch) => batch.entries().last_expiry_ms(),
        }
    }

    /// The size of the data that is here.
    pub fn data_bytes(&self) -> usize {
        match self {
            Self::Whole(batch) => batch.data_bytes(),
            Self::Partial(batch) => batch.data_bytes(),
        }
    }
}

/// The slots of a batch that may have no certificate yet, whole or with bare parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeldEntries {
    /// It has every transaction.
    Whole(Arc<Entries>),
    /// It has only the ids of some.
    Partial(Arc<PartialEntries>),
}

impl HeldEntries {
    /// The slots, if they are whole.
    pub fn whole(&self) -> Option<&Arc<Entries>> {
        if let Self::Whole(entries) = self { Some(entries) } else { None }
    }

    /// The ids of the slots that are not void, each with its number.
    pub fn live_ids(&self) -> impl Iterator<Item = (u32, &TxId)> {
        match self {
            Self::Whole(entries) => live_ids(Some(entries), None),
            Self::Partial(entries) => live_ids(None, Some(entries)),
        }
    }

    /// The latest expiry of any transaction, or 0 if there is none.
    pub fn last_expiry_ms(&self) -> u64 {
        match self {
            Self::Whole(entries) => entries.last_expiry_ms(),
            Self::Partial(entries) => entries.bare().last_expiry_ms(),
        }
    }
}

fn live_ids<'a>(
    whole: Option<&'a Entries>,
    partial: Option<&'a PartialEntries>,
) -> impl Iterator<Item = (u32, &'a TxId)> {
    let whole = whole.into_iter().flat_map(Entries::live).map(|(entry, tx)| (entry, tx.id()));
    whole.chain(partial.into_iter().flat_map(|it| it.bare().live()))
}

impl From<UncertifiedBatch> for UncertifiedBatch<HeldEntries> {
    fn from(batch: UncertifiedBatch) -> Self {
        batch.with(HeldEntries::Whole(batch.entries.clone()))
    }
}

impl From<UncertifiedBatch<PartialEntries>> for UncertifiedBatch<HeldEntries> {
    fn from(batch: UncertifiedBatch<PartialEntries>) -> Self {
        batch.with(HeldEntries::Partial(batch.entries.clone()))
    }
}

impl UncertifiedBatch<HeldEntries> {
    /// The batch, if it is whole.
    pub fn whole(&self) -> Option<UncertifiedBatch> {
        self.entries.whole().map(|entries| self.with(entries.clone()))
    }

    /// The batch with its certificate, which must be for its header.
    pub fn certify(self, certified: Arc<CertifiedHeader>) -> HeldBatch {
        let checkpoint = self.checkpoint;
        match Arc::unwrap_or_clone(self.entries) {
            HeldEntries::Whole(entries) => Batch { certified, checkpoint, entries }.into(),
            HeldEntries::Partial(slots) => {
                PartialBatch { certified, checkpoint, slots: Arc::unwrap_or_clone(slots) }.into()
            }
        }
    }

    /// The record that adds it to the log.
    pub fn record(&self, source: Source) -> Record {
        match &*self.entries {
            HeldEntries::Whole(entries) => Record::Batch(self.with(entries.clone()), source),
            HeldEntries::Partial(it) => Record::PartialBatch(self.with(it.clone()), source),
        }
    }
}
