//! Attacks on deputies (T12).

use std::sync::Arc;

use larkspur_proof::MemberId;
use larkspur_protocol::{Block, Complaint, Deputy, Event, Message, Status, View, deputies};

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

/// Tries to have honest members follow different members in one view. An attacker that leads or stands in
/// shows its blocks to the victims only, and then says that it cannot lead. Each tells every honest member
/// another story of who is down, and of whom it follows.
#[derive(Default)]
pub struct SplitDeputies {
    /// The view that it leads, and whether it has given that up.
    led: Option<(View, bool)>,
}

impl Behavior for SplitDeputies {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match sent {
            Message::Complaint(_) | Message::Timeout(..) => None,
            Message::Proposal(..) if context.honest.contains(to) => {
                let has_left = self.led.is_some_and(|(_, has_left)| has_left);
                (context.victims.contains(to) && !has_left).then_some(sent)
            }
            _ => Some(sent),
        }
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let has_led = self.led.is_some_and(|(view, _)| view == status.view);
        self.led = (status.leader == context.me).then_some((status.view, has_led));
        for to in context.honest.iter() {
            let view = status.view.plus(context.rng.one_of(&[0, 0, 0, 1]));
            let member = context.rng.one_of(&deputies(&context.committee, view));
            let count = context.rng.index(context.honest.len());
            let mut down = context.rng.some_of(context.honest, count);
            if has_led || context.rng.percent(30) {
                down.insert(context.me);
            }
            let deputy = Some(Deputy { view, member });
            let story = Complaint { down, suspected: down, deputy, ..Complaint::default() };
            context.messages.push((to, Message::Complaint(story)));
        }
    }
}
