//! Reads a file that a user names: a configuration, a committee file, a key or a proof. The name
//! may be a mistake, such as a disk image or a device that never ends.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

/// Several times the largest of them, which is a pre-confirmation with a payload of 128 KiB.
const MAX_BYTES: u64 = 1 << 20;

/// The whole file. It fails if that has more than 1 MiB.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(MAX_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_BYTES {
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, "it has more than 1 MiB"));
    }
    Ok(bytes)
}

/// The same, for a file of UTF-8.
pub fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(read(path)?.as_slice())
}
