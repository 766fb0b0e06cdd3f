//! The index on disk, in fjall, a log-structured merge tree. Nothing is synced, as the log can replace it.
//!
//! Keys begin with an *era* of 16 million entries. So compaction leaves old eras alone, and a sender's
//! records in one era are one range.
//!
//! Damage can make fjall lose records silently. So each record of a bucket says where the one before it
//! ends, and the [`Progress`] where the last does, and a search that finds a gap fails.

use std::path::Path;

use bytes::Bytes;
use fjall::{
    Database, Keyspace, KeyspaceCreateOptions,
    config::{CompressionPolicy, FilterPolicy},
};
use larkspur_proof::{Header, Height, codec::Codec, codec_of_fields};

use super::{
    segment::{HashKey, Segment},
    vouchers::Window,
};

const ERA_BITS: u32 = 24;
/// In the place of a bucket, for the [`Window`]s.
const WINDOWS: u16 = u16::MAX;
/// After every era. Its last byte is the version of this layout.
const PROGRESS: [u8; 9] = [255, 255, 255, 255, 255, 255, 255, 255, 1];
const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The least that fjall allows.
const JOURNAL_BYTES: u64 = 64 << 20;
const OPEN_FILES: usize = 32;

/// Why the index cannot be used. It is then built again.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error(transparent)]
    Database(#[from] fjall::Error),
    #[error("a record cannot be decoded: {0}")]
    Record(#[from] larkspur_proof::Error),
    #[error("a record is missing")]
    Gap,
    #[error("it is not of this log")]
    OtherLog,
    #[error("the process has twice ended while it opened it")]
    Fatal,
}

/// How far the tables reach. It is written with each segment, atomically.
#[derive(Clone)]
pub struct Progress {
    pub key: HashKey,
    /// The lowest height from which no batch is left out.
    pub first: Height,
    /// The header of the last batch.
    pub last: Header,
    /// For each bucket, the `end_index` of its last record, or 0.
    pub bucket_ends: Vec<u64>,
    pub window: Option<Window>,
}

codec_of_fields!(Progress { key, first, last, bucket_ends, window });

/// One bucket of one segment.
pub struct Record {
    /// The `end_index` of this bucket's record before, or 0.
    pub earlier_end: u64,
    pub first_index: u64,
    pub end_index: u64,
    pub last_height: Height,
    pub postings: Bytes,
}

codec_of_fields!(Record { earlier_end, first_index, end_index, last_height, postings });

pub struct Tables {
    database: Database,
    records: Keyspace,
}

fn key(era: u64, bucket: u16, number: u64) -> Vec<u8> {
    [&era.to_be_bytes()[..], &bucket.to_be_bytes(), &number.to_be_bytes()].concat()
}

/// A window is filed under the header that vouches for it.
fn window_key(voucher: &Header) -> Vec<u8> {
    key(voucher.first_index >> ERA_BITS, WINDOWS, voucher.height.0)
}

impl Tables {
    pub fn open(dir: &Path) -> Result<Self, IndexError> {
        let database = Database::builder(dir)
            .worker_threads(1)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(OPEN_FILES))
            .open()?;
        // Hashes do not compress, and filters do not help a search by range.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .data_block_compression_policy(CompressionPolicy::disabled())
                .filter_policy(FilterPolicy::disabled())
        };
        Ok(Self { records: database.keyspace("records", options)?, database })
    }

    pub fn progress(&self) -> Result<Option<Progress>, IndexError> {
        self.get(&PROGRESS)
    }

    pub fn window(&self, voucher: &Header) -> Result<Option<Window>, IndexError> {
        self.get(&window_key(voucher))
    }

    fn get<T: Codec>(&self, key: &[u8]) -> Result<Option<T>, IndexError> {
        Ok(self.records.get(key)?.map(|it| T::from_bytes(Bytes::from_owner(it))).transpose()?)
    }

    pub fn add_window(&self, voucher: &Header, window: &Window) -> Result<(), IndexError> {
        Ok(self.records.insert(window_key(voucher), window.to_bytes())?)
    }

    /// Adds the segment that ends with `progress.last`, and brings `progress` up to date with it.
    pub fn add(&self, segment: &Segment, progress: &mut Progress) -> Result<(), IndexError> {
        let (end_index, mut batch) = (progress.last.end_index(), self.database.batch());
        for (bucket, postings) in (0..).zip(&segment.buckets).filter(|(_, it)| !it.is_empty()) {
            let record = Record {
                earlier_end: std::mem::replace(
                    &mut progress.bucket_ends[usize::from(bucket)],
                    end_index,
                ),
                first_index: segment.first_index,
                end_index,
                last_height: progress.last.height,
                postings: Bytes::copy_from_slice(postings),
            };
            batch.insert(
                &self.records,
                key(end_index >> ERA_BITS, bucket, end_index),
                record.to_bytes(),
            );
        }
        batch.insert(&self.records, PROGRESS, progress.to_bytes());
        Ok(batch.commit()?)
    }

    /// The records of `bucket` that end after the running index `from`, up to the one that ends at `last_end`.
    pub fn records(
        &self,
        bucket: u16,
        from: u64,
        last_end: u64,
    ) -> impl Iterator<Item = Result<Record, IndexError>> {
        let in_era =
            move |era| self.records.range(key(era, bucket, from + 1)..key(era, bucket + 1, 0));
        let (mut found, mut reached) =
            ((from >> ERA_BITS..=last_end >> ERA_BITS).flat_map(in_era), from);
        std::iter::from_fn(move || {
            (reached < last_end).then(|| {
                let value = found.next().ok_or(IndexError::Gap)?.value()?;
                let record = Record::from_bytes(Bytes::from_owner(value))?;
                // Records overlap if the progress was lost, and their batches were added again.
                let follows =
                    record.earlier_end == reached || reached == from && record.earlier_end < from;
                reached = record.end_index;
                follows.then_some(record).ok_or(IndexError::Gap)
            })
        })
    }

    /// Deletes the eras that end before the running index `first_kept`. Those that end before `done`
    /// went in an earlier call.
    pub fn prune(&self, done: u64, first_kept: u64) -> Result<(), IndexError> {
        for era in done >> ERA_BITS..first_kept >> ERA_BITS {
            self.records
                .prefix(era.to_be_bytes())
                .try_for_each(|it| self.records.remove(it.key()?))?;
        }
        Ok(())
    }
}
