//! How much of a member's lanes a leader proposes before it is available (L8): the member's *advance*.
//!
//! The leader may have to serve all of that to every voter, and its signatures may be unchecked. Each
//! member has its own limit, and loses it only by its own bundles, so Byzantine members cannot use up
//! what honest ones are allowed.

use larkspur_chain::BundleRef;
use larkspur_proof::{MemberId, MemberSet};

use super::pool::Pool;
use crate::context::Context;

/// Requests for a lane's bundles count together if they come within this time of the first. It is also
/// how long a lane loses its advance the first time, as an honest member's link can stall too.
const SHORT_PAUSE_MS: u64 = 2_000;

/// A bulk lane leaves one part in this many of the advance for its member's light lane.
const LIGHT_RESERVE_PARTS: usize = 4;

/// What a leader may still put at risk of each member's bundles.
pub struct Advances {
    max_faulty: usize,
    light_reserve_bytes: usize,
    /// By member.
    left_bytes: Vec<usize>,
}

impl Advances {
    /// f members together get half of a full block. At its least, twenty copies of that take 170 ms on a
    /// link of 1 Gbit/s, which the deadline allows for.
    pub fn full(cx: &Context) -> Self {
        let max_faulty = cx.committee.max_faulty();
        Self::new(cx.committee.size(), max_faulty, cx.optimistic_bytes() / max_faulty.max(1))
    }

    pub fn new(size: usize, max_faulty: usize, bytes: usize) -> Self {
        let light_reserve_bytes = bytes / LIGHT_RESERVE_PARTS;
        Self { max_faulty, light_reserve_bytes, left_bytes: vec![bytes; size] }
    }

    pub fn allow(&self, pool: &Pool, name: &BundleRef) -> bool {
        let reserved = if name.lane.is_bulk() { self.light_reserve_bytes } else { 0 };
        let left_bytes = self.left_bytes[name.lane.member().index()].saturating_sub(reserved);
        self.at_risk_bytes(pool, name) <= left_bytes
    }

    /// Counts a bundle of a block that is not in the log yet.
    pub fn take(&mut self, pool: &Pool, name: &BundleRef) {
        let (index, bytes) = (name.lane.member().index(), self.at_risk_bytes(pool, name));
        self.left_bytes[index] = self.left_bytes[index].saturating_sub(bytes);
    }

    /// How much of a bundle the leader may have to serve to each voter. It shares that with the other
    /// holders, of which f may be lying. A bulk bundle may also wait in a long queue at the voters that
    /// have yet to acknowledge it, so more than a few holders do not make it count for less.
    fn at_risk_bytes(&self, pool: &Pool, name: &BundleRef) -> usize {
        let availability = &pool[name.lane].availability;
        let holders = availability.tally(name).map_or(0, |tally| tally.acknowledged.len());
        let most = if name.lane.is_bulk() { 1 + self.max_faulty / 3 } else { usize::MAX };
        let honest = holders.saturating_sub(self.max_faulty).clamp(1, most);
        if availability.is_available(name) { 0 } else { name.load.bytes.div_ceil(honest) }
    }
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
