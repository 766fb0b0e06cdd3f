//! Accountability (P7). With f+1 twins the committee can fork, and then the fork must name them and
//! nobody else.

use std::sync::Arc;

use larkspur_proof::{
    CertifiedHeader, Claim, ClosingProof, Committee, Committees, EarlyHeader, Error, Evidence,
    Height, MemberSet, NetworkId, Opening, codec::Codec, fixtures::Fixture,
};
use larkspur_sim::{Change, Fault, Options, Outcome, Promise, Scenario, run};

const SEEDS: u64 = 12;

fn committee_of(scenario: &Scenario) -> Arc<Committee> {
    Fixture::with(scenario.size, NetworkId(*b"simulate"), scenario.parameters).committee
}

fn assert_names_twins(evidence: &Evidence, committee: &Committee, scenario: &Scenario) {
    let carried = Evidence::from_bytes(evidence.to_bytes()).unwrap();
    let (culprits, seed) = (carried.verify(committee).unwrap().culprits, scenario.seed);
    assert!(culprits.len() > scenario.max_faulty(), "with seed {seed}");
    assert_eq!(culprits.intersection(scenario.twins), culprits, "with seed {seed}");
}

/// Whether the seed forked.
fn play(seed: u64) -> bool {
    let scenario = Scenario::draw_fork(seed);
    let outcome = run(&scenario, Options::default());
    assert_eq!(outcome.violation, None, "with seed {seed}");

    let committee = committee_of(&scenario);
    let published: Vec<_> = outcome.published.values().collect();
    let rivals = published.windows(2).filter(|pair| pair[0].header.height == pair[1].header.height);
    let mut has_forked = false;
    for pair in rivals {
        let evidence = Evidence::new(pair[0].clone().into(), pair[1].clone().into());
        assert_names_twins(&evidence, &committee, &scenario);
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

/// Twins close the epoch on both sides of a partition, each with one honest member.
fn closed_twice() -> Scenario {
    let mut scenario = Scenario::calm(1, 4).with(0, 3_000, &[0, 1, 2], Fault::Partition);
    (scenario.real_keys, scenario.twins, scenario.tuning.block_ms) = (true, MemberSet(0b11), 100);
    scenario.changes.push(Change::to(2..6, 1_000));
    scenario
}

#[test]
fn after_two_closing_proofs_no_honest_member_bans_another() {
    // In about half of all seeds, the next committee is split between the two branches.
    let mut forks_reported = 0;
    for seed in 1..=SEEDS {
        let Outcome { violation, epochs, .. } =
            run(&Scenario { seed, ..closed_twice() }, Options::default());
        let is_blamed = violation.as_ref().is_some_and(|it| it.what.contains("blamed"));
        assert!(!is_blamed, "an honest member is blamed: {violation:?}");
        assert_eq!(violation, None);
        forks_reported += epochs.forks_reported;
    }
    assert!(forks_reported > 0, "nobody reported the fork");
}

#[test]
fn two_closing_proofs_stop_a_verifier_and_name_only_twins() {
    let (scenario, only) = (closed_twice(), vec![Promise::Contract, Promise::Rules]);
    let outcome = run(&scenario, Options { only, trace: false });
    assert_eq!(outcome.violation, None);

    let mut verifier = Committees::from(committee_of(&scenario));
    let closings = outcome.published.values().filter(|it| it.header.closes_epoch());
    let learnt = Vec::from_iter(closings.map(|certified| {
        let checkpoint = outcome.checkpoints[&certified.header.digest()].clone();
        verifier.learn(&ClosingProof { certified: certified.clone(), checkpoint })
    }));
    assert_eq!(learnt, [Ok(true), Err(Error::RivalClosing { epoch: 1 })]);
    assert_names_twins(verifier.rivals().unwrap(), verifier.pinned(), &scenario);
}

/// The evidence against an early certificate from a rival final one of its height. If that needs an
/// opening (A3), the rival becomes the first batch of its chain that is past the early one's view.
fn against_early(
    outcome: &Outcome,
    early: &Arc<EarlyHeader>,
    rival: &Arc<CertifiedHeader>,
) -> Evidence {
    let claim = || Claim { certified: early.clone().into(), entry: None };
    let evidence = Evidence::new(claim(), rival.clone().into());
    if evidence.lacks_opening().is_none() {
        return evidence;
    }
    let parent = |it: &&Arc<CertifiedHeader>| {
        outcome.published.get(&(Height(it.header.height.0 - 1), it.header.parent))
    };
    let chain = std::iter::successors(Some(rival), parent);
    let first = chain.take_while(|it| it.header.view > early.header.view).last().unwrap();
    let opening = Opening {
        header: first.header.clone(),
        path: Default::default(),
        parent: parent(&first).map(|it| it.header.clone()),
        checkpoint: outcome.checkpoints[&first.header.digest()].clone(),
    };
    Evidence { first: claim(), second: first.clone().into(), opening: Some(opening) }
}

/// How many early certificates were broken, and for how many of them that took an opening to show.
fn play_early(seed: u64) -> [usize; 2] {
    let scenario = Scenario::draw_fork(seed);
    let outcome = run(&scenario, Options::default());
    let committee = committee_of(&scenario);
    let mut counts = [0; 2];
    for (&(height, digest), early) in &outcome.published_early {
        let rivals = outcome.published.iter().filter(|(it, _)| it.0 == height && it.1 != digest);
        for (_, rival) in rivals {
            let evidence = against_early(&outcome, early, rival);
            counts = [counts[0] + 1, counts[1] + usize::from(evidence.opening.is_some())];
            assert_names_twins(&evidence, &committee, &scenario);
        }
    }
    counts
}

#[test]
fn every_early_certificate_that_twins_break_yields_evidence_that_names_only_twins() {
    let runs: Vec<_> =
        (0..SEEDS).map(|seed| std::thread::spawn(move || play_early(seed))).collect();
    let counts = Vec::from_iter(runs.into_iter().map(|played| played.join().unwrap()));
    let has_both = counts.iter().any(|[_, opened]| *opened > 0)
        && counts.iter().any(|[broken, opened]| broken > opened);
    assert!(has_both, "{counts:?}");
}
