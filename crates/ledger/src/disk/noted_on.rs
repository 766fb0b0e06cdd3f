//! The file `noted-on`: the machine on which the ledger last kept a run note, and the stores that it had
//! then (G22j). By that, a start tells a note that is lost from a machine that is new.

use std::{fs, path::Path};

use larkspur_store::durable;

use super::{Directories, Disk, DiskError, pairing};

/// It needs no checksum: the other directory names the machine too, and damage to a store's line only makes a
/// start without a note wait for members.
const FILE_NAME: &str = "noted-on";
/// Either names the machine. A container often has only the second, which lasts until a boot.
const MACHINE_IDS: [&str; 2] = ["/etc/machine-id", "/proc/sys/kernel/random/boot_id"];

/// A line for each id. Only a hash is shown, as the first is meant to stay on its machine.
fn machine() -> String {
    let ids = MACHINE_IDS.iter().filter_map(|path| fs::read(path).ok());
    let ids = ids.filter(|id| !id.trim_ascii().is_empty());
    Vec::from_iter(ids.map(|id| format!("machine {}\n", crc32fast::hash(&id)))).concat()
}

/// Gives the file to a directory that lacks it. No start writes it anew while it is catching up, so it
/// would otherwise be gone once both directories had been replaced.
pub(super) fn pass_on(dirs: &Directories) {
    let [first, second] = dirs.both().map(|dir| dir.join(FILE_NAME));
    for (source, copy) in [(&first, &second), (&second, &first)] {
        if let Some(bytes) = fs::read(source).ok().filter(|_| !copy.exists()) {
            write(copy, &bytes);
        }
    }
}

fn write(path: &Path, bytes: &[u8]) {
    if let Err(error) = durable::replace(path, bytes) {
        tracing::warn!(%error, file = %path.display(), "cannot record the machine");
    }
}

impl Disk {
    /// Whether either directory has been in another pair, with which the ledger kept a note on this machine.
    /// One that is still itself proves nothing, as a move may have retired it.
    pub(crate) fn is_other_pair_than_noted(&self) -> Result<bool, DiskError> {
        let (machine, stores) = (machine(), pairing::describe(&self.dirs)?);
        Ok(self.dirs.both().iter().any(|dir| {
            let saved = fs::read(dir.join(FILE_NAME)).unwrap_or_default();
            let saved = String::from_utf8_lossy(&saved);
            let has = |line| saved.lines().any(|it| it == line);
            machine.lines().any(has) && !stores.lines().all(has)
        }))
    }

    /// Records that these are the current directories. If it fails, a later start may wait for members.
    pub(crate) fn mark_noted(&self) -> Result<(), DiskError> {
        let now = machine() + &pairing::describe(&self.dirs)?;
        for path in self.dirs.both().map(|dir| dir.join(FILE_NAME)) {
            if !fs::read(&path).is_ok_and(|it| it == now.as_bytes()) {
                write(&path, now.as_bytes());
            }
        }
        Ok(())
    }
}
