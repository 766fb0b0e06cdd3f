//! The `.trees` files. A running index gives its file and its pointer, so memory holds nothing of them.
//!
//! ```text
//! | a pointer for each of 262,144 entries | subtree | subtree | ...
//! ```
//!
//! A pointer is the offset of the entry's subtree, or zero. A subtree is sealed and names its store and
//! its entries, so a damaged pointer can only make it seem absent. It has its batch's certified header,
//! or else the offset of that, if it is too large to repeat.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use bytes::Bytes;
use larkspur_chain::HeldBatch;
use larkspur_proof::{
    CertifiedHeader,
    codec::{self, Codec},
};

use super::{
    location::{Blob, Locations},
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
/// One read of this size gets a whole subtree, unless its batch is vouched for in a long log.
const READ_BYTES: usize = 4 << 10;
/// More than the largest committee's certificate. A length that is damaged must not size a buffer.
const MAX_RECORD_BYTES: usize = 1 << 20;
/// A larger certified header, as of ML-DSA, is stored once for all of a batch's subtrees in a file.
const MAX_REPEATED_BYTES: usize = 1 << 10;
/// Set in the length of a subtree that has the offset of its certified header.
const HAS_OFFSET: u32 = 1 << 31;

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

/// The same for those of its running `indexes` that share one file, unless that has them already.
fn append(
    log: &Log,
    batch: &HeldBatch,
    locations: &Locations,
    indexes: Range<u64>,
) -> Result<(), Error> {
    let path = log.directory.numbered(Kind::Trees, indexes.start / FILE_ENTRIES);
    let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
    let own = TreeFile { file: file.at(&path)?, path, store: log.store };
    let TreeFile { file, path, .. } = &own;
    // Until the file is closed, so that two threads neither append at one offset, nor both append.
    file.lock().at(path)?;
    if own.has_all(indexes.clone(), locations.blob)? {
        return Ok(());
    }
    let end = file.metadata().at(path)?.len().max(TABLE_BYTES);
    // Only endless repairs could fill 4 GiB. Look-ups then read whole batches.
    let offset = |records: &Vec<u8>| u32::try_from(end + records.len() as u64);
    let (mut records, mut pointers, mut pointer) = (Vec::new(), Vec::new(), 0);
    let (mut certified, mut flags) = (batch.certified().to_bytes(), 0);
    if certified.len() > MAX_REPEATED_BYTES {
        let Ok(shared_at) = offset(&records) else { return Ok(()) };
        own.add_record(&mut records, 0, |out| out.extend(&certified));
        (certified, flags) = (shared_at.to_bytes(), HAS_OFFSET);
    }
    for index in indexes.clone() {
        let entry = (index - batch.header().first_index) as usize;
        if index == indexes.start || entry.is_multiple_of(LEAVES) {
            let Ok(next) = offset(&records) else { return Ok(()) };
            pointer = next;
            own.add_record(&mut records, flags, |out| {
                (index - (entry % LEAVES) as u64).write(out);
                out.extend(&certified);
                StoredSubtree::of(batch, locations, entry / LEAVES).write(out);
            });
        }
        pointer.write(&mut pointers);
    }
    file.write_all_at(&records, end).at(path)?;
    file.write_all_at(&pointers, pointer_offset(indexes.start)).at(path)
}

/// The subtree of this store that has the entry with this running index.
pub(super) fn read(log: &Log, index: u64) -> Option<Subtree> {
    let path = log.directory.numbered(Kind::Trees, index / FILE_ENTRIES);
    let own = TreeFile { file: File::open(&path).ok()?, path, store: log.store };
    let pointer = *own.pointers(index..index + 1).ok()?.first()?;
    own.subtree(pointer).filter(|subtree| subtree.indexes().contains(&index))
}

struct TreeFile {
    file: File,
    path: PathBuf,
    store: StoreId,
}

impl TreeFile {
    /// Whether each of these entries has a subtree that finds its transaction in `blob`. It fails if
    /// the pointers cannot be read, as new subtrees would then not be found either.
    fn has_all(&self, indexes: Range<u64>, blob: Blob) -> Result<bool, Error> {
        let (pointers, mut next) = (self.pointers(indexes.clone())?, indexes.start);
        let are_stored = pointers.chunk_by(u32::eq).all(|equal| {
            let (first, last) = (next, next + equal.len() as u64 - 1);
            next = last + 1;
            let has = |it: &Subtree| it.indexes().contains(&first) && it.indexes().contains(&last);
            self.subtree(equal[0]).is_some_and(|it| has(&it) && it.blob == blob)
        });
        Ok(are_stored && next == indexes.end)
    }

    /// Those of these entries, as far as the file reaches.
    fn pointers(&self, indexes: Range<u64>) -> Result<Vec<u32>, Error> {
        let mut bytes = vec![0; ((indexes.end - indexes.start) * POINTER_BYTES) as usize];
        let filled = read_some(&self.file, &self.path, &mut bytes, pointer_offset(indexes.start))?;
        Ok(bytes[..filled].as_chunks().0.iter().copied().map(u32::from_be_bytes).collect())
    }

    fn subtree(&self, offset: u32) -> Option<Subtree> {
        let (flags, mut contents) = self.record(offset)?;
        let first_index = u64::read(&mut contents).ok()?;
        let certified = match flags {
            HAS_OFFSET => Arc::from_bytes(self.record(u32::read(&mut contents).ok()?)?.1),
            _ => Arc::<CertifiedHeader>::read(&mut contents),
        };
        Some(StoredSubtree::from_bytes(contents).ok()?.into_subtree(certified.ok()?, first_index))
    }

    /// A record is its length with any `flags`, the store's id, the contents and a checksum.
    fn add_record(&self, records: &mut Vec<u8>, flags: u32, contents: impl FnOnce(&mut Vec<u8>)) {
        let mut record = Vec::with_capacity(READ_BYTES);
        self.store.write(&mut record);
        contents(&mut record);
        let sealed = seal(record);
        (codec::length(sealed.len()) | flags).write(records);
        records.extend(sealed);
    }

    /// Its flags and its contents.
    fn record(&self, offset: u32) -> Option<(u32, Bytes)> {
        let offset = Some(u64::from(offset)).filter(|&it| it >= TABLE_BYTES)?;
        let mut buffer = vec![0; READ_BYTES];
        let filled = read_some(&self.file, &self.path, &mut buffer, offset).ok()?;
        let length = u32::from_be_bytes(*buffer[..filled].first_chunk()?);
        let end = size_of::<u32>() + (length & !HAS_OFFSET) as usize;
        buffer.resize(Some(end).filter(|&it| it <= MAX_RECORD_BYTES)?, 0);
        if end > filled {
            let rest = &mut buffer[filled..];
            read_exact(&self.file, &self.path, rest, offset + filled as u64).ok()?;
        }
        let sealed = Bytes::from(buffer).slice(size_of::<u32>()..);
        let mut contents = sealed.slice_ref(unseal(&sealed)?);
        (StoreId::read(&mut contents).ok()? == self.store)
            .then_some((length & HAS_OFFSET, contents))
    }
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
