//! Benchmarks of reading the log and of the payments application, each against real processes on this
//! machine. `docs/benchmarking.md` is the guide. Each prints a JSON report, and exits with an error
//! if anything that it checks is wrong. Being slow is not an error.

mod asking;
mod feed;
mod follower;
mod history;
mod late_feeds;
mod latency;
mod load;
mod look_ups;
mod network;
mod old_log;
mod payments;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measure the readers of the log, or the payments application. It runs the binaries that are beside it.
#[derive(Parser)]
enum Cli {
    Follower(follower::Args),
    LookUps(look_ups::Args),
    LateFeeds(late_feeds::Args),
    History(history::Args),
    OldLog(old_log::Args),
    Payments(payments::Args),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let report = match Cli::parse() {
        Cli::Follower(args) => follower::run(args).await?,
        Cli::LookUps(args) => look_ups::run(args).await?,
        Cli::LateFeeds(args) => late_feeds::run(args).await?,
        Cli::History(args) => history::run(args).await?,
        Cli::OldLog(args) => old_log::run(args).await?,
        Cli::Payments(args) => payments::run(args).await?,
    };
    println!("{report}");
    Ok(())
}
