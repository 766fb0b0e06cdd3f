//! The ledger's two directories: their history is only appended to, and only archived batches are dropped.
//!
//! | name | holds | if it is damaged |
//! |---|---|---|
//! | `headers` | the header and the last expiry of every posted batch | the other directory has it |
//! | `forced` | forced transactions | the other directory has it |
//! | `rounds` | final rounds | the other directory has it |
//! | `batches/` | posted batches, the index of their ids, and the commit point | the other directory has it, and posters have recent batches |
//! | `recent/` | new batches, while the `batches/` beside it is still being filled | the other directory has them |
//! | `last-certificate` | the certificate of the last posted batch, and is overwritten | the other directory has it, and so does `batches/` |
//! | `closing-proofs` | those of the posted epochs, once there is one, and is replaced | the other directory has it, and so do members and followers |
//! | `repeats` | pruned positions that an unabsorbed round repeats, once there is one, and is replaced | the other directory has it |
//! | `pairing` | which two stores the ledger last started with | the next start writes it again |
//! | `noted-on` | on which machine, and with which stores, it last kept a run note | the next start writes it again |
//! | `header-tree` | the Merkle tree of posted headers, in the first directory only | it is rebuilt from the headers |
//!
//! `docs/spec/ledger.md` has the argument that nothing acknowledged is lost. To audit it, read
//! [`Disk::sync`], `mirror.rs`, `open.rs`, `interrupted.rs`, `restore.rs` and `filling.rs`.

mod backup;
mod batches;
mod closing_proofs;
mod commit_point;
mod directories;
mod filling;
mod header_repair;
mod header_tree;
mod interrupted;
mod label;
mod last_certificate;
mod last_copy;
mod lost_headers;
mod lost_records;
mod mirror;
mod mixed_pair;
mod noted_on;
mod open;
mod pairing;
mod recent;
mod recovery;
mod repeats;
mod restore;
mod rewind;
mod rounds;
mod scrub;
mod skipping;
mod small_files;
mod stores;
mod target;
mod unplaced;
mod unreadable;
mod validity;

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use larkspur_proof::{FinalRound, Height, Round, Transaction};

pub(crate) use self::{
    backup::mend_backup,
    batches::{BatchWriter, Batches},
    closing_proofs::saved_committees,
    last_copy::Origin,
    lost_headers::LostHeaders,
    lost_records::{LostRecord, LostRecords},
    pairing::identity,
    rewind::rewind,
    rounds::{Rounds, for_storage},
    skipping::Skipping,
    unplaced::{Committed, Unplaced},
    validity::create_old_copy,
};
use self::{
    commit_point::CommitPoint, label::VERSION, last_copy::LOST_MARK, scrub::Scrubber,
    small_files::SmallFiles,
};
pub use self::{directories::Directories, validity::create_directories};

const STORE: &str = "batches";

/// Why the ledger cannot start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The committee file names a contract.
    #[error("this network settles on Ethereum, and has no stand-in ledger")]
    NotTheLedger,
    /// A file cannot be read, written or synced.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// The run note cannot be opened, written or synced (G22j).
    #[error("cannot keep the run note {0}: {1}")]
    RunNote(PathBuf, io::Error),
    /// The store of batches cannot be opened.
    #[error(transparent)]
    Open(#[from] larkspur_store::OpenError),
    /// The store of batches has failed.
    #[error(transparent)]
    Store(#[from] larkspur_store::Error),
    /// Synced data is corrupt or missing. To continue could contradict something that was signed.
    #[error("the ledger's data is damaged: {0}")]
    Damaged(String),
    /// The file or directory is intact, but does not belong under this name.
    #[error("{0} belongs elsewhere, to another ledger or to another version: move it away")]
    Misplaced(PathBuf),
    /// A restore has made one of the directories anew, and the second has all that the first has (G19).
    #[error(
        "the directories are from before and after a restore, and {1} has every round and forced \
         transaction of the other: move {0} away, whole"
    )]
    Superseded(PathBuf, PathBuf),
    /// Each directory is missing, is empty, or was made for another key (G21).
    #[error("{0} is not the directory that set-up made for this ledger's key, nor is its mirror")]
    NotSetUp(PathBuf),
    /// The directory was made by a version that kept both copies in it.
    #[error(
        "{0} has format version 3, with both copies in one directory, but this build reads {VERSION}"
    )]
    OldFormat(PathBuf),
    /// The file's label is intact, and has another format version.
    #[error("{0} has format version {1}, but this build reads {VERSION}")]
    Version(PathBuf, u8),
    /// One directory was named for both copies.
    #[error("the mirror {0} is the data directory itself: it must be another")]
    SameDirectory(PathBuf),
    /// Each directory has run without the other, and they contradict each other (G23).
    #[error("{0} and {1} have diverged: each has recorded something that the other contradicts")]
    Diverged(PathBuf, PathBuf),
    /// A directory is being restored, and the other lacks something that members may not have (G23a).
    #[error(
        "{1} is not intact in {0}, so the directory that was replaced may have its last copy. \
         Start with that one again, and replace it once the metrics `unscrubbed`, \
         `damaged_batches` and `missing_copies` are 0. If it is lost, create the file \
         `{LOST_MARK}` in either directory"
    )]
    LastCopy(PathBuf, String),
    /// A directory that is being filled waits for room (W32).
    #[error(
        "the disk of {0} is full: grow it. If an earlier release has filled it, it is safe to stop \
         the ledger and delete `recent` there, while the other directory is whole"
    )]
    NoRoomToCopy(PathBuf),
    /// The ledger was shown its own signature on something that the directory does not have (G22).
    #[error("{0} is out of date: the ledger has signed {1}, which this directory does not have")]
    OutOfDate(PathBuf, String),
    /// An old copy has taken batches after this settled height, and the round settles others (G29).
    #[error(
        "the batches after {1} are on the losing side of a fork: run `larkspur ledger restore` \
         with an archive that has round {0}"
    )]
    LosingSide(Round, Height),
}

impl From<larkspur_proof::Error> for DiskError {
    fn from(error: larkspur_proof::Error) -> Self {
        Self::Damaged(error.to_string())
    }
}

/// The writing side of the directories.
pub(crate) struct Disk {
    /// It comes first, so that it stops before the stores release their locks.
    _scrubber: Scrubber,
    dirs: Directories,
    small_files: Arc<SmallFiles>,
    pub(crate) batches: BatchWriter,
    rounds: Arc<Rounds>,
    /// Where the open round's transactions start in `forced`.
    open_start: u64,
    unsynced_forced: Vec<Transaction>,
    /// As it is on disk.
    committed: CommitPoint,
    /// The start found a record beyond the commit point. It may never have left, and another copy
    /// may have signed a rival, so no sync commits it while this is set (G22b).
    pub(crate) is_provisional: bool,
}

impl Disk {
    pub(crate) fn rounds(&self) -> &Arc<Rounds> {
        &self.rounds
    }

    pub(crate) fn last_round(&self) -> Result<Option<FinalRound>, DiskError> {
        let last = self.rounds.last();
        (last > Round(0)).then(|| self.rounds.get(last)).transpose()
    }

    /// Records that the ledger has signed what was `shown`, and that this directory lacks it.
    pub(crate) fn mark_out_of_date(&self, shown: String) -> DiskError {
        validity::mark_out_of_date(&self.dirs, shown)
    }

    /// Adds a transaction to the open round. It is written with the next sync.
    pub(crate) fn force(&mut self, transaction: Transaction) {
        self.unsynced_forced.push(transaction);
    }

    /// Sync before answering (G12): makes every batch and forced transaction so far durable, and
    /// only then moves the commit point past them.
    pub(crate) fn sync(&mut self) -> Result<(), DiskError> {
        self.begin_sync()?()
    }

    /// Syncs the small files, and returns the rest of [`Self::sync`]. Until that has succeeded, the
    /// caller may only append batches.
    pub(crate) fn begin_sync(
        &mut self,
    ) -> Result<impl FnOnce() -> Result<(), DiskError> + Send + use<>, DiskError> {
        let forced = std::mem::take(&mut self.unsynced_forced);
        self.batches.reader().stores.with_reserve(|| self.rounds.forced.append(&forced))?;
        let batches = self.batches.sync_headers()?;
        let mut writes = Vec::from_iter(
            (!batches.is_empty()).then(|| stores::write_of(batches.clone(), &self.committed)),
        );
        let reached = CommitPoint {
            ledger: self.committed.ledger,
            posted: self.batches.reader().posted(),
            round: self.rounds.last(),
            forced_end: self.rounds.forced.end(),
        };
        if reached != self.committed && !self.is_provisional {
            writes.push(stores::write_of([], &reached));
            self.committed = reached;
        }
        Ok(self.batches.commit_later(writes, batches))
    }

    /// Makes a round durable, but first all that it covers.
    pub(crate) fn close(&mut self, round: FinalRound) -> Result<(), DiskError> {
        self.sync()?;
        self.batches.reader().tree.sync()?;
        let stores = &self.batches.reader().stores;
        stores.with_reserve(|| self.rounds.close(round.clone(), self.open_start))?;
        self.open_start = self.rounds.forced.end();
        self.sync()
    }
}

/// Binary search for the first number from 1 for which `holds` is true, or else `last`.
fn first_where(
    last: u64,
    holds: impl Fn(u64) -> Result<bool, DiskError>,
) -> Result<u64, DiskError> {
    let (mut low, mut high) = (1, last);
    while low < high {
        let middle = low.midpoint(high);
        if holds(middle)? { high = middle } else { low = middle + 1 }
    }
    Ok(low)
}

fn open_file(path: &Path) -> Result<File, DiskError> {
    File::options().read(true).write(true).create(true).truncate(false).open(path).at(path)
}

/// Makes a directory's entries durable, and its own entry too.
fn sync_with_parent(dir: &Path) -> Result<(), DiskError> {
    [dir, &dir.join("..")]
        .iter()
        .try_for_each(|it| File::open(it).and_then(|it| it.sync_all()).at(it))
}

/// Names the file in an I/O error.
trait At<T> {
    fn at(self, path: &Path) -> Result<T, DiskError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, DiskError> {
        self.map_err(|error| DiskError::Io(path.to_owned(), error))
    }
}
