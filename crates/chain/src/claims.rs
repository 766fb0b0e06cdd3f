//! The ids to which one batch gives a position, for the batches that are derived before it is indexed.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable, hash_table::Entry};
use larkspur_proof::{TxId, codec};

use crate::IdKey;

/// A set of slots, searched by the [`IdKey`] of their ids. It holds only the slots' numbers, which keeps
/// it in the cache, so each call takes the batch's ids. It is never iterated, so its random order is unseen.
#[derive(Default)]
pub(crate) struct Claims {
    hasher: DefaultHashBuilder,
    slots: HashTable<u32>,
}

impl Claims {
    pub fn with_capacity(slots: usize) -> Self {
        Self { slots: HashTable::with_capacity(slots), ..Self::default() }
    }

    /// The id of the slot that has this key.
    #[inline]
    pub fn get<'a>(&self, ids: &'a [TxId], key: IdKey) -> Option<&'a TxId> {
        let has_key = |slot: &u32| IdKey::of(&ids[*slot as usize]) == key;
        self.slots.find(self.hasher.hash_one(key), has_key).map(|slot| &ids[*slot as usize])
    }

    /// Gives `key` the slot after those of `ids`, and says so, unless it has one.
    #[inline]
    pub fn insert_next(&mut self, ids: &[TxId], key: IdKey) -> bool {
        let Self { hasher, slots } = self;
        let key_of = |slot: &u32| IdKey::of(&ids[*slot as usize]);
        let rehash = |slot: &u32| hasher.hash_one(key_of(slot));
        match slots.entry(hasher.hash_one(key), |slot| key_of(slot) == key, rehash) {
            Entry::Occupied(_) => false,
            Entry::Vacant(vacant) => {
                vacant.insert(codec::length(ids.len()));
                true
            }
        }
    }

    /// Frees the room that was not needed.
    pub fn shrink_to_fit(&mut self, ids: &[TxId]) {
        self.slots.shrink_to_fit(|slot| self.hasher.hash_one(IdKey::of(&ids[*slot as usize])));
    }

    #[cfg(test)]
    pub fn capacity(&self) -> usize {
        self.slots.capacity()
    }
}
