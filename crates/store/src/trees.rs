//! The Merkle trees of recent batches, kept so that one small read proves any entry (W25).
//!
//! A file begins with a table of [`Place`]s, one for each of its batches. Behind that are the batches'
//! [`Subtree`]s, each of which is complete in itself. All of it is derived from the log, so none is
//! synced or mirrored. Whatever is missing or damaged reads as absent, and the owner adds it again.

use std::{
    collections::BTreeMap,
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
};

use bytes::Bytes;
use larkspur_proof::{
    Batch, CertifiedHeader, Digest,
    codec::{self, Codec},
    codec_of_fields,
    merkle::{Path, Tree},
};

use crate::{
    checksum::{CHECKSUM_BYTES, seal, unseal},
    directory::Kind,
    error::{At, Error, NO_PANIC},
    identity::StoreId,
    log::Log,
    reader::Reader,
    reads::read_exact,
};

/// A subtree has up to 64 leaves. That is a read of under 3 KiB, and about 42 bytes for each entry.
const SUBTREE_LEVELS: usize = 6;
const SUBTREE_LEAVES: usize = 1 << SUBTREE_LEVELS;
/// A file takes no more batches once it has this many, or is this long.
const FILE_BATCHES: usize = 1_024;
const FILE_BYTES: u32 = 32 << 20;
/// A [`Place`] and its checksum.
const PLACE_BYTES: usize = 32;
const TABLE_BYTES: usize = FILE_BATCHES * PLACE_BYTES;
/// Beyond this many files the oldest go, however recent. Their places take about 80 MB of memory.
const MAX_FILES: usize = 1_024;

/// Some consecutive entries of a certified batch, with all that it takes to prove them.
pub struct Subtree {
    /// The batch's header and certificate.
    pub certified: Arc<CertifiedHeader>,
    first_index: u64,
    below: Tree,
    above: Path,
}

impl Subtree {
    /// The subtree of `batch` that has the entry with this running index.
    pub fn of(batch: &Batch, index: u64) -> Self {
        let nth = (index - batch.header().first_index) as usize / SUBTREE_LEAVES;
        StoredSubtree::of(batch, nth).into()
    }

    /// The running indexes of its entries.
    pub fn indexes(&self) -> Range<u64> {
        self.first_index..self.first_index + self.below.leaves().len() as u64
    }

    /// The path of one of them in the batch's tree, by its slot in the batch.
    pub fn path(&self, entry: u32) -> Path {
        let mut path = self.below.path(entry as usize % SUBTREE_LEAVES);
        path.0.extend(&self.above.0);
        path
    }
}

struct StoredSubtree {
    first_index: u64,
    certified: Arc<CertifiedHeader>,
    above: Path,
    leaves: Vec<Digest>,
}

codec_of_fields!(StoredSubtree { first_index, certified, above, leaves });

impl StoredSubtree {
    fn of(batch: &Batch, nth: usize) -> Self {
        let (tree, skipped) = (batch.entries.tree(), nth * SUBTREE_LEAVES);
        Self {
            first_index: batch.header().first_index + skipped as u64,
            certified: batch.certified.clone(),
            above: tree.path_from(SUBTREE_LEVELS, nth),
            leaves: tree.leaves()[skipped..].iter().take(SUBTREE_LEAVES).copied().collect(),
        }
    }
}

impl From<StoredSubtree> for Subtree {
    fn from(StoredSubtree { first_index, certified, above, leaves }: StoredSubtree) -> Self {
        Self { certified, first_index, below: Tree::new(leaves), above }
    }
}

/// Where in its file a batch's subtrees are. They are padded to one length.
#[derive(Clone, Copy)]
struct Place {
    first_index: u64,
    count: u32,
    log_time_ms: u64,
    offset: u32,
    subtree_bytes: u32,
}

codec_of_fields!(Place { first_index, count, log_time_ms, offset, subtree_bytes });

/// What the files' tables say.
#[derive(Default)]
struct Places {
    /// Each with its file, by its first index.
    by_index: BTreeMap<u64, (u64, Place)>,
    /// The latest log time in each file.
    files: BTreeMap<u64, u64>,
    /// The file that is being filled, how many batches it has, and the bytes of their subtrees.
    newest_file: u64,
    newest_batches: usize,
    newest_bytes: u32,
}

impl Places {
    /// It leaves out whatever it cannot read.
    fn load(log: &Log) -> Self {
        let mut places = Self::default();
        for file in log.directory.numbers(Kind::Trees).unwrap_or_default() {
            places.files.insert(file, 0);
            places.newest_file = file.saturating_add(1);
            let table = read(log, file, 0, TABLE_BYTES).unwrap_or_default();
            let rows = table.chunks(PLACE_BYTES).filter_map(unseal);
            for place in rows.filter_map(|row| Place::from_bytes(table.slice_ref(row)).ok()) {
                places.insert(file, place);
            }
        }
        places
    }

    fn insert(&mut self, file: u64, place: Place) {
        self.by_index.insert(place.first_index, (file, place));
        let latest_ms = self.files.entry(file).or_default();
        *latest_ms = place.log_time_ms.max(*latest_ms);
    }

    /// Sets room aside for one batch: a file, and the offsets of its place and of its subtrees.
    fn reserve(&mut self, bytes: u32) -> (u64, u64, u32) {
        if self.newest_batches == FILE_BATCHES || self.newest_bytes >= FILE_BYTES {
            self.newest_file += 1;
            (self.newest_batches, self.newest_bytes) = (0, 0);
        }
        let row_offset = (self.newest_batches * PLACE_BYTES) as u64;
        let offset = TABLE_BYTES as u32 + self.newest_bytes;
        self.newest_batches += 1;
        self.newest_bytes += bytes;
        (self.newest_file, row_offset, offset)
    }

    /// Forgets the oldest file, if it is finished and no longer needed.
    fn pop_file(&mut self, keep_from_ms: u64) -> Option<u64> {
        let (&file, &latest_ms) = self.files.first_key_value()?;
        let is_needed = latest_ms >= keep_from_ms && self.files.len() <= MAX_FILES;
        (file < self.newest_file && !is_needed).then(|| {
            self.files.remove(&file);
            self.by_index.retain(|_, (in_file, _)| *in_file != file);
            file
        })
    }
}

/// The trees in a store's directory. A store must have only one of these.
pub struct Trees {
    log: Arc<Log>,
    /// Loaded at the first use, so that a start does not wait for it.
    places: OnceLock<Mutex<Places>>,
}

impl Trees {
    /// Does not block.
    pub fn new(reader: &Reader) -> Self {
        Self { log: reader.0.clone(), places: OnceLock::new() }
    }

    fn places(&self) -> MutexGuard<'_, Places> {
        self.places.get_or_init(|| Places::load(&self.log).into()).lock().expect(NO_PANIC)
    }

    /// Stores the tree of a batch, in place of any earlier copy. Batches may come in any order.
    pub fn add(&self, batch: &Batch) -> Result<(), Error> {
        let header = batch.header();
        if header.count == 0 {
            return Ok(());
        }
        let (subtrees, subtree_bytes) = self.encode(batch);
        let (number, row_offset, offset) = self.places().reserve(codec::length(subtrees.len()));
        let (first_index, count, log_time_ms) =
            (header.first_index, header.count, header.log_time_ms);
        let place = Place { first_index, count, log_time_ms, offset, subtree_bytes };
        let path = self.log.directory.numbered(Kind::Trees, number);
        let file =
            File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        let written = file
            .write_all_at(&subtrees, offset.into())
            .and_then(|()| file.write_all_at(&seal(place.to_bytes()), row_offset));
        // Even after a failure, so that the file is deleted in the end.
        self.places().insert(number, place);
        written.at(&path)
    }

    /// A batch's subtrees, and the length of each. None needs more than the first.
    fn encode(&self, batch: &Batch) -> (Vec<u8>, u32) {
        let (mut subtrees, mut length) = (Vec::new(), 0);
        for nth in 0..(batch.header().count as usize).div_ceil(SUBTREE_LEAVES) {
            let mut bytes = Vec::with_capacity(length + CHECKSUM_BYTES);
            self.log.store.write(&mut bytes);
            StoredSubtree::of(batch, nth).write(&mut bytes);
            length = bytes.len().max(length);
            bytes.resize(length, 0);
            subtrees.push(seal(bytes));
        }
        (subtrees.concat(), codec::length(length + CHECKSUM_BYTES))
    }

    /// The subtree that has the entry with this running index. `None` if it was not stored, cannot be
    /// read, or is of a batch that has been pruned.
    pub fn subtree(&self, index: u64) -> Option<Subtree> {
        let (file, place) = *self.places().by_index.range(..=index).next_back()?.1;
        let entry = Some(index - place.first_index).filter(|&entry| entry < place.count.into())?;
        let skipped_bytes = entry / SUBTREE_LEAVES as u64 * u64::from(place.subtree_bytes);
        let offset = u64::from(place.offset) + skipped_bytes;
        let sealed = read(&self.log, file, offset, place.subtree_bytes as usize)?;
        let mut bytes = sealed.slice_ref(unseal(&sealed)?);
        let store = StoreId::read(&mut bytes).ok()?;
        let subtree = Subtree::from(StoredSubtree::read(&mut bytes).ok()?);
        let is_kept = subtree.certified.header.height >= self.log.catalog().oldest_height;
        (store == self.log.store && subtree.indexes().contains(&index) && is_kept)
            .then_some(subtree)
    }

    /// Deletes the oldest files, as far as all their batches have an earlier log time than this.
    pub fn prune(&self, keep_from_ms: u64) -> Result<(), Error> {
        std::iter::from_fn(|| self.places().pop_file(keep_from_ms))
            .try_for_each(|file| self.log.directory.remove(Kind::Trees, file))
    }
}

fn read(log: &Log, file: u64, offset: u64, length: usize) -> Option<Bytes> {
    let (path, mut bytes) = (log.directory.numbered(Kind::Trees, file), vec![0; length]);
    read_exact(&File::open(&path).ok()?, &path, &mut bytes, offset).ok()?;
    Some(bytes.into())
}
