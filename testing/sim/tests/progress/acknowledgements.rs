//! The tables of acknowledgements and reports (L4, L5), and what counts as held (V7).

use larkspur_sim::{Attack::*, Fault, LastWrite, Scenario};

use crate::{assert_nobody_deposed, assert_recovers, attacked, busy, play, with_short_terms};

/// Honest leaders would propose them, and members that see only f holders would never vote.
#[test]
fn badly_signed_bundles_do_not_halt_the_committee() {
    for size in [4, 7] {
        assert_recovers(&busy(size, 12, &[LostAcknowledgements]));
    }
}

#[test]
fn badly_signed_bundles_do_not_halt_the_committee_once_their_member_is_dead() {
    let scenario = busy(4, 12, &[LostAcknowledgements]);
    let attacker = scenario.leaders([2]);
    assert_recovers(&scenario.with(6_000, 1, &attacker, Fault::Death));
}

/// No deadline would be long enough for a leader that had dropped an acknowledgement (T6).
#[test]
fn a_bundle_that_is_due_at_the_others_is_known_to_the_leader() {
    assert_nobody_deposed(&play(&busy(4, 60, &[UnseenDueBundles])));
}

/// The tables overflow, while honest members restart and lose their links.
#[test]
fn rival_bundles_and_acknowledgements_that_are_taken_back_cost_no_honest_leader_its_view() {
    for (seed, size) in (0..8).zip([4, 7].into_iter().cycle()) {
        let mut scenario = with_short_terms(attacked(seed, size, 30, &[NameChurn]));
        let honest = Vec::from_iter(scenario.honest().iter()).into_iter().cycle();
        for (nth, member) in (1..7).zip(honest) {
            let fault = if nth % 2 == 0 { Fault::LinksDown } else { Fault::Crash(LastWrite::Kept) };
            scenario = scenario.with(4_100 * nth, 100, &[member.0], fault);
        }
        assert_nobody_deposed(&play(&scenario));
    }
}

/// A member restarts with its clock set back, and its old bundle is available at some members only.
#[test]
fn a_bundle_from_before_a_restart_does_not_let_a_leader_censor_its_lane() {
    play(&Scenario::draw(1_377_003_803));
}
