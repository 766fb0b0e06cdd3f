//! Decides when the network is timely, and holds healthy members to the [`LivenessBound`].

use larkspur_proof::{Committee, MemberSet};
use larkspur_protocol::{Reason, Status, View, leader};

use super::World;
use crate::{
    Circumstances, Duty, Fault, LivenessBound, Promise, Stall,
    oracle::{Verdict, ensure},
};

/// No fault is taken to linger for longer than this.
const MAX_LINGER_MS: u64 = 10_000;

/// Views that fail this soon after a fault, or after the start, are not held against the protocol.
const SETTLING_MS: u64 = 1_000;

/// A period in which the network is timely.
#[derive(Clone, Copy)]
pub struct Timely {
    since_ms: u64,
    given: Circumstances,
    /// The members that counted toward f when it began.
    impaired: MemberSet,
    /// The first view whose leader has not been counted, and how many faulty ones came just before.
    next_view: View,
    in_a_row: u64,
}

impl Timely {
    fn count_leaders(&mut self, committee: &Committee, faulty: MemberSet, newest: View) {
        while self.next_view <= newest {
            let is_faulty = faulty.contains(leader(committee, self.next_view));
            self.in_a_row = if is_faulty { self.in_a_row + 1 } else { 0 };
            self.given.faulty_leaders = self.given.faulty_leaders.max(self.in_a_row);
            self.next_view = self.next_view.next();
        }
    }
}

/// How long after its end a fault can still hold up a message, a sync or log time.
fn linger_ms(fault: Fault) -> u64 {
    match fault {
        Fault::Delay(ms)
        | Fault::LateHearing(ms)
        | Fault::Reordering(ms)
        | Fault::SlowDisk(ms)
        | Fault::SlowLog(ms)
        | Fault::SlowJobs(ms)
        | Fault::SlowChecks(ms) => ms.min(MAX_LINGER_MS),
        Fault::WrongClock(by_ms) => by_ms.unsigned_abs().min(MAX_LINGER_MS),
        _ => 0,
    }
}

impl World<'_> {
    /// A fault has begun or ended, so a new timely period can begin only once its effects are over.
    pub(super) fn restart_liveness_bound(&mut self, fault: Fault) {
        self.timely = None;
        self.disturbed_until_ms = self.disturbed_until_ms.max(self.now_ms + linger_ms(fault));
    }

    /// Whether the host is honest and running, and no fault hits it. It may still be recovering.
    fn is_healthy(&self, host: usize) -> bool {
        self.hosts[host].is_honest
            && self.hosts[host].process.is_some()
            && self.hosts[host].epoch() == self.epochs.current
            && self.faults_of(host).all(|fault| fault == Fault::LedgerStall)
    }

    /// The members that count toward f for progress.
    fn impaired(&self) -> MemberSet {
        let is_impaired = |host| !self.is_healthy(host) || self.hosts[host].is_faulty();
        self.epochs
            .newest()
            .machines()
            .iter()
            .filter(|member| is_impaired(member.index()))
            .collect()
    }

    fn is_timely(&self) -> bool {
        self.impaired().len() <= self.epochs.newest().fixture.committee.max_faulty()
            && self.now_ms >= self.disturbed_until_ms
            && self.skew_limit_ms().min(self.scenario.skew_ms) <= self.bearable_skew_ms()
            && self.conditions.iter().all(|it| it.fault != Fault::SelectiveDelivery)
    }

    pub(super) fn check_liveness(&mut self) -> Verdict {
        if !self.is_timely() {
            self.timely = None;
            return Ok(());
        }
        let healthy = Vec::from_iter((0..self.hosts.len()).filter(|&host| self.is_healthy(host)));
        let processes = healthy.iter().filter_map(|&host| self.hosts[host].process.as_ref());
        let statuses = Vec::from_iter(processes.map(|process| process.status));
        let mut timely = self.timely.unwrap_or_else(|| self.begin_timely(&statuses));
        let newest = statuses.iter().map(|status| status.view).max().unwrap_or_default();
        let keyring = self.epochs.newest();
        timely.count_leaders(&keyring.fixture.committee, keyring.seats(self.impaired()), newest);
        self.timely = Some(timely);
        healthy.into_iter().try_for_each(|host| self.check_duties(host, timely))
    }

    /// An honest member has left its view by a TC. Views also fail while members get in sync.
    pub(super) fn note_failed_view(&mut self, host: usize, left: &Status) {
        let is_calm = self.timely.is_some_and(|it| self.now_ms > it.since_ms + SETTLING_MS);
        // The view's own leader counts, whichever deputy the member has followed (T12).
        let leader = leader(&self.keyring_of(host).fixture.committee, left.view);
        if !left.voting || self.impaired().contains(self.machine_of(host, leader)) {
            return;
        }
        self.outcome.deposed.extend(is_calm.then_some(left.view));
    }

    fn begin_timely(&self, healthy: &[Status]) -> Timely {
        let lowest = healthy.iter().map(|status| status.certified.0).min().unwrap_or(0);
        let given = Circumstances {
            missing_batches: self.log.height().0.saturating_sub(lowest),
            backoff_ms: healthy.iter().map(|status| status.backoff_ms).max().unwrap_or(0),
            failed_views: healthy.iter().map(|status| status.failed_views).max().unwrap_or(0),
            ..Circumstances::default()
        };
        let next_view = healthy.iter().map(|status| status.view).max().unwrap_or_default();
        Timely { since_ms: self.now_ms, given, impaired: self.impaired(), next_view, in_a_row: 0 }
    }

    fn check_duties(&mut self, host: usize, timely: Timely) -> Verdict {
        let process = self.hosts[host].process.as_mut().expect("it is healthy");
        let status = process.status;
        // A full segment waits for the ledger's next round, which is not the committee's delay.
        if status.refusing == Some(Reason::SegmentFull) {
            self.clients.excuse(host, self.now_ms);
        }
        if matches!(status.refusing, None | Some(Reason::SegmentFull)) {
            process.accepted_ms = self.now_ms;
        }
        let duties = [
            (Duty::Confirm, self.clients.unserved_since_ms(host).unwrap_or(self.now_ms)),
            (Duty::Vote, process.voted_ms),
            (Duty::Accept, process.accepted_ms),
        ];
        let has_failed = status.lane.transactions == 0 && status.certified >= process.lane_height;
        if status.refusing.is_none()
            && self.goal.is_none()
            && let Some(retry) = self.clients.retry(host, has_failed, (self.now_ms, self.unix_ms()))
        {
            self.submit(host, vec![retry]);
        }
        let is_recovering = timely.impaired.contains(self.hosts[host].address.member);
        for (duty, since_ms) in duties {
            let given = Circumstances { is_recovering, ..timely.given };
            let since_ms = since_ms.max(timely.since_ms);
            let times_ms = (since_ms, timely.since_ms);
            let allowed_ms =
                LivenessBound::deadline_ms(duty, self.scenario, given, times_ms) - since_ms;
            let stall = Stall { lasted_ms: self.now_ms - since_ms, allowed_ms };
            let worst = self.outcome.stalls.entry(duty).or_default();
            *worst = std::cmp::max_by_key(*worst, stall, |it| it.permille());
            ensure!(
                stall.lasted_ms <= allowed_ms,
                Promise::Liveness,
                "{host} has failed to {duty:?} for {stall}: {status:?}"
            );
        }
        Ok(())
    }
}
