//! Whether the ledger may sign from a directory: set-up must have made it for this key (G21), and it
//! must not have been found out of date (G22).

use std::{
    fs::{self, DirEntry, File},
    io::{self, Write},
};

use larkspur_proof::PublicKey;
use larkspur_store::DirectoryRole;

use super::{
    At, Directories, DiskError, STORE,
    label::{self, Kind, Label, LedgerId},
    mirror::Mirror,
};

/// While a file of this name exists, the ledger does not start. It says what was shown.
const OUT_OF_DATE: &str = "out-of-date";
/// A file that only a directory of version 3 has.
const OLD_FORMAT: &str = "rounds.0";

/// Makes the directories from which the ledger signs its first round. Each must be missing or empty.
///
/// Call it only for a key that was just made. With a second pair, a key signs its rounds again.
pub fn create_directories(dirs: &Directories, key: &PublicKey) -> Result<(), DiskError> {
    dirs.create()?;
    for dir in dirs.both() {
        // A mount point counts as empty, though it has `lost+found`.
        let is_used = |it: io::Result<DirEntry>| !it.is_ok_and(|it| it.file_name() == "lost+found");
        if fs::read_dir(dir).at(dir)?.any(is_used) {
            return Err(DiskError::Io(dir.into(), io::ErrorKind::DirectoryNotEmpty.into()));
        }
    }
    dirs.both().into_iter().try_for_each(|dir| fs::create_dir(dir.join(STORE)).at(dir))?;
    let ledger = LedgerId::new(key);
    for kind in Kind::ALL {
        Mirror::open(dirs, Label { ledger, kind })?.resume_at(0, 0, 0)?;
    }
    dirs.both().into_iter().try_for_each(super::sync_with_parent)
}

/// The directories' id, if `key` may sign from them. It changes nothing.
pub(super) fn check(dirs: &Directories, key: &PublicKey) -> Result<LedgerId, DiskError> {
    for dir in dirs.both() {
        if dir.join(OLD_FORMAT).exists() {
            return Err(DiskError::OldFormat(dir.into()));
        }
        DirectoryRole::Ledger.check(dir)?;
        let mark = dir.join(OUT_OF_DATE);
        match fs::read(&mark) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            shown => {
                let shown = String::from_utf8_lossy(&shown.at(&mark)?).trim().into();
                return Err(DiskError::OutOfDate(dir.into(), shown));
            }
        }
    }
    label::identify(dirs, key)?.ok_or_else(|| DiskError::NotSetUp(dirs.data.clone()))
}

/// Keeps every later start from signing, because the caller that showed this may not call again.
pub(super) fn mark_out_of_date(dirs: &Directories, shown: String) -> DiskError {
    for dir in dirs.both() {
        let path = dir.join(OUT_OF_DATE);
        let write = |mut file: File| writeln!(file, "{shown}").and_then(|()| file.sync_all());
        let marked = File::create(&path).and_then(write).at(&path);
        if let Err(error) = marked.and_then(|()| super::sync_with_parent(dir)) {
            tracing::error!(%error, "cannot mark the directory: do not start the ledger on it again");
        }
    }
    DiskError::OutOfDate(dirs.data.clone(), shown)
}
