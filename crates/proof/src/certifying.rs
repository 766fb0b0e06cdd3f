//! The keys with which members sign headers, in either scheme: BLS12-381, with signatures in G1 and
//! keys in G2, or ML-DSA-65. A key alone decides its scheme, so a signature of the other never verifies.

use std::{fmt, str::FromStr, sync::Arc};

use blst::{BLST_ERROR::BLST_SUCCESS, min_sig as bls};
use bytes::Bytes;

use crate::{
    Digest, Domain, Error, Scheme,
    codec::{Codec, byte_string, serde_as_text},
    ml_dsa,
};

/// The IETF ciphersuites for BLS with proofs of possession.
const SIGNATURE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const NAME_DOMAIN: Domain = Domain::new("larkspur/certifying-key/v1");
/// Tags what an ML-DSA share signs.
const SHARE_DOMAIN: Domain = Domain::new("larkspur/share/v1");

/// A member's public key for headers. As text it is the key in hexadecimal, whose length gives the scheme.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CertifyingKey {
    /// A compressed point of G2.
    Bls([u8; 96]),
    /// An ML-DSA-65 key.
    MlDsa65(Arc<ml_dsa::Key>),
}

impl CertifyingKey {
    /// Its scheme.
    pub fn scheme(&self) -> Scheme {
        match self {
            Self::Bls(_) => Scheme::Bls,
            Self::MlDsa65(_) => Scheme::MlDsa65,
        }
    }

    /// The key, as a fingerprint covers it.
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Bls(key) => key,
            Self::MlDsa65(key) => &key[..],
        }
    }

    /// What people compare: a BLS key itself in hexadecimal, or a hash of a longer one.
    pub fn name(&self) -> String {
        match self {
            Self::Bls(_) => self.to_string(),
            Self::MlDsa65(key) => NAME_DOMAIN.hash(&key[..]).to_string(),
        }
    }

    /// What a remote signer must sign with this key, to make a share over `message`.
    pub fn bytes_to_sign(&self, message: &Digest) -> Vec<u8> {
        match self {
            Self::Bls(_) => message.0.to_vec(),
            Self::MlDsa65(_) => SHARE_DOMAIN.tag(&message.0),
        }
    }

    /// The share that such a signature is, if it verifies. One of BLS is a compressed point.
    pub fn share_from(&self, message: &Digest, signature: &[u8]) -> Option<Share> {
        let signed = self.bytes_to_sign(message);
        match self {
            Self::Bls(key) => {
                let (key, point) =
                    (bls::PublicKey::uncompress(key).ok()?, signature.try_into().ok()?);
                let share = MultiSignature::Bls(point).uncompressed()?;
                is_by(&point, &key, SIGNATURE_SUITE, &signed).then_some(Share::Bls(share))
            }
            Self::MlDsa65(key) => {
                let share = Share::MlDsa65(Arc::new(signature.try_into().ok()?));
                ml_dsa::verify(key, &signed, signature).then_some(share)
            }
        }
    }

    /// Both coordinates, as a contract takes them. `None` if it is not a point of the curve.
    pub fn uncompressed(&self) -> Option<[u8; 192]> {
        Some(bls::PublicKey::uncompress(self.bytes()).ok()?.serialize())
    }
}

impl fmt::Display for CertifyingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.bytes()))
    }
}

impl FromStr for CertifyingKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = hex::decode(text).unwrap_or_default();
        let long = |_| bytes[..].try_into().map(|key| Self::MlDsa65(Arc::new(key)));
        let found = bytes[..].try_into().map(Self::Bls).or_else(long);
        found.map_err(|_| Error::Malformed("expected 96 or 1952 bytes in hexadecimal"))
    }
}

serde_as_text!(CertifyingKey);

byte_string!(
    /// Shows that a BLS key was not made out of other members' keys: a compressed point of G1.
    Possession,
    48
);

/// One member's signature over a header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Share {
    /// A point of G1. It is uncompressed, so it is cheap to add.
    Bls([u8; 96]),
    /// Two of these over one header differ, so compare what is signed, and never shares.
    MlDsa65(Arc<ml_dsa::Signature>),
}

impl Codec for Share {
    fn write(&self, out: &mut Vec<u8>) {
        let (scheme, signature) = match self {
            Self::Bls(point) => (Scheme::Bls, &point[..]),
            Self::MlDsa65(signature) => (Scheme::MlDsa65, &signature[..]),
        };
        out.push(scheme as u8);
        out.extend_from_slice(signature);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        match u8::read(input)? {
            code if code == Scheme::Bls as u8 => Codec::read(input).map(Self::Bls),
            code if code == Scheme::MlDsa65 as u8 => Codec::read(input).map(Self::MlDsa65),
            _ => Err(Error::Malformed("a share has a scheme that this release lacks")),
        }
    }
}

/// The sum of one or more shares of one scheme.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MultiSignature {
    /// A compressed point of G1.
    Bls([u8; 48]),
    /// These do not aggregate, so it is every signer's share, in the order of their numbers.
    MlDsa65(Arc<[ml_dsa::Signature]>),
}

impl MultiSignature {
    /// Adds shares up without checking them. They must be in the order of their signers' numbers.
    /// `None` if there are none, if their schemes differ, or if one is not a point of the curve.
    pub fn sum<'a>(shares: impl IntoIterator<Item = &'a Share>) -> Option<Self> {
        let mut shares = shares.into_iter().peekable();
        if let Share::MlDsa65(_) = shares.peek()? {
            let signatures = shares.map(|share| match share {
                Share::MlDsa65(signature) => Some(**signature),
                Share::Bls(_) => None,
            });
            return signatures.collect::<Option<_>>().map(Self::MlDsa65);
        }
        let mut points = shares.map(|share| match share {
            Share::Bls(point) => bls::Signature::deserialize(point).ok(),
            Share::MlDsa65(_) => None,
        });
        let mut sum = bls::AggregateSignature::from_signature(&points.next()??);
        for point in points {
            sum.add_signature(&point?, false).ok()?;
        }
        Some(Self::Bls(sum.to_signature().compress()))
    }

    /// Its scheme.
    pub fn scheme(&self) -> Scheme {
        match self {
            Self::Bls(_) => Scheme::Bls,
            Self::MlDsa65(_) => Scheme::MlDsa65,
        }
    }

    /// Its encoding in a certificate.
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Bls(point) => point,
            Self::MlDsa65(signatures) => signatures.as_flattened(),
        }
    }

    /// Both coordinates, x first. `None` if it is not a point of the curve.
    pub fn uncompressed(&self) -> Option<[u8; 96]> {
        Some(bls::Signature::uncompress(self.bytes()).ok()?.serialize())
    }

    /// Whether this is the sum of exactly these keys' shares over `message` (H9).
    pub(crate) fn verify(&self, keys: &[&ProvenKey], message: &Digest) -> bool {
        match self {
            Self::Bls(sum) => {
                let points: Option<Vec<_>> = keys.iter().map(|key| key.point()).collect();
                let key = points.and_then(|it| bls::AggregatePublicKey::aggregate(&it, false).ok());
                key.is_some_and(|key| is_by(sum, &key.to_public_key(), SIGNATURE_SUITE, &message.0))
            }
            Self::MlDsa65(signatures) => {
                let tagged = SHARE_DOMAIN.tag(&message.0);
                let is_good = |(key, signature): (&&ProvenKey, &ml_dsa::Signature)| match key {
                    ProvenKey::MlDsa65(key) => ml_dsa::verify(key, &tagged, signature),
                    ProvenKey::Bls(_) => false,
                };
                !keys.is_empty()
                    && keys.len() == signatures.len()
                    && keys.iter().zip(&**signatures).all(is_good)
            }
        }
    }
}

fn is_by(signature: &[u8; 48], key: &bls::PublicKey, suite: &[u8], message: &[u8]) -> bool {
    bls::Signature::sig_validate(signature, true)
        .is_ok_and(|point| point.verify(false, message, suite, &[], key, false) == BLST_SUCCESS)
}

/// A key that certificates may be verified against. The owner of a BLS key must have shown that it
/// knows the secret, as those are added up.
#[derive(Clone, Debug)]
pub(crate) enum ProvenKey {
    Bls(bls::PublicKey),
    MlDsa65(Arc<ml_dsa::Key>),
}

impl ProvenKey {
    pub(crate) fn new(key: &CertifyingKey, possession: Option<Possession>) -> Option<Self> {
        match key {
            CertifyingKey::Bls(key) => {
                let point = bls::PublicKey::key_validate(key).ok()?;
                is_by(&possession?.0, &point, POSSESSION_SUITE, key).then_some(Self::Bls(point))
            }
            CertifyingKey::MlDsa65(key) => possession.is_none().then(|| Self::MlDsa65(key.clone())),
        }
    }

    fn point(&self) -> Option<&bls::PublicKey> {
        match self {
            Self::Bls(point) => Some(point),
            Self::MlDsa65(_) => None,
        }
    }
}

/// The secret of a [`CertifyingKey`].
#[derive(Clone)]
pub struct CertifyingSecret(Secret);

#[derive(Clone)]
enum Secret {
    Bls(bls::SecretKey),
    MlDsa65(ml_dsa::Secret),
}

impl CertifyingSecret {
    /// The BLS key for 32 secret random bytes.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Secret::Bls(bls::SecretKey::key_gen(seed, &[]).expect("32 bytes are enough")))
    }

    /// The same in any scheme that certificates can have.
    pub fn of_scheme(scheme: Scheme, seed: &[u8; 32]) -> Result<Self, Error> {
        match scheme {
            Scheme::Bls => Ok(Self::from_seed(seed)),
            Scheme::MlDsa65 => Ok(Self(Secret::MlDsa65(ml_dsa::Secret::from_seed(seed)))),
            Scheme::Ed25519 | Scheme::Contract => {
                Err(Error::Malformed("a certifying key has the scheme bls or ml-dsa-65"))
            }
        }
    }

    /// The public half.
    pub fn public(&self) -> CertifyingKey {
        match &self.0 {
            Secret::Bls(secret) => CertifyingKey::Bls(secret.sk_to_pk().compress()),
            Secret::MlDsa65(secret) => CertifyingKey::MlDsa65(secret.public()),
        }
    }

    /// The proof that a BLS key needs. An ML-DSA key has none.
    pub fn prove_possession(&self) -> Option<Possession> {
        let Secret::Bls(secret) = &self.0 else { return None };
        Some(Possession(secret.sign(self.public().bytes(), POSSESSION_SUITE, &[]).compress()))
    }

    /// Signs a header's [message](crate::CertificateKind::message).
    pub fn share(&self, message: &Digest) -> Share {
        match &self.0 {
            Secret::Bls(secret) => {
                Share::Bls(secret.sign(&message.0, SIGNATURE_SUITE, &[]).serialize())
            }
            Secret::MlDsa65(secret) => {
                Share::MlDsa65(secret.sign(&SHARE_DOMAIN.tag(&message.0)).into())
            }
        }
    }
}
