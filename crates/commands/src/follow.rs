use anyhow::anyhow;
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_client::{Client, Code, Excerpt, Feed, Options, Query, Senders, Start, Update};
use larkspur_proof::{Batch, FinalRound, Header, Height, Position, PublicKey, Transaction};
use serde_json::json;

use crate::{
    common::{Exit, Failure, Output, Result, TrustArgs, parse_time, while_busy},
    user,
};

/// Print the log as it grows, verified and without gaps
///
/// It changes source by itself when a member stalls or sends invalid data, and reads from the ledger what
/// members have pruned.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur follow --from 0:0 --limit 10")]
pub struct Args {
    /// Start at this position, such as 1042:17 [default: the newest batch]
    #[arg(long, value_name = "POSITION")]
    from: Option<Position>,
    /// Start at this batch
    #[arg(long, value_name = "HEIGHT", conflicts_with = "from")]
    from_height: Option<u64>,
    /// Start at this log time, which a follower looks up: a date in UTC, an RFC 3339 time, or Unix
    /// milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "source")]
    #[arg(conflicts_with_all = ["from", "from_height"])]
    since: Option<u64>,
    /// Stop just before this log time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Print only this public key's transactions. Repeat it to name up to 100. A follower can leave one out
    #[arg(long, value_name = "KEY", conflicts_with_all = ["settled", "batches"])]
    sender: Vec<PublicKey>,
    /// Print one line for each batch, instead of each transaction
    // Gains far less output. Off because it hides the transactions. Use it to watch a busy log. Not
    // measured, and no journal entry.
    #[arg(long)]
    batches: bool,
    /// Print only what is settled, from the ledger alone
    // Gains a log that no number of faulty members can revoke. Off because it runs up to two rounds
    // behind. Turn it on where finality matters more than delay. Its cost was not measured (journal
    // 130).
    #[arg(long)]
    settled: bool,
    /// Read from this follower or member. Repeat it to name more [default: any member]
    #[arg(long, value_name = "URL", conflicts_with = "settled")]
    source: Vec<String>,
    /// Stop after this many transactions, or batches
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(worker_threads = 1)]
pub async fn run(args: Args, output: Output) -> Result {
    let client = user::connect(
        &args.committee,
        Options { follower_urls: args.source, ..Options::default() },
    )?;
    let by_height = args.from_height.map(|height| Start::Height(Height(height)));
    let start = args.from.map(Start::Position).or(by_height).unwrap_or(Start::Newest);
    let mut printer = Printer {
        output,
        from: args.from.unwrap_or_default(),
        since_ms: args.since.unwrap_or(0),
        until_ms: args.until.unwrap_or(u64::MAX),
        left: args.limit.unwrap_or(usize::MAX),
    };
    if !args.sender.is_empty() {
        let senders = Senders::new(args.sender)?;
        let start = match args.since {
            Some(_) => printer.print_pages(&client, senders.clone()).await?,
            None => start,
        };
        let print = |printer: &mut Printer, it: &Excerpt| {
            printer.print_entries(it.header(), it.positions())
        };
        return printer.print_feed(client.follow_senders(senders, start), print).await;
    }
    let start = match args.since {
        Some(since_ms) => start_before(&client, since_ms).await?,
        None => start,
    };
    let feed = if args.settled { client.follow_settled(start) } else { client.follow(start) };
    let print = |printer: &mut Printer, batch: &Batch| {
        let header = batch.header();
        if args.since.is_some()
            && start == Start::Height(header.height)
            && header.log_time_ms >= printer.since_ms
        {
            let error = anyhow!("the follower has named too late a batch for --since");
            return Err(Failure::new(Exit::Invalid, error).advise("give --source another follower"));
        }
        match args.batches {
            true => printer.print_batch(header),
            false => printer.print_entries(header, batch.positions()),
        }
    };
    printer.print_feed(feed, print).await
}

/// The last batch before `since_ms`, so that its log time shows that the follower has skipped none.
async fn start_before(client: &Client, since_ms: u64) -> Result<Start> {
    Ok(Start::Height(Height(height_at(client, since_ms).await?.0.saturating_sub(1))))
}

/// A follower refuses a time that its log has not reached. A feed then begins where that log ends.
async fn height_at(client: &Client, time_ms: u64) -> Result<Height> {
    let ask = async || match client.height_at(time_ms).await {
        Err(error) if error.code() == Some(Code::CatchingUp) => {
            let newest = client.source_status(0).await.ok().and_then(|it| it.certified);
            let earlier = newest.filter(|it| it.header.log_time_ms < time_ms);
            earlier.map(|it| it.header.height.next()).ok_or(error)
        }
        answer => answer,
    };
    while_busy(ask).await.map_err(user::explain_search)
}

/// Prints what lies within the bounds that were given.
struct Printer {
    output: Output,
    from: Position,
    since_ms: u64,
    until_ms: u64,
    /// How many more lines are wanted. It is 0 once `until_ms` is reached.
    left: usize,
}

impl Printer {
    async fn print_feed<T>(
        &mut self,
        mut feed: Feed<T>,
        print: impl Fn(&mut Self, &T) -> Result,
    ) -> Result {
        while self.left > 0 {
            match feed.next().await.map_err(user::explain)? {
                Update::Settled(round) => print_round(&round, self.output)?,
                Update::Batch(batch) => print(self, &batch)?,
            }
        }
        Ok(())
    }

    /// Prints what a follower's index has so far, and returns where a feed goes on.
    async fn print_pages(&mut self, client: &Client, senders: Senders) -> Result<Start> {
        let query =
            Query { since_ms: self.since_ms, until_ms: self.until_ms, ..Query::of(senders) };
        let (mut pages, mut next) = (client.find_entries(query), None);
        while self.left > 0 {
            let ask = async || match pages.next().await {
                // A feed waits for what the follower lacks, or reads it elsewhere.
                Err(error) if error.code() == Some(Code::CatchingUp) => Ok(None),
                answer => answer,
            };
            let Some(page) = while_busy(ask).await.map_err(user::explain_search)? else { break };
            page.excerpts
                .iter()
                .try_for_each(|it| self.print_entries(it.header(), it.positions()))?;
            if page.searched_until_ms >= self.until_ms {
                self.left = 0;
            }
            next = Some(page.next_height);
        }
        match next {
            Some(next) => Ok(Start::Height(next)),
            None => Ok(Start::Height(height_at(client, self.since_ms).await?)),
        }
    }

    fn wants(&mut self, header: &Header) -> bool {
        if header.log_time_ms >= self.until_ms {
            self.left = 0;
        }
        self.left > 0 && header.log_time_ms >= self.since_ms
    }

    fn print_batch(&mut self, header: &Header) -> Result {
        if self.wants(header) {
            print_header(header, self.output)?;
            self.left -= 1;
        }
        Ok(())
    }

    fn print_entries<'a>(
        &mut self,
        header: &Header,
        entries: impl Iterator<Item = (Position, &'a Transaction)>,
    ) -> Result {
        if self.wants(header) {
            for (position, transaction) in
                entries.filter(|&(at, _)| at >= self.from).take(self.left)
            {
                print_entry(header, position, transaction, self.output)?;
                self.left -= 1;
            }
        }
        Ok(())
    }
}

fn print_round(round: &FinalRound, output: Output) -> Result {
    let (number, head) = (round.header.round, round.header.settled_head);
    output.print_or_stop(
        &json!({ "type": "round", "round": number, "settled_head": head }),
        format_args!("round {number} is final: everything before {head} is settled"),
    )
}

fn print_header(header: &Header, output: Output) -> Result {
    let Header { height, first, count, forced, log_time_ms, .. } = header;
    output.print_or_stop(
        &json!({
            "type": "batch", "height": height, "first": first, "count": count, "forced": forced,
            "log_time_ms": log_time_ms,
        }),
        format_args!("batch {height}: {count} from {first}, {forced} forced"),
    )
}

fn print_entry(
    header: &Header,
    position: Position,
    transaction: &Transaction,
    output: Output,
) -> Result {
    let (id, payload) = (transaction.id(), transaction.payload());
    output.print_or_stop(
        &json!({
            "type": "transaction", "position": position, "id": id, "height": header.height,
            "log_time_ms": header.log_time_ms, "forced": position < header.first.plus(header.forced),
            "sender": transaction.sender(), "payload_base64": BASE64_STANDARD.encode(payload),
        }),
        format_args!("{:<12} {id} {}", position.to_string(), user::preview(payload)),
    )
}
