//! The bounds on blocks and lanes. They are not settings, because votes depend on them.

use std::ops::{Add, AddAssign, SubAssign};

use larkspur_proof::{Committee, Transaction};

/// The most bundles that one block names.
pub const BLOCK_BUNDLES: usize = 1024;
/// The most markers in one block: one for each member of the largest committee.
pub const BLOCK_MARKERS: usize = 128;
/// The most unsequenced bundles in one lane. Further transactions wait for a bundle.
pub const LANE_BUNDLES: usize = 512;
/// How far a leader proposes past its newest QC. Voters allow twice as much.
pub const PIPELINE_BLOCKS: u64 = 8;
/// How many blocks the next leader proposes before the QC that starts its view.
pub const EARLY_BLOCKS: usize = 4;
/// How far past the certified log a leader proposes bundles. Voters allow twice as much, and wait
/// beyond that, so that ordering cannot run away from certification.
pub const UNCERTIFIED_BLOCKS: u64 = 24;
/// How far past its log a member keeps proposed blocks. They may all become drafts at once.
pub const UNSEQUENCED_BLOCKS: u64 = 200;
/// How far a block's log time may be ahead of a voter's time.
pub const FUTURE_MS: u64 = 2_000;
/// How far it may be behind.
pub const PAST_MS: u64 = 5_000;

/// An amount of transactions. Both numbers are bounded, as either can exhaust a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// How many.
    pub transactions: usize,
    /// Their encoded size.
    pub bytes: usize,
}

impl Load {
    /// The most in one bundle. The largest transaction that any network allows fits.
    pub const BUNDLE_LIMIT: Self = Self { transactions: 1024, bytes: 256 << 10 };
    /// The most in one block's bundles.
    pub const BLOCK_LIMIT: Self = Self { transactions: 8192, bytes: 2 << 20 };

    /// One transaction's load.
    pub fn of(transaction: &Transaction) -> Self {
        Self { transactions: 1, bytes: transaction.bytes().len() }
    }

    /// The most that one member holds in its own lane, unsequenced. Any quorum together can hold
    /// 480,000 transactions, so that 300,000 fit with f members down and the load uneven.
    pub fn lane_limit(committee: &Committee) -> Self {
        Self { transactions: 480_000 / committee.quorum(), bytes: (192 << 20) / committee.quorum() }
    }

    /// Whether both numbers are within `limit`'s.
    pub fn fits(self, limit: Self) -> bool {
        self.transactions <= limit.transactions && self.bytes <= limit.bytes
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            transactions: self.transactions + other.transactions,
            bytes: self.bytes + other.bytes,
        }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Self) {
        self.transactions -= other.transactions;
        self.bytes -= other.bytes;
    }
}
