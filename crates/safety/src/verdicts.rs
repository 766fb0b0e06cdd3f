//! Which clients' signatures count as valid (K2).
//!
//! Whether a signature is valid is a fact, the same for everyone, so consensus need not wait for
//! it. A member learns the fact by the time that the block commits: by its own check, or from f+1 others, of
//! whom at least one is honest. Who checks what, and when, is up to the caller.

use std::sync::Arc;

use larkspur_chain::{BlockId, Bundle, BundleRef};
use larkspur_proof::{Committee, Height, MemberId, MemberSet, Transaction};

use crate::{Node, claims::Claims};

/// Some bundles whose clients' signatures this member will check.
#[derive(Debug)]
pub struct Check(Vec<Arc<Bundle>>);

/// The result of a [`Check`].
#[derive(Debug)]
pub struct Checked(Vec<Finding>);

/// What this member's own check found in one bundle. Only [`Check::run`] makes one. A bundle's name
/// covers all of it, so a finding holds in every block that has that name.
#[derive(Clone, Copy, Debug)]
pub struct Finding {
    name: BundleRef,
    is_good: bool,
}

impl Check {
    /// The check of these bundles.
    pub fn new(bundles: Vec<Arc<Bundle>>) -> Self {
        Self(bundles)
    }

    /// How many signatures there are.
    pub fn transactions(&self) -> usize {
        self.0.iter().map(|bundle| bundle.transactions().len()).sum()
    }

    /// Checks all at once, and bundle by bundle only if that fails.
    pub fn run(self, mut all_good: impl FnMut(Vec<&Transaction>) -> bool) -> Checked {
        let are_all_good = all_good(self.0.iter().flat_map(|it| it.transactions()).collect());
        let finding = |bundle: &Arc<Bundle>| Finding {
            name: *bundle.name(),
            is_good: are_all_good || all_good(bundle.transactions().iter().collect()),
        };
        Checked(self.0.iter().map(finding).collect())
    }
}

impl Checked {
    /// One for each bundle, in the check's order.
    pub fn findings(&self) -> &[Finding] {
        &self.0
    }
}

impl Finding {
    /// The bundle.
    pub fn name(&self) -> &BundleRef {
        &self.name
    }

    /// Whether all of its clients' signatures are valid.
    pub fn is_good(&self) -> bool {
        self.is_good
    }
}

/// A lane's part of a block is good once every bundle in it was found good, and bad once any was not (K2).
pub(crate) fn record(node: &mut Node, finding_of: impl Fn(&BundleRef) -> Option<Finding>) {
    let lanes = node.contents().lanes();
    let (mut good, mut bad) = (lanes, MemberSet::default());
    for name in node.block().bundles.iter().filter(|name| lanes.contains(name.lane)) {
        let is_good = finding_of(name).filter(|it| it.name == *name).map(|it| it.is_good);
        if is_good != Some(true) {
            good.remove(name.lane);
        }
        if is_good == Some(false) {
            bad.insert(name.lane);
        }
    }
    node.good_lanes.0 |= good.0;
    node.bad_lanes.0 |= bad.0;
}

/// The lanes of a block in which no bad signature has been found so far.
pub fn unrefuted_lanes(node: &Node) -> MemberSet {
    node.contents().lanes().difference(node.bad_lanes)
}

/// Which lanes other members say are good.
pub struct Verdicts {
    claims: Claims,
}

impl Verdicts {
    pub fn new(committee: &Committee, sequenced: Height) -> Self {
        Self { claims: Claims::new(committee.max_faulty() + 1, sequenced) }
    }

    pub fn add_claim(&mut self, from: MemberId, block: BlockId, lanes: MemberSet) {
        self.claims.add(from, block, lanes);
    }

    /// The verdict on signatures (K2): a lane is decided once this member has checked it, or f+1
    /// others say that it is good.
    pub fn undecided_lanes(&self, id: BlockId, node: &Node) -> MemberSet {
        let unchecked = unrefuted_lanes(node).difference(node.good_lanes);
        self.claims.lacking(id, unchecked)
    }

    /// The members that say that one lane of a block is good.
    pub fn witnesses(&self, id: BlockId, lane: MemberId) -> MemberSet {
        self.claims.naming(id, lane)
    }

    /// The good lanes of a block, once it is derivable and every lane in it is decided.
    pub fn good_lanes(&self, id: BlockId, node: &Node) -> Option<MemberSet> {
        let is_decided =
            node.contents().is_derivable() && self.undecided_lanes(id, node).is_empty();
        is_decided.then(|| unrefuted_lanes(node))
    }

    pub fn forget_up_to(&mut self, sequenced: Height) {
        self.claims.forget_up_to(sequenced);
    }
}
