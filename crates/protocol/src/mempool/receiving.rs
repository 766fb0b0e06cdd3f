//! Bundles as they arrive: their members' signatures are verified (Q3), and then they are held.

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Cursor, Lane};
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::{Misbehaviour, Safety};

use super::{Mempool, is_unsequenced, unverified::Arrival};
use crate::{
    context::Context,
    lag::{is_caught_up, is_far_behind},
};

impl Mempool {
    /// Takes a bundle from a peer. It counts for nothing until [`Self::verify`].
    pub fn on_bundle(
        &mut self,
        cx: &mut Context,
        safety: &mut Safety,
        from: MemberId,
        bundle: Arc<Bundle>,
    ) {
        self.unverified.push(Arrival { from, bundle, at_ms: cx.clock.now_ms });
        if self.unverified.is_full() {
            self.verify(cx, safety);
        }
    }

    /// The acknowledged bundles of a member's lane from `cursor` on, and when each arrived.
    pub fn acknowledged_from(
        &self,
        lane: MemberId,
        cursor: Cursor,
    ) -> impl Iterator<Item = (&Arc<Bundle>, u64)> {
        self.pool.lanes[lane.index()].acknowledged_from(cursor)
    }

    /// The bundles of a lane that its member has signed and sent, and that this member has room
    /// to acknowledge. They are in order, each with the time at which it arrived. A barred lane has none.
    pub fn unacknowledged<'a>(
        &'a self,
        cx: &Context,
        lane: Lane,
    ) -> impl Iterator<Item = (&'a Arc<Bundle>, u64)> + use<'a> {
        self.pool[lane].unacknowledged(cx.clock.now_ms)
    }

    /// When a bundle arrived that this member has yet to acknowledge.
    pub fn waiting_since_ms(&self, name: &BundleRef) -> Option<u64> {
        self.pool.get(name.lane)?.waiting_since_ms(name)
    }

    pub fn has_unverified(&self) -> bool {
        self.unverified.since_ms().is_some()
    }

    /// Bundles in one batch (Q3): while blocks are streaming they wait for the next, for up to a tick.
    pub fn verify_if_due(&mut self, cx: &mut Context, safety: &mut Safety) {
        let is_due = |since_ms| !cx.is_streaming() || cx.clock.passed(since_ms, cx.tick_ms());
        if self.unverified.since_ms().is_some_and(is_due) {
            self.verify(cx, safety);
        }
    }

    /// Verifies the signatures of the bundles that have come, and acknowledges those that it may. A
    /// voter may have to verify a bundle (V7), so no member holds one that would fail (L4).
    pub fn verify(&mut self, cx: &mut Context, safety: &mut Safety) {
        let Some(arrived_ms) = self.unverified.since_ms() else { return };
        let (arrivals, members) = self.unverified.verify(safety.authenticator());
        cx.blame(Misbehaviour { members, what: "a bundle with a bad signature" });
        let lanes = MemberSet::from_iter(arrivals.iter().map(|arrival| arrival.from));
        arrivals.into_iter().for_each(|arrival| self.hold(cx, safety, arrival));
        if is_caught_up(cx, safety) {
            lanes.iter().for_each(|it| self.acknowledge_light(cx, safety, it));
        }
        // Their acknowledgements have waited that long already.
        if let Some((_, since_ms)) = &mut self.unsent {
            *since_ms = arrived_ms.min(*since_ms);
        }
    }

    pub(super) fn hold(
        &mut self,
        cx: &mut Context,
        safety: &Safety,
        Arrival { from, bundle, at_ms }: Arrival,
    ) {
        // Only the first light bundle of an incarnation may be empty (L1).
        let BundleRef { lane, cursor, load, .. } = *bundle.name();
        let may_be_empty = cursor.sequence == 0 && !lane.is_bulk();
        if lane.member() != from || (load.transactions == 0 && !may_be_empty) {
            return cx.blame(Misbehaviour::by(from, "an empty bundle, or one of another lane"));
        }
        if !bundle.manifest().is_current() {
            return cx.blame(Misbehaviour::by(from, "a new bundle of an old version"));
        }
        self.bundle_seen_ms = Some(cx.clock.now_ms);
        if !is_far_behind(safety) && is_unsequenced(safety, bundle.name()) {
            if lane.is_bulk() && self.pool[lane].keep_for_receipt(bundle.clone(), at_ms) {
                self.receipts.on_kept(*bundle.name(), at_ms);
            }
            self.pool.insert(bundle, at_ms);
        }
    }
}
