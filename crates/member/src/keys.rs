//! A member's two secrets, and the file that holds them.

use std::path::Path;

use larkspur_proof::{CertifyingSecret, Committee, MemberEntry, MemberId, SecretKey};
use larkspur_store::key_file::{self, KeysError};
use serde::{Deserialize, Serialize};

/// A member's secrets. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    #[serde(with = "hex")]
    identity_seed: [u8; 32],
    #[serde(with = "hex")]
    certifying_seed: [u8; 32],
}

impl Keys {
    /// Fresh keys, from the operating system's randomness.
    pub fn generate() -> Self {
        Self::from_seeds(rand::random(), rand::random())
    }

    /// The keys for two secret random seeds.
    pub fn from_seeds(identity_seed: [u8; 32], certifying_seed: [u8; 32]) -> Self {
        Self { identity_seed, certifying_seed }
    }

    /// Writes a new file that only its owner can read. It never replaces one.
    pub fn save(&self, path: &Path) -> Result<(), KeysError> {
        key_file::create(path, &toml::to_string(self).expect("two strings are valid TOML"))
    }

    /// Reads a key file, unless every user can.
    pub fn load(path: &Path) -> Result<Self, KeysError> {
        toml::from_slice(&key_file::read(path)?)
            .map_err(|_| KeysError::Malformed(path.to_owned(), "a member's key file"))
    }

    /// The seed of the identity key, for the TLS library.
    pub fn identity_seed(&self) -> &[u8; 32] {
        &self.identity_seed
    }

    /// Authenticates links, bundles and votes.
    pub fn identity(&self) -> SecretKey {
        SecretKey::from_seed(&self.identity_seed)
    }

    /// Signs headers.
    pub fn certifying(&self) -> CertifyingSecret {
        CertifyingSecret::from_seed(&self.certifying_seed)
    }

    /// What the operator publishes for the committee file.
    pub fn entry(
        &self,
        name: impl Into<String>,
        peer_address: impl Into<String>,
        url: impl Into<String>,
    ) -> MemberEntry {
        let certifying = self.certifying();
        MemberEntry {
            name: name.into(),
            identity_key: self.identity().public(),
            certifying_key: certifying.public(),
            possession: certifying.prove_possession(),
            peer_address: peer_address.into(),
            url: url.into(),
        }
    }

    /// The member that has both of these keys, if the committee has one.
    pub fn member_in(&self, committee: &Committee) -> Option<MemberId> {
        let ours = (self.identity().public(), self.certifying().public());
        let is_ours = |entry: &MemberEntry| (entry.identity_key, entry.certifying_key) == ours;
        committee.ids().find(|&id| committee.member(id).is_some_and(is_ours))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_read_back() {
        let dir = tempfile::tempdir().unwrap();
        let (path, keys) = (dir.path().join("member.key"), Keys::generate());
        keys.save(&path).unwrap();
        assert_eq!(Keys::load(&path).unwrap().entry("a", "b", "c"), keys.entry("a", "b", "c"));
    }
}
