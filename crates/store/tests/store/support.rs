//! Batches to write, and a directory to write them to.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use larkspur_chain::{Body, IdIndex, Record, Source, UncertifiedBatch, Write};
use larkspur_proof::{
    Batch, Digest, Signature, Transaction, TransactionDraft, TxId, Via, fixtures::Fixture,
};
use larkspur_store::{OpenError, Options, Store};
use tempfile::TempDir;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(4));

/// Forty batches, a second apart. Every fifth is empty, and ids live for up to three seconds.
pub static CHAIN: LazyLock<Vec<Batch>> = LazyLock::new(|| {
    let mut log = FIXTURE.log();
    let batch = |height: u64| {
        let expiring = |slot| transaction(height * 100 + slot, height * 1000 + slot * 250);
        log.append(height * 1000, (0..height % 5 * 3).map(expiring).collect())
    };
    (1..=40).map(batch).collect()
});

/// The store checks no signatures, so these have none.
pub fn transaction(salt: u64, expiry_ms: u64) -> Transaction {
    let (network, payload) = (FIXTURE.committee.network(), &[7; 200][..salt as usize % 200]);
    TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload }
        .sign_with(FIXTURE.sender.public(), |_| Signature([9; 64]))
}

pub fn uncertified(batch: &Batch) -> UncertifiedBatch {
    let (checkpoint, entries) = (batch.checkpoint.clone(), batch.entries.clone());
    UncertifiedBatch { header: batch.header().clone(), checkpoint, entries }
}

/// A body with the batch's transactions in reverse and other bytes between, and where they are.
pub fn body(batch: &Batch) -> (Body, Source) {
    let (mut parts, mut ranges, mut at) = (vec![Bytes::from_static(b"block")], Vec::new(), 5);
    for transaction in batch.entries.transactions().iter().rev() {
        parts.extend([transaction.bytes().clone(), Bytes::from_static(b"dup")]);
        ranges.insert(0, at..at + transaction.bytes().len());
        at += transaction.bytes().len() + 3;
    }
    let key: Digest = batch.header().digest();
    (Body { height: batch.header().height, key, parts }, Source::Body(key, ranges))
}

pub fn certificate(batch: &Batch) -> Record {
    Record::Certificate(Arc::clone(&batch.certified))
}

pub fn write(records: Vec<Record>) -> Write {
    Write { records, safety_state: Bytes::from_static(b"promised") }
}

/// Each id that has its position in `batch`, with its running index.
pub fn ids_of(batch: &Batch) -> impl Iterator<Item = (&TxId, u64)> {
    let first = batch.header().first_index;
    batch.entries.live().map(move |(slot, tx)| (tx.id(), first + u64::from(slot)))
}

pub fn claim(store: &mut Store, batch: &Batch) {
    ids_of(batch).for_each(|(id, index)| assert_eq!(store.ids.claim(id, index), Ok(true)));
}

/// Writes batches as a member does: the body, then the batch, then the certificate.
pub fn append(store: &mut Store, batches: &[Batch]) {
    for batch in batches {
        let (body, source) = body(batch);
        claim(store, batch);
        for record in
            [Record::Body(body), Record::Batch(uncertified(batch), source), certificate(batch)]
        {
            store.writer.commit(&write(vec![record])).unwrap();
        }
    }
}

/// A data directory whose files take a few frames each, and whose ids are flushed as soon as they can.
pub struct Disk(TempDir);

impl Disk {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// Closing a store waits for its background work, so the disk is at rest.
    pub fn with(batches: &[Batch]) -> Self {
        let disk = Self::new();
        append(&mut disk.open(), batches);
        disk
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn try_open(&self) -> Result<Store, OpenError> {
        Store::open(self.path(), FIXTURE.committee.clone(), options())
    }

    pub fn open(&self) -> Store {
        self.try_open().unwrap()
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.path().join(name)
    }

    /// The newest log file that has a frame. The one after it is an empty spare.
    pub fn newest_log(&self) -> PathBuf {
        self.files(".log").into_iter().nth_back(1).unwrap()
    }

    /// Flips a bit in the first place where the log has these bytes.
    pub fn flip_in(&self, bytes: &[u8]) {
        let find = |path: PathBuf| {
            Some((fs::read(&path).unwrap().windows(bytes.len()).position(|it| it == bytes)?, path))
        };
        let (at, path) = self.files(".log").into_iter().find_map(find).unwrap();
        edit(&path, |file| file[at + bytes.len() / 2] ^= 1);
    }

    /// The files whose names end in `suffix`, in order.
    pub fn files(&self, suffix: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.path()).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> = paths.filter(|p| p.to_str().unwrap().ends_with(suffix)).collect();
        paths.sort();
        paths
    }

    pub fn contents(&self) -> Vec<(Vec<u8>, PathBuf)> {
        self.files("").into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect()
    }

    pub fn copy(&self) -> Self {
        let copy = Self::new();
        for path in self.files("") {
            fs::copy(&path, copy.path().join(path.file_name().unwrap())).unwrap();
        }
        copy
    }

    /// Whether some file has exactly these bytes, in its place or set aside.
    pub fn has_anywhere(&self, bytes: &[u8]) -> bool {
        let mut paths = self.files("");
        while let Some(path) = paths.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
                Err(_) if fs::read(&path).is_ok_and(|found| found == bytes) => return true,
                Err(_) => {}
            }
        }
        false
    }
}

pub fn options() -> Options {
    Options { file_bytes: 20 << 10, run_ids: 1, ..Options::default() }
}

/// Changes a file in place, so that a store which is open sees only the change.
pub fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&bytes, 0).and_then(|()| file.set_len(bytes.len() as u64)).unwrap();
}

/// Where each frame header of a log file is: two for each frame.
pub fn frame_headers(file: &[u8]) -> Vec<usize> {
    (0..file.len()).step_by(512).filter(|&at| file[at..].starts_with(&file[..16])).collect()
}

/// Repairs every batch that the store knows to be damaged, from these copies.
pub fn repair(store: &Store, copies: &[Batch]) {
    for batch in copies.iter().rev() {
        store.writer.repairer().repair(batch).unwrap();
    }
}

pub fn damage_found(store: &Store) -> u64 {
    store.writer.repairer().damage_found()
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the background work never got there");
        thread::sleep(Duration::from_millis(5));
    }
}
