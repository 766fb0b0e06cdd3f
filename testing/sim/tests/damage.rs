//! Bit rot, zeroed blocks, truncation and lost files on several members at once (rule R9).

use larkspur_sim::{Campaign, Damage, Fault, LastWrite, Options, Outcome, Promise, Scenario, run};

const EVERYONE: &[u8] = &[0, 1, 2, 3];

fn play(seeds: u64, story: impl Fn(u64) -> Scenario) -> Vec<Outcome> {
    let play = |seed| {
        let outcome = run(&story(seed), Options::default());
        assert_eq!(outcome.violation, None, "with seed {seed}");
        outcome
    };
    (0..seeds).map(play).collect()
}

#[test]
fn the_first_seeds_with_damaged_disks_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = Scenario::DAMAGE_SEEDS.start..Scenario::DAMAGE_SEEDS.start + 300;
    let summary = Campaign { seeds, threads, max_failures: 1, options: Options::default() }.run();
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn the_committee_outlives_each_kind_of_damage_on_every_member_at_once() {
    for &damage in Damage::ALL {
        let outcomes = play(12, |seed| {
            let scenario = Scenario { prunes: seed % 2 == 0, ..Scenario::calm(seed, 4) };
            scenario.with(1_500 + 37 * seed, 50, EVERYONE, Fault::DamagedLog(damage))
        });
        assert!(outcomes.iter().all(|outcome| outcome.damaged_logs >= 3), "{damage:?}");
    }
}

#[test]
fn members_repair_each_other_while_the_ledger_is_out_of_reach() {
    let outcomes = play(20, |seed| {
        let scenario = Scenario::calm(seed, 4).with(0, 3_000, EVERYONE, Fault::LedgerCutOff);
        scenario.with(1_500, 50, EVERYONE, Fault::DamagedLog(Damage::ZeroedBlock))
    });
    assert!(outcomes.iter().map(|outcome| outcome.repaired_batches).sum::<u64>() > 20);
}

/// The committee stands still until all that it has certified is settled. Then no member can show
/// a certificate for what the ledger holds.
#[test]
fn members_that_all_lose_settled_batches_fetch_them_from_the_ledger() {
    play(20, |seed| {
        Scenario::calm(seed, 4).with(1_000, 2_500, EVERYONE, Fault::Mute(None)).with(
            3_400,
            50,
            EVERYONE,
            Fault::DamagedLog(Damage::Truncation),
        )
    });
}

#[test]
fn a_member_that_loses_only_its_safety_state_keeps_its_log_and_signs_again() {
    play(10, |seed| Scenario::calm(seed, 4).with(1_500, 500, &[2], Fault::LostSafetyState));
}

#[test]
fn the_committee_stops_safely_when_a_quorum_loses_its_safety_state() {
    for (seed, size, victims) in
        [(0, 4, &[0, 1, 2][..]), (1, 4, EVERYONE), (2, 7, &[1, 2, 3, 5, 6])]
    {
        let scenario = Scenario::calm(seed, size).with(1_500, 50, victims, Fault::LostSafetyState);
        let outcome = run(&scenario, Options::default());
        assert_eq!(outcome.violation.map(|it| it.promise), Some(Promise::Progress));
        assert_eq!(outcome.followed_survivors, 0);
        let latest_ms = outcome.published.values().map(|it| it.header.log_time_ms);
        assert!(latest_ms.clone().max().unwrap() - latest_ms.min().unwrap() <= 1_500);
    }
}

#[test]
#[should_panic(expected = "nothing settles again")]
fn known_issue_batches_that_every_holder_loses_before_they_are_posted_stop_settlement() {
    let broken = |fault| {
        let scenario = Scenario::calm(0, 4).with(1_000, 2_000, EVERYONE, Fault::LedgerCutOff);
        let options = Options { only: vec![Promise::Progress], trace: false };
        run(&scenario.with(2_000, 50, EVERYONE, fault), options).violation.map(|it| it.promise)
    };
    assert_eq!([Fault::LostLog, Fault::LostLogBeforeUpgrade].map(broken), [None; 2]);
    let broken = broken(Fault::LostLogAndBodies);
    assert_ne!(broken, Some(Promise::Progress), "nothing settles again");
    assert_eq!(broken, None);
}

/// Member 3 is away until its peers have pruned what it lacks, and the ledger gives it none of that.
/// With an empty disk it would start midway.
#[test]
#[should_panic(expected = "it waits for a batch that nobody has")]
fn known_issue_a_member_that_needs_a_batch_which_nobody_has_never_catches_up() {
    let signs_again = |fault| {
        let mut scenario = Scenario { prunes: true, ..Scenario::calm(0, 4) }
            .with(1_000, 20_000, &[3], fault)
            .with(1_000, 90_000, &[3], Fault::LedgerCutOff)
            .with(70_000, 10, &[0], Fault::Death);
        scenario.parameters.max_lifetime_ms = 2_000;
        let outcome = run(&scenario, Options { only: vec![Promise::Settled], trace: false });
        let began_ms = outcome.published.values().next().unwrap().header.log_time_ms;
        let mut times_ms = outcome.published.values().map(|it| it.header.log_time_ms - began_ms);
        // Once member 0 is dead, every certificate needs member 3. When the ledger is back, that may vote
        // for a block of 5 s earlier (V7).
        times_ms.any(|at_ms| (72_000..84_000).contains(&at_ms))
    };
    assert!(signs_again(Fault::Wipe));
    assert!(signs_again(Fault::Crash(LastWrite::Kept)), "it waits for a batch that nobody has");
}
