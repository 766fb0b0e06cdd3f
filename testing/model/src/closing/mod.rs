//! Can an epoch close in two ways, or fail to close (N1 to N5)?
//!
//! Three members are honest. The fourth leads every view, signs everything, and shows any
//! certificate to anyone, so two honest signatures make a quorum.

mod chain;

use std::collections::BTreeSet;

use stateright::{Model, Property};

use self::chain::{Chain, Kind, Rank};
use crate::Findings;

const HONEST: usize = 3;
/// How many honest signatures make a quorum with the Byzantine member's.
const HELPED: usize = 2;

/// A rule that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// The closing block (N1): a member votes for a valid plan, even if its operator has not signed.
    VoteForAnyValidPlan,
    /// After it (N2): a closing block may have descendants.
    AllowDescendants,
    /// After it (N2): those become no tentative headers.
    NoTentativeDescendants,
    /// After it (N2): they become no batches.
    NoDescendantBatches,
    /// The closing proof (N3): it takes a final certificate, and not only a QC.
    OpenOnFinalCertificate,
    /// Leaving (N5): a member that has signed the closing header goes on until it has the proof.
    StayUntilTheProof,
    /// Leaving (N5): it then passes the proof on.
    PassTheProofOn,
}

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Closing {
    /// The last view.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=8))]
    pub views: u8,
    /// How many different blocks get votes.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=6))]
    pub blocks: u8,
    /// The most views that one block ends.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=2))]
    pub views_ended: u8,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    voted: Chain,
    timed_out: u8,
    high_qc: Chain,
    /// Its last committed header, and its last tentative one.
    tip: Chain,
    head: Chain,
    has_left: bool,
    /// All that it has sent. Its final shares are for the tip and its ancestors.
    votes: BTreeSet<Chain>,
    ordered_heights: [u8; 16],
    timeouts: BTreeSet<(u8, Rank)>,
    early_shares: BTreeSet<Chain>,
}

/// The honest members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; HONEST],
    has_halted: bool,
}

/// What one honest member does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It votes for a block.
    Vote(Chain),
    /// It records a block's QC, order-votes, and gives early shares.
    Record(Chain),
    /// It gives up a view.
    TimeOut(u8),
    /// It commits a block, and gives final shares.
    Commit(Chain),
    /// It leaves the epoch, by the proof for this closing block.
    Leave(Chain),
}

impl State {
    fn count(&self, holds: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| holds(member)).count()
    }

    fn blocks(&self) -> BTreeSet<Chain> {
        self.members.iter().flat_map(|member| &member.votes).copied().collect()
    }

    fn has_qc(&self, block: Chain) -> bool {
        block == Chain::GENESIS || self.count(|it| it.votes.contains(&block)) >= HELPED
    }

    fn has_tc(&self, view: u8, highest: Rank) -> bool {
        let fits = |&(given_up, high): &(u8, Rank)| given_up >= view && high <= highest;
        self.count(|it| it.timeouts.iter().any(fits)) >= HELPED
    }

    fn order_votes(&self, block: Chain) -> usize {
        self.count(|it| it.ordered_heights[usize::from(block.view())] >= block.height())
    }

    fn final_shares(&self, header: Chain) -> usize {
        self.count(|it| it.tip.extends(header))
    }
}

impl Closing {
    /// Tries every run within the bounds, or stops at one that breaks a promise.
    pub fn explore(self, threads: usize) -> Findings {
        crate::explore(self.checker(), threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn opens_next_epoch(&self, state: &State, block: Chain) -> bool {
        let is_certified = state.final_shares(block) >= HELPED
            || (!self.keeps(Rule::OpenOnFinalCertificate) && state.has_qc(block));
        block.kind() == Kind::Plan && is_certified
    }

    fn takes_part(&self, member: &Member) -> bool {
        !member.has_left && (self.keeps(Rule::StayUntilTheProof) || member.tip.kind() != Kind::Plan)
    }

    /// N1, N2, and V1 to V3. The first member's operator has not signed the plan.
    fn may_vote(&self, state: &State, number: usize, block: Chain) -> bool {
        let (member, parent, view) = (&state.members[number], block.parent(), block.view());
        let is_valid = match parent.closing_block() {
            Some(_) => block.kind() == Kind::Empty && self.keeps(Rule::AllowDescendants),
            None => block.kind() != Kind::Empty,
        };
        let is_approved =
            self.keeps(Rule::VoteForAnyValidPlan) || number > 0 || block.closing_block().is_none();
        let may_open = member.voted.view() < view
            && (!block.has_tc() || state.has_tc(view - 1, parent.rank()));
        let is_justified = (member.voted.view() == view && member.voted == parent)
            || (state.has_qc(parent) && (parent.view() == view || may_open));
        (is_valid && is_approved && is_justified && self.takes_part(member))
            && view >= parent.view_after().max(member.voted.view_after()).max(member.timed_out + 1)
            && block.rank() > member.voted.rank()
    }

    /// V5, C7 and C8.
    fn sign_early(&self, member: &mut Member) {
        let high = member.high_qc;
        if high.view() > member.timed_out {
            member.ordered_heights[usize::from(high.view())] = high.height();
        }
        while high.extends(member.head) && high != member.head {
            let next = high.at(member.head.height() + 1);
            let is_descendant = next.kind() == Kind::Empty;
            if next.has_tc() || (is_descendant && self.keeps(Rule::NoTentativeDescendants)) {
                break;
            }
            member.head = next;
            member.early_shares.extend((next.view() > member.timed_out).then_some(next));
        }
    }

    /// C1 and C9. Returns false if the member must halt.
    fn commit(&self, member: &mut Member, block: Chain) -> bool {
        let last = block.closing_block().filter(|_| self.keeps(Rule::NoDescendantBatches));
        let header = last.unwrap_or(block);
        if member.tip.extends(header) {
            return true;
        }
        let rival = header.blocks().find(|it| !member.head.extends(*it));
        let may_follow = header.extends(member.head)
            || rival.is_none_or(|it| it.has_tc() && it.view() > member.head.view());
        let is_consistent = header.extends(member.tip) && may_follow;
        member.tip = header;
        if rival.is_some() {
            member.head = header;
        }
        if header.view() > member.timed_out && header.rank() <= member.high_qc.rank() {
            member.early_shares.insert(header);
        }
        is_consistent
    }

    fn apply(&self, state: &mut State, number: usize, step: Step) {
        let member = &mut state.members[number];
        match step {
            Step::Vote(block) => {
                member.voted = block;
                member.votes.insert(block);
            }
            Step::Record(block) => {
                member.high_qc = block;
                self.sign_early(member);
            }
            Step::TimeOut(view) => {
                member.timed_out = view.max(member.voted.view());
                member.timeouts.insert((member.timed_out, member.high_qc.rank()));
            }
            Step::Commit(block) => {
                state.has_halted |= !self.commit(member, block);
                self.sign_early(member);
            }
            Step::Leave(block) => {
                state.has_halted |= !self.commit(member, block);
                member.has_left = true;
            }
        }
    }

    /// The Byzantine member falls silent, and an honest one leads a later view. All must then leave
    /// the epoch, or certify a new header.
    fn makes_progress(&self, state: &State) -> bool {
        let left = state.count(|it| it.has_left);
        if left > 0 || state.has_halted {
            return left == HONEST || self.keeps(Rule::PassTheProofOn);
        }
        // Final shares are repeated (C6).
        if state.count(|it| it.tip.kind() == Kind::Plan) == HONEST {
            return true;
        }
        let high = state.members.iter().map(|it| it.high_qc).max_by_key(|it| it.rank());
        let (high, view) = (high.unwrap_or_default(), self.views + 4);
        let kind = if high.closing_block().is_some() { Kind::Empty } else { Kind::Transactions };
        let (block, mut state) = (high.child(view, kind, 0), state.clone());
        (0..HONEST).for_each(|number| self.apply(&mut state, number, Step::TimeOut(view - 1)));
        let all_vote = (0..HONEST).all(|number| self.may_vote(&state, number, block));
        for step in [Step::Vote(block), Step::Record(block), Step::Commit(block)] {
            (0..HONEST).for_each(|number| self.apply(&mut state, number, step));
        }
        all_vote && !state.has_halted
    }

    /// Every header that could have a certificate, the next epoch's first among them.
    fn certified(&self, state: &State) -> Vec<Chain> {
        let mut headers = Vec::new();
        for block in state.blocks() {
            let early_shares = state.count(|it| it.early_shares.contains(&block));
            headers
                .extend((early_shares.max(state.final_shares(block)) >= HELPED).then_some(block));
            let first = block.child(15, Kind::Transactions, 0);
            headers.extend(self.opens_next_epoch(state, block).then_some(first));
        }
        headers
    }

    /// The blocks that have votes, and those that the leader may still make.
    fn proposals(&self, known: &BTreeSet<Chain>) -> BTreeSet<Chain> {
        let mut all = known.clone();
        let has_room = known.len() < self.blocks.into();
        for parent in known.iter().chain([&Chain::GENESIS]).filter(|_| has_room) {
            for view in parent.view_after()..=self.views {
                for ended in 0..=self.views_ended {
                    all.extend(Kind::ALL.map(|kind| parent.child(view, kind, ended)));
                }
            }
        }
        all
    }
}

impl Model for Closing {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        let known = state.blocks();
        let proposals = self.proposals(&known);
        let with_qcs = Vec::from_iter(known.into_iter().filter(|&block| state.has_qc(block)));
        let has_begun = |view: &u8| {
            *view == 1
                || state.has_tc(view - 1, (u8::MAX, 0))
                || with_qcs.iter().any(|block| block.view_after() == *view)
        };
        for (number, member) in state.members.iter().enumerate().filter(|(_, it)| !it.has_left) {
            let votable = proposals.iter().filter(|&&block| self.may_vote(state, number, block));
            let mut steps = Vec::from_iter(votable.copied().map(Step::Vote));
            if self.takes_part(member) {
                let higher = with_qcs.iter().filter(|block| block.rank() > member.high_qc.rank());
                steps.extend(higher.copied().map(Step::Record));
                steps.extend(
                    (member.timed_out + 1..self.views).filter(has_begun).map(Step::TimeOut),
                );
            }
            // Commit (V8): order votes count for the ancestors in their view too.
            let in_view =
                |qc: &Chain| Vec::from_iter(qc.blocks().filter(|it| it.view() == qc.view()));
            for block in BTreeSet::from_iter(with_qcs.iter().flat_map(in_view)) {
                let is_new = state.order_votes(block) >= HELPED && !member.tip.extends(block);
                steps.extend(is_new.then_some(Step::Commit(block)));
                steps.extend(self.opens_next_epoch(state, block).then_some(Step::Leave(block)));
            }
            actions.extend(steps.into_iter().map(|step| (number, step)));
        }
    }

    fn next_state(&self, state: &State, (number, step): (usize, Step)) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, number, step);
        // The members are alike, unless it matters whose operator has signed.
        next.members[usize::from(!self.keeps(Rule::VoteForAnyValidPlan))..].sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("certified headers form one chain", |model: &Self, state| {
                let all = model.certified(state);
                all.iter().all(|&a| all.iter().all(|&b| a.extends(b) || b.extends(a)))
            }),
            Property::always("no honest member halts", |_, state: &State| !state.has_halted),
            Property::always("one honest view makes progress", Self::makes_progress),
            Property::sometimes("a later view commits the closing block", |_, state: &State| {
                state.count(|it| it.has_left && state.order_votes(it.tip) < HELPED) > 0
            }),
            Property::sometimes("a closing block with a QC is abandoned", |_, state: &State| {
                state.blocks().into_iter().any(|block| {
                    let is_rival = |it: &Member| !it.tip.extends(block) && !block.extends(it.tip);
                    block.kind() == Kind::Plan && state.has_qc(block) && state.count(is_rival) > 0
                })
            }),
        ]
    }
}
