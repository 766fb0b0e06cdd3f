//! The data directory: its lock, the names of its files, and the note that it is damaged.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use crate::{Damage, Error, OpenError, error::At};

pub const MANIFEST: &str = "manifest";
/// The manifest of a store that is still being created.
pub const FIRST_MANIFEST: &str = "manifest.first";
pub const NEXT_MANIFEST: &str = "manifest.next";
const DAMAGE_NOTE: &str = "damage-found";
const SET_ASIDE: &str = "set-aside";
/// The newest file in use, and the spare one after it.
const LOG_FILES_SET_ASIDE: usize = 2;

/// The kinds of numbered file.
#[derive(Clone, Copy)]
pub enum Kind {
    Log,
    Run,
}

impl Kind {
    fn suffix(self) -> &'static str {
        match self {
            Self::Log => ".log",
            Self::Run => ".ids",
        }
    }
}

/// A directory that no other process has open.
pub struct Directory {
    path: PathBuf,
    handle: File,
    damage: OnceLock<Damage>,
}

impl Directory {
    /// Creates the directory if need be. The lock is on the directory itself, so taking it
    /// changes nothing inside.
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        create_durably(&std::path::absolute(path).at(path)?).at(path)?;
        let handle = File::open(path).at(path)?;
        match handle.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(OpenError::Locked(path.into())),
            Err(TryLockError::Error(cause)) => Err(cause).at(path)?,
        }
        Ok(Self { path: path.into(), handle, damage: OnceLock::new() })
    }

    pub fn named(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    pub fn numbered(&self, kind: Kind, number: u64) -> PathBuf {
        self.named(&format!("{number:012}{}", kind.suffix()))
    }

    pub fn has(&self, name: &str) -> Result<bool, Error> {
        fs::exists(self.named(name)).at(&self.path)
    }

    /// A mount point counts as empty, though it has `lost+found`.
    pub fn is_empty(&self) -> Result<bool, Error> {
        Ok(self.names()?.iter().all(|name| name == "lost+found"))
    }

    /// The numbers of the files of one kind, rising.
    pub fn numbers(&self, kind: Kind) -> Result<Vec<u64>, Error> {
        let number = |name: &String| name.strip_suffix(kind.suffix())?.parse().ok();
        let mut numbers: Vec<u64> = self.names()?.iter().filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn names(&self) -> Result<Vec<String>, Error> {
        let name =
            |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
        fs::read_dir(&self.path).and_then(|entries| entries.map(name).collect()).at(&self.path)
    }

    /// Makes the creation, renaming and removal of files durable.
    pub fn sync(&self) -> Result<(), Error> {
        self.handle.sync_all().at(&self.path)
    }

    /// Writes and syncs a small file, and its name.
    pub fn write(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let path = self.named(name);
        let mut file = File::create(&path).at(&path)?;
        file.write_all(bytes).and_then(|()| file.sync_all()).at(&path)?;
        self.sync()
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<(), Error> {
        fs::rename(self.named(from), self.named(to)).at(&self.named(to))?;
        self.sync()
    }

    pub fn remove(&self, kind: Kind, number: u64) -> Result<(), Error> {
        let path = self.numbered(kind, number);
        unless_missing(fs::remove_file(&path)).at(&path)
    }

    pub fn free_bytes(&self) -> Result<u64, Error> {
        let disk = rustix::fs::fstatvfs(&self.handle).map_err(io::Error::from).at(&self.path)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Remembers the first damage that passes through, for this process and for the next (W6).
    pub fn note(&self, error: Error) -> Error {
        if let Error::Damaged(damage) = &error
            && self.damage.set(damage.clone()).is_ok()
        {
            // If even this fails, the next process finds the damage when it reads those bytes.
            let _ = self.write(DAMAGE_NOTE, damage.to_string().as_bytes());
        }
        error
    }

    pub fn damage(&self) -> Option<&Damage> {
        self.damage.get()
    }

    /// Fails if an earlier process found damage.
    pub fn check_no_damage_noted(&self) -> Result<(), Error> {
        if !self.has(DAMAGE_NOTE)? {
            return Ok(());
        }
        let path = self.named(DAMAGE_NOTE);
        let note = fs::read(&path).at(&path)?;
        Err(Error::damaged(&path, format!("found earlier ({})", String::from_utf8_lossy(&note))))
    }

    /// Removes the store, but for a few files that may help to explain the damage. The manifest
    /// goes first, so that a crash half way leaves a store that is damaged, not one that is older.
    pub fn set_aside(&self) -> Result<(), Error> {
        let aside = self.named(SET_ASIDE);
        unless_missing(fs::remove_dir_all(&aside)).at(&aside)?;
        fs::create_dir(&aside).at(&aside)?;
        let keep = |path: PathBuf| {
            let kept = aside.join(path.file_name().unwrap_or_default());
            unless_missing(fs::rename(&path, kept)).at(&path)
        };
        keep(self.named(MANIFEST))?;
        self.sync()?;
        keep(self.named(DAMAGE_NOTE))?;
        for &number in self.numbers(Kind::Log)?.iter().rev().take(LOG_FILES_SET_ASIDE) {
            keep(self.numbered(Kind::Log, number))?;
        }
        for kind in [Kind::Run, Kind::Log] {
            self.numbers(kind)?.into_iter().try_for_each(|number| self.remove(kind, number))?;
        }
        self.sync()
    }
}

impl Drop for Directory {
    /// Closing is not enough while a child that is being spawned still shares the descriptor.
    fn drop(&mut self) {
        let _ = self.handle.unlock();
    }
}

fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
