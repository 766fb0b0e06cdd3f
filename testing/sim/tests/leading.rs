//! Stories of leaders and time: rules E2 to E4, T4 and T5.

use larkspur_proof::{MemberId, MemberSet};
use larkspur_sim::{
    Attack, Fault, Kind, LastWrite, Options, Outcome, Path, Promise, Scenario, Traffic, run,
};

/// Enough load that a leader always has something to propose.
fn busy(seed: u64, size: usize) -> Scenario {
    let calm = Scenario::calm(seed, size);
    Scenario { traffic: Traffic { gap_ms: 10, burst: 1, ..calm.traffic }, ..calm }
}

fn played(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None, "with seed {}", scenario.seed);
    outcome
}

/// How many views failed, other than those that also do when nothing goes wrong.
fn failed_views(scenario: &Scenario) -> u64 {
    let count =
        |it: &Scenario| played(it).coverage.count(Path::Tc).div_ceil(it.honest().len() as u64);
    count(scenario) - count(&busy(scenario.seed, scenario.size))
}

/// The votes for a view's last blocks are lost. The next leader has built on them by then, and has
/// to start afresh after the TC.
#[test]
fn early_blocks_on_one_that_got_no_qc_do_not_cost_their_leader_its_view() {
    let lose_votes = |seed| {
        busy(seed, 4).with(900 + 20 * seed, 200, &[0, 1, 2, 3], Fault::Mute(Some(Kind::Vote)))
    };
    let failed = Vec::from_iter((0..12).map(|seed| failed_views(&lose_votes(seed))));
    assert_eq!(failed.iter().max(), Some(&1), "{failed:?}");
}

#[test]
fn a_false_last_block_costs_no_view_but_the_attackers() {
    let decoy = |seed| {
        let calm = busy(seed, 7);
        let byzantine = MemberSet::from_iter(calm.leaders([3]).into_iter().map(MemberId));
        Scenario { byzantine, attacks: vec![Attack::FalseLastBlock], healed_ms: 5_000, ..calm }
    };
    let failed = Vec::from_iter((0..8).map(|seed| failed_views(&decoy(seed))));
    assert_eq!((failed.iter().min(), failed.iter().max()), (Some(&0), Some(&1)), "{failed:?}");
}

/// One attacker leads view 3. The others would lead only at the rotation's end.
#[test]
fn stranding_voters_on_a_last_block_costs_only_the_attackers_view() {
    let calm = Scenario::calm(0, 22);
    let attackers = calm.leaders([3].into_iter().chain(16..22));
    let byzantine = attackers.into_iter().map(MemberId).collect();
    let scenario =
        Scenario { byzantine, attacks: vec![Attack::SplitLastBlock], healed_ms: 4_000, ..calm };
    let outcome = played(&scenario);
    let latencies_ms = outcome.answers.iter().filter_map(|it| Some(it.confirmed_ms? - it.sent_ms));
    let longest_ms = latencies_ms.max().unwrap();
    assert!((400..1_000).contains(&longest_ms), "{longest_ms} ms");
}

/// Two members say that they cannot lead, and do not. A third hears no complaints, so it hands over
/// to them all the same (T7). So views fail at once, and it is for the next leader to keep the pace.
#[test]
fn the_first_block_after_a_tc_waits_for_its_pace() {
    let mut scenario = Scenario { delays_ms: vec![vec![1]], work_ms: 0, ..busy(0, 4) };
    scenario.tuning.term_ms = 0;
    for fault in [Fault::Retire, Fault::Mute(Some(Kind::Proposal))] {
        scenario = scenario.with(0, 3_000, &[0, 2], fault);
    }
    let deaf = scenario.clone().with(0, 3_000, &[1], Fault::Deaf(Some(Kind::Complaint)));
    let outcomes = [played(&scenario), played(&deaf)];
    assert!(outcomes[1].coverage.count(Path::Tc) > 40);
    for outcome in outcomes {
        let times_ms = Vec::from_iter(outcome.published.values().map(|it| it.header.log_time_ms));
        let shortest_ms = times_ms.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap();
        assert!(shortest_ms >= scenario.tuning.block_ms, "{shortest_ms} ms");
    }
}

/// Each `idle_ms` has one block that hands over, and one that commits it (E5).
#[test]
fn an_idle_committee_with_terms_of_one_block_stays_idle() {
    let mut idle = Scenario { delays_ms: vec![vec![20]], ..Scenario::calm(0, 4) };
    (idle.traffic.clients, idle.tuning.term_ms) = (0, 0);
    let Outcome { height, ended_ms, .. } = played(&idle);
    let most = 2 * ended_ms / idle.tuning.idle_ms + ended_ms / idle.round_ms + 1;
    assert!(height.0 <= most, "{height} batches in {ended_ms} ms");
}

/// Pings are counted too. With real processes, their number depends on how late the machine runs them.
#[test]
fn an_idle_committee_sends_each_peer_at_most_eight_messages_a_batch() {
    for delay_ms in [1, 5, 20] {
        let calm = Scenario::calm(0, 4);
        let mut idle = Scenario { delays_ms: vec![vec![delay_ms]], healed_ms: 20_000, ..calm };
        (idle.traffic.clients, idle.tuning.timeout_ms) = (0, 600_000);
        let Outcome { height, work, .. } = played(&idle);
        assert!(work.messages <= 4 * 3 * 8 * height.0, "{} for {height} batches", work.messages);
    }
}

/// All say that they cannot lead, and no block gets a QC.
#[test]
fn after_a_rotation_of_failed_views_each_takes_a_timeout() {
    let mut scenario = Scenario { delays_ms: vec![vec![1]], work_ms: 0, ..busy(0, 7) };
    for fault in [Fault::Retire, Fault::Mute(Some(Kind::Vote))] {
        scenario = scenario.with(500, 8_000, &[0, 1, 2, 3, 4, 5, 6], fault);
    }
    let failed = failed_views(&scenario);
    assert!((7..=7 + 8_000 / scenario.tuning.timeout_ms).contains(&failed), "{failed}");
}

/// With an honest member's clock wrong too, there are f faults in all.
#[test]
fn attackers_move_no_right_clock_and_do_not_keep_a_wrong_one_from_being_overruled() {
    for seed in 0..4 {
        let byzantine = MemberSet::from_iter([0, 1].map(MemberId));
        let attacked = Scenario { byzantine, attacks: vec![Attack::FalseClock], ..busy(seed, 10) };
        let scenario = attacked.with(500, 11_000, &[5], Fault::WrongClock(3_600_000));
        assert_eq!(played(&scenario).coverage.count(Path::ClockOverruled), 1);
        assert_eq!(failed_views(&scenario), 0);
    }
}

/// Operators mark no start as a network's first, and that one must not use up the member's handover (E6).
/// Here a crash before the first block stands for such a start.
#[test]
fn the_leader_hands_over_at_a_members_first_restart() {
    let hands_over = |unmarked: &[u8]| {
        let (mut scenario, restart) = (Scenario::calm(0, 4), Fault::Crash(LastWrite::Kept));
        (scenario.tuning.term_ms, scenario.healed_ms) = (10_000, 8_000);
        let leaders = scenario.leaders(1..=3);
        let member = (0..4).find(|it| !leaders.contains(it)).unwrap();
        let scenario = scenario.with(1, 1, unmarked, restart).with(4_000, 50, &[member], restart);
        let outcome = run(&scenario, Options { only: vec![Promise::Progress], trace: false });
        let headers = || outcome.published.values().map(|it| &it.header);
        let began_ms = headers().next().unwrap().log_time_ms;
        let view_at = |ms| headers().find(|it| it.log_time_ms >= began_ms + ms).unwrap().view;
        view_at(7_000) > view_at(3_000)
    };
    assert!(hands_over(&[]));
    assert!(hands_over(&[0, 1, 2, 3]), "it abstains until the term ends");
}
