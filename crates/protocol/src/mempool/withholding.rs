//! Sparing the link of a member that is catching up (R11).
//!
//! Such a member gets every transaction in a certified batch. If it got the bundles too, it could
//! never catch up under a load of half its link. So it says that it is behind, and its peers withhold
//! their own bundles until it says otherwise. It speaks only for itself, and each bundle still goes
//! to it at most once, so a Byzantine member gains nothing by saying either.

use larkspur_chain::Cursor;
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Safety;

use super::{dispersal::Dispersal, lane::OwnLane};
use crate::{
    Recipient,
    clock::Repeat,
    context::Context,
    lag::{batches_made_in, distance_batches, is_behind_by, is_caught_up, lacks_voted_blocks},
    message::NonVoting,
};

/// For how many `timeout_ms` a peer is believed. It repeats itself after each.
const BELIEVED_TIMEOUTS: u64 = 3;

/// It asks for bundles again when it lacks at most this many batches, beyond those that are made while
/// it fetches one. The rest then get only what bundles leave of the link, and must come before the
/// committee is 48 ahead.
const CLOSE_BATCHES: u64 = 8;
/// It tries that for no longer than this. Only Byzantine members may have those batches.
const CLOSING_MS: u64 = 3_000;

#[derive(Clone, Copy, Default)]
struct Peer {
    behind_until_ms: u64,
    /// The first bundle that it has not been sent.
    withheld_from: Option<Cursor>,
}

pub struct Withholding {
    peers: Vec<Peer>,
    /// Paces this member's own word, while it is behind.
    repeats: Option<Repeat>,
    /// When it was last too far behind to follow consensus.
    outrun_ms: u64,
    /// When bundles could first come again: a round trip after it last asked for them.
    resumed_ms: Option<u64>,
    has_gap: bool,
}

impl Withholding {
    pub fn new(size: usize) -> Self {
        let peers = vec![Peer::default(); size];
        Self { peers, repeats: None, outrun_ms: 0, resumed_ms: None, has_gap: false }
    }

    /// Says that this member is behind, from when it lacks many batches until it has caught up.
    pub fn announce(&mut self, cx: &mut Context, safety: &Safety) {
        if !is_caught_up(cx, safety) {
            self.outrun_ms = cx.clock.now_ms;
            if cx.aside.is_aside() || is_behind_by(safety, CLOSE_BATCHES) {
                self.repeats.get_or_insert_default();
            }
        }
        let close = CLOSE_BATCHES + batches_made_in(cx.round_trip_ms) + distance_batches(cx);
        let is_over = |_: &mut Repeat| {
            is_caught_up(cx, safety)
                && (!is_behind_by(safety, close) || cx.clock.passed(self.outrun_ms, CLOSING_MS))
        };
        if self.repeats.take_if(is_over).is_some() {
            self.resumed_ms = Some(cx.clock.now_ms + cx.round_trip_ms);
            cx.outbox.send(Recipient::All, NonVoting::Behind(false));
        } else if self.repeats.as_mut().is_some_and(|it| it.due(&cx.clock, cx.tuning.timeout_ms)) {
            cx.outbox.send(Recipient::All, NonVoting::Behind(true));
        }
        let is_closing_gap = self.has_gap && self.is_rejoining(cx) && lacks_voted_blocks(safety);
        self.has_gap =
            cx.committee.has_fewer_copies() && (self.relies_on_batches(cx) || is_closing_gap);
    }

    /// Whether it relies on batches, or has not had every block up to its highest QC since. It could then
    /// neither check a lane nor answer a client in time, so it does not yet say that it works. That is only
    /// so with fewer copies, as the wait would break a default network's liveness bound (journal 2860).
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Whether all that it hears now left its peers while they withheld their bundles.
    pub fn relies_on_batches(&self, cx: &Context) -> bool {
        self.repeats.is_some() || self.resumed_ms.is_some_and(|at_ms| !cx.clock.passed(at_ms, 0))
    }

    /// Whether it relies on batches, or did within `timeout_ms`. In that time it learns which
    /// batches its peers had sequenced before they resumed, and how late their bundles are.
    pub fn is_rejoining(&self, cx: &Context) -> bool {
        self.repeats.is_some()
            || self.resumed_ms.is_some_and(|at_ms| !cx.clock.passed(at_ms, cx.tuning.timeout_ms))
    }

    pub fn on_behind(&mut self, cx: &Context, from: MemberId, is_behind: bool) {
        let believed_ms = if is_behind { BELIEVED_TIMEOUTS * cx.tuning.timeout_ms } else { 0 };
        self.peers[from.index()].behind_until_ms = cx.clock.now_ms + believed_ms;
    }

    /// Whether some bundles are being withheld from this peer.
    pub fn applies_to(&self, peer: MemberId) -> bool {
        self.peers[peer.index()].withheld_from.is_some()
    }

    /// All such peers.
    pub fn withheld(&self) -> MemberSet {
        (0..self.peers.len() as u8).map(MemberId).filter(|&peer| self.applies_to(peer)).collect()
    }

    /// A peer that has just linked would otherwise send bundles until the next repeat.
    pub fn on_link_up(&self, cx: &mut Context, peer: MemberId) {
        if self.repeats.is_some() {
            cx.outbox.send(Recipient::One(peer), NonVoting::Behind(true));
        }
    }

    /// A new link begins with the whole lane.
    pub fn forget(&mut self, peer: MemberId) {
        self.peers[peer.index()] = Peer::default();
    }

    /// Sends each peer that is no longer behind what it has missed of the lane.
    pub fn release(&mut self, cx: &mut Context, lane: &OwnLane, dispersal: &Dispersal) {
        for (id, peer) in (0..).map(MemberId).zip(&mut self.peers) {
            let is_over = |_: &mut Cursor| cx.clock.passed(peer.behind_until_ms, 0);
            let Some(first) = peer.withheld_from.take_if(is_over) else { continue };
            for bundle in lane.sent().filter(|bundle| bundle.name().cursor >= first) {
                cx.outbox.send(Recipient::One(id), dispersal.copy_for(id, bundle));
            }
        }
    }

    /// Who does not get the lane's new bundle at `cursor`.
    pub fn leave_out(&mut self, cursor: Cursor, now_ms: u64) -> MemberSet {
        let mut behind = MemberSet::default();
        for (id, peer) in (0..).map(MemberId).zip(&mut self.peers) {
            if now_ms < peer.behind_until_ms {
                peer.withheld_from.get_or_insert(cursor);
                behind.insert(id);
            }
        }
        behind
    }
}
