use std::{
    ffi::OsString,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, anyhow};
use larkspur_harness::{
    Topology,
    check::{self, check},
    cluster::HostOptions,
    events::Node,
    host,
    layout::Layout,
    load::{self, Load, Share, Trace},
};
use larkspur_proof::{Committee, MemberId};
use serde_json::json;
use tokio::net::TcpListener;

use crate::{
    common::{Advise, Output, Result, stop_signal},
    run_args::RunArgs,
    trial::{self, TraceArgs},
};

/// Play one machine's part in a run on many machines
///
/// Give every machine the same command but for its role and index. Hosts do not talk to each other:
/// each plays its own part of the load or of the fault schedule, from the common start time. Then
/// collect what they wrote to --out, and add it up with `larkspur check --merge ... --events ...`.
#[derive(clap::Args)]
pub struct Args {
    /// What this machine runs
    role: Role,
    /// Which member, or which load machine, from 0
    #[arg(default_value_t = 0)]
    index: u8,
    /// What `larkspur init` wrote. It is only read, so many runs can start from it
    #[arg(long, value_name = "DIR")]
    net: PathBuf,
    /// When the load starts. It is also the default seed
    #[arg(long, value_name = "MS")]
    start_unix_ms: u64,
    /// This host's working directory, on the disk under test. It must be empty or absent
    #[arg(long)]
    dir: PathBuf,
    /// Where logs and results go, on a disk that no fault hits
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How many load machines there are. Machine i is in region i mod 4
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    loads: u8,
    /// Where the host with the role `check` listens [default: each load machine reads the whole log]
    // Saves the load machines the whole log's reading and signatures. Off because it takes one more
    // machine. Turn it on above a few million transactions (journal 980).
    #[arg(long, value_name = "HOST:PORT", required_if_eq("role", "check"))]
    checker: Option<String>,
    /// Members and the ledger stop this long after the start [default: on SIGTERM or Ctrl-C]
    #[arg(long, value_name = "SECONDS", value_parser = trial::seconds)]
    stop_after_seconds: Option<Duration>,
    /// One more argument for the ledger, as in --ledger-argument=--min-free-disk-mib=64
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    ledger_argument: Vec<OsString>,
    #[command(flatten)]
    run: RunArgs,
    /// Lets faults change this machine's routes and clock, and fill its disk. It needs root
    // Gains faults of routes, clocks and disks; there is no gain to measure. Off because they hit
    // the whole machine. Turn it on only on a machine that runs nothing else (journal 110).
    #[arg(long, help_heading = "Faults")]
    dedicated: bool,
    #[command(flatten)]
    load: TraceArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Member,
    Ledger,
    /// Plays a share of the load, waits for settlement, checks its history and saves a tally
    Load,
    /// Checks the settled log while the load runs, and then the load machines' histories
    Check,
}

impl Args {
    fn start(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.start_unix_ms)
    }
}

#[tokio::main]
pub async fn run(mut args: Args, output: Output) -> Result {
    args.load.seed.get_or_insert(args.start_unix_ms);
    let (committee, (trace, seed)) = (Layout::at(&args.net).read_committee()?, args.load.open()?);
    let members = committee.size() as u8;
    let node = match args.role {
        Role::Load => return play_load(&args, committee.into(), trace, seed, output).await,
        Role::Check => return serve_checks(&args, committee.into(), output).await,
        Role::Ledger => Node::Ledger,
        Role::Member if args.index < members => Node::Member(MemberId(args.index)),
        Role::Member => return Err(anyhow!("the committee has {members} members").into()),
    };
    let (run, start) = (&args.run, args.start());
    let attackers = run.attackers(seed, members)?;
    let down = Topology::default().by_region(members, run.down_region, attackers.of(&committee));
    let options = host::Options {
        down: down.into_iter().take(run.down.into()).collect(),
        faults: run.faults(members)?,
        duration: trace.duration(),
        stop_after: args.stop_after_seconds,
        host: HostOptions {
            node,
            net: args.net,
            dir: args.dir,
            out: args.out,
            start,
            binary: run.binary()?,
            attackers,
            round: run.round_seconds,
            settings: run.set.clone(),
            ledger_arguments: args.ledger_argument,
            dedicated: args.dedicated,
            keep: run.keep,
        },
    };
    Ok(host::host(options, stop_signal()?, &|text| output.progress(text)).await?)
}

async fn serve_checks(args: &Args, committee: Arc<Committee>, output: Output) -> Result {
    let address = args.checker.as_deref().and_then(|address| address.rsplit_once(':'));
    let (host, port) = address.context("--checker must be HOST:PORT")?;
    let ip = if matches!(host, "localhost" | "127.0.0.1") { "127.0.0.1" } else { "0.0.0.0" };
    let listener = TcpListener::bind(format!("{ip}:{port}")).await;
    let listener = listener.with_context(|| format!("cannot listen on {ip}:{port}"))?;
    let (layout, progress) = (Layout::claim(&args.dir)?, |text| output.progress(text));
    check::serve(committee, listener, layout.dir(), args.loads.into(), &progress).await?;
    Ok(fs::remove_dir_all(&args.dir)?)
}

async fn play_load(
    args: &Args,
    committee: Arc<Committee>,
    trace: Trace,
    seed: u64,
    output: Output,
) -> Result {
    let (index, loads, start) = (u32::from(args.index), u32::from(args.loads), args.start());
    let regions = loads.min(Topology::default().regions() as u32);
    let (region, part) = (index % regions, index / regions);
    let share = Share { region, part, parts: (loads - region).div_ceil(regions) };
    let history = Layout::claim(&args.dir)?.dir().join("history");
    fs::create_dir_all(&args.out)
        .with_context(|| format!("cannot create {}", args.out.display()))?;

    let (shares, ahead_mib) = (vec![(share, args.load.client_options())], args.load.ahead_mib);
    let issuer = larkspur_harness::layout::issuer_beside(&Layout::at(&args.net).committee())?;
    let options =
        load::Options { trace, seed, regions, shares, latest_start: start, ahead_mib, issuer };
    let load = Load::prepare(committee.clone(), options).await?;
    let lead = start.duration_since(SystemTime::now()).context("the start has already passed");
    let lead = lead.advise("choose a --start-unix-ms that leaves every host a few seconds")?;
    output.progress(format!("Playing {share}, in {lead:.1?}."));
    load.play(start, &history).await?;

    let (url, progress) = (committee.file().ledger.url.clone(), |text| output.progress(text));
    let path = args.out.join(format!("load-{index}.tally"));
    let tally = match &args.checker {
        Some(address) => check::submit(address, &history).await?,
        None => check(committee, (&url, None), vec![history], &progress).await?,
    };
    tally.save(&path)?;
    output.progress(format!("Checked {:.1?} after the start.", start.elapsed()?));
    if !args.run.keep {
        fs::remove_dir_all(&args.dir)?;
    }
    output.print(&json!({ "tally": path }), format_args!("Saved {}.", path.display()))
}
