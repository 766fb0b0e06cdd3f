//! Attacks on optimistic proposals (L8): bundles that only a leader has, and false sources for them.

use std::{collections::BTreeMap, iter, sync::Arc};

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Ballot, Bundle, Cursor, Event, Message, Status, View};

use super::{Behavior, Context};

/// How many leaders, from the current one on, are given bundles.
const COMING_LEADERS: u64 = 4;
/// How long after its proposal the other members get a bundle.
const LATE_MS: u64 = 800;
/// How many bundles are remembered until they are proposed.
const KEPT_BUNDLES: usize = 64;

/// Gives each coming honest leader well-signed bundles that nobody else has. The others get each
/// one long after it was proposed, so they go on expecting the lane's bundles before they ask (L7).
pub struct PrivateBundles {
    bytes: usize,
    /// The time between two bundles for one leader. A new view gets one at once.
    interval_ms: u64,
    /// How many bundles it sends at a time.
    run: usize,
    /// Whether the attackers and f/3 more honest members get them too.
    is_spread: bool,
    sent: Option<(View, u64)>,
    unproposed: BTreeMap<Cursor, Arc<Bundle>>,
}

impl PrivateBundles {
    pub fn new(bytes: usize, interval_ms: u64) -> Self {
        Self {
            bytes,
            interval_ms,
            run: 1,
            is_spread: false,
            sent: None,
            unproposed: BTreeMap::new(),
        }
    }

    /// Runs of bundles that are each small enough for a lane's advance.
    pub fn in_runs() -> Self {
        Self { run: 8, ..Self::new(47_000, 1_500) }
    }

    /// The same, with just enough honest holders to be spread if the attackers vouch for them.
    pub fn spread() -> Self {
        Self { is_spread: true, ..Self::in_runs() }
    }
}

impl Behavior for PrivateBundles {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(_, Message::Proposal(block, _)) = event
            && let Some(name) = block.bundles.iter().rfind(|name| name.lane == context.me)
            && let Some(bundle) = self.unproposed.remove(&name.cursor)
        {
            for to in context.honest.iter() {
                context.send_after(LATE_MS, to, Message::Bundle(bundle.clone()));
            }
        }
        !matches!(event, Event::Submit(_))
    }

    /// Its own blocks are empty, but for bundles that it has to vouch for.
    fn censored(&self, context: &Context) -> MemberSet {
        if self.is_spread { context.honest } else { context.committee.ids().collect() }
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let is_recent = |(view, at_ms)| view == status.view && context.unix_ms < at_ms;
        if self.sent.is_some_and(is_recent) {
            return;
        }
        self.sent = Some((status.view, context.unix_ms + self.interval_ms));
        for ahead in 0..COMING_LEADERS {
            let leader = context.leader(status.view.plus(ahead));
            if context.honest.contains(leader) {
                // A later leader's bundle must still continue the lane after an earlier one's (L2).
                let first = context.new_incarnation(ahead);
                let others = context.honest.iter().filter(|&it| it != leader);
                let count = if self.is_spread { context.committee.max_faulty() / 3 } else { 0 };
                let holders = MemberSet::from_iter(others.take(count).chain([leader]));
                for cursor in iter::successors(Some(first), |it| Some(it.next())).take(self.run) {
                    let bundle = context.bundle(cursor, self.bytes);
                    self.unproposed.insert(cursor, bundle.clone());
                    let vouchers =
                        if self.is_spread { context.attackers() } else { MemberSet::default() };
                    let me = context.me;
                    let to = holders.iter().chain(vouchers.iter().filter(|&it| it != me));
                    context.messages.extend(to.map(|to| (to, Message::Bundle(bundle.clone()))));
                }
            }
        }
        while self.unproposed.len() > KEPT_BUNDLES {
            self.unproposed.pop_first();
        }
    }
}

/// Answers an honest leader's proposal at once with a vote whose `is_last` is wrong. That counts
/// toward no QC, but makes its sender look like a source for the block's bundles (L7).
pub struct DecoyVotes;

impl Behavior for DecoyVotes {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::Proposal(block, _)) if context.honest.contains(*from) => {
                let decoy =
                    Ballot { views_ended: u8::from(block.views_ended == 0), ..block.ballot() };
                context.broadcast(&Message::Vote(context.vote(decoy)));
                true
            }
            // Its replica would take a decoy for a vote that it has forgotten (R2).
            Event::Message(_, Message::Report(_, report)) => {
                report.your_vote.is_none_or(|vote| !context.is_honestly_led(vote.ballot.view))
            }
            _ => true,
        }
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            Message::Vote(vote) if context.is_honestly_led(vote.ballot.view) => None,
            _ => Some(sent),
        }
    }
}
