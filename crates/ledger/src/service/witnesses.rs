//! Waiting for witnesses (G22b): after a start, and before a receipt leaves. Each wait is bounded,
//! because forcing must work while the committee is silent.

use std::{
    cmp::Reverse,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use futures::FutureExt;
use larkspur_api::{Refusal, fair_share::Party, server::Connection};
use larkspur_proof::{CertifiedHeader, Committee, ForcedReceipt, MemberId, Position, Round, TxId};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::{Ledger, rollback::Shown};
use crate::witness::Seen;

/// Witnesses try to reach the ledger every 250 ms, so this leaves time for a distant one to connect.
const SHORTEST_START_DELAY: Duration = Duration::from_secs(2);
/// A round trip to a distant member, its pause and its sync.
const LONGEST_RECEIPT_DELAY: Duration = Duration::from_millis(500);
/// How long a witness's call waits for something new.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// A member that has not called for this long is not waited for.
const PRESENCE: Duration = Duration::from_secs(2);
const EVERY_SLOT: Position = Position { round: Round(u64::MAX), offset: u32::MAX };
const NO_PANIC: &str = "nothing panics while the lock is held";

/// A member that has called since the start.
#[derive(Clone, Copy)]
struct Heard {
    at: Instant,
    /// It has synced a round or receipt that covers the slots before this one.
    next_slot: Position,
}

#[derive(Clone, Copy, Default)]
struct Start {
    /// The members whose first call showed a complete memory, and nothing that the directory lacks.
    vouching: usize,
    /// A certified header has absorbed a round that the directory lacks.
    is_doubted: bool,
}

pub(super) struct Witnesses {
    quorum: usize,
    earliest_start: Instant,
    latest_start: Instant,
    /// When the wait was first found to be over.
    started_at: OnceLock<Instant>,
    receipt_delay: Duration,
    start: watch::Sender<Start>,
    /// By member number.
    heard: Mutex<Vec<Option<Heard>>>,
    /// The highest slot whose receipt may have left, before the start or since.
    newest_slot: watch::Sender<Option<(Position, TxId)>>,
    /// Receipts for the slots before this one may leave.
    witnessed: watch::Sender<Position>,
}

impl Witnesses {
    pub(super) fn new(committee: &Committee, round: Duration, signing_delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            quorum: committee.quorum(),
            earliest_start: now + SHORTEST_START_DELAY.min(round / 2).min(signing_delay),
            latest_start: now + signing_delay,
            started_at: OnceLock::new(),
            receipt_delay: LONGEST_RECEIPT_DELAY.min(round / 8),
            start: watch::Sender::default(),
            heard: Mutex::new(vec![None; committee.size()]),
            newest_slot: watch::Sender::default(),
            witnessed: watch::Sender::default(),
        }
    }

    /// Resolves once the ledger may sign something new.
    pub(super) async fn until_started(&self) {
        if Instant::now() < self.latest_start {
            if Instant::now() < self.earliest_start {
                sleep_until(self.earliest_start).await;
            }
            let mut start = self.start.subscribe();
            let is_vouched = |start: &Start| start.vouching >= self.quorum && !start.is_doubted;
            _ = timeout_at(self.latest_start, start.wait_for(is_vouched)).await;
        }
        self.started_at.get_or_init(Instant::now);
    }

    /// Resolves once the receipt for a slot, which is on disk, may leave.
    pub(super) async fn until_witnessed(&self, slot: Position, id: TxId) {
        self.announce(slot, id);
        self.count();
        let mut witnessed = self.witnessed.subscribe();
        _ = timeout(self.receipt_delay, witnessed.wait_for(|&next| next > slot)).await;
    }

    /// Has witnesses told of this slot, unless they are told of a later one.
    pub(super) fn announce(&self, slot: Position, id: TxId) {
        self.newest_slot.send_if_modified(|newest| {
            let is_newer = newest.is_none_or(|(newest, _)| newest < slot);
            *newest = if is_newer { Some((slot, id)) } else { *newest };
            is_newer
        });
    }

    fn hear(&self, member: MemberId, next_slot: Position, vouches: bool) {
        let heard = Heard { at: Instant::now(), next_slot };
        let before = self.heard.lock().expect(NO_PANIC)[member.index()].replace(heard);
        // A later call may show only what this directory has just told it.
        if before.is_none() && vouches {
            self.start.send_modify(|start| start.vouching += 1);
        }
        self.count();
    }

    /// Finds which slots a quorum has covered, or all the members that are present if they are fewer.
    fn count(&self) {
        let heard = self.heard.lock().expect(NO_PANIC);
        // A call may have been held throughout the wait, so that time does not count.
        let is_just_started = self.started_at.get().is_some_and(|at| at.elapsed() < PRESENCE);
        let present =
            heard.iter().flatten().filter(|it| is_just_started || it.at.elapsed() < PRESENCE);
        let mut covered = Vec::from_iter(present.map(|heard| heard.next_slot));
        covered.sort_unstable_by_key(|&slot| Reverse(slot));
        covered.truncate(self.quorum);
        let next = covered.pop().unwrap_or(EVERY_SLOT);
        self.witnessed.send_if_modified(|witnessed| std::mem::replace(witnessed, next) != next);
    }
}

impl Ledger {
    /// Checks what a witness shows. Returns the newest that the ledger has signed, and whether the
    /// witness must forget what it showed (G22c).
    pub(super) async fn witness(
        self: &Arc<Self>,
        connection: &Connection,
        seen: Seen,
        header: Option<CertifiedHeader>,
        wait: bool,
    ) -> Result<(Seen, bool), Refusal> {
        let mut disowned = false;
        if let Some(round) = seen.round.clone() {
            disowned |= self.check_round(connection, round).await? == Shown::Disowned;
        }
        if let Some(receipt) = seen.receipt.clone() {
            disowned |= self.check_receipt(connection, receipt).await? == Shown::Disowned;
        }
        if let Some(header) = header {
            self.check_absorbed(connection, header).await?;
        }
        let seen = if disowned { Seen::default() } else { seen };
        if let Some(receipt) = &seen.receipt {
            self.witnesses.announce(receipt.position, receipt.id);
        }
        if let Party::Member(member) = connection.party {
            self.witnesses.hear(member, seen.next_slot(), seen.is_complete);
        }
        self.wait_while_provisional().await?;
        if wait && !disowned {
            _ = timeout(LONGEST_HOLD, self.until_newer_than(&seen)).await;
        }
        Ok((self.newest_signed(), disowned))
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
            let verify = move |ledger: &Self| Ok(certified.verify(&ledger.committee)?);
            self.blocking(connection, verify).await?;
            tracing::error!(%round, "the committee has absorbed a round that this directory lacks");
            start.send_modify(|start| start.is_doubted = true);
        }
        Ok(())
    }

    async fn until_newer_than(&self, seen: &Seen) {
        let (mut tip, mut slots) = (self.tip.clone(), self.witnesses.newest_slot.subscribe());
        tokio::select! {
            _ = tip.wait_for(|tip| tip.round() > seen.number()) => {}
            _ = slots.wait_for(|newest| newest.is_some_and(|it| it.0 >= seen.next_slot())) => {}
        }
    }

    fn newest_signed(&self) -> Seen {
        // Until its own wait is over, this may be an old copy.
        let is_complete = matches!(self.wait_for_start_delay().now_or_never(), Some(Ok(())));
        let (newest, network) = (*self.witnesses.newest_slot.borrow(), self.committee.network());
        let tip = self.tip.borrow().clone();
        let open = newest.filter(|(slot, _)| slot.round > tip.round());
        let receipt = open.map(|(slot, id)| ForcedReceipt::sign(network, id, slot, &self.key));
        Seen { round: tip.final_round, receipt, is_complete }
    }
}
