//! Runs the `hostile_caller` target on random inputs, which reach more than changes to its seeds.

use std::{env, panic};

use larkspur_fuzz::TARGETS;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RUNS: u64 = 20_000;

#[test]
fn no_caller_makes_safety_break_a_rule() {
    let target = TARGETS.iter().find(|it| it.name == "hostile_caller").expect("it is listed");
    let number = |name, or| env::var(name).map_or(or, |it| it.parse().expect("a number"));
    let (first, runs) = (number("LARKSPUR_FUZZ_FROM", 0), number("LARKSPUR_FUZZ_RUNS", RUNS));
    let mut with_shares = 0;
    for seed in first..first + runs {
        let mut input = [0; 2_048];
        ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut input);
        let outcome = panic::catch_unwind(|| (target.run)(&input));
        with_shares += u64::from(outcome.unwrap_or_else(|_| panic!("FAILED seed {seed}")));
    }
    assert!(with_shares > runs / 2, "only {with_shares} of {runs} runs released a share");
}
