//! What clients see while their member changes from one epoch's replica to the next (N9).

use larkspur_protocol::{Reason, Status};

/// How long clients are kept waiting for a new replica, before they are told to go elsewhere.
pub const HOLD_MS: u64 = 2_000;

/// A new replica takes no transactions until it has joined. For a member that was taking them in the
/// epoch before, that is only a pause, so they wait for it instead of being refused.
#[derive(Clone, Copy, Default)]
pub struct Hold {
    /// By the replica's steady clock, which starts with it.
    until_ms: u64,
    has_joined: bool,
}

impl Hold {
    pub const AT_A_SWITCH: Self = Self { until_ms: HOLD_MS, has_joined: false };

    /// Whether submissions must be kept from the replica.
    pub fn keeps_submissions(self) -> bool {
        self.until_ms > 0 && !self.has_joined
    }

    /// The replica's status as clients should see it. An absence from the log still proves nothing (R7).
    pub fn cover(&mut self, status: Status, now_ms: u64) -> Status {
        self.has_joined = status.refusing != Some(Reason::CatchingUp);
        let is_starting = matches!(status.refusing, Some(Reason::CatchingUp | Reason::Stalled));
        if is_starting && now_ms < self.until_ms {
            return Status { refusing: None, fresh_until_ms: 0, ..status };
        }
        self.until_ms = 0;
        status
    }
}
