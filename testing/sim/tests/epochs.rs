//! Changes of committee. The oracle checks every promise, and that each change is completed.

use larkspur_proof::MemberSet;
use larkspur_sim::{
    Campaign, Change, ClosingAttack, Damage, Fault, Kind, LastWrite, Options, Outcome, Path,
    Promise, Scenario, Step, run,
};

const FOUNDERS: [u8; 4] = [0, 1, 2, 3];

/// Four founders, whose clients also repeat and force transactions.
fn changing(seed: u64, changes: impl IntoIterator<Item = Change>) -> Scenario {
    let mut scenario = Scenario::calm(seed, 4);
    scenario.changes = changes.into_iter().collect();
    (scenario.traffic.odd_percent, scenario.traffic.forced_percent) = (30, 20);
    (scenario.traffic.gap_ms, scenario.round_ms) = (10, 400);
    scenario
}

#[track_caller]
fn play(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert!(outcome.violation.is_none(), "{:?} in {scenario:?}", outcome.violation);
    assert_eq!(outcome.epochs.closed, scenario.changes.len() as u64);
    let faults = scenario.changes.iter().map(|change| change.faults.len() as u64).sum::<u64>();
    assert_eq!(outcome.epochs.faults_at_steps, faults, "{scenario:?}");
    outcome
}

#[test]
fn the_first_seeds_keep_every_promise_and_take_every_rare_way() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = Scenario::EPOCH_SEEDS.start..Scenario::EPOCH_SEEDS.start + 100;
    let summary = Campaign { seeds, threads, max_failures: 1, options: Options::default() }.run();
    assert!(summary.failures.is_empty(), "{summary}");
    let it = summary.epochs;
    let counts = [it.faults_at_steps, it.entered_behind, it.slept_through, it.told_by_process];
    assert!(!counts.contains(&0) && it.inherited > 0 && it.descendants > 0, "{it:?}");
}

#[test]
fn four_members_become_seven_and_then_four_others_with_real_keys_that_are_then_rotated() {
    let rotation = Change { rotates_keys: true, raises_limits: true, ..Change::to(4..8, 1_000) };
    let mut scenario = changing(0, [Change::to(0..7, 300), Change::to(4..8, 600), rotation]);
    (scenario.real_keys, scenario.healed_ms) = (true, 1_400);
    let outcome = play(&scenario);
    let has_entries = |epoch| {
        outcome.published.values().any(|it| it.header.epoch == epoch && it.header.count > 0)
    };
    assert!((1..=4).all(has_entries));
}

#[test]
fn replacing_ten_of_31_members_loses_no_view_and_refuses_nothing() {
    let mut scenario = Scenario::continent(0, 31, 3);
    (scenario.traffic.from_ms, scenario.traffic.gap_ms) = (1_000, 5);
    scenario.changes.push(Change::to(10..41, 2_000));
    let outcome = play(&scenario);
    let stayers = outcome.answers.iter().filter(|answer| (10..31).contains(&answer.host));
    let waits_ms = stayers.map(|it| it.confirmed_ms.expect("it is not refused") - it.sent_ms);
    let longest_ms = waits_ms.max().unwrap();
    assert!(longest_ms < 750 && outcome.epochs.inherited > 0, "{longest_ms} ms");
    assert_eq!(outcome.coverage.count(Path::Tc), 0);
}

/// Member 0 leaves, members 1 to 3 stay, and member 4 joins.
#[test]
fn a_change_survives_a_crash_and_an_old_or_empty_disk_at_each_step() {
    let faults = [
        Fault::Crash(LastWrite::Lost),
        Fault::Crash(LastWrite::Torn),
        Fault::DiskFromBeforeThePlan,
        Fault::Wipe,
        Fault::LostSafetyStateWithinF,
        Fault::DamagedLog(Damage::LostLog),
    ];
    for (&step, fault) in Step::ALL.iter().flat_map(|step| faults.map(|fault| (step, fault))) {
        let other = if step < Step::Started { 0 } else { 4 };
        for machine in [2, other] {
            play(&changing(0, [Change::to(1..5, 500).with(step, 20, &[machine], fault)]));
        }
    }
}

#[test]
fn a_power_cut_of_everyone_at_any_step_leaves_nobody_recovering() {
    for &step in Step::ALL {
        for last_write in [LastWrite::Lost, LastWrite::Torn, LastWrite::Kept] {
            let cut = Fault::Crash(last_write);
            let change = Change::to(2..6, 500).with(step, 50, &[0, 1, 2, 3, 4, 5], cut);
            assert_eq!(play(&changing(0, [change])).epochs.recovery_nonces, 0, "{step:?}");
        }
    }
}

#[test]
fn every_member_is_replaced_while_the_ledger_is_stalled_and_out_of_reach() {
    let all = Vec::from_iter(0..8);
    let scenario = changing(0, [Change::to(4..8, 1_000)])
        .with(900, 6_000, &all, Fault::LedgerStall)
        .with(500, 6_400, &all, Fault::LedgerCutOff)
        .with(600, 1_000, &[4, 5, 6, 7], Fault::Crash(LastWrite::Lost));
    let answers = play(&scenario).answers;
    assert!(answers.iter().any(|it| it.host > 3 && it.confirmed_ms.is_some_and(|ms| ms < 6_000)));
}

#[test]
fn a_member_that_slept_through_two_epochs_comes_back_unaided() {
    let mut scenario = changing(0, [Change::to(3..7, 1_000), Change::to(2..9, 5_000)]);
    (scenario.prunes, scenario.parameters.max_lifetime_ms) = (true, 1_500);
    for fault in [Fault::Crash(LastWrite::Kept), Fault::Pause] {
        let outcome = play(&scenario.clone().with(500, 10_000, &[3], fault));
        assert!(outcome.epochs.entered_behind > 0 && outcome.coverage.count(Path::PrunedBatch) > 0);
    }
}

/// With no order votes, nothing commits. Each view adds to the chain, past what members keep (R8).
#[test]
fn a_closing_block_with_over_200_descendants_is_still_committed_and_certified() {
    for kind in [Kind::OrderVote, Kind::Share] {
        let mute = Fault::Mute(Some(kind));
        let mut scenario =
            changing(0, [Change::to(1..5, 500).with(Step::Planned, 30_000, &FOUNDERS, mute)]);
        (scenario.healed_ms, scenario.tuning.idle_ms) = (31_000, 100);
        scenario.traffic.gap_ms = 300;
        let descendants = play(&scenario).epochs.descendants;
        assert!(descendants > 200, "{descendants} without {kind:?}");
    }
}

/// Member 1 hears no order vote, so it never signs the closing header. The attacker keeps its own
/// share, and tells nobody of the proof.
#[test]
fn an_epoch_closes_although_only_an_attacker_has_aggregated_the_closing_proof() {
    // With an odd seed, the attacker posts it to the ledger.
    for seed in 0..2 {
        let change = Change { attacks: vec![ClosingAttack::HiddenProof], ..Change::to(1..5, 500) }
            .with(Step::Planned, 6_000, &[1], Fault::Deaf(Some(Kind::OrderVote)))
            .with(Step::Planned, 6_000, &[0], Fault::Mute(Some(Kind::Other)));
        let scenario = Scenario { healed_ms: 7_000, ..changing(seed, [change]) };
        let outcome = play(&scenario.attacked_by(&[0], &[]));
        let is_during = |it: &&larkspur_sim::Answer| (1_000..2_000).contains(&it.sent_ms);
        let first_ms =
            outcome.answers.iter().filter(is_during).filter_map(|it| it.confirmed_ms).min();
        assert!(first_ms.is_none_or(|ms| ms > 3_000), "honest members had the proof at once");
        assert!(seed == 0 || outcome.epochs.told_by_process > 0);
    }
}

#[test]
fn a_change_withstands_each_attack_on_it() {
    for (&attack, attacker) in ClosingAttack::ALL.iter().flat_map(|it| FOUNDERS.map(|by| (it, by)))
    {
        let change = Change { attacks: vec![attack], ..Change::to(1..5, 1_500) };
        play(&changing(0, [change]).attacked_by(&[attacker], &[]));
    }
}

#[test]
fn every_log_is_lost_just_after_the_closing_header() {
    let all = [0, 1, 2, 3, 4];
    for step in [Step::Shared, Step::Certified, Step::Started] {
        let change = Change::to(1..5, 500).with(step, 100, &all, Fault::LostLog);
        play(&changing(0, [change]).with(300, 2_000, &all, Fault::LedgerCutOff));
    }
    // Without mirrors, only the leaver still has the batches.
    let change =
        Change::to(1..5, 500).with(Step::Certified, 100, &all[1..], Fault::LostLogAndBodies);
    // Whether a member gets the closing proof before the batches is a race.
    let entered_behind = |seed| {
        let scenario = changing(seed, [change.clone()]).with(300, 2_000, &all, Fault::LedgerCutOff);
        play(&scenario).epochs.entered_behind
    };
    assert!((0..8).map(entered_behind).sum::<u64>() > 0);
}

/// One member alone sees the closing block's QC, and is not heard. The others close in a later view.
#[test]
fn a_closing_block_with_a_qc_can_be_abandoned() {
    let abandons = |lone: u8| {
        let others = Vec::from_iter(FOUNDERS.into_iter().filter(|&member| member != lone));
        let change = Change::to(1..5, 500)
            .with(Step::Planned, 600, &others, Fault::Deaf(Some(Kind::Vote)))
            .with(Step::Voted, 2_000, &[lone], Fault::Mute(None));
        play(&changing(0, [change])).coverage.count(Path::AbandonedEarlyShare)
    };
    assert!(FOUNDERS.map(abandons).iter().sum::<u64>() > 0);
}

/// The attacker helps to make the closing block's QC. The view fails, and the uninformed member is needed.
#[test]
fn a_member_that_was_not_given_the_plan_helps_to_close_the_epoch() {
    let (attacks, uninformed) = (vec![ClosingAttack::VoteAndLeave], MemberSet(0b10));
    let change = Change { attacks, uninformed, ..Change::to(1..5, 500) }.with(
        Step::Planned,
        600,
        &FOUNDERS,
        Fault::Mute(Some(Kind::OrderVote)),
    );
    play(&Scenario { healed_ms: 10_000, ..changing(0, [change]) }.attacked_by(&[0], &[]));
}

/// A member votes in the new epoch, and is back in the same view before anyone has heard that vote,
/// and could remind it (R2).
fn comes_back_unheard(fault: Fault) {
    for machine in 1..5 {
        let change = Change::to(1..5, 500)
            .with(Step::Started, 1_000, &[1, 2, 3, 4], Fault::Mute(Some(Kind::Vote)))
            .with(Step::Started, 1_000, &[1, 2, 3, 4], Fault::Mute(Some(Kind::Timeout)))
            .with(Step::Started, 1_000, &[1, 2, 3, 4], Fault::Mute(Some(Kind::Complaint)))
            .with(Step::Entered, 20, &[machine], fault);
        play(&changing(0, [change]));
    }
}

#[test]
fn a_crash_after_its_first_vote_does_not_make_a_member_vote_twice() {
    comes_back_unheard(Fault::Crash(LastWrite::Lost));
}

#[test]
fn an_old_disk_after_its_first_vote_does_not_make_a_member_vote_twice() {
    comes_back_unheard(Fault::DiskFromBeforeThePlan);
}

#[test]
fn an_empty_disk_after_its_first_vote_does_not_make_a_member_vote_twice() {
    comes_back_unheard(Fault::Wipe);
}

/// No voucher crosses an epoch, so it has seen all that its shares answer for, whatever the lifetime.
#[test]
fn a_joiner_that_first_starts_long_after_its_epoch_began_skips_none_of_that_epoch() {
    let mut scenario = changing(0, [Change::to(1..5, 3_000)]);
    (scenario.prunes, scenario.parameters.max_lifetime_ms) = (true, 1_500);
    scenario.tuning.block_ms = 5;
    for (fault, skipped) in [(Fault::Crash(LastWrite::Lost), 0), (Fault::Wipe, 1)] {
        let outcome = play(&scenario.clone().with(0, 8_000, &[4], fault));
        let midway_starts = outcome.coverage.count(Path::MidwayStart);
        assert_eq!((midway_starts, outcome.epochs.skipped_own_epoch), (1, skipped), "{fault:?}");
    }
}

/// Every clock is 20 minutes fast for 4 s. Members doubt that (T5), and so must the next epoch's replicas.
#[test]
fn log_time_does_not_follow_a_short_jump_of_the_clocks_at_a_change() {
    let follows = |change_ms| {
        let mut scenario = changing(0, [Change::to(0..4, change_ms)]);
        scenario.healed_ms = 9_000;
        let scenario = scenario.with(2_000, 4_000, &FOUNDERS, Fault::WrongClock(1_200_000));
        let outcome = run(&scenario, Options { only: vec![Promise::Unique], trace: false });
        assert_eq!(outcome.epochs.closed, 1);
        let times_ms = || outcome.published.values().map(|it| it.header.log_time_ms);
        times_ms().max().unwrap() - times_ms().min().unwrap() > 1_000_000
    };
    assert!(!follows(7_000));
    assert!(!follows(4_000), "log time has followed the jump");
}

/// A restart loses the nonce in the plan (N8), and then only the ledger can inform three joiners of four (R19).
/// They restart as their epoch begins, as the simulator takes any joiner in standby with a log for informed.
#[test]
#[should_panic(expected = "the joiners wait for the ledger")]
fn known_issue_joiners_that_restart_while_the_ledger_is_down_wait_for_it() {
    let confirms_without_the_ledger = |change: Change| {
        let everyone = Vec::from_iter(0..7);
        let scenario = changing(0, [change]).with(300, 6_000, &everyone, Fault::LedgerCutOff);
        let mut answers = play(&scenario).answers.into_iter();
        answers.any(|it| it.sent_ms > 3_000 && it.confirmed_ms.is_some_and(|ms| ms < 6_300))
    };
    let change = Change::to(3..7, 500);
    assert!(confirms_without_the_ledger(change.clone()));
    let restarting = change.with(Step::Started, 10, &[4, 5, 6], Fault::Crash(LastWrite::Lost));
    assert!(confirms_without_the_ledger(restarting), "the joiners wait for the ledger");
}
