//! Reads a file that a user names: a configuration, a committee file, a key or a proof. The name
//! may be a mistake, such as a disk image or a device that never ends.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

/// The largest is a receipt for 128 KiB of control characters, which takes 0.92 MiB.
const MAX_MIB: u64 = 1;
/// Most proofs fit, and then take two reads in place of seven.
const USUAL_BYTES: usize = 2 << 10;

/// The whole file. It fails if that has more than 1 MiB.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    read_at_most(path, MAX_MIB)
}

/// The same, with another limit.
pub fn read_at_most(path: &Path, mib: u64) -> io::Result<Vec<u8>> {
    let (mut bytes, limit) = (Vec::with_capacity(USUAL_BYTES), mib << 20);
    if File::open(path)?.take(limit + 1).read_to_end(&mut bytes)? as u64 > limit {
        let message = format!("it has more than {mib} MiB");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(bytes)
}

/// The same, for a file of UTF-8.
pub fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(unless_utf16(read(path)?)?.as_slice())
}

/// A text file without the byte order mark that some editors write. It fails for UTF-16.
pub fn unmarked(text: Vec<u8>) -> io::Result<Vec<u8>> {
    match text.strip_prefix("\u{feff}".as_bytes()) {
        Some(rest) => Ok(rest.to_vec()),
        None => unless_utf16(text),
    }
}

fn unless_utf16(text: Vec<u8>) -> io::Result<Vec<u8>> {
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = text[..] {
        let message = "it begins with the byte order mark of UTF-16: save it as UTF-8";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(text)
}
