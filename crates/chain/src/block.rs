//! A leader's proposal: references to bundles, never their contents.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{
    Committee, CommitteeFile, Domain, Error, MemberId, Plan, RoundHeader, Tc, codec::Codec,
    codec_of_fields,
};

use crate::{
    Ballot, BlockId, BundleRef, LaneSet, Load, Rank, View,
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

impl RecoveryNonce {
    /// The nonces of the processes that accepted `plan`, which its block should carry (N8). They
    /// have no member's number, as those members may have no seat yet.
    pub fn of_plan(plan: &Plan) -> impl Iterator<Item = Self> {
        plan.acceptances.iter().map(|it| Self { member: MemberId(u8::MAX), nonce: it.nonce })
    }
}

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
    /// The plan by which it closes the epoch (N1).
    pub plan: Option<Arc<Plan>>,
}

/// The flags in the byte that says which of a block's last two fields follow.
const HAS_TC: u8 = 1;
const HAS_PLAN: u8 = 2;

impl Codec for Block {
    fn write(&self, out: &mut Vec<u8>) {
        self.view.write(out);
        self.parent.write(out);
        self.views_ended.write(out);
        self.log_time_ms.write(out);
        self.round.write(out);
        self.bundles.write(out);
        self.recovery_nonces.write(out);
        out.push(HAS_TC * u8::from(self.tc.is_some()) + HAS_PLAN * u8::from(self.plan.is_some()));
        self.tc.iter().for_each(|tc| tc.write(out));
        self.plan.iter().for_each(|plan| plan.write(out));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let mut block = Self {
            view: Codec::read(input)?,
            parent: Codec::read(input)?,
            views_ended: Codec::read(input)?,
            log_time_ms: Codec::read(input)?,
            round: Codec::read(input)?,
            bundles: Codec::read(input)?,
            recovery_nonces: Codec::read(input)?,
            tc: None,
            plan: None,
        };
        let flags = u8::read(input)?;
        if flags > HAS_TC + HAS_PLAN {
            return Err(Error::Malformed("a block has an unknown flag"));
        }
        block.tc = (flags & HAS_TC != 0).then(|| Codec::read(input)).transpose()?;
        block.plan = (flags & HAS_PLAN != 0).then(|| Codec::read(input)).transpose()?;
        Ok(block)
    }
}

impl Block {
    /// Hashes the block.
    pub fn id(&self) -> BlockId {
        BlockId { height: self.parent.height.next(), digest: DOMAIN.hash(&self.to_bytes()) }
    }

    /// Its view and height.
    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.parent.height.next() }
    }

    /// The lanes that it takes bundles from. An invalid block may name some that no committee has,
    /// which are left out.
    pub fn lanes(&self) -> LaneSet {
        let named = self.bundles.iter().map(|bundle| bundle.lane);
        named.filter(|lane| lane.member().index() < Committee::MAX_SIZE).collect()
    }

    /// How much its bundles hold.
    pub fn load(&self) -> Load {
        self.bundles.iter().map(|bundle| bundle.load).sum()
    }

    /// The size limit (B5). A TC is bounded by its set of signers.
    pub fn is_within_limits(&self) -> bool {
        let is_bounded = |plan: &Plan| {
            self.bundles.is_empty()
                && plan.next_file.len() <= CommitteeFile::MAX_SUCCESSOR_BYTES
                && plan.approvals.len().max(plan.acceptances.len()) <= Committee::MAX_SIZE
        };
        self.bundles.len() <= BLOCK_BUNDLES
            && self.recovery_nonces.len() <= BLOCK_RECOVERY_NONCES
            && self.tc.as_ref().is_none_or(|tc| tc.timeouts.len() == tc.signers.len())
            && self.plan.as_deref().is_none_or(is_bounded)
            && self.load().fits(Load::BLOCK_LIMIT)
    }

    /// What a vote for it signs.
    pub fn ballot(&self) -> Ballot {
        Ballot { view: self.view, block: self.id(), views_ended: self.views_ended }
    }
}
