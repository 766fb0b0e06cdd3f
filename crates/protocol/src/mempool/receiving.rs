//! Bundles as they arrive: their members' signatures are verified (Q3), and then they are held.

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Cursor};
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::{Misbehaviour, Safety};

use super::{Mempool, is_unsequenced, received::Received, unverified::Arrival};
use crate::{
    context::Context,
    lag::{is_caught_up, is_far_behind},
};

impl Mempool {
    /// Takes a bundle, or its manifest, from a peer. It counts for nothing until [`Self::verify`].
    pub fn on_bundle(
        &mut self,
        cx: &mut Context,
        safety: &mut Safety,
        from: MemberId,
        bundle: Received,
    ) {
        self.unverified.push(Arrival { from, bundle, at_ms: cx.clock.now_ms });
        if self.unverified.is_full() {
            self.verify(cx, safety);
        }
    }

    /// The whole acknowledged bundles of a member's lane from `cursor` on, and when each arrived.
    pub fn acknowledged_from(
        &self,
        lane: MemberId,
        cursor: Cursor,
    ) -> impl Iterator<Item = (&Arc<Bundle>, u64)> {
        self.pool.lanes[lane.index()].acknowledged_from(cursor)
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
            lanes.iter().for_each(|lane| self.acknowledge_lane(cx, safety, lane));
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
        // Only the first bundle of an incarnation may be empty (L1).
        let BundleRef { lane, cursor, load, .. } = *bundle.name();
        if lane != from || (load.transactions == 0 && cursor.sequence > 0) {
            return cx.blame(Misbehaviour::by(from, "an empty bundle, or one of another lane"));
        }
        if !bundle.manifest().is_current() {
            return cx.blame(Misbehaviour::by(from, "a new bundle of an old version"));
        }
        self.bundle_seen_ms = Some(cx.clock.now_ms);
        if !is_far_behind(safety) && is_unsequenced(safety, bundle.name()) {
            self.pool.insert(bundle, at_ms);
        }
    }
}
