//! Makes the transaction that `submit` or `force` sends.

use std::{
    io::{self, IsTerminal, Read},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow};
use larkspur_client::{Client, Code, Refusal};
use larkspur_proof::{Committee, SecretKey, Transaction, TransactionDraft, Via};

use super::{explain, files::write_named, kind_of, read, transaction_in};
use crate::common::{Advise, Exit, Failure, Result};

#[derive(clap::Args)]
pub struct TransactionArgs {
    /// The payload, as text. Without it or --file, it is read from stdin
    payload: Option<String>,
    /// Read the payload from this file
    #[arg(long, short, conflicts_with = "payload")]
    file: Option<PathBuf>,
    /// Sign with this key, from `larkspur sender-key` [default: a throwaway key]
    #[arg(long, short, value_name = "FILE", env = "LARKSPUR_KEY")]
    key: Option<PathBuf>,
    /// How long the transaction stays valid
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    lifetime: u32,
    /// Send a signed transaction again, from its own file or its pre-confirmation. Always safe
    #[arg(long, value_name = "FILE", conflicts_with_all = ["payload", "file", "lifetime"])]
    again: Option<PathBuf>,
}

impl TransactionArgs {
    pub fn transaction(&self, client: &Client, via: Via) -> Result<Transaction> {
        if let Some(path) = &self.again {
            let bytes = read(path)?;
            let (name, kind) = (path.display(), kind_of(&bytes));
            let transaction = transaction_in(&bytes)
                .with_context(|| format!("{name} holds no signed transaction: it is {kind}"))
                .advise("give --again the .lktx file that was saved; to sign a file, use --file")?;
            require_network(&transaction, client.committee())?;
            return Ok(transaction);
        }
        let key = match &self.key {
            Some(path) => larkspur_ledger::load_key(path)
                .advise("make a key with `larkspur sender-key FILE`")?,
            None => SecretKey::from_seed(&rand::random()),
        };
        let payload = self.payload()?;
        let draft = client.draft(&payload, Duration::from_secs(self.lifetime.into()));
        Ok(TransactionDraft { via, ..draft }.sign(&key))
    }

    /// Fails if members would refuse the lifetime now. Those bytes would become valid later, so
    /// once they had been sent, the payment could not safely be signed again.
    pub fn check_lifetime(&self, committee: &Committee) -> Result {
        let (seconds, limit) = (self.lifetime, committee.parameters().max_lifetime_ms / 1_000);
        if self.again.is_some() || seconds <= limit.max(1) {
            return Ok(());
        }
        Err(anyhow!("a lifetime of {seconds} s is over this network's limit of {limit} s"))
            .advise("nothing was sent: pass a shorter --lifetime")
    }

    fn payload(&self) -> Result<Vec<u8>> {
        match (&self.payload, &self.file) {
            (Some(text), _) if text.ends_with(".lktx") && Path::new(text).is_file() => Err(
                anyhow!("{text} is a signed transaction, and its name would become a new payload"),
            )
            .advise(format!("send it with `--again {text}`")),
            (Some(text), _) => Ok(text.clone().into_bytes()),
            (None, Some(path)) => read(path),
            (None, None) if io::stdin().is_terminal() => Err(anyhow!("there is no payload"))
                .advise("give it as an argument, with --file, or through a pipe"),
            (None, None) => {
                let mut payload = Vec::new();
                io::stdin().read_to_end(&mut payload).context("cannot read stdin")?;
                Ok(payload)
            }
        }
    }

    /// The failure for a refused transaction. Unless its bytes are at fault it saves them, because
    /// whoever has seen them can still make it settle.
    pub fn refused(transaction: &Transaction, refusal: Refusal) -> Failure {
        let next = match refusal.code {
            Code::Malformed | Code::Oversized | Code::BadSignature | Code::WrongNetwork => {
                return explain(refusal.into());
            }
            Code::LedgerOnly => "send it to the ledger with `larkspur force --again FILE`",
            Code::InboxFull => "force it in the next round with `larkspur force --again FILE`",
            Code::Expired => "it may have a position already, or still be forced",
            Code::LifetimeTooLong => "check this machine's clock: these bytes become valid later",
            code if code.retry().is_final() => code.advice().trim_end_matches('.'),
            _ => {
                "`larkspur status` shows why no member takes it now. Retry with `larkspur submit \
                 --again FILE`, or go past the committee with `larkspur force --again FILE`"
            }
        };
        let advice = format!("{next}. {WAIT_FOR_FATE}");
        Failure::new(Exit::Refused, refusal).advise(naming_saved(transaction, &advice))
    }

    /// The failure for a transaction that may or may not have been taken. It saves the
    /// transaction, because signing the payload again would make a second one.
    pub fn unknown(transaction: &Transaction, command: &str, why: &str) -> Failure {
        let error = anyhow!("the outcome of {} is unknown: {why}", transaction.id());
        let advice = format!(
            "{WAIT_FOR_FATE}. It is safe to send the same bytes: `larkspur {command} --again FILE`"
        );
        Failure::new(Exit::Unknown, error).advise(naming_saved(transaction, &advice))
    }
}

const WAIT_FOR_FATE: &str = "Sign a replacement only once `larkspur fate FILE --wait` says dead";

/// Saves the transaction, and puts the file's name in place of `FILE`.
fn naming_saved(transaction: &Transaction, advice: &str) -> String {
    match write_named(transaction.id(), "lktx", transaction.bytes()) {
        Ok(path) => advice.replace("FILE", &path.display().to_string()),
        Err(error) => {
            let wait = WAIT_FOR_FATE.replace("FILE", &transaction.id().to_string());
            format!("{error:#}, so it cannot be sent again. {wait}")
        }
    }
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
