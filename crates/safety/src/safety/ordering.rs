//! Ordering blocks: votes, QCs, timeouts, TCs and commits.

use std::sync::Arc;

use larkspur_chain::{BlockId, Bundle, Cursor, Halt, Rank, View};
use larkspur_proof::{MemberId, Transaction};

use super::{Advance, Safety};
use crate::{Misbehaviour, Qc, Tc, Timeout, Verified, Vote};

impl Safety {
    /// Signs the next bundle of this member's lane. It panics if they do not fit in one. Two
    /// bundles at one cursor are two that a leader may choose from. But an incarnation must be new
    /// (L1), as its first bundle stands for a nonce (R3, R12).
    pub fn sign_bundle(&mut self, cursor: Cursor, transactions: &[Transaction]) -> Bundle {
        if cursor.sequence == 0 {
            self.recovery.note_new_lane(cursor.incarnation);
        }
        self.signer.bundle(self.me, cursor, transactions)
    }

    /// Verifies the signatures of a block's relayed bundles and manifests.
    pub fn authenticate(&mut self, id: BlockId) {
        if let Some(node) = self.tree.get_mut(&id) {
            node.authenticate(&mut self.authenticator);
        }
    }

    /// Votes for a block of the current view if the voting rules (V1 to V3, V7) allow, and says
    /// whether it did. The block, and all that is here of what it names, are written in the same sync
    /// as the vote.
    pub fn vote(&mut self, id: BlockId, unix_ms: u64) -> bool {
        let Some(node) = self.tree.get(&id) else { return false };
        let (block, qc) = (node.block(), self.views.qc_for(node.block().parent));
        if !self.has_joined()
            || block.view != self.views.current()
            || !self.tree.is_votable(id, qc.is_some(), unix_ms)
        {
            return false;
        }
        // Readiness (N14). Such a block is still valid, as members of 0.2.0 may have given it a QC.
        if block.plan.as_ref().is_some_and(|it| it.check_safety_states(&self.committee).is_err()) {
            return false;
        }
        // The lock (V3) goes by the block's own TC, as that is the one that its batch will show (C9).
        let tc = node.verified_tc(&mut self.authenticator);
        if tc.is_none() && block.tc.is_some() {
            return false;
        }
        let Some(vote) = self.signer.vote(block, qc, tc) else { return false };
        self.write_and_claim(id);
        self.writes.hold([vote]);
        true
    }

    /// Gives up the current view, or a later one that f+1 members have given up. The caller decides
    /// when, but cannot name the view (T3).
    pub fn time_out(&mut self) {
        if self.has_joined() {
            let (view, tc) = (self.view_to_give_up(), self.progress().tc);
            assert!(view >= self.view(), "a timeout covers the current view (T3)");
            let timeout = match self.view_to_follow() {
                Some((_, it)) => Some(self.signer.follow_survivors(view, it.last_bound_view, tc)),
                None => self.signer.time_out(view, tc),
            };
            self.writes.hold(timeout);
        }
    }

    /// Counts a member's vote.
    pub fn on_vote(&mut self, from: MemberId, vote: Vote) -> Result<Advance, Misbehaviour> {
        let high = self.signer.high_qc().ballot.rank();
        let qc = self.views.add_vote(&mut self.authenticator, (from, vote), high)?;
        Ok(qc.map_or(Advance::None, |qc| self.add_qc(qc)))
    }

    /// Takes a peer's QC (T1). One below the highest is verified only if it `is_needed`.
    pub fn on_qc(
        &mut self,
        from: MemberId,
        qc: Arc<Qc>,
        is_needed: bool,
    ) -> Result<Advance, Misbehaviour> {
        let rank = qc.ballot.rank();
        if rank <= self.signer.high_qc().ballot.rank() && (!is_needed || self.views.has_qc_at(rank))
        {
            return Ok(Advance::None);
        }
        // One without votes may be the origin of a member that has taken a rival closing proof (F5).
        let may_be_honest = qc.signers.is_empty() && self.authenticator.origin().is_some();
        let members = (!may_be_honest).then_some(from).into_iter().collect();
        let qc = self.authenticator.qc(qc).ok_or(Misbehaviour { members, what: "a bad QC" })?;
        Ok(self.add_qc(qc))
    }

    /// Takes a peer's TC (T1), but only with a QC as high as it names, so that the next leader can
    /// always extend one.
    pub fn on_tc(&mut self, from: MemberId, tc: Arc<Tc>) -> Result<Advance, Misbehaviour> {
        if tc.view() < self.view() || tc.high() > self.signer.high_qc().ballot.rank() {
            return Ok(Advance::None);
        }
        let tc = self.authenticator.tc(tc).ok_or(Misbehaviour::by(from, "a bad TC"))?;
        Ok(self.add_tc(tc))
    }

    /// Whether [`Self::on_timeout`] would verify this timeout.
    pub fn is_new_timeout(&self, from: MemberId, timeout: &Timeout) -> bool {
        self.views.is_new_timeout(from, timeout)
    }

    /// Counts a member's timeout. The QC that came with it must have been taken first.
    pub fn on_timeout(
        &mut self,
        from: MemberId,
        timeout: Timeout,
    ) -> Result<Advance, Misbehaviour> {
        let high = self.signer.high_qc().ballot.rank();
        let tc = self.views.add_timeout(&mut self.authenticator, (from, timeout), high)?;
        Ok(tc.map_or(Advance::None, |tc| self.add_tc(tc)))
    }

    /// Counts a member's order vote. It is not signed, so `from` must come from the link.
    pub fn on_order_vote(&mut self, from: MemberId, rank: Rank) {
        self.commits.add_order_vote(from, rank);
    }

    /// Counts a member's word that it has committed the block of this rank (V9). It is not signed
    /// either.
    pub fn on_commit_claim(&mut self, from: MemberId, rank: Rank) {
        self.commits.add_claim(from, rank);
    }

    /// Commits all that the order votes allow (V8).
    /// `on_missing` is told of each block that must be fetched first.
    pub fn commit(&mut self, on_missing: impl FnMut(BlockId)) -> Result<(), Halt> {
        self.unless_halted(|Self { views, commits, tree, .. }| {
            commits.commit(tree, views.qcs().rev().map(|qc| qc.ballot), on_missing)
        })
    }

    fn add_qc(&mut self, qc: Verified<Qc>) -> Advance {
        if qc.signers.contains(self.me) && self.signer.has_forgotten(qc.ballot.rank()) {
            self.begin_recovery();
        }
        let (view, is_highest) = (self.view(), self.signer.record(&qc));
        self.views.add_qc(qc);
        if is_highest && self.has_joined() {
            self.writes.hold_order_vote(self.signer.order_vote());
        }
        self.forget_abandoned_blocks(view);
        if is_highest { Advance::Qc } else { Advance::None }
    }

    fn add_tc(&mut self, tc: Verified<Tc>) -> Advance {
        let own = tc.signers.iter().zip(&tc.timeouts).find(|(member, _)| *member == self.me);
        if own.is_some_and(|(_, timeout)| timeout.view > self.signer.timed_out()) {
            self.begin_recovery();
        }
        let view = self.view();
        self.views.add_tc(tc);
        self.forget_abandoned_blocks(view);
        Advance::Tc
    }

    /// Bounds memory if the member has just left `view`. While its highest QC is far past the log,
    /// the newest blocks are missing, so their fetched ancestors would only look abandoned (R8).
    fn forget_abandoned_blocks(&mut self, view: View) {
        let high = self.signer.high_qc().ballot.block;
        if view < self.view() && high.height <= self.tree.height().plus(Self::UNSEQUENCED_BLOCKS) {
            let keep = Vec::from_iter([high].into_iter().chain(self.committed().back().copied()));
            self.tree.forget_abandoned(view, &keep);
        }
    }
}
