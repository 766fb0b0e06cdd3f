//! How far this member's log is behind the committee's, and what it may do at that distance.

use larkspur_proof::{Height, MemberSet};
use larkspur_safety::Safety;

use crate::context::Context;

/// This many batches behind, a member stops taking part until it has caught up.
pub const BEHIND_BATCHES: u64 = 2 * crate::limits::UNCERTIFIED_BLOCKS;
/// This many behind, it does not even keep the bundles and blocks that it is sent.
const FAR_BEHIND_BATCHES: u64 = 500;
/// A busy committee with the default timing makes a batch this often.
const BATCH_MS: u64 = 32;
/// [`BEHIND_BATCHES`] allows for a round trip of this. As much again is allowed for as distance.
const NEAR_MS: u64 = 1_000;

/// About how far the committee moves on in this time.
pub fn batches_made_in(ms: u64) -> u64 {
    ms / BATCH_MS
}

/// How much further behind a very distant member may be, as what it fetches is a round trip old.
pub fn distance_batches(cx: &Context) -> u64 {
    batches_made_in(cx.peers.least_quorum_trip_ms().saturating_sub(NEAR_MS).min(NEAR_MS))
}

/// Whether the member follows consensus block by block, rather than by fetching batches.
pub fn is_caught_up(cx: &Context, safety: &Safety) -> bool {
    safety.has_joined()
        && !cx.aside.is_aside()
        && !is_behind_by(safety, BEHIND_BATCHES + distance_batches(cx))
}

/// Bare parts (R21): whether the load lets the member fetch only the ids of the batches that it lacks.
pub fn takes_bare_parts(cx: &Context, safety: &Safety) -> bool {
    cx.log_rate.is_high() && safety.may_adopt_bare_parts(safety.log().certified_height().next())
}

/// Whether it asks for bare parts from this height on. With fewer copies, no peer may have more.
pub fn asks_for_bare_parts(cx: &Context, safety: &Safety, from: Height) -> bool {
    takes_bare_parts(cx, safety) || safety.is_hurrying() || safety.has_fewer_copies_at(from)
}

/// Hurrying (R24): whether one more fault would stop the `working` peers, while this member has so much to
/// fetch that they would then wait for it.
pub fn must_hurry(cx: &Context, safety: &Safety, working: MemberSet) -> bool {
    let shown = safety.highest_shown().map_or(0, |shown| shown.header.end_index());
    let lacking = shown.saturating_sub(safety.log().last().end_index());
    working.len() <= cx.committee.quorum() && cx.log_rate.is_large_backlog(lacking)
}

/// Whether it has caught up and may sign.
pub fn is_voting(cx: &Context, safety: &Safety) -> bool {
    is_caught_up(cx, safety) && !safety.signer().is_recovering()
}

/// Whether it lacks a block, or part of one, between its log and its highest QC. It then has nothing
/// that it could vote for, and if every copy is lost, it never will.
pub fn lacks_voted_blocks(safety: &Safety) -> bool {
    let (tree, high) = (safety.tree(), safety.signer().high_qc().ballot.block);
    let needed = high.height.0.saturating_sub(tree.height().0) as usize;
    let held = tree.ancestry(high).take(needed).filter(|(_, node)| node.contents().is_derivable());
    held.count() < needed
}

pub fn is_far_behind(safety: &Safety) -> bool {
    is_behind_by(safety, FAR_BEHIND_BATCHES)
}

pub fn is_behind_by(safety: &Safety, batches: u64) -> bool {
    safety.awaited_height() > safety.log().last().height.plus(batches)
}
