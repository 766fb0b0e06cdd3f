//! Can members vote for bundles that they lack, and lose nothing? **Members do not follow these
//! rules yet.** Journal 700 states them, and has the results.
//!
//! Of 3f+1 members, f are Byzantine. One of those has the lane, and equivocates. They lead every
//! view, acknowledge, report and claim anything, and serve nothing. Honest members crash, and up to
//! f at a time are refilling an empty or old disk. Neither the blocks nor the faults are bounded.
//!
//! Agreement on blocks is taken from [`crate::voting`], and one or two heights are open. Sending
//! is not a step: each member has always sent every acknowledgement, report and vote that it may.

mod bundle;
mod disks;
mod messages;
pub mod promises;
mod rules;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::state::{MOST_HONEST, Member, Stage, State};
pub use self::{bundle::Bundle, rules::Rule};
use crate::Findings;

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Lanes {
    /// How many members are Byzantine: 1 of 4, or 2 of 7.
    #[arg(long, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=2))]
    pub faulty: usize,
    /// The bundles that the lane's member has signed.
    #[arg(long, value_delimiter = ',', default_value = "first,forged,mismatched,second")]
    pub bundles: Vec<Bundle>,
    /// Whether a bundle names no parent, and a block names each of its bundles, as they do today.
    // Off because the sketch has chained lanes. Turn it on for the design that journal 700
    // recommends, which needs three rules fewer.
    #[arg(long)]
    pub unchained: bool,
    /// Whether members also vote for the children of a block that is not committed.
    // Off because it multiplies the states. Turn it on after changing the lease. The gain is
    // coverage (journal 700).
    #[arg(long)]
    pub pipelined: bool,
    /// Whether those who hear of a start forget that member's acknowledgements, and all reports.
    // Off because it gains nothing. Use it with `--without lease`, to see that it is no
    // substitute (journal 700).
    #[arg(long)]
    pub forget: bool,
    /// Whether members keep their numbers from step to step.
    // Off because sorting them saves most of the states. Turn it on to read a run that breaks a
    // promise (journal 700).
    #[arg(long)]
    pub numbered: bool,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
}

/// What happens next. A number is an honest member's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// A bundle reaches a member's memory, from its lane or by a fetch.
    Receive(usize, Bundle),
    /// That bundle is synced to the data directory.
    Sync(usize),
    /// It is synced to the mirror too.
    SyncMirror(usize),
    /// The member crashes first. That is not a lost disk.
    Crash(usize),
    /// Its data directory is lost first, and it starts from its mirror. Nor is that (W19).
    StartFromMirror(usize),
    /// A member deletes a bundle.
    Drop(usize, Bundle),
    /// A member comes back with both of its disks empty or old.
    LoseDisks {
        /// Which member.
        member: usize,
        /// The bundles that are left on them.
        kept: Vec<Bundle>,
        /// With `forget`, the member that does not hear of this start.
        unaware: Option<usize>,
    },
    /// A member says that it has refilled, so another may lose its disks.
    Whole(usize),
    /// A leader builds on this block, which has a QC.
    Extend(&'static [Bundle]),
    /// A block with these bundles commits.
    Commit(&'static [Bundle]),
    /// The oldest unsettled bundle settles.
    Settle,
}

impl Lanes {
    /// Tries every run, or stops at one that breaks a promise.
    pub fn explore(self, threads: usize) -> Findings {
        self.search(threads, HasDiscoveries::AnyFailures)
    }

    /// The steps of a run that breaks one of the [`promises`], whichever others break first.
    pub fn counterexample(self, promise: &'static str) -> Option<Vec<String>> {
        self.search(1, HasDiscoveries::AnyOf([promise].into())).broken.remove(promise)
    }

    /// Goes breadth first. Runs have no greatest length, so depth first would build very long ones.
    fn search(self, threads: usize, until: HasDiscoveries) -> Findings {
        crate::findings(&self.checker().threads(threads).finish_when(until).spawn_bfs().join())
    }

    fn quorum(&self) -> usize {
        2 * self.faulty + 1
    }

    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    /// Whether `rule` is met, or is left out.
    fn obeys(&self, rule: Rule, is_met: bool) -> bool {
        is_met || !self.keeps(rule)
    }

    /// A quorum, or f+1 without `rule`.
    fn quorum_if(&self, rule: Rule) -> usize {
        if self.keeps(rule) { self.quorum() } else { self.faulty + 1 }
    }

    /// f+1, or f without `rule`.
    fn one_honest_if(&self, rule: Rule) -> usize {
        self.faulty + usize::from(self.keeps(rule))
    }

    fn member_steps(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let member = &state.members[at];
        steps.extend(bundle::each(self.accepts(state, member)).map(|it| Step::Receive(at, it)));
        let droppable = bundle::each(member.disks).filter(|&it| self.may_drop(state, it));
        steps.extend(droppable.map(|bundle| Step::Drop(at, bundle)));
        steps.extend(self.is_refilled(state, member).then_some(Step::Whole(at)));
        if member.refill.is_none() && state.lost_disks() == self.faulty {
            return;
        }
        for kept in (0..=member.disks).filter(|kept| kept & !member.disks == 0) {
            let lose = |unaware| Step::LoseDisks {
                member: at,
                kept: bundle::each(kept).collect(),
                unaware,
            };
            if self.forget {
                let others = (0..state.members.len()).filter(|&other| other != at);
                steps.extend(others.map(Some).map(lose));
            } else {
                steps.push(lose(None));
            }
        }
    }
}

impl Model for Lanes {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let members = [Member::default(); MOST_HONEST].into_iter().take(self.quorum()).collect();
        let mut state = State { members, committed: 0, settled: 0, parent: None };
        self.send_all(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // Nobody can see a write before it ends, so the other steps need not come in between.
        for (at, member) in state.members.iter().enumerate() {
            match member.writing {
                Some((_, Stage::Memory)) => return steps.extend([Step::Sync(at), Step::Crash(at)]),
                Some((_, Stage::DataDisk)) => {
                    return steps.extend([Step::SyncMirror(at), Step::StartFromMirror(at)]);
                }
                None => {}
            }
        }
        for at in 0..state.members.len() {
            self.member_steps(state, at, steps);
        }
        steps.extend(self.with_qc(state, 0).map(Step::Commit));
        if self.pipelined && state.parent.is_none() {
            steps.extend(self.with_qc(state, 0).map(Step::Extend));
        }
        steps.extend((state.unsettled() != 0).then_some(Step::Settle));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Receive(at, bundle) => next.members[at].writing = Some((bundle, Stage::Memory)),
            Step::Sync(at) => next.members[at].writing.as_mut()?.1 = Stage::DataDisk,
            Step::SyncMirror(at) => {
                let (bundle, _) = next.members[at].writing.take()?;
                next.members[at].disks |= bundle.bit();
            }
            Step::Crash(at) | Step::StartFromMirror(at) => next.members[at].writing = None,
            Step::Drop(at, bundle) => next.members[at].disks &= !bundle.bit(),
            Step::LoseDisks { member, kept, unaware } => {
                self.lose_disks(&mut next, member, bundle::set_of(&kept));
                if let Some(unaware) = unaware {
                    Self::forget_start(&mut next, member, unaware);
                }
            }
            Step::Whole(at) => next.members[at].refill = None,
            Step::Extend(block) => next.parent = Some(block),
            Step::Commit(block) => self.commit(&mut next, block),
            Step::Settle => Self::settle(&mut next),
        }
        self.send_all(&mut next);
        if !self.numbered {
            next.members.sort_unstable();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::always().into_iter().chain(promises::sometimes()).collect()
    }
}
