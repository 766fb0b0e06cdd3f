//! An append-only file of checksummed records, with a copy in each directory (G19).
//!
//! A record is synced to both copies before anything rests on it. A read takes it from either, and
//! writes it again where it is corrupt or missing.

mod unreadable;

use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
};

use bytes::Bytes;
use larkspur_proof::{
    Header, Inbox,
    codec::{Codec, length},
};
use larkspur_store::is_in_place;

use super::{
    At, Directories, DiskError,
    label::{Kind, LABEL_BYTES, Label},
};

/// A record starts with its payload's length and a checksum, of four bytes each.
pub(super) const FRAME_BYTES: u64 = 8;
/// The bit of the length that stands for [`Record::continues`].
const CONTINUES: u32 = 1 << 31;
/// The largest record is a forced transaction, and that fits in a round.
const MAX_PAYLOAD_BYTES: usize = Inbox::MAX_BYTES;
/// How much of a file is restored at a time.
const COPIED_BYTES: usize = 1 << 20;

const NO_PANIC: &str = "nothing panics while the lock is held";

/// An intact record of one copy.
#[derive(Clone)]
pub(super) struct Record {
    pub(super) payload: Bytes,
    /// It was written and synced together with the record before it. In this two copies of the same
    /// history may differ, as one that has caught up (G22f) synced at other times.
    pub(super) continues: bool,
}

impl Record {
    /// Its size in the file.
    pub(super) fn bytes(&self) -> u64 {
        FRAME_BYTES + self.payload.len() as u64
    }
}

/// Both copies. Offsets count from the end of the label.
#[derive(Debug)]
pub(super) struct Mirror {
    copies: [CopyFile; 2],
    label: [u8; LABEL_BYTES],
    kind: Kind,
    /// The records before this offset were synced. It is 0 until [`Self::resume_at`], and no
    /// read repairs anything until then.
    end: AtomicU64,
    /// Held while records are appended, or a missing copy is restored. It has the offset of the last
    /// record that was appended since the start, or else 0.
    writing: Mutex<u64>,
    /// Whether the scrubber has read all of it since the start.
    is_scrubbed: AtomicBool,
    /// The lowest offset at which a read has found no intact copy, or else `u64::MAX` (G19b).
    pub(super) suspect_from: AtomicU64,
}

impl Mirror {
    /// Opens the files, or creates them empty.
    pub(super) fn open(dirs: &Directories, label: Label) -> Result<Self, DiskError> {
        let [first, second] = paths(dirs, label.kind).map(CopyFile::open);
        let (end, writing, is_scrubbed) = Default::default();
        Ok(Self {
            copies: [first?, second?],
            label: label.encode(),
            kind: label.kind,
            end,
            writing,
            is_scrubbed,
            suspect_from: u64::MAX.into(),
        })
    }

    pub(super) fn first_path(&self) -> &Path {
        &self.copies[0].path
    }

    pub(super) fn end(&self) -> u64 {
        self.end.load(SeqCst)
    }

    pub(super) fn is_scrubbed(&self) -> bool {
        self.is_scrubbed.load(SeqCst)
    }

    /// Every record has been read since [`Self::failed_reads`] returned `failed_before`.
    pub(super) fn note_scrubbed(&self, failed_before: [u64; 2]) {
        for (copy, before) in self.copies.iter().zip(failed_before) {
            _ = copy.failed_reads.compare_exchange(before, 0, SeqCst, SeqCst);
        }
        self.is_scrubbed.store(true, SeqCst);
    }

    /// The payload of a record that was synced.
    pub(super) fn read(&self, offset: u64) -> Result<Bytes, DiskError> {
        let Some(record) = self.read_if_intact(offset)? else {
            self.suspect_from.fetch_min(offset, SeqCst);
            return Err(self.damaged(offset));
        };
        Ok(record.payload)
    }

    /// The payloads of the synced records between two offsets. Unless one needs repair, that takes
    /// one read of each copy.
    pub(super) fn read_all(&self, start: u64, end: u64) -> Result<Vec<Bytes>, DiskError> {
        let read = |copy: &CopyFile| copy.read(LABEL_BYTES as u64 + start, (end - start) as usize);
        let spans = self.copies.each_ref().map(|it| read(it).ok().flatten().unwrap_or_default());
        let (mut payloads, mut offset) = (Vec::new(), start);
        while offset < end {
            let [first, second] = spans.each_ref().map(|span| {
                let rest = span.slice(span.len().min((offset - start) as usize)..);
                self.decode(offset, rest).map(|record| record.payload)
            });
            let intact = first.filter(|first| second.as_ref() == Some(first));
            let payload = intact.map_or_else(|| self.read(offset), Ok)?;
            offset += FRAME_BYTES + payload.len() as u64;
            payloads.push(payload);
        }
        Ok(payloads)
    }

    /// The record in one directory, 0 or 1, if it is intact there.
    pub(super) fn read_in(&self, dir: usize, offset: u64) -> Result<Option<Record>, DiskError> {
        self.read_copy(&self.copies[dir], offset)
    }

    /// Until [`Self::cut_disregarded`], one directory's copy reads as if it ended at `offset`.
    pub(super) fn disregard_from(&self, dir: usize, offset: u64) {
        self.copies[dir].disregarded_from.fetch_min(offset, SeqCst);
    }

    /// Sets aside what has been disregarded, and removes it durably.
    pub(super) fn cut_disregarded(&self) -> Result<(), DiskError> {
        for copy in &self.copies {
            let offset = copy.disregarded_from.swap(u64::MAX, SeqCst);
            if offset < u64::MAX {
                let len = LABEL_BYTES as u64 + offset;
                copy.set_aside_from(len)?;
                copy.file().set_len(len).and_then(|()| copy.file().sync_all()).at(&copy.path)?;
            }
        }
        Ok(())
    }

    /// Where the run of intact records from `offset` ends, which must not be before `at_least`.
    pub(super) fn find_end(&self, mut offset: u64, at_least: u64) -> Result<u64, DiskError> {
        let mut next_span = offset;
        while let Some(record) = self.read_if_intact(offset)? {
            offset += record.bytes();
            // After a span that gets nowhere, it goes record by record for as far.
            if offset >= next_span {
                let reached = self.end_of_plain_span(offset).unwrap_or(offset);
                next_span = if reached > offset { reached } else { offset + COPIED_BYTES as u64 };
                offset = reached;
            }
        }
        if offset < at_least { Err(self.damaged(offset)) } else { Ok(offset) }
    }

    /// Passes over up to [`COPIED_BYTES`] of intact records with one read of each copy, if
    /// [`Self::read_if_intact`] would have nothing to compare or to repair there.
    fn end_of_plain_span(&self, offset: u64) -> Option<u64> {
        let [first, second] = self.copies.each_ref().map(|copy| {
            let len = copy.len().ok()?.saturating_sub(LABEL_BYTES as u64);
            let bytes = len.min(copy.disregarded_from.load(SeqCst)).saturating_sub(offset);
            copy.read(LABEL_BYTES as u64 + offset, COPIED_BYTES.min(bytes as usize)).ok()?
        });
        let (first, second) = (first?, second?);
        let is_in_one = (first.is_empty() || second.is_empty()) && offset >= self.end();
        let span = (is_in_one || first == second).then(|| first.max(second))?;
        let mut passed = 0;
        while let Some(record) = self.decode(offset + passed, span.slice(passed as usize..)) {
            passed += record.bytes();
        }
        Some(offset + passed)
    }

    /// Puts a value in the place of a record that is intact in neither copy. Says whether either reaches that far.
    pub(super) fn rewrite(&self, offset: u64, value: &impl Codec) -> Result<bool, DiskError> {
        let record =
            self.encode(offset, &Record { payload: value.to_bytes().into(), continues: false });
        self.copies.iter().for_each(|copy| copy.repair(offset, &record));
        Ok(self.read_if_intact(offset)?.is_some())
    }

    /// If one copy has no byte at `offset`, the other one.
    pub(super) fn only_copy_at(&self, offset: u64) -> Result<Option<&Path>, DiskError> {
        let [first, second] = &self.copies;
        let (shorter, longer) =
            if first.len()? < second.len()? { (first, second) } else { (second, first) };
        Ok((shorter.len()? <= LABEL_BYTES as u64 + offset).then_some(&longer.path))
    }

    /// Makes both copies end at `end`, durably. What this removes is first set aside. A short copy
    /// is filled up from the other, and each record from `shared` on is repaired where it is corrupt.
    /// After an interrupted restore that is every record, as a power cut can leave holes anywhere in it.
    ///
    /// The records from `committed` on are written again. After a failed sync, Linux may go on
    /// serving them from memory, and no later sync would take them to the disk.
    pub(super) fn resume_at(
        &self,
        mut shared: u64,
        mut committed: u64,
        end: u64,
    ) -> Result<(), DiskError> {
        let ([first, second], len) = (&self.copies, LABEL_BYTES as u64 + end);
        for (copy, other) in [(first, second), (second, first)] {
            if copy.restore_mark().try_exists().at(&copy.path)? {
                shared = 0;
            }
            copy.restore_label(&self.label)?;
            copy.set_aside_from(len)?;
            copy.extend_from(other, len)?;
            copy.file().set_len(len).at(&copy.path)?;
        }
        self.end.store(end, SeqCst);
        self.find_end(shared, 0)?;
        while committed < end {
            let record = self.read_if_intact(committed)?.ok_or_else(|| self.damaged(committed))?;
            let record = self.encode(committed, &record);
            self.copies.iter().try_for_each(|it| it.write(committed, &record).at(&it.path))?;
            committed += record.len() as u64;
        }
        for copy in &self.copies {
            copy.file().sync_all().at(&copy.path)?;
            // A mark that stays costs only time.
            _ = fs::remove_file(copy.restore_mark());
        }
        Ok(())
    }

    /// Appends records, and syncs both copies at the same time. It first restores a missing copy,
    /// and fails if it cannot, so no record rests on one copy (G24a).
    pub(super) fn append<T: Codec>(&self, values: &[T]) -> Result<(), DiskError> {
        if values.is_empty() {
            return Ok(());
        }
        let mut writing = self.writing.lock().expect(NO_PANIC);
        self.restore_missing_while(&writing)?;
        let (start, previous, mut records) = (self.end(), *writing, Vec::new());
        for value in values {
            *writing = start + records.len() as u64;
            let record =
                Record { payload: value.to_bytes().into(), continues: !records.is_empty() };
            records.extend(self.encode(start + records.len() as u64, &record));
        }
        let write = |copy: &CopyFile| {
            copy.write(start, &records).and_then(|()| copy.file().sync_data()).at(&copy.path)
        };
        thread::scope(|scope| {
            let second = scope.spawn(|| write(&self.copies[1]));
            write(&self.copies[0]).and(second.join().expect("writing does not panic"))
        })?;
        self.end.store(start + records.len() as u64, SeqCst);
        // A copy that was cut short just before the write has its length back, and a hole.
        for copy in self.copies.iter().filter(|copy| copy.is_blank_at(previous)) {
            copy.is_restoring.store(true, SeqCst);
        }
        self.restore_missing_while(&writing)
    }

    /// Presence (G24a): restores each copy that has been deleted, replaced or cut short.
    pub(super) fn restore_missing(&self) -> Result<(), DiskError> {
        self.restore_missing_while(&self.writing.lock().expect(NO_PANIC))
    }

    /// How many copies that would restore.
    pub(super) fn missing_copies(&self) -> usize {
        let len = LABEL_BYTES as u64 + self.end();
        self.copies.iter().filter(|copy| !copy.is_whole(len).is_ok_and(|it| it)).count()
    }

    fn restore_missing_while(&self, _writing: &MutexGuard<u64>) -> Result<(), DiskError> {
        let ([first, second], len) = (&self.copies, LABEL_BYTES as u64 + self.end());
        for (copy, other) in [(first, second), (second, first)] {
            if copy.is_whole(len)? {
                continue;
            }
            tracing::warn!(path = %copy.path.display(), "a copy is missing: writing it again");
            copy.is_restoring.store(true, SeqCst);
            copy.relink(&self.label)?;
            copy.restore_label(&self.label)?;
            copy.extend_from(other, len)?;
            // A file that was cut short while it was being written has a hole.
            self.find_end(0, 0)?;
            copy.file().sync_all().at(&copy.path)?;
            _ = fs::remove_file(copy.restore_mark());
            copy.is_restoring.store(false, SeqCst);
        }
        Ok(())
    }

    /// A header that was restored without its batch has a later bound on its expiries. Either holds.
    fn agree(&self, a: &Record, b: &Record) -> bool {
        match self.kind {
            Kind::Headers => a.payload.get(..Header::BYTES) == b.payload.get(..Header::BYTES),
            Kind::Forced | Kind::Rounds => a.payload == b.payload,
        }
    }

    /// `None` only if both copies were read, and neither has an intact record here. A copy that
    /// cannot be read is neither believed nor changed (G20).
    fn read_if_intact(&self, offset: u64) -> Result<Option<Record>, DiskError> {
        let [first, second] = &self.copies;
        let (record, other, outcome) =
            match (self.read_copy(first, offset), self.read_copy(second, offset)) {
                (Ok(Some(record)), outcome) => (record, second, outcome),
                (outcome, Ok(Some(record))) => (record, first, outcome),
                (in_first, in_second) => return in_first.and(in_second),
            };
        match outcome {
            Ok(Some(same)) if self.agree(&same, &record) => {}
            Ok(Some(_)) => {
                return Err(DiskError::Diverged(first.path.clone(), second.path.clone()));
            }
            Ok(None) if offset < self.end() => other.repair(offset, &self.encode(offset, &record)),
            Ok(None) => {}
            Err(error) => tracing::warn!(%error, "reading the other copy instead"),
        }
        Ok(Some(record))
    }

    fn read_copy(&self, copy: &CopyFile, offset: u64) -> Result<Option<Record>, DiskError> {
        if offset >= copy.disregarded_from.load(SeqCst) {
            return Ok(None);
        }
        let start = offset.saturating_add(LABEL_BYTES as u64);
        let Some(mut frame) = copy.read(start, FRAME_BYTES as usize)? else { return Ok(None) };
        let len = (u32::read(&mut frame)? & !CONTINUES) as usize;
        if len > MAX_PAYLOAD_BYTES {
            return Ok(None);
        }
        let bytes = copy.read(start, FRAME_BYTES as usize + len)?;
        Ok(bytes.and_then(|bytes| self.decode(offset, bytes)))
    }

    /// The record with which `bytes` start, if it is intact.
    fn decode(&self, offset: u64, mut bytes: Bytes) -> Option<Record> {
        let (first, sum) = (u32::read(&mut bytes).ok()?, u32::read(&mut bytes).ok()?);
        let len =
            Some((first & !CONTINUES) as usize).filter(|it| (1..=bytes.len()).contains(it))?;
        let record = Record { payload: bytes.slice(..len), continues: first & CONTINUES != 0 };
        (self.checksum(offset, &record) == sum).then_some(record)
    }

    fn encode(&self, offset: u64, record: &Record) -> Vec<u8> {
        let payload = &record.payload;
        assert!((1..=MAX_PAYLOAD_BYTES).contains(&payload.len()), "it could not be read back");
        let first = length(payload.len()) | if record.continues { CONTINUES } else { 0 };
        [&first.to_be_bytes()[..], &self.checksum(offset, record).to_be_bytes(), payload].concat()
    }

    /// Covers the label and the offset, so that a record is intact only where it was written. The
    /// label's own checksum is left out, because a CRC over a message and its CRC is a constant.
    fn checksum(&self, offset: u64, record: &Record) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.label[..LABEL_BYTES - size_of::<u32>()]);
        hasher.update(&offset.to_be_bytes());
        hasher.update(&[record.continues.into()]);
        hasher.update(&record.payload);
        hasher.finalize()
    }

    fn damaged(&self, offset: u64) -> DiskError {
        let [first, second] = self.copies.each_ref().map(|copy| copy.path.display());
        let byte = offset.saturating_add(LABEL_BYTES as u64);
        DiskError::Damaged(format!(
            "the record at byte {byte} is intact in neither {first} nor {second}"
        ))
    }
}

pub(super) fn paths(dirs: &Directories, kind: Kind) -> [PathBuf; 2] {
    dirs.both().map(|dir| dir.join(kind.name()))
}

#[derive(Debug)]
struct CopyFile {
    file: RwLock<Arc<File>>,
    path: PathBuf,
    /// It was found missing while the ledger ran, and is not yet restored and synced.
    is_restoring: AtomicBool,
    repairs: AtomicU64,
    /// Since the scrubber last read all of it without a failure.
    failed_reads: AtomicU64,
    /// An offset, or `u64::MAX` if all of the file counts.
    disregarded_from: AtomicU64,
}

impl CopyFile {
    fn open(path: PathBuf) -> Result<Self, DiskError> {
        let (repairs, disregarded_from) = (AtomicU64::new(0), AtomicU64::new(u64::MAX));
        let (file, is_restoring) = (RwLock::new(super::open_file(&path)?.into()), false.into());
        Ok(Self { file, path, is_restoring, repairs, failed_reads: 0.into(), disregarded_from })
    }

    fn file(&self) -> Arc<File> {
        self.file.read().expect(NO_PANIC).clone()
    }

    fn use_file(&self, file: File) {
        *self.file.write().expect(NO_PANIC) = file.into();
    }

    /// Whether it is under its name, and has at least `len` bytes.
    fn is_whole(&self, len: u64) -> Result<bool, DiskError> {
        Ok(!self.is_restoring.load(SeqCst) && is_in_place(&self.file(), &self.path, len)?)
    }

    /// If the open file has lost its name, puts a copy of it there, atomically and durably. A file
    /// that has taken the name is set aside, unless it is another ledger's.
    fn relink(&self, label: &[u8]) -> Result<(), DiskError> {
        if is_in_place(&self.file(), &self.path, 0)? {
            return Ok(());
        }
        if self.path.try_exists().at(&self.path)? {
            let found = Self::open(self.path.clone())?;
            if found.read(0, label.len())?.is_some_and(|found| found != label) {
                return Err(DiskError::Misplaced(self.path.clone()));
            }
            found.set_aside_from(0)?;
        }
        let dir = self.path.parent().expect("it is in a directory");
        fs::create_dir_all(dir).at(dir)?;
        let next = self.path.with_added_extension("next");
        let (from, mut to) = (self.file(), super::open_file(&next)?);
        to.set_len(0)
            .and_then(|()| (&*from).rewind())
            .and_then(|()| io::copy(&mut &*from, &mut to))
            .and_then(|_| to.sync_all())
            .and_then(|()| fs::rename(&next, &self.path))
            .at(&next)?;
        self.use_file(to);
        super::sync_with_parent(dir)
    }

    /// `None` if the file ends sooner.
    fn read(&self, start: u64, len: usize) -> Result<Option<Bytes>, DiskError> {
        let mut bytes = vec![0; len];
        match self.file().read_exact_at(&mut bytes, start) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            Err(error) => {
                self.failed_reads.fetch_add(1, SeqCst);
                Err(error).at(&self.path)
            }
            Ok(()) => Ok(Some(bytes.into())),
        }
    }

    fn write(&self, offset: u64, records: &[u8]) -> io::Result<()> {
        self.file().write_all_at(records, LABEL_BYTES as u64 + offset)
    }

    fn len(&self) -> Result<u64, DiskError> {
        Ok(self.file().metadata().at(&self.path)?.len())
    }

    /// An empty file that exists while restored bytes may not have been synced.
    fn restore_mark(&self) -> PathBuf {
        self.path.with_added_extension("restoring")
    }

    /// Appends the bytes that only `other` has, up to `len`. They are not parsed, so that one
    /// damaged record does not keep the rest from being copied.
    fn extend_from(&self, other: &Self, len: u64) -> Result<(), DiskError> {
        let (start, end) = (self.len()?, len.min(other.len()?));
        if start < end {
            tracing::warn!(path = %self.path.display(), start, end, "restoring from the other copy");
            let mark = self.restore_mark();
            File::create(&mark).at(&mark)?;
            super::sync_with_parent(mark.parent().expect("it is in a directory"))?;
        }
        for at in (start..end).step_by(COPIED_BYTES) {
            let mut bytes = vec![0; COPIED_BYTES.min((end - at) as usize)];
            other.file().read_exact_at(&mut bytes, at).at(&other.path)?;
            self.file().write_all_at(&bytes, at).at(&self.path)?;
        }
        Ok(())
    }

    fn is_blank_at(&self, offset: u64) -> bool {
        let frame = self.read(LABEL_BYTES as u64 + offset, FRAME_BYTES as usize);
        frame.is_ok_and(|frame| frame.iter().flatten().all(|&byte| byte == 0))
    }

    /// It is not synced: if a power loss undoes it, the next read repeats it. A file that is cut short
    /// is left to be restored whole (G24a), as a write beyond its end would hide what it lacks.
    fn repair(&self, offset: u64, record: &[u8]) {
        if self.len().is_ok_and(|len| len < LABEL_BYTES as u64 + offset + record.len() as u64) {
            return;
        }
        let (outcome, repairs) =
            (self.write(offset, record), self.repairs.fetch_add(1, SeqCst) + 1);
        // A lost file takes a repair for each record, which must not flood the log.
        if repairs.is_power_of_two() {
            let path = self.path.display();
            tracing::warn!(%path, repairs, ?outcome, "rewriting records from the other copy");
        }
    }

    /// A file without its label may be someone else's, so all of it is set aside.
    fn restore_label(&self, label: &[u8]) -> Result<(), DiskError> {
        if self.read(0, label.len())?.is_some_and(|found| found == label) {
            return Ok(());
        }
        self.set_aside_from(0)?;
        self.file().write_all_at(label, 0).at(&self.path)
    }

    /// Saves the bytes from `start` on, if there are any, under a name that was never used.
    fn set_aside_from(&self, start: u64) -> Result<(), DiskError> {
        if self.len()? <= start {
            return Ok(());
        }
        let dir = self.path.with_file_name("set-aside");
        let name = self.path.file_name().unwrap_or_default().display();
        let path = dir.join(format!("{name}-from-{start}-{:016x}", rand::random::<u64>()));
        fs::create_dir_all(&dir).at(&dir)?;
        let (mut from, mut to) = (self.file(), File::create_new(&path).at(&path)?);
        from.seek(SeekFrom::Start(start))
            .and_then(|_| io::copy(&mut from, &mut to))
            .at(&self.path)?;
        to.sync_all().at(&path)?;
        tracing::warn!(path = %path.display(), "set aside an interrupted write, or damage");
        super::sync_with_parent(&dir)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::label::LedgerId, *};

    fn mirror(dir: &Path, ledger: u8, kind: Kind) -> Mirror {
        let dirs = Directories::under(dir);
        dirs.create().unwrap();
        Mirror::open(&dirs, Label { ledger: LedgerId { bytes: [ledger; 16] }, kind }).unwrap()
    }

    /// A mirror with the records 1 and 2, of 9 bytes each.
    fn written(dir: &Path) -> Mirror {
        let mirror = mirror(dir, 0, Kind::Forced);
        mirror.resume_at(0, 0, 0).unwrap();
        mirror.append(&[1u8, 2]).unwrap();
        mirror
    }

    /// The encoding of a second record, in the place of that of [`written`].
    fn second(mirror: &Mirror, value: u8) -> Vec<u8> {
        mirror.encode(9, &Record { payload: vec![value].into(), continues: true })
    }

    /// Reads through the new descriptor fail, and writes succeed.
    fn fail_reads(copy: &CopyFile) {
        copy.use_file(File::options().write(true).open(&copy.path).unwrap());
    }

    /// The file has three spans.
    #[test]
    fn a_long_search_for_the_end_repairs_and_stops_where_single_reads_would() {
        const RECORD: u64 = FRAME_BYTES + 32;
        let dir = tempfile::tempdir().unwrap();
        let mirror = mirror(dir.path(), 0, Kind::Forced);
        mirror.resume_at(0, 0, 0).unwrap();
        mirror.append(&vec![larkspur_proof::Digest([7; 32]); 70_000]).unwrap();
        let spoil = |copy: usize, record| mirror.copies[copy].write(record * RECORD + 9, &[0]);
        spoil(0, 30_000).and(spoil(1, 40_000)).unwrap();
        mirror.copies[1].file().set_len(LABEL_BYTES as u64 + 60_000 * RECORD).unwrap();
        assert_eq!(mirror.find_end(0, 0).unwrap(), 70_000 * RECORD);
        for (copy, record) in [(0, 30_000), (1, 40_000)] {
            assert!(mirror.read_in(copy, record * RECORD).unwrap().is_some());
        }
        spoil(0, 50_000).and(spoil(1, 50_000)).unwrap();
        assert_eq!(mirror.find_end(0, 0).unwrap(), 50_000 * RECORD);
        let rival = Record { payload: vec![8; 32].into(), continues: true };
        mirror.copies[1].write(100 * RECORD, &mirror.encode(100 * RECORD, &rival)).unwrap();
        assert!(matches!(mirror.find_end(0, 0), Err(DiskError::Diverged(..))));
    }

    #[test]
    fn offsets_beyond_the_file_are_damage() {
        let dir = tempfile::tempdir().unwrap();
        let mirror = written(dir.path());
        assert_eq!(mirror.read(0).unwrap(), [1][..]);
        assert!(matches!(mirror.read(1 << 60), Err(DiskError::Damaged(_))));
    }

    #[test]
    fn a_read_error_is_neither_damage_nor_the_end_of_the_file() {
        for failing in [0, 1] {
            let dir = tempfile::tempdir().unwrap();
            let mirror = written(dir.path());
            let intact = fs::read(&mirror.copies[failing].path).unwrap();
            mirror.copies[1 - failing].file().set_len(LABEL_BYTES as u64 + 9).unwrap();
            fail_reads(&mirror.copies[failing]);

            assert_eq!(mirror.read(0).unwrap(), [1][..]);
            assert!(matches!(mirror.read(9), Err(DiskError::Io(..))));
            assert!(matches!(mirror.find_end(0, 0), Err(DiskError::Io(..))));
            assert!(matches!(mirror.resume_at(18, 18, 18), Err(DiskError::Io(..))));
            assert_eq!(fs::read(&mirror.copies[failing].path).unwrap(), intact);
        }
    }

    #[test]
    fn a_copy_that_fails_a_read_is_counted_until_it_is_replaced_and_scrubbed() {
        for failing in [0, 1] {
            let dir = tempfile::tempdir().unwrap();
            let mirror = written(dir.path());
            fail_reads(&mirror.copies[failing]);
            assert_eq!(mirror.read(9).unwrap(), [2][..]);
            assert_eq!(mirror.unreadable_copies(), 1);
            let scrub = || {
                let failed_before = mirror.failed_reads();
                mirror.read_all(0, mirror.end()).unwrap();
                mirror.note_scrubbed(failed_before);
                mirror.unreadable_copies()
            };
            assert_eq!(scrub(), 1);

            // A record is appended while the new file is being written.
            let mut late = Some(3u8);
            let goes_on = || mirror.append(late.take().as_slice()).is_ok();
            mirror.replace_unreadable(goes_on).unwrap();
            assert_eq!((mirror.unreadable_copies(), scrub()), (1, 0));
            mirror.append(&[4u8]).unwrap();
            let [first, second] = mirror.copies.each_ref().map(|it| fs::read(&it.path).unwrap());
            assert!(first == second && first.len() == LABEL_BYTES + 36);
        }
    }

    #[test]
    fn a_copy_that_fails_a_read_stays_if_the_other_lacks_a_record() {
        let dir = tempfile::tempdir().unwrap();
        let mirror = written(dir.path());
        let intact = fs::read(&mirror.copies[0].path).unwrap();
        mirror.copies[1].write(9, &[0; 9]).unwrap();
        fail_reads(&mirror.copies[0]);
        mirror.read(0).unwrap();
        mirror.replace_unreadable(|| true).unwrap_err();
        assert_eq!(
            (fs::read(&mirror.copies[0].path).unwrap(), mirror.unreadable_copies()),
            (intact, 1)
        );
    }

    #[test]
    fn a_start_writes_again_what_it_does_not_know_to_have_been_synced() {
        let dir = tempfile::tempdir().unwrap();
        let mirror = written(dir.path());
        // Every write then goes to the end of the file, where it can be seen.
        for copy in &mirror.copies {
            copy.use_file(File::options().read(true).append(true).open(&copy.path).unwrap());
        }
        mirror.resume_at(9, 9, 18).unwrap();
        for copy in &mirror.copies {
            assert_eq!(fs::read(&copy.path).unwrap()[LABEL_BYTES + 18..], second(&mirror, 2));
        }
    }

    #[test]
    fn a_restore_that_a_power_cut_left_with_holes_is_checked_from_the_beginning() {
        let dir = tempfile::tempdir().unwrap();
        let interrupted = written(dir.path());
        interrupted.copies[0].file().set_len(LABEL_BYTES as u64).unwrap();
        fail_reads(&interrupted.copies[1]);
        interrupted.resume_at(0, 18, 18).unwrap_err();
        interrupted.copies[0].file().set_len(LABEL_BYTES as u64 + 18).unwrap();

        let mirror = mirror(dir.path(), 0, Kind::Forced);
        mirror.resume_at(9, 18, 18).unwrap();
        assert_eq!(mirror.read_in(0, 0).unwrap().unwrap().payload, [1][..]);
    }

    /// Clients mostly read the newest records. To repair one would give the file its length back.
    #[test]
    fn a_read_does_not_hide_that_a_copy_is_cut_short() {
        for short in [0, 1] {
            let dir = tempfile::tempdir().unwrap();
            let mirror = written(dir.path());
            mirror.copies[short].file().set_len(LABEL_BYTES as u64).unwrap();
            assert_eq!(mirror.read(9).unwrap(), [2][..]);
            assert_eq!(mirror.missing_copies(), 1);
            mirror.restore_missing().unwrap();
            assert_eq!(mirror.read_in(short, 0).unwrap().unwrap().payload, [1][..]);
        }
    }

    /// A copy that is cut short between an append's check and its write is left with zeros.
    #[test]
    fn an_append_does_not_hide_that_a_copy_was_cut_short() {
        for short in [0, 1] {
            let dir = tempfile::tempdir().unwrap();
            let mirror = written(dir.path());
            mirror.copies[short].write(0, &[0; 18]).unwrap();
            mirror.append(&[3u8]).unwrap();
            for offset in [0, 9, 18] {
                assert!(mirror.read_in(short, offset).unwrap().is_some(), "{offset}");
            }
        }
    }

    #[test]
    fn a_record_is_intact_only_in_its_own_ledger_and_file() {
        let dir = tempfile::tempdir().unwrap();
        let written = written(dir.path());
        fs::copy(&written.copies[0].path, dir.path().join("data/rounds")).unwrap();
        for (ledger, kind, end) in
            [(0, Kind::Forced, 18), (1, Kind::Forced, 0), (0, Kind::Rounds, 0)]
        {
            assert_eq!(mirror(dir.path(), ledger, kind).find_end(0, 0).unwrap(), end);
        }
    }

    #[test]
    fn copies_of_a_header_may_differ_only_in_their_bound_on_expiries() {
        for kind in Kind::ALL {
            let dir = tempfile::tempdir().unwrap();
            let mirror = mirror(dir.path(), 0, kind);
            for (differs_at, is_bound) in [(Header::BYTES - 1, false), (Header::BYTES, true)] {
                for (copy, value) in mirror.copies.iter().zip(1..) {
                    let mut payload = vec![0; Header::BYTES + 8];
                    payload[differs_at] = value;
                    let record = Record { payload: payload.into(), continues: false };
                    copy.write(0, &mirror.encode(0, &record)).unwrap();
                }
                match is_bound && matches!(kind, Kind::Headers) {
                    true => assert_eq!(mirror.read(0).unwrap().len(), Header::BYTES + 8),
                    false => assert!(matches!(mirror.read(0), Err(DiskError::Diverged(..)))),
                }
            }
        }
    }

    #[test]
    fn it_does_not_choose_between_two_intact_records() {
        let dir = tempfile::tempdir().unwrap();
        let mirror = written(dir.path());
        mirror.copies[0].write(9, &second(&mirror, 3)).unwrap();
        assert!(matches!(mirror.find_end(0, 0), Err(DiskError::Diverged(..))));
    }
}
