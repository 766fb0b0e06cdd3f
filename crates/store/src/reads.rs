//! Every read of a file goes through here, so that tests can make any one of them fail.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use crate::error::{At, Error};

/// The whole of a small file. Its absence is damage.
pub fn read_file(path: &Path) -> Result<Vec<u8>, Error> {
    injected_failure(path).and_then(|()| fs::read(path)).at_needed(path)
}

/// Fills `buffer` from `offset` on. A file that ends sooner is damaged.
pub fn read_exact(file: &File, path: &Path, buffer: &mut [u8], offset: u64) -> Result<(), Error> {
    injected_failure(path).and_then(|()| file.read_exact_at(buffer, offset)).at_needed(path)
}

/// One read, which may return fewer bytes than were asked for.
pub fn read_some(file: &File, path: &Path, buffer: &mut [u8], offset: u64) -> Result<usize, Error> {
    loop {
        match injected_failure(path).and_then(|()| file.read_at(buffer, offset)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result.at_needed(path),
        }
    }
}

fn injected_failure(_path: &Path) -> io::Result<()> {
    #[cfg(feature = "fixtures")]
    crate::fixtures::count_read(_path)?;
    Ok(())
}
