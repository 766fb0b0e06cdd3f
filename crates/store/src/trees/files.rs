//! The `.trees` files. A running index gives its file and its pointer, so memory holds nothing of them.
//!
//! ```text
//! | a pointer for each of 262,144 entries | subtree | subtree | ...
//! ```
//!
//! A pointer is the offset of the entry's subtree, or zero. A subtree is sealed and names its store and
//! its entries, so a damaged pointer can only make it seem absent.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use bytes::Bytes;
use larkspur_chain::HeldBatch;
use larkspur_proof::codec::{self, Codec};

use super::{
    location::Locations,
    subtree::{LEAVES, StoredSubtree, Subtree},
};
use crate::{
    checksum::{seal, unseal},
    directory::Kind,
    error::{At, Error},
    identity::StoreId,
    log::Log,
    reads::{read_exact, read_some},
};

const FILE_ENTRIES: u64 = 1 << 18;
const POINTER_BYTES: u64 = size_of::<u32>() as u64;
const TABLE_BYTES: u64 = FILE_ENTRIES * POINTER_BYTES;
/// More than any subtree takes, with its length in front.
const READ_BYTES: usize = 4 << 10;

fn pointer_offset(index: u64) -> u64 {
    index % FILE_ENTRIES * POINTER_BYTES
}

/// Appends a batch's subtrees to the files of its entries, and points those at them.
pub(super) fn write(log: &Log, batch: &HeldBatch, locations: &Locations) -> Result<(), Error> {
    let header = batch.header();
    for number in header.first_index / FILE_ENTRIES..header.end_index().div_ceil(FILE_ENTRIES) {
        let start = header.first_index.max(number * FILE_ENTRIES);
        let end = header.end_index().min((number + 1) * FILE_ENTRIES);
        append(log, batch, locations, start..end)?;
    }
    Ok(())
}

/// The same for those of its running `indexes` that share one file.
fn append(
    log: &Log,
    batch: &HeldBatch,
    locations: &Locations,
    indexes: Range<u64>,
) -> Result<(), Error> {
    let path = log.directory.numbered(Kind::Trees, indexes.start / FILE_ENTRIES);
    let file = File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
    // Until the file is closed, so that two threads do not append at one offset.
    file.lock().at(&path)?;
    let end = file.metadata().at(&path)?.len().max(TABLE_BYTES);
    let (mut subtrees, mut pointers, mut pointer) = (Vec::new(), Vec::new(), 0);
    for index in indexes.clone() {
        let entry = (index - batch.header().first_index) as usize;
        if index == indexes.start || entry.is_multiple_of(LEAVES) {
            // Only endless repairs could fill 4 GiB. Look-ups then read whole batches.
            let Ok(next) = u32::try_from(end + subtrees.len() as u64) else { return Ok(()) };
            pointer = next;
            let mut contents = Vec::with_capacity(READ_BYTES);
            log.store.write(&mut contents);
            StoredSubtree::of(batch, locations, entry / LEAVES).write(&mut contents);
            let sealed = seal(contents);
            codec::length(sealed.len()).write(&mut subtrees);
            subtrees.extend(sealed);
        }
        pointer.write(&mut pointers);
    }
    file.write_all_at(&subtrees, end).at(&path)?;
    file.write_all_at(&pointers, pointer_offset(indexes.start)).at(&path)
}

/// The subtree of this store that has the entry with this running index.
pub(super) fn read(log: &Log, index: u64) -> Option<Subtree> {
    let path = log.directory.numbered(Kind::Trees, index / FILE_ENTRIES);
    let (file, mut pointer) = (File::open(&path).ok()?, [0; POINTER_BYTES as usize]);
    read_exact(&file, &path, &mut pointer, pointer_offset(index)).ok()?;
    let mut buffer = vec![0; READ_BYTES];
    let filled = read_some(&file, &path, &mut buffer, u32::from_be_bytes(pointer).into()).ok()?;
    let sealed = Bytes::read(&mut Bytes::from(buffer).slice(..filled)).ok()?;
    let mut contents = sealed.slice_ref(unseal(&sealed)?);
    let store = StoreId::read(&mut contents).ok()?;
    let subtree = Subtree::from(StoredSubtree::from_bytes(contents).ok()?);
    (store == log.store && subtree.indexes().contains(&index)).then_some(subtree)
}

/// Deletes the files that have only pruned entries, now that the entries with these `indexes` are too.
pub(crate) fn prune(log: &Log, indexes: Range<u64>) -> Result<(), Error> {
    let mut numbers = indexes.start / FILE_ENTRIES..indexes.end / FILE_ENTRIES;
    numbers.try_for_each(|number| log.directory.remove(Kind::Trees, number))
}

/// At a start, durably deletes the files that are pruned, or have any entry beyond the end of the log.
/// That end may have been cut off, and other entries may get those running indexes.
pub(crate) fn tidy(log: &Log) -> Result<(), Error> {
    let first_kept = log.catalog().first_index().unwrap_or(0) / FILE_ENTRIES;
    let end = log.catalog().newest().map_or(0, |newest| newest.end_index());
    let ends_with_log = |number| {
        let path = log.directory.numbered(Kind::Trees, number);
        let mut later = vec![0; (TABLE_BYTES - pointer_offset(end)) as usize];
        let read = |file| read_exact(&file, &path, &mut later, pointer_offset(end)).is_ok();
        File::open(&path).is_ok_and(read) && later.iter().all(|&byte| byte == 0)
    };
    let mut stale = log.directory.numbers(Kind::Trees)?;
    let last = end / FILE_ENTRIES;
    stale.retain(|&it| !(first_kept..=last).contains(&it) || it == last && !ends_with_log(it));
    stale.iter().try_for_each(|&number| log.directory.remove(Kind::Trees, number))?;
    if stale.is_empty() { Ok(()) } else { log.directory.sync() }
}
