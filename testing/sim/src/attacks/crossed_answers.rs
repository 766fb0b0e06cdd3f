//! Attacks on fetching (L7).

use larkspur_proof::MemberId;
use larkspur_protocol::{Block, Event, Message, Qc, Status, View};

use super::{Behavior, Context, keep_lanes};

/// A victim asks for more copies a quarter of a deadline after its first request. A block that is sent
/// this long after that request came reaches it before their answers, if a message takes about 20 ms.
const TO_VICTIM_MS: u64 = 90;
/// The others vote for it before that, but have not committed it when they are asked.
const TO_OTHERS_MS: u64 = 55;
/// How long it leads honestly, so that its handover is out of the way.
const SETTLE_MS: u64 = 200;

/// As leader it names a withheld bundle in two blocks. One victim asks f+2 members for that bundle on
/// behalf of the false block, and learns of the real one while their answers are on the way. The
/// attackers sign no header, so no certificate forms without the victim.
#[derive(Default)]
pub struct CrossedAnswers {
    /// The view that its replica is in.
    view: View,
    /// When to make its bundle, if it leads.
    start_ms: Option<u64>,
    /// Its lane takes nothing else.
    is_submitting: bool,
    /// Its bundle and the real block, until the victim asks.
    held_back: Vec<(MemberId, Message)>,
    /// The real block.
    real: Option<Block>,
}

fn victim(context: &Context) -> MemberId {
    context.honest.iter().next().expect("some member is honest")
}

impl Behavior for CrossedAnswers {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if matches!(event, Event::Message(from, Message::ContentsRequest(..)) if *from == victim(context))
        {
            for (to, message) in self.held_back.drain(..) {
                let delay_ms = match message {
                    Message::Bundle(_) => 0,
                    _ if to == victim(context) => TO_VICTIM_MS,
                    _ => TO_OTHERS_MS,
                };
                context.send_after(delay_ms, to, message);
            }
        }
        !matches!(event, Event::Submit(_)) || std::mem::take(&mut self.is_submitting)
    }

    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        if !context.honest.contains(to) {
            return Some(sent);
        }
        keep_lanes(&mut sent, context.honest);
        match &sent {
            Message::Bundle(_) => {
                self.held_back.extend((to != victim(context)).then_some((to, sent)));
                None
            }
            Message::Proposal(block, progress) => {
                if block.bundles.iter().any(|name| name.lane.member() == context.me) {
                    self.real.get_or_insert_with(|| Block::clone(block));
                }
                let Some(real) = &self.real else { return Some(sent) };
                let twin = Block { log_time_ms: real.log_time_ms + 1, ..real.clone() };
                let twin = Message::Proposal(twin.into(), progress.clone());
                let is_real = **block == *real;
                self.held_back.extend(is_real.then_some((to, sent)));
                (is_real && to == victim(context)).then_some(twin)
            }
            Message::Share(..)
            | Message::Batch(_)
            | Message::PartialBatch(_)
            | Message::Blocks(..) => None,
            Message::Report(..) => None,
            _ => Some(sent),
        }
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if self.view != status.view {
            let start_ms = (status.leader == context.me).then_some(context.unix_ms + SETTLE_MS);
            *self = Self { view: status.view, start_ms, ..Self::default() };
        }
        if self.start_ms.take_if(|start_ms| *start_ms <= context.unix_ms).is_some() {
            let transaction = context.transaction();
            context.transactions.push(transaction);
            self.is_submitting = true;
        }
    }
}

/// Answers at once with the right bundle for the wrong block. That frees its window and makes it
/// look fast, but completes no block.
pub struct UselessAnswers;

impl Behavior for UselessAnswers {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        Some(match sent {
            Message::FetchedBundle(_, bundle) if context.honest.contains(to) => {
                Message::FetchedBundle(Some(Qc::GENESIS.ballot.block), bundle)
            }
            _ => sent,
        })
    }
}
