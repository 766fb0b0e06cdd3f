//! The tree of blocks that grows from the last one sequenced, and which of them may get a vote (V7).

use std::{cell::OnceCell, collections::BTreeMap, sync::Arc};

use larkspur_chain::{
    Block, BlockId, Body, Bundle, BundleRef, ChainState, Contents, Halt, Manifest, Payloads,
    Statement, View,
    rules::{LOG_TIME_AHEAD_MS, LOG_TIME_BEHIND_MS},
};
use larkspur_proof::{Committee, Digest, Height, Inbox, MemberId, MemberSet, Signature};

use crate::{Authenticator, Tc, Verified, stored::Stored};

/// Why a block cannot be linked to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// This block, on the way, is not here.
    Missing(BlockId),
    /// It does not extend the log, or a block on the way is not valid.
    Conflict,
}

/// One block, and what this member knows about it.
#[derive(Debug)]
pub struct Node {
    contents: Contents,
    /// Known once the block is linked to the log, and only if it is valid.
    state: Option<Arc<ChainState>>,
    /// The parent's state, from which `state` was worked out.
    state_before: Option<Arc<ChainState>>,
    /// The authors' signatures of what other members relayed, until they are verified.
    unverified: Vec<(MemberId, Statement, Signature)>,
    /// One of those signatures was bad.
    is_forged: bool,
    /// The block's TC, if it has one that verifies. It is verified once at most.
    tc: OnceCell<Option<Verified<Tc>>>,
    /// What is on disk, or on the way there. Others may rely on that, so it is kept.
    stored: Stored,
    /// The lanes in which this member found every client's signature valid.
    pub(crate) good_lanes: MemberSet,
    /// The lanes in which it found an invalid one.
    pub(crate) bad_lanes: MemberSet,
    /// The lanes of this member's newest storage claim (V10), and of the newest that is synced.
    pub(crate) claimed_lanes: Option<MemberSet>,
    pub(crate) stored_lanes: MemberSet,
}

impl Node {
    fn new(contents: Contents) -> Self {
        let (state, unverified, is_forged, good_lanes, bad_lanes) = Default::default();
        let (state_before, tc, stored) = Default::default();
        let (claimed_lanes, stored_lanes) = Default::default();
        Self {
            contents,
            state,
            state_before,
            unverified,
            is_forged,
            tc,
            stored,
            good_lanes,
            bad_lanes,
            claimed_lanes,
            stored_lanes,
        }
    }

    /// The block.
    pub fn block(&self) -> &Arc<Block> {
        self.contents.block()
    }

    /// What has arrived of all that it names.
    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// Whether its first body is on disk, or on the way there.
    pub fn is_written(&self) -> bool {
        self.stored.is_written()
    }

    /// The lanes of which that goes for every payload. This member keeps those (S9).
    pub fn written_lanes(&self) -> MemberSet {
        self.stored.whole_lanes()
    }

    /// Whether it is derivable, and each bundle is known to come from its lane's member.
    pub fn is_authentic(&self) -> bool {
        self.contents.is_derivable() && self.unverified.is_empty() && !self.is_forged
    }

    /// The lanes in which this member found every client's signature valid.
    pub fn good_lanes(&self) -> MemberSet {
        self.good_lanes
    }

    /// The lanes in which it found an invalid one.
    pub fn bad_lanes(&self) -> MemberSet {
        self.bad_lanes
    }

    /// With fewer copies, the lanes that this member has not synced whole.
    pub(crate) fn unstored_lanes(&self) -> MemberSet {
        self.contents.lanes().difference(self.stored_lanes)
    }

    /// The block's TC, unless it has none or a quorum did not sign it.
    pub(crate) fn verified_tc(&self, authenticator: &mut Authenticator) -> Option<&Verified<Tc>> {
        self.tc.get_or_init(|| authenticator.tc(self.block().tc.clone()?)).as_ref()
    }

    /// Verifies the relayed bundles' signatures.
    pub(crate) fn authenticate(&mut self, authenticator: &mut Authenticator) {
        let relayed = std::mem::take(&mut self.unverified);
        if !relayed.is_empty() {
            self.is_forged |= !authenticator.all_signed(relayed);
        }
    }
}

/// The blocks that a member holds. Anyone may add to it, as a block is named by its hash.
pub struct BlockTree {
    committee: Arc<Committee>,
    /// The state after the last block sequenced.
    root: Arc<ChainState>,
    /// Also holds recent blocks behind the root, for peers that still need them.
    nodes: BTreeMap<BlockId, Node>,
}

impl BlockTree {
    /// Starts from the end of the log, with the blocks that were written before a restart.
    pub(crate) fn new(
        committee: Arc<Committee>,
        root: Arc<ChainState>,
        written: &[Body],
    ) -> Result<Self, Halt> {
        let mut nodes = BTreeMap::new();
        for body in written {
            let contents = Contents::from_body(body).map_err(|_| Halt::Unreadable("block"))?;
            let id = contents.block().id();
            let node = nodes.entry(id).or_insert_with(|| Node::new(contents.clone()));
            node.contents.fill_from(&contents);
            node.stored.recover(&contents, body.key == id.digest);
        }
        Ok(Self { committee, root, nodes })
    }

    /// The state after the last block sequenced.
    pub fn root(&self) -> &Arc<ChainState> {
        &self.root
    }

    /// That block's height.
    pub fn height(&self) -> Height {
        self.root.ballot.block.height
    }

    /// How many blocks are held.
    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    /// One block.
    pub fn get(&self, id: &BlockId) -> Option<&Node> {
        self.nodes.get(id)
    }

    /// The blocks that it holds of this height.
    pub(crate) fn at(&self, height: Height) -> impl Iterator<Item = &Node> {
        let from = self.nodes.range(BlockId { height, digest: Digest::ZERO }..);
        from.take_while(move |(id, _)| id.height == height).map(|(_, node)| node)
    }

    /// The state after the root, or after a linked block.
    pub fn state(&self, id: &BlockId) -> Option<&Arc<ChainState>> {
        if *id == self.root.ballot.block { Some(&self.root) } else { self.get(id)?.state.as_ref() }
    }

    /// A block and its ancestors, newest first, as far as they are here.
    pub fn ancestry(&self, id: BlockId) -> impl Iterator<Item = (&BlockId, &Node)> {
        let find = |id: &BlockId| self.nodes.get_key_value(id);
        std::iter::successors(find(&id), move |(_, node)| find(&node.block().parent))
    }

    /// Adds a block, unless it is here already or over the size limit (B5).
    pub fn insert(&mut self, block: Arc<Block>) {
        if let Some(contents) = Contents::new(block) {
            self.nodes.entry(contents.block().id()).or_insert(Node::new(contents));
        }
    }

    /// Fills a block from a final round, and from bundles that came over their own members' links,
    /// to this member or to one of f+1 that have acknowledged them. The caller vouches for both: no
    /// signature is checked here.
    pub fn fill<'a>(
        &mut self,
        id: BlockId,
        bundles: impl Fn(&BundleRef) -> Option<&'a Arc<Bundle>>,
        inbox: Option<&Arc<Inbox>>,
    ) {
        let Some(Node { contents, .. }) = self.nodes.get_mut(&id) else { return };
        for place in contents.empty_places() {
            if let Some(bundle) = bundles(&contents.block().bundles[place]) {
                contents.fill(place, bundle);
            }
        }
        inbox.into_iter().for_each(|inbox| contents.fill_inbox(inbox));
    }

    /// The same for manifests.
    pub fn fill_manifests<'a>(
        &mut self,
        id: BlockId,
        manifests: impl Fn(&BundleRef) -> Option<&'a Arc<Manifest>>,
    ) {
        let Some(Node { contents, .. }) = self.nodes.get_mut(&id) else { return };
        for place in contents.places_without_manifests() {
            if let Some(manifest) = manifests(&contents.block().bundles[place]) {
                contents.fill_manifest(place, manifest);
            }
        }
    }

    /// The linked blocks that absorb this round, and lack it.
    pub fn lacking(&self, inbox: &Inbox) -> Vec<BlockId> {
        let lacks = |node: &Node| {
            node.state.is_some()
                && node.contents.lacks_inbox()
                && node.block().round.as_ref() == Some(&inbox.round.header)
        };
        self.nodes.iter().filter(|(_, node)| lacks(node)).map(|(&id, _)| id).collect()
    }

    /// Adds a bundle that another member relayed, and says whether the block lacked it.
    pub fn fill_relayed(&mut self, id: BlockId, bundle: &Arc<Bundle>) -> bool {
        self.relay(id, bundle.manifest(), |contents, place| contents.fill(place, bundle))
    }

    /// The same for a manifest.
    pub fn fill_relayed_manifest(&mut self, id: BlockId, manifest: &Arc<Manifest>) -> bool {
        self.relay(id, manifest, |contents, place| contents.fill_manifest(place, manifest))
    }

    fn relay(
        &mut self,
        id: BlockId,
        manifest: &Manifest,
        fill: impl FnOnce(&mut Contents, usize) -> bool,
    ) -> bool {
        let Some(node) = self.nodes.get_mut(&id) else { return false };
        let names = &node.block().bundles;
        let Some(place) = names.iter().position(|it| it == manifest.name()) else { return false };
        // A bundle has the same signature as its manifest.
        let is_first = node.contents.manifest(place).is_none();
        let is_new = fill(&mut node.contents, place);
        node.unverified.extend((is_new && is_first).then(|| manifest.authorship()));
        is_new
    }

    /// The blocks from the root's child up to `tip`, each validated against its parent (B1 to B4, B6, B7).
    pub fn link(&mut self, tip: BlockId) -> Result<Vec<BlockId>, Gap> {
        let (mut path, mut at) = (Vec::new(), tip);
        while at.height > self.height() {
            path.push(at);
            at = self.nodes.get(&at).ok_or(Gap::Missing(at))?.block().parent;
        }
        if at != self.root.ballot.block {
            return Err(Gap::Conflict);
        }
        path.reverse();
        let mut parent = self.root.clone();
        for id in &path {
            let node = self.nodes.get_mut(id).expect("it was just found");
            // A block is validated once, even if it is invalid, as a plan takes milliseconds (N1).
            if node.state.is_none() && node.state_before.as_ref() != Some(&parent) {
                node.state = parent.after(&self.committee, node.block()).map(Arc::new);
                node.state_before = Some(parent);
            }
            parent = node.state.clone().ok_or(Gap::Conflict)?;
        }
        Ok(path)
    }

    /// Validity and availability (V7): a block may get a vote only if it is valid, all that it
    /// names is here, its log time is near `unix_ms`, and its parent has a QC or is on this
    /// member's disk. With fewer copies, manifests will do here, and the vote then waits (V11).
    pub(crate) fn is_votable(&self, id: BlockId, parent_has_qc: bool, unix_ms: u64) -> bool {
        let Some(node) = self.get(&id).filter(|node| node.state.is_some()) else { return false };
        let block = node.block();
        let Some(parent) = self.state(&block.parent) else { return false };
        let earliest_ms = unix_ms.saturating_sub(LOG_TIME_BEHIND_MS);
        let latest_ms =
            unix_ms.saturating_add(LOG_TIME_AHEAD_MS).max(parent.log_time_ms.saturating_add(1));
        // The vote may commit the parent too, whose body a torn write can have lost.
        let is_parent_durable = parent_has_qc
            || block.parent.height == self.height()
            || self.get(&block.parent).is_some_and(Node::is_written);
        node.is_authentic()
            && (node.contents.is_whole() || self.committee.has_fewer_copies())
            && (earliest_ms..=latest_ms).contains(&block.log_time_ms)
            && is_parent_durable
            // A leader could otherwise have its own bundles sequenced by an older rule (S7).
            && node.contents.manifests().all(Manifest::is_current)
    }

    /// The state after a linked block, if it was validated against `parent`. The root may since have
    /// come from a checkpoint, in which a Byzantine quorum can lie (C5).
    pub(crate) fn state_after(
        &self,
        parent: &ChainState,
        child: &BlockId,
    ) -> Option<&Arc<ChainState>> {
        self.get(child).filter(|node| node.state_before.as_deref() == Some(parent))?.state.as_ref()
    }

    /// A body with all that is here of a derivable block, and has not been taken for the disk before.
    pub(crate) fn take_unwritten(&mut self, id: BlockId) -> Option<Body> {
        let node = self.nodes.get_mut(&id).expect("it is derivable");
        node.stored.take_unwritten(id, &node.contents)
    }

    /// The blocks of which anything has been written.
    pub(crate) fn written(&self) -> impl Iterator<Item = (&BlockId, &Contents)> {
        self.nodes.iter().filter(|(_, it)| !it.stored.is_empty()).map(|(id, it)| (id, &it.contents))
    }

    /// The payloads that the batch of a derivable block takes over. No others are written after this.
    pub(crate) fn seal(&mut self, id: BlockId) -> Payloads {
        let node = self.nodes.get_mut(&id).expect("it is derivable");
        node.stored.seal(&node.contents)
    }

    pub(crate) fn get_mut(&mut self, id: &BlockId) -> Option<&mut Node> {
        self.nodes.get_mut(id)
    }

    pub(crate) fn set_root(&mut self, root: Arc<ChainState>) {
        assert!(root.ballot.block.height > self.height(), "the log only grows");
        self.root = root;
    }

    pub(crate) fn forget_below(&mut self, height: Height) {
        self.nodes = self.nodes.split_off(&BlockId { height, digest: Digest::ZERO });
    }

    /// Drops blocks of views before `view`, but for the ancestry of `keep` and for those written:
    /// one of these may have a QC unknown here, and then f+1 members must still be able to serve it.
    pub(crate) fn forget_abandoned(&mut self, view: View, keep: &[BlockId]) {
        let kept: Vec<_> =
            keep.iter().flat_map(|&id| self.ancestry(id)).map(|(&id, _)| id).collect();
        self.nodes.retain(|id, node| {
            !node.stored.is_empty() || node.block().view >= view || kept.contains(id)
        });
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// The member votes for a block in each view, and each view then fails.
    #[test]
    #[should_panic(expected = "blocks of failed views stay in memory")]
    fn known_issue_blocks_of_failed_views_stay_in_memory_until_the_log_grows() {
        let committee = Fixture::new(4).committee;
        let root = Arc::new(ChainState::genesis(&committee));
        let mut tree = BlockTree::new(committee, root.clone(), &[]).unwrap();
        for view in 1..=1_000 {
            let (views_ended, round, bundles, recovery_nonces, tc, plan) = Default::default();
            let block = Arc::new(Block {
                view: View(view),
                parent: root.ballot.block,
                log_time_ms: view,
                views_ended,
                round,
                bundles,
                recovery_nonces,
                tc,
                plan,
            });
            tree.insert(block.clone());
            assert!(tree.take_unwritten(block.id()).is_some());
            tree.forget_abandoned(View(view + 1), &[]);
        }
        assert!(tree.size() <= 512, "blocks of failed views stay in memory: {}", tree.size());
    }
}
