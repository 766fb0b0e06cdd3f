//! Stories of who checks clients' signatures: rules K1 to K3, in light lanes. `bulk_checks.rs` has those of bulk lanes.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_proof::{Height, MemberId, MemberSet};
use larkspur_sim::{
    Attack, Experiment, Fault, Kind, Options, Outcome, Path, Scenario, Traffic, run,
};

/// With 31 members up, a lane falls to its own member and to the 15 after it, and the rest step in by fives.
const SIZE: u8 = 31;
const ASKED: u8 = 15;
const THIRD: u8 = 5;
const BUSY_MS: u64 = 1_500;
/// The blocks below this come before the ledger's first round. Members hear of a round at different
/// times, so some are late for the block that absorbs it, and others rightly step in.
const BEFORE_ROUND: Height = Height(40);

/// Enough load that every lane is used.
fn busy(seed: u64, size: u8) -> Scenario {
    let calm = Scenario::calm(seed, size.into());
    Scenario {
        traffic: Traffic { gap_ms: 2, burst: 1, ..calm.traffic },
        round_ms: BUSY_MS,
        healed_ms: BUSY_MS,
        ..calm
    }
}

/// At its start a member says that it is down, and rows pass over those that are (K1). So the load
/// waits until each has heard that the others are up.
fn busy_once_all_are_up() -> Scenario {
    let mut scenario = busy(0, SIZE);
    scenario.traffic.from_ms = 50;
    scenario
}

/// These members vote and answer pings, so they count as working. But their checks reach nobody.
fn with_silent(silent: impl Iterator<Item = u8>) -> Scenario {
    busy_once_all_are_up().with(
        0,
        BUSY_MS,
        &Vec::from_iter(silent),
        Fault::Mute(Some(Kind::Checked)),
    )
}

/// Plays it, and requires that no client waited for the faults to end.
/// So it does with a load that begins while members still count as down.
fn played(scenario: &Scenario) -> Outcome {
    if scenario.traffic.from_ms > 0 {
        let mut at_once = scenario.clone();
        at_once.traffic.from_ms = 0;
        played(&at_once);
    }
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None);
    let latencies_ms = outcome.answers.iter().filter_map(|it| Some(it.confirmed_ms? - it.sent_ms));
    let longest_ms = latencies_ms.max().unwrap();
    assert!(longest_ms < 300, "a client waited {longest_ms} ms");
    outcome
}

/// A lane's own member, and then the others in the order in which they are called.
fn row(lane: u8) -> impl Iterator<Item = u8> {
    (0..SIZE).map(move |nth| (lane + nth) % SIZE)
}

/// The end of the first group in a lane's row by which f+1 members are heard.
fn last_needed(lane: u8, silent: &[u8]) -> u8 {
    let heard = |last: &u8| {
        row(lane).take(1 + usize::from(*last)).filter(|it| !silent.contains(it)).count()
    };
    (ASKED..).step_by(THIRD.into()).find(|last| heard(last) > 10).unwrap()
}

/// Requires that each lane of each block was checked by its own member, by members up to the group
/// that ends `after` it in its row, and by no other. In any one block, a late member may find the
/// lane decided already, but every place in the row must have checked that lane in some block.
fn assert_checkers(outcome: &Outcome, after: impl Fn(u8) -> u8) {
    let mut places_by_last = BTreeMap::<u8, BTreeSet<u8>>::new();
    for lane in 0..SIZE {
        let mut places_of_lane = BTreeSet::new();
        let blocks =
            outcome.checkers.range((MemberId(lane), Height(0))..(MemberId(lane), BEFORE_ROUND));
        assert!(blocks.clone().count() > 0, "lane {lane} was never checked");
        for (&(_, height), checkers) in blocks {
            let places = (0..).zip(row(lane)).filter(|&(_, it)| checkers.contains(MemberId(it)));
            let (places, last) = (Vec::from_iter(places.map(|it| it.0)), after(lane));
            let is_right =
                places[0] == 0 && (last + 1 - THIRD..=last).contains(places.last().unwrap());
            assert!(is_right, "{places:?} checked lane {lane} at {height}");
            places_of_lane.extend(places.iter().copied());
            places_by_last.entry(last).or_default().extend(places);
        }
        let is_whole = (0..=after(lane)).all(|place| places_of_lane.contains(&place));
        assert!(is_whole, "only {places_of_lane:?} ever checked lane {lane}");
    }
    for (last, places) in places_by_last {
        assert_eq!(places, (0..=last).collect());
    }
}

/// Twelve lanes have all five in their rows, which leaves them just f+1 checkers that are heard.
#[test]
fn the_word_of_f_plus_one_checkers_is_enough() {
    assert_checkers(&played(&with_silent(0..5)), |_| ASKED);
}

#[test]
fn without_spare_checkers_just_f_plus_one_members_check_a_lane() {
    let mut scenario = busy_once_all_are_up();
    scenario.tuning.spare_checkers = Some(0);
    assert_checkers(&played(&scenario), |_| 10);
}

/// Each attacker forges in its own lane, and all of them say at once that every lane is good.
#[test]
fn the_false_claims_of_f_checkers_are_not_enough() {
    for (seed, size) in (0..4).flat_map(|seed| [(seed, 7), (seed, 10)]) {
        let calm = Scenario { healed_ms: 6_000, ..busy(seed, size) };
        let byzantine = MemberSet((1 << calm.max_faulty()) - 1);
        let scenario = Scenario { byzantine, attacks: vec![Attack::FalseChecks], ..calm };
        let outcome = run(&scenario, Options::default());
        assert_eq!(outcome.violation, None, "with seed {seed} and {size} members");
        // Those who were not asked learn that a lane is bad only by stepping in.
        let took = |path| outcome.coverage.count(path) > 0;
        assert!(took(Path::ForgeryFound) && took(Path::FallbackCheck));
    }
}

/// Some lanes lose six of their 16 checkers, and the nearest third makes up for them.
#[test]
fn when_every_third_checker_is_silent_only_the_nearest_third_steps_in() {
    let silent = Vec::from_iter((0..10).map(|nth| 3 * nth));
    let lasts = BTreeSet::from_iter((0..SIZE).map(|lane| last_needed(lane, &silent)));
    assert_eq!(lasts, [ASKED, ASKED + THIRD].into());
    assert_checkers(&played(&with_silent(silent.iter().copied())), |lane| {
        last_needed(lane, &silent)
    });
}

#[test]
fn when_f_checkers_in_a_row_are_silent_each_lane_calls_only_as_many_thirds_as_it_needs() {
    let silent = Vec::from_iter(0..10);
    assert_eq!(
        [0, 4, 10].map(|lane| last_needed(lane, &silent)),
        [ASKED + THIRD, ASKED + THIRD, ASKED]
    );
    assert_checkers(&played(&with_silent(0..10)), |lane| last_needed(lane, &silent));
}

#[test]
fn when_most_checkers_are_silent_some_lanes_call_every_third() {
    let silent = Vec::from_iter(0..17);
    assert_eq!(
        [0, 4, 9].map(|lane| last_needed(lane, &silent)),
        [3, 2, 1].map(|it| ASKED + it * THIRD)
    );
    assert_checkers(&played(&with_silent(0..17)), |lane| last_needed(lane, &silent));
}

#[test]
fn when_no_checker_is_heard_each_member_checks_everything() {
    assert_checkers(&played(&with_silent(0..SIZE)), |_| SIZE - 1);
}

/// Attackers have 8,192 signatures checked every few blocks, for one transaction that is ordered.
#[test]
fn a_lane_has_no_more_than_its_limit_checked_that_is_never_ordered() {
    let scenario = Scenario::continent(0, 13, 6);
    let attacker = scenario.leaders([5]);
    let scenario = scenario.attacked_by(&attacker, &[Attack::AbandonedBundles]);
    let outcome = run(&scenario, Options::default());
    assert_eq!(outcome.violation, None);
    let ordered: u64 = outcome.published.values().map(|it| u64::from(it.header.count)).sum();
    // Each of the six others in the attacker's row may have checked a lane's limit.
    let (limit, wasted) = (480_000 / 9, outcome.work.signatures.saturating_sub(13 * ordered));
    assert!((2 * limit..=6 * limit).contains(&wasted), "{wasted} signatures");
}

/// A member's checks take 18 ms for each block, of which clients notice little.
#[test]
fn checks_are_done_while_a_bundle_waits_for_its_block() {
    let p50_ms = |signature_us: u64| {
        let flags = format!("--members 7 --rate 20 --ms 2000 --signature-us {signature_us}");
        let experiment = Experiment::of(&flags);
        experiment.figures(&run(&experiment.scenario(), Options::default())).clients.p50_ms
    };
    let (free_ms, costly_ms) = (p50_ms(0), p50_ms(50));
    assert!(costly_ms < free_ms + 12, "{costly_ms} ms, and {free_ms} with free checks");
}
