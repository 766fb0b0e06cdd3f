//! Limits that grow with the load (E7, L8).
//!
//! Larger blocks put more data inside a leader's deadline. So a full block is what the log has lately
//! grown by in a fixed time, which this member's link, disk and CPU have thereby shown that they can
//! carry. Up to about 170,000 ordinary transactions a second, it is [`Load::BASE_BLOCK`].

use std::collections::VecDeque;

use larkspur_chain::BlockId;
use larkspur_safety::Safety;

use crate::{
    Load,
    limits::{PIPELINE_BLOCKS, UNCERTIFIED_BLOCKS},
};

/// A full block holds this much of the rate. The blocks that a leader may have in flight then carry
/// about three times the rate, so they do not hold back a load that rises.
const BLOCK_MS: u64 = 32;
/// The rate is a mean over this time.
const SPAN_MS: u64 = 500;
/// A peak is forgotten over this time, so that it outlasts a few failed views.
const MEMORY_MS: u64 = 10_000;

/// The two clocks when a batch joined the log.
#[derive(Clone, Copy)]
pub struct Appending {
    pub now_ms: u64,
    pub log_time_ms: u64,
}

/// The most that the log, or one lane of it, has lately grown by within some span of time.
#[derive(Default)]
pub struct Growth {
    /// The batches of the last span, oldest first. Log time rises with each, which bounds them.
    batches: VecDeque<(Appending, Load)>,
    /// The most that they have lately held, and when.
    transactions: Peak,
    bytes: Peak,
}

/// The log's growth within [`SPAN_MS`].
#[derive(Default)]
pub struct Scale(Growth);

#[derive(Clone, Copy, Default)]
struct Peak {
    amount: usize,
    at_ms: u64,
}

impl Peak {
    fn remembered(self, now_ms: u64) -> usize {
        let left_ms = (self.at_ms + MEMORY_MS).saturating_sub(now_ms);
        (self.amount as u64 * left_ms / MEMORY_MS) as usize
    }

    fn raise(&mut self, amount: usize, now_ms: u64) {
        if amount >= self.remembered(now_ms) {
            *self = Self { amount, at_ms: now_ms };
        }
    }
}

impl Growth {
    /// A batch counts only while it is recent by both clocks. A member that works off a backlog sees
    /// old batches in quick succession, and a leader can hold log time back.
    pub fn add(&mut self, at: Appending, load: Load, span_ms: u64) {
        self.batches.push_back((at, load));
        let is_old = |(then, _): &mut (Appending, Load)| {
            (at.now_ms - then.now_ms).max(at.log_time_ms.abs_diff(then.log_time_ms)) >= span_ms
        };
        while self.batches.pop_front_if(is_old).is_some() {}
        let recent: Load = self.batches.iter().map(|&(_, load)| load).sum();
        self.transactions.raise(recent.transactions, at.now_ms);
        self.bytes.raise(recent.bytes, at.now_ms);
    }

    pub fn peak(&self, now_ms: u64) -> Load {
        let [transactions, bytes] = [self.transactions, self.bytes].map(|it| it.remembered(now_ms));
        Load { transactions, bytes }
    }
}

impl Scale {
    pub fn on_appended(&mut self, load: Load, log_time_ms: u64, now_ms: u64) {
        self.add(Appending { now_ms, log_time_ms }, load);
    }

    fn add(&mut self, at: Appending, load: Load) {
        self.0.add(at, load, SPAN_MS);
    }

    /// The most that this member puts in a block.
    pub fn full_block(&self, now_ms: u64) -> Load {
        let (base, most, peak) = (Load::BASE_BLOCK, Load::BLOCK_LIMIT, self.0.peak(now_ms));
        let part = |amount: usize| (amount as u64 * BLOCK_MS / SPAN_MS) as usize;
        Load {
            transactions: part(peak.transactions).clamp(base.transactions, most.transactions),
            bytes: part(peak.bytes).clamp(base.bytes, most.bytes),
        }
    }
}

/// Large blocks (E7): leaves those blocks of a linked `path` that a voter works on. A leader whose
/// blocks are larger than this member's `full` one gets votes for fewer at a time, so it can put no
/// more in flight by that.
pub fn cut_to_room(full: Load, safety: &Safety, path: &mut Vec<BlockId>) {
    let high = safety.signer().high_qc().ballot.rank();
    let mut view = safety.tree().root().ballot.view;
    let blocks = path.iter().map(|id| {
        let block = safety.tree().get(id).expect("it is linked").block();
        // Only a view's first block may be able to commit those before it, and so to make room (E5).
        let opens_view = std::mem::replace(&mut view, block.view) < block.view;
        (block.load(), opens_view || block.rank() <= high)
    });
    path.truncate(blocks_with_room(full, blocks));
}

/// Takes each block's load, and whether it has a QC or counts as having one.
fn blocks_with_room(full: Load, chain: impl IntoIterator<Item = (Load, bool)>) -> usize {
    let (mut all, mut without_qc) = ((0, Load::default()), (0, Load::default()));
    let fits = |(count, sum): &mut (u64, Load), load: Load, least_blocks: u64| {
        (*count, *sum) = (*count + 1, *sum + load);
        let blocks = least_blocks.max(*count) as usize;
        sum.fits(Load { transactions: blocks * full.transactions, bytes: blocks * full.bytes })
    };
    let has_room = |&(load, has_qc): &(Load, bool)| {
        let fits_all = fits(&mut all, load, 2 * UNCERTIFIED_BLOCKS);
        has_qc || (fits_all && fits(&mut without_qc, load, 2 * PIPELINE_BLOCKS))
    };
    chain.into_iter().take_while(has_room).count()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larkspur_chain::{Block, BundleRef, Cursor};

    use super::*;
    use crate::fixtures::Member;

    /// Appends 100 batches of `count` ordinary transactions, at these intervals of the two clocks.
    fn after_batches(count: usize, (local_ms, log_ms): (u64, u64)) -> (Scale, u64) {
        let (mut scale, load) =
            (Scale::default(), Load { transactions: count, bytes: count * 382 });
        for nth in 1..=100 {
            scale.add(Appending { now_ms: nth * local_ms, log_time_ms: nth * log_ms }, load);
        }
        (scale, 100 * local_ms)
    }

    #[test]
    fn a_block_grows_only_with_a_high_rate_and_falls_back_after_it() {
        let (scale, now_ms) = after_batches(160 * 25, (25, 25));
        assert_eq!(scale.full_block(now_ms), Load::BASE_BLOCK);
        let (scale, now_ms) = after_batches(500 * 25, (25, 25));
        assert_eq!(scale.full_block(now_ms), Load { transactions: 16_000, bytes: 16_000 * 382 });
        assert_eq!(scale.full_block(now_ms + 1_000).transactions, 14_400, "after a stall");
        assert_eq!(scale.full_block(now_ms + 7_000), Load::BASE_BLOCK);
        let (scale, now_ms) = after_batches(2_000 * 10, (10, 10));
        assert_eq!(scale.full_block(now_ms), Load::BLOCK_LIMIT);
    }

    #[test]
    fn neither_a_backlog_nor_a_log_time_that_is_held_back_passes_for_a_high_rate() {
        for intervals_ms in [(1, 32), (32, 1)] {
            let (scale, now_ms) = after_batches(5_000, intervals_ms);
            assert_eq!(scale.full_block(now_ms), Load::BASE_BLOCK, "{intervals_ms:?}");
        }
    }

    #[test]
    fn larger_blocks_put_no_more_in_flight_and_one_of_them_always_has_room() {
        let (base, most) = (Load::BASE_BLOCK, Load::BLOCK_LIMIT);
        // The voter's full block, the leader's, how many of 60 have QCs, and how many have room.
        let table = [
            (base, base, 0, 60),
            (most, most, 0, 60),
            (base, most, 0, 4),
            (base, most, 5, 9),
            (base, most, 10, 12),
            (base, most, 30, 30),
        ];
        for (full, load, with_qc, expected) in table {
            let chain = (0..60).map(|nth| (load, nth < with_qc));
            assert_eq!(blocks_with_room(full, chain), expected, "{with_qc} have QCs");
        }
    }

    #[test]
    fn a_voter_that_has_seen_no_load_takes_up_a_views_first_block_and_four_more_of_the_largest() {
        let mut member = Member::leader_of(1);
        member.set_time(1_000);
        let mut block = Block::clone(&member.propose()[0]);
        let name = |sequence| BundleRef {
            cursor: Cursor { incarnation: 1, sequence },
            load: Load::BUNDLE_LIMIT,
            ..BundleRef::default()
        };
        for nth in 0..16 {
            block.bundles = (32 * nth..32 * (nth + 1)).map(name).collect();
            member.safety.tree_mut().insert(Arc::new(block.clone()));
            (block.parent, block.log_time_ms) = (block.id(), block.log_time_ms + 1);
        }
        let mut path = member.safety.tree_mut().link(block.parent).unwrap_or_default();
        assert_eq!((path.len(), block.load()), (16, Load::BLOCK_LIMIT));
        cut_to_room(member.cx.full_block(), &member.safety, &mut path);
        assert_eq!(path.len(), 5);
    }
}
