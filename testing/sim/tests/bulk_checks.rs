//! Stories of who checks the signatures in bulk lanes, and of what that costs: rules K4 and K5.

use larkspur_proof::MemberSet;
use larkspur_protocol::Load;
use larkspur_sim::{Attack, Experiment, Figures, Options, Outcome, Path, Scenario, run};

/// 13 members, so five acknowledgements are a verdict. Each of the lanes carries over 10,000 a second.
const BUSY: &str = "--members 13 --rate 150 --scale 50 --ms 2000";

fn played(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None);
    outcome
}

fn figures(flags: &str) -> Figures {
    let experiment = Experiment::of(flags);
    let figures = experiment.figures(&played(&experiment.scenario()));
    println!("{flags}: {figures}");
    figures
}

/// Beside the lane's own member, four owe each check and two offer it. `overload.rs` needs those two to
/// be left out when CPU is short.
#[test]
fn with_cpu_to_spare_only_a_few_more_members_check_a_bulk_bundle_than_must() {
    assert!((5.5..6.5).contains(&figures(&format!("{BUSY} --signature-us 2")).checked));
}

#[test]
fn one_busy_lane_loads_all_other_members_alike() {
    let experiment =
        Experiment::of("--members 13 --rate 0 --flood 50 --flood-members 1 --scale 50 --ms 2000");
    let outcome = played(&experiment.scenario());
    let checked = |host| -> usize {
        outcome.checked.range((host, 0)..(host + 1, 0)).map(|(_, count)| count).sum()
    };
    let others = Vec::from_iter((1..13).map(checked));
    let (least, most) = (others.iter().min().unwrap(), others.iter().max().unwrap());
    assert!(*least > 0 && 2 * most < 3 * least, "{others:?}");
}

/// With four down, all nine are needed for a quorum. The slow ones get through half of what they owe.
#[test]
fn three_survivors_that_check_four_times_as_slowly_cost_under_20_ms() {
    let clients = |weak| figures(&format!("{BUSY} --down 1 --signature-us 6 {weak}")).clients;
    let (well, weak) = (clients(""), clients("--weak 2,3,4"));
    assert!(weak.refused_permille == 0 && weak.p50_ms < well.p50_ms + 20);
}

#[test]
fn f_members_that_withhold_their_checks_and_acknowledgements_cost_less_than_a_grace() {
    let clients =
        |attack| figures(&format!("{BUSY} --from-view 9 --signature-us 4 {attack}")).clients;
    let (calm, attacked) = (clients(""), clients("--attack abstain"));
    assert!(attacked.refused_permille == 0 && attacked.p99_ms < calm.p99_ms + 100);
}

/// Each attacker forges in its bulk lane, and all of them acknowledge and claim that at once.
#[test]
fn the_false_acknowledgements_of_f_members_are_not_enough() {
    for (seed, size) in (0..4).flat_map(|seed| [(seed, 7), (seed, 10)]) {
        let calm = Scenario {
            healed_ms: 6_000,
            light_room: Some(Load::default()),
            ..Scenario::calm(seed, size)
        };
        let byzantine = MemberSet((1 << calm.max_faulty()) - 1);
        let attacks = vec![Attack::FalseChecks, Attack::InBulk];
        let outcome = played(&Scenario { byzantine, attacks, ..calm });
        assert!(outcome.coverage.count(Path::ForgeryFound) > 0, "seed {seed}, {size} members");
    }
}

/// The attacker has 8,192 signatures checked every few blocks, for one transaction that is ordered.
#[test]
fn a_bulk_lane_has_little_more_than_its_limit_checked_that_is_never_ordered() {
    let scenario = Scenario::continent(0, 13, 6);
    let attacker = scenario.leaders([5]);
    let outcome =
        played(&scenario.attacked_by(&attacker, &[Attack::AbandonedBundles, Attack::InBulk]));
    let ordered: u64 = outcome.published.values().map(|it| u64::from(it.header.count)).sum();
    // It sends them to eight members. Each may check a lane's limit, and 1,000 more in each second.
    let (limit, wasted) = (480_000 / 9, outcome.work.signatures.saturating_sub(13 * ordered));
    assert!((2 * limit..=8 * (limit + 10_000)).contains(&wasted), "{wasted} signatures");
}
