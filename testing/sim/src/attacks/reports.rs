//! Attacks on the reports of overdue lanes, by which members bound censorship (L5).

use std::sync::Arc;

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{
    Bundle, BundleRef, Complaint, Cursor, Event, Message, Status, View, interleave,
};

use super::{Behavior, Context};

/// Censors the first honest lane, and now and then shows the last honest member a block naming it.
#[derive(Default)]
pub struct Decoy {
    shown_ms: u64,
}

impl Behavior for Decoy {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Message(_, Message::Complaint(_)))
    }

    fn censored(&self, context: &Context) -> MemberSet {
        context.honest.iter().take(1).collect()
    }

    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        match &mut sent {
            Message::Complaint(_) => return None,
            Message::Proposal(block, _)
                if context.honest.iter().last() == Some(to)
                    && context.unix_ms >= self.shown_ms + 200 =>
            {
                self.shown_ms = context.unix_ms;
                let (height, block) = (block.id().height, Arc::make_mut(block));
                let cursor = Cursor { incarnation: u64::MAX, sequence: 0 };
                let lane = context.honest.iter().next()?;
                block.bundles.push(BundleRef { lane: lane.into(), cursor, ..BundleRef::default() });
                block.bundles = interleave(&context.committee, height, &block.bundles);
            }
            _ => {}
        }
        Some(sent)
    }
}

/// Keeps its bundle from each honest leader, acknowledges junk to that leader in its place, and
/// vouches for the bundle to one member only. It always complains that an honest leader has failed.
#[derive(Default)]
pub struct SelectiveReports {
    seen: (View, u64),
    attacked: View,
    /// The bundle that it last kept from a leader.
    kept: Vec<BundleRef>,
}

impl Behavior for SelectiveReports {
    fn on_send(&mut self, _: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let is_kept = matches!(
            sent,
            Message::Complaint(_) | Message::Bundle(_) | Message::Acknowledgements(_)
        );
        (!is_kept).then_some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let (view, leader, me) = (status.view, status.leader, context.me);
        if self.seen.0 != view {
            self.seen = (view, context.unix_ms);
        }
        if !context.honest.contains(leader) {
            return;
        }
        let followers = Vec::from_iter(context.honest.iter().filter(|&it| it != leader));
        if self.attacked < view
            && context.unix_ms >= self.seen.1 + 200
            && context.attackers().iter().next() == Some(me)
        {
            self.attacked = view;
            let mut bundle = |incarnation, sequence| {
                let transactions = [context.transaction()];
                Arc::new(Bundle::new(
                    context.lane,
                    Cursor { incarnation, sequence },
                    &transactions,
                    |it| context.sign(it),
                ))
            };
            let (junk, real) = (bundle(2 * view.0, 7), bundle(2 * view.0 + 1, 0));
            context
                .messages
                .extend(followers.iter().map(|&to| (to, Message::Bundle(real.clone()))));
            self.kept = vec![*real.name()];
            for step in 0..400 {
                context.send_after(150 + 5 * step, leader, Context::vouch_for(vec![*junk.name()]));
            }
        }
        context.messages.push((followers[0], Context::vouch_for(self.kept.clone())));
        context
            .broadcast(&Message::Complaint(Complaint { failed: Some(view), ..Default::default() }));
    }
}
