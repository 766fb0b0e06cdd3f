//! A payments application on Larkspur's log. Its README is the manual.
//!
//! `command` parses payloads, `payments` is the state machine, `summary` gives the state hash,
//! `database` keeps it all on disk, `directory` replaces a damaged database, and `http`
//! answers questions about the state.

mod command;
mod database;
mod directory;
mod http;
mod payments;
mod summary;

use std::{
    env, fs,
    future::pending,
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use larkspur_api::server;
use larkspur_application::{
    Error, Finality, Runner,
    client::{
        Client, Options,
        proof::{Committee, PublicKey},
    },
};
use larkspur_ethereum::Ethereum;
use serde_json::json;
use tokio::net::TcpListener;

use crate::{database::Database, directory::Directory, payments::Payments};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How many threads read and hash balances.
const EXECUTION_THREADS: usize = 4;

/// Accounts, balances and transfers, executed from Larkspur's log.
#[derive(Parser)]
enum Cli {
    /// Execute the log, and answer questions about the results over HTTP
    Run(Run),
    /// Check that the balances in a stopped copy's directory give its state hash
    Audit {
        #[arg(long, value_name = "DIR", default_value = "larkspur-payments")]
        data: PathBuf,
    },
}

#[derive(clap::Args)]
struct Run {
    /// The committee file
    #[arg(long, value_name = "FILE", env = "LARKSPUR_COMMITTEE")]
    #[arg(default_value = "larkspur-dev/committee.json")]
    committee: PathBuf,
    /// The public key that may deposit, as `larkspur sender-key` prints it. All copies need the same
    #[arg(long, value_name = "HEX")]
    issuer: PublicKey,
    /// The database's directory. It is made if missing
    #[arg(long, value_name = "DIR", default_value = "larkspur-payments")]
    data: PathBuf,
    /// Where to serve HTTP
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7700")]
    listen: SocketAddr,
    /// Read the log from this follower. Repeat it to name more [default: any member]
    #[arg(long, value_name = "URL")]
    follower: Vec<String>,
    /// On a network that settles on Ethereum: a JSON-RPC node that you trust to say what is final
    #[arg(long, value_name = "URL", env = "LARKSPUR_ETHEREUM_URL", hide_env_values = true)]
    ethereum_url: Option<String>,
    /// Execute only what the ledger has settled
    // Gains a log that no number of faulty members can revoke. Off because it runs up to two rounds
    // behind. Turn it on where finality matters more than delay. Its cost was not measured (journal
    // 130).
    #[arg(long)]
    settled_only: bool,
}

fn main() -> Result<()> {
    // A thread of its own writes the logs, and lines are dropped if stderr is not read.
    let (stderr, _flush) = tracing_appender::non_blocking(std::io::stderr());
    let logs = tracing_subscriber::fmt().with_writer(stderr).with_ansi(false);
    // Any client can make the HTTP/2 library warn, as often as it likes.
    logs.with_env_filter("warn,h2=off,hickory=off").init();
    match Cli::parse() {
        Cli::Run(args) => run(args),
        Cli::Audit { data } => audit(&data),
    }
}

/// It needs no orderly shutdown, so any signal may stop it.
#[tokio::main(worker_threads = 2)]
async fn run(args: Run) -> Result<()> {
    let path = args.committee.display();
    let committee = fs::read_to_string(&args.committee).with_context(|| {
        format!("cannot read {path}: pass --committee, or start `larkspur dev`")
    })?;
    let committee = Arc::new(Committee::from_json(&committee)?);
    let is_on_ethereum = committee.file().ledger.contract().is_some();
    let url = args.ethereum_url.filter(|_| is_on_ethereum);
    let node = url.map(|url| Ethereum::new(&url, committee.clone())).transpose()?;
    let sees_rounds = !is_on_ethereum || node.is_some();
    ensure!(
        sees_rounds || !args.settled_only,
        "this network settles on Ethereum: pass --ethereum-url, or leave out --settled-only"
    );
    if !sees_rounds {
        tracing::warn!("without --ethereum-url, this copy cannot tell what is settled");
    }
    let ethereum = node.map(|node| Arc::new(node) as _);
    let options = Options { follower_urls: args.follower, ethereum, ..Options::default() };
    let client = Client::new(committee, options)?;
    let finality = if args.settled_only { Finality::Settled } else { Finality::Certified };
    let runner = Runner::new(client.clone(), finality);

    rayon::ThreadPoolBuilder::new().num_threads(EXECUTION_THREADS).build_global()?;
    let directory = Directory::lock(&args.data)?;
    let database = directory.open()?;
    let payments = Payments::open(database.clone(), args.issuer).map_err(|it| anyhow!(it))?;
    let listener = TcpListener::bind(args.listen).await;
    let listener =
        listener.with_context(|| format!("cannot use {}: pass --listen", args.listen))?;
    println!("{}", json!({ "url": format!("http://{}", listener.local_addr()?) }));
    let mut router = http::router(database.clone(), client, runner.heads(), sees_rounds);
    if args.settled_only
        && let Some(saved) = database.snapshot().cursor().map_err(|it| anyhow!(it))?
    {
        router = http::once_settled(router, saved.executed().height, runner.heads());
    }
    tokio::spawn(server::serve(listener, router, server::Options::default(), pending()));
    let damage = tokio::select! {
        damage = database.damage() => damage,
        Err(error) = runner.run(payments) => match error {
            Error::Application(_) => database.find_damage().ok_or(error)?,
            _ => return Err(error.into()),
        },
    };
    directory.report_damage(damage)?;
    // Starting afresh ends every thread and request that still holds the damaged database.
    let error = process::Command::new(env::current_exe()?).args(env::args_os().skip(1)).exec();
    Err(error).context("the database is damaged: start again, and the log will be executed again")
}

fn audit(data: &Path) -> Result<()> {
    ensure!(data.is_dir(), "{} does not exist: pass --data", data.display());
    let directory = Directory::lock(data)?;
    let audited = Database::open(&directory.database_path()).and_then(|it| payments::audit(&it));
    let summary = audited.map_err(|it| anyhow!(it))?.context("this directory holds no state")?;
    let (hash, accounts) = (summary.state_hash(), summary.accounts);
    let supply = summary.supply.to_string();
    println!("{}", json!({ "state_hash": hash, "accounts": accounts, "supply_cents": supply }));
    Ok(())
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// The test holds the only address that it names, so a copy that does not refuse fails to listen.
    #[test]
    fn settled_only_is_refused_on_ethereum_before_anything_is_made() {
        let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4).on_chain());
        let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (listen, mut file) = (taken.local_addr().unwrap(), fixture.committee.file().clone());
        file.ledger.url = format!("http://{listen}");
        file.members.iter_mut().for_each(|it| it.url = file.ledger.url.clone());
        let [committee, data] = ["committee.json", "data"].map(|it| dir.path().join(it));
        fs::write(&committee, serde_json::to_string(&file).unwrap()).unwrap();
        let (issuer, follower) = (fixture.sender.public(), Vec::new());
        let args = Run {
            committee,
            issuer,
            data: data.clone(),
            listen,
            follower,
            ethereum_url: None,
            settled_only: true,
        };
        let error = run(args).unwrap_err().to_string();
        assert!(error.contains("leave out --settled-only"), "{error}");
        assert!(!data.exists());
    }
}
