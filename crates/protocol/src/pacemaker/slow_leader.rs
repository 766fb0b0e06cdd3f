//! Asking a slow leader to hand over (T10).
//!
//! The deadline must be long enough for any honest leader, so one that is slow but meets it could
//! add 400 ms to every transaction for its whole term. This test is much tighter. It may therefore be
//! wrong, and so all that it can bring about is a handover, which costs clients next to nothing.

use larkspur_proof::{Committee, Height};

use crate::{Tuning, clock::Clock};

/// A leader is slow once it has been late for this long in all.
const TOLERATED_MS: u64 = 30;
/// It is forgiven 1 ms of that for each this many in which it is not late.
const FORGIVING_MS: u64 = 8;
/// No step counts for more than this, as a long wait for a step is the fault of this member's machine.
const SAMPLE_MS: u64 = 10;
/// A leader that is held up is late once this many blocks have left out a bundle that it owes. One that
/// waits for certificates proposes empty blocks, but not so many within a deadline (E5).
const PASSING_BLOCKS: u64 = 3;

/// What a leader is allowed beyond its block interval and its message's delay. It covers the waits
/// for a step and for a batch of signatures (Q2, Q3), and acknowledgements that reach the leader late.
/// Where operators have raised `timeout_ms` for machines that stall, it grows too.
pub fn proposal_slack_ms(tuning: &Tuning) -> u64 {
    tuning.timeout_ms.max(Tuning::default().timeout_ms) / 25
}

/// What a member can tell of how soon the leader proposes.
#[derive(Clone, Copy, Debug, Default)]
pub enum Promptness {
    /// The leader waits for votes or certificates, or this member cannot tell what it has proposed.
    #[default]
    Excused,
    /// It has proposed all of this member's bundles that a quorum has acknowledged.
    UpToDate,
    /// It has left one out since `since_ms`. A prompt leader needs `allowed_ms`.
    Owing { since_ms: u64, allowed_ms: u64 },
    /// The same, but it may be waiting for votes or certificates. Its `newest` block had room for the bundle.
    HeldUp { since_ms: u64, allowed_ms: u64, newest: Height },
}

/// This member's judgement of one view's leader.
pub struct SlowLeader {
    excused_ms: u64,
    /// While the leader is held up: since when it has owed a bundle, and its newest block when that was due.
    left_out: Option<(u64, Height)>,
    sampled_ms: u64,
    /// The lateness that is not forgiven, times [`FORGIVING_MS`].
    debt: u64,
    is_slow: bool,
    is_asked: bool,
    due_ms: Option<u64>,
    /// Whether any member asks at present.
    is_accused: bool,
}

impl SlowLeader {
    pub fn new(now_ms: u64) -> Self {
        let (is_slow, is_asked, is_accused) = Default::default();
        Self {
            excused_ms: now_ms,
            left_out: None,
            sampled_ms: now_ms,
            debt: 0,
            is_slow,
            is_asked,
            due_ms: None,
            is_accused,
        }
    }

    /// Whether this member asks for a handover. It never takes that back within a view.
    pub fn is_slow(&self) -> bool {
        self.is_slow || self.is_asked
    }

    /// Whether f+1 members have asked, so that an honest leader hands over.
    pub fn is_asked(&self) -> bool {
        self.is_asked
    }

    /// Whether another member finds the leader slow, and this one does not yet.
    pub fn is_in_doubt(&self) -> bool {
        self.is_accused && !self.is_slow()
    }

    /// Since when a quorum has asked, so that the handover is due (T4).
    pub fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    pub fn observe(&mut self, clock: &Clock, promptness: Promptness) {
        let passed_ms = clock.now_ms - std::mem::replace(&mut self.sampled_ms, clock.now_ms);
        let late_ms = match promptness {
            Promptness::Owing { since_ms, allowed_ms } if !self.is_slow() => {
                let owed_ms = since_ms.max(self.excused_ms).saturating_add(allowed_ms);
                clock.passed(owed_ms, 0).then(|| clock.now_ms - owed_ms)
            }
            Promptness::HeldUp { since_ms, allowed_ms, newest }
                if !self.is_slow()
                    && clock.passed(since_ms, allowed_ms)
                    && self.is_passed_over(since_ms, newest) =>
            {
                Some(passed_ms)
            }
            Promptness::Excused | Promptness::HeldUp { .. } => {
                self.excused_ms = clock.now_ms;
                None
            }
            _ => None,
        };
        let Some(late_ms) = late_ms else {
            self.debt = self.debt.saturating_sub(passed_ms);
            return;
        };
        self.debt += FORGIVING_MS * late_ms.min(passed_ms).min(SAMPLE_MS);
        self.is_slow = self.debt >= FORGIVING_MS * TOLERATED_MS;
        clock.wake_in(SAMPLE_MS);
    }

    fn is_passed_over(&mut self, since_ms: u64, newest: Height) -> bool {
        self.left_out.take_if(|(known_ms, _)| *known_ms != since_ms);
        newest >= self.left_out.get_or_insert((since_ms, newest)).1.plus(PASSING_BLOCKS)
    }

    /// As in Bracha's reliable broadcast, a member joins f+1 that ask. So if any honest member sees a
    /// quorum, the leader sees f+1, and if f+1 honest members ask, every honest member sees a quorum.
    pub fn count_requests(&mut self, committee: &Committee, members: usize, now_ms: u64) {
        self.is_accused = members > 0;
        self.is_asked |= members > committee.max_faulty();
        if members >= committee.quorum() {
            self.due_ms.get_or_insert(now_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;

    /// When the leader is first found slow, if it is `promptness` at each step.
    fn slow_at_ms(step_ms: usize, promptness: impl Fn(u64) -> Promptness) -> Option<u64> {
        let mut leader = SlowLeader::new(0);
        (0..10_000).step_by(step_ms).find(|&now_ms| {
            let clock = Clock::new(Now { steady_ms: now_ms, unix_ms: 0 });
            leader.observe(&clock, promptness(now_ms));
            leader.is_slow()
        })
    }

    /// A leader that is allowed 80 ms, and takes `takes_ms` once in each `every_ms`.
    fn now_and_then(takes_ms: u64, every_ms: u64) -> impl Fn(u64) -> Promptness {
        move |now_ms| match now_ms % every_ms {
            waited_ms if waited_ms > takes_ms => Promptness::UpToDate,
            waited_ms => Promptness::Owing { since_ms: now_ms - waited_ms, allowed_ms: 80 },
        }
    }

    #[test]
    fn a_leader_is_slow_if_it_is_late_for_long_or_often() {
        assert_eq!(slow_at_ms(1, now_and_then(200, 1_000)), Some(110));
        assert_eq!(slow_at_ms(1, now_and_then(100, 1_000)), None);
        assert_eq!(slow_at_ms(1, now_and_then(100, 120)), Some(335));
    }

    #[test]
    fn a_stall_of_the_member_that_judges_is_not_held_against_the_leader() {
        assert_eq!(slow_at_ms(500, now_and_then(500, 1_000)), None);
    }

    #[test]
    fn a_leader_that_is_held_up_is_slow_only_if_its_blocks_keep_leaving_a_bundle_out() {
        let with_blocks_every = |every_ms: u64| {
            slow_at_ms(1, |now_ms| Promptness::HeldUp {
                since_ms: 0,
                allowed_ms: 80,
                newest: Height(now_ms / every_ms),
            })
        };
        assert_eq!([10, 4_000].map(with_blocks_every), [Some(139), None]);
    }

    #[test]
    fn the_time_counts_from_when_the_leader_was_last_excused() {
        let owing = Promptness::Owing { since_ms: 0, allowed_ms: 80 };
        let promptness = |now_ms| if now_ms <= 300 { Promptness::Excused } else { owing };
        assert_eq!(slow_at_ms(1, promptness), Some(410));
    }
}
