//! What the commands for merchants and market makers share.

mod accusation;
mod document;
mod epochs;
mod fate;
mod files;
mod payload;
mod promise;
mod proofs;
mod receipt;
mod rewriting;
mod signing;

use anyhow::{Context, anyhow};
use larkspur_client::{Certificates, Client, Code, Contradiction, Error, Options};
use larkspur_proof::codec::Codec;
use larkspur_store::small_file::{self, Writing};

pub(crate) use self::{
    accusation::Accusation,
    document::{Document, read_unwrapped},
    fate::{Held, dead},
    files::{kind_of, list, read_lines, sync, transaction_in},
    payload::PayloadArgs,
    promise::Promise,
    proofs::{
        Summary, committees_for, decode_proof, encode, invalid, learn, learn_epoch_of, learn_file,
        read_closing_proofs, read_proof, stands, verify_held, verify_proof, wait_for_epoch_of,
    },
    receipt::{Receipt, Settlement},
    rewriting::{Old, write_again, write_proof, write_transaction},
    signing::{TransactionArgs, load_key, predecessor, require_network},
};
pub use self::{
    epochs::Listing,
    files::{OutArgs, read},
};
use crate::common::{Advise, Exit, Failure, NAME_A_NODE, Result, TrustArgs, for_client};

pub(crate) const NOBODY_ANSWERS: &str =
    "see who is up with `larkspur status`, or start a local committee with `larkspur dev`";
const AFTER_A_FORK: &str = "accept no more pre-confirmations, and tell the operators";

/// A client of the committee. Call it inside the runtime.
pub fn connect(trusted: &TrustArgs, options: Options) -> Result<Client> {
    let place = if options.follower_urls.is_empty() { "" } else { "--source or " };
    let known = trusted.load()?;
    let (pinned, certificates) = (known.pinned().clone(), Some(Certificates::new(known)));
    let ethereum = options.ethereum.or(for_client(trusted.node.open(&pinned)?));
    Client::new(pinned, Options { certificates, ethereum, ..options })
        .advise(format!("correct the URL in {place}the committee file"))
}

/// The SDK's error, with its exit code and advice.
pub fn explain(error: Error) -> Failure {
    match error {
        Error::Refused(refusal) if refusal.code == Code::Unreachable => {
            Failure::new(Exit::Failed, refusal).advise(NOBODY_ANSWERS)
        }
        Error::Refused(refusal) => {
            let advice = refusal.code.advice();
            Failure::new(Exit::Refused, refusal).advise(advice)
        }
        Error::FalseProof(error @ larkspur_proof::Error::NeedsChain) => {
            Failure::new(Exit::Failed, error).advise(NAME_A_NODE)
        }
        // That says nothing against the proof, as closing proofs lead only forward.
        Error::FalseProof(error @ larkspur_proof::Error::WrongEpoch { found, expected })
            if found < expected =>
        {
            Failure::new(Exit::Failed, error)
                .advise("pass --committee with the network's first file")
        }
        Error::FalseProof(error) => {
            Failure::new(Exit::Invalid, anyhow!("a proof is false: {error}"))
                .advise("check that the committee file is this network's current one")
        }
        Error::Contradiction(ref contradiction) => {
            let kept = keep(contradiction).unwrap_or_else(|error| format!("{error:#}"));
            Failure::new(Exit::Violation, error).advise(format!("{AFTER_A_FORK}; {kept}"))
        }
    }
}

/// The same for a search of a follower's index.
pub fn explain_search(error: Error) -> Failure {
    let advice = match error.code() {
        Some(Code::CatchingUp) => {
            return Failure::new(Exit::Unknown, error)
                .advise("run this again later, or give --source a follower that has caught up");
        }
        _ if matches!(error, Error::FalseProof(_)) => {
            "check that --source is a follower of this network"
        }
        Some(Code::UnknownPath) => "give --source the URL of a follower, as members have no index",
        Some(Code::Pruned) => "give a later --since, or a follower that keeps more of the log",
        Some(Code::Unreachable) => "check that a follower runs at --source, and run this again",
        _ => return explain(error),
    };
    explain(error).advise(advice)
}

/// Writes the proof of a contradiction to the current directory, and says where.
fn keep(contradiction: &Contradiction) -> anyhow::Result<String> {
    let files = match contradiction {
        Contradiction::Refuted { evidence, .. } | Contradiction::RivalClosings { evidence } => {
            vec![("lkev", evidence.to_bytes())]
        }
        Contradiction::Displaced { certified, ledger } => {
            vec![("lkpc", certified.to_bytes()), proofs::encode(ledger)]
        }
        Contradiction::SettledElsewhere { newest, round } => {
            vec![("header", newest.to_bytes()), ("round", round.to_bytes())]
        }
        Contradiction::Diverged { .. } => return Ok("only the reader's own state shows it".into()),
        Contradiction::Fork { earlier, later } => {
            vec![("header", earlier.to_bytes()), ("header", later.to_bytes())]
        }
    };
    let names = keep_files(files)?;
    let next = match contradiction {
        Contradiction::Refuted { evidence, .. } if evidence.lacks_opening().is_some() => {
            "`larkspur status --wait` on the pre-confirmation names the Byzantine members".into()
        }
        Contradiction::Refuted { .. } => format!(
            "`larkspur verify --kind evidence {}` names the Byzantine members. If the committee has been \
             restarted, they may only have lost this confirmation: see docs/operate/restart.md",
            names[0]
        ),
        Contradiction::RivalClosings { .. } => {
            format!("`larkspur verify --kind evidence {}` names the Byzantine members", names[0])
        }
        _ => format!("`larkspur evidence {}` looks for evidence", names[0]),
    };
    Ok(format!("the proof is in {}, and {next}", names.join(" and ")))
}

/// Writes the sides of a contradiction, each with its extension, and returns their names.
fn keep_files(files: Vec<(&str, Vec<u8>)>) -> anyhow::Result<Vec<String>> {
    let mut names = Vec::new();
    // Not the process's id, which is the same at every start of a container.
    let number = rand::random::<u32>();
    for (side, (extension, bytes)) in ('a'..).zip(files) {
        let name = format!("contradiction-{number}-{side}.{extension}");
        small_file::write(name.as_ref(), &bytes, Writing::NEW)
            .with_context(|| format!("cannot write {name}"))?;
        names.push(name);
    }
    Ok(names)
}

/// A payload for people: quoted and escaped if it is text, and never longer than a line.
pub(crate) fn preview(payload: &[u8]) -> String {
    const SHOWN: usize = 60;
    match str::from_utf8(payload) {
        Ok(text) if text.chars().count() <= SHOWN => format!("{text:?}"),
        Ok(text) => {
            let start: String = text.chars().take(SHOWN).collect();
            format!("{start:?}... ({} bytes)", payload.len())
        }
        Err(_) => format!("({} bytes, not text)", payload.len()),
    }
}
