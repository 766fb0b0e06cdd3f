//! The `larkspur` binary.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Larkspur's sequencer: a signed transaction in, a verified pre-confirmation out.
#[derive(Parser)]
#[command(name = "larkspur", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {}

fn main() -> ExitCode {
    match Cli::try_parse() {
        Ok(cli) => match cli.command {},
        Err(error) => error.exit(),
    }
}
