//! An attacker that follows a list of rules instead of a script. The search evolves the list.
//!
//! A rule is written `action/kind/audience/when/delay_ms`, as in `delay/vote/few/leading/300`. No
//! rule sends anything that would get its sender blamed.

use std::{collections::BTreeMap, fmt, str::FromStr, sync::Arc};

use clap::ValueEnum;
use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Complaint, Event, Message, Progress, Qc, View};

use super::{
    Behavior, Context,
    quorums::{Quorums, report_of},
};
use crate::{Kind, coverage::listed, name_of};

listed! {
    /// What a rule does. The first two apply to messages that the attacker's replica sends to the
    /// audience. The others apply to messages that it receives from a member of the audience.
    #[derive(ValueEnum)]
    Action {
        /// Never sends the message.
        Withhold,
        /// Sends it late.
        Delay,
        /// Hides it from its own replica.
        Ignore,
        /// Answers a vote with its own vote for the same block.
        EchoVote,
        /// Answers with an order vote for the highest QC that it can assemble.
        SendOrderVote,
        /// Answers with a timeout that names no QC.
        SendLowTimeout,
        /// Answers with a timeout that names the highest QC that it can assemble.
        SendHighTimeout,
        /// Answers with the highest QC that it can assemble.
        SendQc,
        /// Answers with a TC, if it can assemble one.
        SendTc,
        /// Answers that it cannot lead.
        SendUnable,
        /// Answers with a complaint that the leader has failed.
        SendFailed,
        /// Answers that it has committed the block of the highest QC that it can assemble.
        SendCommitted,
        /// Answers that it holds the bundles which the message names, and that they are overdue.
        SendOverdue,
        /// Answers with a complaint that every honest member is down.
        SendDown,
    }
}

listed! {
    /// The honest members that a rule applies to.
    #[derive(ValueEnum)]
    Audience {
        /// All of them.
        All,
        /// The leader of the current view.
        Leader,
        /// The leader of the next view.
        NextLeader,
        /// One member, who is not the next leader.
        One,
        /// f members, none of whom is the next leader.
        Few,
        /// All but that one.
        AllButOne,
        /// All but those f.
        AllButFew,
    }
}

listed! {
    /// When a rule applies.
    #[derive(ValueEnum)]
    When {
        /// At all times.
        Always,
        /// While an attacker leads.
        Leading,
        /// While an honest member leads.
        Following,
        /// In the view before an attacker's.
        BeforeLeading,
        /// In every second view.
        EvenViews,
        /// While the attackers have a QC that no honest member has shown.
        HidingQc,
        /// In every second period of the rule's delay.
        Pulsing,
        /// To one message in ten.
        Sometimes,
    }
}

/// One thing that an attacker does to one kind of message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rule {
    /// What it does.
    pub action: Action,
    /// To which messages.
    pub kind: Kind,
    /// Of which members.
    pub audience: Audience,
    /// When.
    pub when: When,
    /// How late a delayed message or an answer is sent.
    pub delay_ms: u64,
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { action, kind, audience, when, delay_ms } = self;
        let names = [name_of(action), name_of(kind), name_of(audience), name_of(when)];
        write!(f, "{}/{delay_ms}", names.join("/"))
    }
}

impl FromStr for Rule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let [action, kind, audience, when, delay_ms] = Vec::from_iter(text.split('/'))[..] else {
            return Err("a rule is action/kind/audience/when/delay_ms".into());
        };
        Ok(Self {
            action: ValueEnum::from_str(action, false)?,
            kind: ValueEnum::from_str(kind, false)?,
            audience: ValueEnum::from_str(audience, false)?,
            when: ValueEnum::from_str(when, false)?,
            delay_ms: delay_ms.parse::<u32>().map_err(|error| error.to_string())?.into(),
        })
    }
}

pub(super) struct Policy {
    rules: Vec<Rule>,
    quorums: Quorums,
    /// A view, with its leader and the next one's. Finding a leader takes n hashes.
    leaders: Option<(View, [MemberId; 2])>,
    /// The last answer that each rule sent to each member. It is not sent twice in a row.
    answered: BTreeMap<(usize, MemberId), Message>,
}

impl Policy {
    pub(super) fn new(rules: Vec<Rule>) -> Self {
        Self { rules, quorums: Quorums::default(), leaders: None, answered: BTreeMap::new() }
    }

    /// The rules that apply to a message from or to `peer`, each with its place in the list.
    fn matching(
        &mut self,
        context: &mut Context,
        peer: MemberId,
        kind: Kind,
    ) -> Vec<(usize, Rule)> {
        let view = self.quorums.view;
        self.leaders.take_if(|(known, _)| *known != view);
        let find_leaders = || (view, [view, view.next()].map(|view| context.leader(view)));
        let (_, [leader, next_leader]) = *self.leaders.get_or_insert_with(find_leaders);
        let honest = context.honest;
        let first = |count| -> MemberSet {
            honest.iter().filter(|&member| member != next_leader).take(count).collect()
        };
        let faulty = context.committee.max_faulty();
        let is_addressed = |rule: &Rule| match rule.audience {
            Audience::All => true,
            Audience::Leader => peer == leader,
            Audience::NextLeader => peer == next_leader,
            Audience::One => first(1).contains(peer),
            Audience::Few => first(faulty).contains(peer),
            Audience::AllButOne => !first(1).contains(peer),
            Audience::AllButFew => !first(faulty).contains(peer),
        };
        let mut is_active = |rule: &Rule| match rule.when {
            When::Always => true,
            When::Leading => !honest.contains(leader),
            When::Following => honest.contains(leader),
            When::BeforeLeading => !honest.contains(next_leader),
            When::EvenViews => view.0.is_multiple_of(2),
            When::HidingQc => self.quorums.hidden_qc().is_some(),
            When::Pulsing => (context.unix_ms / rule.delay_ms.max(1)).is_multiple_of(2),
            When::Sometimes => context.rng.percent(10),
        };
        let rules = self.rules.iter().copied().enumerate().filter(|(_, rule)| rule.kind == kind);
        rules.filter(|(_, it)| honest.contains(peer) && is_addressed(it) && is_active(it)).collect()
    }

    fn answer(&self, context: &Context, action: Action, received: &Message) -> Option<Message> {
        let (view, qc) = (self.quorums.view, self.quorums.highest_qc());
        let none = Complaint::default();
        Some(match (action, received) {
            (Action::EchoVote, Message::Vote(vote)) => Message::Vote(context.vote(vote.ballot)),
            (Action::SendOrderVote, _) => Message::OrderVote(qc.ballot.rank()),
            (Action::SendLowTimeout, _) => context.timeout_naming(view, Arc::new(Qc::GENESIS)),
            (Action::SendHighTimeout, _) => context.timeout_naming(view, qc),
            (Action::SendQc, _) => report_of(Progress { qc, tc: None }),
            (Action::SendTc, _) => report_of(self.quorums.tc(context)?),
            (Action::SendUnable, _) => context.cannot_lead(),
            (Action::SendFailed, _) => Message::Complaint(Complaint { failed: Some(view), ..none }),
            (Action::SendCommitted, _) => Message::Committed(qc.ballot.rank()),
            (Action::SendOverdue, Message::Bundle(bundle)) => {
                Context::vouch_for(vec![*bundle.name()])
            }
            (Action::SendOverdue, Message::Proposal(block, _)) => {
                Context::vouch_for(block.bundles.clone())
            }
            (Action::SendOverdue, Message::Acknowledgements(it)) => {
                Context::vouch_for(it.held.clone())
            }
            (Action::SendDown, _) => Message::Complaint(Complaint { down: context.honest, ..none }),
            (
                Action::Withhold
                | Action::Delay
                | Action::Ignore
                | Action::EchoVote
                | Action::SendOverdue,
                _,
            ) => {
                return None;
            }
        })
    }
}

impl Behavior for Policy {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let Event::Message(from, message) = event else { return true };
        self.quorums.observe(context, *from, message);
        let rules = self.matching(context, *from, Kind::of(message));
        for &(place, rule) in &rules {
            if let Some(answer) = self.answer(context, rule.action, message)
                && self.answered.insert((place, *from), answer.clone()).as_ref() != Some(&answer)
            {
                context.send_after(rule.delay_ms, *from, answer);
            }
        }
        rules.iter().all(|(_, rule)| rule.action != Action::Ignore)
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        if let Message::Proposal(block, _) = &sent {
            self.quorums.view = self.quorums.view.max(block.view);
        }
        let rules = self.matching(context, to, Kind::of(&sent));
        if rules.iter().all(|(_, rule)| rule.action != Action::Withhold) {
            let delays = rules.iter().filter(|(_, rule)| rule.action == Action::Delay);
            context.send_after(delays.map(|(_, rule)| rule.delay_ms).sum(), to, sent);
        }
        None
    }
}
