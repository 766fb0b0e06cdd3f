use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow};
use futures::StreamExt;
use larkspur_client::{Client, OldProof, Options};
use larkspur_proof::{FinalRound, Preconfirmation, Round, SettlementProof, codec::Codec};
use larkspur_store::small_file::{self, Writing};
use serde_json::json;
use tokio::time::timeout;

use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs, once_caught_up},
    user::{self, Document, Settlement},
};

/// So many files are in memory at once.
const FILES_AT_ONCE: usize = 4_096;
const ROUND_TIMEOUT: Duration = Duration::from_secs(10);

/// Prove old receipts again under the ledger's present key
///
/// Use it once the ledger has replaced its key, as a verifier that pins the new committee file accepts
/// nothing else. The old files are left as they are. It exits with 5 if the ledger does not prove
/// some of them, and is safe to run again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur reanchor receipts/ --out anchored/")]
pub struct Args {
    /// Receipts, settlement proofs or pre-confirmations, or directories of .json, .lksp and .lkpc files
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Write the new files here, under the same names. A pre-confirmation becomes NAME.lksp
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    committee: TrustArgs,
}

/// One of the old files.
struct Old<'a> {
    file: &'a Path,
    proof: OldProof,
    /// What else it holds, if it is a receipt.
    receipt: Option<Settlement>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    let client = user::connect(&args.committee, Options::default())?;
    let files = user::list(args.paths, &["lksp", "lkpc", "json"])?;
    prepare(&args.out, &files)?;
    let mut writer = Writer { client: &client, dir: &args.out, rounds: HashMap::new() };
    let mut unproved = Vec::new();
    let mut pass_over = |file: &Path, failure: Failure| {
        output.progress(failure.message());
        unproved.push(file.to_string_lossy().into_owned());
    };
    for files in files.chunks(FILES_AT_ONCE) {
        let mut old = Vec::new();
        for file in files {
            match read(file) {
                Ok(it) => old.push(it),
                Err(failure) => pass_over(file, failure),
            }
        }
        let claims = Vec::from_iter(old.iter().map(|it| it.proof.clone()));
        let proofs = once_caught_up(async || client.reanchor(&claims).await).await;
        for (old, proof) in old.into_iter().zip(proofs.map_err(user::explain)?) {
            let file = old.file;
            match writer.write(old, proof).await {
                Ok(true) => {}
                Ok(false) => {
                    pass_over(file, anyhow!("the ledger does not prove {}", file.display()).into())
                }
                Err(failure) if failure.exit() == Exit::Invalid => pass_over(file, failure),
                Err(failure) => return Err(failure),
            }
        }
    }
    unproved.sort();
    let (done, total) = (files.len() - unproved.len(), files.len());
    let summary = json!({ "reanchored": done, "unproved": unproved });
    output.print(&summary, format!("re-anchored: {done} of {total}"))?;
    let Some(first) = unproved.first() else { return Ok(()) };
    let error = anyhow!("the ledger does not prove {} of them, such as {first}", unproved.len());
    Err(Failure::new(Exit::Unknown, error).advise(
        "do not rely on those: unless they are too recent to have settled, they are damaged or forged",
    ))
}

/// Makes the directory, which must hold none of the old files.
fn prepare(dir: &Path, files: &[PathBuf]) -> Result {
    let made = fs::create_dir_all(dir).and_then(|()| dir.canonicalize());
    let dir = made.with_context(|| format!("cannot make {}", dir.display()))?;
    let places = BTreeSet::from_iter(files.iter().filter_map(|it| it.canonicalize().ok()));
    match places.iter().find(|file| file.parent() == Some(&dir)) {
        Some(file) => {
            Err(anyhow!("--out holds {}", file.display())).advise("name another directory")
        }
        None => Ok(()),
    }
}

fn read(file: &Path) -> Result<Old<'_>> {
    let bytes = match Document::read(file)? {
        Document::Bytes(bytes) => bytes,
        Document::Receipt(receipt) => {
            let receipt = receipt.decode(file)?;
            return Ok(Old { file, proof: (&receipt.proof).into(), receipt: Some(receipt) });
        }
    };
    let proof = match bytes.first_chunk() {
        Some(b"LKPC") => Preconfirmation::from_bytes(bytes).map(|it| (&it).into()),
        Some(b"LKSP") => SettlementProof::from_bytes(bytes).map(|it| (&it).into()),
        _ => {
            let error = anyhow!("{} is {}", file.display(), user::kind_of(&bytes));
            return Err(Failure::new(Exit::Invalid, error).advise(
                "give receipts, settlement proofs or pre-confirmations. Get any other proof again, \
                 with `larkspur status` or `larkspur fate`",
            ));
        }
    };
    Ok(Old { file, proof: proof.map_err(|it| user::invalid(file, &it))?, receipt: None })
}

struct Writer<'a> {
    client: &'a Client,
    dir: &'a Path,
    /// Earlier rounds, as the ledger signs them now.
    rounds: HashMap<Round, FinalRound>,
}

impl Writer<'_> {
    /// Says whether all that the old file claims is proved.
    async fn write(&mut self, old: Old<'_>, proof: Option<SettlementProof>) -> Result<bool> {
        let Some(proof) = proof else { return Ok(false) };
        let path = self.dir.join(old.file.file_name().unwrap_or_default());
        let Some(Settlement { transaction, round: claimed, .. }) = old.receipt else {
            let is_same = |it: &SettlementProof| it.id == proof.id;
            let is_same = |bytes| SettlementProof::from_bytes(bytes).as_ref().is_ok_and(is_same);
            return save(&path.with_extension("lksp"), &proof.to_bytes(), is_same).map(|()| true);
        };
        // A receipt says when it settled, so that round is signed again too.
        let number = claimed.header.round;
        if !(Round(1)..=proof.round.header.round).contains(&number) {
            return Ok(false);
        }
        let round = if number == proof.round.header.round {
            proof.round.clone()
        } else {
            self.round(number).await?
        };
        if round.header != claimed.header {
            return Ok(false);
        }
        let (id, settlement) = (proof.id.to_string(), Settlement { transaction, proof, round });
        settlement.verify(old.file, self.client, None).await?;
        let is_same = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains(&id);
        save(&path, settlement.receipt().to_text()?.as_bytes(), is_same).map(|()| true)
    }

    async fn round(&mut self, number: Round) -> Result<FinalRound> {
        if self.rounds.len() > FILES_AT_ONCE {
            self.rounds.clear();
        }
        Ok(match self.rounds.entry(number) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let inbox = timeout(ROUND_TIMEOUT, self.client.rounds(number).next()).await;
                let inbox = inbox.ok().flatten();
                let inbox =
                    inbox.with_context(|| format!("the ledger does not serve round {number}"));
                new.insert(inbox.advise("run this again once it answers")?.round).clone()
            }
        })
    }
}

/// It replaces only a file of the same transaction, or what a power loss has left of one. It does not
/// sync, as the old file stays and gives the new one again.
fn save(path: &Path, bytes: &[u8], is_same: impl Fn(Vec<u8>) -> bool) -> Result {
    let may_replace = match small_file::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => false,
        found => found.is_ok_and(|it| it.iter().all(|byte| *byte == 0) || is_same(it)),
    };
    (small_file::write(path, bytes, Writing { may_replace, syncs: false, ..Writing::NEW }))
        .with_context(|| format!("cannot write {}", path.display()))
        .advise("if another transaction's file has that name, re-anchor the two into different directories")
}
