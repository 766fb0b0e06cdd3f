//! How far this member's link is behind the others', and so how long a missing bundle may still be on
//! its way (L7, R11).
//!
//! A copy that is fetched over a full link only lengthens its queue, so that more bundles are late,
//! and are fetched too. A lane is late by the time since a quorum acknowledged the next bundle that it
//! has yet to bring. Of f+1 late members one is honest, so Byzantine members cannot make up a lateness.

use larkspur_chain::{Lane, LaneKind};
use larkspur_safety::tally::nth_highest;

use super::pool::Pool;
use crate::context::Context;

/// No bundle is awaited for longer than this. The committee is then 48 batches ahead, and the member
/// falls back on those.
const MOST_MS: u64 = 1_500;

/// The patience that the latest peak of lateness called for, and when that was.
#[derive(Default)]
pub struct Lateness {
    peak_ms: u64,
    at_ms: u64,
}

impl Lateness {
    /// Patience is twice the lateness of f+1 members' lanes, as others may be later.
    pub fn review(&mut self, cx: &Context, pool: &Pool) {
        let now_ms = cx.clock.now_ms;
        let heard = cx.peers.heard();
        let since_ms = |id, kind| pool[Lane::of(id, kind)].awaited_since_ms();
        let late = heard
            .iter()
            .filter_map(|id| LaneKind::ALL.iter().filter_map(|&kind| since_ms(id, kind)).min());
        let late_ms =
            nth_highest(late.map(|ms| now_ms - ms), cx.committee.max_faulty() + 1).unwrap_or(0);
        let peak_ms = MOST_MS.min(2 * late_ms);
        if peak_ms > self.patience_ms(now_ms) {
            *self = Self { peak_ms, at_ms: now_ms };
        }
    }

    /// How much longer than usual a missing bundle is awaited. It fades by half of the time that passes,
    /// which is about as fast as the last connections drain under a load of two thirds.
    pub fn patience_ms(&self, now_ms: u64) -> u64 {
        self.peak_ms.saturating_sub((now_ms - self.at_ms) / 2)
    }
}
