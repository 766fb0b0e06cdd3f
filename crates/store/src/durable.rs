//! Changes to small files that outlast a power loss. Each blocks until it is synced.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{self, Path, PathBuf},
};

use rustix::fs::FallocateFlags;

use crate::{block_file::is_in_place, error::Error};

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path::absolute(path)?.with_file_name("."))?.sync_all()
}

/// After any crash the file is as it was, or holds `bytes`. They are first written beside it, with
/// `.next` added to the name, so only one caller at a time may replace a file.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let next = path.with_added_extension("next");
    let write = |mut file: File| file.write_all(bytes).and_then(|()| file.sync_all());
    let replaced = File::create(&next).and_then(write).and_then(|()| fs::rename(&next, path));
    replaced.inspect_err(|_| _ = fs::remove_file(&next))?;
    sync_name(path)
}

/// A file that grows by records, until it is replaced by one with only those that are still needed.
/// A crash or a failure can leave a part of the last record, so each must have a checksum.
#[derive(Debug)]
pub struct AppendFile {
    path: PathBuf,
    file: File,
    bytes: usize,
}

impl AppendFile {
    /// Opens the file, or creates an empty one.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().append(true).create(true).open(path)?;
        sync_name(path)?;
        Ok(Self { path: path.into(), bytes: file.metadata()?.len() as usize, file })
    }

    /// [Replaces](replace) the file by one with these records, and opens that.
    pub fn rewrite(path: &Path, records: &[u8]) -> io::Result<Self> {
        replace(path, records)?;
        // If it has been deleted meanwhile, it is too short to count as in place.
        Ok(Self { bytes: records.len(), ..Self::open(path)? })
    }

    /// Sets room aside for the file's first `bytes`. If there is none, the write that needs it says so.
    #[must_use]
    pub fn reserving(self, bytes: u64) -> Self {
        _ = rustix::fs::fallocate(&self.file, FallocateFlags::KEEP_SIZE, 0, bytes);
        self
    }

    /// Adds records at the end.
    pub fn append(&mut self, records: &[u8]) -> io::Result<()> {
        self.bytes += records.len();
        self.file.write_all(records).and_then(|()| self.file.sync_data())
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// How long it should be.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it is still under its name, and that long (W21).
    pub fn is_in_place(&self) -> Result<bool, Error> {
        is_in_place(&self.file, &self.path, self.bytes as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn a_replacement_that_fails_leaves_the_old_file_and_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        replace(&path, b"old").unwrap();
        std::os::unix::fs::symlink("/dev/full", dir.path().join("file.next")).unwrap();
        assert_eq!(replace(&path, b"new").unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
    }

    #[test]
    fn records_follow_a_rewrite_and_a_restart_and_their_loss_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        let mut first = AppendFile::open(&path).unwrap();
        first.append(b"stale").unwrap();
        AppendFile::rewrite(&path, b"a").unwrap().append(b"b").unwrap();
        let mut last = AppendFile::open(&path).unwrap().reserving(4096);
        last.append(b"c").unwrap();
        assert_eq!((fs::read(&path).unwrap(), last.bytes()), (b"abc".into(), 3));
        assert!(last.is_in_place().unwrap() && !first.is_in_place().unwrap());
        fs::write(&path, b"ab").unwrap();
        assert!(!last.is_in_place().unwrap());
    }
}
