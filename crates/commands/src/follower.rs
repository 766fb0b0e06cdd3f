use std::{net::SocketAddr, num::NonZero, path::PathBuf, time::Duration};

use anyhow::{anyhow, ensure};
use futures::{FutureExt, future::select_all};
use larkspur_api::server::{self, Tls};
use larkspur_archive::Access;
use larkspur_base::Backend;
use larkspur_ethereum::Ethereum;
use larkspur_follower::{Begin, Config, Error, Follower, OpenError, Upstream};
use serde_json::json;

use crate::{
    archive,
    common::{
        Advise, CommitteeArg, Exit, Failure, NodeArg, Output, Result, bind, for_client,
        reload_tls_on_hangup, reserve_descriptors, stop_signal,
    },
};

/// A look-up of an old entry mostly waits for the disk, and serving readers is all that a follower is for.
const READ_THREADS: usize = 2 * server::MAX_PARTY_THREADS;

/// Run a follower: verify and store the log, and serve it to readers as a member does
///
/// It has no key and no vote, so anyone may run one. It serves feeds, look-ups and the explorer,
/// and stops serving, with evidence, if it sees the log fork.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    committee: CommitteeArg,
    #[command(flatten)]
    node: NodeArg,
    /// The follower's directory. It is made if missing. Evidence goes to alarms/ in it
    #[arg(long, value_name = "DIR", default_value = "larkspur-follower")]
    data: PathBuf,
    /// Where to serve gRPC, HTTP/JSON, the explorer and /metrics
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7800")]
    listen: SocketAddr,
    /// Also serve /livez, /readyz and /metrics here, on a thread that no client shares
    #[arg(long, value_name = "ADDR")]
    admin_listen: Option<SocketAddr>,
    /// Also serve settlement proofs, rounds and the settled log here, as the ledger does
    // Takes those reads off the ledger, and checks them against the log. Off because it needs a second
    // port, and keeps a copy of each round. Turn it on where clients fetch proofs (journal 860).
    #[arg(long, value_name = "ADDR")]
    ledger_listen: Option<SocketAddr>,
    /// Read from this follower or member. Repeat it to name more [default: any member]
    #[arg(long, value_name = "URL")]
    source: Vec<String>,
    /// Read from the ledger alone, and so hold only what is settled
    // Gains a log that no number of faulty members can revoke. Off because it runs up to two rounds
    // behind. Turn it on where finality matters more than delay. Its cost was not measured (journal
    // 130).
    #[arg(long, conflicts_with = "source")]
    settled_only: bool,
    /// Begin an empty directory at the last settled batch, instead of at the first batch
    // Saves the time and disk of fetching the whole log; the gain was not measured. Off because the
    // follower then cannot answer for older transactions. Turn it on for a new follower of an old
    // network whose readers need only what comes next (journal 206).
    #[arg(long)]
    skip_history: bool,
    /// Delete settled batches that are older than this [default: keep everything]
    // Bounds the disk, which grows by 55 GB an hour at 40,000 transactions a second. Off because a
    // follower may be somebody's only copy of the log. Turn it on where it only serves recent
    // batches (journal 633).
    #[arg(long, value_name = "SECONDS", value_parser = parse_retention)]
    retention_seconds: Option<u64>,
    /// With less free disk than this, wait for room. With less than twice this, prune sooner
    #[arg(long, value_name = "MIB", default_value_t = Config::MIN_FREE_DISK_MIB)]
    min_free_disk_mib: u32,
    /// Also write the whole log here: a directory, or s3://BUCKET/PREFIX with keys in
    /// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. It then prunes only what the archive has
    // Gains a copy of history that outlives the ledger's disks. Off because it grows for ever, by as
    // much as the log does. Turn it on for one follower for each archive (journal 650).
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Catch up from this archive before reading any member or source. It is named as --archive is
    // Gains a history that no member or ledger has to serve. Off because it needs somebody's
    // archive. Turn it on for a new follower of an old network (journal 650).
    #[arg(long, value_name = "URL", conflicts_with = "settled_only")]
    read_archive: Option<String>,
    /// The most feeds to serve at once
    #[arg(long, value_name = "N", default_value_t = Config::MAX_FEEDS)]
    max_feeds: usize,
    /// The most connections to keep open
    #[arg(long, value_name = "N", default_value = "10000")]
    max_connections: NonZero<usize>,
    /// Exit with code 6 at the first alarm, instead of staying up to serve the evidence
    // Lets a supervisor or script act on the exit code; there is no gain to measure. Off because a
    // process that stays up goes on serving the evidence. Turn it on where nothing reads its
    // metrics (journal 100 describes alarms).
    #[arg(long)]
    exit_on_alarm: bool,
    /// Serve TLS with this chain of certificates, in PEM
    // Gains privacy for look-ups in transit; proofs verify without it. Off because it needs a
    // certificate. Turn it on for any port that is reached over a public network. Its cost in speed
    // was not measured (journal 092).
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

/// Refuses 0, which many programs take for "no limit".
pub fn parse_retention(text: &str) -> anyhow::Result<u64> {
    let seconds = text.parse()?;
    ensure!(seconds > 0, "0 does not mean for ever: to keep as little as possible, pass 1");
    Ok(seconds)
}

#[tokio::main]
pub async fn run(args: Args, output: Output) -> Result {
    let upstream = match (args.settled_only, args.source.is_empty()) {
        (true, _) => Upstream::Ledger,
        (false, true) => Upstream::Members,
        (false, false) => Upstream::Servers(args.source),
    };
    let tls_files = args.tls_certificate.zip(args.tls_key);
    let server = server::Options {
        limits: server::Limits {
            threads: READ_THREADS,
            ..server::Limits::for_connections(args.max_connections.get())
        },
        tls: tls_files.map(|(chain, key)| Tls::from_pem_files(&chain, &key)).transpose()?,
        ..server::Options::default()
    };
    let committee = args.committee.load()?;
    let node = args.node.require(&committee)?;
    let archive =
        archive::open_for_follower(args.archive, Access::Write, &committee, &args.data).await?;
    let read_archive =
        archive::open_for_follower(args.read_archive, Access::Read, &committee, &args.data).await?;
    let config = Config {
        archive,
        read_archive,
        upstream,
        begin: if args.skip_history { Begin::Settled } else { Begin::First },
        retention: args.retention_seconds.map(Duration::from_secs),
        min_free_disk_bytes: u64::from(args.min_free_disk_mib) << 20,
        max_feeds: args.max_feeds,
        server,
        ..Config::new(committee, args.data)
    };
    serve(
        config,
        node,
        args.listen,
        args.admin_listen,
        args.ledger_listen,
        args.exit_on_alarm,
        output,
    )
    .await
}

/// Runs a follower or a watcher until a signal stops it.
pub async fn serve(
    mut config: Config,
    node: Option<Ethereum>,
    listen: SocketAddr,
    admin_listen: Option<SocketAddr>,
    ledger_listen: Option<SocketAddr>,
    exit_on_alarm: bool,
    output: Output,
) -> Result {
    reload_tls_on_hangup(config.server.tls.clone())?;
    reserve_descriptors(config.server.limits.connections)?;
    let (role, data) = (config.role.name(), config.data.clone());
    let scheme = if config.server.tls.is_some() { "https" } else { "http" };
    let archives = config.read_archive.iter().chain(&config.archive).cloned().collect();
    let node = node.map(|node| node.with_archives(archives));
    config.ethereum = for_client(node.clone());
    let backend: &dyn Backend = match &node {
        Some(node) => node,
        None => &larkspur_ledger::StandInBackend,
    };
    let follower = match Follower::open(config, backend) {
        Err(error @ Error::Url(_)) => {
            Err(error).advise("write a source like http://127.0.0.1:7800")
        }
        Err(error @ Error::Open(OpenError::Committee { .. })) => Err(error).advise(format!(
            "check --committee, or give each network a --data directory of its own. Every \
             `larkspur dev` makes a new network, so remove {} after restarting that",
            data.display()
        )),
        Err(error @ Error::Open(OpenError::Disk(_))) if !data.is_file() => {
            Err(error).advise(format!("make room or repair the disk, then start the {role} again"))
        }
        Err(error @ Error::Open(OpenError::Version { .. })) => {
            Err(error).advise("run the release that last used this directory, or a later one")
        }
        opened => opened.advise(format!("give each {role} a --data directory of its own")),
    }?;
    let (listener, stop, mut alarms) = (bind(listen).await?, stop_signal()?, follower.alarms());
    if let Some(address) = admin_listen {
        tokio::spawn(follower.serve_admin(bind(address).await?));
    }
    let url = format!("{scheme}://{}", listener.local_addr()?);
    let (mut urls, mut text) = (json!({ "url": url }), format!("The {role} serves at {url}/"));
    let mut tasks = Vec::new();
    if let Some(address) = ledger_listen {
        let listener = bind(address).await?;
        let url = format!("{scheme}://{}", listener.local_addr()?);
        text = format!("{text}, and what is settled at {url}/");
        urls["ledger_url"] = url.into();
        tasks.push(follower.serve_ledger(listener).boxed());
    }
    tasks.push(follower.run(listener).boxed());
    output.print(&urls, format!("{text}. Ctrl-C stops it."))?;
    tokio::select! {
        () = stop => Ok(()),
        (Err(error), ..) = select_all(tasks) => {
            Err(error).advise(format!("make room or repair the disk, then start the {role} again"))
        }
        Ok(alarms) = alarms.wait_for(|alarms| !alarms.is_empty()), if exit_on_alarm => {
            let proof = alarms[0].files.iter().map(|name| data.join("alarms").join(name));
            let proof: Vec<_> = proof.map(|path| path.display().to_string()).collect();
            Err(Failure::new(Exit::Violation, anyhow!("{}", alarms[0].summary))
                .advise(format!("accept no more pre-confirmations, and keep {}", proof.join(" and "))))
        }
    }
}
