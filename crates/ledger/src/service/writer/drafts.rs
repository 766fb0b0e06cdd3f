//! The drafts that an old copy has been shown, and that reach beyond it (G22f).
//!
//! A draft may have been released, so the copy takes it back. But it may also be one that an earlier
//! catch-up went on without, or its holder may withhold its transactions. So unlike a round or a receipt,
//! it is taken last, never stops the ledger, and is given up if a quorum is without it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use larkspur_proof::{MemberId, MemberSet, Position, codec_of_fields};

use super::Writer;
use crate::{disk::DiskError, draft::Draft};

/// A catch-up that has taken nothing for this long has all that its witnesses offer. Each calls every 250 ms.
const LULL: Duration = Duration::from_secs(2);

/// An epoch and one of its members. All other callers count as one, which bounds the drafts in memory.
pub(in crate::service) type Holder = Option<(u64, MemberId)>;

/// The members that have called, once the ledger has waited long enough for the others.
#[derive(Clone, Copy)]
pub(in crate::service) struct Turnout {
    pub(in crate::service) epoch: u64,
    pub(in crate::service) called: MemberSet,
    pub(in crate::service) quorum: usize,
}

/// The drafts that the last run on this machine has gone on without, having heard a quorum (G22j). A
/// run on another machine since has begun later, and has a higher rank if a quorum has synced anything.
#[derive(Clone, Copy, Default)]
pub(in crate::service) struct PassedDrafts {
    pub(in crate::service) rank: u64,
    pub(in crate::service) before_ns: u64,
}

codec_of_fields!(PassedDrafts { rank, before_ns });

impl PassedDrafts {
    fn covers(self, draft: &Draft) -> bool {
        draft.rank <= self.rank && draft.started_ns < self.before_ns
    }
}

#[derive(Default)]
pub(super) struct Drafts(BTreeMap<Holder, Draft>);

/// The clock decides only between drafts of which no quorum has synced what they differ in.
fn rank(draft: &Draft) -> (u64, u64, Position) {
    (draft.rank, draft.started_ns, draft.end)
}

/// Whether two drafts are known to be of one history.
fn agree(first: &Draft, second: &Draft) -> bool {
    first.started_ns == second.started_ns || first.digest == second.digest
}

/// The members of `epoch` that hold one of these drafts.
fn holders<'a>(epoch: u64, drafts: impl Iterator<Item = (&'a Holder, &'a Draft)>) -> MemberSet {
    drafts.filter_map(|(holder, _)| *holder).filter(|it| it.0 == epoch).map(|it| it.1).collect()
}

impl Turnout {
    /// Whether the members that have called without one of these drafts are fewer than a quorum. A holder
    /// need not count as having called: its call may have been refused, or broken off.
    fn may_have_had_quorum<'a>(
        self,
        drafts: impl Iterator<Item = (&'a Holder, &'a Draft)>,
    ) -> bool {
        self.called.difference(holders(self.epoch, drafts)).len() < self.quorum
    }
}

impl Drafts {
    /// The drafts beyond `next` that are known to be of the same history as `draft`.
    fn alike<'a>(
        &'a self,
        draft: &'a Draft,
        next: Position,
    ) -> impl Iterator<Item = (&'a Holder, &'a Draft)> {
        self.beyond(next).filter(|(_, it)| agree(it, draft))
    }

    fn beyond(&self, next: Position) -> impl Iterator<Item = (&Holder, &Draft)> {
        self.0.iter().filter(move |(_, draft)| draft.end > next)
    }
}

impl Writer {
    /// Catches up with a draft that is beyond the directories, unless they have gone on without it.
    pub(super) fn note_draft(&mut self, holder: Holder, draft: Draft) -> Result<(), DiskError> {
        let has = self.state.next_slot();
        let has_heard = self.turnout.is_some() || self.passed.covers(&draft);
        let has_gone_on = self.catch_up.is_none() && (self.has_signed || has_heard);
        if draft.end <= has || has_gone_on {
            return Ok(());
        }
        if self.catch_up.is_none() {
            tracing::error!(%has, drafted = %draft.end, "the directories are an old copy: catching up");
            self.begin_catch_up()?;
        }
        if self.drafts.0.get(&holder).is_none_or(|it| it.end <= has || rank(it) < rank(&draft)) {
            self.drafts.0.insert(holder, draft);
        }
        self.restore_rounds()
    }

    /// The draft to take back now, once members have shown theirs, and have no more to offer of what they
    /// know to be released. Those that a quorum may have synced go first, and of those the highest in rank.
    pub(super) fn chosen_draft(&self) -> Option<&Draft> {
        let (catch_up, next) = (self.catch_up.as_ref()?, self.state.next_slot());
        let is_due = next >= catch_up.target.next_slot() || catch_up.has_had_lull;
        let drafts = self.drafts.beyond(next).map(|(_, draft)| draft);
        let turnout = self.turnout.filter(|_| is_due)?;
        drafts.max_by_key(|draft| {
            (turnout.may_have_had_quorum(self.drafts.alike(draft, next)), rank(draft))
        })
    }

    /// The chosen draft, and every other that is known to be of its history.
    pub(super) fn chosen_history(&self) -> impl Iterator<Item = &Draft> {
        let (chosen, next) = (self.chosen_draft(), self.state.next_slot());
        let alike = chosen.into_iter().flat_map(move |it| self.drafts.alike(it, next));
        let starts = BTreeSet::from_iter(alike.map(|(_, it)| it.started_ns));
        let drafts = self.drafts.beyond(next).map(|(_, draft)| draft);
        drafts.filter(move |it| starts.contains(&it.started_ns))
    }

    /// The members that hold the chosen draft, or one that agrees with it.
    pub(super) fn holders_of_chosen(&self) -> MemberSet {
        let (chosen, next) = (self.chosen_draft(), self.state.next_slot());
        let alike = chosen.into_iter().flat_map(|it| self.drafts.alike(it, next));
        holders(self.state.committee().epoch(), alike)
    }

    /// The drafts beyond the directories that members of the committee hold.
    pub(super) fn members_drafts(&self) -> impl Iterator<Item = (MemberId, &Draft)> {
        let epoch = self.state.committee().epoch();
        self.drafts.beyond(self.state.next_slot()).filter_map(move |(holder, draft)| {
            holder.filter(|it| it.0 == epoch).map(|it| (it.1, draft))
        })
    }

    /// Forgets the drafts of a start that does not continue the directories.
    pub(super) fn reject_drafts(&mut self, started_ns: u64) {
        self.drafts.0.retain(|_, draft| draft.started_ns != started_ns);
    }

    /// Whether nothing has come for as long as a lull takes, however few members have called.
    pub(super) fn is_quiet(&self) -> bool {
        self.progressed_at.elapsed() >= LULL
    }

    pub(super) fn is_in_lull(&self) -> bool {
        self.turnout.is_some() && self.is_quiet()
    }

    /// Whether a draft keeps the catch-up from ending. What was released in time was synced by a quorum,
    /// so it cannot be that another quorum is without it.
    pub(super) fn awaits_draft(&self, turnout: Turnout) -> bool {
        let drafts = || self.drafts.beyond(self.state.next_slot());
        turnout.may_have_had_quorum(drafts()) || (drafts().next().is_some() && !self.is_in_lull())
    }
}
