//! `submit --lines`: a transaction for each line of a file.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, anyhow};
use futures::future::join_all;
use larkspur_client::{Client, Inclusion, Outcome, Route, Submission};
use larkspur_proof::{Preconfirmation, Transaction, Via, codec::Codec};
use larkspur_store::small_file::{self, Writing};
use rayon::prelude::*;
use serde_json::json;

use crate::{
    common::{Advise, Exit, Failure, Output, Result},
    user::{self, TransactionArgs},
};

/// All are signed before any is sent, so they must be confirmed within one lifetime.
const MAX_LINES: usize = 100_000;
/// In the directory, it has every signed transaction.
pub const SAVED: &str = "transactions";
/// The extensions of what this command, `settle` and `receipt` write for a line.
const LINE_FILES: [&str; 5] = ["lkpc", "lktx", "lksp", "lkfp", "receipt.json"];
const SENT: &str =
    "the lines were sent: run this again with the same --dir, as a new one would send them anew";
/// Each takes a few calls to the ledger.
const SAVED_PROOFS_AT_ONCE: usize = 32;
/// The lines' 64 MiB, and their envelopes.
pub const MAX_SAVED_MIB: u64 = 80;

#[derive(clap::Args)]
#[group(id = "many")]
pub struct Args {
    /// Submit each line of this text file as a payload, without its line ending. Empty lines are skipped
    #[arg(long, value_name = "FILE", requires = "dir")]
    #[arg(conflicts_with_all = ["payload", "file", "raw", "again", "after", "out", "overwrite", "sign_only"])]
    lines: Option<PathBuf>,
    /// With --lines: where line N's pre-confirmation goes, as N.lkpc. The signed transactions are saved
    /// there first, so running it again with this directory sends the same ones
    #[arg(long, value_name = "DIRECTORY", requires = "lines")]
    dir: Option<PathBuf>,
}

impl Args {
    pub fn given(&self) -> Option<(&Path, &Path)> {
        self.lines.as_deref().zip(self.dir.as_deref())
    }
}

pub async fn submit(
    client: &Client,
    (file, dir): (&Path, &Path),
    signing: &TransactionArgs,
    (via, route): (Via, Route),
    output: Output,
) -> Result {
    let (numbers, payloads): (Vec<_>, Vec<_>) = user::read_lines(file)?.into_iter().unzip();
    if !(1..=MAX_LINES).contains(&payloads.len()) {
        return Err(anyhow!("{} has {} payloads", file.display(), payloads.len()))
            .advise(format!("give 1 to {MAX_LINES} at a time"));
    }
    mention_extras(&numbers, &payloads, output);
    refuse_leftovers(dir, &numbers)?;
    let transactions = saved(dir, signing.sign_all(client, &payloads, via).await?, signing)?;
    let mut outcomes = send_all(client, &transactions, route).await;
    confirm_by_saved_proofs(client, dir, (&transactions, &numbers), &mut outcomes).await;
    let known = client.committees();
    let keep = |((transaction, outcome), line): ((&Transaction, &Outcome), &usize)| {
        let path = dir.join(line.to_string());
        match outcome {
            Outcome::Confirmed(proof) => {
                let whole =
                    Preconfirmation { transaction: Some(transaction.clone()), ..proof.clone() };
                user::write_proof(&path, &whole.to_bytes(), &known)
            }
            _ => user::write_transaction(&path, transaction, &known),
        }
    };
    let files: Vec<_> = transactions.par_iter().zip(&outcomes).zip(&numbers).map(keep).collect();
    let (mut open, mut unsaved) = (0, None);
    for (((transaction, outcome), line), file) in
        transactions.iter().zip(outcomes).zip(numbers).zip(files)
    {
        let (name, field, detail) = match outcome {
            Outcome::Confirmed(proof) => ("confirmed", "position", proof.position().to_string()),
            Outcome::Refused(refusal) => ("refused", "refusal", refusal.to_string()),
            Outcome::Unknown { .. } => ("unknown", "why", "no confirmation came in time".into()),
        };
        open += usize::from(name != "confirmed");
        let mut json =
            json!({ "line": line, "outcome": name, field: detail, "id": transaction.id() });
        let mut text = format!("line {line}: {name}: {detail}");
        match file {
            Ok(file) => json["file"] = file.to_string_lossy().into(),
            Err(error) => {
                json["not_saved"] = format!("{error:#}").into();
                text += &format!(" ({error:#})");
                unsaved.get_or_insert(error);
            }
        }
        output.print(&json, text).advise(SENT)?;
    }
    if open == 0 {
        return unsaved.map_or(Ok(()), Err).context("every line is confirmed").advise(SENT);
    }
    Err(Failure::new(Exit::Unknown, anyhow!("not confirmed: {open} of {}", transactions.len())).advise(
        "run this again with the same --dir. Sign line N anew only once `larkspur fate N.lktx --wait` says dead",
    ))
}

/// Spreadsheets and databases add these when they export a column.
fn mention_extras(numbers: &[usize], payloads: &[String], output: Output) {
    let is_wrapped = |it: &String| it.trim() != it || (it.starts_with('"') && it.ends_with('"'));
    if let Some(first) = payloads.iter().position(is_wrapped) {
        let line = numbers[first];
        output.progress(format_args!(
            "line {line} has quotes or spaces around it, which are signed too"
        ));
    }
}

/// Without the saved transactions, a line's file may be all that shows that the line was sent.
fn refuse_leftovers(dir: &Path, numbers: &[usize]) -> Result {
    // A run saves the transactions first, so one that is under way is not mistaken for leftovers.
    let is_new = || !dir.join(SAVED).exists();
    let files_of = |line| LINE_FILES.map(|extension| dir.join(format!("{line}.{extension}")));
    let find = || numbers.iter().flat_map(files_of).find(|it| it.symlink_metadata().is_ok());
    let Some(file) = (dir.is_dir() && is_new()).then(find).flatten().filter(|_| is_new()) else {
        return Ok(());
    };
    Err(anyhow!("{} exists, but {} does not", file.display(), dir.join(SAVED).display())).advise(
        "nothing was sent. If these lines were submitted before, restore that file, as anything else would \
         submit them again. If they are new, give a new --dir",
    )
}

/// The transactions that the directory has for these lines. If it has none yet, those become `new`.
fn saved(dir: &Path, new: Vec<Transaction>, signing: &TransactionArgs) -> Result<Vec<Transaction>> {
    let path = dir.join(SAVED);
    let written = fs::create_dir_all(dir)
        .and_then(|()| small_file::write(&path, &new.to_bytes(), Writing::NEW))
        .or_else(|it| if it.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(it) })
        // An earlier run may have crashed before it had synced the names.
        .and_then(|()| [&path, dir].into_iter().try_for_each(larkspur_store::durable::sync_name))
        .and_then(|()| small_file::read_at_most(&path, MAX_SAVED_MIB));
    let bytes =
        written.with_context(|| format!("nothing was sent: cannot use {}", path.display()))?;
    let is_same = |(old, new): (&Transaction, &Transaction)| {
        let kind = |it: &Transaction| (it.network(), it.is_committee_only());
        (kind(old), old.payload()) == (kind(new), new.payload())
            && (!signing.has_key() || old.sender() == new.sender())
    };
    (Vec::<Transaction>::from_bytes(bytes).ok())
        .filter(|old| old.len() == new.len() && old.iter().zip(&new).all(is_same))
        .with_context(|| format!("{} is damaged, or is of other lines or another key", path.display()))
        .advise("nothing was sent. Keep that file. Give a new --dir only for lines that were never submitted, as it submits every line anew")
}

/// Members forget the id of an expired transaction. Its line is confirmed if its saved proof has settled.
async fn confirm_by_saved_proofs(
    client: &Client,
    dir: &Path,
    (transactions, numbers): (&[Transaction], &[usize]),
    outcomes: &mut [Outcome],
) {
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let file = |index: usize| dir.join(format!("{}.lkpc", numbers[index]));
    let is_open = |&it: &usize| !matches!(outcomes[it], Outcome::Confirmed(_));
    let is_old = |&it: &usize| transactions[it].id().expiry_ms() < now_ms && file(it).exists();
    let old = Vec::from_iter((0..transactions.len()).filter(is_open).filter(is_old));
    let check = async |index: usize| {
        let proof = user::read_proof(&file(index), client).await.ok()?;
        let stands = proof.id() == transactions[index].id() && user::stands(client, &proof).await;
        stands.then_some((index, proof))
    };
    for some in old.chunks(SAVED_PROOFS_AT_ONCE) {
        // Otherwise every line would wait for a ledger that does not answer.
        if client.ledger_status().await.is_err() {
            return;
        }
        for found in join_all(some.iter().map(|&index| check(index))).await {
            if let Some((index, Inclusion::Certified(proof))) = found {
                outcomes[index] = Outcome::Confirmed(proof);
            }
        }
    }
}

async fn send_all(client: &Client, transactions: &[Transaction], route: Route) -> Vec<Outcome> {
    let mut outcomes = vec![Outcome::Unknown { last_refusal: None }; transactions.len()];
    let submission =
        |it: usize| Submission { transaction: transactions[it].clone(), token: it as u64, route };
    let all = Vec::from_iter((0..transactions.len()).map(submission));
    let (submitter, mut answers) = client.bulk();
    client.ready().await;
    let sending = async move {
        submitter.submit(all).await;
    };
    let reading = async {
        while let Some(some) = answers.next().await {
            some.into_iter().for_each(|it| outcomes[it.token as usize] = it.outcome);
        }
    };
    tokio::join!(sending, reading);
    outcomes
}
