//! Pre-confirmations for what is already certified: look-ups, and resubmissions.

use std::{sync::Arc, time::Duration};

use larkspur_api::{Code, Refusal};
use larkspur_proof::{Batch, Position, Preconfirmation, TxId};
use tokio::time::{Instant, timeout_at};

use super::{
    Shared,
    log::{Head, Log},
    shares::Client,
    submit::{self, Ticket},
};

/// How long a look-up or a resubmission may wait for the disk before it is refused.
const PATIENCE: Duration = Duration::from_secs(1);

/// What a look-up asks for.
#[derive(Clone, Copy)]
pub(super) enum Key {
    Id(TxId),
    Position(Position),
}

/// The pre-confirmation for `key`, with its transaction.
pub(super) async fn lookup(
    shared: &Arc<Shared>,
    client: &Client,
    key: Key,
) -> Result<Preconfirmation, Refusal> {
    // Noted first, so that absence is never judged from a log that was still catching up.
    let (behind, head) = (shared.behind(), shared.log.head());
    let find = move |log: &Log| match key {
        Key::Id(id) => by_id(log, head, &id),
        Key::Position(position) => by_position(log, position),
    };
    let found = timeout_at(Instant::now() + PATIENCE, shared.read(client, find)).await;
    found.map_err(|_| Code::Overloaded)??.ok_or_else(|| match (behind, key) {
        (Some(code), _) => code.into(),
        (None, Key::Id(id)) if id.expiry_ms() < forgotten_before_ms(shared) => Refusal::new(
            Code::Pruned,
            "Members forget an id once the ledger has closed a round after its expiry.",
        ),
        (None, _) => Code::NotFound.into(),
    })
}

/// An id that expires before this may have a position that the index no longer knows.
fn forgotten_before_ms(shared: &Shared) -> u64 {
    let head = shared.log.head();
    match &shared.status.borrow().final_round {
        _ if head.round.0 == 0 => 0,
        Some(known) if known.header.round >= head.round => {
            known.header.closed_ms.min(head.log_time_ms)
        }
        _ => head.log_time_ms,
    }
}

fn by_id(log: &Log, head: Head, id: &TxId) -> Result<Option<Preconfirmation>, Refusal> {
    let Some(index) = log.index_of(id)?.filter(|&index| index < head.end_index) else {
        return Ok(None);
    };
    let batch = log.batch_with_index(index)?;
    let found = in_full(&batch, entry_of(&batch, index))?;
    // The index compares only part of an id, and this one was made up by the client.
    Ok((found.id == *id).then_some(found))
}

fn by_position(log: &Log, position: Position) -> Result<Option<Preconfirmation>, Refusal> {
    let Some(height) = log.height_from(position)? else { return Ok(None) };
    let first = log.certified(height)?.header.first;
    if position < first {
        return Ok(None);
    }
    in_full(&log.batch(height)?, position.offset - first.offset).map(Some)
}

fn in_full(batch: &Batch, entry: u32) -> Result<Preconfirmation, Refusal> {
    let preconfirmation = batch.preconfirmation(entry).ok_or(Code::Void)?;
    let transaction = batch.entries.transactions().get(entry as usize).cloned();
    Ok(Preconfirmation { transaction, ..preconfirmation })
}

fn entry_of(batch: &Batch, index: u64) -> u32 {
    (index - batch.header().first_index) as u32
}

/// Answers each ticket with the certified entry that has its index: at once if that is in memory.
pub(super) fn answer_resubmissions(
    shared: &Arc<Shared>,
    client: &Arc<Client>,
    mut tickets: Vec<(u64, Ticket)>,
) {
    tickets.sort_by_key(|&(index, _)| index);
    while let Some(batch) = tickets.last().and_then(|last| shared.log.recent_with_index(last.0)) {
        confirm_last(&batch, &mut tickets);
    }
    if !tickets.is_empty() {
        shared.runtime.spawn(answer_from_disk(shared.clone(), client.clone(), tickets));
    }
}

async fn answer_from_disk(
    shared: Arc<Shared>,
    client: Arc<Client>,
    mut tickets: Vec<(u64, Ticket)>,
) {
    let deadline = Instant::now() + PATIENCE;
    while let Some(&(index, _)) = tickets.last() {
        let read = shared.read(&client, move |log| log.batch_with_index(index));
        match timeout_at(deadline, read).await.unwrap_or_else(|_| Err(Code::Overloaded.into())) {
            Ok(batch) => confirm_last(&batch, &mut tickets),
            // The rest are older, and would fare no better.
            Err(refusal) => submit::refuse(tickets.drain(..).map(|(_, ticket)| ticket), refusal),
        }
    }
}

/// Confirms the last of `tickets`, which `batch` holds, and any before it that it also holds.
fn confirm_last(batch: &Batch, tickets: &mut Vec<(u64, Ticket)>) {
    let from = tickets.partition_point(|&(index, _)| index < batch.header().first_index);
    let held = tickets.drain(from..).map(|(index, ticket)| (entry_of(batch, index), ticket));
    submit::confirm(batch, held.collect());
}
