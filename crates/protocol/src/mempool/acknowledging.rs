//! What members tell each other about bundles: acknowledgements (L4) and reports (L5).

use larkspur_chain::{BundleRef, Cursor};
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Safety;

use super::{Mempool, availability::Word, is_unsequenced, pool::PooledLane};
use crate::{
    Acknowledgements, Recipient, context::Context, lag::is_far_behind, message::NonVoting,
};

/// Acknowledgements are repeated no more often than with the default timing. One repeat can be 100 KiB
/// for each peer, and a shorter `timeout_ms` makes no link faster.
pub const LEAST_REPEAT_MS: u64 = 250;
/// Nor more often than in this many round trips, which is half of a deadline (T6). Repeats that queue
/// lengthen the round trip, and so make room for what would free the lanes.
pub const REPEAT_ROUND_TRIPS: u64 = 3;

impl Mempool {
    pub fn on_acknowledgements(
        &mut self,
        cx: &Context,
        safety: &Safety,
        from: MemberId,
        Acknowledgements { held, manifests, overdue, queue_ms }: Acknowledgements,
    ) {
        let now_ms = cx.clock.now_ms;
        self.queueing.on_reported(from, queue_ms, now_ms);
        let manifests = manifests.into_iter().filter(|_| cx.committee.has_fewer_copies());
        let words = manifests.map(|name| (Word::Manifest, name));
        let words = words.chain(held.into_iter().map(|name| (Word::Acknowledgement, name)));
        for (word, name) in words.filter(|(_, name)| is_unsequenced(safety, name)) {
            // Payloads that followed their manifest were sent later than the bundle.
            let is_timed = name.lane == cx.me && !self.acknowledgers(&name).contains(from);
            let lane = &mut self.pool[name.lane];
            if lane.availability.add(from, word, name, now_ms)
                && is_timed
                && let Some(sent_ms) = lane.arrived_ms(&name)
            {
                self.queueing.on_acknowledged(from, now_ms - sent_ms, now_ms);
            }
        }
        for name in overdue.into_iter().filter(|name| is_unsequenced(safety, name)) {
            self.pool[name.lane].availability.add(from, Word::Report, name, now_ms);
        }
    }

    /// Acknowledges all that it may (L4), and reports what has waited `report_after_ms` (L5).
    pub fn acknowledge(&mut self, cx: &Context, safety: &Safety, report_after_ms: u64) {
        for (id, &committed) in cx.committee.ids().zip(&safety.committed_state().cursors) {
            self.acknowledge_lane(cx, safety, id);
            let availability = &mut self.pool.lanes[id.index()].availability;
            for name in availability.take_reports(&cx.clock, committed, report_after_ms) {
                self.say(cx, Word::Report, name);
            }
        }
    }

    pub(super) fn acknowledge_lane(&mut self, cx: &Context, safety: &Safety, id: MemberId) {
        let sequenced = safety.tree().root().cursors[id.index()];
        let allowance = if id == cx.me { u64::MAX } else { self.window.allowance(id) };
        let committed = safety.committed_state().cursors[id.index()];
        for name in std::mem::take(&mut self.pool[id].completed) {
            self.acknowledge_bundle(cx, name, committed);
        }
        let (limits, now_ms) = ((sequenced, allowance), cx.clock.now_ms);
        while let Some(name) = self.pool.acknowledge(id, limits, cx.takes_manifests_of(id), now_ms)
        {
            self.acknowledge_bundle(cx, name, committed);
        }
    }

    /// Acknowledges a bundle that this member has promised to keep: whole if it may (J4).
    pub(super) fn acknowledge_bundle(&mut self, cx: &Context, name: BundleRef, committed: Cursor) {
        let lane = &mut self.pool[name.lane];
        if !cx.committee.has_fewer_copies() {
            return self.say(cx, Word::Acknowledgement, name);
        }
        let Some(is_whole) = lane.get(&name).map(|it| it.whole().is_some()) else { return };
        if is_whole && lane.is_whole_before(cx.me, name.cursor, committed) {
            return self.say(cx, Word::Acknowledgement, name);
        }
        if is_whole {
            lane.completed.insert(name);
        }
        self.say(cx, Word::Manifest, name);
    }

    pub(super) fn say(&mut self, cx: &Context, word: Word, name: BundleRef) {
        let now_ms = cx.clock.now_ms;
        if self.pool[name.lane].availability.add(cx.me, word, name, now_ms) {
            let (unsent, _) = self.unsent.get_or_insert((Acknowledgements::default(), now_ms));
            match word {
                Word::Acknowledgement => unsent.held.push(name),
                Word::Manifest => unsent.manifests.push(name),
                Word::Report => unsent.overdue.push(name),
            }
        }
    }

    /// Sends that with the next broadcast, or alone after a tick. It goes
    /// at once if the leader may be running out of optimism (L8).
    pub fn announce(&mut self, cx: &mut Context, queue_ms: u64) {
        let optimistic_bytes = cx.optimistic_bytes();
        let is_due = |(unsent, since_ms): &mut (Acknowledgements, u64)| {
            let bytes: usize =
                unsent.held.iter().chain(&unsent.manifests).map(|it| it.load.bytes).sum();
            cx.should_broadcast(*since_ms, cx.tick_ms()) || 2 * bytes > optimistic_bytes
        };
        let Some((unsent, _)) = self.unsent.take_if(is_due) else { return };
        cx.relief.on_reported(cx.me, queue_ms, cx.clock.now_ms);
        let mut for_all = Acknowledgements { queue_ms, ..unsent };
        let for_some = self.deferred.defer(cx, &mut for_all.held);
        let rest = match for_some.is_empty() {
            true => Recipient::All,
            false => Recipient::AllBut(for_some.keys().copied().collect()),
        };
        for (peer, mut held) in for_some {
            held.extend(&for_all.held);
            send(cx, Recipient::One(peer), Acknowledgements { held, ..for_all.clone() });
        }
        // Even without names, it tells of this member's queue.
        send(cx, rest, for_all);
    }

    /// Deferred acknowledgements (L13): sends them to new `leaders`, and the late ones to everyone.
    pub fn announce_deferred(
        &mut self,
        cx: &mut Context,
        safety: &Safety,
        mut leaders: MemberSet,
        queue_ms: u64,
    ) {
        let committed = &safety.committed_state().cursors;
        leaders.remove(cx.me);
        let missed = self.deferred.follow(leaders, committed);
        let late = self.deferred.take_late(cx, committed);
        for (to, held) in [(Recipient::only(missed.0), missed.1), (Recipient::All, late)] {
            send_if_any(cx, to, Acknowledgements { held, queue_ms, ..Acknowledgements::default() });
        }
    }

    /// Says again what it has said of the lanes that are stuck, and asks after its own bundles
    /// where they have not been acknowledged. A member that was behind may have let them go.
    pub fn repeat(&mut self, cx: &mut Context, queue_ms: u64) {
        let timeout_ms = cx.tuning.timeout_ms;
        let Some(then_ms) = cx.clock.now_ms.checked_sub(timeout_ms) else { return };
        let every_ms =
            (timeout_ms / 2).max(LEAST_REPEAT_MS).max(REPEAT_ROUND_TRIPS * cx.round_trip_ms);
        if !self.repeats.due(&cx.clock, every_ms) {
            return;
        }
        let stuck = self.pool.lanes.iter().filter(|lane| lane.is_stuck_since(then_ms));
        let names = Acknowledgements::MAX_NAMES / cx.committee.size();
        send_if_any(cx, Recipient::All, Acknowledgements { queue_ms, ..said(cx.me, stuck, names) });
        let own = &self.pool.lanes[cx.me.index()];
        for peer in cx.peers.heard().iter().filter(|&peer| !self.withholding.applies_to(peer)) {
            self.retransmission.ask(cx, (&self.lane, &self.dispersal, own), peer, then_ms);
        }
    }

    /// Says again all that it has said, to a peer whose link is new.
    pub(super) fn repeat_all(&self, cx: &mut Context, peer: MemberId) {
        send_if_any(cx, Recipient::One(peer), said(cx.me, self.pool.lanes.iter(), usize::MAX));
    }

    /// A lane's own member asks whether these bundles have come. One that is behind has no use for them.
    pub fn on_unacknowledged(
        &self,
        cx: &mut Context,
        safety: &Safety,
        from: MemberId,
        (attempt, mut cursors): (u64, Vec<Cursor>),
    ) {
        let (pooled, sequenced) = (&self.pool[from], &safety.tree().root().cursors);
        cursors.retain(|&cursor| cursor >= sequenced[from.index()] && !pooled.has_received(cursor));
        if !cursors.is_empty() && !is_far_behind(safety) {
            cx.outbox.send(Recipient::One(from), NonVoting::Lost(attempt, cursors));
        }
    }

    /// A peer answers that these of this member's bundles have not come.
    pub fn on_lost(&mut self, cx: &mut Context, from: MemberId, answer: (u64, &[Cursor])) {
        self.retransmission.on_lost(cx, (&self.lane, &self.dispersal), from, answer);
    }
}

/// What this member has said of the oldest bundles of some lanes, `most` from each.
fn said<'a>(
    me: MemberId,
    lanes: impl Iterator<Item = &'a PooledLane> + Clone,
    most: usize,
) -> Acknowledgements {
    let names =
        |word| lanes.clone().flat_map(move |it| it.availability.said_by(me, word).take(most));
    let [held, manifests, overdue] =
        [Word::Acknowledgement, Word::Manifest, Word::Report].map(|word| names(word).collect());
    Acknowledgements { held, manifests, overdue, queue_ms: 0 }
}

fn send_if_any(cx: &mut Context, to: Recipient, said: Acknowledgements) {
    if !said.is_empty() {
        send(cx, to, said);
    }
}

/// Sends as many messages as the names need, and at least one.
fn send(cx: &mut Context, to: Recipient, mut rest: Acknowledgements) {
    let first =
        |names: &mut Vec<_>| names.drain(..names.len().min(Acknowledgements::MAX_NAMES)).collect();
    loop {
        let [held, manifests, overdue] =
            [&mut rest.held, &mut rest.manifests, &mut rest.overdue].map(first);
        let part = Acknowledgements { held, manifests, overdue, queue_ms: rest.queue_ms };
        cx.outbox.send(to, NonVoting::Acknowledgements(part));
        if rest.is_empty() {
            return;
        }
    }
}
