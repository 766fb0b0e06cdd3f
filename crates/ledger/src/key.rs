//! The file that holds the ledger's secret: 32 bytes in hexadecimal.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use hex::FromHex;
use larkspur_proof::{PublicKey, SecretKey};

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// It cannot be read.
    #[error("cannot read the key file {0}")]
    Read(PathBuf, #[source] io::Error),
    /// It cannot be written, or is already there.
    #[error("cannot create the key file {0}")]
    Create(PathBuf, #[source] io::Error),
    /// The parser's own error is left out, because it would quote the secret.
    #[error("{0} is not a key file of 64 hexadecimal digits")]
    Malformed(PathBuf),
    /// Any user of the machine can read or change it.
    #[error("the key file {0} is open to every user: run `chmod 600 {0}`")]
    Exposed(PathBuf),
}

/// Writes a fresh key to a new file that only its owner can read. It never replaces one.
pub fn generate_key(path: &Path) -> Result<PublicKey, KeyError> {
    let seed: [u8; 32] = rand::random();
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(seed))?;
        file.sync_all()
    };
    write().map_err(|error| KeyError::Create(path.to_owned(), error))?;
    Ok(SecretKey::from_seed(&seed).public())
}

/// Reads a key file. Its group may have access, as orchestrators mount secrets that way.
pub fn load_key(path: &Path) -> Result<SecretKey, KeyError> {
    let unreadable = |error| KeyError::Read(path.to_owned(), error);
    if fs::metadata(path).map_err(unreadable)?.permissions().mode() & 0o006 != 0 {
        return Err(KeyError::Exposed(path.to_owned()));
    }
    let seed = <[u8; 32]>::from_hex(fs::read(path).map_err(unreadable)?.trim_ascii());
    Ok(SecretKey::from_seed(&seed.map_err(|_| KeyError::Malformed(path.to_owned()))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_is_private_and_is_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("ledger.key");
        let public = generate_key(&path).unwrap();
        assert!(matches!(generate_key(&path), Err(KeyError::Create(..))));
        assert_eq!(load_key(&path).unwrap().public(), public);

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(matches!(load_key(&path), Err(KeyError::Exposed(_))));
    }
}
