//! Leaders that put too little in their blocks, or too much (L3, B5).

use std::{collections::BTreeSet, sync::Arc};

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{BundleRef, Cursor, Event, Load, Message, Qc, Status, View, interleave};

use super::{Behavior, Context, LARGE_BYTES, leaders::Forgeries};

/// Censors a few lanes, and tries to leave a few other members too far behind to acknowledge or
/// report them (L5). Those are made to time out, and get nothing that helps them to commit.
#[derive(Default)]
pub struct OutrunAndCensor {
    is_attacker_leading: bool,
}

impl OutrunAndCensor {
    /// The censored members and the outrun ones, who are about f together.
    fn targets(&self, context: &Context) -> (MemberSet, MemberSet) {
        let (faulty, honest) = (context.committee.max_faulty(), context.honest);
        let outrun = (faulty * 4 / 5).max(1);
        let censored = honest.iter().take(faulty.saturating_sub(outrun).max(1));
        match self.is_attacker_leading {
            true => (censored.collect(), honest.iter().skip(honest.len() - outrun).collect()),
            false => Default::default(),
        }
    }
}

impl Behavior for OutrunAndCensor {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(_, Message::Complaint(_)) => false,
            // Its replica would take the false timeouts for ones that it has forgotten (R2).
            Event::Message(_, Message::Report(_, report)) => report.your_timeout.is_none(),
            _ => true,
        }
    }

    fn censored(&self, context: &Context) -> MemberSet {
        self.targets(context).0
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let is_withheld = match sent {
            Message::Complaint(_) => true,
            Message::OrderVote(_)
            | Message::Committed(_)
            | Message::Acknowledgements(_)
            | Message::Claim(..)
            | Message::Share(..)
            | Message::EarlyShare(..)
            | Message::Batch(_)
            | Message::PartialBatch(_)
            | Message::Lacking(_) => self.targets(context).1.contains(to),
            _ => false,
        };
        (!is_withheld).then_some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        self.is_attacker_leading = !context.honest.contains(status.leader);
        if status.leader == context.me {
            let timeout = context.timeout_naming(status.view, Arc::new(Qc::GENESIS));
            let outrun = self.targets(context).1;
            context.messages.extend(outrun.iter().map(|to| (to, timeout.clone())));
        }
    }
}

/// Neither complains, nor heeds the complaints of others.
pub struct Overstay;

impl Behavior for Overstay {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Message(_, Message::Complaint(_)))
    }

    fn on_send(&mut self, _: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        (!matches!(sent, Message::Complaint(_))).then_some(sent)
    }
}

/// Proposes one bundle of each lane in each deadline, so every lane moves and falls ever further
/// behind. A timer that any progress restarted would never run out.
#[derive(Default)]
pub struct DripBundles {
    forgeries: Forgeries,
    /// The view that it leads, and what its replica has proposed there that it has held back.
    backlog: (View, Vec<BundleRef>),
    interval_ms: u64,
    next_drip_ms: u64,
}

impl Behavior for DripBundles {
    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let Message::Proposal(block, progress) = sent else { return Some(sent) };
        let forgery = self.forgeries.of(&block, |block| {
            if self.backlog.0 != block.view {
                self.backlog = (block.view, Vec::new());
            }
            self.backlog.1.append(&mut block.bundles);
            if context.unix_ms >= self.next_drip_ms {
                self.next_drip_ms = context.unix_ms + self.interval_ms;
                let mut lanes = BTreeSet::new();
                let firsts = self.backlog.1.extract_if(.., |name| lanes.insert(name.lane.member()));
                let firsts = Vec::from_iter(firsts);
                block.bundles = interleave(&context.committee, block.id().height, &firsts);
            }
        });
        Some(Message::Proposal(forgery, progress))
    }

    fn on_tick(&mut self, _: &mut Context, status: Status) {
        self.interval_ms = status.deadline_ms * 3 / 4;
    }
}

/// Sends everyone several blocks' worth of bundles but never the first, so that no honest leader can
/// propose them. As leader it names them all in one block. In every second view the names understate
/// their loads, so that the block passes B5 and members try to fetch it.
#[derive(Default)]
pub struct Overfull {
    forgeries: Forgeries,
    names: Vec<BundleRef>,
}

impl Behavior for Overfull {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Submit(_))
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let Message::Proposal(block, progress) = sent else { return Some(sent) };
        let forgery = self.forgeries.of(&block, |block| {
            block.bundles = self.names.clone();
            for name in block.bundles.iter_mut().filter(|_| block.view.0.is_multiple_of(2)) {
                name.load.bytes = Load::BASE_BLOCK.bytes / self.names.len();
            }
            block.bundles = interleave(&context.committee, block.id().height, &block.bundles);
        });
        Some(Message::Proposal(forgery, progress))
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        if self.names.len() * LARGE_BYTES <= Load::BLOCK_LIMIT.bytes {
            let cursor = Cursor { incarnation: 1 << 62, sequence: self.names.len() as u64 };
            let bundle = context.bundle(cursor, LARGE_BYTES);
            self.names.push(*bundle.name());
            if cursor.sequence > 0 {
                context.broadcast(&Message::Bundle(bundle));
            }
        }
    }
}
