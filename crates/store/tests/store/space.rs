//! A store on a disk that is short of room, or at its last block (W32).

use std::{fs, path::Path};

use larkspur_chain::{IdIndex, Record, Source};
use larkspur_proof::{Batch, Height};
use larkspur_store::{
    OpenError, Options, ProvedEntry, Room, Store, Trees,
    fixtures::{fill, small_disk},
};

use crate::support::{
    CHAIN, Disk, FIXTURE, append, certificate, options, transaction, uncertified, wait_until, write,
};

const MINIMUM: u64 = 16 << 20;

fn open(dir: &Path, min_free_bytes: u64) -> Result<Store, OpenError> {
    Store::open(dir, FIXTURE.committee.clone(), Options { min_free_bytes, ..options() })
}

fn count(dir: &Path, suffix: &str) -> usize {
    let names = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().ends_with(suffix)).count()
}

fn assert_has(store: &Store, batches: &[Batch]) {
    for batch in batches {
        assert_eq!(store.reader.batch(batch.header().height).unwrap().as_ref(), Some(batch));
    }
}

#[test]
fn a_store_starts_and_prunes_on_a_disk_that_is_at_its_last_block() {
    let Some(disk) = small_disk("size=48m") else { return };
    let dir = disk.join("data");
    append(&mut open(&dir, MINIMUM).unwrap(), &CHAIN);
    for _ in 0..3 {
        fill(&disk);
        let store = open(&dir, MINIMUM).unwrap();
        assert_eq!(store.reader.room(), Room::Exhausted);
        assert_has(&store, &CHAIN);
    }
    let mut store = open(&dir, MINIMUM).unwrap();
    let files = count(&dir, ".log");
    fill(&disk);
    store.ids.may_forget_before(30_000);
    store.reader.prune_unproved(Height(40), 30_000, 30_000);
    wait_until(|| count(&dir, ".log") < files / 2);
    assert_has(&store, &CHAIN[30..]);

    fs::remove_file(disk.join("ballast")).unwrap();
    assert_eq!(store.reader.room(), Room::Ample);
    store.writer.commit(&write(Vec::new())).unwrap();
}

/// No release up to 0.3.0 kept a reserve.
#[test]
fn a_full_disk_without_a_reserve_gives_up_its_trees_or_says_what_may_be_deleted() {
    let Some(disk) = small_disk("size=8m") else { return };
    let (dir, mut store) = (disk.join("data"), open(&disk.join("data"), 0).unwrap());
    let mut log = FIXTURE.log();
    let transactions = (0..4_000).map(|salt| transaction(salt, 1_000));
    let batches = [log.append(1, transactions.collect())];
    append(&mut store, &batches);
    Trees::new(&store.reader).add(&batches[0]).unwrap();
    drop(store);

    fill(&disk);
    assert_has(&open(&dir, MINIMUM).unwrap(), &batches);
    assert_eq!(count(&dir, ".trees"), 0);
    fill(&disk);
    let refusal = open(&dir, MINIMUM).map(drop).unwrap_err().to_string();
    assert!(
        refusal.contains("the disk is full") && refusal.contains("safe to delete"),
        "{refusal}"
    );
    fs::remove_file(disk.join("ballast")).unwrap();
    assert_has(&open(&dir, MINIMUM).unwrap(), &batches);
}

#[test]
fn a_disk_that_the_log_itself_has_filled_starts_without_a_reserve_or_trees() {
    let Some(disk) = small_disk("size=6m") else { return };
    let (dir, mut log) = (disk.join("data"), FIXTURE.log());
    let large = |ms| log.append(ms, (0..9_000).map(|salt| transaction(salt, ms * 1_000)).collect());
    let (batches, mut store) = (Vec::from_iter((1..=3).map(large)), open(&dir, 0).unwrap());
    let commit = |batch: &&Batch| {
        let records = vec![Record::Batch(uncertified(batch), Source::Inline), certificate(batch)];
        store.writer.commit(&write(records)).is_ok()
    };
    let committed = batches.iter().take_while(commit).count();
    assert!((1..3).contains(&committed), "{committed}");
    drop(store);
    assert_has(&open(&dir, MINIMUM).unwrap(), &batches[..committed]);
}

#[test]
fn no_tree_is_written_below_the_minimum() {
    let disk = Disk::with(&CHAIN);
    let store = open(disk.path(), u64::MAX).unwrap();
    let (trees, batch) = (Trees::new(&store.reader), &CHAIN[3]);
    trees.add(batch).unwrap();
    assert_eq!(trees.entry(batch.header().first_index).unwrap(), ProvedEntry::of(batch, 0));
    assert_eq!((store.reader.room(), count(disk.path(), ".trees")), (Room::Short, 0));
}

#[test]
fn look_ups_store_no_tree_on_a_disk_that_is_filling_and_trees_go_first_once_it_is_full() {
    let Some(disk) = small_disk("size=36m") else { return };
    let dir = disk.join("data");
    let mut store = open(&dir, MINIMUM).unwrap();
    append(&mut store, &CHAIN);
    let (trees, batch) = (Trees::new(&store.reader), &CHAIN[3]);
    assert_eq!(trees.entry(batch.header().first_index).unwrap(), ProvedEntry::of(batch, 0));
    assert_eq!((store.reader.room(), count(&dir, ".trees")), (Room::Filling, 0));
    trees.add(batch).unwrap();
    assert_eq!(count(&dir, ".trees"), 1);

    fill(&disk);
    wait_until(|| count(&dir, ".trees") == 0);
    assert_eq!(trees.entry(batch.header().first_index).unwrap(), ProvedEntry::of(batch, 0));
}
