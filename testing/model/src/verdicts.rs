//! The verdict on clients' signatures in a bulk lane (K2, K3, K5).
//!
//! A member acknowledges a bulk bundle, in any order, once it knows that the signatures are good: it has
//! made or checked the bundle, or f+1 members have acknowledged it. It claims the lane's part of a block
//! once it knows that of each bundle there. Either is a verdict, and so are f+1 claims.
//!
//! There is one lane of two cursors, each with a good bundle and a forged rival, and one block. The f
//! Byzantine members acknowledge and claim everything, to whom they like. A member may act on any
//! part of what was ever sent, so messages need no state. Agreement on the block is taken as settled.

use stateright::{Model, Property};

use crate::Findings;

/// A rule that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A member acknowledges a bundle only once it knows that it is good, and not on arrival, as it
    /// does in a light lane.
    KnowBeforeAcknowledging,
    /// It takes f+1 acknowledgements, and not f.
    OneHonestWitness,
    /// The lane's own member is a witness only if it has acknowledged the bundle.
    NoPresumedOwner,
    /// An acknowledgement counts for the bundle that it names, and not for a rival at its cursor.
    WholeName,
    /// A lane's part of a block is good only if every bundle is, and otherwise loses them all (S2).
    VerdictByLane,
    /// A member checks what a committed block lacks, though the lane's member never sent it (K3).
    Fallback,
}

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Verdicts {
    /// How many members are Byzantine, beside twice as many honest ones and one.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub faulty: u8,
    /// How many times honest members restart, and forget their checks and acknowledgements.
    #[arg(long)]
    pub restarts: u8,
    /// The lane is the first honest member's, so only the good bundles have its signature.
    #[arg(long)]
    pub honest_owner: bool,
    /// The leader proposes only bundles that a quorum has acknowledged.
    #[arg(long)]
    pub honest_leader: bool,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
}

/// One of the lane's four bundles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bundle {
    cursor: u8,
    is_forged: bool,
}

/// A set of them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bundles(u8);

impl Bundle {
    fn all() -> impl Iterator<Item = Self> {
        (0..4).map(|nth| Self { cursor: nth / 2, is_forged: nth % 2 == 1 })
    }

    fn bit(self) -> u8 {
        1 << (2 * self.cursor + u8::from(self.is_forged))
    }
}

impl Bundles {
    fn contains(self, bundle: Bundle) -> bool {
        self.0 & bundle.bit() != 0
    }

    fn insert(&mut self, bundle: Bundle) {
        self.0 |= bundle.bit();
    }

    fn iter(self) -> impl Iterator<Item = Bundle> {
        Bundle::all().filter(move |&it| self.contains(it))
    }

    fn has_cursor(self, cursor: u8) -> bool {
        self.iter().any(|it| it.cursor == cursor)
    }

    fn has_forgery(self) -> bool {
        self.iter().any(|it| it.is_forged)
    }

    fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).filter(move |bits| bits & !self.0 == 0).map(Self)
    }
}

impl FromIterator<Bundle> for Bundles {
    fn from_iter<T: IntoIterator<Item = Bundle>>(bundles: T) -> Self {
        Self(bundles.into_iter().fold(0, |bits, it| bits | it.bit()))
    }
}

impl std::fmt::Debug for Bundles {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    /// What it has checked and acknowledged since it started.
    checked: Bundles,
    acknowledged: Bundles,
    /// What it has ever acknowledged. Some peer may still count that.
    ever_acknowledged: Bundles,
    /// The block's bundles that get positions, once it has the verdict.
    kept: Option<Bundles>,
}

/// The honest members, and what the block names of the lane.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    block: Option<Bundles>,
    /// Whether one of them has ever said that the lane's part of the block is good. With the Byzantine
    /// members' claims, that makes f+1.
    is_claimed: bool,
    restarts: u8,
}

/// What happens next. The numbers are honest members'.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The leader proposes a block with these bundles.
    Propose(Bundles),
    /// A member checks a bundle.
    Check(usize, Bundle),
    /// It acknowledges a bundle.
    Acknowledge(usize, Bundle),
    /// It reaches the verdict by which these bundles get positions.
    Decide(usize, Bundles),
    /// It restarts.
    Restart(usize),
}

impl State {
    fn count(&self, holds: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| holds(member)).count()
    }
}

impl Verdicts {
    /// Tries every run within the bounds, or stops at one that breaks a promise.
    pub fn explore(self, threads: usize) -> Findings {
        crate::explore(self.checker(), threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn faulty(&self) -> usize {
        self.faulty.into()
    }

    /// Whether the lane's member has signed it, without which no honest member takes it in.
    fn is_signed(&self, bundle: Bundle) -> bool {
        !(self.honest_owner && bundle.is_forged)
    }

    /// Whether the Byzantine members can make it seem that enough have acknowledged a bundle.
    fn is_vouched_for(&self, state: &State, bundle: Bundle) -> bool {
        let is_witness = |&(number, member): &(usize, &Member)| {
            member.ever_acknowledged.contains(bundle)
                || (!self.keeps(Rule::WholeName)
                    && member.ever_acknowledged.has_cursor(bundle.cursor))
                || (!self.keeps(Rule::NoPresumedOwner) && self.honest_owner && number == 0)
        };
        let witnesses = self.faulty() + state.members.iter().enumerate().filter(is_witness).count();
        witnesses >= self.faulty() + usize::from(self.keeps(Rule::OneHonestWitness))
    }

    fn may_propose(&self, state: &State, block: Bundles) -> bool {
        let is_available =
            |bundle| state.count(|it| it.acknowledged.contains(bundle)) > self.faulty();
        // Lane order (L2): the block has one bundle for each cursor, from the first on.
        let is_run = block.0 != 0 && block.iter().zip(0..).all(|(it, cursor)| it.cursor == cursor);
        is_run && (!self.honest_leader || block.iter().all(is_available))
    }

    /// Only a block whose bundles are signed can get honest votes (V7).
    fn committed(&self, state: &State) -> Option<Bundles> {
        state.block.filter(|block| block.iter().all(|it| self.is_signed(it)))
    }

    /// Whether a member can know that a bundle is good, other than by claims.
    fn can_know(&self, state: &State, number: usize, bundle: Bundle) -> bool {
        let is_own = self.honest_owner && number == 0;
        let has_seen = is_own || state.members[number].checked.contains(bundle);
        (has_seen && !bundle.is_forged) || self.is_vouched_for(state, bundle)
    }

    fn may_acknowledge(&self, state: &State, number: usize, bundle: Bundle) -> bool {
        let is_known =
            self.can_know(state, number, bundle) || !self.keeps(Rule::KnowBeforeAcknowledging);
        self.is_signed(bundle) && !state.members[number].acknowledged.contains(bundle) && is_known
    }

    /// What a member keeps of the block if it has a verdict, when it has counted enough
    /// acknowledgements of the bundles `vouched`, and enough claims if it `has_claims`.
    fn verdict(
        &self,
        member: &Member,
        block: Bundles,
        vouched: Bundles,
        has_claims: bool,
    ) -> Option<Bundles> {
        let is_bad = |it: &Bundle| member.checked.contains(*it) && it.is_forged;
        let is_good =
            |it: &Bundle| !is_bad(it) && (member.checked.contains(*it) || vouched.contains(*it));
        let good: Bundles = block.iter().filter(is_good).collect();
        if block.iter().any(|it| is_bad(&it)) {
            return Some(if self.keeps(Rule::VerdictByLane) { Bundles::default() } else { good });
        }
        (good == block || has_claims).then_some(block)
    }

    /// Whether every member gets its verdict, if the Byzantine members say no more, and the lane's
    /// member sends nothing again. Only acknowledgements from since their senders started are repeated.
    fn all_can_decide(&self, state: &State) -> bool {
        let Some(block) = self.committed(state) else { return true };
        let is_vouched_for =
            |&bundle: &Bundle| state.count(|it| it.acknowledged.contains(bundle)) > self.faulty();
        let vouched = block.iter().filter(is_vouched_for).collect();
        state.members.iter().all(|&(mut member)| {
            member.checked.0 |= if self.keeps(Rule::Fallback) { block.0 } else { 0 };
            member.kept.or(self.verdict(&member, block, vouched, false)).is_some()
        })
    }
}

impl Model for Verdicts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            members: vec![Member::default(); 2 * self.faulty() + 1],
            block: None,
            is_claimed: false,
            restarts: 0,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.block.is_none() {
            let blocks = Bundles::from_iter(Bundle::all()).subsets();
            steps.extend(blocks.filter(|&it| self.may_propose(state, it)).map(Step::Propose));
        }
        let block = state.block.unwrap_or_default();
        let vouched: Bundles = block.iter().filter(|&it| self.is_vouched_for(state, it)).collect();
        let has_claims = state.is_claimed;
        for (number, member) in state.members.iter().enumerate() {
            for bundle in Bundle::all() {
                // To check a forged bundle that the block does not name changes nothing.
                let is_of_use = block.contains(bundle) || !bundle.is_forged;
                if is_of_use && !member.checked.contains(bundle) {
                    steps.push(Step::Check(number, bundle));
                }
                if self.may_acknowledge(state, number, bundle) {
                    steps.push(Step::Acknowledge(number, bundle));
                }
            }
            if state.block.is_some() && member.kept.is_none() {
                let verdicts =
                    vouched.subsets().filter_map(|it| self.verdict(member, block, it, has_claims));
                steps.extend(verdicts.map(|kept| Step::Decide(number, kept)));
            }
            steps.extend((state.restarts < self.restarts).then_some(Step::Restart(number)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let members = &mut next.members;
        match step {
            Step::Propose(block) => next.block = Some(block),
            Step::Check(number, bundle) => members[number].checked.insert(bundle),
            Step::Acknowledge(number, bundle) => {
                members[number].acknowledged.insert(bundle);
                members[number].ever_acknowledged.insert(bundle);
            }
            Step::Decide(number, kept) => members[number].kept = Some(kept),
            Step::Restart(number) => {
                (members[number].checked, members[number].acknowledged) = Default::default();
                next.restarts += 1;
            }
        }
        let can_claim = |block: Bundles| {
            (0..next.members.len()).any(|nth| block.iter().all(|it| self.can_know(&next, nth, it)))
        };
        next.is_claimed |= next.block.is_some_and(can_claim);
        // The members are alike, but for an honest owner.
        next.members[usize::from(self.honest_owner)..].sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no forgery is found good", |_, state: &State| {
                state.count(|it| it.kept.is_some_and(Bundles::has_forgery)) == 0
            }),
            Property::always("members reach one verdict", |_, state: &State| {
                let mut verdicts = state.members.iter().filter_map(|it| it.kept);
                verdicts.next().is_none_or(|first| verdicts.all(|it| it == first))
            }),
            Property::always("a lane with no forgery loses nothing", |_, state: &State| {
                let whole = state.block.filter(|block| !block.has_forgery());
                whole.is_none() || state.count(|it| it.kept.is_some() && it.kept != whole) == 0
            }),
            Property::always("a committed block gets its verdict", Self::all_can_decide),
            Property::sometimes(
                "a verdict comes though no member checked all",
                |_, state: &State| {
                    let has_checked_all =
                        |it: &Member| state.block.is_some_and(|b| b.0 & !it.checked.0 == 0);
                    state.restarts == 0
                        && state.count(has_checked_all) == 0
                        && state.count(|it| it.kept.is_some_and(|kept| kept.0 != 0)) > 0
                },
            ),
            Property::sometimes("acknowledgements go out of lane order", |_, state: &State| {
                state.count(|it| it.acknowledged.has_cursor(1) && !it.acknowledged.has_cursor(0))
                    > 0
            }),
            Property::sometimes(
                "a member acknowledges what it has not checked",
                |_, state: &State| state.count(|it| it.acknowledged.0 & !it.checked.0 != 0) > 0,
            ),
        ]
    }
}
