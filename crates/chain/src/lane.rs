//! The names of the lanes. Each member has two: a light one, and a bulk one for what overflows it.

use larkspur_proof::{Committee, MemberId, codec_of_fields};

/// The bit of a lane's number that marks a bulk lane. So a light lane has its member's number.
const BULK_BIT: u8 = 1 << 7;
const _: () = assert!(Committee::MAX_SIZE <= BULK_BIT as usize);

/// One of a member's two sequences of bundles. Any byte is a lane, but perhaps of no member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane(pub u8);

codec_of_fields!(Lane { 0 });

impl Lane {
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
}

impl From<MemberId> for Lane {
    fn from(member: MemberId) -> Self {
        Self::light(member)
    }
}
