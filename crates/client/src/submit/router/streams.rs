//! Streams: submissions that get their positions in order, or not at all.
//!
//! Only a stream's *head*, its oldest unconfirmed transaction, is routed. The others follow it to
//! its member, in order, and all go again whenever the head is sent elsewhere (go-back-N).
//!
//! The order rests on two rules, and on no member. A transaction that is signed to follow the one
//! before it may be sent at once, as the committee enforces that order (S6). Any other is held back
//! until it is the head. And a stream never skips a transaction, since whoever has seen that one
//! could submit it behind the later ones: if one ends unconfirmed, the stream is *broken*.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    mem,
    time::Instant,
};

use larkspur_api::{Code, Refusal};
use larkspur_proof::{MemberSet, TxId};

use super::state::Router;
use crate::submit::{
    link::{Health, MIN_WINDOW, Role},
    pending::{Pending, Ticket},
    submission::Outcome,
};

#[derive(Default)]
pub struct Streams {
    /// Those with a submission that has not ended, by their numbers.
    open: HashMap<u64, Stream>,
    /// Those that may have a new head, or more to send.
    changed: BTreeSet<u64>,
    /// Kept for the client's life, at eight bytes each.
    broken: HashSet<u64>,
}

impl Streams {
    pub(super) fn inherit_breaks(&mut self, old: Self) {
        self.broken = old.broken;
    }
}

struct Stream {
    /// The head, and then those that have followed it to its present member.
    sent: VecDeque<Ticket>,
    unsent: VecDeque<Ticket>,
    /// Where to send more. `None` while one that was sent needs another member, as all after it
    /// would be refused.
    link: Option<usize>,
    /// The most that `sent` may hold. A refusal halves it, and it doubles in one wait. Without it,
    /// a whole backlog would be offered to each full member in turn.
    window: usize,
    /// Up to f members that it left because they were silent or late. Their bans soon end, as they
    /// need only confirm a copy, and a stream would wait for each of them again, one at a time.
    shunned: MemberSet,
    /// Whether it left its last member for being silent or late, and not for a refusal.
    is_hedging: bool,
    newest: TxId,
}

impl<T> Router<T> {
    pub(super) fn join_stream(&mut self, number: u64, ticket: Ticket) {
        if self.streams.broken.contains(&number) {
            return self.end_behind_a_break(ticket);
        }
        let Some(pending) = self.pending.get_mut(&ticket) else { return };
        let id = *pending.transaction.id();
        let new = Stream {
            sent: [].into(),
            unsent: [].into(),
            link: None,
            window: usize::MAX,
            shunned: MemberSet::default(),
            is_hedging: false,
            newest: id,
        };
        let stream = self.streams.open.entry(number).or_insert(new);
        let previous = mem::replace(&mut stream.newest, id);
        pending.names_previous = pending.transaction.after() == Some(previous);
        pending.in_turn_since = None;
        stream.unsent.push_back(ticket);
        self.streams.changed.insert(number);
    }

    pub(super) fn on_confirmed_in_stream(&mut self, number: u64) {
        self.streams.changed.insert(number);
        if let Some(stream) = self.streams.open.get_mut(&number) {
            stream.window = stream.window.saturating_add(1);
        }
    }

    /// The stream's member has declined a transaction that it was relied on for.
    pub(super) fn on_declined_in_stream(&mut self, number: u64) {
        if let Some(stream) = self.streams.open.get_mut(&number)
            && stream.link.take().is_some()
        {
            stream.is_hedging = false;
            stream.window = MIN_WINDOW.max(stream.window.min(stream.sent.len()) / 2);
        }
    }

    /// The members that this transaction's stream avoids.
    pub(super) fn shunned(&self, pending: &Pending<T>) -> MemberSet {
        let stream = pending.stream().and_then(|number| self.streams.open.get(&number));
        stream.map(|stream| stream.shunned).unwrap_or_default()
    }

    /// Ends all of a stream's submissions after this ticket, and all that are still to come.
    pub(super) fn break_stream(&mut self, number: u64, after: Ticket) {
        self.streams.broken.insert(number);
        self.streams.changed.insert(number);
        let Some(stream) = self.streams.open.get(&number) else { return };
        let all = stream.sent.iter().chain(&stream.unsent).copied();
        for ticket in Vec::from_iter(all.filter(|&ticket| ticket > after)) {
            self.end_behind_a_break(ticket);
        }
    }

    fn end_behind_a_break(&mut self, ticket: Ticket) {
        let Some(pending) = self.pending.remove(&ticket) else { return };
        let outcome = if pending.may_be_sequenced() {
            Outcome::Unknown { last_refusal: pending.last_refusal }
        } else {
            let why = "An earlier transaction of its stream was not confirmed.";
            Outcome::Refused(Refusal::new(Code::OutOfOrder, why))
        };
        self.ended.push((pending.tag, *pending.transaction.id(), outcome));
    }

    /// Gives each stream that has changed its new head, and sends what can follow that.
    pub(super) fn advance_streams(&mut self, now: Instant) {
        while let Some(number) = self.streams.changed.pop_first() {
            let Some(stream) = self.streams.open.get_mut(&number) else { continue };
            let has_ended = |ticket: &mut Ticket| !self.pending.contains_key(ticket);
            while stream.sent.pop_front_if(has_ended).is_some() {}
            if stream.sent.is_empty() {
                while stream.unsent.pop_front_if(has_ended).is_some() {}
                stream.sent.extend(stream.unsent.pop_front());
                stream.link = None;
            }
            let Some(&ticket) = stream.sent.front() else {
                self.streams.open.remove(&number);
                continue;
            };
            let head = self.pending.get_mut(&ticket).expect("those that have ended are gone");
            if head.in_turn_since.is_none() {
                head.in_turn_since = Some(now);
                self.waiting.extend(head.primary.is_none().then_some(ticket));
            }
            self.send_followers(number, now);
        }
    }

    /// Notes that a transaction needs another member, and says whether it must first become its
    /// stream's head.
    pub(super) fn waits_for_its_turn(&mut self, ticket: Ticket) -> bool {
        let Some(pending) = self.pending.get_mut(&ticket) else { return false };
        let Some(stream) = pending.stream().and_then(|it| self.streams.open.get_mut(&it)) else {
            return false;
        };
        pending.primary = None;
        if let Some(link) = stream.link.take().filter(|&it| self.links[it].health != Health::Good) {
            if stream.shunned.len() >= self.max_faulty {
                stream.shunned = MemberSet::default();
            }
            stream.shunned.insert(self.links[link].member);
            stream.is_hedging = true;
        }
        pending.in_turn_since.is_none()
    }

    /// If this is a stream's head, all that had followed it go again, to its new member.
    pub(super) fn on_placed(&mut self, ticket: Ticket, link: usize, now: Instant) {
        let Some(number) = self.pending.get(&ticket).and_then(|it| it.stream()) else { return };
        let Some(stream) = self.streams.open.get_mut(&number) else { return };
        stream.link = Some(link);
        for follower in stream.sent.drain(1..).rev() {
            stream.unsent.push_front(follower);
            self.waiting.remove(&follower);
            let Some(pending) = self.pending.get_mut(&follower) else { continue };
            pending.refusers = MemberSet::default();
            // The old copy's confirmation still counts, but its failure no longer does.
            let old = pending.primary.take();
            let old = old.and_then(|(link, number)| self.links[link].attempts.get_mut(&number));
            if let Some(old) = old.filter(|it| it.ticket == follower && it.role == Role::Primary) {
                old.role = Role::Hedged;
            }
        }
        self.send_followers(number, now);
    }

    fn send_followers(&mut self, number: u64, now: Instant) {
        while let Some(stream) = self.streams.open.get_mut(&number)
            && stream.sent.len() < stream.window
            && let Some(link) = stream.link.filter(|&link| self.links[link].is_available(now))
            && let Some(&ticket) = stream.unsent.front()
            && self.pending.get(&ticket).is_none_or(|it| it.names_previous)
            && !self.lacks_budget(ticket, now)
        {
            let stream = self.streams.open.get_mut(&number).expect("it was just found");
            stream.sent.extend(stream.unsent.pop_front());
            self.send(link, ticket, Role::Primary, now);
        }
    }

    /// Whether this is a stream's transaction, of which no further copy may be sent now. If one may,
    /// it is counted.
    pub(super) fn lacks_budget(&mut self, ticket: Ticket, now: Instant) -> bool {
        let Some(pending) = self.pending.get(&ticket) else { return false };
        let stream = pending.stream().and_then(|number| self.streams.open.get(&number));
        stream.is_some_and(|it| it.is_hedging) && !self.copies.take(pending.holders, now)
    }

    /// The transaction to test a member with, in place of this one. A stream's later ones would
    /// only be refused there.
    pub(super) fn head_for(&self, ticket: Ticket) -> Option<Ticket> {
        let Some(number) = self.pending[&ticket].stream() else { return Some(ticket) };
        let sent = self.streams.open.get(&number)?.sent.iter();
        sent.copied().find(|ticket| self.pending.contains_key(ticket))
    }
}
