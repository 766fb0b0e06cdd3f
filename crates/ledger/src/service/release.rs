//! Release (G22h): a round or a receipt leaves the ledger only once a quorum of members has synced its
//! draft. The wait is bounded, because forcing must work while the committee is silent. The run note
//! must then have it too (G22j).
//!
//! Rounds and slots form one sequence, in which a round comes after its slots. So one position says how
//! far that sequence is written, how far a member has synced it, or how far it is released.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_proof::{Committee, FinalRound, MemberId, Position, Round};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{Ledger, witnesses::Call};
use crate::draft::StartNumber;

/// The wait is made of this many steps, so that a pause of the ledger uses up only one.
const STEPS: u32 = 8;
/// A member that has not called for this long when a wait runs out is no longer waited for.
const PRESENCE: Duration = Duration::from_secs(2);

/// The position that follows `round` and its slots.
pub(super) fn end_of(round: Round) -> Position {
    Position { round: round.next(), offset: 0 }
}

/// What a member's last call showed.
#[derive(Clone, Copy)]
struct Heard {
    at: Instant,
    /// It has synced all that is before this position.
    synced: Position,
    /// Silence alone does not end this, as the ledger itself may have been paused.
    is_present: bool,
    /// The number of this start that it has synced, if any.
    number: Option<u64>,
    /// The number that it has synced, of whichever start.
    any_number: u64,
    /// That of its draft.
    rank: u64,
}

struct Members {
    epoch: u64,
    quorum: usize,
    /// By member number.
    heard: Vec<Option<Heard>>,
    /// Whether those that have not called yet count as present.
    expects_all: bool,
    /// The number that this start proposes (G22i).
    number: u64,
}

impl Members {
    /// A new committee may not know the numbers of the last, so each epoch has higher ones.
    fn new(committee: &Committee, expects_all: bool, last_number: u64) -> Self {
        let (epoch, heard) = (committee.epoch(), vec![None; committee.size()]);
        let number = last_number.max(epoch << 32) + 1;
        Self { epoch, quorum: committee.quorum(), heard, expects_all, number }
    }

    /// How many are present.
    fn present(&self) -> usize {
        self.heard.iter().filter(|it| it.map_or(self.expects_all, |it| it.is_present)).count()
    }

    /// How far a quorum has synced, or all the members that are present if they are fewer. `None` if
    /// none is present.
    fn synced(&self) -> Option<Position> {
        let needs_rank = self.present() >= self.quorum;
        let counted = |it: &Heard| match needs_rank && it.rank < self.number {
            true => Position::default(),
            false => it.synced,
        };
        let mut synced = Vec::from_iter(self.heard.iter().filter_map(|heard| match heard {
            Some(heard) => heard.is_present.then(|| counted(heard)),
            None => self.expects_all.then(Position::default),
        }));
        synced.sort_unstable_by_key(|&position| Reverse(position));
        synced.truncate(self.quorum);
        synced.pop()
    }
}

/// The lower of the two is released.
struct Limits {
    /// How far members need not be waited for any more.
    allowed: Position,
    /// How far the run note is synced, if there is one.
    noted: Option<Position>,
}

pub(super) struct Release {
    members: Mutex<Members>,
    released: watch::Sender<Position>,
    limits: watch::Sender<Limits>,
    /// See [`StartNumber::start`].
    start: u64,
    /// The last number of this start that a quorum has synced, or 0. It changes under the lock of `members`.
    pub(super) rank: watch::Sender<u64>,
}

impl Release {
    /// If it `expects_all`, members are waited for before they have called.
    pub(super) fn new(committee: &Committee, expects_all: bool) -> Self {
        Self {
            members: Members::new(committee, expects_all, 0).into(),
            released: watch::Sender::new(end_of(Round(0))),
            limits: watch::Sender::new(Limits { allowed: end_of(Round(0)), noted: None }),
            start: rand::random(),
            rank: watch::Sender::new(0),
        }
    }

    /// The fields of the [`StartNumber`] that members should sync.
    pub(super) fn start_number(&self) -> (u64, u64) {
        (self.members().number, self.start)
    }

    /// A quorum has synced this number or higher ones, so any later start ranks above it.
    pub(super) fn number_of_a_quorum(&self) -> u64 {
        let members = self.members();
        let mut numbers = Vec::from_iter(members.heard.iter().flatten().map(|it| it.any_number));
        numbers.sort_unstable_by_key(|&number| Reverse(number));
        numbers.get(members.quorum - 1).copied().unwrap_or(0)
    }

    /// Whether another start has proposed a number that is as high.
    pub(super) fn is_rival(&self, shown: &StartNumber) -> bool {
        shown.start != self.start && shown.number >= self.members().number
    }

    /// Proposes a higher number than a verified rival. Once a quorum has synced one, that stays, as it
    /// is higher than any that another quorum has synced.
    pub(super) fn outbid(&self, rival: &StartNumber) {
        let mut members = self.members();
        if members.number != *self.rank.borrow() {
            members.number = members.number.max(rival.number + 1);
        }
    }

    /// The rounds and the receipts before this position may leave.
    pub(super) fn position(&self) -> Position {
        *self.released.borrow()
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Position> {
        self.released.subscribe()
    }

    pub(super) fn allowed(&self) -> Position {
        self.limits.borrow().allowed
    }

    pub(super) async fn until_allowed_beyond(&self, position: Position) {
        _ = self.limits.subscribe().wait_for(|it| it.allowed > position).await;
    }

    pub(super) fn raise(&self, to: Position) {
        if to > self.allowed() {
            self.change_limits(|limits| limits.allowed = limits.allowed.max(to));
        }
    }

    pub(super) fn set_noted(&self, noted: Position) {
        self.change_limits(|limits| limits.noted = Some(noted));
    }

    fn change_limits(&self, change: impl FnOnce(&mut Limits)) {
        self.limits.send_modify(|limits| {
            change(limits);
            let to = limits.noted.map_or(limits.allowed, |it| it.min(limits.allowed));
            self.released.send_if_modified(|it| std::mem::replace(it, to.max(*it)) < to);
        });
    }

    /// Counts only this committee's members from now on, unless a later one has taken over (G26).
    pub(super) fn seat(&self, committee: &Committee, expects_all: bool) {
        let mut members = self.members();
        if members.epoch < committee.epoch() {
            *members = Members::new(committee, expects_all, members.number);
        }
    }

    /// No longer waits for members that have not called.
    pub(super) fn expect_no_more(&self) {
        self.members().expects_all = false;
    }

    pub(super) fn hear(&self, epoch: u64, member: MemberId, synced: Position, call: &Call) {
        let mut members = self.members();
        if epoch == members.epoch {
            let own = call.start_number.as_ref().filter(|it| it.start == self.start);
            members.heard[member.index()] = Some(Heard {
                at: Instant::now(),
                synced,
                is_present: true,
                number: own.map(|it| it.number),
                any_number: call.start_number.as_ref().map_or(0, |it| it.number),
                rank: call.rank(),
            });
            let number = members.number;
            let holders = members.heard.iter().flatten().filter(|it| it.number == Some(number));
            if holders.count() >= members.quorum {
                self.rank.send_if_modified(|rank| std::mem::replace(rank, number) != number);
            }
            // Under the lock, so that a member that has lost its disk no longer counts once it has called.
            self.raise(members.synced().unwrap_or_default());
        }
    }

    /// Releases all before `overdue`, whether or not members have it.
    fn stop_waiting_for(&self, overdue: Position) {
        if overdue > self.allowed() {
            tracing::warn!(before = %overdue, "releasing what too few members have synced");
            let mut members = self.members();
            members.expects_all = false;
            for heard in members.heard.iter_mut().flatten() {
                heard.is_present &= heard.at.elapsed() < PRESENCE;
            }
            self.raise(overdue);
        }
    }

    fn members(&self) -> MutexGuard<'_, Members> {
        self.members.lock().expect("nothing panics while the lock is held")
    }
}

impl Ledger {
    /// Every answer that holds a round or a receipt must first wait here for the position after it.
    pub(super) async fn until_released(&self, end: Position) -> Result<(), Refusal> {
        let mut released = self.release.subscribe();
        tokio::select! {
            biased;
            _ = released.wait_for(|&it| it >= end) => Ok(()),
            () = self.commands.closed() => Err(Code::ShuttingDown.into()),
        }
    }

    /// Waits for whatever only the run note still holds back (G22j).
    pub(super) async fn until_noted(&self) -> Result<(), Refusal> {
        let written = self.tip.borrow().written;
        self.until_released(self.release.allowed().min(written)).await
    }

    /// The last round before a position that is `released`, for an answer that cannot wait.
    pub(super) async fn round_before(
        self: &Arc<Self>,
        connection: &Connection,
        released: Position,
    ) -> Result<Option<FinalRound>, Refusal> {
        let (newest, number) = (self.tip.borrow().final_round.clone(), Round(released.round.0 - 1));
        match newest {
            _ if number == Round(0) => Ok(None),
            Some(newest) if newest.header.round > number => {
                self.blocking(connection, move |ledger| Ok(Some(ledger.rounds.get(number)?))).await
            }
            newest => Ok(newest),
        }
    }

    /// Releases what no member is present for, or has waited long enough. It ends with the writer.
    pub(super) async fn release_without_quorum(&self) -> Result<(), Refusal> {
        // How far the ledger had written at the beginning of each of the last steps.
        let mut steps = VecDeque::new();
        loop {
            if steps.back().is_some_and(|&written| written <= self.release.position()) {
                steps.clear();
            }
            let written = self.tip_when(|tip| tip.written > self.release.position()).await?.written;
            steps.push_back(written);
            if self.release.members().synced().is_none() {
                self.release.raise(written);
            } else if steps.len() > STEPS as usize {
                self.release.stop_waiting_for(steps.pop_front().expect("it is not empty"));
            }
            let step = self.witnesses.longest_release_delay() / STEPS;
            let released = timeout(step, self.until_released(written)).await;
            released.unwrap_or(Ok(()))?;
        }
    }
}
