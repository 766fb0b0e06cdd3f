//! An attack on allowances (L6).

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Cursor, Event, Message, Status};

use super::{Behavior, Context, LARGE_BYTES};

/// More than an equal share of a window that has not had to grow.
const DEMANDED_BUNDLES: u64 = 48;

/// Sends f honest members bundles that can never be acknowledged. They take those for demand, and so
/// allow honest lanes less than the other members do (L6). It acknowledges an honest bundle only to
/// that bundle's own member, which thus sees a quorum long before the leader does.
#[derive(Default)]
pub struct FalseDemand {
    sent: u64,
}

impl Behavior for FalseDemand {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Submit(_))
    }

    fn on_send(&mut self, _: &mut Context, to: MemberId, mut sent: Message) -> Option<Message> {
        super::keep_lanes(&mut sent, MemberSet::from_iter([to]));
        Some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if status.voting && self.sent < DEMANDED_BUNDLES {
            self.sent += 1;
            let cursor = Cursor { incarnation: 1, sequence: self.sent };
            let bundle = Message::Bundle(context.bundle(cursor, LARGE_BYTES));
            let misled = MemberSet(context.honest.0 & !context.short_of_quorum().0);
            context.messages.extend(misled.iter().map(|to| (to, bundle.clone())));
        }
    }
}
