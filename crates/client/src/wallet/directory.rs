//! A wallet's files, in a directory that processes may share without a lock.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use crate::certificates::off_thread;

/// This file, whatever it holds, tells a wallet from an empty mount point.
pub const MARK: &str = "larkspur-wallet";
const CHECKSUM_BYTES: usize = 64;

pub struct Directory(PathBuf);

impl Directory {
    /// Makes a new wallet's directory. It fails if that has the mark already.
    pub fn make(path: &Path) -> io::Result<()> {
        fs::create_dir_all(path)?;
        File::create_new(path.join(MARK))?.sync_all()?;
        sync(&Self::open(path)?.0)
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let found = unless(&[ErrorKind::NotFound], path.canonicalize())?;
        let path = found.ok_or_else(|| no_wallet(path))?;
        // An earlier process may have made some of these directories, and then crashed.
        for parent in path.ancestors().skip(1) {
            use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
            unless(&[PermissionDenied, InvalidInput, ReadOnlyFilesystem], sync(parent))?;
        }
        Ok(Self(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn path_of(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub async fn names(&self) -> io::Result<Vec<String>> {
        let dir = self.0.clone();
        let name =
            |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
        off_thread(move || fs::read_dir(dir)?.map(name).collect()).await
    }

    pub async fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let path = self.path_of(name);
        off_thread(|| unless(&[ErrorKind::NotFound], fs::read(path))).await
    }

    /// Stores `bytes` unless the name is taken. Returns what it then holds, once that is durable.
    pub async fn create(&self, name: &str, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let (dir, name, bytes) = (self.0.clone(), name.to_owned(), bytes.to_vec());
        off_thread(move || create(&dir, &name, &bytes)).await
    }
}

/// [`Directory::create`], on this thread.
pub fn create(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<Vec<u8>> {
    let path = dir.join(name);
    if !path.try_exists()? {
        let mut file = NamedTempFile::with_suffix_in(".tmp", dir)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        // The name appears with the whole file, and never replaces another.
        let named = file.persist_noclobber(&path).map_err(io::Error::from);
        unless(&[ErrorKind::AlreadyExists], named)?;
    }
    // Whoever made the file may not have got this far.
    sync(dir)?;
    fs::read(path)
}

pub fn with_checksum(lines: &[u8]) -> Vec<u8> {
    [lines, hex::encode(Sha256::digest(lines)).as_bytes()].concat()
}

pub fn has_checksum(saved: &[u8]) -> bool {
    saved == with_checksum(&saved[..saved.len().saturating_sub(CHECKSUM_BYTES)])
}

pub fn no_wallet(path: &Path) -> io::Error {
    let why = format!(
        "{} holds no wallet. If it has never held one, create the file `{MARK}` in it. \
         Otherwise find that wallet, as a new one would pay its keys again",
        path.display()
    );
    io::Error::new(ErrorKind::NotFound, why)
}

fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

pub fn unless<T>(expected: &[ErrorKind], result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if expected.contains(&error.kind()) => Ok(None),
        result => result.map(Some),
    }
}
