//! ML-DSA-65 (FIPS 204), pure and with an empty context, for certificates and the ledger.

use std::sync::Arc;

use aws_lc_rs::signature::{
    KeyPair, ML_DSA_65, ML_DSA_65_SIGNING, PqdsaKeyPair, UnparsedPublicKey,
};

pub(crate) const KEY_BYTES: usize = 1_952;
pub(crate) const SIGNATURE_BYTES: usize = 3_309;

pub(crate) type Key = [u8; KEY_BYTES];
pub(crate) type Signature = [u8; SIGNATURE_BYTES];

pub(crate) fn verify(key: &Key, message: &[u8], signature: &[u8]) -> bool {
    UnparsedPublicKey::new(&ML_DSA_65, key).verify(message, signature).is_ok()
}

#[derive(Clone)]
pub(crate) struct Secret(Arc<PqdsaKeyPair>);

impl Secret {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = PqdsaKeyPair::from_seed(&ML_DSA_65_SIGNING, seed);
        Self(pair.expect("any 32 bytes are a seed").into())
    }

    pub(crate) fn public(&self) -> Arc<Key> {
        Arc::new(self.0.public_key().as_ref().try_into().expect("FIPS 204 fixes a key's length"))
    }

    /// It draws random bytes for each signature, so two of one message differ.
    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        let mut signature = [0; SIGNATURE_BYTES];
        self.0.sign(message, &mut signature).expect("the signature fits");
        signature
    }
}
