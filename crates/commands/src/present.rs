//! A holder's part in a restart: hearing of its window, and presenting pre-confirmations (Z3).

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow};
use larkspur_client::{Client, Options};
use larkspur_proof::{Preconfirmation, TxId, restart::Window};
use serde_json::{Value, json};

use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs, format_time},
    settle,
    user::{self, explain},
};

const POLL: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// For holders: present pre-confirmations while a window is open, so that they keep their positions
///
/// It forces each that has not settled to the ledger, with its transaction, which must be in the file
/// or in NAME.lktx beside it. An ordered transaction's predecessors go too, if their files are in the same
/// directory. It needs no key, and is safe to run again. Afterwards, `larkspur settle`
/// turns them into settlement proofs as usual.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur restart present payments/")]
pub struct Args {
    /// Pre-confirmations, or directories whose .lkpc files are meant
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    committee: TrustArgs,
}

/// Runs the command.
pub async fn run(args: Args, output: Output) -> Result {
    let client = user::connect(&args.committee, Options::default())?;
    require_stand_in(&client)?;
    let mut files = user::list(args.paths, &["lkpc"])?;
    let windows = client.restart_windows().await.map_err(explain)?;
    let Some(window) = windows.iter().rfind(|it| it.is_open()).or(windows.last()) else {
        let error = anyhow!("nothing was presented: no restart is under way");
        return Err(Failure::new(Exit::Refused, error)
            .advise("`larkspur settle` shows what becomes of these"));
    };
    output.progress(describe(window).1);
    files.extend(predecessors(&files, window, &client));
    let head = window.first.settled_head;
    // One bad file must not cost the others their window.
    let (mut held, mut failures, mut settled) = (Vec::new(), Vec::new(), 0);
    for file in &files {
        match settle::read(file, &client.committees()) {
            Ok(one) if one.position() < head => settled += 1,
            Ok(one) if one.header().epoch != window.terms.epoch => {
                let error = anyhow!("{} is not of the epoch that is being closed", file.display());
                failures.push((
                    file,
                    Failure::from(error).advise("tell the operators before they sign"),
                ));
            }
            Ok(one) => match presentable(file, one, &client).await {
                Ok(one) => held.push(one),
                Err(failure) => failures.push((file, failure)),
            },
            Err(failure) => failures.push((file, failure)),
        }
    }
    present_in(window, &held, &client).await?;
    let (total, failed) = (files.len(), Vec::from_iter(failures.iter().map(|(file, _)| *file)));
    output.print(
        &json!({ "presented": held.len(), "already_settled": settled, "failed": failed }),
        format_args!(
            "presented: {} of {total}. {settled} are behind the settled head, and need not be",
            held.len()
        ),
    )?;
    let context = format!("{} could not be presented, and may lose their positions", failed.len());
    failures.into_iter().next().map_or(Ok(()), |(_, failure)| Err(failure.context(context)))
}

/// Refuses a network that settles on Ethereum, as every step of a restart does.
pub fn require_stand_in(client: &Client) -> Result {
    if client.committee().file().ledger.contract().is_some() {
        return Err(anyhow!("this network settles on Ethereum, where no restart is possible"))
            .advise("see \"Limits\" in docs/operate/restart.md");
    }
    Ok(())
}

/// `held`, verified and with its transaction.
async fn presentable(
    file: &Path,
    held: Preconfirmation,
    client: &Client,
) -> Result<Preconfirmation> {
    let held = with_transaction(file, held);
    if held.transaction.is_none() && held.entry >= held.header().forced {
        return Err(anyhow!("{} lacks its transaction", file.display()))
            .advise("put the signed transaction beside it, as NAME.lktx, and run this again");
    }
    client.verify(held).await.map_err(|it| explain(it).context(file.display().to_string()))
}

/// `held`, with the transaction from the `.lktx` file beside its own if it has none.
pub(crate) fn with_transaction(file: &Path, mut held: Preconfirmation) -> Preconfirmation {
    let beside = || user::transaction_in(&user::read(&file.with_extension("lktx")).ok()?);
    held.transaction = held.transaction.or_else(|| beside().filter(|it| *it.id() == held.id));
    held
}

/// Returns once the ledger has made them final, and fails if that was after the window.
async fn present_in(window: &Window, held: &[Preconfirmation], client: &Client) -> Result {
    let round = client.present(held).await.map_err(explain)?;
    let newest =
        async || client.ledger_status().await.map(|it| it.final_round.map(|it| it.header.round));
    while newest().await.map_err(explain)? < Some(round) {
        tokio::time::sleep(POLL).await;
    }
    let windows = client.restart_windows().await.map_err(explain)?;
    let last = windows.into_iter().find(|it| it.terms == window.terms).and_then(|it| it.last);
    (last.is_none_or(|last| round <= last.round).then_some(()))
        .context("the restart has been told of them, but its window ended first")
        .map_err(|error| Failure::new(Exit::Refused, error))
        .advise("tell the operators at once. Until they have signed, a new plan keeps these too")
}

/// The files of the unsettled transactions that these were signed to follow, in turn (S6). Each is sought
/// in its successor's directory.
fn predecessors(files: &[PathBuf], window: &Window, client: &Client) -> Vec<PathBuf> {
    let known = client.committees();
    let link = |file: &PathBuf| {
        let held = settle::read(file, &known).ok();
        let held = held.filter(|it| it.position() >= window.first.settled_head)?;
        Some((held.id, with_transaction(file, held).transaction.and_then(|it| it.after())))
    };
    let given = Vec::from_iter(files.iter().filter_map(|file| Some((file, link(file)?))));
    let mut seen = BTreeSet::from_iter(given.iter().map(|(_, (id, _))| *id));
    let (mut directories, mut found) = (HashMap::new(), Vec::new());
    for (file, (_, mut wanted)) in given {
        let directory = file.parent().filter(|it| *it != "").unwrap_or(Path::new("."));
        while let Some(id) = wanted.filter(|id| !seen.contains(id)) {
            let by_id = directories.entry(directory).or_insert_with(|| {
                let all = user::list(vec![directory.into()], &["lkpc"]).unwrap_or_default();
                let links =
                    all.into_iter().filter_map(|it| link(&it).map(|(id, after)| (id, (it, after))));
                HashMap::<TxId, _>::from_iter(links)
            });
            let Some((file, after)) = by_id.remove(&id) else { break };
            seen.insert(id);
            found.push(file);
            wanted = after;
        }
    }
    found
}

/// What a wait has presented (Z9). That counts for every later plan too.
#[derive(Default)]
pub(crate) struct Presenter {
    presented: BTreeSet<PathBuf>,
    /// A failure is logged only once.
    has_failed: BTreeSet<PathBuf>,
}

impl Presenter {
    /// If a restart is under way, presents those of `files` that it has not yet, with their predecessors.
    /// The wait goes on after a failure, and calls this again.
    pub(crate) async fn present(&mut self, files: &[PathBuf], client: &Client) {
        let Some(window) = client.newest_window().await else { return };
        let mut files =
            Vec::from_iter(files.iter().filter(|it| !self.presented.contains(*it)).cloned());
        files.extend(predecessors(&files, &window, client));
        let (mut whole, mut names) = (Vec::new(), Vec::new());
        for file in files {
            let read = async {
                presentable(&file, settle::read(&file, &client.committees())?, client).await
            };
            match read.await {
                Ok(held) => {
                    whole.push(held);
                    names.push(file);
                }
                Err(_) if !self.has_failed.insert(file.clone()) => {}
                Err(_) => {
                    tracing::error!(file = %file.display(), "cannot present it: see `larkspur restart present`")
                }
            }
        }
        let Some(first) = names.first() else { return };
        match client.present(&whole).await {
            Ok(_) => {
                tracing::warn!("presented {} pre-confirmations to the restart", whole.len());
                self.presented.extend(names);
            }
            Err(_) if !self.has_failed.insert(first.clone()) => {}
            Err(error) => tracing::error!(%error, "cannot present yet, and will try again"),
        }
    }
}

/// Runs a wait for the pre-confirmation in `file`. That presents only the one, so this presents its
/// predecessors meanwhile.
pub(crate) async fn with_predecessors<T>(
    file: &Path,
    client: &Client,
    wait: impl Future<Output = T>,
) -> T {
    let presenting = async {
        let window = loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if let Some(window) = client.newest_window().await {
                break window;
            }
        };
        let (files, mut presenter) =
            (predecessors(&[file.into()], &window, client), Presenter::default());
        loop {
            presenter.present(&files, client).await;
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        ended = wait => ended,
        never = presenting => never,
    }
}

/// A window, for programs and for people.
pub fn describe(window: &Window) -> (Value, String) {
    let (plan, ends_ms) = (window.terms.digest(), window.ends_ms());
    let value = json!({ "plan": plan, "is_open": window.is_open(), "ends_ms": ends_ms });
    let text = match &window.last {
        None => format!(
            "THE COMMITTEE IS BEING RESTARTED. Its window is open until {} at least. A \
             pre-confirmation that has not settled is sure to keep its position only if it is \
             presented by then, with `larkspur restart present DIRECTORY`.",
            format_time(ends_ms)
        ),
        Some(last) => {
            format!(
                "The committee is being restarted, and its window ended at {}.",
                format_time(last.closed_ms)
            )
        }
    };
    (value, text)
}
