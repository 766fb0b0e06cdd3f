use std::path::PathBuf;

use anyhow::Context;
use larkspur_harness::{
    check::check,
    events,
    report::{Report, Tally},
};

use crate::{
    common::{CommitteeArg, NodeArg, Output, Result},
    trial,
};

/// Check the promises from the clients' histories and the ledger alone
///
/// It waits for settlement, reads the whole settled log, and fails if any promise but the latency
/// promise (P3) was broken. Histories are large: on many machines, check each where it is with
/// --tally, and then add the tallies up with --merge.
#[derive(clap::Args)]
pub struct Args {
    /// What `load` recorded, for any shares of one run
    #[arg(value_name = "HISTORY", required_unless_present = "merge")]
    histories: Vec<PathBuf>,
    #[command(flatten)]
    committee: CommitteeArg,
    /// Where the ledger is [default: as in the committee file]
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    #[command(flatten)]
    node: NodeArg,
    /// Adds up these tallies instead. It needs neither the committee file nor the ledger
    #[arg(long, value_name = "TALLY", num_args = 1.., conflicts_with = "histories")]
    merge: Vec<PathBuf>,
    /// The event logs of all the run's hosts, which add the faults and what the members used
    #[arg(long, value_name = "FILE", num_args = 1..)]
    events: Vec<PathBuf>,
    /// Saves what was found as a small file for --merge
    #[arg(long, value_name = "FILE")]
    tally: Option<PathBuf>,
    /// Saves the figures as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

#[tokio::main]
pub async fn run(args: Args, output: Output) -> Result {
    trial::require_new(args.tally.iter().chain(&args.report))?;
    let tally = match args.merge.split_first() {
        Some((first, others)) => {
            let mut tally = Tally::load(first)?;
            for path in others {
                let merged = tally.merge(Tally::load(path)?);
                merged.with_context(|| format!("cannot add {}", path.display()))?;
            }
            tally
        }
        None => {
            let committee = args.committee.load()?;
            let url = args.ledger.unwrap_or_else(|| committee.file().ledger.url.clone());
            let node = args.node.require(&committee)?;
            check(committee, (&url, node), args.histories, &|text| output.progress(text)).await?
        }
    };
    if let Some(path) = args.tally {
        tally.save(&path)?;
    }
    let logs = args.events.iter().map(|path| events::read(path));
    let logs = logs.collect::<std::result::Result<Vec<_>, _>>()?;
    let report = match logs.is_empty() {
        true => Report::new(tally, &[]),
        false => Report::with_events(tally, &logs.concat())?,
    };
    trial::conclude(&report, args.report, output)
}
