//! When to answer a peer's start (R13, R19).
//!
//! A member answers none until it is informed, so that members which have all just started cannot
//! join by each other's disks alone.
//!
//! A member that has answered gives no early share for the blocks in flight. So while blocks are
//! committing, it first lets the start's nonce into the log, after which the answer costs nothing.
//! To the rules of safety, the request has merely been slow to arrive.

use std::{collections::BTreeMap, mem};

use larkspur_proof::MemberId;
use larkspur_safety::Safety;

use super::joining::{START_BIT, serve_report};
use crate::{context::Context, pacemaker::Pacemaker, proposer::Proposer};

struct Held {
    nonce: u128,
    since_ms: u64,
    /// Whether this member has led since, and so has given the nonce to its proposer.
    is_proposed: bool,
}

/// Each peer's unanswered start.
#[derive(Default)]
pub struct HeldStarts(BTreeMap<MemberId, Held>);

impl HeldStarts {
    /// Answers a request for a report, or holds it if it tells of a new start.
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        (safety, pacemaker): (&mut Safety, &Pacemaker),
        (from, nonce): (MemberId, u128),
    ) {
        if nonce & START_BIT == 0 {
            serve_report(cx, safety, from, nonce);
        } else if cx.is_informed && !is_worth_holding(cx, safety, pacemaker, (from, nonce)) {
            self.0.remove(&from);
            answer(cx, safety, from, nonce);
        } else if self.0.get(&from).is_none_or(|held| held.nonce != nonce) {
            self.0.insert(from, Held { nonce, since_ms: cx.clock.now_ms, is_proposed: false });
            // This report answers no start, but the peer can begin to catch up by it.
            serve_report(cx, safety, from, 0);
        }
    }

    /// Answers the starts that need wait no longer, and proposes the others if this member leads. A
    /// leader can keep one waiting for a deadline.
    pub fn step(
        &mut self,
        cx: &mut Context,
        (safety, pacemaker, proposer): (&mut Safety, &Pacemaker, &mut Proposer),
    ) {
        self.0.retain(|&peer, held| cx.peers.is_linked_since(peer, held.since_ms));
        self.0.retain(|&peer, held| {
            let is_held = !cx.is_informed
                || (is_worth_holding(cx, safety, pacemaker, (peer, held.nonce))
                    && !cx.clock.passed(held.since_ms, pacemaker.measured_ms()));
            if !is_held {
                answer(cx, safety, peer, held.nonce);
            } else if pacemaker.leader() == cx.me && !mem::replace(&mut held.is_proposed, true) {
                proposer.on_recovery_nonce(peer, held.nonce);
            }
            is_held
        });
    }
}

/// A committee that is not committing has no early shares to lose, and may need the peer at once.
fn is_worth_holding(
    cx: &Context,
    safety: &Safety,
    pacemaker: &Pacemaker,
    (peer, nonce): (MemberId, u128),
) -> bool {
    let gap_ms = cx.round_trip_ms + cx.pace.stretch(cx.tuning.block_ms);
    safety.is_start_complete()
        && safety.is_new_start(peer, nonce)
        && !cx.clock.passed(pacemaker.committed_ms(), gap_ms)
}

fn answer(cx: &mut Context, safety: &mut Safety, peer: MemberId, nonce: u128) {
    safety.on_start(peer, nonce);
    serve_report(cx, safety, peer, nonce);
}
