//! When a transaction that a silent or late member still holds may be sent to another.
//!
//! Copies are free while at most f members are suspected. If more are, the cause is the client's own
//! link, which copies would only fill. Until that *congestion* has passed, they come from a small token
//! bucket, unless their holders confirm nothing while other members do. docs/spec/submitting.md has
//! the rule for all SDKs.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use larkspur_proof::{MemberId, MemberSet};

use super::hedging::TokenBucket;

/// How long a suspicion counts. After congestion, one more suspect is tolerated each time it passes.
const MEMORY: Duration = Duration::from_secs(5);
/// A suspect is itself at fault if it confirms nothing for this long after another member has.
const IDLE: Duration = Duration::from_millis(150);
/// The same for one that has confirmed while suspected, or was first suspected in congestion.
const IDLE_IF_SLOW: Duration = Duration::from_secs(1);
/// A suspicion that comes this long after the last is a new one.
const RENEWAL: Duration = Duration::from_secs(1);
const MAX_TOKENS: f64 = 16.0;
const TOKENS_PER_S: f64 = 1.0;
const TOKENS_PER_CONFIRMATION: f64 = 0.1;

pub struct CopyBudget {
    suspects: BTreeMap<MemberId, Suspect>,
    /// When more than f were last suspected.
    congested_at: Option<Instant>,
    tokens: TokenBucket,
    refilled_at: Instant,
}

struct Suspect {
    suspected_at: Instant,
    idle_after: Duration,
    idle_at: Option<Instant>,
}

impl CopyBudget {
    pub fn new(now: Instant) -> Self {
        let tokens = TokenBucket::full(MAX_TOKENS);
        Self { suspects: BTreeMap::new(), congested_at: None, tokens, refilled_at: now }
    }

    pub fn on_confirmed(&mut self, member: MemberId, count: usize, now: Instant) {
        self.tokens.add(count as f64 * TOKENS_PER_CONFIRMATION);
        for (&each, suspect) in &mut self.suspects {
            if each == member {
                (suspect.idle_after, suspect.idle_at) = (IDLE_IF_SLOW, None);
            } else {
                suspect.idle_at.get_or_insert(now + suspect.idle_after);
            }
        }
    }

    /// Notes that these members are silent or late now.
    pub fn suspect(&mut self, members: MemberSet, max_faulty: usize, now: Instant) {
        self.suspects.retain(|_, it| now - it.suspected_at < MEMORY);
        for member in members.iter() {
            let idle_after = if self.room(now) < 1.0 { IDLE_IF_SLOW } else { IDLE };
            let new = Suspect { suspected_at: now, idle_after, idle_at: None };
            let suspect = self.suspects.entry(member).or_insert(new);
            suspect.idle_at = suspect.idle_at.filter(|_| now - suspect.suspected_at <= RENEWAL);
            suspect.suspected_at = now;
        }
        if self.unexplained().count() > max_faulty {
            self.congested_at = Some(now);
        }
    }

    /// Whether to send one more copy of a transaction that these members hold.
    pub fn take(&mut self, holders: MemberSet, now: Instant) -> bool {
        if self.room(now) >= 0.0 || !self.unexplained().any(|member| holders.contains(member)) {
            return true;
        }
        self.tokens.add((now - self.refilled_at).as_secs_f64() * TOKENS_PER_S);
        self.refilled_at = now;
        self.tokens.take()
    }

    /// How many more unexplained suspects there can be without congestion, up to f.
    fn room(&self, now: Instant) -> f64 {
        let tolerated = self.congested_at.map(|at| 1.0 + (now - at).div_duration_f64(MEMORY));
        tolerated.unwrap_or(f64::INFINITY) - self.unexplained().count() as f64
    }

    /// The suspects that are not known to be at fault themselves.
    fn unexplained(&self) -> impl Iterator<Item = MemberId> {
        let suspects = self.suspects.iter();
        suspects
            .filter(|(_, it)| it.idle_at.is_none_or(|at| it.suspected_at < at))
            .map(|(&member, _)| member)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_keeps_no_backlog_at_a_frozen_member_and_a_slow_one_does_not_prolong_it() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let allowed = |budget: &mut CopyBudget, holders, ms| {
            budget.suspect(MemberSet(holders), 1, at(ms));
            (0..1_000).filter(|_| budget.take(MemberSet(holders), at(ms))).count()
        };
        let [mut frozen, mut slow] = [start; 2].map(CopyBudget::new);
        assert_eq!([&mut frozen, &mut slow].map(|it| allowed(it, 0b11, 0)), [16; 2]);
        frozen.on_confirmed(MemberId(1), 1, at(100));
        assert_eq!(allowed(&mut frozen, 0b1, 300), 1_000);
        for ms in (1_000..7_000).step_by(1_000) {
            slow.on_confirmed(MemberId(0), 1, at(ms));
            assert_eq!(allowed(&mut slow, 0b1, ms) == 1_000, ms >= 5_000);
        }
    }
}
