//! An attack on early proposals (E3).

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Block, Event, Message, Progress, Qc, View};

use super::{
    Behavior, Context,
    quorums::{Quorums, report_of},
};

/// Long enough for a leader to propose several blocks on a last block that it has seen.
const HIDDEN_MS: u64 = 200;
/// About two message delays. The QC is shown within a few of these of the TC.
const RACE_MS: u64 = 40;

/// Hides the QC of an attacker's last block, and lets the next leader start from a TC. One voter is
/// shown the QC at about that time, so that it follows the leader's early blocks while the others follow
/// fresh ones (E3).
#[derive(Default)]
pub struct LateHandover {
    quorums: Quorums,
    /// The last view that this attacker led, and whom it has sent anything in it.
    led: (View, MemberSet),
    /// The last view whose QC it has shown.
    shown: View,
}

/// The next leader and just enough other honest members for a QC.
fn voters(context: &Context, view: View) -> Vec<MemberId> {
    let next = context.leader(view.next());
    let others = context.honest.iter().filter(|&it| it != next);
    [next].into_iter().chain(others).take(context.short_of_quorum().len()).collect()
}

impl Behavior for LateHandover {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let Event::Message(from, message) = event else { return true };
        self.quorums.observe(context, *from, message);
        let qc = self.quorums.highest_qc();
        let view = qc.ballot.view;
        if qc.ballot.is_last() && !context.is_honestly_led(view) && self.shown < view {
            self.shown = view;
            let voters = voters(context, view);
            let timeout = context.timeout_naming(view, Qc::GENESIS.into());
            context.send_after(HIDDEN_MS, voters[0], timeout);
            let shown_ms = context.rng.within(HIDDEN_MS - RACE_MS..=HIDDEN_MS + 2 * RACE_MS);
            context.send_after(shown_ms, voters[1], report_of(Progress { qc, tc: None }));
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match sent {
            Message::Proposal(block, progress) => {
                if self.led.0 < block.view {
                    self.led = (block.view, MemberSet::default());
                }
                if self.led.1.contains(to) {
                    return None;
                }
                self.led.1.insert(to);
                // The others would fetch the block and vote for it (E4), unless they have timed out.
                if !voters(context, block.view).contains(&to) {
                    return Some(context.timeout_naming(block.view, progress.qc));
                }
                let last = Block { views_ended: 1, ..Block::clone(&block) };
                Some(Message::Proposal(last.into(), progress))
            }
            Message::Vote(_) | Message::OrderVote(_) => None,
            Message::Timeout(..) | Message::Report(..) | Message::Blocks(..) => None,
            _ => Some(sent),
        }
    }
}
