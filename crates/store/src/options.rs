//! The settings of a store, which may change from one start to the next.

use std::time::Duration;

use larkspur_proof::MemberId;

/// Who opens a store, and how it is to behave.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The first member to open a store owns it. Another's keys would sign under the wrong
    /// safety state.
    pub owner: Option<MemberId>,
    /// A log file takes no more frames once it is this long. The log is pruned by whole files.
    pub file_bytes: u64,
    /// Expired ids move from memory to a file once there are this many.
    pub run_ids: usize,
    /// Flushing and pruning write the manifest whole, so afterwards they rest a second for this many runs
    /// that it lists. An old store thus writes no more than a young one, and its runs grow.
    pub runs_a_second_of_rest: usize,
    /// The least time between the starts of two passes of the scrubber.
    pub scrub_period: Duration,
    /// The most that the scrubber reads in a second.
    pub scrub_bytes_per_s: u32,
    /// What the owner needs of the newest certified batch in order to carry on from it.
    pub resumes_from: ResumesFrom,
    /// The free space by which it judges its [`crate::Room`]. With 0 it keeps no reserve.
    pub min_free_bytes: u64,
}

/// A start drops certified batches from the end of the log until it finds one with this intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResumesFrom {
    /// The whole batch.
    Batch,
    /// As much of the batch as was stored. For any other owner, a log that ends with a bare part fails to open.
    PartialBatch,
    /// Only its header. If the rest is damaged, the batch awaits repair and is not in `Recovered`.
    Header,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            owner: None,
            file_bytes: 32 << 20,
            run_ids: 1 << 18,
            // Half a MiB of the manifest.
            runs_a_second_of_rest: 4_096,
            scrub_period: Duration::from_secs(600),
            // Half of what a member writes at peak load.
            scrub_bytes_per_s: 8 << 20,
            resumes_from: ResumesFrom::Batch,
            min_free_bytes: 0,
        }
    }
}
