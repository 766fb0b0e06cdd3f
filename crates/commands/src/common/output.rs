use std::{
    fmt::Display,
    io::{self, Write},
};

use serde::Serialize;

use super::Result;

/// Where results go: to stdout, for people or as JSON. Logs, progress and errors go to stderr.
#[derive(Clone, Copy)]
pub struct Output {
    /// Whether `--json` was given.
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
