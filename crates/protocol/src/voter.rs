//! Follows the current leader's proposals, and asks the safety rules for a vote on each in turn.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_chain::{Ballot, Block, BlockId, View, leader};
use larkspur_proof::{Committee, Digest, Height, MemberId};
use larkspur_safety::{Safety, tally::Recent};

use crate::{
    context::Context,
    disk::is_backed_up,
    lag::is_far_behind,
    limits::{EARLY_BLOCKS, PIPELINE_BLOCKS, UNCERTIFIED_BLOCKS},
    pacemaker::Pacemaker,
    sync::Fetcher,
};

/// One block for each height.
type Blocks = BTreeMap<Height, Digest>;

pub struct Voter {
    view: View,
    leader: MemberId,
    /// The first block that the leader sent for each height.
    proposals: Blocks,
    /// Blocks of this view that the leader has not sent here, though f+1 members voted for them.
    endorsed: Blocks,
    /// When a proposal was last seen, in any view.
    proposed_ms: u64,
    /// When this member last voted.
    voted_ms: u64,
    /// What each member proposed before its view had begun.
    early: Recent<Arc<Block>>,
}

impl Voter {
    pub fn new(committee: &Committee, view: View) -> Self {
        Self {
            view,
            leader: leader(committee, view),
            proposals: BTreeMap::new(),
            endorsed: BTreeMap::new(),
            proposed_ms: 0,
            voted_ms: 0,
            early: Recent::new(committee.size(), EARLY_BLOCKS),
        }
    }

    pub fn view(&self) -> View {
        self.view
    }

    pub fn leader(&self) -> MemberId {
        self.leader
    }

    pub fn proposed_ms(&self) -> u64 {
        self.proposed_ms
    }

    /// The newest block that the leader has proposed in this view.
    pub fn newest(&self) -> Option<BlockId> {
        ids(&self.proposals).next_back()
    }

    pub fn enter_view(&mut self, committee: &Committee, view: View) {
        (self.view, self.leader) = (view, leader(committee, view));
        self.proposals.clear();
        self.endorsed.clear();
    }

    /// Deputies (T12): takes the view's blocks from `member` from now on, and those that it has sent.
    pub fn follow(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        fetcher: &Fetcher,
        member: MemberId,
    ) {
        self.leader = member;
        self.proposals.clear();
        let sent = std::mem::take(self.early.of(member));
        for block in sent.into_iter().rev() {
            match block.view > self.view {
                true => self.set_aside(member, block),
                false => self.accept(cx, safety, fetcher, block),
            }
        }
    }

    /// The blocks of this view to gather and vote for, with their ancestors.
    pub fn tips(&mut self, safety: &Safety) -> Vec<BlockId> {
        let sequenced = safety.tree().height();
        self.endorsed.retain(|&height, _| height > sequenced);
        ids(&self.endorsed).rev().chain(self.newest()).collect()
    }

    /// Blocks that were left out (E4): f+1 votes for a block show that the leader sent it to an
    /// honest member. A member that was left out fetches it and votes too, so a leader cannot keep
    /// some members from committing.
    pub fn on_vote(&mut self, cx: &Context, safety: &Safety, ballot: Ballot) {
        let BlockId { height, digest } = ballot.block;
        let is_news = ballot.view == self.view
            && height > safety.tree().height()
            && height <= safety.tree().height().plus(Safety::UNSEQUENCED_BLOCKS)
            && self.proposals.get(&height).is_none_or(|known| *known != digest)
            && !self.endorsed.contains_key(&height);
        if is_news && safety.voters_for(ballot.block).len() > cx.committee.max_faulty() {
            self.endorsed.insert(height, digest);
        }
    }

    /// Bounds memory by dropping proposals far ahead of the log (R8), as a member that wakes reads
    /// old ones before it learns that it is behind. The first after a TC is kept all the same: if
    /// every log is that far behind, only a new block can bring a commit.
    pub fn has_room_for(&self, safety: &Safety, block: &Block) -> bool {
        let is_near = block.parent.height < safety.tree().height().plus(Safety::UNSEQUENCED_BLOCKS);
        let follows_tc =
            self.proposals.is_empty() && block.view == self.view && safety.view_began_by_tc();
        (is_near || follows_tc) && !is_far_behind(safety)
    }

    /// Votes for each block of a linked `path` in turn, and stops at the first that cannot have a vote.
    pub fn vote(
        &mut self,
        cx: &mut Context,
        safety: &mut Safety,
        pacemaker: &Pacemaker,
        path: &[BlockId],
        unix_ms: u64,
    ) {
        for &id in path {
            let block = safety.tree().get(&id).expect("the path is linked").block();
            if !safety.signer().may_vote_at(block.rank()) {
                continue;
            }
            // A block with a QC gets a vote too while it can be in the leader's pipeline, as Byzantine
            // members may have completed that QC here only (E5). V2 lets a member vote on without it.
            let high = safety.signer().high_qc().ballot.rank();
            let has_qc = block.rank() <= high;
            if has_qc && (block.view < self.view || id.height.plus(PIPELINE_BLOCKS) <= high.height)
            {
                continue;
            }
            // Ordering may not run away from certification (E2). Beyond that limit an empty block
            // may still bring a commit, but not much faster than an idle leader proposes them.
            let pace_ms = cx.tuning.idle_ms.min(cx.tuning.timeout_ms) / 2;
            let has_room = id.height
                <= safety.log().certified_height().plus(2 * UNCERTIFIED_BLOCKS)
                || (block.bundles.is_empty()
                    && block.round.is_none()
                    && cx.clock.passed(self.voted_ms, pace_ms));
            let load = block.load();
            let may_skip = pacemaker.accepts_skip(block.view, block.views_ended, cx.clock.now_ms);
            // A block with a QC has passed honest members' checks (N14), and may be committed anyway.
            let plan = block.plan.as_ref().filter(|_| !has_qc);
            if plan.is_some_and(|plan| !cx.readiness.check(&cx.clock, &mut cx.outbox, plan)) {
                return;
            }
            if has_room && may_skip && !is_backed_up(safety.writes()) && safety.vote(id, unix_ms) {
                self.voted_ms = cx.clock.now_ms;
                cx.disk.on_voted(load);
            } else if !has_qc {
                return;
            }
        }
    }

    /// Keeps a block that its leader proposed before its view had begun (E3), or one of a member
    /// that may yet stand in (T12).
    pub fn set_aside(&mut self, from: MemberId, block: Arc<Block>) {
        self.early.push(from, block);
    }

    /// The same for this member's own block.
    pub fn set_aside_own(&mut self, cx: &Context, block: Arc<Block>) {
        self.early.push(cx.me, block);
        self.proposed_ms = cx.clock.now_ms;
    }

    /// Early proposals (E3): what a leader sent early counts once its view has begun, if it extends
    /// the block that handed over. If that was a false one, or a TC came instead, the leader
    /// proposes afresh. So after a TC a voter waits for the leader to extend them, as Byzantine members
    /// may have shown the QC to that voter alone.
    pub fn accept_early(&mut self, cx: &Context, safety: &mut Safety, fetcher: &Fetcher) {
        let has_handed_over = safety.signer().high_qc().view_after() == self.view;
        if !safety.view_began_by_tc() || (has_handed_over && self.leader == cx.me) {
            self.take_early(cx, safety, fetcher);
        }
    }

    /// Takes a block that was proposed once its view had begun, after any early ones that it extends.
    pub fn accept_with_early(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        fetcher: &Fetcher,
        block: Arc<Block>,
    ) {
        if self.proposals.is_empty() && self.early_blocks().any(|it| it.id() == block.parent) {
            self.take_early(cx, safety, fetcher);
        }
        self.accept(cx, safety, fetcher, block);
    }

    /// What the leader sent early for this view, and has not been taken.
    pub fn early_blocks(&mut self) -> impl Iterator<Item = &Arc<Block>> {
        self.early.of(self.leader).iter().filter(|it| it.view == self.view)
    }

    fn take_early(&mut self, cx: &Context, safety: &mut Safety, fetcher: &Fetcher) {
        let (view, high) = (self.view, safety.signer().high_qc().ballot);
        while let Some(block) = self.early.of(self.leader).pop_back_if(|it| it.view <= view) {
            // A member can miss the QC that handed over, and learn of the view from a later one.
            let may_open =
                high.view == view || (high.block, high.view_after()) == (block.parent, view);
            if self.newest().map_or(may_open, |newest| newest == block.parent) {
                self.accept(cx, safety, fetcher, block);
            }
        }
    }

    /// Takes a block that came from the leader of its view.
    pub fn accept(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        fetcher: &Fetcher,
        block: Arc<Block>,
    ) {
        let id = block.id();
        let highest = safety.signer().high_qc().ballot.block.height.plus(2 * PIPELINE_BLOCKS);
        let is_proposal = block.view == self.view
            && id.height <= highest
            && !self.proposals.contains_key(&id.height);
        // A view's last block may come after its QC, which ends the view. It is still needed.
        let is_needed = is_proposal || safety.has_qc(id) || fetcher.is_missing(id);
        if is_needed && id.height > safety.tree().height() {
            safety.tree_mut().insert(block);
            if is_proposal {
                self.proposals.insert(id.height, id.digest);
                self.proposed_ms = cx.clock.now_ms;
            }
        }
    }
}

fn ids(blocks: &Blocks) -> impl DoubleEndedIterator<Item = BlockId> {
    blocks.iter().map(|(&height, &digest)| BlockId { height, digest })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larkspur_proof::fixtures::Fixture;

    use crate::{Action, fixtures::Member};

    #[test]
    fn a_closing_block_gets_a_vote_only_if_a_quorum_accepted_it_with_their_safety_states() {
        for (nonces, votes) in [([0, 0, 0, 0], false), ([1, 2, 0, 0], false), ([1, 0, 3, 4], true)]
        {
            let mut member = Member::leader_of(0);
            let fixture = Fixture::new(member.cx.committee.size());
            let next = fixture.successor(10..14, |_| ());
            let mut plan = fixture.plan(&next, u64::MAX);
            for (key, nonce) in next.identities.iter().zip(nonces) {
                plan.accept(&fixture.committee, key, nonce).unwrap();
            }
            let plan = Arc::new(plan);
            member.cx.readiness.on_passed(&member.cx.clock, plan.clone());
            assert_eq!(member.votes_for_block_with(0, Some(plan)), votes, "{nonces:?}");
        }
    }

    #[test]
    fn a_closing_block_gets_a_vote_only_if_its_committee_has_just_been_found_ready() {
        for (checked_ago_ms, votes) in [(None, false), (Some(3_000), false), (Some(2_999), true)] {
            let mut member = Member::leader_of(0);
            let fixture = Fixture::new(member.cx.committee.size());
            let next = fixture.successor(10..14, |_| ());
            let mut plan = fixture.plan(&next, u64::MAX);
            for key in &next.identities {
                plan.accept(&fixture.committee, key, 1).unwrap();
            }
            let plan = Arc::new(plan);
            if let Some(ago_ms) = checked_ago_ms {
                member.cx.readiness.on_passed(&member.cx.clock, plan.clone());
                member.cx.clock.now_ms += ago_ms;
            }
            assert_eq!(member.votes_for_block_with(0, Some(plan)), votes, "{checked_ago_ms:?}");
            let mut actions = member.cx.outbox.take().into_iter();
            assert_eq!(actions.any(|it| matches!(it, Action::CheckPlan(_))), !votes);
        }
    }

    /// Joiners that have not heard from the ledger then wait for it (N8, R19).
    #[test]
    #[should_panic(expected = "a closing block without the nonces got a vote")]
    fn known_issue_a_byzantine_leader_leaves_the_joiners_nonces_out_of_the_closing_block() {
        let mut member = Member::leader_of(0);
        let fixture = Fixture::new(member.cx.committee.size());
        let next = fixture.successor(10..14, |_| ());
        let mut plan = fixture.plan(&next, u64::MAX);
        for (key, nonce) in next.identities.iter().zip(1..) {
            plan.accept(&fixture.committee, key, nonce).unwrap();
        }
        let plan = Arc::new(plan);
        member.cx.readiness.on_passed(&member.cx.clock, plan.clone());
        // The fixture's blocks carry no nonces.
        let votes = member.votes_for_block_with(0, Some(plan));
        assert!(!votes, "a closing block without the nonces got a vote");
    }

    #[test]
    fn a_vote_to_skip_k_members_needs_f_plus_one_plus_k_other_witnesses_and_the_leader_is_one() {
        // How many members list the leaders of which views, the views ended, and whether it votes.
        let table: [(_, &[u64], _, _); 9] = [
            (0, &[], 1, true),
            (2, &[2], 2, false),
            (3, &[2], 2, true),
            (6, &[2], 3, false),
            (6, &[3], 3, false),
            (3, &[2, 3], 3, false),
            (4, &[2, 3], 3, true),
            (7, &[2, 3, 4], 4, false),
            (7, &[2, 3, 4, 5, 6], 6, false),
        ];
        for (members, down, views_ended, votes) in table {
            let mut member = Member::leader_of(0);
            member.hear_down(members, down);
            assert_eq!(member.votes_for_block(views_ended), votes, "{members} list {down:?}");
        }
    }

    /// A complaint is believed for 1,500 ms, and the deadline is 400 ms.
    #[test]
    fn a_withdrawn_listing_counts_for_two_deadlines_longer_than_a_leader_could_believe_it() {
        for (now_ms, votes) in [(2_299, true), (2_300, false)] {
            let mut member = Member::leader_of(0);
            member.hear_down(3, &[2]);
            member.hear_down(7, &[]);
            member.set_time(now_ms);
            assert_eq!(member.votes_for_block(2), votes, "at {now_ms} ms");
        }
    }
}
