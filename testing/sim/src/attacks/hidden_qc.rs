//! The hidden QC attack, against voters that judge a proposal by their own TC.
//!
//! 1. The attackers withhold their votes, and complete a QC that only they know.
//! 2. When a view fails, each of them names that QC in a timeout. It sends the timeout only to f
//!    members, just after they have timed out, and never to the next leader.
//! 3. So the victims' TCs demand a higher QC than the next leader's TC does. If the victims judge
//!    its proposal by their own TCs, they refuse it and the view fails.
//! 4. The other honest members do vote for it, which gives the attackers their next hidden QC.

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{BlockId, Complaint, Event, Message, Status, View};

use super::{Behavior, Context, quorums::Quorums};

/// By how much a message that goes by way of an attacker may overtake a direct one.
const JITTER_MS: u64 = 5;

#[derive(Default)]
pub struct HiddenQc {
    quorums: Quorums,
    /// The last view of which an honest member has complained, or in which one has timed out.
    failed: Option<View>,
    /// The last view in which the victims were shown a hidden QC.
    poisoned: Option<View>,
    /// The last view that this attacker led, and the one block that it showed.
    led: Option<(View, BlockId)>,
}

/// The honest members that are shown the hidden QC in `view`. The rest must still make the next one.
fn victims(context: &Context, view: View) -> MemberSet {
    let next_leader = context.leader(view.next());
    let others = context.honest.iter().filter(|&member| member != next_leader);
    others.take(context.attackers().len()).collect()
}

fn complaint(view: View) -> Message {
    Message::Complaint(Complaint { failed: Some(view), ..Default::default() })
}

impl HiddenQc {
    /// A victim times out on the first honest complaint. Waiting to see that it has would often take
    /// until its TC is full.
    fn poison(&mut self, context: &mut Context) {
        if let Some(view) = self.failed.filter(|&it| Some(it) > self.poisoned)
            && let Some(qc) = self.quorums.hidden_qc().cloned()
            && context.is_honestly_led(view.next())
        {
            self.poisoned = Some(view);
            // The victims will name it in the next view.
            self.quorums.count_as_public(qc.ballot.rank());
            // The others must give the view up before a victim has shown them the QC.
            let (victims, poison) = (victims(context, view), context.timeout_naming(view, qc));
            for to in context.honest.iter() {
                let message = if victims.contains(to) { poison.clone() } else { complaint(view) };
                context.send_after(JITTER_MS, to, message);
            }
        }
    }
}

impl Behavior for HiddenQc {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let Event::Message(from, message) = event else { return true };
        self.quorums.observe(context, *from, message);
        let failed = match message {
            Message::Timeout(timeout, _) => Some(timeout.view),
            Message::Complaint(complaint) => complaint.failed,
            _ => None,
        };
        self.failed = self.failed.max(failed.filter(|_| context.honest.contains(*from)));
        self.poison(context);
        true
    }

    /// With the attackers' complaints, one honest complaint is enough for a victim. So it times out
    /// before the others.
    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let view = self.quorums.view.max(status.view);
        context.messages.extend(victims(context, view).iter().map(|to| (to, complaint(view))));
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            Message::Vote(_) | Message::OrderVote(_) | Message::Timeout(..) => None,
            Message::Report(..) | Message::Blocks(..) | Message::Complaint(_) => None,
            // A leader makes a hidden QC of its own.
            Message::Proposal(block, progress) => {
                if self.led.is_none_or(|(view, _)| view < block.view) {
                    self.led = Some((block.view, block.id()));
                }
                let is_shown = self.led == Some((block.view, block.id()));
                // The victims must not vote for it, so they are made to time out first. They get it all the
                // same, as the answer to a request for it would show them the other victims' QCs.
                if is_shown && victims(context, block.view).contains(to) {
                    let resignation = context.timeout_naming(block.view, progress.qc.clone());
                    context.messages.push((to, resignation));
                    context.send_after(2 * JITTER_MS, to, sent);
                    return None;
                }
                is_shown.then_some(sent)
            }
            _ => Some(sent),
        }
    }
}
