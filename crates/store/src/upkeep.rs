//! The work that no commit should wait for: preparing files, closing ids, and pruning.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
        mpsc::Receiver,
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use larkspur_proof::Height;

use crate::{
    Error, Ids, Options,
    catalog::Chapter,
    directory::Kind,
    error::At,
    ids::Frontier,
    log_file::LogFile,
    manifest::Manifest,
    reader::{Log, NO_PANIC},
};

const PERIOD: Duration = Duration::from_secs(1);
/// However few ids have expired, they are closed after this many batches, as a restart reads every
/// batch that has an open one.
const MAX_BATCHES_A_RUN: u64 = 4096;

/// Which batches the owner of the store has let go of.
#[derive(Clone, Copy, Default)]
pub struct Retention {
    pub settled: Height,
    pub from_log_time_ms: u64,
    pub from_expiry_ms: u64,
}

impl Retention {
    fn releases(&self, chapter: &Chapter) -> bool {
        chapter.last.height <= self.settled
            && chapter.last.log_time_ms < self.from_log_time_ms
            && chapter.last_expiry_ms < self.from_expiry_ms
    }
}

#[derive(Default)]
struct Progress {
    prepared_file: AtomicU64,
    failure: OnceLock<Error>,
    stopping: AtomicBool,
}

/// Dropping it waits for one last pass.
pub struct UpkeepThread {
    log: Arc<Log>,
    progress: Arc<Progress>,
    thread: Option<JoinHandle<()>>,
}

impl UpkeepThread {
    pub fn spawn(
        log: Arc<Log>,
        ids: Ids,
        manifest: Manifest,
        options: Options,
        woken: Receiver<()>,
    ) -> Result<Self, Error> {
        let progress = Arc::<Progress>::default();
        let upkeep =
            Upkeep { log: log.clone(), ids, manifest, options, progress: progress.clone() };
        let thread = thread::Builder::new().name("upkeep".into()).spawn(move || upkeep.run(&woken));
        Ok(Self { thread: Some(thread.at(&log.directory.named(""))?), log, progress })
    }

    pub fn has_prepared(&self, file: u64) -> bool {
        self.progress.prepared_file.load(SeqCst) >= file
    }

    /// Fails if the upkeep has.
    pub fn check(&self) -> Result<(), Error> {
        self.progress.failure.get().cloned().map_or(Ok(()), Err)
    }
}

impl Drop for UpkeepThread {
    fn drop(&mut self) {
        self.progress.stopping.store(true, SeqCst);
        self.log.wake_upkeep();
        // A panic there has been reported already, and a second one here would hide it.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Upkeep {
    log: Arc<Log>,
    ids: Ids,
    /// As it is on disk.
    manifest: Manifest,
    options: Options,
    progress: Arc<Progress>,
}

impl Upkeep {
    fn run(mut self, woken: &Receiver<()>) {
        loop {
            let stopping = self.progress.stopping.load(SeqCst);
            let pass =
                self.prepare_file().and_then(|()| self.close_ids()).and_then(|()| self.prune());
            if let Err(error) = pass {
                self.progress.failure.get_or_init(|| error);
                return;
            }
            if stopping {
                return;
            }
            let _ = woken.recv_timeout(PERIOD);
        }
    }

    fn prepare_file(&self) -> Result<(), Error> {
        let next = self.log.catalog().newest_file + 1;
        if self.progress.prepared_file.load(SeqCst) < next {
            LogFile::prepare(&self.log.directory, next, self.options.file_bytes)?;
            self.progress.prepared_file.store(next, SeqCst);
        }
        Ok(())
    }

    /// Moves expired ids to a run, if they take up memory, slow a restart or hold up pruning (W7).
    fn close_ids(&mut self) -> Result<(), Error> {
        let (safe, oldest) = {
            let catalog = self.log.catalog();
            (catalog.safe, catalog.prunable().copied())
        };
        let old = self.manifest.closed.frontier;
        let Some(new) = safe.map(|safe| old.advanced_to(&safe)) else { return Ok(()) };
        let frees_a_chapter = oldest.is_some_and(|chapter| {
            self.retention().releases(&chapter) && !covers(old, &chapter) && covers(new, &chapter)
        });
        let due = frees_a_chapter
            || new.height >= old.height.plus(MAX_BATCHES_A_RUN)
            || self.ids.expired_in_memory(new) >= self.options.run_ids;
        if !due || new == old {
            return Ok(());
        }
        self.ids.write_run(&mut self.manifest.closed, new)?;
        self.manifest.save(&self.log.directory)?;
        self.ids.adopt(self.manifest.closed.clone());
        self.ids.evict(new);
        Ok(())
    }

    /// Readers stop finding things first, then the manifest drops them, then they are deleted.
    fn prune(&mut self) -> Result<(), Error> {
        let (retention, frontier) = (self.retention(), self.manifest.closed.frontier);
        let mut catalog = self.log.catalog_mut();
        catalog.prune(|chapter| retention.releases(chapter) && covers(frontier, chapter));
        let files = self.manifest.first_file..catalog.first_file;
        let first_index = catalog.oldest().map_or(0, |oldest| oldest.first_index);
        let safe_end_index = catalog.safe.map_or(0, |safe| safe.end_index());
        drop(catalog);

        let forget_before_ms = self.ids.forgettable_before_ms(safe_end_index);
        let runs = self.manifest.closed.forget(forget_before_ms, first_index);
        if files.is_empty() && runs.is_empty() {
            return Ok(());
        }
        self.ids.adopt(self.manifest.closed.clone());
        self.manifest.first_file = files.end;
        let directory = &self.log.directory;
        self.manifest.save(directory)?;
        files.into_iter().try_for_each(|file| directory.remove(Kind::Log, file))?;
        runs.into_iter().try_for_each(|run| directory.remove(Kind::Run, run))
    }

    fn retention(&self) -> Retention {
        *self.log.retention.lock().expect(NO_PANIC)
    }
}

/// Whether a restart can do without this chapter's ids.
fn covers(frontier: Frontier, chapter: &Chapter) -> bool {
    frontier.covers(chapter.last_expiry_ms, chapter.last.end_index())
}
