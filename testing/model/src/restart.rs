//! Can an epoch be closed by hand while at most f members are faulty (Z5, Z6)?
//!
//! Every operator has approved the plan, and passes every flag. Byzantine members declare a loss and
//! sign. Honest ones fail and recover in turn, without limit. Each has the batch after the base in any
//! of the ways that a sound member can, and none can post it. Who may sign is decided by the
//! production [`MemberShares::may_sign`].

use std::sync::Arc;

use larkspur_proof::{Committee, MemberId, fixtures::Fixture, restart::MemberShares};
use stateright::{Model, Property};

use crate::Findings;

/// A rule that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// Who signs (Z5): a member that has not lost needs f+1 declarations.
    Declarations,
    /// Who signs (Z5): to have signed a header, and not synced its batch, is no loss.
    UnsyncedIsNoLoss,
    /// Who signs (Z5): to have a batch without its payloads is no loss.
    BareIsNoLoss,
    /// The seal (Z6): a member that has signed never runs again, and so never recovers.
    Seal,
}

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Restart {
    /// The committee's size.
    #[arg(long)]
    pub members: usize,
    /// The most members that are faulty at once, Byzantine ones included.
    #[arg(long)]
    pub faulty: usize,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
}

/// What a member has of the batch after the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Holding {
    /// Nothing: it was behind.
    Nothing,
    /// Its header or a vote for it, in the safety state. It was stopped before it had synced the block
    /// (D2), so that vote has not left it, and is in no QC.
    Header,
    /// The batch without some payloads, which it never held (S8).
    Bare,
    /// The whole batch without a certificate, or its block.
    Uncertified,
}

const HOLDINGS: [Holding; 4] =
    [Holding::Nothing, Holding::Header, Holding::Bare, Holding::Uncertified];

/// How an honest member's disk has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fault {
    /// It has lost its safety state, or has been shown that it is old.
    SafetyState,
    /// It had synced the batch or its block, and has lost it.
    Batch,
    /// It is old, and nobody has shown that.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    holding: Holding,
    fault: Option<Fault>,
    has_declared: bool,
    has_signed: bool,
}

/// The honest members are sorted, as they are all alike.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    byzantine: usize,
    honest: Vec<Member>,
}

/// What happens next, to the honest member at this place in the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It runs and is stopped again, now with this. Any fault of its disk is then over.
    Run(usize, Holding),
    /// Its disk fails.
    Fail(usize, Fault),
    /// Its operator signs, with or without declaring a loss.
    Sign(usize, bool),
}

impl State {
    fn count(&self, is: impl Fn(&Member) -> bool) -> usize {
        self.byzantine + self.honest.iter().filter(|it| is(it)).count()
    }
}

struct Run {
    bounds: Restart,
    committee: Arc<Committee>,
}

impl Restart {
    /// Tries every run within the bounds, or stops at one that breaks a promise.
    pub fn explore(self, threads: usize) -> Findings {
        let committee = Fixture::new(self.members).committee;
        crate::explore(Run { bounds: self, committee }.checker(), threads)
    }
}

impl Run {
    fn keeps(&self, rule: Rule) -> bool {
        !self.bounds.without.contains(&rule)
    }

    /// What its disks show to the command.
    fn seems_lost(&self, member: &Member) -> bool {
        matches!(member.fault, Some(Fault::SafetyState | Fault::Batch))
            || (member.has_signed && self.keeps(Rule::Seal))
            || (member.holding == Holding::Header && !self.keeps(Rule::UnsyncedIsNoLoss))
            || (member.holding == Holding::Bare && !self.keeps(Rule::BareIsNoLoss))
    }
}

impl Model for Run {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let sound = Member {
            holding: Holding::Nothing,
            fault: None,
            has_declared: false,
            has_signed: false,
        };
        let state =
            |byzantine| State { byzantine, honest: vec![sound; self.bounds.members - byzantine] };
        (0..=self.bounds.faulty).map(state).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let declared = (0..state.count(|it| it.has_declared) as u8).map(MemberId).collect();
        let has_room = state.count(|it| it.fault.is_some()) < self.bounds.faulty;
        for (place, member) in state.honest.iter().enumerate() {
            if !member.has_signed || !self.keeps(Rule::Seal) {
                steps.extend(HOLDINGS.map(|holding| Step::Run(place, holding)));
            }
            if has_room || member.fault.is_some() {
                let has_synced = member.holding >= Holding::Bare;
                steps.extend([Fault::SafetyState, Fault::Old].map(|it| Step::Fail(place, it)));
                steps.extend(has_synced.then_some(Step::Fail(place, Fault::Batch)));
            }
            for declares in [false, true].into_iter().filter(|it| !it || self.seems_lost(member)) {
                let may_sign = MemberShares::may_sign(&self.committee, declares, declared);
                let signs = may_sign || !self.keeps(Rule::Declarations);
                steps.extend(signs.then_some(Step::Sign(place, declares)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Run(place, holding) => {
                next.honest[place] = Member { holding, fault: None, ..state.honest[place] };
            }
            Step::Fail(place, fault) => {
                let (holding, fault) = (Holding::Nothing, Some(fault));
                next.honest[place] = Member { holding, fault, ..state.honest[place] };
            }
            Step::Sign(place, declares) => {
                next.honest[place].has_signed = true;
                next.honest[place].has_declared |= declares;
            }
        }
        next.honest.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("there is no restart", |run: &Self, state: &State| {
                state.count(|it| it.has_signed) < run.committee.quorum()
            }),
            Property::sometimes(
                "every faulty member is honest, and signs",
                |run: &Self, state: &State| {
                    state.byzantine == 0 && state.count(|it| it.has_declared) == run.bounds.faulty
                },
            ),
            // Beyond f, sound members sign by design, and the first promise is the one to break.
            Property::always("the sound members can start again", |run: &Self, state: &State| {
                let is_needless = |it: &Member| it.has_signed && it.fault.is_none();
                run.bounds.faulty > run.committee.max_faulty()
                    || !run.bounds.without.is_empty()
                    || !state.honest.iter().any(is_needless)
            }),
        ]
    }
}
