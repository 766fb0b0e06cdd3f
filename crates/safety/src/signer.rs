//! Holds a member's keys, and the rules for using them. Nothing else can sign.
//!
//! A committee in which 2f+1 members keep these rules never commits two conflicting blocks, and
//! such a member never signs two conflicting headers. Recovery (R3) also needs every timeout to be
//! for a view that has begun (T3), which `views.rs` ensures.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_chain::{Ballot, Block, Bundle, Cursor, Halt, Rank, Statement, View};
use larkspur_proof::{
    Committee, Digest, Header, Height, MemberId, Signature, Transaction, codec::Codec,
    codec_of_fields,
};

use crate::{
    Authenticator, Progress, Qc, Sign, Tc, Timeout, Unsynced, Verified, Vote, VotingMessage,
};

/// What a member must never forget, as it is on disk. [`Signer`] explains the fields.
struct SafetyState {
    may_sign: bool,
    voted: Ballot,
    timed_out: View,
    high_qc: Arc<Qc>,
    tip_height: Height,
    tip: Digest,
    floor: Height,
}

codec_of_fields!(SafetyState { may_sign, voted, timed_out, high_qc, tip_height, tip, floor });

impl SafetyState {
    fn blank(may_sign: bool) -> Self {
        Self {
            may_sign,
            voted: Ballot::GENESIS,
            timed_out: View(0),
            high_qc: Arc::new(Qc::GENESIS),
            tip_height: Height(0),
            tip: Digest::ZERO,
            floor: Height(0),
        }
    }
}

/// The safety state of a member whose keys have never signed. Only set-up may write this (R1).
pub fn initial_safety_state() -> Bytes {
    SafetyState::blank(true).to_bytes().into()
}

/// A member's keys, and its memory of what it has signed.
pub struct Signer {
    committee: Arc<Committee>,
    keys: Box<dyn Sign>,
    /// False while the member is recovering: it may have signed something that it has forgotten.
    may_sign: bool,
    /// The last block voted for.
    voted: Ballot,
    /// The last view given up.
    timed_out: View,
    /// The QC of the highest rank seen.
    high_qc: Verified<Qc>,
    /// The height and digest of the last header of this member's one chain.
    tip: (Height, Digest),
    /// The batch by whose round the start of the log was chosen (R4). The member may lack ids
    /// that the batches up to there are derived with, so it must take those batches from others.
    floor: Height,
}

impl Signer {
    /// Empty disk (R1): a member with an empty disk cannot know what it has signed, so it starts as
    /// recovering.
    pub fn new(
        committee: Arc<Committee>,
        keys: Box<dyn Sign>,
        on_disk: Option<Bytes>,
        authenticator: &mut Authenticator,
    ) -> Result<Self, Halt> {
        let state = on_disk.map_or(Ok(SafetyState::blank(false)), SafetyState::from_bytes);
        let SafetyState { may_sign, voted, timed_out, high_qc, tip_height, tip, floor } =
            state.map_err(|_| Halt::Unreadable("safety state"))?;
        let high_qc = authenticator.qc(high_qc).ok_or(Halt::Unreadable("highest QC"))?;
        let tip = (tip_height, tip);
        Ok(Self { committee, keys, may_sign, voted, timed_out, high_qc, tip, floor })
    }

    /// What must be on disk before anything signed so far leaves the member.
    pub fn safety_state(&self) -> Bytes {
        let Self { may_sign, voted, timed_out, tip: (tip_height, tip), floor, .. } = *self;
        let high_qc = Arc::clone(&self.high_qc);
        let state = SafetyState { may_sign, voted, timed_out, high_qc, tip_height, tip, floor };
        state.to_bytes().into()
    }

    /// Whether the member may have signed something that it has forgotten, and so signs nothing.
    pub fn is_recovering(&self) -> bool {
        !self.may_sign
    }

    /// Whether the member is recovering with an empty log, and so may start in the middle (R4).
    fn has_no_past(&self) -> bool {
        !self.may_sign && self.tip.0 == Height(0)
    }

    /// The last block voted for.
    pub fn voted(&self) -> &Ballot {
        &self.voted
    }

    /// The last view given up.
    pub fn timed_out(&self) -> View {
        self.timed_out
    }

    /// The QC of the highest rank seen.
    pub fn high_qc(&self) -> &Verified<Qc> {
        &self.high_qc
    }

    /// The height of the last header of this member's chain.
    pub fn tip_height(&self) -> Height {
        self.tip.0
    }

    /// The height up to which the member must take batches from others (R4).
    pub fn floor(&self) -> Height {
        self.floor
    }

    pub(crate) fn set_floor(&mut self, floor: Height) {
        assert!(floor >= self.floor, "the floor never falls while the member runs");
        self.floor = floor;
    }

    /// A bundle needs no safety state, as each start opens a new incarnation of the lane.
    pub(crate) fn bundle(&self, me: MemberId, at: Cursor, transactions: &[Transaction]) -> Bundle {
        Bundle::new(me, at, transactions, |statement| self.sign(statement))
    }

    /// Vote once (V1): vote in rising rank, never in a view given up, and never in a view after
    /// voting for a block that ends or skips it.
    pub fn may_vote_at(&self, rank: Rank) -> bool {
        self.may_sign
            && rank > self.voted.rank()
            && rank.view > self.timed_out
            // Not `view_after`, which saturates at the greatest view.
            && rank.view.0 - self.voted.view.0 >= self.voted.views_ended.into()
    }

    /// One chain (V2): vote for a block only if its parent is the block last voted for in the same
    /// view, or has a QC from the same view, or the lock (V3) lets it open the view.
    pub fn vote(
        &mut self,
        block: &Block,
        qc: Option<&Verified<Qc>>,
        tc: Option<&Verified<Tc>>,
    ) -> Option<Unsynced> {
        let ballot = block.ballot();
        let parent = qc.map(|qc| &qc.ballot).filter(|parent| parent.block == block.parent);
        let justified = (self.voted.view == block.view && self.voted.block == block.parent)
            || parent.is_some_and(|parent| parent.view == block.view)
            || parent.is_some_and(|parent| self.may_open(block.view, parent, tc));
        if !(justified && self.may_vote_at(ballot.rank())) {
            return None;
        }
        self.voted = ballot;
        let signature = self.sign(Statement::Vote(ballot));
        Some(Unsynced(VotingMessage::Vote(Vote { ballot, signature })))
    }

    /// The lock (V3): the first vote in a view may extend a QC from an earlier view only if that QC
    /// hands over to this view, or is as high as any named by a TC for the view before.
    fn may_open(&self, view: View, parent: &Ballot, tc: Option<&Verified<Tc>>) -> bool {
        let handed_over = parent.view_after() == view;
        let taken_over =
            tc.is_some_and(|tc| tc.view().next() == view && parent.rank() >= tc.high());
        self.voted.view < view && parent.view < view && (handed_over || taken_over)
    }

    /// Highest QC (V4): remember the QC of the highest rank. Says whether this one is it.
    pub fn record(&mut self, qc: &Verified<Qc>) -> bool {
        let is_higher = qc.ballot.rank() > self.high_qc.ballot.rank();
        if is_higher {
            self.high_qc = qc.clone();
        }
        is_higher
    }

    /// Order vote (V5): order-vote only for a recorded QC, and never once its view has been given
    /// up.
    pub fn order_vote(&mut self) -> Option<Unsynced> {
        let rank = self.high_qc.ballot.rank();
        (self.may_sign && rank.view > self.timed_out)
            .then_some(Unsynced(VotingMessage::OrderVote(rank)))
    }

    /// Timeout (V6): a timeout gives up every view up to its own, and names the highest QC.
    pub fn time_out(&mut self, view: View, tc: Option<Arc<Tc>>) -> Option<Unsynced> {
        if !self.may_sign {
            return None;
        }
        self.timed_out = self.timed_out.max(self.voted.view).max(view);
        let (view, high) = (self.timed_out, self.high_qc.ballot.rank());
        let timeout = Timeout { view, high, signature: self.sign(Statement::Timeout(view, high)) };
        let progress = Progress { qc: Arc::clone(&self.high_qc), tc };
        Some(Unsynced(VotingMessage::Timeout(timeout, progress)))
    }

    /// One chain of headers (C1): a member's headers form one chain. It may go over a stretch
    /// again, if a torn write lost batches and kept the safety state, but must then arrive at the
    /// same tip.
    pub fn extend(&mut self, header: &Header) -> Result<(), Halt> {
        let (height, tip) = self.tip;
        if header.height < height || (header.height == height && header.digest() == tip) {
            return Ok(());
        }
        if !(self.has_no_past() || (header.height == height.next() && header.parent == tip)) {
            return Err(Halt::Forked { height: header.height, rival: None });
        }
        self.tip = (header.height, header.digest());
        Ok(())
    }

    /// A torn first write can leave a tip without its batches. A recovering member has signed
    /// nothing by that tip, and must not be made to fetch the log from its beginning (R4).
    pub(crate) fn note_empty_log(&mut self) {
        if !self.may_sign {
            (self.tip, self.floor) = ((Height(0), Digest::ZERO), Height(0));
        }
    }

    /// Shares (C2): sign only headers of that chain. `newest_first` must lead back from its tip.
    pub fn shares<'a>(&mut self, newest_first: impl Iterator<Item = &'a Header>) -> Vec<Unsynced> {
        let (mut shares, mut expected) = (Vec::new(), self.tip.1);
        for header in newest_first {
            if !self.may_sign || header.digest() != expected {
                break;
            }
            let share = self.keys.share(&expected);
            shares.push(Unsynced(VotingMessage::Share(header.height, expected, share)));
            expected = header.parent;
        }
        shares.reverse();
        shares
    }

    /// Whether a vote of this member's, at `rank`, is one that it has no record of.
    pub(crate) fn has_forgotten(&self, rank: Rank) -> bool {
        rank > self.voted.rank() && rank.view > self.timed_out
    }

    /// Old disk (R2): a member that has been shown a signature of its own that is newer than its
    /// disk signs nothing more until it has recovered.
    pub(crate) fn begin_recovery(&mut self) {
        self.may_sign = false;
    }

    /// Recovery nonce (R3): once a fresh nonce has committed in a block of rank `committed_at`, and
    /// a QC at least that high is recorded, everything that the member forgot is in the past. It
    /// may sign again, in later views only.
    pub fn recover(&mut self, committed_at: Rank) -> bool {
        if self.high_qc.ballot.rank() >= committed_at && self.tip.0 >= committed_at.height {
            self.timed_out = self.timed_out.max(committed_at.view);
            self.may_sign = true;
        }
        self.may_sign
    }

    fn sign(&self, statement: Statement) -> Signature {
        self.keys.sign(&statement.digest(&self.committee))
    }
}
