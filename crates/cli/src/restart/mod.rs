//! Going on after a disaster: docs/operate/restart.md. The rules are in docs/spec/restart.md.

mod announce;
mod approve;
mod closing;
mod gather;
mod ledger;
mod plan;
mod sign;
mod submit;
mod survivors;

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use larkspur_client::{Client, Options};
use larkspur_commands::present;
use larkspur_member::{
    Config, KeyRing, RunError,
    restart::{Loss, Stopped},
};
use larkspur_proof::{Committee, Height, MemberSet, PublicKey, codec::Codec, restart::RestartPlan};
use larkspur_store::{OpenError, small_file};

use self::ledger::Ledger;
use crate::{
    common::{Advise, CommitteeArg, Exit, Failure, Output, Result},
    epoch::invalid,
    user::OutArgs,
};

/// Surviving batches are held in memory.
const MAX_FILE_MIB: u64 = 16 << 10;

/// Go on with a new committee, after more than f members have lost their data
///
/// This is for a network that cannot recover by itself, and it can lose confirmations. Follow
/// docs/operate/restart.md. Holders of pre-confirmations need only `present`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Gather(gather::Args),
    Plan(Box<plan::Args>),
    Approve(approve::Args),
    Announce(announce::Args),
    Present(present::Args),
    Sign(sign::Args),
    Submit(submit::Args),
}

#[tokio::main]
pub async fn run(args: Args, output: Output) -> Result {
    match args.command {
        Command::Gather(args) => gather::run(args, output).await,
        Command::Plan(args) => plan::run(*args, output).await,
        Command::Approve(args) => approve::run(args, output).await,
        Command::Announce(args) => announce::run(args, output).await,
        Command::Present(args) => present::run(args, output).await,
        Command::Sign(args) => sign::run(args, output).await,
        Command::Submit(args) => submit::run(args, output).await,
    }
}

/// An operator's own member, old or new.
struct Own {
    config: Config,
    keys: KeyRing,
    first: std::sync::Arc<Committee>,
}

impl Own {
    fn load(path: &Path) -> Result<Self> {
        let config = Config::load(path).advise("see docs/operate/configuration.md")?;
        let keys = KeyRing::load(&config).advise(
            "run this as the user that runs the member. If its key is gone, restore it from the backup",
        )?;
        let first = CommitteeArg { path: config.committee.clone() }.load()?;
        Ok(Self { config, keys, first })
    }

    fn stopped(&self) -> Result<Stopped<'_>> {
        Stopped::open(&self.config, &self.keys, &self.first).map_err(|error| match error {
            RunError::Open(OpenError::Locked(_)) => refused(anyhow!("your member is running"))
                .advise("stop it, and keep its service manager from starting it again"),
            other => Failure::from(other).advise("check `data` and `mirror` in its configuration"),
        })
    }

    /// What its disks show to be lost, when the ledger has the batches up to `base` (Z5).
    fn loss(&self, stopped: &Stopped, current: &Committee, base: Height) -> Result<Option<Loss>> {
        Ok(match (stopped.loss(base)?, self.keys.seat_in(current)) {
            (None, Some(seat)) => stopped.lost_block(base, current.epoch(), seat.me)?,
            (loss, _) => loss,
        })
    }

    /// Whether this is its identity key in `committee`.
    fn has_key(&self, key: &PublicKey, committee: &Committee) -> bool {
        let entry = self.keys.seat_in(committee).and_then(|seat| committee.member(seat.me));
        entry.is_some_and(|it| it.identity_key == *key)
    }

    async fn ledger(&self) -> Result<Ledger> {
        let options = Options { ledger_url: self.config.ledger_url.clone(), ..Options::default() };
        let url = options.ledger_url.clone();
        Ledger::new(Client::new(self.first.clone(), options)?, url).await
    }
}

/// The argument that every step after `plan` has.
#[derive(clap::Args)]
struct PlanArg {
    /// The plan, from `larkspur restart plan`
    plan: PathBuf,
}

impl PlanArg {
    fn read(&self) -> Result<RestartPlan> {
        read(&self.plan, "lkrp")
    }
}

/// The one way past the rule that a restart keeps every confirmation that it can see (Z10).
#[derive(clap::Args)]
struct DropArg {
    /// Go on although a new plan could keep more confirmations
    // There is no gain to measure. Off because it drops confirmations that are known to exist. Use it once
    // too many have signed for a new plan, or holders have had a second window (journal 3300).
    #[arg(long)]
    drop_confirmations: bool,
}

impl DropArg {
    /// Fails with `refusal`, or with the flag only warns of it.
    fn refuse_or_warn(&self, (reason, advice): (String, String), output: Output) -> Result {
        if !self.drop_confirmations {
            return Err(refused(anyhow!(reason)).advise(advice));
        }
        output.progress(format_args!("WARNING: {reason}.\n"));
        Ok(())
    }
}

fn read<T: Codec>(path: &Path, extension: &str) -> Result<T> {
    let bytes = small_file::read_at_most(path, MAX_FILE_MIB)
        .with_context(|| format!("cannot read {}", path.display()))?;
    (T::from_bytes(bytes).with_context(|| format!("cannot use {}", path.display())))
        .map_err(invalid)
        .advise(format!("give a .{extension} file of `larkspur restart`, and copy it as binary"))
}

/// A member's file is named after it by default, so that those of all operators can lie side by side.
fn write(out: OutArgs, name: (&str, &str), value: &impl Codec) -> Result<PathBuf> {
    write_unless(out, name, value, |_| false)
}

/// The same, but a file that is there stays if it is as good.
fn write_unless<T: Codec>(
    out: OutArgs,
    (name, extension): (&str, &str),
    value: &T,
    is_as_good: impl Fn(T) -> bool,
) -> Result<PathBuf> {
    let is_as_good = |old: &[u8]| T::from_bytes(old.to_vec()).is_ok_and(&is_as_good);
    let stem = name.replace(|it: char| !it.is_alphanumeric(), "-");
    out.write_once(&format!("{stem}.{extension}"), &value.to_bytes(), is_as_good)
}

fn names(committee: &Committee, members: MemberSet) -> String {
    let names = members.iter().filter_map(|id| Some(committee.member(id)?.name.as_str()));
    Some(Vec::from_iter(names).join(", ")).filter(|it| !it.is_empty()).unwrap_or("nobody".into())
}

/// Z would be a rival of that closing header, and could keep nothing that the next epoch has confirmed.
fn closed_already(epoch: u64) -> Failure {
    refused(anyhow!("epoch {epoch} has a closing header already, which the ledger lacks")).advise(
        "find and post the batches before it. No restart can get past it: see \"Limits\" in \
         docs/operate/restart.md",
    )
}

fn refused(error: impl Into<anyhow::Error>) -> Failure {
    Failure::new(Exit::Refused, error)
}
