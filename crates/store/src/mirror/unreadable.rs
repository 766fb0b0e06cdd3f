//! A file that one directory cannot read is replaced from the other (W15a). Only a new file leaves a bad
//! sector behind.

use std::{fs, ops::Range, ptr};

use bytes::Bytes;

use crate::{
    block_file::BlockFile,
    directory::{Directory, END_NOTE, Kind, MANIFESTS, OPENINGS, SAFETY_FILES},
    error::{At, Error, UnlessDamaged},
    frame,
    log::Log,
    reads::read_file,
    safety::LogPosition,
};

/// All of one copy of a finished log file. If the disk fails, it is first replaced.
pub fn read_or_replace(log: &Log, place: &Directory, number: u64) -> Result<Bytes, Error> {
    read_or_replace_up_to(log, place, number, None)
}

/// The same for the files that a start finds unfinished. The log was synced up to `synced_end`.
pub fn replace_newest_files(log: &Log, synced_end: LogPosition) -> Result<(), Error> {
    for place in log.directory.both().filter(|_| log.directory.has_mirror()) {
        for number in place.numbers(Kind::Log)?.into_iter().filter(|&it| it >= synced_end.file) {
            read_or_replace_up_to(log, place, number, Some(synced_end))
                .unless_damaged_or_unread()?;
        }
    }
    Ok(())
}

fn read_or_replace_up_to(
    log: &Log,
    place: &Directory,
    number: u64,
    synced_end: Option<LogPosition>,
) -> Result<Bytes, Error> {
    let open = |place: &Directory| BlockFile::to_read(place.numbered(Kind::Log, number));
    let (own, other) = (open(place)?, log.directory.both().find(|&it| !ptr::eq(it, place)));
    let (failure, other) = match (own.read_all(), other) {
        (Err(failure @ Error::ReadFailed { .. }), Some(other)) if answers(place) => {
            (failure, other)
        }
        (read, _) => return read,
    };
    let source = open(other).and_then(|it| it.read_all()).map_err(|_| failure)?;
    // What the other copy has no frame for must be readable here, or it would be given up.
    let mut bytes = source.to_vec();
    bytes.resize(source.len().max(own.bytes()? as usize), 0);
    let mut keep_own = |part: Range<u64>| {
        let found = own.read(part.start, part.end.saturating_sub(part.start) as usize)?;
        bytes.iter_mut().skip(part.start as usize).zip(found).for_each(|(byte, own)| *byte = own);
        Ok::<_, Error>(())
    };
    let mut end = LogPosition { file: number, offset: 0 };
    for frame in frame::scan_bytes(&source, &log.id, number) {
        keep_own(end.offset..frame.header.start.offset)?;
        end = frame.header.end();
        // This file may yet have a better frame here, so it keeps a name (W16).
        if keep_own(frame.header.start.offset..end.offset).is_err() {
            let kept = own.path.with_added_extension("unreadable");
            if !kept.exists() {
                fs::hard_link(&own.path, &kept).at(&kept)?;
            }
        }
    }
    let rest = keep_own(end.offset..own.bytes()?);
    if synced_end.is_none_or(|synced| end < synced) {
        rest?;
    }
    let damage = Error::damaged(&own.path, "the disk cannot read it");
    log.directory.report(&damage, "replacing it from the other directory");
    place.replace(&own.path, &bytes)?;
    open(place)?.read_all()
}

/// Tells a bad sector from a disk that fails every read, which loses nothing if it comes back.
fn answers(place: &Directory) -> bool {
    MANIFESTS.into_iter().any(|name| read_file(&place.named(name)).is_ok())
}

/// Moves away each small file that fails two reads, if the other directory's can be read.
/// A start writes a missing one again.
pub fn set_small_files_aside(directory: &Directory) -> Result<(), Error> {
    let [first, second] = Vec::from_iter(directory.both())[..] else { return Ok(()) };
    let twins = MANIFESTS.into_iter().chain([END_NOTE, OPENINGS]).map(|name| [name; 2]);
    for [a, b] in twins.chain([SAFETY_FILES]) {
        let (a, b) = (first.named(a), second.named(b));
        for (place, own, other) in [(first, &a, &b), (second, &b, &a)] {
            let fails = |_| matches!(read_file(own), Err(Error::ReadFailed { .. }));
            if (0..2).all(fails) && answers(place) && read_file(other).is_ok() {
                let damage = Error::damaged(own, "the disk cannot read it");
                directory.report(&damage, "going on with the other directory's");
                place.move_aside([own.clone()])?;
            }
        }
    }
    Ok(())
}
