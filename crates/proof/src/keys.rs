//! Ed25519 (under ZIP-215's rules) for senders, links and votes.

use crate::{Domain, codec::byte_string};

byte_string!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
byte_string!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// The y of every point of small order, little-endian. The top bit of a key is the sign of x.
/// Comparing bytes takes nanoseconds, where decoding the point would take microseconds.
const SMALL_ORDER_Y: [[u8; 32]; 7] = {
    const fn y(low: u8, middle: u8, high: u8) -> [u8; 32] {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (low, high);
        bytes
    }
    [
        y(0, 0, 0),
        y(1, 0, 0),
        // p - 1; and p and p + 1, which are 0 and 1 again.
        y(0xec, 0xff, 0x7f),
        y(0xed, 0xff, 0x7f),
        y(0xee, 0xff, 0x7f),
        // The points of order 8.
        [
            0x26, 0xe8, 0x95, 0x8f, 0xc2, 0xb2, 0x27, 0xb0, 0x45, 0xc3, 0xf4, 0x89, 0xf2, 0xef,
            0x98, 0xf0, 0xd5, 0xdf, 0xac, 0x05, 0xd3, 0xc6, 0x33, 0x39, 0xb1, 0x38, 0x02, 0x88,
            0x6d, 0x53, 0xfc, 0x05,
        ],
        [
            0xc7, 0x17, 0x6a, 0x70, 0x3d, 0x4d, 0xd8, 0x4f, 0xba, 0x3c, 0x0b, 0x76, 0x0d, 0x10,
            0x67, 0x0f, 0x2a, 0x20, 0x53, 0xfa, 0x2c, 0x39, 0xcc, 0xc6, 0x4e, 0xc7, 0xfd, 0x77,
            0x92, 0xac, 0x03, 0x7a,
        ],
    ]
};

impl PublicKey {
    /// Whether this key signed `message` as a message of the given kind.
    #[must_use]
    pub fn verify(&self, domain: Domain, message: &[u8], signature: &Signature) -> bool {
        self.verify_bytes(&domain.tag(message), signature)
    }

    pub(crate) fn verify_bytes(&self, tagged: &[u8], signature: &Signature) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), tagged))
            .is_ok()
    }

    /// Whether anybody can sign for this key, with no secret. [`Self::verify`] accepts such keys,
    /// as ZIP-215 requires, so an application must not let them own anything. All zeros is one.
    #[must_use]
    pub fn has_small_order(&self) -> bool {
        let mut y = self.0;
        y[31] &= 0x7f;
        SMALL_ORDER_Y.contains(&y)
    }
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    /// The key for 32 secret random bytes, as in RFC 8032.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(seed))
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `message` as a message of the given kind.
    pub fn sign(&self, domain: Domain, message: &[u8]) -> Signature {
        self.sign_bytes(&domain.tag(message))
    }

    pub(crate) fn sign_bytes(&self, tagged: &[u8]) -> Signature {
        Signature(self.0.sign(tagged).to_bytes())
    }
}
