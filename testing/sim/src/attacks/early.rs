//! Attacks on early certificates.

use std::collections::BTreeMap;

use larkspur_proof::{CertificateKind, Digest, Header, MemberId, Share};
use larkspur_protocol::{EarlyShare, Event, Message, Progress, Qc, Rank, Report, Status};

use super::{
    Behavior, Context,
    quorums::{Quorums, report_of},
};

/// How many of the newest headers have their shares replayed at each tick.
const REPLAYED_HEADERS: usize = 8;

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
        let Message::EarlyShare(rank, header, share) = sent.clone() else { return Some(sent) };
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

/// Shows each honest member its own early shares again, abandoned ones too, in the hope that it takes
/// its disk for an old one (R2). It learns the headers from the reports that it asks for.
#[derive(Default)]
pub struct ReplayEarlyShares {
    shares: BTreeMap<Digest, Vec<(MemberId, Share)>>,
    headers: Vec<Header>,
}

impl Behavior for ReplayEarlyShares {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            &Event::Message(from, Message::EarlyShare(rank, header, ref share))
                if context.honest.contains(from) =>
            {
                self.shares.entry(header).or_default().push((from, share.clone()));
                // A report shows a header only to a member that has signed it.
                if from == victim(context) {
                    let ask = [context.early_share(rank, header), Message::ReportRequest(0)];
                    context.messages.extend(ask.map(|message| (from, message)));
                }
            }
            Event::Message(_, Message::Report(_, report)) => {
                self.headers.extend(report.your_early_share.iter().map(|it| it.header.clone()));
            }
            _ => {}
        }
        true
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        for header in self.headers.iter().rev().take(REPLAYED_HEADERS) {
            for (to, share) in self.shares.get(&header.digest()).into_iter().flatten().cloned() {
                let mut report = Report::from(Progress { qc: Qc::GENESIS.into(), tc: None });
                report.your_early_share = Some(EarlyShare { header: header.clone(), share });
                context.messages.push((to, Message::Report(0, report.into())));
            }
        }
    }
}
