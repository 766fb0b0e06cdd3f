//! The three things that members sign for each other with their identity keys.

use larkspur_proof::{Committee, Digest, Domain, Timeout, codec::Codec};

use crate::{Ballot, Rank, View};

/// All that an identity key signs in the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    /// The hash of a bundle's lane, cursor and transactions.
    Bundle(Digest),
    /// A vote for a block.
    Vote(Ballot),
    /// A timeout: the last view given up, and the rank of the signer's highest QC.
    Timeout(View, Rank),
}

impl Statement {
    /// The hash to sign, which names the kind, the network and the epoch.
    pub fn digest(&self, committee: &Committee) -> Digest {
        let mut bytes = committee.network().to_bytes();
        committee.epoch().write(&mut bytes);
        let domain = match self {
            Self::Bundle(contents) => {
                contents.write(&mut bytes);
                Domain::new("larkspur/own-bundle/v1")
            }
            Self::Vote(ballot) => {
                ballot.write(&mut bytes);
                Domain::new("larkspur/vote/v1")
            }
            Self::Timeout(view, high) => return Timeout::statement(committee, *view, *high),
        };
        domain.hash(&bytes)
    }
}
