//! This member's own transactions, from their submission until the log has passed them (L1, L2).

use std::collections::BTreeSet;

use larkspur_chain::{BareEntries, ChainState, Cursor, Exclusion, Lane, LaneKind, Load};
use larkspur_proof::{MemberId, Transaction};
use larkspur_safety::Safety;

use super::{Mempool, lane::OwnLane, sequenced, unverified::Arrival};
use crate::{Reason, context::Context, lag::is_voting, message::NonVoting};

impl Mempool {
    /// Takes clients' transactions into one of this member's lanes, and refuses those that it cannot.
    pub fn on_submit(
        &mut self,
        cx: &mut Context,
        safety: &Safety,
        kind: LaneKind,
        transactions: Vec<Transaction>,
    ) {
        let is_open = is_voting(cx, safety) && self.old_lane.is_none();
        let limit = Load::lane_limit(&cx.committee);
        let lane =
            &mut self.old_lane.as_mut().map_or(&mut self.own, |old| &mut old.lanes)[kind as usize];
        let refused = transactions.into_iter().filter_map(|transaction| match is_open {
            true => lane.push(transaction, limit).err(),
            false => Some(transaction),
        });
        let refused: Vec<_> = refused.map(|transaction| *transaction.id()).collect();
        if !refused.is_empty() {
            lane.note_gap();
            let reason = if is_open { Reason::Overloaded } else { Reason::CatchingUp };
            cx.outbox.refuse(reason, refused);
        }
    }

    /// Sends what is waiting as a bundle: at once after a pause, and otherwise no more often than
    /// the tuning says, if possible together with another broadcast.
    pub fn seal(&mut self, cx: &mut Context, safety: &mut Safety) {
        self.withholding.release(cx, &self.own);
        // A leader could leave a nonce out for its whole term, but not a bundle (R3, R12).
        if safety.awaits_fresh_block() {
            self.probe(cx, safety);
        }
        for kind in LaneKind::ALL {
            while self.is_due(cx, kind) {
                self.send_bundle(cx, safety, kind);
            }
        }
    }

    /// Gives the leader a light bundle to propose, unless that lane has one. It is empty, so it opens an
    /// incarnation (L1).
    pub fn probe(&mut self, cx: &mut Context, safety: &mut Safety) {
        let [light, _] = &mut self.own;
        if light.is_empty() {
            light.close();
            self.send_bundle(cx, safety, LaneKind::Light);
        }
    }

    pub fn is_bundle_due(&self, cx: &Context) -> bool {
        LaneKind::ALL.into_iter().any(|kind| self.is_due(cx, kind))
    }

    /// A light lane that is all but full only lingers, as a flow is about to pause until it is committed (L6).
    fn is_due(&self, cx: &Context, kind: LaneKind) -> bool {
        let lane = &self.own[kind as usize];
        let is_crowded = kind == LaneKind::Light
            && !lane.load().fits(self.flow_control.light_room().scaled(15, 16));
        let bundle_ms = if is_crowded { 0 } else { cx.tuning.bundle_ms };
        let linger_ms = if cx.outbox.is_broadcasting() { 0 } else { cx.tuning.linger_ms };
        let interval_ms = cx.pace.stretch(bundle_ms + linger_ms);
        lane.can_seal() && (lane.has_full_bundle() || cx.clock.passed(lane.sealed_ms, interval_ms))
    }

    /// About how long a transaction takes from joining the lane to being sequenced. What a stall adds
    /// beyond two deadlines says nothing of the next one.
    pub fn lane_delay_ms(&self, cx: &Context) -> u64 {
        cx.tick_ms() + self.sequencing_ms.min(2 * cx.tuning.timeout_ms)
    }

    /// Call it before the lanes let go of the bundles that `sequenced` has passed.
    pub(super) fn time_own_bundles(&mut self, cx: &Context, sequenced: &ChainState) {
        let oldest = self.own.iter().filter_map(|lane| lane.sent().next()).map(|it| it.name());
        let passed = oldest.filter(|name| Some(name.cursor) < sequenced.cursor(name.lane));
        if let Some(sent_ms) = passed.filter_map(|it| self.pool[it.lane].arrived_ms(it)).min() {
            self.sequencing_ms = cx.clock.now_ms - sent_ms;
        }
    }

    fn send_bundle(&mut self, cx: &mut Context, safety: &mut Safety, kind: LaneKind) {
        let sequenced = sequenced(safety, Lane::of(cx.me, kind));
        let sign = |cursor, transactions: &[_]| match kind {
            LaneKind::Light => safety.sign_bundle(cursor, transactions),
            LaneKind::Bulk => safety.sign_bulk_bundle(cursor, transactions),
        };
        let bundle = self.own[kind as usize].seal(sequenced, &cx.clock, sign);
        self.flow_control.on_sent(bundle.name(), cx.clock.now_ms);
        let to = self.withholding.recipients(bundle.name(), cx.clock.now_ms);
        cx.outbox.send(to, NonVoting::Bundle(bundle.clone()));
        self.hold(cx, safety, Arrival { from: cx.me, bundle, at_ms: cx.clock.now_ms });
    }
}

/// Lets go of the bundles of `me` that the log's last batch has passed, and refuses what got no position.
pub(super) fn pass_own_bundles(
    cx: &mut Context,
    safety: &Safety,
    (lanes, me): (&mut [OwnLane; 2], MemberId),
    (state, entries): (&ChainState, &BareEntries),
) {
    for lane in lanes {
        if let Some(sequenced) = state.cursor(Lane::of(me, lane.kind)) {
            pass_lane(cx, safety, (lane, sequenced), entries);
        }
    }
}

fn pass_lane(
    cx: &mut Context,
    safety: &Safety,
    (lane, sequenced): (&mut OwnLane, Cursor),
    entries: &BareEntries,
) {
    let passed = lane.advance(sequenced);
    let mut exclusions = safety.log().exclusions(&passed, entries);
    if lane.is_overtaken(sequenced) {
        // These may not have had their turn, and their order is safe however often they go out (S6).
        exclusions.remove(&Exclusion::OutOfOrder);
        // The block may have named some of them first, and a batch from a peer does not show which.
        // What it excludes must not go out again, or that could follow what came after it (L2).
        let placed = entries.ids().iter();
        let decided = BTreeSet::from_iter(placed.chain(exclusions.values().flatten()));
        let sent = passed.iter().flat_map(|bundle| bundle.transactions());
        lane.reopen(sent.filter(|tx| !decided.contains(tx.id())));
        lane.note_gap();
        // The batch may be from long before they were signed, so its log time says nothing of them.
        if let Some(ids) = exclusions.remove(&Exclusion::LifetimeTooLong) {
            cx.outbox.refuse(Reason::CatchingUp, ids);
        }
    }
    for (exclusion, ids) in exclusions {
        cx.outbox.refuse(exclusion.into(), ids);
    }
}
