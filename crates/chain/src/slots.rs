//! What the slots of a certified batch may hold (G4, G5). The stand-in ledger refuses a batch that
//! breaks these rules, and a follower raises the alarm. Either takes more than f faulty members.

use larkspur_proof::{Batch, Entries, Position, RoundHeader, Transaction, TxId};

use crate::IdKey;

/// A slot that no honest member would have signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSlot {
    /// It is void although its transaction has no earlier position.
    #[error("slot {0} is void, but its transaction has no earlier position")]
    FalseVoid(Position),
    /// It would give its transaction a second position.
    #[error("the transaction at {0} already has a position")]
    Duplicate(Position),
    /// The committee sequenced a transaction that the rules exclude.
    #[error("the transaction at {0} is ledger-only or had expired")]
    NotSequenceable(Position),
}

/// Inbox first (G4): whether the first batch of a segment starts with exactly what `round` forced.
pub fn absorbs(batch: &Batch, round: &RoundHeader) -> bool {
    let forced = batch.entries.transactions().get(..batch.header().forced as usize);
    batch.header().inbox == round.digest() && forced.is_some_and(|it| is_inbox_of(round, it))
}

/// Whether `round` forced exactly these transactions, with these signatures.
pub fn is_inbox_of(round: &RoundHeader, transactions: &[Transaction]) -> bool {
    let forced = Entries::new(transactions.to_vec(), Vec::new());
    transactions.len() == round.forced as usize
        && forced.tree().root() == round.forced_root
        && forced.signatures(round.forced) == round.forced_signatures
}

/// Unique positions (G5): a slot that breaks the rule, if there is one. `is_in_earlier_batch` is
/// asked about a slot's number and its id.
pub fn find_bad<E>(
    batch: &Batch,
    is_in_earlier_batch: impl FnMut(u32, &TxId) -> Result<bool, E>,
) -> Result<Option<BadSlot>, E> {
    let (header, transactions) = (batch.header(), batch.entries.transactions());
    // The committee may add nothing that is ledger-only or expired.
    let mut own = (0..).zip(transactions).skip(header.forced as usize);
    match own.find(|(_, tx)| tx.is_ledger_only() || tx.id().expiry_ms() < header.log_time_ms) {
        Some((entry, _)) => Ok(Some(BadSlot::NotSequenceable(header.first.plus(entry)))),
        None => {
            let ids = transactions.iter().map(Transaction::id);
            find_misplaced(header.first, ids, batch.entries.voids(), is_in_earlier_batch)
        }
    }
}

/// A slot is void if and only if its transaction has an earlier position. Ids are compared exactly
/// as members do it, or one crafted collision would stop settlement.
pub fn find_misplaced<'a, E>(
    first: Position,
    ids: impl ExactSizeIterator<Item = &'a TxId>,
    voids: &[u32],
    mut is_in_earlier_batch: impl FnMut(u32, &TxId) -> Result<bool, E>,
) -> Result<Option<BadSlot>, E> {
    #[expect(clippy::disallowed_types, reason = "its order is never seen")]
    let mut seen = std::collections::HashSet::with_capacity(ids.len());
    for (entry, id) in (0..).zip(ids) {
        let earlier = !seen.insert(IdKey::of(id)) || is_in_earlier_batch(entry, id)?;
        match (voids.binary_search(&entry).is_ok(), earlier) {
            (true, false) => return Ok(Some(BadSlot::FalseVoid(first.plus(entry)))),
            (false, true) => return Ok(Some(BadSlot::Duplicate(first.plus(entry)))),
            _ => {}
        }
    }
    Ok(None)
}
