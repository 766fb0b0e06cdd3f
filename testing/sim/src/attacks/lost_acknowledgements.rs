//! An attack on the bound of what one member may name (L4), and on what counts as held (V7).

use std::sync::Arc;

use larkspur_proof::{Digest, MemberId, MemberSet};
use larkspur_protocol::{
    Acknowledgements, Bundle, BundleRef, Cursor, Event, LaneClaim, LaneSet, Message, Statement,
    Status,
};

use super::{Behavior, Context, SMALL_BYTES};

/// How many bundles of a lane a member acknowledges, and how many it may be the first to name.
const MOST_NAMED: u64 = 512;
/// Each of these bundles fills a window, so a member that lacks them asks an attacker for one.
const PASSED: u64 = 3;
const WINDOW_BYTES: usize = 128 << 10;
/// The fillers whose acknowledgements show that the namer's log is ahead, for each half.
const SIGNALS: [u64; 2] = [MOST_NAMED, MOST_NAMED + 3];
/// When each half is made to lag, and when it is given its badly signed bundle.
const LAG_MS: [u64; 2] = [400, 1_400];
const SPRING_MS: [u64; 2] = [2_200, 2_900];
/// The leader gets that bundle last, so that it is available there at once and is not verified (L8).
const LEADER_LAST_MS: u64 = 200;
/// If the log still grows this long after the start, it tries again.
const RETRY_MS: u64 = 5_000;

/// One honest member, the *namer*, acknowledges all that it may of the first attacker's lane. When
/// its log has passed some of that, it acknowledges a badly signed bundle. Half of the others are a
/// moment behind, so they drop that word, and it is never repeated. The other half find the bundle
/// available, and as leaders propose it unverified. The first half see only f holders, verify it, and
/// never vote. A second such bundle does the same with the halves swapped.
#[derive(Default)]
pub struct LostAcknowledgements {
    is_well_signed: bool,
    attempt: Option<Attempt>,
    /// The certified height that its replica last had, and when that changed.
    certified: (u64, u64),
}

impl LostAcknowledgements {
    /// The same with good signatures. Each bundle is then due at one half and unknown to the other, so
    /// a leader from that half loses its view however long the deadline is (L5, T6).
    pub fn well_signed() -> Self {
        Self { is_well_signed: true, ..Self::default() }
    }
}

struct Attempt {
    began_ms: u64,
    namer: MemberId,
    halves: [MemberSet; 2],
    forged: [Arc<Bundle>; 2],
    /// How many halves have been given their badly signed bundles.
    sprung: usize,
}

/// Has every attacker acknowledge and report these bundles to `to`. The others read `to` from `manifests`.
fn acknowledge(context: &mut Context, delay_ms: u64, held: Vec<BundleRef>, to: MemberSet) {
    let said = Acknowledgements {
        overdue: held.clone(),
        held,
        manifests: to
            .iter()
            .map(|it| BundleRef { lane: it.into(), ..BundleRef::default() })
            .collect(),
    };
    let me = context.me;
    for to in to.iter().chain(context.attackers().iter().filter(|&it| it != me)) {
        context.send_after(delay_ms, to, Message::Acknowledgements(said.clone()));
    }
}

fn chief(context: &Context) -> MemberId {
    context.attackers().iter().next().expect("it is an attacker")
}

impl Attempt {
    fn begin(context: &mut Context, status: &Status, is_well_signed: bool) -> Option<Self> {
        let leaders = [status.leader, context.leader(status.view.next())];
        let namer = context.honest.iter().find(|it| !leaders.contains(it))?;
        let others = Vec::from_iter(context.honest.iter().filter(|&it| it != namer));
        let (first, second) = others.split_at(others.len() / 2);
        let (first, second) =
            if first.contains(&status.leader) { (second, first) } else { (first, second) };
        let halves = [first, second].map(|half| MemberSet::from_iter(half.iter().copied()));

        let start = context.new_incarnation(0);
        let forged = [1, 2].map(|later| {
            let cursor = Cursor { incarnation: start.incarnation + later, sequence: 0 };
            let transactions = [context.transaction()];
            let sign = |it| {
                context.sign(if is_well_signed { it } else { Statement::Bundle(Digest::ZERO) })
            };
            Arc::new(Bundle::new(context.lane, cursor, &transactions, sign))
        });
        for sequence in 0..=SIGNALS[1] {
            let half = (sequence / PASSED) as usize;
            let bytes = if half < 2 { WINDOW_BYTES } else { SMALL_BYTES };
            let bundle = context.bundle(Cursor { sequence, ..start }, bytes);
            let delay_ms = match sequence {
                ..MOST_NAMED => 0,
                MOST_NAMED => LAG_MS[0] - 200,
                _ => LAG_MS[1] - 200,
            };
            context.send_after(delay_ms, namer, Message::Bundle(bundle.clone()));
            if half < 2 {
                for to in halves[half].iter() {
                    context.send_after(LAG_MS[half], to, Message::Bundle(bundle.clone()));
                }
                acknowledge(context, LAG_MS[half] - 100, vec![*bundle.name()], context.honest);
            }
        }
        for (half, bundle) in halves.iter().zip(&forged) {
            let to = half.iter().chain([namer]).collect();
            acknowledge(context, 0, vec![*bundle.name()], to);
        }
        Some(Self { began_ms: context.unix_ms, namer, halves, forged, sprung: 0 })
    }
}

impl Behavior for LostAcknowledgements {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::Acknowledgements(said)) if *from == chief(context) => {
                // Another attack may have put anything there.
                let to = MemberSet::from_iter(
                    context
                        .honest
                        .iter()
                        .filter(|&it| said.manifests.iter().any(|name| name.lane == it.into())),
                );
                let message = Message::Acknowledgements(said.clone());
                context.messages.extend(to.iter().map(|to| (to, message.clone())));
            }
            Event::Message(from, Message::Acknowledgements(said)) => {
                for attempt in self.attempt.iter().filter(|it| it.namer == *from) {
                    for (signal, bundle) in SIGNALS.iter().zip(&attempt.forged) {
                        let is_signal = |it: &BundleRef| {
                            it.lane.member() == context.me && it.cursor.sequence == *signal
                        };
                        let message = Message::Bundle(bundle.clone());
                        context
                            .messages
                            .extend(said.held.iter().any(is_signal).then_some((*from, message)));
                    }
                }
            }
            // The block that passes the large bundles must commit without the half that lacks them.
            Event::Message(_, Message::Proposal(block, _))
                if block.bundles.iter().any(|it| {
                    it.lane.member() == chief(context) && it.load.bytes >= WINDOW_BYTES
                }) =>
            {
                context.broadcast(&Message::Vote(context.vote(block.ballot())));
                context.broadcast(&Message::OrderVote(block.rank()));
                context.broadcast(&Message::Claim(block.id(), LaneClaim::of(LaneSet::ALL)));
            }
            _ => {}
        }
        !matches!(event, Event::Submit(_))
    }

    /// Its replica only answers pings and tells the time.
    fn on_send(&mut self, _: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        use Message::*;
        matches!(
            sent,
            Pong | Time(..) | TimeRequest(_) | Report(..) | ReportRequest(_) | BatchesRequest(..)
        )
        .then_some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let now_ms = context.unix_ms;
        if self.certified.0 != status.certified.0 {
            self.certified = (status.certified.0, now_ms);
        }
        let is_growing = status.certified.0 > 0 && now_ms < self.certified.1 + 200;
        let is_over = self.attempt.as_ref().is_none_or(|it| it.began_ms + RETRY_MS <= now_ms);
        if context.me == chief(context)
            && is_growing
            && is_over
            && context.honest.contains(status.leader)
        {
            self.attempt = Attempt::begin(context, &status, self.is_well_signed);
        }
        if let Some(attempt) = &mut self.attempt
            && SPRING_MS.get(attempt.sprung).is_some_and(|it| attempt.began_ms + it <= now_ms)
        {
            for to in attempt.halves[attempt.sprung]
                .iter()
                .filter(|_| !self.is_well_signed || attempt.sprung == 0)
            {
                let delay_ms = if to == status.leader { LEADER_LAST_MS } else { 0 };
                context.send_after(
                    delay_ms,
                    to,
                    Message::Bundle(attempt.forged[attempt.sprung].clone()),
                );
            }
            attempt.sprung += 1;
        }
    }
}
