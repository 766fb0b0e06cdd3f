use std::{net::SocketAddr, path::PathBuf, time::Duration};

use larkspur_archive::Access;
use larkspur_follower::Config;

use crate::{
    archive,
    common::{AccountArgs, CommitteeArg, NodeArg, Output, Result},
    follower,
};

/// Watch the committee and the ledger, and raise an alarm with proof if they break a promise
///
/// A watcher is a follower of all members that also posts certified batches to the ledger if the
/// committee does not. It needs no key, and takes in clients' pre-confirmations to check.
///
/// On Ethereum only watchers post, so a watcher needs a node and a funded account.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    committee: CommitteeArg,
    #[command(flatten)]
    node: NodeArg,
    #[command(flatten)]
    account: AccountArgs,
    /// The watcher's directory. It is made if missing. Evidence goes to alarms/ in it
    #[arg(long, value_name = "DIR", default_value = "larkspur-watch")]
    data: PathBuf,
    /// Where to take pre-confirmations, and serve /v1/status and /metrics
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7900")]
    listen: SocketAddr,
    /// Also serve /livez, /readyz and /metrics here, on a thread that no client shares
    #[arg(long, value_name = "ADDR")]
    admin_listen: Option<SocketAddr>,
    /// Also serve settlement proofs, rounds and the settled log here, as the ledger does
    // Takes those reads off the ledger, and checks them against the log. Off because it needs a second
    // port, and keeps a copy of each round. Turn it on where clients fetch proofs (journal 860).
    #[arg(long, value_name = "ADDR")]
    ledger_listen: Option<SocketAddr>,
    /// How long to keep batches. Those that are not settled are kept regardless
    #[arg(long, value_name = "SECONDS", default_value_t = Config::WATCHER_RETENTION.as_secs())]
    #[arg(value_parser = follower::parse_retention)]
    retention_seconds: u64,
    /// With less free disk than this, wait for room. With less than twice this, prune sooner
    #[arg(long, value_name = "MIB", default_value_t = Config::MIN_FREE_DISK_MIB)]
    min_free_disk_mib: u32,
    /// Also write the whole log here, as `larkspur follower --archive` does
    // Spares a small network a follower of its own. Off because it grows for ever. Turn it on for one
    // process for each archive (journal 650).
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Exit with code 6 at the first alarm, instead of watching on
    // Lets a supervisor or script act on the exit code; there is no gain to measure. Off because a
    // process that stays up goes on serving the evidence and taking claims. Turn it on where
    // nothing reads its metrics (journal 100 describes alarms).
    #[arg(long)]
    exit_on_alarm: bool,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args, output: Output) -> Result {
    let committee = args.committee.load()?;
    let node = args.node.require(&committee)?.map(|node| args.account.pay_for(node)).transpose()?;
    let config = Config {
        archive: archive::open_for_follower(args.archive, Access::Write, &committee, &args.data)
            .await?,
        retention: Some(Duration::from_secs(args.retention_seconds)),
        min_free_disk_bytes: u64::from(args.min_free_disk_mib) << 20,
        ..Config::watcher(committee, args.data)
    };
    follower::serve(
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
