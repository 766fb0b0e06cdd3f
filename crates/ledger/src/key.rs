//! The file that holds the ledger's secret. For a first key of Ed25519 it is 32 bytes in hexadecimal.
//! For any other it is JSON, which also has the successions that lead to it.

use std::path::Path;

use hex::FromHex;
use larkspur_proof::{
    LedgerKey, LedgerSecret, NetworkId, PublicKey, Scheme, SecretKey, Succession,
};
use larkspur_signer::{RemoteKey, Stop};
use larkspur_store::key_file::{self, KeysError};
use serde::{Deserialize, Serialize};

const UNFIT: larkspur_proof::Error =
    larkspur_proof::Error::Malformed("the signer's key is not one for a ledger");

/// What a key file has, unless it is that of a first key of Ed25519.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    scheme: Scheme,
    /// With a signer, this is not the key's, and only names the run note.
    #[serde(with = "hex")]
    seed: [u8; 32],
    #[serde(skip_serializing_if = "Option::is_none")]
    signer: Option<RemoteKey>,
    successions: Vec<Succession>,
}

impl KeyFile {
    /// A fresh key, which follows no other yet.
    pub fn generate(scheme: Scheme) -> Self {
        Self { scheme, seed: rand::random(), signer: None, successions: Vec::new() }
    }

    /// The same for a key that a remote signer has. It fails unless that signs with it.
    pub fn at_signer(key: RemoteKey) -> Result<Self, larkspur_signer::Error> {
        let fresh = Self::generate(key.try_as_ledger()?.scheme());
        Ok(Self { signer: Some(key), ..fresh })
    }

    /// Has `old` appoint it. It fails if a key of its scheme may not follow that.
    pub fn follow(
        &mut self,
        old: &LedgerSecret,
        network: NetworkId,
        stop: Stop,
    ) -> Result<(), larkspur_proof::Error> {
        self.successions = old.appoint(network, self.secret(stop)?)?.successions().to_vec();
        Ok(())
    }

    /// The key. If it is at a signer that refuses, or is gone for 20 s, a signature calls `stop` (H13).
    pub fn secret(&self, stop: Stop) -> Result<LedgerSecret, larkspur_proof::Error> {
        let (seed, successions) = (self.seed, self.successions.clone());
        let Some(remote) = &self.signer else {
            return LedgerSecret::new(self.scheme, &seed, successions);
        };
        remote.ledger_secret(seed, successions, stop).map_err(|_| UNFIT)
    }

    /// The public half.
    pub fn public(&self) -> Result<LedgerKey, larkspur_proof::Error> {
        match &self.signer {
            Some(remote) => remote.ledger_key().map_err(|_| UNFIT),
            None => Ok(LedgerSecret::new(self.scheme, &self.seed, Vec::new())?.public()),
        }
    }

    /// Writes it to a new file that only its owner can read. It never replaces one.
    pub fn save(&self, path: &Path) -> Result<(), KeysError> {
        // Release 0.2.0 reads only this form.
        if self.scheme == Scheme::Ed25519 && self.signer.is_none() && self.successions.is_empty() {
            return key_file::create(path, &(hex::encode(self.seed) + "\n"));
        }
        key_file::create(path, &(serde_json::to_string_pretty(self).expect("it is JSON") + "\n"))
    }
}

/// Reads the ledger's key file, of either form. For `stop`, see [`KeyFile::secret`].
pub fn load_ledger_key(path: &Path, stop: Stop) -> Result<LedgerSecret, KeysError> {
    let text = key_file::read(path)?;
    let first =
        <[u8; 32]>::from_hex(text.trim_ascii()).ok().map(|seed| SecretKey::from_seed(&seed).into());
    // The parser's own error could quote the secret.
    let later = || serde_json::from_slice::<KeyFile>(&text).ok()?.secret(stop).ok();
    let expected = "a key file of `larkspur setup ledger` or `larkspur ledger new-key`";
    first.or_else(later).ok_or_else(|| KeysError::Malformed(path.into(), expected))
}

/// Writes a fresh key to a new file that only its owner can read. It never replaces one.
pub fn generate_key(path: &Path) -> Result<PublicKey, KeysError> {
    let seed: [u8; 32] = rand::random();
    key_file::create(path, &(hex::encode(seed) + "\n"))?;
    Ok(SecretKey::from_seed(&seed).public())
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
