//! A member's last step: its configuration, and the one founding disk that its keys ever get.

use std::{
    fs,
    net::SocketAddr,
    path::{self, Path, PathBuf},
    sync::Arc,
};

use anyhow::anyhow;
use futures::future::join_all;
use larkspur_client::{Client, Code, Error, Options};
use larkspur_member::{Config, KeyRing, Keys};
use larkspur_proof::{Committee, Digest, Height};
use serde_json::json;

use super::{committee, create, create_dir, create_json, permit};
use crate::common::{Advise, Exit, Failure, Output, Result};

const START_EMPTY: &str = "start the member on an empty disk, and it will recover from the others. \
    `larkspur setup join --empty-disk` prepares that. See \"A lost disk\" in docs/operate/runbook.md";
const JOIN_AGAIN: &str = "fix that, and join again with the same flags. An https URL needs the \
    system's trusted roots (the package ca-certificates), or SSL_CERT_FILE";

/// About 680 payments a second at each member, or 23 GB a day.
const ANONYMOUS_KIB_PER_SECOND: u32 = 256;

/// Step 4, for a member: write its configuration, and make its founding disk
///
/// Keys get one founding disk, before they first sign. A second could fork the log, and is
/// refused.
#[derive(clap::Args)]
pub struct Args {
    /// The directory with member.key. It gets committee.json, and member.toml unless that is there
    #[arg(long)]
    dir: PathBuf,
    /// The committee file that you checked
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// The fingerprint that all operators agreed on
    #[arg(long, value_name = "HEX")]
    fingerprint: Digest,
    /// Make no founding disk. For a member that starts late, or has lost its machine
    // Makes the member recover before it votes, so that it cannot contradict what its key has
    // signed; there is no gain to measure. Off because a new network needs a quorum of founding
    // disks to start. Turn it on whenever the network is already running (journal 042).
    #[arg(long)]
    empty_disk: bool,
    /// Follow a running network, to get a seat in a later epoch. Give its FIRST committee file
    // There is no gain to measure. Off because founders have their seats from the start. Turn it on for
    // a new member, and for a spare (journal 840).
    #[arg(long)]
    standby: bool,
    /// The directory of the member's log [default: data, in --dir]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// A directory on another disk, for the second copy of what the member has signed
    // Keeps what the member has signed when one disk comes back old or empty; there is no gain in
    // speed to measure. Off because it needs a second disk, and each sync then waits for the slower
    // one. Turn it on wherever there is a second disk (journal 189).
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
    /// On a network that settles on Ethereum: your own JSON-RPC node
    #[arg(long, value_name = "URL")]
    ethereum_url: Option<String>,
    /// Where other members connect [default: 0.0.0.0:7100]
    #[arg(long, value_name = "ADDR")]
    peer_listen: Option<SocketAddr>,
    /// Where clients connect [default: 0.0.0.0:7200]
    #[arg(long, value_name = "ADDR")]
    api_listen: Option<SocketAddr>,
    /// Where health checks and metrics are served. Keep it private [default: 127.0.0.1:7300]
    #[arg(long, value_name = "ADDR")]
    admin_listen: Option<SocketAddr>,
}

pub fn run(args: &Args, output: Output) -> Result {
    let committee = committee::load(&args.committee)?;
    require_fingerprint(&committee, &args.committee, args.fingerprint)?;
    let (key, path) = (args.dir.join("member.key"), args.dir.join("member.toml"));
    let keys = match path.exists() {
        true => KeyRing::load(&load_config(&path)?).map(|ring| ring.current().clone()),
        false => Keys::load(&key),
    };
    let keys = keys.advise("pass the directory of `larkspur setup member`")?;
    larkspur_member::require_first(&committee)?;
    let me = keys.first_seat(&committee);
    if me.is_none() && !args.standby {
        return Err(anyhow!("these keys are no member's in this committee")).advise(
            "tell all the other operators, and have the file assembled again. To join a network \
             that is running, pass --standby",
        );
    }
    if !args.empty_disk {
        require_unused((&key, &keys), &committee)?;
    }

    let config = configure(args, &path, &committee)?;
    if args.empty_disk {
        if permit::exists(&key) {
            permit::spend(&key)?;
        }
    } else {
        found(&key, &config, &committee)?;
    }
    let seat = me.map_or("Your member will stand by".into(), |me| format!("You are member {me}"));
    let (name, kib) = (path.display(), config.clients.anonymous_kib_per_second);
    let limit = kib.map_or(String::new(), |kib| {
        format!(
            "This member takes at most {kib} KiB a second from all clients without a token. To lift that,\n\
             raise or delete `anonymous_kib_per_second` in {name}, or issue tokens: see\n\
             docs/operate/credentials.md.\n\n"
        )
    });
    let json = json!({
        "member": me, "config": path, "founded": !args.empty_disk, "anonymous_kib_per_second": kib,
    });
    output
        .print(&json, format!("{limit}{seat}. Start it with:\n\n  larkspur member --config {name}"))
}

fn require_fingerprint(committee: &Committee, path: &Path, agreed: Digest) -> Result {
    let found = committee.fingerprint();
    if found == agreed {
        return Ok(());
    }
    let error = anyhow!("{} has the fingerprint {found}, not the agreed one", path.display());
    Err(Failure::new(Exit::Invalid, error).advise("use the file that all operators agreed on"))
}

/// The permit decides. Asking the network catches one that came back with a backup.
fn require_unused((key, keys): (&Path, &Keys), committee: &Arc<Committee>) -> Result {
    let reason = if !permit::exists(key) {
        "these keys have joined before"
    } else if keys.first_seat(committee).is_none() {
        if !has_had_a_seat(keys, committee).advise(JOIN_AGAIN)? {
            return Ok(());
        }
        "these keys already have a seat"
    } else if has_begun(committee).advise(JOIN_AGAIN)? {
        "this network has already certified batches"
    } else {
        return Ok(());
    };
    Err(anyhow!("{reason}, and a founding disk for keys that have signed could fork the log"))
        .advise(START_EMPTY)
}

/// Whether any member shows a valid certificate, or the ledger has taken one. No minority can forge
/// one to block a founding.
#[tokio::main(flavor = "current_thread")]
async fn has_begun(committee: &Arc<Committee>) -> Result<bool> {
    let client = Client::new(committee.clone(), Options::default())?;
    let members = join_all(committee.ids().map(|member| client.member_status(member)));
    let (members, ledger) = tokio::join!(members, client.ledger_status());
    let ledger_has_begun = match ledger {
        Ok(status) => status.posted_height > Height(0),
        // Only an old copy catches up (G22f).
        Err(error) => matches!(error, Error::Refused(it) if it.code == Code::CatchingUp),
    };
    Ok(ledger_has_begun || members.into_iter().flatten().any(|status| status.certified.is_some()))
}

#[tokio::main(flavor = "current_thread")]
async fn has_had_a_seat(keys: &Keys, first: &Arc<Committee>) -> Result<bool> {
    let known = Client::new(first.clone(), Options::default())?.refresh_committees().await?;
    Ok(known.all().iter().any(|committee| keys.member_in(committee).is_some()))
}

fn load_config(path: &Path) -> Result<Config> {
    Config::load(path).advise("see docs/operate/configuration.md")
}

/// Keeps the files that are there, so an operator may write its own, or try again.
fn configure(args: &Args, path: &Path, committee: &Committee) -> Result<Config> {
    if !path.exists() {
        let mut config = Config::new(
            args.peer_listen.unwrap_or(([0, 0, 0, 0], 7100).into()),
            args.api_listen.unwrap_or(([0, 0, 0, 0], 7200).into()),
            args.admin_listen.unwrap_or(([127, 0, 0, 1], 7300).into()),
        );
        config.ethereum_url.clone_from(&args.ethereum_url);
        if let Some(data) = &args.data {
            config.data = path::absolute(data)?;
        }
        config.mirror = args.mirror.as_ref().map(path::absolute).transpose()?;
        config.joins_later = args.standby;
        config.clients.anonymous_kib_per_second = Some(ANONYMOUS_KIB_PER_SECOND);
        match config.ethereum_url {
            // The URL may hold a provider's key.
            Some(_) => larkspur_store::key_file::create(path, &config.to_toml()?)?,
            None => create(path, &config.to_toml()?)?,
        }
    }
    let config = load_config(path)?;
    if let Some((flag, key)) = contradicted_flag(args, &config)? {
        return Err(anyhow!("--{flag} is not the `{key}` of {}", path.display()))
            .advise("that file is kept as it is: change it, or leave out the flag");
    }
    if config.committee.exists() {
        let there = committee::load(&config.committee)?;
        require_fingerprint(&there, &config.committee, args.fingerprint)?;
    } else {
        create_json(&config.committee, committee.file())?;
    }
    Ok(config)
}

/// A flag that was given and that `config` does not agree with, and its key there.
fn contradicted_flag(args: &Args, config: &Config) -> Result<Option<(&'static str, &'static str)>> {
    fn differs<T: PartialEq>(given: Option<T>, used: Option<T>) -> bool {
        given.is_some() && given != used
    }
    let absolute = |path: Option<&PathBuf>| path.map(path::absolute).transpose();
    let flags = [
        ("data", "data", differs(absolute(args.data.as_ref())?, absolute(Some(&config.data))?)),
        (
            "mirror",
            "mirror",
            differs(absolute(args.mirror.as_ref())?, absolute(config.mirror.as_ref())?),
        ),
        ("standby", "joins_later", args.standby && !config.joins_later),
        (
            "ethereum-url",
            "ethereum_url",
            differs(args.ethereum_url.as_ref(), config.ethereum_url.as_ref()),
        ),
        ("peer-listen", "peer_listen", differs(args.peer_listen, Some(config.peer_listen))),
        ("api-listen", "api_listen", differs(args.api_listen, Some(config.api_listen))),
        ("admin-listen", "admin_listen", differs(args.admin_listen, Some(config.admin_listen))),
    ];
    Ok(flags.into_iter().find_map(|(flag, key, differs)| differs.then_some((flag, key))))
}

/// The permit goes first: a crash in between leaves too few founding disks, never too many.
fn found(key: &Path, config: &Config, committee: &Committee) -> Result {
    let Config { data, mirror, .. } = config;
    require_usable(data).advise("fix that, or change `data` in member.toml, and join again")?;
    if let Some(mirror) = mirror {
        require_usable(mirror)
            .advise("fix that, or change `mirror` in member.toml, and join again")?;
    }
    permit::spend(key)?;
    larkspur_member::init_data(data, committee, &larkspur_ledger::StandInBackend)
        .advise(START_EMPTY)
}

/// Finds the everyday mistakes before they cost the permit.
fn require_usable(data: &Path) -> anyhow::Result<()> {
    create_dir(data)?;
    // A mount point counts as empty, though it has `lost+found`.
    let is_empty = fs::read_dir(data)?.all(|it| it.is_ok_and(|it| it.file_name() == "lost+found"));
    anyhow::ensure!(is_empty, "{} is not empty", data.display());
    let probe = data.join("probe");
    create(&probe, "")?;
    Ok(fs::remove_file(probe)?)
}
