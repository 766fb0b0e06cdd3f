//! When a stream's transaction that a silent or late member still holds may be sent to another.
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

/// How long a suspicion counts, and how long congestion outlasts the last one.
const MEMORY: Duration = Duration::from_secs(5);
/// A suspect that confirms nothing, while others go on confirming for this long, is itself at fault.
const IDLE: Duration = Duration::from_secs(3);
/// A longer gap between two confirmations counts as only this long.
const MAX_GAP: Duration = Duration::from_secs(1);
const MAX_TOKENS: f64 = 16.0;
const TOKENS_PER_S: f64 = 1.0;
const TOKENS_PER_CONFIRMATION: f64 = 0.1;

pub struct CopyBudget {
    suspected_at: BTreeMap<MemberId, Instant>,
    congested_until: Instant,
    /// A clock that runs only while confirmations come.
    working: Duration,
    confirmed_at: Instant,
    /// Its reading when each member that has confirmed nothing since was first suspected.
    idle_since: BTreeMap<MemberId, Duration>,
    tokens: TokenBucket,
    refilled_at: Instant,
}

impl CopyBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            suspected_at: BTreeMap::new(),
            congested_until: now,
            working: Duration::ZERO,
            confirmed_at: now,
            idle_since: BTreeMap::new(),
            tokens: TokenBucket::full(MAX_TOKENS),
            refilled_at: now,
        }
    }

    pub fn on_confirmed(&mut self, member: MemberId, count: usize, now: Instant) {
        self.working += MAX_GAP.min(now - self.confirmed_at);
        self.confirmed_at = now;
        self.idle_since.remove(&member);
        self.tokens.add(count as f64 * TOKENS_PER_CONFIRMATION);
    }

    /// Notes that these members are silent or late now.
    pub fn suspect(&mut self, members: MemberSet, max_faulty: usize, now: Instant) {
        for member in members.iter() {
            self.suspected_at.insert(member, now);
            self.idle_since.entry(member).or_insert(self.working);
        }
        let suspects = self.suspected_at.iter();
        let suspects =
            suspects.filter(|&(&member, &at)| now - at < MEMORY && !self.is_idle(member));
        if (now < self.congested_until || suspects.count() > max_faulty)
            && !members.iter().all(|member| self.is_idle(member))
        {
            self.congested_until = now + MEMORY;
        }
    }

    /// Whether to send one more copy of a transaction that these members hold.
    pub fn take(&mut self, holders: MemberSet, now: Instant) -> bool {
        if now >= self.congested_until || holders.iter().all(|member| self.is_idle(member)) {
            return true;
        }
        self.tokens.add((now - self.refilled_at).as_secs_f64() * TOKENS_PER_S);
        self.refilled_at = now;
        self.tokens.take()
    }

    fn is_idle(&self, member: MemberId) -> bool {
        self.idle_since.get(&member).is_some_and(|&since| self.working - since >= IDLE)
    }
}
