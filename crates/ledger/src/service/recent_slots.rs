//! The slots of the open round and of the one before, from which members fill their backups (G22e).

use std::sync::{Mutex, MutexGuard};

use larkspur_proof::{Digest, NetworkId, Position, Round, RoundHeader, SecretKey, Transaction};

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

/// The last final round, and then the open one. Only the writer changes them, ahead of its syncs.
pub(super) struct RecentSlots(Mutex<[RoundSlots; 2]>);

impl RecentSlots {
    /// `closed` are the transactions of the `last` final round.
    pub(super) fn new(
        last: Option<&RoundHeader>,
        closed: &[Transaction],
        open: &[Transaction],
    ) -> Self {
        let (round, parent, digest) = last.map_or((Round(0), Digest::ZERO, Digest::ZERO), |it| {
            (it.round, it.parent, it.digest())
        });
        let closed = RoundSlots::new(round, parent, closed);
        Self(Mutex::new([closed, RoundSlots::new(round.next(), digest, open)]))
    }

    pub(super) fn push(&self, transaction: Transaction) {
        self.lock()[1].push(transaction);
    }

    pub(super) fn close(&self, round: &RoundHeader) {
        let [closed, open] = &mut *self.lock();
        *closed = std::mem::replace(open, RoundSlots::new(round.round.next(), round.digest(), &[]));
    }

    /// The [`chain`] before this slot of the open round, if all earlier slots are given.
    pub(super) fn digest_before(&self, offset: u32) -> Option<Digest> {
        self.lock()[1].digests.get(offset as usize).copied()
    }

    /// Signs the first slots that it has from `from` on. Those before `end` must be synced.
    pub(super) fn sign(
        &self,
        (from, end): (Position, Position),
        network: NetworkId,
        key: &SecretKey,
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

    fn lock(&self) -> MutexGuard<'_, [RoundSlots; 2]> {
        self.0.lock().expect("nothing panics while the lock is held")
    }
}
