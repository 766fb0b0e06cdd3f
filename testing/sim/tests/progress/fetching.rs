//! Fetching blocks and bundles (L7), and batches (R10).

use larkspur_sim::{Attack::*, Fault, Flood, LastWrite, Scenario};

use crate::{attacked, busy, play};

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

/// Nobody attacks. All runs of batches share the member's link, so each of them is slow.
#[test]
fn a_member_that_restarts_under_a_load_that_fills_a_third_of_its_link_catches_up() {
    let mut calm = Scenario { bandwidth_mbit: Some(300), ..Scenario::continent(0, 7, 30) };
    calm.traffic.gap_ms = 50;
    let restarted = calm.leaders([4]);
    let members = calm.honest().iter().filter(|it| it.0 != restarted[0]).collect();
    let flood = Flood { at_ms: 1_000, for_ms: 29_000, members, per_ms: 1, payload_bytes: 11_000 };
    // Here the ledger's batches take no bandwidth, so it must have none to give.
    let scenario = Scenario { floods: vec![flood], ..calm }
        .with(0, 30_000, &[], Fault::LedgerStall)
        .with(3_000, 8_000, &restarted, Fault::Crash(LastWrite::Kept));
    play(&scenario);
}

/// The attacker is asked for the run that is needed first, and honest peers bring the rest.
#[test]
fn a_silent_source_is_not_given_the_time_that_honest_ones_earn() {
    for seed in 0..2 {
        let calm = attacked(seed, 4, 20, &[SilentSource, InstantHandover]);
        let restarted = calm.leaders([0]);
        let members = calm.honest().iter().filter(|it| it.0 != restarted[0]).collect();
        let flood =
            Flood { at_ms: 2_000, for_ms: 13_000, members, per_ms: 1, payload_bytes: 40_000 };
        let scenario = Scenario { floods: vec![flood], ..calm }
            .with(0, 40_000, &[], Fault::LedgerStall)
            .with(3_000, 12_000, &restarted, Fault::Crash(LastWrite::Kept));
        play(&scenario);
    }
}
