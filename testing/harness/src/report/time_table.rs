//! Where the time went: each stage and each use of a machine across the members, and who lagged.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    fmt::{self, Display, Formatter},
};

use larkspur_member::STAGES;
use larkspur_proof::MemberId;
use serde::Serialize;

use super::{PlayedFault, lag};
use crate::events::{MachineUsage, Measured, STAGE_METRIC};

/// How long work waits for a thread. Its label names the queue.
const QUEUE_METRIC: &str = "larkspur_work_wait_seconds";
/// A member with fewer samples in a histogram would be last by chance.
const MIN_SAMPLES: f64 = 10.0;
/// Threads of one name that use less at every member get no row.
const MIN_THREAD_CORES: f64 = 0.01;
/// Heights are sampled every 200 ms, so a member can seem that far behind by chance.
const MIN_LAG_MS: u64 = 300;
const MAX_LAGGARDS: usize = 6;

/// A figure's name, and how to work it out for one process.
type Figure = (&'static str, fn(&Measured) -> Option<f64>);

const OF_PROCESSES: [Figure; 7] = [
    ("computing, cores", |it| Some(it.share(it.cpu_us))),
    ("waiting for a core, threads", |it| Some(it.share(it.waited_us()))),
    ("busiest thread, share", |it| Some(it.share(it.busiest_thread()?.1))),
    ("waiting for syncs, at once", |it| per_second(it, "larkspur_sync_seconds_sum")),
    ("writing, MB/s", |it| Some(it.share(it.written_bytes?))),
    ("sending to peers, MB/s", |it| Some(per_second(it, "larkspur_peer_sent_bytes_total")? / 1e6)),
    ("receiving from peers, MB/s", |it| {
        Some(per_second(it, "larkspur_peer_received_bytes_total")? / 1e6)
    }),
];

const OF_MACHINES: [Figure; 7] = [
    ("busy, cores", |it| of_machine(it, |machine| machine.busy_us)),
    ("stolen, cores", |it| of_machine(it, |machine| machine.stolen_us)),
    ("idle, cores", |it| of_machine(it, |machine| machine.idle_us)),
    ("link in, MB/s", |it| of_machine(it, |machine| machine.received_bytes)),
    ("link out, MB/s", |it| of_machine(it, |machine| machine.sent_bytes)),
    ("disk, MB/s", |it| of_machine(it, |machine| machine.written_bytes)),
    ("disk busy, share", |it| of_machine(it, |machine| machine.disk_busy_us)),
];

/// It covers the honest members that ran throughout the load.
#[derive(Clone, Debug, Serialize)]
pub struct TimeTable {
    /// How many those are.
    pub members: usize,
    /// One for each figure that they have.
    pub rows: Vec<Row>,
    /// The ledger's process and its machine, which in `bench` is the only machine.
    pub ledger: Vec<LedgerRow>,
    /// Those that were furthest behind the median member, the worst first.
    pub laggards: Vec<Laggard>,
}

/// One figure, across the members.
#[derive(Clone, Debug, Serialize)]
pub struct Row {
    /// `stage`, `queue`, `process`, `threads`, `machine` or `log`.
    pub group: &'static str,
    /// With its unit.
    pub name: String,
    /// At the median member.
    pub median: f64,
    /// At the 90th percentile.
    pub p90: f64,
    /// The greatest.
    pub last: f64,
    /// Whose that is.
    pub last_member: MemberId,
}

/// One figure of the ledger.
#[derive(Clone, Debug, Serialize)]
pub struct LedgerRow {
    /// `process` or `machine`.
    pub group: &'static str,
    /// With its unit.
    pub name: &'static str,
    /// The figure.
    pub value: f64,
}

/// A member that fell behind, with what may explain it.
#[derive(Clone, Debug, Serialize)]
pub struct Laggard {
    /// Which.
    pub member: MemberId,
    /// The longest that it certified a height after the median member.
    pub lag_ms: u64,
    /// When the median member certified that height.
    pub from_ms: u64,
    /// The cores that it used.
    pub cores: f64,
    /// How many of its threads were waiting for a core.
    pub waiting: f64,
    /// The cores that a hypervisor took, if it has a machine of its own.
    pub stolen: Option<f64>,
    /// The name of its busiest thread, and the share of the time for which that ran.
    pub busiest_thread: Option<(String, f64)>,
    /// The faults that hit it, as lines of a fault file.
    pub faults: Vec<String>,
}

impl TimeTable {
    pub(super) fn new<'a>(
        members: impl Iterator<Item = (MemberId, &'a Measured)>,
        ledger: Option<&Measured>,
        faults: &[PlayedFault],
    ) -> Self {
        let members = Vec::from_iter(members.filter(|(_, it)| it.ran_throughout()));
        let row = |group, name: String, figure: &dyn Fn(&Measured) -> Option<f64>| {
            Row::of(group, name, members.iter().filter_map(|&(id, it)| Some((figure(it)?, id))))
        };
        let listed = |group| move |(name, figure): Figure| row(group, name.into(), &figure);
        let mean = |group, metric, name: &str| {
            row(group, format!("{name}, ms"), &|it| mean_ms(it, metric, name))
        };
        let series = members.iter().flat_map(|(_, it)| it.counters.iter().flatten());
        let queues = BTreeSet::from_iter(series.filter_map(|(it, _)| label_of(it, QUEUE_METRIC)));
        let threads = |name: &String| {
            let cores = |it: &Measured| Some(it.share(it.threads.get(name)?.cpu_us));
            row("threads", format!("{name}, cores"), &cores)
                .filter(|it| it.last >= MIN_THREAD_CORES)
        };
        let thread_names =
            BTreeSet::from_iter(members.iter().flat_map(|(_, it)| it.threads.keys()));
        // The logs of an earlier release have no heights.
        let sampled = members.iter().filter(|(_, it)| !it.heights.is_empty());
        let lags = lag::longest(&Vec::from_iter(sampled.clone().map(|(_, it)| &it.heights[..])));
        let mut lags = Vec::from_iter(lags.into_iter().zip(sampled));

        let mut rows =
            Vec::from_iter(STAGES.into_iter().filter_map(|it| mean("stage", STAGE_METRIC, it)));
        rows.extend(queues.into_iter().filter_map(|it| mean("queue", QUEUE_METRIC, it)));
        rows.extend(OF_PROCESSES.into_iter().filter_map(listed("process")));
        rows.extend(thread_names.into_iter().filter_map(threads));
        rows.extend(OF_MACHINES.into_iter().filter_map(listed("machine")));
        let lags_ms = lags.iter().map(|(lag, (id, _))| (lag.ms as f64, *id));
        rows.extend(Row::of("log", "longest lag, ms".into(), lags_ms));

        lags.sort_by_key(|&(lag, _)| Reverse(lag));
        let laggards = lags.into_iter().filter(|(lag, _)| lag.ms >= MIN_LAG_MS).take(MAX_LAGGARDS);
        Self {
            members: members.len(),
            rows,
            ledger: ledger.map(ledger_rows).unwrap_or_default(),
            laggards: laggards.map(|(lag, &(id, it))| Laggard::new(id, lag, it, faults)).collect(),
        }
    }
}

impl Row {
    fn of(
        group: &'static str,
        name: String,
        values: impl Iterator<Item = (f64, MemberId)>,
    ) -> Option<Self> {
        let mut values = Vec::from_iter(values);
        values.sort_by(|a, b| a.0.total_cmp(&b.0));
        let &(last, last_member) = values.last()?;
        let [median, p90] = [50, 90].map(|percent| values[values.len() * percent / 100].0);
        Some(Self { group, name, median, p90, last, last_member })
    }
}

impl Laggard {
    fn new(member: MemberId, lag: lag::Lag, measured: &Measured, faults: &[PlayedFault]) -> Self {
        let busiest = measured.busiest_thread();
        let faults = faults.iter().filter(|it| it.members.contains(&member));
        Self {
            member,
            lag_ms: lag.ms,
            from_ms: lag.from_ms,
            cores: measured.share(measured.cpu_us),
            waiting: measured.share(measured.waited_us()),
            stolen: of_machine(measured, |machine| machine.stolen_us),
            busiest_thread: busiest.map(|(name, us)| (name.to_owned(), measured.share(us))),
            faults: faults.map(|it| it.fault.clone()).collect(),
        }
    }
}

fn ledger_rows(ledger: &Measured) -> Vec<LedgerRow> {
    let row = |group| {
        move |(name, figure): Figure| Some(LedgerRow { group, name, value: figure(ledger)? })
    };
    let process = OF_PROCESSES.into_iter().filter(|_| ledger.ran_throughout());
    let machine = OF_MACHINES.into_iter().filter_map(row("machine"));
    process.filter_map(row("process")).chain(machine).collect()
}

fn of_machine(measured: &Measured, counter: fn(&MachineUsage) -> u64) -> Option<f64> {
    Some(measured.share(counter(measured.machine.as_ref()?)))
}

/// How fast a metric rose, over all its labels.
fn per_second(measured: &Measured, metric: &str) -> Option<f64> {
    let series = measured.counters.iter().flatten();
    let rises = series.filter(|(name, _)| name.split('{').next() == Some(metric));
    Some(rises.map(|(_, &rise)| rise).reduce(|a, b| a + b)? * 1e6 / measured.for_us as f64)
}

/// The value of the one label of a series whose name begins with `prefix`.
fn label_of<'a>(series: &'a str, prefix: &str) -> Option<&'a str> {
    series.strip_prefix(prefix)?.split('"').nth(1)
}

/// Of the histogram that has this value of its label.
fn mean_ms(measured: &Measured, metric: &str, label: &str) -> Option<f64> {
    let total = |suffix| {
        let (prefix, mut series) =
            (format!("{metric}_{suffix}"), measured.counters.iter().flatten());
        series.find(|(name, _)| label_of(name, &prefix) == Some(label)).map(|(_, &rise)| rise)
    };
    Some(1e3 * total("sum")? / total("count").filter(|&it| it >= MIN_SAMPLES)?)
}

impl Display for TimeTable {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let title = format!("where the time went, at {} members", self.members);
        writeln!(f, "\n{title:<42}{:>10}{:>10}{:>10}", "median", "90%", "last")?;
        let mut last_group = "";
        for Row { group, name, median, p90, last, last_member } in &self.rows {
            let heading =
                if std::mem::replace(&mut last_group, group) == *group { "" } else { group };
            write!(f, "{heading:<12}{name:<30}")?;
            writeln!(f, "{median:10.2}{p90:10.2}{last:10.2}  member {last_member}")?;
        }
        let is_shared = self.rows.iter().all(|row| row.group != "machine");
        let machine = if is_shared { "machine" } else { "its machine" };
        for (heading, group) in [("ledger", "process"), (machine, "machine")] {
            let rows = self.ledger.iter().filter(|row| row.group == group);
            let each = Vec::from_iter(rows.map(|row| {
                let (name, unit) = row.name.rsplit_once(", ").unwrap_or_default();
                format!("{name} {:.2} {unit}", row.value)
            }));
            if !each.is_empty() {
                writeln!(f, "{heading:<12}{}", each.join("; ").replace(" share", ""))?;
            }
        }
        self.laggards.iter().try_for_each(|laggard| writeln!(f, "lagged      {laggard}"))
    }
}

impl Display for Laggard {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { member, lag_ms, cores, waiting, .. } = self;
        write!(f, "member {member} by {lag_ms} ms from {:.1} s: ", self.from_ms as f64 / 1e3)?;
        write!(f, "{cores:.2} cores used, {waiting:.2} waited for")?;
        self.stolen.iter().try_for_each(|cores| write!(f, ", {cores:.2} stolen"))?;
        if let Some((name, share)) = &self.busiest_thread {
            write!(f, "; busiest thread {name} {share:.2}")?;
        }
        self.faults.iter().try_for_each(|fault| write!(f, "; hit by {fault}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Member m takes m ms in the first stage, and uses m tenths of a core. Member 7 is 1 s behind.
    fn member(m: u8) -> (MemberId, Measured) {
        let series = |suffix| format!("{STAGE_METRIC}_{suffix}{{stage=\"{}\"}}", STAGES[0]);
        let counters = [(series("sum"), f64::from(m)), (series("count"), 1_000.0)];
        let measured = Measured {
            cpu_us: u64::from(m) * 200_000,
            for_us: 2_000_000,
            counters: (m != 20).then(|| counters.into()),
            heights: vec![(200, 1), (if m == 7 { 1_400 } else { 400 }, 2)],
            ..Measured::default()
        };
        (MemberId(m), measured)
    }

    #[test]
    fn each_figure_is_spread_over_the_members_that_ran_throughout() {
        let members = Vec::from_iter((0..=20).map(member));
        let table = TimeTable::new(members.iter().map(|(id, it)| (*id, it)), None, &[]);
        let spread = |name: &str| {
            let row = table.rows.iter().find(|row| row.name.starts_with(name)).unwrap();
            (row.median, row.p90, row.last, row.last_member.0)
        };
        assert_eq!(table.members, 20);
        assert_eq!(spread(STAGES[0]), (10.0, 18.0, 19.0, 19));
        assert_eq!(spread("computing"), (1.0, 1.8, 1.9, 19));
        assert_eq!(spread("longest lag"), (0.0, 0.0, 1_000.0, 7));
        assert_eq!(table.laggards.len(), 1);
        assert!(table.to_string().contains("member 7 by 1000 ms from 0.4 s"), "{table}");
    }
}
