//! The promises, and a record of how they were broken.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Cases beyond this many are only counted.
const MAX_EXAMPLES: usize = 3;

/// The eight promises, P1 to P8, and two that only the event logs can show broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// No position has two transactions, and no transaction two positions.
    Unique,
    /// What is pre-confirmed settles at exactly its position.
    Settled,
    /// p50 under 300 ms and p99 under 1 s.
    Fast,
    /// A refusal is explicit and true.
    Answered,
    /// Only correctly signed, unexpired transactions get a position.
    Authentic,
    /// Nothing certified is lost.
    Durable,
    /// A certificate binds the quorum that it names.
    Accountable,
    /// What is sent straight to the ledger settles within two rounds.
    Forced,
    /// No process ends by itself, unless a write fails.
    Running,
    /// When the faults have ended, every node serves again.
    Recovered,
}

impl Promise {
    /// Its number and its word, such as `P1 unique`.
    pub fn name(self) -> String {
        let number = match self {
            Self::Running => "D58".to_owned(),
            Self::Recovered => "B14".to_owned(),
            _ => format!("P{}", self as u8 + 1),
        };
        format!("{number} {}", format!("{self:?}").to_lowercase())
    }
}

/// For each broken promise, how often it was broken and the first few cases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations(BTreeMap<Promise, (u64, Vec<String>)>);

impl Violations {
    pub(crate) fn add(&mut self, promise: Promise, case: std::fmt::Arguments) {
        let (count, examples) = self.0.entry(promise).or_default();
        *count += 1;
        if examples.len() < MAX_EXAMPLES {
            examples.push(case.to_string());
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (promise, (their_count, theirs)) in other.0 {
            let (count, examples) = self.0.entry(promise).or_default();
            *count = count.saturating_add(their_count);
            examples.extend(theirs);
            examples.truncate(MAX_EXAMPLES);
        }
    }

    pub(crate) fn promises(&self) -> Vec<Promise> {
        self.0.keys().copied().collect()
    }

    pub(super) fn lines(&self) -> Vec<String> {
        let line = |(promise, (count, examples)): (&Promise, &(u64, Vec<String>))| {
            format!("{} ({count} in all): {}", promise.name(), examples.join("; "))
        };
        self.0.iter().map(line).collect()
    }
}
