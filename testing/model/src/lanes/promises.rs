//! What must always hold, and what some run must reach.

use std::ops::RangeInclusive;

use stateright::Property;

use super::{
    Lanes, Rule,
    bundle::{self, Bundle, Bundles},
    state::{LEASE, Member, State},
};

/// Whatever has a QC is held by f+1 honest members, less those that are still refilling.
pub const DURABLE: &str = "f+1 honest members hold what is ordered, or are refilling";
/// So with at most f of those, it can be fetched.
pub const RETRIEVABLE: &str = "an honest member holds what is ordered";
/// Payloads, manifests and claims all lead to one header.
pub const SAME_HEADER: &str = "honest members derive the same header";
/// A voter that has only a block can enforce its limit (B5).
pub const TRUE_LOAD: &str = "a block is no larger than it says";
/// Without Byzantine help, members vote for an honest leader's block and derive it from manifests.
pub const NO_WAIT: &str = "nobody waits for a payload";
/// An honest leader can propose whatever an honest member would replace it for leaving out.
pub const FAIR_DEADLINE: &str = "what is due becomes safe to propose";
/// Without Byzantine help or more faults, every member refills, and the lane goes on.
pub const NOT_STUCK: &str = "nobody is stuck";

pub(super) fn always() -> Vec<Property<Lanes>> {
    vec![
        Property::always(DURABLE, |model: &Lanes, state| {
            bundle::each(model.ordered(state)).all(|bundle| {
                state.count(|it| bundle.is_in(it.copies()) || it.refill.is_some()) > model.faulty
            })
        }),
        Property::always(RETRIEVABLE, |model: &Lanes, state| {
            bundle::each(model.ordered(state)).all(|bundle| state.holders(bundle) > 0)
        }),
        Property::always(SAME_HEADER, |model: &Lanes, state| {
            bundle::each(model.ordered(state)).all(|bundle| {
                let verdicts = model.verdicts(state, bundle, model.faulty);
                let mut slots = verdicts.map(|is_good| model.slot_by_manifest(bundle, is_good));
                slots.all(|slot| slot == slot_by_payload(bundle))
            })
        }),
        Property::always(TRUE_LOAD, |model: &Lanes, state: &State| {
            model.unchained
                || state.open_heights().all(|(depth, lane)| {
                    model.with_qc(state, depth).all(|block| tip_covers_load(lane, block))
                })
        }),
        Property::always(NO_WAIT, |model: &Lanes, state| {
            model.votes_need_no_payload(state) && model.verdicts_need_no_payload(state)
        }),
        Property::always(FAIR_DEADLINE, |model: &Lanes, state| model.due_becomes_safe(state)),
        Property::always(NOT_STUCK, |model: &Lanes, state| model.can_finish(state)),
    ]
}

pub(super) fn sometimes() -> Vec<Property<Lanes>> {
    vec![
        Property::sometimes("a member votes for a bundle that it lacks", |_, state: &State| {
            state.count(|it| it.votes[0] > 1 && it.disks == 0 && it.refill.is_none()) > 0
        }),
        Property::sometimes("a QC rests on lost disks", |model: &Lanes, state: &State| {
            let is_waiting = |it: &Member| it.refill.is_some_and(|it| it.blocks == 1);
            state.count(is_waiting) == model.faulty
                && model.with_qc(state, 0).flatten().any(|&bundle| state.holders(bundle) == 1)
        }),
        Property::sometimes("a member has refilled a bundle", |model: &Lanes, state: &State| {
            let has_owed = |it: &Member| it.refill.is_some_and(|it| it.owed != 0);
            state.count(|it| has_owed(it) && model.is_refilled(state, it)) > 0
        }),
        Property::sometimes("the whole lane settles", |model: &Lanes, state: &State| {
            state.settled != 0 && bundle::set_of(&model.bundles) & !state.passed() == 0
        }),
    ]
}

/// What a bundle's one transaction adds to the header.
#[derive(PartialEq, Eq)]
enum Slot {
    None,
    IdInPayload,
    OtherId,
}

/// S2 and S6, as a member with the payload applies them.
fn slot_by_payload(bundle: Bundle) -> Slot {
    match bundle {
        Bundle::First | Bundle::Forged => Slot::None,
        Bundle::Mismatched | Bundle::Second => Slot::IdInPayload,
    }
}

/// Whether the difference between two tips' running loads is at least what the block adds.
fn tip_covers_load(lane: Bundles, block: &[Bundle]) -> bool {
    let before = bundle::each(lane).last().map_or(0, Bundle::running_load);
    let after = block.last().map_or(before, |tip| tip.running_load());
    before + block.iter().map(|bundle| bundle.load()).sum::<u8>() <= after
}

impl Lanes {
    fn slot_by_manifest(&self, bundle: Bundle, is_good: bool) -> Slot {
        match bundle {
            _ if !is_good => Slot::None,
            Bundle::First if self.keeps(Rule::ManifestNamesPredecessor) => Slot::None,
            Bundle::Mismatched => Slot::OtherId,
            _ => Slot::IdInPayload,
        }
    }

    /// M7: the verdicts that a member without the payload can reach. Every honest holder claims the
    /// truth in the end (K3), and `byzantine` members claim anything.
    fn verdicts(
        &self,
        state: &State,
        bundle: Bundle,
        byzantine: usize,
    ) -> impl Iterator<Item = bool> {
        let (truth, holders) = (bundle != Bundle::Forged, state.holders(bundle));
        [true, false].into_iter().filter(move |&is_good| {
            let claims = byzantine + if is_good == truth { holders } else { 0 };
            claims >= self.one_honest_if(Rule::HonestClaim)
                && (is_good || self.keeps(Rule::ClaimBadBundles))
        })
    }

    /// A lost disk is one fault more than f here, and may take a claim with it.
    fn verdicts_need_no_payload(&self, state: &State) -> bool {
        let has_verdict = |bundle| self.verdicts(state, bundle, 0).next().is_some();
        state.lost_disks() > 0 || bundle::each(self.ordered(state)).all(has_verdict)
    }

    /// How many honest members may report a bundle on acknowledgements. Where the honest ones are
    /// too few, Byzantine members choose who sees theirs.
    fn first_reporters(&self, state: &State, bundle: Bundle) -> RangeInclusive<usize> {
        let reporters = |byzantine| {
            let is_reported = bundle.is_in(self.reports(state, false, LEASE - 1, byzantine));
            if is_reported { state.members.len() } else { 0 }
        };
        reporters(0)..=reporters(self.faulty)
    }

    /// M6. Byzantine members send their reports to the leader alone.
    fn votes_need_no_payload(&self, state: &State) -> bool {
        bundle::each(!state.passed()).all(|bundle| {
            self.first_reporters(state, bundle).all(|honest| {
                let is_safe = honest + self.faulty >= self.quorum_if(Rule::QuorumReports);
                let is_stored = honest >= self.one_honest_if(Rule::HonestReport)
                    || state.holders(bundle) == state.members.len();
                !is_safe || is_stored
            })
        })
    }

    /// M3 and M6. Byzantine members send their reports to all but the leader.
    fn due_becomes_safe(&self, state: &State) -> bool {
        bundle::each(!state.passed()).all(|bundle| {
            self.first_reporters(state, bundle).all(|honest| {
                let is_due = honest + self.faulty >= self.quorum();
                let is_relayed = self.keeps(Rule::RelayReports) && honest > self.faulty;
                let at_leader = if is_relayed { state.members.len() } else { honest };
                !is_due || at_leader >= self.quorum_if(Rule::QuorumReports)
            })
        })
    }

    /// Plays on with silent Byzantine members and no faults. Empty blocks commit, and members fetch
    /// from each other what is committed. Then the lane's next bundle is sent to all.
    fn can_finish(&self, state: &State) -> bool {
        if state.count(|member| member.writing.is_some()) > 0 {
            // Every way in which the write can end is a state of its own.
            return true;
        }
        let mut state = state.clone();
        let send = |state: &mut State, bundles| {
            for at in 0..state.members.len() {
                state.members[at].disks |= self.accepts(state, &state.members[at]) & bundles;
            }
        };
        for _ in 0..LEASE {
            self.commit(&mut state, &[]);
        }
        let served = state.unsettled() & bundle::those(|bundle| state.holders(bundle) > 0);
        send(&mut state, served);
        let is_whole = |it: &Member| it.refill.is_none() || self.is_refilled(&state, it);
        if served != state.unsettled() || !state.members.iter().all(is_whole) {
            return false;
        }
        // No bundle of the model continues a chain that begins with a rival of the first.
        let continues = self.unchained || Bundle::First.is_in(state.committed);
        let next = [Some(Bundle::First), continues.then_some(Bundle::Second)];
        let next = next.into_iter().flatten().find(|&it| self.is_valid(state.committed, &[it]));
        let Some(next) = next else { return true };
        send(&mut state, next.bit());
        self.send_all(&mut state);
        next.is_in(self.reports(&state, false, 0, 0))
    }
}
