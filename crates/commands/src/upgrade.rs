use std::{path::PathBuf, time::Duration};

use anyhow::anyhow;
use larkspur_client::{Inclusion, Options};
use tokio::time::timeout;

use crate::{
    common::{Exit, Failure, Output, Result, TrustArgs},
    user::{self, OutArgs, Summary},
};

/// Give a pre-confirmation that has an early certificate a final one
///
/// Without --out, it replaces the file. The position stays the same, even if a restart has
/// changed the header. A final certificate makes it
/// easier to name the culprits, should more than f members ever be faulty.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur upgrade payment.lkpc")]
pub struct Args {
    /// A pre-confirmation
    file: PathBuf,
    #[command(flatten)]
    out: OutArgs,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    let client = user::connect(&args.committee, Options::default())?;
    let Inclusion::Certified(early) = user::read_proof(&args.file, &client).await? else {
        let error = anyhow!("{} is not a pre-confirmation", args.file.display());
        return Err(Failure::new(Exit::Invalid, error).advise("give a .lkpc file"));
    };
    let out = args.out.or_replacing(args.file);
    out.check()?;
    let limit = Duration::from_secs(args.timeout.into());
    let upgraded = timeout(limit, client.upgrade(&early)).await.map_err(|_| {
        Failure::new(Exit::Unknown, anyhow!("no final certificate came in time"))
            .advise("keep the file, and try again; `larkspur status` shows who is up")
    })?;
    let inclusion = Inclusion::Certified(upgraded.map_err(user::explain)?);
    let summary = Summary::of(&inclusion).saved(&inclusion, &out)?;
    output.print(&summary, &summary)
}
