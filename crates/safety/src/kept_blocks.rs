//! Which certified blocks stay in memory, for peers that are a little behind (R8).

use std::collections::VecDeque;

use larkspur_chain::Load;
use larkspur_proof::Height;

/// The most that are kept below the newest.
const KEPT_BLOCKS: u64 = 16;
/// The most that they may hold in all beyond their batches. Transactions that get no position, such
/// as copies, cost their sender nothing, and a peer that lacks them is better served by the batch.
const KEPT_EXCESS: Load = Load { transactions: 32_768, bytes: 8 << 20 };

#[derive(Default)]
pub struct KeptBlocks {
    /// Each block's height, and by how much it exceeds its batch. Oldest first.
    excesses: VecDeque<(Height, Load)>,
}

impl KeptBlocks {
    /// Takes the loads of the newest certified block and its batch. Returns the lowest height to keep.
    pub fn on_certified(&mut self, height: Height, block: Load, batch: Load) -> Height {
        let excess = Load {
            transactions: block.transactions.saturating_sub(batch.transactions),
            bytes: block.bytes.saturating_sub(batch.bytes),
        };
        let lowest = Height(height.0.saturating_sub(KEPT_BLOCKS));
        self.excesses.retain(|&(kept, _)| kept >= lowest);
        let mut total = excess;
        let dropped = self.excesses.iter().rev().find(|&&(_, excess)| {
            total += excess;
            !total.fits(KEPT_EXCESS)
        });
        let lowest = dropped.map_or(lowest, |(dropped, _)| dropped.next());
        self.excesses.push_back((height, excess));
        lowest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Load = Load { transactions: 8_192, bytes: 2 << 20 };
    const ONE: Load = Load { transactions: 1, bytes: 256 };

    /// How many blocks are kept after each of these is certified.
    fn counts(loads: impl IntoIterator<Item = (Load, Load)>) -> Vec<u64> {
        let mut kept = KeptBlocks::default();
        let count = |(height, (block, batch))| {
            height + 1 - kept.on_certified(Height(height), block, batch).0
        };
        (100..).zip(loads).map(count).collect()
    }

    #[test]
    fn full_blocks_are_kept_if_their_transactions_got_positions() {
        assert_eq!(counts([(FULL, FULL); 40]), [17; 40]);
    }

    #[test]
    fn few_blocks_of_copies_are_kept_whether_the_copies_are_many_or_large() {
        for block in [Load { bytes: 1 << 20, ..FULL }, Load { transactions: 32, ..FULL }] {
            assert_eq!(counts([(block, ONE); 40])[4..], [4; 36]);
        }
    }

    #[test]
    fn the_newest_block_is_always_kept_and_the_count_recovers() {
        let huge = (KEPT_EXCESS + FULL, ONE);
        let counts = counts([(FULL, FULL), huge].into_iter().chain([(FULL, FULL); 17]));
        assert_eq!((counts[1], counts[18]), (1, 17));
    }
}
