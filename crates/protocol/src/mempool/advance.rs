//! How much of a member's lanes a leader proposes before it is available (L8): the member's *advance*.
//!
//! The leader may have to serve all of that to every voter, and its signatures may be unchecked. Each
//! member has its own limit, and loses it only by its own bundles, so Byzantine members cannot use up
//! what honest ones are allowed.

use larkspur_chain::{BundleRef, Lane, Load};
use larkspur_proof::{Committee, MemberId, MemberSet};

use super::pool::{Pool, PooledLane};
use crate::context::Context;

/// Requests for a lane's bundles count together if they come within this time of the first. It is also
/// how long a lane loses its advance the first time, as an honest member's link can stall too.
const SHORT_PAUSE_MS: u64 = 2_000;

/// A bulk lane has a queue if a bundle is not available this many round trips and a tick after it came.
/// That is less than a lane that uses all its credit has (L6).
const QUEUE_ROUND_TRIPS: u64 = 3;
/// Or this long, if that is longer. On short round trips the checks take most of the time.
const LEAST_QUEUE_MS: u64 = 150;
/// A bulk lane may always have this many full bundles unchecked in the chain, which is its first credit (L6).
const LEAST_UNCHECKED_BUNDLES: usize = 2;

/// What a leader may still propose of each member's bundles that are not available.
pub struct Advances {
    me: MemberId,
    max_faulty: usize,
    quorum: usize,
    /// By member.
    left: Vec<Advance>,
    /// By member: what its bulk lane leaves for its light one.
    reserved_bytes: Vec<usize>,
}

#[derive(Clone, Copy)]
pub struct Advance {
    /// What the leader may have to serve to each voter, of both lanes.
    pub risk_bytes: usize,
    /// How much of the bulk lane the chain may hold that may be unchecked.
    pub unchecked_bytes: usize,
    /// Whether the bulk lane has a queue. Light bundles would wait for that if it were in the chain. So the
    /// lane then has only a small advance, and leaves a quarter of `risk_bytes` for the light lane.
    pub has_queue: bool,
}

impl Advances {
    /// f members together may put half of a full block at risk. At its least, twenty copies of that take
    /// 170 ms on a link of 1 Gbit/s, which the deadline allows for. A bulk lane may have unchecked only
    /// what it has lately added to the log in half of a deadline, and nothing unless the leader's jobs have
    /// capacity (L6).
    pub fn full(cx: &Context, pool: &Pool, has_capacity: bool) -> Self {
        let now_ms = cx.clock.now_ms;
        let queue_ms = LEAST_QUEUE_MS.max(QUEUE_ROUND_TRIPS * cx.round_trip_ms) + cx.tick_ms();
        let advance = |bulk: &PooledLane| Advance {
            risk_bytes: cx.optimistic_bytes() / cx.committee.max_faulty().max(1),
            unchecked_bytes: usize::from(has_capacity)
                * (LEAST_UNCHECKED_BUNDLES * Load::BUNDLE_LIMIT.bytes
                    + bulk.growth.peak(now_ms).bytes),
            has_queue: bulk.unavailable().any(|it| it.arrived_ms + queue_ms < now_ms),
        };
        let advances = cx.committee.ids().map(|member| advance(&pool[Lane::bulk(member)]));
        Self::new(&cx.committee, cx.me, advances.collect())
    }

    pub fn new(committee: &Committee, me: MemberId, left: Vec<Advance>) -> Self {
        let reserve = |it: &Advance| if it.has_queue { it.risk_bytes / 4 } else { 0 };
        let reserved_bytes = left.iter().map(reserve).collect();
        Self {
            me,
            max_faulty: committee.max_faulty(),
            quorum: committee.quorum(),
            left,
            reserved_bytes,
        }
    }

    pub fn allow(&self, pool: &Pool, name: &BundleRef) -> bool {
        let member = name.lane.member().index();
        let reserved_bytes = if name.lane.is_bulk() { self.reserved_bytes[member] } else { 0 };
        let (risk_bytes, unchecked_bytes) = self.cost(pool, name);
        risk_bytes <= self.left[member].risk_bytes.saturating_sub(reserved_bytes)
            && unchecked_bytes <= self.left[member].unchecked_bytes
    }

    /// Counts a bundle of a block that is not in the log yet.
    pub fn take(&mut self, pool: &Pool, name: &BundleRef) {
        let (risk_bytes, unchecked_bytes) = self.cost(pool, name);
        let left = &mut self.left[name.lane.member().index()];
        left.risk_bytes = left.risk_bytes.saturating_sub(risk_bytes);
        left.unchecked_bytes = left.unchecked_bytes.saturating_sub(unchecked_bytes);
    }

    /// How much of a bundle the leader may have to serve to each voter, and how much may be unchecked.
    /// It shares the serving with the other holders, of which f may be lying. Of a lane with a queue it
    /// counts only a few holders and no receipts, as the other voters may have to wait long for the bundle.
    fn cost(&self, pool: &Pool, name: &BundleRef) -> (usize, usize) {
        let (lane, bytes) = (&pool[name.lane], name.load.bytes);
        if lane.availability.is_available(name) {
            return (0, 0);
        }
        let mut holders =
            lane.availability.tally(name).map_or(MemberSet::default(), |it| it.acknowledged);
        holders.insert(self.me);
        let honest = |holders: MemberSet| holders.len().saturating_sub(self.max_faulty).max(1);
        if !name.lane.is_bulk() {
            return (bytes.div_ceil(honest(holders)), 0);
        }
        if self.left[name.lane.member().index()].has_queue {
            return (bytes.div_ceil(honest(holders).min(1 + self.max_faulty / 3)), bytes);
        }
        let holders = MemberSet(holders.0 | lane.receipts(name).0);
        (if holders.len() >= self.quorum { 0 } else { bytes.div_ceil(honest(holders)) }, bytes)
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
