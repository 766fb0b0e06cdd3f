use std::{num::NonZero, path::PathBuf, time::Duration};

use larkspur_api::token::{Claims, Issuer, MAX_LIFETIME, MAX_WEIGHT};
use serde_json::json;

use crate::common::{Advise, CommitteeArg, Output, Result};

/// Issue client credentials: tokens that give a client a name, a weight and a greatest rate
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make an issuer's key, and print the line that makes a member trust it
    Key {
        /// Where to write the secret. An existing file is never replaced
        file: PathBuf,
    },
    Issue(IssueArgs),
}

/// Print a token for one client
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur token issue --key issuer.key --client acme")]
struct IssueArgs {
    /// The issuer's key, from `larkspur token key`
    #[arg(long, short, value_name = "FILE", env = "LARKSPUR_ISSUER_KEY")]
    key: PathBuf,
    /// The client's name. All tokens with one name share its weight and its rate
    #[arg(long, value_name = "NAME")]
    client: String,
    /// Its share of a congested member, relative to other clients' weights
    #[arg(long, default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_WEIGHT)))]
    weight: u16,
    /// The most transactions a second that each member takes from it [default: no limit]
    #[arg(long, value_name = "PER_SECOND")]
    rate: Option<u32>,
    /// How long the token is valid, at most a day. It cannot be revoked sooner
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_LIFETIME.as_secs()))]
    lifetime: u64,
    #[command(flatten)]
    committee: CommitteeArg,
}

pub fn run(args: Args, output: Output) -> Result {
    match args.command {
        Command::Key { file } => {
            let issuer = larkspur_ledger::generate_key(&file)
                .advise("choose a new file in a directory that you can write to")?;
            output.print(
                &json!({ "issuer": issuer, "file": file.display().to_string() }),
                format_args!("# In each member's [clients] table:\nissuers = [\"{issuer}\"]"),
            )
        }
        Command::Issue(args) => issue(args, output),
    }
}

fn issue(args: IssueArgs, output: Output) -> Result {
    let seed = larkspur_ledger::load_seed(&args.key)
        .advise("make a key with `larkspur token key FILE`")?;
    let claims = Claims {
        weight: NonZero::new(args.weight).expect("the parser refuses 0"),
        rate: args.rate,
        ..Claims::new(args.client, Duration::from_secs(args.lifetime))
    };
    let token = Issuer::from_seed(&seed).issue(args.committee.load()?.network(), &claims);
    output.print(&json!({ "token": token, "claims": claims }), &token)
}
