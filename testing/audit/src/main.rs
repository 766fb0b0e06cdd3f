//! The `audit` command.

use std::{fs, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result};
use audit::{
    check::{Certificates, Checker, Report, Survey, faults::Faults, fetch},
    format::Committee,
    record, recorder,
};
use clap::Parser;

/// As the `larkspur` command has it.
const PROMISE_BROKEN: u8 = 6;
/// How long the fault player may take to log a round that Ethereum has just finalized.
const OBSERVATION_DELAY: Duration = Duration::from_secs(2);

/// Record what clients send and get back, and check it against Larkspur's promises
#[derive(Parser)]
struct Args {
    /// The committee file
    #[arg(long)]
    committee: PathBuf,
    /// Closing proofs that lead from that file to the committee that is running
    #[arg(long)]
    closing_proofs: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Play clients, and write a record
    Record(recorder::Options),
    /// Check a record against the running ledger, and print a report as JSON
    Check(CheckArgs),
}

#[derive(clap::Args)]
struct CheckArgs {
    #[arg(long)]
    record: PathBuf,
    /// The fault schedule that the hosts were given
    #[arg(long)]
    faults: PathBuf,
    /// The event logs of all hosts, joined
    #[arg(long)]
    events: PathBuf,
    /// The directory of the run's archive
    #[arg(long)]
    archive: Option<PathBuf>,
    /// How long to wait for the ledger to settle all that the record holds
    #[arg(long, default_value_t = 150)]
    timeout_seconds: u64,
    /// Report latencies without judging them, for a machine that is shared
    // Keeps a busy machine from failing an audit. Off because latency is a promise. Use it only on
    // a shared machine. Not measured, and no journal entry.
    #[arg(long)]
    ignore_speed: bool,
}

async fn check(committee: &Committee, args: CheckArgs) -> Result<Report> {
    let schedule = fs::read_to_string(&args.faults).context("reading the schedule")?;
    let read_faults = || {
        let events = fs::read_to_string(&args.events).context("reading the event log")?;
        Faults::parse(&schedule, &events, committee)
    };
    let survey = Survey::take(committee, record::read(&args.record)?)?.await_slots(&read_faults()?);
    let limit = Duration::from_secs(args.timeout_seconds);
    let (inboxes, settled_height) = fetch::rounds(committee, &survey, limit).await?;
    if committee.settles_on_a_contract() {
        tokio::time::sleep(OBSERVATION_DELAY).await;
    }
    let faults = read_faults()?;

    let mut certificates = Certificates::default();
    let mut checker = Checker::new(committee, &faults, &mut certificates, survey);
    inboxes.iter().for_each(|inbox| checker.round(inbox));
    fetch::batches(committee, settled_height, |batch| checker.batch(&batch)).await?;
    if let Some(directory) = &args.archive {
        checker.archive(|name| Ok(fs::read(directory.join(name))?));
    }
    for event in record::read(&args.record)? {
        checker.event(event?)?;
    }
    Ok(checker.finish(!args.ignore_speed))
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let text = fs::read_to_string(&args.committee).context("reading the committee file")?;
    let proofs = args.closing_proofs.map(fs::read).transpose().context("reading closing proofs")?;
    let committee = Committee::from_json(&text)?.learn(&proofs.unwrap_or_default())?;
    match args.command {
        Command::Record(options) => recorder::run(&committee, options).await?,
        Command::Check(args) => {
            let report = check(&committee, args).await?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            if report.violations > 0 {
                return Ok(PROMISE_BROKEN.into());
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
