//! Answers that come from the log: to transactions that are certified already, or have expired.
//!
//! Neither kind can join the lane, so neither waits for its credit. Nor is its signature checked, as
//! the answer is about its id, which anyone may look up. Each read takes one of its own client's turns
//! at the disk, and what waits for one has room of its own.

use std::{collections::HashMap, sync::Arc};

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_proof::{Header, TxId};
use larkspur_protocol::Load;
use tokio::time::timeout_at;

use super::{
    answers::{self, DiskWait, Submission, Ticket},
    shared::Shared,
    trees,
    waiters::{now_ms, refuse_late},
};

/// The most ids that are looked up in one turn at the disk, and the most entries that are proved.
const IDS_PER_TURN: usize = 16;
const ENTRIES_PER_TURN: usize = 64;

/// Why the log answers a transaction.
pub(super) enum Finding {
    /// It is the entry with this index.
    Certified(u64),
    Expired,
}

/// Tells which ids the log answers now. It reads only memory, and finds nothing where it is not sure.
pub(super) fn recogniser(shared: &Shared) -> impl Fn(&TxId) -> Option<Finding> {
    let head = shared.waiters.matched();
    // An id stays in memory until log time has passed its expiry.
    let in_memory_from_ms = now_ms().max(head.log_time_ms);
    move |id| {
        let found = (id.expiry_ms() >= in_memory_from_ms).then(|| shared.log.index_of(id));
        let index = found.and_then(|it| it.ok()?).filter(|&index| index < head.end_index);
        let expired = (id.expiry_ms() < head.log_time_ms).then_some(Finding::Expired);
        index.map(Finding::Certified).or(expired)
    }
}

/// Takes those that the log answers out of the submissions that have just arrived, and returns
/// their load.
pub(super) fn divert(
    shared: &Arc<Shared>,
    connection: &Connection,
    submissions: &mut Vec<(Submission, usize)>,
) -> Load {
    let (recognise, mut findings, mut load) = (recogniser(shared), Vec::new(), Load::default());
    let diverted = Vec::from_iter(submissions.extract_if(.., |(submission, _)| {
        recognise(submission.transaction.id()).map(|it| findings.push(it)).is_some()
    }));
    let (mut certified, mut expired) = (Vec::new(), Vec::new());
    for ((submission, _), finding) in diverted.into_iter().zip(findings) {
        load += Load::of(&submission.transaction);
        match finding {
            Finding::Certified(index) => certified.push((index, submission.ticket)),
            Finding::Expired => expired.push(submission),
        }
    }
    answer_resubmissions(shared, connection, certified);
    answer_expired(shared, connection, expired);
    load
}

/// Answers submissions that had expired by the last batch matched. None of them can go to the
/// replica, and only the files of old ids know whether they have a position.
pub(super) fn answer_expired(
    shared: &Arc<Shared>,
    connection: &Connection,
    mut submissions: Vec<Submission>,
) {
    let may_wait = submissions.first().and_then(|it| it.ticket.wait_for_disk()).is_some();
    let surplus = submissions.extract_if(.., |it| !may_wait || !it.ticket.move_to_disk());
    answers::refuse(surplus.map(|it| it.ticket), Code::Overloaded);
    if submissions.is_empty() {
        return;
    }
    let (shared, connection) = (shared.clone(), connection.clone());
    shared.runtime.clone().spawn(async move {
        // First, so that absence is never judged from an old log (R7).
        let expired = shared.confirm_expired().await;
        let Some(wait) = submissions[0].ticket.wait_for_disk() else {
            return answers::refuse(submissions.into_iter().map(|it| it.ticket), Code::Overloaded);
        };
        let mut certified = Vec::new();
        while !submissions.is_empty() {
            let turn = submissions.split_off(submissions.len().saturating_sub(IDS_PER_TURN));
            let indexes = match look_up(&shared, &connection, &turn, &wait).await {
                Ok(indexes) => indexes,
                Err(refusal) => {
                    let unanswered = turn.into_iter().chain(submissions.drain(..));
                    answers::refuse(unanswered.map(|it| it.ticket), refusal);
                    break;
                }
            };
            let (waiters, committee) = (&shared.waiters, &shared.committee());
            let index_of = |id: &TxId| indexes[id].clone();
            let admitted = waiters.admit(index_of, committee, turn, shared.turning_away(), None);
            assert!(admitted.fresh.is_empty(), "log time never goes back");
            certified.extend(admitted.certified);
            let late =
                admitted.late.into_iter().map(|it| (it.transaction.id().expiry_ms(), it.ticket));
            refuse_late(late.collect(), expired, waiters.matched());
        }
        drop(wait);
        answer_resubmissions(&shared, &connection, certified);
    });
}

async fn look_up(
    shared: &Shared,
    connection: &Connection,
    submissions: &[Submission],
    wait: &DiskWait,
) -> Result<HashMap<TxId, Result<Option<u64>, Refusal>>, Refusal> {
    let ids = Vec::from_iter(submissions.iter().map(|it| *it.transaction.id()));
    let read = shared.log.read(connection, move |log| {
        Ok(ids.into_iter().map(|id| (id, log.index_of(&id))).collect())
    });
    timeout_at(wait.deadline(), read).await.map_err(|_| Code::Overloaded)?
}

/// Answers each ticket with the certified entry that has its index: at once if that is in memory.
/// One whose proof cannot be had in time is told that it has a position all the same.
pub(super) fn answer_resubmissions(
    shared: &Arc<Shared>,
    connection: &Connection,
    mut tickets: Vec<(u64, Ticket)>,
) {
    tickets.sort_by_key(|&(index, _)| index);
    while let Some(batch) = tickets.last().and_then(|last| shared.log.recent_with_index(last.0)) {
        let header = batch.header();
        answers::confirm(&batch, take_from(header.first_index, header, &mut tickets));
    }
    let wait = tickets.first().and_then(|(_, ticket)| ticket.wait_for_disk());
    let surplus = tickets.extract_if(.., |(_, ticket)| wait.is_none() || !ticket.move_to_disk());
    answers::refuse(surplus.map(|(_, ticket)| ticket), Code::AlreadySequenced);
    if let Some(wait) = wait {
        shared.runtime.spawn(answer_from_disk(shared.clone(), connection.clone(), tickets, wait));
    }
}

async fn answer_from_disk(
    shared: Arc<Shared>,
    connection: Connection,
    mut tickets: Vec<(u64, Ticket)>,
    wait: DiskWait,
) {
    while !tickets.is_empty() {
        let indexes = Vec::from_iter(tickets.iter().rev().take(ENTRIES_PER_TURN).map(|it| it.0));
        let shared = shared.clone();
        let read = connection.work(move || trees::read(&shared, &indexes));
        // If a batch is pruned or unreadable, the rest are older, and would fare no better.
        let Ok(Ok(subtrees)) = timeout_at(wait.deadline(), read).await else { break };
        for subtree in subtrees {
            let held = take_from(subtree.indexes().start, &subtree.certified.header, &mut tickets);
            let certified = subtree.certified.clone().into();
            answers::confirm_by_paths(&certified, |entry| subtree.path(entry), held);
        }
    }
    answers::refuse(tickets.into_iter().map(|(_, ticket)| ticket), Code::AlreadySequenced);
}

/// Takes the last tickets, from `first_index` on, and pairs each with its slot in the batch of `header`.
fn take_from(
    first_index: u64,
    header: &Header,
    tickets: &mut Vec<(u64, Ticket)>,
) -> Vec<(u32, Ticket)> {
    let from = tickets.partition_point(|&(index, _)| index < first_index);
    let in_slot = |(index, ticket)| ((index - header.first_index) as u32, ticket);
    tickets.drain(from..).map(in_slot).collect()
}
