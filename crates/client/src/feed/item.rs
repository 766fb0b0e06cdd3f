//! What a feed delivers for each batch: all of it, its header, or an excerpt.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{Batch, CertifiedHeader, ClosingProof, Committee, Error, codec::Codec};

use crate::{Excerpt, Senders};

pub trait Item: Codec + Send + 'static {
    const HEADERS_ONLY: bool;
    fn certified(&mut self) -> &mut Arc<CertifiedHeader>;

    fn closing_proof(&self) -> Option<ClosingProof> {
        None
    }

    /// Decodes what `Follow` has sent, which takes no account of `senders`.
    fn from_follow(encoding: Bytes, _senders: Option<&Senders>) -> Result<Self, Error> {
        Self::from_bytes(encoding)
    }

    /// Checks what a feed of chosen senders promises, beyond what the header commits to.
    fn check_chosen(&self, _senders: &Senders, _committee: &Committee) -> Result<(), Error> {
        Ok(())
    }
}

impl Item for Batch {
    const HEADERS_ONLY: bool = false;

    fn certified(&mut self) -> &mut Arc<CertifiedHeader> {
        &mut self.certified
    }

    fn closing_proof(&self) -> Option<ClosingProof> {
        ClosingProof::of(self)
    }
}

impl Item for Arc<CertifiedHeader> {
    const HEADERS_ONLY: bool = true;

    fn certified(&mut self) -> &mut Self {
        self
    }
}

impl Item for Excerpt {
    const HEADERS_ONLY: bool = false;

    fn certified(&mut self) -> &mut Arc<CertifiedHeader> {
        &mut self.certified
    }

    fn from_follow(encoding: Bytes, senders: Option<&Senders>) -> Result<Self, Error> {
        Ok(Self::of(&Batch::from_bytes(encoding)?, senders.expect("excerpts are of some senders")))
    }

    fn check_chosen(&self, senders: &Senders, committee: &Committee) -> Result<(), Error> {
        self.verify_entries(senders, committee)
    }
}
