//! An attack on a new leader's first block (E5), with timeouts that come late.

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Complaint, Event, Message, Status, View};

use super::{Behavior, Context, lone_commit::TERM_MS};

/// How long after the last block the victims are made to time out: after their votes.
const LATE_MS: u64 = 60;

/// Lets only the next leader commit an attacker's last block. The f members whose order votes are
/// missing time out only once that leader has left the view, so it discards their timeouts.
#[derive(Default)]
pub struct LateTimeout {
    view: View,
    end_ms: Option<u64>,
}

fn victims(context: &Context, view: View) -> MemberSet {
    let others = context.honest.iter().filter(|&it| it != context.leader(view.next()));
    others.take(context.attackers().len()).collect()
}

impl Behavior for LateTimeout {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::Bundle(bundle)) if !context.honest.contains(*from) => {
                context.broadcast(&Context::vouch_for(vec![*bundle.name()]));
                true
            }
            Event::Message(_, Message::Report(_, report)) => report.your_timeout.is_none(),
            Event::Message(from, Message::Complaint(it)) if context.honest.contains(*from) => {
                // It joins any honest complaint of an honest leader.
                let failed = it.failed.filter(|&view| context.is_honestly_led(view));
                if failed.is_some() {
                    context
                        .broadcast(&Message::Complaint(Complaint { failed, ..Default::default() }));
                }
                it.failed.is_none()
            }
            _ => true,
        }
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            _ if !context.honest.contains(to) => {}
            Message::Bundle(bundle) => {
                context.messages.push((to, Context::vouch_for(vec![*bundle.name()])));
            }
            Message::Proposal(block, progress) if block.views_ended > 0 => {
                if victims(context, block.view).contains(to) {
                    let timeout = context.timeout_naming(block.view, progress.qc.clone());
                    context.send_after(LATE_MS, to, timeout);
                }
                if to == context.leader(block.view.next()) {
                    return None;
                }
            }
            Message::Vote(vote)
                if vote.ballot.is_last()
                    && !context.is_honestly_led(vote.ballot.view)
                    && victims(context, vote.ballot.view).contains(to) =>
            {
                return None;
            }
            Message::OrderVote(rank) | Message::Committed(rank)
                if !context.is_honestly_led(rank.view)
                    && to != context.leader(rank.view.next()) =>
            {
                return None;
            }
            Message::Share(..) | Message::EarlyShare(..) | Message::Report(..) => return None,
            Message::Complaint(_)
            | Message::Batch(_)
            | Message::PartialBatch(_)
            | Message::Blocks(..) => return None,
            _ => {}
        }
        Some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if std::mem::replace(&mut self.view, status.view) != status.view {
            self.end_ms = (status.leader == context.me).then_some(context.unix_ms + TERM_MS);
        }
        if self.end_ms.take_if(|end_ms| *end_ms <= context.unix_ms).is_some() {
            let transaction = context.transaction();
            context.transactions.push(transaction);
        }
    }
}
