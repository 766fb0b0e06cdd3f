//! Can evidence name an honest member? Four members: one that keeps the rules and its disk, and
//! three Byzantine ones.
//!
//! Three are a quorum, so the member may be shown any QC, TC or commit, and whatever it signs is at
//! once a certificate. Any two of the three may act as honest members would, so this covers one and
//! two Byzantine members as well. Whoever evidence names is in two quorums, so it names at least f+1.
//!
//! The member sends every share as soon as it may, and each final certificate vouches for all
//! earlier headers. An epoch's last header stands for the whole of the next epoch, which extends it.
//! Headers have no entries here: that a chain gives no transaction two positions is S4's concern.

mod conformance;
mod header;
mod rules;
mod verifier;

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub use self::rules::Rule;
use self::{
    header::{Header, Link, Opening, Rank, View},
    rules::Claim,
};
use crate::Findings;

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Blame {
    /// How many views there are.
    #[arg(long)]
    pub views: u8,
    /// How many different headers join the member's chain, for good or not: at most 4.
    #[arg(long)]
    pub headers: usize,
    /// How many times the member times out.
    #[arg(long)]
    pub timeouts: usize,
    /// The disk is copied at some time, and the copy must notice what is signed later (R2).
    // Off because it multiplies the states. Use it after changing R2. The gain is coverage, and was
    // not measured (journal 173).
    #[arg(long)]
    pub old_disk: bool,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
    /// Also check, in every state, that the real signer does exactly what the model does.
    // Off because it slows every step. Use it after changing the signer or the model. The gain is
    // coverage, and was not measured (journal 122).
    #[arg(long)]
    pub check_signer: bool,
    /// Also check that the real check of evidence names whom the model does.
    // Off because it slows every step. Use it after changing the check of evidence. The gain is
    // coverage, and was not measured (journal 173).
    #[arg(long)]
    pub check_verifier: bool,
}

/// What the honest member does next.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Records a QC.
    Record(Rank),
    /// Gives up a view.
    TimeOut(View),
    /// Adds the header of an uncommitted block to its chain.
    Tentative(Header),
    /// Adds a header to its log, by a commit or from a certified batch.
    Commit(Header),
    /// Starts again from its disk.
    Crash,
    /// Has its disk copied.
    CopyDisk,
}

/// What is on the member's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct SafetyState {
    timed_out: View,
    high: Rank,
    tip: Header,
    /// The tip, or the last of the tentative headers that follow it.
    head: Header,
}

/// The member, and all that it has ever signed. Its final shares are those of its tip's chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    me: SafetyState,
    /// Every header that has been on its chain.
    headers: BTreeSet<Header>,
    early_shares: BTreeSet<Header>,
    timeouts: BTreeSet<(View, Rank)>,
    /// The copy of its disk, and the early shares that it had sent by then.
    copy: Option<(SafetyState, BTreeSet<Header>)>,
}

impl Blame {
    /// Tries every run within the bounds, or stops at one that breaks a promise.
    ///
    /// # Panics
    /// If a bound is higher than its field allows.
    pub fn explore(self, threads: usize) -> Findings {
        assert!(self.headers < Header::MAX_HEIGHT);
        crate::explore(self.checker(), threads)
    }

    /// Every header that the member could be offered: the tentative ones, and any new child of its
    /// tip or its head.
    fn offers(&self, State { me, headers, .. }: &State) -> Vec<Header> {
        let mut offers = Vec::from_iter(me.head.chain().skip(me.tip.height().into()));
        let parents = BTreeSet::from([&me.tip, &me.head]);
        let is_open = |parent: &&Header| {
            headers.len() < self.headers
                && !(parent.link().closes && self.keeps(Rule::NothingAfterClosing))
        };
        for parent in parents.into_iter().filter(is_open) {
            for view in 1..=self.views {
                for opening in [Opening::NoTc, Opening::Valid, Opening::TooHigh, Opening::TooOld] {
                    for closes in [false, true] {
                        let child =
                            |contents| parent.child(Link { view, opening, closes, contents });
                        offers.extend((0..).map(child).find(|child| !headers.contains(child)));
                    }
                }
            }
        }
        offers
    }

    /// Every step that the member could be asked to take, allowed or not.
    fn steps(&self, state: &State) -> Vec<Step> {
        let mut steps = vec![Step::Crash];
        for view in 1..=self.views {
            steps.extend((1..=self.headers as u8).map(|height| Step::Record((view, height))));
            steps.extend((state.timeouts.len() < self.timeouts).then_some(Step::TimeOut(view)));
        }
        for header in self.offers(state) {
            // Only a commit closes an epoch, and nothing commits after that.
            steps.extend((!header.link().closes).then(|| Step::Tentative(header.clone())));
            steps.extend((!header.parent().link().closes).then_some(Step::Commit(header)));
        }
        steps.extend((self.old_disk && state.copy.is_none()).then_some(Step::CopyDisk));
        steps
    }

    /// All that the member's shares make it answer for.
    fn claims(&self, state: &State) -> Vec<Claim> {
        let mut claims =
            Vec::from_iter(state.me.tip.chain().map(|header| Claim { header, is_early: false }));
        for signed in &state.early_shares {
            let vouches = |header: &Header| header == signed || !self.keeps(Rule::NoEarlyVouchers);
            let is_early = self.keeps(Rule::TwoTags);
            claims.extend(signed.chain().filter(vouches).map(|header| Claim { header, is_early }));
        }
        claims
    }

    fn is_never_named(&self, state: &State) -> bool {
        let claims = self.claims(state);
        let by_a_rival = |lower: &Claim| {
            let mut rivals = claims.iter().filter(|it| it.header.view() >= lower.header.view());
            rivals.any(|rival| self.names_common_signers(lower, &rival.header))
        };
        let by_a_timeout = |claim: &Claim| {
            let contradicts = |&timeout| Self::contradicts(timeout, claim.header.rank());
            claim.is_early && state.timeouts.iter().any(contradicts)
        };
        !claims.iter().any(|claim| by_a_rival(claim) || by_a_timeout(claim))
    }

    /// Whatever the member signed, its log has the opening after each earlier view (A3), or its
    /// tentative headers had. So it can name the culprits behind any early certificate of that view.
    fn can_name_culprits(&self, state: &State) -> bool {
        self.claims(state).iter().all(|Claim { header, .. }| {
            (1..header.view()).all(|view| self.openings(header, view).count() == 1)
        })
    }

    /// Old disk (R2): the member's own disk knows all its early shares. The copy notices each later
    /// one, unless that is for a header which the copy has already.
    fn notices_old_disks_only(&self, State { me, early_shares, copy, .. }: &State) -> bool {
        early_shares.iter().all(|header| {
            let is_noticed = |(old, earlier): &(SafetyState, BTreeSet<Header>)| {
                earlier.contains(header)
                    || old.head.extends(header)
                    || self.has_forgotten(old, header.rank())
            };
            !self.has_forgotten(me, header.rank()) && copy.as_ref().is_none_or(is_noticed)
        })
    }

    /// Freshness (R7): the reported height covers every early share that is not abandoned.
    fn reports_its_shares(&self, State { me, early_shares, .. }: &State) -> bool {
        let mut live = early_shares.iter().filter(|header| me.head.extends(header));
        live.all(|header| header.height() <= self.reported_height(me))
    }

    /// What the runs must reach, or the promises would say little.
    fn situations() -> [Property<Self>; 3] {
        fn is_abandoned(state: &State, wanted: impl Fn(&Header, &Header) -> bool) -> bool {
            let tip = &state.me.tip;
            state.early_shares.iter().any(|early| early.conflicts_with(tip) && wanted(early, tip))
        }
        [
            Property::sometimes("an early share is abandoned for two views", |_, state| {
                is_abandoned(state, |early, tip| {
                    early.view() < tip.parent().view() && tip.parent().view() < tip.view()
                })
            }),
            Property::sometimes("an epoch closes below an early share", |_, state| {
                is_abandoned(state, |early, tip| tip.link().closes && tip.height() < early.height())
            }),
            Property::sometimes("one height has two early shares", |_, state: &State| {
                let heights = BTreeSet::from_iter(state.early_shares.iter().map(Header::height));
                heights.len() < state.early_shares.len()
            }),
        ]
    }
}

impl Model for Blame {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        actions.extend(self.steps(state));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let me = self.after(&state.me, &step)?;
        let mut next = State { me, ..state.clone() };
        match step {
            Step::TimeOut(_) => drop(next.timeouts.insert((next.me.timed_out, next.me.high))),
            Step::Tentative(header) | Step::Commit(header) => drop(next.headers.insert(header)),
            Step::CopyDisk => next.copy = Some((next.me.clone(), next.early_shares.clone())),
            Step::Record(_) | Step::Crash => {}
        }
        let signed = next.me.head.chain().filter(|header| self.may_share_early(&next.me, header));
        next.early_shares.extend(signed);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("evidence never names the member", Self::is_never_named),
            Property::always("the member can name the culprits", Self::can_name_culprits),
            Property::always("only an old disk is noticed, and is", Self::notices_old_disks_only),
            Property::always("the member reports its early shares", Self::reports_its_shares),
        ];
        if (self.check_signer || self.check_verifier) && !self.without.is_empty() {
            // A broken promise would end the run before the comparison had its say.
            properties.clear();
        }
        if self.check_verifier {
            properties.push(Property::always("the real verifier agrees", Self::matches_verifier));
        }
        if self.check_signer {
            properties.push(Property::always("the real signer agrees", Self::matches_signer));
        }
        if self.without.is_empty() {
            properties.extend(Self::situations());
        }
        properties
    }
}
