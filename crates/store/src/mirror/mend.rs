//! Mending one file from its copy in the other directory (W20).

use std::ops::Range;

use bytes::Bytes;
use larkspur_proof::Height;

use super::unreadable::read_or_replace;
use crate::{
    block_file::BlockFile,
    checksum::unseal,
    directory::{Directory, Kind},
    error::{Error, UnlessDamaged},
    frame::{self, FoundFrame},
    log::Log,
    reads::read_file,
    record::RecordRef,
    safety::LogPosition,
};

/// Gives each copy of a finished file the frames that only the other has, and the same length.
/// The frame at `last`, if any, is the log's last, which a crash may have left in one directory only.
pub fn mend_file(log: &Log, number: u64, last: Option<LogPosition>) -> Result<(), Error> {
    let mut copies = Vec::new();
    for directory in log.directory.both() {
        let bytes = read_or_replace(log, directory, number).unless_damaged()?;
        let frames = frame::scan_bytes(&bytes.clone().unwrap_or_default(), &log.id, number);
        copies.push((directory, bytes, frames));
    }
    for ((directory, own, frames), other) in copies.iter().zip(copies.iter().rev()) {
        let (path, (_, Some(source), offered)) = (directory.numbered(Kind::Log, number), other)
        else {
            continue;
        };
        let Some(own) = own else {
            directory.replace(&path, source)?;
            continue;
        };
        let mut wanted = Vec::new();
        for frame in offered {
            let parts = wanted_parts(log, (frame, source), (frames, own))?;
            wanted.extend(parts.into_iter().map(|part| (frame.header.start, part)));
        }
        if wanted.is_empty() {
            if own.len() < source.len() {
                BlockFile::to_write(path)?.truncate(source.len() as u64)?;
            }
            continue;
        }
        let mut bytes = own.to_vec();
        bytes.resize(own.len().max(source.len()), 0);
        for (_, part) in &wanted {
            let held = part.start..part.end.min(source.len());
            bytes[held.clone()].copy_from_slice(&source[held]);
        }
        if wanted.iter().any(|it| Some(it.0) != last) {
            let damage = Error::damaged(&path, format!("{} parts are lost", wanted.len()));
            log.directory.report(&damage, "copying them from the other directory");
        }
        if !wanted.iter().all(|it| is_blank(own, &it.1)) {
            directory.write_aside(&path, own)?;
        }
        directory.replace(&path, &bytes)?;
    }
    Ok(())
}

/// A whole frame replaces anything but a whole frame. A broken one fills a blank, and otherwise gives
/// only those of its blobs that pass their checksums there and not here.
fn wanted_parts(
    log: &Log,
    (offered, source): (&FoundFrame, &Bytes),
    (frames, own): (&[FoundFrame], &Bytes),
) -> Result<Vec<Range<usize>>, Error> {
    let (start, end) = (offered.header.start, offered.header.end());
    let whole = start.offset as usize..end.offset as usize;
    let after = frames.partition_point(|it| it.header.end() <= start);
    if frames[after..].iter().take_while(|it| it.header.start < end).any(|it| it.is_whole) {
        return Ok(Vec::new());
    }
    if offered.is_whole || is_blank(own, &whole) {
        return Ok(vec![whole]);
    }
    let blobs = log.records(std::slice::from_ref(offered))?.into_iter().flat_map(|it| match it {
        RecordRef::Body(body) => vec![body.bytes],
        RecordRef::Batch(batch) => vec![batch.metadata, batch.data],
        RecordRef::Certified(certified) => vec![certified.certificate],
        RecordRef::Later(later) => vec![later.bytes],
    });
    let wanted = blobs.filter(|it| it.file == start.file).filter_map(|blob| {
        let part = blob.offset as usize..blob.offset as usize + blob.len as usize;
        let holds =
            |file: &Bytes| file.get(part.clone()).map(crc32fast::hash) == Some(blob.checksum);
        (holds(source) && !holds(own)).then_some(part)
    });
    Ok(wanted.collect())
}

fn is_blank(bytes: &[u8], part: &Range<usize>) -> bool {
    bytes.iter().take(part.end).skip(part.start).all(|&byte| byte == 0)
}

/// Writes a replacement (W11) again if one directory has it intact, and the other does not.
pub fn mend_replacement(log: &Log, height: Height) -> Result<(), Error> {
    let read = |place: &Directory| read_file(&place.numbered(Kind::Replacement, height.0));
    let mut copies = Vec::new();
    for directory in log.directory.both() {
        copies.push(read(directory).unless_damaged_or_unread()?.filter(|it| unseal(it).is_some()));
    }
    if copies.iter().any(|it| *it != copies[0])
        && log.catalog().holds(height)
        && let Some(batch) = log.replacement(height).unless_damaged()?
    {
        log.write_replacement(&batch)?;
    }
    // A copy that still cannot be read is not mended.
    let mut lacking = log.directory.both().zip(copies).filter(|(_, copy)| copy.is_none());
    lacking.try_for_each(|(place, _)| read(place).unless_damaged().map(drop))
}
