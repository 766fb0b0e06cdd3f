//! Whether the ledger may sign from a directory: set-up must have made it for this key (G21), and it
//! must not have been found out of date (G22).

use std::{
    fs::{self, DirEntry, File},
    io::{self, Write},
    path::Path,
};

use larkspur_proof::LedgerKey;
use larkspur_store::DirectoryRole;

use super::{
    At, Directories, DiskError, STORE,
    label::{self, Kind, LABEL_BYTES, Label, LedgerId},
    mirror::Mirror,
    target,
};

/// While a file of this name exists, the ledger does not start. It says what was shown.
const OUT_OF_DATE: &str = "out-of-date";
/// A file that only a directory of version 3 has.
const OLD_FORMAT: &str = "rounds.0";

/// Makes the directories from which the ledger signs its first round. Each must be missing or empty.
///
/// Call it only for a key that was just made. With a second pair, a key signs its rounds again.
pub fn create_directories(
    dirs: &Directories,
    key: &(impl Clone + Into<LedgerKey>),
) -> Result<(), DiskError> {
    dirs.create()?;
    for dir in dirs.both() {
        if !has_only(dir, |_| false)? {
            return Err(DiskError::Io(dir.into(), io::ErrorKind::DirectoryNotEmpty.into()));
        }
    }
    create_files(dirs, &key.clone().into())
}

/// Restoring (G29): if both directories are missing or empty, makes them the oldest possible copy.
/// They are marked as such before any label is written, so that no start can sign from them.
pub(crate) fn create_old_copy(dirs: &Directories, key: &LedgerKey) -> Result<(), DiskError> {
    dirs.create()?;
    for dir in dirs.both() {
        // An interrupted call may have left these.
        let has_no_batches = fs::read_dir(dir.join(STORE)).is_ok_and(|mut it| it.next().is_none());
        let has_no_label = |name: &str| {
            Kind::ALL.iter().any(|kind| kind.name() == name)
                && fs::metadata(dir.join(name)).is_ok_and(|it| it.len() < LABEL_BYTES as u64)
        };
        if !has_only(dir, |it| {
            it.starts_with(target::FILE_NAME) || has_no_label(it) || (it == STORE && has_no_batches)
        })? {
            return Ok(());
        }
    }
    target::write(dirs, &Default::default())?;
    create_files(dirs, key)
}

/// A mount point counts as empty, though it has `lost+found`.
fn has_only(dir: &Path, is_allowed: impl Fn(&str) -> bool) -> Result<bool, DiskError> {
    let is_allowed = |name: &str| name == "lost+found" || is_allowed(name);
    let fits =
        |it: io::Result<DirEntry>| it.is_ok_and(|it| is_allowed(&it.file_name().to_string_lossy()));
    Ok(fs::read_dir(dir).at(dir)?.all(fits))
}

fn create_files(dirs: &Directories, key: &LedgerKey) -> Result<(), DiskError> {
    dirs.both().into_iter().try_for_each(|dir| fs::create_dir_all(dir.join(STORE)).at(dir))?;
    let ledger = LedgerId::new(key);
    for kind in Kind::ALL {
        Mirror::open(dirs, Label { ledger, kind })?.resume_at(0, 0, 0)?;
    }
    dirs.both().into_iter().try_for_each(super::sync_with_parent)
}

/// The directories' id, if `key` may sign from them. It changes nothing.
pub(super) fn check(dirs: &Directories, key: &LedgerKey) -> Result<LedgerId, DiskError> {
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
