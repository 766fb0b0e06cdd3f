//! Two stores of the same batches, one in each directory. Each repairs the other (G24).

use std::{
    io::ErrorKind,
    sync::Arc,
    thread::{self, JoinHandle},
};

use larkspur_archive::PruningGate;
use larkspur_chain::{IdIndex, Record, Source, UncertifiedBatch, Write};
use larkspur_proof::{Batch, Height, TxId, codec::Codec};
use larkspur_store::{Error, Ids, Reader, Repairer, Room, Store, Trees};

use super::{CommitPoint, DiskError, filling::Lag};
use crate::poster::Source as _;

/// The most batches, and about the most bytes, that are repaired at once. Each batch takes a thread.
const REPAIR_BATCHES: usize = 32;
const REPAIR_BYTES: usize = 16 << 20;
/// So many entries take a millisecond to index, or to store the trees of, and are worth another thread.
const ENTRIES_FOR_A_THREAD: u32 = 8_192;

/// The reading side of one store.
#[derive(Clone)]
pub(super) struct StoreCopy {
    pub(super) reader: Reader,
    pub(super) trees: Trees,
    pub(super) ids: Ids,
    pub(super) repairer: Repairer,
    pub(super) lag: Arc<Lag>,
}

impl StoreCopy {
    pub(super) fn of(store: &Store) -> Self {
        let (reader, ids) = (store.reader.clone(), store.ids.clone());
        let (trees, repairer) = (Trees::new(&reader), store.writer.repairer());
        Self { trees, reader, ids, repairer, lag: Arc::default() }
    }
}

/// The reading side of both.
#[derive(Clone)]
pub(crate) struct Stores(pub(super) [StoreCopy; 2]);

impl Stores {
    /// The answer of the first store that has one. A store never answers from damaged data, and a
    /// read that finds damage marks the batch for the scrubber to repair.
    pub(super) fn either<T, E>(&self, read: impl Fn(&StoreCopy) -> Result<T, E>) -> Result<T, E> {
        match self.0.iter().position(StoreCopy::is_behind) {
            Some(behind) => read(&self.0[1 - behind]),
            None => read(&self.0[0]).or_else(|_| read(&self.0[1])),
        }
    }

    /// The last height of a store that is still being filled (G23b). Does not block.
    pub(crate) fn filled_to(&self) -> Option<Height> {
        self.0.iter().find(|copy| copy.is_behind()).map(|copy| copy.reader.newest())
    }

    /// How many batches that store has yet to take. Does not block.
    pub(crate) fn unfilled_batches(&self) -> u64 {
        let newest = self.0[0].reader.newest().max(self.0[1].reader.newest());
        self.filled_to().map_or(0, |filled| newest.0.saturating_sub(filled.0).max(1))
    }

    /// Indexes a batch that is about to be committed. That is half of the work of the ledger's one writer.
    pub(super) fn add_ids(&self, batch: &Batch) {
        let [first, second] = &self.0;
        thread::scope(|scope| {
            match batch.header().count < ENTRIES_FOR_A_THREAD {
                true => second.add_ids(batch),
                false => _ = scope.spawn(|| second.add_ids(batch)),
            }
            first.add_ids(batch);
        });
    }

    /// Only the first store keeps trees.
    pub(super) fn add_trees(&self, batches: &[Batch]) {
        if let Err(error) = batches.iter().try_for_each(|batch| self.0[0].trees.add(batch)) {
            tracing::debug!(%error, "cannot store trees: look-ups will read whole batches");
        }
    }

    /// The running index of `id`, or `None` if it has none or could only be in a batch after `settled`
    /// that awaits repair. Forcing treats those two alike (G9).
    pub(crate) fn index_if_known(
        &self,
        id: &TxId,
        settled: Height,
    ) -> Result<Option<u64>, DiskError> {
        let has_settled = |copy: &StoreCopy| {
            !copy.is_behind() && copy.repairer.wanted(settled.next(), 1).is_none()
        };
        let is_decided = self.0.iter().any(has_settled);
        match self.either(|it| it.ids.get(id)) {
            Err(Error::Damaged(_)) if is_decided => Ok(None),
            found => Ok(found?),
        }
    }

    /// The highest run of batches that await repair in either store. Does not block.
    pub(crate) fn wanted(&self, max_batches: u8) -> Option<(Height, u8)> {
        self.wanted_below(Height(u64::MAX), max_batches)
    }

    /// The same, among the batches below this height.
    pub(crate) fn wanted_below(&self, below: Height, max_batches: u8) -> Option<(Height, u8)> {
        let wanted = |copy: &StoreCopy| copy.repairer.wanted(below, max_batches);
        self.0.iter().filter_map(wanted).max_by_key(|&(first, count)| first.plus(count.into()))
    }

    /// Whether this batch awaits repair in either store. Does not block.
    pub(crate) fn wants(&self, height: Height) -> bool {
        self.0.iter().any(|copy| copy.repairer.wants(height))
    }

    /// Whether members must go on keeping the batches after `height`: both stores are known to lack one,
    /// or a directory that is being filled has yet to get them. Does not block.
    pub(crate) fn lacks_any_after(&self, height: Height) -> bool {
        if self.0.iter().any(StoreCopy::lacks_unsettled) {
            return true;
        }
        if let Some(behind) = self.0.iter().position(StoreCopy::is_behind) {
            let highest = self.0[1 - behind].repairer.wanted(Height(u64::MAX), 1);
            return highest.is_some_and(|it| it.0 > height);
        }
        let [first, second] = self.0.each_ref().map(|copy| &copy.repairer);
        let below =
            |&above: &Height| first.wanted(above, 1).map(|it| it.0).filter(|&it| it > height);
        std::iter::successors(below(&Height(u64::MAX)), below).any(|it| second.wants(it))
    }

    /// The lowest height that each has not pruned. Does not block.
    pub(crate) fn oldest(&self) -> [Height; 2] {
        self.0.each_ref().map(|copy| copy.reader.heights().map_or(Height(1), |it| *it.start()))
    }

    /// The room on the fuller disk. Does not block.
    pub(crate) fn room(&self) -> Room {
        self.0[0].reader.room().min(self.0[1].reader.room())
    }

    /// As [`Reader::make_room`], for the fuller disk.
    pub(crate) fn make_room(&self, bytes: u64) -> Room {
        self.0[0].reader.make_room(bytes).min(self.0[1].reader.make_room(bytes))
    }

    /// Runs a write to the ledger's own files, and once more with the stores' reserves if it found no
    /// room. Another program may fill a disk between the ledger's promise and its sync (W32).
    pub(super) fn with_reserve(
        &self,
        write: impl Fn() -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        match write() {
            Err(DiskError::Io(_, cause)) if cause.kind() == ErrorKind::StorageFull => {
                self.0.iter().for_each(|copy| copy.reader.spend_reserve());
                write()
            }
            written => written,
        }
    }

    /// The gate by which both are pruned.
    pub(crate) fn gate(&self) -> PruningGate {
        PruningGate::new(self.0.iter().map(|copy| copy.reader.clone()))
    }

    /// Lets them forget the ids of pruned batches that expire before this. Does not block.
    pub(crate) fn may_forget_before(&self, expiry_ms: u64) {
        self.0.iter().for_each(|copy| copy.ids.may_forget_before(expiry_ms));
    }

    /// How many batches await repair, in the store that lacks more. Does not block.
    pub(crate) fn missing_batches(&self) -> u64 {
        self.0[0].repairer.missing_batches().max(self.0[1].repairer.missing_batches())
    }

    /// Whether both have read every batch since the start. Does not block.
    pub(super) fn are_scrubbed(&self) -> bool {
        self.0.iter().all(|copy| !copy.is_behind() && copy.repairer.is_scrubbed())
    }

    /// Gives each store those of `batches` that it wants. Their headers must be the ones in `headers`.
    pub(crate) fn repair(&self, batches: &[Batch]) -> Result<(), DiskError> {
        let [first, second] = self.0.each_ref().map(|copy| copy.repairer.repair_all(batches));
        Ok(first.and(second).map(drop)?)
    }

    /// The batches that one store lacks and the other may have, the highest first, each with the
    /// store to read it from.
    pub(super) fn repairable(&self) -> impl Iterator<Item = (Height, &Reader)> {
        [[0, 1], [1, 0]].into_iter().flat_map(|[lacking, other]| {
            let (lacking, other) = (&self.0[lacking], &self.0[other]);
            lacking.repairer.wanted_unlike(&other.repairer).map(|height| (height, &other.reader))
        })
    }
}

/// Stores the trees of one large commit while the next is written. Nothing needs to wait for them, as a
/// look-up reads the whole batch if its tree is missing (W25).
#[derive(Default)]
pub(super) struct TreeWriter(Option<JoinHandle<()>>);

impl TreeWriter {
    pub(super) fn add(&mut self, stores: Stores, batches: Vec<Batch>) {
        if batches.iter().map(|it| u64::from(it.header().count)).sum::<u64>()
            < ENTRIES_FOR_A_THREAD.into()
        {
            return stores.add_trees(&batches);
        }
        self.finish();
        self.0 = Some(thread::spawn(move || stores.add_trees(&batches)));
    }

    fn finish(&mut self) {
        if let Some(adding) = self.0.take() {
            adding.join().expect("writing does not panic");
        }
    }
}

/// The stores are closed only once the thread has let go of them.
impl Drop for TreeWriter {
    fn drop(&mut self) {
        self.finish();
    }
}

/// Whether so many batches have been gathered for [`Stores::repair`] that they should be written.
pub(super) fn is_full_group(batches: &[Batch]) -> bool {
    batches.len() >= REPAIR_BATCHES
        || batches.iter().map(Batch::data_bytes).sum::<usize>() >= REPAIR_BYTES
}

/// What makes a store append `batches` and save `point`. Their ids must be in its index.
pub(super) fn write_of(batches: impl IntoIterator<Item = Batch>, point: &CommitPoint) -> Write {
    Write { records: records_of(batches), safety_state: point.to_bytes().into() }
}

pub(super) fn records_of(batches: impl IntoIterator<Item = Batch>) -> Vec<Record> {
    let records = batches.into_iter().flat_map(|Batch { certified, checkpoint, entries }| {
        let batch = UncertifiedBatch { header: certified.header.clone(), checkpoint, entries };
        [Record::Batch(batch, Source::Inline), Record::Certificate(certified)]
    });
    records.collect()
}
