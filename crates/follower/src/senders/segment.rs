//! The newest part of the index, in memory. A segment goes to disk as one record for each bucket of senders,
//! so an entry costs eight bytes and no write of its own.

use larkspur_proof::{Batch, PublicKey, codec::Codec};

pub const BUCKETS: usize = 1 << BUCKET_BITS;
const BUCKET_BITS: u32 = 10;
/// A segment is full with this many entries, or batches. A start reads those of the last one again.
const MAX_ENTRIES: u64 = 1 << 18;
const MAX_BATCHES: u32 = 4_096;

/// The secret key of a universal hash, so that nobody can aim at another sender's bucket.
#[derive(Clone, Copy)]
pub struct HashKey([u128; 5]);

/// What the index knows of a sender.
#[derive(Clone, Copy)]
pub struct SenderHash {
    pub bucket: u16,
    fingerprint: [u8; 4],
}

impl HashKey {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// Multiply-shift over the key's four words.
    pub fn hash(&self, sender: &PublicKey) -> SenderHash {
        let words = sender.0.as_chunks().0.iter().map(|&word| u128::from(u64::from_le_bytes(word)));
        let products = words.zip(self.0).map(|(word, factor)| word.wrapping_mul(factor));
        let top = (products.fold(self.0[4], u128::wrapping_add) >> 64) as u64;
        let fingerprint = ((top >> (32 - BUCKET_BITS)) as u32).to_be_bytes();
        SenderHash { bucket: (top >> (64 - BUCKET_BITS)) as u16, fingerprint }
    }
}

impl Codec for HashKey {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|factor| factor.write(out));
    }

    fn read(input: &mut bytes::Bytes) -> Result<Self, larkspur_proof::Error> {
        let mut factors = [0; 5];
        for factor in &mut factors {
            *factor = u128::read(input)?;
        }
        Ok(Self(factors))
    }
}

/// The live entries of consecutive batches.
pub struct Segment {
    pub first_index: u64,
    end_index: u64,
    batches: u32,
    /// For each entry, its sender's fingerprint, and how far its running index is past the first.
    pub buckets: Vec<Vec<u8>>,
}

impl Segment {
    pub fn starting_at(first_index: u64) -> Self {
        Self { first_index, end_index: first_index, batches: 0, buckets: vec![Vec::new(); BUCKETS] }
    }

    pub fn add(&mut self, batch: &Batch, key: &HashKey) {
        let skipped = (batch.header().first_index - self.first_index) as u32;
        for (entry, transaction) in batch.entries.live() {
            let SenderHash { bucket, fingerprint } = key.hash(&transaction.sender());
            let posting = [fingerprint, (skipped + entry).to_be_bytes()];
            self.buckets[usize::from(bucket)].extend_from_slice(posting.as_flattened());
        }
        (self.end_index, self.batches) = (batch.header().end_index(), self.batches + 1);
    }

    pub fn is_full(&self) -> bool {
        self.end_index - self.first_index >= MAX_ENTRIES || self.batches >= MAX_BATCHES
    }
}

/// The running indexes that may be `sender`'s, in its bucket of the segment that begins at `first_index`.
pub fn matches(bucket: &[u8], first_index: u64, sender: SenderHash) -> impl Iterator<Item = u64> {
    let postings = bucket.as_chunks::<4>().0.as_chunks::<2>().0.iter();
    let own = postings.filter(move |[fingerprint, _]| *fingerprint == sender.fingerprint);
    own.map(move |[_, offset]| first_index + u64::from(u32::from_be_bytes(*offset)))
}
