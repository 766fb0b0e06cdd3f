//! A header, named by its whole ancestry, so that equal chains are equal states.

use std::fmt;

use arrayvec::ArrayVec;

pub type View = u8;
/// Orders headers by view, then height.
pub type Rank = (View, u8);

/// The TC in a header's checkpoint. A Byzantine quorum can sign any, so these are the one that B7
/// asks for and its nearest misses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Opening {
    /// No TC, or one that does not verify.
    #[default]
    NoTc,
    /// For the view before the header's, naming its parent's rank.
    Valid,
    /// For the view before the header's, naming the next rank after its parent's.
    TooHigh,
    /// For the view before that, naming its parent's rank.
    TooOld,
}

/// What a header adds to its parent.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    pub view: View,
    pub opening: Opening,
    /// Whether it is its epoch's last header.
    pub closes: bool,
    /// Tells apart headers that differ only in their entries.
    pub contents: u8,
}

/// One [`Link`] for each height. The default is the genesis.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Header(ArrayVec<Link, { Header::MAX_HEIGHT }>);

impl Header {
    pub const MAX_HEIGHT: usize = 5;

    pub fn child(&self, link: Link) -> Self {
        Self(self.0.iter().copied().chain([link]).collect())
    }

    pub fn link(&self) -> Link {
        self.0.last().copied().unwrap_or_default()
    }

    pub fn parent(&self) -> Self {
        self.up_to(self.height().saturating_sub(1))
    }

    pub fn view(&self) -> View {
        self.link().view
    }

    pub fn height(&self) -> u8 {
        self.0.len() as u8
    }

    pub fn rank(&self) -> Rank {
        (self.view(), self.height())
    }

    /// Its ancestor at `height`, or itself if it is no higher.
    pub fn up_to(&self, height: u8) -> Self {
        Self(self.0.iter().copied().take(height.into()).collect())
    }

    /// Its history and itself, oldest first, without the genesis.
    pub fn chain(&self) -> impl Iterator<Item = Self> {
        (1..=self.height()).map(|height| self.up_to(height))
    }

    /// Whether it is `other`, or a descendant of it.
    pub fn extends(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }

    /// The view of the TC in its checkpoint, and the highest rank that the TC names.
    pub fn tc(&self) -> Option<(View, Rank)> {
        let (view, height) = self.parent().rank();
        match self.link().opening {
            Opening::NoTc => None,
            Opening::Valid => Some((self.view() - 1, (view, height))),
            Opening::TooHigh => Some((self.view() - 1, (view.max(1), height + 1))),
            Opening::TooOld => Some((self.view().saturating_sub(2), (view, height))),
        }
    }

    /// Whether no valid chain has both. Certificates may show less than this, but never more.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let leads_to = |earlier: &Self, later: &Self| {
            later.extends(earlier) && !earlier.link().closes && earlier.view() <= later.view()
        };
        !(self == other || leads_to(self, other) || leads_to(other, self))
    }
}

/// Reads as a path: `/1a/2b(Valid)` is a header of view 2 with a valid TC, whose parent is of view
/// 1. Letters tell rivals apart, and `.` marks an epoch's last header.
impl fmt::Debug for Header {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|&Link { view, opening, closes, contents }| {
            write!(f, "/{view}{}", char::from(b'a' + contents))?;
            if opening != Opening::NoTc {
                write!(f, "({opening:?})")?;
            }
            f.write_str(if closes { "." } else { "" })
        })
    }
}
