//! Halts and stalls that f Byzantine members could once bring about, or still can, by the mechanism
//! that they attack. The oracle holds each run to the bound of `docs/spec/liveness.md`.

mod acknowledgements;
mod backoff;
mod fetching;
mod found;
mod high_load;
mod holders;
mod idling;
mod known_issues;
mod load;
mod recovery;
mod rejoining;
mod restarts;
mod skips;
mod starving;
mod streams;

use larkspur_sim::{Attack, Options, Outcome, Promise, Scenario, run};

/// f attackers on one continent, no two of whom lead in a row, with the default settings.
fn attacked(seed: u64, size: usize, seconds: u64, attacks: &[Attack]) -> Scenario {
    let calm = Scenario::continent(seed, size, seconds);
    let attackers = calm.leaders((2..).step_by(2).take(calm.max_faulty()));
    calm.attacked_by(&attackers, attacks)
}

/// The same with a transaction every 10 ms.
fn busy(size: usize, seconds: u64, attacks: &[Attack]) -> Scenario {
    let mut scenario = attacked(0, size, seconds, attacks);
    scenario.traffic.gap_ms = 10;
    scenario
}

/// Terms of two seconds, so that each attacker leads in a short run.
fn with_short_terms(mut scenario: Scenario) -> Scenario {
    scenario.tuning.term_ms = 2_000;
    scenario
}

#[track_caller]
fn play(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None, "{:?} with seed {}", scenario.attacks, scenario.seed);
    outcome
}

/// Plays on past the bound, to see whether the committee ever comes back.
#[track_caller]
fn assert_recovers(scenario: &Scenario) {
    let outcome = run(scenario, Options { only: vec![Promise::Progress], trace: false });
    assert_eq!(outcome.violation, None, "the committee did not come back");
}

/// Fails with `message` if the run breaks `promise`, and with another message if it breaks another.
#[track_caller]
fn assert_keeps(promise: Promise, scenario: &Scenario, message: &str) {
    let violation = run(scenario, Options::default()).violation;
    assert!(violation.as_ref().is_none_or(|it| it.promise != promise), "{message}: {violation:?}");
    assert_eq!(violation, None);
}

#[track_caller]
fn assert_nobody_deposed(outcome: &Outcome) {
    assert_eq!(outcome.deposed.len(), 0, "an honest leader was deposed");
}
