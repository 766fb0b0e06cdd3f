//! Makes the transaction that `submit` or `force` sends.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow};
use larkspur_client::{Client, Code, Refusal};
use larkspur_proof::{Committee, Parameters, SecretKey, Transaction, TransactionDraft, TxId, Via};
use rayon::prelude::*;

use super::{
    NOBODY_ANSWERS, OutArgs, Promise, explain, kind_of, payload::PayloadArgs, read, read_unwrapped,
    transaction_in,
};
use crate::common::{Advise, Exit, Failure, Output, Result};

#[derive(clap::Args)]
pub struct TransactionArgs {
    #[command(flatten)]
    input: PayloadArgs,
    /// Sign with this key, from `larkspur sender-key` [default: a throwaway key]
    #[arg(long, short, value_name = "FILE", env = "LARKSPUR_KEY")]
    key: Option<PathBuf>,
    /// How long the transaction stays valid [default: 60, or the network's limit to force on Ethereum]
    #[arg(long, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    lifetime: Option<u32>,
    /// Send a signed transaction again, from its own file or its pre-confirmation. Always safe
    #[arg(long, value_name = "FILE", conflicts_with_all = ["payload", "file", "raw", "lifetime"])]
    again: Option<PathBuf>,
}

impl TransactionArgs {
    pub fn prefer_greatest_lifetime(&mut self, committee: &Committee) {
        self.lifetime.get_or_insert(committee.parameters().max_lifetime_ms / 1_000);
    }

    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    fn key(&self) -> Result<SecretKey> {
        self.key.as_deref().map_or_else(|| Ok(SecretKey::from_seed(&rand::random())), load_key)
    }

    /// Signs these payloads, in place of the one in the arguments.
    pub async fn sign_all(
        &self,
        client: &Client,
        payloads: &[String],
        via: Via,
    ) -> Result<Vec<Transaction>> {
        self.check_lifetime(client).await?;
        let largest = payloads.iter().map(String::len).max().unwrap_or(0);
        let committee = newest_unless(client, |it| largest <= it.max_payload_bytes as usize).await;
        let (key, lifetime) = (self.key()?, Duration::from_secs(self.lifetime_seconds().into()));
        let sign = |payload: &String| {
            let draft = TransactionDraft { via, ..client.draft(payload.as_bytes(), lifetime) };
            let signed = draft.sign(&key);
            signed.check_fits(&committee).map(|()| signed)
        };
        let signed = payloads.par_iter().map(sign).collect::<std::result::Result<_, _>>();
        signed.advise("nothing was sent: shorten the longest line")
    }

    fn lifetime_seconds(&self) -> u32 {
        self.lifetime.unwrap_or(60)
    }

    pub async fn transaction(
        &self,
        client: &Client,
        via: Via,
        output: Output,
    ) -> Result<Transaction> {
        if let Some(path) = &self.again {
            let bytes = read_unwrapped(path)?;
            let (name, kind) = (path.display(), kind_of(&bytes));
            let transaction = transaction_in(&bytes)
                .with_context(|| format!("{name} holds no signed transaction: it is {kind}"))
                .advise("give --again the .lktx file that was saved; to sign a file, use --file")?;
            require_network(&transaction, client.committee())?;
            return Ok(transaction);
        }
        let (key, payload) = (self.key()?, self.input.read(output)?);
        let bytes =
            payload.len() + if matches!(via, Via::After(_)) { size_of::<TxId>() } else { 0 };
        let committee = newest_unless(client, |it| bytes <= it.max_payload_bytes as usize).await;
        let (limit, epoch) = (committee.parameters().max_payload_bytes, committee.epoch());
        if payload.len() > limit as usize {
            let why = format!("the payload has more than epoch {epoch}'s limit of {limit} bytes");
            return Err(explain(Refusal::new(Code::Oversized, why).into()));
        }
        let draft = client.draft(&payload, Duration::from_secs(self.lifetime_seconds().into()));
        let transaction = TransactionDraft { via, ..draft }.sign(&key);
        (transaction.check_fits(&committee))
            .advise("shorten the payload: the id of --after takes 40 bytes of the limit")?;
        Ok(transaction)
    }

    /// Gives the transaction to send, once it is on disk. If the command is then interrupted, the
    /// transaction may still be executed, and signing the payload again would make a second one.
    pub async fn saved(
        &self,
        client: &Client,
        via: Via,
        out: &OutArgs,
        output: Output,
    ) -> Result<Saved> {
        self.check_lifetime(client).await?;
        let transaction = self.transaction(client, via, output).await?;
        if let Some(path) = self.again.clone() {
            super::sync(&path)?;
            let promise = Promise::in_file(&path, client).await;
            return Ok(Saved { transaction, path, is_ours: false, promise });
        }
        let path = out.save_transaction(&transaction)?;
        let file = path.display();
        output
            .progress(format_args!("saved as {file}: if this is interrupted, use --again {file}"));
        Ok(Saved { transaction, path, is_ours: true, promise: Promise::default() })
    }

    /// Fails if members would refuse the lifetime now. Those bytes would become valid later, so
    /// once they had been sent, the payment could not safely be signed again.
    async fn check_lifetime(&self, client: &Client) -> Result {
        let seconds = self.lifetime_seconds();
        let fits = |it: &Parameters| {
            self.again.is_some() || seconds <= (it.max_lifetime_ms / 1_000).max(1)
        };
        let committee = newest_unless(client, fits).await;
        if fits(committee.parameters()) {
            return Ok(());
        }
        let limit = committee.parameters().max_lifetime_ms / 1_000;
        Err(anyhow!("a lifetime of {seconds} s is over this network's limit of {limit} s"))
            .advise("nothing was sent: pass a shorter --lifetime")
    }
}

pub fn load_key(path: &Path) -> Result<SecretKey> {
    larkspur_ledger::load_key(path).advise("make a key with `larkspur sender-key FILE`")
}

/// The newest committee. The network is asked for it unless the known limits are enough, as they never
/// fall. If nobody answers, nothing is signed beyond those.
async fn newest_unless(
    client: &Client,
    are_enough: impl Fn(&Parameters) -> bool,
) -> Arc<Committee> {
    if !are_enough(client.committees().newest().parameters()) {
        _ = client.refresh_committees().await;
    }
    client.committees().newest().clone()
}

/// A transaction that may be sent, because it is in a file.
pub struct Saved {
    pub transaction: Transaction,
    path: PathBuf,
    /// False for a file that the user gave with `--again`.
    is_ours: bool,
    /// The pre-confirmation that the user gave with `--again`.
    pub promise: Promise,
}

impl Saved {
    /// Removes our file if the synced `proof` holds the same transaction, and so can stand for it.
    pub fn replace_with(self, proof: &Path) {
        let is_file = proof.symlink_metadata().is_ok_and(|it| it.is_file());
        let held = || read(proof).ok().and_then(|bytes| transaction_in(&bytes));
        if self.is_ours && is_file && held() == Some(self.transaction) {
            // A file that stays does no harm.
            _ = fs::remove_file(self.path);
        }
    }

    /// The failure for a refusal. Unless its bytes are at fault, whoever has seen them can still
    /// make it settle.
    pub fn refused(&self, refusal: Refusal) -> Failure {
        let next = match refusal.code {
            Code::Malformed | Code::Oversized | Code::BadSignature | Code::WrongNetwork => {
                return explain(refusal.into());
            }
            Code::LedgerOnly => "send it to the ledger with `larkspur force --again FILE`",
            Code::CommitteeOnly => "send it to a member with `larkspur submit --again FILE`",
            Code::InboxFull => "force it in the next round with `larkspur force --again FILE`",
            Code::Expired => "it may have a position already, or still get one",
            Code::LifetimeTooLong => "check this machine's clock: these bytes become valid later",
            Code::OutOfOrder => {
                "send the transaction that it follows, and then `larkspur submit --again FILE`. \
                 Once that one has expired, this one gets no position"
            }
            Code::Unreachable => NOBODY_ANSWERS,
            code if code.retry().is_final() => code.advice().trim_end_matches('.'),
            _ if self.transaction.is_committee_only() => {
                "`larkspur status` shows why no member takes it now. Retry with `larkspur submit \
                 --again FILE`"
            }
            _ => {
                "`larkspur status` shows why no member takes it now. Retry with `larkspur submit \
                 --again FILE`, or go past the committee with `larkspur force --again FILE`"
            }
        };
        let exit = if refusal.code == Code::Unreachable { Exit::Failed } else { Exit::Refused };
        Failure::new(exit, refusal).advise(self.named_in(&format!("{next}. {WAIT_FOR_FATE}")))
    }

    /// The failure for a transaction that may or may not have been taken.
    pub fn unknown(&self, command: &str, why: &str) -> Failure {
        let error = anyhow!("the outcome of {} is unknown: {why}", self.transaction.id());
        let advice = format!(
            "{WAIT_FOR_FATE}. It is safe to send the same bytes: `larkspur {command} --again FILE`"
        );
        Failure::new(Exit::Unknown, error).advise(self.named_in(&advice))
    }

    /// Puts the file's name in place of `FILE`.
    fn named_in(&self, advice: &str) -> String {
        advice.replace("FILE", &self.path.display().to_string())
    }
}

const WAIT_FOR_FATE: &str = "Sign a replacement only once `larkspur fate FILE --wait` says dead";

/// The id that `--after` gives, as hex digits or in a file that holds the signed transaction.
pub fn predecessor(text: &str, committee: &Committee) -> Result<TxId> {
    if let Ok(id) = text.parse() {
        return Ok(id);
    }
    let advice = "give --after an id of 80 hex digits, or the transaction's .lktx or .lkpc file";
    let bytes = read_unwrapped(text.as_ref()).map_err(|failure| failure.advise(advice))?;
    let transaction = transaction_in(&bytes)
        .with_context(|| format!("{text} holds no signed transaction: it is {}", kind_of(&bytes)))
        .advise(advice)?;
    require_network(&transaction, committee)?;
    Ok(*transaction.id())
}

/// Fails for a transaction of another network, of which this one's ledger can say nothing.
pub fn require_network(transaction: &Transaction, committee: &Committee) -> Result {
    let (found, expected) = (transaction.network(), committee.network());
    if found == expected {
        return Ok(());
    }
    Err(anyhow!("the transaction was signed for network {found}, not for {expected}"))
        .advise("pass --committee with the file of the network that it was signed for")
}
