//! A run's figures and broken promises, for programs as JSON and for people as text.

mod cluster;
mod lag;
mod latencies;
mod processes;
mod stages;
mod tally;
mod text;
mod threads;
mod time_table;
mod timeline;
mod violations;

use std::{collections::BTreeMap, ops::Range};

use cluster::Events;
pub use cluster::{ClusterReport, PlayedFault};
use latencies::Latencies;
use serde::Serialize;
pub use stages::StagesMs;
use tally::Span;
pub use tally::{Counts, Tally};
pub use threads::ThreadLoad;
pub use time_table::{Laggard, LedgerRow, Row, TimeTable};
pub use violations::Promise;
pub(crate) use violations::Violations;

use crate::{
    Error,
    events::Event,
    load::{Kind, Share},
};

const WINDOW_SECONDS: usize = 5;
/// The limits of the latency promise (P3).
const P50_LIMIT_MS: f64 = 300.0;
const P99_LIMIT_MS: f64 = 1000.0;

/// A run's figures. `docs/benchmarking.md` defines each key. A latency of `None` is infinite.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// `submit` rows, and how they ended.
    #[serde(flatten)]
    pub counts: Counts,
    /// Confirmed transactions found on the ledger at their certified position.
    pub settled: u64,
    /// `ordered` rows that settled before the row that they follow, or without it.
    pub out_of_order: u64,
    /// How many epochs the settled log has.
    pub epochs: u64,
    /// How many members stored each payload, in the last of those.
    pub copies: u64,
    /// Forced transactions that the ledger accepted.
    pub forced: u64,
    /// Those settled.
    pub forced_settled: u64,
    /// The longest wait for that, in rounds.
    pub forced_max_rounds: u64,
    /// The longest wait in rounds until the gap-free settled head passed one.
    pub forced_max_rounds_to_head: Option<u64>,
    /// One entry for each broken promise, starting with its name.
    pub violations: Vec<String>,
    /// The same promises, for programs that link this crate.
    #[serde(skip)]
    pub broken: Vec<Promise>,
    /// Whether event logs have shown of every process that it ran and recovered, or that it did not.
    #[serde(skip)]
    pub are_processes_judged: bool,
    /// The median latency from due to verified.
    pub p50_ms: Option<f64>,
    /// Its 99th percentile.
    pub p99_ms: Option<f64>,
    /// The longest time with transactions waiting and none confirmed.
    pub max_gap_ms: u64,
    /// When that began.
    pub max_gap_at_ms: u64,
    /// Over the load's duration.
    pub confirmed_per_s: f64,
    /// The mean member's CPU over confirmed transactions. It needs the event logs.
    pub cpu_us_per_tx: Option<f64>,
    /// The largest member's memory. It needs the event logs.
    pub max_rss_mib: Option<f64>,
    /// The median time that a transaction spends in each stage. It needs the event logs.
    pub stages_ms: Option<StagesMs>,
    /// The means, which unlike medians add up to the whole time from arrival to answer.
    pub stages_mean_ms: Option<StagesMs>,
    /// The largest pre-confirmation, without its transaction.
    pub max_preconfirmation_bytes: u64,
    /// How many of the confirmed `submit` rows got an early certificate.
    pub confirmed_early: u64,
    /// Every five seconds.
    pub windows: Vec<Window>,
    /// The same figures for each client of the trace that sent a `submit` row.
    pub by_client: BTreeMap<u8, ClientReport>,
    /// Every second, for plots.
    pub seconds: Vec<Window>,
    /// The most that were sent and not yet answered.
    pub peak_in_flight: u64,
    /// How long after they were due rows were sent. This is part of every latency.
    pub late_p99_ms: f64,
    /// The longest such time.
    pub late_max_ms: f64,
    /// Refused `submit` rows, by code.
    pub refusals: BTreeMap<String, u64>,
    /// The median latency of those, from due to refused; 0 if there were none.
    pub refusal_p50_ms: f64,
    /// Its 99th percentile.
    pub refusal_p99_ms: f64,
    /// The longest.
    pub refusal_max_ms: f64,
    /// How many confirmations came in each second, whenever their rows were due.
    pub confirmations: Vec<u64>,
    /// The rows of every other kind.
    pub other_rows: BTreeMap<Kind, Counts>,
    /// How many entries of the settled log were checked.
    pub log_entries: u64,
    /// Repeats the traffic.
    pub seed: u64,
    /// When the load started.
    pub start_unix_ms: u64,
    /// The shares of the load that the report covers.
    pub shares: Vec<Share>,
    /// What the event logs add.
    #[serde(flatten)]
    pub cluster: Option<ClusterReport>,
}

/// One client's `submit` rows.
#[derive(Clone, Debug, Serialize)]
pub struct ClientReport {
    /// The rows, and how they ended.
    #[serde(flatten)]
    pub counts: Counts,
    /// The median latency.
    pub p50_ms: Option<f64>,
    /// Its 99th percentile.
    pub p99_ms: Option<f64>,
    /// Every five seconds. Their `peak_in_flight` is that of all clients together.
    pub windows: Vec<Window>,
}

/// The `submit` rows that were due in one span of time.
#[derive(Clone, Debug, Serialize)]
pub struct Window {
    /// When it starts.
    pub start_s: u64,
    /// The rows, and how they ended.
    #[serde(flatten)]
    pub counts: Counts,
    /// The median latency; 0 if nothing was due.
    pub p50_ms: Option<f64>,
    /// Its 99th percentile.
    pub p99_ms: Option<f64>,
    /// The median latency of those that were confirmed, which under overload is still finite.
    pub confirmed_p50_ms: f64,
    /// The most that were in flight during it.
    pub peak_in_flight: u64,
    /// Whether more than f members were faulty during it, so that no latency was promised.
    pub beyond_f: bool,
}

impl Report {
    /// The latency promise (P3) is judged in every window but those that overlap `beyond_f_ms`: the
    /// times when more than f members were faulty, and it promises nothing.
    pub fn new(mut tally: Tally, beyond_f_ms: &[Range<u64>]) -> Self {
        let duration_s = tally.run.duration_us as f64 / 1e6;
        let ClientReport { counts, p50_ms, p99_ms, windows } =
            ClientReport::of(&tally, |_| true, beyond_f_ms);
        let alone = |&client| (client, ClientReport::of(&tally, |it| it == client, beyond_f_ms));
        let by_client = tally.latencies.keys().map(alone).collect();
        for window in windows.iter().filter(|window| window.is_too_slow()) {
            let (p50, p99) = (text::latency(window.p50_ms), text::latency(window.p99_ms));
            let case = format_args!("from {} s, p50 was {p50} and p99 {p99}", window.start_s);
            tally.violations.add(Promise::Fast, case);
        }
        let (gap_ms, forced) = (tally.timeline.max_gap_ms(), tally.forced);
        let all_behind_head = forced.behind_head == forced.accepted;
        Self {
            counts,
            settled: tally.settled,
            out_of_order: tally.out_of_order,
            epochs: tally.epochs,
            copies: tally.copies,
            forced: forced.accepted,
            forced_settled: forced.settled,
            forced_max_rounds: forced.max_rounds,
            forced_max_rounds_to_head: all_behind_head.then_some(forced.max_rounds_to_head),
            violations: tally.violations.lines(),
            broken: tally.violations.promises(),
            are_processes_judged: false,
            p50_ms,
            p99_ms,
            max_gap_ms: gap_ms.end - gap_ms.start,
            max_gap_at_ms: gap_ms.start,
            confirmed_per_s: counts.confirmed as f64 / duration_s,
            cpu_us_per_tx: None,
            max_rss_mib: None,
            stages_ms: None,
            stages_mean_ms: None,
            confirmed_early: tally.confirmed_early,
            max_preconfirmation_bytes: tally.max_preconfirmation_bytes,
            windows,
            by_client,
            seconds: windows_of(&tally, 1, |_| true, beyond_f_ms),
            peak_in_flight: tally.timeline.peaks_in_flight().into_iter().max().unwrap_or(0),
            late_p99_ms: tally.lateness.finite_percentile_ms(99),
            late_max_ms: tally.lateness.finite_percentile_ms(100),
            refusals: tally.refusals,
            refusal_p50_ms: tally.refusal_latencies.finite_percentile_ms(50),
            refusal_p99_ms: tally.refusal_latencies.finite_percentile_ms(99),
            refusal_max_ms: tally.refusal_latencies.finite_percentile_ms(100),
            confirmations: tally.confirmations,
            other_rows: tally.other_rows,
            log_entries: tally.log_entries,
            seed: tally.run.seed,
            start_unix_ms: tally.run.start_unix_us / 1000,
            shares: tally.shares,
            cluster: None,
        }
    }

    /// The same, with what the event logs of all the run's nodes add.
    pub fn with_events(mut tally: Tally, events: &[Event]) -> Result<Self, Error> {
        let events = Events::of_run(events, tally.run.start_unix_us / 1000)?;
        let cluster = Some(events.report(&tally.timeline));
        let are_processes_judged = events.judge(&mut tally.violations);
        let report = Self::new(tally, &events.beyond_f_ms());
        let cpu_us = events.mean_cpu_us().filter(|_| report.counts.confirmed > 0);
        let (stages_ms, stages_mean_ms) = stages::medians_and_means(events.counters()).unzip();
        Ok(Self {
            are_processes_judged,
            stages_ms,
            stages_mean_ms,
            cpu_us_per_tx: cpu_us.map(|us| us / report.counts.confirmed as f64),
            max_rss_mib: events.max_rss_kib().map(|kib| kib as f64 / 1024.0),
            cluster,
            ..report
        })
    }

    /// Whether every promise but the latency promise (P3) was kept.
    pub fn passed(&self) -> bool {
        self.broken.iter().all(|&promise| promise == Promise::Fast)
    }
}

impl ClientReport {
    /// Of the `included` clients together.
    fn of(tally: &Tally, included: impl Fn(u8) -> bool, beyond_f_ms: &[Range<u64>]) -> Self {
        let windows = windows_of(tally, WINDOW_SECONDS, &included, beyond_f_ms);
        let (mut counts, mut latencies) = (Counts::default(), Latencies::default());
        windows.iter().for_each(|window| counts.merge(window.counts));
        tally.latencies.iter().filter(|it| included(*it.0)).for_each(|(_, it)| latencies.merge(it));
        let [p50_ms, p99_ms] = [50, 99].map(|it| latencies.percentile_ms(it, counts.offered));
        Self { counts, p50_ms, p99_ms, windows }
    }
}

impl Window {
    fn is_too_slow(&self) -> bool {
        let under = |latency_ms: Option<f64>, limit_ms| latency_ms.is_some_and(|ms| ms < limit_ms);
        !(self.beyond_f || under(self.p50_ms, P50_LIMIT_MS) && under(self.p99_ms, P99_LIMIT_MS))
    }
}

fn windows_of(
    tally: &Tally,
    seconds: usize,
    included: impl Fn(u8) -> bool,
    beyond_f_ms: &[Range<u64>],
) -> Vec<Window> {
    let peaks = tally.timeline.peaks_in_flight();
    let window = |start_s: usize| {
        let mut all = Span::default();
        let spans = tally.seconds.range((start_s as u64, 0)..((start_s + seconds) as u64, 0));
        spans.filter(|&(&(_, client), _)| included(client)).for_each(|(_, span)| all.merge(span));
        // A row due at the window's very end may take until the limit to be answered.
        let start_ms = start_s as u64 * 1000;
        let end_ms = start_ms + seconds as u64 * 1000 + P99_LIMIT_MS as u64;
        Window {
            start_s: start_s as u64,
            counts: all.counts,
            p50_ms: all.latencies.percentile_ms(50, all.counts.offered),
            p99_ms: all.latencies.percentile_ms(99, all.counts.offered),
            confirmed_p50_ms: all.latencies.finite_percentile_ms(50),
            peak_in_flight: peaks.iter().skip(start_s).take(seconds).copied().max().unwrap_or(0),
            beyond_f: beyond_f_ms.iter().any(|span| span.start < end_ms && start_ms < span.end),
        }
    };
    let after_last_row = tally.seconds.last_key_value().map_or(0, |(&(second, _), _)| second + 1);
    (0..after_last_row.max(tally.run.seconds()) as usize).step_by(seconds).map(window).collect()
}
