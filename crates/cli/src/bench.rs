use std::{env, path::PathBuf};

use anyhow::Context;
use larkspur_harness::{Topology, bench, cluster, faults, proxy::Packets};

use crate::{
    common::{Output, ParameterArgs, Result},
    run_args::RunArgs,
    scheme::SchemeArg,
    trial::{self, TraceArgs},
};

/// Measure a whole committee on this machine, under load and faults, and check its promises
///
/// Starts the ledger and every member as processes, plays the load and the faults through the SDK,
/// waits for settlement, checks the promises, and cleans up. It fails if any promise but the
/// latency promise (P3) was broken. docs/benchmarking.md describes the files and the figures.
#[derive(clap::Args)]
pub struct Args {
    /// How many members
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u8).range(4..=100))]
    members: u8,
    /// Round trips between regions: loopback, continent, world, or a square CSV table of milliseconds
    #[arg(long, default_value = "loopback")]
    topology: String,
    /// Plays real packets with an MTU of 1,500, in a network namespace of its own. It needs root
    // Gains TCP's slow start and congestion control, which the proxy hides. Off because it needs
    // root and more CPU. Turn it on for any question about links (journal 2544).
    #[arg(long)]
    packets: bool,
    /// Loses this share of the packets between members, each way. It implies --packets
    #[arg(long, value_name = "PERCENT")]
    loss: Option<f64>,
    /// Works in a new directory inside this one [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Saves what the clients sent and got back
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Saves the figures as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    ledger: trial::LedgerArgs,
    #[command(flatten)]
    scheme: SchemeArg,
    #[command(flatten)]
    run: RunArgs,
    /// Plays a schedule drawn from the seed
    // Gains faults that nobody chose; there is no gain to measure. Off because they disturb the
    // timing. Use it to look for bugs (journal 034).
    #[arg(long, conflicts_with_all = ["faults", "down"], help_heading = "Faults")]
    random_faults: bool,
    #[command(flatten)]
    load: TraceArgs,
    #[command(flatten)]
    copies: crate::copies::CopiesArg,
    #[command(flatten)]
    parameters: ParameterArgs,
}

pub fn run(args: Args, output: Output) -> Result {
    // Before the runtime starts its threads, as only later threads share the namespace.
    let loss_percent = args.loss.or(args.packets.then_some(0.0));
    let packets = loss_percent.map(Packets::in_new_namespace).transpose()?;
    measure(args, packets, output)
}

// More threads would only wake one another, on cores that the members need.
#[tokio::main(worker_threads = 6)]
async fn measure(args: Args, packets: Option<Packets>, output: Output) -> Result {
    trial::require_new(args.history.iter().chain(&args.report))?;
    let Args { members, run, history, .. } = args;
    if run.wants_attack_list() {
        return run.list_attacks(output);
    }
    let (trace, seed) = args.load.open()?;
    let anvil = args.ledger.anvil();
    let faults = match args.random_faults {
        true if anvil.is_some() => {
            faults::random_on_ethereum(seed, members.into(), trace.duration())
        }
        true => faults::random(seed, members.into(), trace.duration()),
        false => run.faults(members)?,
    };
    let cluster = cluster::Options {
        round: run.round_seconds,
        parameters: args.parameters.into(),
        copies: args.copies.of(members.into())?,
        scheme: args.scheme.scheme,
        settings: run.set.clone(),
        attackers: run.attackers(seed, members)?,
        topology: Topology::named(&args.topology)?,
        dir: cluster::Options::fresh_dir_in(&args.dir.unwrap_or_else(env::temp_dir)),
        keep: run.keep,
        anvil,
        packets,
        ..cluster::Options::new(run.binary()?, members)
    };
    let (down, down_region, ahead_mib) = (run.down, run.down_region, args.load.ahead_mib);
    let certificate = args.load.certificate;
    let options = bench::Options {
        cluster,
        trace,
        seed,
        ahead_mib,
        certificate,
        down,
        down_region,
        faults,
        history,
    };
    let progress = |text| output.progress(text);
    let report = trial::unless_interrupted(bench::bench(options, &progress)).await?;
    trial::conclude(&report.context("interrupted")??, args.report, output)
}
