//! A first few seeds. The `campaign` command plays thousands, and insists on the rare paths.

use larkspur_sim::{Attack, Campaign, Options, Path, Scenario, run};

#[test]
fn the_first_seeds_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let campaign =
        Campaign { seeds: 0..300, threads, max_failures: 1, options: Options::default() };
    let summary = campaign.run();
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn the_first_seeds_with_every_attack_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = Scenario::ALL_ATTACKS_SEEDS.start..Scenario::ALL_ATTACKS_SEEDS.start + 50;
    let summary = Campaign { seeds, threads, max_failures: 1, options: Options::default() }.run();
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn the_first_seeds_with_limited_bandwidth_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = Scenario::BANDWIDTH_SEEDS.start..Scenario::BANDWIDTH_SEEDS.start + 150;
    let summary = Campaign { seeds, threads, max_failures: 1, options: Options::default() }.run();
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn the_first_seeds_with_the_newest_attacks_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = Scenario::NEWEST_ATTACKS_SEEDS.start..Scenario::NEWEST_ATTACKS_SEEDS.start + 30;
    let summary = Campaign { seeds, threads, max_failures: 1, options: Options::default() }.run();
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn the_seeds_of_our_campaigns_draw_every_attack_that_is_withstood() {
    let seeds = (Scenario::NEWEST_ATTACKS_SEEDS.start..).take(1_000);
    let drawn = Vec::from_iter(seeds.flat_map(|seed| Scenario::draw(seed).attacks));
    assert_eq!(Attack::withstood().find(|it| !drawn.contains(it)), None);
}

/// The first uses a field to tell its accomplices whom to address, and the others fill that field too.
#[test]
fn attacks_on_acknowledgements_can_be_mixed() {
    for first in [Attack::LostAcknowledgements, Attack::UnseenDueBundles] {
        for other in [Attack::FalseAcknowledgements, Attack::FalseComplaints] {
            let scenario = Scenario::calm(0, 7).attacked_by(&[1, 4], &[first, other]);
            assert_eq!(run(&scenario, Options::default()).violation, None, "{first}, {other}");
        }
    }
}

#[test]
fn a_seed_always_plays_the_same_way_and_no_two_play_alike() {
    let play = |seed| run(&Scenario::draw(seed), Options::default());
    let outcomes: Vec<_> = (0..20).map(play).collect();
    for (seed, outcome) in (0..).zip(&outcomes) {
        assert!(play(seed) == *outcome, "seed {seed} played differently");
        assert_eq!(outcomes.iter().filter(|o| o.fingerprint == outcome.fingerprint).count(), 1);
    }
}

/// A campaign's check that every path is taken relies on these for the rarest.
#[test]
fn every_staged_seed_reopens_a_lane() {
    for seed in Scenario::STAGED_SEEDS {
        let outcome = run(&Scenario::draw(seed), Options::default());
        let reopened = outcome.coverage.count(Path::LaneReopened);
        assert_eq!((outcome.violation, reopened), (None, 1), "with seed {seed}");
    }
}

#[test]
fn staged_seeds_count_for_no_other_path() {
    let options = Options::default();
    let summary = Campaign { seeds: 0..0, threads: 2, max_failures: 1, options }.run();
    let others = Path::ALL.iter().copied().filter(|&path| path != Path::LaneReopened);
    assert_eq!(summary.coverage.missed(), Vec::from_iter(others));
}
