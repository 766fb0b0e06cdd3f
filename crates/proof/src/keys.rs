//! Ed25519 (under ZIP-215's rules) for senders, links and votes; BLS12-381 for
//! certificates, with signatures in G1 and keys in G2.

use blst::{BLST_ERROR::BLST_SUCCESS, min_sig as bls};

use crate::{Digest, Domain, codec::byte_string};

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
byte_string!(
    /// A member's BLS public key: a compressed point of G2.
    CertifyingKey,
    96
);
byte_string!(
    /// The sum of one or more BLS signatures: a compressed point of G1.
    MultiSignature,
    48
);
byte_string!(
    /// One member's BLS signature over a header. It is uncompressed, so it is cheap to add.
    Share,
    96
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
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &domain.tag(message)))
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
        Signature(self.0.sign(&domain.tag(message)).to_bytes())
    }
}

/// The IETF ciphersuites for BLS with proofs of possession.
const SIGNATURE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A member's BLS secret key.
#[derive(Clone)]
pub struct CertifyingSecret(bls::SecretKey);

impl CertifyingSecret {
    /// The key for 32 secret random bytes.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(bls::SecretKey::key_gen(seed, &[]).expect("32 bytes are enough"))
    }

    /// The public half.
    pub fn public(&self) -> CertifyingKey {
        CertifyingKey(self.0.sk_to_pk().compress())
    }

    /// Shows that the public key was not made out of other members' keys.
    pub fn prove_possession(&self) -> MultiSignature {
        MultiSignature(self.0.sign(&self.public().0, POSSESSION_SUITE, &[]).compress())
    }

    /// Signs a header's [message](crate::CertificateKind::message).
    pub fn share(&self, message: &Digest) -> Share {
        Share(self.0.sign(&message.0, SIGNATURE_SUITE, &[]).serialize())
    }
}

/// A BLS key whose owner has shown that it knows the secret. Only these are ever added up.
#[derive(Clone, Debug)]
pub(crate) struct ProvenKey(bls::PublicKey);

impl ProvenKey {
    pub(crate) fn new(key: &CertifyingKey, possession: &MultiSignature) -> Option<Self> {
        let point = bls::PublicKey::key_validate(&key.0).ok()?;
        possession.is_by(&point, POSSESSION_SUITE, &key.0).then_some(Self(point))
    }
}

impl CertifyingKey {
    /// Both coordinates, as a contract takes them. `None` if it is not a point of the curve.
    pub fn uncompressed(&self) -> Option<[u8; 192]> {
        Some(bls::PublicKey::uncompress(&self.0).ok()?.serialize())
    }
}

impl MultiSignature {
    /// Both coordinates, x first. `None` if it is not a point of the curve.
    pub fn uncompressed(&self) -> Option<[u8; 96]> {
        Some(bls::Signature::uncompress(&self.0).ok()?.serialize())
    }

    /// Adds shares up without checking them. `None` if one is not a point of the curve.
    pub fn sum<'a>(shares: impl IntoIterator<Item = &'a Share>) -> Option<Self> {
        let mut points = shares.into_iter().map(|share| bls::Signature::deserialize(&share.0).ok());
        let mut sum = bls::AggregateSignature::from_signature(&points.next()??);
        for point in points {
            sum.add_signature(&point?, false).ok()?;
        }
        Some(Self(sum.to_signature().compress()))
    }

    /// Whether this is the sum of exactly these keys' shares over `message`.
    pub(crate) fn verify(&self, keys: &[&ProvenKey], message: &Digest) -> bool {
        let points: Vec<_> = keys.iter().map(|key| &key.0).collect();
        bls::AggregatePublicKey::aggregate(&points, false)
            .is_ok_and(|sum| self.is_by(&sum.to_public_key(), SIGNATURE_SUITE, &message.0))
    }

    fn is_by(&self, key: &bls::PublicKey, suite: &[u8], message: &[u8]) -> bool {
        bls::Signature::sig_validate(&self.0, true)
            .is_ok_and(|point| point.verify(false, message, suite, &[], key, false) == BLST_SUCCESS)
    }
}
