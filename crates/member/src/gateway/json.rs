//! The bodies of the HTTP API. Fields in base64 hold the canonical formats; the others repeat
//! what is in them, for people, and prove nothing.

use larkspur_api::{
    ErrorBody, Refusal,
    json::{BatchSummary, RoundSummary},
};
use larkspur_proof::CertificateKind;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{recent::RecentWait, shared::Shared};
use crate::{RELEASE, Standby, protocol};

/// A transaction to sequence.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitBody {
    /// The signed transaction, in base64.
    #[schema(format = Byte)]
    pub(super) transaction: String,
    /// With `early`, the default, the answer has whichever kind of certificate comes first. With
    /// `final`, it has a final one.
    #[serde(default)]
    #[schema(value_type = String, pattern = "^(early|final)$", example = "early")]
    pub(super) certificate: CertificateKind,
}

/// What a member says of itself.
#[derive(Serialize, ToSchema)]
pub(super) struct MemberStatus {
    /// Its number in the newest committee that it knows of, or 0 in standby.
    member: u32,
    /// The fingerprint of that committee, in hexadecimal.
    fingerprint: String,
    /// The epoch of that committee.
    epoch: u64,
    /// Its release.
    release: &'static str,
    /// The version of the members' protocol that this release speaks.
    protocol: u32,
    /// Null while it has a seat. Otherwise `behind`, `level` or `leaving`.
    standby: Option<&'static str>,
    /// The digest of the plan for a change of committee that it has accepted or been given, or null.
    plan: Option<String>,
    /// Whether it has that plan with all the signatures that are needed.
    plan_submitted: bool,
    /// Why it takes no transactions, or is not in sync. Null while all is well.
    refusing: Option<ErrorBody>,
    /// False while it catches up, recovers from a lost disk, or is stalled and lacks blocks.
    voting: bool,
    /// Whether it casts no vote until the next view, as after a start.
    abstaining: bool,
    /// How many batches it must still have whole before it is ready.
    owed_batches: u64,
    /// Its view.
    view: u64,
    /// Who leads that view.
    leader: u32,
    /// Its newest certified batch. Null before the first.
    certified: Option<BatchSummary>,
    /// The newest final round that it knows. Null before the first.
    settled: Option<RoundSummary>,
    /// The lowest height that it still serves.
    oldest_height: u64,
    /// Transactions that it has taken in and not yet answered.
    in_flight: u64,
    /// The members that it has a link to.
    connected: Vec<u32>,
    /// Its round trip to each member, by number. It is 0 for itself, and where it has no link.
    round_trips_ms: Vec<u64>,
    /// The members that are much farther from it than a quorum, or much shorter of CPU than most.
    slow_peers: Vec<u32>,
    /// The members that were asked to hand over in their latest terms, as they led slowly.
    slow_leaders: Vec<u32>,
    /// Whether its remote signer makes no shares, so that it counts as faulty.
    signer_down: bool,
    /// The latency of what it confirmed in the last whole second. Null if that was nothing.
    recent_wait: Option<RecentWait>,
}

impl From<&Shared> for MemberStatus {
    fn from(shared: &Shared) -> Self {
        let status = shared.snapshot();
        let committee = &status.committee;
        Self {
            member: status.member().map_or(0, |me| me.0.into()),
            fingerprint: committee.fingerprint().to_string(),
            epoch: committee.epoch(),
            release: RELEASE,
            protocol: protocol(),
            standby: status.standby().map(Standby::name),
            plan: status.plan.map(|plan| plan.digest.to_string()),
            plan_submitted: status.plan.is_some_and(|plan| plan.is_submitted),
            refusing: status.trouble().map(|code| Refusal::from(code).into()),
            voting: status.voting,
            abstaining: status.abstaining,
            owed_batches: status.owed_batches(),
            view: status.view,
            leader: status.leader.0.into(),
            certified: shared.log.newest().map(|newest| BatchSummary::new(&newest, None)),
            settled: status.final_round.as_ref().map(Into::into),
            oldest_height: shared.log.oldest_height().0,
            in_flight: shared.intake.in_flight().transactions as u64,
            round_trips_ms: status.round_trips_ms(),
            slow_peers: status.members_by_speed(|it| it.is_slow),
            slow_leaders: status.members_by_speed(|it| it.led_slowly),
            signer_down: status.is_signer_down,
            connected: status.connected.iter().map(|member| member.0.into()).collect(),
            recent_wait: shared.metrics.recent_wait(),
        }
    }
}
