//! The certified batches that the ledger does not have yet, kept a second time in the mirror (W20).
//!
//! Members can derive only their newest batches again from bodies (W19). If every log is lost while
//! the ledger is behind, these copies are all that is left of the earlier ones.

use std::{
    fs,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
};

use bytes::Bytes;
use larkspur_chain::{Checkpoint, MIRROR_LAG_BATCHES};
use larkspur_proof::{Digest, Height, codec::Codec};
use rangemap::RangeSet;

use crate::{
    catalog,
    checksum::{seal, unseal},
    directory::{Directory, Kind, write_synced},
    error::{At, Error, NO_PANIC, UnlessDamaged},
    log::Log,
    reads::read_file,
};

/// The note of the posted height. It only spares a start from copying what the ledger already has.
const POSTED_NOTE: &str = "posted";
/// Each copy needs a sync of its own, and a disk does several of those in the time of one.
const COPIED_TOGETHER: usize = 8;
/// Copies leave this much room, as the member stops if it cannot write a body.
const RESERVED_BYTES: u64 = 256 << 20;

/// One file for each batch, so that damage costs only that batch and nothing needs an index.
pub struct MirroredBatches {
    mirror: Arc<Directory>,
    committee: Digest,
    /// The last batch that the ledger has, by its latest answer.
    posted: AtomicU64,
    /// The log's newest batch when the last pass began, and how many the mirror lacked after it.
    passed: AtomicU64,
    lacking: AtomicU64,
    /// Held during a pass.
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The copies that have been written, or read and found intact, since the start.
    intact: RangeSet<Height>,
    /// The copies up to here are deleted.
    released: Height,
}

impl MirroredBatches {
    pub fn open(mirror: Arc<Directory>, committee: Digest) -> Result<Self, Error> {
        let note = read_file(&mirror.named(POSTED_NOTE)).unless_damaged_or_unread()?;
        let posted = note.and_then(|note| {
            let height = unseal(&note)?.strip_prefix(&committee.to_bytes()[..])?;
            u64::from_bytes(height.to_vec()).ok()
        });
        let (passed, lacking, progress) = Default::default();
        Ok(Self {
            mirror,
            committee,
            posted: posted.unwrap_or(0).into(),
            passed,
            lacking,
            progress,
        })
    }

    pub fn note_posted(&self, posted: Height) {
        self.posted.store(posted.0, SeqCst);
    }

    pub fn lacking(&self) -> u64 {
        self.lacking.load(SeqCst)
    }

    /// The encoding of the batch at `height`, if there is an intact copy.
    pub fn read(&self, height: Height) -> Result<Option<Bytes>, Error> {
        let file = read_file(&self.mirror.numbered(Kind::Copy, height.0));
        let sealed = Bytes::from(file.unless_damaged_or_unread()?.unwrap_or_default());
        let batch = unseal(&sealed).and_then(|it| it.strip_prefix(&self.label(height)[..]));
        Ok(batch.map(|batch| sealed.slice_ref(batch)))
    }

    /// The first pass, for which all that the log has counts as older.
    pub fn begin(&self, log: &Log, older: usize) -> Result<(), Error> {
        self.passed.store(log.catalog().newest_height().0, SeqCst);
        self.pass(log, older).map(drop)
    }

    /// Holds up the writer if the background passes have fallen behind it.
    pub fn keep_up(&self, log: &Log) -> Result<(), Error> {
        let due = Height(self.passed.load(SeqCst)).plus(MIRROR_LAG_BATCHES);
        if log.catalog().newest_height() < due { Ok(()) } else { self.pass(log, 0).map(drop) }
    }

    /// Deletes the copies that are no longer needed. It then copies or checks the batches since the
    /// last pass, and up to `older` more, newest first. Says whether another pass would get further.
    pub fn pass(&self, log: &Log, older: usize) -> Result<bool, Error> {
        let mut progress = self.progress.lock().expect(NO_PANIC);
        let Some(heights) = log.catalog().heights() else { return Ok(false) };
        let (oldest, newest) = heights.into_inner();
        self.release(&mut progress, log, newest)?;

        let mut wanted = RangeSet::new();
        catalog::insert(&mut wanted, oldest.max(progress.released.next())..newest.next());
        progress.intact.iter().for_each(|run| wanted.remove(run.clone()));
        let lacking: u64 = wanted.iter().map(|run| run.end.0 - run.start.0).sum();
        log.catalog().missing.iter().for_each(|run| wanted.remove(run.clone()));
        let count = newest.0.saturating_sub(self.passed.load(SeqCst)) as usize + older;
        let newest_first = wanted.iter().rev().flat_map(|run| (run.start.0..run.end.0).rev());
        let heights = Vec::from_iter(newest_first.map(Height).take(count));

        let mut gained = 0;
        for some in heights.chunks(COPIED_TOGETHER) {
            for height in self.copy_together(log, some)? {
                progress.intact.insert(height..height.next());
                gained += 1;
            }
        }
        if gained > 0 {
            self.mirror.sync()?;
        }
        self.passed.store(newest.0, SeqCst);
        self.lacking.store(lacking - gained, SeqCst);
        Ok(gained > 0 && gained < lacking)
    }

    /// Deletes the copies of what is posted. A new mirror may not have heard from the ledger, so what
    /// the log shows to be settled counts too.
    fn release(&self, progress: &mut Progress, log: &Log, newest: Height) -> Result<(), Error> {
        let batch = log.read(newest, |stored| log.batch(stored)).unless_damaged_or_unread()?;
        let checkpoint = batch.flatten().and_then(|it| Checkpoint::from_bytes(it.checkpoint).ok());
        let settled = checkpoint.map_or(Height(0), |it| it.state.settled_height);
        let released = settled.max(Height(self.posted.load(SeqCst)));
        if std::mem::replace(&mut progress.released, released) == released {
            return Ok(());
        }
        progress.intact.remove(Height(0)..released.next());
        let note = self.mirror.named(POSTED_NOTE);
        fs::write(&note, seal(self.label(released))).at(&note)?;
        let numbers = self.mirror.numbers(Kind::Copy)?.into_iter();
        numbers
            .take_while(|&it| it <= released.0)
            .try_for_each(|it| self.mirror.remove(Kind::Copy, it))
    }

    /// Returns those of `heights` that the mirror now has.
    fn copy_together(&self, log: &Log, heights: &[Height]) -> Result<Vec<Height>, Error> {
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for (slot, &height) in heights.iter().enumerate() {
                let copy = move || Ok(self.copy(log, height, slot)?.then_some(height));
                let thread = thread::Builder::new().spawn_scoped(scope, copy);
                threads.push(thread.at(&self.mirror.named(""))?);
            }
            threads.into_iter().filter_map(|it| it.join().expect(NO_PANIC).transpose()).collect()
        })
    }

    /// Writes a copy unless there is an intact one. A crash leaves only the temporary file of `slot`.
    fn copy(&self, log: &Log, height: Height, slot: usize) -> Result<bool, Error> {
        if self.read(height)?.is_some() {
            return Ok(true);
        }
        if self.mirror.free_bytes()? < RESERVED_BYTES {
            return Ok(false);
        }
        let batch =
            log.read(height, |stored| log.batch_bytes(stored)).unless_damaged_or_unread()?;
        let Some(batch) = batch.flatten() else { return Ok(false) };
        let path = self.mirror.numbered(Kind::Copy, height.0);
        if path.exists() {
            log.directory.report(&Error::damaged(&path, "it is not intact"), "writing it again");
        }
        let next = self.mirror.named(&format!("copy-{slot}.next"));
        write_synced(&next, &seal([&self.label(height)[..], &batch].concat()))?;
        fs::rename(&next, &path).at(&path).map(|()| true)
    }

    fn label(&self, height: Height) -> Vec<u8> {
        [self.committee.to_bytes(), height.to_bytes()].concat()
    }
}
