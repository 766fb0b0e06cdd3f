//! Stockpiles (L12): how much of a lane's backlog a leader owes at once, and how much it proposes that
//! some voters may have to fetch.
//!
//! Byzantine members can give a lane's bundles to just f+1 honest members, and then make many of them
//! available at one moment. So a leader owes only one *turn* of each lane at a time, and beyond that
//! it mostly proposes what the others have fetched (L7). No block then waits for the whole stockpile.

use std::collections::VecDeque;

use larkspur_chain::{BundleRef, Lane, LaneKind, Load};
use larkspur_proof::{MemberId, MemberSet};

use super::{pool::Pool, selection::TURN_BUNDLES};
use crate::{context::Context, scale::Appending};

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
/// punctual member has not acknowledged. Each lane has its own budget, which no other can use up.
pub struct Budgets {
    punctual: MemberSet,
    /// By [`Lane::index`]: the budget beyond a turn, and how much is used.
    lanes: Vec<(usize, usize)>,
}

impl Budgets {
    /// A lane's budget is a turn, which the leader may owe, and what the lane has lately added to the log
    /// in half of a deadline. So attackers that withhold their acknowledgements cannot slow it for long.
    pub fn full(cx: &Context, pool: &Pool) -> Self {
        let grown_bytes = pool.lanes.iter().map(|it| it.growth.peak(cx.clock.now_ms).bytes);
        Self::new(punctual(cx, pool), grown_bytes)
    }

    pub fn new(punctual: MemberSet, grown_bytes: impl IntoIterator<Item = usize>) -> Self {
        Self { punctual, lanes: grown_bytes.into_iter().map(|bytes| (bytes, 0)).collect() }
    }

    /// A bundle that has not reached the leader either is known to be scarce, and gets only the turn.
    pub fn allow(&self, pool: &Pool, name: &BundleRef) -> bool {
        let (grown_bytes, used_bytes) = self.lanes[name.lane.index(self.lanes.len() / 2)];
        let grown_bytes = if pool[name.lane].held(name).is_some() { grown_bytes } else { 0 };
        used_bytes < Load::BUNDLE_LIMIT.bytes + grown_bytes || !self.is_scarce(pool, name)
    }

    /// Counts a bundle of an uncommitted block.
    pub fn take(&mut self, pool: &Pool, name: &BundleRef) {
        if self.is_scarce(pool, name) {
            let index = name.lane.index(self.lanes.len() / 2);
            self.lanes[index].1 += name.load.bytes;
        }
    }

    fn is_scarce(&self, pool: &Pool, name: &BundleRef) -> bool {
        let availability = &pool[name.lane].availability;
        let tally = availability.tally(name).filter(|_| availability.is_available(name));
        tally.is_some_and(|it| it.acknowledged.intersection(self.punctual) != self.punctual)
    }
}

/// Raises the budgets of the lanes that a newly sequenced block names.
pub fn on_sequenced(cx: &Context, pool: &mut Pool, bundles: &[BundleRef], log_time_ms: u64) {
    let span_ms = (cx.tuning.timeout_ms * 2 / 5).max(3 * cx.round_trip_ms);
    let mut loads = vec![Load::default(); pool.lanes.len()];
    bundles.iter().for_each(|name| loads[name.lane.index(cx.committee.size())] += name.load);
    for (lane, load) in pool.lanes.iter_mut().zip(loads).filter(|(_, load)| load.bytes > 0) {
        lane.growth.add(Appending { now_ms: cx.clock.now_ms, log_time_ms }, load, span_ms);
    }
}

/// This member, and the working ones that had acknowledged the last sequenced bundles of all but f
/// members. Byzantine lanes alone thus cannot make a member look late.
fn punctual(cx: &Context, pool: &Pool) -> MemberSet {
    let is_punctual = |&member: &MemberId| {
        let has_missed = |lane| pool[lane].availability.has_missed_last(member);
        let missed =
            |&owner: &MemberId| LaneKind::ALL.iter().any(|&it| has_missed(Lane::of(owner, it)));
        let missed = cx.committee.ids().filter(missed);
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
