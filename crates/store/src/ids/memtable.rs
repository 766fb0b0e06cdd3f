//! The memtable, which holds the ids that are in no run: one small hash table for each shard and
//! each second of expiry.
//!
//! A hash table blocks its caller while it grows. Sharding keeps that short even if every id has
//! the same expiry, and lets look-ups run beside claims.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use hashbrown::{HashTable, hash_table::Entry};

use super::watermark::{BUCKET_MS, Watermark};
use crate::{error::NO_PANIC, record::ShortId};

const SHARD_BITS: u32 = 6;

/// Keys sort by shard first, so a run can be written one shard at a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    /// The id's hash times a secret odd number, which loses nothing and hides the high bits from
    /// senders. Two words, as a `u128` would pad each entry from 24 bytes to 32.
    pub scrambled: [u64; 2],
    /// The second in which the id expires.
    pub bucket: u64,
}

impl Key {
    fn shard(self) -> usize {
        (self.scrambled[0] >> (u64::BITS - SHARD_BITS)) as usize
    }
}

/// An id, and its running index.
#[derive(Clone, Copy)]
pub struct Slot {
    pub key: Key,
    pub index: u64,
}

pub struct Memtable {
    multiplier: u128,
    shards: Vec<Padded>,
}

/// A cache line to itself, so that threads in different shards do not slow each other.
#[derive(Default)]
#[repr(align(64))]
struct Padded(Mutex<Shard>);

impl Memtable {
    pub fn new(seed: u128) -> Self {
        let shards = (0..1 << SHARD_BITS).map(|_| Padded::default()).collect();
        Self { multiplier: seed | 1, shards }
    }

    pub fn key(&self, id: ShortId) -> Key {
        let product = id.hash.wrapping_mul(self.multiplier);
        Key {
            scrambled: [(product >> 64) as u64, product as u64],
            bucket: id.expiry_ms / BUCKET_MS,
        }
    }

    pub fn shard(&self, key: Key) -> MutexGuard<'_, Shard> {
        self.shards[key.shard()].0.lock().expect(NO_PANIC)
    }

    /// Inserts many ids.
    pub fn extend(&self, ids: impl Iterator<Item = (ShortId, u64)>) {
        for (mut shard, slots) in self.by_shard(ids) {
            for (_, Slot { key, index }) in slots {
                shard.insert(key, index);
            }
        }
    }

    /// Locks each shard in turn, with those of `ids` that belong in it. Going a shard at a time
    /// spares both the locks and the cache.
    pub fn by_shard(
        &self,
        ids: impl Iterator<Item = (ShortId, u64)>,
    ) -> impl Iterator<Item = (MutexGuard<'_, Shard>, Vec<(ShortId, Slot)>)> {
        let each = 2 * ids.size_hint().1.unwrap_or(0) / self.shards.len();
        let mut by_shard = Vec::from_iter(self.shards.iter().map(|_| Vec::with_capacity(each)));
        for (id, index) in ids {
            let key = self.key(id);
            by_shard[key.shard()].push((id, Slot { key, index }));
        }
        self.shards().zip(by_shard)
    }

    /// Locks each shard in turn, in the order of their keys.
    pub fn shards(&self) -> impl Iterator<Item = MutexGuard<'_, Shard>> {
        self.shards.iter().map(|shard| shard.0.lock().expect(NO_PANIC))
    }
}

/// From scrambled hash to running index.
type Table = HashTable<([u64; 2], u64)>;

#[derive(Default)]
pub struct Shard {
    buckets: BTreeMap<u64, Table>,
}

/// The bits below those that chose the shard.
fn table_hash([high, low]: [u64; 2]) -> u64 {
    high << SHARD_BITS | low >> (u64::BITS - SHARD_BITS)
}

impl Shard {
    pub fn get(&self, Key { scrambled, bucket }: Key) -> Option<u64> {
        let table = self.buckets.get(&bucket)?;
        table.find(table_hash(scrambled), |entry| entry.0 == scrambled).map(|entry| entry.1)
    }

    /// Says whether the key was new.
    pub fn insert(&mut self, Key { scrambled, bucket }: Key, index: u64) -> bool {
        // Under a steady load, the next second gets as many ids as the last, and its table need not grow.
        if let Some((&last, table)) = self.buckets.last_key_value()
            && last + 1 == bucket
        {
            self.buckets.insert(bucket, Table::with_capacity(table.len()));
        }
        let table = self.buckets.entry(bucket).or_default();
        let same = |entry: &([u64; 2], u64)| entry.0 == scrambled;
        let Entry::Vacant(vacant) =
            table.entry(table_hash(scrambled), same, |entry| table_hash(entry.0))
        else {
            return false;
        };
        vacant.insert((scrambled, index));
        true
    }

    pub fn remove(&mut self, Key { scrambled, bucket }: Key) {
        let Some(table) = self.buckets.get_mut(&bucket) else { return };
        if let Ok(entry) = table.find_entry(table_hash(scrambled), |entry| entry.0 == scrambled) {
            entry.remove();
        }
        if table.is_empty() {
            self.buckets.remove(&bucket);
        }
    }

    /// How many ids expire before the watermark, whatever their index.
    pub fn expired(&self, watermark: Watermark) -> usize {
        self.buckets.range(..watermark.end_bucket()).map(|(_, table)| table.len()).sum()
    }

    pub fn covered(&self, watermark: Watermark) -> Vec<Slot> {
        let slots = self.buckets.range(..watermark.end_bucket()).flat_map(|(&bucket, table)| {
            table
                .iter()
                .map(move |&(scrambled, index)| Slot { key: Key { scrambled, bucket }, index })
        });
        slots.filter(|slot| slot.index < watermark.end_index).collect()
    }

    /// Removes exactly what [`Shard::covered`] returns.
    pub fn evict(&mut self, watermark: Watermark) {
        self.buckets.retain(|&bucket, table| {
            if bucket < watermark.end_bucket() {
                table.retain(|entry| entry.1 >= watermark.end_index);
            }
            !table.is_empty()
        });
    }
}
