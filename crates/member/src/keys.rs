//! A member's two secrets, and the file that holds them.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use larkspur_proof::{CertifyingSecret, Committee, MemberEntry, MemberId, SecretKey};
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

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeysError {
    /// It cannot be read.
    #[error("cannot read the key file {0}")]
    Read(PathBuf, #[source] io::Error),
    /// It cannot be written, or is already there.
    #[error("cannot create the key file {0}")]
    Create(PathBuf, #[source] io::Error),
    /// The parser's own error is left out, because it would quote the secret.
    #[error("{0} is not a member's key file")]
    Malformed(PathBuf),
    /// Any user of the machine can read or change it.
    #[error("the key file {0} is open to every user: run `chmod 600 {0}`")]
    Exposed(PathBuf),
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
        let text = toml::to_string(self).expect("two strings are valid TOML");
        let write = || {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()
        };
        write().map_err(|error| KeysError::Create(path.to_owned(), error))
    }

    /// Reads a key file. Its group may have access, as orchestrators mount secrets that way.
    pub fn load(path: &Path) -> Result<Self, KeysError> {
        let unreadable = |error| KeysError::Read(path.to_owned(), error);
        if fs::metadata(path).map_err(unreadable)?.permissions().mode() & 0o006 != 0 {
            return Err(KeysError::Exposed(path.to_owned()));
        }
        let text = fs::read_to_string(path).map_err(unreadable)?;
        toml::from_str(&text).map_err(|_| KeysError::Malformed(path.to_owned()))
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
    fn a_key_file_is_private_and_is_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let (path, keys) = (dir.path().join("member.key"), Keys::generate());
        keys.save(&path).unwrap();
        assert!(matches!(Keys::generate().save(&path), Err(KeysError::Create(..))));
        assert_eq!(Keys::load(&path).unwrap().entry("a", "b", "c"), keys.entry("a", "b", "c"));

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(matches!(Keys::load(&path), Err(KeysError::Exposed(_))));
    }
}
