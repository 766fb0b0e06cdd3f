//! The `larkspur` binary. Each command is one file here; what they share is in `common`.

mod archive;
mod bench;
mod check;
mod common;
mod completions;
mod demo;
mod dev;
mod epoch;
mod ethereum;
mod evidence;
mod fate;
mod follow;
mod follower;
mod force;
mod host;
mod init;
mod ledger;
mod load;
mod member;
mod receipt;
mod run_args;
mod sender_key;
mod settle;
mod setup;
mod status;
mod submit;
mod token;
mod trial;
mod upgrade;
mod user;
mod verify;
mod watch;

use std::{net::SocketAddr, process::ExitCode};

use clap::{Parser, Subcommand};

use crate::common::{Exit, LogFormat, Output, Result, Stderr};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    Submit(submit::Args),
    Verify(verify::Args),
    Upgrade(upgrade::Args),
    Settle(settle::Args),
    Receipt(receipt::Args),
    Status(status::Args),
    Fate(fate::Args),
    Follow(follow::Args),
    Force(force::Args),
    Evidence(evidence::Args),
    Epoch(epoch::Args),
    SenderKey(sender_key::Args),
    Completions(completions::Args),
    // For operators.
    Setup(setup::Args),
    Token(token::Args),
    Member(member::Args),
    Ledger(ledger::Args),
    Follower(follower::Args),
    Archive(archive::Args),
    Watch(watch::Args),
    Ethereum(ethereum::Args),
    // For trying and testing.
    Demo(demo::Args),
    Dev(dev::Args),
    Init(init::Args),
    Bench(bench::Args),
    Host(host::Args),
    Load(load::Args),
    Check(check::Args),
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    if !cli.name_servers.is_empty() {
        larkspur_api::dial::set_name_servers(cli.name_servers);
    }
    let (prepared, stderr) = match cli.command {
        Command::Member(_) | Command::Ledger(_) | Command::Follower(_) | Command::Watch(_) => {
            (common::survive_hangups(), Stderr::queued())
        }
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
        Command::Submit(args) => submit::run(args, output),
        Command::Verify(args) => verify::run(args, output),
        Command::Upgrade(args) => upgrade::run(args, output),
        Command::Settle(args) => settle::run(args, output),
        Command::Receipt(args) => receipt::run(args, output),
        Command::Status(args) => status::run(args, output),
        Command::Fate(args) => fate::run(args, output),
        Command::Follow(args) => follow::run(args, output),
        Command::Force(args) => force::run(args, output),
        Command::Evidence(args) => evidence::run(args, output),
        Command::Epoch(args) => epoch::run(args, output),
        Command::SenderKey(args) => sender_key::run(args, output),
        Command::Completions(args) => completions::run(args),
        // For operators.
        Command::Setup(args) => setup::run(args, output),
        Command::Token(args) => token::run(args, output),
        Command::Member(args) => member::run(args),
        Command::Follower(args) => follower::run(args, output),
        Command::Archive(args) => archive::run(args, output),
        Command::Watch(args) => watch::run(args, output),
        Command::Ethereum(args) => ethereum::run(args, output),
        Command::Ledger(args) => ledger::run(args, output),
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
