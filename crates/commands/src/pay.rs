use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow};
use futures::{StreamExt, stream};
use larkspur_client::{Options, Order, Paid, Payment, Token, Wallet, WalletError};
use larkspur_proof::{Error, codec::Codec};
use rayon::prelude::*;
use serde_json::json;

use crate::{
    common::{AccountArgs, Advise, Exit, Failure, Output, Result, TrustArgs, for_client},
    user,
};

const ORDERS_AT_ONCE: usize = 2_000;

/// Pay saved orders, each at most once, however often and wherever this runs
///
/// Beside each paid NAME.lkor it writes the proof, as NAME.lkpc, .lksp or .lkfp. The last two do not
/// hold the transaction, so that is written as NAME.lktx. It exits with 0 if all are paid, 5 if any is
/// unknown, 7 if all have lapsed, and otherwise 4.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur pay --key me.key orders/")]
pub struct Args {
    /// Orders from `larkspur order` or an SDK, or directories whose .lkor files are meant
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Their sender's key
    #[arg(long, short, value_name = "FILE", env = "LARKSPUR_KEY")]
    key: PathBuf,
    /// Go straight to the ledger, past the committee
    // Gains up to 15 s while members are silent. Off because it takes a round, and gas on Ethereum.
    // Use it when you know that the committee will not take the order (journal 2500).
    #[arg(long)]
    force: bool,
    /// Pay nothing, and only say what has become of them
    #[arg(long, conflicts_with = "force")]
    outcome: bool,
    /// Leave an order unknown after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    /// The client's credential, if the network wants one. Prefer the variable, which `ps` cannot see
    #[arg(long, env = "LARKSPUR_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// On Ethereum: the --ledger-listen of a follower that you run, as for `fate`
    #[arg(long, value_name = "URL")]
    own_follower: Option<String>,
    #[command(flatten)]
    committee: TrustArgs,
    #[command(flatten)]
    account: AccountArgs,
}

#[tokio::main]
pub async fn run(args: Args, output: Output) -> Result {
    let (key, pinned) = (user::load_key(&args.key)?, args.committee.load()?.pinned().clone());
    let mut orders = Vec::new();
    for file in user::list(args.paths, &["lkor"])? {
        let order = Order::from_bytes(user::read(&file)?).and_then(|it| {
            let is_ours = (it.network, it.sender) == (pinned.network(), key.public());
            is_ours.then_some(it).ok_or(Error::Malformed("it is another sender's or network's"))
        });
        let advice = "nothing was sent. Find the saved order: a new one would be another payment";
        let why = || format!("{} is not an order for this key", file.display());
        orders.push((order.with_context(why).advise(advice)?, file));
    }
    if !args.outcome {
        orders.par_iter().try_for_each(|(_, file)| user::sync(file))?;
    }
    let must_force = !args.outcome && (args.force || orders.iter().any(|it| it.0.is_ledger_only));
    let node = match args.committee.node.open(&pinned)? {
        Some(node) if must_force || args.account.is_given() => Some(args.account.pay_for(node)?),
        node => node,
    };
    let options = Options {
        deadline: Duration::from_secs(args.timeout.into()),
        token: args.token.filter(|text| !text.trim().is_empty()).map(Token::new),
        ethereum: for_client(node),
        is_own_follower: args.own_follower.is_some(),
        ledger_url: args.own_follower,
        ..Options::default()
    };
    let wallet = Arc::new(Wallet::new(user::connect(&args.committee, options)?, key));
    let (total, mut lapsed, mut unknown) = (orders.len(), 0, 0);
    let calls = stream::iter(orders).map(|(order, file)| {
        let wallet = wallet.clone();
        tokio::spawn(async move {
            let payment = match (args.outcome, args.force) {
                (true, _) => wallet.outcome(&order).await,
                (_, true) => wallet.force(&order).await,
                _ => wallet.pay(&order).await,
            };
            (payment, order.name, file)
        })
    });
    let mut calls = calls.buffer_unordered(ORDERS_AT_ONCE);
    while let Some((payment, name, file)) = calls.next().await.transpose()? {
        let payment = payment.map_err(|error| match error {
            WalletError::Invalid(flaw @ Error::NeedsChain) => user::explain(flaw.into()),
            error => error.into(),
        })?;
        lapsed += usize::from(payment == Payment::Lapsed);
        unknown += usize::from(matches!(payment, Payment::Unknown { .. }));
        report(&payment, &name, &file, output)?;
    }
    let (exit, advice) = match (unknown, lapsed) {
        (0, 0) => return Ok(()),
        (0, _) if lapsed == total => (Exit::Dead, "no attempt of theirs can ever settle"),
        (0, _) => (Exit::Refused, "the others are paid: see each order's line"),
        _ => (Exit::Unknown, "run this again with the same files, and make no new order"),
    };
    let error = anyhow!("of {total} orders, {unknown} are unknown and {lapsed} have lapsed");
    Err(Failure::new(exit, error).advise(advice))
}

fn report(payment: &Payment, name: &str, file: &Path, output: Output) -> Result {
    let mut json = json!({ "order": file.to_string_lossy(), "name": name });
    let (outcome, text) = match payment {
        Payment::Paid(paid) => {
            let proof = save(paid, file).with_context(|| format!("{name:?} is paid")).advise(
                "run this again once that file can be written. If it is of an attempt that a \
                 restart has dropped, move it aside",
            )?;
            (json["id"], json["file"]) =
                (json!(paid.transaction.id()), json!(proof.to_string_lossy()));
            json["position"] = paid.position.to_string().into();
            ("paid", format!(" at {}", paid.position))
        }
        Payment::Lapsed => ("lapsed", String::new()),
        Payment::Unknown { last_refusal, retry_at_ms } => {
            json["refusal"] = json!(last_refusal.as_ref().map(ToString::to_string));
            json["retry_at_ms"] = json!(retry_at_ms);
            let why = last_refusal.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
            ("unknown", format!("{why}: it can be sent from {retry_at_ms} (Unix ms)"))
        }
    };
    json["outcome"] = outcome.into();
    output.print(&json, format_args!("{outcome:8}{name:?}{text}"))
}

/// Writes the proof beside the order. It does not sync, as the order gives the proof again.
fn save(paid: &Paid, order: &Path) -> anyhow::Result<PathBuf> {
    let extension = String::from_utf8_lossy(&paid.proof[..4]).to_lowercase();
    if extension != "lkpc" {
        user::write_transaction(order, &paid.transaction)?;
    }
    let path = order.with_extension(extension);
    user::write_unless_taken(&path, &paid.proof, &paid.transaction.id().0).map(|()| path)
}
