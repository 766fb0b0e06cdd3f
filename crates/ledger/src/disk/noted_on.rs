//! The file `noted-on`: the machine on which the ledger last kept a run note, and the stores that it had
//! then (G22j). By that, a start tells a note that is lost from a machine that is new.

use std::fs;

use larkspur_store::durable;

use super::{Disk, DiskError, pairing};

/// It needs no checksum: a line that is damaged in one directory is intact in the other.
const FILE_NAME: &str = "noted-on";
/// Either names the machine. A container often has only the second, which lasts until a boot.
const MACHINE_IDS: [&str; 2] = ["/etc/machine-id", "/proc/sys/kernel/random/boot_id"];

/// A line for each id. Only a hash is shown, as the first is meant to stay on its machine.
fn machine() -> String {
    let ids = MACHINE_IDS.iter().filter_map(|path| fs::read(path).ok());
    let ids = ids.filter(|id| !id.trim_ascii().is_empty());
    Vec::from_iter(ids.map(|id| format!("machine {}\n", crc32fast::hash(&id)))).concat()
}

impl Disk {
    /// Whether both directories are copies of ones with which the ledger has kept a note on this machine.
    pub(crate) fn is_copy_of_noted(&self) -> Result<bool, DiskError> {
        let files = self.dirs.both().map(|dir| fs::read(dir.join(FILE_NAME)).unwrap_or_default());
        let saved = String::from_utf8_lossy(&files.join(&b'\n')).into_owned();
        let has_any = |text: &str| text.lines().any(|line| saved.lines().any(|it| it == line));
        Ok(has_any(&machine()) && !has_any(&pairing::describe(&self.dirs)?))
    }

    /// Records that these are the current directories. If it fails, a later start may wait for members.
    pub(crate) fn mark_noted(&self) -> Result<(), DiskError> {
        let now = machine() + &pairing::describe(&self.dirs)?;
        for path in self.dirs.both().map(|dir| dir.join(FILE_NAME)) {
            if !fs::read(&path).is_ok_and(|it| it == now.as_bytes())
                && let Err(error) = durable::replace(&path, now.as_bytes())
            {
                tracing::warn!(%error, file = %path.display(), "cannot record the machine");
            }
        }
        Ok(())
    }
}
