//! How fast a member's intake may rise.
//!
//! Once a flood is in blocks, every member works through it before anything that came later. So it
//! is let in at a pace that spare CPU can carry, and meanwhile other clients pass it in the queue.
//! The pace is the recent one and a fixed rise more, so a load that lasts is never held below
//! capacity for long.

use std::time::{Duration, Instant};

/// What was taken in fades at this rate. Under a backlog, the pace gains one rise in this time.
const MEMORY: Duration = Duration::from_secs(1);
/// This much of the pace can be saved up, and used at once.
const SAVED: Duration = Duration::from_millis(125);

pub(super) struct Ramp {
    rise_per_s: f64,
    recent_per_s: f64,
    /// In transactions. A turn is taken whole, so this can be negative by a turn of each checker.
    credit: f64,
    as_of: Instant,
}

impl Ramp {
    pub(super) fn new(rise_per_s: f64, now: Instant) -> Self {
        Self { rise_per_s, recent_per_s: 0.0, credit: rise_per_s * SAVED.as_secs_f64(), as_of: now }
    }

    /// How long until more may be taken in, unless it may now.
    pub(super) fn wait(&mut self, now: Instant) -> Option<Duration> {
        let passed = now - std::mem::replace(&mut self.as_of, now);
        self.recent_per_s *= (-passed.div_duration_f64(MEMORY)).exp();
        let per_s = self.recent_per_s + self.rise_per_s;
        self.credit = (self.credit + per_s * passed.as_secs_f64()).min(per_s * SAVED.as_secs_f64());
        (self.credit < 0.0).then(|| Duration::from_secs_f64(-self.credit / per_s))
    }

    pub(super) fn note_taken(&mut self, count: usize) {
        self.credit -= count as f64;
        self.recent_per_s += count as f64 / MEMORY.as_secs_f64();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are taken in each second, when each millisecond of it offers so many.
    fn taken(offered_per_ms: &[usize]) -> Vec<usize> {
        let mut now = Instant::now();
        let mut ramp = Ramp::new(8_000.0, now);
        let mut millisecond = |offered: usize| {
            now += Duration::from_millis(1);
            let count = if ramp.wait(now).is_none() { offered } else { 0 };
            ramp.note_taken(count);
            count
        };
        offered_per_ms.iter().map(|&it| (0..1_000).map(|_| millisecond(it)).sum()).collect()
    }

    #[test]
    fn a_load_that_grows_by_less_than_the_rise_is_never_held() {
        assert_eq!(taken(&[8, 12, 16, 20, 20]), [8_000, 12_000, 16_000, 20_000, 20_000]);
    }

    #[test]
    fn a_backlog_is_taken_faster_by_one_rise_in_every_second() {
        let taken = taken(&[256; 10]);
        assert!((12_000..15_000).contains(&taken[0]), "{taken:?}");
        assert!(taken[1..].windows(2).all(|it| (it[1] - it[0]).abs_diff(8_000) < 600), "{taken:?}");
    }

    #[test]
    fn after_a_long_rest_a_flood_is_let_in_as_slowly_as_at_first() {
        let taken = taken(&[&[256; 5][..], &[0; 10], &[256]].concat());
        assert!(taken[15].abs_diff(taken[0]) <= 256, "{taken:?}");
    }
}
