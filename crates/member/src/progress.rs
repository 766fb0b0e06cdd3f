//! A debug line four times a second, which shows how far each stage has got and where work waits.
//!
//! Metrics are scraped too seldom to explain a stall of half a second.
//!
//! | field | meaning |
//! |---|---|
//! | `heights` | Of the highest QC, and of what is committed, derived, appended and certified. |
//! | `submitted`, `received` | Transactions since the last line, from clients and in peers' bundles. |
//! | `fetched`, `in_batches` | Those in bundles and in batches that the member had to ask for. |
//! | `certified` | Those that were certified. |
//! | `lane`, `lane_share`, `window`, `queue_ms` | The state of flow control. |
//! | `own_queues_ms` | The waits for signature checks, for deriving and indexing, and for the disk. |
//! | `block_ms`, `deadline_ms` | The interval between blocks, and the time that a leader is allowed. |
//! | `busy_ms`, `longest_ms` | The sum and the longest of the work of each `Stage`, in order. |

use std::time::{Duration, Instant};

use larkspur_protocol::{Action, Event, JobKind, Message, Status, SyncKind};
use tracing::{Level, debug, enabled};

const PERIOD: Duration = Duration::from_millis(250);

/// Watches the events and actions that pass the driver.
pub struct Progress {
    period_began: Instant,
    period: Period,
    /// When the work that is under way began, by [`Stage`].
    began: [Instant; STAGES],
}

/// Work of which one piece is under way at a time.
#[derive(Clone, Copy)]
enum Stage {
    Turn,
    Derive,
    Index,
    LogSync,
    StateSync,
}

const STAGES: usize = Stage::StateSync as usize + 1;

impl Stage {
    fn of_job(kind: JobKind) -> Self {
        if kind == JobKind::Derive { Self::Derive } else { Self::Index }
    }

    fn of_sync(kind: SyncKind) -> Self {
        if kind == SyncKind::Log { Self::LogSync } else { Self::StateSync }
    }
}

/// The counts are of transactions.
#[derive(Default)]
struct Period {
    submitted: usize,
    received: usize,
    fetched: usize,
    in_batches: u64,
    certified: u64,
    /// By [`Stage`].
    busy: [Duration; STAGES],
    longest: [Duration; STAGES],
}

impl Progress {
    /// `None` unless its lines would be logged.
    pub fn if_wanted() -> Option<Self> {
        let now = Instant::now();
        enabled!(Level::DEBUG).then(|| Self {
            period_began: now,
            period: Period::default(),
            began: [now; STAGES],
        })
    }

    pub fn note_event(&mut self, event: &Event, now: Instant) {
        let period = &mut self.period;
        match event {
            Event::Submit(transactions) => period.submitted += transactions.len(),
            Event::Message(_, Message::Bundle(it)) => period.received += it.load().transactions,
            Event::Message(_, Message::FetchedBundle(_, it)) => {
                period.fetched += it.load().transactions;
            }
            Event::Message(_, Message::Batch(it)) | Event::Settled(it) => {
                period.in_batches += u64::from(it.header().count);
            }
            Event::Finished(finished) => self.end(Stage::of_job(finished.kind()), now),
            Event::Synced(synced) => self.end(Stage::of_sync(synced.kind()), now),
            _ => {}
        }
    }

    pub fn note_actions(&mut self, actions: &[Action]) {
        let now = Instant::now();
        for action in actions {
            match action {
                Action::Run(job) => self.began[Stage::of_job(job.kind()) as usize] = now,
                Action::Sync(sync) => self.began[Stage::of_sync(sync.kind()) as usize] = now,
                Action::Publish(batch) => self.period.certified += u64::from(batch.header().count),
                _ => {}
            }
        }
    }

    /// Ends a turn of the driver, and logs a line if one is due.
    pub fn note_turn(&mut self, began: Instant, status: &Status) {
        let now = Instant::now();
        self.began[Stage::Turn as usize] = began;
        self.end(Stage::Turn, now);
        if now < self.period_began + PERIOD {
            return;
        }
        let (period, ms) = (std::mem::take(&mut self.period), |it: Duration| it.as_millis());
        let Status { qc_height, committed, derived_ahead, derived, certified, .. } = *status;
        debug!(
            period_ms = ms(now - std::mem::replace(&mut self.period_began, now)),
            view = status.view.0,
            leader = status.leader.0,
            heights = ?[qc_height, committed, derived_ahead, derived, certified].map(|it| it.0),
            submitted = period.submitted,
            received = period.received,
            fetched = period.fetched,
            in_batches = period.in_batches,
            certified = period.certified,
            lane = status.lane.transactions,
            lane_share = status.lane_share,
            window = status.window,
            queue_ms = status.queue_ms,
            own_queues_ms = ?status.own_queues_ms,
            block_ms = status.block_ms,
            deadline_ms = status.deadline_ms,
            links = status.connected.len(),
            busy_ms = ?period.busy.map(ms),
            longest_ms = ?period.longest.map(ms),
            "progress"
        );
    }

    fn end(&mut self, stage: Stage, now: Instant) {
        let took = now.saturating_duration_since(self.began[stage as usize]);
        self.period.busy[stage as usize] += took;
        self.period.longest[stage as usize] = self.period.longest[stage as usize].max(took);
    }
}
