//! The tree of blocks that grows from the last one sequenced.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_proof::{Committee, Digest, Height};

use crate::{BlockId, View, node::Node, state::ChainState};

/// Why a block cannot be linked to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// This block, on the way, is not here.
    Missing(BlockId),
    /// It does not extend the log, or a block on the way is not valid.
    Conflict,
}

pub struct Chain {
    committee: Arc<Committee>,
    /// The state after the last block sequenced.
    root: Arc<ChainState>,
    /// Also holds recent blocks behind the root, for peers that still need them.
    nodes: BTreeMap<BlockId, Node>,
}

impl Chain {
    pub fn new(committee: Arc<Committee>, root: Arc<ChainState>) -> Self {
        Self { committee, root, nodes: BTreeMap::new() }
    }

    pub fn root(&self) -> &Arc<ChainState> {
        &self.root
    }

    pub fn height(&self) -> Height {
        self.root.ballot.block.height
    }

    pub fn blocks(&self) -> usize {
        self.nodes.len()
    }

    pub fn set_root(&mut self, root: Arc<ChainState>) {
        self.root = root;
    }

    pub fn insert(&mut self, id: BlockId, node: Node) {
        self.nodes.entry(id).or_insert(node);
    }

    pub fn get(&self, id: &BlockId) -> Option<&Node> {
        self.nodes.get(id)
    }

    pub fn get_mut(&mut self, id: &BlockId) -> Option<&mut Node> {
        self.nodes.get_mut(id)
    }

    /// The state after the root, or after a linked block.
    pub fn state(&self, id: &BlockId) -> Option<&Arc<ChainState>> {
        if *id == self.root.ballot.block { Some(&self.root) } else { self.get(id)?.state.as_ref() }
    }

    /// A block and its ancestors, newest first, as far as they are here.
    pub fn ancestry(&self, id: BlockId) -> impl Iterator<Item = (&BlockId, &Node)> {
        let find = |id: &BlockId| self.nodes.get_key_value(id);
        std::iter::successors(find(&id), move |(_, node)| find(&node.block.parent))
    }

    /// The blocks from the root's child up to `tip`, each checked against its parent.
    pub fn link(&mut self, tip: BlockId) -> Result<Vec<BlockId>, Gap> {
        let (mut path, mut at) = (Vec::new(), tip);
        while at.height > self.height() {
            path.push(at);
            at = self.nodes.get(&at).ok_or(Gap::Missing(at))?.block.parent;
        }
        if at != self.root.ballot.block {
            return Err(Gap::Conflict);
        }
        path.reverse();
        let mut parent = self.root.clone();
        for id in &path {
            let node = self.nodes.get_mut(id).expect("it was just found");
            if node.state.is_none() {
                node.state = parent.after(&self.committee, &node.block).map(Arc::new);
            }
            parent = node.state.clone().ok_or(Gap::Conflict)?;
        }
        Ok(path)
    }

    pub fn forget_below(&mut self, height: Height) {
        self.nodes = self.nodes.split_off(&BlockId { height, digest: Digest::ZERO });
    }

    /// Drops blocks of views before `view`, but for the ancestry of `keep` and for those written:
    /// one of these may have a QC unknown here, and then f+1 members must still be able to serve it.
    pub fn forget_abandoned(&mut self, view: View, keep: &[BlockId]) {
        let kept: Vec<_> =
            keep.iter().flat_map(|&id| self.ancestry(id)).map(|(&id, _)| id).collect();
        self.nodes.retain(|id, node| node.written || node.block.view >= view || kept.contains(id));
    }
}
