//! Byzantine lanes that load the committee, on limited links (L6, L7, L12). Each of these runs
//! passes if its first attack is left out.

use clap::ValueEnum;
use larkspur_proof::MemberId;
use larkspur_sim::{
    Attack::{self, *},
    Experiment, Flood, Latency, Options, Outcome, Promise, Scenario, run,
};

use crate::{assert_keeps, assert_nobody_deposed, busy, play, with_short_terms};

fn limited(mbit: u64, seconds: u64, attacks: &[Attack]) -> Scenario {
    Scenario { bandwidth_mbit: Some(mbit), ..with_short_terms(busy(13, seconds, attacks)) }
}

/// The median and the longest latency of the light client at honest members, from `from_ms` on.
fn latency_ms(scenario: &Scenario, outcome: &Outcome, from_ms: u64) -> (u64, u64) {
    let judged = outcome.answers.iter().filter(|it| {
        (from_ms..scenario.healed_ms).contains(&it.sent_ms)
            && scenario.honest().contains(MemberId(it.host as u8))
    });
    let mut waits_ms =
        Vec::from_iter(judged.map(|it| it.confirmed_ms.map_or(u64::MAX, |ms| ms - it.sent_ms)));
    waits_ms.sort_unstable();
    (waits_ms[waits_ms.len() / 2], waits_ms[waits_ms.len() - 1])
}

fn flooded(per_ms: usize, payload_bytes: usize, scenario: Scenario) -> Scenario {
    let (members, for_ms) = (scenario.honest(), scenario.healed_ms - 3_000);
    let flood = Flood { at_ms: 3_000, for_ms, members, per_ms, payload_bytes };
    Scenario { floods: vec![flood], signature_us: 8, ..scenario }
}

#[test]
fn a_stockpile_deposes_no_honest_leader() {
    assert_nobody_deposed(&play(&limited(1_000, 6, &[Stockpile, Abstain, InstantHandover])));
}

/// Plays a stockpile of five attackers among 16 members, and returns the honest clients' latency.
fn withstand_stockpile(flags: &str) -> Latency {
    let experiment = Experiment::of(&format!("--members 16 --from-view 8 {flags}"));
    let outcome = play(&experiment.scenario());
    assert_nobody_deposed(&outcome);
    experiment.figures(&outcome).clients
}

/// Links are fast, but uneven and slow to start, as on real machines. Every quorum needs the slowest.
#[test]
fn honest_bundles_do_not_wait_while_a_stockpile_is_fetched() {
    let latency = withstand_stockpile(
        "--attack stockpile,abstain,instant-handover --rate 20 --ms 4000 \
         --mbit 2600 --uneven --slow-start-ms 150",
    );
    assert!(latency.p50_ms < 300 && latency.p99_ms < 450, "{latency}");
}

#[test]
fn a_stockpile_deposes_no_honest_leader_on_links_of_300_mbit() {
    withstand_stockpile("--attack stockpile,abstain --mbit 300 --ms 9000 --rate 10");
}

/// The attackers' bundles alone take two thirds of each link.
#[test]
#[should_panic(expected = "an honest leader was deposed")]
fn known_issue_a_stockpile_on_slow_links_deposes_honest_leaders() {
    withstand_stockpile("--attack stockpile,abstain --mbit 150 --ms 3000 --rate 10");
}

/// The attackers first fill their lanes, which raises their budgets (L12).
#[test]
fn a_stockpile_after_a_high_load_deposes_no_honest_leader() {
    std::thread::scope(|scope| {
        let runs = (0..4).map(|seed| (seed, PumpedStockpile)).chain([(0, PumpedAtLeaders)]);
        for (seed, attack) in runs {
            let flags = format!("--members 16 --attack {attack},abstain --from-view 8 --mbit 1000");
            let scenario = Experiment::of(&format!("{flags} --seed {seed}")).scenario();
            scope.spawn(move || assert_nobody_deposed(&play(&scenario)));
        }
    });
}

#[test]
fn a_stockpile_on_slow_links_stalls_only_within_the_published_bound() {
    let scenario = limited(300, 8, &[Stockpile, Abstain, MuteLeader]);
    assert_keeps(Promise::Liveness, &scenario, "a client waited beyond the published bound");
    let (_, longest_ms) = latency_ms(&scenario, &play(&scenario), 2_000);
    assert!(longest_ms <= 900 + 550, "a client waited beyond the published bound: {longest_ms} ms");
}

#[test]
fn a_stockpile_stalls_four_members_only_within_the_published_bound() {
    for seed in 0..12 {
        let mut scenario = crate::attacked(seed, 4, 35, &[Stockpile, Abstain, MuteLeader]);
        scenario.traffic.gap_ms = 50;
        assert_keeps(Promise::Liveness, &scenario, "a client waited beyond the published bound");
    }
}

/// The load is as many bytes as the peak load.
#[test]
#[should_panic(expected = "an honest leader was deposed")]
fn known_issue_bundles_that_half_of_the_members_lack_depose_honest_leaders_under_load() {
    let scenario = flooded(4, 4_000, limited(300, 7, &[Halves, Abstain, InstantHandover]));
    assert_nobody_deposed(&play(&scenario));
}

/// With no load that would take luck, so it takes many runs to rule it out.
#[test]
fn bundles_that_half_of_the_members_lack_depose_no_leader_without_load() {
    let scenario = limited(300, 10, &[Halves, Abstain, FalseComplaints]);
    let scenarios = (1..=40).map(|shift| Scenario { seed: shift << 40, ..scenario.clone() });
    let scenarios = Vec::from_iter(scenarios);
    std::thread::scope(|scope| {
        for share in scenarios.chunks(5) {
            scope.spawn(move || share.iter().for_each(|it| assert_nobody_deposed(&play(it))));
        }
    });
}

/// About twice what the links can carry is offered.
fn stranded_under_overload() -> Scenario {
    flooded(15, 4_000, limited(300, 7, &[StrandedBundles, InstantHandover]))
}

/// The next test judges the same run by the liveness bound.
#[test]
fn bundles_that_never_get_a_quorum_do_not_hold_the_window_open() {
    let scenario = stranded_under_overload();
    let only =
        Promise::value_variants().iter().copied().filter(|&it| it != Promise::Liveness).collect();
    let outcome = run(&scenario, Options { only, trace: false });
    assert_eq!(outcome.violation, None);
    let (p50_ms, _) = latency_ms(&scenario, &outcome, 5_000);
    assert!(p50_ms < 300, "the light client was slow: {p50_ms} ms at the median");
}

/// If a leader proposed them, a member that lacks them would fetch on a link that is full already (L8).
#[test]
fn bundles_that_never_get_a_quorum_leave_no_member_behind_during_an_overload() {
    assert_keeps(Promise::Liveness, &stranded_under_overload(), "a member was left behind");
}

/// Honest bundles then stay scarce, and wait for the budget to grow with the log (L12).
#[test]
fn withheld_acknowledgements_do_not_make_a_sudden_load_depose_a_leader() {
    let attack =
        "--members 13 --signature-us 2 --from-view 8 --attack false-complaints,ignore-lanes";
    for load in [
        "--rate 1 --scale 1 --flood 200 --flood-members 1 --flood-ms 200 --ms 1500",
        "--rate 10 --flood 300 --flood-members 4 --ms 2000",
    ] {
        let experiment = Experiment::of(&format!("{attack} {load}"));
        let outcome = play(&experiment.scenario());
        assert_nobody_deposed(&outcome);
        let flood = experiment.figures(&outcome).flood.unwrap();
        assert!(flood.refused_permille == 0 && flood.most_ms < 1_000, "{flood}");
    }
}
