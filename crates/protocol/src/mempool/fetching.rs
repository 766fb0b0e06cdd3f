//! Which missing bundles are still on their way, who holds the others, and what becomes of those that are
//! fetched (L7).

use std::{mem, sync::Arc};

use larkspur_chain::{BlockId, Bundle, BundleRef, ChainState, Cursor, Manifest};
use larkspur_proof::MemberSet;
use larkspur_safety::Safety;

use super::{Mempool, received::Received, stockpiles::stockpiling_ms};
use crate::context::Context;

/// The most bundles of one lane that are fetched before a block names them.
const MOST_AHEAD: usize = 16;

impl Mempool {
    /// The bundles that this member lacks, of the available ones that a leader would take after
    /// `parent` (L3). The lanes take turns, as they do in a block. With each is whether its manifest
    /// will do. It will not for one that is available only once this member has it whole (J4).
    pub fn lacking(&self, cx: &Context, parent: &ChainState) -> Vec<(BundleRef, bool)> {
        let mut lacking = Vec::new();
        for (id, &cursor) in cx.committee.ids().zip(&parent.cursors) {
            let (lane, takes_manifests) = (&self.pool[id], cx.takes_manifests_of(id));
            let will_do = |it: &Received| takes_manifests || it.whole().is_some();
            // A leader passes over a later incarnation that is held back (L12).
            let mut is_open = true;
            let firsts = lane.availability.next_tallies(cursor).take_while(|(_, tally)| {
                let is_held_back = tally.was_stockpiled(stockpiling_ms(cx))
                    && !tally.may_be_due(cx.committee.max_faulty());
                mem::replace(&mut is_open, is_held_back)
            });
            let run = firsts.flat_map(|(first, _)| lane.availability.run_from(first));
            let names = run.filter(|name| !lane.get(name).is_some_and(will_do));
            let unheld = lane.availability.unheld().iter().filter(|name| name.cursor >= cursor);
            let names = names.map(|&it| (it, takes_manifests)).chain(unheld.map(|&it| (it, false)));
            lacking.extend(names.take(MOST_AHEAD).enumerate());
        }
        lacking.sort_by_key(|(turn, _)| *turn);
        lacking.into_iter().map(|(_, name)| name).collect()
    }

    /// Whether a missing bundle may yet come over its lane's own connection, where bundles keep their order.
    /// One that was stockpiled (L12) would have come long ago.
    pub fn may_be_on_its_way(&self, cx: &Context, name: &BundleRef) -> bool {
        let lane = &self.pool[name.lane];
        name.cursor >= lane.awaited_cursor()
            && cx.peers.heard().contains(name.lane)
            && !lane
                .availability
                .tally(name)
                .is_some_and(|it| it.was_stockpiled(stockpiling_ms(cx)))
    }

    /// The members that have acknowledged it whole.
    pub fn holders(&self, name: &BundleRef) -> MemberSet {
        let tally = self.pool.get(name.lane).and_then(|it| it.availability.tally(name));
        tally.map_or(MemberSet::default(), |tally| tally.whole)
    }

    /// Those, and the ones that have acknowledged its manifest. Each has verified its member's signature.
    pub fn acknowledgers(&self, name: &BundleRef) -> MemberSet {
        let tally = self.pool.get(name.lane).and_then(|it| it.availability.tally(name));
        tally.map_or(MemberSet::default(), |tally| tally.acknowledged)
    }

    /// A linked block lacks some of its contents. Where acknowledgements are deferred (L13), it is the
    /// votes for it that show how late its bundles are.
    pub fn on_incomplete(&mut self, cx: &Context, safety: &Safety, id: BlockId) {
        let is_voted = || {
            safety.voters_for(id).len() > cx.committee.max_faulty()
                || safety.committed().contains(&id)
        };
        if let Some(node) =
            safety.tree().get(&id).filter(|_| cx.defers_acknowledgements() && is_voted())
        {
            for name in &node.block().bundles {
                self.pool[name.lane].on_voted(name.cursor, cx.clock.now_ms);
            }
        }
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
        if is_urgent || cx.peers.is_silent(name.lane) { 0 } else { self.patience_ms(cx) }
    }

    /// Whether a missing bundle may, for that reason, still be queued on its lane's connection (R11).
    pub fn is_queued(&self, cx: &Context, name: &BundleRef) -> bool {
        let lane = &self.pool[name.lane];
        let since_ms = lane.known_since_ms(name);
        name.cursor >= lane.awaited_cursor()
            && since_ms.is_some_and(|since_ms| !cx.clock.passed(since_ms, self.patience_ms(cx)))
    }

    /// Keeps a fetched bundle if it is available, and acknowledges it (L4). An honest member has verified
    /// its signature, and as a quorum has acknowledged it already, that helps no rival to a quorum.
    pub fn on_fetched(&mut self, cx: &Context, bundle: &Arc<Bundle>) {
        self.keep_fetched(cx, &Received::Whole(bundle.clone()));
    }

    /// The same for a manifest.
    pub fn on_fetched_manifest(&mut self, cx: &Context, manifest: &Arc<Manifest>) {
        if cx.takes_manifests_of(manifest.name().lane) {
            self.keep_fetched(cx, &Received::Manifest(manifest.clone()));
        }
    }

    fn keep_fetched(&mut self, cx: &Context, bundle: &Received) {
        let (name, lane) = (*bundle.name(), &mut self.pool[bundle.name().lane]);
        lane.complete(bundle);
        // In its own lane, a member's acknowledgement shows that it has sent the bundle to all (L5).
        if lane.availability.keep(bundle, cx.clock.now_ms) && name.lane != cx.me {
            // If only committed bundles are missing before it, the next step will find that.
            self.acknowledge_bundle(cx, name, Cursor::default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Acknowledgements, fixtures::Member};

    /// An empty bundle in the lane of the leader of `view`.
    fn bundle(view: u64, incarnation: u64, sequence: u64) -> Arc<Bundle> {
        Arc::new(Member::leader_of(view).safety.sign_bundle(Cursor { incarnation, sequence }, &[]))
    }

    /// So many of its six peers acknowledge these. Five are a quorum.
    fn acknowledge(member: &mut Member, peers: usize, bundles: &[&Arc<Bundle>]) {
        let Member { cx, safety, mempool, .. } = member;
        for peer in cx.committee.ids().filter(|&it| it != cx.me).take(peers) {
            let held = bundles.iter().map(|it| *it.name()).collect();
            let said = Acknowledgements { held, ..Acknowledgements::default() };
            mempool.on_acknowledgements(cx, safety, peer, said);
        }
    }

    #[test]
    fn only_what_a_leader_would_take_next_is_fetched_before_it_is_ordered() {
        let member = &mut Member::leader_of(1);
        let [passed, first, second, short, after_gap] =
            [(1, 0), (2, 0), (2, 1), (2, 2), (2, 3)].map(|(it, nth)| bundle(2, it, nth));
        acknowledge(member, 5, &[&passed, &first, &second, &after_gap]);
        acknowledge(member, 4, &[&short]);
        let lacking = |it: &Member| it.mempool.lacking(&it.cx, it.safety.committed_state());
        assert_eq!(lacking(member), [(*first.name(), false), (*second.name(), false)]);
        member.mempool.on_fetched(&member.cx, &first);
        assert_eq!(lacking(member), [(*second.name(), false)]);
    }

    #[test]
    fn a_later_incarnation_that_is_held_back_does_not_keep_an_earlier_from_being_fetched() {
        let member = &mut Member::leader_of(1);
        let [due, stockpiled] = [1, 2].map(|incarnation| bundle(2, incarnation, 0));
        acknowledge(member, 3, &[&stockpiled]);
        member.cx.clock.now_ms += stockpiling_ms(&member.cx) + 1;
        acknowledge(member, 5, &[&due, &stockpiled]);
        let lacking = member.mempool.lacking(&member.cx, member.safety.committed_state());
        assert_eq!(lacking, [(*stockpiled.name(), false), (*due.name(), false)]);
    }

    #[test]
    fn a_fetched_bundle_is_acknowledged_only_if_it_is_available_and_of_another_lane() {
        for (view, peers, acknowledges) in [(2, 5, true), (2, 4, false), (1, 5, false)] {
            let (member, bundle) = (&mut Member::leader_of(1), bundle(view, 1, 0));
            acknowledge(member, peers, &[&bundle]);
            member.mempool.on_fetched(&member.cx, &bundle);
            assert_eq!(member.mempool.holders(bundle.name()).contains(member.cx.me), acknowledges);
        }
    }
}
