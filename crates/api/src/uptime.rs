//! A steady clock that goes on while the machine is suspended.
//!
//! On Linux, `Instant` does not. A member that went by it would wake believing that no time had
//! passed, and so that its log was still fresh (R7). The ledger would doubt its wall clock (G25).

use std::{ops::Add, time::Duration};

use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// A moment, as the time since the machine started. The default is that start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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
    #[cfg(all(feature = "fixtures", target_os = "linux"))]
    let time = time + fixtures::suspended_by(clock);
    time
}

/// A test cannot suspend its machine, so it moves the one clock that would have gone on.
#[cfg(all(feature = "fixtures", target_os = "linux"))]
pub mod fixtures {
    use std::cell::Cell;

    use super::{ClockId, Duration};

    thread_local! {
        static SUSPENDED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    /// To this thread, the machine has been suspended for so long.
    pub fn suspend(time: Duration) {
        SUSPENDED.set(SUSPENDED.get() + time);
    }

    pub(super) fn suspended_by(clock: ClockId) -> Duration {
        if clock == ClockId::Boottime { SUSPENDED.get() } else { Duration::ZERO }
    }
}
