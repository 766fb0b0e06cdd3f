//! The boundary between the ids that are in runs and those that are in the memtable.

use larkspur_proof::{Height, codec_of_fields};

use crate::record::BatchInfo;

/// Ids are grouped by the second in which they expire.
pub const BUCKET_MS: u64 = larkspur_chain::IdKey::EXPIRY_STEP_MS;

/// An id is in a run (or forgotten) exactly if both its expiry and its index are below the
/// watermark (W7). A forced id that is claimed long after its expiry has a higher index, so it
/// stays in the memtable until the next flush.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Watermark {
    /// The start of a bucket.
    pub before_ms: u64,
    pub end_index: u64,
    /// The batch that ends at `end_index`.
    pub height: Height,
}

codec_of_fields!(Watermark { before_ms, end_index, height });

impl Watermark {
    /// As far as it can move once `batch` and its certificate are on disk.
    pub fn advanced_to(self, batch: &BatchInfo) -> Self {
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

    pub fn covers_batch(self, batch: &BatchInfo) -> bool {
        batch.count == 0 || self.covers(batch.last_expiry_ms, batch.end_index())
    }

    pub(super) fn end_bucket(self) -> u64 {
        self.before_ms / BUCKET_MS
    }
}
