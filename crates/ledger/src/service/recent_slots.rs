//! The slots of the newest rounds, from which members fill their backups (G22e).

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
};

use larkspur_proof::{
    Digest, Inbox, LedgerSigner, NetworkId, Position, Round, RoundHeader, Transaction, TxId,
};

use crate::excerpt::{Excerpt, SignedSlots, chain};

struct RoundSlots {
    round: Round,
    transactions: Vec<Transaction>,
    /// The [`chain`] before each slot, and after the last.
    digests: Vec<Digest>,
}

impl RoundSlots {
    fn new(round: Round, parent: Digest, transactions: &[Transaction]) -> Self {
        let mut slots = Self { round, transactions: Vec::new(), digests: vec![parent] };
        transactions.iter().for_each(|transaction| slots.push(transaction.clone()));
        slots
    }

    fn push(&mut self, transaction: Transaction) {
        self.digests.push(chain(&self.digests[self.transactions.len()], &transaction));
        self.transactions.push(transaction);
    }
}

/// Any rounds that are not released (G22h), the last that has closed, and then the open one.
/// Only the writer changes them, ahead of its syncs.
pub(super) struct RecentSlots(Mutex<VecDeque<RoundSlots>>);

impl RecentSlots {
    /// `closed` are final rounds up to the `last`, in order.
    pub(super) fn new(last: Option<&RoundHeader>, closed: &[Inbox], open: &[Transaction]) -> Self {
        let (round, digest) = last.map_or((Round(0), Digest::ZERO), |it| (it.round, it.digest()));
        let closed = closed.iter().map(|Inbox { round, entries }| {
            RoundSlots::new(round.header.round, round.header.parent, entries.transactions())
        });
        Self(Mutex::new(closed.chain([RoundSlots::new(round.next(), digest, open)]).collect()))
    }

    pub(super) fn push(&self, transaction: Transaction) {
        self.lock().back_mut().expect("a round is open").push(transaction);
    }

    /// Opens the round after `closed`, and forgets those before both that and `unreleased`.
    pub(super) fn close(&self, closed: &RoundHeader, unreleased: Round) {
        let mut rounds = self.lock();
        rounds.retain(|it| it.round >= unreleased.min(closed.round));
        rounds.push_back(RoundSlots::new(closed.round.next(), closed.digest(), &[]));
    }

    /// The [`chain`] before this slot, if its round is here and has all earlier slots.
    pub(super) fn digest_before(&self, slot: Position) -> Option<Digest> {
        let rounds = self.lock();
        rounds.iter().find(|it| it.round == slot.round)?.digests.get(slot.offset as usize).copied()
    }

    pub(super) fn id_at(&self, slot: Position) -> Option<TxId> {
        let rounds = self.lock();
        let slots = rounds.iter().find(|it| it.round == slot.round)?;
        slots.transactions.get(slot.offset as usize).map(|it| *it.id())
    }

    /// How far a backup reaches, up to `limit`, if it wants the slots from `wanted` on. One that wants
    /// none is full, and is not waited for.
    pub(super) fn backed_up(&self, wanted: Option<Position>, limit: Position) -> Position {
        let Some(wanted) = wanted else { return limit };
        let lacking = |slots: &RoundSlots| {
            let first = wanted.max(Position { round: slots.round, offset: 0 });
            let is_given = (first.offset as usize) < slots.transactions.len();
            (first.round == slots.round && is_given).then_some(first)
        };
        self.lock().iter().find_map(lacking).map_or(limit, |first| first.min(limit))
    }

    /// Signs the first slots that it has from `from` on. Those before `end` must be synced.
    pub(super) fn sign(
        &self,
        (from, end): (Position, Position),
        network: NetworkId,
        key: &impl LedgerSigner,
    ) -> Vec<SignedSlots> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        for slots in self.lock().iter().filter(|slots| slots.round >= from.round) {
            let first = from.max(Position { round: slots.round, offset: 0 });
            let mut transactions = Vec::new();
            for (entry, it) in (0..).zip(slots.transactions.iter().skip(first.offset as usize)) {
                if first.plus(entry) >= end || bytes >= Excerpt::SLOT_BYTES {
                    break;
                }
                bytes += it.bytes().len();
                transactions.push(it.clone());
            }
            if !transactions.is_empty() {
                found.push((first, slots.digests[first.offset as usize], transactions));
            }
        }
        let sign = |(first, before, all)| SignedSlots::sign(network, first, before, all, key);
        found.into_iter().map(sign).collect()
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<RoundSlots>> {
        self.0.lock().expect("nothing panics while the lock is held")
    }
}
