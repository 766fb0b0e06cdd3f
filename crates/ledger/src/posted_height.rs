//! The ledger's signature on its posted height, by which a full mirror chooses its copies (W20).

use bytes::Bytes;
use larkspur_proof::{Committee, Domain, Height, SecretKey, Signature, codec::Codec};

const DOMAIN: Domain = Domain::new("larkspur/posted-height/v1");

/// Both directories must have synced every batch up to `posted`.
pub(crate) fn sign(committee: &Committee, posted: Height, ledger: &SecretKey) -> Bytes {
    ledger.sign(DOMAIN, &message(committee, posted)).to_bytes().into()
}

/// Whether the ledger has at some time had the batches up to `posted`.
pub(crate) fn is_signed(committee: &Committee, posted: Height, signature: Bytes) -> bool {
    let (ledger, message) = (committee.file().ledger.key, message(committee, posted));
    Signature::from_bytes(signature).is_ok_and(|it| ledger.verify(DOMAIN, &message, &it))
}

fn message(committee: &Committee, posted: Height) -> Vec<u8> {
    [&committee.network().0[..], &posted.to_bytes()].concat()
}
