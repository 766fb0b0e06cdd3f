//! Presence (W21): a running store notices that a file has been deleted, moved away, cut short or
//! overwritten by an older copy.
//!
//! Writes to an open file succeed after its name is gone, and a scrubber takes minutes to come round.
//! So this looks at the name and length of every file. Log files are preallocated, so an older copy
//! can have the right length. It lacks the newest frames, so those are looked for in files that change.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::PathBuf,
    sync::atomic::Ordering::SeqCst,
    time::{Duration, Instant, SystemTime},
};

use larkspur_proof::Height;

use crate::{
    block_file::{BlockFile, file_bytes, length_and_time},
    directory::{END_NOTE, Kind, MANIFESTS, OPENINGS, SAFETY_FILES},
    error::{Error, NO_PANIC, UnlessDamaged},
    frame,
    log::Log,
    mirror::ends_alike,
    safety::LogPosition,
};

/// Each file lengthens the pause between two checks, so that a long log costs a bounded share of a
/// core. The pause is 4 s with a terabyte of log.
const LEAST_PAUSE: Duration = Duration::from_millis(900);
const PAUSE_A_FILE: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// The checks of the log files and of the replacements.
pub struct Presence {
    /// Each finished log file, at the last check.
    finished: BTreeMap<u64, Stamp>,
    /// The newest log file at the last check, and where its last frame was.
    newest: (u64, Range<u64>),
    due: Instant,
}

/// What the file system says of a file's copies. One that is missing counts as empty.
struct Stamp {
    shortest: u64,
    longest: u64,
    modified: Vec<Option<SystemTime>>,
}

impl Stamp {
    fn of(log: &Log, kind: Kind, number: u64) -> Result<Self, Error> {
        let mut stamp = Self { shortest: u64::MAX, longest: 0, modified: Vec::new() };
        for directory in log.directory.both() {
            let (bytes, modified) = length_and_time(&directory.numbered(kind, number))?;
            (stamp.shortest, stamp.longest) = (stamp.shortest.min(bytes), stamp.longest.max(bytes));
            stamp.modified.push(modified);
        }
        Ok(stamp)
    }
}

impl Presence {
    pub fn new() -> Self {
        Self { finished: BTreeMap::new(), newest: (0, 0..0), due: Instant::now() + LEAST_PAUSE }
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.due
    }

    /// What one directory lacks goes to the resync (W20). What none has is marked for repair (W11).
    pub fn check(&mut self, log: &Log) -> Result<(), Error> {
        let (files, replaced) = {
            let catalog = log.catalog();
            (catalog.finished_files(), Vec::from_iter(catalog.replaced.iter().map(|it| it.height)))
        };
        let written = {
            let mut last_frames = log.last_frames.lock().expect(NO_PANIC);
            let rest = last_frames.split_off(&files.end);
            let mut written = std::mem::replace(&mut *last_frames, rest.clone());
            written.extend(rest.into_iter().take(1));
            written.split_off(&files.start)
        };
        self.finished = self.finished.split_off(&files.start);
        // The stamps come first, so that a change after the search for frames shows next time.
        files.rev().try_for_each(|number| self.check_finished(log, number))?;
        written.into_iter().try_for_each(|(number, last)| self.check_written(log, number, last))?;
        replaced.iter().rev().try_for_each(|&height| check_replacement(log, height))?;
        let count = u32::try_from(self.finished.len() + replaced.len()).unwrap_or(u32::MAX);
        self.due = Instant::now() + LONGEST_PAUSE.min(LEAST_PAUSE + PAUSE_A_FILE * count);
        Ok(())
    }

    fn check_finished(&mut self, log: &Log, number: u64) -> Result<(), Error> {
        let (now, before) = (Stamp::of(log, Kind::Log, number)?, self.finished.get(&number));
        let suspect = || log.resync.as_ref().is_some_and(|it| it.suspect_file(number));
        if now.shortest < now.longest && suspect() {
            report_one_copy(log, &format!("log file {number}"));
        }
        let may_be_older =
            before.is_some_and(|it| it.modified != now.modified) && !ends_alike(log, number)?;
        // With a mirror, the resync reports what it finds.
        if may_be_older {
            suspect();
        }
        if now.longest < before.map_or(1, |it| it.longest) || (may_be_older && log.resync.is_none())
        {
            read_batches(log, number)?;
        }
        self.finished.insert(number, now);
        Ok(())
    }

    /// Checks a file that is the newest, or has been since the last check. An older copy lacks a run
    /// of frames, after which the writer may have added more. Unless that copy was taken since the
    /// last check, the run has the frame that was then the last, or the one after it.
    fn check_written(&mut self, log: &Log, number: u64, last: Range<u64>) -> Result<(), Error> {
        let (file, before) = std::mem::replace(&mut self.newest, (number, last.clone()));
        let before = if file == number { before } else { 0..0 };
        let mut offsets = vec![before.start, before.end.min(last.start), last.start];
        offsets.dedup();
        for directory in log.directory.both() {
            let has_frames = || {
                let file = BlockFile::to_read(directory.numbered(Kind::Log, number))?;
                let mut starts = offsets.iter().map(|&offset| LogPosition { file: number, offset });
                starts.try_for_each(|start| frame::check_header(&file, &log.id, start))?;
                file.check_length(last.end)
            };
            match has_frames() {
                Err(Error::Damaged(_)) => {
                    log.distrust_file(number);
                    return read_batches(log, number);
                }
                // It is left to the scrubber (W15).
                found => _ = found.unless_damaged_or_unread()?,
            }
        }
        Ok(())
    }
}

/// Whether both directories have, at this moment, the files that do not grow in number with the log,
/// and the first and last log file. An emptied directory is thus known before the next check.
pub fn has_main_files(log: &Log) -> bool {
    let files = log.catalog().finished_files();
    let has_openings = log.openings.lock().expect(NO_PANIC).strong_count() > 0;
    let has = |path: PathBuf| file_bytes(&path).is_ok_and(|bytes| bytes > 0);
    // If neither has the first file, there is nothing to copy. Its batches are repaired (W11).
    let is_first_lost = !log.directory.both().any(|it| has(it.numbered(Kind::Log, files.start)));
    log.directory.both().zip(SAFETY_FILES).all(|(directory, safety)| {
        let mut small = MANIFESTS.into_iter().chain([safety, END_NOTE]);
        small.all(|name| has(directory.named(name)))
            && (is_first_lost || has(directory.numbered(Kind::Log, files.start)))
            && has(directory.numbered(Kind::Log, files.end))
            && (!has_openings || directory.named(OPENINGS).exists())
            && log.closing_proofs.is_in(directory)
    })
}

/// Whether files have gone whose batches may not be marked for repair yet. The main files come back
/// before that, but their loss is reported first, so this holds until a later check has ended.
pub fn has_uncounted_losses(log: &Log) -> bool {
    !has_main_files(log) || log.directory.damage_found() > log.damage_before_check.load(SeqCst)
}

fn check_replacement(log: &Log, height: Height) -> Result<(), Error> {
    let Stamp { shortest, longest, .. } = Stamp::of(log, Kind::Replacement, height.0)?;
    if shortest < longest && log.resync.as_ref().is_some_and(|it| it.suspect_replacement(height)) {
        report_one_copy(log, &format!("the replacement of batch {height}"));
    }
    if longest == 0 { read(log, height) } else { Ok(()) }
}

fn report_one_copy(log: &Log, file: &str) {
    let damage = log.damaged(format!("one copy of {file} is missing or too short"));
    log.directory.report(&damage, "copying it from the other directory");
}

/// Reads the batches that may have a part in a log file.
fn read_batches(log: &Log, number: u64) -> Result<(), Error> {
    let heights = log.catalog().heights_that_need(number);
    heights.into_iter().rev().try_for_each(|height| read(log, height))
}

/// A read marks its batch for repair if that is damaged (W6).
fn read(log: &Log, height: Height) -> Result<(), Error> {
    log.read(height, |stored| log.check(stored)).unless_damaged_or_unread().map(drop)
}
