//! Which clients' signatures count as valid (K2).
//!
//! Whether a signature is valid is a fact, the same for everyone, so consensus need not wait for
//! it. A member learns the fact while the block commits: by its own check, or from f+1 others, of
//! whom at least one is honest. Who checks what, and when, is up to the caller.

use std::sync::Arc;

use larkspur_chain::{BlockId, Bundle};
use larkspur_proof::{Committee, Digest, Height, MemberId, MemberSet, Transaction};

use crate::{Node, tally::ByHeight};

/// Some lanes' bundles in one block, whose clients' signatures this member must check.
#[derive(Debug)]
pub struct Check {
    block: BlockId,
    bundles: Vec<Arc<Bundle>>,
    /// Whether the bundles were known to come from their lanes' members when the check began.
    is_authentic: bool,
}

/// The result of a [`Check`].
#[derive(Debug)]
pub struct Checked {
    block: BlockId,
    good: MemberSet,
    bad: MemberSet,
    is_authentic: bool,
}

impl Check {
    /// The check of these lanes in a block, or `None` if it has none of them, or lacks what that takes.
    pub fn new(node: &Node, block: BlockId, lanes: MemberSet) -> Option<Self> {
        let bundles =
            node.contents().bundles().filter(|it| lanes.contains(it.name().lane.member()));
        let bundles: Vec<_> = bundles.cloned().collect();
        let is_needed = node.contents().is_checkable(lanes) && !bundles.is_empty();
        is_needed.then(|| Self { block, bundles, is_authentic: node.is_authentic() })
    }

    /// How many signatures there are.
    pub fn transactions(&self) -> usize {
        self.bundles.iter().map(|bundle| bundle.transactions().len()).sum()
    }

    /// Checks all at once, and lane by lane only if that fails.
    pub fn run(self, mut all_good: impl FnMut(Vec<&Transaction>) -> bool) -> Checked {
        let mut passes = |lanes: MemberSet| {
            let bundles =
                self.bundles.iter().filter(|bundle| lanes.contains(bundle.name().lane.member()));
            all_good(bundles.flat_map(|bundle| bundle.transactions()).collect())
        };
        let lanes: MemberSet =
            self.bundles.iter().map(|bundle| bundle.name().lane.member()).collect();
        let good = match passes(lanes) {
            true => lanes,
            false => lanes.iter().filter(|&lane| passes([lane].into_iter().collect())).collect(),
        };
        let bad = MemberSet(lanes.0 & !good.0);
        Checked { block: self.block, good, bad, is_authentic: self.is_authentic }
    }
}

impl Checked {
    /// The block.
    pub fn block(&self) -> BlockId {
        self.block
    }

    /// The members proven to have put an invalid signature in their own lanes. A leader can make
    /// up bundles for any lane, and those prove nothing.
    pub fn forgers(&self) -> MemberSet {
        if self.is_authentic { self.bad } else { MemberSet::default() }
    }

    pub(crate) fn record_in(&self, node: &mut Node) {
        node.good_lanes.0 |= self.good.0;
        node.bad_lanes.0 |= self.bad.0;
    }
}

/// The lanes of a block in which no bad signature has been found so far.
pub fn unrefuted_lanes(node: &Node) -> MemberSet {
    MemberSet(node.block().lanes().0 & !node.bad_lanes.0)
}

/// What other members say that they have checked.
pub struct Verdicts {
    max_faulty: usize,
    /// The block, and the lanes in it, that each member says are good.
    claims: ByHeight<(Digest, MemberSet)>,
}

impl Verdicts {
    pub fn new(committee: &Committee, sequenced: Height) -> Self {
        Self { max_faulty: committee.max_faulty(), claims: ByHeight::new(sequenced) }
    }

    pub fn add_claim(&mut self, from: MemberId, block: BlockId, lanes: MemberSet) {
        if let Some(claims) = self.claims.at_mut(block.height) {
            let known = claims.get(&from).filter(|(digest, _)| *digest == block.digest);
            let known = known.map_or(0, |(_, known)| known.0);
            claims.insert(from, (block.digest, MemberSet(known | lanes.0)));
        }
    }

    /// The verdict on signatures (K2): a lane is decided once this member has checked it, or f+1
    /// others say that it is good.
    pub fn undecided_lanes(&self, id: BlockId, node: &Node) -> MemberSet {
        let claims = self.claims.at(id.height);
        let claims: Vec<_> = claims.filter(|(_, (digest, _))| *digest == id.digest).collect();
        let is_undecided = |&lane: &MemberId| {
            let witnesses = claims.iter().filter(|(_, (_, lanes))| lanes.contains(lane));
            witnesses.count() <= self.max_faulty
        };
        let unchecked = MemberSet(node.block().lanes().0 & !node.good_lanes.0 & !node.bad_lanes.0);
        unchecked.iter().filter(is_undecided).collect()
    }

    /// The good lanes of a block, once it is derivable and every lane in it is decided.
    pub fn good_lanes(&self, id: BlockId, node: &Node) -> Option<MemberSet> {
        let is_decided =
            node.contents().is_derivable() && self.undecided_lanes(id, node).is_empty();
        is_decided.then(|| unrefuted_lanes(node))
    }

    pub fn forget_up_to(&mut self, sequenced: Height) {
        self.claims.raise_floor(sequenced);
    }
}
