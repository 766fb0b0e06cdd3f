//! The lanes' credit: how much admission may hand to each.

use crate::Load;

/// Checking, hashing and indexing a transaction costs the committee about as much as sending and
/// storing this many bytes.
const COST_OF_A_SIGNATURE: usize = 512;

/// What a load costs the committee, in bytes. Signatures count as well as size.
pub const fn cost(load: Load) -> u64 {
    (load.bytes + COST_OF_A_SIGNATURE * load.transactions) as u64
}

/// What a replica tells admission of its two lanes (L6). Each array is by [`crate::LaneKind`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credit {
    /// All that the lane was given is committed or refused, except at most this much of the newest.
    pub held: [Load; 2],
    /// The most that the lane may hold, with what is on its way to it.
    pub most: [Load; 2],
    /// When the flows in the light lane want more than this, the heaviest move to the bulk lane.
    pub light_room: Load,
}

impl Credit {
    /// More than any lane holds.
    pub const ANY: Load = Load { transactions: usize::MAX / 4, bytes: usize::MAX / 4 };
    /// Holds nothing back, and does not say what the log has passed.
    pub const UNLIMITED: Self =
        Self { held: [Self::ANY; 2], most: [Self::ANY; 2], light_room: Self::ANY };
    /// Holds everything back.
    pub const NONE: Self = Self {
        most: [Load { transactions: 0, bytes: 0 }; 2],
        light_room: crate::limits::LIGHT_ROOM,
        ..Self::UNLIMITED
    };

    /// The same without its limits, for a member that refuses all that it is given.
    #[must_use]
    pub fn without_limits(self) -> Self {
        Self { held: self.held, ..Self::UNLIMITED }
    }
}
