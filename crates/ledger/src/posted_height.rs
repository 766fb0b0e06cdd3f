//! The ledger's signature on its posted height, by which a full mirror chooses its copies (W20).

use bytes::Bytes;
use larkspur_proof::{Committee, Domain, Height, SecretKey, Signature, codec::Codec};
use tonic::{Request, metadata::MetadataValue};

const DOMAIN: Domain = Domain::new("larkspur/posted-height/v1");
const NONCE_HEADER: &str = "larkspur-nonce-bin";

/// A caller's challenge for one call. The signature covers it, so no answer can be replayed.
#[derive(Clone, Copy)]
pub(crate) struct Nonce([u8; 16]);

impl Nonce {
    /// Puts a new one in `request`.
    pub(crate) fn add_to<T>(request: &mut Request<T>) -> Self {
        let nonce = Self(rand::random());
        request.metadata_mut().insert_bin(NONCE_HEADER, MetadataValue::from_bytes(&nonce.0));
        nonce
    }

    pub(crate) fn of<T>(request: &Request<T>) -> Option<Self> {
        let bytes = request.metadata().get_bin(NONCE_HEADER)?.to_bytes().ok()?;
        bytes[..].try_into().ok().map(Self)
    }

    /// Both directories must have synced every batch up to `posted`.
    pub(crate) fn sign(self, committee: &Committee, posted: Height, ledger: &SecretKey) -> Bytes {
        ledger.sign(DOMAIN, &self.message(committee, posted)).to_bytes().into()
    }

    /// Whether `posted` was the ledger's height at some time during the call.
    pub(crate) fn is_signed(self, committee: &Committee, posted: Height, signature: Bytes) -> bool {
        let (ledger, message) = (committee.file().ledger.key, self.message(committee, posted));
        Signature::from_bytes(signature).is_ok_and(|it| ledger.verify(DOMAIN, &message, &it))
    }

    fn message(self, committee: &Committee, posted: Height) -> Vec<u8> {
        [&committee.network().0[..], &self.0, &posted.to_bytes()].concat()
    }
}
