//! The keys of a load's accounts, and their Ed25519 signatures, made cheaply.
//!
//! Nearly all the cost of signing is two multiplications on the curve, for the public key and for the
//! nonce's point. Here both secrets are linear in a number (the account's, and the row's), so each
//! point is the sum of a few from a table. Every key and nonce is different, and a verifier does the
//! same work as for any others. **Anyone who sees a few signatures can work out all the keys.**

use curve25519_dalek::{EdwardsPoint, Scalar, traits::Identity};
use larkspur_proof::{Digest, PublicKey, Signature, Transaction};
use sha2::{Digest as _, Sha512};

/// Two digits cover the default traffic's accounts, and their tables fit in a core's cache.
const DIGIT_BITS: usize = 11;

/// All the accounts of one run.
pub(super) struct Accounts {
    keys: Progression,
    nonces: Progression,
}

/// An account's key, and the nonce for one row.
pub(super) struct RowKey {
    secret: Scalar,
    pub sender: PublicKey,
    nonce: Scalar,
    nonce_point: [u8; 32],
}

impl Accounts {
    pub(super) fn new(seed: u64) -> Self {
        Self { keys: Progression::new(seed, b"keys"), nonces: Progression::new(seed, b"nonces") }
    }

    pub(super) fn public(&self, account: u64) -> PublicKey {
        PublicKey(self.keys.point(account).compress().0)
    }

    /// One for each account and row. Many points are encoded for little more than the cost of one.
    pub(super) fn row_keys(&self, rows: &[(u64, u64)]) -> Vec<RowKey> {
        let points =
            rows.iter().flat_map(|&(at, row)| [self.keys.point(at), self.nonces.point(row)]);
        let encoded = EdwardsPoint::compress_batch_alloc(&Vec::from_iter(points));
        let keys = rows.iter().zip(encoded.chunks(2)).map(|(&(account, row), encoded)| RowKey {
            secret: self.keys.secret(account),
            sender: PublicKey(encoded[0].0),
            nonce: self.nonces.secret(row),
            nonce_point: encoded[1].0,
        });
        keys.collect()
    }
}

impl RowKey {
    /// Signs a transaction's hash, by steps 4 to 6 of RFC 8032, section 5.1.6.
    pub(super) fn sign(&self, hash: Digest) -> Signature {
        let message = Transaction::DOMAIN.tag(&hash.0);
        let challenge = hash_to_scalar(&[&self.nonce_point, &self.sender.0, &message]);
        let halves = [self.nonce_point, (self.nonce + challenge * self.secret).to_bytes()];
        Signature(halves.as_flattened().try_into().expect("a signature has two halves"))
    }
}

/// The secrets `first + n × step`, and their points.
struct Progression {
    first: Scalar,
    step: Scalar,
    /// What each value of each digit of `n` adds to the point. The lowest digit's include `first`.
    tables: Vec<Vec<EdwardsPoint>>,
}

impl Progression {
    fn new(seed: u64, name: &[u8]) -> Self {
        let [first, step] = [0, 1].map(|nth| hash_to_scalar(&[&seed.to_be_bytes(), name, &[nth]]));
        let table = |shift: usize| {
            let unit = EdwardsPoint::mul_base(&(step * Scalar::from(1_u64 << shift)));
            let zero =
                if shift == 0 { EdwardsPoint::mul_base(&first) } else { EdwardsPoint::identity() };
            std::iter::successors(Some(zero), |it| Some(it + unit)).take(1 << DIGIT_BITS).collect()
        };
        let tables = (0..u64::BITS as usize).step_by(DIGIT_BITS).map(table).collect();
        Self { first, step, tables }
    }

    fn secret(&self, n: u64) -> Scalar {
        self.first + Scalar::from(n) * self.step
    }

    fn point(&self, n: u64) -> EdwardsPoint {
        let rests = std::iter::successors(Some(n), |n| Some(n >> DIGIT_BITS).filter(|&n| n > 0));
        let parts = rests.zip(&self.tables).map(|(n, table)| table[n as usize % (1 << DIGIT_BITS)]);
        parts.reduce(|sum, part| sum + part).expect("a number has a digit")
    }
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    let hasher = parts.iter().fold(Sha512::new(), |hasher, part| hasher.chain_update(part));
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_account_has_its_own_key_and_every_row_its_own_valid_signature() {
        let numbers = [0, 1, 2_047, 2_048, 1 << 22, 499_999_999, u64::MAX];
        let rows = Vec::from_iter(numbers.into_iter().zip(numbers.into_iter().rev()));
        let (mut points, hash) = (BTreeSet::new(), Digest([7; 32]));
        for accounts in [1, 2].map(Accounts::new) {
            for (key, &(account, _)) in accounts.row_keys(&rows).iter().zip(&rows) {
                let sender = accounts.public(account);
                assert!(sender.verify(Transaction::DOMAIN, &hash.0, &key.sign(hash)));
                assert!(points.insert(sender.0) && points.insert(key.nonce_point));
            }
        }
    }
}
