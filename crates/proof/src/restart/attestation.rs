//! A member's statement of the headers that it has signed, and has no certificate for (Z1).

use crate::{
    Committee, Digest, Domain, Error, MemberId, PublicKey, SecretKey, Signature, codec::Codec,
    codec_of_fields,
};

const DOMAIN: Domain = Domain::new("larkspur/restart-attestation/v1");

/// Clients may hold early certificates for these headers. Trust it only after [`Self::signer_in`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attestation {
    /// The member's identity key. Its number could change with an epoch that closes meanwhile.
    pub key: PublicKey,
    /// The headers' digests.
    pub headers: Vec<Digest>,
    /// By that key, over the list.
    pub signature: Signature,
}

codec_of_fields!(Attestation { key, headers, signature });

impl Attestation {
    /// Signs the list with a member's identity key.
    pub fn new(headers: Vec<Digest>, identity: &SecretKey) -> Self {
        let signature = identity.sign(DOMAIN, &headers.to_bytes());
        Self { key: identity.public(), headers, signature }
    }

    /// Checks the signature, and returns the member of `committee` that has the key, if any has.
    pub fn signer_in(&self, committee: &Committee) -> Result<Option<MemberId>, Error> {
        if !self.key.verify(DOMAIN, &self.headers.to_bytes(), &self.signature) {
            return Err(Error::BadSignature("attestation"));
        }
        let mut members = committee.ids().zip(&committee.file().members);
        Ok(members.find(|(_, entry)| entry.identity_key == self.key).map(|(member, _)| member))
    }
}
