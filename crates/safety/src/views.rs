//! The current view, and the quorums of votes and timeouts that move it on.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_chain::{BlockId, Rank, Statement, View};
use larkspur_proof::{Committee, Height, MemberId, MemberSet};

use crate::{
    Authenticator, Misbehaviour, Qc, Tc, Timeout, Verified, Vote,
    recent_votes::RecentVotes,
    tally::{Recent, nth_highest},
};

/// How many QCs are kept. Older ones are not needed to commit, as a later commit covers them.
const KEPT_QCS: usize = 64;

pub struct Views {
    committee: Arc<Committee>,
    /// Only a verified QC or TC changes this.
    current: View,
    /// A TC for the highest view that ended by one.
    tc: Option<Verified<Tc>>,
    /// Recent QCs, for blocks that the log has not passed.
    qcs: BTreeMap<Rank, Verified<Qc>>,
    /// Not verified until a quorum agree.
    votes: RecentVotes,
    /// Each member's newest timeout, verified.
    timeouts: Recent<Timeout>,
}

impl Views {
    pub fn new(committee: Arc<Committee>, high_qc: Verified<Qc>) -> Self {
        Self {
            current: high_qc.view_after(),
            tc: None,
            qcs: [(high_qc.ballot.rank(), high_qc)].into(),
            votes: RecentVotes::new(committee.size()),
            timeouts: Recent::new(committee.size(), 1),
            committee,
        }
    }

    pub fn current(&self) -> View {
        self.current
    }

    pub fn tc(&self) -> Option<&Verified<Tc>> {
        self.tc.as_ref()
    }

    /// In rising rank.
    pub fn qcs(&self) -> impl DoubleEndedIterator<Item = &Verified<Qc>> {
        self.qcs.values()
    }

    pub fn has_qc_at(&self, rank: Rank) -> bool {
        self.qcs.contains_key(&rank)
    }

    pub fn qc_for(&self, block: BlockId) -> Option<&Verified<Qc>> {
        self.qcs().find(|qc| qc.ballot.block == block)
    }

    pub fn newest_vote(&self, member: MemberId) -> Option<&Vote> {
        self.votes.newest(member)
    }

    pub fn voters_for(&self, block: BlockId) -> MemberSet {
        self.votes.voters_for(block)
    }

    pub fn newest_timeout(&self, member: MemberId) -> Option<&Timeout> {
        self.timeouts.newest(member)
    }

    pub fn add_qc(&mut self, qc: Verified<Qc>) {
        self.current = self.current.max(qc.view_after());
        self.qcs.insert(qc.ballot.rank(), qc);
        if self.qcs.len() > KEPT_QCS {
            self.qcs.pop_first();
        }
    }

    pub fn add_tc(&mut self, tc: Verified<Tc>) {
        self.current = self.current.max(tc.view().next());
        assert!(tc.view().next() == self.current, "the TC that is kept opens the current view");
        self.tc = Some(tc);
    }

    pub fn forget_qcs_below(&mut self, height: Height) {
        self.qcs.retain(|rank, _| rank.height >= height);
    }

    /// Counts a vote, and returns the QC if it completes one above `high`. Signatures are verified
    /// only once a quorum agree, all in one batch.
    pub fn add_vote(
        &mut self,
        authenticator: &mut Authenticator,
        (from, vote): (MemberId, Vote),
        high: Rank,
    ) -> Result<Option<Verified<Qc>>, Misbehaviour> {
        let ballot = vote.ballot;
        self.votes.push(from, vote);
        if ballot.rank() <= high {
            return Ok(None);
        }
        let Some(votes) = self.votes.signatures(ballot, self.committee.quorum()) else {
            return Ok(None);
        };
        let (signers, signatures): (Vec<_>, _) = votes.iter().copied().unzip();
        let qc = Qc { ballot, signers: signers.into_iter().collect(), signatures };
        if let Some(qc) = authenticator.qc(Arc::new(qc)) {
            return Ok(Some(qc));
        }
        let mut members = MemberSet::default();
        for (member, signature) in votes {
            if !authenticator.all_signed([(member, Statement::Vote(ballot), signature)]) {
                self.votes.forget(member);
                members.insert(member);
            }
        }
        Err(Misbehaviour { members, what: "a bad vote" })
    }

    pub fn is_new_timeout(&self, from: MemberId, timeout: &Timeout) -> bool {
        timeout.view >= self.current
            && self.newest_timeout(from).is_none_or(|known| known.view < timeout.view)
    }

    /// Timeout certificates (T2): a quorum's newest timeouts make a TC for the lowest view among
    /// them, so members that timed out in different views still move on together. A timeout must
    /// come with the QC that it names, so it cannot name one above `high`.
    pub fn add_timeout(
        &mut self,
        authenticator: &mut Authenticator,
        (from, timeout): (MemberId, Timeout),
        high: Rank,
    ) -> Result<Option<Verified<Tc>>, Misbehaviour> {
        if !self.is_new_timeout(from, &timeout) {
            return Ok(None);
        }
        let signed = (from, Statement::Timeout(timeout.view, timeout.high), timeout.signature);
        if timeout.high > high || !authenticator.all_signed([signed]) {
            return Err(Misbehaviour::by(from, "a bad timeout"));
        }
        self.timeouts.push(from, timeout);
        Ok(self.given_up_by(self.committee.quorum()).map(|view| {
            let quorum = || self.timeouts.find(|timeout| timeout.view >= view);
            let signers = quorum().map(|(member, _)| member).collect();
            let tc = Tc { signers, timeouts: quorum().map(|(_, &timeout)| timeout).collect() };
            assert!(tc.view() == view, "a TC is for the lowest view among its timeouts (T2)");
            authenticator.tc(Arc::new(tc)).expect("each timeout was verified")
        }))
    }

    /// The members that have given up the current view.
    pub fn timed_out(&self) -> MemberSet {
        self.timeouts.find(|timeout| timeout.view >= self.current).map(|(who, _)| who).collect()
    }

    /// Only views that have begun (T3): a member times out in the highest view that f+1 members
    /// have given up, or else in the current view. Either has begun for some honest member, which
    /// recovery (R3) relies on.
    pub fn view_to_give_up(&self) -> View {
        self.given_up_by(self.committee.max_faulty() + 1).unwrap_or(self.current)
    }

    /// The highest view, not behind the current one, that all these members have given up.
    pub fn given_up_by_all(&self, members: MemberSet) -> Option<View> {
        let views = members.iter().map(|member| Some(self.newest_timeout(member)?.view));
        views.min()?.filter(|&view| view >= self.current)
    }

    /// The highest view, not behind the current one, that this many members have given up.
    fn given_up_by(&self, members: usize) -> Option<View> {
        let current = self.timeouts.find(|timeout| timeout.view >= self.current);
        nth_highest(current.map(|(_, timeout)| timeout.view), members)
    }
}
