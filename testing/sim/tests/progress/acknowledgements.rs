//! The tables of acknowledgements and reports (L4, L5), and what counts as held (V7).

use larkspur_proof::MemberSet;
use larkspur_sim::{Attack::*, Fault, Flood, Kind, LastWrite, Promise, Scenario};

use crate::{
    assert_keeps, assert_nobody_deposed, assert_recovers, attacked, busy, play, with_short_terms,
};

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

/// Ten members get no votes for 3 s under a load of a tenth of their links, so every lane is stuck.
/// That is a cheap model of seed 5500000374, which has 31 members on links of 100 Mbit/s.
fn with_stuck_lanes(mbit: u64) -> Scenario {
    let mut calm = Scenario { bandwidth_mbit: Some(mbit), ..Scenario::continent(0, 10, 16) };
    let (members, payload_bytes) = (calm.honest(), (mbit * 1_000 / 8 / 10) as usize);
    calm.traffic.gap_ms = 150;
    calm.floods.push(Flood { at_ms: 0, for_ms: 16_000, members, per_ms: 1, payload_bytes });
    calm.with(1_000, 3_000, &Vec::from_iter(0..10), Fault::Deaf(Some(Kind::Vote)))
}

#[test]
fn repeated_acknowledgements_leave_room_on_slow_links_for_what_frees_the_lanes() {
    assert_keeps(Promise::Liveness, &with_stuck_lanes(20), "the lanes were freed too late");
}

/// A single repeat takes most of a second there.
#[test]
#[should_panic(expected = "the lanes were freed too late")]
fn known_issue_acknowledgements_of_stuck_lanes_fill_very_slow_links() {
    for seed in 0..5 {
        let scenario = Scenario { seed, ..with_stuck_lanes(10) };
        assert_keeps(Promise::Liveness, &scenario, "the lanes were freed too late");
    }
}

/// How many of 30,000 transactions member 0 confirms, with member 3 a round trip of 400 ms away.
fn confirmed_with_a_far_member(seed: u64, faults: &[Fault]) -> usize {
    let mut calm = Scenario::continent(seed, 4, 8);
    calm.traffic.gap_ms = 10;
    let delay_ms = |from, to| {
        if from == to {
            1
        } else if from == 3 || to == 3 {
            200
        } else {
            10
        }
    };
    calm.delays_ms = (0..4).map(|from| (0..4).map(|to| delay_ms(from, to)).collect()).collect();
    let members = MemberSet(1);
    calm.floods.push(Flood { at_ms: 2_000, for_ms: 6_000, members, per_ms: 5, payload_bytes: 250 });
    let scenario = faults.iter().fold(calm, |it, &fault| it.with(0, 8_000, &[1], fault));
    crate::play(&scenario).flood_answers.iter().filter(|it| it.confirmed_ms.is_some()).count()
}

/// Member 1 answers pings, so a quorum seems near, but every quorum needs member 3.
#[test]
fn a_member_that_answers_pings_and_does_not_vote_throttles_a_far_flung_committee() {
    assert_eq!(confirmed_with_a_far_member(0, &[Fault::Death]), 30_000);
    let withheld = [Kind::Acknowledgement, Kind::Vote].map(|kind| Fault::Mute(Some(kind)));
    for seed in 0..24 {
        let confirmed = confirmed_with_a_far_member(seed, &withheld);
        assert_eq!(confirmed, 30_000, "it costs more than a dead member");
    }
}

/// Only large committees defer them by default (L13), and campaigns draw none of those.
#[test]
fn the_first_seeds_keep_every_promise_with_deferred_acknowledgements() {
    for seed in (0..30).chain((Scenario::ALL_ATTACKS_SEEDS.start..).take(30)) {
        let mut scenario = Scenario::draw(seed);
        scenario.tuning.defer_acknowledgements = Some(true);
        play(&scenario);
    }
}
