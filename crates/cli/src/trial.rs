//! What the commands for trying and testing share.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, anyhow};
use larkspur_harness::{
    cluster::Anvil,
    load::{Burst, Trace, Traffic},
    report::Report,
};
use larkspur_proof::CertificateKind;
use larkspur_store::small_file::{self, Writing};

use crate::common::{Advise, Exit, Failure, Output, Result};

/// What load to play.
#[derive(clap::Args)]
#[command(next_help_heading = "Load")]
pub struct TraceArgs {
    /// Transactions a second, over all regions
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(..=10_000_000))]
    rate: u64,
    /// For how long
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=larkspur_harness::history::MAX_SECONDS))]
    seconds: u64,
    /// Adds this many transactions, all due at one instant, as in 400000@10000
    #[arg(long, value_name = "COUNT@MS", value_parser = burst, conflicts_with = "trace")]
    burst: Option<Burst>,
    /// Plays this CSV file (at_us,account,payload_bytes,kind,ref,client) instead of the default traffic
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Repeats an earlier run's traffic [default: new on every run]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// The most memory for transactions that are signed before they are due
    #[arg(long, value_name = "MIB", default_value_t = 2048)]
    pub ahead_mib: usize,
    /// The kind of certificate that clients wait for
    #[arg(long, value_name = "early|final", default_value_t)]
    pub certificate: CertificateKind,
}

impl TraceArgs {
    /// The options of each of the load's clients.
    pub fn client_options(&self) -> larkspur_client::Options {
        larkspur_client::Options { certificate: self.certificate, ..Default::default() }
    }

    /// The trace and the seed. A file is read through once, to check it.
    pub fn open(&self) -> Result<(Trace, u64)> {
        // Short enough to read out, and for any JSON parser to keep exact.
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let traffic = Traffic { rate: self.rate, seconds: self.seconds, burst: self.burst };
        if self.burst.is_some_and(|burst| burst.at_ms / 1000 >= self.seconds) {
            return Err(anyhow!("the burst comes after the load has ended").into());
        }
        let file = self.trace.as_deref().map(Trace::open).transpose()?;
        Ok((file.unwrap_or_else(|| Trace::generated(traffic, seed)), seed))
    }
}

fn burst(text: &str) -> anyhow::Result<Burst> {
    let (count, at_ms) = text.split_once('@').context("expected COUNT@MS")?;
    Ok(Burst { transactions: count.parse::<u32>()?.into(), at_ms: at_ms.parse()? })
}

/// Parses a positive number of seconds, which may have a fraction.
pub fn seconds(text: &str) -> anyhow::Result<Duration> {
    let duration = Duration::try_from_secs_f64(text.parse()?)?;
    anyhow::ensure!(!duration.is_zero(), "it must be more than 0");
    Ok(duration)
}

/// Fails if a file that is to be written exists. A history may be the only record of a run.
pub fn require_new<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> Result {
    let Some(path) = paths.into_iter().find(|path| path.is_file()) else { return Ok(()) };
    Err(anyhow!("{} already exists", path.display()))
        .advise("name another file, or remove this one")
}

/// Prints a report, saves it if asked, and fails if a fault was skipped or if any promise but the
/// latency promise (P3) was broken.
pub fn conclude(report: &Report, path: Option<PathBuf>, output: Output) -> Result {
    let printed = output.print(report, report);
    if let Some(path) = path {
        let text = serde_json::to_string_pretty(report)? + "\n";
        small_file::write(&path, text.as_bytes(), Writing::REPLACING)
            .with_context(|| format!("cannot write the report to {}", path.display()))?;
    }
    if report.passed() {
        let skipped = report.cluster.iter().flat_map(|it| &it.skipped_faults).count();
        if skipped > 0 {
            return Err(anyhow!("{skipped} rows of the fault schedule were not played").into());
        }
        return printed;
    }
    let broken: Vec<_> = report.broken.iter().map(|promise| promise.name()).collect();
    Err(Failure::new(Exit::Violation, anyhow!("broken: {}", broken.join(", "))))
}

/// Runs `work`, unless Ctrl-C or SIGTERM comes first. Then `work` is dropped, and so cleans up.
pub async fn unless_interrupted<T>(work: impl Future<Output = T>) -> Result<Option<T>> {
    let stop = crate::common::stop_signal()?;
    tokio::select! {
        done = work => Ok(Some(done)),
        () = stop => Ok(None),
    }
}

/// Which base ledger a local network has.
#[derive(clap::Args)]
pub struct LedgerArgs {
    /// The base ledger. `ethereum` starts a local chain, deploys the contract, and runs a watcher
    // Gains a run of the real settlement path; there is no gain in speed. Off because it needs anvil.
    // Turn it on to develop for a network that settles on Ethereum (journal 880).
    #[arg(long, value_name = "KIND", default_value = "stand-in", value_parser = ["stand-in", "ethereum"])]
    ledger: String,
    /// The local chain's program. contracts/install.sh installs the default
    #[arg(long, value_name = "FILE", env = "LARKSPUR_ANVIL", default_value = Anvil::INSTALLED)]
    anvil: PathBuf,
}

impl LedgerArgs {
    /// `None` for the stand-in.
    pub fn anvil(self) -> Option<PathBuf> {
        (self.ledger == "ethereum").then_some(self.anvil)
    }
}
