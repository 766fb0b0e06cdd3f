use std::process::ExitCode;

use serde_json::json;

use super::{Output, Stderr};

/// What a command returns.
pub type Result<T = ()> = std::result::Result<T, Failure>;

/// Why a command did not succeed. Scripts rely on these numbers; 2 is the argument parser's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "`HELP` describes each")]
pub enum Exit {
    Failed = 1,
    Invalid = 3,
    Refused = 4,
    Unknown = 5,
    Violation = 6,
    Dead = 7,
}

impl Exit {
    /// The end of `--help`.
    pub const HELP: &str = "\
Exit codes:
  0  success
  1  the command could not do its work: a file, a port or a server is missing
  2  the arguments are wrong
  3  a proof does not verify
  4  the request was refused. A refused transaction may still settle: see `larkspur fate`
  5  the outcome is unknown: no answer came in time, or nobody knows the transaction
  6  a promise was broken
  7  the transaction is dead, and a replacement may be signed. No other code allows that";
}

/// An error, with the exit code that it causes and what to do about it.
#[derive(Debug)]
pub struct Failure {
    exit: Exit,
    error: anyhow::Error,
    advice: Option<String>,
}

impl Failure {
    /// A failure with its own exit code. `?` makes one with [`Exit::Failed`] out of any error.
    pub fn new(exit: Exit, error: impl Into<anyhow::Error>) -> Self {
        Self { exit, error: error.into(), advice: None }
    }

    /// Says what to do next.
    pub fn advise(self, advice: impl Into<String>) -> Self {
        Self { advice: Some(advice.into()), ..self }
    }

    /// Puts what had been achieved in front of the error.
    pub fn context(self, context: String) -> Self {
        Self { error: self.error.context(context), ..self }
    }

    /// What went wrong, in one line.
    pub fn message(&self) -> String {
        format!("{:#}", self.error)
    }

    /// What to do next, if it says.
    pub fn advice(&self) -> Option<&str> {
        self.advice.as_deref()
    }

    /// The exit code that it causes.
    pub fn exit(&self) -> Exit {
        self.exit
    }

    pub(super) fn is_reader_gone(&self) -> bool {
        self.error.is::<super::output::ReaderGone>()
    }

    /// Writes the failure to stderr.
    pub fn report(self, output: Output, stderr: &Stderr) -> ExitCode {
        // A reader such as `head` has seen all that it wants.
        if self.is_reader_gone() {
            return ExitCode::SUCCESS;
        }
        let (error, code) = (self.message(), self.exit as u8);
        let text = match &self.advice {
            _ if output.json => {
                json!({ "error": error, "advice": self.advice, "exit_code": code }).to_string()
            }
            Some(advice) => format!("error: {error}\n next: {advice}"),
            None => format!("error: {error}"),
        };
        // If stderr is closed too, the exit code is all that is left to say it with.
        stderr.write_line(&text);
        ExitCode::from(code)
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::new(Exit::Failed, error)
    }
}

/// [`Failure::advise`] for a result.
pub trait Advise<T> {
    /// Says what to do next, if this is an error.
    fn advise(self, advice: impl Into<String>) -> Result<T>;
}

impl<T, E: Into<Failure>> Advise<T> for std::result::Result<T, E> {
    fn advise(self, advice: impl Into<String>) -> Result<T> {
        self.map_err(|error| error.into().advise(advice))
    }
}
