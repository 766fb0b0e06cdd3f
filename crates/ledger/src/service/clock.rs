//! The ledger's time (G25). A round's closing time can never be taken back, so a jump forward of
//! the wall clock moves it only as far as the committee's log, or a sender's expiry, confirms.

use std::time::{Duration, SystemTime};

use larkspur_api::uptime::Uptime;

use crate::{Forced, LedgerState, Rejection};

/// A smaller jump is believed at once. If it is wrong, it costs forcing a sixth of a usual lifetime.
pub(super) const MAX_JUMP: Duration = Duration::from_secs(10);
/// At a start, a jump is most often the time that the ledger was down, so a smaller one raises no alarm.
/// It is less than the hour by which a clock that is set to local time errs.
const USUAL_OUTAGE: Duration = Duration::from_secs(30 * 60);
/// Believing a false jump stops forcing for as long as the jump is, so no sender can confirm one until
/// it has lasted for this fraction of its size, and for a round. That of a year must last for 44 hours.
const LASTING_DIVISOR: u32 = 200;

/// How often the clock must be read while it is in doubt, so that a longer gap shows a pause.
pub(super) fn tick(round_length: Duration) -> Duration {
    (round_length / 8).max(Duration::from_millis(25))
}

/// What the wall clock and the steady clock say at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reading {
    pub(super) wall_ms: u64,
    pub(super) steady: Uptime,
}

impl Reading {
    pub(super) fn now() -> Self {
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { wall_ms, steady: Uptime::now() }
    }

    /// This time, carried on by the steady clock.
    pub(super) fn carried_to(self, now: Self) -> u64 {
        self.wall_ms.saturating_add(now.steady.since(self.steady).as_millis() as u64)
    }
}

/// The wall clock for members to compare theirs with (T5), unless it has jumped since it was first told.
/// Members that share its time source must not take the same jump for a confirmation.
pub(super) fn told_ms() -> Option<u64> {
    static FIRST: std::sync::LazyLock<Reading> = std::sync::LazyLock::new(Reading::now);
    let (first, now) = (*FIRST, Reading::now());
    let jump = Duration::from_millis(first.carried_to(now).abs_diff(now.wall_ms));
    (jump <= MAX_JUMP).then_some(now.wall_ms)
}

pub(super) struct Clock {
    round_length: Duration,
    /// The latest time that was believed, and when. Time runs on from it by the steady clock.
    pub(super) believed: Reading,
    /// That of the newest posted batch.
    log_time_ms: u64,
    doubt: Option<Doubt>,
    /// What [`Self::resume`] was given.
    resumed: Option<Reading>,
    /// When the ledger was last known to be running.
    awake: Uptime,
}

struct Doubt {
    /// Since when the jump has lasted with no batch or quorum to contradict it, moved on by every pause.
    since: Uptime,
    origin: Origin,
    has_lasted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// The clock jumped while the ledger ran.
    Jump,
    /// It was ahead of the last round at the start, by a usual outage.
    Outage,
    /// It was further ahead than that.
    Start,
    /// It was ahead of a quorum of members' clocks at the start.
    Members,
}

impl Clock {
    pub(super) fn new(round_length: Duration, state: &LedgerState, now: Reading) -> Self {
        let log_time_ms = state.posted().log_time_ms;
        let known_ms = state.last_round().map_or(now.wall_ms, |it| it.closed_ms.max(log_time_ms));
        let believed = Reading { wall_ms: known_ms, ..now };
        let mut clock = Self {
            round_length,
            believed,
            log_time_ms,
            doubt: None,
            resumed: None,
            awake: now.steady,
        };
        match clock.jump(now).saturating_sub(round_length) {
            jump if jump > USUAL_OUTAGE => clock.begin_doubt(now, Origin::Start),
            jump if jump > MAX_JUMP => clock.begin_doubt(now, Origin::Outage),
            _ => clock.believe(now),
        }
        clock
    }

    /// Goes on from the time of the last run on this machine (G22j), as if the ledger had not stopped.
    pub(super) fn resume(&mut self, state: &LedgerState, now: Reading, time_ms: u64) {
        self.believed = Reading { wall_ms: time_ms.max(self.log_time_ms), ..now };
        (self.resumed, self.doubt) = (Some(self.believed), None);
        self.time_ms(state, now);
    }

    /// Starts again, now that the clocks of a quorum of members are at least `lead_ms` behind the wall
    /// clock. Call it only before anything new is signed, and again whenever that figure changes.
    pub(super) fn compare_with_members(&mut self, state: &LedgerState, now: Reading, lead_ms: u64) {
        // The time is known, and no sender may move it.
        if self.origin() == Some(Origin::Jump) {
            return;
        }
        let closed_ms = state.last_round().map_or(0, |it| it.closed_ms);
        let known_ms = closed_ms.max(self.log_time_ms).max(now.wall_ms.saturating_sub(lead_ms));
        if Duration::from_millis(now.wall_ms.saturating_sub(known_ms)) > MAX_JUMP {
            self.believed = Reading { wall_ms: known_ms, ..now };
            if self.origin() != Some(Origin::Members) {
                self.begin_doubt(now, Origin::Members);
            }
        } else if self.origin() == Some(Origin::Members) {
            let Self { resumed, .. } =
                std::mem::replace(self, Self::new(self.round_length, state, now));
            resumed.into_iter().for_each(|it| self.resume(state, now, it.carried_to(now)));
        }
    }

    /// The same for members that called too late for that. They show that it was no outage.
    pub(super) fn hear_late_members(&mut self, lead_ms: u64) {
        if let Some(doubt) = self.doubt.as_mut().filter(|it| it.origin != Origin::Jump)
            && Duration::from_millis(lead_ms) > MAX_JUMP
        {
            doubt.origin = Origin::Members;
        }
    }

    /// A quorum still told the time from before the jump `at` that moment. That holds the jump off as a
    /// batch does, also while none can be posted, and so gives a quorum no power that it lacked.
    pub(super) fn hear_quorum_behind(&mut self, at: Uptime) {
        if let Some(doubt) = self.doubt.as_mut().filter(|it| it.origin == Origin::Jump) {
            doubt.since = doubt.since.max(at);
        }
    }

    fn origin(&self) -> Option<Origin> {
        self.doubt.as_ref().map(|doubt| doubt.origin)
    }

    /// Whether the wall clock is more likely wrong than right.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubt.as_ref().is_some_and(|it| it.origin != Origin::Outage && !it.has_lasted)
    }

    /// Whether the time that is believed is more than a lower bound.
    pub(super) fn is_known(&self) -> bool {
        self.doubt.as_ref().is_none_or(|it| it.origin == Origin::Jump && !it.has_lasted)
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
        let closed_ms = state.last_round().map_or(0, |it| it.closed_ms);
        self.advance(Reading { wall_ms: closed_ms.min(now.wall_ms), ..now });
        let jump = self.jump(now);
        let must_last = self.round_length.max(jump / LASTING_DIVISOR);
        // The last run may have gone on for a round after its last close.
        let is_from_start = matches!(self.origin(), Some(Origin::Outage | Origin::Start));
        let slack = if is_from_start { self.round_length } else { Duration::ZERO };
        match &mut self.doubt {
            _ if jump <= MAX_JUMP + slack => self.believe(now),
            Some(doubt) => doubt.has_lasted = now.steady.since(doubt.since) >= must_last,
            None => self.begin_doubt(now, Origin::Jump),
        }
        now.wall_ms.min(self.steady_ms(now))
    }

    /// Calls `force` with the time by which to judge an expiry.
    ///
    /// Forcing must work at once after any outage, with no committee. So unless the time is known the wall
    /// clock judges, and a slot moves its round's close as far as its expiry needs (G11). If members have
    /// told another time, that comes first. It refuses nothing that the wall clock allows, so no quorum
    /// can stop forcing.
    pub(super) fn judge(
        &mut self,
        state: &mut LedgerState,
        now: Reading,
        force: impl Fn(&mut LedgerState, u64) -> Result<Forced, Rejection>,
    ) -> Result<Forced, Rejection> {
        let time_ms = self.time_ms(state, now);
        if self.is_known() {
            return force(state, time_ms);
        }
        if self.origin() == Some(Origin::Members) {
            match force(state, time_ms) {
                Err(Rejection::ExpiryTooFar(_)) => {}
                forced => return forced,
            }
        }
        let forced = force(state, now.wall_ms)?;
        let lifetime_ms = state.committee().parameters().max_lifetime_ms.into();
        let expiry_ms = state.open().last().map_or(0, |it| it.id().expiry_ms());
        self.advance(Reading {
            wall_ms: expiry_ms.saturating_sub(lifetime_ms).min(now.wall_ms),
            ..now
        });
        Ok(forced)
    }

    /// A sender waits for a round that closes after `expiry_ms`, to prove an absence with no committee (G18).
    pub(super) fn pass(&mut self, now: Reading, expiry_ms: u64) {
        let is_contradicted = self.origin() == Some(Origin::Members) && self.is_in_doubt();
        if !self.is_known() && !is_contradicted && expiry_ms <= now.wall_ms {
            self.advance(Reading { wall_ms: expiry_ms, ..now });
        }
    }

    fn steady_ms(&self, now: Reading) -> u64 {
        self.believed.carried_to(now)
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
        if origin != Origin::Outage {
            tracing::error!(
                seconds,
                "the wall clock has jumped ahead, and is not believed yet: check it"
            );
        }
        self.doubt = Some(Doubt { since: now.steady, origin, has_lasted: false });
    }
}

#[cfg(test)]
mod tests;
