//! Reads all stored batches and runs in the background, so that damage is found while other copies
//! still exist, and not when the data is needed (W13).

use std::{
    collections::BTreeSet,
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::Ordering::SeqCst,
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use larkspur_proof::Height;

use crate::{
    catalog,
    error::{At, Error},
    ids::Ids,
    log::Log,
    options::Options,
};

/// A smaller batch counts as this large, since it takes three reads all the same.
const LEAST_BATCH_BYTES: u64 = 32 << 10;

/// Dropping it stops the thread.
pub struct ScrubThread(Option<(SyncSender<()>, JoinHandle<()>)>);

impl ScrubThread {
    /// The first pass begins at once, and each later one at least a period after the one before.
    pub fn spawn(log: Arc<Log>, ids: Ids, options: Options) -> Result<Self, Error> {
        let ((stop, stopped), path) = (sync_channel(0), log.directory.named(""));
        let Options { scrub_period: period, scrub_bytes_per_s: bytes_per_s, .. } = options;
        let mut scrubber = Scrubber { log, ids, bytes_per_s, stopped, unread: BTreeSet::new() };
        let thread = thread::Builder::new().name("scrub".into()).spawn(move || {
            let _ = scrubber.run(period);
        });
        Ok(Self(Some((stop, thread.at(&path)?))))
    }
}

impl Drop for ScrubThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

struct Scrubber {
    log: Arc<Log>,
    ids: Ids,
    bytes_per_s: u32,
    stopped: Receiver<()>,
    /// The batches that it has marked for repair only because the disk failed to read them.
    unread: BTreeSet<Height>,
}

impl Scrubber {
    fn run(&mut self, period: Duration) -> ControlFlow<()> {
        loop {
            let began = Instant::now();
            self.scrub_runs()?;
            self.scrub_batches()?;
            self.log.is_scrubbed.store(true, SeqCst);
            self.pause(period.saturating_sub(began.elapsed()))?;
        }
    }

    fn scrub_runs(&self) -> ControlFlow<()> {
        for run in self.ids.runs() {
            let verified = run.verify(&self.log.directory);
            self.pace(verified.or_else(|error| self.ids.rebuild(&run, error).map(|()| 0)))?;
        }
        ControlFlow::Continue(())
    }

    /// Newest first, because the ledger has no copy of the newest. A failed read marks its batch.
    fn scrub_batches(&mut self) -> ControlFlow<()> {
        let mut height = self.log.catalog().newest_height();
        while height > Height(0) && self.log.catalog().holds(height) {
            let mut read = self.read(height);
            if matches!(read, Err(Error::ReadFailed { .. })) {
                self.pace(read)?;
                read = self.read(height);
            }
            self.note_failed_read(height, &read);
            self.pace(read)?;
            height.0 -= 1;
        }
        ControlFlow::Continue(())
    }

    fn read(&self, height: Height) -> Result<u64, Error> {
        let bytes = self.log.read(height, |stored| self.log.check(stored))?;
        Ok(LEAST_BATCH_BYTES.max(bytes.unwrap_or(0)))
    }

    /// A sector that fails twice may never be read again, so a second copy of its batch is fetched.
    /// The first copy stays, and the request is withdrawn if a later pass can read it (W15).
    fn note_failed_read(&mut self, height: Height, read: &Result<u64, Error>) {
        match read {
            Err(error @ Error::ReadFailed { .. })
                if !self.log.catalog().missing.contains(&height) =>
            {
                self.unread.insert(height);
                self.log.mark_missing(height, error);
            }
            Ok(_) if self.unread.remove(&height) => {
                catalog::remove(&mut self.log.catalog_mut().missing, height..height.next());
            }
            _ => {}
        }
    }

    /// Waits as long as reading these bytes may take. After damage it goes straight on, because
    /// damage comes in clusters.
    fn pace(&self, read_bytes: Result<u64, Error>) -> ControlFlow<()> {
        self.pause(match read_bytes {
            Ok(bytes) => Duration::from_secs(bytes) / self.bytes_per_s,
            Err(Error::Damaged(_)) => Duration::ZERO,
            Err(error) => {
                tracing::warn!(%error, "cannot scrub");
                Duration::from_secs(1)
            }
        })
    }

    fn pause(&self, time: Duration) -> ControlFlow<()> {
        match self.stopped.recv_timeout(time) {
            Err(RecvTimeoutError::Timeout) => ControlFlow::Continue(()),
            _ => ControlFlow::Break(()),
        }
    }
}
