//! What campaigns and searches have found. A change to the protocol changes how a seed plays, so each
//! is played with other random delays too.

use std::{panic::resume_unwind, thread};

use clap::Parser;
use larkspur_protocol::Tuning;
use larkspur_sim::{Candidate, Fault, Promise, Scenario};

use crate::{assert_keeps, assert_recovers};

/// The run of `larkspur-sim attack`, with these arguments.
fn searched(arguments: &str) -> Scenario {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        candidate: Candidate,
    }
    let common = "attack --members 4 --seconds 12 --term-ms 1000";
    Command::parse_from(common.split(' ').chain(arguments.split_whitespace())).candidate.scenario()
}

/// The scenario, and then the same with twenty other seeds.
fn reseeded(scenario: &Scenario) -> impl Iterator<Item = Scenario> {
    (0..=20).map(|shift| Scenario { seed: scenario.seed.wrapping_add(shift), ..scenario.clone() })
}

/// Plays the scenarios side by side, as together they take minutes.
fn assert_all_live(scenarios: impl Iterator<Item = Scenario>, message: &str) {
    thread::scope(|scope| {
        let play = |it| scope.spawn(move || assert_keeps(Promise::Liveness, &it, message));
        for run in Vec::from_iter(scenarios.map(play)) {
            run.join().unwrap_or_else(|panic| resume_unwind(panic));
        }
    });
}

/// A member lacks 200 heights, and is sent the leader's false block for each and then the true one (R8).
#[test]
fn a_fast_leader_that_equivocates_does_not_make_a_member_hold_over_512_blocks() {
    for scenario in reseeded(&Scenario::draw(7_005_625)) {
        assert_keeps(Promise::Bounded, &scenario, "a member held too many blocks");
    }
}

/// A loaded seed with the default timing, and a load of one part in `parts` of a link.
fn loaded(seed: u64, parts: usize) -> Scenario {
    let mut drawn = Scenario::draw(seed);
    drawn.tuning = Tuning { term_ms: drawn.tuning.term_ms, ..Tuning::default() };
    drawn.floods[0].payload_bytes = 100 * 1_000 / 8 / parts;
    drawn
}

#[test]
fn a_member_recovers_within_the_bound_under_a_load_of_a_third_of_a_slow_link() {
    for scenario in reseeded(&loaded(5_000_000_249, 3)).take(5) {
        assert_keeps(Promise::Liveness, &scenario, "a member caught up too late");
    }
}

/// Three twins and three honest members of ten were cut off for 13 s. Lanes must not go on filling while those
/// catch up, or each has megabytes to send, on an uplink that also serves batches and both of each twin.
#[test]
fn a_committee_that_needs_members_which_are_far_behind_recovers_within_the_bound() {
    assert_all_live(reseeded(&loaded(5_000_000_290, 3)), "a member caught up too late");
}

/// The quorum needs a member that is hundreds of batches behind, and the fourth member is a pair of twins.
/// Each run that they fail costs that member a second, and its window then begins small (R10).
#[test]
#[should_panic(expected = "a member caught up too late")]
fn known_issue_a_faulty_source_can_delay_a_member_that_the_quorum_needs_beyond_the_bound() {
    // Few seeds show it, and the search ends at the first.
    let drawn = Scenario::draw(5_500_000_399);
    for shift in (20..120).rev() {
        let scenario = Scenario { seed: drawn.seed.wrapping_add(shift), ..drawn.clone() };
        assert_keeps(Promise::Liveness, &scenario, "a member caught up too late");
    }
}

/// With `timeout_ms` at 150, the deadline is shorter than these links need for the backlog that faults
/// have left. Honest leaders lose their views, and lanes fill further, until the backoff has grown.
#[test]
#[should_panic(expected = "the backlog was cleared too late")]
fn known_issue_a_short_timeout_on_slow_links_recovers_beyond_the_bound() {
    for scenario in reseeded(&Scenario::draw(5_500_000_352)) {
        assert_keeps(Promise::Liveness, &scenario, "the backlog was cleared too late");
    }
}

/// The same without spare checkers, where one member falls over a second behind with the bundles that it fetches.
#[test]
#[should_panic(expected = "the backlog was cleared too late")]
fn known_issue_a_short_timeout_without_spare_checkers_recovers_beyond_the_bound() {
    let mut drawn = Scenario::draw(5_500_000_198);
    drawn.tuning.spare_checkers = Some(0);
    for scenario in reseeded(&drawn) {
        assert_keeps(Promise::Liveness, &scenario, "the backlog was cleared too late");
    }
}

/// It gets one honest member to time out alone, and withholds its order votes, so 48 blocks have QCs
/// and no commit (E2). The next leader has to write them all at once, and must not resign for that (T7).
#[test]
fn a_leader_that_piles_up_uncommitted_blocks_stalls_only_within_the_bound() {
    let found = searched(
        "--seed 506 --attackers 1 --attack fast-leader
        --rules send-unable/vote/next-leader/leading/20,withhold/order-vote/all-but-one/always/900
        --rules withhold/complaint/one/always/450,withhold/timeout/all-but-one/always/900",
    );
    for scenario in reseeded(&found) {
        assert_keeps(Promise::Liveness, &scenario, "clients waited beyond the bound");
    }
}

/// The attacker keeps its shares, so it alone can complete certificates. It shows them to the member
/// that has restarted, which then waits for batches that no honest peer has certified (R5).
#[test]
fn certificates_that_only_an_attacker_has_do_not_keep_a_restarted_member_out() {
    let found = searched(
        "--seed 351 --attackers 2 --restart 3 --attack slow-leader
        --rules withhold/fetched/all/always/20,withhold/timeout/all/always/200
        --rules send-order-vote/complaint/all/sometimes/300
        --rules withhold/share/all/always/450,withhold/checked/all/always/50",
    );
    for scenario in reseeded(&found) {
        assert_keeps(Promise::Liveness, &scenario, "the member came back too late");
    }
}

/// Three clocks of four are an hour ahead for two seconds. Log time must not follow, as it never goes back (B1).
#[test]
fn the_committee_confirms_again_after_a_quorums_clocks_were_briefly_ahead() {
    for members in [&[0, 1, 2][..], &[0, 1, 2, 3]] {
        let calm = Scenario::continent(0, 4, 8);
        assert_recovers(&calm.with(3_000, 2_000, members, Fault::WrongClock(3_600_000)));
    }
}

/// As when the machine that all members run on has been frozen. They doubt the step for 30 s (T5).
#[test]
fn the_committee_confirms_throughout_a_lasting_step_of_every_clock() {
    let calm = Scenario::continent(0, 4, 45);
    let outcome = crate::play(&calm.with(3_000, 42_000, &[0, 1, 2, 3], Fault::WrongClock(16_000)));
    let confirmed_ms = Vec::from_iter(outcome.answers.iter().filter_map(|it| it.confirmed_ms));
    for second in 1..44 {
        assert!(confirmed_ms.iter().any(|ms| ms / 1_000 == second), "none in second {second}");
    }
}

/// To hold off a quorum's time for longer would let one wrong clock, the ledger's, stop the committee.
#[test]
#[should_panic(expected = "the committee did not come back")]
fn known_issue_nothing_is_confirmed_after_a_quorums_clocks_were_ahead_for_over_30_s() {
    let calm = Scenario::continent(0, 4, 38);
    assert_recovers(&calm.with(0, 35_000, &[0, 1, 2], Fault::WrongClock(3_600_000)));
}

/// Only the ledger's clock shows that they are wrong.
#[test]
fn the_committee_confirms_again_after_a_quorum_started_with_clocks_that_were_briefly_ahead() {
    let calm = Scenario::continent(0, 4, 8);
    assert_recovers(&calm.with(0, 5_000, &[0, 1, 2], Fault::WrongClock(3_600_000)));
}

/// Every clock is a day ahead for 20 s, and three members restart meanwhile, one at a time.
fn rolling_restart_in_a_brief_jump() -> Scenario {
    let crash = Fault::Crash(larkspur_sim::LastWrite::Kept);
    Scenario::continent(0, 4, 27)
        .with(3_000, 20_000, &[0, 1, 2, 3], Fault::WrongClock(86_400_000))
        .with(4_000, 500, &[0], crash)
        .with(6_000, 500, &[1], crash)
        .with(8_000, 500, &[2], crash)
}

#[test]
fn the_ledgers_clock_keeps_restarts_in_a_brief_jump_from_moving_log_time() {
    assert_recovers(&rolling_restart_in_a_brief_jump());
}

/// The ledger is out of reach, so it tells no time, as Ethereum never does. Peers inform each member
/// that restarts (R19), and nothing disputes its clock (T5).
#[test]
#[should_panic(expected = "the committee did not come back")]
fn known_issue_without_the_ledgers_clock_restarts_in_a_brief_jump_move_log_time() {
    let scenario = rolling_restart_in_a_brief_jump();
    assert_recovers(&scenario.with(2_000, 22_000, &[0, 1, 2, 3], Fault::LedgerCutOff));
}

/// Under load, every member drops the others' bundles for five seconds, on links that stay up. Each
/// lane must then send its bundles again (L4).
fn after_lost_bundles(seed: u64) -> Scenario {
    Scenario { seed, ..loaded(5_000_000_269, 5) }
}

#[test]
fn a_lane_that_has_lost_full_bundles_sends_them_again_within_the_bound() {
    for seed in [0, 1, 8, 12] {
        assert_keeps(Promise::Liveness, &after_lost_bundles(seed), "a lane recovered too late");
    }
}

#[test]
fn a_lane_that_has_lost_megabytes_of_bundles_recovers_within_the_bound() {
    for seeds in Vec::from_iter(37..137).chunks(10) {
        assert_all_live(seeds.iter().copied().map(after_lost_bundles), "a lane recovered too late");
    }
}

/// Log time confirms no clock after so long an outage, and no quorum of them agrees (T5).
#[test]
fn two_wrong_clocks_of_four_do_not_stall_a_committee_after_an_outage() {
    let scenario = Scenario::continent(0, 4, 35)
        .with(2_000, 18_000, &[0, 1, 2, 3], Fault::Crash(larkspur_sim::LastWrite::Kept))
        .with(10_000, 25_000, &[0], Fault::WrongClock(6_000))
        .with(10_000, 25_000, &[3], Fault::WrongClock(-6_000));
    let outcome = crate::play(&scenario);
    let mut confirmed_ms = outcome.answers.iter().filter_map(|it| it.confirmed_ms);
    let resumes = confirmed_ms.any(|ms| (20_000..30_000).contains(&ms));
    assert!(resumes, "nothing was confirmed after the outage");
}

/// Members 0 and 1 start an hour ahead in turn, and are never up together with those clocks. Member 2's
/// clock is ahead throughout, as a liar would say. Their times must not add up to a quorum that moves member 3's.
#[test]
fn unconfirmed_times_from_starts_in_turn_do_not_move_log_time() {
    let (ahead, crash) =
        (Fault::WrongClock(3_600_000), Fault::Crash(larkspur_sim::LastWrite::Kept));
    let scenario = Scenario::continent(0, 4, 42)
        .with(1_000, 40_000, &[2], ahead)
        .with(33_000, 500, &[0], crash)
        .with(33_000, 3_000, &[0], ahead)
        .with(35_500, 6_000, &[0], crash)
        .with(36_000, 500, &[1], crash)
        .with(36_000, 5_000, &[1], ahead);
    assert_recovers(&scenario);
}

/// Member 2 starts with a slow clock. Then all clocks are an hour ahead for five seconds, and the two
/// other members that are up start meanwhile. Log time must not follow. Member 2 sees what it would
/// see after an outage of an hour, if its clock were then put right.
#[test]
fn a_slow_clock_that_jumps_ahead_after_an_outage_does_not_move_log_time() {
    let crash = Fault::Crash(larkspur_sim::LastWrite::Kept);
    let scenario = Scenario::continent(0, 4, 35)
        .with(1_000, 1, &[0], Fault::Death)
        .with(2_000, 18_000, &[1, 2, 3], crash)
        .with(10_000, 12_000, &[2], Fault::WrongClock(-36_000_000))
        .with(19_000, 8_000, &[1, 3], Fault::WrongClock(3_600_000))
        .with(22_000, 5_000, &[2], Fault::WrongClock(3_600_000));
    assert_recovers(&scenario);
}

/// As above, with no outage: the slow member has been going by the others' time.
#[test]
fn a_slow_clock_does_not_let_a_brief_jump_of_all_clocks_move_log_time() {
    let crash = Fault::Crash(larkspur_sim::LastWrite::Kept);
    let scenario = Scenario::continent(0, 4, 14)
        .with(1_000, 500, &[2], crash)
        .with(1_000, 6_000, &[2], Fault::WrongClock(-15_000))
        .with(7_000, 5_000, &[0, 1, 2, 3], Fault::WrongClock(3_600_000))
        .with(7_500, 500, &[1, 3], crash);
    assert_recovers(&scenario);
}

/// No copies may be sent while the originals are still queued (L4).
#[test]
fn copies_of_bundles_do_not_stall_slow_links_that_are_overloaded() {
    let calm = Scenario { bandwidth_mbit: Some(36), ..Scenario::continent(0, 4, 21) };
    let members = calm.honest();
    let flood = larkspur_sim::Flood {
        at_ms: 1_000,
        for_ms: 20_000,
        members,
        per_ms: 1,
        payload_bytes: 7_400,
    };
    let options = larkspur_sim::Options { only: vec![Promise::Progress], trace: false };
    let outcome = larkspur_sim::run(&Scenario { floods: vec![flood], ..calm }, options);
    let confirmed_ms = outcome.flood_answers.iter().filter_map(|it| it.confirmed_ms);
    // The links could carry 8,000 in that time.
    let carried = confirmed_ms.filter(|ms| (11_000..21_000).contains(ms)).count();
    assert!(carried > 4_000, "copies fill the links: {carried} were confirmed");
}

/// The blocks that voters have not seen committed absorb all eight rounds that they hold. A leader
/// that has seen more committed absorbs a ninth, which they must fetch and keep with its block (L7).
#[test]
fn a_voter_completes_a_block_that_absorbs_a_round_beyond_those_that_it_holds() {
    assert_keeps(Promise::Liveness, &Scenario::draw(6_000_001_365), "a round was fetched in vain");
}

/// Log time is too old to confirm a clock. So the members that restart give no time, and cannot
/// confirm the jump with which the other's clock is put right. With one member down, it is needed (T5).
/// The ledger's clock confirms it.
#[test]
fn a_clock_that_is_put_right_after_an_outage_is_believed_at_once() {
    let scenario = Scenario::continent(0, 4, 35)
        .with(1_000, 1, &[0], Fault::Death)
        .with(2_000, 18_000, &[1, 2, 3], Fault::Crash(larkspur_sim::LastWrite::Kept))
        .with(10_000, 12_000, &[2], Fault::WrongClock(-36_000_000));
    let options = larkspur_sim::Options { only: vec![Promise::Progress], trace: false };
    let outcome = larkspur_sim::run(&scenario, options);
    let mut confirmed_ms = outcome.answers.iter().filter_map(|it| it.confirmed_ms);
    assert!(confirmed_ms.clone().any(|ms| ms < 2_000), "it never worked");
    let resumes = confirmed_ms.any(|ms| (22_000..32_000).contains(&ms));
    assert!(resumes, "nothing was confirmed after the clock was put right");
}
