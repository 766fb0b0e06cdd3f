//! The blocks of earlier epochs that this member has written, and whose batches its log still lacks (S9).
//!
//! A member may learn that an epoch has closed while it is behind. It never derives those blocks, so they
//! are not in the tree. But with fewer copies, others rely on it for the payloads that it has claimed.

use std::collections::BTreeMap;

use larkspur_chain::{BlockId, Body, Contents, Halt};
use larkspur_proof::Height;

#[derive(Default)]
pub struct EarlierBlocks(BTreeMap<BlockId, Contents>);

impl EarlierBlocks {
    pub fn new(bodies: impl Iterator<Item = Body>) -> Result<Self, Halt> {
        let mut blocks = BTreeMap::new();
        for body in bodies {
            let contents = Contents::from_body(&body).map_err(|_| Halt::Unreadable("block"))?;
            let id = contents.block().id();
            blocks.entry(id).or_insert_with(|| contents.clone()).fill_from(&contents);
        }
        Ok(Self(blocks))
    }

    pub fn get(&self, id: &BlockId) -> Option<&Contents> {
        self.0.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&BlockId, &Contents)> {
        self.0.iter()
    }

    pub fn forget_up_to(&mut self, height: Height) {
        self.0.retain(|id, _| id.height > height);
    }
}
