//! Measures how long a transaction spends in each stage, from its arrival here to its answer.
//!
//! It follows a sample of the transactions that come in through this member. It only watches the
//! events and actions that pass the driver, so the protocol knows nothing of it.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use larkspur_proof::{CertificateKind, Digest, Height, MemberId, Transaction, TxId};
use larkspur_protocol::{Action, Block, Bundle, Event, Message, Status};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

/// The values of the `stage` label of `larkspur_stage_seconds`, in the order in which a transaction
/// meets them. `docs/operate/monitoring.md` says where each begins and ends.
pub const STAGES: [&str; 8] =
    ["admission", "bundling", "proposal", "qc", "commit", "derivation", "certification", "answer"];

/// One transaction in this many is followed, chosen by its hash.
const SAMPLE_ONE_IN: u8 = 32;
/// While this many are being followed, no more are sampled.
const MAX_TRACES: usize = 1024;
/// A transaction that has no confirmation by then is forgotten. It has probably been refused.
const TRACE_LIFETIME: Duration = Duration::from_secs(30);

/// The moments at which one stage ends and the next begins.
#[derive(Clone, Copy)]
enum Mark {
    Submitted,
    Bundled,
    Proposed,
    HasQc,
    Committed,
    Derived,
    Certified,
    DerivedAhead,
    CertifiedEarly,
}

const MARKS: usize = Mark::CertifiedEarly as usize + 1;

/// Where each stage but the last ends, for an answer with this kind of certificate. An early one
/// does not wait for the commit, so that stage takes no time.
fn ends(kind: CertificateKind) -> [Mark; STAGES.len() - 1] {
    use Mark::*;
    match kind {
        CertificateKind::Early => {
            [Submitted, Bundled, Proposed, HasQc, HasQc, DerivedAhead, CertifiedEarly]
        }
        CertificateKind::Final => {
            [Submitted, Bundled, Proposed, HasQc, Committed, Derived, Certified]
        }
    }
}

/// The marks that a block reaches by its height.
const BY_HEIGHT: [Mark; 5] =
    [Mark::HasQc, Mark::Committed, Mark::Derived, Mark::Certified, Mark::DerivedAhead];

#[derive(Default)]
struct Trace {
    marks: [Option<Instant>; MARKS],
    bundle: Option<Digest>,
    /// Of the latest proposal that names its bundle.
    height: Option<Height>,
}

#[derive(Default)]
struct State {
    traces: HashMap<TxId, Trace>,
    /// For each of [`BY_HEIGHT`], the height that had reached it at the last turn.
    heights: [Height; BY_HEIGHT.len()],
}

/// Shared by the driver, which sees the middle stages, and the gateway, which sees both ends.
pub(crate) struct Stages {
    state: Mutex<State>,
    seconds: [Histogram; STAGES.len()],
}

fn is_sampled(id: &TxId) -> bool {
    id.hash().0[0].is_multiple_of(SAMPLE_ONE_IN)
}

fn sample(transactions: &[Transaction]) -> impl Iterator<Item = &TxId> {
    transactions.iter().map(Transaction::id).filter(|id| is_sampled(id))
}

impl Stages {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        // From 0.1 ms to about 2 s, in steps small enough to read a median from.
        let family = Family::<[(&str, &str); 1], Histogram>::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.000_1, 1.25, 46))
        });
        let help = "Time that a sample of transactions spent in each stage";
        registry.register("larkspur_stage_seconds", help, family.clone());
        let seconds = STAGES.map(|stage| family.get_or_create(&[("stage", stage)]).clone());
        Self { state: Mutex::default(), seconds }
    }

    /// For each event that goes into the replica.
    pub(crate) fn note_event(&self, me: MemberId, event: &Event, now: Instant) {
        match event {
            Event::Submit(transactions) | Event::SubmitBulk(transactions) => {
                self.state.lock().submitted(transactions, now)
            }
            Event::Message(_, Message::Proposal(block, ..)) => {
                self.state.lock().proposed(me, block, now)
            }
            _ => {}
        }
    }

    /// For all that comes out of one step of the replica, before any of it is carried out.
    pub(crate) fn note_step(
        &self,
        me: MemberId,
        actions: &[Action],
        status: &Status,
        now: Instant,
    ) {
        let mut state = self.state.lock();
        for action in actions {
            match action {
                Action::Send(_, Message::Bundle(bundle)) => state.bundled(bundle, now),
                Action::Send(_, Message::Proposal(block, ..)) => state.proposed(me, block, now),
                Action::PublishEarly(batch) => {
                    state.certified_early(batch.certified.header.height, now)
                }
                _ => {}
            }
        }
        let Status { qc_height, committed, derived, certified, derived_ahead, .. } = *status;
        state.reached([qc_height, committed, derived, certified, derived_ahead], now);
    }

    /// For those of a batch's entries whose answers have been queued, each with when it had arrived.
    pub(crate) fn note_answers<'a>(
        &self,
        kind: CertificateKind,
        answered: impl Iterator<Item = (&'a TxId, Instant)>,
    ) {
        let now = Instant::now();
        for (id, arrived) in answered.filter(|(id, _)| is_sampled(id)) {
            let trace = self.state.lock().traces.remove(id);
            let durations = trace.into_iter().flat_map(|it| it.durations(kind, (arrived, now)));
            for (histogram, took) in self.seconds.iter().zip(durations) {
                histogram.observe(took.as_secs_f64());
            }
        }
    }
}

impl State {
    fn submitted(&mut self, transactions: &[Transaction], now: Instant) {
        for &id in sample(transactions).take(MAX_TRACES - self.traces.len()) {
            self.traces.entry(id).or_default().mark(Mark::Submitted, now);
        }
    }

    fn bundled(&mut self, bundle: &Bundle, now: Instant) {
        for id in sample(bundle.transactions()) {
            if let Some(trace) = self.traces.get_mut(id) {
                trace.mark(Mark::Bundled, now);
                trace.bundle = Some(bundle.name().digest);
            }
        }
    }

    /// A bundle is proposed again only if its first block was abandoned, so later marks start anew.
    fn proposed(&mut self, me: MemberId, block: &Block, now: Instant) {
        let ours: Vec<_> =
            block.bundles.iter().filter(|it| it.lane.member() == me).map(|it| it.digest).collect();
        if ours.is_empty() {
            return;
        }
        for trace in
            self.traces.values_mut().filter(|it| it.bundle.is_some_and(|it| ours.contains(&it)))
        {
            trace.marks[Mark::Proposed as usize..].fill(None);
            trace.mark(Mark::Proposed, now);
            trace.height = Some(block.parent.height.next());
        }
    }

    fn certified_early(&mut self, height: Height, now: Instant) {
        let traces = self.traces.values_mut().filter(|trace| trace.height == Some(height));
        traces.for_each(|trace| trace.mark(Mark::CertifiedEarly, now));
    }

    fn reached(&mut self, heights: [Height; BY_HEIGHT.len()], now: Instant) {
        if std::mem::replace(&mut self.heights, heights) == heights {
            return;
        }
        self.traces.retain(|_, trace| {
            for (mark, reached) in BY_HEIGHT.into_iter().zip(heights) {
                if trace.height.is_some_and(|height| height <= reached) {
                    trace.mark(mark, now);
                }
            }
            trace.marks[Mark::Submitted as usize].is_some_and(|at| now - at < TRACE_LIFETIME)
        });
    }
}

impl Trace {
    fn mark(&mut self, mark: Mark, now: Instant) {
        self.marks[mark as usize].get_or_insert(now);
    }

    /// One for each stage, which add up to the whole. There are none if a mark was missed, as when
    /// the transaction got its position through another member's lane.
    fn durations(
        self,
        kind: CertificateKind,
        (arrived, answered): (Instant, Instant),
    ) -> Vec<Duration> {
        let marks = ends(kind).map(|mark| self.marks[mark as usize]);
        let ends: Option<Vec<_>> = marks.into_iter().chain([Some(answered)]).collect();
        let mut begun = arrived;
        let took = |end: Instant| {
            let took = end.saturating_duration_since(begun);
            begun += took;
            took
        };
        ends.unwrap_or_default().into_iter().map(took).collect()
    }
}
