//! Heights, views, rounds, positions and member numbers, each with a type of its own.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    Error,
    codec::{byte_string, serde_as_text},
    codec_of_fields,
};

byte_string!(
    /// Tells one network from another. Everything signed contains it.
    NetworkId,
    8
);

/// Declares a `u64` that counts upwards.
#[macro_export]
macro_rules! counter {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        $crate::codec_of_fields!($name { 0 });

        impl $name {
            /// The one after. Saturates, so that a hostile number cannot cause a panic.
            #[must_use]
            pub fn next(self) -> Self {
                self.plus(1)
            }

            /// The one `steps` later. Saturates.
            #[must_use]
            pub fn plus(self, steps: u64) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

counter!(
    /// A batch's number. The first batch has height 1; height 0 means "none yet".
    #[derive(Serialize, Deserialize)]
    Height
);
counter!(
    /// One step of the base ledger. Round 0 is the beginning, and forces nothing.
    #[derive(Serialize, Deserialize)]
    Round
);

counter!(
    /// The numbered period in which one leader proposes a chain of blocks.
    #[derive(Serialize, Deserialize)]
    View
);

/// Orders blocks, and the headers that they become, by view and then by height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// The block's view.
    pub view: View,
    /// The block's height.
    pub height: Height,
}

codec_of_fields!(Rank { view, height });

/// A place in the log, written `1042:17`. Positions sort by round, then offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    /// The round that opened the segment.
    pub round: Round,
    /// The place within the segment, from 0.
    pub offset: u32,
}

codec_of_fields!(Position { round, offset });
serde_as_text!(Position);

impl Position {
    /// The position `steps` later in the same segment. Saturates.
    #[must_use]
    pub fn plus(self, steps: u32) -> Self {
        Self { round: self.round, offset: self.offset.saturating_add(steps) }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.round, self.offset)
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            // Earlier versions wrote a full stop, and positions in that form are still in use.
            let (round, offset) = text.split_once([':', '.'])?;
            Some(Self { round: Round(round.parse().ok()?), offset: offset.parse().ok()? })
        };
        parse().ok_or(Error::Malformed("a position is written like 1042:17"))
    }
}

/// A member's place in the committee file, from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct MemberId(pub u8);

codec_of_fields!(MemberId { 0 });

impl MemberId {
    /// For indexing a list with one item a member.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Members as a bitmap, in which nobody can appear twice. Member `m` has the value `2^m`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemberSet(pub u128);

codec_of_fields!(MemberSet { 0 });

impl MemberSet {
    /// Adds a member of the committee, and says whether it was new.
    pub fn insert(&mut self, member: MemberId) -> bool {
        let new = !self.contains(member);
        self.0 |= 1 << member.0;
        new
    }

    /// Takes a member of the committee out.
    pub fn remove(&mut self, member: MemberId) {
        self.0 &= !(1 << member.0);
    }

    /// Whether `member` is in the set.
    pub fn contains(self, member: MemberId) -> bool {
        self.0.checked_shr(member.0.into()).is_some_and(|bits| bits & 1 == 1)
    }

    /// How many are in the set.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether nobody is in the set.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Those in both sets.
    #[must_use]
    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Those in either.
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Those that are not in `other`.
    #[must_use]
    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The members, in rising order.
    pub fn iter(self) -> impl Iterator<Item = MemberId> {
        let past_highest = (u128::BITS - self.0.leading_zeros()) as u8;
        (0..past_highest).map(MemberId).filter(move |&member| self.contains(member))
    }
}

impl FromIterator<MemberId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        Self(members.into_iter().fold(0, |bits, member| bits | 1 << member.0))
    }
}
