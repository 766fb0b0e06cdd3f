//! A certified batch as one member has it.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{Batch, CertifiedHeader, Header, Transaction, TxId, merkle::Tree};

use crate::PartialBatch;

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
        let (whole, partial) = match self {
            Self::Whole(batch) => (Some(batch.entries.live()), None),
            Self::Partial(batch) => (None, Some(batch.entries().live())),
        };
        let whole = whole.into_iter().flatten().map(|(entry, tx)| (entry, tx.id()));
        whole.chain(partial.into_iter().flatten())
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
