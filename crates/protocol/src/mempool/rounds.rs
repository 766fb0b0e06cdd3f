//! The ledger's final rounds that the log has yet to absorb (L9 to L11).

use std::sync::Arc;

use larkspur_chain::ChainState;
use larkspur_proof::{Inbox, MemberId, Round, RoundHeader};
use larkspur_safety::{Misbehaviour, Safety};

use super::{Mempool, large_rounds, unsigned_rounds};
use crate::{Status, context::Context};

/// A final round that the log has not absorbed.
pub struct HeldRound {
    pub inbox: Arc<Inbox>,
    /// The longest that a leader waits for every working peer to hold it (L9, L11). `None` for a
    /// round that is not announced.
    wait_ms: Option<u64>,
    /// Since when it has been here with the committee's time at or past its close, and if it is
    /// unsigned, with a quorum holding it (L11).
    closed_since_ms: Option<u64>,
    /// It is not due before this, as leaders may wait for it, or for a large round before it (L9).
    grace_until_ms: u64,
}

impl Mempool {
    pub fn inbox(&self, round: Round) -> Option<&Arc<Inbox>> {
        self.inboxes.get(&round).map(|held| &held.inbox)
    }

    /// The round that a child of `parent` may absorb, once log time has reached its close (B3).
    fn next_round(&self, parent: &ChainState) -> Option<&HeldRound> {
        let next = self.inboxes.get(&parent.round.next())?;
        let header = &next.inbox.round.header;
        (header.parent == parent.inbox && header.closed_ms >= parent.closed_ms).then_some(next)
    }

    /// Since when a leader has owed that round.
    pub(super) fn round_due_since_ms(&self, committed: &ChainState) -> Option<u64> {
        let next = self.next_round(committed)?;
        Some(next.closed_since_ms?.max(next.grace_until_ms))
    }

    /// That round, unless a leader should still wait for others to get it (L9, L11).
    pub fn round_to_absorb(&self, cx: &Context, parent: &ChainState) -> Option<&RoundHeader> {
        let next = self.next_round(parent)?;
        let header = &next.inbox.round.header;
        let Some(wait_ms) = next.wait_ms else { return Some(header) };
        let is_ready = self.round_holders.are_enough(header.round)
            && (self.round_holders.all_hold(cx, header.round)
                || cx.clock.passed(next.closed_since_ms?, wait_ms));
        is_ready.then_some(header)
    }

    /// A signed round proves itself, whoever brings it. One that is too far ahead to be
    /// held here is still kept by the blocks that absorb it, as their leader may have committed more (L7).
    pub fn on_inbox(
        &mut self,
        cx: &mut Context,
        safety: &mut Safety,
        from: Option<MemberId>,
        inbox: Arc<Inbox>,
    ) {
        let (round, absorbed) = (inbox.round.header.round, safety.tree().root().round);
        if !can_follow(&inbox, safety.tree().root()) {
            return;
        }
        let is_near = round <= absorbed.plus(Status::INBOX_WINDOW);
        let is_unsigned = unsigned_rounds::applies_to(&cx.committee);
        // A QC outranks this member's own node, whose copy may be another (L10).
        let is_proved = is_unsigned && from.is_some();
        if is_proved && !unsigned_rounds::take_from_peer(safety, &inbox) {
            return;
        }
        // A round may have been signed twice, and the ledger's own copy then counts (G22c).
        let stays =
            |held: &HeldRound| (from.is_some() && !is_proved) || held.inbox.round == inbox.round;
        let blocks = if is_near { Vec::new() } else { safety.tree().lacking(&inbox) };
        if (!is_near && blocks.is_empty()) || self.inboxes.get(&round).is_some_and(stays) {
            return;
        }
        if !is_unsigned && inbox.round.verify(&cx.committee).is_err() {
            if let Some(peer) = from {
                cx.blame(Misbehaviour::by(peer, "a round that the ledger did not sign"));
            }
        } else if is_near {
            let wait_ms = large_rounds::wait_ms(&inbox, is_unsigned);
            let held = HeldRound { inbox, wait_ms, closed_since_ms: None, grace_until_ms: 0 };
            self.inboxes.insert(round, held);
        } else {
            blocks.into_iter().for_each(|id| safety.tree_mut().fill(id, |_| None, Some(&inbox)));
        }
    }

    /// A round is due only once the committee's time has reached its close (T4).
    pub fn note_time(&mut self, unix_ms: u64, now_ms: u64) {
        let mut grace_until_ms = 0;
        for held in self.inboxes.values_mut() {
            let is_closed = held.inbox.round.header.closed_ms <= unix_ms
                && self.round_holders.are_enough(held.inbox.round.header.round);
            held.closed_since_ms = is_closed.then(|| held.closed_since_ms.unwrap_or(now_ms));
            if let Some(since_ms) = held.closed_since_ms.filter(|_| held.wait_ms.is_some()) {
                grace_until_ms = grace_until_ms.max(since_ms + large_rounds::DUE_AFTER_MS);
            }
            held.grace_until_ms = held.grace_until_ms.max(grace_until_ms);
        }
    }

    /// A peer says which rounds it holds (L9).
    pub fn on_rounds_held(&mut self, from: MemberId, through: Round) {
        self.round_holders.note(from, through);
    }

    /// Tells the peers the same of this member, while it holds a large or unsigned round.
    pub fn announce_rounds(&mut self, cx: &mut Context, safety: &Safety) {
        if self.inboxes.values().any(|held| held.wait_ms.is_some()) {
            let mut through = safety.tree().root().round;
            while self.inboxes.contains_key(&through.next()) {
                through = through.next();
            }
            self.round_holders.announce(cx, through);
        }
    }
}

/// Whether a round may yet be absorbed after `state` (B3). A signature is not enough: an abandoned
/// copy of the ledger may have made it (G22c), and the round would then be due and never valid.
pub(super) fn can_follow(inbox: &Inbox, state: &ChainState) -> bool {
    let round = &inbox.round.header;
    round.round > state.round && (round.round > state.round.next() || round.parent == state.inbox)
}
