use std::path::PathBuf;

use anyhow::Context;
use larkspur_client::{Code, Error, Forced, Key, Options, Standing};

use crate::{
    frame::{CommitteeArg, Output, Result},
    user::{self, Summary, TransactionArgs},
};

/// Send a transaction straight to the ledger, past the committee, and save its receipt
///
/// It needs no member. The transaction is final when the ledger's open round closes. It is then
/// "settled ahead", and "settled" once the committee has closed the segment before it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur force 'withdraw everything' --ledger-only --wait")]
pub struct Args {
    #[command(flatten)]
    transaction: TransactionArgs,
    /// Sign it so that no member takes it. Its forced position is then exact at once
    #[arg(long, conflicts_with = "again")]
    ledger_only: bool,
    /// Wait until it is final, and save that proof too
    #[arg(long)]
    wait: bool,
    /// Where to write the strongest proof [default: named after the transaction]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    committee: CommitteeArg,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    let client = user::connect(&args.committee, Options::default())?;
    let transaction = args.transaction.transaction(&client, args.ledger_only)?;
    let show = |standing: &Standing| {
        let file = user::write_proof(standing, args.out.as_deref())
            .with_context(|| format!("{} is forced at {}", standing.id(), standing.position()))?;
        let summary = Summary::of(standing).exact_if(transaction.is_ledger_only()).in_file(file);
        output.print(&summary, &summary)
    };
    match client.force(&transaction).await {
        Ok(Forced::Accepted(receipt)) => show(&Standing::Accepted(receipt))?,
        Ok(Forced::Settled(proof)) => return show(&Standing::Settled(*proof)),
        Err(Error::Refused(refusal)) if refusal.code == Code::Unreachable => {
            let why = format!("the ledger did not answer ({})", refusal.message);
            return Err(TransactionArgs::unknown(&transaction, "force", &why));
        }
        Err(error) => return Err(user::explain(error)),
    }
    if args.wait {
        output.progress("waiting for the round to close...");
        show(&client.wait_final(Key::Id(*transaction.id())).await.map_err(user::explain)?)?;
    }
    Ok(())
}
