//! When to sync, and how long the log's syncs are taking.
//!
//! Two syncs a block (Q4): an early certificate waits for one before the vote, and one before the
//! early share. While blocks are streaming, all else goes with one of those.

use larkspur_chain::Load;
use larkspur_safety::{Safety, SyncKind, Waiting, WriteBuffer};

use crate::{clock::Clock, context::Context};

/// A certificate can be made again, so it waits this long for a sync that is needed anyway.
const CERTIFICATE_LINGER_MS: u64 = 50;
/// With this many records waiting for the disk, the member adds no more until it has caught up.
const BACKED_UP_RECORDS: usize = 64;
/// A sync that took longer counts as this long.
const MAX_SYNC_MS: u64 = 500;

pub fn is_backed_up(writes: &WriteBuffer) -> bool {
    writes.backlog() >= BACKED_UP_RECORDS
}

/// Begins each kind of sync that is due.
pub fn begin_syncs(cx: &mut Context, safety: &mut Safety) {
    let wait_ms = state_wait_ms(cx, safety.writes());
    if cx.disk.state_due.has_come(&cx.clock, wait_ms) {
        cx.outbox.sync(safety.begin_sync(SyncKind::SafetyState));
    }
    let wait_ms = log_wait_ms(cx, safety.writes());
    if cx.disk.log_due.has_come(&cx.clock, wait_ms) {
        cx.disk.syncing_since_ms = Some(cx.clock.now_ms);
        cx.disk.syncing_bytes = std::mem::take(&mut cx.disk.waiting_bytes);
        cx.outbox.sync(safety.begin_sync(SyncKind::Log));
    }
}

/// How long a sync of the safety state alone may be put off, if one could begin.
fn state_wait_ms(cx: &Context, writes: &WriteBuffer) -> Option<u64> {
    let served = writes.unsynced().filter(|it| !matches!(it, Waiting::Vote | Waiting::Share));
    served.map(|message| wait_ms(cx, message)).min().filter(|_| writes.is_safety_state_ready())
}

/// The same for the log. It is not hurried for what a sync of the safety state can serve.
fn log_wait_ms(cx: &Context, writes: &WriteBuffer) -> Option<u64> {
    let overtakes =
        |it: &Waiting| matches!(it, Waiting::OrderVote | Waiting::EarlyShare) && writes.has_bulk();
    let messages = writes.unsynced().filter(|it| !overtakes(it)).map(|it| wait_ms(cx, it));
    let batches = writes.has_bulk().then(|| wait_ms(cx, Waiting::Share));
    let waits = messages.chain(batches).chain(writes.must_save_state().then_some(0));
    writes.is_log_ready().then(|| waits.fold(CERTIFICATE_LINGER_MS, u64::min))
}

/// An order vote waits for its block's early share, and a final share for the next block's vote.
/// The tick says how long work may wait, so a share does not wait for a block that is much rarer.
fn wait_ms(cx: &Context, message: Waiting) -> u64 {
    match message {
        Waiting::OrderVote if cx.is_streaming() => cx.linger_ms(),
        Waiting::Share if cx.is_streaming() && !cx.final_demand.exists(cx.clock.now_ms) => {
            let next_vote_ms = cx.block_ms() + cx.linger_ms();
            if next_vote_ms <= 2 * cx.tick_ms() { next_vote_ms } else { 0 }
        }
        _ => 0,
    }
}

/// When one kind of sync must begin, if anything waits for it.
#[derive(Default)]
struct Due(Option<u64>);

impl Due {
    /// Takes how long all that waits now could wait. What has waited already keeps its earlier time.
    fn has_come(&mut self, clock: &Clock, wait_ms: Option<u64>) -> bool {
        self.0 = wait_ms.map(|wait_ms| self.0.unwrap_or(u64::MAX).min(clock.now_ms + wait_ms));
        self.0.take_if(|at_ms| clock.passed(*at_ms, 0)).is_some()
    }
}

#[derive(Default)]
pub struct SyncTimer {
    log_due: Due,
    state_due: Due,
    /// When the sync that is under way began.
    syncing_since_ms: Option<u64>,
    /// The longest that one has lately taken.
    took_ms: u64,
    /// The size of the blocks that wait for the next sync, and of those in the last one begun.
    waiting_bytes: usize,
    syncing_bytes: usize,
}

impl SyncTimer {
    pub fn on_voted(&mut self, block: Load) {
        self.waiting_bytes += block.bytes;
    }

    /// How long blocks queue for the disk. A sync of less than a full block is no queue, however
    /// long it takes, since less load would not shorten it.
    pub fn queue_ms(&self, now_ms: u64) -> u64 {
        let beyond_bytes = self.syncing_bytes.saturating_sub(Load::BASE_BLOCK.bytes) as u64;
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
