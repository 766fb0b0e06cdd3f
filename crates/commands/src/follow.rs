use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_client::{Options, Start, Update};
use larkspur_proof::{Batch, FinalRound, Header, Height, Position};
use serde_json::json;

use crate::{
    common::{Output, Result, TrustArgs},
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
    let mut feed = if args.settled { client.follow_settled(start) } else { client.follow(start) };
    let mut left = args.limit.unwrap_or(usize::MAX);
    while left > 0 {
        left -= match feed.next().await.map_err(user::explain)? {
            Update::Settled(round) => print_round(&round, output).map(|()| 0)?,
            Update::Batch(batch) if args.batches => {
                print_header(batch.header(), output).map(|()| 1)?
            }
            Update::Batch(batch) => {
                print_entries(&batch, args.from.unwrap_or_default(), left, output)?
            }
        };
    }
    Ok(())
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

/// Prints at most `limit` transactions, none before `from`, and returns how many.
fn print_entries(batch: &Batch, from: Position, limit: usize, output: Output) -> Result<usize> {
    let (header, mut printed) = (batch.header(), 0);
    for (position, transaction) in batch.positions().filter(|&(at, _)| at >= from).take(limit) {
        let (id, payload) = (transaction.id(), transaction.payload());
        output.print_or_stop(
            &json!({
                "type": "transaction", "position": position, "id": id, "height": header.height,
                "forced": position < header.first.plus(header.forced),
                "sender": transaction.sender(), "payload_base64": BASE64_STANDARD.encode(payload),
            }),
            format_args!("{:<12} {id} {}", position.to_string(), user::preview(payload)),
        )?;
        printed += 1;
    }
    Ok(printed)
}
