//! This member's own transactions, from their submission until the log has passed them (L1, L2).

use std::collections::BTreeSet;

use larkspur_chain::{BareEntries, Cursor, Exclusion};
use larkspur_proof::Transaction;
use larkspur_safety::Safety;

use super::{Mempool, lane::OwnLane, received::Received, unverified::Arrival};
use crate::{Reason, admission::cost, context::Context, lag::is_voting};

impl Mempool {
    /// Takes clients' transactions into this member's lane, and refuses those that it cannot.
    pub fn on_submit(&mut self, cx: &mut Context, safety: &Safety, transactions: Vec<Transaction>) {
        let is_open = is_voting(cx, safety);
        let refused = transactions.into_iter().filter_map(|transaction| match is_open {
            true => self.lane.push(transaction).err(),
            false => Some(transaction),
        });
        let refused: Vec<_> = refused.map(|transaction| *transaction.id()).collect();
        if !refused.is_empty() {
            let reason = if is_open { Reason::Overloaded } else { Reason::CatchingUp };
            cx.outbox.refuse(reason, refused);
        }
    }

    /// Sends what is waiting as a bundle: at once after a pause, and otherwise no more often than
    /// the tuning says, if possible together with another broadcast.
    pub fn seal(&mut self, cx: &mut Context, safety: &mut Safety) {
        self.withholding.release(cx, &self.lane, &self.dispersal);
        // A leader could leave a nonce out for its whole term, but not a bundle (R3, R12).
        if safety.awaits_fresh_block() {
            self.probe(cx, safety);
        }
        while self.is_bundle_due(cx) {
            self.send_bundle(cx, safety);
        }
    }

    /// Gives the leader a bundle to propose, unless the lane has one. It is empty, so it opens an incarnation (L1).
    pub fn probe(&mut self, cx: &mut Context, safety: &mut Safety) {
        if self.lane.is_empty() {
            self.lane.close();
            self.send_bundle(cx, safety);
        }
    }

    pub fn is_bundle_due(&self, cx: &Context) -> bool {
        let linger_ms = if cx.outbox.is_broadcasting() { 0 } else { cx.tuning.linger_ms };
        let interval_ms = cx.pace.stretch(cx.tuning.bundle_ms + linger_ms);
        self.lane.can_seal()
            && (self.lane.has_full_bundle() || cx.clock.passed(self.lane.sealed_ms, interval_ms))
    }

    /// About how long a transaction takes from joining the lane to being sequenced. What a stall adds
    /// beyond two deadlines says nothing of the next one.
    pub fn lane_delay_ms(&self, cx: &Context) -> u64 {
        cx.tick_ms() + self.sequencing_ms.min(2 * cx.tuning.timeout_ms)
    }

    /// Call it before the lane lets go of the bundles below `sequenced`.
    pub(super) fn time_own_bundles(&mut self, cx: &Context, sequenced: Cursor) {
        let oldest = self.lane.sent().map(|it| it.name()).next().filter(|it| it.cursor < sequenced);
        if let Some(sent_ms) = oldest.and_then(|name| self.pool[name.lane].arrived_ms(name)) {
            self.sequencing_ms = cx.clock.now_ms - sent_ms;
        }
    }

    pub(super) fn send_bundle(&mut self, cx: &mut Context, safety: &mut Safety) {
        let sequenced = safety.tree().root().cursors[cx.me.index()];
        let sign = |cursor, transactions: &[_]| safety.sign_bundle(cursor, transactions);
        let is_full = self.lane.has_full_bundle();
        let bundle = self.lane.seal(sequenced, &cx.clock, sign);
        if is_full {
            self.window.on_full_bundle(cost(bundle.load()));
        }
        let left_out = self.withholding.leave_out(bundle.name().cursor, cx.clock.now_ms);
        self.dispersal.send(cx, &bundle, self.holders.manifest_takers(cx.me), left_out);
        let bundle = Received::Whole(bundle);
        self.hold(cx, safety, Arrival { from: cx.me, bundle, at_ms: cx.clock.now_ms });
    }
}

/// Lets go of the own bundles that the log's last batch has passed, and refuses what got no position.
pub(super) fn pass_own_bundles(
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
        // The batch may be from long before they were signed, so its log time says nothing of them.
        if let Some(ids) = exclusions.remove(&Exclusion::LifetimeTooLong) {
            cx.outbox.refuse(Reason::CatchingUp, ids);
        }
    }
    for (exclusion, ids) in exclusions {
        cx.outbox.refuse(exclusion.into(), ids);
    }
}
