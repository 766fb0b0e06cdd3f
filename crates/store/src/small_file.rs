//! Reads or writes a file that a user names: a configuration, a committee file, a key or a proof. The
//! name may be a mistake, such as a disk image or a device that never ends.

use std::{
    fs::{self, File, Permissions},
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{self, Path},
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

/// How [`write()`] makes a file.
#[derive(Clone, Copy, Debug)]
pub struct Writing {
    /// Otherwise it fails if the name is taken.
    pub may_replace: bool,
    /// That of a new file, before the umask.
    pub mode: u32,
    /// Whether it returns only once the file and its name would survive a power loss.
    pub syncs: bool,
}

impl Writing {
    /// A durable file that replaces nothing.
    pub const NEW: Self = Self { may_replace: false, mode: 0o666, syncs: true };
    /// A durable file in the place of any other.
    pub const REPLACING: Self = Self { may_replace: true, ..Self::NEW };
}

/// Writes a file whole or not at all: it gets its name only once it is complete.
pub fn write(path: &Path, bytes: &[u8], how: Writing) -> io::Result<()> {
    let replaced = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Ok(_) if !how.may_replace => return Err(rustix::io::Errno::EXIST.into()),
        // A device, such as /dev/stdout.
        Ok(old) if !old.is_file() => return fs::write(path, bytes),
        old => Some(old?),
    };
    let mut path = path::absolute(path)?;
    // A link is followed, as by a shell, even if it leads nowhere.
    while how.may_replace && path.is_symlink() {
        path.set_file_name(fs::read_link(&path)?);
    }
    // Its name does not grow with the file's, which may be as long as a name can be.
    let mut file = (tempfile::Builder::new().prefix(".larkspur-"))
        .permissions(Permissions::from_mode(how.mode))
        .tempfile_in(path.with_file_name("."))?;
    replaced.map(|old| file.as_file().set_permissions(old.permissions())).transpose()?;
    file.write_all(bytes)?;
    if how.syncs {
        file.as_file().sync_all()?;
    }
    if how.may_replace { file.persist(&path) } else { file.persist_noclobber(&path) }?;
    if how.syncs { crate::durable::sync_name(&path) } else { Ok(()) }
}

/// Makes a file that is already there survive a power loss, with its name. Call it before relying on a
/// file that another run wrote, as that may have been killed before its own sync.
pub fn sync(path: &Path) -> io::Result<()> {
    // Such as /dev/stdin, which has no name to lose.
    let Some(path) = fs::canonicalize(path).ok().filter(|it| it.is_file()) else { return Ok(()) };
    match File::open(&path)?.sync_all().and_then(|()| crate::durable::sync_name(&path)) {
        // A read-only file system has nothing to sync.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => Ok(()),
        synced => synced,
    }
}

fn unless_utf16(text: Vec<u8>) -> io::Result<Vec<u8>> {
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = text[..] {
        let message = "it begins with the byte order mark of UTF-16: save it as UTF-8";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(text)
}
