//! Which holders acknowledge this member's bundles, and then do not claim to have stored them (J3).
//!
//! Only committed blocks count. A faulty leader can show any other to a few members alone, and honest
//! holders would then seem to be at fault.

use std::collections::VecDeque;

use larkspur_chain::BlockId;
use larkspur_proof::{MemberId, MemberSet};

/// An honest member that is a little behind skips a block now and then. So a missed claim counts as this
/// many made ones, and a holder may miss one in five.
const MISS: u32 = 4;
/// It has lapsed after four in a row.
const LAPSED: u32 = 4 * MISS;
/// More blocks than a deadline sees, unless the member is catching up. Older ones are let off.
const MOST_BLOCKS: usize = 256;

struct Awaited {
    block: BlockId,
    since_ms: u64,
    owing: MemberSet,
    claimed: MemberSet,
}

pub struct Claims {
    /// Oldest first.
    awaited: VecDeque<Awaited>,
    /// By member.
    scores: Vec<u32>,
}

impl Claims {
    pub fn new(size: usize) -> Self {
        Self { awaited: VecDeque::new(), scores: vec![0; size] }
    }

    /// A block that names this lane is committed. Some holders owe a claim, and some have made one.
    pub fn on_committed(
        &mut self,
        block: BlockId,
        (owing, claimed): (MemberSet, MemberSet),
        now_ms: u64,
    ) {
        if self.awaited.len() == MOST_BLOCKS {
            self.awaited.pop_front();
        }
        self.awaited.push_back(Awaited { block, since_ms: now_ms, owing, claimed });
    }

    pub fn on_claim(&mut self, from: MemberId, block: BlockId) {
        let is_not_older = |it: &&mut Awaited| it.block.height >= block.height;
        let newer = self.awaited.iter_mut().rev().take_while(is_not_older);
        newer.filter(|it| it.block == block).for_each(|it| _ = it.claimed.insert(from));
    }

    /// Judges the blocks that were committed by `then_ms`, and returns the holders that have lapsed.
    pub fn take_lapsed(&mut self, then_ms: u64) -> MemberSet {
        let mut lapsed = MemberSet::default();
        while let Some(block) = self.awaited.pop_front_if(|it| it.since_ms <= then_ms) {
            for member in block.owing.iter() {
                let score = &mut self.scores[member.index()];
                *score = if block.claimed.contains(member) {
                    score.saturating_sub(1)
                } else {
                    *score + MISS
                };
                if *score >= LAPSED {
                    *score = 0;
                    lapsed.insert(member);
                }
            }
        }
        lapsed
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Digest, Height};

    use super::*;

    #[test]
    fn a_holder_lapses_by_missing_claims_and_not_by_late_ones_or_a_few_gaps() {
        let (mut claims, mut lapsed) = (Claims::new(5), MemberSet::default());
        for nth in 1..100 {
            let block = BlockId { height: Height(nth), digest: Digest::ZERO };
            // Member 0 is prompt, 1 is late, 2 skips a sixth, 3 claims other blocks, and 4 owes nothing.
            claims.on_committed(block, (MemberSet(0b1111), MemberSet(1)), nth);
            claims.on_claim(MemberId(1), block);
            (0..nth % 6).for_each(|_| claims.on_claim(MemberId(2), block));
            claims.on_claim(MemberId(3), BlockId { digest: Digest([1; _]), ..block });
            lapsed = lapsed.union(claims.take_lapsed(nth.saturating_sub(10)));
            assert_eq!(lapsed, MemberSet(if nth < 14 { 0 } else { 0b1000 }), "block {nth}");
        }
    }
}
