//! Stockpiles (L12): how much of a lane's backlog a leader owes at once, and how much it proposes that
//! some voters may have to fetch.
//!
//! Byzantine members can give a lane's bundles to just f+1 honest members, and then make many of them
//! available at one moment. So a leader owes only one *turn* of each lane at a time. Unless it may owe a
//! stockpiled bundle, it waits until the others have fetched that (L7), so other lanes do not wait for them.

use std::collections::VecDeque;

use larkspur_chain::{BlockId, BundleRef, Load};
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Safety;

use super::{availability::Tally, pool::PooledLane, selection::TURN_BUNDLES};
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
    max_faulty: usize,
    span_ms: u64,
    /// By lane.
    lanes: Vec<Budget>,
}

#[derive(Clone, Copy, Default)]
struct Budget {
    grown_bytes: usize,
    /// The lane's bundles in uncommitted blocks, and the bytes of the scarce ones among them.
    uncommitted: Run,
    scarce_bytes: usize,
}

impl Budgets {
    /// For a child of `parent`. A lane's budget is a turn, which the leader may owe, or what the lane has
    /// lately added to the log in half of a deadline if that is more. So attackers that withhold their
    /// acknowledgements cannot slow it for long.
    pub fn after(cx: &Context, safety: &Safety, lanes: &[PooledLane], parent: BlockId) -> Self {
        let grown_bytes = lanes.iter().map(|lane| lane.growth.peak(cx.clock.now_ms).bytes);
        let mut budgets = Self::new(
            punctual(cx, lanes),
            cx.committee.max_faulty(),
            stockpiling_ms(cx),
            grown_bytes,
        );
        let committed = safety.committed_state().ballot.block.height;
        let blocks = safety.tree().ancestry(parent).take_while(|(id, _)| id.height > committed);
        for name in blocks.flat_map(|(_, node)| &node.block().bundles) {
            budgets.take(&lanes[name.lane.index()], name);
        }
        budgets
    }

    pub fn new(
        punctual: MemberSet,
        max_faulty: usize,
        span_ms: u64,
        grown_bytes: impl IntoIterator<Item = usize>,
    ) -> Self {
        let budget = |grown_bytes| Budget { grown_bytes, ..Budget::default() };
        Self { punctual, max_faulty, span_ms, lanes: grown_bytes.into_iter().map(budget).collect() }
    }

    /// Whether a lane's next bundle may be proposed. One that the leader has not been sent either is known
    /// to be scarce, and gets only the turn.
    pub fn allow(&self, lane: &PooledLane, name: &BundleRef) -> bool {
        let Some(tally) = self.tally_if_scarce(lane, name) else { return true };
        let Budget { grown_bytes, uncommitted, scarce_bytes } = self.lanes[name.lane.index()];
        if tally.was_stockpiled(self.span_ms) {
            return tally.may_be_due(self.max_faulty) && !uncommitted.is_a_turn();
        }
        let grown_bytes = if lane.held(name).is_some() { grown_bytes } else { 0 };
        scarce_bytes < grown_bytes.max(Load::BUNDLE_LIMIT.bytes)
    }

    /// Counts a bundle of an uncommitted block.
    pub fn take(&mut self, lane: &PooledLane, name: &BundleRef) {
        let is_scarce = self.tally_if_scarce(lane, name).is_some();
        let budget = &mut self.lanes[name.lane.index()];
        budget.uncommitted = budget.uncommitted.with(name.load);
        budget.scarce_bytes += if is_scarce { name.load.bytes } else { 0 };
    }

    fn tally_if_scarce<'a>(&self, lane: &'a PooledLane, name: &BundleRef) -> Option<&'a Tally> {
        let tally = lane.availability.tally(name).filter(|_| lane.availability.is_available(name));
        tally.filter(|it| it.acknowledged.intersection(self.punctual) != self.punctual)
    }
}

/// Half of a deadline (T6), without its disk and its backoff. An honest bundle has its quorum much sooner.
fn span_ms(cx: &Context) -> u64 {
    (cx.tuning.timeout_ms * 2 / 5).max(3 * cx.round_trip_ms)
}

/// How long a bundle must have waited for its quorum to count as stockpiled. None does while this member
/// takes manifests: honest bundles then wait as long when holders fail, and a manifest is quickly fetched.
pub fn stockpiling_ms(cx: &Context) -> u64 {
    if cx.takes_manifests() { u64::MAX } else { span_ms(cx) }
}

/// Raises the budgets of the lanes that a newly sequenced block names. Bundles that were fetched, or that
/// waited long for their quorum, do not count, so a stockpile does not raise the budget for the next.
pub fn on_sequenced(
    cx: &Context,
    lanes: &mut [PooledLane],
    bundles: &[BundleRef],
    log_time_ms: u64,
) {
    let span_ms = span_ms(cx);
    let mut loads = vec![Load::default(); lanes.len()];
    for name in bundles {
        let lane = &lanes[name.lane.index()];
        let quorum_ms = lane.availability.tally(name).and_then(|it| it.acknowledged_ms);
        if lane.held(name).is_some_and(|it| quorum_ms <= Some(it.arrived_ms + span_ms)) {
            loads[name.lane.index()] += name.load;
        }
    }
    for (lane, load) in lanes.iter_mut().zip(loads).filter(|(_, load)| load.bytes > 0) {
        lane.growth.add(Appending { now_ms: cx.clock.now_ms, log_time_ms }, load, span_ms);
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
