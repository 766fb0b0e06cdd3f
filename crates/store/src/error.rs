//! What can go wrong with a disk.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use larkspur_proof::{Digest, Height, MemberId};
use rustix::io::Errno;

pub(crate) const NO_PANIC: &str = "no thread panics while it holds a lock";

/// For a start that has found no room, even with the reserve and the trees (W32).
const MAKE_ROOM: &str = ". A start needs 8 MiB: grow the disk, or delete another program's files. Of \
    a node's own, it is safe to delete only `set-aside`, a follower's `senders`, and the ledger's \
    `recent` while its other directory is whole";

/// Bytes that were once synced are wrong or gone. The rest of the store is still usable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the data is damaged: {}: {what}", path.display())]
pub struct Damage {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub what: String,
}

impl Damage {
    pub(crate) fn misplaced(path: &Path) -> Self {
        Self { path: path.into(), what: "it belongs to another store, or to another place".into() }
    }
}

/// Why an open store could not read or write.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// See [`Damage`].
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// The batch is intact and is not pruned, but a part of it is bare (W26). Others have its payload.
    #[error("some transactions of batch {0} are held by other members only")]
    HeldElsewhere(Height),
    /// See [`OpenError::Unreadable`].
    #[error("{} is intact, but was written by a build with another format", .0.display())]
    Unreadable(PathBuf),
    /// The device failed a read. That says nothing of the stored bytes, so it is not damage (W15).
    #[error("the disk cannot read {}: {cause}", path.display())]
    ReadFailed {
        /// The file.
        path: PathBuf,
        /// What the operating system said.
        cause: Arc<io::Error>,
    },
    /// There is no room for a write.
    #[error("the disk is full: cannot write {}", .0.display())]
    Full(PathBuf),
    /// The operating system refused.
    #[error("cannot use {}: {cause}", path.display())]
    Io {
        /// The file.
        path: PathBuf,
        /// What the operating system said.
        cause: Arc<io::Error>,
    },
    /// The caller broke a rule of [`larkspur_chain::Write`].
    #[error("the write does not fit the log: {0}")]
    Misfit(&'static str),
}

/// Why a data directory could not be created or opened. Damage is no reason: it is repaired.
#[derive(Clone, Debug, thiserror::Error)]
pub enum OpenError {
    /// The directory is already open.
    #[error("{} is in use by another process: stop that one first", .0.display())]
    Locked(PathBuf),
    /// The mirror is the data directory itself.
    #[error("{} cannot be its own mirror", .0.display())]
    OwnMirror(PathBuf),
    /// A new store was asked for where there is something already.
    #[error("{} is not empty", .0.display())]
    NotEmpty(PathBuf),
    /// The data was written in a format that this build does not know.
    #[error("the data has format version {found}, but this build reads version {expected}")]
    Version {
        /// The version on disk.
        found: u8,
        /// The version that this build reads.
        expected: u8,
    },
    /// The data is intact, and claims this build's format, but does not follow it.
    #[error("{} is intact, but was written by a build with another format", .0.display())]
    Unreadable(PathBuf),
    /// The data was written under another committee file.
    #[error("the data belongs to committee {found}, but the committee file describes {expected}")]
    Committee {
        /// The fingerprint on disk.
        found: Digest,
        /// The fingerprint of the committee file.
        expected: Digest,
    },
    /// The data holds the safety state of another member.
    #[error("the data belongs to member {found}, but the keys are those of member {expected}")]
    Owner {
        /// The member that first opened it.
        found: MemberId,
        /// The member that tried to now.
        expected: MemberId,
    },
    /// The directory is that of another program, or of another store.
    #[error("{} belongs to {}", .0.display(), .1)]
    Foreign(PathBuf, String),
    /// The directory has files of several stores, and it is not clear which are misplaced.
    #[error("{} mixes the files of different stores: {}", .0.display(), .1)]
    Mixed(PathBuf, String),
    /// A directory cannot take its copy of the log. The store is as it was.
    #[error(
        "{} needs {} MiB for its copy of the log, but has {} MiB free",
        path.display(), needed.div_ceil(1 << 20), free >> 20
    )]
    NoRoom {
        /// The directory.
        path: PathBuf,
        /// The bytes that it has yet to take.
        needed: u64,
        /// The bytes that are free on its disk.
        free: u64,
    },
    /// The disk failed or is full.
    #[error("{0}{advice}", advice = if matches!(.0, Error::Full(_)) { MAKE_ROOM } else { "" })]
    Disk(Error),
}

impl From<Error> for OpenError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unreadable(path) => Self::Unreadable(path),
            other => Self::Disk(other),
        }
    }
}

impl Error {
    /// Whether the same read may succeed later: once a repair has come (W11), or the device answers (W15).
    pub fn is_damaged_or_unread(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::ReadFailed { .. })
    }

    pub(crate) fn damaged(path: &Path, what: impl ToString) -> Self {
        Self::Damaged(Damage { path: path.into(), what: what.to_string() })
    }

    /// For bytes that passed their checksum and do not decode. No disk does that, and to call it
    /// damage would have every member discard its data after one bad upgrade.
    pub(crate) fn undecodable(path: &Path, error: larkspur_proof::Error) -> Self {
        match error {
            larkspur_proof::Error::Mismatch(_) => Self::damaged(path, error),
            _ => Self::Unreadable(path.into()),
        }
    }
}

/// Whether the device or the file system failed, rather than refused.
fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// For code that can do without something that is damaged.
pub(crate) trait UnlessDamaged<T> {
    /// Turns damage into `None`, and passes every other error on.
    fn unless_damaged(self) -> Result<Option<T>, Error>;

    /// The same for a failed read too. Only for code that will try again, and gives nothing up.
    fn unless_damaged_or_unread(self) -> Result<Option<T>, Error>;
}

impl<T> UnlessDamaged<T> for Result<T, Error> {
    fn unless_damaged(self) -> Result<Option<T>, Error> {
        match self {
            Err(Error::Damaged(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    fn unless_damaged_or_unread(self) -> Result<Option<T>, Error> {
        match self {
            Err(Error::ReadFailed { .. }) => Ok(None),
            result => result.unless_damaged(),
        }
    }
}

/// Names the file in an error of the operating system.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;

    /// The same for a read of data that must be there, so that its absence is damage.
    fn at_needed(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::Full(path.into()),
            _ => Error::Io { path: path.into(), cause: Arc::new(cause) },
        })
    }

    fn at_needed(self, path: &Path) -> Result<T, Error> {
        match self.as_ref().map_err(io::Error::kind) {
            Err(io::ErrorKind::NotFound) => Err(Error::damaged(path, "the file is missing")),
            Err(io::ErrorKind::UnexpectedEof) => Err(Error::damaged(path, "the file is too short")),
            _ => match self {
                Err(cause) if is_media_error(&cause) => {
                    Err(Error::ReadFailed { path: path.into(), cause: Arc::new(cause) })
                }
                result => result.at(path),
            },
        }
    }
}
