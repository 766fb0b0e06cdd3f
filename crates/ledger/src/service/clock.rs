//! The ledger's time (G25). A round's closing time can never be taken back, so a jump forward of
//! the wall clock is doubted until the committee's log confirms it, or it has lasted.

use std::time::{Duration, SystemTime};

use larkspur_api::uptime::Uptime;

use crate::{Forced, LedgerState, Rejection};

/// A smaller jump is believed at once. If it is wrong, it costs forcing a sixth of a usual lifetime.
const MAX_JUMP: Duration = Duration::from_secs(10);
/// The same at a start, where a jump is most often the time that the ledger was down. It is less
/// than the hour by which a clock that is set to local time errs.
const MAX_JUMP_AT_START: Duration = Duration::from_secs(30 * 60);
/// Believing a false jump stops forcing for as long as the jump is, so a jump must last for this
/// fraction of its size, and for a round at least. That of a year must last for 44 hours.
const LASTING_DIVISOR: u32 = 200;

/// How often the clock must be read while it is in doubt, so that a longer gap shows a pause.
pub(super) fn tick(round_length: Duration) -> Duration {
    (round_length / 8).max(Duration::from_millis(25))
}

/// What the wall clock and the steady clock say at one moment.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub(super) wall_ms: u64,
    steady: Uptime,
}

impl Reading {
    pub(super) fn now() -> Self {
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { wall_ms, steady: Uptime::now() }
    }
}

pub(super) struct Clock {
    round_length: Duration,
    /// The latest time that was believed, and when. Time runs on from it by the steady clock.
    believed: Reading,
    /// That of the newest posted batch.
    log_time_ms: u64,
    doubt: Option<Doubt>,
    /// When the ledger was last known to be running.
    awake: Uptime,
}

struct Doubt {
    /// Since when the jump has lasted with no batch to contradict it, moved on by every pause.
    since: Uptime,
    origin: Origin,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// The clock jumped while the ledger ran.
    Jump,
    /// It was far ahead of the last round at the start, as after an outage.
    Start,
    /// It was ahead of a quorum of members' clocks at the start.
    Members,
}

impl Clock {
    pub(super) fn new(round_length: Duration, state: &LedgerState, now: Reading) -> Self {
        let log_time_ms = state.posted().log_time_ms;
        let known_ms = state.last_round().map_or(now.wall_ms, |it| it.closed_ms.max(log_time_ms));
        let believed = Reading { wall_ms: known_ms, ..now };
        let mut clock =
            Self { round_length, believed, log_time_ms, doubt: None, awake: now.steady };
        if clock.jump(now) > MAX_JUMP_AT_START + round_length {
            clock.begin_doubt(now, Origin::Start);
        } else {
            clock.believe(now);
        }
        clock
    }

    /// Starts again, now that the clocks of a quorum of members are at least `lead_ms` behind the wall
    /// clock. Call it only before anything new is signed, and again whenever that figure changes.
    pub(super) fn compare_with_members(&mut self, state: &LedgerState, now: Reading, lead_ms: u64) {
        let closed_ms = state.last_round().map_or(0, |it| it.closed_ms);
        let known_ms = closed_ms.max(self.log_time_ms).max(now.wall_ms.saturating_sub(lead_ms));
        if Duration::from_millis(now.wall_ms.saturating_sub(known_ms)) > MAX_JUMP {
            self.believed = Reading { wall_ms: known_ms, ..now };
            self.begin_doubt(now, Origin::Members);
        } else if self.doubt.as_ref().is_some_and(|it| it.origin == Origin::Members) {
            *self = Self::new(self.round_length, state, now);
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Call it with every reading. No batch can be posted while the ledger is paused, or waits for
    /// its disk, so that time does not count toward a jump's having lasted.
    pub(super) fn skip_pause(&mut self, now: Reading) {
        let gap = now.steady.since(std::mem::replace(&mut self.awake, now.steady));
        if gap > 2 * tick(self.round_length)
            && let Some(doubt) = &mut self.doubt
        {
            doubt.since = doubt.since + gap;
        }
    }

    /// The time at which a round may close now. It is never later than the wall clock.
    pub(super) fn time_ms(&mut self, state: &LedgerState, now: Reading) -> u64 {
        if state.posted().log_time_ms > self.log_time_ms {
            self.log_time_ms = state.posted().log_time_ms;
            self.advance(Reading { wall_ms: self.log_time_ms.min(now.wall_ms), ..now });
            self.doubt.iter_mut().for_each(|doubt| doubt.since = now.steady);
        }
        let jump = self.jump(now);
        let must_last = self.round_length.max(jump / LASTING_DIVISOR);
        let has_lasted =
            self.doubt.as_ref().is_some_and(|it| now.steady.since(it.since) >= must_last);
        if jump <= MAX_JUMP || has_lasted {
            self.believe(now);
        } else if self.doubt.is_none() {
            self.begin_doubt(now, Origin::Jump);
        }
        now.wall_ms.min(self.steady_ms(now))
    }

    /// Calls `force` with the time by which to judge an expiry.
    ///
    /// Forcing must work at once after any outage, with no committee. So at a start the wall clock
    /// judges, and a sender whose expiry fits it confirms it. If members have told another time, that
    /// comes first. It refuses nothing that the wall clock allows, so no quorum can stop forcing.
    pub(super) fn judge(
        &mut self,
        state: &mut LedgerState,
        now: Reading,
        force: impl Fn(&mut LedgerState, u64) -> Result<Forced, Rejection>,
    ) -> Result<Forced, Rejection> {
        let time_ms = self.time_ms(state, now);
        match self.doubt.as_ref().map(|doubt| doubt.origin) {
            None | Some(Origin::Jump) => return force(state, time_ms),
            Some(Origin::Members) => match force(state, time_ms) {
                Err(Rejection::ExpiryTooFar(_)) => {}
                forced => return forced,
            },
            Some(Origin::Start) => {}
        }
        let usage = state.inbox_usage();
        let forced = force(state, now.wall_ms);
        if state.inbox_usage() != usage {
            self.believe(now);
        }
        forced
    }

    fn steady_ms(&self, now: Reading) -> u64 {
        self.believed
            .wall_ms
            .saturating_add(now.steady.since(self.believed.steady).as_millis() as u64)
    }

    /// How far the wall clock is ahead of the time that is believed.
    fn jump(&self, now: Reading) -> Duration {
        Duration::from_millis(now.wall_ms.saturating_sub(self.steady_ms(now)))
    }

    /// It never goes back, so that a wall clock's return from a jump back is believed at once.
    fn advance(&mut self, to: Reading) {
        if to.wall_ms > self.steady_ms(to) {
            self.believed = to;
        }
    }

    fn believe(&mut self, now: Reading) {
        self.advance(now);
        if self.doubt.take().is_some() {
            tracing::info!("the ledger follows its wall clock again");
        }
    }

    fn begin_doubt(&mut self, now: Reading, origin: Origin) {
        let seconds = self.jump(now).as_secs();
        tracing::error!(
            seconds,
            "the wall clock has jumped ahead, and is not believed yet: check it"
        );
        self.doubt = Some(Doubt { since: now.steady, origin });
    }
}

#[cfg(test)]
mod tests;
