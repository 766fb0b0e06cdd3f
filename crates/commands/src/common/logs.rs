//! Logs, which go to stderr.

use std::{
    env,
    io::{self, IsTerminal, Write},
    sync::{Arc, OnceLock},
};

use anyhow::{Context, ensure};
use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{EnvFilter, filter::LevelFilter, fmt::writer::BoxMakeWriter};

use super::{Advise, Result};

/// Lines that may wait for a node's stderr. More are dropped.
const WAITING_LINES: usize = 8_192;

/// How log lines are written.
#[derive(Clone, Copy, clap::ValueEnum)]
#[expect(missing_docs, reason = "a comment on a value would lengthen the help of every command")]
pub enum LogFormat {
    Text,
    Json,
}

/// Where logs and the final error go.
pub enum Stderr {
    /// A command waits for whoever reads its output.
    Direct,
    /// A node never does: a thread of its own writes. Dropping this gives that a second to finish.
    Queued {
        /// The lines that wait.
        queue: NonBlocking,
        /// Flushes them when it is dropped.
        _flush: WorkerGuard,
    },
}

impl Stderr {
    /// Starts the thread that writes.
    pub fn queued() -> Self {
        let builder = NonBlockingBuilder::default().thread_name("logs");
        let dropped = Arc::<OnceLock<_>>::default();
        let output = ReportsDrops { dropped: dropped.clone(), reported: 0 };
        let (queue, _flush) = builder.buffered_lines_limit(WAITING_LINES).finish(output);
        dropped.get_or_init(|| queue.error_counter());
        Self::Queued { queue, _flush }
    }

    /// If stderr is closed, the line is lost.
    pub fn write_line(&self, text: &str) {
        let line = format!("{text}\n");
        _ = match self {
            Self::Direct => io::stderr().write_all(line.as_bytes()),
            Self::Queued { queue, .. } => queue.clone().write_all(line.as_bytes()),
        };
    }

    /// Sends the process's logs here.
    pub fn install_logs(&self, format: LogFormat) -> Result {
        let chosen = env::var_os("LARKSPUR_LOG").unwrap_or_default();
        let filter = filter(&chosen.to_string_lossy())
            .with_context(|| format!("LARKSPUR_LOG={} cannot be used", chosen.display()))
            .advise("write it like debug, or like warn,larkspur_member=debug")?;
        let writer = match self {
            Self::Direct => BoxMakeWriter::new(io::stderr),
            Self::Queued { queue, .. } => BoxMakeWriter::new(queue.clone()),
        };
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
        // A line that cannot be written is lost. Reporting that on stderr would abort the process.
        let logs = logs.log_internal_errors(false);
        match format {
            LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => logs.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// The stderr of the thread that writes a node's logs, which flushes it whenever no line waits.
struct ReportsDrops {
    dropped: Arc<OnceLock<ErrorCounter>>,
    reported: usize,
}

impl Write for ReportsDrops {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        io::stderr().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        let lines = self.dropped.get().map_or(0, ErrorCounter::dropped_lines) - self.reported;
        if lines > 0 {
            self.reported += lines;
            tracing::warn!(lines, "log lines were dropped, as their reader did not keep up");
        }
        Ok(())
    }
}

/// The library would take a misspelt level for a module's name, and then log nothing else. So a
/// module needs its level, and the others stay at `info` unless a level is given for them.
fn filter(chosen: &str) -> anyhow::Result<EnvFilter> {
    let parts = Vec::from_iter(chosen.split(',').map(str::trim).filter(|it| !it.is_empty()));
    for part in &parts {
        let level = part.rsplit_once('=').map_or(*part, |(_, level)| level);
        let is_level = !level.is_empty() && level.parse::<LevelFilter>().is_ok();
        ensure!(is_level, "{level:?} is none of off, error, warn, info, debug and trace");
    }
    // These libraries warn of what others send, so anyone could fill the disk with their logs.
    let defaults = "info,h2=off,rustls=off,hickory=off";
    Ok(EnvFilter::try_new(format!("{defaults},{}", parts.join(",")))?)
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader},
        process::{Command, Stdio},
    };

    use super::*;

    #[test]
    fn a_level_replaces_the_default_and_a_module_does_not() {
        for (chosen, level) in
            [("", "info"), ("WARN", "warn"), (" error, a=debug", "error"), ("a=debug", "info")]
        {
            let filter = filter(chosen).unwrap().to_string();
            let levels = Vec::from_iter(filter.split(',').filter(|it| !it.contains('=')));
            assert_eq!(levels, [level], "{chosen}");
        }
    }

    /// It runs itself again, as a process with logs of its own.
    #[test]
    fn dropped_lines_are_counted_in_the_log() {
        const IS_CHILD: &str = "LOGS_TOO_MUCH";
        if env::var_os(IS_CHILD).is_some() {
            let (stderr, blocked) = (Stderr::queued(), io::stderr().lock());
            assert!(stderr.install_logs(LogFormat::Text).is_ok());
            (0..2 * WAITING_LINES).for_each(|_| tracing::warn!("a line"));
            drop(blocked);
            // Until the parent has read enough.
            io::read_to_string(io::stdin()).unwrap();
            return;
        }
        let mut child = Command::new(env::current_exe().unwrap());
        child.arg("dropped_lines_are_counted").env(IS_CHILD, "1").env_remove("LARKSPUR_LOG");
        let child = child.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = child.spawn().unwrap();
        let mut lines =
            BufReader::new(child.stderr.take().unwrap()).lines().map(|it| it.unwrap()).enumerate();
        let (kept, report) = lines.find(|(_, line)| !line.contains("a line")).unwrap();
        child.wait().unwrap();
        assert!(report.ends_with(&format!("lines={}", 2 * WAITING_LINES - kept)), "{report}");
    }

    #[test]
    fn a_word_that_is_no_level_is_refused() {
        for chosen in ["warning", "critical", "info,h2=warning", "larkspur_member", "h2="] {
            assert!(filter(chosen).is_err(), "{chosen}");
        }
    }
}
