//! The certified batches that are not settled yet, kept a second time in the mirror (W20).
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

/// The note of the settled height. It only spares a start from copying what is already settled.
const SETTLED_NOTE: &str = "settled";
/// The note of the posted height, for a start while the ledger is down.
const POSTED_NOTE: &str = "signed-posted";
/// Each copy needs a sync of its own, and a disk does several of those in the time of one.
const COPIED_TOGETHER: usize = 8;
/// Copies leave this much room, as the member stops if it cannot write a body.
const RESERVED_BYTES: u64 = 256 << 20;
/// With less room than this, copies are given up. The margin makes that rare, and soon over.
const LEAST_BYTES: u64 = 192 << 20;
/// Copies of posted batches are given up to leave this much: 4 MiB for each that is copied together.
const ROOM_FOR_UNPOSTED_BYTES: u64 = RESERVED_BYTES + (32 << 20);
/// A posted batch is copied only with this much room, so that the next pass does not give it up.
const ROOM_FOR_POSTED_BYTES: u64 = ROOM_FOR_UNPOSTED_BYTES + (32 << 20);
/// A round settles thousands of batches at once, and the background has other work too.
const DELETED_AT_A_TIME: usize = 256;

/// One file for each batch, so that damage costs only that batch and nothing needs an index.
pub struct MirroredBatches {
    mirror: Arc<Directory>,
    committee: Digest,
    /// The last batch that is settled, by the latest round that the ledger has shown.
    settled: AtomicU64,
    /// The posted height that the ledger last signed. It falls if the ledger goes back to an old copy.
    /// It is not final, so it only decides which copies a mirror keeps when it has no room for all.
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
    /// The copies up to here are not needed.
    released: Height,
    /// Those of them that are yet to be deleted.
    unneeded: Vec<u64>,
    /// What this run last wrote to the note of the posted height.
    noted_posted: Option<Height>,
}

impl MirroredBatches {
    pub fn open(mirror: Arc<Directory>, committee: Digest) -> Result<Self, Error> {
        let noted = |name| {
            let note = read_file(&mirror.named(name)).unless_damaged_or_unread()?;
            let height = note.and_then(|note| {
                let height = unseal(&note)?.strip_prefix(&committee.to_bytes()[..])?;
                u64::from_bytes(height.to_vec()).ok()
            });
            Ok::<_, Error>(AtomicU64::new(height.unwrap_or(0)))
        };
        let (settled, posted) = (noted(SETTLED_NOTE)?, noted(POSTED_NOTE)?);
        let (passed, lacking, progress) = Default::default();
        Ok(Self { mirror, committee, settled, posted, passed, lacking, progress })
    }

    pub fn note_posted(&self, posted: Height) {
        self.posted.store(posted.0, SeqCst);
    }

    pub fn note_settled(&self, settled: Height) {
        self.settled.store(settled.0, SeqCst);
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

    /// Gives copies up if the mirror is short of room for `bytes` more, so that they never stop the
    /// member. Those that the ledger has go first. If that is not enough, the newest go, because a
    /// batch cannot settle without those before it.
    pub fn make_room(&self, log: &Log, bytes: u64) -> Result<(), Error> {
        let is_short = || Ok::<_, Error>(self.mirror.free_bytes()? < LEAST_BYTES + bytes);
        if !is_short()? {
            return Ok(());
        }
        let mut progress = self.progress.lock().expect(NO_PANIC);
        let (posted, unposted) = self.posted_and_unposted(&progress)?;
        self.give_up(&mut progress, log, posted.into_iter(), RESERVED_BYTES + bytes)?;
        if is_short()? {
            self.give_up(&mut progress, log, unposted.into_iter().rev(), RESERVED_BYTES + bytes)?;
        }
        Ok(())
    }

    /// The heights of the copies, oldest first. If the posted height is too high, that order still
    /// gives up all that the ledger really has before any that it lacks.
    fn posted_and_unposted(&self, progress: &Progress) -> Result<(Vec<u64>, Vec<u64>), Error> {
        let posted = self.posted.load(SeqCst).max(self.settled_height(progress));
        Ok(self.mirror.numbers(Kind::Copy)?.into_iter().partition(|&it| it <= posted))
    }

    fn settled_height(&self, progress: &Progress) -> u64 {
        progress.released.0.max(self.settled.load(SeqCst))
    }

    /// Deletes the copies at `heights` until the mirror has `room` bytes. One that is not settled,
    /// and that the log cannot replace, stays, as it may be the last.
    fn give_up(
        &self,
        progress: &mut Progress,
        log: &Log,
        mut heights: impl Iterator<Item = u64>,
        room: u64,
    ) -> Result<(), Error> {
        while self.mirror.free_bytes()? < room
            && let Some(height) = heights.next().map(Height)
        {
            if height.0 <= self.settled_height(progress) || intact_in(log, height)?.is_some() {
                self.mirror.remove(Kind::Copy, height.0)?;
                progress.intact.remove(height..height.next());
            }
        }
        Ok(())
    }

    /// Deletes some copies that are no longer needed, and says whether more may be left. A deletion
    /// can be slow, so it is done outside the lock, for which the writer may be waiting.
    pub fn delete_unneeded(&self) -> Result<bool, Error> {
        let progress = || self.progress.lock().expect(NO_PANIC);
        for _ in 0..DELETED_AT_A_TIME {
            let Some(height) = progress().unneeded.pop().map(Height) else { return Ok(false) };
            self.mirror.remove(Kind::Copy, height.0)?;
            // An old copy of the ledger may have had a pass count on it again meanwhile.
            progress().intact.remove(height..height.next());
        }
        Ok(true)
    }

    /// Copies or checks the batches since the last pass, and up to `older` more, newest first. Says
    /// whether another pass would get further.
    pub fn pass(&self, log: &Log, older: usize) -> Result<bool, Error> {
        let mut progress = self.progress.lock().expect(NO_PANIC);
        let Some(heights) = log.catalog().heights() else { return Ok(false) };
        let (oldest, newest) = heights.into_inner();
        self.release(&mut progress, log, newest)?;
        let posted = Height(self.posted.load(SeqCst));
        if progress.noted_posted != Some(posted) && self.write_note(POSTED_NOTE, posted)? {
            progress.noted_posted = Some(posted);
        }

        let mut wanted = RangeSet::new();
        catalog::insert(&mut wanted, oldest.max(progress.released.next())..newest.next());
        progress.intact.iter().for_each(|run| wanted.remove(run.clone()));
        let lacking: u64 = wanted.iter().map(|run| run.end.0 - run.start.0).sum();
        log.catalog().missing.iter().for_each(|run| wanted.remove(run.clone()));
        let count = newest.0.saturating_sub(self.passed.load(SeqCst)) as usize + older;
        let newest_first = wanted.iter().rev().flat_map(|run| (run.start.0..run.end.0).rev());
        let heights = Vec::from_iter(newest_first.map(Height).take(count));

        let (mut gained, mut expendable) = (0, None);
        for some in heights.chunks(COPIED_TOGETHER) {
            // A batch that the ledger lacks takes the room of those that it has.
            if some[0] > posted && self.mirror.free_bytes()? < ROOM_FOR_UNPOSTED_BYTES {
                let oldest_first = match &mut expendable {
                    Some(listed) => listed,
                    None => expendable.insert(self.posted_and_unposted(&progress)?.0.into_iter()),
                };
                self.give_up(&mut progress, log, oldest_first, ROOM_FOR_UNPOSTED_BYTES)?;
            }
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

    /// Lists the copies of what is settled. A new mirror may not have heard from the ledger, so what
    /// the log shows to be settled counts too.
    fn release(&self, progress: &mut Progress, log: &Log, newest: Height) -> Result<(), Error> {
        let batch = log.read(newest, |stored| log.batch(stored)).unless_damaged_or_unread()?;
        let checkpoint = batch.flatten().and_then(|it| Checkpoint::from_bytes(it.checkpoint).ok());
        let absorbed = checkpoint.map_or(Height(0), |it| it.state.settled_height);
        let released = absorbed.max(Height(self.settled.load(SeqCst)));
        if std::mem::replace(&mut progress.released, released) != released {
            progress.intact.remove(Height(0)..released.next());
            progress.unneeded = self.mirror.numbers(Kind::Copy)?;
            progress.unneeded.retain(|&it| it <= released.0);
            self.write_note(SETTLED_NOTE, released)?;
        }
        Ok(())
    }

    /// Says whether there was room for it.
    fn write_note(&self, name: &str, height: Height) -> Result<bool, Error> {
        let note = self.mirror.named(name);
        unless_full(fs::write(&note, seal(self.label(height))).at(&note))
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
        let is_posted = height.0 <= self.posted.load(SeqCst);
        let room = if is_posted { ROOM_FOR_POSTED_BYTES } else { RESERVED_BYTES };
        if self.mirror.free_bytes()? < room {
            return Ok(false);
        }
        let Some(batch) = intact_in(log, height)? else { return Ok(false) };
        let path = self.mirror.numbered(Kind::Copy, height.0);
        if path.exists() {
            log.directory.report(&Error::damaged(&path, "it is not intact"), "writing it again");
        }
        let next = self.mirror.named(&format!("copy-{slot}.next"));
        let written = write_synced(&next, &seal([&self.label(height)[..], &batch].concat()));
        let is_copied = unless_full(written.and_then(|()| fs::rename(&next, &path).at(&path)))?;
        if !is_copied {
            _ = fs::remove_file(&next);
        }
        Ok(is_copied)
    }

    fn label(&self, height: Height) -> Vec<u8> {
        [self.committee.to_bytes(), height.to_bytes()].concat()
    }
}

/// The encoding of the batch at `height`, if the log has it intact.
fn intact_in(log: &Log, height: Height) -> Result<Option<Bytes>, Error> {
    Ok(log.read(height, |stored| log.batch_bytes(stored)).unless_damaged_or_unread()?.flatten())
}

/// Whether there was room for a write that the member can do without.
fn unless_full(written: Result<(), Error>) -> Result<bool, Error> {
    match written {
        Err(Error::Full(_)) => Ok(false),
        written => written.map(|()| true),
    }
}
