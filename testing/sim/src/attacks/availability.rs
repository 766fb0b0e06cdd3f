//! Attacks on acknowledgements (L4), reports (L5) and fetching (L7).

use std::collections::{BTreeMap, BTreeSet};

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Acknowledgements, BundleRef, Cursor, Event, Load, Message, Status, View};

use super::{Behavior, Context, LARGE_BYTES, SMALL_BYTES};

/// How many bundles an attacker sends beyond the last that an honest member has acknowledged.
const UNACKNOWLEDGED_BUNDLES: u64 = 8;
/// A lane that has been held up for this long starts again with a new incarnation.
const STUCK_MS: u64 = 2_000;

/// Which honest members get an attacker's bundles. They are just enough for a quorum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holders {
    /// The leader and some others, who differ from lane to lane. The bundles are small.
    WithLeader,
    /// The leader and the lowest numbers. The bundles are large, and only the leader is shown the
    /// attackers' acknowledgements, so to the others they look optimistic (L8).
    ShownToLeader,
    /// Never the leader. Only a few honest members are shown the attackers' acknowledgements.
    WithoutLeader,
    /// The lowest numbers for half of the attackers, and the highest for the rest. The bundles are
    /// large, so nearly every honest member has to fetch half of each block.
    Halves,
    /// The leader and the two lowest numbers, which are too few for a quorum. The bundles are large, and
    /// count for a third of their size (L8).
    Few,
}

/// Makes bundles available that as few honest members as possible hold.
pub struct ScarceBundles {
    holders: Holders,
    /// The view that its replica is in, and its leader.
    view: (View, MemberId),
    /// Where its lane goes on, and when it last sent a bundle.
    next: Option<(Cursor, u64)>,
    /// The lane's first bundle that no honest member has acknowledged.
    unacknowledged: Cursor,
}

impl ScarceBundles {
    pub fn new(holders: Holders) -> Self {
        Self { holders, view: Default::default(), next: None, unacknowledged: Cursor::default() }
    }

    fn followers(&self, context: &Context) -> impl Iterator<Item = MemberId> + use<> {
        let leader = self.view.1;
        context.honest.iter().filter(move |&member| member != leader)
    }

    fn honest_holders(&self, context: &Context) -> MemberSet {
        let (count, mut honest) = (context.short_of_quorum().len(), Vec::new());
        let nth = context.attackers().iter().take_while(|&it| it != context.me).count();
        match self.holders {
            Holders::WithLeader => {
                honest.extend(self.followers(context));
                let shift = (2 * nth + self.view.0.0 as usize) % honest.len();
                honest.rotate_left(shift);
                honest.splice(..0, Some(self.view.1).filter(|&it| context.honest.contains(it)));
            }
            Holders::ShownToLeader | Holders::Few => {
                honest.extend(Some(self.view.1).filter(|&it| context.honest.contains(it)));
                honest.extend(self.followers(context));
            }
            Holders::WithoutLeader => honest.extend(self.followers(context)),
            Holders::Halves => {
                honest.extend(context.honest.iter());
                honest.rotate_right(nth % 2 * count);
            }
        }
        let count = if self.holders == Holders::Few { count.min(3) } else { count };
        honest.into_iter().take(count).collect()
    }

    fn acknowledge(&self, context: &mut Context, name: BundleRef) {
        if self.holders != Holders::WithoutLeader {
            let held = Acknowledgements { held: vec![name], ..Acknowledgements::default() };
            let held = Message::Acknowledgements(held);
            if self.holders != Holders::ShownToLeader {
                context.broadcast(&held);
            } else if context.honest.contains(self.view.1) {
                context.messages.push((self.view.1, held));
            }
            return;
        }
        // With f+1 the bundle is due at those members, and with fewer it must not be (L5).
        let shown = 1 + self.view.0.0 as usize % (context.committee.max_faulty() + 1);
        let shown = self.followers(context).take(shown);
        context.messages.extend(shown.map(|to| (to, Context::vouch_for(vec![name]))));
    }
}

impl Behavior for ScarceBundles {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::Bundle(bundle)) if !context.honest.contains(*from) => {
                self.acknowledge(context, *bundle.name());
            }
            Event::Message(from, Message::Acknowledgements(said))
                if context.honest.contains(*from) =>
            {
                let own = said.held.iter().filter(|name| name.lane.member() == context.me);
                let after = own.map(|name| name.cursor.next());
                self.unacknowledged = after.fold(self.unacknowledged, Cursor::max);
            }
            _ => {}
        }
        !matches!(event, Event::Submit(_))
    }

    /// It speaks for the attackers' lanes itself.
    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        super::keep_lanes(&mut sent, context.honest);
        Some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        // New holders cannot acknowledge the middle of a lane.
        let has_new_holders = self.holders != Holders::Halves && self.view.0 != status.view;
        self.next.take_if(|(_, sent_ms)| has_new_holders || *sent_ms + STUCK_MS < context.unix_ms);
        self.view = (status.view, status.leader);
        let cursor = self.next.map_or_else(|| context.new_incarnation(0), |(cursor, _)| cursor);
        let oldest = self.unacknowledged.max(Cursor { sequence: 0, ..cursor });
        if cursor.sequence >= oldest.sequence.saturating_add(UNACKNOWLEDGED_BUNDLES) {
            return;
        }
        self.next = Some((cursor.next(), context.unix_ms));
        let is_large =
            matches!(self.holders, Holders::Halves | Holders::ShownToLeader | Holders::Few);
        let bytes = if is_large { LARGE_BYTES } else { SMALL_BYTES };
        let bundle = context.bundle(cursor, bytes);
        let mut recipients = MemberSet(self.honest_holders(context).0 | context.attackers().0);
        recipients.remove(context.me);
        context.messages.extend(recipients.iter().map(|to| (to, Message::Bundle(bundle.clone()))));
        self.acknowledge(context, *bundle.name());
    }
}

/// Answers no honest member's request for a bundle.
pub struct ServeNothing;

impl Behavior for ServeNothing {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let is_withheld = matches!(sent, Message::FetchedBundle(..)) && context.honest.contains(to);
        (!is_withheld).then_some(sent)
    }
}

/// Answers each request for a bundle just before it would count as missed (L7).
#[derive(Default)]
pub struct JustInTimeAnswers {
    /// The time that a source has for a request.
    allowed_ms: u64,
    /// The round trip to each member, by its answers to requests for the time.
    round_trips_ms: BTreeMap<MemberId, u64>,
    /// The last of those requests, and when it was sent.
    asked: (u64, u64),
}

impl Behavior for JustInTimeAnswers {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Time(request, ..)) = event
            && *request == self.asked.0
        {
            self.round_trips_ms.insert(*from, context.unix_ms.saturating_sub(self.asked.1));
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        const MARGIN_MS: u64 = 5;
        match sent {
            Message::TimeRequest(request) => self.asked = (request, context.unix_ms),
            Message::FetchedBundle(..) if context.honest.contains(to) => {
                let spent_ms = self.round_trips_ms.get(&to).unwrap_or(&0) + MARGIN_MS;
                context.send_after(self.allowed_ms.saturating_sub(spent_ms), to, sent);
                return None;
            }
            _ => {}
        }
        Some(sent)
    }

    fn on_tick(&mut self, _: &mut Context, status: Status) {
        self.allowed_ms = (status.deadline_ms - status.backoff_ms) / 4;
    }
}

/// Vouches for every bundle of an attacker that an honest member has, and for one in every lane
/// that nobody has. All attackers make up the same names, so each gets f acknowledgements.
#[derive(Default)]
pub struct FalseAcknowledgements {
    vouched: BTreeSet<BundleRef>,
    next_repeat_ms: u64,
}

impl Behavior for FalseAcknowledgements {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(_, Message::Acknowledgements(said)) = event {
            let attackers =
                said.held.iter().filter(|name| !context.honest.contains(name.lane.member()));
            let news = Vec::from_iter(attackers.copied().filter(|it| self.vouched.insert(*it)));
            if !news.is_empty() {
                context.broadcast(&Context::vouch_for(news));
            }
        }
        true
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        if context.unix_ms >= self.next_repeat_ms {
            self.next_repeat_ms = context.unix_ms + 1_000;
            let cursor = Cursor { incarnation: u64::MAX, sequence: 0 };
            let load = Load { transactions: 1, bytes: 200 };
            let made_up =
                |id: MemberId| BundleRef { lane: id.into(), cursor, load, ..BundleRef::default() };
            context.broadcast(&Context::vouch_for(context.committee.ids().map(made_up).collect()));
        }
    }
}

/// Helps no honest leader and no honest lane, so every honest member is needed for each.
#[derive(Default)]
pub struct Abstain {
    is_attacker_leading: bool,
}

impl Behavior for Abstain {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        if !context.honest.contains(to) {
            return Some(sent);
        }
        super::keep_lanes(&mut sent, context.attackers());
        let is_help = match &sent {
            Message::Vote(vote) => context.is_honestly_led(vote.ballot.view),
            Message::OrderVote(rank) | Message::Committed(rank) | Message::EarlyShare(rank, ..) => {
                context.is_honestly_led(rank.view)
            }
            Message::Share(..) | Message::Claim(..) => !self.is_attacker_leading,
            _ => false,
        };
        (!is_help).then_some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        self.is_attacker_leading = !context.honest.contains(status.leader);
    }
}
