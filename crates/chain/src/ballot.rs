//! The names by which votes refer to blocks.

use larkspur_proof::{Digest, Header, Height, Rank, View, codec_of_fields};

/// Names a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockId {
    /// The height of the batch that it would become.
    pub height: Height,
    /// The hash of the block.
    pub digest: Digest,
}

codec_of_fields!(BlockId { height, digest });

/// What a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ballot {
    /// The block's view.
    pub view: View,
    /// The block.
    pub block: BlockId,
    /// How many views the block's QC ends, as in [`crate::Block::views_ended`].
    pub views_ended: u8,
}

codec_of_fields!(Ballot { view, block, views_ended });

impl Ballot {
    /// The genesis, which counts as the last block of the view before the first.
    pub const GENESIS: Self = Self {
        view: View(0),
        block: BlockId { height: Height(0), digest: Digest::ZERO },
        views_ended: 1,
    };

    /// The origin (N7): what stands for the genesis in the epoch after `closing`. It has the header's
    /// digest and not the block's, so no block of the old epoch extends it.
    pub fn origin(closing: &Header) -> Self {
        let block = BlockId { height: closing.height, digest: closing.digest() };
        Self { view: closing.view, block, views_ended: 1 }
    }

    /// Whether the block is its view's last.
    pub fn is_last(&self) -> bool {
        self.views_ended > 0
    }

    /// The view that a QC for it shows to have begun.
    pub fn view_after(&self) -> View {
        self.view.plus(self.views_ended.into())
    }

    /// The block's rank.
    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.block.height }
    }
}
