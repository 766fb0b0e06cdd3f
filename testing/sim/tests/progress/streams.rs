//! The order of the transactions that one client sends to one member (L2).

use larkspur_sim::Scenario;

use crate::play;

/// A member restarts with its clock set back. One block names its new bundles and then an old one.
#[test]
fn a_lane_that_reopens_keeps_its_streams_in_order() {
    let drawn = Scenario::draw(3_000_000_062);
    let shifted = Scenario { seed: drawn.seed ^ (5 << 40), ..drawn };
    for scenario in [Scenario::draw(2_608_001_811), Scenario::draw(3_619_007_823), shifted] {
        play(&scenario);
    }
}
