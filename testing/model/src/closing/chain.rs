//! A block, named by its whole chain.

use std::fmt;

/// A view and a height.
pub type Rank = (u8, u8);

/// What a block holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Transactions,
    Plan,
    Empty,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Transactions, Self::Plan, Self::Empty];
}

/// One byte for each block from the genesis, the newest lowest: four bits for its view, two for its
/// kind, and two for the number of views that it ends.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Chain(u64);

impl Chain {
    pub const GENESIS: Self = Self(0);

    pub fn child(self, view: u8, kind: Kind, views_ended: u8) -> Self {
        Self(self.0 << 8 | u64::from(view << 4 | (kind as u8) << 2 | views_ended))
    }

    pub fn parent(self) -> Self {
        Self(self.0 >> 8)
    }

    pub fn view(self) -> u8 {
        self.0 as u8 >> 4
    }

    pub fn kind(self) -> Kind {
        Kind::ALL[self.0 as usize >> 2 & 3]
    }

    /// The view that its QC shows to have begun.
    pub fn view_after(self) -> u8 {
        (self.view() + (self.0 as u8 & 3)).max(1)
    }

    pub fn height(self) -> u8 {
        (u64::BITS - self.0.leading_zeros()).div_ceil(8) as u8
    }

    pub fn rank(self) -> Rank {
        (self.view(), self.height())
    }

    /// Its ancestor of that height, or itself.
    pub fn at(self, height: u8) -> Self {
        Self(self.0.unbounded_shr(8 * u32::from(self.height() - height)))
    }

    pub fn extends(self, other: Self) -> bool {
        self.height() >= other.height() && self.at(other.height()) == other
    }

    /// Whether it opens its view by a TC (B7).
    pub fn has_tc(self) -> bool {
        self.view() > self.parent().view_after()
    }

    /// Its blocks, oldest first.
    pub fn blocks(self) -> impl Iterator<Item = Self> {
        (1..=self.height()).map(move |height| self.at(height))
    }

    pub fn closing_block(self) -> Option<Self> {
        self.blocks().find(|block| block.kind() == Kind::Plan)
    }
}

impl fmt::Debug for Chain {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.blocks().try_for_each(|block| {
            let hands_over = if block.view_after() > block.view() { ">" } else { "" };
            write!(f, "/{}:{:?}{hands_over}", block.view(), block.kind())
        })
    }
}
