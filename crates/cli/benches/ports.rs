//! What one address without a token costs a light client, at every endpoint of every public port.
//!
//! Run `cargo bench -p larkspur --bench ports [-- WORD...]` on Linux, to measure the attacks whose
//! line has all these words. `LARKSPUR_BIN` may name another binary. It fails if an attack raises
//! the light client's p99 by over 50 ms, or takes the server beyond its stated memory.

#![allow(dead_code)]

#[path = "../tests/system/ports/attacks.rs"]
mod attacks;
#[path = "../tests/system/ports/network.rs"]
mod network;
#[path = "../tests/system/ports/wire.rs"]
mod wire;

use std::{env, path::PathBuf, process::ExitCode, time::Duration};

use attacks::Flood;
use futures::future::join_all;
use network::{Network, STATED_MEMORY_MIB, Server};
use tokio::time::{Instant, sleep_until, timeout};

const MAX_RISE_MS: f64 = 50.0;
/// Visits begin on this schedule, whether or not earlier ones have ended.
const VISITS: u32 = 300;
const VISIT_GAP: Duration = Duration::from_millis(10);
/// A visit that fails, or takes longer, counts as taking this long.
const PATIENCE: Duration = Duration::from_secs(5);

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let words = Vec::from_iter(env::args().skip(1).filter(|word| !word.starts_with('-')));
    let binary = env::var("LARKSPUR_BIN").unwrap_or(env!("CARGO_BIN_EXE_larkspur").into());
    let mut exit = ExitCode::SUCCESS;
    println!("p50_ms  p99_ms  rise_ms  peak_mib  attack");
    for server in [Server::Member, Server::Follower, Server::Ledger, Server::FollowerAsLedger] {
        let network = Network::start(&PathBuf::from(&binary)).await;
        let [p50, calm_p99] = p50_p99_ms(&network, server).await;
        let memory_mib = network.peak_memory_mib(server);
        println!("{p50:6.1}  {calm_p99:6.1}  {:7}  {memory_mib:8}  {server:?}, no attack", "");
        for attack in attacks::against(server, &network) {
            let name =
                format!("{server:?} {}: {}, {:?}", attack.endpoint, attack.name, attack.kind);
            if !words.iter().all(|word| name.contains(word)) {
                continue;
            }
            let _flood = Flood::start(&attack, network.address(server));
            let [p50, p99] = p50_p99_ms(&network, server).await;
            let (rise, memory_mib) = (p99 - calm_p99, network.peak_memory_mib(server));
            println!("{p50:6.1}  {p99:6.1}  {rise:7.1}  {memory_mib:8}  {name}");
            if rise > MAX_RISE_MS || memory_mib > STATED_MEMORY_MIB {
                exit = ExitCode::FAILURE;
            }
        }
    }
    exit
}

async fn p50_p99_ms(network: &Network, server: Server) -> [f64; 2] {
    let start = Instant::now();
    let visit = async |number| {
        let due = start + VISIT_GAP * number;
        sleep_until(due).await;
        match timeout(PATIENCE, network.serve_a_light_client(server)).await {
            Ok(Ok(())) => due.elapsed(),
            _ => PATIENCE,
        }
    };
    let mut waits = join_all((0..VISITS).map(visit)).await;
    waits.sort();
    [50, 99].map(|percent| waits[waits.len() * percent / 100 - 1].as_secs_f64() * 1e3)
}
