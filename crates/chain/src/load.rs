//! The measure of how much a bundle, a block or a lane holds.

use std::{
    iter::Sum,
    ops::{Add, AddAssign, SubAssign},
};

use bytes::Bytes;
use larkspur_proof::{
    Committee, Error, Transaction,
    codec::{self, Codec},
};

/// An amount of transactions. Both numbers are bounded, as either can exhaust a member. Compare
/// loads with [`Self::fits`]: they are ordered only so that bundles' names can be keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Load {
    /// How many.
    pub transactions: usize,
    /// Their encoded size.
    pub bytes: usize,
}

impl Load {
    /// One transaction's load.
    pub fn of(transaction: &Transaction) -> Self {
        Self { transactions: 1, bytes: transaction.bytes().len() }
    }

    /// The most that one member holds in its own lanes, unsequenced. Any quorum together can hold
    /// 480,000 transactions, so that 300,000 fit with f members down and the load uneven.
    pub fn lane_limit(committee: &Committee) -> Self {
        Self { transactions: 480_000 / committee.quorum(), bytes: (192 << 20) / committee.quorum() }
    }

    /// So many parts of it, by each number.
    #[must_use]
    pub fn scaled(self, parts: u64, of: u64) -> Self {
        let scale = |amount: usize| (amount as u64 * parts / of) as usize;
        Self { transactions: scale(self.transactions), bytes: scale(self.bytes) }
    }

    /// As much of it as fits `limit`, by each number.
    #[must_use]
    pub fn within(self, limit: Self) -> Self {
        self.saturating_sub(self.saturating_sub(limit))
    }

    /// What is left after `other`, by each number.
    #[must_use]
    pub fn saturating_sub(self, other: Self) -> Self {
        Self {
            transactions: self.transactions.saturating_sub(other.transactions),
            bytes: self.bytes.saturating_sub(other.bytes),
        }
    }

    /// Whether both numbers are within `limit`'s.
    pub fn fits(self, limit: Self) -> bool {
        self.transactions <= limit.transactions && self.bytes <= limit.bytes
    }
}

impl Codec for Load {
    fn write(&self, out: &mut Vec<u8>) {
        codec::length(self.transactions).write(out);
        codec::length(self.bytes).write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        Ok(Self { transactions: u32::read(input)? as usize, bytes: u32::read(input)? as usize })
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), Add::add)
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
