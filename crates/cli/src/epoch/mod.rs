//! Changes of committee: docs/operate/changes.md.

mod keys;
mod plan;
mod show;
mod sign;
mod submit;

use std::{path::PathBuf, time::SystemTime};

use anyhow::Context;
use larkspur_client::{Client, Code, Options};
use larkspur_member::{Config, KeyRing, operator, protocol};
use larkspur_proof::{Committees, Plan, codec::Codec};

pub use self::{plan::successor_of, show::changes};
use crate::{
    common::{Advise, CommitteeArg, Exit, Failure, Output, Result, TrustArgs},
    setup::create_json,
    user::{self, Listing, OutArgs},
};

/// Change the committee's members, keys, addresses, limits or protocol, and follow such changes
///
/// Anyone runs `plan`. Each operator of the current and of the next committee runs `show`, and then
/// `sign`. Anyone runs `submit` on the signed copies.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Fetch(FetchArgs),
    Plan(Box<plan::Args>),
    Show(show::Args),
    Sign(sign::Args),
    Submit(submit::Args),
    NewKeys(keys::NewArgs),
    RetireKeys(keys::RetireArgs),
    /// Print the version of the members' protocol that this binary speaks
    Protocol {
        /// Fail unless this binary accepts this member's configuration file
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
    },
}

/// Fetch and verify the closing proofs that lead from the committee file to the newest committee
///
/// It asks the ledger and the members, and lists the epochs. With --out, it saves the proofs, for
/// `larkspur verify --closing-proofs` and other offline verifiers.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur epoch fetch --out epochs.lkcp --overwrite")]
struct FetchArgs {
    /// Also save the newest committee file here, for those who are to pin it. The file must not exist
    #[arg(long, value_name = "FILE")]
    committee_out: Option<PathBuf>,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    match args.command {
        Command::Fetch(args) => fetch(args, output).await,
        Command::Plan(args) => plan::run(*args, output).await,
        Command::Show(args) => show::run(args, output).await,
        Command::Sign(args) => sign::run(args, output).await,
        Command::Submit(args) => submit::run(args, output).await,
        Command::NewKeys(args) => keys::make(args, output).await,
        Command::RetireKeys(args) => keys::retire(args, output).await,
        Command::Protocol { config } => {
            config.as_deref().map(Config::load).transpose()?;
            output.print(&protocol(), protocol())
        }
    }
}

/// A client, and all the committees that the network knows of now.
async fn ask_network(trusted: &TrustArgs) -> Result<(Client, Committees)> {
    let client = user::connect(trusted, Options::default())?;
    let known = client.refresh_committees().await.map_err(|error| match error.code() {
        Some(Code::Unreachable) => user::explain(error).advise(
            "see who is up with `larkspur status`. If the ledger is down and the committee file's \
             members have all left or moved, pass --closing-proofs with the file `closing-proofs` \
             from a current member's data directory",
        ),
        _ => user::explain(error),
    })?;
    Ok((client, known))
}

/// An operator's own member, which must be running.
#[derive(clap::Args)]
struct MemberArgs {
    /// Your member's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl MemberArgs {
    async fn load(&self) -> Result<(Config, KeyRing, Committees)> {
        let config = Config::load(&self.config).advise("see docs/operate/configuration.md")?;
        let keys = KeyRing::load(&config).advise("run this as the user that runs the member")?;
        let mut known = CommitteeArg { path: config.committee.clone() }.load()?.into();
        (operator::learn_from_member(&config, &mut known).await)
            .with_context(|| format!("cannot ask your member at {}", config.admin_listen))
            .advise("start the member, and run this on its machine")?;
        Ok((config, keys, known))
    }
}

/// One plan, with the signatures of all its copies.
fn read_plan(copies: &[PathBuf]) -> Result<Plan> {
    let mut merged = None::<Plan>;
    for path in copies {
        let (bytes, name) = (user::read(path)?, path.display());
        let copy = Plan::from_bytes(bytes).with_context(|| format!("{name} is not a plan"));
        let copy = copy.map_err(invalid).advise("give a .lkpl file, which is binary")?;
        let merge = merged.get_or_insert_with(|| copy.clone()).merge(&copy);
        (merge.with_context(|| format!("{name} does not go with {}", copies[0].display())))
            .map_err(invalid)
            .advise("give only the signed copies of one plan")?;
    }
    Ok(merged.context("no plan was given")?)
}

pub fn invalid(error: impl Into<anyhow::Error>) -> Failure {
    Failure::new(Exit::Invalid, error)
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

async fn fetch(args: FetchArgs, output: Output) -> Result {
    args.out.check()?;
    let (_, known) = ask_network(&args.committee).await?;
    if args.out.is_given() {
        args.out.write(None, "lkcp", &known.closing_proofs())?;
    }
    if let Some(path) = &args.committee_out {
        create_json(path, known.newest().file())?;
    }
    let listing = Listing::of(&known);
    output.print(&listing, &listing)
}
