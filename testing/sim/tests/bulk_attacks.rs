//! Byzantine members against bulk lanes, and above all against the verdict by acknowledgements (K5).
//! The oracle fails a run in which a forgery has a position, or two members derive different batches.

use larkspur_protocol::Load;
use larkspur_sim::{
    Attack, Experiment, Fault, Flood, LastWrite, Options, Outcome, Path, Scenario, run,
};

/// f attackers that lead every second view, from view 2.
fn attacked(seed: u64, size: usize, seconds: u64, attacks: &[Attack]) -> Scenario {
    let mut calm = Scenario::continent(seed, size, seconds);
    calm.tuning.term_ms = 700;
    calm.light_room = Some(Load { transactions: 2, ..Load::BUNDLE_LIMIT });
    let attackers = calm.leaders((2..).step_by(2).take(calm.max_faulty()));
    calm.attacked_by(&attackers, attacks)
}

fn withstand(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None, "seed {} of {}", scenario.seed, scenario.size);
    outcome
}

/// Each seed plays other tricks.
#[test]
fn f_members_that_vouch_for_a_forgery_get_it_no_position_and_cost_no_honest_transaction_its_own() {
    let mut met = 0;
    for seed in 0..18 {
        let outcome =
            withstand(&attacked(seed, [4, 7][seed as usize % 2], 3, &[Attack::ForgedBulk]));
        let mut once_started = outcome.answers.iter().filter(|it| it.sent_ms > 500);
        assert!(once_started.all(|it| it.confirmed_ms.is_some()), "seed {seed} refused one");
        assert!(outcome.work.proposed[1] > 0, "no honest member used its bulk lane");
        met += u64::from(outcome.coverage.count(Path::ForgeryFound) > 0);
    }
    assert!(met >= 12, "only {met} seeds met a forgery");
}

/// They forget who has acknowledged what, and what they have checked.
#[test]
fn members_that_restart_together_meanwhile_reach_the_same_verdicts() {
    for seed in 0..12 {
        let scenario = attacked(seed, 4, 3, &[Attack::ForgedBulk]);
        let honest =
            Vec::from_iter(scenario.honest().iter().skip(seed as usize % 2).map(|it| it.0));
        let crash = Fault::CrashWhileVoting(LastWrite::Kept);
        withstand(&scenario.with(900 + 30 * seed, 300, &honest, crash));
    }
}

/// Members once remembered those as good, in a set whose lowest names went at its bound. They then never
/// acknowledged the lane again. The attacker abstains, so that every honest member is needed.
#[test]
fn bundles_that_a_leader_makes_up_in_an_honest_bulk_lane_do_not_stop_that_lane() {
    let mut scenario = attacked(0, 4, 3, &[Attack::MadeUpBulk, Attack::Abstain]);
    let members = scenario.honest();
    scenario.floods.push(Flood {
        at_ms: 2_000,
        for_ms: 500,
        members,
        per_ms: 4,
        payload_bytes: 4_000,
    });
    let outcome = withstand(&scenario);
    assert!(outcome.checked.values().any(|&count| count >= 1_024), "nobody took the bait");
    assert!(outcome.flood_answers.iter().all(|it| it.confirmed_ms.is_some()));
}

/// The oracle fails a run in which a stream's later transaction has the earlier position.
#[test]
fn a_leader_that_holds_back_one_kind_of_lane_reverses_no_stream_that_moves() {
    for (seed, attack) in (0..6).zip([Attack::LateLight, Attack::LateBulk].into_iter().cycle()) {
        let mut scenario = attacked(seed, 4, 3, &[attack]);
        scenario.traffic.burst = 3;
        assert!(withstand(&scenario).work.proposed.iter().all(|&count| count > 0));
    }
}

/// Members once gave receipts (L13) for bundles that they did not keep, which the leader had to serve.
#[test]
fn bundles_that_only_the_leader_is_let_keep_depose_nobody() {
    for attack in ["displaced-bundles", "dropped-bundles"] {
        let flags = format!(
            "--members 16 --from-view 10 --rate 10 --mbit 300 --ms 1500 --attack {attack},false-complaints"
        );
        assert_eq!(withstand(&Experiment::of(&flags).scenario()).deposed.len(), 0, "{attack}");
    }
}
