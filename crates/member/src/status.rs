//! What the replica tells the gateway about itself.

use std::sync::Arc;

use larkspur_api::{Code, uptime::Uptime};
use larkspur_proof::{Committee, Digest, FinalRound, Height, MemberId, MemberSet, Plan};
use larkspur_protocol::{Load, PeerSpeed};

/// The release of this build.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// What a member is to one committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has the seat with this number.
    Seated(MemberId),
    /// It has none.
    Standby(Standby),
}

/// How a member stands that has no seat in the newest epoch that it knows of (N10).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standby {
    /// Its last epoch has not settled, so it must stay up.
    Leaving,
    /// Its log is not as new as a working committee's.
    Behind,
    /// It keeps up with the log, and can take a seat.
    Level,
}

impl Standby {
    /// Its name in the API.
    pub fn name(self) -> &'static str {
        match self {
            Self::Leaving => "leaving",
            Self::Behind => "behind",
            Self::Level => "level",
        }
    }
}

/// A plan to close the epoch, which the member has accepted or been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlanStatus {
    /// Names it.
    pub digest: Digest,
    /// The last log time at which it can be carried out.
    pub expiry_ms: u64,
    /// Whether the member has it with all the signatures that it needs.
    pub is_submitted: bool,
    /// The members of the plan's committee that it has a link to already (N11).
    pub connected: MemberSet,
}

/// A member's state, as far as clients and operators need it.
#[derive(Clone, Debug)]
pub struct Status {
    /// The committee that it goes by. Every member's number here is one of that committee's.
    pub committee: Arc<Committee>,
    /// Its part in that committee.
    pub role: Role,
    /// The plan that it holds.
    pub plan: Option<PlanStatus>,
    /// A plan whose committee the replica wants checked (N14).
    pub plan_to_check: Option<Arc<Plan>>,
    /// Why it takes no transactions: `catching_up`, `stalled`, `disk_full`, `segment_full`,
    /// `ledger_mismatch`, `shutting_down` or `no_seat`.
    pub refusing: Option<Code>,
    /// False while it catches up, recovers from a lost disk, or is stalled and lacks blocks.
    pub voting: bool,
    /// Whether it casts no vote until the next view, as after a start.
    pub abstaining: bool,
    /// Whether it stands by with a safety state that does not let it sign (R1).
    pub must_recover: bool,
    /// Whether it cannot join until it, or 2f+1 other members, have heard from the ledger (R19).
    pub waits_for_ledger: bool,
    /// Whether it and enough others for a quorum are recovering, so that none of them can (R20).
    pub is_quorum_recovering: bool,
    /// Whether it neither proposes nor votes, as its time is far ahead of the ledger's (T5).
    pub is_clock_disputed: bool,
    /// Whether the last call to its remote signer failed (H12).
    pub is_signer_down: bool,
    /// Whether it has less than `min_free_disk_mib` free.
    pub is_disk_full: bool,
    /// What it has been waiting for without progress, and whom it has asked.
    pub stall: Option<String>,
    /// A height of the chunk that its pruning waits for archives to have, or 0.
    pub awaited_height: Height,
    /// The same for the chunk that it must find archived before it may leave.
    pub awaited_to_leave: Height,
    /// How many batches the store listed as owed (R23), and the height that it had then reached.
    pub owed_in_store: (u64, Height),
    /// The last batch that the replica has marked as owed. The store may not have it yet.
    pub last_owed: Height,
    /// Its view.
    pub view: u64,
    /// Who leads that view.
    pub leader: MemberId,
    /// The members that it has a link to.
    pub connected: MemberSet,
    /// How fast each member is, by its number. It is empty without a seat.
    pub speeds: Arc<[PeerSpeed]>,
    /// The newest round of the ledger that it knows.
    pub final_round: Option<FinalRound>,
    /// What its own lane holds, unsequenced.
    pub lane: Load,
    /// If the replica has said nothing newer by then, it was paused, and all of this may be stale.
    pub stale_at: Option<Uptime>,
    /// From then on its log may be too far behind the committee's for an absence to mean anything.
    pub fresh_until: Option<Uptime>,
}

impl Status {
    /// Every start begins by catching up.
    pub fn new(committee: Arc<Committee>, seat: Option<MemberId>) -> Self {
        Self {
            committee,
            role: seat.map_or(Role::Standby(Standby::Behind), Role::Seated),
            plan: None,
            plan_to_check: None,
            refusing: Some(Code::CatchingUp),
            voting: false,
            abstaining: false,
            must_recover: false,
            waits_for_ledger: false,
            is_quorum_recovering: false,
            is_clock_disputed: false,
            is_signer_down: false,
            is_disk_full: false,
            stall: None,
            awaited_height: Height(0),
            awaited_to_leave: Height(0),
            owed_in_store: (0, Height(0)),
            last_owed: Height(0),
            view: 0,
            leader: MemberId(0),
            connected: MemberSet::default(),
            speeds: Arc::default(),
            final_round: None,
            lane: Load::default(),
            stale_at: None,
            fresh_until: None,
        }
    }

    /// Goes on to another committee, and drops all that was said of the old one. Clients that are
    /// being held for the new replica stay so (N9).
    pub fn enter(&mut self, committee: Arc<Committee>, seat: Option<MemberId>) {
        let Self { refusing, view, stale_at, is_disk_full, owed_in_store, last_owed, .. } = *self;
        let refusing = refusing.map(|it| if it == Code::NoSeat { Code::CatchingUp } else { it });
        let (final_round, fresh_until) = (self.final_round.take(), Some(Uptime::now()));
        let new = Self { owed_in_store, last_owed, ..Self::new(committee, seat) };
        *self = Self { refusing, view, stale_at, fresh_until, final_round, is_disk_full, ..new };
    }

    /// Its number, if it has a seat.
    pub fn member(&self) -> Option<MemberId> {
        let Role::Seated(me) = self.role else { return None };
        Some(me)
    }

    /// How it stands, if it has none.
    pub fn standby(&self) -> Option<Standby> {
        let Role::Standby(standby) = self.role else { return None };
        Some(standby)
    }

    /// The members whose speeds `wanted` accepts.
    pub(crate) fn members_by_speed(&self, wanted: fn(&PeerSpeed) -> bool) -> Vec<u32> {
        (0..).zip(&*self.speeds).filter(|(_, it)| wanted(it)).map(|(id, _)| id).collect()
    }

    /// The round trip to each member, by its number. It is 0 where there is no link, and otherwise at least 1.
    pub(crate) fn round_trips_ms(&self) -> Vec<u64> {
        self.speeds.iter().map(|it| it.round_trip_ms.map_or(0, |ms| ms.max(1))).collect()
    }

    /// A height of the first chunk that it waits for archives to have, or 0.
    pub(crate) fn first_awaited(&self) -> Height {
        let both = [self.awaited_height, self.awaited_to_leave].into_iter();
        both.filter(|&height| height > Height(0)).min().unwrap_or_default()
    }

    /// How many batches it may still owe (R23). Those on their way to the store all count.
    pub(crate) fn owed_batches(&self) -> u64 {
        let (listed, through) = self.owed_in_store;
        listed + self.last_owed.0.saturating_sub(through.0)
    }

    /// Why no transaction is taken now.
    pub(crate) fn refusal(&self) -> Option<Code> {
        self.refusing.or(self.is_stale().then_some(Code::Stalled))
    }

    /// Freshness (R7): why an absence from its log proves nothing.
    pub(crate) fn behind(&self) -> Option<Code> {
        let refusal = self.refusal().filter(|&code| code != Code::SegmentFull);
        refusal.or(self.is_log_old().then_some(Code::Stalled))
    }

    /// The error code that it shows. A status with none means that this member is in sync.
    pub(crate) fn trouble(&self) -> Option<Code> {
        match self.refusal().or_else(|| self.behind()) {
            // A log that waits for room falls behind, and peers count who is short (W32).
            Some(Code::CatchingUp | Code::Stalled | Code::SegmentFull) if self.is_disk_full => {
                Some(Code::DiskFull)
            }
            code => code,
        }
    }

    /// Why this member is not doing its full part.
    pub(crate) fn unready(&self) -> Option<&'static str> {
        match self.role {
            Role::Standby(Standby::Leaving) => Some("leaving"),
            _ if self.is_spare_short_of_disk() => Some(Code::DiskFull.name()),
            Role::Standby(Standby::Behind) => Some(Code::CatchingUp.name()),
            Role::Standby(Standby::Level) => Some("standby"),
            Role::Seated(_) if self.is_quorum_recovering => Some("quorum_lost"),
            Role::Seated(_) if self.is_signer_down => Some("signer_down"),
            Role::Seated(_) if self.waits_for_ledger && self.refusing == Some(Code::CatchingUp) => {
                Some("waiting_for_ledger")
            }
            Role::Seated(_)
                if self.is_clock_disputed
                    && matches!(self.trouble(), None | Some(Code::Stalled)) =>
            {
                Some("clock_disputed")
            }
            Role::Seated(_) => {
                let code = self.trouble().or((!self.voting).then_some(Code::CatchingUp));
                // It takes transactions meanwhile, so no refusal has these names.
                let owing = (self.owed_batches() > 0).then_some("owes_batches");
                code.map(Code::name).or(owing).or(self.abstaining.then_some("abstaining"))
            }
        }
    }

    /// Whether it would refuse every transaction if it were given a seat.
    pub(crate) fn is_spare_short_of_disk(&self) -> bool {
        self.is_disk_full && self.standby().is_some()
    }

    pub(crate) fn is_stale(&self) -> bool {
        self.stale_at.is_some_and(|stale_at| stale_at <= Uptime::now())
    }

    pub(crate) fn is_log_old(&self) -> bool {
        self.fresh_until.is_some_and(|until| until <= Uptime::now())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use larkspur_api::uptime::fixtures::suspend;
    use larkspur_proof::fixtures::Fixture;

    use super::*;
    use crate::driver::Clocks;

    #[test]
    fn a_member_whose_clock_is_disputed_gives_that_reason() {
        let new = Status::new(Fixture::new(4).committee, Some(MemberId(0)));
        for refusing in [None, Some(Code::Stalled)] {
            let status = Status { refusing, voting: true, is_clock_disputed: true, ..new.clone() };
            assert_eq!(status.unready(), Some("clock_disputed"));
        }
    }

    #[test]
    fn a_member_is_not_ready_until_its_store_has_seen_and_cleared_every_owed_batch() {
        let new = Status::new(Fixture::new(4).committee, Some(MemberId(0)));
        let working = Status { refusing: None, voting: true, last_owed: Height(9), ..new };
        let unready = [(0, 8), (1, 9), (0, 9)].map(|(count, through)| {
            Status { owed_in_store: (count, Height(through)), ..working.clone() }.unready()
        });
        assert_eq!(unready, [Some("owes_batches"), Some("owes_batches"), None]);
    }

    #[test]
    fn a_member_that_comes_back_no_longer_says_that_it_has_no_seat() {
        let committee = Fixture::new(4).committee;
        let new = Status::new(committee.clone(), None);
        let mut status = Status { refusing: Some(Code::NoSeat), ..new };
        status.enter(committee, Some(MemberId(0)));
        assert_eq!(status.refusal(), Some(Code::CatchingUp));
    }

    #[test]
    fn a_member_that_wakes_from_a_suspension_knows_that_its_log_is_old() {
        let clocks = Clocks::start();
        let in_an_hour = Some(clocks.uptime_at(3_600_000));
        let new = Status::new(Fixture::new(4).committee, Some(MemberId(0)));
        let status = Status { stale_at: in_an_hour, fresh_until: in_an_hour, ..new };
        assert!(!status.is_stale() && !status.is_log_old());
        suspend(Duration::from_secs(3_600));
        assert!(status.is_stale() && status.is_log_old());
        assert!(clocks.now().steady_ms >= 3_600_000);
    }
}
