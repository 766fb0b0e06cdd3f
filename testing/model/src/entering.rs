//! Can a member vote twice at one rank of a new epoch, or recover for no reason (N6, N8)?
//!
//! Two honest members stay and one joins. The fourth offers two blocks in each of the first two
//! views. Members crash, and one disk is emptied or goes back to any earlier state.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::Findings;

/// A rule that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// Entering (N6): a member that is recovering stays so.
    StayRecovering,
    /// Entering (N6): one that has merely restarted does not have to recover.
    KeepSigning,
    /// Entering (N6): no epoch is entered twice.
    EnterOnce,
    /// The process's nonce (N8): only a process that accepted the plan is spared abstaining (R12).
    AbstainWithoutNonce,
    /// Empty disk (R1): set-up gives a joiner its safety state.
    SetUpJoiners,
}

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Entering {
    /// How many crashes there are in all.
    #[arg(long)]
    pub crashes: u8,
    /// What happens to one disk.
    #[arg(long)]
    pub loss: Loss,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
}

/// How a disk is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Loss {
    /// It is emptied. The fourth member lies about its reach.
    Empty,
    /// It goes back. That is the one fault, so the fourth member does not answer at all.
    Old,
}

/// A safety state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    has_entered: bool,
    may_sign: bool,
    voted: u8,
    timed_out: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    disk: Disk,
    earlier_disks: BTreeSet<Disk>,
    /// Whether the closing block has the nonce of its present process.
    has_nonce: bool,
    runs_next_epoch: bool,
    /// Known once a quorum has answered its start (R12).
    abstains_through: Option<u8>,
    /// Each view that it has voted in, with which of the two blocks.
    votes: BTreeSet<(u8, bool)>,
    has_sent_timeout: bool,
}

/// How far the change is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Unsigned,
    Signed,
    Certified,
}

/// The honest members, and the faults that are left.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    phase: Phase,
    members: [Member; 3],
    crashes_left: u8,
    has_lost_a_disk: bool,
}

/// What happens next. The numbers are those of members and views.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Every process accepts the plan.
    SignPlan,
    /// The closing header is certified.
    Certify,
    /// A member restarts.
    Crash(usize),
    /// It restarts on another disk.
    Lose(usize, Disk),
    /// It starts the next epoch's replica.
    Enter(usize),
    /// It learns that it must abstain up to a view.
    Abstain(usize, u8),
    /// It gives up the first view.
    TimeOut(usize),
    /// It votes for one of a view's two blocks.
    Vote(usize, u8, bool),
}

impl Member {
    fn restart(&mut self) {
        (self.has_nonce, self.runs_next_epoch, self.abstains_through) = (false, false, None);
    }
}

impl Entering {
    /// Tries every run within the bounds, or stops at one that breaks a promise.
    pub fn explore(self, threads: usize) -> Findings {
        crate::explore(self.checker(), threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn enter(&self, member: &mut Member) {
        member.runs_next_epoch = true;
        if member.disk.has_entered && self.keeps(Rule::EnterOnce) {
            return;
        }
        let may_sign = (member.disk.may_sign || !self.keeps(Rule::StayRecovering))
            && (member.has_nonce || self.keeps(Rule::KeepSigning));
        member.disk = Disk { has_entered: true, may_sign, ..Disk::default() };
        if member.has_nonce || !self.keeps(Rule::AbstainWithoutNonce) {
            member.abstains_through = Some(0);
        }
    }

    fn steps_in_next_epoch(&self, state: &State, number: usize, steps: &mut Vec<Step>) {
        let Member { disk, abstains_through, .. } = state.members[number];
        let Some(abstains_through) = abstains_through else {
            let peers = state.members.iter().enumerate().filter(|(peer, _)| *peer != number);
            let disks = peers.filter(|(_, peer)| peer.runs_next_epoch).map(|(_, peer)| peer.disk);
            let mut reaches = Vec::from_iter(disks.map(|it| it.voted.max(it.timed_out + 1)));
            reaches.sort_unstable();
            let reaches = reaches.into_iter().skip(usize::from(self.loss == Loss::Old));
            return steps.extend(reaches.map(|reach| Step::Abstain(number, reach)));
        };
        if disk.may_sign {
            steps.extend((disk.timed_out == 0).then_some(Step::TimeOut(number)));
            let has_tc = state.members.iter().filter(|it| it.has_sent_timeout).count() >= 2;
            let first = disk.voted.max(disk.timed_out).max(abstains_through) + 1;
            for view in first..=1 + u8::from(has_tc) {
                steps.extend([false, true].map(|block| Step::Vote(number, view, block)));
            }
        }
    }
}

impl Model for Entering {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let members = [true, true, self.keeps(Rule::SetUpJoiners)].map(|may_sign| Member {
            disk: Disk { may_sign, ..Disk::default() },
            ..Member::default()
        });
        let (phase, crashes_left) = (Phase::Unsigned, self.crashes);
        vec![State { phase, members, crashes_left, has_lost_a_disk: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.phase == Phase::Unsigned).then_some(Step::SignPlan));
        steps.extend((state.phase == Phase::Signed).then_some(Step::Certify));
        for (number, member) in state.members.iter().enumerate() {
            steps.extend((state.crashes_left > 0).then_some(Step::Crash(number)));
            steps.extend(member.earlier_disks.iter().map(|&disk| Step::Lose(number, disk)));
            if self.loss == Loss::Empty && !state.has_lost_a_disk {
                steps.push(Step::Lose(number, Disk::default()));
            }
            if member.runs_next_epoch {
                self.steps_in_next_epoch(state, number, steps);
            } else if state.phase == Phase::Certified {
                steps.push(Step::Enter(number));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let members = &mut next.members;
        if self.loss == Loss::Old && !state.has_lost_a_disk {
            members.iter_mut().for_each(|member| _ = member.earlier_disks.insert(member.disk));
        }
        match step {
            Step::SignPlan => {
                next.phase = Phase::Signed;
                members.iter_mut().for_each(|member| member.has_nonce = true);
            }
            Step::Certify => next.phase = Phase::Certified,
            Step::Crash(number) => {
                next.crashes_left -= 1;
                members[number].restart();
            }
            Step::Lose(number, disk) => {
                (members[number].disk, next.has_lost_a_disk) = (disk, true);
                members[number].restart();
                members.iter_mut().for_each(|member| member.earlier_disks.clear());
            }
            Step::Enter(number) => self.enter(&mut members[number]),
            Step::Abstain(number, view) => members[number].abstains_through = Some(view),
            Step::TimeOut(number) => {
                (members[number].disk.timed_out, members[number].has_sent_timeout) = (1, true);
            }
            Step::Vote(number, view, block) => {
                members[number].disk.voted = view;
                members[number].votes.insert((view, block));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nobody votes twice at one rank", |_, state: &State| {
                let mut all = state.members.iter().map(|member| &member.votes);
                all.all(|votes| votes.iter().all(|&(view, block)| !votes.contains(&(view, !block))))
            }),
            Property::always("only an empty disk needs recovery", |model: &Self, state: &State| {
                let is_recovering = |it: &&Member| it.runs_next_epoch && !it.disk.may_sign;
                let emptied = model.loss == Loss::Empty && state.has_lost_a_disk;
                state.members.iter().filter(is_recovering).count() <= usize::from(emptied)
            }),
            Property::sometimes("everyone votes in the first view", |_, state: &State| {
                state.members.iter().all(|member| member.votes.contains(&(1, true)))
            }),
            Property::sometimes("a member that restarted votes", |_, state: &State| {
                state.members.iter().any(|it| it.abstains_through == Some(1) && it.disk.voted == 2)
            }),
        ]
    }
}
