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

/// Makes a directory again if it has been deleted.
pub fn create_if_missing(dir: &Path) -> Result<(), Error> {
    match fs::create_dir(dir).and_then(|()| larkspur_store::durable::sync_name(dir)) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
            Err(Error::File(dir.to_owned(), error))
        }
        _ => Ok(()),
    }
}

/// Writes a file again if it has been deleted.
pub fn write_if_missing(
    dir: &Path,
    name: &str,
    bytes: impl FnOnce() -> Vec<u8>,
) -> Result<(), Error> {
    let failed = |error| Error::File(dir.to_owned(), error);
    if dir.join(name).try_exists().map_err(failed)? {
        return Ok(());
    }
    write(dir, name, &bytes())?;
    tracing::warn!(file = %dir.join(name).display(), "wrote a deleted file again");
    Ok(())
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
