//! Accountability (P7). With f+1 twins the committee can fork, and then the fork must name them and
//! nobody else.

use larkspur_proof::{Evidence, NetworkId, codec::Codec, fixtures::Fixture};
use larkspur_sim::{Options, Scenario, run};

const SEEDS: u64 = 12;

/// Whether the seed forked.
fn play(seed: u64) -> bool {
    let scenario = Scenario::draw_fork(seed);
    let outcome = run(&scenario, Options::default());
    assert_eq!(outcome.violation, None, "with seed {seed}");

    let committee =
        Fixture::with(scenario.size, NetworkId(*b"simulate"), scenario.parameters).committee;
    let published: Vec<_> = outcome.published.into_values().collect();
    let rivals = published.windows(2).filter(|pair| pair[0].header.height == pair[1].header.height);
    let mut has_forked = false;
    for pair in rivals {
        let evidence = Evidence::new(pair[0].clone().into(), pair[1].clone().into());
        let carried = Evidence::from_bytes(evidence.to_bytes()).unwrap();
        let culprits = carried.verify(&committee).unwrap().culprits;
        assert!(culprits.len() > scenario.max_faulty(), "with seed {seed}");
        assert_eq!(culprits.intersection(scenario.twins), culprits, "with seed {seed}");
        has_forked = true;
    }
    has_forked
}

#[test]
fn every_fork_by_twins_yields_evidence_that_names_only_twins() {
    let runs: Vec<_> = (0..SEEDS).map(|seed| std::thread::spawn(move || play(seed))).collect();
    let forks = runs.into_iter().map(|played| u64::from(played.join().unwrap())).sum::<u64>();
    println!("{forks} of {SEEDS} seeds forked");
    assert!(forks > SEEDS / 2, "only {forks} of {SEEDS} seeds forked");
}
