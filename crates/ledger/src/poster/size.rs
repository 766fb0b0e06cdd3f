//! How large a post may be (G15). It counts only once all of it has arrived, so posts that time out
//! together on a narrow link would otherwise do so again and again.
//!
//! Small posts are a last resort: they overtake those of whoever has the turn, and start rival turns.

use std::time::Duration;

use super::rival::Progress;
use crate::base_ledger::CALL_TIMEOUT;

/// A post is this large at most, unless it is one batch.
pub(super) const POST_BYTES: usize = 4 << 20;
/// It is back at the greatest size after eight doublings.
const LEAST_POST_BYTES: usize = 16 << 10;
/// A post can time out before its call does, as the connection's ping waits behind it for 5 s at most.
const SLOW_POST: Duration = Duration::from_secs(5);

pub(super) struct PostSize {
    members: usize,
    pub(super) limit_bytes: usize,
    /// The first poll that found the ledger at its present height.
    still_since: Progress,
    /// Whether a post has timed out since then, at the present limit.
    has_timed_out: bool,
}

impl PostSize {
    pub(super) fn new(members: usize, now: Progress) -> Self {
        Self { members, limit_bytes: POST_BYTES, still_since: now, has_timed_out: false }
    }

    /// Notes how long a post took that was sent while the limit was `limit_bytes`.
    pub(super) fn note_post(&mut self, limit_bytes: usize, took: Duration, is_answered: bool) {
        if took >= SLOW_POST {
            self.has_timed_out |= !is_answered;
        } else if is_answered {
            self.limit_bytes = self.limit_bytes.max(2 * limit_bytes).min(POST_BYTES);
        }
    }

    /// Lowers the limit if nobody's posts have arrived for as long as one may take.
    pub(super) fn note_poll(&mut self, now: Progress) {
        if now.posted != self.still_since.posted {
            (self.still_since, self.has_timed_out) = (now, false);
        } else if self.has_timed_out && now.at - self.still_since.at >= CALL_TIMEOUT {
            // All members' next posts together are then no larger than one was.
            self.limit_bytes = self.limit_bytes.div_ceil(self.members).max(LEAST_POST_BYTES);
            self.has_timed_out = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::Height;
    use tokio::time::Instant;

    use super::*;

    /// A member that has had a post fail after `took_s`, and polls `after_s` after the last time.
    fn after_failure(took_s: u64, after_s: u64, advance: u64) -> PostSize {
        let before = Progress { at: Instant::now(), posted: Height(0), certified: Height(9) };
        let mut size = PostSize::new(32, before);
        size.note_post(POST_BYTES, Duration::from_secs(took_s), false);
        let at = before.at + Duration::from_secs(after_s);
        size.note_poll(Progress { at, posted: Height(advance), ..before });
        size
    }

    #[test]
    fn posts_shrink_only_if_they_time_out_and_nobody_gets_through() {
        assert_eq!(after_failure(10, 30, 0).limit_bytes, POST_BYTES / 32);
        for size in [after_failure(10, 30, 1), after_failure(10, 29, 0), after_failure(1, 30, 0)] {
            assert_eq!(size.limit_bytes, POST_BYTES);
        }
    }

    #[test]
    fn they_double_in_each_round_trip_once_the_link_has_room() {
        let mut size = after_failure(10, 30, 0);
        for part in [16, 8, 4, 2, 1, 1] {
            let sent_at_limit = size.limit_bytes;
            (0..8).for_each(|_| size.note_post(sent_at_limit, Duration::ZERO, true));
            assert_eq!(size.limit_bytes, POST_BYTES / part);
        }
    }
}
