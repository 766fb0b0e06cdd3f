//! How far this member's log is behind the committee's, and what it may do at that distance.

use larkspur_safety::Safety;

/// This many batches behind, a member stops taking part until it has caught up.
pub const BEHIND_BATCHES: u64 = 2 * crate::limits::UNCERTIFIED_BLOCKS;
/// This many behind, it does not even keep the bundles and blocks that it is sent.
const FAR_BEHIND_BATCHES: u64 = 500;

/// Whether the member follows consensus block by block, rather than by fetching batches.
pub fn is_caught_up(safety: &Safety) -> bool {
    safety.has_joined() && !is_behind_by(safety, BEHIND_BATCHES)
}

/// Whether it has caught up and may sign.
pub fn is_voting(safety: &Safety) -> bool {
    is_caught_up(safety) && !safety.signer().is_recovering()
}

pub fn is_far_behind(safety: &Safety) -> bool {
    is_behind_by(safety, FAR_BEHIND_BATCHES)
}

pub fn is_behind_by(safety: &Safety, batches: u64) -> bool {
    safety.highest_shown_height() > safety.log().last().height.plus(batches)
}
