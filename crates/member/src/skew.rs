//! Noticing a wrong clock. Such a member refuses every block's time, and so never votes, yet it
//! goes on serving and signing. Unless it says so, the committee has one fault fewer to spare.

use larkspur_protocol::{FUTURE_MS, Now, PAST_MS};

/// A stall or a catch-up also brings old batches, but not for this long.
const WARN_AFTER_MS: u64 = 10_000;

#[derive(Default)]
pub struct Skew {
    /// Since when no new batch has had a log time that this member would vote for.
    since_ms: Option<u64>,
}

impl Skew {
    /// Notes a batch that is new to a member that is level with the committee. If it is time to
    /// warn, gives how far the clock is ahead of log time.
    pub fn note(&mut self, log_time_ms: u64, now: Now) -> Option<i128> {
        let ahead_ms = i128::from(now.unix_ms) - i128::from(log_time_ms);
        if (-i128::from(FUTURE_MS)..=PAST_MS.into()).contains(&ahead_ms) {
            self.since_ms = None;
            return None;
        }
        let since_ms = self.since_ms.get_or_insert(now.steady_ms);
        (now.steady_ms - *since_ms >= WARN_AFTER_MS).then(|| {
            *since_ms = now.steady_ms;
            ahead_ms
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The warnings in 25 seconds of batches, with the clock that far ahead in each second.
    fn warnings(ahead_ms: impl Fn(u64) -> i64) -> Vec<i128> {
        let mut skew = Skew::default();
        let note = |second: u64| {
            let (steady_ms, log_time_ms) = (second * 1_000, 100_000 + second * 1_000);
            let unix_ms = log_time_ms.saturating_add_signed(ahead_ms(second));
            skew.note(log_time_ms, Now { steady_ms, unix_ms })
        };
        (0..25).filter_map(note).collect()
    }

    #[test]
    fn a_clock_that_stays_wrong_is_reported_every_ten_seconds() {
        assert_eq!(warnings(|_| 6_000), [6_000; 2]);
        assert_eq!(warnings(|_| -3_000), [-3_000; 2]);
    }

    #[test]
    fn late_batches_are_not_taken_for_a_wrong_clock() {
        assert_eq!(warnings(|second| if second % 8 == 0 { 100 } else { 60_000 }), [0; 0]);
    }
}
