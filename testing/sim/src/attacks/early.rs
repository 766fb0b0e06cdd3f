//! Attacks on early certificates.

use larkspur_proof::{CertificateKind, Digest, MemberId};
use larkspur_protocol::{Event, Message, Progress, Rank};

use super::{
    Behavior, Context,
    quorums::{Quorums, report_of},
};

impl Context {
    pub fn early_share(&self, rank: Rank, header: Digest) -> Message {
        Message::EarlyShare(rank, header, self.keys.share(&CertificateKind::Early.message(&header)))
    }
}

/// Now and then passes off a share of one kind as the other, which gets it banned. More often it
/// signs a rival header, before or after the true one, which proves nothing against it.
pub struct FalseEarlyShares;

impl Behavior for FalseEarlyShares {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let Message::EarlyShare(rank, header, share) = sent else { return Some(sent) };
        let rival = context.early_share(rank, Digest([to.0; 32]));
        let both = match context.rng.within(1..=40) {
            _ if !context.victims.contains(to) => return Some(sent),
            1 => [Message::EarlyShare(rank, header, context.keys.share(&header)), Message::Pong],
            2 => [Message::Share(rank.height, header, share), sent],
            3..=20 => [rival, sent],
            _ => [sent, rival],
        };
        context.messages.extend(both.map(|message| (to, message)));
        None
    }
}

/// Helps early certificates to form, and keeps their blocks from committing.
pub struct WithholdCommits;

impl Behavior for WithholdCommits {
    fn on_send(&mut self, _: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        (!matches!(sent, Message::OrderVote(_) | Message::Committed(_))).then_some(sent)
    }
}

/// Completes QCs that honest members alone cannot, and shows each only to the honest member with the
/// highest number. That member signs early. If its timeout is too late for the TC, it must take the
/// share back.
#[derive(Default)]
pub struct LoneEarlyShare {
    quorums: Quorums,
    shown: Rank,
}

fn victim(context: &Context) -> MemberId {
    context.honest.iter().last().expect("there is an honest member")
}

impl Behavior for LoneEarlyShare {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let Event::Message(from, message) = event else { return true };
        self.quorums.observe(context, *from, message);
        let qc = self.quorums.highest_qc();
        if qc.ballot.rank() > self.shown && !context.is_honestly_led(qc.ballot.view) {
            self.shown = qc.ballot.rank();
            context.messages.push((victim(context), report_of(Progress { qc, tc: None })));
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            Message::Vote(_) | Message::Report(..) | Message::Blocks(..) => None,
            Message::Timeout(timeout, _) => Some(context.resignation(timeout.view)),
            // Later blocks would carry the QC. The others would fetch the first and vote for it (E4),
            // unless they have timed out.
            Message::Proposal(block, progress) => {
                match context.short_of_quorum().contains(to) || to == victim(context) {
                    true => (progress.qc.ballot.view < block.view).then_some(sent),
                    false => Some(context.resignation(block.view)),
                }
            }
            _ => Some(sent),
        }
    }
}
