//! The names of the lanes. Each member has two: a light one, and a bulk one for what overflows it.

use larkspur_proof::{Committee, MemberId, codec_of_fields};

/// The bit of a lane's number that marks a bulk lane. So a light lane has its member's number.
const BULK_BIT: u8 = 1 << 7;
const _: () = assert!(Committee::MAX_SIZE <= BULK_BIT as usize);

/// One of a member's two sequences of bundles. Any byte is a lane, but perhaps of no member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane(pub u8);

codec_of_fields!(Lane { 0 });

/// Which of a member's two lanes. As a number, it indexes an array of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneKind {
    /// Its bundles are acknowledged on arrival, and ordered at once.
    Light,
    /// Its bundles are acknowledged once their signatures are known to be good, and ordered after that.
    Bulk,
}

impl LaneKind {
    /// Both, in the order of their numbers.
    pub const ALL: [Self; 2] = [Self::Light, Self::Bulk];
}

impl Lane {
    /// All lanes of a committee of this size, in the order of [`Self::index`].
    pub fn all(size: usize) -> impl Iterator<Item = Self> + Clone {
        let members = (0..size as u8).map(MemberId);
        members.clone().map(Self::light).chain(members.map(Self::bulk))
    }

    /// One lane of a member of the committee.
    pub const fn of(member: MemberId, kind: LaneKind) -> Self {
        match kind {
            LaneKind::Light => Self::light(member),
            LaneKind::Bulk => Self::bulk(member),
        }
    }

    /// The light lane of a member of the committee.
    pub const fn light(member: MemberId) -> Self {
        Self(member.0)
    }

    /// Its bulk lane.
    pub const fn bulk(member: MemberId) -> Self {
        Self(member.0 | BULK_BIT)
    }

    /// Who signs its bundles.
    pub const fn member(self) -> MemberId {
        MemberId(self.0 & !BULK_BIT)
    }

    /// Whether it is its member's bulk lane.
    pub const fn is_bulk(self) -> bool {
        self.0 & BULK_BIT != 0
    }

    /// Which of its member's lanes it is.
    pub const fn kind(self) -> LaneKind {
        if self.is_bulk() { LaneKind::Bulk } else { LaneKind::Light }
    }

    /// Its place among the lanes of a committee of this size: the light ones by member, and then the
    /// bulk ones. A lane of no member has a place beyond them all.
    pub fn index(self, size: usize) -> usize {
        let member = self.member().index();
        if member < size { self.kind() as usize * size + member } else { usize::MAX }
    }
}

impl From<MemberId> for Lane {
    fn from(member: MemberId) -> Self {
        Self::light(member)
    }
}
