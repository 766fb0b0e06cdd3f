//! Stories of who checks clients' signatures: rules K1 to K3.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_proof::{Height, MemberId, MemberSet};
use larkspur_sim::{Attack, Fault, Kind, Options, Outcome, Path, Scenario, Traffic, run};

/// With 31 members and two spare checkers, a lane falls to its own member and to 12 others in a row,
/// and the rest step in by sevens.
const SIZE: u8 = 31;
const ASKED: u8 = 12;
const THIRD: u8 = 7;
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
    (scenario.traffic.from_ms, scenario.tuning.spare_checkers) = (50, Some(2));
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

/// A lane's own member, and then the others in the order in which they are called at a height.
fn row(lane: u8, height: Height) -> impl Iterator<Item = u8> {
    let other = move |nth: u64| (lane + 1 + ((10 * height.0 + nth) % 30) as u8) % SIZE;
    [lane].into_iter().chain((0..30).map(other))
}

/// Requires that each lane of each block was checked by its own member, by members up to the group
/// that ends `after` it in its row, and by no other. In any one block, a late member may find the
/// lane decided already, but every place in the row must have checked that lane in some block.
fn assert_checkers(outcome: &Outcome, after: impl Fn(u8, Height) -> u8) {
    let mut places_by_last = BTreeMap::<u8, BTreeSet<u8>>::new();
    for lane in 0..SIZE {
        let mut places_of_lane = BTreeSet::new();
        let blocks =
            outcome.checkers.range((MemberId(lane), Height(0))..(MemberId(lane), BEFORE_ROUND));
        assert!(blocks.clone().count() > 0, "lane {lane} was never checked");
        for (&(_, height), checkers) in blocks.clone() {
            let places =
                (0..).zip(row(lane, height)).filter(|&(_, it)| checkers.contains(MemberId(it)));
            let (places, last) = (Vec::from_iter(places.map(|it| it.0)), after(lane, height));
            let is_right =
                places[0] == 0 && (last + 1 - THIRD..=last).contains(places.last().unwrap());
            assert!(is_right, "{places:?} checked lane {lane} at {height}");
            places_of_lane.extend(places.iter().copied());
            places_by_last.entry(last).or_default().extend(places);
        }
        let least = blocks.map(|(&(_, height), _)| after(lane, height)).min().unwrap();
        let is_whole = (0..=least).all(|place| places_of_lane.contains(&place));
        assert!(is_whole, "only {places_of_lane:?} ever checked lane {lane}");
    }
    for (last, places) in places_by_last {
        assert_eq!(places, (0..=last).collect());
    }
}

#[test]
fn the_word_of_f_plus_one_checkers_is_enough() {
    let mut scenario = busy_once_all_are_up();
    scenario.tuning.spare_checkers = Some(0);
    assert_checkers(&played(&scenario), |_, _| 10);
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

/// Every lane loses at least four of its 13 checkers, and the nearest third makes up for them.
#[test]
fn when_every_third_checker_is_silent_only_the_nearest_third_steps_in() {
    let outcome = played(&with_silent((0..10).map(|nth| 3 * nth)));
    assert_checkers(&outcome, |_, _| ASKED + THIRD);
}

#[test]
fn when_f_checkers_in_a_row_are_silent_each_lane_calls_only_as_many_thirds_as_it_needs() {
    let heard = |lane, height, after: u8| {
        row(lane, height).take(1 + usize::from(after)).filter(|&it| it >= 10).count()
    };
    let enough = |lane, height| {
        (ASKED..).step_by(THIRD.into()).find(|&it| heard(lane, height, it) > 10).unwrap()
    };
    assert_eq!(
        [0, 5, 10].map(|lane| enough(lane, Height(0))),
        [ASKED + 2 * THIRD, ASKED + THIRD, ASKED]
    );
    assert_checkers(&played(&with_silent(0..10)), enough);
}

#[test]
fn when_no_checker_is_heard_each_member_checks_everything() {
    assert_checkers(&played(&with_silent(0..SIZE)), |_, _| SIZE - 1);
}
