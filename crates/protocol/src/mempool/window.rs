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
//!
//! The times and amounts below are for one continent, and grow with the [`Distance`].

mod residual;

use std::collections::VecDeque;

use larkspur_proof::{Height, MemberId};

use self::residual::{Means, Residual};
use crate::{
    Load,
    admission::{BacklogLimit, cost},
    distance::Distance,
    limits::UNCERTIFIED_BLOCKS,
};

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
/// Work queues a little in any burst, so a backlog is not shed until it has missed the promised latency (P3).
const GRACE_MS: u64 = 1_000;
/// Work that queues for this long before the load is even high (E7) shows that there is no CPU to spare.
/// Service will then get no faster, as it does when connections and the window open, so there is no grace.
const CPU_BOUND_MS: u64 = 3 * QUEUE_MS;
/// The standing queue that a busy committee keeps: a tenth of the median latency that is promised
/// (P3), which is about one block.
pub const QUEUE_MS: u64 = 300 / 10;
/// The same under a high load (E7). Each stage then takes a good part of a block's interval, and on
/// machines that are half idle the readings already come to 20 or 30 ms.
const HIGH_LOAD_QUEUE_MS: u64 = 2 * QUEUE_MS;
/// Slow machines lengthen the delay without load, and add jitter to the readings. So a queue of one in so
/// many parts of that delay is not too long either.
const DELAY_PARTS: u64 = 6;
/// Beyond the median latency that is promised (P3), distance or a stall explains the delay.
const LONGEST_DELAY_MS: u64 = 300;
/// While the queue is short of its target, the window probes toward what is certified in this many round
/// trips. With f members down, a certificate takes almost four.
const PROBED_ROUND_TRIPS: u64 = 5;
/// A bundle, a proposal, a vote, an order vote and a share.
const CERTIFICATE_DELAYS: u64 = 5;
/// After this long without a queue, the overload is over, and the capacity may have changed.
pub const REOPEN_MS: u64 = 2_000;
/// A queue on the links that has stood for less than this shows no overload, nor does any queue under a
/// high load. Cold connections and the backlog of a failed view make such queues, and both need load
/// to pass. So the window waits or narrows gently, and opens further as soon as the queue is gone.
const TRANSIENT_MS: u64 = 1_000;
/// On short round trips, a lane sends at most a full block at once, and then one in each such time.
/// The end of a stall frees a whole share, while the other members still hold the last one.
const BURST_MS: u64 = 20;
/// From this round trip on, one busy lane needs several blocks in flight, and that limit would slow it.
const SHORT_TRIP_MS: u64 = 2 * BURST_MS;
const SAMPLE_MS: u64 = 50;
/// Rates are means over this many samples. A sample takes at least two thirds of a round trip, so
/// that is twice the time in which a change of the window shows.
const SAMPLES: usize = 8;

/// What a member finds in one step.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// How much is acknowledged and unsequenced.
    pub unsequenced: u64,
    /// Whether its own lane holds less than half of what it may.
    pub is_lane_slack: bool,
    /// The queue at a quorum, and the same without their links.
    pub queue_ms: u64,
    pub work_queue_ms: u64,
    pub round_trip_ms: u64,
}

/// Sums over some span of time.
#[derive(Clone, Copy, Default)]
struct Sample {
    ms: u64,
    certified: u64,
    /// For how much of that time its own lane was not slack.
    tight_ms: u64,
    /// These four are integrals over time.
    size: u64,
    uncertified: u64,
    queue: u64,
    work_queue: u64,
}

pub struct Window {
    size: u64,
    most: u64,
    /// Whether blocks have grown with the load (E7).
    is_load_high: bool,
    distance: Distance,
    /// How many times [`OPEN`] it opens to.
    headroom: u64,
    /// For how long the mean queue has been under half of [`QUEUE_MS`].
    quiet_ms: u64,
    /// For how long in all it has been over that, since the committee became busy.
    queued_ms: u64,
    /// Whether work has queued in that time, and not only messages on the links.
    has_work_queued: bool,
    residual: Residual,
    /// The highest mean rate since the queue was last over [`PROVEN_MS`]. A queue that long shows
    /// that the capacity may have fallen.
    proven_per_ms: u64,
    /// Whether the floor by that rate has kept a queue standing, and the rate has held without it since.
    is_floor_lifted: bool,
    /// The max-min fair share of a lane that wants all it can get.
    level: u64,
    /// Each lane's part of each uncertified batch, oldest first, and of all of them together.
    batches: VecDeque<(Height, Vec<u64>)>,
    in_batches: Vec<u64>,
    /// What each lane has had certified, over about [`SAMPLES`] samples.
    lately: Vec<u64>,
    /// What this member's lane has sent ahead of its pace.
    ahead_of_pace: u64,
    /// What it has sent in full bundles beyond a full block in each [`BURST_MS`].
    burst: u64,
    /// Newest first.
    samples: VecDeque<Sample>,
    filling: Sample,
    /// When the last step was, the uncertified load that it found, and its reading.
    last_step: Option<(u64, u64, Reading)>,
}

impl Window {
    pub fn new(lanes: usize, most: u64) -> Self {
        Self {
            most,
            is_load_high: false,
            distance: Distance::default(),
            headroom: 1,
            size: OPEN,
            quiet_ms: REOPEN_MS,
            queued_ms: 0,
            has_work_queued: false,
            residual: Residual::default(),
            proven_per_ms: 0,
            is_floor_lifted: false,
            level: OPEN,
            batches: VecDeque::new(),
            in_batches: vec![0; lanes],
            lately: vec![0; lanes],
            ahead_of_pace: 0,
            burst: 0,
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

    pub fn set_distance(&mut self, distance: Distance) {
        self.distance = distance;
    }

    pub fn set_headroom(&mut self, headroom: u64) {
        self.headroom = headroom;
    }

    /// The queue at a quorum, as of the last step.
    pub fn queue_ms(&self) -> u64 {
        self.last_step.map_or(0, |(.., reading)| reading.queue_ms)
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
        let paced = self.pace(lane, interval_ms.max(1), round_trip_ms);
        let room = match round_trip_ms < SHORT_TRIP_MS {
            true => self.full_block().saturating_sub(self.burst),
            false => u64::MAX,
        };
        paced.saturating_sub(self.ahead_of_pace).min(room)
    }

    fn full_block(&self) -> u64 {
        self.most / UNCERTIFIED_BLOCKS
    }

    fn pace(&self, lane: MemberId, interval_ms: u64, round_trip_ms: u64) -> u64 {
        let queue_ms = if self.is_load_high { 0 } else { self.queue_ms().min(PROVEN_MS) };
        self.uncertified_share(lane).saturating_mul(interval_ms)
            / (CERTIFICATE_DELAYS * round_trip_ms / 2 + queue_ms).max(1)
    }

    /// A full bundle leaves before its interval is over, so it counts until its time has passed. That
    /// would only slow the ramp of a committee that has no queue.
    pub fn on_full_bundle(&mut self, cost: u64) {
        self.burst += cost;
        self.ahead_of_pace += if self.is_busy() && !self.is_load_high { cost } else { 0 };
    }

    /// Counts the time since the last step, and says whether `me` is still ahead of its pace.
    pub fn advance_pace(&mut self, me: MemberId, now_ms: u64, round_trip_ms: u64) -> bool {
        let passed_ms = self.last_step.map_or(0, |(then_ms, ..)| now_ms - then_ms);
        let due = self.pace(me, passed_ms, round_trip_ms);
        self.ahead_of_pace = self.ahead_of_pace.saturating_sub(due);
        self.burst =
            self.burst.saturating_sub(self.full_block().saturating_mul(passed_ms) / BURST_MS);
        self.ahead_of_pace > 0
            || (round_trip_ms < SHORT_TRIP_MS && 2 * self.burst > self.full_block())
    }

    /// The most that may wait for a lane that `holds` so much, if work queues at a quorum or at this
    /// member. It is the lane's part of the committee's load, and at least an equal one. A queue on
    /// the links counts once it has stood through a whole mean, as cold connections make one in any burst.
    pub fn backlog_limit(
        &self,
        (lane, holds): (MemberId, u64),
        own_queue_ms: u64,
        full_block: Load,
    ) -> Option<BacklogLimit> {
        let short_ms = if self.is_load_high { HIGH_LOAD_QUEUE_MS } else { QUEUE_MS / 2 };
        let short_ms = self.distance.scale(short_ms);
        let reading = self.last_step.map_or(Reading::default(), |(.., reading)| reading);
        let has_stood = self.queued_ms >= SAMPLE_MS * SAMPLES as u64;
        let queue_ms = if has_stood { reading.queue_ms } else { reading.work_queue_ms };
        (own_queue_ms.max(queue_ms) > self.residual.ms() + short_ms).then(|| {
            let uncertified = self.last_step.map_or(0, |(_, uncertified, _)| uncertified);
            let own = holds + self.in_batches[lane.index()] + self.lately[lane.index()];
            let all = own.max(uncertified + self.lately.iter().sum::<u64>());
            let most = BACKLOG_BLOCKS * cost(full_block);
            let cost = (most.saturating_mul(own) / all.max(1)).max(most / self.lately.len() as u64);
            let work_ms =
                own_queue_ms.max(reading.work_queue_ms).saturating_sub(self.residual.ms());
            let is_cpu_bound = !self.is_load_high && work_ms > self.distance.scale(CPU_BOUND_MS);
            BacklogLimit {
                cost,
                grace_ms: if is_cpu_bound { 0 } else { self.distance.scale(GRACE_MS) },
            }
        })
    }

    /// How much of a lane this member acknowledges (L4). It is above what an honest lane holds, as
    /// members' windows differ a little. It is what limits a Byzantine lane.
    pub fn allowance(&self, lane: MemberId) -> u64 {
        (self.uncertified_share(lane) * 5 / 4).saturating_sub(self.in_batches[lane.index()])
    }

    fn uncertified_share(&self, lane: MemberId) -> u64 {
        let block = self.distance.scale(self.headroom * cost(Load::BASE_BLOCK));
        let at_once = block.min(2 * self.size / self.lately.len() as u64);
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

    /// Resizes the window at the end of each sample, and works out the shares.
    pub fn step(&mut self, now_ms: u64, reading: Reading) {
        let Reading { unsequenced, round_trip_ms, .. } = reading;
        if let Some((then_ms, uncertified, last)) = self.last_step {
            // A member that was paused has seen nothing of that time.
            let passed_ms = (now_ms - then_ms).min(SAMPLE_MS * SAMPLES as u64);
            self.filling.ms += passed_ms;
            self.filling.size += self.size * passed_ms;
            self.filling.uncertified += uncertified * passed_ms;
            self.filling.tight_ms += if last.is_lane_slack { 0 } else { passed_ms };
            self.filling.queue += last.queue_ms.min(u32::MAX.into()) * passed_ms;
            self.filling.work_queue += last.work_queue_ms.min(u32::MAX.into()) * passed_ms;
        }
        if self.filling.ms >= SAMPLE_MS.max(round_trip_ms * 2 / 3) {
            self.resize(round_trip_ms);
        }
        let uncertified = unsequenced + self.in_batches.iter().sum::<u64>();
        self.last_step = Some((now_ms, uncertified, reading));
        // Each lane is taken to want twice its usual part of what is in flight, so that it can grow.
        let all = u128::from(self.lately.iter().sum::<u64>().max(1));
        let wanted = |&part: &u64| (u128::from(2 * uncertified) * u128::from(part) / all) as u64;
        self.level = max_min_level(self.size, self.lately.iter().map(wanted).collect());
    }

    /// Whether the newer half of the samples has a rate that is a quarter above the older half's.
    fn is_rate_rising(&self) -> bool {
        let [newer, older] = [0, SAMPLES / 2].map(|from| {
            let half = || self.samples.iter().skip(from).take(SAMPLES / 2);
            half().map(|it| it.certified).sum::<u64>() / half().map(|it| it.ms).sum::<u64>().max(1)
        });
        4 * newer >= 5 * older
    }

    /// The queue to keep, if certificates take `delay_ms` of which `queue_ms` is queueing.
    fn target_ms(&self, delay_ms: u64, queue_ms: u64) -> u64 {
        let least_ms = if self.is_load_high { HIGH_LOAD_QUEUE_MS } else { QUEUE_MS };
        let [least_ms, longest_ms] = [least_ms, LONGEST_DELAY_MS].map(|it| self.distance.scale(it));
        let jitter_ms = delay_ms.saturating_sub(queue_ms).min(longest_ms) / DELAY_PARTS;
        least_ms.max(jitter_ms.min(queue_ms))
    }

    fn resize(&mut self, round_trip_ms: u64) {
        let [least_open, least, proven_ms, proven_most, transient_ms] =
            [OPEN, LEAST, PROVEN_MS, PROVEN_MOST, TRANSIENT_MS].map(|it| self.distance.scale(it));
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(std::mem::take(&mut self.filling));
        self.lately.iter_mut().for_each(|part| *part -= part.div_ceil(SAMPLES as u64));
        let ms = self.samples.iter().map(|it| it.ms).sum::<u64>();
        let mean = |of: fn(&Sample) -> u64| self.samples.iter().map(of).sum::<u64>() / ms;
        let (per_ms, newest) = (mean(|it| it.certified), self.samples[0]);
        let uncertified = mean(|it| it.uncertified).max(1);
        let delay_ms = uncertified / per_ms.max(1);
        let target_ms = self.target_ms(delay_ms, mean(|it| it.queue));
        let means = Means {
            queue_ms: mean(|it| it.queue),
            target_ms,
            delay_ms: delay_ms.min(REOPEN_MS),
            per_ms,
            is_narrowest: self.size <= least,
        };
        self.residual.review(newest.ms, means);
        let [queue_ms, newest_ms, work_ms] =
            [mean(|it| it.queue), newest.queue / newest.ms, newest.work_queue / newest.ms]
                .map(|ms| ms.saturating_sub(self.residual.ms()));
        // By Little's law, the load that is not queued is the rate times the delay without load.
        let unqueued = uncertified.saturating_sub(per_ms.saturating_mul(queue_ms));
        // A full window shows here as less than its size, since some of it is always on its way.
        let used_percent = (100 * uncertified / mean(|it| it.size)).clamp(50, 100);
        let ideal = (unqueued + per_ms * target_ms) * 100 / used_percent;
        // That is too low while a long queue drains, but a certificate always takes two round trips.
        let ideal = ideal.max(per_ms * 2 * round_trip_ms).max(least);
        // A member that pauses now and then shows a queue at any load. The rate would then follow
        // the window down, and the window the rate.
        self.proven_per_ms = per_ms.max(if queue_ms > proven_ms { 0 } else { self.proven_per_ms });
        let is_harmless = self.is_busy() && 5 * per_ms > 4 * self.proven_per_ms;
        self.is_floor_lifted = self.residual.is_draining() || (self.is_floor_lifted && is_harmless);
        let proven = if self.is_floor_lifted { 0 } else { self.proven_per_ms * proven_ms };
        let ideal = ideal.max(if self.is_load_high { proven } else { proven.min(proven_most) });
        self.quiet_ms = if 2 * queue_ms > target_ms { 0 } else { self.quiet_ms + newest.ms };
        let (is_queueing, has_queue) = (newest_ms > target_ms, 2 * newest_ms > target_ms);
        self.has_work_queued = (self.has_work_queued && self.is_busy()) || 2 * work_ms > target_ms;
        self.queued_ms = if self.is_busy() { self.queued_ms } else { 0 };
        self.queued_ms += if has_queue { newest.ms } else { 0 };
        let is_transient =
            (self.is_load_high || !self.has_work_queued) && self.queued_ms < transient_ms;
        let has_passed = is_transient && !has_queue;
        // All that is offered is being carried, so the queue is not growing. What waits on full links
        // has not come here, so a window can look half empty behind a long queue.
        let is_slack =
            newest.tight_ms == 0 && 2 * newest.uncertified < newest.size && newest_ms < proven_ms;
        // Cold connections carry ever more, and full ones do not.
        // Nor can a window that the best rate clears in half a second hold light clients up for long.
        let is_short = self.size <= 2 * proven_ms * self.proven_per_ms;
        let is_passing = is_transient && (self.is_load_high || is_short || self.is_rate_rising());
        let size = if is_queueing && (is_slack || is_passing) {
            self.size
        } else if is_queueing && is_transient {
            ideal.clamp(self.size - self.size / 8, self.size)
        } else if is_queueing {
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
            let open = (self.headroom * least_open)
                .max(newest.certified / newest.ms * OPEN_ROUND_TRIPS * round_trip_ms);
            let open = open.clamp(self.size - self.size / 32, self.size + self.size / 8);
            // Slow start: a window that is nearly full grows by what is certified, and so doubles
            // in the time that a certificate takes. One that a queue has narrowed reopens gently.
            let is_full = 3 * newest.uncertified > 2 * newest.size;
            let is_fast = newest.certified >= SLOW_START_PER_MS * newest.ms;
            let doubles = is_full && is_fast && !has_queue && self.size >= least_open;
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
