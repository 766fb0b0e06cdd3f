//! A leader's proposal: references to bundles, never their contents.

use std::sync::Arc;

use larkspur_proof::{Domain, MemberId, MemberSet, RoundHeader, Tc, codec::Codec, codec_of_fields};

use crate::{
    Ballot, BlockId, BundleRef, Load, Rank, View,
    rules::{BLOCK_BUNDLES, BLOCK_RECOVERY_NONCES},
};

const DOMAIN: Domain = Domain::new("larkspur/block/v2");

/// A fresh random number from a member that lost its disk. A block that has it was made since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryNonce {
    /// Whose it is.
    pub member: MemberId,
    /// The random number.
    pub nonce: u128,
}

codec_of_fields!(RecoveryNonce { member, nonce });

/// One step of the order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// The view in which it was proposed.
    pub view: View,
    /// The block that it extends.
    pub parent: BlockId,
    /// How many views its QC ends: 0 unless it is its view's last block, and otherwise 1 for its own
    /// view and 1 for each following view that it skips (T7).
    pub views_ended: u8,
    /// Unix milliseconds, by the leader's time (T5).
    pub log_time_ms: u64,
    /// The ledger's round that it absorbs, before its bundles.
    pub round: Option<RoundHeader>,
    /// The bundles, in order.
    pub bundles: Vec<BundleRef>,
    /// The nonces of members that are recovering from a lost disk (R3).
    pub recovery_nonces: Vec<RecoveryNonce>,
    /// The TC by which it opens its view, unless its parent is in that view or hands over to it (B7).
    pub tc: Option<Arc<Tc>>,
}

codec_of_fields!(Block {
    view,
    parent,
    views_ended,
    log_time_ms,
    round,
    bundles,
    recovery_nonces,
    tc
});

impl Block {
    /// Hashes the block.
    pub fn id(&self) -> BlockId {
        BlockId { height: self.parent.height.next(), digest: DOMAIN.hash(&self.to_bytes()) }
    }

    /// Its view and height.
    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.parent.height.next() }
    }

    /// The lanes that it takes bundles from. Call this only on a valid block.
    pub fn lanes(&self) -> MemberSet {
        self.bundles.iter().map(|bundle| bundle.lane).collect()
    }

    /// How much its bundles hold.
    pub fn load(&self) -> Load {
        self.bundles.iter().map(|bundle| bundle.load).sum()
    }

    /// The size limit (B5). A TC is bounded by its set of signers.
    pub fn is_within_limits(&self) -> bool {
        self.bundles.len() <= BLOCK_BUNDLES
            && self.recovery_nonces.len() <= BLOCK_RECOVERY_NONCES
            && self.tc.as_ref().is_none_or(|tc| tc.timeouts.len() == tc.signers.len())
            && self.load().fits(Load::BLOCK_LIMIT)
    }

    /// What a vote for it signs.
    pub fn ballot(&self) -> Ballot {
        Ballot { view: self.view, block: self.id(), views_ended: self.views_ended }
    }
}
