//! Votes and timeouts, and the QCs and TCs that quorums of them make.

use std::sync::Arc;

use larkspur_proof::{Digest, Height, MemberSet, Signature, codec_of_fields, counter};

use crate::BlockId;

counter!(
    /// One leader's turn, in which it proposes a chain of blocks.
    View
);

/// Orders blocks by view, then height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// The block's view.
    pub view: View,
    /// The block's height.
    pub height: Height,
}

codec_of_fields!(Rank { view, height });

/// What a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ballot {
    /// The block's view.
    pub view: View,
    /// The block.
    pub block: BlockId,
    /// Present if the block is its view's last: the view to which it hands over.
    pub next_view: Option<View>,
}

codec_of_fields!(Ballot { view, block, next_view });

impl Ballot {
    /// The imaginary block that hands over to the first view.
    pub const GENESIS: Self = Self {
        view: View(0),
        block: BlockId { height: Height(0), digest: Digest::ZERO },
        next_view: Some(View(1)),
    };

    /// The block's rank.
    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.block.height }
    }
}

/// "I hold this block and all that it names, and my rules let me vote for it."
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    /// What it is for.
    pub ballot: Ballot,
    /// By the voter's identity key.
    pub signature: Signature,
}

codec_of_fields!(Vote { ballot, signature });

/// A quorum's votes for one block. A QC alone is not a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Qc {
    /// What they voted for.
    pub ballot: Ballot,
    /// Who voted.
    pub signers: MemberSet,
    /// Their signatures, in the order of their numbers.
    pub signatures: Vec<Signature>,
}

codec_of_fields!(Qc { ballot, signers, signatures });

impl Qc {
    /// The one QC that needs no votes.
    pub const GENESIS: Self =
        Self { ballot: Ballot::GENESIS, signers: MemberSet(0), signatures: Vec::new() };

    /// The view that it shows to have begun.
    pub fn view_after(&self) -> View {
        self.ballot.next_view.unwrap_or(self.ballot.view)
    }
}

/// "I vote and order-vote no more in this view or any before it, and this is my newest QC."
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeout {
    /// The last view given up.
    pub view: View,
    /// The rank of the signer's newest QC.
    pub high: Rank,
    /// By the signer's identity key.
    pub signature: Signature,
}

codec_of_fields!(Timeout { view, high, signature });

/// A quorum's timeouts. They may be for different views, as each covers the views before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tc {
    /// Who timed out.
    pub signers: MemberSet,
    /// Their timeouts, in the order of their numbers.
    pub timeouts: Vec<Timeout>,
}

codec_of_fields!(Tc { signers, timeouts });

impl Tc {
    /// The last view that all of them gave up.
    pub fn view(&self) -> View {
        self.timeouts.iter().map(|timeout| timeout.view).min().unwrap_or_default()
    }

    /// The newest QC that any of them had.
    pub fn high(&self) -> Rank {
        self.timeouts.iter().map(|timeout| timeout.high).max().unwrap_or_default()
    }
}

/// The proofs of how far consensus is, as one member knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Its newest QC.
    pub qc: Arc<Qc>,
    /// The TC by which it entered its view, unless the QC shows as much.
    pub tc: Option<Arc<Tc>>,
}

codec_of_fields!(Progress { qc, tc });

impl Progress {
    /// The view that they show to have begun.
    pub fn view(&self) -> View {
        self.qc.view_after().max(self.tc.as_ref().map_or(View(0), |tc| tc.view().next()))
    }
}
