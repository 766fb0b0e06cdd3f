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
/// It then counts as at least that much farther, for this long.
const AVOID_FOR: Duration = Duration::from_secs(10);
/// Or by this part of its excess, if that is more. A heavy client's other members are tens of milliseconds
/// away for what they hold, so a slightly slow member loses some of its load, and a very slow one all.
const EXCESS_PART: u32 = 4;
/// That penalty loses an eighth in each period. So load returns gradually, and only a few transactions
/// find out whether the member is still slow.
const FADING_PART: u32 = 8;

#[derive(Clone, Default)]
struct Waits {
    total: Duration,
    count: u32,
    avoided_until: Option<Instant>,
    penalty: Duration,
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
        Self { period_began: now, members: vec![Waits::default(); size] }
    }

    pub fn on_confirmed(&mut self, member: MemberId, waited: Duration) {
        let waits = &mut self.members[member.index()];
        waits.total += waited;
        waits.count += 1;
    }

    /// How much farther than its round trip a member counts as being.
    pub fn penalty(&self, member: MemberId, now: Instant) -> Duration {
        let waits = &self.members[member.index()];
        waits.penalty.max(LEAST_EXCESS) * u32::from(waits.avoided_until > Some(now))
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
                waits.avoided_until = Some(now + AVOID_FOR);
            }
            (waits.total, waits.count) = (Duration::ZERO, 0);
        }
    }
}
