//! Tells early rounds from scheduled ones, which no signed field does (G10).
//!
//! Only a round that is full and settles nothing new can be early. A scheduled round can look the
//! same, but one closes in each round's time, so a ledger gains no time by keeping its rounds full.

use std::ops::Range;

use super::CLOCK_SLACK_MS;

/// What can be seen of one round's close.
#[derive(Clone, Copy)]
pub(super) struct Close {
    pub at_ms: u64,
    /// It is full, and settles nothing new.
    pub looks_early: bool,
}

/// All rounds of a run, by their index from 0.
#[derive(Default)]
pub(super) struct Intervals {
    pub closes: Vec<Close>,
    pub round_ms: u64,
    /// When the ledger may have been unable to close a round.
    pub outages: Vec<Range<u64>>,
}

impl Intervals {
    fn closed_by(&self, at_ms: u64) -> usize {
        self.closes.partition_point(|it| it.at_ms <= at_ms)
    }

    /// A round that closes a whole round's time after the last is the scheduled one, unless it may
    /// have closed just ahead of that.
    pub fn may_be_early(&self, index: usize) -> bool {
        let Close { at_ms, looks_early } = self.closes[index];
        let is_due = self.closes[..index].last().is_some_and(|it| self.is_due(it.at_ms, at_ms));
        let soon_ms = at_ms.saturating_add(self.round_ms / 2);
        let is_alone = self.closes.get(index + 1).is_some_and(|next| next.at_ms > soon_ms)
            && !self.outages.iter().any(|it| it.start <= soon_ms && at_ms <= it.end);
        looks_early && !(is_due && is_alone)
    }

    fn is_due(&self, since_ms: u64, at_ms: u64) -> bool {
        at_ms.saturating_sub(since_ms) + CLOCK_SLACK_MS >= self.round_ms
    }

    /// The latest that the interval which holds `at_ms` can have begun.
    fn began_ms(&self, at_ms: u64) -> u64 {
        let closed = self.closed_by(at_ms);
        let Some(last) = self.closes[..closed].last() else { return at_ms };
        let scheduled = (0..closed).rfind(|&index| !self.may_be_early(index));
        let scheduled_ms = scheduled.map(|index| self.closes[index].at_ms);
        scheduled_ms.filter(|&it| !self.is_due(it, last.at_ms)).unwrap_or(last.at_ms)
    }

    /// The first round by which `count` scheduled ones must have closed since `at_ms`, if each may be
    /// `late_ms` late. A ledger that comes back from an outage has a round's time to close one.
    pub fn after(&self, at_ms: u64, count: usize, late_ms: u64) -> Option<usize> {
        let began_ms = self.began_ms(at_ms);
        let due_ms = |from_ms: u64| from_ms.saturating_add(count as u64 * self.round_ms + late_ms);
        let mut outages = self.outages.clone();
        outages.sort_by_key(|it| it.start);
        let due_ms = outages.iter().fold(due_ms(began_ms), |latest_ms, it| {
            if it.start <= latest_ms { latest_ms.max(due_ms(it.end)) } else { latest_ms }
        });
        let mut scheduled = 0;
        (self.closed_by(at_ms)..self.closes.len()).find(|&index| {
            scheduled += usize::from(!self.may_be_early(index));
            scheduled == count || self.closes[index].at_ms > due_ms
        })
    }

    /// Whether the last round to close by `at_ms` may have been early, so that the shares which were
    /// used up in it have not been renewed.
    pub fn follows_early_round(&self, at_ms: u64) -> bool {
        self.closed_by(at_ms).checked_sub(1).is_some_and(|last| self.may_be_early(last))
    }

    /// Whether a slot in the round at `index`, given at `at_ms`, is final within two rounds. An early
    /// round takes no time, and is not counted. But a slot is in the open round (G9), so no round that
    /// closes later than the clocks can differ may come between.
    pub fn is_within_two(&self, at_ms: u64, index: usize) -> bool {
        let is_counted = |&between: &usize| {
            !self.may_be_early(between) || self.closes[between].at_ms > at_ms + CLOCK_SLACK_MS
        };
        index < self.closes.len() && (self.closed_by(at_ms)..index).filter(is_counted).count() < 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Rounds of a second. A negative time is that of a round which looks early.
    fn intervals(closes_ms: &[i64]) -> Intervals {
        let close = |&ms: &i64| Close { at_ms: ms.unsigned_abs(), looks_early: ms < 0 };
        Intervals { closes: closes_ms.iter().map(close).collect(), round_ms: 1000, outages: vec![] }
    }

    fn after_ms(intervals: &Intervals, at_ms: u64, count: usize) -> u64 {
        intervals.closes[intervals.after(at_ms, count, CLOCK_SLACK_MS).unwrap()].at_ms
    }

    #[test]
    fn early_rounds_need_not_settle() {
        let honest = intervals(&[1000, -1300, -1600, -1990, 2000, -2500, 3000]);
        assert_eq!([1, 2].map(|count| after_ms(&honest, 1100, count)), [2000, 3000]);
        // Nothing was posted by 2000, so the scheduled round looks like the others.
        let idle = intervals(&[1000, -1500, -2000, -2200, -2900, 3000]);
        assert_eq!(after_ms(&idle, 2100, 1), 3000);
    }

    #[test]
    fn full_rounds_do_not_put_settlement_off() {
        assert_eq!(after_ms(&intervals(&[1000, -2000, -3000, 4000]), 1100, 1), 2000);
        let dense = intervals(&[1000, -1400, -1800, -2200, -2600, -3000, -3400, 3800]);
        assert_eq!([1, 2].map(|count| after_ms(&dense, 1850, count)), [2200, 3400]);
    }

    #[test]
    fn an_outage_puts_it_off_only_until_a_round_after_its_end() {
        let mut paused = intervals(&[1000, -5000, -5400, -5800, -6200, 6600]);
        paused.outages.push(1500..5000);
        assert_eq!(after_ms(&paused, 1100, 1), 6200);
    }

    #[test]
    fn a_scheduled_round_renews_the_shares_though_it_is_full() {
        assert!(intervals(&[1000, -1500, 2000]).follows_early_round(1600));
        assert!(!intervals(&[1000, -1500, 2000]).follows_early_round(2100));
        assert!(!intervals(&[1000, -2000, 3000]).follows_early_round(2100));
    }

    #[test]
    fn early_rounds_neither_count_against_a_receipt_nor_let_it_wait() {
        assert!(intervals(&[1000, -1501, -1502, 2000]).is_within_two(1500, 3));
        assert!(!intervals(&[1000, -1700, -1800, 2000]).is_within_two(1500, 3));
        assert!(!intervals(&[1000, 1501, 1502, 2000]).is_within_two(1500, 3));
    }
}
