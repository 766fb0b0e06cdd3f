//! The event log: what the runner did to each process, and what it saw of it. The format is
//! specified in `docs/spec/events.md`.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use larkspur_proof::MemberId;
use serde::{Deserialize, Serialize};

use crate::{Error, error::Doing};

/// The one histogram among [`Measured::counters`]. The names of all its series start with this.
pub(crate) const STAGE_METRIC: &str = "larkspur_stage_seconds";
/// A process that is not ready this long after the last fault is stuck.
pub(crate) const RECOVERY_TIME: Duration = Duration::from_secs(30);

/// One of a network's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Node {
    /// The ledger.
    Ledger,
    /// A member.
    #[serde(untagged)]
    Member(MemberId),
}

impl Node {
    pub(crate) fn member(self) -> Option<MemberId> {
        match self {
            Self::Member(id) => Some(id),
            Self::Ledger => None,
        }
    }
}

/// As its folder in a layout is named.
impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ledger => f.write_str("ledger"),
            Self::Member(id) => write!(f, "member-{id}"),
        }
    }
}

/// One line of an event log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Unix milliseconds, unaffected by any clock skew that the runner causes.
    pub at_ms: u64,
    /// The process that it is about.
    pub node: Node,
    /// What happened.
    #[serde(flatten)]
    pub what: What,
}

/// What happened to a process.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum What {
    /// The runner itself started, so the process is not running.
    Boot,
    /// The run that the runner is about to play.
    Plan(Plan),
    /// The process was started.
    Start,
    /// A fault is about to hit it.
    Down {
        /// The fault's action.
        why: String,
    },
    /// No fault is in force on it, and it has voted since it last started.
    Up,
    /// It is up, and its `/readyz` has since answered `ok` or `abstaining`.
    Ready,
    /// It ended, though the runner had done nothing to end it.
    Exit {
        /// Its exit code, or the negative of the signal that ended it.
        status: i32,
        /// The same in words, with the end of its log.
        report: String,
    },
    /// The runner has played a row of the schedule. The event's time is when it began.
    Played(Played),
    /// What the process used during the load.
    Measured(Measured),
    /// The run is over.
    Stop {
        /// The process's peak memory.
        max_rss_kib: u64,
        /// Why it is not doing its part, if it runs with no fault in force and yet is not.
        stuck: Option<String>,
    },
}

/// What all the runners of one run must agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// What the schedule's times count from.
    pub start_unix_ms: u64,
    /// The size of the committee.
    pub members: usize,
    /// How many of them make a quorum.
    pub quorum: usize,
    /// The members that are down from before the load.
    pub down: Vec<MemberId>,
    /// The Byzantine members.
    pub attackers: Vec<MemberId>,
    /// The rows of the fault schedule, in order of time.
    pub faults: Vec<String>,
}

/// One row of the schedule, as one process met it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Played {
    /// Its place in the plan, from 0.
    pub row: usize,
    /// Whether it did anything to this process.
    pub hit: bool,
    /// How long it took.
    pub took_ms: u64,
    /// For a power loss that hit, whether unsynced writes were really dropped.
    pub dropped_unsynced_writes: Option<bool>,
    /// Transactions sent and not yet answered, if the runner plays the load too.
    pub in_flight: Option<u64>,
}

/// What an honest member or the ledger used during the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measured {
    /// User and system time.
    pub cpu_us: u64,
    /// Its peak memory so far.
    pub max_rss_kib: u64,
    /// How much each counter of `/metrics` rose. `None` if it did not run all the time.
    /// The ledger's are not read, so it has an empty map.
    pub counters: Option<BTreeMap<String, f64>>,
    /// How long it was measured for.
    #[serde(default)]
    pub for_us: u64,
    /// By the threads' names.
    #[serde(default)]
    pub threads: BTreeMap<String, ThreadUsage>,
    /// What it wrote to disks, if it ran all the time and the kernel counts that.
    pub written_bytes: Option<u64>,
    /// Its whole machine. Where all processes share one, only the ledger has this.
    pub machine: Option<MachineUsage>,
    /// Milliseconds from the start of the load, each with the height that a member had certified.
    #[serde(default)]
    pub heights: Vec<(u64, u64)>,
}

impl Measured {
    pub(crate) fn ran_throughout(&self) -> bool {
        self.counters.is_some() && self.for_us > 0
    }

    /// Microseconds as a share of the time. It also turns bytes into MB/s.
    pub(crate) fn share(&self, us: u64) -> f64 {
        us as f64 / self.for_us.max(1) as f64
    }

    pub(crate) fn waited_us(&self) -> u64 {
        self.threads.values().map(|it| it.waited_us).sum()
    }

    /// Its name, and how long it ran.
    pub(crate) fn busiest_thread(&self) -> Option<(&str, u64)> {
        self.threads.iter().map(|(name, it)| (&**name, it.busiest_us)).max_by_key(|&(_, us)| us)
    }
}

/// What a machine did during the load. The times are sums over the cores that the runner may use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineUsage {
    /// In any process, or in the kernel.
    pub busy_us: u64,
    /// With nothing to run.
    pub idle_us: u64,
    /// Taken by a hypervisor.
    pub stolen_us: u64,
    /// By the busiest network device but loopback.
    pub received_bytes: u64,
    /// The same.
    pub sent_bytes: u64,
    /// By the busiest disk.
    pub written_bytes: u64,
    /// How long the busiest disk had work.
    pub disk_busy_us: u64,
}

/// What a member's threads of one name used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ThreadUsage {
    /// How long they ran, together.
    pub cpu_us: u64,
    /// How long they were ready to run and had no core, together.
    pub waited_us: u64,
    /// How long the busiest of them ran.
    pub busiest_us: u64,
}

/// Keeps events, and appends each to a file at once if it has one.
pub(crate) struct EventLog {
    events: Vec<Event>,
    file: Option<(File, PathBuf)>,
    /// One moment by both clocks. Later times come from the monotonic clock alone.
    origin: (Instant, SystemTime),
}

impl EventLog {
    pub(crate) fn in_memory() -> Self {
        Self { events: Vec::new(), file: None, origin: (Instant::now(), SystemTime::now()) }
    }

    /// Carries on after the events that the file already has.
    pub(crate) fn open(path: &Path) -> Result<Self, Error> {
        let file = File::options().create(true).append(true).open(path).doing_to("open", path)?;
        Ok(Self { events: read(path)?, file: Some((file, path.to_owned())), ..Self::in_memory() })
    }

    pub(crate) fn events(&self) -> &[Event] {
        &self.events
    }

    pub(crate) fn now_ms(&self) -> u64 {
        unix_ms(self.origin.1 + self.origin.0.elapsed())
    }

    pub(crate) fn note(&mut self, node: Node, what: What) {
        self.push(Event { at_ms: self.now_ms(), node, what });
    }

    pub(crate) fn push(&mut self, event: Event) {
        if let Some((file, path)) = &mut self.file {
            let line = serde_json::to_string(&event).expect("every event is valid JSON") + "\n";
            // The run goes on. Whoever reads the log finds a fault that it does not account for.
            if let Err(error) = file.write_all(line.as_bytes()) {
                tracing::error!(%error, path = %path.display(), "an event was lost");
            }
        }
        self.events.push(event);
    }
}

/// Reads an event log, or several that have been joined into one file.
pub fn read(path: &Path) -> Result<Vec<Event>, Error> {
    let text = fs::read_to_string(path).doing_to("read", path)?;
    let events: Result<_, _> = serde_json::Deserializer::from_str(&text).into_iter().collect();
    // The parser's own error may quote the file, which may be a key that was given by mistake.
    events.map_err(|why| {
        Error::Input(format!("{}, line {}: it is not an event", path.display(), why.line()))
    })
}

pub(crate) fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
