//! Which header may come next in a log that a follower or an archive keeps.

use larkspur_proof::{Batch, Committee, Header, Height};

use crate::{Checkpoint, Discontinuity, HeaderChain};

/// The members' and the ledger's [`HeaderChain`], for a log that may begin at any height.
pub enum Validator {
    /// It knows the tree of all earlier headers.
    Chain(HeaderChain),
    /// The log resumed at a checkpoint in a format that this build cannot read. Without the tree of
    /// earlier headers, it can check only the link to the last one.
    Links(Header),
}

impl Validator {
    /// For a log that ends with `last`. An empty one takes any batch as its first.
    pub fn after(committee: &Committee, last: Option<&Batch>) -> Self {
        let Some(last) = last else { return Self::Chain(HeaderChain::genesis(committee)) };
        match Checkpoint::of(committee, last.header(), &last.checkpoint) {
            Some(checkpoint) => Self::Chain(checkpoint.chain(last.header().clone())),
            None => Self::Links(last.header().clone()),
        }
    }

    /// Moves past a certified batch, if it may come next.
    pub fn extend(&mut self, committee: &Committee, batch: &Batch) -> Result<(), Discontinuity> {
        let header = batch.header();
        match self {
            Self::Chain(chain) if chain.last().height > Height(0) || header.height == Height(1) => {
                chain.check(header)?;
                chain.push(header.clone());
            }
            Self::Links(last) if !header.follows(last) => return Err(Discontinuity::Link),
            Self::Chain(_) | Self::Links(_) => *self = Self::after(committee, Some(batch)),
        }
        Ok(())
    }
}
