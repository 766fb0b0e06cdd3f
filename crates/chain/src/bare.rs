//! A batch's slots by their ids alone. That is all that the duplicate check and a client's proof need.

use std::sync::Arc;

use larkspur_proof::{
    BarePart, Entries, Part, SharedSlots, Transaction, TxId, codec,
    merkle::{self, Tree},
};

use crate::hashing::hash_all;

/// [`Entries`] without the transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BareEntries {
    ids: Vec<TxId>,
    voids: Vec<u32>,
    parts: Option<Vec<BarePart>>,
    tree: Arc<Tree>,
}

impl BareEntries {
    /// Builds the tree over `ids`. `voids` is in rising order. A batch of version 2 has no `parts`.
    pub(crate) fn new(ids: Vec<TxId>, voids: Vec<u32>, parts: Option<Vec<BarePart>>) -> Self {
        let mut leaves = hash_all(&Vec::from_iter(ids.iter().map(merkle::entry_message)));
        for &entry in &voids {
            leaves[entry as usize] = merkle::void_leaf(&ids[entry as usize]);
        }
        Self::with_tree(ids, voids, parts, Tree::hashed_by(leaves, hash_all))
    }

    /// The same for a caller that has the tree.
    pub(crate) fn with_tree(
        ids: Vec<TxId>,
        voids: Vec<u32>,
        parts: Option<Vec<BarePart>>,
        tree: impl Into<Arc<Tree>>,
    ) -> Self {
        Self { ids, voids, parts, tree: tree.into() }
    }

    /// Those of a whole batch.
    pub fn of(entries: &Entries) -> Self {
        let mut ids = Vec::with_capacity(entries.count() as usize);
        ids.extend(entries.slots().map(Transaction::id));
        let parts = entries.bare_parts().map(<[_]>::to_vec);
        Self::with_tree(ids, entries.voids().to_vec(), parts, entries.shared_tree())
    }

    /// The same entries with their transactions. It hashes nothing, so the caller has checked those.
    pub(crate) fn with_payloads(&self, slots: Vec<SharedSlots>, fronts: Vec<Part>) -> Entries {
        let entries = Entries::assemble(slots, self.voids.clone(), self.tree.clone());
        match &self.parts {
            Some(parts) => entries.with_hashed_parts(fronts, parts.clone()),
            None => entries,
        }
    }

    /// One id for each slot, void or not.
    pub fn ids(&self) -> &[TxId] {
        &self.ids
    }

    /// How many slots there are.
    pub fn count(&self) -> u32 {
        codec::length(self.ids.len())
    }

    /// The void slots, in rising order.
    pub fn voids(&self) -> &[u32] {
        &self.voids
    }

    /// The slots that are not void, each with its number.
    pub fn live(&self) -> impl Iterator<Item = (u32, &TxId)> {
        (0..self.count()).zip(&self.ids).filter(|(it, _)| self.voids.binary_search(it).is_err())
    }

    /// The bundles that the slots came from, in a batch of version 3.
    pub fn parts(&self) -> Option<&[BarePart]> {
        self.parts.as_deref()
    }

    /// The Merkle tree.
    pub fn tree(&self) -> &Arc<Tree> {
        &self.tree
    }

    /// The latest expiry of any transaction, or 0 if there is none.
    pub fn last_expiry_ms(&self) -> u64 {
        self.ids.iter().map(TxId::expiry_ms).max().unwrap_or(0)
    }
}
