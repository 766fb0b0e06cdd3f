//! G13: rebuilds the book. The work grows with what is unsettled, and not with the log.

use std::sync::Arc;

use larkspur_proof::{Committee, Header, Height, Round, RoundHeader, merkle::History};

use super::{Batches, Disk, DiskError};
use crate::Book;

pub(super) fn book(disk: &Disk, committee: &Arc<Committee>) -> Result<Book, DiskError> {
    let last = disk.last_round()?;
    // A directory must not pass to another network, or to another key.
    last.iter().try_for_each(|round| round.verify(committee))?;
    let last = last.map(|round| round.header);
    let batches = disk.batches.reader();
    let (settled, history) = match &last {
        Some(round) if round.settled_height > Height(0) => settled_log(batches, round)?,
        _ => (Header::genesis(committee), History::default()),
    };
    let settled_entries = settled.end_index();
    let (posted, history) = replay_headers(batches, settled, history)?;
    let mut book = Book::with_batches(committee.clone(), posted, history, settled_entries);
    if let Some(last) = &last {
        replay_rounds(&mut book, disk, last, committee.parameters().max_lifetime_ms.into())?;
    }
    for transaction in disk.rounds.open_transactions()? {
        book.add_forced(transaction);
    }
    Ok(book)
}

/// The last header that `round` settled, and the tree up to it.
fn settled_log(batches: &Batches, round: &RoundHeader) -> Result<(Header, History), DiskError> {
    let header = batches.certified_header(round.settled_height)?.header.clone();
    let history = batches.tree.history(round.settled_height)?;
    batches.header_path(&header, round)?;
    if history.root() != round.settled_root {
        return Err(DiskError::Damaged("the tree of headers has another root".into()));
    }
    Ok((header, history))
}

/// The tree is synced only when a round closes, so its part after `last` is written again.
fn replay_headers(
    batches: &Batches,
    mut last: Header,
    mut history: History,
) -> Result<(Header, History), DiskError> {
    for height in last.height.0 + 1..=batches.newest().0 {
        last = batches.certified_header(Height(height))?.header.clone();
        batches.tree.put(&last)?;
        history.push(&last.digest());
    }
    Ok((last, history))
}

/// Replays the rounds that are ahead of the settled head, or hold transactions not yet expired.
fn replay_rounds(
    book: &mut Book,
    disk: &Disk,
    last: &RoundHeader,
    lifetime_ms: u64,
) -> Result<(), DiskError> {
    let rounds = disk.rounds();
    let since_ms = last.closed_ms.saturating_sub(lifetime_ms);
    let first_live = rounds.first_closed_from(since_ms, last.round)?;
    // From the round before, which tells the book the number of the first live one.
    let first = (first_live.0 - 1).min(last.settled_head.round.0).max(1);
    for round in (first..=last.round.0).map(Round) {
        if round >= first_live {
            for transaction in rounds.inbox(round)?.entries.transactions() {
                book.add_forced(transaction.clone());
            }
        }
        book.add_round(rounds.get(round)?.header);
    }
    Ok(())
}
