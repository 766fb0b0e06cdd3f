//! The protocol's version, and every constant that decides whether a block is valid or gets a vote.
//!
//! Members that disagreed on one of these could stall the committee, so none of them is a setting.
//! They are part of the version: members refuse links to peers of another version, and a test fails
//! if a constant changes while the version does not. Limits that a network chooses for itself are
//! in its committee file.

use larkspur_proof::Committee;

use crate::Load;

/// Covers these constants, the rules of validity, and the messages between members.
pub const PROTOCOL_VERSION: u8 = 11;

/// The most bundles that one block names.
pub const BLOCK_BUNDLES: usize = 1024;
/// The most recovery nonces in one block: one for each member of the largest committee.
pub const BLOCK_RECOVERY_NONCES: usize = 128;
/// The most blocks in one view. It bounds what a Byzantine leader can commit however long the
/// deadline is, and is over 2 ms a block in a term of 10 s.
pub const VIEW_BLOCKS: u32 = 4096;
/// How far a block's log time may be ahead of a voter's clock.
pub const LOG_TIME_AHEAD_MS: u64 = 2_000;
/// How far it may be behind.
pub const LOG_TIME_BEHIND_MS: u64 = 5_000;
/// The most views that a block may skip and still get a vote (T7). Its voters sit out all of them
/// even if it gets no QC (V1), so skips are short, and further leaders cost a message delay each.
pub const LONGEST_SKIP: usize = 6;

/// The most views that one block skips: the longest run that f members can lead, which is at the end
/// of one rotation and the start of the next.
pub fn max_skipped_views(committee: &Committee) -> usize {
    2 * committee.max_faulty()
}

impl Load {
    /// The most in one bundle. The largest transaction that any network allows fits.
    pub const BUNDLE_LIMIT: Self = Self { transactions: 1024, bytes: 256 << 10 };
    /// The most in one block's bundles. With a full round of forced transactions, it fits in a batch.
    pub const BLOCK_LIMIT: Self = Self { transactions: 32_768, bytes: 8 << 20 };
    /// What a block may always hold. A larger one gets votes only under a load that needs it (E7).
    pub const BASE_BLOCK: Self = Self { transactions: 8192, bytes: 2 << 20 };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, raise [`PROTOCOL_VERSION`] before updating the other numbers.
    #[test]
    fn the_constants_are_those_of_this_version() {
        let loads = [Load::BUNDLE_LIMIT, Load::BASE_BLOCK, Load::BLOCK_LIMIT]
            .map(|it| (it.transactions, it.bytes));
        assert_eq!(PROTOCOL_VERSION, 11);
        assert_eq!((BLOCK_BUNDLES, BLOCK_RECOVERY_NONCES, VIEW_BLOCKS), (1024, 128, 4096));
        assert_eq!((LOG_TIME_AHEAD_MS, LOG_TIME_BEHIND_MS), (2_000, 5_000));
        assert_eq!(LONGEST_SKIP, 6);
        assert_eq!(loads, [(1024, 256 << 10), (8192, 2 << 20), (32_768, 8 << 20)]);
    }
}
