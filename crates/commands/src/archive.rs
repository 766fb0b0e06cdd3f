use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, anyhow};
use larkspur_archive::{Access, Archive, Fault, Location, LocationError, Report};
use larkspur_proof::{Committee, Committees, Header, Height};
use serde_json::json;

use crate::common::{Advise, Exit, Failure, Output, Result, TrustArgs};

/// An archive that ends longer ago than this is behind, as for the supplied alert.
const MAX_AGE: Duration = Duration::from_mins(5);

/// Work with an archive of the log, which `larkspur follower --archive` writes
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Mark(Mark),
    Verify(Verify),
}

/// Say that a directory is the archive, so that nodes may prune by it
///
/// Mount its volume first. A follower also fills a directory that is not marked, but nobody prunes by
/// that, as it may lie under a mount point. This makes the directory if it is missing, so run it as the
/// follower's user. It is safe to repeat, and while nodes run. A bucket needs no mark.
#[derive(clap::Args)]
struct Mark {
    /// The archive's directory, as `--archive` names it
    #[arg(value_name = "DIRECTORY")]
    archive: String,
}

/// Check an archive's batches, certificates and rounds against the committee file
///
/// It trusts nothing in the archive, and connects to no member or ledger. It lists each object that
/// is missing or wrong, and then exits with 3. Without --to, it exits with 5 if the archive ends over
/// five minutes ago, as it may be a copy that was cut short.
#[derive(clap::Args)]
struct Verify {
    /// A directory, or s3://BUCKET/PREFIX with keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(value_name = "URL")]
    archive: String,
    #[command(flatten)]
    trust: TrustArgs,
    /// The first height to check
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    from: u64,
    /// The last height to check [default: the last that the archive has, which must be recent]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<u64>,
}

/// Opens the archive at `url`, with S3's settings from the environment. It makes no request.
pub fn open(url: &str, access: Access, committees: Committees) -> Result<Archive> {
    let variable = |name: &str| std::env::var(name).ok();
    match url.parse().and_then(|location| Archive::open(&location, access, committees, variable)) {
        Ok(archive) => Ok(archive),
        Err(error @ LocationError::NoCredentials) => Err(error)
            .advise("set them in the environment. No profile or instance role is looked up"),
        Err(error) => Err(error).advise("see docs/operate/archive.md"),
    }
}

pub fn run(args: Args, output: Output) -> Result {
    match args.command {
        Command::Mark(args) => mark(&args, output),
        Command::Verify(args) => verify(args, output),
    }
}

fn mark(args: &Mark, output: Output) -> Result {
    let Location::Directory(path) = args.archive.parse().advise("see docs/operate/archive.md")?
    else {
        return Err(anyhow!("a bucket needs no mark")).advise("nodes prune by it as it is");
    };
    let name = path.display();
    larkspur_archive::mark(&path).with_context(|| format!("cannot mark {name}"))?;
    let is_empty = !path.join("headers").exists();
    let note = if is_empty { ", which has no batches yet" } else { "" };
    let json = json!({ "directory": name.to_string(), "empty": is_empty });
    output.print(&json, format_args!("marked {name}{note}"))
}

#[tokio::main]
async fn verify(args: Verify, output: Output) -> Result {
    if args.to.is_some_and(|to| to < args.from) {
        let wrong = clap::error::ErrorKind::ValueValidation;
        clap::Error::raw(wrong, "--to must not be below --from\n").exit();
    }
    let known = args.trust.load()?;
    let is_on_ethereum = args.trust.node.require(known.pinned())?.is_some();
    let archive = open(&args.archive, Access::Read, known)?;
    let found = |error: &larkspur_archive::Error| {
        let (object, message) = (error.object.to_string(), error.to_string());
        let fault = json!({ "object": object, "fault": error.fault.kind(), "message": message });
        // A failure to print shows again with the result.
        _ = output.print(&fault, error);
    };
    let started = Instant::now();
    let report = archive.verify(Height(args.from), args.to.map(Height), found).await;
    let report = report.advise("check the archive's URL, keys and server, and try again")?;
    if let Some(round) = report.last_round.as_ref().filter(|_| is_on_ethereum) {
        let client = crate::user::connect(&args.trust, Default::default())?;
        client.verify_round(round).await.map_err(crate::user::explain)?;
    }
    let is_recent = report.last.as_ref().is_some_and(|last| age(last) <= MAX_AGE);
    let is_whole = report.faults == 0 && (args.to.is_some() || is_recent);
    print(&report, args.from, is_whole, started.elapsed().as_secs_f64(), output)?;
    if is_whole {
        return Ok(());
    }
    if report.faults == 0 {
        let error = anyhow!(
            "the archive has no fault, but ends long ago: it may be a copy that was cut short"
        );
        return Err(Failure::new(Exit::Unknown, error).advise(
            "pass --to with the height that it should reach, such as the original's last",
        ));
    }
    let error = anyhow!("the archive does not verify. Faults found: {}", report.faults);
    Err(Failure::new(Exit::Invalid, error).advise(
        "check the URL, the range and --committee. To repair it, see docs/operate/archive.md",
    ))
}

fn age(header: &Header) -> Duration {
    (UNIX_EPOCH + Duration::from_millis(header.log_time_ms)).elapsed().unwrap_or_default()
}

fn print(report: &Report, from: u64, is_whole: bool, seconds: f64, output: Output) -> Result {
    let Report { batches, transactions, bytes, rounds, faults, settled, last, .. } = report;
    let value = json!({
        "valid": *faults == 0,
        "whole": is_whole,
        "faults": faults,
        "from": from,
        "last_height": last.as_ref().map(|it| it.height.0),
        "last_digest": last.as_ref().map(|it| it.digest()),
        "last_log_time_ms": last.as_ref().map(|it| it.log_time_ms),
        "settled_height": settled.map(|it| it.0),
        "batches": batches,
        "transactions": transactions,
        "bytes": bytes,
        "rounds": rounds,
        "seconds": seconds,
    });
    let verdict = match last {
        Some(last) if is_whole => format!("valid: heights {from} to {}", last.height),
        Some(last) if *faults == 0 => {
            format!("may be cut short: heights {from} to {}", last.height)
        }
        _ => format!("not whole: {batches} good batches"),
    };
    let settled = match settled {
        Some(height) => format!("its rounds settle them up to height {height}"),
        None => "none of its rounds settles them".to_owned(),
    };
    let mut text =
        format!("{verdict}, with {transactions} transactions in {bytes} bytes; {settled}");
    if let Some(last) = last {
        text += &format!(". The last is {} s old", age(last).as_secs());
    }
    output.print(&value, text)
}

/// Fails if the archive is another network's. An archive that is down must not keep a follower from
/// serving readers, so any other outcome passes, and the follower reports it as it runs.
pub async fn open_for_follower(
    url: Option<String>,
    access: Access,
    committee: &Arc<Committee>,
    data: &Path,
) -> Result<Option<Archive>> {
    let Some(url) = url else { return Ok(None) };
    // A directory that a first start cannot make is likely to be mistyped. One that is only read may
    // have yet to be made or mounted, and a wiped follower has other sources.
    let may_go_on = access == Access::Read || data.join("log").exists();
    let archive = match open(&url, access, committee.clone().into()) {
        Err(_) if may_go_on && matches!(url.parse(), Ok(Location::Directory(_))) => {
            tracing::warn!(archive = url, "cannot use this directory, and goes on until it can");
            open(&url, Access::Await, committee.clone().into())?
        }
        opened => opened?,
    };
    match tokio::time::timeout(std::time::Duration::from_secs(5), archive.head()).await {
        Ok(Err(error @ larkspur_archive::Error { fault: Fault::Foreign(_), .. })) => {
            Err(anyhow!("the archive's {error}")).advise(
                "check --committee, or give each network an archive of its own. Every \
                 `larkspur dev` makes a new network",
            )
        }
        _ => Ok(Some(archive)),
    }
}
