//! In which form each peer is sent this member's bundles: whole, or as manifests (J2, J5).

use std::{collections::BTreeMap, sync::Arc};

use larkspur_chain::{BlockId, Bundle, BundleRef, Cursor};
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::{Misbehaviour, Safety};

use super::Mempool;
use crate::{Appointment, Recipient, context::Context, message::NonVoting};

/// A bundle that is neither committed nor due after this many deadlines goes whole to all. Within one, an
/// ordinary change of leader would set that off, on links that are nearly full.
const OVERDUE_DEADLINES: u64 = 2;
/// How long everyone holds a lane whose holders have hidden their acknowledgements from the others.
const ALL_HOLD_MS: u64 = 60_000;

/// A bundle that went to some peers as a manifest.
#[derive(Clone, Copy)]
pub enum Spread {
    /// These peers have not been sent its payloads.
    Partly(MemberSet),
    /// Everyone has, since this time.
    Whole(u64),
}

#[derive(Default)]
pub struct Dispersal {
    /// Only of unsequenced bundles.
    spreads: BTreeMap<Cursor, Spread>,
    all_hold_until_ms: u64,
}

impl Dispersal {
    /// Sends a new bundle to all but the `left_out`, and only its manifest to the `takers` among those.
    pub fn send(
        &mut self,
        cx: &mut Context,
        bundle: &Arc<Bundle>,
        takers: MemberSet,
        left_out: MemberSet,
    ) {
        let busy_mbit = cx.tuning.high_rate_mbit().div_ceil(cx.committee.quorum() as u64);
        cx.manifest_mode.on_sent(bundle.load().bytes, busy_mbit, cx.clock.now_ms);
        if !takers.is_empty() {
            self.spreads.insert(bundle.name().cursor, Spread::Partly(takers));
            let to = Recipient::only(takers.difference(left_out));
            cx.outbox.send(to, NonVoting::Manifest(bundle.manifest().clone()));
        }
        cx.outbox
            .send(Recipient::AllBut(left_out.union(takers)), NonVoting::Bundle(bundle.clone()));
    }

    /// What to send to a peer that has missed a bundle.
    pub fn copy_for(&self, peer: MemberId, bundle: &Arc<Bundle>) -> NonVoting {
        match self.is_manifest_for(peer, bundle.name().cursor) {
            true => NonVoting::Manifest(bundle.manifest().clone()),
            false => NonVoting::Bundle(bundle.clone()),
        }
    }

    /// Whether a peer has been sent only the manifest of the bundle at `cursor`.
    pub fn is_manifest_for(&self, peer: MemberId, cursor: Cursor) -> bool {
        matches!(self.spreads.get(&cursor), Some(Spread::Partly(takers)) if takers.contains(peer))
    }

    /// Since when all have been sent the payloads of the bundle at `cursor`, which is 0 if they were at once.
    pub fn whole_since_ms(&self, cursor: Cursor) -> Option<u64> {
        match self.spreads.get(&cursor) {
            Some(Spread::Partly(_)) => None,
            Some(Spread::Whole(since_ms)) => Some(*since_ms),
            None => Some(0),
        }
    }

    /// Sends a bundle's payloads to those who have had only its manifest, except to the `takers`. The
    /// `left_out` will get what they have missed later (R11).
    fn complete(
        &mut self,
        cx: &mut Context,
        bundle: &Arc<Bundle>,
        takers: MemberSet,
        left_out: MemberSet,
    ) {
        let Some(spread) = self.spreads.get_mut(&bundle.name().cursor) else { return };
        let Spread::Partly(lacking) = *spread else { return };
        let (to, rest) = (lacking.difference(takers.union(left_out)), lacking.intersection(takers));
        if !to.is_empty() {
            cx.outbox.send(Recipient::only(to), NonVoting::Bundle(bundle.clone()));
        }
        *spread =
            if rest.is_empty() { Spread::Whole(cx.clock.now_ms) } else { Spread::Partly(rest) };
    }

    pub fn advance(&mut self, sequenced: Cursor) {
        self.spreads.retain(|&cursor, _| cursor >= sequenced);
    }
}

impl Mempool {
    /// The holders that a lane's member last named, in its order (J2). With `None`, everyone is one.
    pub fn appointed(&self, lane: MemberId) -> Option<&[MemberId]> {
        self.holders.appointed(lane)
    }

    pub fn on_appointment(&mut self, cx: &mut Context, from: MemberId, appointment: Appointment) {
        if !cx.committee.has_fewer_copies() || !self.holders.is_well_formed(from, &appointment) {
            return cx.blame(Misbehaviour::by(from, "holders that it cannot have appointed"));
        }
        self.holders.on_appointment(cx.me, from, appointment);
    }

    /// A member claims to have stored these lanes of a block (V10).
    pub fn on_stored(&mut self, cx: &Context, from: MemberId, block: BlockId, lanes: MemberSet) {
        if lanes.contains(cx.me) {
            self.claims.on_claim(from, block);
        }
    }

    /// Expects claims for a newly committed block, from the holders that have acknowledged all of this
    /// lane's part whole.
    pub fn await_claims(
        &mut self,
        cx: &Context,
        safety: &Safety,
        id: BlockId,
        names: &[BundleRef],
    ) {
        let own = names.iter().filter(|name| name.lane == cx.me && cx.takes_manifests());
        if let Some(whole) = own.map(|name| self.holders(name)).reduce(MemberSet::intersection) {
            let owing = whole.intersection(self.holders.of(cx.me));
            let claims = safety.stored_by(id).filter(|(_, lanes)| lanes.contains(cx.me));
            let claimed = claims.map(|(member, _)| member).collect();
            self.claims.on_committed(id, (owing, claimed), cx.clock.now_ms);
        }
    }

    /// Fewer copies: moves the lane's duties (J3), and sends the payloads of its uncommitted bundles to
    /// those who need them now. Call it before new bundles are sent, as they must not overtake those.
    pub fn review_holders(
        &mut self,
        cx: &mut Context,
        safety: &Safety,
        leaders: MemberSet,
        (agreed_ms, deadline_ms): (u64, u64),
    ) {
        if !cx.committee.has_fewer_copies() {
            return;
        }
        let now_ms = cx.clock.now_ms;
        self.holders.on_failed(self.claims.take_lapsed(now_ms.saturating_sub(deadline_ms)), now_ms);
        // An acknowledgement is not timed if its bundle is sequenced first, which took at least that long.
        let own = &self.pool.lanes[cx.me.index()].availability;
        let queue_ms = |peer| {
            let least_trip_ms = own.has_missed_last(peer).then_some(self.sequencing_ms);
            self.queueing.of_member_ms(peer, least_trip_ms, now_ms)
        };
        self.holders.note_queues(queue_ms, now_ms);
        self.holders.follow_leaders(cx, leaders);
        self.holders.appoint(cx, now_ms < self.dispersal.all_hold_until_ms);

        let (takers, left_out) = (self.holders.manifest_takers(cx.me), self.withholding.withheld());
        let committed = safety.committed_state().cursors[cx.me.index()];
        let uncommitted = self.lane.sent().filter(|it| it.name().cursor >= committed);
        let is_partly =
            |it: &&Arc<Bundle>| self.dispersal.whole_since_ms(it.name().cursor).is_none();
        let bundles = Vec::from_iter(uncommitted.filter(is_partly).cloned());
        let age_ms = agreed_ms.saturating_sub(safety.committed_state().log_time_ms);
        let (proposed_ms, wait_ms) =
            (now_ms.saturating_sub(age_ms), OVERDUE_DEADLINES * deadline_ms);
        for bundle in bundles {
            let is_overdue = self.review_overdue(cx, bundle.name(), wait_ms, proposed_ms);
            let takers = if is_overdue { MemberSet::default() } else { takers };
            self.dispersal.complete(cx, &bundle, takers, left_out);
        }
    }

    /// Overdue bundles (J5): whether one of this member's must go whole to all. The last committed block
    /// was proposed at `proposed_ms`.
    fn review_overdue(
        &mut self,
        cx: &Context,
        name: &BundleRef,
        wait_ms: u64,
        proposed_ms: u64,
    ) -> bool {
        let (own, now_ms) = (&self.pool[cx.me], cx.clock.now_ms);
        let tally = own.availability.tally(name).filter(|it| it.due_ms.is_none());
        let sent_ms = own.arrived_ms(name).filter(|&sent_ms| cx.clock.passed(sent_ms, wait_ms));
        let Some((tally, sent_ms)) = tally.zip(sent_ms) else { return false };
        // Holders are blamed only if the log has gone on without the bundle, which its age does not show:
        // this member may have been paused or cut off, and have yet to hear that it is committed.
        let is_passed_over = |since_ms: u64| since_ms + wait_ms / 2 <= proposed_ms;
        match tally.acknowledged_ms {
            Some(quorum_ms) if is_passed_over(quorum_ms) => {
                self.dispersal.all_hold_until_ms = now_ms + ALL_HOLD_MS;
            }
            None if is_passed_over(sent_ms)
                && tally.acknowledged.len() >= cx.committee.quorum() =>
            {
                self.holders.on_failed(self.holders.of(cx.me).difference(tally.whole), now_ms);
            }
            _ => {}
        }
        true
    }
}
