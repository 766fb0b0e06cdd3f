//! Holds an ordered transaction back until this member has seen its predecessor (S6).
//!
//! It joins the lane only once this member has seen a transaction with exactly that id, from a client
//! or in the log. So one whose predecessor went through another member is not sequenced too early.
//! Until then its stream waits, so that the stream keeps its order (L2) and the checkers never wait
//! for the disk.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use hashbrown::HashSet;
use larkspur_api::Code;
use larkspur_logserver::Host;
use larkspur_proof::TxId;
use larkspur_protocol::admission::Flow;
use parking_lot::Mutex;
use tokio::time::{sleep_until, timeout_at};

use super::{
    answers::{self, DiskWait, Submission, Ticket},
    intake::Destination,
    shared::Shared,
    trees,
};

/// At least this many ids are remembered. An older predecessor that has been answered is found in the log.
const GENERATION_IDS: usize = 50_000;
/// They hold all that may be in flight (280,000), and the 8 s of peak load that may overtake a transaction.
const MAX_GENERATIONS: usize = 16;
/// How long a predecessor that is in flight at another member has to reach the log. It is the promised
/// median latency (P3), and so about as long as the transaction's turn would have taken to come.
const GRACE: Duration = Duration::from_millis(300);

/// The ids that clients have lately sent to this member, in generations, newest first. The two newest
/// always stay, and an older one for as long as any of its transactions is unanswered.
#[derive(Default)]
pub(super) struct Arrivals(Mutex<VecDeque<Generation>>);

#[derive(Default)]
struct Generation {
    ids: HashSet<TxId>,
    /// Each of their tickets holds a clone.
    unanswered: Arc<()>,
}

impl Arrivals {
    fn extend<'a>(&self, submissions: impl Iterator<Item = &'a mut Submission>) {
        let mut generations = self.0.lock();
        for Submission { transaction, ticket, .. } in submissions {
            if generations.front().is_none_or(|it| it.ids.len() >= GENERATION_IDS) {
                let mut ages = 0..;
                generations
                    .retain(|it| ages.next() == Some(0) || Arc::strong_count(&it.unanswered) > 1);
                generations.truncate(MAX_GENERATIONS - 1);
                generations.push_front(Generation::default());
            }
            generations[0].ids.insert(*transaction.id());
            ticket.generation = Some(generations[0].unanswered.clone());
        }
    }

    fn contains(&self, id: &TxId) -> bool {
        self.0.lock().iter().any(|generation| generation.ids.contains(id))
    }
}

/// The admitted submissions of one request, each with its size.
type Request = ((Destination, Flow), Vec<(Submission, usize)>);

/// The requests of one stream that wait behind a check, or `None` while there is no check.
/// Admission bounds them, as they count as in flight.
#[derive(Clone, Default)]
pub(super) struct PredecessorCheck(Arc<Mutex<Option<Vec<Request>>>>);

impl PredecessorCheck {
    /// Queues a request for the checkers, after its stream's earlier ones.
    pub(super) fn enqueue(&self, shared: &Arc<Shared>, mut request: Request) {
        shared.arrivals.extend(request.1.iter_mut().map(|(submission, _)| submission));
        let mut named = request.1.iter().filter_map(|(it, _)| it.transaction.after());
        let passes = named.all(|id| matches!(find(shared, &id), Finding::Decided(Ok(()))));
        let mut waiting = self.0.lock();
        match &mut *waiting {
            Some(_) if request.1.is_empty() => {}
            Some(requests) => requests.push(request),
            None if passes => release(shared, request),
            None => {
                *waiting = Some(vec![request]);
                shared.runtime.spawn(self.clone().run(shared.clone()));
            }
        }
    }

    async fn run(self, shared: Arc<Shared>) {
        while let Some(mut requests) = self.take() {
            let submissions = requests.iter_mut().flat_map(|it| &mut it.1).map(|it| &mut it.0);
            let ordered =
                submissions.filter_map(|it| Some((it.transaction.after()?, it))).collect();
            // A member that is stopping gives its lane nothing more.
            shared.stopping.run_until_cancelled(check(&shared, ordered)).await;
            requests.into_iter().for_each(|request| release(&shared, request));
        }
    }

    /// Takes what waits, or ends the check if nothing does.
    fn take(&self) -> Option<Vec<Request>> {
        let mut waiting = self.0.lock();
        waiting.take_if(|requests| requests.is_empty());
        waiting.as_mut().map(mem::take)
    }
}

fn release(shared: &Shared, (route, submissions): Request) {
    let too_late = shared.intake.enqueue(route, submissions).into_iter();
    answers::refuse(too_late.map(|submission| submission.ticket), Code::ShuttingDown);
}

/// What memory shows of a predecessor's id.
enum Finding {
    Decided(Result<(), Code>),
    /// The index takes it for the entry with this running index, whose batch has left memory.
    OnDisk(u64),
    Missing,
}

fn find(shared: &Shared, id: &TxId) -> Finding {
    let head = shared.log.head();
    // Nothing is sequenced after an id that has expired, whether or not that is mistyped.
    if id.expiry_ms() < head.log_time_ms || shared.arrivals.contains(id) {
        return Finding::Decided(Ok(()));
    }
    let index = match shared.log.index_of(id) {
        Ok(Some(index)) if index < head.end_index => index,
        Ok(_) => return Finding::Missing,
        Err(failure) => return Finding::Decided(Err(failure.code)),
    };
    let Some(batch) = shared.log.recent_with_index(index) else { return Finding::OnDisk(index) };
    let entry = batch.id((index - batch.header().first_index) as u32);
    Finding::Decided(entry.filter(|&it| it == id).map(drop).ok_or(Code::OutOfOrder))
}

/// Marks each of these submissions that may not join the lane. They are oldest first.
async fn check(shared: &Arc<Shared>, ordered: Vec<(TxId, &mut Submission)>) {
    let Some((_, newest)) = ordered.last() else { return };
    let grace_ends = newest.ticket.arrived + GRACE;
    // Freshness (R7): the predecessor may have been confirmed by a member that is ahead of this one.
    let denial = async { tokio::join!(shared.confirm_fresh(), sleep_until(grace_ends.into())).0 };
    let fresh = tokio::select! {
        biased;
        () = until_found(shared, ordered.iter().map(|it| it.0).collect()) => Ok(()),
        fresh = denial => fresh,
    };
    let wait = newest.ticket.wait_for_disk();
    for (id, submission) in ordered {
        submission.predecessor = match (find(shared, &id), &wait) {
            (Finding::Decided(verdict), _) => verdict,
            (Finding::Missing, _) => fresh.and(Err(Code::OutOfOrder)),
            (Finding::OnDisk(_), None) => Err(Code::Overloaded),
            (Finding::OnDisk(index), Some(wait)) => {
                compare_on_disk(shared.clone(), (index, id), &submission.ticket, wait).await
            }
        };
    }
}

async fn until_found(shared: &Shared, mut missing: Vec<TxId>) {
    let mut published = shared.log.watch();
    loop {
        missing.retain(|id| matches!(find(shared, id), Finding::Missing));
        if missing.is_empty() || published.changed().await.is_err() {
            return;
        }
    }
}

/// Checks that the entry with this running index has this id, by one small read (W25).
async fn compare_on_disk(
    shared: Arc<Shared>,
    (index, id): (u64, TxId),
    ticket: &Ticket,
    wait: &DiskWait,
) -> Result<(), Code> {
    let read = ticket.connection().work(move || trees::read(&shared, &[index]));
    let read = timeout_at(wait.deadline(), read).await.map_err(|_| Code::Overloaded)?;
    let subtree = read.map_err(|failure| failure.code)?.pop().ok_or(Code::Internal)?;
    let header = &subtree.certified.header;
    let entry = (index - header.first_index) as u32;
    header.check_entry(&id, entry, &subtree.path(entry)).map_err(|_| Code::OutOfOrder)
}
