//! The run note's file. It is made of sectors, which a disk writes whole or not at all. The first has the
//! [`Note`], the last has the file's own identity, and the others are a ring of the last rounds. Each is the
//! version, a CRC-32, a length and its contents.

use std::{
    fs::{self, File, TryLockError},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use larkspur_proof::{FinalRound, Round, codec::Codec};
use larkspur_store::{durable::sync_name, is_in_place};
use rustix::{
    fs::{FallocateFlags, OFlags, fallocate},
    process::geteuid,
};

use super::Note;
use crate::disk::identity;

const VERSION: u8 = 3;
const SECTOR_BYTES: usize = 512;
/// Nearly three days of rounds of a minute, in 2 MiB.
const KEPT_ROUNDS: u64 = 4_096;
const IDENTITY_SECTOR: u64 = 1 + KEPT_ROUNDS;

pub(in crate::service) struct NoteFile {
    file: File,
    pub(super) path: PathBuf,
    identity: Bytes,
}

/// As many of the last of these rounds as a file holds.
pub(super) fn kept_of(rounds: Range<Round>) -> impl Iterator<Item = Round> {
    let first = rounds.start.0.max(rounds.end.0.saturating_sub(KEPT_ROUNDS)).max(1);
    (first..rounds.end.0).map(Round)
}

impl NoteFile {
    /// Opens or creates the file, and locks it.
    pub(super) fn open(path: &Path) -> Result<Self, TryLockError> {
        let open = || {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            // The folder may be one that every user can write to.
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false).mode(0o600);
            let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
            let found = file.metadata()?;
            if !found.is_file() || found.uid() != geteuid().as_raw() {
                return Err(io::Error::other("it is not a plain file of this user"));
            }
            // A note that cannot be read must not pass for a new one.
            file.read_at(&mut [0; SECTOR_BYTES], 0)?;
            // The last run may have been killed between a write and its sync.
            file.sync_data().and_then(|()| sync_name(path)).map(|()| file)
        };
        let file = open().map_err(TryLockError::Error)?;
        file.try_lock()?;
        Self::of_locked(file, path).map_err(TryLockError::Error)
    }

    fn of_locked(file: File, path: &Path) -> io::Result<Self> {
        let found = file.metadata()?;
        let this = Self { file, path: path.into(), identity: identity(&found).into() };
        // A backup may link to a note. Another user may have linked any other file here.
        if found.nlink() > 1 && this.read::<Note>(0).is_none() {
            return Err(io::Error::other("it has another hard link, and holds no note"));
        }
        // A write sets both times alike, and a copy that keeps the time of its source does not. The
        // next write would hide that.
        let is_touched = (found.ctime(), found.ctime_nsec()) != (found.mtime(), found.mtime_nsec());
        if is_touched && this.is_original() {
            this.write(IDENTITY_SECTOR, &Bytes::new()).and_then(|()| this.sync())?;
        }
        // So a disk that fills later does not stop the ledger. Not every file system can promise that.
        let bytes = (IDENTITY_SECTOR + 1) * SECTOR_BYTES as u64;
        _ = fallocate(&this.file, FallocateFlags::empty(), 0, bytes);
        Ok(this)
    }

    /// Whether the ledger noted its last release in this very file. A copy may be of any age.
    pub(super) fn is_original(&self) -> bool {
        self.read(IDENTITY_SECTOR).as_ref() == Some(&self.identity)
    }

    /// Call it once the note is current, and synced.
    pub(super) fn mark_original(&self) -> io::Result<()> {
        if self.is_original() {
            return Ok(());
        }
        self.write(IDENTITY_SECTOR, &self.identity).and_then(|()| self.sync())
    }

    fn is_gone(&self) -> bool {
        is_in_place(&self.file, &self.path, 0).is_ok_and(|it| !it)
    }

    /// Makes the file again if it has been deleted or replaced.
    pub(super) fn keep_in_place(&mut self) -> io::Result<()> {
        if self.is_gone() {
            let (new, note) = (Self::open(&self.path)?, self.note());
            let old = std::mem::replace(self, new);
            let mut rounds = kept_of(Round(0)..note.released.round).filter_map(|it| old.round(it));
            rounds.try_for_each(|it| self.write_round(&it))?;
            self.write_note(&note).and_then(|()| self.sync())?;
            if old.is_original() {
                self.mark_original()?;
            }
        }
        Ok(())
    }

    /// It is empty if the file is new or damaged.
    pub(super) fn note(&self) -> Note {
        self.read(0).unwrap_or_default()
    }

    pub(super) fn round(&self, round: Round) -> Option<FinalRound> {
        self.read(sector_of(round)).filter(|it: &FinalRound| it.header.round == round)
    }

    pub(super) fn write_note(&self, note: &Note) -> io::Result<()> {
        self.write(0, note)
    }

    pub(super) fn write_round(&self, round: &FinalRound) -> io::Result<()> {
        self.write(sector_of(round.header.round), round)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn read<T: Codec>(&self, sector: u64) -> Option<T> {
        let mut bytes = vec![0; SECTOR_BYTES];
        self.file.read_exact_at(&mut bytes, sector * SECTOR_BYTES as u64).ok()?;
        let input = &mut bytes.into();
        let (version, checksum) = (u8::read(input).ok()?, u32::read(input).ok()?);
        let is_intact = |it: &Bytes| (version, checksum) == (VERSION, crc32fast::hash(it));
        T::from_bytes(Bytes::read(input).ok().filter(is_intact)?).ok()
    }

    fn write(&self, sector: u64, contents: &impl Codec) -> io::Result<()> {
        let contents = Bytes::from(contents.to_bytes());
        let mut bytes =
            [vec![VERSION], crc32fast::hash(&contents).to_bytes(), contents.to_bytes()].concat();
        assert!(bytes.len() <= SECTOR_BYTES);
        bytes.resize(SECTOR_BYTES, 0);
        self.file.write_all_at(&bytes, sector * SECTOR_BYTES as u64)
    }
}

fn sector_of(round: Round) -> u64 {
    1 + round.0 % KEPT_ROUNDS
}
