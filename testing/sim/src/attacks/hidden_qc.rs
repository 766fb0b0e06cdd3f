//! The hidden QC attack, against voters that judge a proposal by their own TC.
//!
//! 1. The attackers withhold their votes, and complete a QC that only they know.
//! 2. When a view fails, one of them names that QC in a timeout. It sends the timeout only to f
//!    members that have timed out already, and never to the next leader.
//! 3. So the victims' TCs demand a higher QC than the next leader's TC does. If the victims judge
//!    its proposal by their own TCs, they refuse it and the view fails.
//! 4. The other honest members do vote for it, which gives the attackers their next hidden QC.

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{BlockId, Complaint, Event, Message, Status, View};

use super::{Behavior, Context, quorums::Quorums};

#[derive(Default)]
pub struct HiddenQc {
    quorums: Quorums,
    /// The last view that failed, and the members who were shown the hidden QC in it.
    poisoned: (View, MemberSet),
    /// The last view that this attacker led, and the one block that it showed, if any.
    led: (View, Option<BlockId>),
}

impl HiddenQc {
    /// The first members to time out are the likeliest to get the answer before their TC is full.
    fn poison(&mut self, context: &mut Context, victim: MemberId, view: View) {
        if self.poisoned.0 < view {
            self.poisoned = (view, MemberSet::default());
        }
        let (next_leader, victims) = (context.leader(view.next()), &mut self.poisoned.1);
        if let Some(qc) = self.quorums.hidden_qc()
            && context.attackers().iter().next() == Some(context.me)
            && context.honest.contains(next_leader)
            && victim != next_leader
            && victims.len() < context.attackers().len()
        {
            victims.insert(victim);
            context.messages.push((victim, context.timeout_naming(view, qc.clone())));
        }
    }
}

impl Behavior for HiddenQc {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let Event::Message(from, message) = event else { return true };
        self.quorums.observe(context, *from, message);
        if let Message::Timeout(timeout, _) = message
            && context.honest.contains(*from)
            && timeout.view >= self.poisoned.0
        {
            self.poison(context, *from, timeout.view);
        }
        true
    }

    /// With the attackers' complaints, a victim's own is enough. So it times out before the others.
    fn on_tick(&mut self, context: &mut Context, _: Status) {
        let view = self.quorums.view;
        let next_leader = context.leader(view.next());
        let victims = context.honest.iter().filter(|&member| member != next_leader);
        let complaint = Message::Complaint(Complaint { failed: Some(view), ..Default::default() });
        let victims = victims.take(context.attackers().len());
        context.messages.extend(victims.map(|to| (to, complaint.clone())));
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            Message::Vote(_) | Message::OrderVote(_) | Message::Timeout(..) => None,
            Message::Report(..) | Message::Blocks(..) | Message::Complaint(_) => None,
            // A leader that has no hidden QC makes one. Otherwise its proposal would give it away.
            Message::Proposal(block, progress) => {
                if self.led.0 < block.view {
                    let is_mid_attack = self.poisoned.0.next() == block.view;
                    let has_qc = is_mid_attack && self.quorums.hidden_qc().is_some();
                    self.led = (block.view, (!has_qc).then(|| block.id()));
                }
                let is_shown = self.led.1 == Some(block.id());
                // The others would fetch the block and vote for it (E4), unless they have timed out.
                let resignation = || context.timeout_naming(block.view, progress.qc.clone());
                let is_voter = context.short_of_quorum().contains(to);
                is_shown.then(|| if is_voter { sent.clone() } else { resignation() })
            }
            _ => Some(sent),
        }
    }
}
