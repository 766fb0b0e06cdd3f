//! What pruning removes, and what it must leave.

use std::thread;

use larkspur_chain::Record;
use larkspur_proof::Height;

use crate::support::*;

/// Prunes, restarts, and checks that all that is left can be read. Returns the first height.
fn prune(disk: &Disk, settled: u64, retain_from_log_time_ms: u64) -> u64 {
    disk.open().reader.prune_unproved(Height(settled), retain_from_log_time_ms, u64::MAX);
    let reader = disk.open().reader;
    let heights = reader.heights().unwrap();
    for height in heights.start().0..=heights.end().0 {
        assert!(reader.batch(Height(height)).unwrap().is_some());
    }
    assert_eq!(reader.batch(Height(heights.start().0 - 1)).unwrap(), None);
    heights.start().0
}

#[test]
fn only_what_is_both_settled_and_old_goes() {
    let disk = Disk::with(&CHAIN);
    let files = disk.files(".log").len();
    assert_eq!(prune(&disk, 0, u64::MAX), 1);
    assert_eq!(prune(&disk, 40, 0), 1);
    assert!((9..=11).contains(&prune(&disk, 10, u64::MAX)));
    assert!((18..=20).contains(&prune(&disk, 40, 20_000)));
    assert!(prune(&disk, 40, u64::MAX) > 35);
    assert!(disk.files(".log").len() < files / 2);
    assert_eq!(disk.open().recovered.certified.as_ref().and_then(|it| it.whole()), CHAIN.last());
}

/// A damaged run would be rebuilt without ids that the batches up to there are derived with.
#[test]
fn pruning_by_a_batch_beyond_the_log_forbids_deriving_up_to_it() {
    let disk = Disk::with(&CHAIN[..20]);
    let store = disk.open();
    store.reader.prune_unproved(Height(30), u64::MAX, u64::MAX);
    assert_eq!(larkspur_chain::IdIndex::floor(&store.ids), Height(30));
    drop(store);
    let store = disk.open();
    assert!(*store.reader.heights().unwrap().start() > Height(1));
    assert_eq!(store.recovered.floor, Height(30));
}

/// The newest certificate may be lost everywhere. The block must then be sequenced again.
#[test]
fn pruning_never_forbids_deriving_a_batch_that_the_ledger_lacks() {
    let disk = Disk::with(&CHAIN);
    assert!(prune(&disk, 10, u64::MAX) > 1);
    assert_eq!(disk.open().recovered.floor, Height(10));
}

#[test]
fn a_batch_stays_while_one_of_its_ids_is_live() {
    let mut log = FIXTURE.log();
    let expiry_ms = |height| if height == 10 { 99_000 } else { height * 1000 };
    let batch = |height| log.append(height * 1000, vec![transaction(height, expiry_ms(height))]);
    let disk = Disk::with(&(1..=30).map(batch).collect::<Vec<_>>());
    assert!((8..=10).contains(&prune(&disk, 30, u64::MAX)));
    assert_eq!(disk.open().ids.get(transaction(10, 99_000).id()).unwrap(), Some(9));
}

#[test]
fn an_early_body_outlives_the_batches_around_it() {
    let disk = Disk::with(&CHAIN[..10]);
    let (body, source) = body(&CHAIN[33]);
    let mut store = disk.open();
    store.writer.commit(&write(vec![Record::Body(body)])).unwrap();
    append(&mut store, &CHAIN[10..33]);
    drop(store);
    assert!(prune(&disk, 40, u64::MAX) > 10);

    let mut store = disk.open();
    claim(&mut store, &CHAIN[33]);
    store.writer.commit(&write(vec![Record::Batch(uncertified(&CHAIN[33]), source)])).unwrap();
    drop(store);
    prune(&disk, 40, u64::MAX);
    assert_eq!(disk.open().recovered.uncertified, [uncertified(&CHAIN[33]).into()]);
}

#[test]
fn a_reader_that_races_with_pruning_sees_no_damage() {
    let disk = Disk::new();
    let mut store = disk.open();
    let reader = store.reader.clone();
    thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for batch in CHAIN.chunks(1) {
                append(&mut store, batch);
                store.reader.prune_unproved(batch[0].header().height, u64::MAX, u64::MAX);
            }
            wait_until(|| store.reader.heights().unwrap().start().0 > 30);
        });
        while !writing.is_finished() {
            let Some(oldest) = reader.heights().map(|heights| *heights.start()) else { continue };
            let found = reader.batch(oldest).unwrap();
            assert!(found.is_none_or(|batch| batch == CHAIN[oldest.0 as usize - 1]));
        }
    });
    assert_eq!(damage_found(&store), 0);
}

#[test]
fn a_batch_stays_while_its_expired_ids_must_still_be_answered_for() {
    let mut log = FIXTURE.log();
    let batch = |height| log.append(height * 1000, vec![transaction(height, height * 1000)]);
    let disk = Disk::with(&(1..=30).map(batch).collect::<Vec<_>>());
    disk.open().reader.prune_unproved(Height(30), u64::MAX, 12_000);
    assert!((10..=12).contains(&disk.open().reader.heights().unwrap().start().0));
}
