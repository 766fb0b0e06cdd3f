//! The bundles of the one lane, and the blocks that can be made of them.

/// A bundle. The lane's member is Byzantine, and has signed three rivals for the first cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, clap::ValueEnum)]
pub enum Bundle {
    /// Its transaction is signed to follow one that has no position (S6).
    First,
    /// A larger rival, whose transaction has a forged signature.
    Forged,
    /// A rival whose manifest lists another id than its payload has.
    Mismatched,
    /// It is at the second cursor. In a chained lane, it names `First` as its parent.
    Second,
}

use Bundle::{First, Forged, Mismatched, Second};

/// A set of bundles, as one bit for each.
pub type Bundles = u8;

/// The rivals for the first cursor.
pub const RIVALS: Bundles = First.bit() | Forged.bit() | Mismatched.bit();

/// What a block can add to the lane, with the tip last.
pub const BLOCKS: [&[Bundle]; 7] =
    [&[], &[First], &[Forged], &[Mismatched], &[Second], &[First, Second], &[Forged, Second]];

impl Bundle {
    /// Every bundle.
    pub const ALL: [Self; 4] = [First, Forged, Mismatched, Second];

    pub(super) const fn bit(self) -> Bundles {
        1 << self as u8
    }

    pub(super) fn is_in(self, set: Bundles) -> bool {
        set & self.bit() != 0
    }

    pub(super) fn load(self) -> u8 {
        if matches!(self, Forged | Second) { 2 } else { 1 }
    }

    /// The load of its chain so far, which is all that a tip can say about the size of a block.
    pub(super) fn running_load(self) -> u8 {
        self.load() + if self == Second { First.load() } else { 0 }
    }
}

pub fn set_of(bundles: &[Bundle]) -> Bundles {
    bundles.iter().fold(0, |set, bundle| set | bundle.bit())
}

/// The bundles whose cursors are filled, by them or by rivals, in a lane that has `ordered`.
pub fn passed(ordered: Bundles) -> Bundles {
    if ordered == 0 { 0 } else { ordered | RIVALS }
}

pub fn each(set: Bundles) -> impl Iterator<Item = Bundle> {
    Bundle::ALL.into_iter().filter(move |bundle| bundle.is_in(set))
}

pub fn those(is_chosen: impl Fn(Bundle) -> bool) -> Bundles {
    Bundle::ALL.into_iter().filter(|&it| is_chosen(it)).fold(0, |set, it| set | it.bit())
}
