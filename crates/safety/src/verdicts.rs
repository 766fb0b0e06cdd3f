//! Which clients' signatures count as valid (K2).
//!
//! Whether a signature is valid is a fact, the same for everyone, so consensus need not wait for
//! it. A member learns the fact by the time that the block commits: by its own check, or from f+1 others, of
//! whom at least one is honest. They say so in claims, or by acknowledging a bulk bundle (`witnesses.rs`).
//! Who checks what, and when, is up to the caller.

use std::sync::Arc;

use larkspur_chain::{BlockId, Bundle, BundleRef, Lane, LaneSet};
use larkspur_proof::{Committee, Digest, Height, MemberId, Transaction};

use crate::{Node, tally::ByHeight, witnesses::Witnesses};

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

/// What this member knows of one bundle (K2): whether it is good, if its own `finding` or its
/// `witnesses` say (K5).
pub(crate) fn known(
    name: &BundleRef,
    finding: Option<Finding>,
    witnesses: &Witnesses,
) -> Option<bool> {
    let found = finding.filter(|it| it.name == *name).map(|it| it.is_good);
    found.or_else(|| witnesses.is_good(name).then_some(true))
}

/// A lane's part of a block is good once every bundle in it is known to be good, and bad once any is
/// known not to be (K2).
pub(crate) fn record(
    node: &mut Node,
    witnesses: &Witnesses,
    finding_of: impl Fn(&BundleRef) -> Option<Finding>,
) {
    let open = open_lanes(node);
    let (mut not_good, mut bad) = (LaneSet::default(), LaneSet::default());
    for name in node.block().bundles.iter().filter(|name| open.contains(name.lane)) {
        let is_good = known(name, finding_of(name), witnesses);
        if is_good != Some(true) {
            not_good.insert(name.lane);
        }
        if is_good == Some(false) {
            bad.insert(name.lane);
        }
    }
    node.good_lanes = node.good_lanes | (open - not_good);
    node.bad_lanes = node.bad_lanes | bad;
}

/// The lanes of a block that only claims can have decided so far.
fn open_lanes(node: &Node) -> LaneSet {
    node.block().lanes() - node.good_lanes - node.bad_lanes
}

/// The lanes of a block in which no bad signature has been found so far.
pub fn unrefuted_lanes(node: &Node) -> LaneSet {
    node.block().lanes() - node.bad_lanes
}

/// What other members say that they know to be good.
pub struct Verdicts {
    max_faulty: usize,
    /// The block, and the lanes in it, that each member says are good.
    claims: ByHeight<(Digest, LaneSet)>,
}

impl Verdicts {
    pub fn new(committee: &Committee, sequenced: Height) -> Self {
        Self { max_faulty: committee.max_faulty(), claims: ByHeight::new(sequenced) }
    }

    pub fn add_claim(&mut self, from: MemberId, block: BlockId, lanes: LaneSet) {
        if let Some(claims) = self.claims.at_mut(block.height) {
            let known = claims.get(&from).filter(|(digest, _)| *digest == block.digest);
            let known = known.map(|(_, known)| *known).unwrap_or_default();
            claims.insert(from, (block.digest, known | lanes));
        }
    }

    /// The verdict on signatures (K2): a lane is decided once this member knows of each of its bundles,
    /// or f+1 others say that it is good.
    pub fn undecided_lanes(&self, id: BlockId, node: &Node) -> LaneSet {
        let claims = self.claims.at(id.height);
        let claims: Vec<_> = claims.filter(|(_, (digest, _))| *digest == id.digest).collect();
        let is_undecided = |&lane: &Lane| {
            let witnesses = claims.iter().filter(|(_, (_, lanes))| lanes.contains(lane));
            witnesses.count() <= self.max_faulty
        };
        open_lanes(node).iter().filter(is_undecided).collect()
    }

    /// The good lanes of a block, once it is derivable and every lane in it is decided.
    pub fn good_lanes(&self, id: BlockId, node: &Node) -> Option<LaneSet> {
        let is_decided =
            node.contents().is_derivable() && self.undecided_lanes(id, node).is_empty();
        is_decided.then(|| unrefuted_lanes(node))
    }

    pub fn forget_up_to(&mut self, sequenced: Height) {
        self.claims.raise_floor(sequenced);
    }
}
