//! Counts what members say about the lanes of recent blocks.

use std::collections::BTreeMap;

use larkspur_chain::BlockId;
use larkspur_proof::{Digest, Height, MemberId, MemberSet};

use crate::tally::ByHeight;

/// One kind of claim, of which a lane needs a fixed number.
pub(crate) struct Claims {
    needed: usize,
    /// For each height, the block that each member last named, and all that it has claimed of it.
    claims: ByHeight<(Digest, MemberSet)>,
    /// The lanes that have had enough. That takes an honest member's claim, which bounds the blocks here.
    enough: BTreeMap<BlockId, MemberSet>,
}

impl Claims {
    /// `needed` must be over f.
    pub fn new(needed: usize, sequenced: Height) -> Self {
        Self { needed, claims: ByHeight::new(sequenced), enough: BTreeMap::new() }
    }

    pub fn add(&mut self, from: MemberId, block: BlockId, lanes: MemberSet) {
        let Some(claims) = self.claims.at_mut(block.height) else { return };
        let known = claims.get(&from).filter(|(digest, _)| *digest == block.digest);
        let all = known.map_or(lanes, |(_, known)| known.union(lanes));
        claims.insert(from, (block.digest, all));
        if claims.len() >= self.needed && !self.lacking(block, lanes).is_empty() {
            let enough = in_at_least(self.needed, self.of(block).map(|(_, lanes)| lanes));
            if !enough.is_empty() {
                let known = self.enough.entry(block).or_default();
                *known = known.union(enough);
            }
        }
    }

    /// Each member that has made a claim about this block, and the lanes that it has named.
    pub fn of(&self, block: BlockId) -> impl Iterator<Item = (MemberId, MemberSet)> {
        let claims = self.claims.at(block.height).filter(move |(_, it)| it.0 == block.digest);
        claims.map(|(member, &(_, lanes))| (member, lanes))
    }

    /// The members that have named one lane of it.
    pub fn naming(&self, block: BlockId, lane: MemberId) -> MemberSet {
        self.of(block).filter(|(_, lanes)| lanes.contains(lane)).map(|(member, _)| member).collect()
    }

    /// Those of `lanes` that too few members have named.
    pub fn lacking(&self, block: BlockId, lanes: MemberSet) -> MemberSet {
        lanes.difference(self.enough.get(&block).copied().unwrap_or_default())
    }

    pub fn forget_up_to(&mut self, sequenced: Height) {
        self.claims.raise_floor(sequenced);
        self.enough.retain(|block, _| block.height > sequenced);
    }
}

/// The lanes that are in at least `count` of the `sets`. It counts for all lanes at once, in binary:
/// `digits[i]` has bit i of each lane's count. Counts begin at 256 − `count`, so those that get there overflow.
fn in_at_least(count: usize, sets: impl Iterator<Item = MemberSet>) -> MemberSet {
    let start = 256 - count;
    let mut digits: [u128; 8] = std::array::from_fn(|i| u128::MAX * (start >> i & 1) as u128);
    let mut overflowed = 0;
    for MemberSet(mut carry) in sets {
        for digit in &mut digits {
            (*digit, carry) = (*digit ^ carry, *digit & carry);
        }
        overflowed |= carry;
    }
    MemberSet(overflowed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counting_in_binary_agrees_with_counting_lane_by_lane() {
        // Lane k is in k of the sets.
        let sets = || (1..128).map(|nth| MemberSet(u128::MAX << nth));
        for count in 1..128 {
            assert_eq!(in_at_least(count, sets()), MemberSet(u128::MAX << count));
        }
    }

    #[test]
    fn a_member_counts_once_for_a_lane_and_only_for_the_block_that_it_names() {
        let [block, rival] =
            [1, 2].map(|it| BlockId { height: Height(1), digest: Digest([it; 32]) });
        let (mut claims, both) = (Claims::new(2, Height(0)), MemberSet(0b11));
        for (from, id, lanes) in [(0, block, 0b01), (0, block, 0b11), (1, rival, 0b11)] {
            claims.add(MemberId(from), id, MemberSet(lanes));
            assert_eq!([block, rival].map(|id| claims.lacking(id, both)), [both; 2]);
        }
        claims.add(MemberId(1), block, MemberSet(0b10));
        assert_eq!([block, rival].map(|id| claims.lacking(id, both)), [MemberSet(0b01), both]);
    }
}
