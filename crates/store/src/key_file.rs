//! Files that hold secrets, whether a member's or the ledger's.

use std::{
    fs, io,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
    path::{Path, PathBuf},
};

use crate::{
    durable::sync_name,
    small_file::{self, Writing},
};

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeysError {
    /// It cannot be read.
    #[error("cannot read the key file {0}")]
    Read(PathBuf, #[source] io::Error),
    /// It cannot be written, or is already there.
    #[error("cannot create the key file {0}")]
    Create(PathBuf, #[source] io::Error),
    /// Says what it should be. The parser's own error is left out, as it would quote the secret.
    #[error("{0} is not {1}")]
    Malformed(PathBuf, &'static str),
    /// The program that was to print it did not.
    #[error("the key command {0} failed")]
    Command(String, #[source] io::Error),
    /// Any user of the machine can read or change it.
    #[error("the key file {0} is open to every user: run `chmod 600 {0}`")]
    Exposed(PathBuf),
}

/// Writes a new file that only its owner can read, and syncs it and its name. It never replaces one.
pub fn create(path: &Path, text: &str) -> Result<(), KeysError> {
    small_file::write(path, text.as_bytes(), Writing { mode: 0o600, ..Writing::NEW })
        .map_err(|error| KeysError::Create(path.to_owned(), error))
}

/// Durably moves the secret in `new` into the place of the one in `old`, which it erases.
/// If `old` is a symbolic link, that place is the file which it leads to.
pub fn replace(old: &Path, new: &Path) -> io::Result<()> {
    if !old.is_symlink() {
        return fs::rename(new, old).and_then(|()| sync_name(old));
    }
    // It may be on another file system, where no rename reaches.
    let owner = fs::metadata(new)?;
    small_file::write(old, &small_file::read(new)?, Writing { mode: 0o600, ..Writing::REPLACING })?;
    // Only root may give a file away, and only root needs to.
    _ = chown(old, Some(owner.uid()), Some(owner.gid()));
    let linked = new.is_symlink().then(|| fs::canonicalize(new)).transpose()?;
    let mut names = [new].into_iter().chain(linked.as_deref());
    names.try_for_each(|name| fs::remove_file(name).and_then(|()| sync_name(name)))
}

/// Reads a key file. Its group may have access, as orchestrators mount secrets that way.
pub fn read(path: &Path) -> Result<Vec<u8>, KeysError> {
    let unreadable = |error| KeysError::Read(path.to_owned(), error);
    if fs::metadata(path).map_err(unreadable)?.permissions().mode() & 0o006 != 0 {
        return Err(KeysError::Exposed(path.to_owned()));
    }
    small_file::read(path).and_then(small_file::unmarked).map_err(unreadable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_is_private_and_is_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key");
        create(&path, "secret").unwrap();
        assert!(matches!(create(&path, "another"), Err(KeysError::Create(..))));
        assert_eq!(read(&path).unwrap(), b"secret");

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(matches!(read(&path), Err(KeysError::Exposed(_))));
    }
}
