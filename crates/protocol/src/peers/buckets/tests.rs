use larkspur_proof::fixtures::Fixture;

use super::*;
use crate::Now;

const PEER: MemberId = MemberId(1);
const NOBODY: MemberSet = MemberSet(0);
const MIB: usize = 1 << 20;
const FULL_BYTES: usize = Load::BASE_BLOCK.bytes;

/// The buckets of a committee, and how much a lane holds: 9 MiB with 31 members.
fn buckets(members: u8) -> (Buckets, usize) {
    let committee = Fixture::new(members.into()).committee;
    (Buckets::new(&committee, 0), Load::lane_limit(&committee).bytes)
}

fn step(buckets: &mut Buckets, steady_ms: u64, behind_blocks: u64) -> MemberSet {
    buckets.step(&at(steady_ms), behind_blocks, NOBODY);
    buckets.throttled()
}

fn at(steady_ms: u64) -> Clock {
    Clock::new(Now { steady_ms, unix_ms: 0 })
}

fn full_block(lane: MemberId) -> [BundleRef; 8] {
    [BundleRef { lane, load: Load::BUNDLE_LIMIT, ..BundleRef::default() }; 8]
}

#[test]
fn a_flooder_is_read_at_3_mib_a_second_and_is_silent_throughout() {
    let ((mut buckets, _), mut read_mib) = (buckets(31), 0);
    for now_ms in (0..100_000).step_by(10) {
        if !step(&mut buckets, now_ms, 0).contains(PEER) {
            buckets.take(PEER, MIB);
            read_mib += 1;
        }
        assert!(now_ms < 1_000 || buckets.lately_throttled().contains(PEER), "{now_ms}");
    }
    assert!((290..=310).contains(&read_mib), "{read_mib}");
}

#[test]
fn a_flooder_that_keeps_making_new_links_is_read_at_3_mib_a_second() {
    let ((mut buckets, _), mut read_mib) = (buckets(31), 0);
    for now_ms in (0..100_000).step_by(10) {
        if !step(&mut buckets, now_ms, 0).contains(PEER) {
            // A link and what comes over it make up one MiB.
            buckets.on_link_up(PEER, now_ms);
            buckets.take(PEER, MIB - LINK_TOKENS);
            read_mib += 1;
        }
    }
    assert!((290..=310).contains(&read_mib), "{read_mib}");
}

#[test]
fn a_flooder_that_makes_new_links_even_while_throttled_is_read_no_faster() {
    let ((mut buckets, _), mut read_mib) = (buckets(31), 0);
    for now_ms in (0..100_000).step_by(10) {
        buckets.on_link_up(PEER, now_ms);
        if !step(&mut buckets, now_ms, 0).contains(PEER) {
            buckets.take(PEER, MIB);
            read_mib += 1;
        }
    }
    assert!((1..=310).contains(&read_mib), "{read_mib}");
}

#[test]
fn a_lane_that_fills_every_block_is_read_though_this_member_lags_or_its_link_does() {
    let (mut buckets, lane_bytes) = buckets(31);
    for behind_blocks in 1..=500 {
        buckets.take(PEER, FULL_BYTES);
        assert_eq!(step(&mut buckets, 0, behind_blocks), NOBODY);
    }
    // Then the log runs 50 blocks ahead of the link, and the backlog comes all at once.
    (0..550).for_each(|_| buckets.on_sequenced(&full_block(PEER)));
    buckets.take(PEER, 50 * FULL_BYTES + lane_bytes);
    assert_eq!(step(&mut buckets, 0, 0), NOBODY);
}

/// A block of 2 MiB every 8 ms is a million transactions a second.
#[test]
fn a_peer_with_a_full_lane_that_fetches_a_third_of_the_log_is_always_read_and_served() {
    for members in [4, 31, 100] {
        let (mut buckets, lane_bytes) = buckets(members);
        buckets.take(PEER, lane_bytes);
        for now_ms in (0..60_000).step_by(8) {
            assert!(buckets.servable().contains(PEER), "{members} at {now_ms}");
            buckets.on_served(PEER, FULL_BYTES / 3);
            buckets.take(PEER, FULL_BYTES + BLOCK_TOKENS);
            assert_eq!(step(&mut buckets, now_ms, 0), NOBODY);
            buckets.on_sequenced(&full_block(PEER));
        }
    }
}

#[test]
fn a_full_lane_may_come_again_on_a_new_link_every_ten_seconds() {
    for members in [4, 31, 100] {
        let (mut buckets, lane_bytes) = buckets(members);
        buckets.on_link_up(PEER, 0);
        buckets.take(PEER, lane_bytes);
        for now_ms in (0..600_000).step_by(RELINK_MS) {
            step(&mut buckets, now_ms, 0);
            buckets.on_link_up(PEER, now_ms);
            buckets.take(PEER, lane_bytes);
            assert_eq!(step(&mut buckets, now_ms, 0), NOBODY);
        }
    }
}

#[test]
fn an_hour_of_quiet_buys_no_greater_flood() {
    let (mut buckets, _) = buckets(31);
    step(&mut buckets, 3_600_000, 0);
    buckets.take(PEER, 18 * MIB);
    assert!(step(&mut buckets, 3_600_000, 0).contains(PEER));
}

#[test]
fn a_peer_that_asks_for_too_much_is_refused_but_may_still_fill_its_lane() {
    let ((mut buckets, lane_bytes), mut served_mib) = (buckets(31), 0);
    while buckets.servable().contains(PEER) {
        buckets.on_served(PEER, MIB);
        served_mib += 1;
    }
    assert_eq!(served_mib, 13);
    buckets.take(PEER, lane_bytes);
    assert_eq!(step(&mut buckets, 0, 0), NOBODY);
}

#[test]
fn ten_peers_that_ask_for_the_most_leave_an_eleventh_its_share() {
    let served_mib = |askers: u8| {
        let ((mut buckets, _), mut served_mib) = (buckets(31), 0);
        for now_ms in (0..100_000).step_by(10) {
            step(&mut buckets, now_ms, 0);
            for peer in buckets.servable().iter().filter(|it| (1..=askers).contains(&it.0)) {
                buckets.on_served(peer, if peer == PEER { MIB } else { 32 * MIB });
                served_mib += usize::from(peer == PEER);
            }
        }
        served_mib
    };
    let (alone, among_eleven) = (served_mib(1), served_mib(11));
    assert!((6_300..6_500).contains(&alone), "{alone}");
    assert!((10.0..13.0).contains(&(6_400.0 / among_eleven as f64)), "{among_eleven}");
}

#[test]
fn a_quorum_is_always_read_and_leaves_out_the_worst() {
    let (mut buckets, _) = buckets(31);
    (1..=3).for_each(|peer| buckets.take(MemberId(peer), usize::from(peer) * 100 * MIB));
    let mut throttled_without = |count: u8| {
        buckets.step(&at(0), 0, (20..20 + count).map(MemberId).collect());
        buckets.throttled()
    };
    assert_eq!(throttled_without(7), MemberSet(0b1110));
    assert_eq!(throttled_without(9), MemberSet(0b1000));
    assert_eq!(throttled_without(10), NOBODY);
    // What they sent while they were needed is not held against them.
    assert_eq!(throttled_without(0), NOBODY);
}

#[test]
fn throttling_ends_by_itself() {
    let (mut buckets, _) = buckets(31);
    (0..10).for_each(|peer| buckets.take(MemberId(peer), 19 * MIB));
    assert_eq!(step(&mut buckets, 0, 0).len(), 10);
    assert_eq!(step(&mut buckets, THROTTLE_MS, 0), NOBODY);
    step(&mut buckets, 2 * THROTTLE_MS, 0);
    assert_eq!(buckets.lately_throttled(), NOBODY);
}
