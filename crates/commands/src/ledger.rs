mod new_key;
mod run_note;

use std::{
    fs,
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use larkspur_api::server::Tls;
use larkspur_archive::Access;
use larkspur_ledger::{Config, Directories, DiskError, Pruning, Restored, Service, ServiceError};
use larkspur_proof::Round;

use crate::{
    archive,
    common::{
        Advise, CommitteeArg, Failure, Output, Result, bind, exit_without_signer,
        reload_tls_on_hangup, reserve_descriptors, stop_signal,
    },
    follower::parse_retention,
};

/// The longest wait for witnesses after a start, however long rounds are: time for members' machines to
/// boot after a power cut.
const SIGNING_DELAY: Duration = Duration::from_secs(300);
/// A week, as only a transaction that expired within it can be proved dead.
const RETENTION_SECONDS: u64 = 7 * 86_400;
const MIN_FREE_DISK_MIB: u32 = 512;
const WRONG_DIRECTORY: &str = "start the ledger on the directory that it last used: on any other it \
    would contradict what it has signed. See \"The wrong directory\" in docs/operate/ledger.md";
const NAME_THE_MIRROR: &str = "name the mirror that the ledger last ran with, or its new place if \
    --data has not moved, with --mirror DIR. Unless it was named at set-up or has moved, it is beside \
    --data, with the same name and the ending -mirror. See \"The directories\" in docs/operate/ledger.md";
const DIVERGED: &str = "move away the directory that the network has not followed, and start again. \
    See \"The wrong directory\" in docs/operate/ledger.md";
const CHOICE_FILE: &str =
    "write only a round's number to it, in a folder that the ledger may change";

/// Run the stand-in base ledger, which settles certified batches and takes forced transactions
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    committee: CommitteeArg,
    #[command(flatten)]
    serve: Option<Serve>,
    #[command(flatten)]
    environment: Environment,
}

// A variable counts as a flag that was given, so among `Serve` it would make `restore` need all of those.
#[derive(clap::Args)]
struct Environment {
    /// Where to keep a small note for the next start on this machine, by which that notices old copies
    /// of both directories. It must outlast a boot, and no backup or snapshot of theirs should hold it
    #[arg(long, value_name = "DIR", env = "LARKSPUR_NOTE_DIR", default_value = "/var/tmp")]
    #[arg(alias = "runtime-dir")]
    note_dir: PathBuf,
    /// For tests only: also serve /stall and /resume there, with which any caller stops settlement
    // Lets a test stall settlement; there is no gain to measure. Off because the admin port has no
    // authentication, so that any web page could stall the ledger. Turn it on only in tests
    // (journal 257).
    #[arg(long, env = "LARKSPUR_TEST_CONTROLS")]
    test_controls: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    Restore(Restore),
    NewKey(new_key::Args),
}

/// Bring old or empty directories up to date from an archive, while the ledger is stopped
///
/// Use it only if both directories are lost. Then start the ledger on them: it takes the rest from the
/// members, and signs nothing until a quorum of them has called. It is safe to run again.
#[derive(clap::Args)]
struct Restore {
    #[command(flatten)]
    committee: CommitteeArg,
    /// The ledger's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A backup of the ledger's directory, of any age, or a new one
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Its second directory, on another disk
    #[arg(long, value_name = "DIR")]
    mirror: PathBuf,
    /// A directory, or s3://BUCKET/PREFIX with keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
    /// Repeat it to name more. Only a backup can be restored without one
    #[arg(long, value_name = "URL")]
    archive: Vec<String>,
    /// How many of the archives must have a batch before it is pruned. Without this, a backup is
    /// pruned only if a disk gets short, and only of what all the archives have
    #[arg(long, value_name = "N")]
    archive_copies: Option<NonZero<usize>>,
    /// Keep only the batches of this long
    #[arg(long, value_name = "SECONDS", default_value_t = RETENTION_SECONDS, value_parser = parse_retention)]
    retention_seconds: u64,
    /// As for the ledger. With less than a quarter of this free, wait until pruning has made room
    #[arg(long, value_name = "MIB", default_value_t = MIN_FREE_DISK_MIB)]
    min_free_disk_mib: u32,
}

#[derive(clap::Args)]
struct Serve {
    /// The ledger's key file, as `larkspur setup ledger` or `larkspur ledger new-key` writes it
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The ledger's directory, as `larkspur setup ledger` or `larkspur init` made it
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Required: its second directory, on another disk. Either is restored from the other
    // Optional only so that the error can say where set-up has put it.
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
    /// Where to serve gRPC and HTTP/JSON
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Where to serve /metrics, /livez and /readyz. Keep it private
    #[arg(long, value_name = "ADDR")]
    admin_listen: Option<SocketAddr>,
    /// How long a round lasts. Fractions are allowed
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    round_seconds: Duration,
    /// Refuse posts with less room than this, which is kept for forcing and for rounds
    #[arg(long, value_name = "MIB", default_value_t = MIN_FREE_DISK_MIB)]
    min_free_disk_mib: u32,
    /// Prune the batches that this archive has, and serve them from it. Repeat it to name more
    // Bounds the disks, which grow by 55 GB an hour at 40,000 transactions a second. Off because it
    // needs an archive, and old ids are then forgotten. Turn it on in production (journal 862).
    #[arg(long, value_name = "URL")]
    archive: Vec<String>,
    /// How many of the archives must have a batch before it is pruned
    #[arg(long, value_name = "N", default_value = "1", requires = "archive")]
    archive_copies: NonZero<usize>,
    /// With --archive, how long to keep batches and their ids, unless a disk is filling
    #[arg(long, value_name = "SECONDS", default_value_t = RETENTION_SECONDS)]
    #[arg(value_parser = parse_retention, requires = "archive")]
    retention_seconds: u64,
    /// Go on although an abandoned copy of the directory has signed in rounds up to the number in
    /// this file. The start deletes the file, and without it the flag does nothing. Read "The wrong
    /// directory" in docs/operate/ledger.md first
    // Lets the true directory go on after an abandoned copy has signed; there is no gain to
    // measure. Off because the receipts of that copy are then never honoured, and on a stale
    // directory it would lose final rounds. Use it only as docs/operate/ledger.md says (journals
    // 198 and 433).
    #[arg(long, value_name = "FILE")]
    disown_once: Option<PathBuf>,
    /// Serve TLS with this chain of certificates, in PEM
    // Gains privacy for forced transactions in transit; proofs verify without it. Off because it
    // needs a certificate. Turn it on for any port that is reached over a public network. Its cost
    // in speed was not measured (journal 092).
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args, output: Output) -> Result {
    match (args.command, args.serve) {
        (Some(Command::Restore(args)), _) => restore(args, output).await,
        (Some(Command::NewKey(args)), _) => new_key::run(args, output).await,
        (None, flags) => {
            let flags = flags.context("give --key, --data, --mirror and --listen")?;
            serve(&args.committee, flags, args.environment, output).await
        }
    }
}

async fn restore(args: Restore, output: Output) -> Result {
    let committee = args.committee.load()?;
    check_archives(&args.archive, args.archive_copies.unwrap_or(NonZero::<usize>::MIN))?;
    // One missing directory must not stop a restore from the others.
    let access = if args.archive.len() > 1 { Access::Await } else { Access::Read };
    let dirs = Directories { data: args.data, mirror: args.mirror };
    let open = |url: &String| archive::open(url, access, committee.clone().into());
    let archives = args.archive.iter().map(open).collect::<Result<Vec<_>>>()?;
    let config = Config {
        committee,
        key: larkspur_ledger::load_ledger_key(&args.key, exit_without_signer(output))?,
        dirs,
        // It closes no round of its own.
        round_length: Duration::from_secs(60),
        signing_delay: SIGNING_DELAY,
        disowned_through: Round(0),
        min_free_disk_bytes: u64::from(args.min_free_disk_mib) << 20,
        tls: None,
    };
    let restored =
        Service::restore(config, &archives, args.archive_copies, args.retention_seconds).await;
    let advice =
        "correct this and run it again, or name another archive: it goes on from where it is";
    let Restored { height, round, archive_height } =
        restored.map_err(|error| advised(error, advice))?;
    let mut text = format!("Restored up to batch {height} and round {round}.");
    if height < archive_height {
        text += &format!(
            " That is short of the archive's batch {archive_height}, as the archive lacks round {}. \
             The running ledger takes that from the members, and those batches from the archive.",
            round.next()
        );
    }
    let flag = if archives.is_empty() { "" } else { " with --archive" };
    text += &format!(" Start the ledger{flag} while the members run.");
    let json = serde_json::json!({ "height": height.0, "round": round.0, "archive_height": archive_height.0 });
    output.print(&json, text)
}

fn check_archives(urls: &[String], copies: NonZero<usize>) -> Result {
    if copies.get() > urls.len().max(1) {
        return Err(anyhow::anyhow!("--archive-copies is more than the number of archives"))
            .advise("repeat --archive");
    }
    larkspur_archive::Location::require_distinct(urls).advise("check each --archive")
}

async fn serve(
    committee: &CommitteeArg,
    args: Serve,
    environment: Environment,
    output: Output,
) -> Result {
    check_archives(&args.archive, args.archive_copies)?;
    let tls_files = args.tls_certificate.zip(args.tls_key);
    let tls = tls_files.map(|(chain, key)| Tls::from_pem_files(&chain, &key)).transpose()?;
    reload_tls_on_hangup(tls.clone())?;
    let mirror = args.mirror.context("the ledger has no default mirror").advise(NAME_THE_MIRROR)?;
    let key = larkspur_ledger::load_ledger_key(&args.key, exit_without_signer(output))?;
    let choice = args.disown_once.as_deref();
    let disowned = choice.map(read_disowned).transpose()?.flatten();
    let committee = committee.load()?;
    let dirs = Directories { data: args.data, mirror };
    let open = |url: &String| archive::open(url, Access::Await, committee.clone().into());
    let archives = args.archive.iter().map(open).collect::<Result<_>>()?;
    let pruning =
        Pruning { copies: args.archive_copies, retention_seconds: args.retention_seconds };
    let run_note = run_note::path(&environment.note_dir, &key, &committee)?;
    let service = Service::open(Config {
        committee,
        key,
        dirs,
        round_length: args.round_seconds,
        // Less than a round, so that what is forced meanwhile is still final within two.
        signing_delay: SIGNING_DELAY.min(args.round_seconds.saturating_mul(3) / 4),
        disowned_through: disowned.unwrap_or(Round(0)),
        min_free_disk_bytes: u64::from(args.min_free_disk_mib) << 20,
        tls,
    })
    .and_then(|service| service.with_run_note(&run_note))
    .map_err(|error| advised(error, "check the flags and the disk"))?
    .with_archives(archives, pruning);
    reserve_descriptors(service.max_connections())?;
    let api = bind(args.listen).await?;
    let admin = match args.admin_listen {
        Some(address) => Some(bind(address).await?),
        None => None,
    };
    let stop = stop_signal()?;
    // After all that can fail the start, and before anything is signed.
    if let Some((path, round)) = choice.zip(disowned) {
        delete_choice(path)?;
        tracing::warn!(%round, "disowning what another copy has signed up to this round");
    }
    tracing::info!(address = %api.local_addr()?, "the ledger is serving");
    let served =
        service.with_test_controls(environment.test_controls).serve(api, admin, stop).await;
    served.map_err(|error| advised(error, "repair the disk, and start the ledger again"))
}

/// Abandoned copies (G22c): the round that the operator has chosen, if the file exists.
fn read_disowned(path: &Path) -> Result<Option<Round>> {
    let read = || -> anyhow::Result<Option<Round>> {
        if !path.try_exists()? {
            tracing::warn!(file = %path.display(), "nothing is disowned, as there is no such file");
            return Ok(None);
        }
        Ok(Some(Round(fs::read_to_string(path)?.trim().parse()?)))
    };
    let round = read().with_context(|| format!("cannot read {}", path.display()));
    round.map_err(|error| Failure::from(error).advise(CHOICE_FILE))
}

/// The operator's choice holds for one start. A later one may be on an old copy, and would disown
/// what the chosen directory has signed since.
fn delete_choice(path: &Path) -> Result {
    fs::remove_file(path)
        .and_then(|()| larkspur_store::durable::sync_name(path))
        .with_context(|| format!("cannot delete {}", path.display()))
        .map_err(|error| Failure::from(error).advise(CHOICE_FILE))
}

fn advised(error: ServiceError, otherwise: &'static str) -> Failure {
    let advice = match error {
        ServiceError::Disk(DiskError::NotSetUp(_) | DiskError::OutOfDate(..)) => WRONG_DIRECTORY,
        ServiceError::Disk(DiskError::Diverged(..)) => DIVERGED,
        ServiceError::Disk(DiskError::OldFormat(_) | DiskError::Version(..)) => {
            "run the version that made this directory"
        }
        ServiceError::Disk(DiskError::RunNote(..)) => {
            "repair that place, or move the note to a folder that the ledger may write to, and name \
             that with --note-dir"
        }
        ServiceError::KeyNotAccepted(..) => {
            "start it with the key that the newest committee file names, or with the next one: see \
             docs/operate/keys.md"
        }
        ServiceError::RunsTwice(_) => "stop that one first",
        ServiceError::SurplusSlots(_) => {
            "if they were copied while the ledger ran, start on the current ones, or run \
             `larkspur ledger restore` on them; only if the note is of an abandoned copy, use \
             --disown-once. See \"The directories\" in docs/operate/ledger.md"
        }
        ServiceError::NotDisowned(_) => {
            "start on the directory that has that round, or give --disown-once its number"
        }
        _ => otherwise,
    };
    Failure::from(error).advise(advice)
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
