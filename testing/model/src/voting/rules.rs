//! The rules, as `crates/safety` and `crates/chain` have them.

use arrayvec::ArrayVec;

use super::{
    Voting,
    block::{Block, Height, Rank, View},
    state::{Blocks, Disk, Member, SafetyState, State, Step},
};

/// A rule that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A QC takes 2f+1 votes, not 2f.
    QuorumOfVotes,
    /// A TC takes 2f+1 timeouts.
    QuorumOfTimeouts,
    /// A commit takes 2f+1 order votes.
    QuorumOfOrderVotes,
    /// View and time (B1): views never fall along a chain, and a view's last block has no child in
    /// that view.
    ViewsNeverFall,
    /// Vote once (V1): votes rise in rank.
    RisingRank,
    /// Vote once (V1): no vote in a view given up.
    NoVoteAfterTimeout,
    /// Vote once (V1): no vote in a view after its last block.
    NoVoteAfterLastBlock,
    /// Vote once (V1): no vote in a view after voting to skip it.
    NoVoteInSkippedView,
    /// One chain (V2): a parent in the same view is the block last voted for, or has a QC.
    OneChainInAView,
    /// One chain (V2): a parent from an earlier view has a QC.
    OpenOnAQc,
    /// The lock (V3): only a member's first vote in a view may open it.
    OpenOnce,
    /// The lock (V3): the parent of a block that opens a view is from an earlier view.
    OpenOnAnEarlierView,
    /// The lock (V3): a last block opens only the view that it hands over to.
    HandoverToNextView,
    /// The lock (V3): a TC opens only the view after its own.
    TcOfViewBefore,
    /// The lock (V3): the parent is as new as any QC that the TC names.
    Lock,
    /// The lock (V3): "as new" compares heights as well as views.
    LockOnHeight,
    /// Highest QC (V4): a member records a QC before its order vote, and so names it in later
    /// timeouts.
    RecordBeforeOrderVote,
    /// Order vote (V5): no order vote in a view given up.
    NoOrderVoteAfterTimeout,
    /// Timeout (V6): a timeout also gives up the view last voted in.
    TimeoutCoversVote,
    /// Commit (V8): order votes add up only within one view.
    OrderVotesOfOneView,
    /// Commit (V8): they commit the chain of a QC from that same view.
    QcOfOrderedView,
    /// Commit (V8): they commit it only up to the height that they reach.
    CommitUpToOrderedHeight,
    /// Timeout certificates (T2): a TC is for the lowest view among its timeouts.
    TcOfLowestView,
    /// Only views that have begun (T3): a member gives up only a view that a QC or TC shows to have
    /// begun.
    TimeOutOnlyBegunViews,
    /// Empty disk (R1): a member with an empty disk signs nothing.
    EmptyDiskSignsNothing,
    /// Recovery nonce (R3): the recovery nonce is new since the wipe.
    FreshNonce,
    /// Recovery nonce (R3): the recovery nonce has committed, and is not merely in a block with a
    /// QC.
    CommittedNonce,
    /// Recovery nonce (R3): the member first records a QC as new as the recovery nonce's block.
    RecordNonceQc,
    /// Recovery nonce (R3): it then signs only in views after that block's.
    ResumeInLaterViews,
    /// Roll call (R15): the member may be bound as far as the survivors' horizons.
    BoundToHorizon,
    /// Roll call (R15): and in the views that a block there can skip.
    BoundInSkippedViews,
    /// Following the survivors (R16): every one of them has given up the view.
    FollowEverySurvivor,
    /// Following the survivors (R16): the member has recorded their QCs.
    RecordSurvivorsQcs,
    /// Tentative headers (C7): the block has a QC, or is an ancestor of one that has.
    TentativeOnAQc,
    /// Tentative headers (C7): a block that contains a TC must commit first.
    NoTentativeTc,
    /// Early shares (C8): the member has recorded a QC as high as the header.
    RecordBeforeEarlyShare,
    /// Early shares (C8): no early share in a view given up.
    NoEarlyShareAfterTimeout,
    /// Abandoning (C9): a member may abandon tentative headers, and so sign twice at one height.
    Abandon,
    /// Early certificates (C10): one takes 2f+1 early shares.
    QuorumOfEarlyShares,
}

impl Voting {
    pub(super) fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    /// Whether `rule` is met, or is left out.
    pub(super) fn obeys(&self, rule: Rule, is_met: bool) -> bool {
        is_met || !self.keeps(rule)
    }

    /// How many honest members a quorum needs, as the Byzantine member adds whatever is wanted.
    pub(super) fn honest_quorum(&self, rule: Rule) -> usize {
        if self.keeps(rule) { 2 } else { 1 }
    }

    /// The blocks that have a QC, the genesis among them.
    pub(super) fn qcs(&self, state: &State) -> Blocks {
        let (mut blocks, quorum) = (state.blocks(), self.honest_quorum(Rule::QuorumOfVotes));
        blocks.retain(|&mut block| block == Block::GENESIS || state.voters(block) >= quorum);
        blocks
    }

    /// Of all TCs that can be made for `view`, the oldest QC that one names as its newest. The
    /// Byzantine member's own timeout names the genesis, and is for whichever view makes the TC's view right.
    pub(super) fn weakest_tc(&self, state: &State, view: View) -> Option<Rank> {
        let lowest = if self.keeps(Rule::TcOfLowestView) { view } else { 1 };
        let highs = state.members.iter().filter_map(|member| member.sent.oldest_high(lowest));
        let mut highs: ArrayVec<_, 3> = highs.collect();
        highs.sort_unstable();
        highs.get(self.honest_quorum(Rule::QuorumOfTimeouts) - 1).copied()
    }

    /// Views never fall along a chain (B1).
    fn is_valid(&self, block: Block) -> bool {
        self.obeys(Rule::ViewsNeverFall, block.view() >= block.parent().view_after())
    }

    /// A member votes only for a valid block (B1), once (V1), and on one chain (V2).
    pub(super) fn may_vote(
        &self,
        state: &State,
        qcs: &[Block],
        me: SafetyState,
        block: Block,
    ) -> bool {
        let (view, parent) = (block.view(), block.parent());
        let skipped = me.voted.view() + 1..me.voted.view_after();
        let in_turn = self.is_valid(block)
            && self.may_sign(me)
            && self.obeys(Rule::RisingRank, block.rank() > me.voted.rank())
            && self.obeys(Rule::NoVoteAfterTimeout, view > me.timed_out)
            && self
                .obeys(Rule::NoVoteAfterLastBlock, view > me.voted.view() || !me.voted.is_last())
            && self.obeys(Rule::NoVoteInSkippedView, !skipped.contains(&view));
        let has_qc = qcs.contains(&parent);
        in_turn
            && ((me.voted.view() == view && me.voted == parent)
                || (parent.view() == view && self.obeys(Rule::OneChainInAView, has_qc))
                || (self.obeys(Rule::OpenOnAQc, has_qc) && self.may_open(state, me, view, parent)))
    }

    /// The lock (V3).
    fn may_open(&self, state: &State, me: SafetyState, view: View, parent: Block) -> bool {
        let handed_over =
            parent.is_last() && self.obeys(Rule::HandoverToNextView, parent.view_after() == view);
        let is_new_enough = |high: Rank| {
            let by_view = !self.keeps(Rule::LockOnHeight) && parent.view() >= high.0;
            self.obeys(Rule::Lock, parent.rank() >= high || by_view)
        };
        let mut tc_views = (1..view).filter(|tc| self.obeys(Rule::TcOfViewBefore, tc + 1 == view));
        self.obeys(Rule::OpenOnce, me.voted.view() < view)
            && self.obeys(Rule::OpenOnAnEarlierView, parent.view() < view)
            && (handed_over
                || tc_views.any(|tc| self.weakest_tc(state, tc).is_some_and(is_new_enough)))
    }

    /// Whether the member could record `qc` (V4), and then order-vote for it (V5).
    pub(super) fn may_order(&self, me: SafetyState, qc: Block) -> bool {
        self.may_sign(me)
            && qc.rank() >= me.high
            && self.obeys(Rule::NoOrderVoteAfterTimeout, qc.view() > me.timed_out)
    }

    /// Only views that have begun (T3). Joining f+1 others comes to the same, as the first honest
    /// one of them had entered it.
    pub(super) fn may_time_out(
        &self,
        state: &State,
        qcs: &[Block],
        me: SafetyState,
        view: View,
    ) -> bool {
        let has_begun = qcs.iter().any(|qc| qc.view_after() >= view)
            || self.weakest_tc(state, view - 1).is_some();
        self.may_sign(me)
            && view > me.timed_out
            && self.obeys(Rule::TimeOutOnlyBegunViews, has_begun)
    }

    /// Commit (V8): for each QC, the highest block that some member could commit by it.
    pub(super) fn committed(&self, state: &State, qcs: &[Block]) -> Blocks {
        let tip = |qc: &Block| {
            let views = (1..=self.views)
                .filter(|&view| self.obeys(Rule::QcOfOrderedView, view == qc.view()));
            match views.map(|view| self.ordered_height(state, view)).max().unwrap_or(0) {
                1.. if !self.keeps(Rule::CommitUpToOrderedHeight) => *qc,
                height => qc.up_to(height),
            }
        };
        qcs.iter().map(tip).collect()
    }

    pub(super) fn ordered_height(&self, state: &State, view: View) -> Height {
        let reach = |member: &Member| match self.keeps(Rule::OrderVotesOfOneView) {
            true => member.sent.ordered(view),
            false => (1..=self.views).map(|view| member.sent.ordered(view)).max().unwrap_or(0),
        };
        let mut heights = state.members.each_ref().map(reach);
        heights.sort_unstable();
        heights[heights.len() - self.honest_quorum(Rule::QuorumOfOrderVotes)]
    }

    /// Recovery nonce (R3): the blocks that a member may take as having its recovery nonce, made
    /// after wipe number `wipe`.
    pub(super) fn nonce_blocks(&self, state: &State, qcs: &[Block], wipe: u8) -> Blocks {
        let committed = self.committed(state, qcs);
        let tips = if self.keeps(Rule::CommittedNonce) { &committed } else { qcs };
        let mut blocks = state.blocks();
        blocks.retain(|&mut block| {
            block != Block::GENESIS
                && self.obeys(Rule::FreshNonce, block.link().wipes >= wipe)
                && tips.iter().any(|tip| tip.extends(block))
        });
        blocks
    }

    /// Recovery nonce (R3): whether a member whose nonce is in `nonce_block` may sign again, having
    /// recorded `qc`.
    pub(super) fn may_recover(&self, me: SafetyState, nonce_block: Block, qc: Block) -> bool {
        self.obeys(Rule::RecordNonceQc, me.high.max(qc.rank()) >= nonce_block.rank())
    }

    /// Roll call (R15) and following the survivors (R16): a recovering member's next steps. The
    /// Byzantine member says that it is recovering too, so the survivors are the other two. That
    /// also covers a second lost disk with nobody Byzantine. The earliest answers are the worst.
    pub(super) fn roll_call_steps(&self, state: &State, who: usize) -> Vec<Step> {
        let me = state.members[who].safety_state;
        let others = [1, 2].map(|nth| &state.members[(who + nth) % 3]);
        if me.last_bound_view.is_none() {
            let [a, b] = others.map(|it| it.safety_state);
            let horizon =
                if self.keeps(Rule::BoundToHorizon) { a.horizon().max(b.horizon()) } else { 0 };
            let skips = if self.keeps(Rule::BoundInSkippedViews) { self.max_skip() } else { 0 };
            let step = Step::CallRoll(horizon + skips);
            return Vec::from_iter((self.may_sign(a) && self.may_sign(b)).then_some(step));
        }
        let follow = |view| {
            let high = match others.map(|it| it.sent.oldest_high(view)) {
                [Some(a), Some(b)] => a.max(b),
                [a, b] => a.or(b).filter(|_| !self.keeps(Rule::FollowEverySurvivor))?,
            };
            let high = if self.keeps(Rule::RecordSurvivorsQcs) { high } else { me.high };
            Some(Step::Follow(view, high))
        };
        (1..self.views).filter_map(follow).collect()
    }

    /// A member with an empty disk signs nothing (R1).
    pub(super) fn may_sign(&self, me: SafetyState) -> bool {
        self.obeys(Rule::EmptyDiskSignsNothing, !matches!(me.disk, Disk::Lost(_)))
    }
}
