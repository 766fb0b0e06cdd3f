//! Signatures that cost nothing and cannot be forged: a list of who has signed what.

use std::{collections::HashSet, sync::Arc};

use larkspur_proof::{Digest, MemberId, MemberSet, MultiSignature, Share, Signature};
use larkspur_protocol::{Sign, Verify};
use parking_lot::Mutex;

/// A good signature is all zeros, so that changing its bytes spoils it.
#[derive(Clone)]
pub struct FakeSignatures {
    signed: Arc<Mutex<HashSet<(MemberId, Digest)>>>,
    /// Any signature of these members verifies.
    byzantine: MemberSet,
}

impl FakeSignatures {
    pub fn new(byzantine: MemberSet) -> Self {
        Self { signed: Arc::default(), byzantine }
    }

    pub fn keys(&self, member: MemberId) -> Box<dyn Sign> {
        Box::new(Keys { signatures: self.clone(), member })
    }

    fn has_signed(&self, member: MemberId, digest: Digest) -> bool {
        self.byzantine.contains(member) || self.signed.lock().contains(&(member, digest))
    }
}

struct Keys {
    signatures: FakeSignatures,
    member: MemberId,
}

impl Sign for Keys {
    fn sign(&self, statement: &Digest) -> Signature {
        self.signatures.signed.lock().insert((self.member, *statement));
        Signature([0; _])
    }

    fn share(&self, header: &Digest) -> Share {
        self.sign(header);
        Share::Bls([0; _])
    }
}

impl Verify for FakeSignatures {
    fn signatures(&mut self, signed: &[(MemberId, Digest, Signature)]) -> bool {
        signed.iter().all(|&(member, digest, signature)| {
            signature == Signature([0; _]) && self.has_signed(member, digest)
        })
    }

    fn sum(&mut self, shares: &[Share]) -> Option<MultiSignature> {
        shares
            .iter()
            .all(|share| *share == Share::Bls([0; _]))
            .then_some(MultiSignature::Bls([0; _]))
    }

    fn signed(&mut self, signers: MemberSet, header: &Digest, sum: &MultiSignature) -> bool {
        *sum == MultiSignature::Bls([0; _])
            && signers.iter().all(|who| self.has_signed(who, *header))
    }
}
