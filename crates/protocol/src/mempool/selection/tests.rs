use larkspur_proof::MemberSet;

use super::*;
use crate::mempool::{availability::Word, scene::*};

/// The lanes of each block's bundles, until none is left. `backlog` gives a lane's number of
/// bundles, and of transactions in each.
fn blocks(backlog: impl Fn(MemberId) -> (u64, usize)) -> Vec<Vec<MemberId>> {
    let (mut scene, mut cursors) = (Scene::new(), START);
    for lane in (0..SIZE as u8).map(MemberId) {
        let (bundles, count) = backlog(lane);
        for sequence in 0..bundles {
            let name = scene.arrive(lane, (1, sequence), count);
            scene.say(21, Word::Acknowledgement, name);
        }
    }
    let block = |_| {
        let bundles = scene.proposed_after(&cursors, 0);
        let take = |name: BundleRef| {
            assert!(cursors[name.lane.index()].admits(name.cursor));
            cursors[name.lane.index()] = name.cursor.next();
            name.lane
        };
        Vec::from_iter(bundles.into_iter().map(take))
    };
    (0..).map(block).take_while(|lanes| !lanes.is_empty()).collect()
}

#[test]
fn in_a_burst_no_lane_has_a_second_turn_before_all_have_had_one() {
    let blocks = blocks(|_| (8, Load::BUNDLE_LIMIT.transactions));
    for turns in blocks.concat().chunks(SIZE) {
        assert_eq!(MemberSet::from_iter(turns.iter().copied()).len(), SIZE);
    }
}

#[test]
fn lanes_that_flood_do_not_starve_those_with_small_bundles() {
    let floods = |lane: MemberId| lane.0 < 10;
    let full = Load::BUNDLE_LIMIT.transactions;
    let blocks = blocks(|lane| if floods(lane) { (20, full) } else { (20, 10) });
    assert!(blocks[1..].concat().into_iter().all(floods));
}

#[test]
fn a_leader_proposes_only_so_much_that_is_not_available() {
    let mut scene = Scene::new();
    let names = [0, 1, 2].map(|sequence| scene.arrive(LANE, (1, sequence), 10));
    scene.acknowledge(u64::MAX);
    assert_eq!(scene.proposed(0), []);
    assert_eq!(scene.proposed(names[0].load.bytes), names[..1]);
    scene.say(21, Word::Acknowledgement, names[0]);
    assert_eq!(scene.proposed(names[0].load.bytes), names[..2]);
}

#[test]
fn a_bundle_takes_less_of_a_leaders_optimism_the_more_honest_members_must_hold_it() {
    for (acknowledged, parts) in [(1, 1), (11, 1), (12, 2), (16, 6), (20, 10)] {
        let mut scene = Scene::new();
        let name = scene.arrive(LANE, (1, 0), 60);
        scene.acknowledge(u64::MAX);
        scene.say(acknowledged, Word::Acknowledgement, name);
        let needed_bytes = name.load.bytes / parts;
        assert_eq!(
            (scene.proposed(needed_bytes - 1), scene.proposed(needed_bytes)),
            (vec![], vec![name])
        );
    }
}

/// Three lanes have four bundles of over half a turn each. Members 21 and on have acknowledged only those
/// of the last lane, and those of the first have not reached the leader.
#[test]
fn each_lane_has_its_own_budget_for_scarce_bundles_and_the_others_need_none() {
    let (mut scene, mut bytes) = (Scene::new(), 0);
    for (lane, sequence) in (0..3).flat_map(|lane| (0..4).map(move |nth| (lane, nth))) {
        let arrived_at = if lane == 0 { &mut Scene::new() } else { &mut scene };
        let name = arrived_at.arrive(MemberId(lane), (1, sequence), 1_024);
        scene.say(if lane == 2 { 22 } else { 21 }, Word::Acknowledgement, name);
        bytes = name.load.bytes;
    }
    scene.punctual = MemberSet((1 << 22) - 1);
    scene.full_block = Load::BLOCK_LIMIT;
    for (budget_bytes, expected) in [(0, [2, 2, 4]), (3 * bytes, [2, 3, 4])] {
        scene.budget_bytes = budget_bytes;
        let proposed = scene.proposed(0);
        let counts = [0, 1, 2].map(|lane| proposed.iter().filter(|it| it.lane.0 == lane).count());
        assert_eq!(counts, expected);
    }
}

/// Each bundle is a turn. Eleven members acknowledge them long before the rest of a quorum does.
#[test]
fn a_stockpiled_bundle_is_proposed_once_it_may_be_due_or_every_punctual_member_has_it() {
    let mut scene = Scene::new();
    (scene.punctual, scene.budget_bytes) = (MemberSet((1 << 22) - 1), usize::MAX);
    let names = [0, 1, 2].map(|sequence| scene.arrive(LANE, (1, sequence), 1_024));
    for name in names {
        scene.say(11, Word::Acknowledgement, name);
        scene.say_at(SPAN_MS + 1, 21, Word::Acknowledgement, name);
        scene.say(10, Word::Report, name);
    }
    assert_eq!(scene.proposed(0), []);
    names.iter().for_each(|&name| scene.say(11, Word::Report, name));
    assert_eq!(scene.proposed(0), names[..1]);
    scene.say(22, Word::Acknowledgement, names[0]);
    assert_eq!(scene.proposed(0), names[..1], "a turn is uncommitted before the second");
    scene.say(22, Word::Acknowledgement, names[1]);
    assert_eq!(scene.proposed(0), names[..2]);
}

/// Only this leader has seen a quorum for the later incarnations, so they never get f+1 reports.
#[test]
fn later_incarnations_that_are_held_back_hide_no_bundle_that_is_due() {
    let mut scene = Scene::new();
    scene.punctual = MemberSet((1 << 22) - 1);
    let hidden = [2, 3].map(|incarnation| scene.arrive(LANE, (incarnation, 0), 0));
    for name in hidden {
        scene.say(11, Word::Acknowledgement, name);
        scene.say_at(SPAN_MS + 1, 21, Word::Acknowledgement, name);
    }
    let due = [0, 1].map(|sequence| scene.arrive(LANE, (1, sequence), 0));
    due.iter().for_each(|&name| scene.say(22, Word::Acknowledgement, name));
    assert_eq!(scene.proposed(0), due);
    scene.say(11, Word::Report, hidden[0]);
    assert_eq!(scene.proposed(0), hidden[..1]);
}
