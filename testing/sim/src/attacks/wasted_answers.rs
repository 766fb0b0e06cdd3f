//! An attack on the rule that an item asks no peer twice until it has asked all (L7).

use std::sync::Arc;

use larkspur_proof::MemberId;
use larkspur_protocol::{Block, Cursor, Event, Message, Progress, Status, View};

use super::{Behavior, Context};

/// How long it leads honestly, so that its handover is out of the way.
const SETTLE_MS: u64 = 200;
/// The delay of a message that its timing suits.
const DELAY_MS: u64 = 10;
/// How long a member waits for a bundle to arrive unasked.
const GRACE_MS: u64 = 50;
/// About as many blocks as a voter takes past its highest QC.
const SPINE_BLOCKS: usize = 14;
/// Each of these bundles fills a window, and together they fill a block.
const BUNDLES: u64 = 15;
const WINDOW_BYTES: usize = 128 << 10;

/// As leader it names the same large bundles in one false block after another, so each honest answer
/// comes for a block that the victim has left behind. When the real block commits, only attackers
/// have not been asked for them, and each of those takes one request in a deadline.
#[derive(Default)]
pub struct WastedAnswers {
    view: View,
    start_ms: Option<u64>,
    has_forged: bool,
}

fn victim(context: &Context) -> MemberId {
    context.honest.iter().next().expect("some member is honest")
}

fn forge(context: &mut Context, first: &Block, progress: &Progress) {
    let start = context.new_incarnation(0);
    let bundle = |sequence| context.bundle(Cursor { sequence, ..start }, WINDOW_BYTES);
    let bundles = Vec::from_iter((0..BUNDLES).map(bundle));
    let names = Vec::from_iter(bundles.iter().map(|it| *it.name()));
    let child = |parent: &Block, bundles, later_ms| {
        let log_time_ms = parent.log_time_ms + later_ms;
        Arc::new(Block { parent: parent.id(), log_time_ms, bundles, tc: None, ..parent.clone() })
    };
    let first = Block { bundles: Vec::new(), round: None, views_ended: 0, ..first.clone() };
    let spine = std::iter::successors(Some(Arc::new(first)), |it| Some(child(it, Vec::new(), 1)));
    let spine = Vec::from_iter(spine.take(SPINE_BLOCKS));
    let real = child(&spine[SPINE_BLOCKS - 1], names.clone(), 1);
    let propose = |block: &Arc<Block>| Message::Proposal(block.clone(), progress.clone());

    // The victim gives up the view, so the empty blocks get no QC until the attackers vote.
    let (me, victim) = (context.me, victim(context));
    context.messages.push((victim, context.timeout_naming(real.view, progress.qc.clone())));
    let mut at_ms = 2 * DELAY_MS + 40;
    let newest_first = spine.iter().rev().cloned().collect();
    context.send_after(at_ms - 5, victim, Message::Blocks(newest_first, progress.clone()));
    for (nth, parent) in spine.iter().enumerate() {
        context.send_after(at_ms, victim, propose(&child(parent, names.clone(), 2)));
        at_ms += if nth == 0 { GRACE_MS + DELAY_MS } else { 2 * DELAY_MS };
    }
    at_ms -= 4 * DELAY_MS;
    let only_real = Message::Blocks(vec![real.clone()], progress.clone());
    context.send_after(at_ms + 2 * DELAY_MS, victim, only_real);
    for to in context.committee.ids().filter(|&it| it != me) {
        if to != victim {
            // The other attackers' acknowledgements would make the victim keep what it fetches.
            let first_ms = if context.honest.contains(to) { 0 } else { at_ms };
            spine.iter().for_each(|it| context.send_after(first_ms, to, propose(it)));
            for it in &bundles {
                context.send_after(first_ms, to, Message::Bundle(it.clone()));
            }
            context.send_after(at_ms, to, propose(&real));
        }
        context.send_after(at_ms, to, Message::Vote(context.vote(real.ballot())));
        context.send_after(at_ms, to, Message::OrderVote(real.rank()));
    }
}

impl Behavior for WastedAnswers {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::ContentsRequest(..)) => *from != victim(context),
            Event::Message(from, Message::Proposal(block, _))
                if !context.honest.contains(*from) && block.bundles.len() as u64 == BUNDLES =>
            {
                context.broadcast(&Message::Vote(context.vote(block.ballot())));
                context.broadcast(&Message::OrderVote(block.rank()));
                true
            }
            Event::Submit(_) => false,
            _ => true,
        }
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            Message::Proposal(block, progress)
                if block.view == self.view
                    && self.start_ms.is_some_and(|it| it <= context.unix_ms) =>
            {
                if !std::mem::replace(&mut self.has_forged, true) {
                    forge(context, block, progress);
                }
                None
            }
            Message::Vote(vote) if !context.is_honestly_led(vote.ballot.view) => None,
            Message::Timeout(..) | Message::Complaint(_) if self.has_forged => None,
            _ => Some(sent),
        }
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if self.view != status.view {
            let start_ms = (status.leader == context.me).then_some(context.unix_ms + SETTLE_MS);
            *self = Self { view: status.view, start_ms, has_forged: false };
        }
    }
}
