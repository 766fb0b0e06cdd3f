//! Answers that may need the disk: to transactions that are certified already, or have expired.
//! Each read takes one of its own client's turns there, and what waits for one has room of its own.

use std::{sync::Arc, time::Instant};

use larkspur_api::{Code, server::Connection};
use larkspur_logserver::lookup::entry_of;
use larkspur_proof::Batch;
use tokio::time::timeout_at;

use super::{
    answers::{self, Submission, Ticket},
    shared::Shared,
};

/// The most ids that are looked up in one turn at the disk.
const IDS_PER_TURN: usize = 16;

/// Answers submissions that had expired by the last batch matched. None of them can go to the
/// replica, and only the files of old ids know whether they have a position.
pub(super) fn answer_expired(
    shared: &Arc<Shared>,
    connection: &Connection,
    mut submissions: Vec<Submission>,
) {
    let surplus = submissions.extract_if(.., |it| !it.ticket.move_to_disk());
    answers::refuse(surplus.map(|it| it.ticket), Code::Overloaded);
    if submissions.is_empty() {
        return;
    }
    let (shared, connection) = (shared.clone(), connection.clone());
    shared.runtime.clone().spawn(async move {
        let mut certified = Vec::new();
        while !submissions.is_empty() {
            let turn = submissions.split_off(submissions.len().saturating_sub(IDS_PER_TURN));
            let shared = shared.clone();
            let found = connection.work(move || Ok(look_up_expired(&shared, turn))).await;
            certified.extend(found.unwrap_or_default());
        }
        answer_resubmissions(&shared, &connection, certified);
    });
}

/// Refuses those that have no position, and returns the others with their indexes.
fn look_up_expired(shared: &Shared, mut submissions: Vec<Submission>) -> Vec<(u64, Ticket)> {
    let now = Instant::now();
    let overdue = submissions.extract_if(.., |it| it.ticket.deadline() <= now);
    answers::refuse(overdue.map(|it| it.ticket), Code::Overloaded);
    let Shared { waiters, log, committee, .. } = shared;
    let admitted =
        waiters.admit(log, committee, submissions, shared.turning_away(), shared.expired());
    assert!(admitted.fresh.is_empty(), "log time never goes back");
    admitted.certified
}

/// Answers each ticket with the certified entry that has its index: at once if that is in memory.
pub(super) fn answer_resubmissions(
    shared: &Arc<Shared>,
    connection: &Connection,
    mut tickets: Vec<(u64, Ticket)>,
) {
    tickets.sort_by_key(|&(index, _)| index);
    while let Some(batch) = tickets.last().and_then(|last| shared.log.recent_with_index(last.0)) {
        confirm_last(&batch, &mut tickets);
    }
    let surplus = tickets.extract_if(.., |(_, ticket)| !ticket.move_to_disk());
    answers::refuse(surplus.map(|(_, ticket)| ticket), Code::Pending);
    if !tickets.is_empty() {
        shared.runtime.spawn(answer_from_disk(shared.clone(), connection.clone(), tickets));
    }
}

async fn answer_from_disk(
    shared: Arc<Shared>,
    connection: Connection,
    mut tickets: Vec<(u64, Ticket)>,
) {
    let Some(deadline) = tickets.iter().map(|(_, ticket)| ticket.deadline()).min() else { return };
    while let Some(&(index, _)) = tickets.last() {
        let read = shared.log.read(&connection, move |log| log.batch_with_index(index));
        let code = match timeout_at(deadline.into(), read).await {
            Ok(Ok(batch)) => {
                confirm_last(&batch, &mut tickets);
                continue;
            }
            // The batch is pruned or unreadable. The rest are older, and would fare no better.
            Ok(Err(_)) => Code::AlreadySequenced,
            // The proof is there, so the client must neither give up nor think that it was refused.
            Err(_) => Code::Pending,
        };
        answers::refuse(tickets.drain(..).map(|(_, ticket)| ticket), code);
    }
}

/// Confirms the last of `tickets`, which `batch` holds, and any before it that it also holds.
fn confirm_last(batch: &Batch, tickets: &mut Vec<(u64, Ticket)>) {
    let from = tickets.partition_point(|&(index, _)| index < batch.header().first_index);
    let held = tickets.drain(from..).map(|(index, ticket)| (entry_of(batch, index), ticket));
    answers::confirm(batch, held.collect());
}
