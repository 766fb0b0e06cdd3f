//! The Merkle trees of the stored batches, kept so that a few small reads prove any entry (W25).
//!
//! All of it is derived from the log, so none is synced or mirrored. Whatever is missing or damaged
//! reads as absent, and is made again from its batch when it is next needed.

mod files;
mod location;
mod subtree;

use std::sync::Arc;

pub(crate) use files::{prune, tidy};
use larkspur_chain::HeldBatch;
use larkspur_proof::{Batch, Position};
pub(crate) use location::RecentSpans;
pub use subtree::{ProvedEntry, Subtree};

use self::location::Locations;
use crate::{error::Error, log::Log, reader::Reader, record::BatchInfo, space::Room};

/// About what a tree takes.
const BYTES_AN_ENTRY: u64 = 57;

/// The trees in a store's directory.
#[derive(Clone)]
pub struct Trees(Arc<Log>);

impl Trees {
    /// Does not block.
    pub fn new(reader: &Reader) -> Self {
        Self(reader.0.clone())
    }

    /// Stores the tree of a batch, unless it is stored and intact. Batches may come in any order. One
    /// that the store does not have is left out, and so is any while the disk is short of room (W32).
    pub fn add(&self, batch: &Batch) -> Result<(), Error> {
        self.add_held(&batch.clone().into())
    }

    /// The same for a batch that may have bare parts. The tree of such a one proves positions, but does not
    /// say where any transaction is.
    pub fn add_held(&self, batch: &HeldBatch) -> Result<(), Error> {
        self.add_unless(Room::Short, batch)
    }

    /// The same for a look-up that found no tree. Readers must not be able to bring a disk to its minimum.
    pub fn add_for_look_up(&self, batch: &HeldBatch) {
        // A disk that takes no trees is reported by whoever adds the new ones.
        _ = self.add_unless(Room::Filling, batch);
    }

    fn add_unless(&self, too_little: Room, batch: &HeldBatch) -> Result<(), Error> {
        let bytes = u64::from(batch.header().count) * BYTES_AN_ENTRY;
        if self.0.directory.own_room_after(bytes) <= too_little {
            return Ok(());
        }
        let locations = match batch.whole() {
            Some(whole) => Locations::of(&self.0, whole)?,
            None => self.0.catalog().holds(batch.header().height).then(Locations::default),
        };
        locations.map_or(Ok(()), |locations| files::write(&self.0, batch, &locations))
    }

    /// The subtree that has the entry with this running index. `None` if it was not stored, cannot be
    /// read, or is of a batch that has been pruned.
    pub fn subtree(&self, index: u64) -> Option<Subtree> {
        files::read(&self.0, index).filter(|it| self.0.catalog().holds(it.certified.header.height))
    }

    /// The entry with this running index. `None` if it is pruned or yet to come.
    pub fn entry(&self, index: u64) -> Result<Option<ProvedEntry>, Error> {
        self.entry_near(&mut None, index)
    }

    /// The same for each of `indexes`. Neighbours share one read of their subtree.
    pub fn entries(
        &self,
        indexes: impl IntoIterator<Item = u64>,
    ) -> impl Iterator<Item = Result<Option<ProvedEntry>, Error>> {
        let mut last = None;
        indexes.into_iter().map(move |index| self.entry_near(&mut last, index))
    }

    /// The entry at `position`. `None` if it is pruned, yet to come, or past the end of its segment.
    pub fn entry_at(&self, position: Position) -> Result<Option<ProvedEntry>, Error> {
        let guessed = self.guess_index(position).and_then(|index| {
            let found = self.subtree(index)?.entry(&self.0, index)?;
            (found.position() == position).then_some(found)
        });
        if guessed.is_some() {
            return Ok(guessed);
        }
        let Some(height) = self.reader().height_of_position(position)? else { return Ok(None) };
        let batch = self.0.read(height, |stored| Ok(*stored.info()))?;
        batch.and_then(|batch| index_by(&batch, position)).map_or(Ok(None), |it| self.entry(it))
    }

    /// Positions and running indexes rise together within a segment, so any of its batches converts one
    /// to the other. Memory knows the first and the last batch of each log file.
    fn guess_index(&self, position: Position) -> Option<u64> {
        let catalog = self.0.catalog();
        let earlier = catalog.summaries.partition_point(|it| it.last.first.round < position.round);
        let summary = catalog.summaries.get(earlier)?;
        index_by(&summary.last, position).or_else(|| index_by(&summary.first, position))
    }

    fn entry_near(
        &self,
        last: &mut Option<Subtree>,
        index: u64,
    ) -> Result<Option<ProvedEntry>, Error> {
        *last =
            last.take().filter(|it| it.indexes().contains(&index)).or_else(|| self.subtree(index));
        match last.as_ref().and_then(|subtree| subtree.entry(&self.0, index)) {
            Some(found) => Ok(Some(found)),
            None => {
                *last = None;
                self.entry_from_batch(index)
            }
        }
    }

    /// Reads the whole batch, which marks it for repair if it is damaged, and stores its tree again.
    fn entry_from_batch(&self, index: u64) -> Result<Option<ProvedEntry>, Error> {
        let Some(height) = self.reader().height_of_index(index)? else { return Ok(None) };
        let Some(batch) = self.reader().batch(height)? else { return Ok(None) };
        self.add_for_look_up(&batch.clone().into());
        Ok(ProvedEntry::with_index(&batch, index))
    }

    fn reader(&self) -> Reader {
        Reader(self.0.clone())
    }
}

/// The running index that `position` has, if its segment is that of `batch` and reaches so far.
fn index_by(batch: &BatchInfo, position: Position) -> Option<u64> {
    let segment_start = batch.first_index.checked_sub(batch.first.offset.into())?;
    (batch.first.round == position.round).then(|| segment_start + u64::from(position.offset))
}
