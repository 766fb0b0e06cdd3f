//! A start that cannot read a file of one directory takes it from the other (G20a).

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use larkspur_proof::{Committee, codec::Codec};
use larkspur_store::{Error, OpenError};
use rustix::io::Errno;

use super::{
    At, CommitPoint, Directories, Disk, DiskError, Origin, STORE, label::Kind, pairing,
    restore::FoundStore,
};
use crate::LedgerState;

/// A disk on which more files fail needs an operator.
const MAX_FILES: usize = 8;

impl Disk {
    /// Opens the directories, restores each from the other, and rebuilds the ledger state as it
    /// stood at the last sync.
    pub(crate) fn open(
        dirs: &Directories,
        committee: &Arc<Committee>,
        origin: Origin,
        min_free_bytes: u64,
    ) -> Result<(Self, LedgerState), DiskError> {
        let (mut moved, mut last) = (Vec::new(), None);
        let open = || Self::open_once(dirs, committee, origin, min_free_bytes);
        let mut opened = open();
        for _ in 0..2 * MAX_FILES {
            let Some(file) = opened.as_ref().err().and_then(unread_file) else { break };
            // An error that has passed needs no new file.
            if last.replace(file.clone()).as_ref() == Some(&file) {
                let Ok(Some(place)) = set_aside(&file, dirs, committee) else { break };
                moved.push((file, place));
            }
            opened = open();
        }
        // The other directory was not enough, so the next start must try these again.
        for (file, place) in moved.iter().filter(|_| opened.is_err()) {
            if !fs::metadata(file).is_ok_and(|it| it.len() > 0) {
                fs::rename(place, file).at(place)?;
            }
        }
        opened
    }
}

fn unread_file(error: &DiskError) -> Option<PathBuf> {
    match error {
        DiskError::Store(Error::ReadFailed { path, .. })
        | DiskError::Open(OpenError::Disk(Error::ReadFailed { path, .. })) => Some(path.clone()),
        DiskError::Io(path, cause) if Errno::from_io_error(cause) == Some(Errno::IO) => {
            // It may have been a write that failed.
            let read = fs::File::open(path)
                .and_then(|mut it| std::io::copy(&mut it, &mut std::io::sink()));
            (path.is_file() && read.is_err()).then(|| path.clone())
        }
        _ => None,
    }
}

/// Moves `file` to its directory's `set-aside/`, unless the other directory is behind.
fn set_aside(
    file: &Path,
    dirs: &Directories,
    committee: &Committee,
) -> Result<Option<PathBuf>, DiskError> {
    let [first, second] = dirs.both();
    let is_in_first = file.parent().is_some_and(|it| it == first || it == first.join(STORE));
    let (own, other) = if is_in_first { (first, second) } else { (second, first) };
    let len = |dir: &Path, kind: Kind| fs::metadata(dir.join(kind.name())).map_or(0, |it| it.len());
    let store = FoundStore::read(&other.join(STORE), committee)?;
    let point = store.opening.safety_state().cloned().map(CommitPoint::from_bytes).transpose()?;
    if point.is_none_or(|it| store.newest() < it.posted)
        || Kind::ALL.into_iter().any(|kind| len(other, kind) < len(own, kind))
    {
        return Ok(None);
    }
    // The start must then guard last copies, as after a move (G23a).
    pairing::forget(other)?;
    let (folder, name) = (own.join("set-aside"), file.file_name().unwrap_or_default().display());
    let place = folder.join(format!("{name}-unreadable-{:016x}", rand::random::<u64>()));
    fs::create_dir_all(&folder).and_then(|()| fs::rename(file, &place)).at(file)?;
    tracing::error!(file = %place.display(), "set aside a file that the disk cannot read");
    Ok(Some(place))
}
