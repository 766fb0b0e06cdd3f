//! The small files that each directory has, and that are replaced whole. Their contents stay in
//! memory, so that a running ledger can write a missing copy again (G24a).

use std::{
    collections::BTreeMap,
    fs,
    sync::{Mutex, MutexGuard},
};

use larkspur_store::durable;

use super::{At, Directories, DiskError};

pub(super) type Contents = BTreeMap<&'static str, Vec<u8>>;

pub(super) struct SmallFiles {
    dirs: Directories,
    contents: Mutex<Contents>,
}

impl SmallFiles {
    pub(super) fn new(dirs: Directories) -> Self {
        Self { dirs, contents: Mutex::default() }
    }

    /// What both directories should hold, by name. Hold it while changing any of these files.
    pub(super) fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("nothing panics while the lock is held")
    }

    pub(super) fn restore_missing(&self) -> Result<(), DiskError> {
        for (name, bytes) in self.lock().iter() {
            for dir in self.dirs.both() {
                let path = dir.join(name);
                // Each is overwritten in place, so something of a longer one may follow.
                if !fs::read(&path).is_ok_and(|found| found.starts_with(bytes)) {
                    tracing::warn!(path = %path.display(), "a copy is missing: writing it again");
                    fs::create_dir_all(dir)
                        .and_then(|()| durable::replace(&path, bytes))
                        .at(&path)?;
                }
            }
        }
        Ok(())
    }
}
