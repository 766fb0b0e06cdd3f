//! Open bugs in the measures of the log's rate (R21) and of lag. `docs/known-issues.md` describes each.

use crate::{fixtures::Member, lag::distance_batches, sync::LogRate};

const HIGH_MBIT: u64 = 500;
const PAYMENT_BYTES: usize = 382;

/// A member takes 40 s of 6,000 payments a second, which is 18 Mbit/s, and asks for bare parts while the
/// rate seems high. Returns the log time of its last bare batch, counted from the end of a burst of 1.5 s.
fn last_bare_ms(large_per_batch: u32) -> Option<u64> {
    let (mut rate, payments) = (LogRate::new(HIGH_MBIT), 150);
    let light_bytes = payments as usize * PAYMENT_BYTES;
    for ms in (0..1_500).step_by(25) {
        let bytes = light_bytes + large_per_batch as usize * (64 << 10);
        rate.on_appended(ms, payments + large_per_batch, Some(bytes));
    }
    let mut last = None;
    for ms in (0..40_000).step_by(25) {
        let is_bare = rate.is_high();
        rate.on_appended(1_500 + ms, payments, (!is_bare).then_some(light_bytes));
        last = is_bare.then_some(ms).or(last);
    }
    last
}

#[test]
#[should_panic(expected = "it still takes only ids")]
fn known_issue_after_a_burst_a_member_takes_only_ids_under_a_light_load() {
    assert_eq!(last_bare_ms(0), None);
    let last_ms = last_bare_ms(45).expect("the burst is a high load");
    assert!(last_ms < 12_000, "it still takes only ids {last_ms} ms after the burst");
}

/// The load is 40,000 payments a second, which is 122 Mbit/s, in a block every 25 ms. Voters let log time
/// fall 5 s behind their clocks.
#[test]
#[should_panic(expected = "the leader has faked a high load")]
fn known_issue_a_leader_that_slows_log_time_fakes_a_high_load() {
    let is_high_after_4_s = |step_ms: u64| {
        let mut rate = LogRate::new(HIGH_MBIT);
        for block in 0..160 {
            rate.on_appended(block * step_ms, 1_000, Some(1_000 * PAYMENT_BYTES));
        }
        rate.is_high()
    };
    assert!(!is_high_after_4_s(25));
    assert!(!is_high_after_4_s(1), "the leader has faked a high load");
}

/// A member whose round trips take 2 s may be a further second of the log behind.
#[test]
#[should_panic(expected = "it may fall further behind")]
fn known_issue_the_allowance_for_distance_ignores_the_time_between_batches() {
    let allowance_ms = |block_ms| {
        let mut cx = Member::leader_of(1).cx;
        cx.tuning.block_ms = block_ms;
        for peer in cx.committee.ids().filter(|&it| it != cx.me) {
            cx.peers.link_up(peer, 0);
            cx.peers.on_round_trip(peer, 2_000);
        }
        cx.peers.measure_quorum(cx.committee.quorum());
        distance_batches(&cx) * block_ms
    };
    assert!((900..=1_100).contains(&allowance_ms(32)));
    let allowed_ms = allowance_ms(64);
    assert!(allowed_ms <= 1_100, "it may fall further behind: {allowed_ms} ms");
}
