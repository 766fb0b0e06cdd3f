//! Reads the payload to sign, and refuses what is almost surely not the one that was meant.

use std::{
    fs::File,
    io::{self, IsTerminal, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};
use larkspur_proof::Transaction;

use super::{
    files::{is_empty, proof_kind},
    kind_of, read, transaction_in,
};
use crate::common::{Advise, Output, Result};

#[derive(clap::Args)]
pub struct PayloadArgs {
    /// The payload, as text. Without it or --file, it is read from stdin
    payload: Option<String>,
    /// Read the payload from this file. Its exact bytes are signed, with any line ending
    #[arg(long, short, conflicts_with = "payload")]
    file: Option<PathBuf>,
    /// Sign the payload even if it is empty, a signed transaction or a proof
    // Gains payloads that the checks would refuse; there is no gain to measure. Off because
    // those are nearly always mistakes, which would be reported as success. Turn it on in programs
    // that pass arbitrary bytes (journal 632).
    #[arg(long)]
    raw: bool,
}

const RAW: &str = "To sign these very bytes as a new payload, pass --raw";

impl PayloadArgs {
    pub fn read(&self, output: Output) -> Result<Vec<u8>> {
        // No more is read than shows that it is too long, as its source may never end.
        let (name, payload) = self.read_at_most(Transaction::MAX_PAYLOAD_BYTES + 1)?;
        if !self.raw {
            self.payload.as_deref().map(refuse_file_name).transpose()?;
            refuse_mistake(&name, &payload)?;
            mention_extras(&name, &payload, output);
        }
        Ok(payload)
    }

    /// The name of the payload's source, and its first bytes.
    fn read_at_most(&self, limit: usize) -> Result<(String, Vec<u8>)> {
        let mut bytes = Vec::new();
        let mut read_from = |from: &mut dyn Read| from.take(limit as u64).read_to_end(&mut bytes);
        let name = match (&self.payload, &self.file) {
            (Some(text), _) => read_from(&mut text.as_bytes()).map(|_| "the payload".into())?,
            (None, Some(path)) => (File::open(path).and_then(|mut file| read_from(&mut file)))
                .with_context(|| format!("cannot read {}", path.display()))
                .advise("check that the path names a file that you can read")
                .map(|_| path.display().to_string())?,
            (None, None) if io::stdin().is_terminal() => {
                return Err(anyhow!("there is no payload"))
                    .advise("give it as an argument, with --file, or through a pipe");
            }
            (None, None) => {
                read_from(&mut io::stdin()).context("cannot read stdin").map(|_| "stdin".into())?
            }
        };
        Ok((name, bytes))
    }
}

/// `echo` and editors add bytes that nobody sees. They are signed like any others, as a program
/// that supplied them may depend on it.
fn mention_extras(name: &str, payload: &[u8], output: Output) {
    let Ok(text) = str::from_utf8(payload) else { return };
    if text.starts_with('\u{feff}') {
        output.progress(format_args!("{name} begins with a byte order mark, which is signed too"));
    }
    if text.ends_with('\n') && text.lines().count() == 1 {
        output.progress(format_args!("{name} has a line ending, which is signed too"));
    }
}

fn refuse_file_name(text: &str) -> Result {
    let path = Path::new(text);
    let held = path.is_file().then(|| read(path).ok()).flatten();
    match held.filter(|bytes| transaction_in(bytes).is_some()) {
        Some(bytes) => {
            Err(anyhow!("{text} is {}, and its name would become a new payload", kind_of(&bytes)))
                .advise(format!("send it with `--again {text}`"))
        }
        None => Ok(()),
    }
}

fn refuse_mistake(name: &str, payload: &[u8]) -> Result {
    let advice = if is_empty(payload) {
        "check the command or the file that it comes from"
    } else if transaction_in(payload).is_some() {
        "send that transaction with `--again FILE`"
    } else if proof_kind(payload).is_some() && str::from_utf8(payload).is_err() {
        "check it with `larkspur verify FILE`"
    } else {
        return Ok(());
    };
    Err(anyhow!("{name} is {}, so nothing was signed or sent", kind_of(payload)))
        .advise(format!("{advice}. {RAW}"))
}
