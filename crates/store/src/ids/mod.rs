//! The ids that have a position: in memory until they expire, then in sorted files called runs.

mod closed;
mod live;
mod run;

use std::sync::{
    Arc, Mutex, RwLock,
    atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst},
};

use larkspur_proof::{TxId, codec_of_fields};
use larkspur_protocol::{IdIndex, IndexFailure};

pub(crate) use closed::{Closed, Frontier};
use live::{BUCKET_MS, Key, Live};
use run::RunWriter;

use crate::{Error, directory::Directory, reader::NO_PANIC};

/// As much of an id as the index looks at: the expiry, and 128 bits of the hash.
#[derive(Clone, Copy)]
pub(crate) struct ShortId {
    expiry_ms: u64,
    hash: u128,
}

codec_of_fields!(ShortId { expiry_ms, hash });

impl ShortId {
    pub fn of(id: &TxId) -> Self {
        let hash = u128::from_be_bytes(id.hash().0.as_chunks().0[0]);
        Self { expiry_ms: id.expiry_ms(), hash }
    }
}

/// The ids that have a position, each with its running index.
///
/// Claim every id of a batch before committing the batch, and commit every batch whose ids were
/// claimed: a claim cannot be taken back, except by a restart.
#[derive(Clone)]
pub struct Ids(Arc<Shared>);

struct Shared {
    directory: Arc<Directory>,
    live: Live,
    closed: RwLock<Arc<Closed>>,
    /// No run has an id that expires this late, so most calls need not take the lock above.
    closed_before_ms: AtomicU64,
    /// Above every index that a claim has offered.
    end_index: AtomicU64,
    forgetting: Mutex<Forgetting>,
}

/// Leave to forget comes with a batch that is not on disk yet, and a crash would take it back. It
/// holds once an entry that was claimed after it is safe on disk (W9).
#[derive(Default)]
struct Forgetting {
    granted_before_ms: u64,
    newest: Leave,
    /// Kept until it is granted. If every commit brings new leave, the newest never is.
    awaited: Leave,
}

#[derive(Clone, Copy, Default)]
struct Leave {
    before_ms: u64,
    /// Above every index that a claim had offered by then.
    end_index: u64,
}

impl Ids {
    /// The running index of `id`. It may be in a batch that is not yet certified, or is pruned.
    /// Reads the disk only if `id` expired before the log time of a committed batch.
    ///
    /// Only the expiry's second and half of the hash are compared. Check an id that you did not
    /// compute against the entry itself.
    pub fn get(&self, id: &TxId) -> Result<Option<u64>, Error> {
        let id = ShortId::of(id);
        let key = self.0.live.key(id);
        // Memory first: an id leaves it only after its run can be found.
        let index = self.0.live.shard(key).get(key);
        if index.is_some() { Ok(index) } else { self.in_runs(id, key) }
    }

    /// All that the index compares of an id. Two ids that agree in it count as one.
    pub fn compared_part(id: &TxId) -> (u64, u128) {
        let ShortId { expiry_ms, hash } = ShortId::of(id);
        (expiry_ms / BUCKET_MS, hash)
    }

    fn in_runs(&self, id: ShortId, key: Key) -> Result<Option<u64>, Error> {
        if id.expiry_ms >= self.0.closed_before_ms.load(SeqCst) {
            return Ok(None);
        }
        for run in self.closed().runs.iter().filter(|run| run.may_have(key)) {
            match run.find(&self.0.directory, key) {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                // It was forgotten, and deleted, while it was read.
                Err(_) if !self.closed().lists(run.number) => {}
                Err(error) => return Err(self.0.directory.note(error)),
            }
        }
        Ok(None)
    }

    fn closed(&self) -> Arc<Closed> {
        self.0.closed.read().expect(NO_PANIC).clone()
    }

    pub(crate) fn new(
        directory: Arc<Directory>,
        seed: u128,
        closed: Closed,
        end_index: u64,
    ) -> Self {
        Self(Arc::new(Shared {
            directory,
            live: Live::new(seed),
            closed_before_ms: closed.frontier.before_ms.into(),
            closed: RwLock::new(Arc::new(closed)),
            end_index: end_index.into(),
            forgetting: Mutex::default(),
        }))
    }

    /// Takes in ids from the log, but for those that are in a run.
    pub(crate) fn restore(&self, ids: impl Iterator<Item = (ShortId, u64)>) {
        let frontier = self.closed().frontier;
        self.0.live.extend(
            ids.filter(|(id, index)| !frontier.covers(id.expiry_ms, index.saturating_add(1))),
        );
    }

    pub(crate) fn expired_in_memory(&self, frontier: Frontier) -> usize {
        self.0.live.shards().map(|shard| shard.expired(frontier)).sum()
    }

    /// Writes the ids in memory that `frontier` covers to a new run, and adds it to `closed`.
    pub(crate) fn write_run(&self, closed: &mut Closed, frontier: Frontier) -> Result<(), Error> {
        let mut writer = RunWriter::create(&self.0.directory, closed.next_run)?;
        for shard in self.0.live.shards() {
            let mut slots = shard.covered(frontier);
            drop(shard);
            slots.sort_unstable_by_key(|slot| slot.key);
            slots.into_iter().try_for_each(|slot| writer.push(slot))?;
        }
        closed.runs.extend(writer.finish()?);
        closed.next_run += 1;
        closed.frontier = frontier;
        Ok(())
    }

    /// Makes look-ups use these runs.
    pub(crate) fn adopt(&self, closed: Closed) {
        let before_ms = closed.frontier.before_ms;
        *self.0.closed.write().expect(NO_PANIC) = Arc::new(closed);
        self.0.closed_before_ms.store(before_ms, SeqCst);
    }

    /// Frees the memory of the ids that `frontier` covers.
    pub(crate) fn evict(&self, frontier: Frontier) {
        self.0.live.shards().for_each(|mut shard| shard.evict(frontier));
    }

    /// The expiry below which ids may go, if the entries below `safe_end_index` are safe on disk.
    pub(crate) fn forgettable_before_ms(&self, safe_end_index: u64) -> u64 {
        let mut forgetting = self.0.forgetting.lock().expect(NO_PANIC);
        for leave in [forgetting.awaited, forgetting.newest] {
            if safe_end_index > leave.end_index {
                forgetting.granted_before_ms = leave.before_ms;
            }
        }
        if forgetting.granted_before_ms >= forgetting.awaited.before_ms {
            forgetting.awaited = forgetting.newest;
        }
        forgetting.granted_before_ms
    }
}

impl IdIndex for Ids {
    fn claim(&mut self, id: &TxId, index: u64) -> Result<bool, IndexFailure> {
        let id = ShortId::of(id);
        let key = self.0.live.key(id);
        self.0.end_index.fetch_max(index.saturating_add(1), Relaxed);
        // Held throughout, so that the id cannot move from memory to a run between the two looks.
        let mut shard = self.0.live.shard(key);
        let closed = self.in_runs(id, key).map_err(|error| IndexFailure(error.to_string()))?;
        Ok(closed.is_none() && shard.insert(key, index))
    }

    fn may_forget_before(&mut self, expiry_ms: u64) {
        let mut forgetting = self.0.forgetting.lock().expect(NO_PANIC);
        if expiry_ms > forgetting.newest.before_ms {
            let end_index = self.0.end_index.load(Relaxed);
            forgetting.newest = Leave { before_ms: expiry_ms, end_index };
        }
    }
}
