//! Ending a term early for a member that has restarted (E6).
//!
//! A member abstains up to the view in which its start nonce is committed (R12), so that view's leader
//! hands over. A Byzantine member can pretend to restart, to take honest leaders' terms from them.
//! The limit on that goes by the log, which all members see. If it went by messages, the member could
//! tell each leader alone, and would have an allowance with each.

use larkspur_chain::{RecoveryNonce, View};
use larkspur_proof::MemberSet;

/// Set in a start nonce if its member expects to abstain, as it does at any start but its first.
pub const HANDOVER_BIT: u128 = 2;
/// A member's nonce ends a term only if it has had no such nonce for this many rotations of full
/// terms. So f Byzantine members can end one honest term in twenty.
const QUIET_ROTATIONS: u64 = 10;

pub struct Restarts {
    quiet_ms: u64,
    /// The log time of each member's last nonce that asked for a handover.
    asked_ms: Vec<Option<u64>>,
    /// The members that have had any nonce. The first is not charged, as no operator can mark a
    /// member's first start as such.
    started: MemberSet,
    /// The newest view that should end early.
    shortened: Option<View>,
}

impl Restarts {
    pub fn new(size: usize, term_ms: u64) -> Self {
        let quiet_ms = term_ms.saturating_mul(QUIET_ROTATIONS * size as u64);
        Self {
            quiet_ms,
            asked_ms: vec![None; size],
            started: MemberSet::default(),
            shortened: None,
        }
    }

    /// Takes the nonces of the log's next batch.
    pub fn on_appended(&mut self, view: View, log_time_ms: u64, nonces: &[RecoveryNonce]) {
        for &RecoveryNonce { member, nonce } in nonces {
            let Some(asked_ms) = self.asked_ms.get_mut(member.index()) else { continue };
            let is_charged = self.started.contains(member);
            self.started.insert(member);
            if nonce & HANDOVER_BIT == 0 {
                continue;
            }
            let before_ms = std::mem::replace(asked_ms, is_charged.then_some(log_time_ms));
            if before_ms.is_none_or(|ms| log_time_ms.saturating_sub(ms) >= self.quiet_ms) {
                self.shortened = Some(view);
            }
        }
    }

    /// Whether the leader of `view` should hand over now.
    pub fn end_term_of(&self, view: View) -> bool {
        self.shortened == Some(view)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::MemberId;

    use super::*;

    #[test]
    fn a_member_ends_a_term_only_after_ten_rotations_without_asking() {
        let mut restarts = Restarts::new(4, 1_000);
        // Log time, the member, its nonce, and whether that view ends early.
        let table = [
            (0, 1, 1, false),
            (1_000, 1, 3, true),
            (2_000, 2, 3, true),
            (3_000, 200, 3, false),
            (40_000, 1, 7, false),
            (79_999, 1, 11, false),
            (119_999, 1, 15, true),
            (120_000, 3, 3, true),
            (120_001, 3, 7, true),
            (120_002, 3, 11, false),
        ];
        for (view, (log_time_ms, member, nonce, ends)) in (1..).map(View).zip(table) {
            let nonces = [RecoveryNonce { member: MemberId(member), nonce }];
            restarts.on_appended(view, log_time_ms, &nonces);
            assert_eq!(restarts.end_term_of(view), ends, "at {log_time_ms}");
        }
    }
}
