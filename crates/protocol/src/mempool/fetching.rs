//! Which missing bundles are still on their way, who holds the others, and what becomes of those that are
//! fetched (L7).

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef};
use larkspur_proof::MemberSet;

use super::Mempool;
use crate::context::Context;

impl Mempool {
    /// The members that have acknowledged it.
    pub fn holders(&self, name: &BundleRef) -> MemberSet {
        let tally = self.pool.get(name.lane).and_then(|it| it.availability.tally(name));
        tally.map_or(MemberSet::default(), |tally| tally.acknowledged)
    }

    /// How much longer a missing bundle may take, because this member's link is behind the others' (L7).
    pub fn patience_ms(&self, cx: &Context) -> u64 {
        self.lateness.patience_ms(cx.clock.now_ms)
    }

    /// The same for one bundle. A silent member sends no more, and bundles come in order, so some are
    /// not on their way. A batch usually brings those, but none is certified if the quorum needs this member.
    pub fn patience_for_ms(&self, cx: &Context, name: &BundleRef) -> u64 {
        let is_passed_over = name.cursor < self.pool[name.lane].awaited_cursor();
        let working = || cx.peers.heard().iter().filter(|&peer| cx.is_working(peer)).count();
        let is_urgent = is_passed_over && working() < cx.committee.quorum();
        if is_urgent || cx.peers.is_silent(name.lane.member()) { 0 } else { self.patience_ms(cx) }
    }

    /// Whether a missing bundle may, for that reason, still be queued on its lane's connection (R11).
    pub fn is_queued(&self, cx: &Context, name: &BundleRef) -> bool {
        let lane = &self.pool[name.lane];
        let since_ms = lane.availability.tally(name).and_then(|it| it.acknowledged_ms);
        name.cursor >= lane.awaited_cursor()
            && since_ms.is_some_and(|since_ms| !cx.clock.passed(since_ms, self.patience_ms(cx)))
    }

    /// Keeps a bundle that was fetched for a block, in case another block names it.
    pub fn on_fetched(&mut self, bundle: &Arc<Bundle>) {
        self.pool[bundle.name().lane].availability.keep(bundle);
    }
}
