//! Filling one store from the other while the ledger serves (G23b).
//!
//! The store that is behind takes the history in order, and every commit point. It answers nothing.
//! New batches get their second copy in its directory's `recent/`, until the store has caught up.

use std::{
    cell::Cell,
    collections::HashSet,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use bytes::Bytes;
use larkspur_chain::Write;
use larkspur_proof::{Batch, Digest, Header, Height};
use larkspur_store::{Room, Writer};

use super::{
    Batches, DiskError,
    recent::{self, Recent},
    restore::next_group,
    stores::{StoreCopy, Stores, records_of},
};
use crate::poster::Source as _;

const NO_PANIC: &str = "nothing panics while the lock is held";

/// What a store lacks of the other.
#[derive(Default)]
pub(super) struct Lag {
    /// It only ever changes to false, under both the writers' lock and that of `unindexed`.
    is_behind: AtomicBool,
    /// Whether `recent/` may lack a batch that was unsettled at the start.
    lacks_unsettled: AtomicBool,
    /// The batches that have been appended and not committed. Its index needs their ids as it catches up.
    unindexed: Mutex<Vec<Batch>>,
}

impl StoreCopy {
    pub(super) fn is_behind(&self) -> bool {
        self.lag.is_behind.load(SeqCst)
    }

    pub(super) fn lacks_unsettled(&self) -> bool {
        self.lag.lacks_unsettled.load(SeqCst)
    }

    /// Indexes a batch that is about to be committed.
    pub(super) fn add_ids(&self, batch: &Batch) {
        let mut unindexed = self.lag.unindexed.lock().expect(NO_PANIC);
        match self.is_behind() {
            true => unindexed.push(batch.clone()),
            false => self.ids.add(batch.header(), &batch.entries),
        }
    }
}

/// The writing side of both stores.
pub(super) struct Writers {
    writers: [Writer; 2],
    stores: Stores,
    /// The last commit point.
    point: Bytes,
    /// The store that is behind, with the `recent/` beside it.
    behind: Option<(usize, Recent)>,
}

impl Writers {
    pub(super) fn new(writers: [Writer; 2], stores: Stores) -> Self {
        Self { writers, stores, point: Bytes::new(), behind: None }
    }

    /// Commits each of `writes` in both directories, in order. `batches` are those that they append.
    pub(super) fn commit(&mut self, writes: &[Write], batches: &[Batch]) -> Result<(), DiskError> {
        if let Some((_, recent)) = &mut self.behind {
            recent.append(batches)?;
        }
        for write in writes {
            self.point = write.safety_state.clone();
            let point_alone = Write { records: Vec::new(), safety_state: self.point.clone() };
            let of = |at: usize| if self.stores.0[at].is_behind() { &point_alone } else { write };
            let [first, second] = &mut self.writers;
            thread::scope(|scope| {
                let second = scope.spawn(|| second.commit(of(1)));
                first.commit(of(0)).and(second.join().expect("writing does not panic"))
            })?;
        }
        if let Some(((at, _), last)) = self.behind.as_ref().zip(batches.last()) {
            let mut unindexed = self.stores.0[*at].lag.unindexed.lock().expect(NO_PANIC);
            unindexed.retain(|it| it.header().height > last.header().height);
        }
        Ok(())
    }

    /// Appends to one store alone.
    fn fill(&mut self, at: usize, batches: &[Batch]) -> Result<(), DiskError> {
        let records = records_of(batches.iter().cloned());
        Ok(self.writers[at].commit(&Write { records, safety_state: self.point.clone() })?)
    }
}

/// Copies what one store lacks, a few MiB at a step.
pub(super) struct Filler {
    writers: Arc<Mutex<Writers>>,
    stores: Stores,
    /// Which store is behind, and its directory.
    behind: usize,
    dir: PathBuf,
    /// The unsettled batches of the start that are yet to be copied: after one height, up to another.
    unsettled: (Height, Height),
    recent: Recent,
    /// The files that earlier starts have left in `recent/`, and that it has yet to read.
    earlier_files: Vec<PathBuf>,
    /// The digests of the headers in those that it has read.
    copied_earlier: HashSet<Digest>,
    /// The last height whose ids it has added.
    indexed: Cell<Height>,
    /// Where the store ended when `recent/` was last searched.
    searched_at: Option<Height>,
}

impl Filler {
    /// Call it before the first commit. From then on, only the filler gives that store batches.
    pub(super) fn new(
        writers: Arc<Mutex<Writers>>,
        (behind, dir): (usize, PathBuf),
        settled: Height,
    ) -> Self {
        let stores = {
            let mut writers = writers.lock().expect(NO_PANIC);
            writers.behind = Some((behind, Recent::new(&dir)));
            writers.stores.clone()
        };
        let (copy, source) = (&stores.0[behind], &stores.0[1 - behind]);
        let unsettled = (settled.max(copy.reader.newest()), source.reader.newest());
        copy.lag.is_behind.store(true, SeqCst);
        copy.lag.lacks_unsettled.store(unsettled.0 < unsettled.1, SeqCst);
        tracing::warn!(dir = %dir.display(), "copying the other batches while the ledger serves");
        let (recent, indexed) = (Recent::new(&dir), Cell::default());
        let earlier_files = recent::files(&dir).unwrap_or_default().into_iter();
        let earlier_files = earlier_files.filter(|it| it.0 > unsettled.0).map(|it| it.1).collect();
        Self {
            recent,
            earlier_files,
            copied_earlier: HashSet::new(),
            indexed,
            searched_at: None,
            writers,
            stores,
            behind,
            dir,
            unsettled,
        }
    }

    /// Returns whether the store has caught up. After a failure it may be called again.
    pub(super) fn step(&mut self) -> Result<bool, DiskError> {
        let (stores, (copied, last)) = (self.stores.clone(), self.unsettled);
        let (copy, source) = (&stores.0[self.behind], &stores.0[1 - self.behind]);
        if copied < last {
            if let Some(path) = self.earlier_files.pop() {
                // What cannot be read is copied again.
                let headers = recent::headers_in(&path).unwrap_or_default();
                self.copied_earlier.extend(headers.iter().map(Header::digest));
                return Ok(false);
            }
            let mut group = self.read(copied, last)?;
            let reached = copied.plus(group.len() as u64);
            group.retain(|batch| !self.copied_earlier.contains(&batch.header().digest()));
            self.require_room(&group)?;
            self.recent.append(&group)?;
            self.unsettled.0 = reached;
            copy.lag.lacks_unsettled.store(self.unsettled.0 < last, SeqCst);
            return Ok(false);
        }
        let end = source.reader.newest();
        if copy.reader.newest() < end {
            recent::remove_through(&self.dir, &stores, copy.reader.newest())?;
            let group = self.read(copy.reader.newest(), end)?;
            self.require_room(&group)?;
            let group = self.indexed(group);
            self.writers.lock().expect(NO_PANIC).fill(self.behind, &group)?;
            self.add_trees(&group);
        }
        if copy.reader.newest() < end {
            return Ok(false);
        }
        // Little has come meanwhile, and nothing more can while the lock is held.
        let mut writers = self.writers.lock().expect(NO_PANIC);
        while copy.reader.newest() < source.reader.newest() {
            let group = self.indexed(self.read(copy.reader.newest(), source.reader.newest())?);
            writers.fill(self.behind, &group)?;
            self.add_trees(&group);
        }
        let mut unindexed = copy.lag.unindexed.lock().expect(NO_PANIC);
        unindexed.drain(..).for_each(|batch| copy.ids.add(batch.header(), &batch.entries));
        copy.lag.is_behind.store(false, SeqCst);
        writers.behind = None;
        drop((unindexed, writers));
        tracing::info!(dir = %self.dir.display(), "both directories have every batch again");
        if let Err(error) = recent::remove(&self.dir, &stores) {
            tracing::warn!(%error, "the next start will delete the rest of `recent`");
        }
        Ok(true)
    }

    /// After a failed step: the batch that it could not read may be intact in `recent/`. The files may be
    /// large, so they are read only once for each place at which the copying stops.
    pub(super) fn repair_from_recent(&mut self, batches: &Batches) -> Result<(), DiskError> {
        let reached = Some(self.stores.0[self.behind].reader.newest());
        if self.searched_at != reached && self.stores.wanted(1).is_some() {
            recent::repair_from(&self.dir, batches)?;
            self.searched_at = reached;
        }
        Ok(())
    }

    /// The next few batches after `height`, up to `last`. A store cannot pass over one while it is open.
    fn read(&self, height: Height, last: Height) -> Result<Vec<Batch>, DiskError> {
        let source = &self.stores.0[1 - self.behind];
        let group = next_group(&source.reader, (height, last))?;
        if group.is_empty() && height < last {
            return Err(DiskError::Damaged(format!(
                "batch {} is not intact in the only directory that had it. If no member or archive \
                 repairs it, restart the ledger",
                height.next()
            )));
        }
        Ok(group)
    }

    /// The copy waits while it would take the room that is kept for forcing and for rounds (W32).
    fn require_room(&self, group: &[Batch]) -> Result<(), DiskError> {
        let bytes = group.iter().map(|batch| batch.data_bytes() as u64).sum();
        let fits =
            group.is_empty() || self.stores.0[self.behind].reader.make_room(bytes) > Room::Full;
        if fits { Ok(()) } else { Err(DiskError::NoRoomToCopy(self.dir.clone())) }
    }

    fn indexed(&self, group: Vec<Batch>) -> Vec<Batch> {
        let ids = &self.stores.0[self.behind].ids;
        // A step whose write failed has added some already.
        for batch in group.iter().filter(|it| it.header().height > self.indexed.get()) {
            ids.add(batch.header(), &batch.entries);
            self.indexed.set(batch.header().height);
        }
        group
    }

    fn add_trees(&self, group: &[Batch]) {
        if self.behind == 0 {
            self.stores.add_trees(group);
        }
    }
}
