mod directory;
mod lookalikes;

use std::{collections::BTreeMap, fmt, path::PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures::{StreamExt, stream};
use larkspur_client::{Client, Fate, Inclusion, Options, Placement};
use larkspur_proof::{ClosingProof, Transaction, codec::Codec};
use larkspur_store::small_file;
use serde_json::{Value, json};

use self::{
    directory::{Attempt, CANCELLED, Directory, damaged},
    lookalikes::Lookalikes,
};
use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs},
    user,
};

const KEYS_AT_ONCE: usize = 32;

/// Read the directory that a wallet of an earlier release kept
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Export(Export),
}

/// Say of each key whether it is paid, cancelled, unpaid or unknown
///
/// Stop every process that uses the wallet first. This signs, sends and writes nothing. It exits with
/// 5 if any key is unknown, or if the directory may be a copy.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur wallet export wallet/ --wait --json > outcomes.jsonl")]
struct Export {
    /// The wallet's directory
    directory: PathBuf,
    /// Also report the keys in this file, one a line, with no quotes or padding. A search may have found payments whose keys the directory lacks
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    /// No other copy of this wallet has paid anything that this one lacks
    // Gains the answers "unpaid" and "cancelled" from a directory that was moved. Off because an old
    // copy would give them falsely. Use it once you know that this is the newest (journal 2501).
    #[arg(long)]
    newest: bool,
    /// Wait until each open attempt is settled or dead. That takes up to two rounds after its expiry
    // Gains final answers in one call. Off because it has no time limit. Use it when the ledger is
    // known to run. There is no gain to measure (journal 2501).
    #[arg(long)]
    wait: bool,
    /// On Ethereum: the --ledger-listen of a follower that you run, as for `fate`
    #[arg(long, value_name = "URL")]
    own_follower: Option<String>,
    #[command(flatten)]
    committee: TrustArgs,
}

enum Outcome {
    /// Only what a search has found may lack a proof.
    Paid(Transaction, Option<Box<Inclusion>>),
    /// A search has found it, and its key or that key's sender is not known.
    Found(Transaction),
    Cancelled,
    /// With its last attempt, which is dead, if it has any.
    Unpaid(Option<Transaction>),
    Unknown(String),
}

/// One key, or a payment whose key is not known.
struct Row(Option<String>, Outcome);

#[tokio::main]
pub async fn run(args: Args, output: Output) -> Result {
    let Command::Export(args) = args.command;
    let mut directory = Directory::read(&args.directory)
        .with_context(|| format!("cannot export {}", args.directory.display()))
        .advise("give the wallet's own directory, and restore any damaged file from a backup")?;
    let listed = args.keys.as_deref().map(user::read_lines).transpose()?.unwrap_or_default();
    let (lookalikes, mut doubts) = (Lookalikes::of(&directory), BTreeMap::new());
    for (_, line) in &listed {
        doubts.extend(lookalikes.doubt(line).map(|why| (line.clone(), why)));
    }
    for (_, line) in listed {
        directory.keys.entry(line).or_default();
    }
    let (is_own_follower, ledger_url) = (args.own_follower.is_some(), args.own_follower);
    let options = Options { is_own_follower, ledger_url, ..Options::default() };
    let client = user::connect(&args.committee, options)?;
    for (_, file) in &directory.closing_proofs {
        // They only spare asking the network, so one that is damaged does no harm.
        if let Ok(proof) = ClosingProof::from_bytes(user::read(file)?) {
            _ = client.learn(proof).await;
        }
    }
    let may_be_a_copy = directory.has_gap || (directory.doubt.is_some() && !args.newest);
    let rows = std::mem::take(&mut directory.keys).into_iter().map(|(name, attempts)| {
        let found = directory.found.remove(&directory.digest(&name)).unwrap_or_default();
        let may_share_identity = directory.may_share_identity;
        let key =
            Key { client: client.clone(), attempts, found, may_share_identity, waits: args.wait };
        let copy = || "this directory has not paid it, but may be a copy".into();
        let doubt = doubts.remove(&name).or_else(|| may_be_a_copy.then(copy));
        tokio::spawn(async move { Row(Some(name), key.row(doubt).await) })
    });
    let (mut rows, mut unknown) = (stream::iter(rows).buffered(KEYS_AT_ONCE), 0);
    while let Some(row) = rows.next().await.transpose()? {
        unknown += usize::from(matches!(row.1, Outcome::Unknown(_) | Outcome::Found(_)));
        output.print(&row.to_json(), &row)?;
    }
    drop(rows);
    for transaction in directory.found.into_values().flatten() {
        // Until the keys are listed, it may be of one that would look new.
        unknown += usize::from(args.keys.is_none());
        let row = Row(None, Outcome::Found(transaction));
        output.print(&row.to_json(), &row)?;
    }
    if may_be_a_copy {
        let error = anyhow!("this directory may be a copy, which may lack keys that were paid");
        let advice = match directory.doubt.filter(|_| !directory.has_gap) {
            Some(doubt) => format!(
                "{doubt}. Pass --newest only if it was never restored, and no other copy, even a lost \
                 one, has paid anything that it lacks"
            ),
            None => {
                "it was restored or copied: let the old release finish its search of the log in it"
                    .into()
            }
        };
        return Err(Failure::new(Exit::Unknown, error).advise(advice));
    }
    output
        .progress("a restored snapshot looks like the original, and may lack keys that were paid");
    if unknown > 0 {
        return Err(Failure::new(Exit::Unknown, anyhow!("keys that are unknown: {unknown}"))
            .advise(
                "make no order for those yet: pass --wait and --keys, or do what their lines say",
            ));
    }
    Ok(())
}

/// All that the directory has of one key.
struct Key {
    client: Client,
    attempts: BTreeMap<u64, Attempt>,
    found: Vec<Transaction>,
    may_share_identity: bool,
    waits: bool,
}

impl Key {
    /// With a `doubt`, it gives no outcome that allows a payment.
    async fn row(self, doubt: Option<String>) -> Outcome {
        match (self.outcome().await, doubt) {
            (Ok(Outcome::Cancelled | Outcome::Unpaid(_)), Some(why)) => Outcome::Unknown(why),
            (outcome, _) => outcome.unwrap_or_else(|error| Outcome::Unknown(format!("{error:#}"))),
        }
    }

    async fn outcome(&self) -> anyhow::Result<Outcome> {
        // `None` stands for the word "cancelled".
        let mut saved = Vec::new();
        for (number, attempt) in &self.attempts {
            let transaction = self.transaction_of(attempt)?;
            if let Some(transaction) = &transaction
                && let Some(proof) = self.proof_of(transaction, attempt).await
            {
                return Ok(Outcome::Paid(transaction.clone(), Some(proof.into())));
            }
            let is_in_turn = *number == saved.len() as u64 && saved.iter().all(Option::is_some);
            let is_whole = is_in_turn && (transaction.is_some() || attempt.proofs.is_empty());
            ensure!(is_whole, "a transaction of this key is missing: restore it from a backup");
            saved.push(transaction);
        }
        let sender = saved.iter().flatten().next().map(Transaction::sender);
        let is_own = |it: &&Transaction| !self.may_share_identity || Some(it.sender()) == sender;
        if let Some(found) = self.found.iter().find(is_own) {
            // The search has verified that it is in the settled log.
            let proof = match self.client.fate(found).await {
                Ok(Fate::Settled(proof)) => Some(proof),
                _ => None,
            };
            return Ok(Outcome::Paid(found.clone(), proof));
        }
        Ok(match (self.found.first(), saved.pop()) {
            (Some(found), _) if sender.is_none() => Outcome::Found(found.clone()),
            (_, None) => Outcome::Unpaid(None),
            (_, Some(None)) => Outcome::Cancelled,
            (_, Some(Some(last))) => match self.fate(&last).await? {
                Fate::Settled(proof) => Outcome::Paid(last, Some(proof)),
                Fate::Dead(_) => Outcome::Unpaid(Some(last)),
                Fate::Unknown => bail!("its last attempt may still settle"),
            },
        })
    }

    fn transaction_of(&self, attempt: &Attempt) -> anyhow::Result<Option<Transaction>> {
        let file = attempt.transaction.as_ref().context("a proof's transaction is missing")?;
        let bytes =
            small_file::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        if bytes == CANCELLED {
            return Ok(None);
        }
        let transaction = Transaction::from_bytes(bytes).with_context(|| damaged(file))?;
        transaction.verify_signed(self.client.committee()).with_context(|| damaged(file))?;
        Ok(Some(transaction))
    }

    /// A saved proof that verifies. Without one, the ledger is asked.
    async fn proof_of(&self, transaction: &Transaction, attempt: &Attempt) -> Option<Inclusion> {
        for file in &attempt.proofs {
            if let Ok(proof) = user::read_proof(file, &self.client).await
                && proof.id() == transaction.id()
            {
                return Some(proof);
            }
        }
        None
    }

    async fn fate(&self, last: &Transaction) -> std::result::Result<Fate, larkspur_client::Error> {
        if self.waits { self.client.wait_fate(last).await } else { self.client.fate(last).await }
    }
}

impl Outcome {
    fn name(&self) -> &'static str {
        match self {
            Self::Paid(..) => "paid",
            Self::Found(_) => "found",
            Self::Cancelled => "cancelled",
            Self::Unpaid(_) => "unpaid",
            Self::Unknown(_) => "unknown",
        }
    }

    fn transaction(&self) -> Option<&Transaction> {
        match self {
            Self::Paid(it, _) | Self::Found(it) | Self::Unpaid(Some(it)) => Some(it),
            _ => None,
        }
    }
}

impl Row {
    fn to_json(&self) -> Value {
        let mut json = json!({ "key": self.0, "outcome": self.1.name() });
        if let Some(it) = self.1.transaction() {
            (json["id"], json["sender"]) = (json!(it.id()), json!(it.sender()));
            json["payload_base64"] = BASE64_STANDARD.encode(it.payload()).into();
            json["transaction"] = BASE64_STANDARD.encode(it.bytes()).into();
        }
        match &self.1 {
            Outcome::Paid(transaction, Some(proof)) => {
                json["position"] = Placement::of(proof, transaction).to_string().into();
                json["proof"] = BASE64_STANDARD.encode(user::encode(proof).1).into();
            }
            Outcome::Unknown(why) => json["why"] = why.as_str().into(),
            _ => {}
        }
        json
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = self.0.as_ref().map_or("(its key is not known)".into(), |it| format!("{it:?}"));
        write!(f, "{:10}{key}", self.1.name())?;
        match &self.1 {
            Outcome::Paid(it, Some(proof)) => write!(f, " at {}", Placement::of(proof, it)),
            Outcome::Found(it) => write!(f, ": {} by {}", user::preview(it.payload()), it.sender()),
            Outcome::Unknown(why) => write!(f, ": {why}"),
            _ => Ok(()),
        }
    }
}
