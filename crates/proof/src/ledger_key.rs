//! The stand-in ledger's keys, in either scheme.

use std::{fmt, str::FromStr, sync::Arc};

use bytes::Bytes;

use crate::{
    Digest, Domain, Error, PublicKey, Scheme, SecretKey, Signature,
    codec::{Codec, serde_as_text},
    ml_dsa,
};

const NAME_DOMAIN: Domain = Domain::new("larkspur/ledger-key/v1");

/// A public key of the ledger. As text it is the key in hexadecimal, whose length gives the scheme.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LedgerKey {
    /// An Ed25519 key.
    Ed25519(PublicKey),
    /// An ML-DSA-65 key.
    MlDsa65(Arc<ml_dsa::Key>),
}

impl LedgerKey {
    /// No scheme's signature is longer.
    pub(crate) const MAX_SIGNATURE_BYTES: usize = ml_dsa::SIGNATURE_BYTES;

    /// Its scheme.
    pub fn scheme(&self) -> Scheme {
        match self {
            Self::Ed25519(_) => Scheme::Ed25519,
            Self::MlDsa65(_) => Scheme::MlDsa65,
        }
    }

    /// What people compare: an Ed25519 key itself, or a hash of a longer one.
    pub fn name(&self) -> Digest {
        match self {
            Self::Ed25519(key) => Digest(key.0),
            Self::MlDsa65(key) => NAME_DOMAIN.hash(&key[..]),
        }
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        match self {
            Self::Ed25519(key) => &key.0,
            Self::MlDsa65(key) => &key[..],
        }
    }

    /// The key alone decides the scheme, so a signature of another never verifies.
    pub(crate) fn verify(&self, domain: Domain, message: &[u8], signature: &[u8]) -> bool {
        self.verify_bytes(&domain.tag(message), signature)
    }

    /// Whether this key has signed a message that has its tag already.
    pub fn verify_bytes(&self, tagged: &[u8], signature: &[u8]) -> bool {
        match self {
            Self::Ed25519(key) => {
                signature.try_into().is_ok_and(|it| key.verify_bytes(tagged, &Signature(it)))
            }
            Self::MlDsa65(key) => ml_dsa::verify(key, tagged, signature),
        }
    }
}

impl From<PublicKey> for LedgerKey {
    fn from(key: PublicKey) -> Self {
        Self::Ed25519(key)
    }
}

impl Codec for LedgerKey {
    fn write(&self, out: &mut Vec<u8>) {
        out.push(self.scheme() as u8);
        out.extend_from_slice(self.bytes());
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        match u8::read(input)? {
            code if code == Scheme::Ed25519 as u8 => Codec::read(input).map(Self::Ed25519),
            code if code == Scheme::MlDsa65 as u8 => Codec::read(input).map(Self::MlDsa65),
            _ => Err(Error::Malformed("the ledger's key has a scheme that this release lacks")),
        }
    }
}

impl fmt::Display for LedgerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.bytes()))
    }
}

impl FromStr for LedgerKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = hex::decode(text).unwrap_or_default();
        let short = bytes[..].try_into().map(|key| Self::Ed25519(PublicKey(key)));
        let found = short.or_else(|_| bytes[..].try_into().map(|key| Self::MlDsa65(Arc::new(key))));
        found.map_err(|_| Error::Malformed("expected 32 or 1952 bytes in hexadecimal"))
    }
}

serde_as_text!(LedgerKey);

/// Signs a tagged message with a key that is not in this process.
pub type SignElsewhere = Arc<dyn Fn(&[u8]) -> Bytes + Send + Sync>;

/// The secret of a [`LedgerKey`].
#[derive(Clone)]
pub(crate) enum Secret {
    Ed25519(Box<SecretKey>),
    MlDsa65 { key: ml_dsa::Secret, seed: [u8; 32] },
    Elsewhere { key: LedgerKey, sign: SignElsewhere, seed: [u8; 32] },
}

impl Secret {
    pub(crate) fn from_seed(scheme: Scheme, seed: &[u8; 32]) -> Result<Self, Error> {
        match scheme {
            Scheme::Ed25519 => Ok(Self::Ed25519(SecretKey::from_seed(seed).into())),
            Scheme::MlDsa65 => {
                Ok(Self::MlDsa65 { key: ml_dsa::Secret::from_seed(seed), seed: *seed })
            }
            Scheme::Bls | Scheme::Contract => {
                Err(Error::Malformed("the ledger's key has the scheme ed25519 or ml-dsa-65"))
            }
        }
    }

    pub(crate) fn public(&self) -> LedgerKey {
        match self {
            Self::Ed25519(key) => key.public().into(),
            Self::MlDsa65 { key, .. } => LedgerKey::MlDsa65(key.public()),
            Self::Elsewhere { key, .. } => key.clone(),
        }
    }

    pub(crate) fn scheme(&self) -> Scheme {
        match self {
            Self::Ed25519(_) => Scheme::Ed25519,
            Self::MlDsa65 { .. } => Scheme::MlDsa65,
            Self::Elsewhere { key, .. } => key.scheme(),
        }
    }

    pub(crate) fn sign(&self, domain: Domain, message: &[u8]) -> Bytes {
        self.sign_bytes(&domain.tag(message))
    }

    pub(crate) fn sign_bytes(&self, tagged: &[u8]) -> Bytes {
        match self {
            Self::Ed25519(key) => key.sign_bytes(tagged).0.to_vec().into(),
            Self::MlDsa65 { key, .. } => key.sign(tagged).to_vec().into(),
            Self::Elsewhere { sign, .. } => sign(tagged),
        }
    }

    pub(crate) fn keyed_hash(&self, domain: Domain, message: &[u8]) -> Digest {
        match self {
            Self::Ed25519(key) => domain.hash(&key.sign(domain, message).0),
            Self::MlDsa65 { seed, .. } | Self::Elsewhere { seed, .. } => {
                domain.hash(&[seed, message].concat())
            }
        }
    }
}
