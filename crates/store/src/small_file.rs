//! Reads a file that a user names: a configuration, a committee file, a key or a proof. The name
//! may be a mistake, such as a disk image or a device that never ends.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

/// Several times the largest of them, which is a pre-confirmation with a payload of 128 KiB.
const MAX_MIB: u64 = 1;

/// The whole file. It fails if that has more than 1 MiB.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    read_at_most(path, MAX_MIB)
}

/// The same, with another limit.
pub fn read_at_most(path: &Path, mib: u64) -> io::Result<Vec<u8>> {
    let (mut bytes, limit) = (Vec::new(), mib << 20);
    if File::open(path)?.take(limit + 1).read_to_end(&mut bytes)? as u64 > limit {
        let message = format!("it has more than {mib} MiB");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(bytes)
}

/// The same, for a file of UTF-8.
pub fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(read(path)?.as_slice())
}
