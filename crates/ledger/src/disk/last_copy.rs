//! Last copies (G23a). A start that fills one directory from the other may find damage there.
//! The directory that was replaced may then have the last intact copy, and its operator will delete
//! it once the ledger answers.

use std::{
    fs,
    path::{Path, PathBuf},
};

use larkspur_chain::{ChainState, HistoryBound};
use larkspur_proof::{Committee, Height, Round};
use larkspur_store::durable::sync_name;

use super::{
    At, Directories, DiskError, Rounds, batches::HeaderRecord, label::LABEL_BYTES, mirror::Mirror,
};

/// A file of this name, in either directory, says that there is no replaced directory to go back to.
pub(super) const LOST_MARK: &str = "other-directory-lost";

/// Where the directories that are opened come from.
#[derive(Clone, Copy)]
pub(crate) enum Origin {
    /// The ledger last ran with one of them, or with both.
    LastRun,
    /// Both of the last run's are lost (G29).
    Backup,
}

/// Decides which batches and records a start may leave without an intact copy.
pub(super) struct LastCopies<'a> {
    pub(super) dirs: &'a Directories,
    /// The first committee has the shortest lifetime, and so promises the least history.
    pub(super) committee: &'a Committee,
    pub(super) headers: &'a Mirror,
    pub(super) rounds: &'a Rounds,
    pub(super) settled: Height,
    pub(super) origin: Origin,
    /// Whether the ledger last started with another store than these two.
    pub(super) is_new_pair: bool,
    /// Whether it must find one intact copy of everything, as a copied directory can have holes anywhere.
    pub(super) checks_all: bool,
}

impl LastCopies<'_> {
    /// Fails unless members still have the batch that `store` lacks, or the operator has given it up.
    pub(super) fn may_pass_over(&self, store: &Path, height: Height) -> Result<(), DiskError> {
        if are_others_lost(self.dirs, self.origin) || self.is_kept_by_members(height)? {
            return Ok(());
        }
        Err(DiskError::LastCopy(store.into(), format!("batch {height}")))
    }

    /// The intact records of `file` end at `reached`, and should at `end`. It fails if one directory
    /// is yet to get the damaged one, unless the operator has given that up.
    pub(super) fn may_copy(&self, file: &Mirror, reached: u64, end: u64) -> Result<(), DiskError> {
        if reached >= end || are_others_lost(self.dirs, self.origin) {
            return Ok(());
        }
        let record = format!("the record at byte {}", LABEL_BYTES as u64 + reached);
        let lacking = file.only_copy_at(reached)?.or(self.checks_all.then(|| file.first_path()));
        lacking.map_or(Ok(()), |it| Err(DiskError::LastCopy(it.into(), record)))
    }

    /// The operator's word holds for one start.
    pub(super) fn use_up_marks(self) -> Result<(), DiskError> {
        marks(self.dirs)
            .try_for_each(|it| fs::remove_file(&it).and_then(|()| sync_name(&it)).at(&it))
    }

    /// Whatever their retention, by the history bound (R18).
    fn is_kept_by_members(&self, height: Height) -> Result<bool, DiskError> {
        if height > self.settled {
            return Ok(true);
        }
        let closed_ms = match HeaderRecord::at(self.headers, self.settled)?.header.round() {
            Round(0) => 0,
            absorbed => self.rounds.record(absorbed)?.round.header.closed_ms,
        };
        let state = ChainState { closed_ms, ..ChainState::genesis(self.committee) };
        let kept_from_ms = HistoryBound::new(self.committee, &state).log_time_ms();
        Ok(HeaderRecord::at(self.headers, height)?.header.log_time_ms >= kept_from_ms)
    }
}

/// Whether there is no replaced directory to go back to.
pub(super) fn are_others_lost(dirs: &Directories, origin: Origin) -> bool {
    matches!(origin, Origin::Backup) || marks(dirs).next().is_some()
}

fn marks(dirs: &Directories) -> impl Iterator<Item = PathBuf> {
    dirs.both().map(|dir| dir.join(LOST_MARK)).into_iter().filter(|it| it.exists())
}
