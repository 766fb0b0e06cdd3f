//! A block, named by its whole ancestry, so that equal trees are equal states.

use std::fmt;

pub type View = u8;
pub type Height = u8;
/// Orders blocks by view, then height.
pub type Rank = (View, Height);

/// What a block adds to its parent. Each field is below 16.
#[derive(Clone, Copy)]
pub struct Link {
    pub view: View,
    /// How many views its QC ends: its own, and those that it skips.
    pub views_ended: u8,
    /// How many disks had been wiped when it was made. It has the recovery nonces of all those wipes.
    pub wipes: u8,
    /// Tells apart blocks that differ only in their bundles.
    pub contents: u8,
}

/// One [`Link`] for each height, the newest in the lowest bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block(u64);

impl Block {
    const LINK_BITS: u32 = 16;
    pub const MAX_HEIGHT: usize = (u64::BITS / Self::LINK_BITS) as usize;
    pub const GENESIS: Self = Self(0);

    pub fn child(self, Link { view, views_ended, wipes, contents }: Link) -> Self {
        let fields = [view, views_ended, wipes, contents];
        Self(fields.into_iter().fold(self.0, |bits, field| bits << 4 | u64::from(field)))
    }

    pub fn link(self) -> Link {
        let [view, views_ended, wipes, contents] =
            [12, 8, 4, 0].map(|at| (self.0 >> at) as u8 & 15);
        Link { view, views_ended: views_ended.max((self == Self::GENESIS).into()), wipes, contents }
    }

    pub fn parent(self) -> Self {
        Self(self.0 >> Self::LINK_BITS)
    }

    pub fn view(self) -> View {
        self.link().view
    }

    pub fn is_last(self) -> bool {
        self.link().views_ended > 0
    }

    /// The view that its QC shows to have begun.
    pub fn view_after(self) -> View {
        self.view() + self.link().views_ended
    }

    /// Whether only a TC can have begun its view, so that it contains one (B7).
    pub fn has_tc(self) -> bool {
        self.view() > self.parent().view_after()
    }

    pub fn height(self) -> Height {
        (u64::BITS - self.0.leading_zeros()).div_ceil(Self::LINK_BITS) as Height
    }

    pub fn rank(self) -> Rank {
        (self.view(), self.height())
    }

    /// Its ancestor at `height`, or itself if it is no higher.
    pub fn up_to(self, height: Height) -> Self {
        (height..self.height()).fold(self, |block, _| block.parent())
    }

    /// Whether it is `other`, or a descendant of it.
    pub fn extends(self, other: Self) -> bool {
        self.up_to(other.height()) == other
    }
}

/// Reads as a path: `/1a/1a>` is a view's second block, and its last. Each further `>` is a view that
/// it skips. A `*` marks a block made after a wipe.
impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (1..=self.height()).try_for_each(|height| {
            let Link { view, views_ended, wipes, contents } = self.up_to(height).link();
            write!(f, "/{view}{}{}", char::from(b'a' + contents), "*".repeat(wipes.into()))?;
            f.write_str(&">".repeat(views_ended.into()))
        })
    }
}
