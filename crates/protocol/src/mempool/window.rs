//! Flow control (L6): the committee orders only what it can process, and the rest waits in admission.
//!
//! One *window* bounds the uncertified load of all lanes together. Every member sees every bundle
//! and every certificate, so each works out the window for itself and keeps its own lane to a
//! max-min fair share of it. Shares follow what lanes have had certified, which is the same for all
//! members, and not what they send, which can differ for each. All amounts are [costs](cost).
//!
//! As in TCP Vegas and FAST, the window is the rate times the delay without load, plus a short queue. The
//! queue is timed directly, so the rest of the delay is the base. A slow leader lengthens the base,
//! and so can only widen the window.

use std::collections::VecDeque;

use larkspur_proof::{Height, MemberId};

use crate::{Load, admission::cost};

/// With no queue, the window is at least this. Like TCP's initial window, it is only where probing
/// starts: a smaller one ramps for longer, and a larger one lets more of a sudden overload in.
const OPEN: u64 = 7 * cost(Load::BASE_BLOCK);
/// It is also twice what the present rate needs, so that the rate can double in a few blocks.
const OPEN_ROUND_TRIPS: u64 = 6;
/// A committee that cannot certify [`OPEN`] in the median latency that is promised (P3) has no use for
/// a slow start.
const SLOW_START_PER_MS: u64 = OPEN / 300;
/// It never closes, or a queue that load does not explain would stop the committee.
const LEAST: u64 = cost(Load::BASE_BLOCK) / 2;
/// Nor does it narrow below what the committee has shown that it can certify in this time, which
/// with [`QUEUE_MS`] is within the median latency that is promised (P3).
const PROVEN_MS: u64 = 250;
/// That floor is only to carry the peak load, of which this is half a second.
const PROVEN_MOST: u64 = 3 * cost(Load::BASE_BLOCK);
/// How many full blocks may wait in all members' admission while work queues. That is 2.8 s of the peak
/// load, so no shorter stall leaves as much. Under a high load it is half a second of that load (E7).
const BACKLOG_BLOCKS: u64 = 16;
/// The standing queue that a busy committee keeps: a tenth of the median latency that is promised
/// (P3), which is about one block.
pub const QUEUE_MS: u64 = 300 / 10;
/// The same under a high load (E7). Each stage then takes a good part of a block's interval, and on
/// machines that are half idle the readings already come to 20 or 30 ms.
const HIGH_LOAD_QUEUE_MS: u64 = 2 * QUEUE_MS;
/// While the queue is short of its target, the window probes toward what is certified in this many round
/// trips. With f members down, a certificate takes almost four.
const PROBED_ROUND_TRIPS: u64 = 5;
/// A bundle, a proposal, a vote, an order vote and a share.
const CERTIFICATE_DELAYS: u64 = 5;
/// After this long without a queue, the overload is over, and the capacity may have changed.
pub const REOPEN_MS: u64 = 2_000;
/// Under a high load, a queue that has stood for less than this shows no overload, so the window opens
/// as soon as it is gone. Cold connections and the backlog of a failed view make such queues.
const TRANSIENT_MS: u64 = 1_000;
const SAMPLE_MS: u64 = 50;
/// Rates are means over this many samples. A sample takes at least two thirds of a round trip, so
/// that is twice the time in which a change of the window shows.
const SAMPLES: usize = 8;

/// Sums over some span of time.
#[derive(Clone, Copy, Default)]
struct Sample {
    ms: u64,
    certified: u64,
    /// These three are integrals over time.
    size: u64,
    uncertified: u64,
    queue: u64,
}

pub struct Window {
    size: u64,
    most: u64,
    /// Whether blocks have grown with the load (E7).
    is_load_high: bool,
    /// For how long the mean queue has been under half of [`QUEUE_MS`].
    quiet_ms: u64,
    /// For how long in all it has been over that, since the committee became busy.
    queued_ms: u64,
    /// The highest mean rate since the queue was last over [`PROVEN_MS`]. A queue that long shows
    /// that the capacity may have fallen.
    proven_per_ms: u64,
    /// The max-min fair share of a lane that wants all it can get.
    level: u64,
    /// Each lane's part of each uncertified batch, oldest first, and of all of them together.
    batches: VecDeque<(Height, Vec<u64>)>,
    in_batches: Vec<u64>,
    /// What each lane has had certified, over about [`SAMPLES`] samples.
    lately: Vec<u64>,
    /// What this member's lane has sent ahead of its pace.
    ahead_of_pace: u64,
    /// Newest first.
    samples: VecDeque<Sample>,
    filling: Sample,
    /// When the last step was, and the uncertified load and the queue that it found.
    last_step: Option<(u64, u64, u64)>,
}

impl Window {
    pub fn new(lanes: usize, most: u64) -> Self {
        Self {
            most,
            is_load_high: false,
            size: OPEN,
            quiet_ms: REOPEN_MS,
            queued_ms: 0,
            proven_per_ms: 0,
            level: OPEN,
            batches: VecDeque::new(),
            in_batches: vec![0; lanes],
            lately: vec![0; lanes],
            ahead_of_pace: 0,
            samples: VecDeque::new(),
            filling: Sample::default(),
            last_step: None,
        }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn set_most(&mut self, most: u64, is_load_high: bool) {
        (self.most, self.is_load_high) = (most, is_load_high);
    }

    /// The queue at a quorum, as of the last step.
    pub fn queue_ms(&self) -> u64 {
        self.last_step.map_or(0, |(.., queue_ms)| queue_ms)
    }

    /// Whether there has lately been much of one.
    pub fn is_busy(&self) -> bool {
        self.quiet_ms < REOPEN_MS
    }

    /// How much a lane may have unsequenced. Lanes that fill at the same moment cannot see each other
    /// yet, so it exceeds twice an equal share, or one full block, only by what it has just had certified.
    pub fn share(&self, lane: MemberId) -> u64 {
        self.uncertified_share(lane).saturating_sub(self.in_batches[lane.index()])
    }

    /// Pacing: how much of that it may send in `interval_ms`, so that its share is spread over the
    /// time that a certificate takes. Otherwise a share that is freed at once is sent at once, and
    /// lanes take turns to fill their links while the others' are idle.
    pub fn paced(&self, lane: MemberId, interval_ms: u64, round_trip_ms: u64) -> u64 {
        self.pace(lane, interval_ms.max(1), round_trip_ms).saturating_sub(self.ahead_of_pace)
    }

    fn pace(&self, lane: MemberId, interval_ms: u64, round_trip_ms: u64) -> u64 {
        let queue_ms = if self.is_load_high { 0 } else { self.queue_ms().min(PROVEN_MS) };
        self.uncertified_share(lane).saturating_mul(interval_ms)
            / (CERTIFICATE_DELAYS * round_trip_ms / 2 + queue_ms).max(1)
    }

    /// A full bundle leaves before its interval is over, so it counts until its time has passed. That
    /// would only slow the ramp of a committee that has no queue.
    pub fn on_full_bundle(&mut self, cost: u64) {
        self.ahead_of_pace += if self.is_busy() && !self.is_load_high { cost } else { 0 };
    }

    /// Counts the time since the last step, and says whether `me` is still ahead of its pace.
    pub fn advance_pace(&mut self, me: MemberId, now_ms: u64, round_trip_ms: u64) -> bool {
        let passed_ms = self.last_step.map_or(0, |(then_ms, ..)| now_ms - then_ms);
        let due = self.pace(me, passed_ms, round_trip_ms);
        self.ahead_of_pace = self.ahead_of_pace.saturating_sub(due);
        self.ahead_of_pace > 0
    }

    /// The most that may wait for a lane that `holds` so much, if work queues at a quorum or at this
    /// member. It is the lane's part of the committee's load, and at least an equal one.
    pub fn backlog_limit(
        &self,
        (lane, holds): (MemberId, u64),
        own_queue_ms: u64,
        full_block: Load,
    ) -> Option<u64> {
        let short_ms = if self.is_load_high { HIGH_LOAD_QUEUE_MS } else { QUEUE_MS / 2 };
        (own_queue_ms.max(self.queue_ms()) > short_ms).then(|| {
            let uncertified = self.last_step.map_or(0, |(_, uncertified, _)| uncertified);
            let own = holds + self.in_batches[lane.index()] + self.lately[lane.index()];
            let all = own.max(uncertified + self.lately.iter().sum::<u64>());
            let part = cost(full_block).saturating_mul(own) / all.max(1);
            BACKLOG_BLOCKS * part.max(cost(full_block) / self.lately.len() as u64)
        })
    }

    /// How much of a lane this member acknowledges (L4). It is above what an honest lane holds, as
    /// members' windows differ a little. It is what limits a Byzantine lane.
    pub fn allowance(&self, lane: MemberId) -> u64 {
        (self.uncertified_share(lane) * 5 / 4).saturating_sub(self.in_batches[lane.index()])
    }

    fn uncertified_share(&self, lane: MemberId) -> u64 {
        let at_once = cost(Load::BASE_BLOCK).min(2 * self.size / self.lately.len() as u64);
        self.level.min(at_once + self.lately[lane.index()])
    }

    /// The log has grown by a batch with this much from each lane.
    pub fn on_sequenced(&mut self, height: Height, lanes: Vec<u64>) {
        self.in_batches.iter_mut().zip(&lanes).for_each(|(all, part)| *all += part);
        self.batches.push_back((height, lanes));
    }

    /// A batch counts until it is certified. A member whose own lane fills the blocks has nothing
    /// to check in them, so it would sequence them long before the others.
    pub fn on_certified(&mut self, certified: Height) {
        while let Some((_, lanes)) = self.batches.pop_front_if(|(height, _)| *height <= certified) {
            self.in_batches.iter_mut().zip(&lanes).for_each(|(all, part)| *all -= part);
            self.filling.certified += lanes.iter().sum::<u64>();
            self.lately.iter_mut().zip(&lanes).for_each(|(all, part)| *all += part);
        }
    }

    /// Takes how much is acknowledged and unsequenced, and a quorum's queue and round trip. Works out
    /// the shares.
    pub fn step(&mut self, now_ms: u64, unsequenced: u64, (queue_ms, round_trip_ms): (u64, u64)) {
        if let Some((then_ms, uncertified, queue_ms)) = self.last_step {
            // A member that was paused has seen nothing of that time.
            let passed_ms = (now_ms - then_ms).min(SAMPLE_MS * SAMPLES as u64);
            self.filling.ms += passed_ms;
            self.filling.size += self.size * passed_ms;
            self.filling.uncertified += uncertified * passed_ms;
            self.filling.queue += queue_ms.min(u32::MAX.into()) * passed_ms;
        }
        if self.filling.ms >= SAMPLE_MS.max(round_trip_ms * 2 / 3) {
            self.resize(round_trip_ms);
        }
        let uncertified = unsequenced + self.in_batches.iter().sum::<u64>();
        self.last_step = Some((now_ms, uncertified, queue_ms));
        // Each lane is taken to want twice its usual part of what is in flight, so that it can grow.
        let all = u128::from(self.lately.iter().sum::<u64>().max(1));
        let wanted = |&part: &u64| (u128::from(2 * uncertified) * u128::from(part) / all) as u64;
        self.level = max_min_level(self.size, self.lately.iter().map(wanted).collect());
    }

    fn resize(&mut self, round_trip_ms: u64) {
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(std::mem::take(&mut self.filling));
        self.lately.iter_mut().for_each(|part| *part -= part.div_ceil(SAMPLES as u64));
        let ms = self.samples.iter().map(|it| it.ms).sum::<u64>();
        let mean = |of: fn(&Sample) -> u64| self.samples.iter().map(of).sum::<u64>() / ms;
        let (per_ms, queue_ms) = (mean(|it| it.certified), mean(|it| it.queue));
        let target_ms = if self.is_load_high { HIGH_LOAD_QUEUE_MS } else { QUEUE_MS };
        // By Little's law, the load that is not queued is the rate times the delay without load.
        let uncertified = mean(|it| it.uncertified).max(1);
        let unqueued = uncertified.saturating_sub(per_ms.saturating_mul(queue_ms));
        // A full window shows here as less than its size, since some of it is always on its way.
        let used_percent = (100 * uncertified / mean(|it| it.size)).clamp(50, 100);
        let ideal = (unqueued + per_ms * target_ms) * 100 / used_percent;
        // That is too low while a long queue drains, but a certificate always takes two round trips.
        let ideal = ideal.max(per_ms * 2 * round_trip_ms).max(LEAST);
        // A member that pauses now and then shows a queue at any load. The rate would then follow
        // the window down, and the window the rate.
        self.proven_per_ms = per_ms.max(if queue_ms > PROVEN_MS { 0 } else { self.proven_per_ms });
        let proven = self.proven_per_ms * PROVEN_MS;
        let ideal = ideal.max(if self.is_load_high { proven } else { proven.min(PROVEN_MOST) });
        let newest = self.samples[0];
        self.quiet_ms = if 2 * queue_ms > target_ms { 0 } else { self.quiet_ms + newest.ms };
        let is_queueing = newest.queue > target_ms * newest.ms;
        self.queued_ms = if self.is_busy() { self.queued_ms } else { 0 };
        let has_queue = 2 * newest.queue > target_ms * newest.ms;
        self.queued_ms += if has_queue { newest.ms } else { 0 };
        let has_passed = self.is_load_high && self.queued_ms < TRANSIENT_MS && !has_queue;
        let size = if is_queueing {
            ideal.min(self.size)
        } else if self.is_busy() && !has_passed {
            // Jitter can pass for most of the target, and `ideal` would then grow very slowly.
            let probed = if 4 * queue_ms < 3 * target_ms {
                per_ms * PROBED_ROUND_TRIPS * round_trip_ms
            } else {
                0
            };
            ideal.max(probed.clamp(self.size, self.size + self.size / 32))
        } else {
            let open = OPEN.max(newest.certified / newest.ms * OPEN_ROUND_TRIPS * round_trip_ms);
            let open = open.clamp(self.size - self.size / 32, self.size + self.size / 8);
            // Slow start: a window that is nearly full grows by what is certified, and so doubles
            // in the time that a certificate takes. One that a queue has narrowed reopens gently.
            let is_full = 3 * newest.uncertified > 2 * newest.size;
            let is_fast = newest.certified >= SLOW_START_PER_MS * newest.ms;
            let doubles = is_full && is_fast && !has_queue && self.size >= OPEN;
            ideal.max(open).max(if doubles { self.size + newest.certified } else { 0 })
        };
        self.size = size.min(self.most);
    }
}

/// The most that any lane gets when `total` is shared max-min among lanes that want so much.
fn max_min_level(total: u64, mut wanted: Vec<u64>) -> u64 {
    wanted.sort_unstable();
    let (mut left, mut lanes) = (total, wanted.len() as u64);
    for wanted in wanted {
        if lanes == 1 || wanted >= left / lanes {
            break;
        }
        (left, lanes) = (left - wanted, lanes - 1);
    }
    left / lanes
}

#[cfg(test)]
mod tests;
