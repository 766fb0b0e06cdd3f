//! A set of lanes of both kinds.

use std::ops::{BitAnd, BitOr, Sub};

use larkspur_proof::{MemberSet, codec_of_fields};

use crate::Lane;

/// Some lanes, by their members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneSet {
    /// The members whose light lanes are in the set.
    pub light: MemberSet,
    /// Those whose bulk lanes are.
    pub bulk: MemberSet,
}

codec_of_fields!(LaneSet { light, bulk });

impl LaneSet {
    /// Every lane of any committee.
    pub const ALL: Self = Self::both(MemberSet(u128::MAX));

    /// Both lanes of each of these members.
    pub const fn both(members: MemberSet) -> Self {
        Self { light: members, bulk: members }
    }

    /// Whether `lane` is in the set.
    pub fn contains(self, lane: Lane) -> bool {
        if lane.is_bulk() { self.bulk } else { self.light }.contains(lane.member())
    }

    /// Adds a lane.
    pub fn insert(&mut self, lane: Lane) {
        if lane.is_bulk() { &mut self.bulk } else { &mut self.light }.insert(lane.member());
    }

    /// How many lanes are in the set.
    pub fn len(self) -> usize {
        self.light.len() + self.bulk.len()
    }

    /// Whether no lane is in the set.
    pub fn is_empty(self) -> bool {
        self.members().is_empty()
    }

    /// The members that have a lane in the set.
    pub fn members(self) -> MemberSet {
        MemberSet(self.light.0 | self.bulk.0)
    }

    /// The lanes, light ones first.
    pub fn iter(self) -> impl Iterator<Item = Lane> {
        self.light.iter().map(Lane::light).chain(self.bulk.iter().map(Lane::bulk))
    }

    fn combine(self, other: Self, bits: impl Fn(u128, u128) -> u128) -> Self {
        let (light, bulk) = (bits(self.light.0, other.light.0), bits(self.bulk.0, other.bulk.0));
        Self { light: MemberSet(light), bulk: MemberSet(bulk) }
    }
}

impl BitOr for LaneSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours | theirs)
    }
}

impl BitAnd for LaneSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours & theirs)
    }
}

impl Sub for LaneSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours & !theirs)
    }
}

impl FromIterator<Lane> for LaneSet {
    fn from_iter<I: IntoIterator<Item = Lane>>(lanes: I) -> Self {
        let mut set = Self::default();
        lanes.into_iter().for_each(|lane| set.insert(lane));
        set
    }
}
