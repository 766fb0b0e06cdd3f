mod saved;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, anyhow};
use futures::{StreamExt, stream};
use larkspur_client::{Client, Options, Order, Paid, Payment, Token, Wallet, WalletError};
use larkspur_proof::{Committees, Error, codec::Codec};
use rayon::prelude::*;
use serde_json::json;
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    common::{AccountArgs, Advise, Exit, Failure, Output, Result, TrustArgs, for_client},
    user,
};

const ORDERS_AT_ONCE: usize = 2_000;
/// Each takes a few calls to the ledger.
const SAVED_PROOFS_AT_ONCE: usize = 32;

/// Pay saved orders, each at most once, however often and wherever this runs
///
/// Beside each paid NAME.lkor it writes the proof, as NAME.lkpc, .lksp or .lkfp. The last two do not
/// hold the transaction, so that is written as NAME.lktx. It exits with 0 if all are paid, 5 if any is
/// unknown, 1 if a file could not be written, and otherwise 4. It never exits with 7, as a copy of a lapsed
/// order that has more tries can still be paid.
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
    /// Leave an order unknown after this long, unless a search of the log for it is still advancing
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
    let client = user::connect(&args.committee, options)?;
    let lifetime_ms = client.committees().newest().parameters().max_lifetime_ms;
    let now_ms = unix_ms();
    orders.sort_by_cached_key(|(order, file)| urgency(order, file, now_ms, lifetime_ms.into()));
    let payer = Arc::new(Payer {
        wallet: Wallet::new(client.clone(), key),
        client: client.clone(),
        checks: Semaphore::new(SAVED_PROOFS_AT_ONCE),
        only_asks: args.outcome,
        forces: args.force,
        patience: Duration::from_secs(args.timeout.into()),
    });
    let (total, mut lapsed, mut unknown, mut failure) = (orders.len(), 0, 0, None);
    let calls = stream::iter(orders).map(|(order, file)| {
        let payer = payer.clone();
        tokio::spawn(async move { (payer.pay(&order, &file).await, order, file) })
    });
    let mut calls = calls.buffer_unordered(ORDERS_AT_ONCE);
    // Other orders are being paid, so no failure ends this loop.
    while let Some((payment, order, file)) = calls.next().await.transpose()? {
        lapsed += usize::from(matches!(payment, Ok(Payment::Lapsed)));
        unknown += usize::from(matches!(payment, Ok(Payment::Unknown { .. })));
        let reported = match payment {
            Ok(payment) => report(&payment, &order, &file, &client.committees(), output),
            Err(WalletError::Invalid(flaw @ Error::NeedsChain)) => Err(user::explain(flaw.into())),
            Err(error) => Err(error.into()),
        };
        failure = failure.or(reported.err().map(|it| it.context(file.display().to_string())));
    }
    let error = anyhow!("of {total} orders, {unknown} are unknown and {lapsed} have lapsed");
    match failure {
        _ if unknown > 0 => Err(Failure::new(Exit::Unknown, error)
            .advise("run this again with the same files, and make no new order")),
        Some(failure) => Err(failure),
        None if lapsed > 0 => Err(Failure::new(Exit::Refused, error).advise(
            "a copy with more tries may be paid, so make no other order. To pay a lapsed one, save it \
             again with the same fields and more --tries",
        )),
        None => Ok(()),
    }
}

/// Sorts first the orders that have an attempt to send, by its expiry. Any other may only wait for the ledger,
/// and holds its place among [`ORDERS_AT_ONCE`] for the whole timeout.
fn urgency(order: &Order, file: &Path, now_ms: u64, lifetime_ms: u64) -> (u8, u64) {
    let number = now_ms.saturating_sub(order.deadline_ms).div_ceil(order.step_ms.into());
    let expiry_ms = order.deadline_ms + number * u64::from(order.step_ms);
    let is_open = number < order.tries.into() && expiry_ms <= now_ms + lifetime_ms;
    match number {
        0 => (0, expiry_ms),
        _ if is_open && !saved::has_proof(file) => (1, expiry_ms),
        _ => (2, expiry_ms),
    }
}

fn unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

struct Payer {
    wallet: Wallet,
    client: Client,
    checks: Semaphore,
    only_asks: bool,
    forces: bool,
    patience: Duration,
}

impl Payer {
    async fn pay(&self, order: &Order, file: &Path) -> std::result::Result<Payment, WalletError> {
        let check = async {
            let _turn = self.checks.acquire().await;
            saved::paid(&self.client, order, file, unix_ms()).await
        };
        if order.deadline_ms < unix_ms()
            && saved::has_proof(file)
            && let Ok(Some(paid)) = timeout(self.patience, check).await
        {
            return Ok(Payment::Paid(paid));
        }
        // A search of the log ends with this process, so the next run could get no further.
        let mut searched = self.wallet.searched(order);
        loop {
            let payment = match (self.only_asks, self.forces) {
                (true, _) => self.wallet.outcome(order).await?,
                (_, true) => self.wallet.force(order).await?,
                _ => self.wallet.pay(order).await?,
            };
            let before = std::mem::replace(&mut searched, self.wallet.searched(order));
            if !matches!(payment, Payment::Unknown { .. }) || searched <= before {
                return Ok(payment);
            }
        }
    }
}

/// Prints the order's line, even if its proof cannot be saved.
fn report(
    payment: &Payment,
    order: &Order,
    file: &Path,
    known: &Committees,
    output: Output,
) -> Result {
    let Order { name, tries, deadline_ms, .. } = order;
    let (mut json, mut saved) = (json!({ "order": file.to_string_lossy(), "name": name }), Ok(()));
    let (outcome, text) = match payment {
        Payment::Paid(paid) => {
            saved = save(paid, file, known).map(|it| json["file"] = it.to_string_lossy().into());
            let flaw = saved.as_ref().err().map(|it| format!("{it:#}"));
            flaw.iter().for_each(|it| json["not_saved"] = it.as_str().into());
            (json["id"], json["position"]) =
                (json!(paid.transaction.id()), paid.position.to_string().into());
            let flaw = flaw.map(|it| format!(" ({it})")).unwrap_or_default();
            ("paid", format!(" at {}{flaw}", paid.position))
        }
        Payment::Lapsed => {
            (json["tries"], json["deadline_ms"]) = (json!(tries), json!(deadline_ms));
            ("lapsed", format!(" for --tries {tries} from --deadline-ms {deadline_ms}"))
        }
        Payment::Unknown { last_refusal, retry_at_ms } => {
            json["refusal"] = json!(last_refusal.as_ref().map(ToString::to_string));
            json["retry_at_ms"] = json!(retry_at_ms);
            let why = last_refusal.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
            ("unknown", format!("{why}: it can be sent from {retry_at_ms} (Unix ms)"))
        }
    };
    json["outcome"] = outcome.into();
    (output.print(&json, format_args!("{outcome:8}{name:?}{text}")))
        .advise("orders may have been paid: run this again with the same files")?;
    saved.with_context(|| format!("{name:?} is paid")).advise(
        "run this again once that file can be written. If it is of an attempt that a restart has \
         dropped, move it aside",
    )
}

/// Writes the proof beside the order. It does not sync, as the order gives the proof again.
fn save(paid: &Paid, order: &Path, known: &Committees) -> anyhow::Result<PathBuf> {
    if !paid.proof.starts_with(b"LKPC") {
        user::write_transaction(order, &paid.transaction, known)?;
    }
    user::write_proof(order, &paid.proof, known)
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{NetworkId, PublicKey};

    use super::*;

    #[test]
    fn orders_that_can_be_sent_come_before_late_ones_and_the_soonest_first() {
        const NOW_MS: u64 = 1_800_000_000_000;
        let order = |in_s: i64, tries| {
            let deadline_ms = NOW_MS.saturating_add_signed(in_s * 1_000);
            Order {
                tries,
                ..Order::new(NetworkId([0; 8]), PublicKey([0; 32]), "k", deadline_ms, "")
            }
        };
        let [soon, fresh, second, late, over] =
            [(5, 1), (120, 24), (-3_590, 24), (-10, 24), (-3_590, 1)].map(|(in_s, tries)| {
                urgency(&order(in_s, tries), Path::new("none.lkor"), NOW_MS, 300_000)
            });
        assert!(soon < fresh && fresh < second && second < late.min(over));
    }
}
