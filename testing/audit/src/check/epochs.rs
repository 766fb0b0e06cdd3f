//! Changes of committee: only planned ones happen, and each host knows whether it has a seat.
//!
//! A host keeps its number and its URL for the whole run. It has a seat in each committee with that URL.

use serde::Deserialize;

use super::{
    CLOCK_SLACK_MS, Call, Check, Checker, MAX_LAG_MS, MAX_LOG_TIME_LAG_MS, MAX_LOG_TIME_LEAD_MS,
    schedule::Host,
};
use crate::{format::Committee, wire::v1};

/// A plan that all operators have signed.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct Planned {
    /// Of the next committee, in order.
    certifying_keys: Vec<String>,
}

impl Checker<'_> {
    pub(super) fn seat(&self, host: u8, committee: &Committee) -> Option<u32> {
        committee.seat(self.faults.urls.get(usize::from(host))?)
    }

    /// Whether it had no seat during the call, or has got one too recently to know.
    pub(super) fn may_lack_a_seat(&self, host: u8, call: Call) -> bool {
        let mut outages = self.faults.outages(Host::Member(host)).iter();
        let outage = outages.find(|it| it.contains(&call.asked_ms));
        let from_ms = outage.map_or(call.asked_ms, |it| it.start).saturating_sub(MAX_LAG_MS);
        let [first, last] = [from_ms, call.answered_ms + MAX_LOG_TIME_LEAD_MS]
            .map(|ms| self.committee.at_log_time(ms).epoch);
        (first..=last).any(|epoch| self.seat(host, self.committee.of_epoch(epoch)).is_none())
    }

    pub(super) fn check_seat(&mut self, host: u8, call: Call, status: &v1::MemberStatus) {
        // The status of df182bc1 has none of these fields.
        if self.is_follower(host) || status.release.is_empty() {
            return;
        }
        let v1::MemberStatus { epoch, member, standby, voting, .. } = status;
        let committee = self.committee.of_epoch(*epoch);
        let seat = self.seat(host, committee);
        let is_true = match standby.as_str() {
            "" => seat == Some(*member),
            // It may now be switched off, so every epoch in which it had a seat must have settled.
            "level" => {
                let mut closings = committee.closings();
                let last = closings.find(|(closed, _)| self.seat(host, closed).is_some());
                seat.is_none()
                    && last
                        .is_none_or(|(_, closing)| closing.height <= self.settled_height_by(call))
            }
            "leaving" => seat.is_none(),
            other => other == "behind",
        };
        let due = self.committee.at_log_time(call.asked_ms.saturating_sub(MAX_LAG_MS));
        let holds = is_true
            && committee.epoch == *epoch
            && committee.fingerprint().is_none_or(|it| status.fingerprint == it[..])
            && (standby.is_empty() || !voting)
            && (status.refusing.is_some() || *epoch >= due.epoch);
        let example = || {
            format!(
                "host {host} said: epoch {epoch}, member {member}, {standby:?}, voting {voting}, {call:?}"
            )
        };
        self.report.judge(Check::TrueSeat, holds, example);
    }

    /// The run's closing headers are those of its plans, one for one, and each is settled and empty.
    pub(super) fn check_changes(&mut self) {
        let closings = self.committee.closings().map(|(_, closing)| closing);
        let mut closings =
            Vec::from_iter(closings.filter(|it| it.log_time_ms >= self.faults.start_ms));
        closings.reverse();
        let (closed, planned) = (closings.len(), &self.faults.planned);
        self.report.count("epochs_closed", closed);
        let example = || format!("{closed} epochs closed, by {} plans", planned.len());
        self.report.judge(Check::PlannedChanges, closed == planned.len(), example);
        for (closing, (at_ms, plan)) in closings.into_iter().zip(planned) {
            let next = self.committee.of_epoch(closing.epoch + 1).members.iter();
            let settled = self.log.batch(closing.height);
            let holds = next
                .map(|it| hex::encode(&it.certifying_key))
                .eq(plan.certifying_keys.iter().cloned())
                && settled.is_some_and(|it| it.header.digest == closing.digest)
                && closing.count == 0
                && *at_ms <= closing.log_time_ms + MAX_LOG_TIME_LAG_MS + CLOCK_SLACK_MS;
            let example = || format!("height {} does not carry out {plan:?}", closing.height);
            self.report.judge(Check::PlannedChanges, holds, example);
        }
    }
}
