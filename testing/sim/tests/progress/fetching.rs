//! Fetching blocks and bundles (L7), and batches (R10).

use larkspur_sim::{Attack::*, Scenario};

use crate::{busy, play};

/// The victim lacks 40 blocks, and can ask for their bundles only once it has them all.
#[test]
fn a_long_chain_is_fetched_within_the_bound_at_any_delay_of_one_continent() {
    for (size, attack) in [(4, BuriedVotes), (4, DeepBuriedVotes), (7, DeepBuriedVotes)] {
        for delay_ms in [25, 35] {
            play(&Scenario { delays_ms: vec![vec![delay_ms]], ..busy(size, 16, &[attack]) });
        }
    }
}

/// The victim lacks 64 MiB of them, on links with no limit.
#[test]
fn committed_bundles_are_fetched_as_fast_as_the_links_allow() {
    play(&busy(4, 14, &[DeepBacklog]));
}
