//! What the replica tells the gateway about itself.

use larkspur_api::{Code, uptime::Uptime};
use larkspur_proof::{Digest, FinalRound, MemberId, MemberSet};
use larkspur_protocol::Load;

/// The release of this build.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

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
}

/// A member's state, as far as clients and operators need it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its number in the newest committee that it knows of, if it has a seat there.
    pub member: Option<MemberId>,
    /// How it stands if it has none.
    pub standby: Option<Standby>,
    /// The plan that it holds.
    pub plan: Option<PlanStatus>,
    /// Why it takes no transactions: `catching_up`, `stalled`, `disk_full`, `segment_full`,
    /// `ledger_mismatch` or `shutting_down`.
    pub refusing: Option<Code>,
    /// False while it catches up, recovers from a lost disk, or is stalled and lacks blocks.
    pub voting: bool,
    /// Whether it casts no vote until the next view, as after a start.
    pub abstaining: bool,
    /// Its view.
    pub view: u64,
    /// Who leads that view.
    pub leader: MemberId,
    /// The members that it has a link to.
    pub connected: MemberSet,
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
    pub(crate) fn is_stale(&self) -> bool {
        self.stale_at.is_some_and(|stale_at| stale_at <= Uptime::now())
    }

    pub(crate) fn is_log_old(&self) -> bool {
        self.fresh_until.is_some_and(|until| until <= Uptime::now())
    }
}

/// Every start begins by catching up.
impl Default for Status {
    fn default() -> Self {
        Self {
            member: None,
            standby: None,
            plan: None,
            refusing: Some(Code::CatchingUp),
            voting: false,
            abstaining: false,
            view: 0,
            leader: MemberId(0),
            connected: MemberSet::default(),
            final_round: None,
            lane: Load::default(),
            stale_at: None,
            fresh_until: None,
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use larkspur_api::uptime::fixtures::suspend;

    use super::*;
    use crate::driver::Clocks;

    #[test]
    fn a_member_that_wakes_from_a_suspension_knows_that_its_log_is_old() {
        let clocks = Clocks::start();
        let in_an_hour = Some(clocks.uptime_at(3_600_000));
        let status = Status { stale_at: in_an_hour, fresh_until: in_an_hour, ..Status::default() };
        assert!(!status.is_stale() && !status.is_log_old());
        suspend(Duration::from_secs(3_600));
        assert!(status.is_stale() && status.is_log_old());
        assert!(clocks.now().steady_ms >= 3_600_000);
    }
}
