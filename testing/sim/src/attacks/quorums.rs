//! The QCs and TCs that the attackers can assemble from honest members' signatures and their own.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_proof::{Digest, MemberId, Signature};
use larkspur_protocol::{
    Ballot, Message, Progress, Qc, Rank, Report, Statement, Tc, Timeout, View, Vote,
};

use super::Context;

/// How many of the newest ballots, and of the newest QCs, are kept.
const KEPT: usize = 64;

#[derive(Default)]
pub struct Quorums {
    votes: BTreeMap<(Rank, Digest), BTreeMap<MemberId, Signature>>,
    qcs: BTreeMap<Rank, Arc<Qc>>,
    /// The highest QC that an honest member is known to have.
    public: Rank,
    /// Each member's newest timeout.
    timeouts: BTreeMap<MemberId, Timeout>,
    /// The newest view that an honest member is known to be in.
    pub view: View,
}

impl Quorums {
    /// Takes in a message that the attacker has received.
    pub fn observe(&mut self, context: &mut Context, from: MemberId, message: &Message) {
        let is_honest = context.honest.contains(from);
        match message {
            Message::Vote(vote) => {
                self.add_vote(context, from, *vote);
                self.view = self.view.max(if is_honest { vote.ballot.view } else { View(0) });
            }
            Message::OrderVote(rank) if is_honest => self.public = self.public.max(*rank),
            Message::Proposal(_, progress) if is_honest => self.add_progress(progress),
            Message::Timeout(timeout, progress) if is_honest => {
                self.timeouts.insert(from, *timeout);
                self.add_progress(progress);
            }
            _ => {}
        }
    }

    fn add_progress(&mut self, progress: &Progress) {
        self.public = self.public.max(progress.qc.ballot.rank());
        self.view = self.view.max(progress.view());
        self.add_qc(progress.qc.clone());
    }

    /// Every attacker signs each ballot that it sees, and shows that vote to the attackers only.
    fn add_vote(&mut self, context: &mut Context, from: MemberId, vote: Vote) {
        let ballot = vote.ballot;
        let votes = self.votes.entry((ballot.rank(), ballot.block.digest)).or_insert_with(|| {
            let own = context.vote(ballot);
            let others = context.attackers().iter().filter(|&member| member != context.me);
            context.messages.extend(Vec::from_iter(others.map(|to| (to, Message::Vote(own)))));
            [(context.me, own.signature)].into()
        });
        votes.insert(from, vote.signature);
        if votes.len() == context.committee.quorum() {
            let (signers, signatures) =
                (votes.keys().copied().collect(), votes.values().copied().collect());
            self.add_qc(Arc::new(Qc { ballot, signers, signatures }));
        }
        if self.votes.len() > KEPT {
            self.votes.pop_first();
        }
    }

    fn add_qc(&mut self, qc: Arc<Qc>) {
        self.qcs.insert(qc.ballot.rank(), qc);
        if self.qcs.len() > KEPT {
            self.qcs.pop_first();
        }
    }

    /// The QC of a ballot, if the attackers have it.
    pub fn qc_of(&self, ballot: Ballot) -> Option<&Arc<Qc>> {
        self.qcs.get(&ballot.rank()).filter(|qc| qc.ballot == ballot)
    }

    pub fn count_as_public(&mut self, rank: Rank) {
        self.public = self.public.max(rank);
    }

    /// The lowest QC that no honest member is known to have. Showing it spends no other.
    pub fn hidden_qc(&self) -> Option<&Arc<Qc>> {
        self.qcs.values().find(|qc| qc.ballot.rank() > self.public)
    }

    pub fn highest_qc(&self) -> Arc<Qc> {
        self.qcs.values().next_back().cloned().unwrap_or_else(|| Arc::new(Qc::GENESIS))
    }

    /// A TC for the current view, if this attacker's timeout completes one. It names the highest QC.
    pub fn tc(&self, context: &Context) -> Option<Progress> {
        let (qc, mut timeouts) = (self.highest_qc(), self.timeouts.clone());
        timeouts.retain(|_, timeout| timeout.view >= self.view);
        timeouts.insert(context.me, context.timeout(self.view, qc.ballot.rank()));
        (timeouts.len() >= context.committee.quorum()).then(|| {
            let signers = timeouts.keys().copied().collect();
            let tc = Tc { signers, timeouts: timeouts.into_values().collect() };
            Progress { qc, tc: Some(Arc::new(tc)) }
        })
    }
}

impl Context {
    pub fn vote(&self, ballot: Ballot) -> Vote {
        Vote { ballot, signature: self.sign(Statement::Vote(ballot)) }
    }

    fn timeout(&self, view: View, high: Rank) -> Timeout {
        Timeout { view, high, signature: self.sign(Statement::Timeout(view, high)) }
    }

    /// A timeout for `view` that names no QC.
    pub fn resignation(&self, view: View) -> Message {
        self.timeout_naming(view, Arc::new(Qc::GENESIS))
    }

    /// A timeout for `view` that names `qc` as the attacker's highest.
    pub fn timeout_naming(&self, view: View, qc: Arc<Qc>) -> Message {
        Message::Timeout(self.timeout(view, qc.ballot.rank()), Progress { qc, tc: None })
    }
}

/// A report that nobody asked for. It is the one message that carries proofs and nothing else.
pub fn report_of(progress: Progress) -> Message {
    Message::Report(0, Arc::new(Report::from(progress)))
}
