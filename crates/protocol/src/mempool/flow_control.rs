//! How much this member's lane may hold, by the congestion window (L6).

use larkspur_chain::{BundleRef, Load};
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Safety;

use super::{
    Mempool,
    acknowledging::{LEAST_REPEAT_MS, REPEAT_ROUND_TRIPS},
    window::Reading,
};
use crate::{
    admission::{BacklogLimit, cost},
    context::Context,
    limits::UNCERTIFIED_BLOCKS,
};

impl Mempool {
    /// The most that it may hold (L6).
    pub fn lane_share(&self, cx: &Context, round_trip_ms: u64) -> u64 {
        let interval_ms = cx.pace.stretch(cx.tuning.bundle_ms + cx.tuning.linger_ms);
        let paced = match self.is_lane_late(cx) {
            true => 0,
            false => self.window.paced(cx.me, interval_ms, round_trip_ms),
        };
        self.window.share(cx.me).min(cost(self.lane.sent_load()) + paced)
    }

    /// The most that may wait for it, if work queues (L6).
    pub fn backlog_limit(&self, cx: &Context, queue_ms: u64) -> Option<BacklogLimit> {
        self.window.backlog_limit((cx.me, cost(self.lane.load())), queue_ms, cx.full_block())
    }

    /// Whether a bundle of its own has waited for a quorum's acknowledgements for half a deadline. Its
    /// link is then full, or there is no quorum. More bundles would only queue behind that one, where
    /// light clients cannot pass them.
    fn is_lane_late(&self, cx: &Context) -> bool {
        let own = &self.pool.lanes[cx.me.index()];
        let wait_ms = LEAST_REPEAT_MS.max(REPEAT_ROUND_TRIPS * cx.round_trip_ms);
        let is_old =
            |name: &&_| own.arrived_ms(name).is_some_and(|it| it + wait_ms < cx.clock.now_ms);
        let names = self.lane.sent().map(|bundle| bundle.name());
        names
            .take_while(is_old)
            .any(|name| !self.is_available(name) && !self.awaits_far_members(cx, name))
    }

    /// Whether a bundle of its own would have a quorum with the members that are too far away to be late
    /// yet. A Byzantine member gains nothing by seeming far, as it could acknowledge instead.
    fn awaits_far_members(&self, cx: &Context, name: &BundleRef) -> bool {
        let sent_ms = self.pool.lanes[cx.me.index()].arrived_ms(name).unwrap_or(0);
        let has_time = |&peer: &MemberId| {
            (cx.clock.now_ms - sent_ms) / REPEAT_ROUND_TRIPS < cx.peers.least_trip_ms(peer)
        };
        let far = cx.peers.heard().iter().filter(has_time);
        MemberSet::from_iter(far.chain(self.acknowledgers(name).iter())).len()
            >= cx.committee.quorum()
    }

    /// A small message, on the connection that carries no bundles, was answered after `trip_ms`.
    pub fn on_round_trip(&mut self, peer: MemberId, trip_ms: u64) {
        self.queueing.on_round_trip(peer, trip_ms);
    }

    /// Congestion window (L6): follows the committee's load, to know how much each lane may hold.
    /// `queue_ms` is how long work waits for this member's CPU or disk.
    pub fn review_window(
        &mut self,
        cx: &Context,
        safety: &Safety,
        queue_ms: u64,
        round_trip_ms: u64,
    ) {
        let now_ms = cx.clock.now_ms;
        self.lateness.review(cx, &self.pool.lanes);
        self.queueing.on_reported(cx.me, queue_ms, now_ms);
        let working = cx.committee.ids().filter(|&member| cx.is_working(member)).collect();
        let quiet = cx.peers.unheard_for(cx.pace.extend(cx.tuning.silence_ms / 3), now_ms);
        for (id, lane) in cx.committee.ids().zip(&mut self.pool.lanes) {
            lane.is_quiet = quiet.contains(id);
        }
        let since_ms = now_ms.saturating_sub(cx.tuning.timeout_ms.max(4 * round_trip_ms));
        let unsequenced = self.pool.lanes.iter().map(|lane| lane.cost_in_flight(since_ms)).sum();
        self.window.on_certified(safety.log().certified_height());
        self.window.set_most(widest_window(cx.full_block()), cx.is_load_high());
        self.window.set_distance(cx.distance);
        self.window.set_headroom(cx.headroom());
        if self.window.advance_pace(cx.me, now_ms, round_trip_ms) {
            cx.clock.wake_in(cx.linger_ms().max(1));
        }
        let most = self.window.share(cx.me).min(cost(Load::lane_limit(&cx.committee)));
        let reading = Reading {
            unsequenced,
            is_lane_slack: 2 * cost(self.lane.load()) < most,
            queue_ms: self.queueing.of_quorum_ms(working, now_ms),
            work_queue_ms: self.queueing.of_work_ms(working, now_ms),
            round_trip_ms,
        };
        self.window.step(now_ms, reading);
    }
}

/// No more can be uncertified anyway (E2). The rest would wait for a block, which shows as no queue,
/// until honest leaders missed their deadline.
pub(super) fn widest_window(full_block: Load) -> u64 {
    UNCERTIFIED_BLOCKS * cost(full_block)
}
