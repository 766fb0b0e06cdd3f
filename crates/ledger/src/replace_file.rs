//! Replacing a small file in one step.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// After any crash the file is as it was, or holds `bytes`. It blocks until the change is synced.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let new = path.with_added_extension("new");
    let write = |mut file: File| file.write_all(bytes).and_then(|()| file.sync_all());
    File::create(&new).and_then(write).inspect_err(|_| _ = fs::remove_file(&new))?;
    fs::rename(&new, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
