//! One file of the log, written and read in whole blocks, past the page cache where that is possible.

use std::{
    fs::{File, OpenOptions},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use rustix::fs::FallocateFlags;

use crate::{
    Error,
    directory::{Directory, Kind},
    error::At,
};

/// Direct I/O wants offsets, lengths and addresses that are multiples of this.
pub const BLOCK_BYTES: usize = 4096;

#[cfg(target_os = "linux")]
const DIRECT: i32 = rustix::fs::OFlags::DIRECT.bits().cast_signed();
#[cfg(not(target_os = "linux"))]
const DIRECT: i32 = 0;

pub struct LogFile {
    pub number: u64,
    pub path: PathBuf,
    file: File,
}

impl LogFile {
    /// Makes sure that the file exists, with room for `bytes`. Harmless if it is already in use.
    pub fn prepare(directory: &Directory, number: u64, bytes: u64) -> Result<(), Error> {
        let path = directory.numbered(Kind::Log, number);
        let file =
            File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        // Reserving room only saves time. If there is none, the write that needs it says so.
        let _ = rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes);
        file.sync_all().at(&path)?;
        directory.sync()
    }

    pub fn to_read(directory: &Directory, number: u64) -> Result<Self, Error> {
        Self::open(directory, number, File::options().read(true))
    }

    pub fn to_write(directory: &Directory, number: u64) -> Result<Self, Error> {
        Self::open(directory, number, File::options().write(true))
    }

    fn open(directory: &Directory, number: u64, options: &OpenOptions) -> Result<Self, Error> {
        let path = directory.numbered(Kind::Log, number);
        Ok(Self { number, file: open_direct(&path, options).at_needed(&path)?, path })
    }

    /// Writes whole blocks from an aligned address, and syncs them.
    pub fn write(&self, offset: u64, blocks: &[u8]) -> Result<(), Error> {
        self.file.write_all_at(blocks, offset).and_then(|()| self.file.sync_data()).at(&self.path)
    }

    /// Gives back the room after `bytes`, and syncs what is before.
    pub fn finish(&self, bytes: u64) -> Result<(), Error> {
        self.file.set_len(bytes).and_then(|()| self.file.sync_all()).at(&self.path)
    }

    pub fn read_all(&self) -> Result<Bytes, Error> {
        self.read(0, usize::MAX)
    }

    /// Returns fewer bytes if the file ends sooner.
    pub fn read(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        // `len` may have come from the disk, so it alone must not size the buffer.
        let left = self.file.metadata().at(&self.path)?.len().saturating_sub(offset);
        let len = len.min(left as usize);
        if len == 0 {
            return Ok(Bytes::new());
        }
        let skip = offset as usize % BLOCK_BYTES;
        let wanted = (skip + len).next_multiple_of(BLOCK_BYTES);
        let mut buffer = vec![0; wanted + BLOCK_BYTES];
        let start = aligned_start(&buffer);
        let mut filled = 0;
        while filled < wanted && filled.is_multiple_of(BLOCK_BYTES) {
            let rest = &mut buffer[start + filled..start + wanted];
            match self.file.read_at(rest, offset - skip as u64 + filled as u64) {
                Ok(0) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => filled += result.at(&self.path)?,
            }
        }
        Ok(Bytes::from(buffer).slice(start + skip..start + filled.clamp(skip, skip + len)))
    }
}

/// How far into `buffer` the first aligned address is.
pub fn aligned_start(buffer: &[u8]) -> usize {
    buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES
}

fn open_direct(path: &Path, options: &OpenOptions) -> io::Result<File> {
    match options.clone().custom_flags(DIRECT).open(path) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => options.open(path),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_takes_no_more_memory_than_the_file_has_bytes() {
        let dir = tempfile::tempdir().unwrap();
        let directory = Directory::lock(dir.path()).unwrap();
        std::fs::write(directory.numbered(Kind::Log, 1), [7; BLOCK_BYTES]).unwrap();
        let file = LogFile::to_read(&directory, 1).unwrap();
        assert_eq!(file.read(6, 1 << 60).unwrap(), [7; BLOCK_BYTES - 6][..]);
        assert!(file.read(u64::MAX, 1 << 60).unwrap().is_empty());
    }
}
