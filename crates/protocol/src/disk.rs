//! When to sync the log, and how long that is taking.

use larkspur_chain::Load;
use larkspur_safety::WriteBuffer;

use crate::clock::Clock;

/// A certificate can be made again, so it waits this long for a sync that is needed anyway.
const CERTIFICATE_LINGER_MS: u64 = 50;
/// With this many records waiting for the disk, the member adds no more until it has caught up.
const BACKED_UP_RECORDS: usize = 64;
/// A sync that took longer counts as this long.
const MAX_SYNC_MS: u64 = 500;

pub fn is_backed_up(writes: &WriteBuffer) -> bool {
    writes.backlog() >= BACKED_UP_RECORDS
}

#[derive(Default)]
pub struct SyncTimer {
    /// Since when something has been waiting for a sync.
    dirty_since_ms: Option<u64>,
    /// When the sync that is under way began.
    syncing_since_ms: Option<u64>,
    /// The longest that one has lately taken.
    took_ms: u64,
    /// The size of the blocks that wait for the next sync, and of those in the last one begun.
    waiting_bytes: usize,
    syncing_bytes: usize,
}

impl SyncTimer {
    /// Whether to begin a sync now. If so, it is timed from here.
    pub fn should_begin(&mut self, clock: &Clock, writes: &WriteBuffer) -> bool {
        if !writes.is_log_ready() {
            return false;
        }
        let since_ms = *self.dirty_since_ms.get_or_insert(clock.now_ms);
        let is_due = writes.is_urgent() || clock.passed(since_ms, CERTIFICATE_LINGER_MS);
        if is_due {
            (self.dirty_since_ms, self.syncing_since_ms) = (None, Some(clock.now_ms));
            self.syncing_bytes = std::mem::take(&mut self.waiting_bytes);
        }
        is_due
    }

    pub fn on_voted(&mut self, block: Load) {
        self.waiting_bytes += block.bytes;
    }

    /// How long blocks queue for the disk. A sync of less than a full block is no queue, however
    /// long it takes, since less load would not shorten it.
    pub fn queue_ms(&self, now_ms: u64) -> u64 {
        let beyond_bytes = self.syncing_bytes.saturating_sub(Load::BLOCK_LIMIT.bytes) as u64;
        self.sync_ms(now_ms) * beyond_bytes / (self.syncing_bytes as u64).max(1)
    }

    /// Whether the sync that is under way has taken `wait_ms` already.
    pub fn has_hung_for(&self, clock: &Clock, wait_ms: u64) -> bool {
        self.syncing_since_ms.is_some_and(|since_ms| clock.passed(since_ms, wait_ms))
    }

    pub fn on_synced(&mut self, now_ms: u64) {
        self.took_ms -= self.took_ms.div_ceil(4);
        self.took_ms = self.sync_ms(now_ms);
        self.syncing_since_ms = None;
    }

    /// How long a sync takes at present, judging by the last few and the one under way.
    pub fn sync_ms(&self, now_ms: u64) -> u64 {
        let running_ms = self.syncing_since_ms.map_or(0, |since_ms| now_ms - since_ms);
        running_ms.max(self.took_ms).min(MAX_SYNC_MS)
    }
}
