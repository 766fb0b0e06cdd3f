//! What each lie costs honest members' clients, in simulated time. Only the network and the disks
//! take time here: there is no limit on CPU or bandwidth, so a flood looks cheaper than it is.

use std::thread;

use larkspur_proof::MemberId;
use larkspur_sim::{Answer, Lie, Options, Scenario, Traffic, run};

/// Left out of the figures, as members refuse until they have found each other.
const WARM_UP_MS: u64 = 2_000;

/// Prints a table, and says whether every promise held.
pub fn measure(seconds: u64) -> bool {
    let lies = [None].into_iter().chain(Lie::ALL.iter().copied().map(Some));
    let play = move |lie| (lie, run(&continent(lie, seconds), Options::default()));
    let runs: Vec<_> = lies.map(|lie| thread::spawn(move || play(lie))).collect();
    println!("| lie | p50 ms | p99 ms | most ms |\n|---|---|---|---|");
    let mut have_held = true;
    for played in runs {
        let (lie, outcome) = played.join().expect("a panic has been reported");
        let name = lie.map_or("none".into(), |lie| format!("{lie:?}"));
        let measured = WARM_UP_MS..WARM_UP_MS + seconds * 1_000;
        let answers = outcome.answers.iter().filter(|answer| measured.contains(&answer.sent_ms));
        let [p50, p99, most] = percentiles(answers, [50, 99, 100]);
        println!("| {name} | {p50} | {p99} | {most} |");
        if let Some(violation) = outcome.violation {
            println!("FAILED {violation}");
            have_held = false;
        }
    }
    have_held
}

/// Default settings, and enough load that every lane is always busy.
fn continent(lie: Option<Lie>, seconds: u64) -> Scenario {
    let round_trips_ms = [[1, 20, 60, 70], [20, 1, 45, 55], [60, 45, 1, 25], [70, 55, 25, 1]];
    let one_way = |row: [u64; 4]| row.map(|round_trip_ms| round_trip_ms.div_ceil(2)).to_vec();
    Scenario {
        delays_ms: round_trips_ms.map(one_way).to_vec(),
        round_ms: 5_000,
        traffic: Traffic {
            clients: 4,
            gap_ms: 1,
            burst: 1,
            odd_percent: 0,
            forced_percent: 0,
            lifetime_ms: u64::MAX,
        },
        liars: (0..10).map(|nth| MemberId(3 * nth)).filter(|_| lie.is_some()).collect(),
        lies: lie.into_iter().collect(),
        healed_ms: WARM_UP_MS + seconds * 1_000,
        ..Scenario::calm(0, 31)
    }
}

/// A transaction that was not confirmed counts as infinitely slow.
fn percentiles<'a>(answers: impl Iterator<Item = &'a Answer>, of: [usize; 3]) -> [String; 3] {
    let wait_ms = |answer: &Answer| answer.confirmed_ms.map_or(u64::MAX, |at| at - answer.sent_ms);
    let mut waits_ms: Vec<_> = answers.map(wait_ms).collect();
    waits_ms.sort_unstable();
    of.map(|percent| match waits_ms.get(waits_ms.len().saturating_sub(1) * percent / 100) {
        None | Some(&u64::MAX) => "never".into(),
        Some(wait_ms) => wait_ms.to_string(),
    })
}
