//! A run: a file of ids, sorted by key, in pages that each have a checksum. It is derived from
//! the log, and is only ever written again to repair it, or to add the ids of a repaired batch.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

use larkspur_proof::codec_of_fields;

use super::{
    memtable::{Key, Slot},
    watermark::{BUCKET_MS, Watermark},
};
use crate::{
    checksum::{seal, unseal},
    directory::{Directory, Kind},
    error::{At, Damage, Error},
    reads::read_exact,
};

const SLOT_BYTES: usize = 32;
const PAGE_SLOTS: usize = 127;
/// The slots, the run's id, the page's number, the [`Omission`], and the checksum.
const PAGE_BYTES: usize = 4096;
const LABEL_AT: usize = PAGE_SLOTS * SLOT_BYTES;
const OMISSION_AT: usize = CHECKSUM_AT - size_of::<Omission>();
const CHECKSUM_AT: usize = PAGE_BYTES - 4;
const WRITE_BYTES: usize = 64 * PAGE_BYTES;
const INTERPOLATED_PROBES: u32 = 4;
/// Where a run is written again, before it takes the place of the old file.
const REWRITTEN: &str = "run.next";

const FILLER: Slot =
    Slot { key: Key { scrambled: [u64::MAX; 2], bucket: u64::MAX }, index: u64::MAX };

/// Zeros if a run's file has the ids of every batch. If it was rebuilt without excluded batches,
/// this names the list of them that the manifest had then (W14).
pub type Omission = [u8; 4];

/// What the manifest says about a run.
#[derive(Clone, Copy)]
pub struct Run {
    pub number: u64,
    /// Random, and on every page. No other run has it, in this store or in another (W14).
    pub(super) id: [u8; 16],
    slots: u64,
    first_bucket: u64,
    pub last_bucket: u64,
    pub first_index: u64,
    pub last_index: u64,
    /// The run holds the ids that `to` covers and `from` does not.
    pub from: Watermark,
    pub to: Watermark,
}

codec_of_fields!(Run {
    number,
    id,
    slots,
    first_bucket,
    last_bucket,
    first_index,
    last_index,
    from,
    to
});

impl Run {
    fn empty(number: u64, from: Watermark, to: Watermark) -> Self {
        Self {
            number,
            id: rand::random(),
            slots: 0,
            first_bucket: u64::MAX,
            last_bucket: 0,
            first_index: u64::MAX,
            last_index: 0,
            from,
            to,
        }
    }

    fn count(&mut self, slot: Slot) {
        self.slots += 1;
        self.first_bucket = self.first_bucket.min(slot.key.bucket);
        self.last_bucket = self.last_bucket.max(slot.key.bucket);
        self.first_index = self.first_index.min(slot.index);
        self.last_index = self.last_index.max(slot.index);
    }

    /// Writes a new run of at least one slot, which atomically takes the place of any of that number.
    pub fn replace(
        directory: &Directory,
        number: u64,
        (from, to): (Watermark, Watermark),
        mut slots: Vec<Slot>,
    ) -> Result<Self, Error> {
        slots.sort_unstable_by_key(|slot| slot.key);
        slots.dedup_by_key(|slot| slot.key);
        let mut run = Self::empty(number, from, to);
        slots.iter().for_each(|&slot| run.count(slot));
        run.rewrite(directory, slots, Omission::default()).map(|()| run)
    }

    /// The first and the last second in which its ids expire.
    pub fn buckets(&self) -> (u64, u64) {
        (self.first_bucket, self.last_bucket)
    }

    pub fn may_have(&self, key: Key) -> bool {
        (self.first_bucket..=self.last_bucket).contains(&key.bucket)
    }

    /// Whether it may have an id that expires in the second of `expiry_ms`, or later.
    pub fn reaches(&self, expiry_ms: u64) -> bool {
        self.last_bucket >= expiry_ms / BUCKET_MS
    }

    /// The index of `key`. Keys are spread evenly, so interpolation usually finds its page in two reads.
    /// Filler is not, so bisection takes over after a few.
    pub fn find(&self, directory: &Directory, key: Key) -> Result<Option<u64>, Error> {
        let (file, path) = self.open(directory)?;
        // The pages that may have it, and the top words of the keys on either side of those.
        let (mut pages, mut words) = (0..self.pages(), 0..u64::MAX);
        for probes in 0.. {
            if pages.is_empty() {
                break;
            }
            let fraction =
                (key.scrambled[0] - words.start) as f64 / (words.end - words.start) as f64;
            let fraction = if probes < INTERPOLATED_PROBES { fraction } else { 0.5 };
            let skipped = (fraction * (pages.end - pages.start) as f64) as u64;
            let number = (pages.start + skipped).min(pages.end - 1);
            let page = self.checked_page(&file, &path, number)?;
            let slots = &page.as_chunks().0[..self.slots_in(number)];
            let word = |at: usize| decode(&slots[at]).key.scrambled[0];
            match slots.binary_search_by_key(&key, |slot| decode(slot).key) {
                Ok(at) => return Ok(Some(decode(&slots[at]).index)),
                Err(0) => (pages.end, words.end) = (number, word(0)),
                Err(at) if at == slots.len() => {
                    (pages.start, words.start) = (number + 1, word(at - 1))
                }
                Err(_) => break,
            }
        }
        Ok(None)
    }

    /// Checks every page, and returns how many bytes that took.
    pub fn verify(&self, directory: &Directory) -> Result<u64, Error> {
        let (file, path) = self.open(directory)?;
        (0..self.pages()).try_for_each(|page| self.read_page(&file, &path, page).map(drop))?;
        Ok(self.pages() * PAGE_BYTES as u64)
    }

    pub fn slots(&self, directory: &Directory) -> Result<Vec<Slot>, Error> {
        let ((file, path), mut slots) = (self.open(directory)?, Vec::new());
        for page in 0..self.pages() {
            slots.extend(self.read_page(&file, &path, page)?);
        }
        slots.retain(|slot| slot.key != FILLER.key);
        Ok(slots)
    }

    /// Reads the first page. It fails if the file is missing, is too short, or is not this run's.
    pub fn omission(&self, directory: &Directory) -> Result<Omission, Error> {
        let (file, path) = self.open(directory)?;
        let page = self.checked_page(&file, &path, 0)?;
        Ok(std::array::from_fn(|at| page[OMISSION_AT + at]))
    }

    fn open(&self, directory: &Directory) -> Result<(File, PathBuf), Error> {
        let path = directory.numbered(Kind::Run, self.number);
        let file = File::open(&path).at_needed(&path)?;
        if self.pages() > file.metadata().at(&path)?.len() / PAGE_BYTES as u64 {
            return Err(Error::damaged(&path, "it is shorter than the manifest says"));
        }
        Ok((file, path))
    }

    /// Replaces the file, atomically. There are fewer `slots` than before if some of their batches
    /// have been pruned. Filler then makes up the number, so that the manifest stays true.
    pub fn rewrite(
        &self,
        directory: &Directory,
        mut slots: Vec<Slot>,
        omission: Omission,
    ) -> Result<(), Error> {
        let most = self.last_index.saturating_sub(self.first_index).saturating_add(1);
        if !(slots.len() as u64..=most).contains(&self.slots) {
            let path = directory.numbered(Kind::Run, self.number);
            return Err(Error::damaged(&path, "the log does not match the manifest"));
        }
        slots.sort_unstable_by_key(|slot| slot.key);
        let next = directory.named(REWRITTEN);
        let mut writer = RunWriter::at(directory, next.clone(), Self { slots: 0, ..*self })?;
        writer.omission = omission;
        let mut padded =
            slots.into_iter().chain(std::iter::repeat(FILLER)).take(self.slots as usize);
        padded.try_for_each(|slot| writer.push(slot))?;
        writer.finish()?;
        fs::rename(&next, directory.numbered(Kind::Run, self.number)).at(&next)?;
        directory.sync()
    }

    fn pages(&self) -> u64 {
        self.slots.div_ceil(PAGE_SLOTS as u64)
    }

    fn read_page(&self, file: &File, path: &Path, number: u64) -> Result<Vec<Slot>, Error> {
        let page = self.checked_page(file, path, number)?;
        Ok(page.as_chunks().0[..self.slots_in(number)].iter().map(decode).collect())
    }

    fn slots_in(&self, page: u64) -> usize {
        (self.slots - page * PAGE_SLOTS as u64).min(PAGE_SLOTS as u64) as usize
    }

    fn checked_page(
        &self,
        file: &File,
        path: &Path,
        number: u64,
    ) -> Result<[u8; PAGE_BYTES], Error> {
        let mut page = [0; PAGE_BYTES];
        read_exact(file, path, &mut page, number * PAGE_BYTES as u64)?;
        if unseal(&page).is_none() {
            return Err(Error::damaged(path, format!("bad checksum in page {number}")));
        }
        if !page[LABEL_AT..].starts_with(&self.label(number)) {
            return Err(Damage::misplaced(path).into());
        }
        Ok(page)
    }

    /// Tells an intact page in the wrong place from the right one.
    fn label(&self, page: u64) -> Vec<u8> {
        [&self.id[..], &page.to_be_bytes()].concat()
    }
}

fn encode(Slot { key, index }: Slot) -> [[u8; 8]; 4] {
    [key.scrambled[0], key.scrambled[1], key.bucket, index].map(u64::to_be_bytes)
}

fn decode(bytes: &[u8; SLOT_BYTES]) -> Slot {
    let [high, low, bucket, index] =
        std::array::from_fn(|word| u64::from_be_bytes(bytes.as_chunks().0[word]));
    Slot { key: Key { scrambled: [high, low], bucket }, index }
}

pub struct RunWriter<'a> {
    directory: &'a Directory,
    path: PathBuf,
    file: BufWriter<File>,
    run: Run,
    omission: Omission,
    page: Vec<u8>,
}

impl<'a> RunWriter<'a> {
    pub fn create(
        directory: &'a Directory,
        number: u64,
        from: Watermark,
        to: Watermark,
    ) -> Result<Self, Error> {
        let run = Run::empty(number, from, to);
        Self::at(directory, directory.numbered(Kind::Run, number), run)
    }

    fn at(directory: &'a Directory, path: PathBuf, run: Run) -> Result<Self, Error> {
        let file = BufWriter::with_capacity(WRITE_BYTES, File::create(&path).at(&path)?);
        Ok(Self { directory, path, file, run, omission: Omission::default(), page: Vec::new() })
    }

    /// Keys must rise.
    pub fn push(&mut self, slot: Slot) -> Result<(), Error> {
        self.run.count(slot);
        self.page.extend_from_slice(encode(slot).as_flattened());
        if self.page.len() == LABEL_AT { self.end_page() } else { Ok(()) }
    }

    fn end_page(&mut self) -> Result<(), Error> {
        self.page.resize(LABEL_AT, 0);
        self.page.extend(self.run.label((self.run.slots - 1) / PAGE_SLOTS as u64));
        self.page.extend(self.omission);
        self.page = seal(std::mem::take(&mut self.page));
        self.file.write_all(&self.page).at(&self.path)?;
        self.page.clear();
        Ok(())
    }

    /// Syncs the run. If it is empty, removes it instead.
    pub fn finish(mut self) -> Result<Option<Run>, Error> {
        if self.run.slots == 0 {
            return self.directory.remove(Kind::Run, self.run.number).map(|()| None);
        }
        if !self.page.is_empty() {
            self.end_page()?;
        }
        self.file.flush().and_then(|()| self.file.get_ref().sync_all()).at(&self.path)?;
        self.directory.sync()?;
        Ok(Some(self.run))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_claims_more_slots_than_its_file_has_is_damage() {
        let dir = tempfile::tempdir().unwrap();
        let directory = Directory::lock(dir.path()).unwrap();
        let key = Key { scrambled: [1, 2], bucket: 3 };
        let watermark = Watermark::default();
        let mut writer = RunWriter::create(&directory, 0, watermark, watermark).unwrap();
        writer.push(Slot { key, index: 4 }).unwrap();
        let run = writer.finish().unwrap().unwrap();
        assert_eq!(run.find(&directory, key).unwrap(), Some(4));
        let found = Run { slots: u64::MAX, ..run }.find(&directory, key);
        assert!(matches!(found, Err(Error::Damaged(_))));
    }
}
