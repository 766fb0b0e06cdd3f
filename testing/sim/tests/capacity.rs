//! Large blocks (E7): as many bytes as 500,000 ordinary transactions a second, across a continent.

use larkspur_proof::MemberId;
use larkspur_protocol::Load;
use larkspur_sim::{Fault, Flood, Options, Outcome, Scenario, run};

const START_MS: u64 = 1_200;
/// A few large transactions are far cheaper to simulate than many small ones.
const PAYLOAD_BYTES: usize = 16_000;
const PER_MS: usize = 12;

/// The view in which the load begins, and its leader.
fn first_leader() -> (u64, u8) {
    let calm = Scenario::continent(1, 4, 2);
    let view = run(&calm, Options::default()).published.values().last().unwrap().header.view.0;
    (view, calm.leaders([view])[0])
}

fn all_but(member: u8) -> Vec<u8> {
    (0..4).filter(|&it| it != member).collect()
}

/// Four members, of which these get the load from `START_MS` on.
fn loaded(members: &[u8], for_ms: u64) -> Scenario {
    let calm = Scenario::continent(1, 4, 0);
    let members = members.iter().copied().map(MemberId).collect();
    let flood =
        Flood { at_ms: START_MS, for_ms, members, per_ms: PER_MS, payload_bytes: PAYLOAD_BYTES };
    Scenario { floods: vec![flood], bandwidth_mbit: Some(5_000), ..calm }.with(
        0,
        START_MS + for_ms,
        &[0, 1, 2, 3],
        Fault::SlowLog(10),
    )
}

fn play(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None);
    let largest = outcome.published.values().map(|it| it.header.count as usize).max().unwrap();
    assert!(largest * PAYLOAD_BYTES > 2 * Load::BASE_BLOCK.bytes, "blocks did not grow");
    outcome
}

#[test]
fn a_sudden_high_load_keeps_the_latency_promise_while_the_leader_is_frozen() {
    let (view, leader) = first_leader();
    let scenario = loaded(&all_but(leader), 3_000);
    let outcome = play(&scenario.with(START_MS + 1_500, 1_500, &[leader], Fault::Pause));
    assert!(outcome.published.values().any(|it| it.header.view.0 > view && it.header.count > 100));
    let mut waits_ms = Vec::from_iter(
        outcome
            .flood_answers
            .iter()
            .map(|it| it.confirmed_ms.expect("it was refused") - it.sent_ms),
    );
    waits_ms.sort_unstable();
    let (p50, longest) = (waits_ms[waits_ms.len() / 2], waits_ms[waits_ms.len() - 1]);
    println!("{p50}/{longest} ms");
    assert_eq!(waits_ms.len(), 3_000 * PER_MS);
    assert!(p50 < 300 && longest < 1_000 && outcome.deposed.is_empty());
}
