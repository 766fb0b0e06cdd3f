//! Members that fetch batches, from sources that are unwilling or know less than they did.

use larkspur_proof::{MemberId, MemberSet};
use larkspur_sim::{
    Attack, Experiment, Fault, Kind, LastWrite, Options, Outcome, Path, Scenario, run,
};

fn play(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None, "with seed {}", scenario.seed);
    outcome
}

/// When the first batch after `after_ms` was made whose certificate has `member`'s share.
fn signs_again_ms(outcome: &Outcome, member: u8, after_ms: u64) -> Option<u64> {
    let began_ms = outcome.published.values().next()?.header.log_time_ms;
    let signed =
        outcome.published.values().filter(|it| it.certificate.signers.contains(MemberId(member)));
    signed.map(|it| it.header.log_time_ms - began_ms).find(|&at_ms| at_ms > after_ms)
}

/// Member 0's honest peers each leave a request unanswered. The attacker answers every one, with "I
/// have none", and the ledger has nothing to give before its next round.
#[test]
fn a_peer_that_only_declines_does_not_keep_a_member_from_asking_the_others_again() {
    for seed in 0..10 {
        let (byzantine, attacks) = (MemberSet::from_iter([MemberId(1)]), vec![Attack::RefuseSync]);
        let scenario = Scenario { byzantine, attacks, ..Scenario::calm(seed, 4) }
            .with(500, 3_500, &[0], Fault::LinksDown)
            .with(4_000, 4_000, &[2, 3], Fault::Mute(Some(Kind::Fetched)))
            .with(0, 20_000, &[], Fault::LedgerStall);
        let back_ms = signs_again_ms(&play(&scenario), 0, 4_000);
        assert!(back_ms.is_some_and(|at_ms| at_ms < 11_000), "{back_ms:?} with seed {seed}");
    }
}

/// Where an empty log starts (R4). Members 1 and 2 see no certificate from just before a round is
/// absorbed. Member 0 shows a later one to wiped member 3, which chooses its start by that round,
/// writes a few batches, and restarts. Now it is shown only the older one, and could fetch the
/// committed blocks after it.
#[test]
fn a_restart_does_not_let_a_midway_start_derive_what_it_has_too_few_ids_for() {
    let mut torn_midway = 0;
    for last_write in [LastWrite::Kept, LastWrite::Torn] {
        for seed in 0..20 {
            let mut scenario = Scenario::calm(seed, 4);
            (scenario.parameters.max_lifetime_ms, scenario.traffic.gap_ms) = (3_000, 10);
            let restart_ms = 8_500 + 20 * seed;
            let scenario = scenario
                .with(7_800, 4_000, &[1, 2], Fault::Deaf(Some(Kind::Share)))
                .with(7_800, 4_000, &[1, 2], Fault::Deaf(Some(Kind::Report)))
                .with(7_800, 500, &[3], Fault::Wipe)
                .with(8_300, 100, &[2], Fault::Mute(Some(Kind::Report)))
                .with(8_300, restart_ms - 8_300, &[3], Fault::SlowDisk(400))
                .with(restart_ms, 10, &[3], Fault::Crash(last_write))
                .with(restart_ms, 3_000, &[0], Fault::Mute(Some(Kind::Report)));
            let coverage = play(&scenario).coverage;
            assert_eq!(coverage.count(Path::RecoveredFromWipe), 1);
            // A second midway start would mean that the tear left an empty log.
            if coverage.count(Path::MidwayStart) == 1 {
                torn_midway += coverage.count(Path::TornWrite);
            }
        }
    }
    assert!(torn_midway > 0);
}

/// All that was proposed meanwhile waits in its sockets, ahead of any report.
#[test]
fn a_member_that_wakes_does_not_keep_every_block_that_it_slept_through() {
    let mut long_pause = Scenario::calm(0, 4).with(1_000, 60_000, &[2], Fault::Pause);
    long_pause.traffic.gap_ms = 10;
    play(&long_pause);
}

/// With no order votes, blocks get QCs and no commit, until every log is far behind them.
fn without_order_votes(seed: u64, for_ms: u64) -> Scenario {
    let mute = Fault::Mute(Some(Kind::OrderVote));
    let mut scenario = Scenario::calm(seed, 4).with(1_000, for_ms, &[0, 1, 2, 3], mute);
    scenario.tuning.idle_ms = 40;
    scenario.traffic.gap_ms = 1_000;
    scenario
}

#[test]
fn a_committee_whose_qcs_have_outrun_all_its_logs_goes_on() {
    for (seed, for_ms) in (0..).zip([10_000, 18_000, 20_000, 30_000, 60_000]) {
        play(&without_order_votes(seed, for_ms));
    }
}

/// This far behind, members keep only the first proposal after a TC (R8), and a restart forgets the
/// TC. Every member that is left is needed.
#[test]
fn an_outrun_committee_goes_on_after_a_death_and_a_restart_of_all() {
    for (seed, last_write) in (0..).zip([LastWrite::Lost, LastWrite::Torn, LastWrite::Kept]) {
        let scenario = without_order_votes(seed, 20_000).with(12_000, 10, &[0], Fault::Death).with(
            13_500,
            300,
            &[1, 2, 3],
            Fault::Crash(last_write),
        );
        play(&scenario);
    }
}

/// An attacker can waste the one block of its that members keep (R8), and a wiped member cannot
/// vote for it.
#[test]
fn an_outrun_committee_goes_on_with_a_byzantine_leader_or_a_wiped_member() {
    let attacks = [
        Attack::EquivocatingLeader,
        Attack::StaleQc,
        Attack::StarveMembers,
        Attack::SplitLastBlock,
    ];
    for (seed, attack) in (0..).zip(attacks) {
        let (byzantine, attacks) = (MemberSet::from_iter([MemberId(0)]), vec![attack]);
        play(&Scenario { byzantine, attacks, ..without_order_votes(seed, 25_000) });
    }
    let wiped = without_order_votes(0, 20_000).with(13_000, 100, &[0], Fault::Wipe);
    assert_eq!(play(&wiped).coverage.count(Path::RecoveredFromWipe), 1);
}

/// Member 0 votes but deals in no shares, so blocks commit and none is certified until member 3
/// signs. That has no batches to fetch, and needs more than one view to fetch the blocks.
#[test]
fn a_member_that_every_certificate_needs_keeps_the_blocks_that_it_has_fetched() {
    let mut scenario = Scenario::calm(0, 4)
        .with(1_000, 53_000, &[0], Fault::Mute(Some(Kind::Share)))
        .with(1_000, 53_000, &[0], Fault::Deaf(Some(Kind::Share)))
        .with(1_000, 23_000, &[3], Fault::LinksDown);
    (scenario.tuning.idle_ms, scenario.tuning.term_ms) = (100, 500);
    (scenario.delays_ms, scenario.traffic.gap_ms) = (vec![vec![30]], 1_000);
    let confirmed = play(&scenario).answers.into_iter().filter_map(|answer| answer.confirmed_ms);
    let back_ms = confirmed.filter(|&at_ms| at_ms > 24_000).min();
    assert!(back_ms.is_some_and(|at_ms| at_ms < 25_400), "{back_ms:?}");
}

/// They say so while they are up to 48 batches behind, and are sent no bundles. Lanes then wait for
/// their checks, and their own clients for their logs.
#[test]
#[should_panic(expected = "a transaction waited over 300 ms")]
fn known_issue_members_that_return_say_that_they_work_before_they_follow_the_blocks() {
    for seed in [3, 5] {
        let scenario = Experiment::of(&format!(
            "--members 13 --scale 80 --rate 120 --job-us 0 --signature-us 3 --mbit 1200 \
             --outage killed --row 0 --ms 7000 --seed {seed}"
        ))
        .scenario();
        let outage = scenario.faults.last().unwrap();
        let Outcome { answers, .. } = play(&scenario);
        let later = answers.iter().filter(|it| it.sent_ms > outage.at_ms + outage.for_ms);
        let waits_ms = later.clone().map(|it| {
            it.confirmed_early_ms.or(it.confirmed_ms).expect("it was refused") - it.sent_ms
        });
        assert!(waits_ms.max().unwrap() < 300, "a transaction waited over 300 ms with seed {seed}");
        assert_eq!(MemberSet::from_iter(later.map(|it| MemberId(it.host as u8))).len(), 13);
    }
}

/// Its link is slow when it returns, so it would otherwise take clients while it is 4 to 6 batches behind.
#[test]
fn with_fewer_copies_a_member_that_returns_takes_clients_only_once_it_follows_the_blocks() {
    const BACK_MS: u64 = 4_500;
    let calm = Experiment::of(
        "--members 7 --copies 4 --bare-parts-from-mbit 0 --scale 20 --rate 40 --job-us 0 \
         --signature-us 3 --mbit 1000 --ms 5000",
    )
    .scenario();
    let member = calm.leaders(6..=6)[0];
    let away = calm.with(2_000, BACK_MS - 2_000, &[member], Fault::LinksDown);
    for mbit in [40, 70] {
        let Outcome { answers, published_ms, .. } =
            play(&away.clone().with(BACK_MS, 2_000, &[member], Fault::SlowLink(mbit)));
        let taken =
            answers.iter().filter(|it| it.host == usize::from(member) && it.sent_ms > BACK_MS);
        let first_ms = taken.map(|it| it.sent_ms).min().expect("it took no transaction");
        let published = published_ms.iter().filter(|(_, at_ms)| **at_ms <= first_ms);
        let heights = published.map(|(&(host, height), _)| (host, height.0));
        let newest = heights.clone().map(|it| it.1).max().unwrap();
        let own = heights.filter(|it| it.0 == usize::from(member)).map(|it| it.1).max().unwrap();
        assert!(newest <= own + 2, "on {mbit} Mbit/s it was at {own} of {newest}");
    }
}
