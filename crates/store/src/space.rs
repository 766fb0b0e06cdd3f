//! Disk space (W32). The store alone judges how much room is left, and every writer obeys that.
//!
//! Starting and pruning both write before they delete anything. So each directory has a reserve, which
//! is given up for them when the disk is at its last block, and taken back afterwards.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    sync::atomic::Ordering::Relaxed,
};

use larkspur_chain::{Record, Source, Write};
use rustix::fs::FallocateFlags;

use crate::{
    block_file::{BlockFile, file_bytes},
    directory::{Directory, Kind},
    error::Error,
    reader::Reader,
    safety::LogPosition,
};

/// An empty file, with blocks allocated beyond its end. So nothing writes it, and a copy takes no room.
const RESERVE: &str = "reserve";
/// A start writes less than 1 MiB, and pruning one log file takes a run of about 3 MiB.
const RESERVE_BYTES: u64 = 8 << 20;
/// The reserve leaves this much free, for the small files that the store's owner writes as it starts.
const SLACK_BYTES: u64 = 1 << 20;
/// When the reserve is spent, trees are deleted too until this much is free.
const WORKING_BYTES: u64 = 32 << 20;
/// The limits of [`Room::Full`] and [`Room::Exhausted`] grow with the minimum only up to this one.
const LARGEST_SCALED_MINIMUM: u64 = 1 << 30;
/// What a batch's metadata takes at most for each slot.
const SLOT_BYTES: usize = 64;
/// What a frame takes beside its records: headers, tables, padding and certificates.
const FRAME_BYTES: usize = 64 << 10;

/// How much room the fuller of a store's disks has, compared with [`crate::Options::min_free_bytes`].
/// Each state also has the restrictions of those with more room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    /// Under a sixteenth of the minimum. Only starting and pruning write, and the batches that pruning needs.
    Exhausted,
    /// Under a quarter of it. Trees are deleted, and the log grows only as far as settlement needs.
    Full,
    /// Under the minimum. The node takes nothing from clients, and stores nothing that can wait.
    Short,
    /// Under twice the minimum. Retention yields, and look-ups store no trees.
    Filling,
    /// Nothing is restricted.
    Ample,
}

impl Room {
    fn of(free_bytes: Option<u64>, min_free_bytes: u64) -> Self {
        let scaled = min_free_bytes.min(LARGEST_SCALED_MINIMUM);
        match free_bytes {
            None => Self::Exhausted,
            Some(free) if free < scaled / 16 => Self::Exhausted,
            Some(free) if free < scaled / 4 => Self::Full,
            Some(free) if free < min_free_bytes => Self::Short,
            Some(free) if free < min_free_bytes.saturating_mul(2) => Self::Filling,
            Some(_) => Self::Ample,
        }
    }
}

impl Reader {
    /// The room that is left now. Does not block.
    pub fn room(&self) -> Room {
        self.0.directory.room()
    }

    /// The room that would be left after a write of `bytes`. If that is [`Room::Full`], it first deletes
    /// trees. Ask before a write that can wait, as the log takes no more writes after one has failed.
    pub fn make_room(&self, bytes: u64) -> Room {
        self.0.directory.make_room(bytes)
    }

    /// The same for this commit.
    pub fn make_room_for(&self, write: &Write) -> Room {
        self.make_room(frame_bytes(write))
    }

    /// Whether this commit fits on the disk at all, without the reserve. Does not block.
    pub fn fits(&self, write: &Write) -> bool {
        self.free_bytes().is_ok_and(|free| free >= frame_bytes(write) + SLACK_BYTES)
    }

    /// Gives up the reserve, so that the owner can finish a write to a file of its own that has found the
    /// disk at its last block. The store takes the reserve back by itself.
    pub fn spend_reserve(&self) {
        self.0.directory.spend_reserve();
    }

    /// How much the log has grown by since the store was opened. Does not block.
    pub fn appended_bytes(&self) -> u64 {
        self.0.appended_bytes.load(Relaxed)
    }

    /// The bytes left on the disk beside the reserve, or on the mirror's if that has less.
    pub fn free_bytes(&self) -> Result<u64, Error> {
        self.0.directory.free_bytes()
    }
}

fn frame_bytes(write: &Write) -> u64 {
    (FRAME_BYTES + write.records.iter().map(bytes_of).sum::<usize>()) as u64
}

fn bytes_of(record: &Record) -> usize {
    let (count, data_bytes) = match record {
        Record::Body(body) => (0, body.parts.iter().map(|part| part.len()).sum()),
        Record::Certificate(_) => (0, 0),
        Record::Batch(batch, Source::Inline) => (batch.header.count, batch.entries.bytes()),
        Record::Batch(batch, Source::Body(..)) => (batch.header.count, 0),
        Record::PartialBatch(batch, Source::Inline) => {
            (batch.header.count, batch.entries.transactions().map(|it| it.bytes().len()).sum())
        }
        Record::PartialBatch(batch, Source::Body(..)) => (batch.header.count, 0),
        Record::Parts(batch) => (batch.header().count, batch.data_bytes()),
    };
    count as usize * SLOT_BYTES + data_bytes
}

impl Directory {
    /// Sets the minimum for both directories, and finds what is left of their reserves.
    pub fn keep_free(&self, min_free_bytes: u64) {
        for place in self.both() {
            place.min_free_bytes.store(min_free_bytes, Relaxed);
            place.measure_reserve();
        }
    }

    /// On the fuller of its disk and its mirror's.
    pub fn free_bytes(&self) -> Result<u64, Error> {
        self.both().try_fold(u64::MAX, |least, it| Ok(least.min(it.unreserved_bytes()?)))
    }

    pub fn room(&self) -> Room {
        self.room_after(0)
    }

    pub fn room_after(&self, bytes: u64) -> Room {
        self.both().map(|place| place.own_room_after(bytes)).fold(Room::Ample, Room::min)
    }

    /// A disk that cannot be measured is left to fail the write.
    pub fn own_room_after(&self, bytes: u64) -> Room {
        let free_bytes = self.unreserved_bytes().unwrap_or(u64::MAX);
        Room::of(free_bytes.checked_sub(bytes), self.min_free_bytes.load(Relaxed))
    }

    /// See [`Reader::make_room`].
    pub fn make_room(&self, bytes: u64) -> Room {
        self.delete_trees_while(|| self.own_room_after(bytes) <= Room::Full);
        self.room_after(bytes)
    }

    /// Runs `write`, and once more with the reserve if it found no room.
    pub fn with_reserve<T>(&self, mut write: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        match write() {
            Err(Error::Full(_)) if self.wanted_reserve_bytes() > 0 => {
                self.spend_reserve();
                write()
            }
            written => written,
        }
    }

    /// Spends the reserve if a disk is close to its last block.
    pub fn make_room_to_start(&self) {
        if self.both().any(Self::is_nearly_full) {
            self.spend_reserve();
        }
    }

    /// A write that met the last block has left a part of its frame after `log_end`. That may be all the
    /// room that a start can get, so it is cut off without the usual copy (W16) if that would not fit.
    pub fn cut_end_if_full(&self, log_end: LogPosition) -> Result<(), Error> {
        let path = self.numbered(Kind::Log, log_end.file);
        if !self.is_nearly_full() || log_end.offset == 0 || file_bytes(&path)? <= log_end.offset {
            return Ok(());
        }
        let torn_bytes = BlockFile::to_read(path.clone())?.read_used(log_end.offset)?.len() as u64;
        if self.own_free_bytes()? >= torn_bytes + SLACK_BYTES {
            return Ok(());
        }
        tracing::warn!(file = %path.display(), torn_bytes, "the disk is full: dropping an unfinished write");
        BlockFile::to_write(path)?.truncate(log_end.offset)
    }

    /// See [`Reader::spend_reserve`]. A disk that an earlier release has filled has none.
    fn spend_reserve(&self) {
        self.delete_trees_while(|| self.is_nearly_full());
        for place in self.both() {
            _ = fs::remove_file(place.named(RESERVE));
            place.measure_reserve();
        }
    }

    fn is_nearly_full(&self) -> bool {
        self.own_free_bytes().is_ok_and(|free| free < WORKING_BYTES)
    }

    /// Takes as much of each reserve back as the disk allows. A file system that cannot allocate
    /// ahead has none, and relies on the minimum alone.
    pub fn refill_reserve(&self) {
        for place in self.both() {
            let held = place.measure_reserve();
            let spare = place.own_free_bytes().unwrap_or(0).saturating_sub(SLACK_BYTES);
            let bytes = place.wanted_reserve_bytes().min(held.saturating_add(spare));
            if bytes > held
                && let Ok(file) =
                    File::options().append(true).create(true).open(place.named(RESERVE))
            {
                _ = rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes);
                place.measure_reserve();
            }
        }
    }

    /// A store with no minimum has no reserve.
    fn wanted_reserve_bytes(&self) -> u64 {
        RESERVE_BYTES.min(self.min_free_bytes.load(Relaxed))
    }

    fn measure_reserve(&self) -> u64 {
        let held = fs::metadata(self.named(RESERVE)).map_or(0, |it| it.blocks() * 512);
        self.reserved_bytes.store(held, Relaxed);
        held
    }

    /// What the reserve lacks does not count as free, so that no other write gets what it has given up.
    fn unreserved_bytes(&self) -> Result<u64, Error> {
        let lacking = self.wanted_reserve_bytes().saturating_sub(self.reserved_bytes.load(Relaxed));
        Ok(self.own_free_bytes()?.saturating_sub(lacking))
    }

    /// The oldest go first, as they are looked up least. A mirror has none.
    fn delete_trees_while(&self, lacks_room: impl Fn() -> bool) {
        if !lacks_room() {
            return;
        }
        let numbers = self.numbers(Kind::Trees).unwrap_or_default().into_iter();
        let deleted = numbers.take_while(|_| lacks_room()).map(|it| self.remove(Kind::Trees, it));
        if let files @ 1.. = deleted.flatten().count() {
            tracing::warn!(files, "the disk is full: deleted trees, which can be made again");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_follows_the_minimum() {
        let rooms =
            [63, 64, 255, 256, 1_023, 1_024, 2_047, 2_048].map(|it| Room::of(Some(it), 1_024));
        let (full, short, filling) = (Room::Full, Room::Short, Room::Filling);
        assert_eq!(
            rooms,
            [Room::Exhausted, full, full, short, short, filling, filling, Room::Ample]
        );
        assert_eq!(Room::of(Some(1 << 28), u64::MAX), Room::Short);
        assert_eq!([Room::of(Some(0), 0), Room::of(None, 0)], [Room::Ample, Room::Exhausted]);
    }
}
