//! Which ids are in runs.

use larkspur_proof::{Height, codec_of_fields};

use super::{live::BUCKET_MS, run::Run};
use crate::record::BatchLine;

/// An id is in a run (or forgotten) exactly if both its expiry and its index are below the
/// frontier (W7). A forced id that is claimed long after its expiry has a higher index, so it stays
/// in memory until the next run.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Frontier {
    /// The start of a bucket.
    pub before_ms: u64,
    pub end_index: u64,
    /// The batch that ends at `end_index`.
    pub height: Height,
}

codec_of_fields!(Frontier { before_ms, end_index, height });

impl Frontier {
    /// As far as it can move once `batch` is safe on disk.
    pub fn advanced_to(self, batch: &BatchLine) -> Self {
        Self {
            before_ms: self.before_ms.max(batch.log_time_ms - batch.log_time_ms % BUCKET_MS),
            end_index: self.end_index.max(batch.end_index()),
            height: self.height.max(batch.height),
        }
    }

    /// Whether it covers every id that expires by `last_expiry_ms` and is before `end_index`.
    pub fn covers(self, last_expiry_ms: u64, end_index: u64) -> bool {
        last_expiry_ms < self.before_ms && end_index <= self.end_index
    }

    pub(super) fn end_bucket(self) -> u64 {
        self.before_ms / BUCKET_MS
    }
}

#[derive(Clone, Default)]
pub struct Closed {
    pub frontier: Frontier,
    pub(super) next_run: u64,
    /// By rising number.
    pub(super) runs: Vec<Run>,
}

codec_of_fields!(Closed { frontier, next_run, runs });

impl Closed {
    pub fn lists(&self, number: u64) -> bool {
        self.runs.binary_search_by_key(&number, |run| run.number).is_ok()
    }

    /// Drops the runs whose ids all expire before `before_ms` and are in pruned batches, before
    /// `first_index`. Returns their numbers.
    pub fn forget(&mut self, before_ms: u64, first_index: u64) -> Vec<u64> {
        let done =
            |run: &mut Run| run.last_bucket < before_ms / BUCKET_MS && run.last_index < first_index;
        self.runs.extract_if(.., done).map(|run| run.number).collect()
    }
}
