//! The round trip to a quorum, without the queue that this member's own requests make (R10).
//!
//! Behind a deep buffer the measured round trip includes that queue, so a window that grew with it
//! would feed itself. As in BBR, the least that has been measured stands for the route.

use crate::tuning::TIME_REQUEST_MS;

/// This long after the last request, a question has been asked and answered over the empty link.
const DRAINED_MS: u64 = 2 * TIME_REQUEST_MS;

#[derive(Default)]
pub struct Route {
    round_trip_ms: u64,
    /// When a request was last open.
    busy_ms: u64,
}

impl Route {
    /// Takes the newest round trip, which is 0 while no quorum answers, and returns that of the route.
    pub fn measure(&mut self, round_trip_ms: u64, is_busy: bool, now_ms: u64) -> u64 {
        if is_busy {
            self.busy_ms = now_ms;
        }
        let may_rise = self.round_trip_ms == 0 || now_ms >= self.busy_ms + DRAINED_MS;
        if round_trip_ms > 0 && (may_rise || round_trip_ms < self.round_trip_ms) {
            self.round_trip_ms = round_trip_ms;
        }
        self.round_trip_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_round_trip_counts_only_once_the_link_has_drained() {
        let mut route = Route::default();
        let measured = [(90, true), (70, true), (0, true), (900, true), (900, false), (900, false)];
        let taken =
            (0..).zip(measured).map(|(s, (ms, is_busy))| route.measure(ms, is_busy, s * 1_000));
        assert_eq!(Vec::from_iter(taken), [90, 70, 70, 70, 70, 900]);
    }
}
