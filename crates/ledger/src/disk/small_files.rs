//! The small files that each directory has, and that are replaced whole. Their contents stay in
//! memory, so that a running ledger can write a missing copy again (G24a).

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use larkspur_store::durable;

use super::{At, Directories, DiskError};

pub(super) type Contents = BTreeMap<&'static str, Vec<u8>>;

pub(super) struct SmallFiles {
    dirs: Directories,
    contents: Mutex<Contents>,
    last_missing: AtomicUsize,
}

impl SmallFiles {
    pub(super) fn new(dirs: Directories) -> Self {
        Self { dirs, contents: Mutex::default(), last_missing: 0.into() }
    }

    /// What both directories should hold, by name. Hold it while changing any of these files.
    pub(super) fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("nothing panics while the lock is held")
    }

    /// Gives both directories this file, atomically and durably.
    pub(super) fn replace(&self, name: &'static str, bytes: Vec<u8>) -> Result<(), DiskError> {
        let mut contents = self.lock();
        for path in self.dirs.both().map(|dir| dir.join(name)) {
            if !fs::read(&path).is_ok_and(|found| found == bytes) {
                durable::replace(&path, &bytes).at(&path)?;
            }
        }
        contents.insert(name, bytes);
        Ok(())
    }

    /// How many copies [`Self::restore_missing`] would write. While a file is being written, this is
    /// the last count, so that a disk that hangs does not hang the admin port.
    pub(super) fn missing_copies(&self) -> usize {
        match self.contents.try_lock() {
            Ok(contents) => self.missing(&contents).len(),
            Err(_) => self.last_missing.load(SeqCst),
        }
    }

    pub(super) fn restore_missing(&self) -> Result<(), DiskError> {
        let contents = self.lock();
        for (dir, name) in self.missing(&contents) {
            let path = dir.join(name);
            tracing::warn!(path = %path.display(), "a copy is missing: writing it again");
            fs::create_dir_all(dir)
                .and_then(|()| durable::replace(&path, &contents[name]))
                .at(&path)?;
            self.last_missing.fetch_sub(1, SeqCst);
        }
        Ok(())
    }

    fn missing(&self, contents: &Contents) -> Vec<(&Path, &'static str)> {
        let copies = contents.keys().flat_map(|&name| self.dirs.both().map(|dir| (dir, name)));
        // Each is overwritten in place, so something of a longer one may follow.
        let missing = Vec::from_iter(copies.filter(|&(dir, name)| {
            !fs::read(dir.join(name)).is_ok_and(|found| found.starts_with(&contents[name]))
        }));
        self.last_missing.store(missing.len(), SeqCst);
        missing
    }
}
