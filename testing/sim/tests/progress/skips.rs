//! Ten attackers of 31, who get one honest member to vote for a skip that gets no QC (T7). It then
//! cannot vote in the views that the skip ends (V1), and they do not vote either.

use larkspur_proof::MemberId;
use larkspur_sim::{Attack, Fault, LastWrite, Scenario};

use crate::{assert_nobody_deposed, play};

/// The victim restarts at `at_ms`, while an attacker leads.
fn restart(seconds: u64, at_ms: u64, attack: Attack) -> Scenario {
    let calm = Scenario::continent(0, 31, seconds);
    let (attackers, victim) =
        (calm.leaders([1, 5, 9, 13, 17, 23, 25, 27, 29, 30]), calm.leaders([0]));
    calm.attacked_by(&attackers, &[attack]).with(at_ms, 200, &victim, Fault::Crash(LastWrite::Lost))
}

/// The victim has a quorum throughout, so it never says that it is down itself. It misses eight
/// members for half a second, and then eight others.
fn flaky_network(attack: Attack) -> Scenario {
    let mut scenario = restart(8, 1_000, attack);
    let (victim, honest) = (scenario.leaders([0]), scenario.honest());
    let skipped = scenario.leaders(2..22).into_iter().map(MemberId);
    for (nth, member) in (0..).zip(skipped.filter(|&it| honest.contains(it))) {
        scenario = scenario.with(5_000 + nth / 8 * 600, 500, &victim, Fault::SilentLink(member));
    }
    scenario
}

/// To a member that has just started, all others look down.
#[test]
fn a_member_that_has_restarted_is_no_witness_for_a_skip() {
    assert_nobody_deposed(&play(&restart(6, 2_000, Attack::ShortSkip)));
}

#[test]
fn a_member_with_a_flaky_network_votes_for_no_long_skip() {
    assert_nobody_deposed(&play(&flaky_network(Attack::LongSkip)));
}

/// Nobody attacks the skips here. Most members restart, and so list each other.
#[test]
fn a_mass_restart_brings_no_long_skip() {
    play(&Scenario::draw(1_000_004_557));
}

#[test]
fn a_member_with_a_flaky_network_votes_for_no_short_skip() {
    assert_nobody_deposed(&play(&flaky_network(Attack::ShortSkip)));
}
