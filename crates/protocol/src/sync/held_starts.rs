//! When to answer a peer's start (R13).
//!
//! A member that has answered gives no early share for the blocks in flight. So while blocks are
//! committing, it first lets the start's nonce into the log, after which the answer costs nothing.
//! To the rules of safety, the request has merely been slow to arrive.

use std::collections::BTreeMap;

use larkspur_proof::MemberId;
use larkspur_safety::Safety;

use super::joining::{START_BIT, serve_report};
use crate::{context::Context, pacemaker::Pacemaker, proposer::Proposer};

/// Each peer's unanswered start nonce, and when it came.
#[derive(Default)]
pub struct HeldStarts(BTreeMap<MemberId, (u128, u64)>);

impl HeldStarts {
    /// Answers a request for a report, or holds it if it tells of a new start.
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        (safety, pacemaker, proposer): (&mut Safety, &Pacemaker, &mut Proposer),
        (from, nonce): (MemberId, u128),
    ) {
        if nonce & START_BIT == 0 {
            serve_report(cx, safety, from, nonce);
        } else if !is_worth_holding(cx, safety, pacemaker, (from, nonce)) {
            self.0.remove(&from);
            answer(cx, safety, from, nonce);
        } else if self.0.get(&from).is_none_or(|&(held, _)| held != nonce) {
            self.0.insert(from, (nonce, cx.clock.now_ms));
            if pacemaker.leader() == cx.me {
                proposer.on_recovery_nonce(from, nonce);
            }
            // This report answers no start, but the peer can begin to catch up by it.
            serve_report(cx, safety, from, 0);
        }
    }

    /// Answers the starts that need wait no longer. A leader can keep one waiting for a deadline.
    pub fn release(&mut self, cx: &mut Context, safety: &mut Safety, pacemaker: &Pacemaker) {
        self.0.retain(|&peer, &mut (_, since_ms)| cx.peers.is_linked_since(peer, since_ms));
        self.0.retain(|&peer, &mut (nonce, since_ms)| {
            let is_held = is_worth_holding(cx, safety, pacemaker, (peer, nonce))
                && !cx.clock.passed(since_ms, pacemaker.measured_ms());
            if !is_held {
                answer(cx, safety, peer, nonce);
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
