//! What can happen to a member's disk.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    process::Command,
};

use larkspur_proof::Committee;

use super::process::{ExitGuard, run};
use crate::{
    Error,
    error::{Doing, failed},
    files::{copy_tree, sync_tree},
};

/// Unmounts the cluster's volumes, and then removes `$2` unless it is empty. A killed member may
/// take a moment to stop making files.
const CLEAN_UP: &str = r#"
for image in "$1"/*.img; do [ -e "$image" ] && umount -l "${image%.img}"; done
[ -z "$2" ] || rm -rf -- "$2" || { sleep 2; rm -rf -- "$2"; }"#;

pub(super) fn guard_that_cleans_up(dir: &Path, keep: bool) -> Result<ExitGuard, Error> {
    ExitGuard::new(CLEAN_UP, &[dir, if keep { Path::new("") } else { dir }])
}

pub(super) fn free_mib(dir: &Path) -> Result<u64, Error> {
    let stats = rustix::fs::statvfs(dir).doing_to("measure the disk of", dir)?;
    Ok((stats.f_bavail * stats.f_frsize) >> 20)
}

/// A file system of one member's own, in a file, so that it can lose power alone. It takes root,
/// loop devices and ext4.
#[derive(Clone)]
pub(super) struct Volume {
    mount_point: PathBuf,
}

impl Volume {
    /// `None` where the host does not allow it.
    pub(super) fn if_possible(mount_point: &Path) -> Option<Self> {
        let warn = |error: &Error| tracing::warn!(%error, "a power loss will be only a kill");
        Self::create(mount_point).inspect_err(warn).ok()
    }

    fn create(mount_point: &Path) -> Result<Self, Error> {
        let volume = Self { mount_point: mount_point.to_owned() };
        let image = volume.image();
        fs::create_dir(mount_point).doing_to("create", mount_point)?;
        let size = free_mib(mount_point)? << 20;
        File::create(&image).and_then(|file| file.set_len(size)).doing_to("create", &image)?;
        let lazily = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
        run(Command::new("mkfs.ext4")
            .args(["-qF", "-m0", "-Tlargefile", "-E", lazily])
            .arg(image))?;
        volume.mount()?;
        Ok(volume)
    }

    fn image(&self) -> PathBuf {
        self.mount_point.with_extension("img")
    }

    fn mount(&self) -> Result<(), Error> {
        // With `discard`, what the member prunes is given back to the host.
        let options = ["-o", "loop,discard,noinit_itable"];
        run(Command::new("mount").args(options).arg(self.image()).arg(&self.mount_point))
    }

    pub(super) fn sync(&self) -> Result<(), Error> {
        let root = File::open(&self.mount_point).doing_to("open", &self.mount_point)?;
        rustix::fs::syncfs(root).doing_to("sync", &self.mount_point)
    }

    /// An aborted file system writes nothing more, so unmounting it drops all that was only cached.
    pub(super) fn lose_power(&self) -> Result<(), Error> {
        run(Command::new("mount").args(["-o", "remount,abort"]).arg(&self.mount_point))?;
        run(Command::new("umount").arg(&self.mount_point))?;
        // A mount namespace that anyone has made meanwhile has a copy of the mount, which would keep
        // the aborted file system alive. Removing the mount point detaches those too.
        let again =
            fs::remove_dir(&self.mount_point).and_then(|()| fs::create_dir(&self.mount_point));
        again.doing_to("renew", &self.mount_point)?;
        self.mount()
    }
}

/// One member's data. Its process must be down or frozen while any of this is done.
#[derive(Clone)]
pub(super) struct Disk {
    pub data: PathBuf,
    pub snapshot: PathBuf,
    pub volume: Option<Volume>,
}

impl Disk {
    pub(super) fn wipe(&self) -> Result<(), Error> {
        remove(&self.data).and_then(|()| fs::create_dir(&self.data)).doing_to("wipe", &self.data)
    }

    pub(super) fn snapshot(&self) -> Result<(), Error> {
        let copied = remove(&self.snapshot).and_then(|()| copy_tree(&self.data, &self.snapshot));
        copied.doing_to("copy", &self.data)
    }

    pub(super) fn roll_back(&self, committee: &Committee) -> Result<(), Error> {
        remove(&self.data).doing_to("remove", &self.data)?;
        if self.snapshot.exists() {
            copy_tree(&self.snapshot, &self.data).doing_to("copy", &self.snapshot)?;
        } else {
            larkspur_member::init_data(&self.data, committee, &larkspur_ledger::StandInBackend)
                .map_err(failed)?;
        }
        // A later power loss must find the old disk whole.
        sync_tree(&self.data).doing_to("sync", &self.data)
    }

    pub(super) fn lose_power(&self) -> Result<(), Error> {
        self.volume.as_ref().map_or(Ok(()), Volume::lose_power)
    }
}

fn remove(dir: &Path) -> io::Result<()> {
    fs::remove_dir_all(dir)
        .or_else(|e| if e.kind() == ErrorKind::NotFound { Ok(()) } else { Err(e) })
}

#[cfg(test)]
mod tests {
    use std::{io::Read, process::Stdio};

    use super::*;

    #[test]
    fn a_power_loss_keeps_only_what_was_synced() {
        let dir = tempfile::tempdir().unwrap();
        let (_cleaner, root) =
            (guard_that_cleans_up(dir.path(), false).unwrap(), dir.path().join("m"));
        let volume = match Volume::create(&root) {
            Ok(volume) => volume,
            Err(why) => {
                return crate::skip_test(&format!("this host cannot drop unsynced writes: {why}"));
            }
        };
        fs::write(root.join("synced"), "kept").unwrap();
        volume.sync().unwrap();
        fs::write(root.join("cached"), "lost").unwrap();
        volume.lose_power().unwrap();
        assert_eq!(fs::read(root.join("synced")).unwrap(), b"kept");
        assert_eq!(fs::read(root.join("cached")).unwrap_or_default(), b"");
    }

    #[test]
    fn a_volume_comes_back_though_another_namespace_has_a_copy_of_its_mount() {
        let dir = tempfile::tempdir().unwrap();
        let (_cleaner, root) =
            (guard_that_cleans_up(dir.path(), false).unwrap(), dir.path().join("m"));
        let volume = match Volume::create(&root) {
            Ok(volume) => volume,
            Err(why) => {
                return crate::skip_test(&format!("this host cannot drop unsynced writes: {why}"));
            }
        };
        let mut other = Command::new("unshare");
        other.args(["--mount", "sh", "-c", "echo; read line"]);
        let mut other = other.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        other.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        volume.lose_power().unwrap();
        fs::write(root.join("after"), "written").unwrap();
        other.wait().unwrap();
    }
}
