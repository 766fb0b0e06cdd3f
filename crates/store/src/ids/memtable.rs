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
use larkspur_proof::TxId;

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

/// What is kept under an id's [`Key`].
#[derive(Clone, Copy)]
pub struct Value {
    pub index: u64,
    /// A keyed hash of all of the id, for signed order (S6). The key never leaves this process, so
    /// another id passes for this one with a chance of 2^-64. The id itself would double the table.
    fingerprint: u64,
}

pub struct Memtable {
    multiplier: u128,
    /// The key of [`Value::fingerprint`].
    coefficients: [u128; 4],
    shards: Vec<Padded>,
}

/// Ids, each with its key and an item of the caller's.
type Keyed<T> = Vec<(ShortId, Key, T)>;

/// A cache line to itself, so that threads in different shards do not slow each other.
#[derive(Default)]
#[repr(align(64))]
struct Padded(Mutex<Shard>);

impl Memtable {
    pub fn new(seed: u128) -> Self {
        let shards = (0..1 << SHARD_BITS).map(|_| Padded::default()).collect();
        Self { multiplier: seed | 1, coefficients: rand::random(), shards }
    }

    pub fn key(&self, id: ShortId) -> Key {
        let product = id.hash.wrapping_mul(self.multiplier);
        Key {
            scrambled: [(product >> 64) as u64, product as u64],
            bucket: id.expiry_ms / BUCKET_MS,
        }
    }

    /// What to insert for an id that has this running index.
    #[inline]
    pub fn entry(&self, id: &TxId, index: u64) -> (ShortId, Value) {
        // Multiply-shift hashing, which is strongly universal. The `Key` has words 1 and 2.
        let word = |nth: usize| u128::from(u64::from_ne_bytes(id.0.as_chunks().0[nth]));
        let terms = [1, word(0), word(3), word(4)].into_iter().zip(self.coefficients);
        let sum = terms.fold(0_u128, |sum, (word, it)| sum.wrapping_add(word.wrapping_mul(it)));
        (ShortId::of(id), Value { index, fingerprint: (sum >> 64) as u64 })
    }

    /// Whether it has this very id, and not only one that the duplicate check takes for it.
    pub fn has_whole(&self, id: &TxId) -> bool {
        let (id, Value { fingerprint, .. }) = self.entry(id, 0);
        let key = self.key(id);
        self.shard(key).value(key).is_some_and(|it| it.fingerprint == fingerprint)
    }

    pub fn shard(&self, key: Key) -> MutexGuard<'_, Shard> {
        self.shards[key.shard()].0.lock().expect(NO_PANIC)
    }

    /// Inserts many ids.
    pub fn extend(&self, ids: impl Iterator<Item = (TxId, u64)>) {
        for (mut shard, slots) in self.by_shard(ids.map(|(id, index)| self.entry(&id, index))) {
            for (_, key, value) in slots {
                shard.insert(key, value);
            }
        }
    }

    /// Locks each shard in turn, with those of `ids` that belong in it. Going a shard at a time
    /// spares both the locks and the cache.
    pub fn by_shard<T>(
        &self,
        ids: impl Iterator<Item = (ShortId, T)>,
    ) -> impl Iterator<Item = (MutexGuard<'_, Shard>, Keyed<T>)> {
        let each = 2 * ids.size_hint().1.unwrap_or(0) / self.shards.len();
        let mut by_shard = Vec::from_iter(self.shards.iter().map(|_| Vec::with_capacity(each)));
        for (id, item) in ids {
            let key = self.key(id);
            by_shard[key.shard()].push((id, key, item));
        }
        self.shards().zip(by_shard)
    }

    /// Locks each shard in turn, in the order of their keys.
    pub fn shards(&self) -> impl Iterator<Item = MutexGuard<'_, Shard>> {
        self.shards.iter().map(|shard| shard.0.lock().expect(NO_PANIC))
    }
}

/// By scrambled hash.
type Table = HashTable<([u64; 2], Value)>;

#[derive(Default)]
pub struct Shard {
    buckets: BTreeMap<u64, Table>,
}

/// The bits below those that chose the shard.
fn table_hash([high, low]: [u64; 2]) -> u64 {
    high << SHARD_BITS | low >> (u64::BITS - SHARD_BITS)
}

impl Shard {
    pub fn get(&self, key: Key) -> Option<u64> {
        self.value(key).map(|value| value.index)
    }

    fn value(&self, Key { scrambled, bucket }: Key) -> Option<Value> {
        let table = self.buckets.get(&bucket)?;
        table.find(table_hash(scrambled), |entry| entry.0 == scrambled).map(|entry| entry.1)
    }

    /// Says whether the key was new.
    pub fn insert(&mut self, Key { scrambled, bucket }: Key, value: Value) -> bool {
        // Under a steady load, the next second gets as many ids as the last, and its table need not grow.
        if let Some((&last, table)) = self.buckets.last_key_value()
            && last + 1 == bucket
        {
            self.buckets.insert(bucket, Table::with_capacity(table.len()));
        }
        let table = self.buckets.entry(bucket).or_default();
        let same = |entry: &([u64; 2], Value)| entry.0 == scrambled;
        let Entry::Vacant(vacant) =
            table.entry(table_hash(scrambled), same, |entry| table_hash(entry.0))
        else {
            return false;
        };
        vacant.insert((scrambled, value));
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
            table.iter().map(move |&(scrambled, Value { index, .. })| Slot {
                key: Key { scrambled, bucket },
                index,
            })
        });
        slots.filter(|slot| slot.index < watermark.end_index).collect()
    }

    /// Removes exactly what [`Shard::covered`] returns.
    pub fn evict(&mut self, watermark: Watermark) {
        self.buckets.retain(|&bucket, table| {
            if bucket < watermark.end_bucket() {
                table.retain(|entry| entry.1.index >= watermark.end_index);
            }
            !table.is_empty()
        });
    }
}
