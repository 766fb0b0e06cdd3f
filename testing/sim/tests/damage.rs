//! Bit rot, zeroed blocks, truncation and lost files on several members at once (rule R9).

use larkspur_sim::{Campaign, Damage, Fault, Options, Outcome, Promise, Scenario, run};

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
