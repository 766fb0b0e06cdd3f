//! Finds and repairs damage in the background, while the other copy is still intact. One thread
//! reads every record of the ledger's own files (G19), and replaces a copy that cannot be read (G24b).
//! Another reads each new batch back from both stores, and repairs each store from the other (G24).
//! The stores scrub their older batches. A third restores the copies that have been deleted or cut
//! short (G24a). A fourth fills a store that the start has left behind (G23b).

use std::{
    io,
    ops::ControlFlow,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use larkspur_proof::Height;

use super::{
    Batches, DiskError, SmallFiles,
    filling::Filler,
    mirror::{FRAME_BYTES, Mirror},
    stores::{Stores, is_full_group},
};
use crate::poster::Source as _;

/// It rests after each chunk of an own file, and so reads at most 8 MiB a second from each copy.
const CHUNK_BYTES: u64 = 1 << 20;
const CHUNK_PAUSE: Duration = Duration::from_millis(125);
const PASS_PAUSE: Duration = Duration::from_secs(600);
/// How often it looks for batches that are new or await repair.
const BATCH_PAUSE: Duration = Duration::from_millis(100);
/// How often it checks that every copy is still there.
const PRESENCE_PAUSE: Duration = Duration::from_secs(1);
/// Keeps a disk that fails every read from being rewritten without rest.
const REPLACEMENT_PAUSE: Duration = Duration::from_secs(10);
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

/// Dropping it stops the threads.
pub(super) struct Scrubber(Vec<(SyncSender<()>, JoinHandle<ControlFlow<()>>)>);

impl Scrubber {
    /// The first pass begins at once.
    pub(super) fn spawn(
        mirrors: [Arc<Mirror>; 3],
        small_files: Arc<SmallFiles>,
        batches: Batches,
        filler: Option<Filler>,
    ) -> io::Result<Self> {
        let (mut scrubber, posted) = (Self(Vec::new()), batches.posted());
        let watched = mirrors.clone();
        scrubber.repeat("ledger-presence", move |stopped| {
            pause(PRESENCE_PAUSE, stopped)?;
            let restored = watched.iter().map(|mirror| mirror.restore_missing());
            for error in restored.chain([small_files.restore_missing()]).filter_map(Result::err) {
                tracing::error!(%error, "cannot restore a missing copy");
            }
            ControlFlow::Continue(())
        })?;
        let mut next_pass = Instant::now();
        scrubber.repeat("ledger-scrub", move |stopped| {
            if Instant::now() >= next_pass {
                mirrors.iter().try_for_each(|mirror| scrub(mirror, stopped))?;
                next_pass = Instant::now() + PASS_PAUSE;
            }
            let failing = || mirrors.iter().filter(|mirror| mirror.unreadable_copies() > 0);
            // An error that has passed needs no new file.
            failing().try_for_each(|mirror| scrub(mirror, stopped))?;
            let mut rest = PRESENCE_PAUSE;
            for mirror in failing() {
                let goes_on = || pause(Duration::ZERO, stopped).is_continue();
                if let Err(error) = mirror.replace_unreadable(goes_on) {
                    tracing::error!(%error, "cannot replace a copy that fails reads");
                }
                scrub(mirror, stopped)?;
                rest = REPLACEMENT_PAUSE;
            }
            pause(rest, stopped)
        })?;
        let (mut read_back_to, filled) = ([posted; 2], batches.clone());
        scrubber.repeat("ledger-repair", move |stopped| {
            read_back(&batches.stores, &mut read_back_to);
            repair_each_other(&batches, stopped)?;
            pause(BATCH_PAUSE, stopped)
        })?;
        if let Some(mut filler) = filler {
            scrubber.repeat("ledger-fill", move |stopped| match filler.step() {
                Ok(true) => ControlFlow::Break(()),
                Ok(false) => pause(Duration::ZERO, stopped),
                Err(error) => {
                    tracing::error!(%error, "cannot go on copying to the other directory");
                    if let Err(error) = filler.repair_from_recent(&filled) {
                        tracing::error!(%error, "cannot repair batches from `recent`");
                    }
                    pause(FAILURE_PAUSE, stopped)
                }
            })?;
        }
        Ok(scrubber)
    }

    fn repeat(
        &mut self,
        name: &str,
        mut pass: impl FnMut(&Receiver<()>) -> ControlFlow<()> + Send + 'static,
    ) -> io::Result<()> {
        let (stop, stopped) = sync_channel(0);
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            loop {
                pass(&stopped)?;
            }
        })?;
        self.0.push((stop, thread));
        Ok(())
    }
}

impl Drop for Scrubber {
    fn drop(&mut self) {
        for (stop, thread) in self.0.drain(..) {
            drop(stop);
            _ = thread.join();
        }
    }
}

fn scrub(mirror: &Mirror, stopped: &Receiver<()>) -> ControlFlow<()> {
    let failed_before = mirror.failed_reads();
    let (mut offset, mut chunk_start, end) = (0, 0, mirror.end());
    while offset < end {
        match mirror.read(offset) {
            Ok(payload) => offset += FRAME_BYTES + payload.len() as u64,
            // Without this record's length, the next one cannot be found.
            Err(error) => {
                tracing::error!(%error, "cannot scrub the rest of this file");
                return ControlFlow::Continue(());
            }
        }
        if offset - chunk_start >= CHUNK_BYTES {
            chunk_start = offset;
            pause(CHUNK_PAUSE, stopped)?;
        }
    }
    mirror.note_scrubbed(failed_before);
    ControlFlow::Continue(())
}

/// It is not paced, so it keeps up with any load. A read that finds damage marks its batch.
fn read_back(stores: &Stores, read_back_to: &mut [Height; 2]) {
    for (copy, done) in stores.0.iter().zip(read_back_to) {
        let newest = copy.reader.newest();
        for height in (done.0 + 1..=newest.0).map(Height) {
            if let Err(error) = copy.reader.batch_bytes(height) {
                tracing::warn!(%error, %height, "cannot read a new batch back");
            }
        }
        *done = newest;
    }
}

/// What neither store has is left to the posters (G17).
fn repair_each_other(batches: &Batches, stopped: &Receiver<()>) -> ControlFlow<()> {
    let (mut repairable, mut group) = (batches.stores.repairable().peekable(), Vec::new());
    while let Some((height, source)) = repairable.next() {
        let read = || match source.batch(height)? {
            Some(batch) if *batch.header() != batches.header(height)? => {
                Err(DiskError::Damaged(format!("a store has another batch {height}")))
            }
            // If it is pruned there, it soon will be here.
            batch => Ok(batch),
        };
        let mut rest = Duration::ZERO;
        match read() {
            Ok(batch) => group.extend(batch),
            // The source has now marked it too.
            Err(DiskError::Store(larkspur_store::Error::Damaged(_))) => {}
            Err(error) => {
                tracing::error!(%error, %height, "cannot repair a batch from the other directory");
                rest = FAILURE_PAUSE;
            }
        }
        let is_due = is_full_group(&group) || !rest.is_zero() || repairable.peek().is_none();
        if is_due && let Err(error) = batches.stores.repair(&std::mem::take(&mut group)) {
            tracing::error!(%error, "cannot repair a batch from the other directory");
            rest = FAILURE_PAUSE;
        }
        pause(rest, stopped)?;
    }
    ControlFlow::Continue(())
}

fn pause(time: Duration, stopped: &Receiver<()>) -> ControlFlow<()> {
    match stopped.recv_timeout(time) {
        Err(RecvTimeoutError::Timeout) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    }
}
