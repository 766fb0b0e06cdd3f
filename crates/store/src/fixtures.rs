//! For tests: reads that fail for a while, though the bytes on the disk are intact.

use std::{
    fs::File,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Mutex,
};

use rustix::io::Errno;

use crate::error::NO_PANIC;

static FAULTS: Mutex<Vec<Fault>> = Mutex::new(Vec::new());

struct Fault {
    path: PathBuf,
    failing: Range<u64>,
    reads: u64,
    /// If there is one, reads fail only while the path names this file.
    file: Option<File>,
}

/// Until it is dropped, some of this process's reads of a store's files fail with `EIO`.
pub struct FailingReads(PathBuf);

impl FailingReads {
    /// Numbers the reads of `path`, or of the files under it, from 0. Those in `failing` fail.
    pub fn of(path: impl Into<PathBuf>, failing: Range<u64>) -> Self {
        let path = path.into();
        FAULTS.lock().expect(NO_PANIC).push(Fault {
            path: path.clone(),
            failing,
            reads: 0,
            file: None,
        });
        Self(path)
    }

    /// Every read of this file fails, until another takes its name.
    pub fn until_replaced(path: impl Into<PathBuf>) -> Self {
        let path = path.into();
        let fault = Fault {
            file: File::open(&path).ok(),
            path: path.clone(),
            failing: 0..u64::MAX,
            reads: 0,
        };
        FAULTS.lock().expect(NO_PANIC).push(fault);
        Self(path)
    }

    /// Whether any read has failed yet.
    pub fn has_struck(&self) -> bool {
        let faults = FAULTS.lock().expect(NO_PANIC);
        faults.iter().any(|fault| fault.path == self.0 && fault.reads > fault.failing.start)
    }
}

impl Drop for FailingReads {
    fn drop(&mut self) {
        FAULTS.lock().expect(NO_PANIC).retain(|fault| fault.path != self.0);
    }
}

pub(crate) fn count_read(path: &Path) -> io::Result<()> {
    let mut faults = FAULTS.lock().expect(NO_PANIC);
    for fault in faults.iter_mut().filter(|fault| path.starts_with(&fault.path)) {
        if fault.file.as_ref().is_some_and(|it| !crate::is_in_place(it, path, 0).unwrap_or(false)) {
            continue;
        }
        fault.reads += 1;
        if fault.failing.contains(&(fault.reads - 1)) {
            return Err(Errno::IO.into());
        }
    }
    Ok(())
}
