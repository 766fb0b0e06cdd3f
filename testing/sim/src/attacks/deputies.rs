//! Attacks on deputies (T12).

use std::sync::Arc;

use larkspur_protocol::{Block, Deputy, Event, Message, View, deputies};

use super::{Behavior, Context};

/// The last that may stand in for a view, an attacker if possible. Whoever follows it can follow no other.
pub fn last_deputy(context: &Context, view: View) -> Option<Deputy> {
    let members = deputies(&context.committee, view).into_iter();
    let member = members.max_by_key(|&it| !context.honest.contains(it))?;
    Some(Deputy { view, member })
}

/// Where it may stand in, it proposes a rival to each of the leader's blocks.
pub struct Usurp;

impl Behavior for Usurp {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Proposal(block, progress)) = event
            && context.honest.contains(*from)
            && deputies(&context.committee, block.view).contains(&context.me)
        {
            let rival = Block { log_time_ms: block.log_time_ms + 1, ..Block::clone(block) };
            context.broadcast(&Message::Proposal(Arc::new(rival), progress.clone()));
        }
        true
    }
}
