//! What the honest members hold and have sent, and how far the lane is ordered.

use arrayvec::ArrayVec;

use super::bundle::{self, Bundle, Bundles};

/// For how many blocks an acknowledgement counts. Two is the least that outlasts a fresh block.
pub const LEASE: usize = 2;
/// The honest members of a committee of seven.
pub const MOST_HONEST: usize = 5;

/// Element k has the bundles that were named with a stamp at most k blocks old. Stamps are kept as
/// ages, so the states are finite however long the log grows.
pub type Stamped = [Bundles; LEASE];

/// How far the write of a bundle has come, before it is on both disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    Memory,
    DataDisk,
}

/// What is left to do for a member that came back with an empty or old disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Refill {
    /// How many more blocks must commit.
    pub blocks: u8,
    /// The bundles that it must hold, unless they settle.
    pub owed: Bundles,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    /// The bundles in both its data directory and its mirror.
    pub disks: Bundles,
    pub writing: Option<(Bundle, Stage)>,
    /// While this is set, the member counts as a lost disk.
    pub refill: Option<Refill>,
    /// What it has sent. No fault takes a message back.
    pub acknowledged: Stamped,
    pub reported: Stamped,
    /// The blocks that it has voted for at each open height, as bits for their indexes in `BLOCKS`.
    pub votes: [u8; 2],
    /// With `forget`: its acknowledgements from before its start, which only an unaware member counts.
    pub forgotten: Bundles,
    /// With `forget`: whether it has not heard of the last start.
    pub is_unaware: bool,
}

impl Member {
    /// All that it could serve now. A crash may come at any time, so a promise about these copies
    /// holds only if they are durable.
    pub fn copies(&self) -> Bundles {
        self.disks | self.writing.map_or(0, |(bundle, _)| bundle.bit())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The honest members. The Byzantine ones keep nothing, and say whatever does most harm.
    pub members: ArrayVec<Member, MOST_HONEST>,
    pub committed: Bundles,
    pub settled: Bundles,
    /// The uncommitted block, if any, whose children are open to votes.
    pub parent: Option<&'static [Bundle]>,
}

impl State {
    pub fn count(&self, is_counted: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| is_counted(member)).count()
    }

    pub fn lost_disks(&self) -> usize {
        self.count(|member| member.refill.is_some())
    }

    pub fn holders(&self, bundle: Bundle) -> usize {
        self.count(|member| bundle.is_in(member.copies()))
    }

    pub fn unsettled(&self) -> Bundles {
        self.committed & !self.settled
    }

    /// The bundles whose cursors the log has filled, with them or with rivals.
    pub fn passed(&self) -> Bundles {
        bundle::passed(self.committed)
    }

    /// For each open height, how many uncommitted blocks come before it, and the lane up to there.
    pub fn open_heights(&self) -> impl Iterator<Item = (usize, Bundles)> + use<> {
        let after_parent = self.parent.map(|parent| self.committed | bundle::set_of(parent));
        [Some(self.committed), after_parent].into_iter().flatten().enumerate()
    }
}
