//! Keeps the index level with the log. The log never waits for it, and a broken index is built again.

use std::{
    collections::VecDeque, convert::Infallible, fs, io, path::Path, sync::Arc, time::Duration,
};

use larkspur_client::Senders;
use larkspur_proof::{Batch, Header, Height};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    index::{Index, Matches},
    tables::IndexError,
    vouchers::Window,
};
use crate::{error::Error, shared::Shared};

const DIRECTORY: &str = "senders";
/// One may have been ended by a kill, which is no reason to build the index again.
const MAX_UNFINISHED_OPENINGS: usize = 2;
/// The most stored batches that wait in memory to be indexed. The rest are read from the log again.
const MAX_FRESH: usize = 32;
/// The most batches that one turn on a thread adds, so that the follower can stop.
const BATCHES_A_TURN: usize = 64;
/// The pause before an index is built again doubles up to this, as its disk may be full.
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// How long a request waits for an index that is behind.
const PATIENCE: Duration = Duration::from_secs(1);

/// The index of senders, while there is a sound one.
#[derive(Default)]
pub struct Keeper {
    index: Mutex<Option<Arc<Index>>>,
    /// What a search has found to be wrong with it.
    failure: watch::Sender<Option<IndexError>>,
    fresh: Mutex<VecDeque<Batch>>,
    height: watch::Sender<Height>,
}

impl Keeper {
    /// Takes batches that have just been stored.
    pub fn offer(&self, batches: Vec<Batch>) {
        let mut fresh = self.fresh.lock();
        fresh.extend(batches);
        let surplus = fresh.len().saturating_sub(MAX_FRESH);
        fresh.drain(..surplus);
    }

    /// The last height that is indexed, or 0.
    pub fn height(&self) -> Height {
        *self.height.borrow()
    }

    /// Waits a moment for the index to reach `height`.
    pub(super) async fn approach(&self, height: Height) {
        _ = timeout(PATIENCE, self.height.subscribe().wait_for(|it| *it >= height)).await;
    }

    /// As [`Index::find`]. It may wait for the disk.
    pub(super) fn find(&self, senders: &Senders, from: &Header) -> Option<Matches> {
        self.read(|index| index.find(senders, from))
    }

    /// The window that this header vouches for. It may wait for the disk.
    pub(super) fn window(&self, voucher: &Header) -> Option<Window> {
        self.read(|index| index.tables.window(voucher))
    }

    fn read<T>(&self, read: impl FnOnce(&Index) -> Result<Option<T>, IndexError>) -> Option<T> {
        let index = self.index.lock().clone()?;
        read(&index).map_err(|error| self.failure.send_replace(Some(error))).ok()?
    }
}

/// Why the index did not advance.
enum Stop {
    /// A batch awaits repair or cannot be read now, or the disk is full (W32).
    Log,
    Index(IndexError),
}

impl From<IndexError> for Stop {
    fn from(error: IndexError) -> Self {
        Self::Index(error)
    }
}

impl From<larkspur_store::Error> for Stop {
    fn from(_: larkspur_store::Error) -> Self {
        Self::Log
    }
}

impl Shared {
    pub(crate) async fn keep_index(self: &Arc<Self>) -> Result<Infallible, Error> {
        let (dir, mut pause) = (self.config.data.join(DIRECTORY), self.config.poll_interval);
        loop {
            let error = self.index_until_broken(&dir).await?;
            tracing::warn!(%error, "the index of senders cannot be used: building it again");
            let (broken, dir) = (self.senders.index.lock().take(), dir.clone());
            self.senders.height.send_replace(Height(0));
            // Searches that are under way must end before the files go.
            while broken.as_ref().is_some_and(|it| Arc::strong_count(it) > 1) {
                sleep(self.config.poll_interval).await;
            }
            let remove = move || match (drop(broken), error) {
                // The store has its own lock, so this one is only about to be released.
                ((), IndexError::Database(fjall::Error::Locked)) => Ok(()),
                _ => fs::remove_dir_all(dir),
            };
            if let Err(error) = spawn_blocking(remove).await?
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(%error, "cannot delete the index of senders");
            }
            sleep(pause).await;
            pause = MAX_PAUSE.min(pause * 2);
        }
    }

    async fn index_until_broken(self: &Arc<Self>, dir: &Path) -> Result<IndexError, Error> {
        let (shared, dir) = (self.clone(), dir.to_owned());
        let index = match spawn_blocking(move || shared.open_index(&dir)).await? {
            Ok(index) => Arc::new(index),
            Err(error) => return Ok(error),
        };
        let Keeper { failure, height, .. } = &self.senders;
        failure.send_replace(None);
        *self.senders.index.lock() = Some(index.clone());
        let (mut failures, mut pruned) = (failure.subscribe(), 0);
        loop {
            let (shared, own) = (self.clone(), index.clone());
            let turn = move || (shared.extend_index(&own, &mut pruned), pruned);
            let outcome;
            (outcome, pruned) = spawn_blocking(turn).await?;
            height.send_replace(index.extent().map_or(Height(0), |(_, last)| last.height));
            match outcome {
                Ok(()) => {}
                Err(Stop::Log) => sleep(self.config.poll_interval).await,
                Err(Stop::Index(error)) => return Ok(error),
            }
            tokio::select! {
                () = self.tip_when(|tip| tip.height > self.senders.height()) => {}
                _ = failures.wait_for(Option::is_some) => {}
            }
            if let Some(error) = failure.send_replace(None) {
                return Ok(error);
            }
        }
    }

    /// The log may have lost its end, or have been replaced, since the index was written.
    fn open_index(&self, dir: &Path) -> Result<Index, IndexError> {
        let index = open_unless_fatal(dir)?;
        let Some((first, last)) = index.extent() else { return Ok(index) };
        let oldest = self.reader.heights().map_or(Height(0), |it| *it.start());
        let own = self.reader.header(last.height).ok().flatten();
        if first <= oldest && own == Some(last) { Ok(index) } else { Err(IndexError::OtherLog) }
    }

    /// Adds some stored batches. The entries before `pruned` have been deleted from the index.
    fn extend_index(&self, index: &Index, pruned: &mut u64) -> Result<(), Stop> {
        if self.reader.room() <= larkspur_store::Room::Full {
            return Err(Stop::Log);
        }
        let Some(kept) = self.reader.heights() else { return Ok(()) };
        let next =
            index.extent().map_or(Height(0), |(_, last)| last.height.next()).max(*kept.start());
        let last = self.tip.borrow().height;
        for height in (next.0..=last.0).map(Height).take(BATCHES_A_TURN) {
            let fresh = {
                let mut fresh = self.senders.fresh.lock();
                fresh.retain(|it| it.header().height >= height);
                fresh.pop_front_if(|it| it.header().height == height)
            };
            let stored = || self.reader.batch(height);
            let Some(batch) = fresh.map_or_else(stored, |it| Ok(Some(it)))? else { break };
            index.add(&batch)?;
        }
        let first_kept = self.reader.first_index();
        Ok(index.tables.prune(std::mem::replace(pruned, first_kept), first_kept)?)
    }
}

/// Fjall believes some lengths before it checks them, so damage can end the process while it opens. A
/// file has a byte for each opening that has not returned, so that this does not go on for ever.
fn open_unless_fatal(dir: &Path) -> Result<Index, IndexError> {
    let attempts = dir.with_extension("opening");
    let unfinished = fs::read(&attempts).unwrap_or_default().len();
    let opened = if unfinished < MAX_UNFINISHED_OPENINGS {
        fs::write(&attempts, vec![b'.'; unfinished + 1]).map_err(fjall::Error::from)?;
        Index::open(dir)
    } else {
        Err(IndexError::Fatal)
    };
    fs::remove_file(&attempts).map_err(fjall::Error::from)?;
    opened
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_is_given_up_once_two_openings_in_a_row_have_not_returned() {
        let data = tempfile::tempdir().unwrap();
        let (dir, attempts) = (data.path().join(DIRECTORY), data.path().join("senders.opening"));
        for (unfinished, opens) in [(".", true), ("..", false)] {
            fs::write(&attempts, unfinished).unwrap();
            assert_eq!(open_unless_fatal(&dir).is_ok(), opens);
            assert!(!attempts.exists());
        }
    }
}
