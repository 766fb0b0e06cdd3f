//! The slots that callers offer to an old copy (G22f).
//!
//! Slots are signed before they are released, so the ledger may have signed rival ones in a run that was
//! lost. Their signature therefore proves too little. They are held in memory, and written only once
//! their chain reaches something that identifies the history: a round, a receipt, a draft, or the word
//! of enough members.

use std::{collections::BTreeMap, time::Instant};

use larkspur_chain::slots::is_inbox_of;
use larkspur_proof::{Digest, MemberId, MemberSet, Position, RoundHeader, Transaction, TxId};

use super::Writer;
use crate::{
    disk::DiskError,
    draft::Draft,
    excerpt::{Excerpt, SignedSlots, chain},
};

/// A member that has shown a receipt or a round. If it is honest, its slots before that were released.
#[derive(Clone, Copy)]
pub(super) struct Voucher {
    pub(super) epoch: u64,
    pub(super) member: MemberId,
    pub(super) released: Position,
}

/// The position after a slot, and the [`chain`] up to there. It names that slot and all before it.
type Link = (Position, Digest);

struct Slot {
    /// The [`chain`] of the slots before it.
    before: Digest,
    transaction: Transaction,
    vouchers: MemberSet,
}

/// Slots of the open round that the directories lack: one inbox at most for each run that has signed any.
#[derive(Default)]
pub(super) struct Offered {
    slots: BTreeMap<Link, Slot>,
    /// The epoch of the vouchers.
    epoch: u64,
    /// The furthest [`Voucher::released`] of each.
    released: BTreeMap<MemberId, Position>,
    /// The size of what has been added since that last counted as progress.
    new_bytes: usize,
}

/// How the slots up to a [`Link`] relate to the directories.
enum Trace {
    /// These transactions lead from the directories to it.
    Continues(Vec<Transaction>),
    Contradicts,
    /// Some of them have not been offered.
    Unknown,
}

impl Offered {
    fn add(&mut self, run: &SignedSlots, next: Position, voucher: Option<Voucher>) {
        let (mut digest, mut known_bytes, count) = (run.before, 0, self.slots.len());
        for (end, transaction) in (1..).map(|it| run.first.plus(it)).zip(&run.transactions) {
            let before = digest;
            digest = chain(&before, transaction);
            if end <= next || self.slots.contains_key(&(end, digest)) {
                known_bytes += transaction.bytes().len();
            }
            if end > next {
                let slot = self.slots.entry((end, digest)).or_insert_with(|| Slot {
                    before,
                    transaction: transaction.detached(),
                    vouchers: MemberSet::default(),
                });
                slot.vouchers = slot.vouchers.union(
                    voucher.iter().filter(|it| end <= it.released).map(|it| it.member).collect(),
                );
            }
        }
        if self.slots.len() > count {
            self.new_bytes += run.bytes() - known_bytes;
        }
    }

    /// The rivals for the slot before `end`.
    fn ending_at(&self, end: Position) -> impl Iterator<Item = (Link, &Slot)> {
        let from_there = self.slots.range((end, Digest::ZERO)..);
        from_there.take_while(move |(link, _)| link.0 == end).map(|(&link, slot)| (link, slot))
    }

    /// For each slot, the members whose drafts lead through it.
    fn draft_holders(&self, drafts: &[(MemberId, &Draft)]) -> BTreeMap<Link, MemberSet> {
        let mut holders = BTreeMap::<Link, MemberSet>::new();
        for &(member, draft) in drafts {
            holders.entry((draft.end, draft.digest)).or_default().insert(member);
        }
        for (link, slot) in self.slots.iter().rev() {
            let Some(&members) = holders.get(link) else { continue };
            let before = (Position { offset: link.0.offset - 1, ..link.0 }, slot.before);
            let earlier = holders.entry(before).or_default();
            *earlier = earlier.union(members);
        }
        holders
    }

    /// The members that have shown a round or a receipt up to a position like this.
    fn members_at(&self, matches: impl Fn(Position) -> bool) -> MemberSet {
        self.released.iter().filter(|(_, it)| matches(**it)).map(|(&member, _)| member).collect()
    }

    /// Follows the chain back from `link` to the directories' `own` end.
    fn trace(&self, mut link: Link, own: Link) -> Trace {
        let mut transactions = Vec::new();
        while link.0 > own.0 {
            let Some(slot) = self.slots.get(&link) else { return Trace::Unknown };
            transactions.push(slot.transaction.clone());
            link = (Position { offset: link.0.offset - 1, ..link.0 }, slot.before);
        }
        transactions.reverse();
        if link == own { Trace::Continues(transactions) } else { Trace::Contradicts }
    }
}

impl Writer {
    /// Holds the slots of the open round that the directories lack.
    pub(super) fn hold_offered(&mut self, runs: &[SignedSlots], voucher: Option<Voucher>) {
        let (next, epoch) = (self.state.next_slot(), self.state.committee().epoch());
        let Some(offered) = self.catch_up.as_mut().map(|it| &mut it.offered) else { return };
        offered.slots = offered.slots.split_off(&(next.plus(1), Digest::ZERO));
        if std::mem::replace(&mut offered.epoch, epoch) != epoch {
            offered.slots.values_mut().for_each(|it| it.vouchers = MemberSet::default());
            offered.released.clear();
        }
        let voucher = voucher.filter(|it| it.epoch == epoch);
        if let Some(Voucher { member, released, .. }) = voucher {
            let furthest = offered.released.entry(member).or_default();
            *furthest = released.max(*furthest);
        }
        for run in runs.iter().filter(|it| it.first.round == next.round) {
            offered.add(run, next, voucher);
        }
        // An honest member offers this much in each call but its last. A trickle must not put off the lull.
        if offered.new_bytes >= Excerpt::SLOT_BYTES / 2 {
            (offered.new_bytes, self.progressed_at) = (0, Instant::now());
        }
    }

    /// Writes the offered slots that are known to be of this history, or rejects a draft that is not.
    /// Returns whether it has done either.
    pub(super) fn restore_offered(&mut self) -> Result<bool, DiskError> {
        let proven = match self.next_round() {
            Some((round, None)) => self.slots_of_round(&round.header),
            drafted => {
                let released = self.slots_up_to_receipt()?;
                let closed = || self.slots_of_round(&drafted?.0.header);
                match released.or_else(|| closed().filter(|it| self.may_follow_draft(it))) {
                    None if self.restore_drafted_slots() => return Ok(true),
                    proven => proven,
                }
            }
        };
        let proven = proven.or_else(|| self.slots_that_members_hold());
        proven.iter().flatten().for_each(|transaction| self.restore_slot(transaction));
        Ok(proven.is_some())
    }

    /// The slot after the last receipt, if slots that lead there are held. Otherwise the directories' next.
    pub(super) fn next_slot_to_offer(&self) -> Position {
        let held = self.last_receipt().filter(|&it| !self.chains_to(it).is_empty());
        held.map_or(self.state.next_slot(), |(slot, _)| slot.plus(1))
    }

    /// The slots that the directories lack of a round with this header.
    fn slots_of_round(&self, header: &RoundHeader) -> Option<Vec<Transaction>> {
        let end = Position { round: header.round, offset: header.forced };
        let offered = self.offered().filter(|_| end > self.state.next_slot())?;
        offered.ending_at(end).find_map(|(link, _)| {
            let Trace::Continues(lacking) = self.trace(link) else { return None };
            let fits = is_inbox_of(header, &[self.state.open(), &lacking].concat());
            (fits && self.keeps_receipts(&lacking)).then_some(lacking)
        })
    }

    /// A receipt names only its own transaction, which a lost run may have had in the same slot. So the slots
    /// before it take the word of an honest member, or a lull in which nobody has offered others.
    fn slots_up_to_receipt(&self) -> Result<Option<Vec<Transaction>>, DiskError> {
        let Some((offered, (slot, id))) = self.offered().zip(self.last_receipt()) else {
            return Ok(None);
        };
        let matching = offered.ending_at(slot.plus(1)).filter(|(_, it)| *it.transaction.id() == id);
        // If this start has signed already, the receipt itself shows that it did so on an old copy.
        let is_proven = |it: &Slot| self.has_signed || self.has_honest_member(it.vouchers);
        for (link, _) in matching.filter(|(_, it)| is_proven(it)) {
            match self.trace(link) {
                Trace::Continues(lacking) => return Ok(Some(lacking)),
                Trace::Contradicts => {
                    let next = self.state.next_slot();
                    return Err(self.disk.mark_out_of_date(format!("other slots before {next}")));
                }
                Trace::Unknown => {}
            }
        }
        let mut chains = self.chains_to((slot, id));
        Ok(chains.pop().filter(|_| chains.is_empty() && self.is_in_lull()).map(|it| it.1))
    }

    /// Takes the slots of the chosen draft or, as its holder may withhold them, of a shorter one of its history.
    fn restore_drafted_slots(&mut self) -> bool {
        let Some(released) = self.catch_up.as_ref().map(|it| it.end()) else { return false };
        // One that ends before a receipt cannot be compared with it.
        let is_usable = |it: &&Draft| it.end.round == self.state.open_round() && it.end >= released;
        let judge = |draft: &Draft| match self.trace((draft.end, draft.digest)) {
            Trace::Continues(lacking) if self.keeps_receipts(&lacking) => {
                self.may_follow_draft(&lacking).then_some(Ok(lacking))
            }
            Trace::Unknown => None,
            _ => Some(Err(draft.started_ns)),
        };
        let judged = self.chosen_history().filter(is_usable).find_map(judge);
        match &judged {
            Some(Ok(lacking)) => lacking.iter().for_each(|it| self.restore_slot(it)),
            Some(Err(started_ns)) => self.reject_drafts(*started_ns),
            None => {}
        }
        judged.is_some()
    }

    /// The next slots that members stand behind, if nothing leads to the end of the catch-up. The operator may
    /// then disown that end (G22c), and with it all that is not written.
    fn slots_that_members_hold(&self) -> Option<Vec<Transaction>> {
        let (catch_up, next) = (self.catch_up.as_ref()?, self.state.next_slot());
        let offered = self.offered().filter(|_| self.is_quiet())?;
        // A round's last slot is taken only if its header agrees.
        let closed = self.next_round().map(|(round, _)| round.header.forced);
        let is_due = |slot: Position| {
            slot < catch_up.end() && closed.is_none_or(|forced| slot.offset + 1 < forced)
        };
        // A member may have its round from a peer, and its slots from a lost run. So the others go first.
        let is_in_lull = self.is_in_lull();
        let early = offered.members_at(|it| !is_in_lull && it.round > next.round);
        let drafts = Vec::from_iter(self.members_drafts().filter(|_| is_in_lull));
        let (holders, receipts) = (offered.draft_holders(&drafts), catch_up.known_slots());
        let is_held = |link: Link, slot: &Slot| {
            let drafted = holders.get(&link).copied().unwrap_or_default();
            let backers = slot.vouchers.union(drafted);
            let longer = drafts.iter().filter(|it| it.1.end >= link.0).map(|it| it.0).collect();
            let behind = offered.members_at(|it| it < link.0).difference(longer);
            // An honest member's draft may be of a lost run, but a quorum would then hold one of its rival.
            let is_unopposed = backers.union(behind).len() >= self.state.committee().quorum();
            self.has_honest_member(slot.vouchers.difference(early))
                || (is_in_lull && self.has_honest_member(backers) && is_unopposed)
        };
        let (mut own, mut held) = ((next, self.slots.digest_before(next)?), Vec::new());
        let keeps_receipts = |at: Position, slot: &Slot| {
            receipts.iter().all(|(position, id)| *position != at || id == slot.transaction.id())
        };
        while is_due(own.0) {
            let mut rivals = offered.ending_at(own.0.plus(1)).filter(|&(link, slot)| {
                slot.before == own.1 && keeps_receipts(own.0, slot) && is_held(link, slot)
            });
            let (Some((link, slot)), None) = (rivals.next(), rivals.next()) else { break };
            held.push(slot.transaction.clone());
            drop(rivals);
            own = link;
        }
        (!held.is_empty()).then_some(held)
    }

    /// If rival chains lead to the last receipt, a draft decides between them only with an honest member behind
    /// it. Members drop a draft once it is released, so a stale one could otherwise win unopposed.
    fn may_follow_draft(&self, lacking: &[Transaction]) -> bool {
        let chains = self.last_receipt().map(|it| self.chains_to(it)).unwrap_or_default();
        let is_backed = |(vouchers, slots): &(MemberSet, Vec<Transaction>)| {
            lacking.starts_with(slots)
                && self.has_honest_member(vouchers.union(self.holders_of_chosen()))
        };
        chains.len() < 2 || chains.iter().any(is_backed)
    }

    /// The offered chains that continue the directories up to this receipt, with those that vouch for each.
    fn chains_to(&self, (slot, id): (Position, TxId)) -> Vec<(MemberSet, Vec<Transaction>)> {
        let rivals = self.offered().into_iter().flat_map(|it| it.ending_at(slot.plus(1)));
        let continues = |(link, last): (Link, &Slot)| match self.trace(link) {
            Trace::Continues(lacking) => Some((last.vouchers, lacking)),
            _ => None,
        };
        rivals.filter(|(_, it)| *it.transaction.id() == id).filter_map(continues).collect()
    }

    /// The receipts, shown or noted, for slots of the open round that the directories lack.
    fn lacking_receipts(&self) -> impl Iterator<Item = (Position, TxId)> {
        let (next, known) = (self.state.next_slot(), self.catch_up.iter());
        let known = known.flat_map(|it| it.known_slots());
        known.filter(move |(slot, _)| slot.round == next.round && *slot >= next)
    }

    fn last_receipt(&self) -> Option<(Position, TxId)> {
        self.lacking_receipts().max_by_key(|&(slot, _)| slot)
    }

    /// Whether these, in the next slots, honor every receipt of the open round.
    fn keeps_receipts(&self, lacking: &[Transaction]) -> bool {
        let next = self.state.next_slot().offset;
        self.lacking_receipts().all(|(slot, id)| {
            lacking.get((slot.offset - next) as usize).is_some_and(|it| *it.id() == id)
        })
    }

    fn has_honest_member(&self, members: MemberSet) -> bool {
        members.len() > self.state.committee().max_faulty()
    }

    fn trace(&self, link: Link) -> Trace {
        let next = self.state.next_slot();
        let own = self.offered().zip(self.slots.digest_before(next));
        own.map_or(Trace::Unknown, |(offered, digest)| offered.trace(link, (next, digest)))
    }

    fn offered(&self) -> Option<&Offered> {
        self.catch_up.as_ref().map(|it| &it.offered)
    }
}
