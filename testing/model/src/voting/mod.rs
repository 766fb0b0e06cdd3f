//! Can two conflicting blocks commit? Four members: three that keep the rules, though their disks
//! may be wiped, and a Byzantine member.
//!
//! The Byzantine member leads every view and runs the network. So any block may be offered to any member at
//! any time, two honest votes make a QC, and a block counts as committed as soon as any member
//! could be shown its commit. A Byzantine member can act as an honest member too, so this covers a wipe with
//! no Byzantine member, and a member that turns Byzantine member after another has recovered.
//!
//! With `--early` the members also send early shares, which `early.rs` describes.
//!
//! Rules that only make a member refuse more are not modelled: availability (V7), the contents of
//! blocks (B2 to B5), joining (R5, R6), who may be skipped (T7) and all timers.
//! Nor is an old disk (R2): here a member whose disk was rolled back is the Byzantine member, and
//! `starts.rs` has several in turn. The model assumes that members sync before they send
//! (D1).

mod block;
mod conformance;
mod early;
mod rules;
mod starts;
mod state;

use stateright::{Model, Property};

use self::{
    block::{Block, Link},
    conformance::{Offer, signer_agrees},
    state::{Disk, MAX_VIEWS, Member, SafetyState, State},
};
pub use self::{
    rules::Rule,
    starts::{StartRule, StartStep, Starts},
    state::Step,
};
use crate::Findings;

/// Twice f (B1).
const MAX_SKIPPED_VIEWS: u8 = 2;

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Voting {
    /// How many views there are: at most 5.
    #[arg(long)]
    pub views: u8,
    /// How many different blocks get an honest vote, in a tree of any shape: at most 4.
    #[arg(long)]
    pub blocks: usize,
    /// How many times an honest member's disk is wiped.
    #[arg(long)]
    pub wipes: u8,
    /// Members also send early shares.
    // Off because it multiplies the states. Use it after changing a rule of early shares. The gain
    // is coverage, and was not measured (journal 172).
    #[arg(long)]
    pub early: bool,
    /// Wiped members may also recover by a roll call, and a block skips one view at most.
    // Off because a member needs three views to recover that way, and longer skips go untried. Use it
    // after changing a rule of recovery. The gain is coverage, and was not measured (journal 320).
    #[arg(long)]
    pub roll_calls: bool,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
    /// Also check, in every state, that the real signer does exactly what the model does.
    // Off because it slows every step. Use it after changing the signer or the model. The gain is
    // coverage, and was not measured (journal 122).
    #[arg(long)]
    pub check_signer: bool,
}

impl Voting {
    /// Tries every run within the bounds, or stops at one that breaks the promise.
    ///
    /// # Panics
    /// If a bound is higher than its field allows.
    pub fn explore(self, threads: usize) -> Findings {
        assert!(usize::from(self.views) <= MAX_VIEWS && self.blocks <= Block::MAX_HEIGHT);
        crate::explore(self.checker().symmetry_fn(State::renumbered), threads)
    }

    fn max_skip(&self) -> u8 {
        if self.roll_calls { 1 } else { MAX_SKIPPED_VIEWS }
    }

    /// Every block that a leader could offer: those known, and any child of one.
    fn proposals(&self, state: &State) -> Vec<Block> {
        let known = state.blocks();
        let mut proposals = known[1..].to_vec();
        for parent in known.iter().filter(|_| known.len() <= self.blocks) {
            for view in 1..=self.views {
                // A block may hand over to any later view that B1 allows.
                for views_ended in 0..=(self.views - view).min(1 + self.max_skip()) {
                    let link = |contents| Link { view, views_ended, wipes: state.wipes, contents };
                    let mut children = (0..).map(|contents| parent.child(link(contents)));
                    let new = children.find(|child| !known.contains(child));
                    proposals.extend(new);
                }
            }
        }
        proposals
    }

    /// A member's safety state after a step, when there have been so many `wipes` before it.
    fn after(&self, mut me: SafetyState, step: Step, wipes: u8) -> SafetyState {
        match step {
            Step::Vote(block) => me.voted = block,
            Step::OrderVote(qc) if self.keeps(Rule::RecordBeforeOrderVote) => me.high = qc.rank(),
            Step::OrderVote(_) => {}
            Step::Record(qc) => me.high = qc.rank(),
            Step::TimeOut(view) => {
                let covers_vote = self.keeps(Rule::TimeoutCoversVote);
                me.timed_out = if covers_vote { view.max(me.voted.view()) } else { view };
            }
            Step::Wipe => me = SafetyState { disk: Disk::Lost(wipes + 1), ..Default::default() },
            Step::Recover { nonce_block, qc } => {
                if self.keeps(Rule::ResumeInLaterViews) {
                    me.timed_out = me.timed_out.max(nonce_block.view());
                }
                (me.disk, me.high) = (Disk::Recovered, me.high.max(qc.rank()));
                me.last_bound_view = None;
            }
            Step::CallRoll(view) => me.last_bound_view = Some(view),
            Step::Follow(view, high) => {
                (me.timed_out, me.high) = (me.timed_out.max(view), me.high.max(high));
                if me.last_bound_view.take_if(|last| view >= *last).is_some() {
                    me.disk = Disk::Recovered;
                }
            }
        }
        me
    }

    /// Offers every member every step, and compares the real signer's answer with the model's.
    /// Which views have begun (T3) and which blocks have committed are not the signer's to judge.
    fn matches_signer(&self, state: &State) -> bool {
        let (qcs, proposals) = (self.qcs(state), self.proposals(state));
        let mut tcs = [None; MAX_VIEWS];
        (1..=self.views).zip(&mut tcs).for_each(|(view, tc)| *tc = self.weakest_tc(state, view));
        state.members.iter().all(|&Member { safety_state: me, .. }| {
            let agrees = |step, is_allowed: bool| {
                let offer = match step {
                    Step::Vote(block) => {
                        Offer { me, step, parent_has_qc: qcs.contains(&block.parent()), tcs }
                    }
                    _ => Offer { me, step, parent_has_qc: false, tcs: [None; MAX_VIEWS] },
                };
                signer_agrees(offer, is_allowed.then(|| self.after(me, step, 0)))
            };
            let nonce_block = if let Disk::Lost(wipe) = me.disk {
                self.nonce_blocks(state, &qcs, wipe)
            } else {
                Default::default()
            };
            let recovers = |&nonce_block: &Block| {
                qcs.iter().all(|&qc| {
                    agrees(Step::Recover { nonce_block, qc }, self.may_recover(me, nonce_block, qc))
                })
            };
            proposals.iter().all(|&it| agrees(Step::Vote(it), self.may_vote(state, &qcs, me, it)))
                && qcs[1..].iter().all(|&qc| agrees(Step::OrderVote(qc), self.may_order(me, qc)))
                && (me.timed_out + 1..=self.views)
                    .all(|view| agrees(Step::TimeOut(view), self.may_sign(me)))
                && nonce_block.iter().all(recovers)
                && agrees(Step::Wipe, true)
                && (me.last_bound_view.is_none()
                    || (1..self.views).all(|view| agrees(Step::Follow(view, me.high), true)))
                && (!self.early || self.early_shares_match_signer(state, me))
        })
    }

    /// Once a quorum has said something, it no longer matters who. Crediting it to every member,
    /// without binding it, merges the states that differ only in that.
    fn with_quorums_shared(&self, mut state: State) -> State {
        let qcs = self.qcs(&state);
        for view in 1..=self.views {
            let (tc, height) = (self.weakest_tc(&state, view), self.ordered_height(&state, view));
            for Member { sent, .. } in &mut state.members {
                sent.order_vote((view, height));
                tc.into_iter().for_each(|high| sent.time_out(view, high));
            }
        }
        for Member { sent, .. } in &mut state.members {
            qcs[1..].iter().for_each(|&block| sent.vote(block));
        }
        state
    }

    fn commits(&self, state: &State, wanted: impl Fn(Block) -> bool) -> bool {
        let tips = self.committed(state, &self.qcs(state));
        tips.iter().any(|tip| (1..=tip.height()).any(|height| wanted(tip.up_to(height))))
    }

    fn agrees(&self, state: &State) -> bool {
        let tips = self.committed(state, &self.qcs(state));
        tips.iter().all(|a| tips.iter().all(|b| a.extends(*b) || b.extends(*a)))
    }
}

impl Model for Voting {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let (qcs, proposals) = (self.qcs(state), self.proposals(state));
        for (who, &Member { safety_state: me, .. }) in state.members.iter().enumerate() {
            // Giving up the last view could open no view that giving up the one before cannot.
            let views = (1..self.views).filter(|&view| self.may_time_out(state, &qcs, me, view));
            let votes = proposals.iter().filter(|&&block| self.may_vote(state, &qcs, me, block));
            let ordered = qcs[1..].iter().filter(|&&qc| self.may_order(me, qc));
            actions.extend((state.wipes < self.wipes).then_some((who, Step::Wipe)));
            actions.extend(views.map(|view| (who, Step::TimeOut(view))));
            actions.extend(votes.map(|&block| (who, Step::Vote(block))));
            actions.extend(ordered.map(|&qc| (who, Step::OrderVote(qc))));
            if !self.keeps(Rule::NoEarlyShareAfterTimeout) {
                let late = qcs.iter().filter(|qc| qc.rank() > me.high && qc.view() <= me.timed_out);
                actions.extend(late.map(|&qc| (who, Step::Record(qc))));
            }
            let Disk::Lost(wipe) = me.disk else { continue };
            if self.roll_calls {
                actions.extend(self.roll_call_steps(state, who).into_iter().map(|it| (who, it)));
            }
            for nonce_block in self.nonce_blocks(state, &qcs, wipe) {
                let adopted = qcs.iter().filter(|&&qc| self.may_recover(me, nonce_block, qc));
                actions.extend(adopted.map(|&qc| (who, Step::Recover { nonce_block, qc })));
            }
        }
    }

    fn next_state(&self, state: &State, (who, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let Member { safety_state: me, sent } = &mut next.members[who];
        *me = self.after(*me, step, state.wipes);
        match step {
            Step::Vote(block) => sent.vote(block),
            Step::OrderVote(qc) => sent.order_vote(qc.rank()),
            Step::TimeOut(_) => sent.time_out(me.timed_out, me.high),
            Step::Wipe => next.wipes += 1,
            Step::Follow(view, _) => sent.time_out(view, me.high),
            Step::Record(_) | Step::Recover { .. } | Step::CallRoll(_) => {}
        }
        if self.early && !matches!(step, Step::TimeOut(_) | Step::Wipe) {
            self.send_early_shares(&mut next);
        }
        // A message that adds nothing only binds its sender, so no attack needs it.
        let is_idle = next.members[who].sent == state.members[who].sent
            && !matches!(
                step,
                Step::Wipe | Step::Recover { .. } | Step::CallRoll(_) | Step::Follow(..)
            );
        (!is_idle).then(|| self.with_quorums_shared(next))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always("commits lie on one chain", Self::agrees)];
        if self.check_signer {
            properties.push(Property::always("the real signer agrees", Self::matches_signer));
        }
        if self.early {
            properties.extend(self.early_properties());
        }
        if self.without.is_empty() {
            properties.extend(self.situations());
        }
        properties
    }
}

impl Voting {
    /// What the runs must reach, or agreement would say little.
    fn situations(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::sometimes("a vote runs ahead of QCs", |model: &Self, state: &State| {
                let qcs = model.qcs(state);
                state.blocks().iter().any(|block| !qcs.contains(&block.parent()))
            }),
            Property::sometimes(
                "an order vote counts for a lower block",
                |model: &Self, state: &State| {
                    let is_lower = |block: Block| {
                        state
                            .members
                            .iter()
                            .any(|member| member.sent.ordered(block.view()) > block.height())
                    };
                    let tips = model.committed(state, &model.qcs(state));
                    tips.iter().max().is_some_and(|&tip| tip != Block::GENESIS && is_lower(tip))
                },
            ),
            Property::sometimes(
                "a block commits after a handover",
                |model: &Self, state: &State| {
                    model.commits(state, |block| {
                        let parent = block.parent();
                        parent != Block::GENESIS
                            && parent.is_last()
                            && block.view() == parent.view_after()
                    })
                },
            ),
            Property::sometimes("a block commits after a skip", |model: &Self, state: &State| {
                model.commits(state, |block| {
                    let parent = block.parent();
                    block.view() == parent.view_after()
                        && block.view() > parent.view() + 1
                        && model.weakest_tc(state, block.view() - 1).is_none()
                })
            }),
            Property::sometimes(
                "a view opened by a TC abandons a QC",
                |model: &Self, state: &State| {
                    let qcs = model.qcs(state);
                    let is_rival = |a: Block, b: Block| a.view() < b.view() && !b.extends(a);
                    model.commits(state, |block| qcs.iter().any(|&qc| is_rival(qc, block)))
                },
            ),
        ];
        if self.wipes > 0 {
            let name = "a block commits by a recovered member's vote";
            properties.push(Property::sometimes(name, |model: &Self, state: &State| {
                state.members.iter().any(|Member { safety_state, .. }| {
                    safety_state.disk == Disk::Recovered
                        && model.commits(state, |block| block == safety_state.voted)
                })
            }));
        }
        if self.roll_calls {
            let name = "a member votes again before any commit";
            properties.push(Property::sometimes(name, |model: &Self, state: &State| {
                !model.commits(state, |_| true)
                    && state.members.iter().any(|Member { safety_state: it, .. }| {
                        it.disk == Disk::Recovered && it.voted != Block::GENESIS
                    })
            }));
        }
        properties
    }
}
