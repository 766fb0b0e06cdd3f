use std::time::{Duration, SystemTime};

use larkspur_client::{Client, Code, Error, Forced, Inclusion, Key, Options};
use larkspur_proof::{Transaction, Via};
use tokio::time::timeout;

use crate::{
    common::{AccountArgs, Output, Result, TrustArgs, for_client},
    user::{self, OutArgs, Summary, TransactionArgs},
};

/// Send a transaction straight to the ledger, past the committee, and save its receipt
///
/// It needs no member. The transaction is final when the ledger's open round closes. It is then
/// "settled ahead", and "settled" once the committee has closed the segment before it.
/// Without --out, the file is named after the transaction. The signed transaction is saved beside
/// it before it is sent, as a .lktx file.
///
/// On Ethereum it costs gas, and returns once a finalized block has its slot, in about a quarter of
/// an hour. With --wait it also closes the round, if no watcher does.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur force 'withdraw everything' --ledger-only --wait")]
pub struct Args {
    #[command(flatten)]
    transaction: TransactionArgs,
    /// Sign it so that no member takes it. Its forced position is then exact at once
    // Gains a forced position that is exact at once, and a proof of absence that needs no member;
    // there is no gain to measure. Off because the transaction then gets no pre-confirmation. Turn
    // it on for an exit that must work while the committee is silent (journal 080).
    #[arg(long, conflicts_with = "again")]
    ledger_only: bool,
    /// Wait until it is final, and save that proof too
    // Gains the final proof in one call. Off because it can take two rounds. Use it when the next
    // step needs more than a receipt. There is no gain to measure (journal 044).
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
    #[command(flatten)]
    account: AccountArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(mut args: Args, output: Output) -> Result {
    args.out.check()?;
    let known = args.committee.load()?;
    let node = args.committee.node.require(known.pinned())?;
    let node = node.map(|node| args.account.pay_for(node)).transpose()?;
    let ethereum = for_client(node.clone());
    let client = user::connect(&args.committee, Options { ethereum, ..Options::default() })?;
    if node.is_some() {
        // It must get into a block before it expires. The contract may not know a later limit yet.
        args.transaction.prefer_greatest_lifetime(known.pinned());
    }
    let via = if args.ledger_only { Via::Ledger } else { Via::Either };
    let saved = args.transaction.saved(&client, via, &args.out, output).await?;
    let transaction = &saved.transaction;
    let show = |inclusion: &Inclusion| {
        saved.promise.check(inclusion)?;
        let forced = format!("{} is forced at {}", inclusion.id(), inclusion.position());
        let summary = Summary::of(inclusion).abridged(transaction);
        let summary = summary.exact_if(transaction.is_ledger_only());
        let summary = summary.saved(inclusion, &args.out).map_err(|it| it.context(forced))?;
        output.print(&summary, &summary)
    };
    if node.is_some() {
        output.progress("waiting for a finalized block with its slot...");
    }
    let answer = match &node {
        _ if !args.wait => client.force(transaction).await,
        None => force_patiently(&client, transaction).await,
        Some(node) => tokio::select! {
            answer = client.force(transaction) => answer,
            Ok(never) = node.close_while_forcing(transaction.id()) => match never {},
        },
    };
    let slot = match answer {
        Ok(Forced::Accepted(receipt)) => {
            show(&Inclusion::Accepted(receipt.clone())).map(|()| receipt.position)?
        }
        Ok(Forced::Settled(proof)) => return show(&Inclusion::Settled(*proof)),
        Err(Error::Refused(refusal)) if refusal.code == Code::Unreachable => {
            let why = format!("the ledger did not answer ({})", refusal.message);
            return Err(saved.unknown("force", &why));
        }
        Err(Error::Refused(refusal)) => return Err(saved.refused(refusal)),
        Err(error) => return Err(user::explain(error)),
    };
    if args.wait {
        output.progress("waiting for the round to close...");
        if let Some(node) = node {
            node.close(slot.round).await.map_err(|it| saved.unknown("force", &it.to_string()))?;
        }
        show(&client.wait_final(Key::Id(*transaction.id())).await.map_err(user::explain)?)?;
    }
    Ok(())
}

/// A ledger that has just started may hold a call for longer than a client waits, but answers before the
/// transaction expires (G22b). Forcing the same bytes again is safe.
async fn force_patiently(
    client: &Client,
    transaction: &Transaction,
) -> std::result::Result<Forced, Error> {
    /// Less than the client's own limit.
    const ATTEMPT: Duration = Duration::from_secs(25);
    let expiry = SystemTime::UNIX_EPOCH + Duration::from_millis(transaction.id().expiry_ms());
    while SystemTime::now() < expiry {
        if let Ok(answer) = timeout(ATTEMPT, client.force(transaction)).await {
            return answer;
        }
    }
    client.force(transaction).await
}
