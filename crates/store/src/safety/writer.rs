//! Writing the safety state. Both files and the log sync at once, but a write begins only once the
//! one before is complete in both files. A start relies on that to recognise a stale file (W2).

use std::{
    sync::{
        Arc, Condvar, Mutex,
        mpsc::{SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
};

use bytes::Bytes;

use super::slots::{
    Contents, FILE_BYTES, LogPosition, MAX_STATE_BYTES, Slot, SlotWrite, read_slots,
};
use crate::{
    block_file::BlockFile,
    directory::{Directory, SAFETY_FILES},
    error::{At, Error, NO_PANIC, UnlessDamaged},
    identity::StoreId,
};

/// With this many writes waiting for a file, the next caller blocks.
const WAITING_WRITES: usize = 4;

/// The most versions that can be under way behind a higher one.
const OVERTAKEN_VERSIONS: usize = 8;

/// Saves the safety state without waiting for the log.
#[derive(Clone)]
pub struct SafetyWriter {
    queue: Arc<Mutex<Queue>>,
    files: Arc<Files>,
}

/// Numbers the writes, and hands them to the threads in that order.
struct Queue {
    store: StoreId,
    /// The number of the last write begun.
    sequence: u64,
    /// That number at the last check of presence.
    checked: u64,
    /// What the last write holds.
    contents: Contents,
    /// How far the log is synced now.
    log_end: LogPosition,
    /// The highest version that the owner has given a state.
    version: u64,
    /// The highest few below it that the owner has not used yet.
    overtaken: Vec<u64>,
    /// One for each file.
    threads: Vec<(SyncSender<SlotWrite>, JoinHandle<()>)>,
}

struct Files {
    directory: Arc<Directory>,
    copies: Vec<Mutex<BlockFile>>,
    progress: Mutex<Progress>,
    advanced: Condvar,
}

struct Progress {
    /// For each file, the number of the last write that is synced.
    synced: [u64; 2],
    failure: Option<Error>,
}

impl SafetyWriter {
    /// Makes `state` durable in both files, unless a state of a higher `version` has come first.
    /// That one is then made durable instead. Versions count from 1 while the store is open, and a
    /// lower one fails unless it was only just overtaken. After one failed write, every later one fails too.
    pub fn save(&self, version: u64, state: Bytes) -> Result<(), Error> {
        self.write(Some(version), state)
    }

    /// Replaces both files, each atomically, with ones that hold only `contents`. No earlier write
    /// may have a number above `last_sequence`.
    pub(crate) fn start(
        directory: &Arc<Directory>,
        store: StoreId,
        last_sequence: u64,
        contents: Contents,
    ) -> Result<Self, Error> {
        contents.state.iter().try_for_each(check_length)?;
        // The number between goes to the other slot.
        let sequence = last_sequence.wrapping_add(2);
        let write = SlotWrite::new(store, sequence, &contents);
        let create = |copy| create(directory, copy, &write).map(Mutex::new);
        let files = Arc::new(Files {
            directory: directory.clone(),
            copies: (0..SAFETY_FILES.len()).map(create).collect::<Result<_, _>>()?,
            progress: Mutex::new(Progress { synced: [sequence; 2], failure: None }),
            advanced: Condvar::new(),
        });
        if directory.has_mirror() {
            // It would go stale, and be read again if the mirror were lost (W18).
            directory.move_aside([directory.named(SAFETY_FILES[1])])?;
        }
        let log_end = contents.log_end;
        let mut queue = Queue {
            store,
            sequence,
            checked: sequence,
            contents,
            log_end,
            version: 0,
            overtaken: Vec::new(),
            threads: vec![],
        };
        for copy in 0..SAFETY_FILES.len() {
            let (files, (writes, waiting)) = (files.clone(), sync_channel(WAITING_WRITES));
            let run = move || waiting.into_iter().for_each(|write| files.write(copy, &write));
            let thread = thread::Builder::new().name("safety".into()).spawn(run);
            queue.threads.push((writes, thread.at(&directory.named(""))?));
        }
        Ok(Self { queue: Arc::new(Mutex::new(queue)), files })
    }

    /// The caller has nothing else to do, so it writes the first file itself and wakes one thread.
    pub(crate) fn write(&self, version: Option<u64>, state: Bytes) -> Result<(), Error> {
        let (sequence, write) = self.queue.lock().expect(NO_PANIC).begin(version, state, 1)?;
        write.inspect(|write| self.files.write(0, write));
        self.wait_for(sequence)
    }

    /// Leaves both files to the threads. The state is durable once [`Self::wait_for`] has returned
    /// for the number that this returns.
    pub(crate) fn begin(&self, version: Option<u64>, state: Bytes) -> Result<u64, Error> {
        Ok(self.queue.lock().expect(NO_PANIC).begin(version, state, 0)?.0)
    }

    /// Presence (W21): if either file is gone or has gone back, writes the newest state again.
    pub(crate) fn restore_missing(&self) -> Result<(), Error> {
        let mut queue = self.queue.lock().expect(NO_PANIC);
        let sequence = queue.sequence;
        // Writes replace a file that is gone, and soon overwrite both slots of one that is old.
        if std::mem::replace(&mut queue.checked, sequence) != sequence {
            return Ok(());
        }
        self.wait_for(sequence)?;
        if self.files.copies.iter().try_fold(true, |all, copy| {
            Ok::<_, Error>(all & self.files.holds(&copy.lock().expect(NO_PANIC), sequence)?)
        })? {
            return Ok(());
        }
        let [_, last] = [(); 2].map(|()| queue.send(0).sequence());
        drop(queue);
        self.wait_for(last)
    }

    /// Returns once write number `sequence` is synced in both files.
    pub(crate) fn wait_for(&self, sequence: u64) -> Result<(), Error> {
        self.files.wait_for(sequence)
    }

    /// The number of the last write begun.
    pub(crate) fn sequence(&self) -> u64 {
        self.queue.lock().expect(NO_PANIC).sequence
    }

    /// The next write records that the log is synced this far.
    pub(crate) fn note_log_end(&self, log_end: LogPosition) {
        self.queue.lock().expect(NO_PANIC).log_end = log_end;
    }
}

impl Queue {
    /// Gives the next write to the threads from `first_thread` on. Returns the number to wait for,
    /// and the write, unless the one before will do (W1). A state without a version is the newest,
    /// and is always written.
    fn begin(
        &mut self,
        version: Option<u64>,
        state: Bytes,
        first_thread: usize,
    ) -> Result<(u64, Option<SlotWrite>), Error> {
        check_length(&state)?;
        let is_superseded = version.map_or(Ok(false), |version| self.is_superseded(version))?;
        let state = if is_superseded { self.contents.state.clone() } else { Some(state) };
        let is_saved =
            state == self.contents.state && self.log_end.file == self.contents.log_end.file;
        if is_saved && version.is_some() {
            return Ok((self.sequence, None));
        }
        self.contents.state = state;
        let write = self.send(first_thread);
        Ok((write.sequence(), Some(write)))
    }

    /// Takes note of a version. An owner that began to count again would otherwise be told that its
    /// states are durable, while the disk kept an older one.
    fn is_superseded(&mut self, version: u64) -> Result<bool, Error> {
        if version < self.version {
            let was_overtaken = self.overtaken.extract_if(.., |it| *it == version).count() > 0;
            return was_overtaken.then_some(true).ok_or(Error::Misfit("a sync's number went back"));
        }
        let skipped = (self.version.saturating_add(1)..version).rev();
        self.overtaken = skipped.chain(self.overtaken.drain(..)).take(OVERTAKEN_VERSIONS).collect();
        self.version = version;
        Ok(false)
    }

    /// Numbers a write of the newest state, and gives it to the threads from `first_thread` on.
    fn send(&mut self, first_thread: usize) -> SlotWrite {
        self.contents.log_end = self.log_end;
        self.sequence = self.sequence.wrapping_add(1);
        let write = SlotWrite::new(self.store, self.sequence, &self.contents);
        for (writes, _) in &self.threads[first_thread..] {
            writes.send(write.clone()).expect("a file's thread runs until the writer is dropped");
        }
        write
    }
}

impl Drop for Queue {
    /// Waits for the threads, which keep the directory locked.
    fn drop(&mut self) {
        for (writes, thread) in self.threads.drain(..) {
            drop(writes);
            let _ = thread.join();
        }
    }
}

impl Files {
    fn wait_for(&self, sequence: u64) -> Result<(), Error> {
        let is_pending = |progress: &mut Progress| {
            progress.failure.is_none() && progress.synced.iter().any(|&synced| synced < sequence)
        };
        let progress = self.advanced.wait_while(self.progress.lock().expect(NO_PANIC), is_pending);
        progress.expect(NO_PANIC).failure.clone().map_or(Ok(()), Err)
    }

    /// Writes and syncs one file, once it is this write's turn, and records how that went.
    fn write(&self, copy: usize, write: &SlotWrite) {
        let turn = self.wait_for(write.sequence().saturating_sub(1));
        let result = turn.and_then(|()| self.overwrite(copy, write));
        let mut progress = self.progress.lock().expect(NO_PANIC);
        match result {
            Ok(()) => progress.synced[copy] = write.sequence(),
            Err(error) => _ = progress.failure.get_or_insert(error),
        }
        let has_ended = progress.failure.is_some() || progress.synced == [write.sequence(); 2];
        drop(progress);
        if has_ended {
            self.advanced.notify_all();
        }
    }

    /// Whether `file` is in its place, with write number `sequence` and the one before it.
    fn holds(&self, file: &BlockFile, sequence: u64) -> Result<bool, Error> {
        if !file.is_in_place(FILE_BYTES as u64)? {
            return Ok(false);
        }
        let read = BlockFile::to_read(file.path.clone()).and_then(|it| it.read(0, FILE_BYTES));
        let Some(bytes) = read.unless_damaged_or_unread()? else { return Ok(true) };
        let is_new = |slot: &Slot| {
            slot[0].as_ref().is_some_and(|it| sequence.wrapping_sub(it.label.sequence) <= 1)
        };
        let is_current = read_slots(&bytes).iter().all(is_new);
        if !is_current {
            let damage = Error::damaged(&file.path, "it is not what was written");
            self.directory.report(&damage, "writing it again");
        }
        Ok(is_current)
    }

    fn overwrite(&self, copy: usize, write: &SlotWrite) -> Result<(), Error> {
        let mut file = self.copies[copy].lock().expect(NO_PANIC);
        if file.is_in_place(FILE_BYTES as u64)? {
            return file.write(write.offset(), &write.blocks);
        }
        let damage = Error::damaged(&file.path, "the file was deleted, replaced or cut short");
        self.directory.report(&damage, "writing it again");
        self.directory.copy_aside(&file.path)?;
        *file = create(&self.directory, copy, write)?;
        Ok(())
    }
}

/// Every later write is an overwrite, whose sync needs no commit of the file system's journal.
fn create(directory: &Directory, copy: usize, write: &SlotWrite) -> Result<BlockFile, Error> {
    let directory = directory.of_safety_file(copy);
    let path = directory.named(SAFETY_FILES[copy]);
    directory.write_despite_deletion(|| {
        directory.replace(&path, &write.as_file())?;
        BlockFile::to_write(path.clone())
    })
}

fn check_length(state: &Bytes) -> Result<(), Error> {
    let fits = state.len() <= MAX_STATE_BYTES;
    if fits { Ok(()) } else { Err(Error::Misfit("the safety state is too large")) }
}
