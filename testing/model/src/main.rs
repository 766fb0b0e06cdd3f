//! Explores a model with any bounds, and prints the steps of any run that breaks a promise.

use std::{process::ExitCode, time::Instant};

use clap::{Parser, Subcommand};
use larkspur_model::{
    closing::Closing,
    entering::Entering,
    evidence::Blame,
    restart::Restart,
    segments::Segments,
    voting::{Starts, Voting},
};

/// Tries every run of a model within the given bounds.
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    model: Model,
    /// How many threads explore.
    #[arg(long, global = true, default_value_t = 4)]
    threads: usize,
}

#[derive(Subcommand)]
enum Model {
    /// The voting rules, with a Byzantine member and wiped disks.
    Voting(Voting),
    /// The rule for starts, with old disks in turn.
    Starts(Starts),
    /// The rules for early shares and evidence, with three Byzantine members.
    Evidence(Blame),
    /// The segment rules, with forcing.
    Segments(Segments),
    /// The rules that close an epoch, with a Byzantine leader.
    Closing(Closing),
    /// The rules for entering the next, with crashes and a lost disk.
    Entering(Entering),
    /// The rules for who signs a restart, when every operator tries.
    Restart(Restart),
}

fn main() -> ExitCode {
    let (Args { model, threads }, started) = (Args::parse(), Instant::now());
    let findings = match model {
        Model::Voting(voting) => voting.explore(threads),
        Model::Starts(starts) => starts.explore(threads),
        Model::Evidence(blame) => blame.explore(threads),
        Model::Segments(segments) => segments.explore(threads),
        Model::Closing(closing) => closing.explore(threads),
        Model::Entering(entering) => entering.explore(threads),
        Model::Restart(restart) => restart.explore(threads),
    };
    println!("{} states in {:.1?}", findings.states, started.elapsed());
    for (promise, steps) in &findings.broken {
        println!("broken: {promise}\n  {}", steps.join("\n  "));
    }
    if !findings.broken.is_empty() {
        return ExitCode::FAILURE;
    }
    findings.unreached.iter().for_each(|situation| println!("not reached: {situation}"));
    ExitCode::SUCCESS
}
