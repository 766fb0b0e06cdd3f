//! When a feed's source is overdue, so that a rival is tried beside it. Only time spent waiting
//! counts, so a slow reader is not held against its source.

use std::time::Duration;

use super::IN_SYNC_WITHIN;

/// How long a source may send no byte of a batch that another server has proved to be certified.
/// Members on one continent certify a batch within this of each other.
const GRACE: Duration = Duration::from_millis(100);
/// How long a source may stay behind another server while it does send, and how long a trial lasts.
pub const TRIAL: Duration = Duration::from_millis(1_250);
/// The mean pause between trials. A rival takes half of a full link, so trials cost a tenth of it.
const REST: Duration = TRIAL.saturating_mul(4);
/// A TLS record. Bytes may arrive in pieces of this size, so a rival must lead by more.
pub const PIECE_BYTES: u64 = 16 << 10;
/// A source that has sent neither a batch nor such a piece in this long loses to any rival that answers.
const STALL_LIMIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Lag {
    /// Since the last byte.
    silent: Duration,
    /// Since the last batch or whole piece, with the bytes since. Pings alone break a silence.
    stalled: (Duration, u64),
    /// The bytes since the last batch.
    pub unverified_bytes: u64,
    /// Since the feed last had every batch that is known to be certified.
    owed: Duration,
    /// Waiting adds to it, and log time takes from it. It needs no other server's word.
    behind_log_time: Duration,
    rest_left: Duration,
}

impl Lag {
    pub fn is_silent(&self) -> bool {
        self.silent > GRACE
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled.0 > STALL_LIMIT
    }

    pub fn is_overdue(&self) -> bool {
        let is_behind = self.owed > TRIAL || self.behind_log_time > IN_SYNC_WITHIN;
        self.rest_left.is_zero() && (is_behind || self.silent.min(self.owed) > GRACE)
    }

    /// `is_owed` says whether the awaited batch was known to be certified.
    pub fn charge(&mut self, waited: Duration, is_owed: bool) {
        self.silent += waited;
        self.stalled.0 += waited;
        self.behind_log_time = (self.behind_log_time + waited).min(IN_SYNC_WITHIN + TRIAL);
        self.rest_left = self.rest_left.saturating_sub(waited);
        if is_owed {
            self.owed += waited;
        } else if !std::mem::take(&mut self.owed).is_zero() {
            self.rest_left = Duration::ZERO;
        }
    }

    pub fn note_bytes(&mut self, bytes: u64) {
        self.silent = Duration::ZERO;
        self.stalled.1 += bytes;
        self.unverified_bytes += bytes;
        if self.stalled.1 >= PIECE_BYTES {
            self.stalled = Default::default();
        }
    }

    /// A batch has come, which adds this much log time.
    pub fn credit(&mut self, log_time: Duration) {
        (self.stalled, self.unverified_bytes) = Default::default();
        self.behind_log_time = self.behind_log_time.saturating_sub(log_time);
    }

    /// The source has kept up with a rival, so the slow link may be our own. The pause is random, or
    /// a faulty source could be fast only during trials. It ends when the feed has caught up.
    pub fn rest(&mut self) {
        self.rest_left = REST.mul_f64(rand::random_range(0.5..1.5));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the feed waits until its source is overdue, in steps of 10 ms.
    fn overdue_after_ms(lag: &mut Lag, is_owed: bool, is_sending: bool) -> u64 {
        let mut waited_ms = 0;
        while !lag.is_overdue() {
            lag.charge(Duration::from_millis(10), is_owed);
            waited_ms += 10;
            if is_sending {
                lag.note_bytes(1);
            }
        }
        waited_ms
    }

    #[test]
    fn a_source_is_overdue_soonest_if_it_is_silent_while_another_is_ahead() {
        assert_eq!(overdue_after_ms(&mut Lag::default(), true, false), 110);
        assert_eq!(overdue_after_ms(&mut Lag::default(), true, true), 1_260);
        assert_eq!(overdue_after_ms(&mut Lag::default(), false, false), 2_510);
        assert_eq!(overdue_after_ms(&mut Lag::default(), false, true), 2_510);
    }

    #[test]
    fn a_rest_lasts_only_while_the_feed_is_behind() {
        let mut lag = Lag::default();
        lag.rest();
        assert!((2_500..=7_510).contains(&overdue_after_ms(&mut lag, true, true)));
        lag.rest();
        lag.credit(Duration::MAX);
        lag.charge(Duration::ZERO, false);
        assert_eq!(overdue_after_ms(&mut lag, true, false), 110);
    }
}
