//! Tells a member that has stopped confirming from a committee that is slow.
//!
//! A timeout cannot tell them apart, and would resend everything just when the committee can
//! least bear it. So a member is judged only against the others. It goes on trial when its oldest
//! transaction is late, and one that was sent no earlier has been confirmed. It must then answer
//! the oldest part of its backlog within a grace, on a clock that runs only while new batches
//! keep coming: a change of leader convicts nobody.

use std::time::{Duration, Instant};

use larkspur_proof::Height;

use super::link::Link;

/// The grace of a member with no backlog, beyond its round trip.
const GRACE: Duration = Duration::from_millis(50);
/// More for each transaction that it holds: the more a mistake would resend, the longer we wait.
const GRACE_PER_TRANSACTION: Duration = Duration::from_micros(20);
/// A member on trial must answer one in this many, so a trickle of answers does not save it.
const BACKLOG_SHARE: usize = 8;
/// How long the clock runs after each new batch. Under [`GRACE`], so one batch convicts nobody.
const CLOCK_RUNS_FOR: Duration = Duration::from_millis(40);

/// What a member must do, and by when.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// It must answer every attempt up to this number.
    through: u64,
    /// On the watchdog's clock.
    deadline: Duration,
}

pub struct Watchdog {
    hedge_after: Duration,
    /// The newest batch that has confirmed anything of ours, and when it first did.
    height: Height,
    height_seen_at: Instant,
    /// The latest time at which something now confirmed had been sent.
    frontier: Option<Instant>,
    clock: Duration,
    clock_read_at: Instant,
}

impl Watchdog {
    pub fn new(hedge_after: Duration, now: Instant) -> Self {
        Self {
            hedge_after,
            height: Height(0),
            height_seen_at: now,
            frontier: None,
            clock: Duration::ZERO,
            clock_read_at: now,
        }
    }

    /// The batch at `height` has confirmed a transaction that was sent at `sent_at`.
    pub fn confirmed(&mut self, height: Height, sent_at: Instant, now: Instant) {
        if height > self.height {
            self.advance(now);
            (self.height, self.height_seen_at) = (height, now);
        }
        // A transaction that is submitted again is answered from an old batch, even in a stall.
        if height == self.height && sent_at <= self.height_seen_at {
            self.frontier = self.frontier.max(Some(sent_at));
        }
    }

    /// Whether the member has failed a trial. Call it every few milliseconds.
    pub fn convicts(&mut self, link: &mut Link, now: Instant) -> bool {
        self.advance(now);
        let Some((&number, oldest)) = link.attempts.first_key_value() else {
            link.trial = None;
            return false;
        };
        if let Some(trial) = link.trial.filter(|trial| number <= trial.through) {
            return self.clock >= trial.deadline;
        }
        let late = self.height_seen_at + GRACE >= oldest.sent_at + self.hedge_after;
        let overtaken = self.frontier >= Some(oldest.sent_at);
        let backlog = link.attempts.len();
        link.trial = (late && overtaken).then(|| Trial {
            through: link.attempts.keys().nth(backlog / BACKLOG_SHARE).map_or(number, |&last| last),
            deadline: self.clock + GRACE + link.round_trip + GRACE_PER_TRANSACTION * backlog as u32,
        });
        false
    }

    fn advance(&mut self, now: Instant) {
        let stopped_at = now.min(self.height_seen_at + CLOCK_RUNS_FOR);
        self.clock += stopped_at.saturating_duration_since(self.clock_read_at);
        self.clock_read_at = now;
    }
}
