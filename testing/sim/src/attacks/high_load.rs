//! Attacks on the limits that grow with the load (E7, L8). The attackers make that load themselves.

use larkspur_proof::MemberId;
use larkspur_protocol::{Cursor, Event, Load, Message, Status};

use super::{Behavior, Context, LARGE_BYTES, load::CYCLE_MS};

/// What all attackers together send in a tick, which is enough for blocks of the largest size.
const TICK_BUNDLES: usize = 56;
/// An attacker stays within this many ticks of the last bundle that an honest member has acknowledged.
const UNACKNOWLEDGED_TICKS: u64 = 3;

/// Fills its lane with large, fresh transactions in every other cycle, so that honest members' blocks
/// grow. In the cycles between, it makes another attack.
pub struct AfterHighLoad<B> {
    attack: B,
    /// While it makes the load: where its lane goes on.
    next: Option<Cursor>,
    /// The lane's first bundle that no honest member has acknowledged.
    unacknowledged: Cursor,
}

impl<B> AfterHighLoad<B> {
    pub fn new(attack: B) -> Self {
        Self { attack, next: None, unacknowledged: Cursor::default() }
    }
}

impl<B: Behavior> Behavior for AfterHighLoad<B> {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if self.next.is_none() {
            return self.attack.on_event(context, event);
        }
        if let Event::Message(from, Message::Acknowledgements(said)) = event
            && context.honest.contains(*from)
        {
            let own = said.held.iter().filter(|name| name.lane.member() == context.me);
            self.unacknowledged =
                own.map(|name| name.cursor.next()).fold(self.unacknowledged, Cursor::max);
        }
        !matches!(event, Event::Submit(_))
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        if self.next.is_none() { self.attack.on_send(context, to, sent) } else { Some(sent) }
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if context.unix_ms / CYCLE_MS % 2 == 1 {
            self.next = None;
            return self.attack.on_tick(context, status);
        }
        let mut cursor = self.next.unwrap_or_else(|| context.new_incarnation(0));
        let oldest = self.unacknowledged.max(Cursor { sequence: 0, ..cursor });
        let count = TICK_BUNDLES.div_ceil(context.attackers().len()) as u64;
        let end = (cursor.sequence + count)
            .min(oldest.sequence.saturating_add(UNACKNOWLEDGED_TICKS * count));
        while cursor.sequence < end {
            let bundle = context.bundle(cursor, LARGE_BYTES);
            context.broadcast(&Message::Bundle(bundle));
            cursor = cursor.next();
        }
        self.next = Some(cursor);
    }
}

/// Twice a second, the attackers give an honest leader alone the most that it may ever propose
/// optimistically (L8).
#[derive(Default)]
pub struct LargestPrivateBundles {
    next_ms: u64,
}

impl Behavior for LargestPrivateBundles {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Submit(_))
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if context.unix_ms < self.next_ms || !context.honest.contains(status.leader) {
            return;
        }
        self.next_ms = (context.unix_ms + 1).next_multiple_of(500);
        let bytes = Load::BLOCK_LIMIT.bytes / 2 / context.attackers().len();
        let start = context.new_incarnation(0);
        for sequence in 0..bytes.div_ceil(LARGE_BYTES) as u64 {
            let bundle = context.bundle(Cursor { sequence, ..start }, LARGE_BYTES);
            context.messages.push((status.leader, Message::Bundle(bundle)));
        }
    }
}
