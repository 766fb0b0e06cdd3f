//! Resync (W20): which files may differ between the two directories, and the background work that
//! compares them.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use larkspur_proof::Height;

use super::mend::{mend_file, mend_replacement};
use crate::{
    block_file::{BLOCK_BYTES, BlockFile, file_bytes},
    directory::{Directory, Kind},
    error::{Error, NO_PANIC, OpenError, UnlessDamaged},
    log::Log,
};

/// The most that one pass of the maintenance reads, so that its other work is not held up.
const FILES_A_PASS: usize = 2;
const REPLACEMENTS_A_PASS: usize = 64;

/// What is not known to be in both directories.
#[derive(Default)]
pub struct Resync(Mutex<Pending>);

#[derive(Default)]
struct Pending {
    /// The log files that the start found, and that have not been compared since.
    found: Range<u64>,
    /// The log files of which one copy has failed a read or a check.
    suspect: BTreeSet<u64>,
    /// The replacements (W11) that are yet to be compared.
    replacements: BTreeSet<Height>,
    /// The log files that the present round of scrubbing has yet to read, and when it read the last.
    unscrubbed: Range<u64>,
    scrubbed: Option<Instant>,
}

impl Pending {
    fn has_any_of(&self, files: Range<u64>) -> bool {
        self.found.start.max(files.start) < self.found.end.min(files.end)
            || (!files.is_empty() && self.suspect.range(files).next().is_some())
    }

    fn is_empty(&self) -> bool {
        self.found.is_empty() && self.suspect.is_empty() && self.replacements.is_empty()
    }
}

impl Resync {
    /// Notes all that a start has found. Call it once the start has begun its own file.
    pub fn begin(&self, log: &Log) {
        let (catalog, mut pending) = (log.catalog(), self.pending());
        pending.found = catalog.finished_files();
        pending.replacements.extend(catalog.replaced.iter().map(|it| it.height));
        pending.suspect.retain(|number| catalog.finished_files().contains(number));
    }

    /// Has both copies of a log file read whole. Says whether it was taken to be in both until now.
    pub fn suspect_file(&self, number: u64) -> bool {
        let mut pending = self.pending();
        pending.suspect.insert(number) && !pending.found.contains(&number)
    }

    /// The same for a replacement.
    pub fn suspect_replacement(&self, height: Height) -> bool {
        self.pending().replacements.insert(height)
    }

    pub fn is_done(&self) -> bool {
        self.pending().is_empty()
    }

    /// How many certified batches may be in one directory only. It errs high, and is at least 1
    /// while any file is yet to be compared.
    pub fn lacking_batches(&self, log: &Log) -> u64 {
        let (catalog, pending) = (log.catalog(), self.pending());
        let summaries = catalog.summaries.iter();
        let lacking = summaries.filter(|it| pending.has_any_of(it.oldest_file..it.listed_in));
        let finished: u64 = lacking.map(|it| it.last.height.0 - it.first.height.0 + 1).sum();
        let recent = catalog.recent.iter();
        let recent = recent.filter(|it| pending.has_any_of(it.batch.data.file..u64::MAX)).count();
        (finished + (recent + pending.replacements.len()) as u64).max((!pending.is_empty()).into())
    }

    /// Compares some files, newest first, and says whether the next pass should follow at once.
    pub fn pass(&self, log: &Log, settled: Height) -> Result<bool, Error> {
        self.check_ends(log, settled)?;
        let files = log.catalog().finished_files();
        let suspects = {
            let mut pending = self.pending();
            pending.suspect.retain(|&number| number >= files.start);
            Vec::from_iter(pending.suspect.range(..files.end).rev().copied())
        };
        let mut mended = 0;
        for number in suspects {
            // A disk that fails a read is asked again at the next pass (W15).
            if mend_file(log, number, None).unless_damaged_or_unread()?.is_some() {
                self.pending().suspect.remove(&number);
                mended += 1;
            }
            if mended == FILES_A_PASS {
                return Ok(true);
            }
        }
        let (heights, mut mended) = (self.pending().replacements.clone(), 0);
        for height in heights.into_iter().rev() {
            if mend_replacement(log, height).unless_damaged_or_unread()?.is_some() {
                self.pending().replacements.remove(&height);
                mended += 1;
            }
            if mended == REPLACEMENTS_A_PASS {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Sorts the files that the start found. Those with a batch above `settled` may hold the last
    /// copy of it, and must be read whole. For the others it is enough that both copies end alike.
    fn check_ends(&self, log: &Log, settled: Height) -> Result<(), Error> {
        let (first_file, unsettled_from) = {
            let catalog = log.catalog();
            let unsettled = catalog.summaries.iter().find(|it| it.last.height > settled);
            (catalog.first_file, unsettled.map_or(catalog.newest_file, |it| it.oldest_file))
        };
        let found = self.pending().found.clone();
        for number in found.rev() {
            let differs =
                number >= first_file && (number >= unsettled_from || !ends_alike(log, number)?);
            let mut pending = self.pending();
            pending.suspect.extend(differs.then_some(number));
            pending.found.end = number;
        }
        Ok(())
    }

    /// Scrubbing (W13): begins to read every file in both directories, unless the last round is
    /// still going on. The writer leaves the newest file if its copies differ.
    pub fn begin_scrub(&self, log: &Log) -> Result<(), Error> {
        let newest =
            log.last_frames.lock().expect(NO_PANIC).last_key_value().map(|(&a, b)| (a, b.end));
        if let Some((number, bytes)) = newest
            && !are_alike(log, number, |file| file.read(0, bytes as usize))?
        {
            log.distrust_file(number);
        }
        let replaced = log.catalog().replaced.clone();
        for batch in replaced {
            if !is_mended(mend_replacement(log, batch.height))? {
                self.suspect_replacement(batch.height);
            }
        }
        let (files, mut pending) = (log.catalog().finished_files(), self.pending());
        if pending.unscrubbed.end <= files.start {
            pending.unscrubbed = files;
        }
        Ok(())
    }

    /// Reads one more file of that round, newest first, if `pause` has passed since the last.
    pub fn scrub(&self, log: &Log, pause: Duration) -> Result<(), Error> {
        let (first_file, mut pending) = (log.catalog().first_file, self.pending());
        if pending.scrubbed.is_some_and(|it| it.elapsed() < pause) {
            return Ok(());
        }
        let Some(number) = pending.unscrubbed.next_back().filter(|&it| it >= first_file) else {
            return Ok(());
        };
        pending.scrubbed = Some(Instant::now());
        drop(pending);
        if !is_mended(mend_file(log, number, None))? {
            self.suspect_file(number);
        }
        Ok(())
    }

    fn pending(&self) -> MutexGuard<'_, Pending> {
        self.0.lock().expect(NO_PANIC)
    }
}

/// A file of which the scrubber cannot read one copy is not known to be in both directories.
fn is_mended(outcome: Result<(), Error>) -> Result<bool, Error> {
    let outcome = outcome.inspect_err(|error| tracing::warn!(%error, "cannot scrub"));
    Ok(outcome.unless_damaged_or_unread()?.is_some())
}

/// A copy that was taken before its file was finished ends sooner, or in zeros.
pub fn ends_alike(log: &Log, number: u64) -> Result<bool, Error> {
    are_alike(log, number, |file| {
        let bytes = file.bytes()?;
        let end = file.read_used(bytes.saturating_sub(BLOCK_BYTES as u64))?;
        if end.is_empty() { Err(Error::damaged(&file.path, "no end")) } else { Ok((bytes, end)) }
    })
}

/// Whether `read` gets the same from both copies of a log file.
fn are_alike<T: PartialEq>(
    log: &Log,
    number: u64,
    read: impl Fn(&BlockFile) -> Result<T, Error>,
) -> Result<bool, Error> {
    let read = |directory: &Directory| {
        let file = BlockFile::to_read(directory.numbered(Kind::Log, number));
        file.and_then(|file| read(&file)).unless_damaged_or_unread()
    };
    let found: Vec<_> = log.directory.both().map(read).collect::<Result<_, _>>()?;
    Ok(found.iter().all(|it| it.is_some() && *it == found[0]))
}

/// Refuses a start that would fill either directory with what it lacks of the log, and with
/// `imported_bytes` more (W22). A disk that filled halfway would stop the member.
pub fn check_room(
    log: &Log,
    last_file: u64,
    imported_bytes: u64,
    new_file_bytes: u64,
) -> Result<(), OpenError> {
    let (directory, first_file) = (&log.directory, log.catalog().first_file);
    let mut needed = [imported_bytes; 2];
    // A spare beyond the last file is not copied.
    for (kind, used) in [(Kind::Log, first_file..=last_file), (Kind::Replacement, 0..=u64::MAX)] {
        for number in directory.numbers_in_either(kind)?.into_iter().filter(|it| used.contains(it))
        {
            let sizes = directory.both().map(|it| file_bytes(&it.numbered(kind, number)));
            let sizes: Vec<_> = sizes.collect::<Result<_, _>>()?;
            let longest = sizes.iter().copied().max().unwrap_or(0);
            for (needed, _) in needed.iter_mut().zip(sizes).filter(|it| it.1 == 0) {
                *needed += longest;
            }
        }
    }
    for (place, needed) in directory.both().zip(needed).filter(|it| it.1 > 0) {
        // The start begins a file, and prepares a spare.
        let (needed, free) = (needed + 2 * new_file_bytes, place.own_free_bytes()?);
        if free < needed {
            return Err(OpenError::NoRoom { path: place.named(""), needed, free });
        }
    }
    Ok(())
}
