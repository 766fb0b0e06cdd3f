use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use serde::Serialize;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

use super::Result;

/// Where results go: to stdout, for people or as JSON. Logs, progress and errors go to stderr.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

/// Whoever read stdout has closed it.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub struct ReaderGone;

impl Output {
    /// Prints one result: `value` as a line of JSON, or else `text`. If nobody reads stdout any
    /// more, the command still goes on to its exit code, which may be a verdict.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> Result {
        match self.print_or_stop(value, text) {
            Err(failure) if failure.is_reader_gone() => Ok(()),
            printed => printed,
        }
    }

    /// Prints one item of an endless list. If nobody reads it any more, the command ends with success.
    pub fn print_or_stop(self, value: &impl Serialize, text: impl Display) -> Result {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        match writeln!(io::stdout(), "{line}") {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(ReaderGone.into()),
            written => Ok(written?),
        }
    }

    /// Tells a person what is going on. A program that asked for JSON is told nothing.
    pub fn progress(self, text: impl Display) {
        if !self.json {
            let _ = writeln!(io::stderr(), "{text}");
        }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

impl LogFormat {
    /// Sends the process's logs to stderr.
    pub fn install(self) {
        let chosen = EnvFilter::builder()
            .with_env_var("LARKSPUR_LOG")
            .with_default_directive(LevelFilter::INFO.into())
            .from_env_lossy();
        // These libraries warn of what a client sends, so anyone could fill the disk with their logs.
        let filter = EnvFilter::new(format!("h2=off,rustls=off,{chosen}"));
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
        // A line that cannot be written is lost. Reporting that on stderr would abort the process.
        let logs = logs.log_internal_errors(false);
        match self {
            Self::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
            Self::Json => logs.json().flatten_event(true).init(),
        }
    }
}
