//! How a wallet knows its own transactions in the log (rule 8 of `docs/spec/wallet.md`).

use larkspur_proof::{PublicKey, Transaction};
use sha2::{Digest, Sha256};

/// These are zero in every key's digest, so a search keeps only one in 4,096 of others' transactions.
const CHECK_BITS: u64 = 0xfff;

/// A salt is its key's digest under a mask, which only the wallet can compute.
#[derive(Clone, PartialEq)]
pub(crate) struct Salts {
    pub wallet_id: String,
}

impl Salts {
    pub fn digest(&self, key: &str) -> u64 {
        hash(&format!("{}{key}", self.wallet_id)) & !CHECK_BITS
    }

    pub fn salt(&self, key: &str, sender: PublicKey, expiry_ms: u64) -> u64 {
        self.digest(key) ^ self.mask(sender, expiry_ms)
    }

    /// Its key's digest, if it is this wallet's.
    pub fn digest_in(&self, transaction: &Transaction) -> u64 {
        transaction.salt() ^ self.mask(transaction.sender(), transaction.id().expiry_ms())
    }

    pub fn may_have_made(&self, transaction: &Transaction) -> bool {
        self.digest_in(transaction) & CHECK_BITS == 0
    }

    /// It depends on the sender, so that a stranger who copies a salt names no key.
    fn mask(&self, sender: PublicKey, expiry_ms: u64) -> u64 {
        hash(&format!("{sender} {expiry_ms} {}", self.wallet_id))
    }
}

fn hash(text: &str) -> u64 {
    u64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("a hash has 32 bytes"))
}
