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

/// Whether any view opens with an empty block. Rounds are rare, as one could give that block a reason.
fn has_empty_opening(work_ms: u64) -> bool {
    let mut idle = Scenario { work_ms, round_ms: 5_000, healed_ms: 8_000, ..Scenario::calm(0, 4) };
    (idle.traffic.clients, idle.delays_ms) = (0, vec![vec![1]]);
    let published = play(&idle).published;
    let headers = Vec::from_iter(published.values().map(|it| &it.header));
    let mut pairs =
        headers.windows(2).filter(|it| it[1].log_time_ms < headers[0].log_time_ms + 6_800);
    // An idle leader's first block is otherwise its last, a term later.
    pairs.any(|it| {
        it[1].view > it[0].view
            && it[1].round() == it[0].round()
            && it[1].log_time_ms < it[0].log_time_ms + idle.tuning.term_ms / 2
    })
}

#[test]
fn a_view_opens_with_an_empty_block_only_if_the_handover_is_slow_to_commit() {
    assert_eq!([2, 60].map(most_batches), [2 * 4, 3 * 4]);
    assert_eq!([2, 60].map(has_empty_opening), [false, true]);
}
