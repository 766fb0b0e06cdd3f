use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow};
use larkspur_client::{Client, Error, Inclusion, Options};
use larkspur_proof::{Committees, Preconfirmation, SettlementProof, codec::Codec};
use larkspur_store::small_file::{self, Writing};
use rayon::prelude::*;
use serde_json::json;

use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs, once_caught_up},
    present, user,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Turn many pre-confirmations into settlement proofs
///
/// It writes NAME.lksp beside each NAME.lkpc whose batch is settled, and exits with 5 if some are not
/// yet. It is safe to run again. If the committee is being restarted it says so, and with --wait it
/// presents them.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur settle --wait payments/")]
pub struct Args {
    /// Pre-confirmations, or directories whose .lkpc files are meant
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Ask the follower that has this --ledger-listen [default: the ledger in the committee file]
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    /// Wait until all are settled
    // Spares a script its own loop; there is no gain to measure. Off because it has no time limit.
    // Use it when the ledger is known to run (journal 860).
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    if let Some(url) = &args.ledger {
        larkspur_api::channel(url).advise("write --ledger like http://127.0.0.1:7801")?;
    }
    let options = Options { ledger_url: args.ledger, ..Options::default() };
    let client = user::connect(&args.committee, options)?;
    let files = user::list(args.paths, &["lkpc"])?;
    let total = files.len();
    let keep = async |settled: Vec<Settled<'_>>| {
        let created = settled.into_par_iter().map(|(file, _, proof)| {
            let path = file.with_extension("lksp");
            (write(&path, proof, false), path, proof)
        });
        for (is_new, path, proof) in Vec::from_par_iter(created) {
            if !is_new? {
                check_existing(&path, proof, &client).await?;
            }
        }
        Ok(())
    };
    let left = settle(&client, files, args.wait, keep).await?;
    let may_present = !left.unsettled.is_empty() && left.contradicted.is_empty();
    let reported = report(total, left, output);
    match may_present {
        true if let Some(window) = client.open_window().await => {
            reported.advise(present::describe(&window).1)
        }
        _ => reported,
    }
}

/// A pre-confirmation's file, what that holds, and its verified settlement proof.
pub type Settled<'a> = (&'a Path, &'a Preconfirmation, &'a SettlementProof);

/// The files that have no settlement proof.
pub struct Unproved {
    pub unsettled: Vec<PathBuf>,
    /// Those that the settled log contradicts. Each failure names its evidence.
    pub contradicted: Vec<(PathBuf, Failure)>,
}

/// Hands `keep` all that has settled, and returns the other files. A contradiction ends any wait.
pub async fn settle(
    client: &Client,
    mut files: Vec<PathBuf>,
    waits: bool,
    mut keep: impl AsyncFnMut(Vec<Settled<'_>>) -> Result,
) -> Result<Unproved> {
    let known = client.committees();
    let mut held = Vec::from_par_iter(files.par_iter().map(|it| read(it, &known)))
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    let mut presenter = present::Presenter::default();
    loop {
        let (mut proofs, mut refuted) = (Vec::new(), BTreeMap::new());
        let ask = async || {
            let note = |number, error| {
                refuted.entry(number).or_insert_with(|| user::explain(error));
                Ok(())
            };
            client.settle_each(&held, &mut proofs, note).await
        };
        let outcome = once_caught_up(ask).await;
        let all = files.iter().zip(&held).zip(&proofs);
        keep(all.filter_map(|((file, it), proof)| Some((&**file, it, proof.as_ref()?))).collect())
            .await?;
        match outcome {
            Err(error) if waits && error.is_transient() => {}
            // No other failure may hide a contradiction.
            Err(_) if !refuted.is_empty() => {}
            outcome => outcome.map_err(user::explain)?,
        }
        let is_open = |number: usize| proofs[number].is_none() && !refuted.contains_key(&number);
        let is_open = Vec::from_iter((0..files.len()).map(is_open));
        let contradicted =
            Vec::from_iter(refuted.into_iter().map(|(number, it)| (files[number].clone(), it)));
        let all = files.into_iter().zip(held).zip(is_open);
        (files, held) = all.filter_map(|(it, is_open)| is_open.then_some(it)).unzip();
        if files.is_empty() || !waits || !contradicted.is_empty() {
            return Ok(Unproved { unsettled: files, contradicted });
        }
        presenter.present(&files, client).await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Prints the counts and each contradicted file, and fails with the worst outcome.
pub fn report(total: usize, left: Unproved, output: Output) -> Result {
    let Unproved { unsettled, contradicted } = left;
    let settled = total - unsettled.len() - contradicted.len();
    let names = Vec::from_iter(unsettled.iter().map(|file| file.to_string_lossy()));
    let mut summary = json!({ "settled": settled, "unsettled": names });
    let (mut lines, mut listed) = (vec![format!("settled: {settled} of {total}")], Vec::new());
    for (file, failure) in &contradicted {
        let (file, error, advice) = (file.to_string_lossy(), failure.message(), failure.advice());
        lines.push(format!("contradicted: {file}: {error}\n  {}", advice.unwrap_or_default()));
        listed.push(json!({ "file": file, "error": error, "advice": advice }));
    }
    if !listed.is_empty() {
        summary["contradicted"] = listed.into();
    }
    let printed = output.print(&summary, lines.join("\n"));
    if let Some((file, failure)) = contradicted.into_iter().next() {
        return Err(failure.context(file.display().to_string()));
    }
    printed?;
    let Some(first) = names.first() else { return Ok(()) };
    Err(Failure::new(Exit::Unknown, anyhow!("not settled yet: {}, such as {first}", names.len()))
        .advise("run it again after the ledger's next round, or pass --wait"))
}

/// The certificate is not checked, as a settlement proof does not rest on it.
pub(crate) fn read(path: &Path, known: &Committees) -> Result<Preconfirmation> {
    let bytes = user::read_unwrapped(path)?;
    if !bytes.starts_with(b"LKPC") {
        let error = anyhow!(
            "{} is not a pre-confirmation: it is {}",
            path.display(),
            user::kind_of(&bytes)
        );
        return Err(Failure::new(Exit::Invalid, error).advise("give .lkpc files"));
    }
    let decoded = Preconfirmation::from_bytes(bytes).and_then(|held| {
        // The committee of a later epoch is learnt along with the proof.
        if held.header().network != known.pinned().network() {
            held.header().check(known.pinned())?;
        }
        if held.transaction.as_ref().is_some_and(|it| *it.id() != held.id) {
            return Err(larkspur_proof::Error::Mismatch("the transaction"));
        }
        held.header().check_entry(&held.id, held.entry, &held.path).map(|()| held)
    });
    decoded.map_err(|error| user::invalid(path, &error))
}

/// Says whether it has written. It does not sync, as the pre-confirmation stays and gives the proof again.
fn write(path: &Path, proof: &SettlementProof, may_replace: bool) -> Result<bool> {
    let how = Writing { may_replace, syncs: false, ..Writing::NEW };
    match small_file::write(path, &proof.to_bytes(), how) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        written => Ok(written
            .map(|()| true)
            .with_context(|| format!("cannot write {}", path.display()))?),
    }
}

async fn check_existing(path: &Path, proof: &SettlementProof, client: &Client) -> Result {
    let bytes = user::read(path)?;
    // What a power loss leaves of a file that was not synced.
    if bytes.iter().all(|byte| *byte == 0) {
        return write(path, proof, true).map(drop);
    }
    match SettlementProof::from_bytes(bytes) {
        Ok(old) if old == *proof => return Ok(()),
        // The new proof confirms it, so the ledger need not be asked again for each file.
        Ok(old)
            if (&old.header, old.id, old.entry) == (&proof.header, proof.id, proof.entry)
                && old.verify_with(&client.committees()).is_ok() =>
        {
            return Ok(());
        }
        Ok(old) if old.id == proof.id => {
            match client.verify_inclusion(&Inclusion::Settled(old)).await {
                Err(Error::FalseProof(_)) => {}
                verified => return verified.map(drop).map_err(user::explain),
            }
        }
        _ => {}
    }
    Err(anyhow!("{} exists, and is not that transaction's settlement proof", path.display()))
        .advise("move it away, and run this again")
}
