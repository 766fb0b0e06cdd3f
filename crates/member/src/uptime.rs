//! A steady clock that goes on while the machine is suspended.
//!
//! On Linux, `Instant` does not. A member that went by it would wake believing that no time had
//! passed, and so that its log was still fresh (R7).

use std::{ops::Add, time::Duration};

use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// A moment, as the time since the machine started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Uptime(Duration);

impl Uptime {
    /// The present.
    pub fn now() -> Self {
        Self(read(CLOCK))
    }

    /// How much later this is than `earlier`, or zero.
    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Uptime {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0 + later)
    }
}

fn read(clock: ClockId) -> Duration {
    let time = Duration::try_from(clock_gettime(clock)).expect("a steady clock is not negative");
    #[cfg(all(test, target_os = "linux"))]
    let time = time + tests::suspended_by(clock);
    time
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::{Status, driver::Clocks};

    thread_local! {
        /// A test cannot suspend its machine, so it moves the one clock that would have gone on.
        static SUSPENDED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    pub fn suspended_by(clock: ClockId) -> Duration {
        if clock == ClockId::Boottime { SUSPENDED.get() } else { Duration::ZERO }
    }

    #[test]
    fn a_member_that_wakes_from_a_suspension_knows_that_its_log_is_old() {
        let clocks = Clocks::start();
        let in_an_hour = Some(clocks.uptime_at(3_600_000));
        let status = Status { stale_at: in_an_hour, fresh_until: in_an_hour, ..Status::default() };
        assert!(!status.is_stale() && !status.is_log_old());
        SUSPENDED.set(Duration::from_secs(3_600));
        assert!(status.is_stale() && status.is_log_old());
        assert!(clocks.now().steady_ms >= 3_600_000);
    }
}
