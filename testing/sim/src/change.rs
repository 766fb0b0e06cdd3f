//! Changes of committee, as a scenario describes them and as a seed draws them.

use std::ops::Range;

use larkspur_proof::{MemberId, MemberSet};

use crate::{
    Attack, Damage, Fault, Kind, LastWrite, Planned, Scenario, Target, coverage::listed, rng::Rng,
};

/// One change of committee. Scenarios number machines, and a member's number in an epoch is its
/// place among that epoch's machines.
#[derive(Clone, Debug)]
pub struct Change {
    /// When its plan is signed, unless the change before it is still under way then.
    pub at_ms: u64,
    /// The machines of the next committee.
    pub machines: Range<u8>,
    /// How many of them store each payload under a high load. `None` is a quorum.
    pub copies: Option<u32>,
    /// Whether they all get new keys.
    pub rotates_keys: bool,
    /// Whether the greatest lifetime and the length of a segment double.
    pub raises_limits: bool,
    /// How long a plan lasts. Another is signed a second after it has expired.
    pub plan_lasts_ms: u64,
    /// The machines that are not given the plan until the faults heal.
    pub uninformed: MemberSet,
    /// What attackers do about it, beside their other attacks.
    pub attacks: Vec<ClosingAttack>,
    /// Faults whose times count from when one of their targets first takes a step of the change.
    pub faults: Vec<(Step, Planned)>,
}

listed! {
    /// What a member does in the course of a change, in order.
    Step {
        /// It is given the plan.
        Planned,
        /// It votes for a closing block.
        Voted,
        /// It sends its final share for the closing header.
        Shared,
        /// It has the closing proof, which is not on its disk yet.
        Certified,
        /// It has synced that and started the next replica, whose safety state is not on disk yet.
        Started,
        /// It votes in the next epoch.
        Entered,
    }
}

listed! {
    /// An attack on a change of committee.
    ClosingAttack {
        /// Keeps its share of the closing header to itself, and shows the proof only to its victims.
        HiddenProof,
        /// Proposes a plan that too few have signed, or that has expired, from the start of the epoch.
        FalsePlan,
        /// Puts a bundle in the closing block and in its descendants.
        FilledBlocks,
        /// Votes for the closing block, and then falls silent.
        VoteAndLeave,
    }
}

impl Change {
    /// A change to these machines, with nothing going wrong.
    pub fn to(machines: Range<u8>, at_ms: u64) -> Self {
        Self {
            at_ms,
            machines,
            copies: None,
            rotates_keys: false,
            raises_limits: false,
            plan_lasts_ms: 600_000,
            uninformed: MemberSet::default(),
            attacks: Vec::new(),
            faults: Vec::new(),
        }
    }

    /// Adds a fault that hits these machines for `for_ms`, as soon as one of them takes `step`.
    #[must_use]
    pub fn with(mut self, step: Step, for_ms: u64, machines: &[u8], fault: Fault) -> Self {
        let target = Target::Members(machines.iter().copied().map(MemberId).collect());
        self.faults.push((step, Planned { at_ms: 0, for_ms, target, fault }));
        self
    }
}

impl Scenario {
    /// These seeds change the committee up to three times, with faults at each step of each change.
    /// One in four also damages logs, and another begins once members have pruned.
    pub const EPOCH_SEEDS: Range<u64> = 82_000_000_000..83_000_000_000;

    /// The machines of each epoch.
    pub fn committees(&self) -> impl Iterator<Item = MemberSet> {
        let later = self.changes.iter().map(|change| change.machines.clone());
        std::iter::once(0..self.size as u8).chain(later).map(|range| range.map(MemberId).collect())
    }

    /// Whether any of its committees chooses its copies.
    pub(crate) fn has_fewer_copies(&self) -> bool {
        self.copies.is_some() || self.changes.iter().any(|change| change.copies.is_some())
    }

    /// Whether at most f of these machines are in each epoch's committee.
    pub(crate) fn is_within_f(&self, faulty: MemberSet) -> bool {
        self.committees().all(|it| it.intersection(faulty).len() <= (it.len() - 1) / 3)
    }

    /// Draws the committees, and attackers for them. It comes before any fault is drawn.
    pub(crate) fn draw_changes(&mut self, sizes: [u8; 5], rng: &mut Rng) {
        self.size = self.size.min(7);
        let mut machines = 0..self.size as u8;
        for _ in 0..rng.within(1..=3) {
            // Mostly one member leaves or none, and now and then all do.
            let start = machines.start + rng.one_of(&[0, 0, 1, 1, 3, machines.len() as u8]);
            let start = if start > 7 { 0 } else { start };
            machines = start..start + rng.one_of(&sizes);
            self.changes.push(Change {
                raises_limits: rng.percent(30),
                plan_lasts_ms: rng.one_of(&[100, 600_000, 600_000, 600_000]),
                attacks: (0..rng.within(0..=2)).map(|_| rng.one_of(ClosingAttack::ALL)).collect(),
                ..Change::to(machines.clone(), rng.within(0..=self.healed_ms * 2 / 3))
            });
        }
        (self.byzantine, self.twins) = Default::default();
        let mut dishonest = MemberSet::default();
        for _ in 0..rng.one_of(&[0, 0, 1, 10, 10]) {
            let more = MemberSet(dishonest.0 | rng.some_of(self.everyone(), 1).0);
            dishonest = if self.is_within_f(more) { more } else { dishonest };
        }
        *(if rng.percent(80) { &mut self.byzantine } else { &mut self.twins }) = dishonest;
        self.attacks = (0..rng.within(0..=2)).map(|_| rng.one_of(Attack::ORDINARY)).collect();
    }

    /// Draws the faults that come at the steps of each change.
    pub(crate) fn draw_faults_at_steps(&mut self, damages: bool, rng: &mut Rng) {
        let everyone = self.everyone();
        for change in &mut self.changes {
            if rng.percent(30) {
                change.uninformed = rng.some_of(everyone, everyone.len() / 2);
            }
            for _ in 0..rng.within(0..=4) {
                let last_write = rng.one_of(&[LastWrite::Lost, LastWrite::Torn, LastWrite::Kept]);
                // As in the other seeds with damage, no fault then takes a whole disk.
                let of_disks = match damages {
                    true => {
                        [Fault::DamagedLog(rng.one_of(Damage::ALL)), Fault::LostSafetyStateWithinF]
                    }
                    false => [Fault::Wipe, Fault::DiskFromBeforeThePlan],
                };
                let kind =
                    Some(rng.one_of(&[Kind::Vote, Kind::OrderVote, Kind::Share, Kind::Other]));
                let others = [
                    Fault::Mute(kind),
                    Fault::Deaf(kind),
                    Fault::Partition,
                    Fault::Pause,
                    Fault::LedgerStall,
                    Fault::LedgerCutOff,
                ];
                let fault = match rng.within(1..=4) {
                    1 => Fault::Crash(last_write),
                    2 => rng.one_of(&of_disks),
                    _ => rng.one_of(&others),
                };
                let count = rng.one_of(&[1, 1, 2, everyone.len() / 2, everyone.len()]);
                let planned = Planned {
                    at_ms: rng.one_of(&[0, 0, 3, 30]),
                    for_ms: rng.one_of(&[1, 30, 300, 2_000]),
                    target: Target::Members(rng.some_of(everyone, count)),
                    fault,
                };
                change.faults.push((rng.one_of(Step::ALL), planned));
            }
        }
    }
}
