//! The `larkspur` binary's arguments, and its commands that need a member or the harness. Each is one
//! file here. The other commands, and what all share, are in `crates/commands`.
//!
//! This is a library because Cargo starts on one as soon as the interfaces of its dependencies are
//! known. A binary waits for all their machine code.

mod bench;
mod check;
mod completions;
mod copies;
mod demo;
mod dev;
mod epoch;
mod host;
mod init;
mod load;
mod member;
mod restart;
mod run_args;
mod scheme;
mod setup;
mod trial;

use std::{net::SocketAddr, process::ExitCode};

use clap::{Parser, Subcommand};
use larkspur_commands::{OperatorCommand, UserCommand, common, user};

use crate::common::{Exit, LogFormat, Output, Result, Stderr};

/// Larkspur's Byzantine fault-tolerant sequencer: a signed transaction in, a verified pre-confirmation out.
#[derive(Parser)]
#[command(name = "larkspur", version, after_long_help = Exit::HELP)]
struct Cli {
    /// Print results and errors as JSON, one object a line
    // Gains output that programs can parse. Off because people read it by default. Use it in
    // scripts. Not measured, and no journal entry.
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,
    /// How to write logs to stderr. LARKSPUR_LOG chooses which, as in LARKSPUR_LOG=debug
    #[arg(long, global = true, help_heading = "Output", value_name = "FORMAT")]
    #[arg(env = "LARKSPUR_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// Look up host names at these servers, as in 10.0.0.2:53 [default: the system's]
    #[arg(long, global = true, help_heading = "Network", value_name = "ADDR")]
    #[arg(env = "LARKSPUR_NAME_SERVERS", value_delimiter = ',')]
    name_servers: Vec<SocketAddr>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    // For merchants and market makers.
    #[command(flatten)]
    User(UserCommand),
    Epoch(epoch::Args),
    Completions(completions::Args),
    // For operators.
    Setup(setup::Args),
    Member(member::Args),
    Restart(restart::Args),
    #[command(flatten)]
    Operator(OperatorCommand),
    // For trying and testing.
    Demo(demo::Args),
    Dev(dev::Args),
    Init(init::Args),
    Bench(bench::Args),
    Host(host::Args),
    Load(load::Args),
    Check(check::Args),
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let cli = Cli::parse();
    if !cli.name_servers.is_empty() {
        larkspur_api::dial::set_name_servers(cli.name_servers);
    }
    let (prepared, stderr) = match cli.command {
        Command::Member(_)
        | Command::Operator(
            OperatorCommand::Ledger(_)
            | OperatorCommand::Signer(_)
            | OperatorCommand::Follower(_)
            | OperatorCommand::Watch(_),
        ) => (common::survive_hangups(), Stderr::queued()),
        _ => (Ok(()), Stderr::Direct),
    };
    let output = Output { json: cli.json };
    let prepared = prepared.and_then(|()| stderr.install_logs(cli.log_format));
    let result = prepared.and_then(|()| run(cli.command, output));
    result.map_or_else(|failure| failure.report(output, &stderr), |()| ExitCode::SUCCESS)
}

fn run(command: Command, output: Output) -> Result {
    match command {
        // For merchants and market makers.
        Command::User(command) => command.run(output),
        Command::Epoch(args) => epoch::run(args, output),
        Command::Completions(args) => completions::run(args),
        // For operators.
        Command::Setup(args) => setup::run(args, output),
        Command::Member(args) => member::run(args),
        Command::Restart(args) => restart::run(args, output),
        Command::Operator(command) => command.run(output),
        // For trying and testing.
        Command::Demo(args) => demo::run(args, output),
        Command::Dev(args) => dev::run(args, output),
        Command::Init(args) => init::run(args, output),
        Command::Bench(args) => bench::run(args, output),
        Command::Host(args) => host::run(args, output),
        Command::Load(args) => load::run(args, output),
        Command::Check(args) => check::run(args, output),
    }
}
