//! Attacks on the rules for high loads: large blocks (E7), heartbeats (T9) and fewer steps (Q2).

use larkspur_protocol::Load;
use larkspur_sim::{
    Attack::{self, *},
    Outcome, Path, Scenario,
};

use crate::{assert_nobody_deposed, attacked, busy, play, with_short_terms};

/// A claim makes a member look at its block's lanes before it has validated that block.
#[test]
fn a_block_that_names_an_unknown_lane_crashes_nobody() {
    let outcome = play(&with_short_terms(busy(4, 5, &[UnknownLane])));
    assert!(outcome.coverage.count(Path::Tc) > 0, "the attacker kept its view");
    assert_nobody_deposed(&outcome);
}

#[test]
fn heartbeats_do_not_keep_a_leader_that_does_no_work() {
    let outcome = play(&with_short_terms(busy(7, 8, &[EmptyHeartbeats])));
    assert!(outcome.coverage.count(Path::Tc) > 0, "the attacker kept its view");
    assert_nobody_deposed(&outcome);
}

/// The attacker leads two views in a row at some point, and opens the second by a TC.
#[test]
fn a_block_of_the_largest_size_gets_no_honest_lane_barred() {
    let mut scenario = Scenario::continent(0, 4, 30).attacked_by(&[2], &[LargestFraming]);
    scenario.tuning.term_ms = 1_000;
    assert!(play(&scenario).coverage.count(Path::ForgeryFound) > 0, "nobody took the bait");
}

/// Each attacker's burst is a stockpile of its lane, and all become due at once.
#[test]
fn the_largest_bursts_of_signatures_depose_no_honest_leader() {
    for seed in 0..16 {
        let scenario = attacked(seed, 22, 10, &[LateCertificates, InstantHandover, LargestBursts]);
        assert_nobody_deposed(&play(&scenario));
    }
}

fn play_with_grown_blocks(attack: Attack) -> Outcome {
    let outcome =
        play(&Scenario { bandwidth_mbit: Some(5_000), ..busy(4, 6, &[InBulk, attack, Abstain]) });
    let most = outcome.published.values().map(|it| it.header.count as usize).max().unwrap();
    assert!(most * 60_000 > 2 * Load::BASE_BLOCK.bytes, "blocks did not grow");
    outcome
}

#[test]
fn the_largest_optimistic_proposals_cost_no_honest_leader_its_view() {
    assert_nobody_deposed(&play_with_grown_blocks(PumpedPrivate));
}
