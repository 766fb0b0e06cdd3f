use std::{
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::Context;
use larkspur_harness::{
    layout,
    load::{Load, Options, Share},
};
use serde_json::json;

use crate::{
    common::{AccountArgs, Advise, CommitteeArg, NodeArg, Output, Result, for_client},
    trial::{self, TraceArgs},
};

/// Time to connect and to sign ahead, when no start is given.
const LEAD: Duration = Duration::from_secs(3);

/// Play one share of a load against a running committee, and record a history for `check`
///
/// Give every share of one run the same load, --seed and --start-unix-ms. If the issuer.key that
/// `init` made is beside the committee file, each of the trace's clients gets a token of its own.
/// On Ethereum, it needs a node and an account, for the rows that are forced.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    committee: CommitteeArg,
    #[command(flatten)]
    node: NodeArg,
    #[command(flatten)]
    account: AccountArgs,
    /// Where to record what was sent and what came back
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// Plays only the accounts of this region, from 0 [default: those of every region]
    #[arg(long, requires_all = ["seed", "start_unix_ms"])]
    region: Option<u32>,
    /// How many regions there are
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=100))]
    regions: u32,
    /// Plays only part I of K of a region's rows, from 0
    #[arg(long, value_name = "I/K", default_value = "0/1", value_parser = part, requires = "region")]
    part: (u32, u32),
    /// When the load starts [default: in three seconds]
    #[arg(long, value_name = "MS")]
    start_unix_ms: Option<u64>,
    #[command(flatten)]
    load: TraceArgs,
}

fn part(text: &str) -> anyhow::Result<(u32, u32)> {
    let (part, parts) = text.split_once('/').context("expected I/K, as in 0/2")?;
    Ok((part.parse()?, parts.parse()?))
}

#[tokio::main]
pub async fn run(args: Args, output: Output) -> Result {
    trial::require_new([&args.history])?;
    let (committee, (trace, seed)) = (args.committee.load()?, args.load.open()?);
    let given = args.start_unix_ms.map(|ms| UNIX_EPOCH + Duration::from_millis(ms));
    let start = given.unwrap_or_else(|| SystemTime::now() + LEAD);
    let (regions, (part, parts)) = (args.regions, args.part);
    let ours = args.region.map_or(0..=regions - 1, |region| region..=region);
    let node = args.node.require(&committee)?.map(|node| args.account.pay_for(node)).transpose()?;
    let client =
        larkspur_client::Options { ethereum: for_client(node), ..args.load.client_options() };
    let shares = ours.map(|region| (Share { region, part, parts }, client.clone())).collect();
    let (seconds, ahead_mib) = (trace.duration().as_secs_f64(), args.load.ahead_mib);
    let issuer = layout::issuer_beside(&args.committee.path)?;
    let options = Options { trace, seed, regions, shares, latest_start: start, ahead_mib, issuer };
    let load = Load::prepare(committee, options).await?;

    let lead = start.duration_since(SystemTime::now()).context("the start has already passed");
    let lead = lead.advise("choose a --start-unix-ms that leaves every share a few seconds")?;
    output.progress(format!("Playing {seconds:.0} s of load, in {:.1} s.", lead.as_secs_f64()));
    load.play(start, &args.history).await?;
    let text = format!("Recorded {0}. Next: larkspur check {0}", args.history.display());
    output.print(&json!({ "history": args.history, "seed": seed }), text)
}
