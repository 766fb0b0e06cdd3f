//! For tests: reads that fail for a while, small disks, and stores of another version.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    sync::Mutex,
    thread,
};

use rustix::io::Errno;

use crate::{
    checksum::{seal, unseal},
    directory::MANIFESTS,
    error::NO_PANIC,
    manifest::{MAGIC, VERSION},
};

static FAULTS: Mutex<Vec<Fault>> = Mutex::new(Vec::new());

struct Fault {
    path: PathBuf,
    failing: Range<u64>,
    reads: u64,
    /// If there is one, reads fail only while the path names this file.
    file: Option<File>,
}

/// Until it is dropped, some of this process's reads of a store's files fail with `EIO`.
pub struct FailingReads(PathBuf);

impl FailingReads {
    /// Numbers the reads of `path`, or of the files under it, from 0. Those in `failing` fail.
    pub fn of(path: impl Into<PathBuf>, failing: Range<u64>) -> Self {
        let path = path.into();
        FAULTS.lock().expect(NO_PANIC).push(Fault {
            path: path.clone(),
            failing,
            reads: 0,
            file: None,
        });
        Self(path)
    }

    /// Every read of this file fails, until another takes its name.
    pub fn until_replaced(path: impl Into<PathBuf>) -> Self {
        let path = path.into();
        let fault = Fault {
            file: File::open(&path).ok(),
            path: path.clone(),
            failing: 0..u64::MAX,
            reads: 0,
        };
        FAULTS.lock().expect(NO_PANIC).push(fault);
        Self(path)
    }

    /// Whether any read has failed yet.
    pub fn has_struck(&self) -> bool {
        let faults = FAULTS.lock().expect(NO_PANIC);
        faults.iter().any(|fault| fault.path == self.0 && fault.reads > fault.failing.start)
    }
}

impl Drop for FailingReads {
    fn drop(&mut self) {
        FAULTS.lock().expect(NO_PANIC).retain(|fault| fault.path != self.0);
    }
}

pub(crate) fn count_read(path: &Path) -> io::Result<()> {
    let mut faults = FAULTS.lock().expect(NO_PANIC);
    for fault in faults.iter_mut().filter(|fault| path.starts_with(&fault.path)) {
        if fault.file.as_ref().is_some_and(|it| !crate::is_in_place(it, path, 0).unwrap_or(false)) {
            continue;
        }
        fault.reads += 1;
        if fault.failing.contains(&(fault.reads - 1)) {
            return Err(Errno::IO.into());
        }
    }
    Ok(())
}

/// Runs the calling test again in a process that has a file system of its own, with these `limits`,
/// and returns where that is. It returns `None` to the first process. Not every host allows this.
/// There the test fails if `CI` is set, and otherwise passes with a warning.
pub fn small_disk(limits: &str) -> Option<PathBuf> {
    if let Some(disk) = env::var_os("SMALL_DISK") {
        return Some(disk.into());
    }
    let disk = tempfile::tempdir().expect("a test has a temporary directory");
    let on_it = || {
        let script = format!("mount -t tmpfs -o {limits} small \"$SMALL_DISK\" && exec \"$@\"");
        let mut command = Command::new("unshare");
        command.args(["-rm", "sh", "-c", &script, "-"]).env("SMALL_DISK", disk.path());
        command
    };
    if on_it().arg("true").status().is_ok_and(|it| it.success()) {
        let name = thread::current().name().expect("a test's thread has its name").to_owned();
        let tests = env::current_exe().expect("a test is a program");
        assert!(on_it().arg(tests).args(["--exact", &name]).status().is_ok_and(|it| it.success()));
    } else {
        let warning = "NOTHING WAS TESTED: this host refuses a mount under `unshare -rm`";
        assert!(env::var_os("CI").is_none(), "{warning}");
        // The harness would hide what `eprintln!` prints.
        _ = io::stderr().write_all(format!("{warning}\n").as_bytes());
    }
    None
}

/// Gives every block that is left on a [`small_disk`] to its file `ballast`.
pub fn fill(disk: &Path) {
    let ballast = File::options().append(true).create(true).open(disk.join("ballast"));
    let mut ballast = ballast.expect("the disk has an inode");
    while ballast.write_all(&[1; 4096]).is_ok() {}
}

/// Makes the store in `dir` look as if the next version had written it.
pub fn set_later_version(dir: &Path) -> io::Result<()> {
    MANIFESTS.map(|name| dir.join(name)).iter().try_for_each(|path| {
        let mut contents = unseal(&fs::read(path)?).ok_or(io::ErrorKind::InvalidData)?.to_vec();
        contents[MAGIC.len()] = VERSION + 1;
        fs::write(path, seal(contents))
    })
}
