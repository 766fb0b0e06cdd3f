//! Stockpiles (L12): how much of a lane's backlog a leader owes at once, and how much it proposes that
//! some voters may have to fetch.
//!
//! Byzantine members can give a lane's bundles to just f+1 honest members, and then make many of them
//! available at one moment. So a leader owes only one *turn* of each lane at a time, and beyond that
//! it mostly proposes what the others have fetched (L7). No block then waits for the whole stockpile.

use std::collections::VecDeque;

use larkspur_chain::{BlockId, BundleRef, Load};
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Safety;

use super::{pool::PooledLane, selection::TURN_BUNDLES};
use crate::context::Context;

/// The budget for scarce bundles while the log has hardly grown.
const LEAST_BUDGET_BYTES: usize = 1 << 20;

/// Some consecutive bundles of one lane.
#[derive(Clone, Copy, Default)]
struct Run {
    load: Load,
    bundles: usize,
}

impl Run {
    fn with(self, load: Load) -> Self {
        Self { load: self.load + load, bundles: self.bundles + 1 }
    }

    fn without(mut self, load: Load) -> Self {
        self.load -= load;
        Self { bundles: self.bundles - 1, ..self }
    }

    /// Whether it has at least a turn's worth (L3).
    fn is_a_turn(self) -> bool {
        self.load.transactions >= Load::BUNDLE_LIMIT.transactions
            || self.load.bytes >= Load::BUNDLE_LIMIT.bytes
            || self.bundles >= TURN_BUNDLES
    }
}

/// The fewest of a lane's last committed bundles that make a turn, and when each was committed.
#[derive(Default)]
pub struct LastTurn {
    commits: VecDeque<(Load, u64)>,
    run: Run,
}

impl LastTurn {
    pub fn on_committed(&mut self, load: Load, now_ms: u64) {
        self.commits.push_back((load, now_ms));
        self.run = self.run.with(load);
        while let Some((oldest, _)) =
            self.commits.pop_front_if(|it| self.run.without(it.0).is_a_turn())
        {
            self.run = self.run.without(oldest);
        }
    }

    /// Since when less than a turn has been uncommitted before the lane's next bundle.
    pub fn reached_ms(&self) -> u64 {
        self.commits.front().filter(|_| self.run.is_a_turn()).map_or(0, |(_, at_ms)| *at_ms)
    }
}

/// What a leader may add to its chain of the *scarce* bundles: those that are available, but that some
/// punctual member has not acknowledged.
pub struct Budget {
    punctual: MemberSet,
    /// By lane: what the uncommitted blocks have of it.
    uncommitted: Vec<Run>,
    left_bytes: usize,
}

impl Budget {
    /// For a child of `parent`. The whole budget is what the log has lately grown by in half of a
    /// deadline, so attackers that withhold their acknowledgements cannot slow honest lanes for long.
    pub fn after(cx: &Context, safety: &Safety, lanes: &[PooledLane], parent: BlockId) -> Self {
        let span_ms = (cx.tuning.timeout_ms * 2 / 5).max(3 * cx.round_trip_ms);
        let left_bytes = cx.scale.recent_bytes(span_ms, cx.clock.now_ms).max(LEAST_BUDGET_BYTES);
        let mut budget =
            Self::new(punctual(cx, &lanes[..lanes.len() / 2]), lanes.len(), left_bytes);
        let committed = safety.committed_state().ballot.block.height;
        let blocks = safety.tree().ancestry(parent).take_while(|(id, _)| id.height > committed);
        for (_, node) in Vec::from_iter(blocks).into_iter().rev() {
            for name in &node.block().bundles {
                budget.take(&lanes[name.lane.index(lanes.len() / 2)], name);
            }
        }
        budget
    }

    pub fn new(punctual: MemberSet, lanes: usize, left_bytes: usize) -> Self {
        Self { punctual, uncommitted: vec![Run::default(); lanes], left_bytes }
    }

    /// Whether a lane's next bundle may be proposed. It always may within the lane's first uncommitted
    /// turn, as the leader may owe that.
    pub fn allows(&self, lane: &PooledLane, name: &BundleRef) -> bool {
        !self.uncommitted[name.lane.index(self.uncommitted.len() / 2)].is_a_turn()
            || self.cost(lane, name) <= self.left_bytes
    }

    /// Counts a lane's next bundle as proposed, and says whether it is scarce.
    pub fn take(&mut self, lane: &PooledLane, name: &BundleRef) -> bool {
        let cost = self.cost(lane, name);
        self.left_bytes = self.left_bytes.saturating_sub(cost);
        let index = name.lane.index(self.uncommitted.len() / 2);
        let run = &mut self.uncommitted[index];
        *run = run.with(name.load);
        cost > 0
    }

    fn cost(&self, lane: &PooledLane, name: &BundleRef) -> usize {
        let tally = lane.availability.tally(name).filter(|_| lane.availability.is_available(name));
        let is_scarce =
            tally.is_some_and(|it| it.acknowledged.intersection(self.punctual) != self.punctual);
        if is_scarce { name.load.bytes } else { 0 }
    }
}

/// This member, and the working ones that had acknowledged the last sequenced bundle of all but f
/// lanes. Byzantine lanes alone thus cannot make a member look late.
fn punctual(cx: &Context, lanes: &[PooledLane]) -> MemberSet {
    let is_punctual = |&member: &MemberId| {
        let missed = lanes.iter().filter(|lane| lane.availability.has_missed_last(member));
        member == cx.me || (cx.is_working(member) && missed.count() <= cx.committee.max_faulty())
    };
    cx.committee.ids().filter(is_punctual).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_is_owed_from_when_less_than_a_turn_is_left_before_it() {
        let third = Load { transactions: 1, bytes: Load::BUNDLE_LIMIT.bytes.div_ceil(3) };
        let mut last = LastTurn::default();
        let reached_ms = [10, 20, 30, 40, 50].map(|now_ms| {
            last.on_committed(third, now_ms);
            last.reached_ms()
        });
        assert_eq!(reached_ms, [0, 0, 10, 20, 30]);
        last.on_committed(Load::BUNDLE_LIMIT, 60);
        assert_eq!(last.reached_ms(), 60);
    }

    #[test]
    fn empty_bundles_are_remembered_only_up_to_a_turn() {
        let mut last = LastTurn::default();
        (0..1_000).for_each(|now_ms| last.on_committed(Load::default(), now_ms));
        assert_eq!(last.commits.len(), TURN_BUNDLES);
    }
}
