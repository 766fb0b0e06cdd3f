//! Bit rot, zeroed blocks, truncation and lost files. The store keeps all that is intact, never
//! gives a wrong answer, and is whole again once it is given the batches that it asks for.

use std::{fs, path::Path, time::Duration};

use larkspur_chain::{IdIndex, Record};
use larkspur_proof::{Batch, Height, codec::Codec};
use larkspur_store::{Error, Options, ResumesFrom, Store};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::{model::*, support::*};

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Flip(u8),
    ZeroBlock,
    Truncate,
    Delete,
}

pub fn harm() -> impl Strategy<Value = Harm> {
    use Harm::*;
    prop_oneof![(0..8_u8).prop_map(Flip), Just(ZeroBlock), Just(Truncate), Just(Delete)]
}

/// Harms one file that holds anything, and returns its name.
pub fn inflict(disk: &Disk, (harm, file, at): (Harm, Index, Index)) -> String {
    let mut files = disk.contents();
    files.retain(|(bytes, _)| bytes.iter().any(|&byte| byte != 0));
    let (bytes, path) = file.get(&files);
    // Most bytes are padding, so aim at or just before the others.
    let near_data = |&at: &usize| bytes[at..].iter().take(8).any(|&byte| byte != 0);
    let at = *at.get(&(0..bytes.len()).filter(near_data).collect::<Vec<_>>());
    match harm {
        Harm::Flip(bit) => edit(path, |bytes| bytes[at] ^= 1 << bit),
        Harm::ZeroBlock => edit(path, |it| it.chunks_mut(4096).nth(at / 4096).unwrap().fill(0)),
        Harm::Truncate => edit(path, |bytes| bytes.truncate(at)),
        Harm::Delete => fs::remove_file(path).unwrap(),
    }
    path.file_name().unwrap().display().to_string()
}

/// Reads everything. Each answer must be right, or say that there is damage. Returns how many
/// batches could not be read.
pub fn read_all(store: &Store, settled: usize) -> usize {
    let certified = store.reader.heights().map_or(0, |heights| heights.end().0 as usize);
    let (held, mut unreadable) = (certified + store.recovered.uncertified.len(), 0);
    for (at, batch) in CHAIN.iter().enumerate() {
        let (header, may_be_absent) = (batch.header(), at < settled || at >= certified);
        match store.reader.batch(header.height) {
            Err(Error::Damaged(_)) => unreadable += 1,
            found => assert!(found.unwrap().map_or(may_be_absent, |it| it == *batch), "{at}"),
        }
        for (id, index) in ids_of(batch) {
            match store.reader.height_of_index(index) {
                Err(Error::Damaged(_)) => {}
                found => assert!(found.unwrap().map_or(may_be_absent, |it| it == header.height)),
            }
            match store.ids.get(id) {
                Err(Error::Damaged(_)) => assert!(!store.ids.is_complete()),
                Ok(None) if at < settled => {}
                found => assert_eq!(found.unwrap(), (at < held).then_some(index), "{at}"),
            }
        }
    }
    unreadable
}

/// Does what a member does after damage, and checks that the store then holds the whole chain.
pub fn restore_from_peers(disk: &Disk, mut store: Store, settled: usize) {
    wait_until(|| {
        repair(&store, &CHAIN);
        read_all(&store, settled) == 0 && store.ids.is_complete()
    });
    let certified = store.reader.heights().map_or(0, |heights| heights.end().0 as usize);
    let held = certified + store.recovered.uncertified.len();
    store.writer.commit(&write(CHAIN[certified..held].iter().map(certificate).collect())).unwrap();
    append(&mut store, &CHAIN[held..CHAIN.len().min(held + 5)]);
    drop(store);
    let store = disk.open();
    assert_eq!(
        store.recovered.certified.as_ref().and_then(|it| it.whole()),
        CHAIN[..CHAIN.len().min(held + 5)].last()
    );
    assert_eq!(read_all(&store, settled), 0);
    assert!(store.ids.is_complete());
}

fn bodies(bodies: &[larkspur_chain::Body]) -> Vec<Vec<u8>> {
    bodies.iter().map(|body| body.parts.concat()).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(192))]

    #[test]
    fn any_damage_is_reported_or_harmless_and_can_be_repaired(
        history in history(),
        harms in vec((harm(), any::<Index>(), any::<Index>()), 1..5),
    ) {
        let Played { disk, after, .. } = play(&history);
        let names: Vec<_> = harms.into_iter().map(|harm| inflict(&disk, harm)).collect();
        let hit = |name| names.iter().any(|it| it == name);

        let store = disk.open();
        let state = &store.recovered.safety_state;
        let may_be_lost = hit("safety.0") && hit("safety.1");
        assert!(*state == after.safety_state || (state.is_none() && may_be_lost), "{names:?}");
        read_all(&store, after.settled);
        let is_whole = state.is_some() && after.matches(&store).unwrap_or(false);
        assert!(is_whole || damage_found(&store) > 0, "{names:?}");
        restore_from_peers(&disk, store, after.settled);
    }

    #[test]
    fn one_flipped_bit_costs_at_most_one_batch_or_body(history in history(), file: Index, at: Index) {
        let Played { disk, after, .. } = play(&history);
        let intact = disk.copy();
        inflict(&disk, (Harm::Flip(0), file, at));
        let store = disk.open();
        assert_eq!(store.recovered.safety_state, after.safety_state);
        // A store with no batch left has lost those that it held, and not those that it had pruned.
        let pruned = || intact.open().reader.heights().map_or(0, |it| it.start().0 as usize - 1);
        let newest = store.reader.heights().map(|heights| heights.end().0 as usize);
        let certified = newest.unwrap_or_else(|| pruned().min(after.settled));
        let kept = bodies(&store.recovered.bodies);
        let lost_bodies = bodies(&after.bodies).iter().filter(|it| !kept.contains(it)).count();
        assert!(read_all(&store, after.settled) + (after.certified - certified) + lost_bodies <= 1);
    }
}

fn payload(batch: &Batch) -> &[u8] {
    batch.entries.transactions()[0].bytes()
}

#[test]
fn a_damaged_batch_stops_nothing_else_and_its_repair_lasts_until_it_is_pruned() {
    let disk = Disk::with(&CHAIN[..30]);
    disk.flip_in(payload(&CHAIN[5]));
    let mut store = disk.open();
    let repairer = store.writer.repairer();
    assert!(matches!(store.reader.batch_bytes(Height(6)), Err(Error::Damaged(_))));
    assert_eq!(repairer.wanted(Height(u64::MAX), 16), Some((Height(6), 1)));
    append(&mut store, &CHAIN[30..]);

    assert!(!repairer.repair(&CHAIN[4]).unwrap());
    assert!(repairer.repair(&CHAIN[5]).unwrap());
    assert_eq!(repairer.missing_batches(), 0);
    drop((store, repairer));
    let store = disk.open();
    assert_eq!(read_all(&store, 0), 0);
    store.reader.prune_unproved(Height(20), u64::MAX, u64::MAX);
    drop(store);
    assert!(disk.files(".batch").is_empty());
}

/// Its damaged list of ids marks it for repair, and its damaged certificate then has it dropped.
#[test]
fn a_batch_that_a_start_drops_does_not_await_repair() {
    let (disk, newest) = (Disk::with(&CHAIN[..4]), &CHAIN[3]);
    disk.flip_in(&newest.entries.transactions()[0].id().hash().0[..16]);
    disk.flip_in(&newest.certified.to_bytes());
    let store = disk.open();
    assert_eq!(store.recovered.certified.as_ref().and_then(|it| it.whole()), Some(&CHAIN[2]));
    assert_eq!((store.writer.repairer().missing_batches(), store.ids.is_complete()), (0, true));
    restore_from_peers(&disk, store, 0);
}

#[test]
fn a_repair_cannot_change_history() {
    let mut log = FIXTURE.log();
    let rivals: Vec<_> = (1..=40).map(|height| log.append(height, Vec::new())).collect();
    let disk = Disk::with(&CHAIN);
    disk.flip_in(payload(&CHAIN[1]));
    disk.files(".log")[10..13].iter().for_each(|path| fs::remove_file(path).unwrap());
    let store = disk.open();
    let damaged = read_all(&store, 0);
    assert!(damaged > 3);
    repair(&store, &rivals);
    assert_eq!(read_all(&store, 0), damaged);
    restore_from_peers(&disk, store, 0);
}

#[test]
fn every_preamble_is_rebuilt_without_help() {
    let disk = Disk::with(&CHAIN);
    let zero = |path: &Path| edit(path, |bytes| bytes[..4096].fill(0));
    let store = disk.open();
    disk.files(".log")[..10].iter().for_each(|path| zero(path));
    assert_eq!(read_all(&store, 0), 0);
    drop(store);
    disk.files(".log").iter().for_each(|path| zero(path));
    let store = disk.open();
    assert_eq!(store.reader.heights(), Some(Height(1)..=Height(40)));
    assert_eq!(read_all(&store, 0), 0);
}

#[test]
fn a_frame_that_vanishes_costs_none_of_those_after_it() {
    let Played { disk, .. } = two_commits();
    edit(&disk.newest_log(), |bytes| bytes[4096..8192].fill(0));
    let store = disk.open();
    assert_eq!(store.recovered.certified.as_ref().and_then(|it| it.whole()), Some(&CHAIN[1]));
    assert_eq!(store.writer.repairer().wanted(Height(9), 9), Some((Height(1), 1)));
    restore_from_peers(&disk, store, 0);
}

#[test]
fn any_missing_log_file_but_the_spare_is_reported() {
    for file in 0..Disk::with(&CHAIN[..8]).files(".log").len() - 1 {
        let disk = Disk::with(&CHAIN[..8]);
        fs::remove_file(&disk.files(".log")[file]).unwrap();
        let store = disk.open();
        assert!(damage_found(&store) > 0, "{file}");
        restore_from_peers(&disk, store, 0);
    }
}

#[test]
fn the_block_of_a_newest_batch_that_is_dropped_is_kept() {
    let disk = Disk::with(&CHAIN[..9]);
    (0..3).for_each(|_| drop(disk.open()));
    disk.flip_in(&CHAIN[8].certified.to_bytes());
    let recovered = disk.open().recovered;
    assert_eq!(recovered.certified.as_ref().and_then(|it| it.whole()), Some(&CHAIN[7]));
    assert_eq!(bodies(&recovered.bodies), bodies(&[body(&CHAIN[8]).0]));
}

#[test]
fn an_owner_that_needs_only_the_header_keeps_a_damaged_newest_batch() {
    let disk = Disk::with(&CHAIN[..9]);
    disk.flip_in(&CHAIN[8].certified.to_bytes());
    let options = Options { resumes_from: ResumesFrom::Header, ..options() };
    let store = Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap();
    assert_eq!(store.reader.header(Height(9)).unwrap().as_ref(), Some(CHAIN[8].header()));
    assert!(store.writer.repairer().wants(Height(9)));
    restore_from_peers(&disk, store, 0);
}

#[test]
fn a_log_that_ends_before_what_its_pruning_relied_on_says_how_far_to_fetch() {
    let disk = Disk::with(&CHAIN);
    disk.open().reader.prune_unproved(Height(40), 11_000, u64::MAX);
    disk.files(".log").iter().rev().take(6).for_each(|path| fs::remove_file(path).unwrap());
    let store = disk.open();
    assert!(store.reader.heights().unwrap().end().0 < 40);
    assert_eq!(store.recovered.floor, Height(40));
    restore_from_peers(&disk, store, 10);
}

#[test]
fn the_scrubber_finds_damage_that_nobody_reads() {
    let disk = Disk::with(&CHAIN);
    let options = Options { scrub_period: Duration::ZERO, run_ids: usize::MAX, ..options() };
    let store = Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap();
    let derived = [disk.files(".ids").remove(0), disk.file("manifest"), disk.file("manifest.copy")];
    for path in derived {
        let intact = fs::read(&path).unwrap();
        edit(&path, |bytes| bytes[40] ^= 1);
        wait_until(|| fs::read(&path).unwrap() == intact);
    }
    disk.flip_in(payload(&CHAIN[5]));
    wait_until(|| store.writer.repairer().wants(Height(6)));
}

#[test]
fn the_writer_leaves_a_file_that_is_deleted_under_it() {
    let disk = Disk::new();
    let mut store = disk.open();
    fs::remove_file(disk.file("000000000001.log")).unwrap();
    store.writer.commit(&write(vec![Record::Body(body(&CHAIN[0]).0)])).unwrap();
    drop(store);
    assert_eq!(disk.open().recovered.bodies.len(), 1);
}

/// No later header names the newest batch, so the store must remember where a repair can begin.
#[test]
fn a_running_store_whose_log_files_are_all_lost_can_be_repaired() {
    for has_written_since_start in [false, true] {
        let disk = Disk::with(&CHAIN[..10]);
        let mut store = disk.open();
        let held = &CHAIN[..if has_written_since_start { 12 } else { 10 }];
        append(&mut store, &held[10..]);
        disk.files(".log").iter().for_each(|path| edit(path, |bytes| bytes.fill(0)));
        for batch in held.iter().rev() {
            let height = batch.header().height;
            assert!(matches!(store.reader.batch(height), Err(Error::Damaged(_))), "{height}");
            assert!(store.writer.repairer().repair(batch).unwrap(), "{height} was not taken");
            assert_eq!(store.reader.batch(height).unwrap().as_ref(), Some(batch));
        }
    }
}
