//! Hearing witnesses, and waiting for them after a start (G22b). That wait is bounded, because forcing
//! must work while the committee is silent.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use futures::FutureExt;
use larkspur_api::{Refusal, fair_share::Party, server::Connection};
use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Committee, Height, MemberId, MemberSet, Position,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    LONGEST_CATCH_UP_WAIT, Ledger,
    clock::Reading,
    rollback::Shown,
    run_note::Note,
    writer::{Command, Holder, Turnout},
};
use crate::{
    draft::{Draft, StartNumber},
    excerpt::Wanted,
    witness::{Caller, Challenge, Seen},
};

/// Witnesses try to reach the ledger every 250 ms, so this leaves time for a distant one to connect.
const SHORTEST_START_DELAY: Duration = Duration::from_secs(2);
/// Only a quorum that vouches cuts the wait shorter than this, which lets members start after a power cut.
const HURRIED_START_DELAY: Duration = Duration::from_secs(20);
/// Waits are counted in steps of this length. A step counts for twice that at most, so a pause of the
/// ledger, during which it hears nobody, does not use them up.
const STEP: Duration = Duration::from_millis(50);

/// The longest waits for members, apart from that after a start.
#[derive(Clone, Copy, Debug)]
pub struct Waits {
    /// For a quorum to sync a round or a receipt (G22h). Short rounds shorten it.
    pub release: Duration,
    /// For the members beyond a quorum to call, before a catch-up ends (G22f).
    pub all_members: Duration,
}

/// Together they are less than a client waits for an answer.
impl Default for Waits {
    fn default() -> Self {
        Self { release: Duration::from_secs(5), all_members: Duration::from_secs(15) }
    }
}

/// What a witness shows, and asks for.
pub(super) struct Call {
    pub(super) seen: Seen,
    /// It is signed by the present key.
    pub(super) draft: Option<Draft>,
    /// The caller has shown a retired key's draft instead, which it must forget (H7).
    pub(super) has_retired_draft: bool,
    pub(super) start_number: Option<StartNumber>,
    pub(super) header: Option<CertifiedHeader>,
    pub(super) wanted: Option<Wanted>,
    /// The answer may wait for news.
    pub(super) waits: bool,
}

impl Call {
    /// That of its draft, or 0.
    pub(super) fn rank(&self) -> u64 {
        self.draft.as_ref().map_or(0, |it| it.rank)
    }
}

#[derive(Clone, Copy)]
struct Start {
    /// How long the ledger has listened so far.
    listened: Duration,
    /// How long it had listened in earlier starts.
    listened_before: Duration,
    /// How long it listens if no quorum vouches.
    longest: Duration,
    /// The epoch whose members are counted, and their quorum (G26).
    epoch: u64,
    quorum: usize,
    /// The members that have called.
    called: MemberSet,
    /// The members whose first call showed a complete memory, and nothing that the directory lacks
    /// and will not take back (G22f).
    vouching: usize,
    /// A certified header has absorbed a round that the directory lacks.
    is_doubted: bool,
    /// The newest certified header that a member has shown during a catch-up.
    certified: Height,
    /// The last batch that is settled by a round which a witness has shown.
    settled: Height,
    /// The members whose logs are in a later epoch, by their own word.
    in_later_epoch: MemberSet,
}

pub(super) struct Witnesses {
    pub(super) challenge: Challenge,
    /// See [`Draft::started_ns`].
    started_ns: OnceLock<u64>,
    pub(super) waits: Waits,
    began: Instant,
    round_length: Duration,
    signing_delay: Duration,
    /// How long the wait took, once it is over.
    waited: watch::Sender<Option<Duration>>,
    start: watch::Sender<Start>,
}

impl Witnesses {
    pub(super) fn new(
        committee: &Committee,
        round_length: Duration,
        signing_delay: Duration,
    ) -> Self {
        Self {
            challenge: Challenge::random(),
            started_ns: OnceLock::new(),
            waits: Waits::default(),
            began: Instant::now(),
            round_length,
            signing_delay,
            waited: watch::Sender::new(signing_delay.is_zero().then_some(Duration::ZERO)),
            start: watch::Sender::new(Start {
                listened: Duration::ZERO,
                listened_before: Duration::ZERO,
                longest: signing_delay,
                epoch: committee.epoch(),
                quorum: committee.quorum(),
                called: MemberSet::default(),
                vouching: 0,
                is_doubted: false,
                certified: Height(0),
                settled: Height(0),
                in_later_epoch: MemberSet::default(),
            }),
        }
    }

    fn seat(&self, committee: &Committee) {
        self.start.send_if_modified(|start| {
            let is_new = start.epoch < committee.epoch();
            if is_new {
                (start.epoch, start.quorum) = (committee.epoch(), committee.quorum());
                (start.called, start.vouching, start.in_later_epoch) = Default::default();
            }
            is_new
        });
    }

    /// Counts the waits of earlier starts on these directories (G22j).
    pub(super) fn resume(&self, note: &Note) {
        self.start.send_modify(|start| start.listened_before = note.waited(self.signing_delay));
    }

    /// How long this start and earlier ones have listened. `None` once the wait is over.
    pub(super) fn listened(&self) -> Option<Duration> {
        let start = *self.start.borrow();
        self.is_starting().then(|| start.listened_before + start.listened)
    }

    /// The clock is read only for the first draft, as it is often wrong while a machine boots.
    pub(super) fn started_ns(&self) -> u64 {
        let now_ns = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        *self.started_ns.get_or_init(now_ns)
    }

    /// Whether this start has signed `draft`.
    pub(super) fn is_own(&self, draft: &Draft) -> bool {
        self.started_ns.get() == Some(&draft.started_ns)
    }

    /// The members of the ledger's committee that have called since the start.
    pub(super) fn called(&self) -> MemberSet {
        self.start.borrow().called
    }

    /// Resolves once the ledger may sign something new.
    pub(super) async fn until_started(&self) {
        // It fails only without a sender, and `self` has that.
        if self.is_starting() {
            _ = self.waited.subscribe().wait_for(Option::is_some).await;
        }
    }

    pub(super) fn is_starting(&self) -> bool {
        self.waited.borrow().is_none()
    }

    /// Waits for witnesses after a start, from when the port is served. If no quorum vouches, it calls
    /// `give_up` before anything can be signed.
    async fn listen(&self, give_up: impl FnOnce()) {
        let shortest = SHORTEST_START_DELAY.min(self.round_length / 2);
        loop {
            let start = *self.start.borrow();
            let may_shorten = start.listened >= shortest && !start.is_doubted;
            let before = if may_shorten { start.listened_before } else { Duration::ZERO };
            if before + start.listened >= start.longest {
                break give_up();
            }
            if may_shorten && start.vouching >= start.quorum {
                break;
            }
            let counted = step(start.longest - start.listened).await;
            self.start.send_modify(|start| start.listened += counted);
        }
        let listened = self.start.borrow().listened;
        self.waited.send_replace(Some(listened));
    }

    /// Ends the wait after a start `within` this time, or as soon after that as is allowed.
    pub(super) fn hurry(&self, within: Duration) {
        self.start.send_if_modified(|it| {
            it.longest =
                it.longest.min(it.listened.saturating_add(within).max(HURRIED_START_DELAY));
            // The next step notices.
            false
        });
    }

    /// Forcing takes two rounds at most (P8). One is for the open round to close. In the first two after
    /// a start, the other must also cover the wait for witnesses.
    pub(super) fn longest_release_delay(&self) -> Duration {
        let round = self.round_length;
        let waited = self.waited.borrow().filter(|_| self.began.elapsed() < 2 * round);
        let slack = (round * 7 / 8).saturating_sub(waited.unwrap_or_default());
        slack.clamp(round / 8, round / 2).min(self.waits.release)
    }

    /// Resolves once `enough` holds, however long that takes.
    async fn until(&self, enough: impl Fn(&Start) -> bool) -> Start {
        *self.start.subscribe().wait_for(enough).await.expect("`self` has the sender")
    }

    fn hear(&self, epoch: u64, member: MemberId, vouches: bool) {
        self.start.send_if_modified(|start| {
            // A later call may show only what this directory has just told it.
            let is_first = epoch == start.epoch && !start.called.contains(member);
            if is_first {
                start.called.insert(member);
                start.vouching += usize::from(vouches);
            }
            is_first
        });
    }

    fn note_later_epoch(&self, epoch: u64, member: MemberId) {
        self.start.send_if_modified(|start| {
            if epoch == start.epoch {
                start.in_later_epoch.insert(member);
            }
            false
        });
    }
}

/// The member whose word a call is, if any (G22g).
pub(super) fn holder(connection: &Connection, caller: Caller) -> Holder {
    match (connection.party, caller) {
        (Party::Member(_), Caller::Member { epoch, member, .. }) => Some((epoch, member)),
        _ => None,
    }
}

/// Sleeps for one [`STEP`], or for what is `left` of a wait. Returns the time that counts.
async fn step(left: Duration) -> Duration {
    let began = Instant::now();
    sleep(STEP.min(left)).await;
    began.elapsed().min(2 * STEP)
}

impl Ledger {
    /// Counts only the members of the posted log's committee from now on (G26), and returns it.
    pub(super) fn seat_witnesses(&self) -> Arc<Committee> {
        let committee = self.committee();
        self.witnesses.seat(&committee);
        self.release.seat(&committee, !self.witnesses.signing_delay.is_zero());
        committee
    }

    /// Tells the writer when the wait after a start is over, and how many members have called (G22f).
    pub(super) async fn report_witnesses(&self) {
        let witnesses = &self.witnesses;
        let started = async {
            witnesses.listen(|| self.release.expect_no_more()).await;
            _ = self.commands.send(Command::Adopt).await;
        };
        let (mut start, ()) = tokio::join!(self.until_members_have_called(), started);
        loop {
            self.until_posted_again().await;
            // What retired members have posted again may lead to their successors, who have seen more.
            if self.seat_witnesses().epoch() == start.epoch {
                break;
            }
            start = self.until_members_have_called().await;
        }
        loop {
            let Start { epoch, called, quorum, .. } = start;
            _ = self.commands.send(Command::Heard(Turnout { epoch, called, quorum })).await;
            start = witnesses.until(|it| (it.epoch, it.called) != (epoch, called)).await;
        }
    }

    /// It waits for a quorum without a bound. Any one of the others may hold what was released while
    /// the rest were out of reach, so it waits for those too, for a while.
    async fn until_members_have_called(&self) -> Start {
        let (witnesses, is_quorum) = (&self.witnesses, |it: &Start| it.called.len() >= it.quorum);
        witnesses.until(is_quorum).await;
        let size = self.committee().size();
        let mut left = witnesses.waits.all_members;
        while !left.is_zero() && witnesses.called().len() < size {
            left = left.saturating_sub(step(left).await);
        }
        witnesses.until(is_quorum).await
    }

    /// Whether a catch-up must not take this batch yet, as it closes an epoch whose members have not been
    /// heard (G22f). Unless it has settled, their successors may never have seen what they synced.
    pub(super) fn awaits_leavers(&self, batch: &Batch) -> bool {
        let is_catching_up = self.tip.borrow().wanted.is_some();
        if !is_catching_up || ClosingProof::of(batch).is_none() || self.disowned_through.0 > 0 {
            return false;
        }
        let (start, header) = (*self.witnesses.start.borrow(), batch.header());
        let are_heard = start.epoch == header.epoch && start.called.len() >= start.quorum;
        !are_heard && header.height > start.settled
    }

    /// Members' tokens tell the time (G25), however wrong the clock is.
    pub(super) async fn compare_clocks(&self, committee: &Committee, caller: Caller) {
        let Caller::Member { member, time_ms, .. } = caller else { return };
        self.member_clocks.note(committee, member, Reading { wall_ms: time_ms, ..Reading::now() });
        if self.witnesses.is_starting() {
            _ = self.commands.send(Command::CompareClocks).await;
        }
    }

    /// Checks what a witness shows. Says whether it must forget that, as it is disowned (G22c).
    pub(super) async fn hear(
        self: &Arc<Self>,
        connection: &Connection,
        caller: Caller,
        call: &Call,
    ) -> Result<bool, Refusal> {
        let (seen, mut disowned) = (&call.seen, call.has_retired_draft);
        let holder = holder(connection, caller);
        if let Some(round) = seen.round.clone() {
            let settled = round.header.settled_height;
            disowned |= self.check_round(connection, round).await? == Shown::Disowned;
            if !disowned && settled > self.witnesses.start.borrow().settled {
                self.witnesses.start.send_modify(|it| it.settled = it.settled.max(settled));
            }
        }
        if let Some(receipt) = seen.receipt.clone() {
            disowned |= self.check_receipt(connection, receipt).await? == Shown::Disowned;
        }
        if let Some(draft) = call.draft.clone() {
            self.check_draft(connection, holder, draft).await?;
        }
        // Epochs (G26): a header of an epoch that has not been opened here cannot be verified.
        let committee = self.committee();
        if let Some(header) = call.header.clone().filter(|it| it.header.epoch <= committee.epoch())
        {
            if caller != Caller::Unproven {
                self.note_certified(connection, header.clone()).await?;
            }
            if header.header.round() > seen.number() {
                self.check_absorbed(connection, header).await?;
            }
        }
        if let Some((epoch, member)) = holder {
            let reach = if disowned { Position::default() } else { self.reach(call) };
            // What is allowed to leave never falls again, so no word may count for what is not written yet.
            let reach = reach.min(self.tip.borrow().written);
            // A slot is of no use to an old copy without its transaction (G22e).
            let synced = self.slots.backed_up(call.wanted.and_then(|it| it.slot), reach);
            if let Some(number) = call.start_number.as_ref().filter(|it| self.release.is_rival(it))
                && number.signed_by(&committee).is_present()?
            {
                self.release.outbid(number);
            }
            self.release.hear(epoch, member, synced, call);
            if call.header.as_ref().is_some_and(|it| it.header.epoch > epoch) {
                self.witnesses.note_later_epoch(epoch, member);
            }
            self.witnesses.hear(epoch, member, seen.is_complete && !disowned);
            if self.witnesses.called().len() == committee.size() {
                self.witnesses.hurry(Duration::ZERO);
            }
        }
        Ok(disowned)
    }

    /// What a catch-up asks this caller for (G22f). Offered slots are not written at once, so a caller goes on
    /// where its offer has ended. One that may vouch for slots, or hold rivals of them, is asked for them all.
    pub(super) fn wanted_from(
        &self,
        call: &Call,
        offered_until: Option<Position>,
        wanted: Wanted,
    ) -> Wanted {
        let next = self.tip.borrow().written;
        let shown = call.draft.iter().map(|it| it.end).fold(call.seen.next_slot(), Position::max);
        let going_on = offered_until.filter(|&it| it.round == next.round && it > next);
        Wanted { slot: going_on.or((shown > next).then_some(next)).or(wanted.slot), ..wanted }
    }

    /// The first position that a witness's memory says nothing about.
    pub(super) fn reach(&self, call: &Call) -> Position {
        call.seen.next_slot().max(self.reach_of(call.draft.as_ref()))
    }

    /// Only a draft of this start counts, because one of an earlier start would lose to any rival since.
    pub(super) fn reach_of(&self, draft: Option<&Draft>) -> Position {
        let own = draft.filter(|it| self.witnesses.is_own(it));
        own.map(|it| it.end).unwrap_or_default()
    }

    pub(super) fn verify(&self, certified: &CertifiedHeader) -> Result<(), Refusal> {
        Ok(certified.verify(self.committees().of(&certified.header)?)?)
    }

    async fn note_certified(
        self: &Arc<Self>,
        connection: &Connection,
        certified: CertifiedHeader,
    ) -> Result<(), Refusal> {
        let (height, start) = (certified.header.height, &self.witnesses.start);
        let is_catching_up = self.tip.borrow().wanted.is_some();
        let is_member = matches!(connection.party, Party::Member(_));
        if is_catching_up && is_member && height > start.borrow().certified {
            let verify = move |ledger: &Self| ledger.verify(&certified);
            self.blocking(connection, verify).await?;
            start.send_modify(|start| start.certified = start.certified.max(height));
        }
        Ok(())
    }

    /// An old copy may have acknowledged any batch that members have shown so far (G22f). It waits for
    /// those only while posts come, because a certificate must not stop forcing.
    async fn until_posted_again(&self) {
        let (certified, mut tip) = (self.witnesses.start.borrow().certified, self.tip.clone());
        loop {
            let posted = tip.borrow().posted.height;
            let grows = tip.wait_for(|tip| tip.posted.height > posted).map(|found| found.is_ok());
            // Headers of a later epoch cannot be verified yet, so it takes an honest member's word.
            let max_faulty = self.seat_witnesses().max_faulty();
            let is_closed = self.witnesses.start.borrow().in_later_epoch.len() > max_faulty;
            let is_level = posted >= certified && !is_closed;
            if is_level || timeout(LONGEST_CATCH_UP_WAIT, grows).await != Ok(true) {
                return;
            }
        }
    }

    /// A certified header that has absorbed an unknown round means an old copy, or a Byzantine
    /// quorum. So it makes the wait after a start as long as silence would, and no longer.
    async fn check_absorbed(
        self: &Arc<Self>,
        connection: &Connection,
        certified: CertifiedHeader,
    ) -> Result<(), Refusal> {
        let (round, start) = (certified.header.round(), &self.witnesses.start);
        let is_starting = self.witnesses.is_starting();
        if is_starting && round > self.tip.borrow().round() && !start.borrow().is_doubted {
            let verify = move |ledger: &Self| ledger.verify(&certified);
            self.blocking(connection, verify).await?;
            tracing::error!(%round, "the committee has absorbed a round that this directory lacks");
            start.send_modify(|start| start.is_doubted = true);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[tokio::test]
    async fn a_pause_does_not_use_up_the_wait_after_a_start() {
        let longest = 8 * STEP;
        let witnesses = Witnesses::new(&Fixture::new(4).committee, longest, longest);
        let mut listen = pin!(witnesses.listen(|| ()));
        assert!(poll!(&mut listen).is_pending());
        // The wait does not run meanwhile, as in a process that is stopped.
        sleep(2 * longest).await;
        assert!(poll!(&mut listen).is_pending() && witnesses.is_starting());
        listen.await;
        assert!(!witnesses.is_starting());
    }
}
