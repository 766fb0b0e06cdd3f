//! Running members that catch up from the ids of what they missed (R21).

use larkspur_sim::{
    Attack, Experiment, Fault, Kind, LastWrite, Options, Outcome, Path, Scenario, run,
};

fn play(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert!(outcome.violation.is_none(), "{:?} with seed {}", outcome.violation, scenario.seed);
    outcome
}

/// Every load counts as high.
fn busy(seed: u64, size: usize) -> Scenario {
    let mut scenario = Scenario::calm(seed, size);
    (scenario.tuning.bare_parts_from_mbit, scenario.traffic.gap_ms) = (Some(0), 10);
    scenario
}

/// Nothing is posted meanwhile, so one disk is left with the payloads of those two seconds.
#[test]
fn all_settles_if_2f_lose_their_disks_just_after_the_other_f_caught_up_from_bare_parts() {
    for size in [4, 7, 13] {
        let (everyone, faulty) = (Vec::from_iter(0..size), usize::from(size) / 3);
        let (behind, lost) = (&everyone[..faulty], &everyone[faulty + 1..]);
        let scenario = busy(0, size.into())
            .with(900, 4_000, &everyone, Fault::LedgerCutOff)
            .with(1_000, 2_000, behind, Fault::LinksDown)
            .with(3_600, 50, lost, Fault::LostDisk);
        let outcome = play(&scenario);
        assert!(outcome.bare_batches > 20 * faulty as u64, "{}", outcome.bare_batches);
        assert_eq!(outcome.coverage.count(Path::RecoveredFromWipe), lost.len() as u64);
        assert!(outcome.ended_ms < 60_000, "recovery took until {} ms", outcome.ended_ms);
    }
}

/// Member 0 votes for blocks, and sees none of them commit.
#[test]
fn a_member_that_takes_bare_parts_keeps_the_payloads_that_it_voted_for() {
    let deaf = |kind| Fault::Deaf(Some(kind));
    let scenario = busy(0, 4).with(1_000, 3_000, &[0], deaf(Kind::OrderVote)).with(
        1_000,
        3_000,
        &[0],
        Fault::SlowJobs(2_000),
    );
    assert!(play(&scenario).coverage.count(Path::ServedBatch) > 20);
}

/// If members came back with bare parts, the last loss would take the last whole copy.
#[test]
fn every_member_may_lose_its_disk_in_turn_under_a_high_load() {
    let mut scenario = busy(0, 4).with(500, 14_000, &[0, 1, 2, 3], Fault::LedgerCutOff);
    for member in 0..4 {
        scenario = scenario.with(2_000 + 3_500 * u64::from(member), 50, &[member], Fault::Wipe);
    }
    assert_eq!(play(&scenario).coverage.count(Path::RecoveredFromWipe), 4);
}

#[test]
fn a_member_restarts_from_a_log_that_ends_with_a_bare_batch() {
    for (seed, last_write) in (0..).zip([LastWrite::Lost, LastWrite::Torn, LastWrite::Kept]) {
        let scenario = busy(seed, 4)
            .with(1_000, 3_000, &[0], Fault::Deaf(Some(Kind::Proposal)))
            .with(1_000, 3_000, &[0], Fault::Deaf(Some(Kind::Vote)))
            .with(1_000, 3_000, &[0], Fault::Deaf(Some(Kind::Bundle)))
            .with(1_000, 1_500, &[0], Fault::LinksDown)
            .with(2_600, 50, &[0], Fault::Crash(last_write));
        assert!(play(&scenario).bare_batches > 0, "{last_write:?}");
    }
}

/// The attacker answers every request with bare parts.
#[test]
fn under_an_ordinary_load_a_member_takes_only_whole_batches() {
    let mut scenario = busy(0, 4).attacked_by(&[1], &[Attack::Abstain]);
    scenario.tuning.bare_parts_from_mbit = Some(500);
    let outcome = play(&scenario.with(1_000, 2_000, &[0], Fault::Deaf(None)));
    assert!(outcome.coverage.count(Path::ServedBatch) > 20);
    assert_eq!(outcome.bare_batches, 0);
}

/// Two links carry three quarters of the load. With the three members of region 1 dead, every quorum
/// needs one of them. With whole batches they were 5 s behind by then, and nothing was confirmed for seconds.
#[test]
fn members_with_slow_links_stay_close_to_the_log_and_vote_soon_when_they_are_needed() {
    let experiment = Experiment::of(
        "--members 13 --rate 40 --scale 20 --signature-us 1 --mbit 1000 --slow 6,7 --slow-mbit 90 \
         --failures --ms 10500 --bare-parts-from-mbit 50",
    );
    let figures = experiment.figures(&play(&experiment.scenario()));
    let is_close =
        figures.lag_ms.is_some_and(|(median_ms, most_ms)| median_ms < 200 && most_ms < 750);
    assert!(is_close && figures.gap_ms < 750 && figures.deposed == 0, "{figures}");
}

/// The attackers make the high load themselves, and leave f honest members to fetch all of it.
#[test]
fn byzantine_lanes_do_not_make_healthy_members_stand_aside() {
    let mut scenario = Experiment::of(
        "--members 13 --rate 10 --scale 50 --signature-us 2 --mbit 2000 --ms 6000 --flood 200 \
         --flood-attackers --from-view 9 --attack outrun",
    )
    .scenario();
    scenario.traffic.avoids_failed_members = false;
    let Outcome { answers, .. } = play(&scenario);
    let refused = answers.iter().filter(|it| it.sent_ms > 2_000 && it.confirmed_ms.is_none());
    assert!(refused.count() < answers.len() / 50, "healthy members stood aside");
}

/// A member that has lost its disk must get every payload again, and one that was cut off may do without.
#[test]
fn false_bare_parts_and_those_that_were_not_asked_for_are_not_taken() {
    let attacked = busy(0, 7).attacked_by(&[1], &[Attack::FalseBareParts]);
    let scenario =
        attacked.with(1_000, 1_000, &[0], Fault::LinksDown).with(2_500, 500, &[2], Fault::Wipe);
    let outcome = play(&scenario);
    assert!(outcome.bare_batches > 0);
    assert_eq!(outcome.coverage.count(Path::RecoveredFromWipe), 1);
}

/// From whole batches, the first four were still fetching when the second four died (R24).
#[test]
fn members_that_return_to_a_committee_without_slack_vote_before_they_have_the_payloads() {
    let experiment = Experiment::of(
        "--members 13 --rate 40 --scale 20 --mbit 400 --swap 8000 --ms 14000 --bare-parts-from-mbit 130",
    );
    let outcome = play(&experiment.scenario());
    let figures = experiment.figures(&outcome);
    assert!(outcome.bare_batches > 0 && figures.worst.p99_ms < 1_000, "{figures}");
}

/// Nothing is posted meanwhile. Each is the fourth of a committee that needs three, and so hurries.
#[test]
fn members_that_have_hurried_fetch_what_they_owe_so_that_2f_may_then_lose_their_disks() {
    let crash = Fault::Crash(LastWrite::Lost);
    let mut scenario = busy(0, 4).with(500, 10_000, &[0, 1, 2, 3], Fault::LedgerCutOff);
    for member in 0..2 {
        scenario = scenario.with(1_000 + 4_000 * u64::from(member), 500, &[member], crash);
    }
    let outcome = play(&scenario.with(9_500, 50, &[2, 3], Fault::LostDisk));
    assert!(outcome.owed_batches > 0);
    assert_eq!(outcome.coverage.count(Path::RecoveredFromWipe), 2);
}

/// Nothing is posted while each member in turn goes back to an old disk, after `meanwhile` has held it up.
fn old_disks_in_turn(meanwhile: Option<Fault>) -> Outcome {
    let mut scenario = busy(0, 4).with(500, 16_000, &[0, 1, 2, 3], Fault::LedgerCutOff);
    for member in 0..4 {
        let at_ms = 2_000 + 3_500 * u64::from(member);
        scenario = scenario.with(at_ms, 500, &[member], Fault::Rollback);
        if let Some(fault) = meanwhile {
            scenario = scenario.with(at_ms - 50, 550, &[member], fault);
        }
    }
    play(&scenario)
}

/// Its peers show each member a vote that it has forgotten (R2), so it recovers and does not hurry.
#[test]
fn every_member_may_go_back_to_an_old_disk_in_turn() {
    assert_eq!(old_disks_in_turn(None).coverage.count(Path::RecoveredFromRollback), 4);
}

/// No peer has heard what it has forgotten. Each is the fourth of a committee that needs three, and so hurries.
#[test]
fn every_member_may_go_back_to_an_old_disk_in_turn_if_each_fetches_what_it_owes() {
    assert!(old_disks_in_turn(Some(Fault::Mute(None))).owed_batches > 0);
}
