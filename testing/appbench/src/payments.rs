//! Two copies of the payments application, behind one follower.
//!
//! Every account gets a deposit, and then random accounts pay each other, some more than they have.
//! The first copy is measured. The second is killed twice under load. Both must end with the same
//! state hash, and agree with a model that is computed here from the pre-confirmations alone.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use larkspur_client::proof::{Height, PublicKey, TxId};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::{process::Command, runtime::Handle, sync::mpsc, task::JoinHandle, time::sleep};

use crate::{
    latency,
    load::{Confirmed, Load, key},
    network::{self, Api, Network, Server, binary},
};

const ISSUER: u64 = u64::MAX;
const DEPOSIT_CENTS: u64 = 1_000;
/// How many results a second are asked for, and how many balances are compared at the end.
const RESULTS_PER_SECOND: u64 = 200;
const BALANCES_COMPARED: usize = 1_000;

/// Measure the payments application, and the time from submission to a payment's result
#[derive(clap::Args, Serialize)]
pub struct Args {
    #[command(flatten)]
    #[serde(flatten)]
    network: network::Args,
    #[arg(long, default_value_t = 2_000_000)]
    accounts: u64,
    /// Fixes who pays whom, and how much
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    seed: u64,
}

struct Transfer {
    from: usize,
    to: usize,
    cents: u64,
}

/// A transfer's number, and the task that waits for its result and times it.
type Probe = (usize, JoinHandle<Result<(Value, Duration)>>);

pub async fn run(args: Args) -> Result<Value> {
    let (network::Args { rate, seconds, .. }, count) = (&args.network, args.accounts);
    let accounts: Arc<[_]> = (0..count).into_par_iter().map(|it| key(it).public()).collect();
    let mut rng = StdRng::seed_from_u64(args.seed);
    let transfer = |_| Transfer {
        from: rng.random_range(0..accounts.len()),
        to: rng.random_range(0..accounts.len()),
        cents: rng.random_range(1..=DEPOSIT_CENTS),
    };
    let transfers: Arc<[_]> = (0..rate * seconds).map(transfer).collect();
    let network = Network::start(&args.network).await?;
    let (measured, killed) = (start(&network, "measured").await?, start(&network, "killed").await?);

    let deposits = deposit(&network, accounts.clone(), *rate).await?;
    let (before, began) = (measured.usage()?, Instant::now());
    let ((outcomes, probes), (killed, restarts)) = tokio::try_join!(
        pay(&network, &measured.api, (accounts.clone(), transfers.clone()), *rate),
        kill_twice(&network, killed, Duration::from_secs(*seconds) / 3),
    )?;
    let (after, elapsed) = (measured.usage()?, began.elapsed());

    let height = outcomes.iter().flatten().map(|it| it.height).max().context("none confirmed")?;
    let state_hash = state_hash_at(&measured.api, height).await?;
    ensure!(state_hash == state_hash_at(&killed.api, height).await?, "the state hashes differ");
    let (balances, succeeded) = model(&deposits, &transfers, &outcomes);
    let result_latency = check_results(probes, &outcomes, &succeeded).await?;
    check_balances(&measured.api, &accounts, &balances).await?;
    let (audit, _) = tokio::try_join!(
        stop_and_audit(&network, "measured", measured, &balances),
        stop_and_audit(&network, "killed", killed, &balances),
    )?;
    Ok(json!({
        "arguments": args,
        "deposits_confirmed": deposits.iter().flatten().count(),
        "offered": transfers.len(),
        "confirmed": outcomes.iter().flatten().count(),
        "succeeded": succeeded.iter().filter(|&&it| it).count(),
        "confirmation_latency": latency::summary(outcomes.iter().flatten().map(|it| it.latency)),
        "result_latency": result_latency,
        "cores": (after.cpu - before.cpu).div_duration_f32(elapsed),
        "max_rss_mib": after.max_rss_kib >> 10,
        "restarts": restarts,
        "height": height,
        "state_hash_of_both_copies": state_hash,
        "accounts_with_money": audit["accounts"],
    }))
}

fn data(network: &Network, name: &str) -> PathBuf {
    network.cluster.layout().dir().join(name)
}

async fn start(network: &Network, name: &str) -> Result<Server> {
    let mut command = Command::new(binary("larkspur-payments")?);
    command.args(["run", "--listen=127.0.0.1:0", "--follower", &network.follower.api.url]);
    command.args(["--issuer", &key(ISSUER).public().to_string()]);
    command.arg("--committee").arg(network.cluster.layout().committee());
    command.arg("--data").arg(data(network, name));
    Server::start(command).await
}

async fn deposit(
    network: &Network,
    accounts: Arc<[PublicKey]>,
    rate: u64,
) -> Result<Vec<Option<Confirmed>>> {
    let (count, issuer) = (accounts.len() as u64, key(ISSUER));
    let make = move |number| {
        (issuer.clone(), format!("deposit {DEPOSIT_CENTS} {}", accounts[number as usize]).into())
    };
    Load { count, rate, make, sent: |_, _, _| () }.play(&network.client).await
}

async fn pay(
    network: &Network,
    api: &Api,
    (accounts, transfers): (Arc<[PublicKey]>, Arc<[Transfer]>),
    rate: u64,
) -> Result<(Vec<Option<Confirmed>>, Vec<Probe>)> {
    let (count, every) = (transfers.len() as u64, rate.div_ceil(RESULTS_PER_SECOND));
    let make = move |number| {
        let Transfer { from, to, cents } = transfers[number as usize];
        (key(from as u64), format!("pay {cents} {} order-{number}", accounts[to]).into())
    };
    let (probes, mut started) = mpsc::channel(count.div_ceil(every) as usize);
    let (api, runtime) = (api.clone(), Handle::current());
    let sent = move |number: u64, id: TxId, due: Instant| {
        if number.is_multiple_of(every) {
            let (api, path) = (api.clone(), format!("/v1/results/{id}?wait_ms=30000"));
            let probe = runtime.spawn(async move { Ok((api.get(&path).await?, due.elapsed())) });
            probes.try_send((number as usize, probe)).expect("there is room for all");
        }
    };
    let outcomes = Load { count, rate, make, sent }.play(&network.client).await?;
    Ok((outcomes, std::iter::from_fn(|| started.try_recv().ok()).collect()))
}

/// Returns how long each restart took to open the database, and then to catch up.
async fn kill_twice(network: &Network, mut copy: Server, gap: Duration) -> Result<(Server, Value)> {
    let (began, mut restarts) = (Instant::now(), Vec::new());
    for number in 1..=2 {
        sleep((gap * number).saturating_sub(began.elapsed())).await;
        copy.process.kill().await?;
        let killed_at = Instant::now();
        copy = start(network, "killed").await?;
        let (opened, newest) = (killed_at.elapsed(), network.follower.api.get("/v1/status").await?);
        let caught_up = |status: &Value| {
            let height = |head: &str| status[head]["height"].as_u64();
            height("executed") >= newest["height"].as_u64()
                && height("executed").map(|it| it + 5) >= height("certified")
        };
        copy.api.poll("/v1/status", caught_up).await?;
        let (opened_ms, caught_up_ms) = (opened.as_millis(), killed_at.elapsed().as_millis());
        restarts.push(json!({ "opened_ms": opened_ms, "caught_up_ms": caught_up_ms }));
    }
    Ok((copy, restarts.into()))
}

async fn state_hash_at(api: &Api, height: Height) -> Result<Value> {
    let path = format!("/v1/state-hashes/{height}");
    Ok(api.poll(&path, |answer| answer["state_hash"].is_string()).await?["state_hash"].take())
}

/// The final balances, and which transfers must have succeeded.
fn model(
    deposits: &[Option<Confirmed>],
    transfers: &[Transfer],
    outcomes: &[Option<Confirmed>],
) -> (Vec<u64>, Vec<bool>) {
    let mut balances: Vec<_> = deposits.iter().map(|it| it.map_or(0, |_| DEPOSIT_CENTS)).collect();
    let confirmed =
        outcomes.iter().zip(0..).filter_map(|(it, number)| Some(((*it)?.position, number)));
    let (mut order, mut succeeded) = (Vec::from_iter(confirmed), vec![false; transfers.len()]);
    order.sort_unstable();
    for (_, number) in order {
        let Transfer { from, to, cents } = transfers[number];
        if balances[from] >= cents {
            balances[from] -= cents;
            balances[to] += cents;
            succeeded[number] = true;
        }
    }
    (balances, succeeded)
}

/// Returns the time from when a payment was due until its result had come.
async fn check_results(
    probes: Vec<Probe>,
    outcomes: &[Option<Confirmed>],
    succeeded: &[bool],
) -> Result<Value> {
    let mut latencies = Vec::new();
    for (number, probe) in probes {
        let Some(Confirmed { position, .. }) = outcomes[number] else { continue };
        let (result, latency) = probe.await??;
        let outcome = if succeeded[number] { "succeeded" } else { "insufficient_funds" };
        let agrees = result["outcome"] == outcome && result["position"] == position.to_string();
        ensure!(agrees, "expected {outcome} at {position}, and got {result}");
        latencies.push(latency);
    }
    Ok(latency::summary(latencies))
}

async fn check_balances(api: &Api, accounts: &[PublicKey], balances: &[u64]) -> Result<()> {
    let every = accounts.len().div_ceil(BALANCES_COMPARED);
    for (account, cents) in accounts.iter().zip(balances).step_by(every) {
        let answer = api.get(&format!("/v1/accounts/{account}")).await?;
        ensure!(
            answer["cents"] == json!(cents.to_string()),
            "expected {cents} cents, and got {answer}"
        );
    }
    Ok(())
}

/// The audit recomputes the state hash from every balance on disk.
async fn stop_and_audit(
    network: &Network,
    name: &str,
    mut copy: Server,
    balances: &[u64],
) -> Result<Value> {
    copy.process.kill().await?;
    let mut command = Command::new(binary("larkspur-payments")?);
    let output = command.args(["audit", "--data"]).arg(data(network, name)).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let audit: Value = serde_json::from_slice(&output.stdout)?;
    let agrees = audit["supply_cents"] == json!(balances.iter().sum::<u64>().to_string())
        && audit["accounts"] == balances.iter().filter(|&&cents| cents > 0).count();
    ensure!(agrees, "the {name} copy disagrees with the model: {audit}");
    Ok(audit)
}
