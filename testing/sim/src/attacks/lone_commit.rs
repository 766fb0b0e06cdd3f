//! An attack on a new leader's first block (E5).

use larkspur_proof::MemberId;
use larkspur_protocol::{Event, Message, Status, View};

use super::{Behavior, Context};

/// The attacker's term. The first bundle after it goes into its last block.
pub const TERM_MS: u64 = 100;

/// Lets only the next leader commit an attacker's last block, which names a bundle that is due at the
/// other members. That leader then has nothing to propose, and inherits nothing uncommitted.
#[derive(Default)]
pub struct LoneCommit {
    /// The view that its replica is in, and when to end it if it leads.
    view: View,
    end_ms: Option<u64>,
}

impl Behavior for LoneCommit {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::Bundle(bundle)) if !context.honest.contains(*from) => {
                context.broadcast(&Context::vouch_for(vec![*bundle.name()]));
                true
            }
            // Its replica would take its false timeout for one that it has forgotten (R2).
            Event::Message(_, Message::Report(_, report)) => report.your_timeout.is_none(),
            _ => true,
        }
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            _ if !context.honest.contains(to) => {}
            Message::Bundle(bundle) => {
                context.messages.push((to, Context::vouch_for(vec![*bundle.name()])));
            }
            // The next leader and f-1 others time out, so honest order votes make no quorum.
            Message::Proposal(block, progress) if block.views_ended > 0 => {
                let others =
                    context.honest.iter().filter(|&it| it != context.leader(block.view.next()));
                if !others.take(context.short_of_quorum().len()).any(|voter| voter == to) {
                    return Some(context.timeout_naming(block.view, progress.qc.clone()));
                }
            }
            Message::OrderVote(rank) | Message::Committed(rank)
                if !context.is_honestly_led(rank.view)
                    && to != context.leader(rank.view.next()) =>
            {
                return None;
            }
            Message::Share(..) => return None,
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
