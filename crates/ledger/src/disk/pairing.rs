//! The file `pairing`: which two stores the ledger last started with (G23a). A copy of a directory has
//! the same contents as its original, so they are named by what the file system gives them.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use larkspur_proof::Round;
use larkspur_store::durable;

use super::{At, Directories, DiskError, Rounds, STORE, label::Kind};

/// It needs no checksum: damage only makes one start as careful as after a move.
const FILE_NAME: &str = "pairing";

/// Whether neither directory has been replaced since the last start that succeeded.
pub(super) fn is_unchanged(dirs: &Directories) -> Result<bool, DiskError> {
    let now = describe(dirs)?;
    Ok(dirs
        .both()
        .iter()
        .all(|dir| fs::read(dir.join(FILE_NAME)).is_ok_and(|it| it == now.as_bytes())))
}

/// Whether these are the directories that set-up made, at their first start after version 0.2.0. That
/// wrote no such file, and an upgrade must not take as long as a move. A copy is born after the first round.
pub(super) fn is_upgrade_in_place(dirs: &Directories, rounds: &Rounds) -> bool {
    let first_closed = rounds.get(Round(1)).map(|it| Duration::from_millis(it.header.closed_ms));
    let is_original = |path: PathBuf| {
        let born = fs::metadata(path).ok().as_ref().and_then(birth);
        born.is_some_and(|born| first_closed.as_ref().is_ok_and(|&closed| born < closed))
    };
    dirs.both().iter().all(|dir| {
        let mut names = Kind::ALL.iter().map(|kind| kind.name()).chain([STORE]);
        !dir.join(FILE_NAME).exists() && names.all(|name| is_original(dir.join(name)))
    })
}

/// `None` if the file system does not tell.
fn birth(found: &fs::Metadata) -> Option<Duration> {
    found.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok().filter(|it| !it.is_zero())
}

pub(super) fn save(dirs: &Directories) -> Result<(), DiskError> {
    let (now, paths) = (describe(dirs)?, dirs.both().map(|dir| dir.join(FILE_NAME)));
    paths.iter().try_for_each(|path| durable::replace(path, now.as_bytes()).at(path))
}

pub(super) fn forget(dir: &Path) -> Result<(), DiskError> {
    durable::replace(&dir.join(FILE_NAME), &[]).at(dir)
}

/// A line that tells a file from its copies: its inode, and its time of birth if the file system has one.
pub(crate) fn identity(found: &fs::Metadata) -> String {
    format!("{} {}\n", found.ino(), birth(found).unwrap_or_default().as_nanos())
}

/// The [`identity`] of each store.
pub(super) fn describe(dirs: &Directories) -> Result<String, DiskError> {
    let mut lines = Vec::new();
    for path in dirs.both().map(|dir| dir.join(STORE)) {
        lines.push(identity(&fs::metadata(&path).at(&path)?));
    }
    // The directories may be swapped.
    lines.sort();
    Ok(lines.concat())
}
