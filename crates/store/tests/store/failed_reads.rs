//! Reads that fail for a while, though every byte is intact. They may stop a call, and cost nothing.

use std::{fs, time::Duration};

use larkspur_chain::Record;
use larkspur_proof::{Height, codec::Codec};
use larkspur_store::{Error, OpenError, Options, ResumesFrom, Store, fixtures::FailingReads};

use crate::{damage::read_all, support::*};

/// Has runs, a replacement, an uncertified batch and a body.
fn full_disk() -> Disk {
    let disk = Disk::with(&CHAIN[..6]);
    disk.flip_in(CHAIN[1].entries.transactions()[0].bytes());
    let mut store = disk.open();
    assert!(store.reader.batch(Height(2)).is_err());
    repair(&store, &CHAIN);
    claim(&mut store, &CHAIN[6]);
    let (body, source) = body(&CHAIN[6]);
    let records = vec![Record::Body(body), Record::Batch(uncertified(&CHAIN[6]), source)];
    store.writer.commit(&write(records)).unwrap();
    disk
}

fn assert_is_whole(disk: &Disk) {
    let store = disk.open();
    assert_eq!(store.recovered.safety_state, Some(write(Vec::new()).safety_state));
    assert_eq!(store.reader.heights(), Some(Height(1)..=Height(6)));
    assert_eq!(store.recovered.uncertified, [uncertified(&CHAIN[6]).into()]);
    assert_eq!(read_all(&store, 0), 0);
    assert_eq!(damage_found(&store), 0);
    assert!(!disk.file("set-aside").exists());
}

#[test]
fn a_start_stops_at_any_failed_read_and_the_next_finds_everything() {
    let intact = full_disk();
    let starts_despite = |failing| {
        let disk = intact.copy();
        let reads = FailingReads::of(disk.path(), failing);
        let failure = disk.try_open().err();
        drop(reads);
        assert_is_whole(&disk);
        let is_failed_read = |it| matches!(it, OpenError::Disk(Error::ReadFailed { .. }));
        assert!(failure.clone().is_none_or(is_failed_read), "{failure:?}");
        failure.is_none()
    };
    let reads = (0..).find(|&first| starts_despite(first..u64::MAX)).unwrap();
    assert!(reads > 20);
    // A header is stored twice, so a start can do without one read of it.
    assert!((0..reads).filter(|&read| starts_despite(read..read + 1)).count() <= 1);
}

#[test]
fn a_failed_read_does_not_cost_a_damaged_newest_batch_its_header() {
    let intact = Disk::with(&CHAIN[..3]);
    intact.flip_in(&CHAIN[2].certified.to_bytes());
    let options = Options { resumes_from: ResumesFrom::Header, ..options() };
    let newest = |disk: &Disk| {
        let store = Store::open(disk.path(), FIXTURE.committee.clone(), options);
        store.ok().map(|store| *store.reader.heights().unwrap().end())
    };
    for first in 0.. {
        let disk = intact.copy();
        let reads = FailingReads::of(disk.path(), first..first + 1);
        assert_eq!(newest(&disk).or_else(|| newest(&disk)), Some(Height(3)), "{first}");
        if !reads.has_struck() {
            break;
        }
    }
}

#[test]
fn reads_that_fail_while_the_store_is_open_deny_nothing_and_cost_nothing() {
    let disk = full_disk();
    let store = disk.open();
    let reads = FailingReads::of(disk.path(), 0..u64::MAX);
    assert!(matches!(store.reader.batch(Height(1)), Err(Error::ReadFailed { .. })));
    let (expired, _) = ids_of(&CHAIN[0]).next().unwrap();
    assert!(matches!(store.ids.get(expired), Err(Error::ReadFailed { .. })));
    drop(reads);
    assert_eq!(read_all(&store, 0), 0);
    drop(store);
    assert_is_whole(&disk);
}

#[test]
fn a_batch_that_the_disk_keeps_failing_to_read_is_asked_for_until_it_can_be_read() {
    let disk = Disk::with(&CHAIN[..1]);
    let before = fs::read(disk.newest_log()).unwrap();
    let path = disk.newest_log();
    let options = Options { scrub_period: Duration::from_millis(50), ..options() };
    let store = Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap();
    let repairer = store.writer.repairer();

    let reads = FailingReads::of(&path, 0..u64::MAX);
    wait_until(|| repairer.wants(Height(1)));
    drop(reads);
    wait_until(|| !repairer.wants(Height(1)));
    assert!(before.starts_with(&fs::read(&path).unwrap()));
}
