//! Attacks on standing in (T12).

use std::sync::Arc;

use larkspur_protocol::{Block, Event, Message, StandIn, View, stand_ins};

use super::{Behavior, Context};

/// The last that may stand in for a view, an attacker if possible. Whoever follows it can follow no other.
pub fn last_stand_in(context: &Context, view: View) -> Option<StandIn> {
    let members = stand_ins(&context.committee, view).into_iter();
    let member = members.max_by_key(|&it| !context.honest.contains(it))?;
    Some(StandIn { view, member })
}

/// Where it may stand in, it proposes a rival to each of the leader's blocks.
pub struct Usurp;

impl Behavior for Usurp {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Proposal(block, progress)) = event
            && context.honest.contains(*from)
            && stand_ins(&context.committee, block.view).contains(&context.me)
        {
            let rival = Block { log_time_ms: block.log_time_ms + 1, ..Block::clone(block) };
            context.broadcast(&Message::Proposal(Arc::new(rival), progress.clone()));
        }
        true
    }
}
