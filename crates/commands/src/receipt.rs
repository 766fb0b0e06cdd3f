use std::{
    future,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::anyhow;
use futures::StreamExt;
use larkspur_client::{Client, Code, Error, Fate, Inclusion, Key, Options};
use larkspur_proof::{FinalRound, Preconfirmation, SettlementProof, Transaction, codec::Codec};
use tokio::time::timeout;

use crate::{
    common::{Exit, Failure, Output, Result, TrustArgs, once_caught_up},
    user::{self, Document, OutArgs, Promise, Settlement},
};

/// For finding the round that settled it. After that, the receipt names the proof's own.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Make a receipt that an auditor can read: the sender, the payload, the position and when it settled
///
/// It is one JSON file, which also holds the settlement proof. `larkspur verify` checks every field
/// of it. This exits with 5 if the transaction is not settled yet.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur receipt payment.lkpc --wait --out payment.json")]
pub struct Args {
    /// A pre-confirmation, the HTTP API's JSON with one, or a signed transaction
    file: PathBuf,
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
    if args.wait {
        user::wait_for_epoch_of(&args.file, &client).await;
    }
    let (transaction, held) = args.read(&client).await?;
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
            let proof = args.fetch(&client, &transaction, held, output).await?;
            let round = first_round(&client, &proof).await;
            (proof, round)
        }
    };
    let round = round.unwrap_or_else(|| proof.round.clone());
    let settlement = Settlement { transaction, proof, round };
    settlement.verify(&args.file, &client, None).await?;
    let text = settlement.receipt().to_text()?;
    let file = args.out.write(Some(&settlement.proof.id), "receipt.json", text.as_bytes())?;
    settlement.print("", &file, output)
}

impl Args {
    /// The transaction, and its verified pre-confirmation if the file is one.
    async fn read(&self, client: &Client) -> Result<(Transaction, Option<Preconfirmation>)> {
        let (path, bytes) = (&self.file, bytes_in(&self.file)?);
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
            user::verify_proof(path, &inclusion, client).await?;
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
                    _ => Err(error),
                }
            }
            found => found,
        }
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
