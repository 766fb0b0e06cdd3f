//! Whether the ledger may sign from a directory: set-up must have made it for this key (G21), and it
//! must not have been found out of date (G22).

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use larkspur_proof::PublicKey;

use super::{
    At, DiskError, STORE,
    label::{self, Kind, Label, LedgerId},
    mirror::Mirror,
};

/// While a file of this name exists, the ledger does not start. It says what was shown.
const OUT_OF_DATE: &str = "out-of-date";

/// Makes the directory from which the ledger signs its first round. `dir` must be missing or empty.
///
/// Call it only for a key that was just made. With a second directory, a key signs its rounds again.
pub fn create_directory(dir: &Path, key: &PublicKey) -> Result<(), DiskError> {
    fs::create_dir_all(dir).at(dir)?;
    if fs::read_dir(dir).at(dir)?.next().is_some() {
        return Err(DiskError::Io(dir.into(), io::ErrorKind::DirectoryNotEmpty.into()));
    }
    fs::create_dir(dir.join(STORE)).at(dir)?;
    let ledger = LedgerId::new(key);
    for kind in Kind::ALL {
        Mirror::open(dir, Label { ledger, kind })?.resume_at(0, 0)?;
    }
    super::sync_with_parent(dir)
}

/// The directory's id, if `key` may sign from it. It changes nothing.
pub(super) fn check(dir: &Path, key: &PublicKey) -> Result<LedgerId, DiskError> {
    let mark = dir.join(OUT_OF_DATE);
    match fs::read(&mark) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        shown => {
            let shown = String::from_utf8_lossy(&shown.at(&mark)?).trim().into();
            return Err(DiskError::OutOfDate(dir.into(), shown));
        }
    }
    let ledger = label::identify(dir)?.filter(|ledger| ledger.is_of(key));
    ledger.ok_or_else(|| DiskError::NotSetUp(dir.into()))
}

/// Keeps every later start from signing, because the caller that showed this may not call again.
pub(super) fn mark_out_of_date(dir: &Path, shown: String) -> DiskError {
    let path = dir.join(OUT_OF_DATE);
    let write = |mut file: File| writeln!(file, "{shown}").and_then(|()| file.sync_all());
    let marked = File::create(&path).and_then(write).at(&path);
    if let Err(error) = marked.and_then(|()| super::sync_with_parent(dir)) {
        tracing::error!(%error, "cannot mark the directory: do not start the ledger on it again");
    }
    DiskError::OutOfDate(dir.into(), shown)
}
