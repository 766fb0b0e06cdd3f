//! SHA-256 of many short messages at once.

use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;
use larkspur_proof::Digest;

/// With AVX-512 it hashes sixteen at a time.
pub(crate) fn hash_all<const N: usize>(messages: &[[u8; N]]) -> Vec<Digest> {
    Sha256::hash_many(messages, &Sequential).into_iter().map(|hash| Digest(hash.0)).collect()
}
