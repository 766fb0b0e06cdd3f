use std::{path::PathBuf, time::Duration};

use anyhow::{Context, anyhow};
use larkspur_client::{Options, Outcome, Route, Standing};
use larkspur_proof::MemberId;

use crate::{
    frame::{Advise, CommitteeArg, Output, Result},
    user::{self, Summary, TransactionArgs},
};

/// Sign a transaction, submit it, and save its verified pre-confirmation
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur submit 'pay 5 to Bo' --out payment.lkpc")]
pub struct Args {
    #[command(flatten)]
    transaction: TransactionArgs,
    /// Where to write the pre-confirmation [default: named after the transaction]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Try this member first
    #[arg(long, value_name = "NUMBER")]
    member: Option<u8>,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    #[command(flatten)]
    committee: CommitteeArg,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    let options =
        Options { deadline: Duration::from_secs(args.timeout.into()), ..Options::default() };
    let client = user::connect(&args.committee, options)?;
    let size = client.committee().size();
    let route = match args.member.map(MemberId) {
        Some(member) if member.index() >= size => {
            return Err(anyhow!("there is no member {member}"))
                .advise(format!("choose one from 0 to {}", size - 1));
        }
        member => member.map_or(Route::Nearest, Route::First),
    };
    let transaction = args.transaction.transaction(&client, false)?;
    match client.submit_by(transaction.clone(), route).await {
        Outcome::Confirmed(preconfirmation) => {
            let standing = Standing::Certified(preconfirmation);
            let (id, position) = (standing.id(), standing.position());
            let file = user::write_proof(&standing, args.out.as_deref())
                .with_context(|| format!("{id} is certified at {position}"))
                .advise(format!("fetch it again with `larkspur status {position} --out FILE`"))?;
            let summary = Summary::of(&standing).in_file(file);
            output.print(&summary, &summary)
        }
        Outcome::Refused(refusal) => Err(user::explain(refusal.into())),
        Outcome::Unknown { .. } => {
            Err(TransactionArgs::unknown(&transaction, "submit", "no confirmation came in time"))
        }
    }
}
