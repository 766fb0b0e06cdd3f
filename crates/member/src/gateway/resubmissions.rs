//! Answers to transactions that are submitted again after they were certified.

use std::sync::Arc;

use larkspur_api::{Code, server::Connection};
use larkspur_logserver::lookup::{DISK_TIMEOUT, entry_of};
use larkspur_proof::Batch;
use tokio::time::{Instant, timeout_at};

use super::{
    answers::{self, Ticket},
    shared::Shared,
};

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
    if !tickets.is_empty() {
        shared.runtime.spawn(answer_from_disk(shared.clone(), connection.clone(), tickets));
    }
}

async fn answer_from_disk(
    shared: Arc<Shared>,
    connection: Connection,
    mut tickets: Vec<(u64, Ticket)>,
) {
    let deadline = Instant::now() + DISK_TIMEOUT;
    while let Some(&(index, _)) = tickets.last() {
        let read = shared.log.read(&connection, move |log| log.batch_with_index(index));
        match timeout_at(deadline, read).await {
            Ok(Ok(batch)) => confirm_last(&batch, &mut tickets),
            // The batch is pruned or unreadable, or the disk is slow. The rest would fare no better.
            _ => {
                answers::refuse(tickets.drain(..).map(|(_, ticket)| ticket), Code::AlreadySequenced)
            }
        }
    }
}

/// Confirms the last of `tickets`, which `batch` holds, and any before it that it also holds.
fn confirm_last(batch: &Batch, tickets: &mut Vec<(u64, Ticket)>) {
    let from = tickets.partition_point(|&(index, _)| index < batch.header().first_index);
    let held = tickets.drain(from..).map(|(index, ticket)| (entry_of(batch, index), ticket));
    answers::confirm(batch, held.collect());
}
