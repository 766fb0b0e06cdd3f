//! Can old disks in turn make two conflicting blocks commit (R12)? Four members keep the rules, and
//! any of them may go back to a blank disk once the last one that did is ready.
//!
//! Nobody votes as a Byzantine member would, as the member on an old disk is the one fault that
//! four can bear. But as in the parent module, any block may be offered to anyone at any time, so
//! leaders may propose twice. A blank disk is the worst of the old ones, as all that a disk holds only makes
//! its member refuse more. No peer ever exposes it (R2), and R13 and R14 are left out. An early
//! share is given only where an order vote is (C8), so it is not modelled apart.

use stateright::{Model, Property};

use super::{
    MAX_SKIPPED_VIEWS,
    block::{Block, Link, Rank, View},
    state::{Blocks, MAX_VIEWS, Sent},
};
use crate::Findings;

const QUORUM: usize = 3;

/// A part of R12 that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum StartRule {
    /// A member abstains in the views that a quorum's reach covers.
    Abstain,
    /// A reach covers the view after a timeout.
    ReachAfterTimeout,
    /// A reach covers the view that a vote hands over to.
    ReachAfterVote,
    /// A member is ready only once it has committed a block.
    CommitBeforeReady,
    /// That block was made after its start.
    FreshBlock,
    /// It then gives up the views in which it abstains.
    GiveUpWhenReady,
}

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Starts {
    /// How many views there are: at most 5.
    #[arg(long)]
    pub views: u8,
    /// How many different blocks get a vote: at most 4.
    #[arg(long)]
    pub blocks: usize,
    /// How many times a member goes back.
    #[arg(long)]
    pub old_disks: u8,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<StartRule>,
}

/// What a member does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StartStep {
    /// Votes for a block.
    Vote(Block),
    /// Records a block's QC, and order-votes.
    OrderVote(Block),
    /// Gives up a view.
    TimeOut(View),
    /// Starts on a blank disk, and joins by all its peers but this one.
    GoBack(usize),
    /// Completes its start by this block.
    Ready(Block),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    voted: Block,
    timed_out: View,
    high: Rank,
    abstains_through: View,
    is_starting: bool,
    sent: Sent,
}

/// The four members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Committee {
    members: [Member; 4],
    old_disks: u8,
    /// Whether a member has gone back, and would vote in a view that had begun by then.
    is_misled: bool,
}

impl Committee {
    /// The genesis, and every block that has a vote.
    fn blocks(&self) -> Blocks {
        let mut blocks = Blocks::from_iter([Block::GENESIS]);
        for &block in self.members.iter().flat_map(|member| &member.sent.votes) {
            if !blocks.contains(&block) {
                blocks.push(block);
            }
        }
        blocks
    }

    fn qcs(&self) -> Blocks {
        let voters = |it| self.members.iter().filter(|m| m.sent.votes.contains(&it)).count();
        let blocks = self.blocks().into_iter();
        blocks.filter(|&block| block == Block::GENESIS || voters(block) >= QUORUM).collect()
    }

    /// The lowest rank that a TC for this view can name.
    fn weakest_tc(&self, view: View) -> Option<Rank> {
        let mut highs = self.members.each_ref().map(|member| member.sent.oldest_high(view));
        highs.sort_unstable_by_key(|high| (high.is_none(), *high));
        highs[QUORUM - 1]
    }

    fn ordered_height(&self, view: View) -> u8 {
        let mut heights = self.members.each_ref().map(|member| member.sent.ordered(view));
        heights.sort_unstable();
        heights[heights.len() - QUORUM]
    }

    /// For each QC, the highest block that some member could commit by it (V8).
    fn committed(&self) -> Blocks {
        self.qcs()[1..].iter().map(|qc| qc.up_to(self.ordered_height(qc.view()))).collect()
    }

    fn last_view_begun(&self) -> View {
        let by_tc = (1..=MAX_VIEWS as View).filter(|&view| self.weakest_tc(view).is_some());
        let by_qc = self.qcs().into_iter().map(Block::view_after);
        by_tc.map(|view| view + 1).chain(by_qc).max().unwrap_or(1)
    }

    /// V1 to V3.
    fn may_vote(&self, qcs: &[Block], me: &Member, block: Block) -> bool {
        let (view, parent) = (block.view(), block.parent());
        let may_open = || {
            let by_tc = || self.weakest_tc(view - 1).is_some_and(|high| parent.rank() >= high);
            me.voted.view() < view && (parent.view_after() == view || by_tc())
        };
        me.takes_part_in(view)
            && block.rank() > me.voted.rank()
            && view >= me.voted.view_after()
            && ((me.voted == parent && parent.view() == view)
                || (qcs.contains(&parent) && (parent.view() == view || may_open())))
    }

    /// Once a quorum has said something, it no longer matters who.
    fn share_quorums(&mut self, views: View) {
        let qcs = self.qcs();
        for view in 1..=views {
            let (tc, height) = (self.weakest_tc(view), self.ordered_height(view));
            for Member { sent, .. } in &mut self.members {
                sent.order_vote((view, height));
                tc.into_iter().for_each(|high| sent.time_out(view, high));
                qcs[1..].iter().for_each(|&block| sent.vote(block));
            }
        }
    }

    fn renumbered(&self) -> Self {
        let mut state = self.clone();
        state.members.sort_unstable();
        state
    }
}

impl Member {
    fn takes_part_in(&self, view: View) -> bool {
        view > self.timed_out.max(self.abstains_through)
    }
}

impl Starts {
    /// Tries every run within the bounds, or stops at one that breaks a promise.
    ///
    /// # Panics
    /// If a bound is higher than its field allows.
    pub fn explore(self, threads: usize) -> Findings {
        assert!(usize::from(self.views) <= MAX_VIEWS && self.blocks <= Block::MAX_HEIGHT);
        crate::explore(self.checker().symmetry_fn(Committee::renumbered), threads)
    }

    fn keeps(&self, rule: StartRule) -> bool {
        !self.without.contains(&rule)
    }

    /// The known blocks, and any valid child of one (B1).
    fn proposals(&self, state: &Committee) -> Vec<Block> {
        let known = state.blocks();
        let mut proposals = known[1..].to_vec();
        for parent in known.iter().filter(|_| known.len() <= self.blocks) {
            for view in parent.view_after()..=self.views {
                for views_ended in 0..=(self.views - view).min(1 + MAX_SKIPPED_VIEWS) {
                    let wipes = state.old_disks;
                    let link = |contents| Link { view, views_ended, wipes, contents };
                    let mut children = (0..).map(|contents| parent.child(link(contents)));
                    proposals.extend(children.find(|child| !known.contains(child)));
                }
            }
        }
        proposals
    }

    /// The blocks by which the member that went back last may complete its start.
    fn fresh_blocks(&self, state: &Committee) -> Blocks {
        if !self.keeps(StartRule::CommitBeforeReady) {
            return Blocks::from_iter([Block::GENESIS]);
        }
        let (mut blocks, committed) = (state.blocks(), state.committed());
        blocks.retain(|&mut block| {
            block != Block::GENESIS
                && (block.link().wipes == state.old_disks || !self.keeps(StartRule::FreshBlock))
                && committed.iter().any(|tip| tip.extends(block))
        });
        blocks
    }

    fn reach(&self, peer: &Member) -> View {
        let timed_out = peer.timed_out + View::from(self.keeps(StartRule::ReachAfterTimeout));
        let hands_over = self.keeps(StartRule::ReachAfterVote);
        timed_out.max(if hands_over { peer.voted.view_after() } else { peer.voted.view() }).max(1)
    }

    /// The peers answer at once, as later answers could only be higher.
    fn go_back(&self, state: &mut Committee, who: usize, unheard: usize) {
        let peers = (0..4).filter(|&peer| peer != who && peer != unheard);
        let peers = peers.map(|peer| &state.members[peer]);
        let reach = peers.clone().map(|peer| self.reach(peer)).max().unwrap_or_default();
        state.members[who] = Member {
            high: peers.map(|peer| peer.high).max().unwrap_or_default(),
            abstains_through: if self.keeps(StartRule::Abstain) { reach } else { 0 },
            is_starting: true,
            sent: state.members[who].sent.clone(),
            ..Member::default()
        };
        state.old_disks += 1;
        state.is_misled |= state.members[who].takes_part_in(state.last_view_begun());
    }
}

impl Model for Starts {
    type State = Committee;
    type Action = (usize, StartStep);

    fn init_states(&self) -> Vec<Committee> {
        vec![Committee::default()]
    }

    fn actions(&self, state: &Committee, actions: &mut Vec<Self::Action>) {
        let (qcs, proposals, begun) = (state.qcs(), self.proposals(state), state.last_view_begun());
        let is_turn_free = state.members.iter().all(|member| !member.is_starting);
        for (who, me) in state.members.iter().enumerate() {
            let mut add = |step| actions.push((who, step));
            // Giving up the last view could open no view.
            (me.timed_out + 1..=begun.min(self.views - 1))
                .map(StartStep::TimeOut)
                .for_each(&mut add);
            let votes = proposals.iter().filter(|&&block| state.may_vote(&qcs, me, block));
            votes.copied().map(StartStep::Vote).for_each(&mut add);
            let ordered =
                qcs.iter().filter(|qc| qc.rank() >= me.high && me.takes_part_in(qc.view()));
            ordered.copied().map(StartStep::OrderVote).for_each(&mut add);
            if me.is_starting {
                self.fresh_blocks(state).into_iter().map(StartStep::Ready).for_each(&mut add);
            } else if is_turn_free && state.old_disks < self.old_disks {
                (0..4).filter(|&peer| peer != who).map(StartStep::GoBack).for_each(&mut add);
            }
        }
    }

    fn next_state(&self, state: &Committee, (who, step): Self::Action) -> Option<Committee> {
        let mut next = state.clone();
        let me = &mut next.members[who];
        match step {
            StartStep::Vote(block) => {
                me.voted = block;
                me.sent.vote(block);
            }
            StartStep::OrderVote(qc) => {
                me.high = qc.rank();
                me.sent.order_vote(me.high);
            }
            StartStep::TimeOut(view) => {
                me.timed_out = view.max(me.voted.view());
                me.sent.time_out(me.timed_out, me.high);
            }
            StartStep::GoBack(unheard) => self.go_back(&mut next, who, unheard),
            StartStep::Ready(block) => {
                (me.is_starting, me.high) = (false, me.high.max(block.rank()));
                if block != Block::GENESIS {
                    me.abstains_through = me.abstains_through.min(block.view());
                }
                if self.keeps(StartRule::GiveUpWhenReady) {
                    me.timed_out = me.timed_out.max(std::mem::take(&mut me.abstains_through));
                }
            }
        }
        // A message that adds nothing only binds its sender, so no attack needs it.
        let is_idle = next.members[who].sent == state.members[who].sent
            && !matches!(step, StartStep::GoBack(_) | StartStep::Ready(_));
        next.share_quorums(self.views);
        (!is_idle).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("commits lie on one chain", |_, state: &Committee| {
                let tips = state.committed();
                tips.iter().all(|a| tips.iter().all(|b| a.extends(*b) || b.extends(*a)))
            }),
            Property::always("no TC drops a commit", |_, state: &Committee| {
                state
                    .committed()
                    .iter()
                    .filter(|tip| tip.height() > 0)
                    .all(|tip| state.weakest_tc(tip.view()).is_none_or(|high| high >= tip.rank()))
            }),
            Property::always(
                "a member abstains in every view that had begun",
                |_, state: &Committee| !state.is_misled,
            ),
            Property::sometimes("every old disk gets ready", |model: &Self, state: &Committee| {
                state.old_disks == model.old_disks && state.members.iter().all(|it| !it.is_starting)
            }),
        ]
    }
}
