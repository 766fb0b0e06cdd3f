//! What members tell each other about bundles: acknowledgements (L4) and reports (L5).

use larkspur_chain::{BlockId, BundleRef, Cursor, Lane};
use larkspur_proof::MemberId;
use larkspur_safety::{Finding, Safety};

use super::{Mempool, availability::Word, is_unsequenced, pool::PooledLane, sequenced};
use crate::{
    Acknowledgements, Recipient, admission::Credit, context::Context, lag::is_far_behind,
    message::NonVoting,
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
        Acknowledgements { held, overdue, .. }: Acknowledgements,
    ) {
        let now_ms = cx.clock.now_ms;
        for name in held.into_iter().filter(|name| is_unsequenced(safety, name)) {
            self.pool[name.lane].availability.add(from, Word::Acknowledgement, name, now_ms);
        }
        for name in overdue.into_iter().filter(|name| is_unsequenced(safety, name)) {
            self.pool[name.lane].availability.add(from, Word::Report, name, now_ms);
        }
    }

    /// Acknowledges the light bundles that it may (L4), and reports what has waited
    /// `report_after_ms` (L5).
    pub fn acknowledge(&mut self, cx: &Context, safety: &Safety, report_after_ms: u64) {
        let lanes = Lane::all(cx.committee.size());
        for (lane, &committed) in lanes.zip(&safety.committed_state().cursors) {
            if !lane.is_bulk() {
                self.acknowledge_light(cx, safety, lane.member());
            }
            let availability = &mut self.pool[lane].availability;
            for name in availability.take_reports(&cx.clock, committed, report_after_ms) {
                self.say(cx, Word::Report, name);
            }
        }
    }

    /// Acknowledges the bulk bundles whose clients' signatures are known to be good (K5), in any order.
    /// Admission has checked its own. While its jobs have no time (L6), it acknowledges only those, and
    /// what the chain that ends with the `newest` block names and has no verdict for yet.
    pub fn acknowledge_bulk(
        &mut self,
        cx: &Context,
        safety: &Safety,
        newest: Option<BlockId>,
        finding: impl Fn(&BundleRef) -> Option<Finding>,
    ) {
        let proposed = newest.and_then(|id| safety.tree().state(&id));
        let proposed = proposed.unwrap_or(safety.committed_state());
        let mut good = Vec::new();
        for lane in cx.committee.ids().map(Lane::bulk) {
            let names = self.unacknowledged(cx, lane).map(|(bundle, _)| *bundle.name());
            let names = names
                .filter(|name| lane.member() == cx.me || safety.is_known_good(name, finding(name)));
            // The lanes take turns, from the one that was served longest ago.
            good.extend(names.enumerate().map(|(nth, it)| (nth, self.pool[lane].promised_ms, it)));
        }
        good.sort_unstable();
        self.flow_control.is_holding_back = false;
        for (.., name) in good {
            let is_awaited = Some(name.cursor) < proposed.cursor(name.lane)
                && self.holders(&name).len() <= cx.committee.max_faulty();
            if name.lane.member() == cx.me || is_awaited || self.flow_control.has_capacity() {
                self.pool[name.lane].promise(name.cursor, cx.clock.now_ms);
                self.say(cx, Word::Acknowledgement, name);
            } else {
                self.flow_control.is_holding_back = true;
                cx.clock.wake_in(cx.linger_ms().max(1));
            }
        }
    }

    pub(super) fn acknowledge_light(&mut self, cx: &Context, safety: &Safety, id: MemberId) {
        let sequenced = sequenced(safety, Lane::light(id));
        // Its member's log may be ahead of this one.
        let room =
            if id == cx.me { Credit::ANY } else { self.flow_control.light_room().scaled(2, 1) };
        while let Some(name) = self.pool.acknowledge(id, (sequenced, room), cx.clock.now_ms) {
            self.say(cx, Word::Acknowledgement, name);
        }
    }

    pub(super) fn say(&mut self, cx: &Context, word: Word, name: BundleRef) {
        let now_ms = cx.clock.now_ms;
        if self.pool[name.lane].availability.add(cx.me, word, name, now_ms) {
            let (unsent, _) = self.unsent.get_or_insert((Acknowledgements::default(), now_ms));
            match word {
                Word::Acknowledgement => {
                    self.flow_control.on_promised(name.load);
                    unsent.held.push(name);
                }
                Word::Report => unsent.overdue.push(name),
            }
        }
    }

    /// Sends that with the next broadcast, or alone after a tick. It only lingers if the verdict on a bulk
    /// bundle may wait for it (K5), and goes at once if the leader may be running out of optimism (L8).
    pub fn announce(&mut self, cx: &mut Context) {
        let is_witness = |name: &BundleRef| {
            let tally = || self.pool[name.lane].availability.tally(name);
            name.lane.is_bulk()
                && tally().is_some_and(|it| it.acknowledged.len() <= cx.committee.max_faulty() + 1)
        };
        let is_due = |(unsent, since_ms): &mut (Acknowledgements, u64)| {
            let wait_ms =
                if unsent.held.iter().any(is_witness) { cx.linger_ms() } else { cx.tick_ms() };
            let light = unsent.held.iter().filter(|name| !name.lane.is_bulk());
            cx.should_broadcast(*since_ms, wait_ms)
                || 2 * light.map(|name| name.load.bytes).sum::<usize>() > cx.optimistic_bytes()
        };
        if let Some((unsent, _)) = self.unsent.take_if(is_due) {
            send(cx, Recipient::All, unsent);
        }
    }

    /// Says again what it has said of the lanes that are stuck, and asks after its own bundles
    /// where they have not been acknowledged. A member that was behind may have let them go.
    pub fn repeat(&mut self, cx: &mut Context) {
        let timeout_ms = cx.tuning.timeout_ms;
        let Some(then_ms) = cx.clock.now_ms.checked_sub(timeout_ms) else { return };
        let every_ms =
            (timeout_ms / 2).max(LEAST_REPEAT_MS).max(REPEAT_ROUND_TRIPS * cx.round_trip_ms);
        if !self.repeats.due(&cx.clock, every_ms) {
            return;
        }
        let stuck = self.pool.lanes.iter().filter(|lane| lane.is_stuck_since(then_ms));
        let names = Acknowledgements::MAX_NAMES / cx.committee.size();
        send(cx, Recipient::All, said(cx.me, stuck, names));
        for peer in cx.peers.heard().iter().filter(|&peer| !self.withholding.applies_to(peer)) {
            for (lane, retransmission) in self.own.iter().zip(&mut self.retransmission) {
                let pooled = &self.pool[Lane::of(cx.me, lane.kind)];
                retransmission.ask(cx, (lane, pooled), peer, then_ms);
            }
        }
    }

    /// Says again all that it has said, to a peer whose link is new.
    pub(super) fn repeat_all(&self, cx: &mut Context, peer: MemberId) {
        send(cx, Recipient::One(peer), said(cx.me, self.pool.lanes.iter(), usize::MAX));
    }

    /// A lane's own member asks whether these bundles have come. One that is behind has no use for them.
    pub fn on_unacknowledged(
        &self,
        cx: &mut Context,
        safety: &Safety,
        from: MemberId,
        (lane, attempt, mut cursors): (Lane, u64, Vec<Cursor>),
    ) {
        let Some(pooled) = self.pool.get(lane).filter(|_| lane.member() == from) else { return };
        cursors.retain(|&cursor| cursor >= sequenced(safety, lane) && !pooled.has_received(cursor));
        if !cursors.is_empty() && !is_far_behind(safety) {
            cx.outbox.send(Recipient::One(from), NonVoting::Lost(lane, attempt, cursors));
        }
    }

    /// A peer answers that these of this member's bundles have not come.
    pub fn on_lost(
        &mut self,
        cx: &mut Context,
        from: MemberId,
        (lane, attempt, cursors): (Lane, u64, &[Cursor]),
    ) {
        if lane.member() == cx.me {
            let kind = lane.kind() as usize;
            self.retransmission[kind].on_lost(cx, &self.own[kind], from, (attempt, cursors));
        }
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
    let (held, overdue) = (names(Word::Acknowledgement).collect(), names(Word::Report).collect());
    Acknowledgements { held, overdue, ..Acknowledgements::default() }
}

/// Sends as many messages as the names need.
fn send(cx: &mut Context, to: Recipient, mut rest: Acknowledgements) {
    let first =
        |names: &mut Vec<_>| names.drain(..names.len().min(Acknowledgements::MAX_NAMES)).collect();
    while !rest.held.is_empty() || !rest.overdue.is_empty() {
        let (held, overdue) = (first(&mut rest.held), first(&mut rest.overdue));
        let part = Acknowledgements { held, manifests: Vec::new(), overdue };
        cx.outbox.send(to, NonVoting::Acknowledgements(part));
    }
}
