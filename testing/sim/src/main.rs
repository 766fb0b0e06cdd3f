//! The simulator's command line.

mod latency;

use std::{num::NonZero, process::ExitCode, thread};

use clap::Parser;
use larkspur_sim::{Campaign, Candidate, Experiment, Options, Promise, Scenario, Search, run};

use crate::latency::{Mix, Table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the production protocol under seeded faults and attacks, and checks its promises.
#[derive(Parser)]
enum Command {
    /// Plays many seeds. Fails if one breaks a promise, or a rare path is never taken.
    Campaign {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many seeds.
        #[arg(long, default_value_t = 5_000)]
        seeds: u64,
        /// How many to play at a time [default: one for each core].
        #[arg(long)]
        threads: Option<NonZero<usize>>,
        /// Stop once this many seeds have failed.
        #[arg(long, default_value_t = 10)]
        max_failures: usize,
        /// Play on past all broken promises but these.
        #[arg(long, value_delimiter = ',')]
        only: Vec<Promise>,
        /// Pass even if a rare path is never taken, as some ranges of seeds cannot take all.
        // Off because a campaign that misses a rare path tests less than it claims. Use it for a
        // range of seeds that cannot take them all. There is no gain to measure, and no journal
        // entry.
        #[arg(long)]
        any_paths: bool,
        /// Play the same seeds, but get through those of small committees sooner.
        // Found a rare failure with a third less CPU time (journal 670). Off because it draws
        // every seed before it plays one. Use it with `--max-failures 1`.
        #[arg(long)]
        cheapest_first: bool,
    },
    /// Plays one seed, and prints all that happens.
    Replay {
        /// The seed.
        seed: u64,
        /// Play on past all broken promises but these.
        #[arg(long, value_delimiter = ',')]
        only: Vec<Promise>,
    },
    /// Searches for the attack that stalls the committee for longest. Fails if one breaks a promise.
    Search {
        #[command(flatten)]
        search: Search,
        /// How many to run at a time [default: one for each core].
        #[arg(long)]
        threads: Option<NonZero<usize>>,
    },
    /// Runs one attack, scripted or found by a search, and prints the longest stalls.
    Attack {
        #[command(flatten)]
        candidate: Candidate,
        /// What each member can send, and what it can receive, in Mbit/s [default: no limit].
        #[arg(long)]
        mbit: Option<u64>,
        /// Print all that happens too.
        // Off because it prints a great deal. Use it to debug one seed. There is no gain to measure
        // (journal 030).
        #[arg(long)]
        trace: bool,
    },
    /// Measures one load under one mix of faults, on machines that stall. Prints p50/p99.
    Measure {
        #[command(flatten)]
        experiment: Box<Experiment>,
        /// Print the figures of each second too.
        #[arg(long)]
        each_second: bool,
        /// Print all that happens too.
        #[arg(long)]
        trace: bool,
    },
    /// Measures latency under each attack, by f members on one continent.
    Attacks {
        #[command(flatten)]
        table: Table,
        /// Only these rows, as in `halves scarce,abstain`.
        #[arg(value_parser = latency::parse_mix)]
        mixes: Vec<Mix>,
        /// How many to run at a time [default: one for each core].
        #[arg(long)]
        threads: Option<NonZero<usize>>,
    },
    /// Measures latency and work with f members down or frozen, for each region of one continent.
    #[command(mut_arg("seconds", |it| it.default_value("30")))]
    Outages {
        #[command(flatten)]
        table: Table,
        /// Only the rows of these regions.
        #[arg(default_values_t = [0, 1, 2, 3], value_parser = clap::value_parser!(u8).range(..4))]
        regions: Vec<u8>,
    },
}

fn or_one_for_each_core(threads: Option<NonZero<usize>>) -> usize {
    threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get)
}

/// Prints how a run ended, and returns whether every promise held.
fn run_one(scenario: &Scenario, options: Options) -> bool {
    let outcome = run(scenario, options);
    for (duty, stall) in outcome.stalls {
        println!("closest to the liveness bound: {duty:?} took {stall}");
    }
    println!("{} healthy leaders lost their views", outcome.deposed.len());
    match &outcome.violation {
        Some(violation) => println!("FAILED at {} ms: {violation}", outcome.ended_ms),
        None => println!("passed"),
    }
    outcome.violation.is_none()
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Campaign {
            from,
            seeds,
            threads,
            max_failures,
            only,
            any_paths,
            cheapest_first,
        } => {
            let threads = or_one_for_each_core(threads);
            let (seeds, options) =
                (from..from.saturating_add(seeds), Options { only, trace: false });
            let campaign = Campaign { seeds, threads, max_failures, options };
            let summary =
                if cheapest_first { campaign.run_cheapest_first() } else { campaign.run() };
            let missed = summary.coverage.missed();
            println!("{summary}; paths never taken: {missed:?}");
            summary.failures.is_empty() && (any_paths || missed.is_empty())
        }
        Command::Replay { seed, only } => {
            let scenario = Scenario::draw(seed);
            println!("{scenario:?}");
            run_one(&scenario, Options { only, trace: true })
        }
        Command::Search { search, threads } => {
            let (trial, tried) = search.run(or_one_for_each_core(threads));
            match &trial.violation {
                Some(violation) => println!("FAILED after {tried} runs: {violation}"),
                None => println!(
                    "the worst attack, found after {tried} runs, deposed {} healthy leaders and stalled {}",
                    trial.deposed, trial.stall
                ),
            }
            println!("    {}", trial.candidate);
            trial.violation.is_none()
        }
        Command::Attack { candidate, mbit, trace } => {
            let scenario = Scenario { bandwidth_mbit: mbit, ..candidate.scenario() };
            run_one(&scenario, Options { only: Vec::new(), trace })
        }
        Command::Measure { experiment, each_second, trace } => {
            let outcome = run(&experiment.scenario(), Options { only: Vec::new(), trace });
            let figures = experiment.figures(&outcome);
            for (at_s, (sent, count)) in figures.seconds.iter().enumerate().filter(|_| each_second)
            {
                println!("{at_s:3} s: {count:7} confirmed | sent then: {sent}");
            }
            println!("{figures}");
            outcome
                .violation
                .inspect(|it| println!("FAILED at {} ms: {it}", outcome.ended_ms))
                .is_none()
        }
        Command::Attacks { table, mixes, threads } => {
            table.of_attacks(&mixes, or_one_for_each_core(threads))
        }
        Command::Outages { table, regions } => {
            table.of_outages(&regions, or_one_for_each_core(None))
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
