//! Crash recovery (G13): rebuilds the ledger state. The work grows with what is unsettled, and not
//! with the log.

use std::sync::Arc;

use larkspur_proof::{Committee, Header, Height, Round, RoundHeader, merkle::History};

use super::{Batches, Disk, DiskError};
use crate::LedgerState;

pub(super) fn state(disk: &Disk, committee: &Arc<Committee>) -> Result<LedgerState, DiskError> {
    let last = disk.last_round()?;
    let last = last.map(|round| round.header);
    let batches = disk.batches.reader();
    let settled_height = last.as_ref().map(|round| round.settled_height).unwrap_or_default();
    let (posted, history) = posted_log(batches, committee, settled_height)?;
    let settled = match settled_height {
        Height(0) => Header::genesis(committee),
        height => batches.header(height)?,
    };
    let mut state = LedgerState::with_batches(disk.committees(committee)?, posted, history);
    if let Some(last) = &last {
        if settled.digest() != last.settled_digest {
            let what = format!("round {} settled another batch {settled_height}", last.round);
            return Err(DiskError::Damaged(what));
        }
        state.settle(settled, last.settled_root);
        let lifetime_ms = state.committee().parameters().max_lifetime_ms.into();
        replay_rounds(&mut state, disk, last, lifetime_ms)?;
    }
    for transaction in disk.rounds.transactions(disk.open_start, disk.rounds.forced.end())? {
        state.add_forced(transaction);
    }
    Ok(state)
}

/// The newest header, and the tree of all headers. That header commits to the tree before it.
fn posted_log(
    batches: &Batches,
    committee: &Committee,
    settled_height: Height,
) -> Result<(Header, History), DiskError> {
    if batches.posted() == Height(0) {
        return Ok((Header::genesis(committee), History::default()));
    }
    let newest = batches.header(batches.posted())?;
    // The tree is synced only when a round closes, so its unsettled part is always written again.
    // If it is still wrong after that, it is damaged, and all of it is written again.
    let rebuilt_from = |from| {
        batches.rebuild_tree(from)?;
        let history = batches.tree.history(Height(newest.height.0 - 1))?;
        if history.root() != newest.history_root {
            return Err(DiskError::Damaged("the posted headers do not form a chain".into()));
        }
        Ok(history)
    };
    let mut history = rebuilt_from(settled_height.next()).or_else(|_| rebuilt_from(Height(1)))?;
    history.push(&newest.digest());
    Ok((newest, history))
}

/// Replays the rounds that hold transactions not yet expired.
fn replay_rounds(
    state: &mut LedgerState,
    disk: &Disk,
    last: &RoundHeader,
    lifetime_ms: u64,
) -> Result<(), DiskError> {
    let rounds = disk.rounds();
    let since_ms = last.closed_ms.saturating_sub(lifetime_ms);
    let first_live = rounds.first_closed_from(since_ms, last.round)?;
    // It starts one round earlier, so that the ledger state knows the first live round's number.
    let first = (first_live.0 - 1).max(1);
    for round in (first..=last.round.0).map(Round) {
        if round >= first_live {
            for transaction in rounds.inbox(round)?.entries.transactions() {
                state.add_forced(transaction.clone());
            }
        }
        state.add_round(rounds.get(round)?.header);
    }
    Ok(())
}
