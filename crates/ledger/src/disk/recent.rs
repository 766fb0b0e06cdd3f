//! The folder `recent/`: the second copy of new batches, in a directory whose store is still being
//! filled (G23b). It is read only if the other directory has damage, or is lost too.
//!
//! A file has batches of one window of heights. It is named after the window's end, and once it is closed
//! after its last batch, so that it goes as soon as the store has passed that. Each record is a
//! length, a CRC-32 and a batch. Every writer makes files of its own, so only a last record can be torn.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read},
    path::{Path, PathBuf},
};

use larkspur_proof::{
    Batch, Header, Height,
    codec::{Codec, length},
};
use larkspur_store::durable::{AppendFile, sync_name};

use super::{
    At, Batches, DiskError,
    stores::{Stores, is_full_group},
};

const FOLDER: &str = "recent";
const WINDOW: u64 = 1_024;
/// A file is closed once it is this long. About so much is on the disk twice, beside the store.
const FILE_BYTES: usize = 8 << 20;

/// Appends to the folder.
pub(super) struct Recent {
    folder: PathBuf,
    /// With the end of its window.
    file: Option<(u64, AppendFile)>,
}

impl Recent {
    pub(super) fn new(dir: &Path) -> Self {
        Self { folder: dir.join(FOLDER), file: None }
    }

    /// Returns once they are synced.
    pub(super) fn append(&mut self, batches: &[Batch]) -> Result<(), DiskError> {
        let end_of = |batch: &Batch| batch.header().height.0.next_multiple_of(WINDOW);
        for batches in batches.chunk_by(|a, b| end_of(a) == end_of(b)) {
            let (end, mut records) = (end_of(&batches[0]), Vec::new());
            for bytes in batches.iter().map(Batch::to_bytes) {
                records.extend(length(bytes.len()).to_be_bytes());
                records.extend(crc32fast::hash(&bytes).to_be_bytes());
                records.extend(bytes);
            }
            let mut file = match self.file.take() {
                Some((old, file)) if old == end && file.is_in_place()? => file,
                _ => self.create(end).at(&self.folder)?,
            };
            file.append(&records).at(file.path())?;
            if file.bytes() < FILE_BYTES {
                self.file = Some((end, file));
            } else {
                // Its old name is as true, so this need neither succeed nor be synced.
                let last = batches[batches.len() - 1].header().height;
                _ = fs::rename(file.path(), self.new_path(last.0));
            }
        }
        Ok(())
    }

    fn create(&self, end: u64) -> io::Result<AppendFile> {
        fs::create_dir_all(&self.folder).and_then(|()| sync_name(&self.folder))?;
        AppendFile::open(&self.new_path(end))
    }

    fn new_path(&self, end: u64) -> PathBuf {
        self.folder.join(format!("{end:012}-{:016x}", rand::random::<u64>()))
    }
}

/// Each file in the folder of `dir`, with the last height that it can have.
pub(super) fn files(dir: &Path) -> Result<Vec<(Height, PathBuf)>, DiskError> {
    let folder = dir.join(FOLDER);
    let entries = match fs::read_dir(&folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>).at(&folder)?,
    };
    let with_end = |entry: fs::DirEntry| {
        let end = entry.file_name().to_str()?.split_once('-')?.0.parse().ok()?;
        Some((Height(end), entry.path()))
    };
    Ok(entries.into_iter().filter_map(with_end).collect())
}

/// Whether either store lacks a batch of the window that ends there.
fn is_wanted(stores: &Stores, end: Height) -> bool {
    stores.wanted_below(end.next(), 1).is_some_and(|it| it.0.plus(WINDOW) > end)
}

/// Deletes the files that the store in `dir` has passed, as it reaches `stored`. One that may have
/// the last copy of a batch stays, for the next start.
pub(super) fn remove_through(dir: &Path, stores: &Stores, stored: Height) -> Result<(), DiskError> {
    let is_spare = |&(end, _): &(Height, _)| end <= stored && !is_wanted(stores, end);
    files(dir)?.into_iter().filter(is_spare).try_for_each(|(_, it)| fs::remove_file(&it).at(&it))
}

/// The same for all, and then the folder, once the store in `dir` has caught up.
pub(super) fn remove(dir: &Path, stores: &Stores) -> Result<(), DiskError> {
    remove_through(dir, stores, Height(u64::MAX))?;
    // It is usually missing, and may hold an operator's file.
    _ = fs::remove_dir(dir.join(FOLDER));
    Ok(())
}

/// Gives the stores each batch that they lack, and that the folder of `dir` has.
pub(super) fn repair_from(dir: &Path, batches: &Batches) -> Result<(), DiskError> {
    let (stores, mut group) = (&batches.stores, Vec::new());
    for (end, path) in files(dir)? {
        if !is_wanted(stores, end) {
            continue;
        }
        let mut file = BufReader::new(File::open(&path).at(&path)?);
        while let Some(batch) = read(&mut file).at(&path)? {
            // A lost header must not stop the start. The batch stays wanted, and so its file stays.
            let height = batch.header().height;
            if stores.wants(height) && batches.header(height).is_ok_and(|it| it == *batch.header())
            {
                group.push(batch);
            }
            if is_full_group(&group) {
                stores.repair(&std::mem::take(&mut group))?;
            }
        }
    }
    stores.repair(&group)
}

/// The headers of the intact batches in one file. Its writer may not have lived to sync it, so this does.
pub(super) fn headers_in(path: &Path) -> io::Result<Vec<Header>> {
    let (mut file, mut headers) = (BufReader::new(File::open(path)?), Vec::new());
    file.get_ref().sync_data()?;
    while let Some(batch) = read(&mut file)? {
        headers.push(batch.header().clone());
    }
    sync_name(path).map(|()| headers)
}

/// The next intact batch.
fn read(file: &mut impl Read) -> io::Result<Option<Batch>> {
    let mut take = |count: u64| {
        let mut bytes = Vec::new();
        file.by_ref().take(count).read_to_end(&mut bytes).map(|_| bytes)
    };
    while let Ok([len, sum]) = <[u32; 2]>::try_from(words(&take(8)?)) {
        let bytes = take(len.into())?;
        if crc32fast::hash(&bytes) == sum
            && let Ok(batch) = Batch::from_bytes(bytes)
        {
            return Ok(Some(batch));
        }
    }
    Ok(None)
}

fn words(bytes: &[u8]) -> Vec<u32> {
    bytes.as_chunks().0.iter().copied().map(u32::from_be_bytes).collect()
}
