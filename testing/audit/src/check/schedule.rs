//! The fault schedule, in the CSV format of docs/benchmarking.md.

use std::ops::Range;

use anyhow::{Context, Result};
use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Host {
    Ledger,
    /// An external fault, which may hit anything.
    All,
    #[serde(untagged)]
    Member(u8),
}

#[derive(Clone, Debug)]
pub(super) struct Row {
    /// In Unix milliseconds.
    pub due_ms: u64,
    pub action: String,
    pub targets: Vec<Host>,
    pub arg: String,
}

/// In order of time, as the hosts number the rows.
#[derive(Clone)]
pub(super) struct Schedule(pub Vec<Row>);

impl Schedule {
    /// Targets must be named: nobody outside can tell who `leader` was.
    pub(super) fn parse(csv: &str, start_ms: u64, members: u8) -> Result<Self> {
        let row = |line: &str| {
            let mut fields = line.split(',').map(str::trim);
            let [at_ms, action, target, arg] = [(); 4].map(|()| fields.next().unwrap_or_default());
            let targets = match (action, target) {
                ("external" | "external_end", _) => vec![Host::All],
                ("ledger_stall" | "ledger_resume", _) | (_, "ledger") => vec![Host::Ledger],
                ("heal", _) | (_, "all") => (0..members).map(Host::Member).collect(),
                _ => target
                    .split(' ')
                    .map(|m| m.parse().map(Host::Member))
                    .collect::<Result<_, _>>()?,
            };
            let due_ms = start_ms + at_ms.parse::<u64>()?;
            anyhow::Ok(Row { due_ms, action: action.to_owned(), targets, arg: arg.to_owned() })
        };
        let is_row =
            |line: &&str| !(line.is_empty() || line.starts_with('#') || line.starts_with("at_ms"));
        let rows = csv.lines().zip(1..).filter(|(line, _)| is_row(line));
        let rows = rows.map(|(line, number)| row(line).context(format!("line {number}")));
        let mut rows = rows.collect::<Result<Vec<_>>>().context("reading the schedule")?;
        rows.sort_by_key(|row| row.due_ms);
        Ok(Self(rows))
    }

    /// Each row that starts `action` on `host`, with its number and the time until one of `ends`.
    pub(super) fn spans(
        &self,
        host: Host,
        action: &str,
        ends: &[&str],
    ) -> impl Iterator<Item = (usize, &Row, Range<u64>)> {
        let rows = self.0.iter().enumerate().filter(move |(_, row)| row.targets.contains(&host));
        rows.clone().filter(move |(_, row)| row.action == action).map(move |(number, row)| {
            let end =
                rows.clone().find(|&(later, it)| later > number && ends.contains(&&*it.action));
            (number, row, row.due_ms..end.map_or(u64::MAX, |(_, end)| end.due_ms))
        })
    }

    pub(super) fn external(&self) -> impl Iterator<Item = (&str, Range<u64>)> {
        let spans = self.spans(Host::All, "external", &["external_end"]);
        spans.map(|(_, row, span)| (&*row.arg, span))
    }
}
