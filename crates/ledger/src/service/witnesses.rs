//! Waiting for witnesses (G22b): after a start, and before a receipt leaves. Each wait is bounded,
//! because forcing must work while the committee is silent.

use std::{
    cmp::Reverse,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::FutureExt;
use larkspur_api::{Refusal, fair_share::Party, server::Connection};
use larkspur_proof::{
    CertifiedHeader, Committee, ForcedReceipt, Height, MemberId, Position, Round, TxId,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::{LONGEST_CATCH_UP_WAIT, Ledger, clock::Reading, rollback::Shown, writer::Command};
use crate::{
    excerpt::{Excerpt, SignedSlots, Wanted},
    witness::{Caller, Challenge, Seen},
};

/// Witnesses try to reach the ledger every 250 ms, so this leaves time for a distant one to connect.
const SHORTEST_START_DELAY: Duration = Duration::from_secs(2);
/// A round trip to a distant member, its pause and its sync.
const LONGEST_RECEIPT_DELAY: Duration = Duration::from_millis(500);
/// How long a witness's call waits for something new.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// A receipt's wait is made of this many, so that a pause of the ledger uses up only one.
const RECEIPT_DELAY_STEPS: u32 = 8;
/// A member that has not called for this long when a receipt's wait runs out is no longer waited for.
const PRESENCE: Duration = Duration::from_secs(2);
/// Runs of slots in one answer. At 70 ms a round trip that is 5 MB/s, and G10 allows 2.9 on average.
const RUNS_IN_AN_ANSWER: usize = 4;
const EVERY_SLOT: Position = Position { round: Round(u64::MAX), offset: u32::MAX };
const NO_PANIC: &str = "nothing panics while the lock is held";

/// A member that has called since the start.
#[derive(Clone, Copy)]
struct Heard {
    at: Instant,
    /// It has synced a round or receipt that covers the slots before this one.
    next_slot: Position,
    /// Silence alone does not end this, as the ledger itself may have been paused.
    is_present: bool,
}

#[derive(Clone, Copy, Default)]
struct Start {
    /// The epoch whose members are counted, and their quorum (G26).
    epoch: u64,
    quorum: usize,
    /// The members that have called.
    calling: usize,
    /// The members whose first call showed a complete memory, and nothing that the directory lacks
    /// and will not take back (G22f).
    vouching: usize,
    /// A certified header has absorbed a round that the directory lacks.
    is_doubted: bool,
    /// The newest certified header that a member has shown during a catch-up.
    certified: Height,
}

pub(super) struct Witnesses {
    pub(super) challenge: Challenge,
    earliest_start: Instant,
    latest_start: Instant,
    receipt_delay: Duration,
    start: watch::Sender<Start>,
    /// By member number.
    heard: Mutex<Vec<Option<Heard>>>,
    /// By member number: the least by which its tokens have been behind the wall clock, during the wait.
    clock_leads_ms: Mutex<Vec<Option<u64>>>,
    /// The highest slot whose receipt may have left, before the start or since.
    newest_slot: watch::Sender<Option<(Position, TxId)>>,
    /// The same, without those that still wait for members. Nobody else is told of them, because a
    /// receipt whose transaction no member holds keeps an old copy from catching up (G22f).
    public_slot: watch::Sender<Option<(Position, TxId)>>,
    /// Receipts for the slots before this one may leave.
    witnessed: watch::Sender<Position>,
}

impl Witnesses {
    pub(super) fn new(committee: &Committee, round: Duration, signing_delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            challenge: Challenge::random(),
            earliest_start: now + SHORTEST_START_DELAY.min(round / 2).min(signing_delay),
            latest_start: now + signing_delay,
            receipt_delay: LONGEST_RECEIPT_DELAY.min(round / 8),
            start: watch::Sender::new(Start {
                epoch: committee.epoch(),
                quorum: committee.quorum(),
                ..Start::default()
            }),
            heard: Mutex::new(vec![None; committee.size()]),
            clock_leads_ms: Mutex::new(vec![None; committee.size()]),
            newest_slot: watch::Sender::default(),
            public_slot: watch::Sender::default(),
            witnessed: watch::Sender::default(),
        }
    }

    /// Counts only this committee's members from now on, unless a later one has taken over.
    pub(super) fn seat(&self, committee: &Committee) {
        let mut heard = self.heard.lock().expect(NO_PANIC);
        let mut leads = self.clock_leads_ms.lock().expect(NO_PANIC);
        if self.start.borrow().epoch < committee.epoch() {
            (*heard, *leads) = (vec![None; committee.size()], vec![None; committee.size()]);
            self.start.send_modify(|start| {
                (start.epoch, start.quorum) = (committee.epoch(), committee.quorum());
                (start.calling, start.vouching) = (0, 0);
            });
        }
    }

    fn quorum(&self) -> usize {
        self.start.borrow().quorum
    }

    /// Resolves once the ledger may sign something new.
    pub(super) async fn until_started(&self) {
        if Instant::now() < self.latest_start {
            if Instant::now() < self.earliest_start {
                sleep_until(self.earliest_start).await;
            }
            let mut start = self.start.subscribe();
            let is_vouched = |start: &Start| start.vouching >= start.quorum && !start.is_doubted;
            _ = timeout_at(self.latest_start, start.wait_for(is_vouched)).await;
        }
    }

    /// Resolves once a quorum of members has called, however long that takes. Returns their epoch.
    pub(super) async fn until_quorum_has_called(&self) -> u64 {
        let mut start = self.start.subscribe();
        let called = start.wait_for(|start| start.calling >= start.quorum).await;
        called.expect("`self` has the sender").epoch
    }

    /// Resolves once the receipt for a slot, which is on disk, may leave.
    pub(super) async fn until_witnessed(&self, slot: Position, id: TxId) {
        self.announce(slot, id);
        self.count();
        let (mut witnessed, step) =
            (self.witnessed.subscribe(), self.receipt_delay / RECEIPT_DELAY_STEPS);
        for _ in 0..RECEIPT_DELAY_STEPS {
            if timeout(step, witnessed.wait_for(|&next| next > slot)).await.is_ok() {
                return self.publish(slot, id);
            }
        }
        for heard in self.heard.lock().expect(NO_PANIC).iter_mut().flatten() {
            heard.is_present &= heard.at.elapsed() < PRESENCE;
        }
        self.publish(slot, id);
    }

    /// Has members told of this slot, unless they are told of a later one.
    pub(super) fn announce(&self, slot: Position, id: TxId) {
        raise(&self.newest_slot, slot, id);
    }

    /// The same, for all witnesses.
    pub(super) fn publish(&self, slot: Position, id: TxId) {
        self.announce(slot, id);
        raise(&self.public_slot, slot, id);
    }

    fn slot_for(&self, party: Party) -> &watch::Sender<Option<(Position, TxId)>> {
        if matches!(party, Party::Member(_)) { &self.newest_slot } else { &self.public_slot }
    }

    fn hear(&self, epoch: u64, member: MemberId, next_slot: Position, vouches: bool) {
        let mut all = self.heard.lock().expect(NO_PANIC);
        if epoch != self.start.borrow().epoch {
            return;
        }
        let heard = Heard { at: Instant::now(), next_slot, is_present: true };
        let before = all[member.index()].replace(heard);
        // A later call may show only what this directory has just told it.
        if before.is_none() {
            self.start.send_modify(|start| {
                start.calling += 1;
                start.vouching += usize::from(vouches);
            });
        }
        drop(all);
        self.count();
    }

    /// Notes a member's clock. If that changes how far a quorum's are behind at least, it calls `report`.
    fn note_clock(&self, epoch: u64, member: MemberId, lead_ms: u64, report: impl FnOnce(u64)) {
        let mut leads = self.clock_leads_ms.lock().expect(NO_PANIC);
        if epoch != self.start.borrow().epoch {
            return;
        }
        let of_quorum = |leads: &[Option<u64>]| {
            let mut known = Vec::from_iter(leads.iter().flatten().copied());
            known.sort_unstable_by_key(|&lead_ms| Reverse(lead_ms));
            known.get(self.quorum() - 1).copied()
        };
        let (before, least) = (of_quorum(&leads), &mut leads[member.index()]);
        // The least, since a call can be delayed or replayed.
        *least = Some(least.map_or(lead_ms, |least| least.min(lead_ms)));
        // Under the lock, so that the reports stay in order.
        if let Some(now) = of_quorum(&leads).filter(|&now| Some(now) != before) {
            report(now);
        }
    }

    /// Finds which slots a quorum has covered, or all the members that are present if they are fewer.
    fn count(&self) {
        let heard = self.heard.lock().expect(NO_PANIC);
        let present = heard.iter().flatten().filter(|it| it.is_present);
        let mut covered = Vec::from_iter(present.map(|heard| heard.next_slot));
        covered.sort_unstable_by_key(|&slot| Reverse(slot));
        covered.truncate(self.quorum());
        let next = covered.pop().unwrap_or(EVERY_SLOT);
        self.witnessed.send_if_modified(|witnessed| std::mem::replace(witnessed, next) != next);
    }
}

fn raise(newest: &watch::Sender<Option<(Position, TxId)>>, slot: Position, id: TxId) {
    newest.send_if_modified(|newest| {
        let is_newer = newest.is_none_or(|(newest, _)| newest < slot);
        *newest = if is_newer { Some((slot, id)) } else { *newest };
        is_newer
    });
}

/// The ledger's answer to a witness.
pub(super) enum Told {
    /// The newest that the ledger has signed, the next part of it for a member's backup (G22e), and
    /// whether the witness must forget what it showed (G22c).
    Newest { newest: Box<Seen>, excerpt: Excerpt, disowned: bool },
    /// It is catching up (G22f).
    Lacking(Wanted),
}

impl Ledger {
    /// During the wait after a start, members' tokens tell the time (G25), however wrong the clock is.
    pub(super) async fn compare_clocks(&self, caller: Caller) {
        if self.witnesses.until_started().now_or_never().is_none()
            && let Caller::Member { epoch, member, time_ms } = caller
            && let Ok(room) = self.commands.reserve().await
            && let lead_ms = Reading::now().wall_ms.saturating_sub(time_ms)
        {
            self.witnesses
                .note_clock(epoch, member, lead_ms, |it| room.send(Command::MembersBehind(it)));
        }
    }

    /// Checks what a witness shows. Returns that, or `None` if it is disowned (G22c).
    pub(super) async fn hear(
        self: &Arc<Self>,
        connection: &Connection,
        caller: Caller,
        seen: Seen,
        header: Option<CertifiedHeader>,
        wanted: Option<Wanted>,
    ) -> Result<Option<Seen>, Refusal> {
        let mut disowned = false;
        if let Some(round) = seen.round.clone() {
            disowned |= self.check_round(connection, round).await? == Shown::Disowned;
        }
        if let Some(receipt) = seen.receipt.clone() {
            disowned |= self.check_receipt(connection, receipt).await? == Shown::Disowned;
        }
        // Epochs (G26): a header of an epoch that has not been opened here cannot be verified.
        if let Some(header) = header.filter(|it| it.header.epoch <= self.committee().epoch()) {
            if caller != Caller::Unproven {
                self.note_certified(connection, header.clone()).await?;
            }
            if header.header.round() > seen.number() {
                self.check_absorbed(connection, header).await?;
            }
        }
        let seen = if disowned { Seen::default() } else { seen };
        if let (Party::Member(_), Caller::Member { epoch, member, .. }) = (connection.party, caller)
        {
            // A receipt is of no use to an old copy without its transaction (G22e).
            let backed_up = wanted.and_then(|wanted| wanted.slot).unwrap_or(EVERY_SLOT);
            self.witnesses.hear(epoch, member, seen.next_slot().min(backed_up), seen.is_complete);
        }
        Ok((!disowned).then_some(seen))
    }

    /// Answers a witness that has been [heard](Self::hear). If it will `wait`, that is for news.
    pub(super) async fn tell(
        self: &Arc<Self>,
        connection: &Connection,
        seen: Option<Seen>,
        wanted: Option<Wanted>,
        wait: bool,
    ) -> Result<Told, Refusal> {
        let disowned = seen.is_none();
        let mut unchanged = seen.filter(|_| wait);
        let wanted = wanted.filter(|_| matches!(connection.party, Party::Member(_)));
        loop {
            self.unless_catching_up(self.wait_while_provisional()).await?;
            if let Some(wanted) = self.tip.borrow().wanted {
                return Ok(Told::Lacking(wanted));
            }
            let newest = self.newest_signed(connection.party);
            let excerpt = match wanted {
                Some(wanted) => self.excerpt(connection, wanted, &newest).await?,
                None => Excerpt::default(),
            };
            let Some(seen) = unchanged.take().filter(|_| excerpt.is_empty()) else {
                return Ok(Told::Newest { newest: Box::new(newest), excerpt, disowned });
            };
            _ = timeout(LONGEST_HOLD, self.until_newer_than(&seen, connection.party)).await;
        }
    }

    /// It goes no further than `newest`, so a member's memory always covers its backup.
    async fn excerpt(
        self: &Arc<Self>,
        connection: &Connection,
        wanted: Wanted,
        newest: &Seen,
    ) -> Result<Excerpt, Refusal> {
        let (last, end) = (newest.number().0, newest.next_slot());
        let first = wanted.round.0.max(last.saturating_sub(Excerpt::KEPT_ROUNDS) + 1);
        let from = wanted.slot.filter(|&from| from < end);
        if first > last && from.is_none() {
            return Ok(Excerpt::default());
        }
        let read = move |ledger: &Self| {
            // A damaged round must not keep a member from being a witness.
            let rounds = (first..=last).take(Excerpt::MAX_ROUNDS);
            let rounds = rounds.filter_map(|round| ledger.rounds.get(Round(round)).ok()).collect();
            let (network, mut slots) = (ledger.committee().network(), Vec::<SignedSlots>::new());
            for _ in 0..RUNS_IN_AN_ANSWER {
                let Some(from) = slots.last().map(SignedSlots::end).or(from) else { break };
                slots.extend(ledger.slots.sign((from, end), network, &ledger.key));
            }
            Ok(Excerpt { rounds, slots })
        };
        self.blocking(connection, read).await
    }

    fn verify(&self, certified: &CertifiedHeader) -> Result<(), Refusal> {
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
    pub(super) async fn until_posted_again(&self) {
        let (certified, mut tip) = (self.witnesses.start.borrow().certified, self.tip.clone());
        loop {
            let posted = tip.borrow().posted.height;
            let grows = tip.wait_for(|tip| tip.posted.height > posted).map(|found| found.is_ok());
            if posted >= certified || timeout(LONGEST_CATCH_UP_WAIT, grows).await != Ok(true) {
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
        let is_starting = Instant::now() < self.witnesses.latest_start;
        if is_starting && round > self.tip.borrow().round() && !start.borrow().is_doubted {
            let verify = move |ledger: &Self| ledger.verify(&certified);
            self.blocking(connection, verify).await?;
            tracing::error!(%round, "the committee has absorbed a round that this directory lacks");
            start.send_modify(|start| start.is_doubted = true);
        }
        Ok(())
    }

    async fn until_newer_than(&self, seen: &Seen, party: Party) {
        let (mut tip, mut slots) = (self.tip.clone(), self.witnesses.slot_for(party).subscribe());
        tokio::select! {
            _ = tip.wait_for(|tip| tip.round() > seen.number()) => {}
            _ = slots.wait_for(|newest| newest.is_some_and(|it| it.0 >= seen.next_slot())) => {}
        }
    }

    fn newest_signed(&self, party: Party) -> Seen {
        // Until its own wait is over, this may be an old copy.
        let is_complete = matches!(self.wait_for_start_delay().now_or_never(), Some(Ok(())));
        let (newest, network) =
            (*self.witnesses.slot_for(party).borrow(), self.committee().network());
        let tip = self.tip.borrow().clone();
        let open = newest.filter(|(slot, _)| slot.round > tip.round());
        let receipt = open.map(|(slot, id)| ForcedReceipt::sign(network, id, slot, &self.key));
        Seen { round: tip.final_round, receipt, is_complete }
    }
}
