//! Votes, and the quorum certificates (QCs) made of them.

use std::sync::Arc;

use larkspur_chain::{Ballot, View};
use larkspur_proof::{Header, MemberSet, Share, Signature, Tc, codec_of_fields};

/// "This block and all that it names are stored (V7, V11), and my rules let me vote for it."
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
    /// The one QC of a network's first epoch that needs no votes.
    pub const GENESIS: Self =
        Self { ballot: Ballot::GENESIS, signers: MemberSet(0), signatures: Vec::new() };

    /// The view that it shows to have begun.
    pub fn view_after(&self) -> View {
        self.ballot.view_after()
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

/// An early share with its header, by which the signer can notice that its disk is old (R2).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlyShare {
    /// What was signed.
    pub header: Header,
    /// The share.
    pub share: Share,
}

codec_of_fields!(EarlyShare { header, share });
