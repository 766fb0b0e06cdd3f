//! The file `pairing`: which two stores the ledger last started with (G23a). A copy of a directory has
//! the same contents as its original, so they are named by what the file system gives them.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::SystemTime};

use larkspur_store::durable;

use super::{At, Directories, DiskError, STORE};

/// It needs no checksum: damage only makes one start as careful as after a move.
const FILE_NAME: &str = "pairing";

/// Whether neither directory has been replaced since the last start that succeeded.
pub(super) fn is_unchanged(dirs: &Directories) -> Result<bool, DiskError> {
    let now = describe(dirs)?;
    Ok(dirs.both().iter().all(|dir| fs::read(dir.join(FILE_NAME)).is_ok_and(|it| it == now)))
}

/// Version 0.2.0 wrote none, and an upgrade must not take as long as a move.
pub(super) fn exists(dirs: &Directories) -> bool {
    dirs.both().iter().any(|dir| dir.join(FILE_NAME).exists())
}

pub(super) fn save(dirs: &Directories) -> Result<(), DiskError> {
    let (now, paths) = (describe(dirs)?, dirs.both().map(|dir| dir.join(FILE_NAME)));
    paths.iter().try_for_each(|path| durable::replace(path, &now).at(path))
}

pub(super) fn forget(dir: &Path) -> Result<(), DiskError> {
    durable::replace(&dir.join(FILE_NAME), &[]).at(dir)
}

/// A line for each store: its inode, and its time of birth if the file system has one.
fn describe(dirs: &Directories) -> Result<Vec<u8>, DiskError> {
    let mut lines = Vec::new();
    for path in dirs.both().map(|dir| dir.join(STORE)) {
        let found = fs::metadata(&path).at(&path)?;
        let born =
            found.created().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
        lines.push(format!("{} {}\n", found.ino(), born.unwrap_or_default().as_nanos()));
    }
    // The directories may be swapped.
    lines.sort();
    Ok(lines.concat().into())
}
