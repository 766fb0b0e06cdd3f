//! Committees with fewer copies, under attack and with lost disks. In every run the oracle counts the
//! honest copies of each payload until it has settled.

use larkspur_proof::{MemberId, MemberSet};
use larkspur_sim::{
    Attack, Experiment, Fault, Figures, Kind, LastWrite, Options, Outcome, Path, Promise, Scenario,
    run,
};

const POWER_CUT: Fault = Fault::Crash(LastWrite::Lost);

fn play(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert!(outcome.violation.is_none(), "{:?} with seed {}", outcome.violation, scenario.seed);
    assert!(outcome.bare_batches > 0, "every member had every payload");
    outcome
}

/// The fewest copies, and every load counts as high.
fn busy(seed: u64, size: usize) -> Scenario {
    let mut scenario = Scenario::calm(seed, size);
    (scenario.tuning.bare_parts_from_mbit, scenario.traffic.gap_ms) = (Some(0), 10);
    Scenario { copies: Some(scenario.max_faulty() as u32 + 2), ..scenario }
}

fn unsettled(scenario: Scenario) -> Scenario {
    let healed_ms = scenario.healed_ms;
    scenario.with(0, healed_ms, &[0], Fault::LedgerStall)
}

/// Ten members on one continent, of which three attack and lead last.
fn measure(attack: &str) -> (Figures, Outcome, Scenario) {
    let load = "--members 10 --copies 5 --rate 10 --bare-parts-from-mbit 0 --ms 4000";
    let experiment = Experiment::of(&format!("{load} --from-view 7 --attack {attack}"));
    let (scenario, outcome) = (experiment.scenario(), play(&experiment.scenario()));
    let figures = experiment.figures(&outcome);
    println!("{attack}: {figures}");
    (figures, outcome, scenario)
}

/// The holders that each honest member named last.
fn last_holders(outcome: &Outcome, scenario: &Scenario) -> Vec<MemberSet> {
    let last = |member| outcome.holders.range(..(member, scenario.healed_ms)).next_back();
    scenario.honest().iter().map(|member| *last(member).expect("it has appointed").1).collect()
}

/// The attackers lead in turn too.
#[test]
fn no_attack_on_copies_breaks_a_promise() {
    for &attack in Attack::ON_COPIES {
        let outcome = play(&unsettled(busy(0, 7).attacked_by(&[1, 4], &[attack])));
        assert!(outcome.transactions > 100, "{attack}");
    }
}

#[test]
fn a_lane_with_one_copy_too_few_gets_no_qc_until_another_member_has_it() {
    let outcome = play(&busy(0, 7).attacked_by(&[1, 4], &[Attack::TooFewCopies]));
    assert!(outcome.coverage.count(Path::FetchedBundle) > 0);
}

#[test]
fn forged_signatures_behind_manifests_get_no_position() {
    for seed in 0..4 {
        let outcome = play(&busy(seed, 7).attacked_by(&[1, 4], &[Attack::ForgedManifests]));
        assert!(outcome.coverage.count(Path::ForgeryFound) > 0);
    }
}

#[test]
fn attacks_on_manifests_and_claims_depose_nobody_and_keep_the_latency_promise() {
    for attack in
        ["empty-claims", "no-copies", "false-manifests", "never-whole", "false-appointments"]
    {
        let (Figures { clients, deposed, .. }, ..) = measure(attack);
        assert_eq!((deposed, clients.refused_permille), (0, 0), "{attack}");
        assert!(clients.p50_ms < 300 && clients.p99_ms < 1_000, "{attack}");
    }
}

/// The lanes' own members see a quorum that no leader sees, and the attackers complain too.
#[test]
fn holders_that_acknowledge_only_to_a_lanes_member_depose_nobody() {
    let (Figures { clients, deposed, .. }, ..) = measure("acknowledge-to-owners");
    assert_eq!((deposed, clients.refused_permille), (0, 0));
}

#[test]
fn holders_that_stop_claiming_lose_their_duties() {
    let (_, outcome, scenario) = measure("drop-duties");
    let holders = last_holders(&outcome, &scenario);
    assert!(holders.iter().all(|it| *it == scenario.honest()), "{holders:?}");
}

#[test]
fn a_leaders_private_blocks_cost_no_honest_holder_its_duties() {
    assert_that_honest_holders_keep_their_duties(Attack::PrivateBlocks);
}

#[test]
fn blocks_that_all_attackers_conceal_cost_no_honest_holder_its_duties() {
    assert_that_honest_holders_keep_their_duties(Attack::ConcealedBlocks);
    let attacked = busy(0, 7).attacked_by(&[1, 4], &[Attack::ConcealedBlocks]);
    assert!(play(&unsettled(attacked)).transactions > 100);
}

fn assert_that_honest_holders_keep_their_duties(attack: Attack) {
    let calm = busy(0, 10);
    let attacked = calm.clone().attacked_by(&calm.leaders(2..=4), &[attack]);
    let attacked = Scenario { healed_ms: 4_000, ..attacked };
    let outcome = play(&attacked);
    assert!(outcome.coverage.count(Path::Tc) > 0);
    let holders = last_holders(&outcome, &attacked);
    for member in attacked.honest().iter() {
        let lanes = holders.iter().filter(|it| it.contains(member)).count();
        assert!(lanes > 2, "{member} holds only {lanes} honest lanes");
    }
}

/// Nothing settles meanwhile. Each loss is within f only if the last member has restored its payloads.
/// That takes longer as the log grows, so each gap is longer than the last.
#[test]
fn members_may_lose_more_than_f_disks_in_turn() {
    for fault in [Fault::Wipe, Fault::Rollback] {
        let mut scenario = busy(0, 7).attacked_by(&[6], &[Attack::FewestCopies]);
        let turn_ms = |nth: u64| 1_000 + 2_000 * nth + 400 * nth * nth;
        for member in 0..6 {
            scenario = scenario.with(turn_ms(member.into()), 500, &[member], fault);
        }
        let outcome = play(&unsettled(Scenario { healed_ms: turn_ms(6), ..scenario }));
        assert_eq!(outcome.restored_disks, 6, "{fault:?}");
        assert!(outcome.owed_batches > 0);
    }
}

/// Member 0 stores and claims blocks, and sees none of them commit.
#[test]
fn a_holder_that_falls_behind_keeps_what_it_has_claimed() {
    let lags = [Fault::Deaf(Some(Kind::OrderVote)), Fault::SlowJobs(2_000)];
    let scenario = lags.into_iter().fold(busy(0, 7), |it, lag| it.with(1_000, 3_000, &[0], lag));
    assert!(play(&unsettled(scenario)).coverage.count(Path::ServedBatch) > 20);
}

#[test]
fn all_settles_if_a_lanes_member_dies_with_its_first_holders() {
    let calm = busy(0, 13);
    let holders = last_holders(&play(&calm), &calm)[0];
    let dead = Vec::from_iter(holders.iter().take(calm.max_faulty()).map(|MemberId(it)| it));
    for seed in 0..4 {
        let outcome =
            play(&unsettled(busy(seed, 13).with(1_000 + 7 * seed, 1, &dead, Fault::Death)));
        assert!(outcome.stalled_ms.is_empty());
    }
}

/// Manifests and reports outlive those two, and the attackers serve nothing. No leader may go on
/// proposing such a bundle.
#[test]
fn the_committee_goes_on_after_the_only_honest_holders_of_a_due_bundle_restart() {
    let honest = [0, 2, 3, 5, 6];
    for (first, second) in (0..5).flat_map(|a| (0..a).map(move |b| (honest[a], honest[b]))) {
        let scenario = busy(0, 7)
            .attacked_by(&[1, 4], &[Attack::FewestCopies])
            .with(1_000, 700, &[0, 1, 2, 3, 4, 5, 6], Fault::Mute(Some(Kind::Proposal)))
            .with(1_600, 50, &[first, second], POWER_CUT);
        assert!(play(&scenario).coverage.count(Path::OverdueBundle) > 0);
    }
}

/// Blocks have QCs and no certificates. Then every claim and acknowledgement is forgotten.
#[test]
fn blocks_get_their_verdicts_after_a_power_cut_that_f_holders_do_not_survive() {
    let everyone = Vec::from_iter(0..10);
    for seed in 0..4 {
        let dead = [0, 1, 2].map(|nth| (3 * seed as u8 + nth) % 10);
        let scenario = busy(seed, 10)
            .with(1_000, 300, &everyone, Fault::Mute(Some(Kind::OrderVote)))
            .with(1_000, 300, &everyone, Fault::Mute(Some(Kind::Share)))
            .with(1_300, 1, &dead, Fault::Death)
            .with(1_300, 100, &everyone, POWER_CUT);
        play(&unsettled(scenario));
    }
}

/// The attackers give their lanes the fewest copies, and two honest disks are lost before anything is posted.
#[test]
#[should_panic(expected = "nothing settles again")]
fn known_issue_with_fewer_copies_f_attackers_and_two_lost_disks_stop_settlement() {
    let attacked = busy(0, 7).attacked_by(&[1, 4], &[Attack::FewestCopies]);
    let is_stopped = |copies, lost: [u8; 2]| {
        let scenario = Scenario { copies, ..attacked.clone() }
            .with(900, 2_000, &[0, 1, 2, 3, 4, 5, 6], Fault::LedgerCutOff)
            .with(2_000, 50, &lost, Fault::LostDisk);
        run(&scenario, Options { only: vec![Promise::Settled], trace: false }).violation.is_some()
    };
    let honest = [0, 2, 3, 5, 6];
    let mut pairs = (0..5).flat_map(|a| (0..a).map(move |b| [honest[a], honest[b]]));
    if let Some(lost) = pairs.find(|&lost| is_stopped(attacked.copies, lost)) {
        assert!(!is_stopped(None, lost), "the default copies do no better");
        panic!("nothing settles again after the loss of {lost:?}");
    }
}
