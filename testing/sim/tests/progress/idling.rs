//! How many blocks a committee makes with nothing to order.

use larkspur_sim::Scenario;

use crate::play;

/// The most batches in just under four seconds, with a round and a handover in each, and syncs this slow.
fn most_batches(work_ms: u64) -> usize {
    let mut idle = Scenario { work_ms, healed_ms: 8_000, ..Scenario::calm(0, 4) };
    (idle.traffic.clients, idle.delays_ms) = (0, vec![vec![1]]);
    let published = play(&idle).published;
    let made_ms = Vec::from_iter(published.values().map(|it| it.header.log_time_ms));
    // Clients come at the end, to see that the committee works.
    let idle_ms = made_ms.iter().filter(|&&at_ms| at_ms < made_ms[0] + 6_800);
    let after =
        |&from_ms| idle_ms.clone().filter(|it| (from_ms..from_ms + 3_900).contains(*it)).count();
    made_ms.iter().map(after).max().unwrap()
}

#[test]
fn a_view_opens_with_an_empty_block_only_if_the_handover_is_slow_to_commit() {
    assert_eq!([2, 60].map(most_batches), [2 * 4, 3 * 4]);
}
