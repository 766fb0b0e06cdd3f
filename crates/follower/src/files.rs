//! Directories of small files, each of which is there whole or not at all.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use crate::error::Error;

type Contents = io::Result<Vec<u8>>;

/// Writes and syncs a file. Only one caller at a time may write it.
pub fn write(dir: &Path, name: &str, bytes: &[u8]) -> Result<(), Error> {
    let path = dir.join(name);
    larkspur_store::durable::replace(&path, bytes).map_err(|error| Error::File(path, error))
}

/// Makes `dir` if it is missing, and reads its files that have `extension`, in order of name. Each
/// comes with its name, and one that cannot be read costs no other.
pub fn read_all(dir: &Path, extension: &str) -> Result<Vec<(String, Contents)>, Error> {
    let list = || -> io::Result<Vec<PathBuf>> {
        fs::create_dir_all(dir)?;
        fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
    };
    let mut paths = list().map_err(|error| Error::File(dir.to_owned(), error))?;
    paths.retain(|path| path.extension().is_some_and(|found| found == extension));
    paths.sort();
    let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    Ok(paths.iter().map(|path| (name(path), fs::read(path))).collect())
}
