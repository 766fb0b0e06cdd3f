//! Sparing the link of a member that is catching up (R11).
//!
//! Such a member gets every transaction in a certified batch. If it got the bundles too, it could
//! never catch up under a load of half its link. So it says that it is behind, and its peers withhold
//! their own bundles until it says otherwise. It speaks only for itself, and each bundle still goes
//! to it at most once, so a Byzantine member gains nothing by saying either.

use larkspur_chain::Cursor;
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Safety;

use super::lane::Lane;
use crate::{
    Recipient,
    clock::Repeat,
    context::Context,
    lag::{BEHIND_BATCHES, is_behind_by, is_caught_up},
    message::NonVoting,
};

/// For how many `timeout_ms` a peer is believed. It repeats itself after each.
const BELIEVED_TIMEOUTS: u64 = 3;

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
}

impl Withholding {
    pub fn new(size: usize) -> Self {
        Self { peers: vec![Peer::default(); size], repeats: None }
    }

    /// Says that this member is behind, from when it lacks many batches until it has caught up.
    pub fn announce(&mut self, cx: &mut Context, safety: &Safety) {
        if is_behind_by(safety, BEHIND_BATCHES) {
            self.repeats.get_or_insert_default();
        }
        if self.repeats.take_if(|_| is_caught_up(safety)).is_some() {
            cx.outbox.send(Recipient::All, NonVoting::Behind(false));
        } else if self.repeats.as_mut().is_some_and(|it| it.due(&cx.clock, cx.tuning.timeout_ms)) {
            cx.outbox.send(Recipient::All, NonVoting::Behind(true));
        }
    }

    pub fn on_behind(&mut self, cx: &Context, from: MemberId, is_behind: bool) {
        let believed_ms = if is_behind { BELIEVED_TIMEOUTS * cx.tuning.timeout_ms } else { 0 };
        self.peers[from.index()].behind_until_ms = cx.clock.now_ms + believed_ms;
    }

    /// A new link begins with the whole lane.
    pub fn forget(&mut self, peer: MemberId) {
        self.peers[peer.index()] = Peer::default();
    }

    /// Sends each peer that is no longer behind what it has missed of the lane.
    pub fn release(&mut self, cx: &mut Context, lane: &Lane) {
        for (id, peer) in (0..).map(MemberId).zip(&mut self.peers) {
            let is_over = |_: &mut Cursor| cx.clock.passed(peer.behind_until_ms, 0);
            let Some(first) = peer.withheld_from.take_if(is_over) else { continue };
            for bundle in lane.sent().filter(|bundle| bundle.name().cursor >= first) {
                cx.outbox.send(Recipient::One(id), NonVoting::Bundle(bundle.clone()));
            }
        }
    }

    /// Who gets the lane's new bundle at `cursor`.
    pub fn recipients(&mut self, cursor: Cursor, now_ms: u64) -> Recipient {
        let mut behind = MemberSet::default();
        for (id, peer) in (0..).map(MemberId).zip(&mut self.peers) {
            if now_ms < peer.behind_until_ms {
                peer.withheld_from.get_or_insert(cursor);
                behind.insert(id);
            }
        }
        Recipient::AllBut(behind)
    }
}
