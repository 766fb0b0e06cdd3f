use std::{
    collections::{HashMap, hash_map::Entry},
    future,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::anyhow;
use futures::StreamExt;
use larkspur_client::{Client, Code, Error, Fate, Inclusion, Key, Options};
use larkspur_proof::{
    FinalRound, Height, Preconfirmation, SettlementProof, Transaction, codec::Codec,
};
use tokio::time::timeout;

use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs, once_caught_up},
    present, settle,
    user::{self, Document, Old, OutArgs, Promise, Settlement},
};

/// For finding the round that settled it. After that, the receipt names the proof's own.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Make a receipt that an auditor can read: the sender, the payload, the position and when it settled
///
/// It is one JSON file, which also holds the settlement proof. `larkspur verify` checks every field
/// of it. This exits with 5 if the transaction is not settled yet.
///
/// Given several files or a directory, it writes NAME.receipt.json beside each NAME.lkpc or NAME.lktx.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur receipt payment.lkpc --wait --out payment.json")]
pub struct Args {
    /// A pre-confirmation, the HTTP API's JSON with one, or a signed transaction. Or many, or directories
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Take the settlement proof from this file [default: ask the ledger]
    #[arg(long, value_name = "FILE", conflicts_with = "wait")]
    proof: Option<PathBuf>,
    /// Wait until it is settled
    // Spares a script its own loop; there is no gain to measure. Off because it has no time limit.
    // Use it when the ledger is known to run (journal 1021).
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    args.out.check()?;
    let client = user::connect(&args.committee, Options::default())?;
    let file = match &args.paths[..] {
        [file] if !file.is_dir() => file,
        _ => return args.make_many(&client, output).await,
    };
    if args.wait {
        user::wait_for_epoch_of(file, &client).await;
    }
    let (transaction, held) = args.read(file, &client).await?;
    let (proof, round) = match &args.proof {
        Some(path) => {
            let inclusion = user::decode_proof(path, bytes_in(path)?)?;
            user::verify_proof(path, &inclusion, &client).await?;
            let proof = match &inclusion {
                Inclusion::Settled(proof) if proof.id == *transaction.id() => proof.clone(),
                _ => return Err(wrong_file(path, "is not that transaction's settlement proof")),
            };
            Promise(held.map(Inclusion::Certified)).check(&inclusion)?;
            (proof, None)
        }
        None => {
            let fetch = args.fetch(&client, &transaction, held, output);
            let proof = present::with_predecessors(file, &client, fetch).await?;
            let round = first_round(&client, &proof).await;
            (proof, round)
        }
    };
    let round = round.unwrap_or_else(|| proof.round.clone());
    let settlement = Settlement { transaction, proof, round };
    settlement.verify(file, &client, None).await?;
    let text = settlement.receipt().to_text()?;
    let file = args.out.write(Some(&settlement.proof.id), "receipt.json", text.as_bytes())?;
    settlement.print("", &file, output)
}

impl Args {
    /// Pre-confirmations are settled a batch at a time. Bare transactions are looked up one by one.
    async fn make_many(&self, client: &Client, output: Output) -> Result {
        if self.out.is_given() || self.proof.is_some() {
            return Err(anyhow!("--out and --proof are for one file"))
                .advise("leave them out: each receipt is written beside its own file");
        }
        let is_bare = |file: &PathBuf| file.extension().is_some_and(|it| it == "lktx");
        let files = user::list(self.paths.clone(), &["lkpc", "lktx"])?;
        let is_listed = |file: PathBuf| files.binary_search(&file).is_ok();
        let wanted =
            files.iter().filter(|it| !(is_bare(it) && is_listed(it.with_extension("lkpc"))));
        let (bare, held): (Vec<_>, Vec<_>) = wanted.cloned().partition(is_bare);
        let (total, mut writer) =
            (bare.len() + held.len(), Writer { client, rounds: HashMap::new() });
        let keep = async |settled: Vec<settle::Settled<'_>>| {
            for (file, held, proof) in settled {
                let transaction = held.transaction.clone();
                let transaction =
                    transaction.ok_or_else(|| wrong_file(file, "holds no transaction"))?;
                writer.write(file, transaction, proof.clone()).await?;
            }
            Ok(())
        };
        let mut left = settle::settle(client, held, self.wait, keep).await?;
        for file in bare {
            let (transaction, _) = self.read(&file, client).await?;
            match self.fetch(client, &transaction, None, output).await {
                Ok(proof) => writer.write(&file, transaction, proof).await?,
                // A dead one's exit code would say that all may be replaced.
                Err(it) if matches!(it.exit(), Exit::Unknown | Exit::Dead) => {
                    left.unsettled.push(file)
                }
                Err(it) if it.exit() == Exit::Violation => left.contradicted.push((file, it)),
                Err(_) if !left.contradicted.is_empty() => left.unsettled.push(file),
                Err(failure) => return Err(failure),
            }
        }
        settle::report(total, left, output)
    }

    /// The transaction, and its verified pre-confirmation if the file is one.
    async fn read(
        &self,
        path: &Path,
        client: &Client,
    ) -> Result<(Transaction, Option<Preconfirmation>)> {
        let bytes = bytes_in(path)?;
        let Some(transaction) = user::transaction_in(&bytes) else {
            let kind = user::kind_of(&bytes);
            return Err(wrong_file(path, &format!("holds no transaction: it is {kind}")));
        };
        user::require_network(&transaction, client.committee())?;
        let held = Preconfirmation::from_bytes(bytes).ok();
        if let Some(held) = &held {
            let inclusion = Inclusion::Certified(held.clone());
            if self.proof.is_none() {
                user::learn_epoch_of(&inclusion, client).await?;
            }
            user::verify_held(path, &inclusion, client).await?;
        }
        Ok((transaction, held))
    }

    async fn fetch(
        &self,
        client: &Client,
        transaction: &Transaction,
        held: Option<Preconfirmation>,
        output: Output,
    ) -> Result<SettlementProof> {
        let key = Key::Id(*transaction.id());
        let inclusion = match &held {
            Some(held) => once_caught_up(async || client.check(held).await).await.map(Some),
            None => once_caught_up(async || self.look_up(client, transaction).await).await,
        };
        match inclusion {
            Ok(Some(Inclusion::Settled(proof))) => return Ok(proof),
            Err(error) if !(self.wait && error.is_transient()) => return Err(user::explain(error)),
            Ok(_) | Err(_) => {}
        }
        if !self.wait {
            return Err(Failure::new(Exit::Unknown, anyhow!("the transaction is not settled"))
                .advise("run it again after the ledger's next round, or pass --wait"));
        }
        output.progress("waiting for the ledger's round...");
        let proof = match &held {
            Some(held) => client.wait_honoured(held).await,
            None => match client.wait_fate(transaction).await.map_err(user::explain)? {
                Fate::Settled(_) => client.wait_settled(key).await,
                Fate::Dead(proof) => return Err(user::dead(&proof)),
                Fate::Unknown => return Err(user::Held::Id(*transaction.id()).unknown()),
            },
        };
        proof.map_err(user::explain)
    }

    /// The inclusion of a transaction whose position is not known.
    async fn look_up(
        &self,
        client: &Client,
        transaction: &Transaction,
    ) -> std::result::Result<Option<Inclusion>, Error> {
        let key = Key::Id(*transaction.id());
        let found = match client.ledger_inclusion(key).await {
            // On Ethereum, the contract may have answered for a follower that has failed.
            Ok(Some(Inclusion::Accepted(_) | Inclusion::SettledAhead(_))) if !self.wait => {
                client.settlement_proof(key).await.map(|it| it.map(Inclusion::Settled))
            }
            found => found,
        };
        match found {
            // Ids are forgotten sooner than forced slots and batches, so those are tried in turn.
            Err(error) if error.code() == Some(Code::Pruned) => {
                match client.settlement_proof(key).await {
                    Ok(Some(proof)) => return Ok(Some(Inclusion::Settled(proof))),
                    Err(other) if other.code() != Some(Code::Pruned) => return Err(other),
                    Ok(None) | Err(_) => {}
                }
                match client.fate(transaction).await? {
                    Fate::Settled(it) if matches!(*it, Inclusion::Settled(_)) => Ok(Some(*it)),
                    // The wait tells that it is dead, or finds its exact position.
                    _ if self.wait => Ok(None),
                    _ => Err(error),
                }
            }
            found => found,
        }
    }
}

/// Writes many receipts, each beside its own file.
struct Writer<'a> {
    client: &'a Client,
    /// The round that settled each height.
    rounds: HashMap<Height, Option<FinalRound>>,
}

impl Writer<'_> {
    async fn write(
        &mut self,
        file: &Path,
        transaction: Transaction,
        proof: SettlementProof,
    ) -> Result {
        let round = match self.rounds.entry(proof.header.height) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(first_round(self.client, &proof).await),
        };
        let round = round.clone().unwrap_or_else(|| proof.round.clone());
        let settlement = Settlement { transaction, proof, round };
        settlement.verify(file, self.client, None).await?;
        let (text, path) = (settlement.receipt().to_text()?, file.with_extension("receipt.json"));
        let old = match self.verified(&path).await {
            Some(old) if old.proof.id == settlement.proof.id => Old::AsGood,
            Some(_) => Old::Foreign,
            None => Old::Unusable,
        };
        Ok(user::write_again(&path, text.as_bytes(), |_| old)?)
    }

    /// What the receipt at `path` rests on, if there is one that verifies.
    async fn verified(&self, path: &Path) -> Option<Settlement> {
        let Document::Receipt(receipt) = Document::read(path).ok()? else { return None };
        let settlement = receipt.decode(path).ok()?;
        settlement.verify(path, self.client, None).await.ok().map(|()| settlement)
    }
}

/// The round that settled the batch. The stand-in proves it by its newest, which may be years later.
async fn first_round(client: &Client, proof: &SettlementProof) -> Option<FinalRound> {
    let rounds = client.rounds(proof.header.round().next()).map(|inbox| inbox.round);
    let settles = |it: &FinalRound| future::ready(it.header.settled_height >= proof.header.height);
    timeout(SEARCH_TIMEOUT, rounds.filter(settles).next()).await.ok()?
}

fn bytes_in(path: &Path) -> Result<Vec<u8>> {
    match Document::read(path)? {
        Document::Bytes(bytes) => Ok(bytes),
        Document::Receipt(_) => Err(wrong_file(path, "is a receipt already")),
    }
}

fn wrong_file(path: &Path, why: &str) -> Failure {
    Failure::new(Exit::Invalid, anyhow!("{} {why}", path.display()))
        .advise("give the .lkpc or .lktx file from `submit` or `force`, and --proof its .lksp file")
}
