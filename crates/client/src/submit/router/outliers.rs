//! Outlier detection: avoiding members that confirm more slowly than the others, as one does that is
//! short of CPU. Its pings do not show that, and it is seldom slow enough to be hedged.
//!
//! Only verified confirmations count, so a Byzantine member cannot look faster than it is. One that
//! leads can make others look slow. An outlier only counts as farther, the more so the slower it is, so
//! it still gets what the others have no room for.

use std::time::{Duration, Instant};

use larkspur_proof::MemberId;

/// Members are compared over the same period, in which they share any stall and any leader.
const PERIOD: Duration = Duration::from_millis(500);
/// A member with fewer confirmations in a period is not compared.
const LEAST_SAMPLES: u32 = 16;
/// An outlier's mean wait exceeds the median member's by this, and by a tenth.
const LEAST_EXCESS: Duration = Duration::from_millis(10);
/// It then counts as at least that much farther, which fades over this time.
const AVOID_FOR: Duration = Duration::from_secs(10);
/// Or by this part of its excess, if that is more. A heavy client's other members are tens of milliseconds
/// away for what they hold, so a slightly slow member loses some of its load, and a very slow one all.
const EXCESS_PART: u32 = 4;
/// That penalty loses an eighth in each period. So load returns gradually, and only a few transactions
/// find out whether the member is still slow.
const FADING_PART: u32 = 8;
/// That alone would keep a member with a narrow uplink just slow enough to earn its penalty, or swing its
/// load. So what an outlier holds also weighs more: by this factor for each period in which it is one.
/// The step is small, as a short stall makes outliers of many.
const WEIGHT_STEP: f64 = 1.2;
const MOST_WEIGHT: f64 = 16.0;
/// What is left of the weight after any other period. Its load thus rises more slowly than it falls.
const WEIGHT_KEPT: f64 = 0.98;
/// The same once it is no longer avoided, and has probably recovered.
const RECOVERED_WEIGHT_KEPT: f64 = 0.9;

#[derive(Clone, Default)]
struct Waits {
    total: Duration,
    count: u32,
    avoided_until: Option<Instant>,
    penalty: Duration,
    /// From 1 up.
    weight: f64,
}

impl Waits {
    fn mean(&self) -> Option<Duration> {
        (self.count >= LEAST_SAMPLES).then(|| self.total / self.count)
    }
}

pub struct Outliers {
    period_began: Instant,
    members: Vec<Waits>,
}

impl Outliers {
    pub fn new(size: usize, now: Instant) -> Self {
        Self { period_began: now, members: vec![Waits { weight: 1.0, ..Waits::default() }; size] }
    }

    pub fn on_confirmed(&mut self, member: MemberId, waited: Duration) {
        let waits = &mut self.members[member.index()];
        waits.total += waited;
        waits.count += 1;
    }

    /// How much farther than its round trip a member counts as being, if that is `backlog` for what it holds.
    pub fn distance(&self, member: MemberId, backlog: Duration, now: Instant) -> Duration {
        let Waits { avoided_until, penalty, weight, .. } = self.members[member.index()];
        let left = avoided_until.map_or(Duration::ZERO, |it| it.saturating_duration_since(now));
        let least = LEAST_EXCESS.mul_f64(left.div_duration_f64(AVOID_FOR));
        backlog.mul_f64(weight) + penalty.max(least) * u32::from(!left.is_zero())
    }

    pub fn tick(&mut self, now: Instant) {
        if now - self.period_began < PERIOD {
            return;
        }
        self.period_began = now;
        let mut means = Vec::from_iter(self.members.iter().filter_map(Waits::mean));
        means.sort_unstable();
        let median = means.get(means.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        for (member, waits) in self.members.iter_mut().enumerate() {
            waits.penalty -= waits.penalty / FADING_PART;
            let excess = waits.mean().unwrap_or_default().saturating_sub(median);
            if excess > LEAST_EXCESS.max(median / 10) {
                tracing::debug!(member, ?excess, ?median, waits.count, "a member confirms slowly");
                waits.penalty = waits.penalty.max(excess / EXCESS_PART);
                waits.weight = (waits.weight * WEIGHT_STEP).min(MOST_WEIGHT);
                waits.avoided_until = Some(now + AVOID_FOR);
            } else {
                let is_avoided = waits.avoided_until > Some(now);
                let kept = if is_avoided { WEIGHT_KEPT } else { RECOVERED_WEIGHT_KEPT };
                waits.weight = (waits.weight * kept).max(1.0);
            }
            (waits.total, waits.count) = (Duration::ZERO, 0);
        }
    }
}
