//! All that a report needs from some of a run's histories: small, and able to be added up.

use std::{collections::BTreeMap, fs, io::Read, path::Path};

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use larkspur_store::small_file::{self, Writing};
use serde::{Deserialize, Serialize};

use super::{
    latencies::Latencies,
    timeline::{Timeline, slot},
    violations::Violations,
};
use crate::{
    Error,
    error::Doing,
    history::{Ended, Outcome, Run},
    load::{Kind, MAX_CLIENTS, Share},
};

const MAGIC: &[u8; 5] = b"LKTA\x04";
const MAX_UNPACKED_BYTES: u64 = 1 << 30;

/// Counts come from files, so they may be anything.
fn add(sum: &mut u64, count: u64) {
    *sum = sum.saturating_add(count);
}

/// Rows, and how they ended. The last three add up to the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// All of them.
    pub offered: u64,
    /// With a verified pre-confirmation, or the ledger's receipt.
    pub confirmed: u64,
    /// With an explicit refusal.
    pub refused: u64,
    /// With neither.
    pub unknown: u64,
}

impl Counts {
    fn record(&mut self, outcome: &Outcome) {
        self.offered += 1;
        match outcome {
            Outcome::Refused(_) => self.refused += 1,
            Outcome::Unknown(_) | Outcome::Unanswered => self.unknown += 1,
            _ => self.confirmed += 1,
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        add(&mut self.offered, other.offered);
        add(&mut self.confirmed, other.confirmed);
        add(&mut self.refused, other.refused);
        add(&mut self.unknown, other.unknown);
    }
}

/// The `submit` rows that were due in some span of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Span {
    pub counts: Counts,
    pub latencies: Latencies<2>,
}

impl Span {
    pub(super) fn merge(&mut self, other: &Self) {
        self.counts.merge(other.counts);
        self.latencies.merge(&other.latencies);
    }
}

/// What became of the transactions that the ledger accepted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Forced {
    pub accepted: u64,
    pub settled: u64,
    pub max_rounds: u64,
    /// How many the gap-free settled head has passed.
    pub behind_head: u64,
    pub max_rounds_to_head: u64,
}

/// What the checker found in some shares of a run. On disk it takes about a kilobyte a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tally {
    pub(crate) run: Run,
    pub(super) shares: Vec<Share>,
    /// By the second in which the rows were due, and then by client.
    pub(super) seconds: BTreeMap<(u64, u8), Span>,
    /// By client, over the whole run.
    pub(super) latencies: BTreeMap<u8, Latencies<3>>,
    pub(super) lateness: Latencies<2>,
    pub(super) refusal_latencies: Latencies<2>,
    /// By the second in which they came, not that in which their rows were due.
    pub(super) confirmations: Vec<u64>,
    pub(crate) timeline: Timeline,
    pub(super) other_rows: BTreeMap<Kind, Counts>,
    pub(super) refusals: BTreeMap<String, u64>,
    pub(crate) settled: u64,
    pub(crate) forced: Forced,
    pub(crate) confirmed_early: u64,
    pub(crate) max_preconfirmation_bytes: u64,
    pub(crate) log_entries: u64,
    pub(crate) out_of_order: u64,
    /// Epochs in the settled log.
    #[serde(default)]
    pub(crate) epochs: u64,
    /// The copies of its last epoch.
    #[serde(default)]
    pub(crate) copies: u64,
    pub(crate) violations: Violations,
}

impl Tally {
    pub(crate) fn new(run: Run, shares: Vec<Share>) -> Self {
        Self {
            run,
            shares,
            seconds: BTreeMap::new(),
            latencies: BTreeMap::new(),
            lateness: Latencies::default(),
            refusal_latencies: Latencies::default(),
            confirmations: Vec::new(),
            timeline: Timeline::default(),
            other_rows: BTreeMap::new(),
            refusals: BTreeMap::new(),
            settled: 0,
            forced: Forced::default(),
            confirmed_early: 0,
            max_preconfirmation_bytes: 0,
            log_entries: 0,
            out_of_order: 0,
            epochs: 0,
            copies: 0,
            violations: Violations::default(),
        }
    }

    /// Counts and times a row. It does not judge it.
    pub(crate) fn record(&mut self, row: &Ended) {
        self.lateness.record(row.late_us, 1);
        if row.kind != Kind::Submit {
            return self.other_rows.entry(row.kind).or_default().record(&row.outcome);
        }
        let second = self.seconds.entry((row.due_us / 1_000_000, row.client)).or_default();
        let latencies = self.latencies.entry(row.client).or_default();
        second.counts.record(&row.outcome);
        let confirmed = matches!(row.outcome, Outcome::Confirmed { .. });
        if confirmed {
            second.latencies.record(row.latency_us, 1);
            latencies.record(row.latency_us, 1);
            *slot(&mut self.confirmations, (row.due_us + row.latency_us) / 1_000_000) += 1;
        } else if let Outcome::Refused(code) = &row.outcome {
            *self.refusals.entry(code.clone()).or_default() += 1;
            self.refusal_latencies.record(row.latency_us, 1);
        }
        let after_ms = |us: u64| (row.due_us + us) / 1000;
        self.timeline.record(
            after_ms(0),
            after_ms(row.late_us),
            after_ms(row.latency_us),
            confirmed,
        );
    }

    /// Adds other shares of the same run.
    pub fn merge(&mut self, other: Self) -> Result<(), Error> {
        if self.run != other.run {
            return Err(Error::Input("the shares are of different runs".into()));
        }
        if let Some(twice) = other.shares.iter().find(|share| self.shares.contains(share)) {
            return Err(Error::Input(format!("{twice} is given twice")));
        }
        self.shares.extend(other.shares);
        for (key, span) in other.seconds {
            self.seconds.entry(key).or_default().merge(&span);
        }
        for (client, latencies) in other.latencies {
            self.latencies.entry(client).or_default().merge(&latencies);
        }
        self.lateness.merge(&other.lateness);
        self.refusal_latencies.merge(&other.refusal_latencies);
        for (second, count) in (0..).zip(other.confirmations) {
            *slot(&mut self.confirmations, second) += count;
        }
        self.timeline.merge(&other.timeline);
        for (kind, counts) in other.other_rows {
            self.other_rows.entry(kind).or_default().merge(counts);
        }
        for (code, count) in other.refusals {
            add(self.refusals.entry(code).or_default(), count);
        }
        add(&mut self.settled, other.settled);
        let (ours, theirs) = (&mut self.forced, other.forced);
        add(&mut ours.accepted, theirs.accepted);
        add(&mut ours.settled, theirs.settled);
        add(&mut ours.behind_head, theirs.behind_head);
        ours.max_rounds = ours.max_rounds.max(theirs.max_rounds);
        ours.max_rounds_to_head = ours.max_rounds_to_head.max(theirs.max_rounds_to_head);
        self.confirmed_early += other.confirmed_early;
        self.max_preconfirmation_bytes =
            self.max_preconfirmation_bytes.max(other.max_preconfirmation_bytes);
        self.log_entries = self.log_entries.max(other.log_entries);
        // Every share is checked against the whole log.
        self.out_of_order = self.out_of_order.max(other.out_of_order);
        self.epochs = self.epochs.max(other.epochs);
        self.copies = self.copies.max(other.copies);
        self.violations.merge(other.violations);
        Ok(())
    }

    /// Writes it to a file, for the same build to [`load`](Self::load) elsewhere.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        small_file::write(path, &self.to_bytes(), Writing::REPLACING).doing_to("write", path)
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let tally = Self::from_bytes(&fs::read(path).doing_to("read", path)?);
        tally.ok_or_else(|| Error::Input(format!("{} is not a tally", path.display())))
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let packer = GzEncoder::new(MAGIC.to_vec(), Compression::best());
        let packer = postcard::to_io(self, packer).expect("a tally can be encoded");
        packer.finish().expect("it writes to memory")
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (packed, mut plain) = (bytes.strip_prefix(MAGIC)?, Vec::new());
        GzDecoder::new(packed).take(MAX_UNPACKED_BYTES).read_to_end(&mut plain).ok()?;
        // A second takes far more memory than file, so their number is judged first.
        let (run, _, spans): (Run, Vec<Share>, u64) = postcard::from_bytes(&plain).ok()?;
        run.has_duration_in_range().then_some(())?;
        (spans <= (run.seconds() + 1) * u64::from(MAX_CLIENTS)).then_some(())?;
        let tally: Self = postcard::from_bytes(&plain).ok()?;
        let is_in_run = tally.seconds.keys().all(|&(second, _)| second <= run.seconds());
        (is_in_run && tally.latencies.keys().all(|&client| client < MAX_CLIENTS)).then_some(tally)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::Digest;

    use super::*;
    use crate::report::Report;

    fn reloaded(region: u32, change: impl FnOnce(&mut Tally)) -> Result<Tally, Error> {
        let run = Run { fingerprint: Digest::ZERO, start_unix_us: 0, duration_us: 1, seed: 0 };
        let mut tally = Tally::new(run, vec![Share::all_of(region)]);
        change(&mut tally);
        let file = tempfile::NamedTempFile::new().unwrap();
        tally.save(file.path()).and_then(|()| Tally::load(file.path()))
    }

    #[test]
    fn a_tally_of_more_than_a_day_is_refused() {
        assert!(reloaded(0, |tally| tally.run.duration_us = u64::MAX).is_err());
        assert!(reloaded(0, |tally| _ = tally.seconds.entry((u64::MAX, 0)).or_default()).is_err());
    }

    #[test]
    fn counts_that_no_run_could_reach_add_up_to_the_most() {
        let inflate = |tally: &mut Tally| {
            tally.settled = u64::MAX;
            tally.seconds.entry((0, 0)).or_default().counts.offered = u64::MAX;
            (1..3).for_each(|us| tally.latencies.entry(0).or_default().record(us, u64::MAX));
        };
        let [mut sum, other] = [0, 1].map(|region| reloaded(region, inflate).unwrap());
        sum.merge(other).unwrap();
        let report = Report::new(sum, &[]);
        assert_eq!((report.settled, report.counts.offered), (u64::MAX, u64::MAX));
    }
}
