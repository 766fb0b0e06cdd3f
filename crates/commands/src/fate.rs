use std::path::Path;

use anyhow::anyhow;
use larkspur_client::{Fate, Options};
use larkspur_proof::{FinalRound, codec::Codec};
use serde_json::json;

use crate::{
    common::{Advise, Output, Result, TrustArgs},
    user::{self, Held, OutArgs, Promise, Summary},
};

/// Say whether a transaction may be replaced: it is settled, dead, or not yet known
///
/// Sign a replacement only after "dead", which is exit code 7. No refusal allows it: a transaction
/// that members call expired can still be forced. The answer rests on the ledger, and
/// on no member. Settled is exit code 0, and not yet known is 5.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur fate payment.lktx --wait")]
pub struct Args {
    /// The signed transaction's file. An id, or a proof without the transaction, can show only that it settled
    #[arg(value_name = "FILE|ID")]
    transaction: String,
    /// Wait until it is settled or dead. That takes up to two rounds after its expiry
    // Gains a final answer in one call. Off because it can take two rounds. Use it when the next
    // step needs to know whether to sign again. There is no gain to measure (journal 080).
    #[arg(long)]
    wait: bool,
    /// On Ethereum: the --ledger-listen of a follower that you run. Minutes of its log are read, to show
    /// that the transaction has not settled. Without it, only a ledger-only transaction is ever found dead
    #[arg(long, value_name = "URL")]
    own_follower: Option<String>,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    args.out.check()?;
    let (is_own_follower, ledger_url) = (args.own_follower.is_some(), args.own_follower.clone());
    let options = Options { is_own_follower, ledger_url, ..Options::default() };
    let client = user::connect(&args.committee, options)?;
    let is_on_ethereum = client.committee().file().ledger.contract().is_some();
    let path = Path::new(&args.transaction);
    let promise = Promise::in_file(path, &client).await;
    let held = match args.transaction.parse() {
        Ok(id) => Held::Id(id),
        Err(_) if !path.exists() => {
            return Err(anyhow!("{} is no id or file", args.transaction))
                .advise("give the file that `submit` saved, or an id of 80 hexadecimal digits");
        }
        Err(_) => Held::read(path, &client).await?,
    };
    if is_on_ethereum
        && !is_own_follower
        && matches!(&held, Held::Transaction(it) if !it.is_ledger_only())
    {
        output.progress("without --own-follower, this cannot find the transaction dead");
    }
    if args.wait {
        output.progress("waiting until it is settled, or can no longer be...");
    }
    match held.fate(&client, args.wait).await? {
        Fate::Settled(inclusion) => {
            promise.check(&inclusion)?;
            let summary = Summary::of(&inclusion).saved_if_asked(&inclusion, &args.out)?;
            let text = format_args!("{summary}\ndo not sign a replacement");
            output.print(&json!({ "fate": "settled", "proof": summary }), text)
        }
        Fate::Dead(proof) => {
            promise.check_absence(&proof)?;
            let save = || args.out.write(Some(&held.id()), "lkap", &proof.to_bytes());
            // Without the ledger's signature there is no proof that anybody else could check.
            let is_signed = proof.signature != FinalRound::NO_SIGNATURE;
            let file = (args.out.is_given() && is_signed).then(save).transpose()?;
            output.print(&json!({ "fate": "dead", "id": held.id(), "file": file }), "dead")?;
            Err(user::dead(&proof))
        }
        Fate::Unknown => {
            output.print(&json!({ "fate": "unknown" }), "not yet known")?;
            Err(held.unknown())
        }
    }
}
