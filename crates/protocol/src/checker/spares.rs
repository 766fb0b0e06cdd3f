//! How many more members than usual offer their checks of bulk bundles at once (K4).
//!
//! A block needs the verdicts of all its bundles, so it waits for the row with the most slow members in
//! it. That calls for about as many spares as there are slow members. Nobody has to say who they are:
//! each member adds a spare whenever a verdict is late, and takes one away from time to time.

/// One spare goes after this long without a late verdict.
const CALM_MS: u64 = 1_000;

#[derive(Default)]
pub struct ExtraSpares {
    /// As of the last late verdict.
    count: u64,
    late_ms: u64,
}

impl ExtraSpares {
    /// A block was committed before its verdict on a bulk lane had come. There are at most `most`.
    pub fn on_late(&mut self, now_ms: u64, most: usize) {
        *self = Self { count: most.min(self.count(now_ms) + 1) as u64, late_ms: now_ms };
    }

    pub fn count(&self, now_ms: u64) -> usize {
        self.count.saturating_sub((now_ms - self.late_ms) / CALM_MS) as usize
    }
}
