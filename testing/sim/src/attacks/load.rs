//! Attacks on how much honest members must order, serve, or take to be in flight (L5, L6, F4).

use std::collections::BTreeSet;

use larkspur_proof::{Height, MemberId, MemberSet, TransactionDraft};
use larkspur_protocol::{BundleRef, Cursor, Event, Load, Message, Qc, Status};

use super::{Behavior, Context, LARGE_BYTES, MOST_PAYLOAD_BYTES, keep_lanes};

/// The attackers save up for the first half of this time, and release all at once.
pub const CYCLE_MS: u64 = 3_000;

/// Sends a large bundle to the first `count` honest members other than the leader.
fn send_past_leader(context: &mut Context, leader: MemberId, count: usize, cursor: Cursor) {
    let bundle = Message::Bundle(context.bundle(cursor, LARGE_BYTES));
    let holders = context.honest.iter().filter(|&it| it != leader).take(count);
    context.messages.extend(holders.map(|to| (to, bundle.clone())));
}

/// Has f+1 honest members acknowledge all that its lane is allowed (L4), and then adds the attackers'
/// acknowledgements and reports. So many blocks' worth becomes due at one moment (L5).
#[derive(Default)]
pub struct Stockpile {
    /// While it saves up: where its lane goes on.
    next: Option<Cursor>,
    saved: BTreeSet<BundleRef>,
    /// How many more bundles than one it sends in a tick, while they are within a lane's limit.
    extra_bundles: usize,
    /// Whether the next leaders are among those f+1, so that they cannot tell that others lack the bundles.
    is_at_leaders: bool,
    /// Whether as many of them as possible get only manifests.
    has_few_sources: bool,
}

impl Stockpile {
    /// Saves up as much faster as the largest blocks are larger (E7).
    pub fn for_largest_blocks() -> Self {
        let extra_bundles = Load::BLOCK_LIMIT.bytes / Load::BASE_BLOCK.bytes - 1;
        Self { extra_bundles, ..Self::default() }
    }

    pub fn at_leaders(self) -> Self {
        Self { is_at_leaders: true, ..self }
    }

    pub fn with_few_sources(self) -> Self {
        Self { has_few_sources: true, ..self }
    }

    fn send(&self, context: &mut Context, status: Status, cursor: Cursor) {
        let count = context.short_of_quorum().len();
        if self.has_few_sources {
            let (bundle, sources) = (context.bundle(cursor, LARGE_BYTES), context.fewest_holders());
            let followers = context.honest.iter().filter(|&it| it != status.leader);
            let form = |(nth, to)| match nth < sources {
                true => (to, Message::Bundle(bundle.clone())),
                false => (to, Message::Manifest(bundle.manifest().clone())),
            };
            return context.messages.extend(followers.take(count).enumerate().map(form));
        }
        if !self.is_at_leaders {
            return send_past_leader(context, status.leader, count, cursor);
        }
        let (bundle, mut holders) = (context.bundle(cursor, LARGE_BYTES), MemberSet::default());
        let leaders = (0..).map(|ahead| context.leader(status.view.plus(ahead)));
        let honest = leaders.filter(|&it| context.honest.contains(it) && holders.insert(it));
        let sent =
            Vec::from_iter(honest.take(count).map(|to| (to, Message::Bundle(bundle.clone()))));
        context.messages.extend(sent);
    }
}

impl Behavior for Stockpile {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(_, Message::Acknowledgements(said)) = event {
            self.saved.extend(
                said.held
                    .iter()
                    .chain(&said.manifests)
                    .filter(|it| !context.honest.contains(it.lane)),
            );
        }
        !matches!(event, Event::Submit(_))
    }

    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        keep_lanes(&mut sent, context.honest);
        Some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if context.unix_ms % CYCLE_MS < CYCLE_MS / 2 {
            let mut cursor = self.next.unwrap_or_else(|| context.new_incarnation(0));
            let most = Load::lane_limit(&context.committee).bytes / LARGE_BYTES;
            for _ in 0..=self.extra_bundles.min(most.saturating_sub(cursor.sequence as usize)) {
                self.send(context, status, cursor);
                cursor = cursor.next();
            }
            self.next = Some(cursor);
        } else if !self.saved.is_empty() {
            self.next = None;
            context.broadcast(&Context::vouch_for(
                std::mem::take(&mut self.saved).into_iter().collect(),
            ));
        }
    }
}

/// Never acknowledges the first f honest lanes, which is as many as a punctual member may miss (L12).
pub struct IgnoreLanes;

impl Behavior for IgnoreLanes {
    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        let ignored: MemberSet =
            context.honest.iter().take(context.committee.max_faulty()).collect();
        keep_lanes(&mut sent, MemberSet(!ignored.0));
        Some(sent)
    }
}

/// Uses up the budget for scarce bundles (L12) with copies of one transaction, which do not raise it.
/// An attacker acknowledges neither its own lane nor the first honest one, so both are scarce.
pub struct ScarceCopies;

impl Behavior for ScarceCopies {
    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        let ignored: MemberSet = context.honest.iter().take(1).chain([context.me]).collect();
        keep_lanes(&mut sent, MemberSet(!ignored.0));
        Some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        const COPIES: usize = 8;
        if status.voting && status.lane.bytes < 2 * COPIES * MOST_PAYLOAD_BYTES {
            let draft = TransactionDraft { payload: &[0; MOST_PAYLOAD_BYTES], ..context.draft() };
            context.transactions.extend(vec![(context.well_signed)(draft); COPIES]);
        }
    }
}

/// Sends honest members bundles that each open an incarnation, so that no allowance limits them (L4),
/// and that never get a quorum. Their holders count them as load in flight (L6).
#[derive(Default)]
pub struct StrandedBundles {
    sent_bytes: usize,
}

impl Behavior for StrandedBundles {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Submit(_))
    }

    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        keep_lanes(&mut sent, context.honest);
        Some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let most_bytes = Load::lane_limit(&context.committee).bytes;
        if status.voting && self.sent_bytes < most_bytes {
            self.sent_bytes += LARGE_BYTES;
            let cursor = context.new_incarnation(0);
            let count = context.honest.len() - 1;
            send_past_leader(context, status.leader, count, cursor);
        }
    }
}

/// Asks every honest member for every bundle that it acknowledges, which takes all
/// that the attackers may be served (F4).
#[derive(Default)]
pub struct GreedyRequests {
    held: Vec<(MemberId, BundleRef)>,
}

impl Behavior for GreedyRequests {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Acknowledgements(said)) = event
            && context.honest.contains(*from)
        {
            self.held.extend(said.held.iter().map(|name| (*from, *name)));
        }
        true
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        let held = std::mem::take(&mut self.held);
        for to in MemberSet::from_iter(held.iter().map(|it| it.0)).iter() {
            let names = held.iter().filter(|it| it.0 == to).map(|it| it.1).collect();
            context.messages.push((
                to,
                Message::ContentsRequest(Some(Qc::GENESIS.ballot.block), names, false, false),
            ));
        }
    }
}

/// Asks every honest member for a run of recent batches in each tick, which takes all that it may be
/// served (F4). That is too seldom to be throttled (F3).
pub struct FalseCatchUp;

impl Behavior for FalseCatchUp {
    fn on_tick(&mut self, context: &mut Context, status: Status) {
        const RUN_BATCHES: u8 = 16;
        let from = Height(status.certified.0.saturating_sub(2 * u64::from(RUN_BATCHES))).next();
        let ask = |to| (to, Message::BatchesRequest(from, RUN_BATCHES, false));
        context.messages.extend(context.honest.iter().map(ask));
    }

    /// Its replica would throttle the senders of batches that it has not asked for.
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Message(_, Message::Batch(_) | Message::PartialBatch(_)))
    }
}

/// Says that work waits without end at this member, so that the worst honest member's queue counts (L6).
pub struct FalseQueue;

impl Behavior for FalseQueue {
    fn on_send(&mut self, _: &mut Context, _: MemberId, mut sent: Message) -> Option<Message> {
        if let Message::Acknowledgements(said) = &mut sent {
            said.queue_ms = u64::MAX;
        }
        Some(sent)
    }
}
