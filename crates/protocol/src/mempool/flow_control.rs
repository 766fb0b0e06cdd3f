//! Flow control (L6): how much each of this member's lanes may hold.
//!
//! A light lane has a fixed room, so what reaches the chain unchecked is always little. A bulk lane is
//! paced by its own acknowledgements, which follow the work on its bundles. So whatever is short, links
//! or CPUs, the queue stands before the chain, where light traffic passes it. No leader is in that loop,
//! unless the chain falls far behind.

use std::collections::VecDeque;

use larkspur_chain::{BundleRef, Lane, LaneKind, Load};
use larkspur_safety::Safety;

use super::{Mempool, is_unsequenced};
use crate::{admission::Credit, context::Context, limits::LIGHT_ROOM};

/// A bulk lane may have unacknowledged what was acknowledged in this many round trips. An
/// acknowledgement takes two, and four on slow machines, so the rate can always grow.
const CREDIT_ROUND_TRIPS: u64 = 6;
/// Or in this time, if that is longer. On short round trips the checks take most of it.
const LEAST_CREDIT_MS: u64 = 300;
/// And this many full bundles more, so that lanes which want all they can get have equal rates.
const CREDIT_BUNDLES: u64 = 2;
/// Until a bundle has waited for that long, the credit is at least this part of the lane's limit. That
/// is 300 ms of a lane's share of 600,000 a second, so a sudden peak meets no ramp.
const FIRST_CREDIT_PARTS: u64 = 4;
/// A member whose jobs limit it may run this far ahead of that limit, and remembers ten times as much.
const AHEAD_MS: usize = 16;
/// While the log stands still, a light lane gains its room again in each such time, as it usually does.
const ROOM_MS: u64 = 128;
/// It does so for this long, which outlasts a failed view.
const LONGEST_STALL_MS: u64 = 1_000;

#[derive(Default)]
pub struct FlowControl {
    /// The member's own bulk bundles that are neither available nor sequenced, and when each was sent.
    unacknowledged: Vec<(BundleRef, u64)>,
    /// When the others became so, within the time that counts. There is at most one for each millisecond.
    acknowledged: VecDeque<(u64, Load)>,
    /// For how long the log has stood still though a leader had work, less the time since it went on.
    stalled_ms: u64,
    appended_ms: u64,
    /// What the member's jobs can do in a millisecond, if that is a limit.
    limit_per_ms: Option<usize>,
    /// The transactions that it has acknowledged beyond that rate.
    ahead: usize,
    /// Whether it has had to put off an acknowledgement for that, in its last step.
    pub is_holding_back: bool,
    reviewed_ms: u64,
}

impl FlowControl {
    pub fn on_sent(&mut self, name: &BundleRef, now_ms: u64) {
        self.unacknowledged.extend(name.lane.is_bulk().then_some((*name, now_ms)));
    }

    pub fn on_promised(&mut self, load: Load) {
        self.ahead += load.transactions;
    }

    /// Whether the member's jobs have time for another bulk bundle.
    pub fn has_capacity(&self) -> bool {
        self.limit_per_ms.is_none_or(|per_ms| self.ahead < AHEAD_MS * per_ms)
    }

    pub fn on_appended(&mut self, now_ms: u64) {
        self.appended_ms = now_ms;
    }

    /// A failed leader is no reason for flows to move, and each move would cost them a further pause.
    pub fn light_room(&self) -> Load {
        LIGHT_ROOM.scaled(ROOM_MS + self.stalled_ms, ROOM_MS)
    }

    /// How much the bulk lane may have that a quorum has not acknowledged.
    fn bulk_credit(&self, cx: &Context) -> Load {
        let lately: Load = self.acknowledged.iter().map(|&(_, load)| load).sum();
        let earned = lately + Load::BUNDLE_LIMIT.scaled(CREDIT_BUNDLES, 1);
        let oldest_ms = self.unacknowledged.first().map_or(cx.clock.now_ms, |&(_, at_ms)| at_ms);
        let is_late = oldest_ms + credit_span_ms(cx) <= cx.clock.now_ms;
        let first = Load::lane_limit(&cx.committee).scaled(u64::from(!is_late), FIRST_CREDIT_PARTS);
        earned + first.saturating_sub(earned)
    }

    fn note_limit(&mut self, limit_per_ms: Option<usize>, passed_ms: u64) {
        let per_ms = limit_per_ms.unwrap_or(0);
        self.ahead =
            self.ahead.saturating_sub(per_ms * passed_ms as usize).min(10 * AHEAD_MS * per_ms);
        self.limit_per_ms = limit_per_ms;
    }

    fn note_acknowledged(&mut self, load: Load, cx: &Context) {
        let now_ms = cx.clock.now_ms;
        match self.acknowledged.back_mut() {
            Some((at_ms, sum)) if *at_ms == now_ms => *sum += load,
            _ => self.acknowledged.extend((load.transactions > 0).then_some((now_ms, load))),
        }
        let span_ms = credit_span_ms(cx);
        while self.acknowledged.pop_front_if(|(at_ms, _)| *at_ms + span_ms <= now_ms).is_some() {}
    }

    /// `owed_ms` is since when some light bundle has been available and unsequenced.
    fn note_stall(&mut self, owed_ms: Option<u64>, passed_ms: u64, cx: &Context) {
        let now_ms = cx.clock.now_ms;
        let stalls_ms = owed_ms.map_or(now_ms, |it| it.max(self.appended_ms) + 2 * cx.block_ms());
        self.stalled_ms = match now_ms.saturating_sub(stalls_ms) {
            0 => self.stalled_ms.saturating_sub(passed_ms),
            stood_ms => LONGEST_STALL_MS.min(self.stalled_ms + passed_ms.min(stood_ms)),
        };
    }
}

/// An overload lengthens the present round trip, so that counts only for a route that has grown much longer.
fn credit_span_ms(cx: &Context) -> u64 {
    let trip_ms = cx.peers.least_quorum_trip_ms().max(cx.round_trip_ms / 3);
    LEAST_CREDIT_MS.max(CREDIT_ROUND_TRIPS * trip_ms)
}

impl Mempool {
    /// Brings up to date all that follows from the lanes' acknowledgements, and from time. The member's
    /// jobs may have a `limit_per_ms`.
    pub fn review(&mut self, cx: &Context, safety: &Safety, limit_per_ms: Option<usize>) {
        let (Self { pool, flow_control, lateness, .. }, now_ms) = (self, cx.clock.now_ms);
        let passed_ms = now_ms - std::mem::replace(&mut flow_control.reviewed_ms, now_ms);
        flow_control.note_limit(limit_per_ms, passed_ms);
        lateness.review(cx, pool);
        let quiet = cx.peers.unheard_for(cx.pace.extend(cx.tuning.silence_ms / 3), cx.clock.now_ms);
        for (id, lane) in Lane::all(cx.committee.size()).zip(&mut pool.lanes) {
            lane.is_quiet = quiet.contains(id.member());
        }
        let is_through = |(name, _): &mut (BundleRef, u64)| {
            pool[name.lane].availability.is_available(name) || !is_unsequenced(safety, name)
        };
        let load = flow_control.unacknowledged.extract_if(.., is_through).map(|it| it.0.load).sum();
        flow_control.note_acknowledged(load, cx);
        let lanes = pool.lanes.iter().zip(&safety.tree().root().cursors).take(cx.committee.size());
        let owed = lanes.flat_map(|(lane, &cursor)| lane.availability.next_tallies(cursor));
        flow_control.note_stall(owed.filter_map(|(_, it)| it.acknowledged_ms).min(), passed_ms, cx);
    }

    /// What admission may hand to the lanes.
    pub fn credit(&self, cx: &Context, safety: &Safety) -> Credit {
        let (limit, flow_control) = (Load::lane_limit(&cx.committee), &self.flow_control);
        let lanes = self.old_lane.as_ref().map_or(&self.own, |old| &old.lanes);
        let [light, bulk] = lanes;
        let light_room = flow_control.light_room().within(limit.scaled(1, 2));
        // The flows that stay need not wait for the room that those which move still hold.
        let with_reserve = |room: Load| room.scaled(5, 4);
        let unacknowledged = flow_control.unacknowledged.iter().map(|it| it.0.load).sum();
        let acknowledged = bulk.sent_load().saturating_sub(unacknowledged);
        // The two share the limit, of which the light lane always has its usual part.
        let left = limit.saturating_sub(with_reserve(LIGHT_ROOM));
        let is_taking = u64::from(!self.is_chain_behind(cx, safety));
        let most = [
            with_reserve(light_room).within(limit.saturating_sub(bulk.load().within(left))),
            (acknowledged + flow_control.bulk_credit(cx))
                .scaled(is_taking, 1)
                .within(left.within(limit.saturating_sub(light.load()))),
        ];
        let mut credit = Credit { held: [light.load(), bulk.load()], most, light_room };
        // Nothing can overtake what is committed, so no flow pauses for that. It still takes room.
        let committed = safety.committed_state().cursors[cx.me.index()];
        let committed = self.own[LaneKind::Light as usize].load_before(committed);
        for load in [&mut credit.held[0], &mut credit.most[0], &mut credit.light_room] {
            *load = load.saturating_sub(committed);
        }
        // Admission cannot tell whose transactions such a lane still holds, so the lane first empties.
        for lane in LaneKind::ALL.map(|it| it as usize).into_iter().filter(|&it| lanes[it].has_gaps)
        {
            (credit.held[lane], credit.most[lane]) = (Credit::ANY, Load::default());
        }
        credit
    }

    /// Whether the log has grown while an own bulk bundle was long available and uncommitted. The chain is
    /// then slower than the acknowledgements, and more should wait in admission, where it can be refused.
    /// A log that stands still shows nothing, so the lane goes on working through a failed view.
    fn is_chain_behind(&self, cx: &Context, safety: &Safety) -> bool {
        let lane = Lane::bulk(cx.me);
        let committed = safety.committed_state().cursor(lane).unwrap_or_default();
        let next = self.pool[lane].availability.next_tallies(committed);
        let most_ms = credit_span_ms(cx) / 2 + 2 * cx.block_ms();
        next.filter_map(|(_, tally)| tally.acknowledged_ms)
            .any(|since_ms| since_ms + most_ms <= self.flow_control.appended_ms)
    }

    /// How much its bulk lane may have that a quorum has not acknowledged.
    pub fn bulk_credit(&self, cx: &Context) -> Load {
        self.flow_control.bulk_credit(cx)
    }
}
