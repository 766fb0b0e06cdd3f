//! Attacks on how soon bulk bundles are acknowledged (K4), and either kind is proposed (L3, L12, T10).

use std::sync::Arc;

use larkspur_proof::{MemberId, Transaction, TransactionDraft};
use larkspur_protocol::{
    Acknowledgements, Bundle, BundleRef, Cursor, Event, Lane, LaneKind, Load, Message, Status,
};

use super::{Behavior, Context, load::CYCLE_MS};

fn acknowledgement(held: Vec<BundleRef>) -> Message {
    Message::Acknowledgements(Acknowledgements { held, ..Default::default() })
}

/// Has everyone acknowledge all that its bulk lane may hold but the first bundle, which it sends last.
/// So the whole stockpile can be ordered at one moment, and none of it is scarce (L12).
#[derive(Default)]
pub struct GappedStockpile {
    /// While it saves up: the first bundle, and where its lane goes on.
    saving: Option<(Arc<Bundle>, Cursor)>,
}

/// A bundle of fresh transactions that is about full by both of its limits.
fn full_bundle(context: &mut Context, cursor: Cursor) -> Arc<Bundle> {
    let expiry_ms = context.unix_ms + 2 * CYCLE_MS;
    let draft = |context: &mut Context| TransactionDraft {
        payload: &[0; 128],
        expiry_ms,
        ..context.draft()
    };
    let sign = |_| (context.well_signed)(draft(context));
    let transactions = Vec::from_iter((0..Load::BUNDLE_LIMIT.transactions).map(sign));
    Arc::new(Bundle::new(Lane::bulk(context.me), cursor, &transactions, |it| context.sign(it)))
}

impl Behavior for GappedStockpile {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Submit(_) | Event::SubmitBulk(_))
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        if context.unix_ms % CYCLE_MS >= CYCLE_MS * 2 / 3 {
            let first = self.saving.take().map(|(first, _)| Message::Bundle(first));
            return first.iter().for_each(|first| context.broadcast(first));
        }
        let (first, mut cursor) = self.saving.take().unwrap_or_else(|| {
            let start = context.new_incarnation(0);
            (full_bundle(context, start), start.next())
        });
        let most = (Load::lane_limit(&context.committee).bytes / Load::BUNDLE_LIMIT.bytes) as u64;
        for _ in 0..most.div_ceil(32).min(most - cursor.sequence) {
            let bundle = Message::Bundle(full_bundle(context, cursor));
            context.broadcast(&bundle);
            cursor = cursor.next();
        }
        self.saving = Some((first, cursor));
    }
}

/// Acknowledges an honest bulk bundle at once, but only to its member and the f honest members nearest
/// to that. They need no check then, so the member sees a quorum well before the leader does (T10).
#[derive(Default)]
pub struct HastyAcknowledgements {
    leader: MemberId,
}

impl Behavior for HastyAcknowledgements {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(owner, Message::Bundle(bundle)) = event
            && bundle.name().lane.is_bulk()
            && context.honest.contains(*owner)
        {
            let mut nearest = Vec::from_iter(context.honest.iter().filter(|&it| it != self.leader));
            // On `continent`, regions 0 and 1 are near each other, and so are 2 and 3.
            nearest.sort_by_key(|it| (it != owner, (it.0 ^ owner.0) % 4));
            nearest.truncate(context.short_of_quorum().len());
            let said = acknowledgement(vec![*bundle.name()]);
            context.messages.extend(nearest.into_iter().map(|to| (to, said.clone())));
        }
        true
    }

    fn on_send(&mut self, _: &mut Context, _: MemberId, mut sent: Message) -> Option<Message> {
        if let Message::Acknowledgements(said) = &mut sent {
            said.held.retain(|name| !name.lane.is_bulk());
        }
        Some(sent)
    }

    fn on_tick(&mut self, _: &mut Context, status: Status) {
        self.leader = status.leader;
    }
}

/// While it leads, its replica hears of one kind of lane late, and of the other at once.
pub struct LateLanes {
    kind: LaneKind,
    late_ms: u64,
    is_leading: bool,
}

impl LateLanes {
    pub fn new(kind: LaneKind, late_ms: u64) -> Self {
        Self { kind, late_ms, is_leading: false }
    }
}

impl Behavior for LateLanes {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let (Event::Message(from, heard), true) = (event, self.is_leading) else { return true };
        match heard {
            Message::Bundle(bundle) if bundle.name().lane.kind() == self.kind => {
                context.receive_after(self.late_ms, *from, heard.clone());
            }
            Message::Acknowledgements(said) => {
                let (late, other) = said.held.iter().partition(|it| it.lane.kind() == self.kind);
                context.receive_after(0, *from, acknowledgement(other));
                context.receive_after(self.late_ms, *from, acknowledgement(late));
            }
            _ => return true,
        }
        false
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        self.is_leading = status.leader == context.me;
    }
}

/// Sends a full light bundle for each block, and each in a new incarnation. The first bundle of an
/// incarnation needs no room (L4), so this would flood the chain with unchecked signatures.
#[derive(Default)]
pub struct FirstBundles {
    transactions: Vec<Transaction>,
}

impl Behavior for FirstBundles {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Submit(_) | Event::SubmitBulk(_))
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        const GAP_MS: u64 = 25;
        self.transactions.resize_with(Load::BUNDLE_LIMIT.transactions, || context.transaction());
        for nth in (0..2).filter(|_| status.voting) {
            let start = context.new_incarnation(0);
            let cursor = Cursor { incarnation: start.incarnation + nth, ..start };
            let bundle = Bundle::new(context.me, cursor, &self.transactions, |it| context.sign(it));
            let (sent, me) = (Message::Bundle(bundle.into()), context.me);
            for to in Vec::from_iter(context.committee.ids().filter(|&it| it != me)) {
                context.send_after(nth * GAP_MS, to, sent.clone());
            }
        }
    }
}
