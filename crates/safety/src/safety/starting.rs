//! Joining after a start, and what a member's start means for it and its peers (R5, R12 to R14).

use larkspur_chain::{Ballot, Rank, RecoveryNonce, View};
use larkspur_proof::MemberId;

use super::Safety;
use crate::phase::{Phase, Transition};

impl Safety {
    /// Whether [`Self::join`] has been called, and [`Self::on_certificate`] has not undone it.
    pub fn has_joined(&self) -> bool {
        matches!(self.phase, Phase::Joined)
    }

    /// Starts to take part, once the member has heard from a quorum and caught up (R5).
    pub fn join(&mut self) {
        let is_first_start = matches!(self.phase, Phase::FirstStart);
        self.phase.take(Transition::Join);
        let is_blank = [self.signer.high_qc().ballot, *self.signer.voted()] == [Ballot::GENESIS; 2];
        let is_first_view = self.reach().max(self.own_start.last_view_begun()) == View(1);
        // A network's first start (R12): the member has signed nothing, so it has forgotten nothing.
        // In a later epoch, the closing proof shows that, and not only the launcher's word (N8).
        let is_proved = self.authenticator.origin().is_some();
        if is_first_start && (is_proved || (is_blank && is_first_view)) {
            self.signer.abstain_through(View(0));
            self.own_start.complete_with_sync(0);
        }
        self.writes.hold_order_vote(self.signer.order_vote());
    }

    /// The last view that this member has entered, or may have helped to begin (R12).
    pub fn reach(&self) -> View {
        self.view().max(self.signer.horizon())
    }

    /// Takes a peer's reach. The peer must have been asked for it since this member started.
    pub fn on_reach(&mut self, peer: MemberId, reach: View) {
        assert!(self.committee.member(peer).is_some(), "only a member has a reach");
        if peer != self.me && self.own_start.last_sync().is_none() {
            self.own_start.add_reach(peer, reach);
            self.signer.abstain_through(self.own_start.last_view_begun());
        }
    }

    /// Whether it would still help to learn this peer's reach.
    pub fn lacks_reach_of(&self, peer: MemberId) -> bool {
        self.own_start.last_sync().is_none() && !self.own_start.has_answered(peer)
    }

    /// Whether the member waits to commit a block that was made after it started (R12), or after
    /// it began to recover (R3).
    pub fn awaits_fresh_block(&self) -> bool {
        (self.own_start.last_sync().is_none() && self.own_start.fresh_block().is_none())
            || (self.signer.is_recovering() && self.recovery.committed_at().is_none())
    }

    /// Its own start (R12): once a fresh block is in the log, and a QC as high is recorded, the
    /// member's timeouts cover every order vote that it may have forgotten.
    pub fn complete_start(&mut self) {
        let high = self.signer.high_qc().ballot.rank();
        if self.own_start.last_sync().is_none()
            && self.own_start.fresh_block().is_some_and(|fresh| fresh <= high)
        {
            self.signer.abstain_through(self.own_start.last_view_begun());
            self.signer.give_up_abstained_views();
            self.own_start.complete_with_sync(self.writes.save_safety_state());
        }
    }

    /// Whether that is done and on disk. From then on the member does not count toward f, however
    /// old its disk was.
    pub fn is_start_complete(&self) -> bool {
        self.own_start.last_sync().is_some_and(|number| self.writes.has_synced(number))
    }

    /// Takes the nonce of a member's start, which must come before any report answers that start
    /// (R13). This member's own must be secret until now (R12). Order votes from before a start
    /// (R14) no longer count, as their member may have forgotten the QCs.
    pub fn on_start(&mut self, member: MemberId, nonce: u128) {
        if self.starts.add(member, nonce) {
            self.commits.forget(member);
        }
    }

    /// Whether a start's nonce has neither reached the log nor been given to [`Self::on_start`].
    pub fn is_new_start(&self, member: MemberId, nonce: u128) -> bool {
        self.starts.is_news(member, nonce)
    }

    /// Takes a peer's word that no block above `rank` had a QC before its start with this nonce (R13).
    pub fn on_start_bounded(&mut self, member: MemberId, nonce: u128, rank: Rank) {
        self.starts.bound(member, nonce, rank);
    }

    /// The rank of this member's last vote, unless it may have forgotten one that still matters.
    pub fn last_vote_if_known(&self) -> Option<Rank> {
        self.is_start_complete().then(|| self.signer.voted().rank())
    }

    /// The nonces of the starts that are not in the log yet, which a leader should propose.
    pub fn pending_starts(&self) -> impl Iterator<Item = RecoveryNonce> {
        self.starts.pending()
    }
}
