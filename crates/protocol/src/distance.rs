//! How far apart the members are, which scales the limits on what is in flight (E7, L6).
//!
//! Those limits are for round trips of up to [`NEAR_MS`]. With round trips that are k times as long, the
//! same rate has k times as much in flight, and the leader's deadline is k times as long (T6). So blocks,
//! the window and the queue that it keeps are all k times as large.

use crate::Load;

/// The longest round trip of one continent.
const NEAR_MS: u64 = 80;
/// The base block then reaches the most that any block may hold (B5).
pub const MOST_TIMES: u64 = (Load::BLOCK_LIMIT.bytes / Load::BASE_BLOCK.bytes) as u64;

/// A quorum's round trip without load. The default is near.
#[derive(Clone, Copy, Debug, Default)]
pub struct Distance {
    pub round_trip_ms: u64,
}

impl Distance {
    /// What a time or an amount that suits one continent comes to at this distance.
    pub fn scale(self, amount: u64) -> u64 {
        amount * self.round_trip_ms.clamp(NEAR_MS, MOST_TIMES * NEAR_MS) / NEAR_MS
    }

    /// The same for a block, within [`Load::BLOCK_LIMIT`].
    pub fn scale_block(self, block: Load) -> Load {
        let scale = |amount: usize, most: usize| most.min(self.scale(amount as u64) as usize);
        Load {
            transactions: scale(block.transactions, Load::BLOCK_LIMIT.transactions),
            bytes: scale(block.bytes, Load::BLOCK_LIMIT.bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_follows_the_round_trip_beyond_one_continent_and_up_to_the_limit() {
        let mib = |round_trip_ms, block| Distance { round_trip_ms }.scale_block(block).bytes >> 20;
        assert_eq!([0, 80, 240, 1_000].map(|ms| mib(ms, Load::BASE_BLOCK)), [2, 2, 6, 8]);
        assert_eq!(mib(240, Load::BLOCK_LIMIT), 8);
    }
}
