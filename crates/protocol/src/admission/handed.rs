//! What admission has handed to one lane, and whose it is, until the log has passed it.

use std::collections::VecDeque;

use super::Flow;
use crate::Load;

/// Amounts are cumulative, as in QUIC's flow control, so they stay right while transactions and credit
/// cross between threads.
#[derive(Default)]
pub struct Handed {
    /// All that has been handed to the lane, or is in a turn that has not ended.
    pub total: Load,
    /// How much of that the log has passed. A lane is first in, first out.
    passed: Load,
    /// The turns that have ended and are not passed, each with a count of transactions within which
    /// it reached the lane. Turns of different flows reach it in any order, so that is an upper bound.
    turns: VecDeque<(usize, Flow, Load)>,
}

impl Handed {
    pub fn unpassed(&self) -> Load {
        self.total.saturating_sub(self.passed)
    }

    /// A turn has `taken` so much, of which some has `reached` the lane.
    pub fn end_turn(&mut self, flow: Flow, taken: Load, reached: Load) {
        self.total -= taken.saturating_sub(reached);
        if reached.transactions > 0 {
            self.turns.push_back((self.total.transactions, flow, reached));
        }
    }

    pub fn on_passed(&mut self, passed: Load) {
        self.passed += passed.saturating_sub(self.passed);
    }

    /// The oldest turn, if the log has passed all of it.
    pub fn pop_passed(&mut self) -> Option<(Flow, Load)> {
        let (total, passed) = (self.total.transactions, self.passed.transactions);
        let (_, flow, load) = self.turns.pop_front_if(|(end, ..)| total.min(*end) <= passed)?;
        Some((flow, load))
    }
}
