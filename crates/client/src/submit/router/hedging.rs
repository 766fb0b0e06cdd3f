//! Hedging: sending a second copy of what a silent or late member holds.
//!
//! - A member is *silent* if it holds a transaction, and neither answers nor sends a heartbeat.
//! - It is *late* if it still holds a transaction after a much newer one has been confirmed.
//! - A *probe* is a copy of one transaction, sent to an idle member to see how that one does.
//!
//! The first copy is not withdrawn. So if the suspicion was wrong, and every other member is full,
//! the first member's answer still ends the submission.
//!
//! What f Byzantine members can do. One that keeps a transaction back is silent or late, whatever it
//! sends, so each can delay it only once: by about two confirmation times, and is then banned. They
//! cannot make an honest member look late unless they really confirm twice as fast, since only
//! verified confirmations count. They cannot hide behind a slow committee, or switch hedging off,
//! since either takes f+1 members. A leader that starves a lane makes that lane's member late.
//!
//! Why overload is not multiplied. In a stall nothing newer is confirmed, and in a backlog more than
//! f members are slow, so nobody is late. Where that misjudges, two token buckets bound the copies.

use std::time::{Duration, Instant};

use larkspur_api::HEARTBEAT_INTERVAL;
use larkspur_proof::{Committee, Height};

use super::state::Router;
use crate::submit::{
    link::{Attempt, Health, Link, Role},
    pending::Ticket,
    session::Fault,
};

/// Beyond its round trip, how much later than another a member may send answers from the same batch.
const GRACE: Duration = HEARTBEAT_INTERVAL;
/// Under overload, one honest member's queue was measured at up to three times the others'.
const BACKLOG_SPREAD: u32 = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Three seconds of peak load: all that f members can hold of it when they fail.
const MAX_HEDGE_BURST: f64 = 120_000.0;
/// These rates keep a client going that gets no confirmations.
const HEDGES_PER_S: f64 = 1_000.0;
const PROBES_PER_S: f64 = 1.0;
/// What each confirmation adds to each bucket.
const COPIES_PER_CONFIRMATION: f64 = 0.1;

pub struct Hedging {
    hedge_after: Duration,
    /// The highest batch that has been measured.
    height: Height,
    /// The latest time at which something was sent that has been confirmed.
    confirmed_up_to: Option<Instant>,
    /// Whatever was sent before this has taken twice as long as a newer transaction did.
    overtaken_before: Option<Instant>,
    hedges: TokenBucket,
    probes: TokenBucket,
    probed_at: Instant,
    refilled_at: Instant,
}

impl Hedging {
    pub fn new(committee: &Committee, hedge_after: Duration, now: Instant) -> Self {
        Self {
            hedge_after,
            height: Height(0),
            confirmed_up_to: None,
            overtaken_before: None,
            hedges: TokenBucket::full(MAX_HEDGE_BURST),
            probes: TokenBucket::full(committee.size() as f64),
            probed_at: now,
            refilled_at: now,
        }
    }

    /// A submission has been confirmed.
    pub fn earn(&mut self) {
        self.hedges.add(COPIES_PER_CONFIRMATION);
        self.probes.add(COPIES_PER_CONFIRMATION);
    }

    /// Learns how fast the committee is, from a transaction that was sent at `sent_at` and is in the
    /// batch at `height`. An old batch shows nothing: it answers a resubmission even in a stall.
    pub fn measure(&mut self, height: Height, sent_at: Instant, now: Instant) {
        if height >= self.height {
            self.height = height;
            self.confirmed_up_to = self.confirmed_up_to.max(Some(sent_at));
            self.overtaken_before = self.overtaken_before.max(sent_at.checked_sub(now - sent_at));
        }
    }

    /// `backlog` is how long an honest member is known to be taking.
    fn judge(&self, link: &mut Link, backlog: Duration, now: Instant) -> Health {
        let sent_at = link.oldest_sent_at();
        let backlog = if backlog < self.hedge_after { backlog } else { backlog * BACKLOG_SPREAD };
        let is_overtaken = sent_at.is_some_and(|sent_at| {
            now - sent_at >= self.hedge_after
                && Some(sent_at) < self.overtaken_before
                && Some(sent_at + backlog) < self.confirmed_up_to
        });
        link.overtaken_at = is_overtaken.then(|| link.overtaken_at.unwrap_or(now));
        let silence_limit = (self.hedge_after / 3).max(HEARTBEAT_INTERVAL * 2) + link.round_trip;
        if link.overtaken_at.is_some_and(|at| now - at >= GRACE + link.round_trip) {
            Health::Late
        } else if sent_at
            .is_some_and(|at| now - at.max(link.heard_at.unwrap_or(at)) >= silence_limit)
        {
            Health::Silent
        } else {
            Health::Good
        }
    }
}

impl<T> Router<T> {
    pub(super) fn hedge(&mut self, now: Instant) {
        let elapsed_s = (now - self.hedging.refilled_at).as_secs_f64();
        self.hedging.refilled_at = now;
        self.hedging.hedges.add(elapsed_s * HEDGES_PER_S);
        self.hedging.probes.add(elapsed_s * PROBES_PER_S);

        let mut sent_at: Vec<_> = self.routed().iter().filter_map(Link::oldest_sent_at).collect();
        sent_at.sort_unstable();
        let backlog = sent_at.get(self.max_faulty).map_or(Duration::ZERO, |&at| now - at);
        for link in &mut self.links[..self.size] {
            let health = self.hedging.judge(link, backlog, now);
            link.set_health(health, now);
        }
        let suspects = self.links[..self.size].iter().filter(|link| link.health != Health::Good);
        self.copies.suspect(suspects.map(|link| link.member).collect(), self.max_faulty, now);

        // Whoever gets the copies must have just been heard, as it may have failed with the others.
        let has_refuge = self.routed().iter().any(|link| link.is_responsive(now));
        // If more than f are silent, the cause is our own link, or an overload.
        let silent = self.routed().iter().filter(|link| link.health == Health::Silent).count();
        let leaves_silent = has_refuge && silent <= self.max_faulty;
        for index in 0..self.size {
            let link = &self.links[index];
            if link.health == Health::Late && !self.is_awaited(link) {
                self.close(index, &Fault::Silent, now);
            } else if link.health == Health::Late
                || (link.health == Health::Silent && leaves_silent)
            {
                self.send_copies(index, now);
            }
        }

        self.probe_banned(now);
        // Among more than f that hold something, one is honest, and shows all that a probe could.
        if sent_at.len() <= self.max_faulty && now - self.hedging.probed_at >= PROBE_INTERVAL {
            self.probe_idle(has_refuge, now);
        }
    }

    /// Queues what only this link holds to be sent again, oldest first, as far as the bucket allows.
    fn send_copies(&mut self, index: usize, now: Instant) {
        let link = &mut self.links[index];
        for (&number, attempt) in link.attempts.range_mut(link.hedged_below..) {
            if attempt.role == Role::Primary
                && let Some(pending) = self.pending.get(&attempt.ticket)
            {
                // A stream's copies are counted as they follow its head.
                let may_copy = pending.stream().is_some() || self.copies.take(pending.holders, now);
                if !(may_copy && self.hedging.hedges.take()) {
                    return;
                }
                attempt.role = Role::Hedged;
                self.waiting.insert(attempt.ticket);
            }
            link.hedged_below = number + 1;
        }
    }

    /// If every member that we use has failed, only a probe can show that the committee has not.
    fn probe_idle(&mut self, has_refuge: bool, now: Instant) {
        let needs_refuge = |link: &Link| !has_refuge && link.health == Health::Silent;
        let is_slow = |link: &Link| {
            let oldest = self.primaries(link).next();
            oldest.is_some_and(|it| now - it.sent_at >= self.hedging.hedge_after)
        };
        // Any member can confirm a copy of what a working member has had sequenced.
        let doubtful = self.routed().iter().filter(|link| needs_refuge(link) || is_slow(link));
        let Some(ticket) = self.newest(doubtful) else { return };
        let is_free = self.routed().iter().any(needs_refuge);
        let tried = self.pending[&ticket].tried();
        let idle = self.in_turn().filter(|link| {
            link.attempts.is_empty() && link.is_available(now) && !tried.contains(link.member)
        });
        let nearest = idle.min_by_key(|link| (link.is_banned(), link.round_trip));
        if let Some(index) = nearest.map(|link| link.member.index())
            && (is_free || self.hedging.probes.take())
        {
            self.hedging.probed_at = now;
            self.send(index, ticket, Role::Probe, now);
        }
    }

    /// A ban ends when the member confirms a probe, on which nobody waits.
    fn probe_banned(&mut self, now: Instant) {
        for index in 0..self.size {
            if self.links[index].wants_probe(now)
                && let Some(ticket) = self.newest(self.routed().iter())
                && !self.pending[&ticket].tried().contains(self.links[index].member)
            {
                self.send(index, ticket, Role::Probe, now);
            }
        }
    }

    /// The transaction that these were sent last, and so the least likely to be sequenced already.
    fn newest<'a>(&'a self, links: impl Iterator<Item = &'a Link>) -> Option<Ticket> {
        let last = links.filter_map(|link| self.primaries(link).next_back());
        last.max_by_key(|attempt| attempt.sent_at).and_then(|it| self.head_for(it.ticket))
    }

    /// The attempts that submissions rely on, oldest first.
    fn primaries<'a>(&'a self, link: &'a Link) -> impl DoubleEndedIterator<Item = &'a Attempt> {
        let attempts = link.attempts.range(link.hedged_below..).map(|(_, attempt)| attempt);
        attempts.filter(|it| it.role == Role::Primary && self.pending.contains_key(&it.ticket))
    }

    /// Whether closing the link would leave some submission in doubt.
    fn is_awaited(&self, link: &Link) -> bool {
        link.attempts.values().rev().any(|attempt| self.pending.contains_key(&attempt.ticket))
    }

    /// Orders the members for a second copy: those that are seen to work come first.
    pub(super) fn lack_of_evidence(&self, link: &Link, now: Instant) -> (bool, bool) {
        let confirms = link.confirmed_at.is_some_and(|at| now - at < self.hedging.hedge_after);
        (!confirms, !link.is_responsive(now))
    }
}

pub(super) struct TokenBucket {
    tokens: f64,
    capacity: f64,
}

impl TokenBucket {
    pub(super) fn full(capacity: f64) -> Self {
        Self { tokens: capacity, capacity }
    }

    pub(super) fn add(&mut self, tokens: f64) {
        self.tokens = self.capacity.min(self.tokens + tokens);
    }

    pub(super) fn take(&mut self) -> bool {
        let has_one = self.tokens >= 1.0;
        self.tokens -= f64::from(u8::from(has_one));
        has_one
    }
}
