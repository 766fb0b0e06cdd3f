//! Checking many Ed25519 signatures at once. ZIP-215 makes the answer equal that of single checks.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use larkspur_proof::{Digest, Domain, PublicKey, Signature, Transaction};
use rand_chacha::rand_core::CryptoRng;

/// Fewer signatures than this are cheaper one by one, as a batch has a large fixed cost.
const WORTH_A_BATCH: usize = 6;

/// Whether every transaction's signature is good. Senders must be unable to predict `rng`.
pub fn transactions<'a>(
    transactions: impl IntoIterator<Item = &'a Transaction>,
    rng: &mut impl CryptoRng,
) -> bool {
    let signed = transactions.into_iter().map(|tx| (tx.sender(), tx.id().hash(), tx.signature()));
    signatures(Transaction::DOMAIN, signed, rng)
}

/// Whether each key signed its digest under `domain`, by the library that is faster here.
pub fn signatures(
    domain: Domain,
    signed: impl Iterator<Item = (PublicKey, Digest, Signature)>,
    rng: &mut impl CryptoRng,
) -> bool {
    #[cfg(target_arch = "x86_64")]
    if !is_x86_feature_detected!("avx512ifma") {
        return with_zebra(domain, signed, rng);
    }
    with_commonware(domain, signed, rng)
}

/// The faster on x86 without AVX-512 IFMA, as it uses AVX2.
pub fn with_zebra(
    domain: Domain,
    signed: impl Iterator<Item = (PublicKey, Digest, Signature)>,
    rng: &mut impl CryptoRng,
) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    for (key, digest, signature) in signed {
        batch.queue((key.0.into(), signature.0.into(), &domain.tag(&digest.0)));
    }
    batch.verify(rng).is_ok()
}

/// Three or four times as fast with AVX-512 IFMA.
pub fn with_commonware(
    domain: Domain,
    signed: impl Iterator<Item = (PublicKey, Digest, Signature)>,
    rng: &mut impl CryptoRng,
) -> bool {
    let decode = |(key, digest, signature): (PublicKey, Digest, Signature)| {
        let key = signing::VerifyingKey::decode(Copying(&key.0[..])).ok()?;
        Some((key, digest, signing::Signature::decode(Copying(&signature.0[..])).ok()?))
    };
    let Some(signed) = signed.map(decode).collect::<Option<Vec<_>>>() else { return false };
    let namespace = domain.name();
    if signed.len() < WORTH_A_BATCH {
        let good = |(key, digest, signature): &(signing::VerifyingKey, Digest, _)| {
            key.verify(namespace, &digest.0, signature)
        };
        return signed.iter().all(good);
    }
    signing::VerifyingKey::verify_batch(
        rng,
        &signed,
        |_, (public_key, digest, signature)| BatchEntry {
            namespace,
            message: &digest.0,
            public_key,
            signature,
        },
        &Sequential,
    )
}
