//! A contract's rounds have no signature (L10, L11), and members' Ethereum nodes may lag or lie.

use larkspur_sim::{Fault, Kind, Options, Outcome, Path, Scenario, run};

const FOR_MS: u64 = 20_000;

fn play(seed: u64, members: &[u8], fault: Fault, edit: impl Fn(Scenario) -> Scenario) -> Outcome {
    let mut scenario = Scenario { on_chain: true, ..Scenario::calm(seed, 4) };
    scenario.traffic.forced_percent = 10;
    let outcome = run(&edit(scenario.with(0, FOR_MS, members, fault)), Options::default());
    assert_eq!(outcome.violation, None, "with seed {seed}");
    outcome
}

/// The last round that was absorbed in the first `ms` of log time.
fn absorbed_within(outcome: &Outcome, ms: u64) -> u64 {
    let headers = || outcome.published.values().map(|certified| &certified.header);
    let began_ms = headers().map(|header| header.log_time_ms).min().unwrap();
    let early = headers().filter(|header| header.log_time_ms < began_ms + ms);
    early.map(|header| header.round().0).max().unwrap()
}

#[test]
fn a_member_whose_node_lags_takes_each_round_from_a_peer_and_fails_no_view() {
    for seed in 0..3 {
        let outcome = play(seed, &[1], Fault::LaggingNode(FOR_MS), |it| it);
        assert!(outcome.coverage.count(Path::FetchedRound) > 0);
        assert!(absorbed_within(&outcome, FOR_MS - 2_000) >= 10);
        assert_eq!(outcome.coverage.count(Path::Tc), 0);
    }
}

/// The outage is longer than any time limit of L9.
#[test]
fn while_half_of_the_nodes_lag_rounds_wait_and_confirmations_go_on() {
    let lag = Fault::LaggingNode(60_000);
    let outcome = play(0, &[1, 2], lag, |it| it.with(0, 40_000, &[1, 2], lag));
    assert_eq!(absorbed_within(&outcome, 38_000), 0);
    assert_eq!(outcome.coverage.count(Path::Tc), 0);
    assert!(outcome.stalled_ms.is_empty());
}

/// It proposes the false round whenever it leads, and would serve that to any voter that asked. The
/// ledger refuses a log that has absorbed one.
#[test]
fn a_false_round_from_one_members_node_costs_its_views_and_is_never_absorbed() {
    for seed in 0..3 {
        let outcome = play(seed, &[1], Fault::LyingNode, |it| it);
        assert!(outcome.coverage.count(Path::Tc) > 0, "no false round was proposed");
        assert!(absorbed_within(&outcome, FOR_MS - 2_000) >= 10);
    }
}

/// Member 2 says that it holds the first round, and fails while the leader waits for member 1.
fn stops_the_others(faults: &[Fault]) -> bool {
    let hit = |scenario: Scenario, &fault| scenario.with(1_500, 15_000, &[2], fault);
    let outcome = play(0, &[1], Fault::LaggingNode(FOR_MS), |it| faults.iter().fold(it, hit));
    let times_ms = Vec::from_iter(outcome.published.values().map(|it| it.header.log_time_ms));
    times_ms.windows(2).any(|pair| pair[1] - pair[0] > 3_000)
}

#[test]
fn the_claim_of_a_member_that_has_frozen_does_not_count_toward_the_quorum() {
    assert!(!stops_the_others(&[Fault::Pause]));
}

#[test]
#[should_panic(expected = "a round that too few can vote for stops views")]
fn known_issue_a_lagging_node_and_withheld_votes_stop_views() {
    let is_stopped =
        stops_the_others(&[Fault::Mute(Some(Kind::Vote)), Fault::Deaf(Some(Kind::Vote))]);
    assert!(!is_stopped, "a round that too few can vote for stops views");
}
