//! The settings that trade latency against CPU. Members may differ in them; safety never does.

use serde::{Deserialize, Serialize};

/// How often members ask each other for the time (T5), and how high they have signed (R7).
pub const TIME_REQUEST_MS: u64 = 1_000;

/// In a committee of more members than this, messages cost more than what they carry.
pub const LARGE_COMMITTEE: usize = 48;

/// Timing, in milliseconds. The defaults suit round trips of up to about 100 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The least time between a member's bundles, unless they are full.
    pub bundle_ms: u64,
    /// The least time between blocks, unless they are full.
    pub block_ms: u64,
    /// How long a message that is not urgent waits for another to travel with.
    pub linger_ms: u64,
    /// A member that is woken later than this on average is short of CPU. It stretches the three
    /// times above and `check_grace_ms`, up to fivefold.
    pub prompt_ms: u64,
    /// How long a leader keeps the lead, unless it is slow. With 0, it changes at every block.
    pub term_ms: u64,
    /// Whether this member is much farther from the others than most, and so hands over early.
    // Gains fewer slow blocks, as a distant member then leads for a tenth of a term. The gain was
    // not measured. Off because it only moves work to the others where all are about as central,
    // and Byzantine members could fool an automatic choice. Turn it on if this member's mean round
    // trip is over a third longer than the most central members' (journal 183).
    pub remote: bool,
    /// How long an idle leader waits before an empty block, which moves log time.
    pub idle_ms: u64,
    /// The unit of the protocol's timers. A leader's deadline is at least four fifths of it.
    pub timeout_ms: u64,
    /// How long a peer may go unheard, though asked, before it counts as silent.
    pub silence_ms: u64,
    /// How many members beyond the f+1 needed check each transaction's signature. The default
    /// follows how many members are up (K1).
    pub spare_checkers: Option<usize>,
    /// The least that others have for their checks of a block, before this member steps in.
    pub check_grace_ms: u64,
    /// While the log grows by this many Mbit/s, a member that is behind fetches only the ids of what it
    /// has missed (R21). The default is 500. Set it lower if this member's link is slower than that.
    pub bare_parts_from_mbit: Option<u64>,
    /// Whether small bundles are at first acknowledged only to their own members and the leaders (L13).
    // With 100 members it gains a third of the bytes that a member reads. Off by default in a committee
    // of up to 48, where it gains little, and a leader that ignores one lane is found out later. Turn it
    // on there if acknowledgements take much of a slow link (journal 2801).
    pub defer_acknowledgements: Option<bool>,
    /// How many times the usual window and block the member allows before any load has shown that the
    /// committee can carry them, from 1 to 4 (E7, L6). The default is 4 with fewer copies, and otherwise 1.
    // With 4, a sudden 600,000 a second needs no ramp. Off by default, as a sudden overload then holds light
    // clients up four times as long. Raise it by 1 for each 150,000 a second that the committee is known
    // to carry (journal 2802).
    pub headroom: Option<u64>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            bundle_ms: 16,
            block_ms: 32,
            linger_ms: 6,
            prompt_ms: 2,
            term_ms: 10_000,
            remote: false,
            idle_ms: 1_000,
            timeout_ms: 500,
            silence_ms: 300,
            spare_checkers: None,
            check_grace_ms: 35,
            bare_parts_from_mbit: None,
            defer_acknowledgements: None,
            headroom: None,
        }
    }
}

impl Tuning {
    /// Every member sends each other a few messages for each block and bundle. So a large committee
    /// makes them less often (E2), and a member then gets about as many as in one of 48.
    pub(crate) fn for_members(self, members: usize) -> Self {
        let scaled = |ms: u64| ms.max(ms.saturating_mul(members as u64) / LARGE_COMMITTEE as u64);
        Self { block_ms: scaled(self.block_ms), bundle_ms: scaled(self.bundle_ms), ..self }
    }

    /// The default is about the rate at which blocks begin to grow (E7).
    pub(crate) fn high_rate_mbit(&self) -> u64 {
        self.bare_parts_from_mbit.unwrap_or(500)
    }

    /// Terms (E2): how long this member keeps the lead. It is the operator who says that a member is
    /// remote, since Byzantine members could make any other look so.
    pub fn own_term_ms(&self) -> u64 {
        if self.remote { self.term_ms / 10 } else { self.term_ms }
    }

    /// How long a [`crate::Status`] may be believed. The replica steps at least twice in that time,
    /// unless it is paused.
    pub fn status_lifetime_ms(&self) -> u64 {
        2 * self.timeout_ms
    }

    /// Freshness (R7): a member that says that something is absent has all that was certified this
    /// long ago.
    pub fn max_lag_ms(&self) -> u64 {
        TIME_REQUEST_MS + 3 * self.timeout_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_committee_has_longer_intervals() {
        let tunings = [4, 48, 100].map(|members| Tuning::default().for_members(members));
        assert_eq!(tunings.map(|it| (it.bundle_ms, it.block_ms)), [(16, 32), (16, 32), (33, 66)]);
    }
}
