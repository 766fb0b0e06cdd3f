//! Attacks on the pacemaker: through a view's last block, and through complaints.

use std::{collections::BTreeSet, sync::Arc};

use larkspur_proof::MemberId;
use larkspur_protocol::{
    BundleRef, Complaint, Event, Message, Progress, Qc, Report, Status, View, leader,
};

use super::{Behavior, Context};

/// Whoever votes for a last block may vote no more in that view (V1).
pub struct SplitLastBlock;

impl Behavior for SplitLastBlock {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut message: Message,
    ) -> Option<Message> {
        let mut stranded = context.honest.iter().take(context.committee.max_faulty());
        match &mut message {
            Message::Vote(_) | Message::Timeout(..) | Message::Complaint(_) => return None,
            Message::Proposal(block, _) if stranded.any(|member| member == to) => {
                Arc::make_mut(block).views_ended = 1;
            }
            _ => {}
        }
        Some(message)
    }
}

/// The attackers deal only with the f+1 honest members that they need to keep content.
pub struct StarveMembers;

impl Behavior for StarveMembers {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        message: Message,
    ) -> Option<Message> {
        let mut starved = context.honest.iter().take(context.committee.max_faulty());
        let is_harmless = matches!(message, Message::Ping | Message::Pong | Message::Bundle(_));
        let is_sent = is_harmless || !starved.any(|member| member == to);
        (is_sent && !matches!(message, Message::Complaint(_))).then_some(message)
    }
}

/// Complains of every honest leader, so that one honest complaint is enough to replace it (T4).
pub struct BlameLeaders;

impl Behavior for BlameLeaders {
    fn on_send(&mut self, _: &mut Context, _: MemberId, message: Message) -> Option<Message> {
        (!matches!(message, Message::Complaint(_))).then_some(message)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let failed = context.honest.contains(status.leader).then_some(status.view);
        context.broadcast(&Message::Complaint(Complaint {
            failed,
            slow: failed,
            ..Complaint::default()
        }));
    }
}

/// Makes every complaint that there is, against honest members only.
#[derive(Default)]
pub struct FalseComplaints {
    leader: Option<MemberId>,
    reported: BTreeSet<BundleRef>,
}

impl Behavior for FalseComplaints {
    /// Reports every bundle overdue as soon as an honest member has it, to all but the leader.
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Acknowledgements(said)) = event
            && context.honest.contains(*from)
        {
            let news =
                Vec::from_iter(said.held.iter().copied().filter(|it| self.reported.insert(*it)));
            let followers =
                context.honest.iter().filter(|&it| Some(it) != self.leader && !news.is_empty());
            context.messages.extend(followers.map(|to| (to, Context::vouch_for(news.clone()))));
        }
        true
    }

    fn on_send(&mut self, _: &mut Context, _: MemberId, message: Message) -> Option<Message> {
        (!matches!(message, Message::Complaint(_))).then_some(message)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        self.leader = Some(status.leader);
        let failed = context.honest.contains(status.leader).then_some(status.view);
        let complaint = Complaint {
            failed,
            slow: failed,
            down: context.honest,
            suspected: context.honest,
            abstains_through: failed,
            objects_to_plan: true,
            late_ms: u8::MAX,
            deputy: super::deputies::last_deputy(context, status.view),
        };
        context.broadcast(&Message::Complaint(complaint));
    }
}

/// Gives its bundles to f+1 honest members, none of them the leader, and serves them to nobody.
/// Together with false complaints, that makes a quorum report the lane overdue.
#[derive(Default)]
pub struct PartialBundles {
    leader: Option<MemberId>,
}

impl Behavior for PartialBundles {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let followers = context.honest.iter().filter(|&member| Some(member) != self.leader);
        let mut holders = followers.take(context.committee.max_faulty() + 1);
        match sent {
            Message::Bundle(_) => holders.any(|member| member == to).then_some(sent),
            Message::FetchedBundle(..) => None,
            Message::Acknowledgements(_) if Some(to) == self.leader => None,
            _ => Some(sent),
        }
    }

    fn on_tick(&mut self, _: &mut Context, status: Status) {
        self.leader = Some(status.leader);
    }
}

/// Answers requests for the time as late as still counts, to lengthen the round trip (T6).
pub struct SlowAnswers;

impl Behavior for SlowAnswers {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        if !matches!(sent, Message::Time(..)) {
            return Some(sent);
        }
        context.send_after(900, to, sent);
        None
    }
}

/// Gives up its own view to f honest members, who time out at once and so stop voting, and goes on
/// leading the others.
#[derive(Default)]
pub struct ResignToFew {
    resigned: View,
}

impl Behavior for ResignToFew {
    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        if let Message::Proposal(block, progress) = &sent
            && progress.view() == block.view
            && std::mem::replace(&mut self.resigned, block.view) < block.view
        {
            let timeout = context.timeout_naming(block.view, progress.qc.clone());
            let few = context.honest.iter().take(context.committee.max_faulty());
            context.messages.extend(few.map(|to| (to, timeout.clone())));
        }
        Some(sent)
    }
}

/// Tries to keep members that start or recover from voting. It proposes none of their nonces, and
/// tells them that every view has begun (R3, R12).
pub struct CensorRecovery;

impl Behavior for CensorRecovery {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match *event {
            Event::Message(from, Message::ReportRequest(nonce)) if nonce % 2 == 1 => {
                let progress = Progress { qc: Arc::new(Qc::GENESIS), tc: None };
                let report = Report { reach: View(u64::MAX), ..progress.into() };
                context.messages.push((from, Message::Report(nonce, Arc::new(report))));
                false
            }
            Event::Message(_, Message::RecoveryNonce(_)) => false,
            _ => true,
        }
    }
}

/// By chance, the others are shown the true block or none.
#[derive(Default)]
pub struct FalseLastBlock {
    /// The last view that it ended, and whether it then showed the others nothing.
    last: Option<(View, bool)>,
}

impl Behavior for FalseLastBlock {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut message: Message,
    ) -> Option<Message> {
        let Message::Proposal(block, _) = &mut message else { return Some(message) };
        if block.views_ended == 0 {
            return Some(message);
        }
        self.last.take_if(|(view, _)| *view != block.view);
        let (_, hides) = *self.last.get_or_insert_with(|| (block.view, context.rng.percent(50)));
        if to != leader(&context.committee, block.ballot().view_after()) {
            return (!hides).then_some(message);
        }
        Arc::make_mut(block).log_time_ms += context.rng.one_of(&[1, 1, 60_000]);
        Some(message)
    }
}

/// Tries to end every honest term (E6). The attackers take turns, and each tells only the leader.
#[derive(Default)]
pub struct FalseRestarts {
    asked_in: View,
}

impl Behavior for FalseRestarts {
    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let attackers = context.attackers();
        let in_turn = attackers.iter().nth(status.view.0 as usize % attackers.len());
        if in_turn == Some(context.me)
            && status.refusing.is_none()
            && context.honest.contains(status.leader)
            && std::mem::replace(&mut self.asked_in, status.view) < status.view
        {
            let nonce = u128::from(context.unix_ms) << 2 | 0b11;
            context.messages.push((status.leader, Message::ReportRequest(nonce)));
        }
    }
}
