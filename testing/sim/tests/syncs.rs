//! Messages wait for their syncs (rule D1), but order votes and timeouts not for bulk writes to the log (D2).

use larkspur_sim::{Fault, LastWrite, Options, Promise, Scenario, run};

const EVERYONE: &[u8] = &[0, 1, 2, 3];
const LOG_SYNC_MS: u64 = 40;

fn slow_logs(seed: u64) -> Scenario {
    let mut scenario = Scenario::calm(seed, 4);
    scenario.traffic.gap_ms = 10;
    scenario.with(0, 4_000, EVERYONE, Fault::SlowLog(LOG_SYNC_MS))
}

fn mean_latency_ms(scenario: impl Fn(u64) -> Scenario) -> u64 {
    let answers = (0..5).flat_map(|seed| {
        let outcome = run(&scenario(seed), Options::default());
        assert_eq!(outcome.violation, None, "with seed {seed}");
        outcome.answers
    });
    let steady = answers.filter(|answer| (500..3_000).contains(&answer.sent_ms));
    let latencies = Vec::from_iter(steady.map(|it| it.confirmed_ms.unwrap() - it.sent_ms));
    latencies.iter().sum::<u64>() / latencies.len() as u64
}

/// A busy log makes a message wait for one and a half syncs on average. A vote and a share must
/// wait, which is three syncs. If the order vote waited too, it would be more than four.
#[test]
fn a_slow_log_delays_two_of_the_three_voting_rounds() {
    let prompt_ms = mean_latency_ms(|seed| Scenario { faults: Vec::new(), ..slow_logs(seed) });
    let delay_ms = mean_latency_ms(slow_logs) - prompt_ms;
    assert!(delay_ms < 7 * LOG_SYNC_MS / 2, "{delay_ms} ms");
}

/// The log's sync carries an older safety state than those of the order votes that overtook it.
#[test]
fn a_power_loss_forgets_no_order_vote_that_overtook_a_write_to_the_log() {
    for seed in 0..60 {
        let last_write = [LastWrite::Lost, LastWrite::Torn, LastWrite::Kept][seed as usize % 3];
        let scenario =
            slow_logs(seed).with(1_000 + 7 * seed, 20, EVERYONE, Fault::Crash(last_write));
        assert_eq!(run(&scenario, Options::default()).violation, None, "with seed {seed}");
    }
}

/// Every disk hangs just before a handover, and then the power fails. Nobody remembers that the next
/// view had begun, so nobody abstains in it (R12), and its leader proposes other blocks. A vote that
/// had left before its sync would now be contradicted (D1).
#[test]
fn a_power_loss_while_disks_hang_at_a_handover_makes_nobody_vote_twice() {
    // Harm is looked for first, as a run ends at the first rule that it sees broken.
    for only in [vec![Promise::Blameless], Vec::new()] {
        for seed in 0..20 {
            let mut scenario = Scenario::calm(seed, 4);
            scenario.traffic.gap_ms = 10;
            let hang_ms = scenario.tuning.term_ms - 100 + 10 * seed;
            let scenario = scenario.with(hang_ms, 150, EVERYONE, Fault::SlowDisk(60_000)).with(
                hang_ms + 150,
                20,
                EVERYONE,
                Fault::Crash(LastWrite::Lost),
            );
            let outcome = run(&scenario, Options { only: only.clone(), trace: false });
            assert_eq!(outcome.violation, None, "with seed {seed}, checking {only:?}");
        }
    }
}

/// Sharing work between blocks (Q1 to Q4). Without it, a block takes over three syncs.
#[test]
fn a_streaming_block_takes_about_two_syncs() {
    let mut scenario = Scenario::continent(0, 7, 4);
    (scenario.traffic.clients, scenario.traffic.gap_ms) = (2, 1);
    let outcome = run(&scenario, Options::default());
    assert_eq!(outcome.violation, None);
    let work = outcome.work;
    assert!(outcome.height.0 > 100, "only {} blocks", outcome.height);
    assert!(2 * work.syncs < 5 * work.batches, "{work:?}");
    assert!(work.writes < 6 * 6 * work.batches, "six or more writes to each peer: {work:?}");
}

/// A final share would otherwise wait half a block, on average, for the next vote (Q4, Q5).
#[test]
fn final_certificates_come_sooner_for_clients_that_wait_for_them() {
    let [unasked_ms, asked_ms] = [false, true].map(|wants_final| {
        mean_latency_ms(|seed| {
            let mut scenario = Scenario { wants_final, ..Scenario::continent(seed, 4, 3) };
            (scenario.traffic.gap_ms, scenario.tuning.block_ms) = (3, 16);
            scenario
        })
    });
    assert!(asked_ms + 2 < unasked_ms, "{asked_ms} and {unasked_ms} ms");
}

/// Its wait would be longer than the liveness bound allows for (Q4).
#[test]
fn a_final_share_does_not_wait_for_a_block_that_is_several_ticks_away() {
    let [unasked_ms, asked_ms] = [false, true].map(|wants_final| {
        mean_latency_ms(|seed| {
            let mut scenario = Scenario { wants_final, ..Scenario::continent(seed, 4, 3) };
            (scenario.traffic.gap_ms, scenario.tuning.block_ms) = (3, 100);
            Scenario { delays_ms: vec![vec![1]], ..scenario }
        })
    });
    assert!(unasked_ms < asked_ms + 10, "{asked_ms} and {unasked_ms} ms");
}
