//! The answers to one stream's submissions, from the right to one until it is sent.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use bytes::Bytes;
use larkspur_api::{
    Code, Refusal,
    server::{Buffered, Connection},
    v1,
};
use larkspur_chain::HeldBatch;
use larkspur_proof::{
    CertificateKind, ConfirmedHeader, Scheme, Transaction, TxId,
    codec::Codec,
    merkle::{Path, Tree},
};
use larkspur_protocol::{Load, admission::Flow};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::Notify;

use super::{
    intake::{Destination, Intake},
    metrics::Metrics,
};

/// The longest that a submission waits for the lane. An SDK gives up after 30 s, which
/// leaves time for a second member to hold it as long, and for consensus.
const MAX_WAIT: Duration = Duration::from_secs(8);
/// The longest that it waits for the disk, of which it needs only a small read or two.
const MAX_DISK_WAIT: Duration = Duration::from_secs(3);
/// Once a stream has waited this long for the disk, whatever else needs that is refused on arrival.
const DISK_BACKLOG: Duration = Duration::from_secs(1);
/// With these, a response stays well below the 4 MiB that gRPC clients read by default.
const MAX_GROUP: usize = 512;
/// A group of ML-DSA is longer, so that its certificate goes once for nearly every batch and stream.
const MAX_ML_DSA_GROUP: usize = 4_096;
const FULL_RESPONSE_BYTES: usize = 128 << 10;
/// About what an answer takes in memory beyond its encoding.
const ANSWER_OVERHEAD_BYTES: usize = 256;

/// The right to one answer. Its transaction is in flight for as long as it exists.
pub(super) struct Ticket {
    queue: Arc<AnswerQueue>,
    route: (Destination, Flow),
    number: u64,
    bytes: usize,
    pub(super) arrived: Instant,
    /// The weakest kind of certificate that may answer it.
    pub(super) kind: CertificateKind,
    /// Keeps its id among the arrivals that a successor may name (S6).
    pub(super) generation: Option<Arc<()>>,
}

impl Ticket {
    /// For a transaction that has been admitted to `route`.
    pub(super) fn new(
        queue: &Arc<AnswerQueue>,
        route: (Destination, Flow),
        number: u64,
        bytes: usize,
        (arrived, kind): (Instant, CertificateKind),
    ) -> Self {
        Self { queue: queue.clone(), route, number, bytes, arrived, kind, generation: None }
    }

    pub(super) fn deadline(&self) -> Instant {
        self.arrived + MAX_WAIT
    }

    /// Begins a wait for the disk, unless its stream has one that has lasted too long already.
    pub(super) fn wait_for_disk(&self) -> Option<DiskWait> {
        let mut waits = self.queue.disk_waits.lock();
        while waits.pop_front_if(|it| it.strong_count() == 0).is_some() {}
        let oldest = waits.front().and_then(Weak::upgrade);
        oldest.is_none_or(|began| began.elapsed() < DISK_BACKLOG).then(|| {
            let began = Arc::new(Instant::now());
            waits.push_back(Arc::downgrade(&began));
            DiskWait(began)
        })
    }

    /// Moves it among those that wait for the disk, unless its client has its share of them.
    pub(super) fn move_to_disk(&mut self) -> bool {
        let (intake, (destination, flow)) = (&self.queue.intake, self.route);
        if destination != Destination::Disk && intake.admit_to_disk(flow, self.load()) {
            intake.release(self.route, self.load());
            self.route = (Destination::Disk, flow);
        }
        self.route.0 == Destination::Disk
    }

    fn load(&self) -> Load {
        Load { transactions: 1, bytes: self.bytes }
    }

    /// Tells streams apart, for grouping their answers.
    fn stream(&self) -> usize {
        Arc::as_ptr(&self.queue).addr()
    }

    pub(super) fn is_for(&self, queue: &Arc<AnswerQueue>) -> bool {
        Arc::ptr_eq(&self.queue, queue)
    }

    pub(super) fn connection(&self) -> &Connection {
        &self.queue.connection
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.queue.intake.release(self.route, self.load());
    }
}

/// When some tickets began to wait for the disk. Their stream counts the wait until this is dropped.
pub(super) struct DiskWait(Arc<Instant>);

impl DiskWait {
    pub(super) fn deadline(&self) -> tokio::time::Instant {
        (*self.0 + MAX_DISK_WAIT).into()
    }
}

/// A well-formed transaction that has been taken in.
pub(super) struct Submission {
    pub(super) transaction: Transaction,
    pub(super) ticket: Ticket,
    /// Why the member took no transactions when this one came.
    pub(super) refusing: Option<Code>,
    /// The outcome of checking its predecessor's id (S6).
    pub(super) predecessor: Result<(), Code>,
}

impl Submission {
    pub(super) fn new(transaction: Transaction, ticket: Ticket, refusing: Option<Code>) -> Self {
        Self { transaction, ticket, refusing, predecessor: Ok(()) }
    }
}

/// Answers each ticket with the entry of `batch` that is paired with it.
pub(super) fn confirm(batch: &HeldBatch, tickets: Vec<(u32, Ticket)>) {
    confirm_with(&batch.certified().clone().into(), batch.tree(), |it| batch.id(it), tickets);
}

/// The same with a certificate of either kind.
pub(super) fn confirm_with<'a>(
    certified: &ConfirmedHeader,
    tree: &Tree,
    id_of: impl Fn(u32) -> Option<&'a TxId>,
    tickets: Vec<(u32, Ticket)>,
) {
    if let Some((_, first)) = tickets.first() {
        let answered = tickets.iter().filter_map(|(entry, it)| Some((id_of(*entry)?, it.arrived)));
        first.queue.metrics.stages.note_answers(certified.kind(), answered);
    }
    confirm_by_paths(certified, |entry| tree.path(entry as usize), tickets);
}

/// The same for a batch of which only some paths are at hand.
pub(super) fn confirm_by_paths(
    certified: &ConfirmedHeader,
    path_of: impl Fn(u32) -> Path,
    mut tickets: Vec<(u32, Ticket)>,
) {
    assert!(tickets.iter().all(|(_, ticket)| ticket.kind <= certified.kind()));
    if tickets.is_empty() {
        return;
    }
    let (certified_header, now) = (Bytes::from(certified.to_bytes()), Instant::now());
    tickets.sort_by_key(|(_, ticket)| ticket.stream());
    let streams = tickets.chunk_by(|(_, a), (_, b)| a.stream() == b.stream());
    let is_bls = certified.certificate().signature.scheme() == Scheme::Bls;
    let most = if is_bls { MAX_GROUP } else { MAX_ML_DSA_GROUP };
    for group in streams.flat_map(|stream| stream.chunks(most)) {
        let queue = &group[0].1.queue;
        queue.metrics.confirmed(now, group.iter().map(|(_, ticket)| now - ticket.arrived));
        let confirmed = group.iter().map(|&(entry, ref ticket)| {
            let path = path_of(entry).to_bytes().into();
            v1::Confirmed { number: ticket.number, entry, path }
        });
        let certified_header = certified_header.clone();
        let confirmed =
            vec![v1::ConfirmedInBatch { certified_header, entries: confirmed.collect() }];
        queue.push(v1::SubmitResponse { confirmed, refused: Vec::new() });
    }
}

/// Answers all these tickets with one refusal.
pub(super) fn refuse(tickets: impl IntoIterator<Item = Ticket>, refusal: impl Into<Refusal>) {
    let (mut tickets, refusal) = (Vec::from_iter(tickets), refusal.into());
    tickets.sort_by_key(Ticket::stream);
    let streams = tickets.chunk_by(|a, b| a.stream() == b.stream());
    for group in streams.flat_map(|stream| stream.chunks(MAX_GROUP)) {
        group[0].queue.refuse(group.iter().map(|ticket| ticket.number).collect(), refusal.clone());
    }
}

/// Answers that are ready and not yet sent. They count as bytes that the client buffers.
pub(super) struct AnswerQueue {
    connection: Connection,
    intake: Arc<Intake<Submission>>,
    metrics: Arc<Metrics>,
    /// `None` once nobody is left to read them.
    answers: Mutex<Option<VecDeque<(v1::SubmitResponse, Buffered)>>>,
    ready: Notify,
    /// Oldest first.
    disk_waits: Mutex<VecDeque<Weak<Instant>>>,
}

impl AnswerQueue {
    pub(super) fn new(
        connection: Connection,
        intake: Arc<Intake<Submission>>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let answers = Mutex::new(Some(VecDeque::new()));
        let (ready, disk_waits) = Default::default();
        Arc::new(Self { connection, intake, metrics, answers, ready, disk_waits })
    }

    pub(super) fn connection(&self) -> &Connection {
        &self.connection
    }

    /// Waits for at least one answer. It may be cancelled without losing any.
    pub(super) async fn next(&self) -> v1::SubmitResponse {
        loop {
            if let Some(response) = self.pop() {
                return response;
            }
            self.ready.notified().await;
        }
    }

    /// Discards all answers, now and later: nobody is left to read them.
    pub(super) fn close(&self) {
        *self.answers.lock() = None;
    }

    fn push(&self, answer: v1::SubmitResponse) {
        let held = self.connection.buffer(ANSWER_OVERHEAD_BYTES + answer.encoded_len());
        if let Some(answers) = &mut *self.answers.lock() {
            answers.push_back((answer, held));
        }
        self.ready.notify_one();
    }

    pub(super) fn refuse(&self, numbers: Vec<u64>, refusal: Refusal) {
        self.metrics.refused(refusal.code, numbers.len());
        let refused = vec![v1::Refused { numbers, refusal: Some(refusal.into()) }];
        self.push(v1::SubmitResponse { confirmed: Vec::new(), refused });
    }

    fn pop(&self) -> Option<v1::SubmitResponse> {
        let mut answers = self.answers.lock();
        let (mut response, mut bytes) = (v1::SubmitResponse::default(), 0);
        while bytes < FULL_RESPONSE_BYTES
            && let Some((answer, held)) = answers.as_mut()?.pop_front()
        {
            response.confirmed.extend(answer.confirmed);
            response.refused.extend(answer.refused);
            bytes += held.bytes();
        }
        (bytes > 0).then_some(response)
    }
}

#[cfg(test)]
impl Submission {
    /// A submission whose answer nobody reads.
    pub(super) fn dummy() -> Self {
        let server = larkspur_api::server::Server::new(Default::default());
        let connection = server.detached_connection(0, ([10, 0, 0, 1], 1).into()).unwrap();
        let intake = Arc::new(Intake::new(Load::BUNDLE_LIMIT));
        let route = (Destination::Lane, Flow { client: 0, address: 0, connection: 0 });
        intake.admit(route, Default::default(), [0]);
        let queue =
            AnswerQueue::new(connection, intake, Arc::new(Metrics::new(&mut Default::default())));
        let transaction = larkspur_proof::fixtures::Fixture::new(4).transaction(0, 0);
        Self {
            transaction,
            ticket: Ticket::new(&queue, route, 0, 0, (Instant::now(), CertificateKind::Final)),
            refusing: None,
            predecessor: Ok(()),
        }
    }
}
