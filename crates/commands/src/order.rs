use std::{io, path::PathBuf};

use anyhow::{Context, anyhow};
use larkspur_client::Order;
use larkspur_proof::{PublicKey, codec::Codec};
use larkspur_store::small_file::{self, Writing};
use serde_json::json;

use crate::{
    common::{Advise, CommitteeArg, Output, Result},
    user::{self, PayloadArgs},
};

/// Save an order, which `pay` then pays at most once
///
/// It signs and sends nothing. An order with any change but to its tries is another payment, so this
/// never replaces a file, and fails if the file holds another order.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur order 'pay 5 to Bo' --key me.key --name 17 \
                        --deadline-ms 1800000000000 --out 17.lkor")]
pub struct Args {
    #[command(flatten)]
    payload: PayloadArgs,
    /// The key that will pay it, from `larkspur sender-key`
    #[arg(
        long,
        short,
        value_name = "FILE",
        env = "LARKSPUR_KEY",
        required_unless_present = "sender"
    )]
    key: Option<PathBuf>,
    /// That key's public half, in its place
    #[arg(long, value_name = "HEX")]
    sender: Option<PublicKey>,
    /// Tells it from your other orders
    #[arg(long, required_unless_present = "id", requires = "deadline_ms")]
    name: Option<String>,
    /// When its first attempt expires, in Unix milliseconds
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<u64>,
    /// A UUIDv7 or a ULID, which gives the name, and a deadline 240 s after its time
    #[arg(long, conflicts_with_all = ["name", "deadline_ms"])]
    id: Option<String>,
    /// How many attempts it may have
    #[arg(long, default_value_t = 1)]
    tries: u32,
    /// From one attempt's expiry to the next's. It must exceed two of the ledger's rounds
    #[arg(long, value_name = "MS", default_value_t = 3_600_000)]
    step_ms: u32,
    /// Only the ledger may take it
    // Gains attempts that are proved dead with no member; there is no gain to measure. Off because it
    // then gets no pre-confirmation. Turn it on for an exit past a silent committee (journal 2500).
    #[arg(long)]
    ledger_only: bool,
    /// Where to save it. Name it .lkor
    #[arg(long, short, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    committee: CommitteeArg,
}

pub fn run(args: Args, output: Output) -> Result {
    let sender = match args.sender {
        Some(sender) => sender,
        None => user::load_key(&args.key.unwrap_or_default())?.public(),
    };
    let (network, payload) = (args.committee.load()?.network(), args.payload.read(output)?);
    let order = match (args.id, args.name.zip(args.deadline_ms)) {
        (_, Some((name, deadline_ms))) => Order::new(network, sender, name, deadline_ms, payload),
        (id, None) => Order::from_id(network, sender, &id.unwrap_or_default(), payload)?,
    };
    let Args { tries, step_ms, ledger_only: is_ledger_only, out, .. } = args;
    let order = Order { tries, step_ms, is_ledger_only, ..order };
    order.check()?;
    let (file, bytes) = (out.display(), order.to_bytes());
    match small_file::write(&out, &bytes, Writing::NEW) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            if user::read(&out)? != bytes {
                return Err(anyhow!("{file} exists, and is not this order"))
                    .advise(format!("if it is this debt's, pay that one: `larkspur pay {file}`"));
            }
            user::sync(&out)?;
        }
        written => written.with_context(|| format!("cannot write {file}"))?,
    }
    let Order { name, deadline_ms, .. } = order;
    let json = json!({ "name": name, "deadline_ms": deadline_ms, "file": file.to_string() });
    output.print(&json, format_args!("saved {name:?} as {file}"))
}
