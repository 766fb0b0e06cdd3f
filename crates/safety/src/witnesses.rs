//! Which bulk bundles f+1 members have acknowledged, and so vouched for their signatures (K5).
//!
//! A member acknowledges a bulk bundle only once it knows that they are valid: it has checked the bundle, or f+1
//! members have acknowledged it. So the first honest acknowledgement follows a check, and any f+1
//! acknowledgements include an honest one.
//!
//! What is known stays true whoever restarts, so nothing is withdrawn when a link goes down. It may be
//! forgotten at any time, which costs only another check (K3).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use larkspur_chain::{BundleRef, ChainState, Cursor, Lane};
use larkspur_proof::{Committee, MemberId, MemberSet};

/// How many names of one lane are kept: of those that are good, and of each member's acknowledgements.
/// That is four times what an honest lane has unsequenced.
const MOST_NAMES: usize = 1_024;

pub struct Witnesses {
    max_faulty: usize,
    /// By their members.
    lanes: Vec<BulkLane>,
}

struct BulkLane {
    /// How far the log has come. Nothing before it is kept.
    sequenced: Cursor,
    /// Those with f+1 acknowledgements. At the bound the lowest goes. An honest member has acknowledged
    /// each, so nobody but the lane's own member can fill this.
    good: BTreeSet<BundleRef>,
    /// Who has acknowledged each of the other bundles, by its whole name.
    acknowledged_by: BTreeMap<BundleRef, MemberSet>,
    /// What each member has added to that, oldest first. At the bound it pushes out only its own.
    said: Vec<VecDeque<BundleRef>>,
}

impl Witnesses {
    pub fn new(committee: &Committee, sequenced: &ChainState) -> Self {
        let lane = |_| BulkLane {
            sequenced: Cursor::default(),
            good: BTreeSet::new(),
            acknowledged_by: BTreeMap::new(),
            said: vec![VecDeque::new(); committee.size()],
        };
        let lanes = committee.ids().map(lane).collect();
        let mut witnesses = Self { max_faulty: committee.max_faulty(), lanes };
        witnesses.forget_up_to(sequenced);
        witnesses
    }

    /// Whether this is a bulk bundle that f+1 members have acknowledged.
    pub fn is_good(&self, name: &BundleRef) -> bool {
        self.place_of(name).is_some_and(|place| self.lanes[place].good.contains(name))
    }

    /// Counts one member's acknowledgement. Nobody's is presumed, not even that of the lane's own
    /// member, in whose lane anyone can make up a name.
    pub fn add_acknowledgement(&mut self, from: MemberId, name: &BundleRef) {
        let Some(lane) = self.place_of(name).map(|place| &mut self.lanes[place]) else { return };
        if !lane.good.contains(name) && lane.count(from, name) > self.max_faulty {
            lane.add_good(name);
        }
    }

    /// Forgets the bundles that the log has passed.
    pub fn forget_up_to(&mut self, state: &ChainState) {
        for (member, lane) in (0..).map(MemberId).zip(&mut self.lanes) {
            let sequenced = state.cursor(Lane::bulk(member)).unwrap_or_default();
            if std::mem::replace(&mut lane.sequenced, sequenced) != sequenced {
                let first = BundleRef {
                    lane: Lane::bulk(member),
                    cursor: sequenced,
                    ..BundleRef::default()
                };
                lane.good = lane.good.split_off(&first);
                lane.acknowledged_by = lane.acknowledged_by.split_off(&first);
                for said in &mut lane.said {
                    while said.pop_front_if(|name| name.cursor < sequenced).is_some() {}
                }
            }
        }
    }

    /// The lane of an unsequenced bulk bundle. A light one is acknowledged on arrival, so its
    /// acknowledgements say nothing of its signatures.
    fn place_of(&self, name: &BundleRef) -> Option<usize> {
        let place = name.lane.member().index();
        (name.lane.is_bulk() && name.cursor >= self.lanes.get(place)?.sequenced).then_some(place)
    }
}

impl BulkLane {
    /// Adds a member to those that have acknowledged a bundle, and returns how many they are.
    fn count(&mut self, from: MemberId, name: &BundleRef) -> usize {
        let members = self.acknowledged_by.entry(*name).or_default();
        let (is_news, count) = (members.insert(from), members.len());
        let said = &mut self.said[from.index()];
        said.extend(is_news.then_some(*name));
        if said.len() > MOST_NAMES
            && let Some(oldest) = said.pop_front()
            && let Some(members) = self.acknowledged_by.get_mut(&oldest)
        {
            members.remove(from);
            if members.is_empty() {
                self.acknowledged_by.remove(&oldest);
            }
        }
        count
    }

    fn add_good(&mut self, name: &BundleRef) {
        self.acknowledged_by.remove(name);
        self.good.insert(*name);
        if self.good.len() > MOST_NAMES {
            self.good.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Load;
    use larkspur_proof::{Digest, fixtures::Fixture};

    use super::*;

    /// Of seven members, so three witnesses are enough.
    fn witnesses() -> Witnesses {
        let committee = Fixture::new(7).committee;
        Witnesses::new(&committee, &ChainState::genesis(&committee))
    }

    fn name(sequence: u64) -> BundleRef {
        let cursor = Cursor { incarnation: 1, sequence };
        BundleRef { lane: Lane::bulk(MemberId(6)), cursor, ..BundleRef::default() }
    }

    fn acknowledge(witnesses: &mut Witnesses, members: &[u8], name: BundleRef) -> bool {
        members.iter().for_each(|&from| witnesses.add_acknowledgement(MemberId(from), &name));
        witnesses.is_good(&name)
    }

    #[test]
    fn it_takes_f_plus_one_different_members_and_the_owner_is_not_presumed() {
        let witnesses = &mut witnesses();
        assert!(!acknowledge(witnesses, &[0, 1, 1, 0], name(0)));
        assert!(acknowledge(witnesses, &[6], name(0)));
    }

    #[test]
    fn an_acknowledgement_counts_only_for_the_whole_name() {
        let witnesses = &mut witnesses();
        let load = Load { transactions: 1, bytes: 0 };
        let rivals = [
            BundleRef { digest: Digest([1; 32]), ..name(0) },
            BundleRef { load, ..name(0) },
            BundleRef { lane: Lane::bulk(MemberId(5)), ..name(0) },
            BundleRef { lane: Lane::light(MemberId(6)), ..name(0) },
        ];
        assert!(acknowledge(witnesses, &[0, 1, 2], name(0)));
        assert_eq!(rivals.map(|rival| acknowledge(witnesses, &[3, 4], rival)), [false; 4]);
    }

    #[test]
    fn acknowledgements_of_a_light_lane_or_of_no_members_lane_prove_nothing() {
        for lane in [Lane::light(MemberId(6)), Lane::bulk(MemberId(7)), Lane(u8::MAX)] {
            let name = BundleRef { lane, ..name(0) };
            assert!(!acknowledge(&mut witnesses(), &[0, 1, 2, 3, 4, 5, 6], name));
        }
    }

    #[test]
    fn a_flood_of_names_pushes_out_only_its_senders_own() {
        let witnesses = &mut witnesses();
        assert!(acknowledge(witnesses, &[0, 1, 2], name(0)));
        acknowledge(witnesses, &[2, 3], name(1));
        (2..10_000).for_each(|nth| assert!(!acknowledge(witnesses, &[0, 1], name(nth))));
        assert_eq!(witnesses.lanes[6].acknowledged_by.len(), 1 + MOST_NAMES);
        assert!(witnesses.is_good(&name(0)) && acknowledge(witnesses, &[4], name(1)));
    }

    #[test]
    fn a_member_whose_log_stands_still_keeps_a_bounded_number_of_good_names() {
        let witnesses = &mut witnesses();
        (0..10_000).for_each(|nth| assert!(acknowledge(witnesses, &[0, 1, 2], name(nth))));
        let BulkLane { good, acknowledged_by, said, .. } = &witnesses.lanes[6];
        assert_eq!((good.len(), acknowledged_by.len(), said[0].len()), (MOST_NAMES, 0, MOST_NAMES));
    }
}
