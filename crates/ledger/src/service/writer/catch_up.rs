//! Catching up (G22f): an old copy takes back what the ledger has signed, and signs nothing meanwhile.
//!
//! It writes what it takes in the usual order (G12). So after a crash at any step the directories
//! are another old copy, which still has its target.

use std::{collections::BTreeMap, time::Instant};

use larkspur_chain::slots::is_inbox_of;
use larkspur_proof::{Batch, FinalRound, Header, Height, Round, Transaction};

use super::{InboxShares, Writer};
use crate::{
    disk::DiskError,
    excerpt::{Excerpt, SignedSlots, Wanted},
    witness::Seen,
};

#[derive(Default)]
pub(super) struct CatchUp {
    /// The newest that it has been shown, as on disk. The directories never pass it.
    target: Seen,
    /// Rounds that wait for earlier ones, for their transactions, or for the batches that they settle.
    /// There are no more than the directories lack.
    rounds: BTreeMap<Round, FinalRound>,
}

impl Writer {
    /// Goes on with a catch-up that an earlier start began, and returns its target.
    pub(in crate::service) fn resume_catch_up(
        &mut self,
        disowned_through: Round,
    ) -> Result<Option<Seen>, DiskError> {
        let Some(target) = self.disk.target(self.state.committee())? else { return Ok(None) };
        let newest = target.receipt.as_ref().map_or(target.number(), |it| it.position.round);
        // The file can come with one old directory, while the other never needed it, or is done (G23).
        let (has, signed) = (self.state.next_slot(), target.next_slot());
        let is_passed = has > signed || (has == signed && !self.disk.has_target_twice());
        if target != Seen::default() && is_passed {
            return self.disk.remove_target().map(|()| None);
        }
        if target != Seen::default() && newest <= disowned_through {
            self.has_disowned_target = true;
            return Ok(None);
        }
        tracing::error!("the directories are an old copy, and have not caught up yet");
        self.raise_target(target.clone())?;
        self.restore_rounds()?;
        self.sync()?;
        Ok(Some(target))
    }

    /// Takes the directories for an old copy, on the operator's word (G29).
    pub(in crate::service) fn begin_catch_up(&mut self) -> Result<(), DiskError> {
        self.raise_target(Seen::default())
    }

    /// Whether `shown` is beyond all that the directories have. If so, they must catch up with it.
    pub(super) fn lacks(&mut self, shown: Seen) -> Result<bool, DiskError> {
        let (has, signed) = (self.state.next_slot(), shown.next_slot());
        if signed <= has {
            return Ok(false);
        }
        if self.catch_up.is_none() {
            tracing::error!(%has, %signed, "the directories are an old copy: catching up");
        }
        self.raise_target(shown)?;
        self.restore_rounds()?;
        Ok(true)
    }

    /// Takes what it can use of a verified excerpt.
    pub(super) fn restore(&mut self, excerpt: Excerpt) -> Result<(), DiskError> {
        if self.catch_up.is_none() {
            return Ok(());
        }
        // The newest first, so that the target is saved once.
        for round in excerpt.rounds.into_iter().rev() {
            self.raise_target(Seen { round: Some(round), ..Seen::default() })?;
        }
        excerpt.slots.iter().try_for_each(|slots| self.restore_slots(slots))?;
        self.restore_rounds()
    }

    /// A segment's first batch starts with its round's transactions (G4), so members keep no other copy.
    pub(super) fn restore_from(&mut self, batch: &Batch) -> Result<(), DiskError> {
        // The batch before may have been the last that an earlier round waited for.
        self.restore_rounds()?;
        let next = self.catch_up.as_ref().and_then(|it| it.rounds.get(&self.state.open_round()));
        let forced = batch.entries.transactions().get(..batch.header().forced as usize);
        if let Some((round, forced)) = next.zip(forced)
            && round.header.round == batch.header().round()
            && is_inbox_of(&round.header, forced)
        {
            let Some(lacking) = forced.strip_prefix(self.state.open()) else {
                return Err(self.contradicts(round));
            };
            lacking.iter().for_each(|transaction| self.restore_slot(transaction));
        }
        self.restore_rounds()
    }

    /// Ends the catch-up at its target, but only once a quorum of members has shown what it has.
    /// Call it after a sync. Returns what is wanted while it goes on.
    pub(super) fn finish_catch_up(&mut self) -> Result<Option<Wanted>, DiskError> {
        let Some(catch_up) = &self.catch_up else { return Ok(None) };
        let slot = self.state.next_slot();
        if !self.has_heard_quorum || slot < catch_up.target.next_slot() {
            let mut round = slot.round;
            while catch_up.rounds.contains_key(&round) {
                round = round.next();
            }
            return Ok(Some(Wanted { round, slot: Some(slot) }));
        }
        self.disk.remove_target()?;
        self.catch_up = None;
        self.shares =
            InboxShares::new(self.state.committee().parameters(), self.state.inbox_usage());
        tracing::warn!(next_slot = %slot, "the ledger has caught up");
        Ok(None)
    }

    fn raise_target(&mut self, shown: Seen) -> Result<(), DiskError> {
        let round = shown.round.clone().filter(|it| it.header.round >= self.state.open_round());
        let before = self.catch_up.as_ref().map(|it| it.target.clone());
        let target = before.clone().unwrap_or_default().merge(shown);
        if before.as_ref() != Some(&target) {
            self.disk.save_target(&target)?;
        }
        // Nothing is served until the end, and what is restored must follow from such a record.
        self.disk.is_provisional = false;
        let catch_up = self.catch_up.get_or_insert_default();
        catch_up.target = target;
        let Some(round) = round else { return Ok(()) };
        let known = catch_up.rounds.entry(round.header.round).or_insert_with(|| round.clone());
        if known.header == round.header { Ok(()) } else { Err(self.contradicts(&round)) }
    }

    /// Takes the slots that follow the open round's, as far as the target.
    fn restore_slots(&mut self, slots: &SignedSlots) -> Result<(), DiskError> {
        let (first, next) = (slots.first, self.state.next_slot());
        let target = self.catch_up.as_ref().map_or(next, |it| it.target.next_slot());
        if first > next || slots.end() <= next {
            return Ok(());
        }
        let own = &self.state.open()[first.offset as usize..];
        let follows = self.slots.digest_before(first.offset) == Some(slots.before);
        let Some(lacking) = slots.transactions.strip_prefix(own).filter(|_| follows) else {
            return Err(self.disk.mark_out_of_date(format!("other slots before {next}")));
        };
        for (_, transaction) in (0..).zip(lacking).take_while(|&(at, _)| next.plus(at) < target) {
            self.restore_slot(transaction);
        }
        Ok(())
    }

    fn restore_slot(&mut self, transaction: &Transaction) {
        let transaction = transaction.detached();
        self.state.add_forced(transaction.clone());
        self.write_slot(transaction);
    }

    /// Closes the open round as it was closed before, for as long as all that it covers is here.
    pub(super) fn restore_rounds(&mut self) -> Result<(), DiskError> {
        while let Some(catch_up) = &self.catch_up
            && let Some(round) = catch_up.rounds.get(&self.state.open_round()).cloned()
        {
            let (header, open) = (&round.header, self.state.open());
            if self.slots.digest_before(0) != Some(header.parent) {
                return Err(self.contradicts(&round));
            }
            let is_posted = header.settled_height <= self.state.posted().height;
            if open.len() < header.forced as usize || !is_posted {
                break;
            }
            let has_inbox = is_inbox_of(header, open);
            self.disk.sync()?;
            let settled = match header.settled_height {
                Height(0) => Header::genesis(self.state.committees().pinned()),
                height => self.disk.batches.reader().header(height)?,
            };
            if !has_inbox || settled.digest() != header.settled_digest {
                return Err(self.contradicts(&round));
            }
            self.state.settle(settled, header.settled_root);
            self.state.add_round(header.clone());
            self.catch_up.iter_mut().for_each(|it| _ = it.rounds.remove(&header.round));
            self.write_round(round)?;
            // It stays ready for as long as it gets on, so that witnesses are routed to it.
            self.tip.send_modify(|tip| tip.open_since = Instant::now());
        }
        Ok(())
    }

    /// The ledger has signed `round`, and also something that rules it out (G22).
    fn contradicts(&self, round: &FinalRound) -> DiskError {
        self.disk.mark_out_of_date(format!("round {}", round.header.round))
    }
}
