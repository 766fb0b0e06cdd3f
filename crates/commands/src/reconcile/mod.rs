//! `larkspur reconcile`: a follower's index says where to look, and the ledger decides the rest.

mod list;
mod look_up;
mod progress;
mod report;

use std::{
    collections::HashMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use larkspur_client::{Client, Excerpt, Options, Page, Query, Senders};
use larkspur_proof::{Height, Preconfirmation, PublicKey, TxId};
use larkspur_store::small_file::{self, Writing};
use serde_json::json;

use self::{
    list::{List, Listed},
    look_up::{attempt_to_report, look_up},
    progress::{Progress, Step},
    report::{Finding, Format, Row, Status},
};
use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs, parse_time, while_busy},
    user::{self, Held},
};

/// How many transactions are asked about at once.
const LOOK_UPS: usize = 32;
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

/// Compare your own list of transactions with the log, and write a report
///
/// It says of each: settled and where, pending, dead or unknown. With --sender, it also lists that sender's
/// entries which your list lacks. Every position is verified. It exits with 5 if any outcome is not final
/// yet. After an interruption, the same command goes on where it stopped.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  larkspur reconcile orders.csv --sender KEY --source http://127.0.0.1:7800 \\\n    --since 2027-01-09 --until 2027-01-10 --out day.csv"
)]
pub struct Args {
    /// Text or CSV with ids, saved orders, transactions and proofs, or directories of those. Only a saved
    /// transaction, or a pre-confirmation that holds one, can be found dead
    #[arg(value_name = "PATH", required_unless_present = "sender")]
    paths: Vec<PathBuf>,
    /// Also list this public key's entries. Repeat it to name up to 100
    #[arg(long, value_name = "KEY", requires = "source")]
    sender: Vec<PublicKey>,
    /// The follower whose index is searched. Repeat it to name others to turn to
    #[arg(long, value_name = "URL", requires = "sender")]
    source: Vec<String>,
    /// Search from this log time: a date in UTC, an RFC 3339 time, or Unix milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "sender")]
    since: Option<u64>,
    /// Search up to just before this log time [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "sender")]
    until: Option<u64>,
    /// Ask the follower that has this --ledger-listen what is settled [default: the ledger]
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    /// Write the report to this file, which must not exist
    #[arg(long, short, value_name = "FILE")]
    out: PathBuf,
    /// The report's format
    #[arg(long, value_enum, default_value = "csv")]
    format: Format,
    /// Replace the file if it exists
    // Lets a later run replace a report that had pending lines; there is no gain to measure. Off
    // because --out may be the list, named by mistake. Use it to run again (journal 2522).
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main]
pub async fn run(args: Args, output: Output) -> Result {
    let query = args.query()?;
    if !args.overwrite && args.out.symlink_metadata().is_ok() {
        return Err(anyhow!("{} already exists", args.out.display()))
            .advise("give --out another file, or pass --overwrite to replace this one");
    }
    if let Some(url) = &args.ledger {
        larkspur_api::channel(url).advise("write --ledger like http://127.0.0.1:7801")?;
    }
    let (follower_urls, ledger_url) = (args.source.clone(), args.ledger.clone());
    let client = user::connect(
        &args.committee,
        Options { follower_urls, ledger_url, ..Options::default() },
    )?;
    let mut list = List::read(&args.paths, &client, output).await?;

    let network = client.committee().network().to_string();
    let question = json!({ "network": network, "senders": args.sender, "since": args.since, "until": args.until });
    let (progress, steps) = Progress::open(&args.out, &question.to_string())?;
    let mut run =
        Run { client, output, progress, findings: HashMap::new(), reported: Instant::now() };
    let from = steps.iter().filter_map(|it| it.next_height).max().unwrap_or(Height(1));
    // The list may have changed since.
    let is_wanted =
        |it: &Step| it.next_height.is_some() || it.findings.iter().all(|it| list.has(&it.id));
    steps.into_iter().filter(is_wanted).for_each(|step| run.keep(step.findings));
    if !run.findings.is_empty() {
        output.progress(format_args!("going on after {} transactions", run.findings.len()));
    }
    let searched_until_ms = match query {
        Some(query) => Some(run.search(Query { from, ..query }).await?),
        None => None,
    };
    run.add_orders(&mut list).await?;
    run.look_up(&list).await?;

    let rows = run.rows(&list);
    let how = Writing { may_replace: args.overwrite, ..Writing::NEW };
    small_file::write(&args.out, &report::encode(&rows, args.format)?, how)
        .with_context(|| format!("cannot write {}", args.out.display()))?;
    let summarised = summarise(&rows, &list, &args, searched_until_ms, output);
    run.progress.remove().and(summarised)
}

impl Args {
    fn query(&self) -> Result<Option<Query>> {
        let (since_ms, until_ms) = (self.since.unwrap_or(0), self.until.unwrap_or(u64::MAX));
        if since_ms >= until_ms {
            return Err(anyhow!("--until is not after --since"))
                .advise("for one day, give its date and the next day's");
        }
        let senders =
            (!self.sender.is_empty()).then(|| Senders::new(self.sender.clone())).transpose()?;
        Ok(senders.map(|senders| Query { since_ms, until_ms, ..Query::of(senders) }))
    }
}

struct Run {
    client: Client,
    output: Output,
    progress: Progress,
    findings: HashMap<TxId, Finding>,
    reported: Instant,
}

impl Run {
    fn keep(&mut self, findings: Vec<Finding>) {
        for mut other in findings {
            let mut best = self.findings.remove(&other.id).unwrap_or_else(|| other.clone());
            if other.status.strength() > best.status.strength() {
                std::mem::swap(&mut best, &mut other);
            }
            // The weaker may know more, such as the payload of a mere id.
            (best.sender, best.payload_base64) =
                (best.sender.or(other.sender), best.payload_base64.or(other.payload_base64));
            self.findings.insert(best.id, best);
        }
    }

    fn is_report_due(&mut self) -> bool {
        let is_due = self.reported.elapsed() >= PROGRESS_EVERY;
        if is_due {
            self.reported = Instant::now();
        }
        is_due
    }

    /// Finds the senders' entries, and whether each is settled. Returns the log time that it has reached.
    async fn search(&mut self, query: Query) -> Result<u64> {
        let (mut pages, mut reached_ms, mut are_all_settled) =
            (self.client.find_entries(query), 0, true);
        while let Some(page) =
            while_busy(async || pages.next().await).await.map_err(user::explain_search)?
        {
            let Page { excerpts, next_height, searched_until_ms, .. } = page;
            let held = Vec::from_iter(excerpts.iter().flat_map(Excerpt::preconfirmations));
            let proofs = while_busy(async || self.client.settle(&held).await)
                .await
                .map_err(user::explain)?;
            let finding = |(held, proof): (&Preconfirmation, Option<_>)| {
                let status = if proof.is_some() { Status::Settled } else { Status::Pending };
                let finding = Finding::of(held.id, status).at(held.position(), Some(held.header()));
                held.transaction.iter().fold(finding, Finding::with)
            };
            let findings = Vec::from_iter(held.iter().zip(proofs).map(finding));
            are_all_settled &= findings.iter().all(|it| it.status.is_final());
            let step = Step { findings, next_height: Some(next_height) };
            if are_all_settled {
                self.progress.add(&step)?;
            }
            self.keep(step.findings);
            reached_ms = searched_until_ms;
            if self.is_report_due() {
                let (count, time) = (self.findings.len(), report::time(reached_ms));
                self.output.progress(format_args!("found {count} entries up to {time}"));
            }
        }
        Ok(reached_ms)
    }

    /// Lists one attempt of each order: that which has a position, if any has.
    async fn add_orders(&self, list: &mut List) -> Result {
        let orders = std::mem::take(&mut list.orders);
        let is_placed = |id: &TxId| {
            list.has_proof_of(id) || self.findings.get(id).is_some_and(|it| it.position.is_some())
        };
        let ids =
            stream::iter(&orders).map(|(it, _)| attempt_to_report(&self.client, it, &is_placed));
        let ids: Vec<_> = ids.buffered(LOOK_UPS).try_collect().await?;
        for (id, (order, place)) in ids.into_iter().zip(orders) {
            list.add(Held::Id(id), place).order = Some(order);
        }
        Ok(())
    }

    /// Asks about whatever the search has not found where the list has it, as a follower may leave any out.
    async fn look_up(&mut self, list: &List) -> Result {
        let is_explained = |listed: &Listed| {
            let found = self.findings.get(&listed.held.id());
            found.is_some_and(|found| {
                listed.proofs.iter().all(|&(_, at)| found.position == Some(at))
            })
        };
        let open = Vec::from_iter(list.items.iter().filter(|it| !is_explained(it)));
        let (client, total) = (self.client.clone(), open.len());
        let mut answers = stream::iter(open)
            .map(|it| look_up(&client, it))
            .buffer_unordered(LOOK_UPS)
            .enumerate();
        while let Some((done, finding)) = answers.next().await {
            let step = Step { findings: vec![finding?], next_height: None };
            if step.findings[0].status.is_final() {
                self.progress.add(&step)?;
            }
            self.keep(step.findings);
            if self.is_report_due() {
                self.output
                    .progress(format_args!("asked about {done} of {total} other transactions"));
            }
        }
        Ok(())
    }

    /// Those of the list in its order, and then the entries that it lacks in theirs.
    fn rows<'a>(&'a self, list: &'a List) -> Vec<Row<'a>> {
        let listed = list
            .items
            .iter()
            .map(|it| Row { finding: &self.findings[&it.held.id()], listed_in: &it.places });
        let mut others = Vec::from_iter(self.findings.values().filter(|it| !list.has(&it.id)));
        others.sort_by_key(|it| it.position);
        listed.chain(others.into_iter().map(|finding| Row { finding, listed_in: &[] })).collect()
    }
}

fn summarise(
    rows: &[Row],
    list: &List,
    args: &Args,
    searched_until_ms: Option<u64>,
    output: Output,
) -> Result {
    let count = |status| rows.iter().filter(|it| it.finding.status == status).count();
    let [settled, forced, pending, dead, unknown] =
        [Status::Settled, Status::Forced, Status::Pending, Status::Dead, Status::Unknown]
            .map(count);
    let (unlisted, file) =
        (rows.iter().filter(|it| it.listed_in.is_empty()).count(), args.out.display());
    let searched = searched_until_ms.map(|it| format!("; searched up to {}", report::time(it)));
    let searched = searched.unwrap_or_default();
    output.print(
        &json!({
            "settled": settled, "forced": forced, "pending": pending, "dead": dead, "unknown": unknown,
            "unlisted": unlisted, "lines_without_id": list.lines_without_id,
            "searched_until_ms": searched_until_ms, "file": file.to_string(),
        }),
        format_args!(
            "{file}: {settled} settled, {forced} forced, {pending} pending, {dead} dead, {unknown} unknown; \
             your list lacks {unlisted} of them{searched}"
        ),
    )?;
    let error = match searched_until_ms.filter(|&ms| args.until.is_some_and(|until| ms < until)) {
        Some(ms) => anyhow!("the follower's log ends at {}, before --until", report::time(ms)),
        None if pending + unknown > 0 => {
            anyhow!("{} transactions have no final outcome", pending + unknown)
        }
        None => return Ok(()),
    };
    let has_orders = list.items.iter().any(|it| it.order.is_some());
    let orders =
        if has_orders { ". `larkspur pay --outcome` says which orders have lapsed" } else { "" };
    Err(Failure::new(Exit::Unknown, error).advise(format!(
        "run it again later, with --overwrite. Sign no replacement for one that is not dead{orders}"
    )))
}
