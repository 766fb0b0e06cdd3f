//! Which members check what (K1, K4).
//!
//! A *row* lists the working members in the order in which they are called on, from the lane's own
//! member. A lane's row goes on by number. A bulk lane may carry more than a few members can check, so
//! each of its bundles has a row of its own, which is shuffled.

use larkspur_chain::BundleRef;
use larkspur_proof::{MemberId, MemberSet};

use crate::context::Context;

/// The members who were not asked to check a lane step in for it in this many groups (K3).
pub const RESERVES: usize = 3;
/// A lane can do without this many of its checkers, unless work queues.
const LEAST_SPARE: usize = 2;

/// A member's part in checking one bulk bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It owes the check.
    Checker,
    /// It offers the check once it has given the others this many graces.
    Reserve { graces: u64 },
}

impl Role {
    /// Whether it checks the bundle for a block, once so many groups of `reserves` have been called (K3).
    /// With all of them, every member does.
    pub fn is_called(self, reserves: usize) -> bool {
        match self {
            Self::Checker => true,
            Self::Reserve { graces } => graces < reserves as u64,
        }
    }
}

/// This member's view of the rows, for one step.
pub struct Rows {
    me: MemberId,
    size: usize,
    working: MemberSet,
    /// How many members check each lane at once, and how many would with the spares.
    checkers: usize,
    with_spares: usize,
    /// How many owe the check of each bulk bundle, and how many with those that offer it at once.
    bulk_checkers: usize,
    with_bulk_spares: usize,
}

impl Rows {
    /// With CPU to spare, a lane's checkers are to the working members as f+1 is to a quorum. The quorum
    /// whose votes come first then has f+1 of them, and no verdict waits for a more distant member.
    ///
    /// The spares are left out while work queues, but not under a high load. Members are then seldom
    /// idle, so fallback checks would come late.
    pub fn new(cx: &Context, is_busy: bool, extra_spares: usize) -> Self {
        let (size, max_faulty, quorum) =
            (cx.committee.size(), cx.committee.max_faulty(), cx.committee.quorum());
        let is_working = |&it: &MemberId| cx.is_working(it) && !cx.peers.frozen.contains(it);
        let working: MemberSet = cx.committee.ids().filter(is_working).collect();
        let (needed, is_high) = (max_faulty + 1, cx.is_load_high());
        let spare = match is_high || cx.pace.is_short_of_cpu() {
            true => LEAST_SPARE,
            false => LEAST_SPARE.max(needed * working.len().saturating_sub(quorum) / quorum),
        };
        let with =
            |spare| size.min(needed.saturating_add(cx.tuning.spare_checkers.unwrap_or(spare)));
        Self {
            me: cx.me,
            size,
            working,
            checkers: if is_busy && !is_high { needed } else { with(spare) },
            with_spares: with(spare),
            bulk_checkers: with(0),
            with_bulk_spares: with(1 + max_faulty.min(max_faulty / 3 + extra_spares)),
        }
    }

    /// The members whose lanes this one checks without waiting for others.
    pub fn assigned(&self) -> MemberSet {
        self.lanes(self.checkers)
    }

    /// Those that it checks once so many groups of `reserves` have been called. With all of them,
    /// that is every lane.
    pub fn called(&self, reserves: usize) -> MemberSet {
        let group = (self.size - self.with_spares).div_ceil(RESERVES);
        self.lanes(self.with_spares + reserves * group)
    }

    /// This member's part in checking another's bulk bundle.
    pub fn role(&self, name: &BundleRef) -> Role {
        let (owner, own_lot) = (name.lane.member(), lot(name, self.me));
        let is_before = |&it: &MemberId| it == owner || lot(name, it) < own_lot;
        let place = self.working.iter().filter(is_before).count();
        let group = self.working.len().saturating_sub(self.with_bulk_spares).div_ceil(2).max(1);
        match place.checked_sub(self.with_bulk_spares) {
            None if place < self.bulk_checkers => Role::Checker,
            None => Role::Reserve { graces: 0 },
            Some(beyond) => Role::Reserve { graces: if beyond < group { 1 } else { 2 } },
        }
    }

    /// The lanes in whose rows fewer than `checkers` working members come before this one.
    fn lanes(&self, checkers: usize) -> MemberSet {
        let Self { me, size, working, .. } = *self;
        let mut before = 0;
        let is_near = |&lane: &MemberId| {
            before += usize::from(lane != me && working.contains(lane));
            before < checkers
        };
        let back = |steps| MemberId(((me.index() + size - steps) % size) as u8);
        (0..size).map(back).take_while(is_near).collect()
    }
}

/// What orders a bulk bundle's row. Members that disagree on whether one is working differ by only one
/// place. It need not be secret, so it is the output function of SplitMix64 on a bundle's place.
fn lot(BundleRef { lane, cursor, .. }: &BundleRef, member: MemberId) -> u64 {
    let seed = cursor.sequence << 16 | u64::from(lane.0) << 8 | u64::from(member.0);
    let mut bits = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Cursor, Lane};

    use super::*;

    const ALL: MemberSet = MemberSet(0x7fff_ffff);
    const DOWN: [u128; 4] = [0, 0x3ff0, 0x2222_2222, 0x7000_000e];

    /// The rows of one of 31 members, with twelve checkers for each lane.
    fn rows(me: MemberId, working: MemberSet) -> Rows {
        let (checkers, with_spares, bulk_checkers, with_bulk_spares) = (12, 12, 11, 15);
        Rows { me, size: 31, working, checkers, with_spares, bulk_checkers, with_bulk_spares }
    }

    /// A bundle in member 0's bulk lane.
    fn name(sequence: u64) -> BundleRef {
        let cursor = Cursor { incarnation: 1, sequence };
        BundleRef { lane: Lane::bulk(MemberId(0)), cursor, ..BundleRef::default() }
    }

    #[test]
    fn each_lane_has_as_many_working_checkers_and_each_of_those_as_many_working_lanes() {
        for down in [0, 0x3ff, 0x2222_2222, 0x7000_0007] {
            let working = MemberSet(ALL.0 & !down);
            let lanes = |me| rows(me, working).assigned();
            for id in ALL.iter() {
                assert_eq!(working.iter().filter(|&me| lanes(me).contains(id)).count(), 12);
            }
            for me in working.iter() {
                assert!(lanes(me).contains(me));
                assert_eq!(lanes(me).intersection(working).len(), 12);
            }
        }
    }

    #[test]
    fn each_bulk_bundle_has_ten_checkers_beside_its_member_and_the_rest_step_in_by_groups() {
        for (down, sequence) in DOWN.into_iter().flat_map(|it| (0..50).map(move |nth| (it, nth))) {
            let working = MemberSet(ALL.0 & !down);
            let roles = working.iter().skip(1).map(|me| rows(me, working).role(&name(sequence)));
            let roles = Vec::from_iter(roles);
            let count = |role| roles.iter().filter(|&&it| it == role).count();
            let reserves = [0, 1, 2].map(|graces| count(Role::Reserve { graces }));
            let later = working.len() - 15;
            assert_eq!((count(Role::Checker), reserves), (10, [4, later.div_ceil(2), later / 2]));
        }
    }

    #[test]
    fn a_bulk_lane_loads_all_other_working_members_about_alike() {
        for working in DOWN.map(|down| MemberSet(ALL.0 & !down)) {
            let mean = 10_000 / (working.len() - 1);
            for me in working.iter().skip(1) {
                let is_owed = |&nth: &u64| rows(me, working).role(&name(nth)) == Role::Checker;
                let owed = (0..1_000).filter(is_owed).count();
                assert!(owed.abs_diff(mean) < mean / 6, "{me} owes {owed}, and most {mean}");
            }
        }
    }
}
