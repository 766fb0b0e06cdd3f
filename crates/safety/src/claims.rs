//! Counts what members say about the lanes of recent blocks.

use larkspur_chain::BlockId;
use larkspur_proof::{Digest, Height, MemberId, MemberSet};

use crate::tally::ByHeight;

/// One kind of claim. For each height, a member's claims count only for the block that it last named.
pub(crate) struct Claims(ByHeight<(Digest, MemberSet)>);

impl Claims {
    pub fn new(sequenced: Height) -> Self {
        Self(ByHeight::new(sequenced))
    }

    pub fn add(&mut self, from: MemberId, block: BlockId, lanes: MemberSet) {
        if let Some(claims) = self.0.at_mut(block.height) {
            let known = claims.get(&from).filter(|(digest, _)| *digest == block.digest);
            let lanes = known.map_or(lanes, |(_, known)| known.union(lanes));
            claims.insert(from, (block.digest, lanes));
        }
    }

    /// Each member that has made a claim about this block, and the lanes that it has named.
    pub fn of(&self, block: BlockId) -> impl Iterator<Item = (MemberId, MemberSet)> {
        let claims = self.0.at(block.height).filter(move |(_, it)| it.0 == block.digest);
        claims.map(|(member, &(_, lanes))| (member, lanes))
    }

    /// Those of `lanes` that fewer than `needed` members have named.
    pub fn short_of(&self, needed: usize, block: BlockId, lanes: MemberSet) -> MemberSet {
        if lanes.is_empty() {
            return lanes;
        }
        let claims = Vec::from_iter(self.of(block).map(|(_, lanes)| lanes));
        let is_short = |&lane: &MemberId| {
            let witnesses = claims.iter().filter(|lanes| lanes.contains(lane));
            witnesses.count() < needed
        };
        lanes.iter().filter(is_short).collect()
    }

    pub fn forget_up_to(&mut self, sequenced: Height) {
        self.0.raise_floor(sequenced);
    }
}
