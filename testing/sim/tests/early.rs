//! Stories of early certificates: rules C7 to C10. The oracle holds each one to the final log.

use larkspur_sim::{
    Attack, Campaign, Fault, Kind, LastWrite, Options, Outcome, Path, Scenario, Traffic, run,
};

const EVERYONE: &[u8] = &[0, 1, 2, 3];
const SEEDS: u64 = 5;

fn busy(seed: u64, size: usize) -> Scenario {
    let calm = Scenario::calm(seed, size);
    Scenario { traffic: Traffic { gap_ms: 5, odd_percent: 20, ..calm.traffic }, ..calm }
}

fn played(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None, "with seed {}", scenario.seed);
    outcome
}

/// Requires every seed to keep its promises, and most of them to take all of `paths`.
fn play_seeds(paths: &[Path], scenario: impl Fn(u64) -> Scenario) {
    let outcomes = (0..SEEDS).map(|seed| played(&scenario(seed)));
    let took = outcomes.filter(|it| paths.iter().all(|&path| it.coverage.count(path) > 0)).count();
    assert!(2 * took as u64 > SEEDS, "only {took} of {SEEDS} seeds took {paths:?}");
}

/// A term is a second here, so this takes in several handovers, and skips if members are down.
#[test]
fn every_transaction_gets_an_early_certificate_a_message_delay_before_its_final_one() {
    for down in [&[][..], &[2, 5]] {
        let mut scenario =
            Scenario { healed_ms: 9_000, ..busy(0, 7) }.with(0, 1, down, Fault::Death);
        (scenario.delays_ms, scenario.traffic.odd_percent) = (vec![vec![20]], 0);
        let answers = played(&scenario).answers;
        let steady = Vec::from_iter(answers.iter().filter(|it| it.sent_ms > 3_000));
        assert!(steady.len() > 1_000);
        for answer in steady {
            let lead_ms = answer.confirmed_early_ms.zip(answer.confirmed_ms).map(|(a, b)| b - a);
            assert!(lead_ms >= Some(15), "{answer:?} with {down:?} down");
        }
    }
}

/// A start withholds early shares for a term at most (R12, R13), which is a second here.
#[test]
fn early_certificates_resume_after_a_restart_with_f_members_down() {
    for restarted in [&[0][..], &[0, 1, 3, 4, 6]] {
        let mut scenario = Scenario { healed_ms: 9_000, ..busy(0, 7) }
            .with(0, 1, &[2, 5], Fault::Death)
            .with(2_000, 300, restarted, Fault::Crash(LastWrite::Lost));
        (scenario.delays_ms, scenario.traffic.odd_percent) = (vec![vec![20]], 0);
        let answers = played(&scenario).answers;
        let steady = Vec::from_iter(answers.iter().filter(|it| it.sent_ms > 5_000));
        assert!(steady.len() > 500);
        for answer in steady {
            assert!(
                answer.confirmed_early_ms.is_some(),
                "{answer:?} after {restarted:?} restarted"
            );
        }
    }
}

/// Early shares get through and order votes do not, so clients are answered while nothing commits.
fn without_commits(seed: u64) -> Scenario {
    busy(seed, 4).with(500 + 7 * seed, 2_000, EVERYONE, Fault::Mute(Some(Kind::OrderVote)))
}

#[test]
fn early_certificates_outlast_views_that_fail() {
    play_seeds(&[Path::TcAfterEarlyCertificate], without_commits);
}

#[test]
fn early_certificates_outlast_a_power_cut_of_the_whole_committee() {
    for last_write in [LastWrite::Lost, LastWrite::Torn] {
        play_seeds(&[Path::RestartAfterEarlyShare], |seed| {
            without_commits(seed).with(700, 100, EVERYONE, Fault::Crash(last_write))
        });
    }
}

#[test]
fn a_member_may_crash_between_its_early_share_and_the_commit() {
    play_seeds(&[Path::RestartAfterEarlyShare], |seed| {
        let crash =
            |it: Scenario, nth: u64| it.with(400 * nth, 150, EVERYONE, Fault::CrashAfterEarlyShare);
        (1..8).fold(busy(seed, 4), crash)
    });
}

/// Only one member sees QCs, and soon nobody hears it. The others time out, and commit rivals.
fn lone_signer(seed: u64) -> (Scenario, u8) {
    let scenario = busy(seed, 4);
    let (lone, others) = (scenario.leaders([0]), scenario.leaders([1, 2, 3]));
    let scenario = scenario.with(300, 300, &others, Fault::Deaf(Some(Kind::Vote))).with(
        300,
        3_000,
        &lone,
        Fault::Mute(None),
    );
    (scenario, lone[0])
}

#[test]
fn an_early_share_that_made_no_certificate_is_abandoned_without_blame() {
    play_seeds(&[Path::AbandonedEarlyShare], |seed| lone_signer(seed).0);
    play_seeds(&[Path::AbandonedEarlyShare, Path::RestartAfterEarlyShare], |seed| {
        let (scenario, lone) = lone_signer(seed);
        scenario.with(500, 2_000, &[lone], Fault::Crash(LastWrite::Lost))
    });
}

fn attacked(seed: u64, attack: Attack) -> Scenario {
    Scenario { healed_ms: 12_000, ..busy(seed, 7) }.attacked_by(&[1, 4], &[attack])
}

#[test]
fn a_share_that_is_passed_off_as_the_other_kind_gets_its_sender_banned() {
    let paths = [Path::Blame, Path::EarlyCertificate];
    play_seeds(&paths, |seed| attacked(seed, Attack::FalseEarlyShares));
}

/// With one honest member's order votes lost too, the attackers' early shares complete certificates
/// for blocks that do not commit.
#[test]
fn a_leader_cannot_undo_an_early_certificate() {
    play_seeds(&[Path::TcAfterEarlyCertificate], |seed| {
        let unordered = Fault::Mute(Some(Kind::OrderVote));
        attacked(seed, Attack::UndoEarlyCertificates).with(500, 9_000, &[0, 2], unordered)
    });
}

#[test]
fn attackers_who_make_a_member_take_back_its_early_share_cannot_frame_it() {
    play_seeds(&[Path::AbandonedEarlyShare], |seed| {
        attacked(seed, Attack::LoneEarlyShare).with(0, 12_000, &[6], Fault::Delay(700))
    });
}

#[test]
fn the_first_seeds_that_attack_early_certificates_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = Scenario::EARLY_SEEDS.start..Scenario::EARLY_SEEDS.start + 150;
    let summary = Campaign { seeds, threads, max_failures: 1, options: Options::default() }.run();
    assert!(summary.failures.is_empty(), "{summary}");
}
