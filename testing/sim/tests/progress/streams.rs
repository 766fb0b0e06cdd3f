//! The order of the transactions that one client sends to one member (L2).

use larkspur_sim::{Attack::ReverseStreams, Path, Promise, Scenario};

use crate::{assert_keeps, attacked, play};

/// A member restarts with its clock set back. One block names its new bundles and then an old one.
#[test]
fn a_lane_that_reopens_keeps_its_streams_in_order() {
    let drawn = Scenario::draw(3_000_000_062);
    let shifted = Scenario { seed: drawn.seed ^ (5 << 40), ..drawn };
    for scenario in [Scenario::draw(2_608_001_811), Scenario::draw(3_619_007_823), shifted] {
        play(&scenario);
    }
    // Those first showed it, but no longer reopen a lane. These have the same faults, and do.
    for (seed, shift) in [(3_000_000_062, 55), (2_608_001_811, 21), (2_608_001_811, 60)] {
        let drawn = Scenario::draw(seed);
        let outcome = play(&Scenario { seed: drawn.seed ^ (shift << 40), ..drawn });
        assert!(outcome.coverage.count(Path::LaneReopened) > 0, "{seed} shifted by {shift}");
    }
}

/// The first copy of a transaction gets the position, whichever lane it is in (S4). The attacker does
/// not even lead.
#[test]
#[should_panic(expected = "a stream was reordered")]
fn known_issue_a_member_that_copies_transactions_into_its_lane_reorders_their_stream() {
    let mut scenario = attacked(0, 4, 8, &[ReverseStreams]);
    scenario.traffic.burst = 3;
    assert_keeps(Promise::StreamOrder, &scenario, "a stream was reordered");
}
