//! Attacks on a change of committee (N1 to N5).

use std::sync::Arc;

use larkspur_proof::{MemberId, Plan};
use larkspur_protocol::{Block, BlockId, Bundle, Event, Message};

use super::{Behavior, Context, SMALL_BYTES};
use crate::ClosingAttack;

pub struct AgainstClosing {
    attack: ClosingAttack,
    /// The true change, by a plan that expired long ago.
    expired: Arc<Plan>,
    /// The same, by one that lacks an approval, and by one that lacks an acceptance.
    short: [Arc<Plan>; 2],
    /// The newest closing block that it has seen.
    closing: Option<BlockId>,
    filler: Option<Arc<Bundle>>,
    has_voted: bool,
}

impl AgainstClosing {
    pub fn new(attack: ClosingAttack, signed: impl Fn(u64) -> Plan, quorums: [usize; 2]) -> Self {
        let (mut unapproved, mut unaccepted) = (signed(u64::MAX), signed(u64::MAX));
        unapproved.approvals.truncate(quorums[0] - 1);
        unaccepted.acceptances.truncate(quorums[1] - 1);
        let (expired, short) = (Arc::new(signed(0)), [unapproved, unaccepted].map(Arc::new));
        Self { attack, expired, short, closing: None, filler: None, has_voted: false }
    }

    fn note(&mut self, message: &Message) {
        if let Message::Proposal(block, _) = message
            && block.plan.is_some()
        {
            self.closing = Some(block.id());
        }
    }
}

impl Behavior for AgainstClosing {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        if let Event::Message(_, message) = event {
            self.note(message);
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        self.note(&sent);
        let is_closing = |height| self.closing.is_some_and(|closing| closing.height <= height);
        match (self.attack, &sent) {
            (ClosingAttack::HiddenProof, Message::Share(height, ..)) if is_closing(*height) => None,
            (ClosingAttack::HiddenProof, Message::Closed(_)) => {
                context.victims.contains(to).then_some(sent)
            }
            (ClosingAttack::FalsePlan, Message::Proposal(block, progress)) => {
                let plan = self.short.get(block.parent.height.0 as usize % 3);
                let plan = Some(plan.unwrap_or(&self.expired).clone());
                let block = Block { plan, bundles: Vec::new(), round: None, ..Block::clone(block) };
                Some(Message::Proposal(Arc::new(block), progress.clone()))
            }
            (ClosingAttack::FilledBlocks, Message::Proposal(block, progress))
                if is_closing(block.parent.height.next()) =>
            {
                let cursor = context.new_incarnation(0);
                let filler = self.filler.get_or_insert_with(|| context.bundle(cursor, SMALL_BYTES));
                context.messages.push((to, Message::Bundle(filler.clone())));
                let block = Block { bundles: vec![*filler.name()], ..Block::clone(block) };
                Some(Message::Proposal(Arc::new(block), progress.clone()))
            }
            (ClosingAttack::VoteAndLeave, Message::Vote(vote))
                if Some(vote.ballot.block) == self.closing =>
            {
                self.has_voted = true;
                Some(sent)
            }
            _ => (!self.has_voted).then_some(sent),
        }
    }
}
