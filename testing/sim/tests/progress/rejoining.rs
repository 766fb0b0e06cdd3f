//! A member that restarts under a load that fills much of its link, or far from the others (R11).
//! Nobody attacks.

use larkspur_proof::MemberId;
use larkspur_sim::{Attack, Fault, Flood, LastWrite, Options, Promise, Scenario, run};

use crate::{assert_keeps, play};

/// The member is down from 3 to 7 s.
fn restarting(mbit: u64, load_percent: u64, seconds: u64) -> Scenario {
    let mut calm = Scenario { bandwidth_mbit: Some(mbit), ..Scenario::continent(0, 7, seconds) };
    calm.traffic.gap_ms = 50;
    let (restarted, end_ms) = (MemberId(calm.leaders([4])[0]), seconds * 1_000);
    let members = calm.honest().iter().filter(|&it| it != restarted).collect();
    let payload_bytes = (mbit * 1_000 / 8 * load_percent / 100) as usize;
    let flood = Flood { at_ms: 1_000, for_ms: end_ms - 1_000, members, per_ms: 1, payload_bytes };
    // Here the ledger's batches take no bandwidth, so it must have none to give.
    Scenario { floods: vec![flood], ..calm }.with(0, end_ms, &[], Fault::LedgerStall).with(
        3_000,
        4_000,
        &[restarted.0],
        Fault::Crash(LastWrite::Kept),
    )
}

/// In the last 2 s the member must do its part of checking every batch.
#[track_caller]
fn assert_rejoins(scenario: &Scenario) {
    let (restarted, members) = (MemberId(scenario.leaders([4])[0]), scenario.floods[0].members);
    let end_ms = scenario.floods[0].at_ms + scenario.floods[0].for_ms;
    let outcome = run(scenario, Options { only: vec![Promise::Progress], trace: false });
    assert_eq!(outcome.violation, None);

    let headers = Vec::from_iter(outcome.published.values().map(|it| &it.header));
    let last_ms = headers[0].log_time_ms + end_ms - 2_500..headers[0].log_time_ms + end_ms - 500;
    let last = Vec::from_iter(headers.iter().filter(|it| last_ms.contains(&it.log_time_ms)));
    let has_checked = |height| {
        let mut checkers = members.iter().filter_map(|lane| outcome.checkers.get(&(lane, height)));
        checkers.any(|it| it.contains(restarted))
    };
    assert!(last.len() > if scenario.tuning.block_ms < 100 { 30 } else { 15 });
    assert!(last.iter().all(|it| has_checked(it.height)), "the member has not rejoined");
}

#[test]
fn a_member_rejoins_within_seconds_under_a_load_of_43_percent_of_its_link() {
    assert_rejoins(&restarting(100, 43, 18));
}

#[test]
fn a_member_rejoins_under_a_load_of_two_thirds_of_its_link() {
    assert_rejoins(&restarting(100, 67, 32));
}

#[test]
fn a_member_rejoins_under_load_behind_a_link_of_30_mbit() {
    assert_rejoins(&restarting(30, 43, 24));
}

/// No acknowledgements then tell it how late its bundles are (L13).
#[test]
fn it_does_so_too_where_acknowledgements_are_deferred() {
    let mut scenario = restarting(30, 43, 24);
    scenario.tuning.defer_acknowledgements = Some(true);
    assert_rejoins(&scenario);
}

/// So little of the link is spare that the few copies which it still fetches leave it behind again (L7, R11).
#[test]
#[should_panic(expected = "the member has not rejoined")]
fn known_issue_a_member_does_not_rejoin_under_a_load_of_85_percent_of_its_link() {
    let mut scenario = restarting(100, 85, 30);
    scenario.faults[1].for_ms = 1_000;
    // One run in a few gets through.
    for shift in (0..=4).rev() {
        assert_rejoins(&Scenario { seed: scenario.seed + shift, ..scenario.clone() });
    }
}

/// It is then under 48 batches behind, and could get bundles, its peers' batches and the ledger's.
#[test]
fn a_member_rejoins_under_load_if_batches_are_few() {
    let mut scenario = restarting(100, 43, 25);
    scenario.faults.clear();
    (scenario.tuning.block_ms, scenario.ledger_takes_bandwidth) = (100, true);
    let restarted = scenario.leaders([4]);
    assert_rejoins(&scenario.with(3_000, 3_000, &restarted, Fault::Crash(LastWrite::Kept)));
}

/// Its 3 s with batches alone end while it is still 20 behind, and bundles then leave too little of the link (R11).
#[test]
#[should_panic(expected = "the member has not rejoined")]
fn known_issue_a_member_does_not_rejoin_under_two_thirds_of_30_mbit_if_batches_are_few() {
    let mut scenario = restarting(30, 67, 30);
    scenario.faults.clear();
    (scenario.tuning.block_ms, scenario.ledger_takes_bandwidth) = (100, true);
    let restarted = scenario.leaders([4]);
    assert_rejoins(&scenario.with(3_000, 3_000, &restarted, Fault::Crash(LastWrite::Kept)));
}

/// One member of four is far from the others, and down from 3 to 8 s. Links are unlimited, and the load is light.
fn restarting_far_away(round_trip_ms: u64) -> Scenario {
    let mut calm = Scenario::continent(0, 4, 40);
    let far = calm.leaders([4])[0];
    let one_way_ms = |from, to| if (from == far) == (to == far) { 1 } else { round_trip_ms / 2 };
    calm.delays_ms = (0..4).map(|from| (0..4).map(|to| one_way_ms(from, to)).collect()).collect();
    (calm.tuning.silence_ms, calm.traffic.gap_ms) = (2_000, 10);
    calm.with(3_000, 5_000, &[far], Fault::Crash(LastWrite::Kept))
}

#[test]
fn a_member_with_a_round_trip_of_450_ms_rejoins() {
    play(&restarting_far_away(450));
}

/// The committee makes 28 batches in each of its round trips (R10, R11).
#[test]
fn a_member_with_a_round_trip_of_900_ms_rejoins() {
    assert_keeps(Promise::Liveness, &restarting_far_away(900), "the far member has not rejoined");
}

/// It has to catch up at the first start too, as the others begin without it.
#[test]
fn a_far_member_joins_with_or_without_a_restart() {
    for round_trip_ms in [600, 750, 1_200] {
        let restarting = restarting_far_away(round_trip_ms);
        play(&Scenario { faults: Vec::new(), ..restarting.clone() });
        play(&restarting);
    }
}

/// The batches of one round trip and one report are then over 48, so it once counted as behind (R11).
#[test]
fn a_member_with_a_round_trip_of_1_500_ms_does_not_rejoin_in_time() {
    assert_keeps(Promise::Liveness, &restarting_far_away(1_500), "the far member has not rejoined");
}

#[test]
fn a_member_with_a_round_trip_of_2_s_rejoins() {
    assert_keeps(Promise::Liveness, &restarting_far_away(2_000), "the far member has not rejoined");
}

/// Silence takes little longer than an honest answer from so far, and must still cost much more (R10).
#[test]
fn a_silent_source_does_not_keep_a_far_member_from_rejoining() {
    let far = restarting_far_away(900);
    let attacker = far.leaders([5]);
    for seed in 0..2 {
        let scenario =
            Scenario { seed, ..far.clone() }.attacked_by(&attacker, &[Attack::SilentSource]);
        assert_keeps(Promise::Liveness, &scenario, "the far member has not rejoined");
    }
}
