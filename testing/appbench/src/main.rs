//! Benchmarks of a follower and of the payments application, each against a live committee on this
//! machine. `docs/benchmarking.md` is the guide. Each prints a JSON report, and exits with an error
//! if anything that it checks is wrong. Being slow is not an error.

mod feed;
mod follower;
mod latency;
mod load;
mod network;
mod payments;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measure a follower, or the payments application. It runs the binaries that are beside it.
#[derive(Parser)]
enum Cli {
    Follower(follower::Args),
    Payments(payments::Args),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let report = match Cli::parse() {
        Cli::Follower(args) => follower::run(args).await?,
        Cli::Payments(args) => payments::run(args).await?,
    };
    println!("{report}");
    Ok(())
}
