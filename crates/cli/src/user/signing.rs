//! Makes the transaction that `submit` or `force` sends.

use std::{
    io::{self, IsTerminal, Read},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow};
use larkspur_client::{Client, Refusal};
use larkspur_proof::{Preconfirmation, SecretKey, Transaction, TransactionDraft, codec::Codec};

use super::{proofs::file_name, read, write};
use crate::frame::{Advise, Exit, Failure, Result};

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
    lifetime: u32,
    /// Send a signed transaction again, from its own file or its pre-confirmation. Always safe
    #[arg(long, value_name = "FILE", conflicts_with_all = ["payload", "file", "lifetime"])]
    again: Option<PathBuf>,
}

impl TransactionArgs {
    pub fn transaction(&self, client: &Client, ledger_only: bool) -> Result<Transaction> {
        if let Some(path) = &self.again {
            let bytes = read(path)?;
            let inside = Preconfirmation::from_bytes(bytes.clone()).ok();
            let transaction = inside.and_then(|preconfirmation| preconfirmation.transaction);
            let transaction = transaction.map_or_else(|| Transaction::from_bytes(bytes), Ok);
            return Ok(
                transaction.with_context(|| format!("no transaction in {}", path.display()))?
            );
        }
        let key = match &self.key {
            Some(path) => larkspur_ledger::load_key(path)
                .advise("make a key with `larkspur sender-key FILE`")?,
            None => SecretKey::from_seed(&rand::random()),
        };
        let payload = self.payload()?;
        let draft = client.draft(&payload, Duration::from_secs(self.lifetime.into()));
        Ok(TransactionDraft { ledger_only, ..draft }.sign(&key))
    }

    fn payload(&self) -> Result<Vec<u8>> {
        match (&self.payload, &self.file) {
            (Some(text), _) => Ok(text.clone().into_bytes()),
            (None, Some(path)) => Ok(read(path)?),
            (None, None) if io::stdin().is_terminal() => Err(anyhow!("there is no payload"))
                .advise("give it as an argument, with --file, or through a pipe"),
            (None, None) => {
                let mut payload = Vec::new();
                io::stdin().read_to_end(&mut payload).context("cannot read stdin")?;
                Ok(payload)
            }
        }
    }

    /// Writes the signed transaction to `out`, or else to a file named after it, and says where.
    pub fn save(transaction: &Transaction, out: Option<&Path>) -> anyhow::Result<PathBuf> {
        let path = out.map_or_else(|| file_name(transaction.id(), "lktx"), Path::to_path_buf);
        write(&path, transaction.bytes())?;
        Ok(path)
    }

    /// The failure for a transaction that no member takes at present. It saves the transaction,
    /// because a faulty member may refuse it and still pass it on.
    pub fn refused_for_now(transaction: &Transaction, refusal: Refusal) -> Failure {
        let advice = match Self::save(transaction, None) {
            Ok(path) => format!(
                "no member takes it now, and `larkspur status` shows why. Do not sign it anew: \
                 retry with `larkspur submit --again {0}`, or go past the committee with \
                 `larkspur force --again {0}`",
                path.display()
            ),
            Err(error) => format!("{error:#}, so it cannot be sent again"),
        };
        Failure::new(Exit::Refused, refusal).advise(advice)
    }

    /// The failure for a transaction that may or may not have been taken. It saves the
    /// transaction, because signing the payload again would make a second one.
    pub fn unknown(transaction: &Transaction, command: &str, why: &str) -> Failure {
        let id = transaction.id();
        let resend = match Self::save(transaction, None) {
            Ok(path) => {
                format!("send the same bytes: `larkspur {command} --again {}`", path.display())
            }
            Err(error) => format!("{error:#}, so it cannot be sent again"),
        };
        Failure::new(Exit::Unknown, anyhow!("the outcome of {id} is unknown: {why}"))
            .advise(format!("do not sign it anew; ask with `larkspur status ID`, or {resend}"))
    }
}
