//! The file that holds the ledger's secret. For a first key of Ed25519 it is 32 bytes in hexadecimal.
//! For any other it is JSON, which also has the successions that lead to it.

use std::path::Path;

use hex::FromHex;
use larkspur_proof::{
    LedgerKey, LedgerSecret, NetworkId, PublicKey, Scheme, SecretKey, Succession,
};
use larkspur_store::key_file::{self, KeysError};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SuccessorFile {
    scheme: Scheme,
    #[serde(with = "hex")]
    seed: [u8; 32],
    successions: Vec<Succession>,
}

/// A fresh key that the ledger's present one has appointed.
pub struct Successor {
    /// The key.
    pub secret: LedgerSecret,
    seed: [u8; 32],
}

impl Successor {
    /// It fails if a key of `scheme` may not follow `old`.
    pub fn generate(
        old: &LedgerSecret,
        network: NetworkId,
        scheme: Scheme,
    ) -> Result<Self, larkspur_proof::Error> {
        let seed = rand::random();
        Ok(Self { secret: old.successor(network, scheme, &seed)?, seed })
    }

    /// Writes it to a new file that only its owner can read. It never replaces one.
    pub fn save(&self, path: &Path) -> Result<(), KeysError> {
        let (scheme, successions) =
            (self.secret.public().scheme(), self.secret.successions().to_vec());
        let file =
            serde_json::to_string_pretty(&SuccessorFile { scheme, seed: self.seed, successions });
        key_file::create(path, &(file.expect("it is JSON") + "\n"))
    }
}

/// Reads the ledger's key file, of either form.
pub fn load_ledger_key(path: &Path) -> Result<LedgerSecret, KeysError> {
    let text = key_file::read(path)?;
    let first =
        <[u8; 32]>::from_hex(text.trim_ascii()).ok().map(|seed| SecretKey::from_seed(&seed).into());
    // The parser's own error could quote the secret.
    let later = || {
        let SuccessorFile { scheme, seed, successions } =
            serde_json::from_slice(text.as_ref()).ok()?;
        LedgerSecret::new(scheme, &seed, successions).ok()
    };
    let expected = "a key file of `larkspur setup ledger` or `larkspur ledger new-key`";
    first.or_else(later).ok_or_else(|| KeysError::Malformed(path.into(), expected))
}

/// Writes a fresh key to a new file that only its owner can read. It never replaces one.
pub fn generate_key(path: &Path) -> Result<PublicKey, KeysError> {
    let seed: [u8; 32] = rand::random();
    key_file::create(path, &(hex::encode(seed) + "\n"))?;
    Ok(SecretKey::from_seed(&seed).public())
}

/// The same for a network's first key of the ledger, in either scheme.
pub fn generate_ledger_key(path: &Path, scheme: Scheme) -> Result<LedgerKey, KeysError> {
    let seed = rand::random();
    match LedgerSecret::new(scheme, &seed, Vec::new()).ok().filter(LedgerSecret::signs_long) {
        Some(secret) => {
            Successor { secret: secret.clone(), seed }.save(path).map(|()| secret.public())
        }
        None => generate_key(path).map(LedgerKey::from),
    }
}

/// Reads a key file, unless every user can.
pub fn load_key(path: &Path) -> Result<SecretKey, KeysError> {
    load_seed(path).map(|seed| SecretKey::from_seed(&seed))
}

/// The secret bytes in a key file.
pub fn load_seed(path: &Path) -> Result<[u8; 32], KeysError> {
    <[u8; 32]>::from_hex(key_file::read(path)?.trim_ascii())
        .map_err(|_| KeysError::Malformed(path.into(), "a key file of 64 hexadecimal digits"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_reads_back() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("ledger.key");
        let public = generate_key(&path).unwrap();
        assert_eq!(load_key(&path).unwrap().public(), public);
    }
}
