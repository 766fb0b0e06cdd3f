//! Catching up (G22f): an old copy takes back what the ledger has signed, and signs nothing meanwhile.
//!
//! It writes what it takes in the usual order (G12). So after a crash at any step the directories
//! are another old copy, which still has its target.

use std::{collections::BTreeMap, fmt, time::Instant};

use larkspur_chain::slots::is_inbox_of;
use larkspur_proof::{
    Batch, FinalRound, Header, Height, Inbox, Position, Round, Transaction, TxId,
};

use super::{
    Holder, InboxShares, Note, Writer,
    offered::{Offered, Voucher},
};
use crate::{
    disk::{Committed, DiskError},
    excerpt::{Excerpt, Wanted},
    service::witnesses::Call,
    witness::Seen,
};

/// The first thing that a catch-up needs in order to get on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::service) enum Lack {
    Round(Round),
    Transaction(Position),
    Batch(Height),
    Members,
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Round(round) => write!(f, "round {round}"),
            Self::Transaction(slot) => write!(f, "the forced transaction of slot {slot}"),
            Self::Batch(height) => write!(f, "batch {height}"),
            Self::Members => f.write_str("the calls or the newest batches of more members"),
        }
    }
}

/// A verified excerpt that somebody has brought.
pub(in crate::service) struct Offer {
    excerpt: Excerpt,
    voucher: Option<Voucher>,
}

impl Offer {
    /// What a witness brings in this call.
    pub(in crate::service) fn by(holder: Holder, call: &Call, excerpt: Excerpt) -> Self {
        let released = call.seen.next_slot();
        let voucher = holder.map(|(epoch, member)| Voucher { epoch, member, released });
        Self { excerpt, voucher }
    }
}

impl From<Excerpt> for Offer {
    fn from(excerpt: Excerpt) -> Self {
        Self { excerpt, voucher: None }
    }
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// The newest that it has been shown, as on disk. Only drafts take the directories past it.
    pub(super) target: Seen,
    /// It must also come as far as the run note says that the ledger has released (G22j).
    note: Note,
    /// And as far as the commit point of a torn backup (G29).
    committed: Committed,
    /// The note's rounds. Witnesses are heard first, as they may know of a run on another machine.
    noted_rounds: BTreeMap<Round, FinalRound>,
    /// Whether it has ever come to a stop, after which it takes drafts also before the target.
    pub(super) has_had_lull: bool,
    /// Only a restore feeds it, which compares each batch with the round that settles it (G29).
    is_restore: bool,
    /// Rounds that wait for earlier ones, for their transactions, or for the batches that they settle.
    /// There are no more than the directories lack.
    rounds: BTreeMap<Round, FinalRound>,
    pub(super) offered: Offered,
}

impl CatchUp {
    /// It does not end before this position.
    pub(super) fn end(&self) -> Position {
        self.target.next_slot().max(self.note.released)
    }

    /// The slots whose transactions it knows by their ids.
    pub(super) fn known_slots(&self) -> Vec<(Position, TxId)> {
        let Note { released, last_id, .. } = self.note;
        let noted = released.offset.checked_sub(1).map(|offset| Position { offset, ..released });
        let shown = self.target.receipt.as_ref().map(|it| (it.position, it.id));
        noted.zip(last_id).into_iter().chain(shown).collect()
    }

    /// Whether this closes the round of a noted or shown receipt without its slot.
    fn rules_out_round(&self, round: &FinalRound) -> bool {
        let is_cut_off =
            |end: &Position| round.header.round == end.round && round.header.forced < end.offset;
        [self.note.released, self.target.next_slot()].iter().any(is_cut_off)
    }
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
        let is_passed = has >= signed && !self.disk.has_target_twice();
        if target != Seen::default() && is_passed {
            return self.disk.remove_target().map(|()| None);
        }
        let unplaced = self.disk.keep_unplaced()?;
        // A commit point also covers the slots of the round that was open then.
        let last = |it: &Committed| it.round.next();
        let committed = unplaced.as_ref().map(|it| it.committed);
        let committed =
            committed.filter(|it| self.disk.is_short_of(*it) && last(it) > disowned_through);
        if target != Seen::default() && newest <= disowned_through && committed.is_none() {
            self.has_disowned_target = true;
            return Ok(None);
        }
        tracing::error!("the directories are an old copy, and have not caught up yet");
        if let Some(round) = committed.as_ref().map(last) {
            tracing::warn!(%round, "by the backup's commit point, the ledger may have signed in this round");
        }
        self.unplaced = unplaced;
        self.raise_target(target.clone())?;
        self.catch_up.iter_mut().for_each(|it| it.committed = committed.unwrap_or_default());
        let signed = self.unplaced.as_mut().map(|it| std::mem::take(&mut it.rounds));
        // The newest first, so that the target is saved once.
        for round in signed.into_iter().flatten().rev() {
            let round = Some(self.disk.rounds().signed(round));
            self.raise_target(Seen { round, ..Seen::default() })?;
        }
        self.restore_rounds()?;
        self.sync()?;
        Ok(Some(target))
    }

    /// Takes the directories for an old copy, on the operator's word (G29).
    pub(in crate::service) fn begin_catch_up(&mut self) -> Result<(), DiskError> {
        self.raise_target(Seen::default())?;
        self.catch_up.iter_mut().for_each(|it| it.is_restore = true);
        Ok(())
    }

    pub(super) fn is_restoring_settled(&self, batch: &Batch) -> bool {
        let round = self
            .catch_up
            .as_ref()
            .filter(|it| it.is_restore)
            .and_then(|it| it.rounds.get(&self.state.open_round()));
        round.is_some_and(|it| batch.header().height <= it.header.settled_height)
    }

    /// Whether the last run had released more than the directories have. If so, they must catch up.
    pub(super) fn catch_up_with(&mut self, note: &Note, rounds: Vec<FinalRound>) -> bool {
        let (has, released) = (self.state.next_slot(), note.released);
        if released <= has {
            return false;
        }
        tracing::error!(%has, %released, "the directories are an old copy, by the run note: catching up");
        // No target is saved yet, or it would pass to a true directory that comes back beside this one.
        self.disk.is_provisional = false;
        let catch_up = self.catch_up.get_or_insert_default();
        catch_up.note = note.clone();
        catch_up.noted_rounds = rounds.into_iter().map(|it| (it.header.round, it)).collect();
        true
    }

    /// For a start that finds no note, or only a copy. If this is the machine that the directories come from,
    /// and they are not the pair that last ran, they are taken for old ones until members have been heard (G22j).
    pub(in crate::service) fn catch_up_if_note_is_lost(&mut self) -> Result<(), DiskError> {
        if self.disk.is_other_pair_than_noted()? {
            tracing::error!(
                "a directory was replaced, and the run note is lost or a copy: catching up"
            );
            self.disk.is_provisional = false;
            self.catch_up.get_or_insert_default();
        }
        Ok(())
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
    pub(super) fn restore(&mut self, Offer { excerpt, voucher }: Offer) -> Result<(), DiskError> {
        if self.catch_up.is_none() {
            return Ok(());
        }
        // The newest first, so that the target is saved once.
        for round in excerpt.rounds.into_iter().rev() {
            self.raise_target(Seen { round: Some(round), ..Seen::default() })?;
        }
        self.hold_offered(&excerpt.slots, voucher);
        self.restore_rounds()
    }

    /// A segment's first batch starts with its round's transactions (G4), so members keep no other copy.
    pub(super) fn restore_from(&mut self, batch: &Batch) -> Result<(), DiskError> {
        // The batch before may have been the last that an earlier round waited for.
        self.restore_rounds()?;
        self.restore_inbox_from(batch)?;
        self.restore_rounds()
    }

    /// A torn backup has that batch already, so no post brings it (G29). One that is damaged awaits repair.
    fn restore_inbox_from_own_batch(&mut self, round: Round) -> Result<(), DiskError> {
        let (batches, posted) = (self.disk.batches.reader(), self.tip.borrow().posted.clone());
        let read = || batches.batch(batches.absorbing(round, posted.height)?.height);
        let Some(Ok(batch)) = (round <= posted.round()).then(read) else { return Ok(()) };
        self.restore_inbox_from(&batch)
    }

    fn restore_inbox_from(&mut self, batch: &Batch) -> Result<(), DiskError> {
        let next = self.next_round().filter(|(_, drafted_by)| drafted_by.is_none());
        let forced = batch.entries.transactions().get(..batch.header().forced as usize);
        if let Some(((round, _), forced)) = next.zip(forced)
            && round.header.round == batch.header().round()
            && is_inbox_of(&round.header, forced)
        {
            self.restore_inbox(&round, forced)?;
        }
        Ok(())
    }

    /// One that does not follow the last round is old news, or of an abandoned copy (G22c).
    pub(super) fn restore_archived(
        &mut self,
        Inbox { round, entries }: Inbox,
    ) -> Result<(), DiskError> {
        let open = Position { round: self.state.open_round(), offset: 0 };
        if self.slots.digest_before(open) != Some(round.header.parent) {
            return Ok(());
        }
        self.lacks(Seen { round: Some(round.clone()), ..Seen::default() })?;
        if self.state.open_round() == open.round {
            self.restore_inbox(&round, entries.transactions())?;
        }
        self.restore_rounds()
    }

    /// Takes the transactions that the open round has `forced`.
    fn restore_inbox(
        &mut self,
        round: &FinalRound,
        forced: &[Transaction],
    ) -> Result<(), DiskError> {
        let lacking =
            forced.strip_prefix(self.state.open()).ok_or_else(|| self.contradicts(round))?;
        lacking.iter().for_each(|transaction| self.restore_slot(transaction));
        Ok(())
    }

    /// `None` if there is no catch-up.
    pub(super) fn lack(&self) -> Option<Lack> {
        let (next, posted) = (self.state.next_slot(), self.state.posted().height);
        let drafted = self.chosen_draft().map(|it| it.end).unwrap_or_default();
        let end = self.catch_up.as_ref()?.end().max(drafted).max(self.backup_end());
        Some(match self.next_round() {
            _ if next >= end => Lack::Members,
            Some((round, _)) if round.header.settled_height > posted => Lack::Batch(posted.next()),
            None if next.round < end.round => Lack::Round(next.round),
            _ => Lack::Transaction(next),
        })
    }

    /// A torn backup can lack rounds that its batches have absorbed, and rounds and slots that its commit point
    /// covers (G29). It must not sign those anew. Of the slots, it can only tell whether one more is missing.
    fn backup_end(&self) -> Position {
        let committed = self.catch_up.as_ref().map(|it| it.committed).unwrap_or_default();
        let round = self.state.posted().round().max(committed.round).next();
        let missing = self.disk.is_short_of(committed).then(|| self.state.next_slot().plus(1));
        Position { round, offset: 0 }.max(missing.unwrap_or_default())
    }

    /// Ends the catch-up at its target, but only once members have shown what they have.
    /// Call it after a sync. Returns what is wanted while it goes on.
    pub(super) fn finish_catch_up(&mut self) -> Result<Option<Wanted>, DiskError> {
        // A lull may have made offered slots good enough.
        if self.restore_offered()? {
            self.restore_rounds()?;
            return self.sync().and_then(|()| self.finish_catch_up());
        }
        let is_waiting = self.turnout.is_none_or(|turnout| self.awaits_draft(turnout));
        let (slot, is_in_lull) = (self.state.next_slot(), self.is_in_lull());
        let backup_end = self.backup_end();
        let Some(catch_up) = &mut self.catch_up else { return Ok(None) };
        catch_up.has_had_lull |= is_in_lull;
        let (end, known) = (catch_up.end().max(backup_end), catch_up.known_slots());
        if !is_waiting && self.restore_open_slots_from_backup(end, &known) {
            return self.sync().and_then(|()| self.finish_catch_up());
        }
        if is_waiting || slot < end {
            let mut round = slot.round;
            while self.catch_up.iter().any(|it| it.rounds.contains_key(&round)) {
                round = round.next();
            }
            return Ok(Some(Wanted { round, slot: Some(self.next_slot_to_offer()) }));
        }
        self.disk.remove_target()?;
        (self.catch_up, self.drafts, self.unplaced) = Default::default();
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
        if before.is_none() {
            self.progressed_at = Instant::now();
        }
        // Nothing is served until the end, and what is restored must follow from such a record.
        self.disk.is_provisional = false;
        let catch_up = self.catch_up.get_or_insert_default();
        catch_up.target = target;
        let Some(round) = round else { return Ok(()) };
        let known = catch_up.rounds.entry(round.header.round).or_insert_with(|| round.clone());
        if known.header == round.header { Ok(()) } else { Err(self.contradicts(&round)) }
    }

    pub(super) fn restore_slot(&mut self, transaction: &Transaction) {
        let transaction = transaction.detached();
        self.state.add_forced(transaction.clone());
        self.write_slot(transaction);
        self.progressed_at = Instant::now();
    }

    /// Writes all the rounds and offered slots that it can.
    pub(super) fn restore_rounds(&mut self) -> Result<(), DiskError> {
        self.close_known_rounds()?;
        while self.restore_offered()? {
            self.close_known_rounds()?;
        }
        Ok(())
    }

    /// Closes the open round as it was closed before, for as long as all that it covers is here.
    fn close_known_rounds(&mut self) -> Result<(), DiskError> {
        while let Some((round, drafted_by)) = self.next_round() {
            self.restore_inbox_from_own_batch(round.header.round)?;
            let header = &round.header;
            let start = Position { round: header.round, offset: 0 };
            let follows = self.slots.digest_before(start) == Some(header.parent)
                && !(drafted_by.is_some()
                    && self.catch_up.iter().any(|it| it.rules_out_round(&round)));
            if follows && self.state.open().len() < header.forced as usize {
                self.restore_inbox_from_backup(header);
            }
            let open = self.state.open();
            let is_posted = header.settled_height <= self.state.posted().height;
            if follows && (open.len() < header.forced as usize || !is_posted) {
                break;
            }
            let fits = follows && is_inbox_of(header, open);
            let settled = fits.then(|| self.synced_header(header.settled_height)).transpose()?;
            let Some(settled) = settled.filter(|it| it.digest() == header.settled_digest) else {
                let own = self.tip.borrow().settled_height();
                let failure = || match fits && own < header.settled_height {
                    true => DiskError::LosingSide(header.round, own),
                    false => self.contradicts(&round),
                };
                self.reject_drafts(drafted_by.ok_or_else(failure)?);
                continue;
            };
            self.state.settle(settled, header.settled_root);
            self.state.add_round(header.clone());
            self.catch_up.iter_mut().for_each(|it| _ = it.rounds.remove(&header.round));
            self.write_round(round)?;
            self.progressed_at = Instant::now();
            // It stays ready for as long as it gets on, so that witnesses are routed to it.
            self.tip.send_modify(|tip| tip.open_since = Instant::now());
        }
        Ok(())
    }

    /// How the open round was closed. If only a draft says so, it comes with the start that signed that.
    pub(super) fn next_round(&self) -> Option<(FinalRound, Option<u64>)> {
        let (catch_up, open) = (self.catch_up.as_ref()?, self.state.open_round());
        let noted = self.turnout.and(catch_up.noted_rounds.get(&open));
        if let Some(round) = catch_up.rounds.get(&open).or(noted) {
            return Some((round.clone(), None));
        }
        let (header, draft) = self
            .chosen_history()
            .find_map(|draft| Some((draft.rounds.iter().find(|it| it.round == open)?, draft)))?;
        // It is the very round that may have been released.
        Some((header.clone().sign(&self.key), Some(draft.started_ns)))
    }

    fn synced_header(&mut self, height: Height) -> Result<Header, DiskError> {
        self.disk.sync()?;
        match height {
            Height(0) => Ok(Header::genesis(self.state.committees().pinned())),
            height => self.disk.batches.reader().header(height),
        }
    }

    /// The ledger has signed `round`, and also something that rules it out (G22).
    fn contradicts(&self, round: &FinalRound) -> DiskError {
        self.disk.mark_out_of_date(format!("round {}", round.header.round))
    }
}
