//! How much of each lane a leader proposes before it is available (L8): the lane's *advance*.
//!
//! The leader may have to serve all of that to every voter. Each lane has its own limit, and loses it
//! only by its own bundles, so Byzantine lanes cannot use up what honest ones are allowed.

use larkspur_proof::{MemberId, MemberSet};

use super::QUEUE_MS;
use crate::{Load, context::Context};

/// Requests for a lane's bundles count together if they come within this time of the first. It is also
/// how long a lane loses its advance the first time, as an honest member's link can stall too.
const SHORT_PAUSE_MS: u64 = 2_000;

/// With manifests, a lane's advance grows to at most this many times the usual one.
const MOST_TIMES: usize = 4;

/// The most that a lane may put at risk. So f lanes together get half of a full block. At its least,
/// twenty copies of that take 170 ms on a link of 1 Gbit/s, which the deadline allows for.
///
/// That is about 45 ms of an even load, and acknowledgements take longer. A vote with manifests waits for
/// one more message (V11), so to make up for that a lane then gets half of its recent growth (L12).
pub fn advance_bytes(cx: &Context, growth: Load) -> usize {
    let usual = cx.optimistic_bytes() / cx.committee.max_faulty().max(1);
    if cx.takes_manifests() { (growth.bytes / 2).clamp(usual, MOST_TIMES * usual) } else { usual }
}

/// Whether a lane's bundles queue on their way to its holders, as one that came at `since_ms` is not
/// available yet. Voters that take manifests would not ask for such a bundle, so nothing else would end the
/// lane's advance, and every block would wait for that queue.
pub fn is_link_full(cx: &Context, since_ms: Option<u64>) -> bool {
    let usual_ms = cx.round_trip_ms + cx.tick_ms() + QUEUE_MS;
    cx.takes_manifests() && since_ms.is_some_and(|since_ms| since_ms + usual_ms < cx.clock.now_ms)
}

/// Who has lately had to ask for one lane's bundles.
#[derive(Clone, Copy, Default)]
pub struct Shortage {
    askers: MemberSet,
    since_ms: u64,
    paused_until_ms: Option<u64>,
}

impl Shortage {
    /// A member has asked for a bundle that is not available. Once f+1 have, an honest one lacked it:
    /// the lane keeps its bundles from some members, or its link is so full that proposals overtake them.
    pub fn on_asked(&mut self, by: MemberId, max_faulty: usize, now_ms: u64, term_ms: u64) {
        if self.is_paused(now_ms) {
            return;
        }
        if self.askers.is_empty() || self.since_ms + SHORT_PAUSE_MS <= now_ms {
            (self.askers, self.since_ms) = (MemberSet::default(), now_ms);
        }
        self.askers.insert(by);
        if self.askers.len() > max_faulty {
            let is_repeated = self.paused_until_ms.is_some_and(|it| now_ms - it < term_ms);
            let pause_ms = SHORT_PAUSE_MS.max(if is_repeated { term_ms } else { 0 });
            self.paused_until_ms = Some(now_ms.saturating_add(pause_ms));
        }
    }

    /// Whether the lane has no advance.
    pub fn is_paused(&self, now_ms: u64) -> bool {
        self.paused_until_ms.is_some_and(|until_ms| now_ms < until_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_loses_its_advance_when_f_plus_one_ask_and_for_a_term_if_they_do_again() {
        let mut shortage = Shortage::default();
        let mut paused_for_ms = |at_ms: u64, askers: std::ops::Range<u8>| {
            askers.for_each(|by| shortage.on_asked(MemberId(by), 2, at_ms, 10_000));
            (0..).find(|ms| !shortage.is_paused(at_ms + ms)).unwrap()
        };
        assert_eq!(paused_for_ms(0, 0..2), 0);
        assert_eq!(paused_for_ms(1_000, 0..2), 0, "the same two");
        assert_eq!(paused_for_ms(2_000, 2..3), 0, "the first two are forgotten");
        assert_eq!(paused_for_ms(2_100, 0..2), 2_000);
        assert_eq!(paused_for_ms(2_200, 3..7), 1_900, "more requests for the same bundles");
        assert_eq!(paused_for_ms(5_000, 0..3), 10_000);
        assert_eq!(paused_for_ms(25_000, 0..3), 2_000);
    }
}
