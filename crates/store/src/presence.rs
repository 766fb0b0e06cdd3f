//! Presence (W21): a running store notices that a file has been deleted, moved away or cut short.
//!
//! Writes to an open file succeed after its name is gone, and a scrubber takes minutes to come round.
//! So this looks at the name and length of every file, and reads none.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use larkspur_proof::Height;

use crate::{
    block_file::file_bytes,
    directory::{END_NOTE, Kind, MANIFESTS, OPENINGS, SAFETY_FILES},
    error::{Error, NO_PANIC, UnlessDamaged},
    log::Log,
};

/// Each file lengthens the pause between two checks, so that a long log costs a bounded share of a
/// core. The pause is 4 s with a terabyte of log.
const LEAST_PAUSE: Duration = Duration::from_millis(900);
const PAUSE_A_FILE: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// The checks of the finished log files and of the replacements.
pub struct Presence {
    /// The length of each log file's longer copy, at the last check.
    lengths: BTreeMap<u64, u64>,
    due: Instant,
}

impl Presence {
    pub fn new() -> Self {
        Self { lengths: BTreeMap::new(), due: Instant::now() + LEAST_PAUSE }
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
        let mut synced = log.synced.lock().expect(NO_PANIC);
        self.lengths.extend(synced.extract_if(..files.end, |_, _| true));
        drop(synced);
        self.lengths = self.lengths.split_off(&files.start);
        files.rev().try_for_each(|number| self.check_file(log, number))?;
        replaced.iter().rev().try_for_each(|&height| check_replacement(log, height))?;
        let count = u32::try_from(self.lengths.len() + replaced.len()).unwrap_or(u32::MAX);
        self.due = Instant::now() + LONGEST_PAUSE.min(LEAST_PAUSE + PAUSE_A_FILE * count);
        Ok(())
    }

    fn check_file(&mut self, log: &Log, number: u64) -> Result<(), Error> {
        let (shortest, longest) = lengths(log, Kind::Log, number)?;
        if shortest < longest && log.resync.as_ref().is_some_and(|it| it.suspect_file(number)) {
            report_one_copy(log, &format!("log file {number}"));
        }
        if longest < self.lengths.insert(number, longest).unwrap_or(1) {
            let heights = log.catalog().heights_that_need(number);
            heights.into_iter().rev().try_for_each(|height| read(log, height))?;
        }
        Ok(())
    }
}

/// Whether both directories have, at this moment, the files that do not grow in number with the log,
/// and the first and last log file. An emptied directory is thus known before the next check.
pub fn has_main_files(log: &Log) -> bool {
    let files = log.catalog().finished_files();
    let has_openings = log.openings.lock().expect(NO_PANIC).strong_count() > 0;
    log.directory.both().zip(SAFETY_FILES).all(|(directory, safety)| {
        let small = MANIFESTS.into_iter().chain([safety, END_NOTE]).map(|it| directory.named(it));
        let logs = [files.start, files.end].map(|number| directory.numbered(Kind::Log, number));
        small.chain(logs).all(|path| file_bytes(&path).is_ok_and(|bytes| bytes > 0))
            && (!has_openings || directory.named(OPENINGS).exists())
    })
}

fn check_replacement(log: &Log, height: Height) -> Result<(), Error> {
    let (shortest, longest) = lengths(log, Kind::Replacement, height.0)?;
    if shortest < longest && log.resync.as_ref().is_some_and(|it| it.suspect_replacement(height)) {
        report_one_copy(log, &format!("the replacement of batch {height}"));
    }
    if longest == 0 { read(log, height) } else { Ok(()) }
}

/// Those of a file's shorter and longer copy. One that is missing counts as empty.
fn lengths(log: &Log, kind: Kind, number: u64) -> Result<(u64, u64), Error> {
    log.directory.both().try_fold((u64::MAX, 0), |(shortest, longest), directory| {
        let bytes = file_bytes(&directory.numbered(kind, number))?;
        Ok((shortest.min(bytes), longest.max(bytes)))
    })
}

fn report_one_copy(log: &Log, file: &str) {
    let damage = log.damaged(format!("one copy of {file} is missing or too short"));
    log.directory.report(&damage, "copying it from the other directory");
}

/// A read marks its batch for repair if that is damaged (W6).
fn read(log: &Log, height: Height) -> Result<(), Error> {
    log.read(height, |stored| log.batch_bytes(stored)).unless_damaged_or_unread().map(drop)
}
