//! The list of runs, as the manifest keeps it.

use larkspur_proof::{Height, codec::Codec, codec_of_fields};
use rangemap::RangeSet;

use super::{
    run::{Omission, Run},
    watermark::Watermark,
};
use crate::record::BatchInfo;

#[derive(Clone, Default)]
pub struct Flushed {
    pub watermark: Watermark,
    pub(super) next_run: u64,
    /// By rising number.
    pub(super) runs: Vec<Run>,
    /// The batches whose ids a start could not read. Later runs leave them out (W8).
    excluded: Vec<Heights>,
}

codec_of_fields!(Flushed { watermark, next_run, runs, excluded });

#[derive(Clone, Copy)]
struct Heights {
    start: Height,
    end: Height,
}

codec_of_fields!(Heights { start, end });

impl Flushed {
    pub fn excluded(&self) -> RangeSet<Height> {
        self.excluded.iter().filter(|it| it.start < it.end).map(|it| it.start..it.end).collect()
    }

    pub fn set_excluded(&mut self, heights: &RangeSet<Height>) {
        self.excluded = heights.iter().map(|it| Heights { start: it.start, end: it.end }).collect();
    }

    /// Names the excluded batches up to the end of `run`. It is never all zeros.
    pub fn omission(&self, run: &Run) -> Omission {
        let earlier = self.excluded.iter().filter(|it| it.start <= run.to.height);
        let clipped = earlier.map(|it| Heights { end: it.end.min(run.to.height.next()), ..*it });
        crc32fast::hash(&Vec::from_iter(clipped).to_bytes()).max(1).to_be_bytes()
    }

    /// Whether it still has this very run, and not one that has replaced it.
    pub fn has(&self, run: &Run) -> bool {
        self.runs.iter().any(|it| it.id == run.id)
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn lists(&self, number: u64) -> bool {
        self.runs.binary_search_by_key(&number, |run| run.number).is_ok()
    }

    /// Drops the runs whose ids all expire before `before_ms` and are in pruned batches, before
    /// `first_index`. Returns their numbers.
    pub fn forget(&mut self, before_ms: u64, first_index: u64) -> Vec<u64> {
        let done = |run: &mut Run| !run.reaches(before_ms) && run.last_index < first_index;
        self.runs.extract_if(.., done).map(|run| run.number).collect()
    }

    /// Drops the runs that reach beyond `newest`, the last certified batch that the log still has.
    /// Their other ids are then above the watermark, and return to the memtable (W8).
    pub fn roll_back_to(&mut self, newest: Option<BatchInfo>) {
        let (height, end_index) = newest.map(|it| (it.height, it.end_index())).unwrap_or_default();
        let kept = self.runs.partition_point(|run| run.to.height <= height);
        let watermark = self.runs.drain(kept..).next().map_or(self.watermark, |run| run.from);
        self.watermark = match watermark.height > height {
            true => Watermark { height, end_index, ..watermark },
            false => watermark,
        };
    }
}
