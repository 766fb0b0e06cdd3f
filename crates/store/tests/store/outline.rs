//! A store whose owner keeps an outline goes on without any of its batches (W17).

use std::{
    fs,
    ops::Range,
    time::{Duration, Instant},
};

use larkspur_chain::{Record, Source};
use larkspur_proof::{Batch, Height, Transaction};
use larkspur_store::{Opening, Options, Outline, Store};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::support::*;

fn last_expiry_ms(batch: &Batch) -> u64 {
    ids_of(batch).map(|(id, _)| id.expiry_ms()).max().unwrap_or(0)
}

fn open(disk: &Disk, batches: &[Batch]) -> Store {
    let expiries = Vec::from_iter(batches.iter().map(last_expiry_ms));
    let outline = Outline {
        newest: Height(batches.len() as u64),
        last_expiry_ms: Box::new(move |height| Ok(expiries[height.0 as usize - 1])),
    };
    let opening = Opening::begin(disk.path(), &FIXTURE.committee, options()).unwrap();
    opening.finish(Some(outline)).unwrap()
}

/// Deletes a file of batches or ids, or zeroes a block of it.
fn strike(disk: &Disk, rng: &mut StdRng) {
    let files = [".log", ".ids", ".batch"].map(|suffix| disk.files(suffix)).concat();
    let Some(path) = files.choose(rng) else { return };
    if rng.random() {
        return fs::remove_file(path).unwrap();
    }
    edit(path, |bytes| {
        let block = rng.random_range(0..=bytes.len() / 4096);
        bytes.chunks_mut(4096).nth(block).unwrap_or_default().fill(0);
    });
}

/// Offers a copy of each batch, after a read that finds any damage.
fn offer(store: &Store, copies: &[Batch]) {
    for batch in copies {
        _ = store.reader.batch(batch.header().height);
        store.writer.repairer().repair_as(batch, batch.header().digest()).unwrap();
    }
}

/// Others hold only the last five batches, which have every id that expires as late as the next's.
#[test]
fn whatever_is_lost_it_denies_no_id_and_takes_the_next_batch() {
    for seed in 0..12 {
        println!("seed {seed}");
        let (disk, rng) = (Disk::new(), &mut StdRng::seed_from_u64(seed));
        for end in (0..CHAIN.len()).step_by(5) {
            let (past, next) = (&CHAIN[..end], &CHAIN[end..end + 5]);
            let (pruned, held) = past.split_at(end.saturating_sub(5));
            let mut store = open(&disk, past);
            offer(&store, held);
            let latest_pruned_ms = pruned.iter().map(last_expiry_ms).max().unwrap_or(0);
            let absent = transaction(u64::MAX, latest_pruned_ms + 1);
            wait_until(|| {
                offer(&store, held);
                matches!(store.ids.get(absent.id()), Ok(None))
            });
            for (id, index) in past.iter().flat_map(ids_of) {
                assert!(store.ids.get(id).ok().is_none_or(|found| found == Some(index)));
            }
            for (id, _) in next.iter().flat_map(ids_of) {
                wait_until(|| {
                    offer(&store, held);
                    matches!(store.ids.get(id), Ok(None))
                });
            }
            append(&mut store, next);
            drop(store);
            (0..rng.random_range(0..4)).for_each(|_| strike(&disk, rng));
        }
        let store = open(&disk, &CHAIN);
        offer(&store, &CHAIN);
        for (id, index) in CHAIN.iter().flat_map(ids_of) {
            wait_until(|| store.ids.get(id).is_ok());
            assert_eq!(store.ids.get(id).unwrap(), Some(index));
        }
    }
}

#[test]
fn of_a_group_of_repairs_it_takes_each_wanted_batch_once_although_one_fails() {
    let (disk, batches) = (Disk::new(), &CHAIN[..10]);
    let store = open(&disk, batches);
    let repairer = store.writer.repairer();
    assert_eq!(repairer.repair_all(&[&batches[..3], &batches[1..4]].concat()).unwrap(), 4);
    let obstacle = disk.file("000000000007.batch.next");
    fs::create_dir(&obstacle).unwrap();
    assert!(repairer.repair_all(batches).is_err());
    assert_eq!((repairer.missing_batches(), repairer.wants(Height(7))), (1, true));
    fs::remove_dir(obstacle).unwrap();
    assert_eq!(repairer.repair_all(&CHAIN).unwrap(), 1);
    drop((store, repairer));

    let store = open(&disk, batches);
    for batch in batches {
        assert_eq!(store.reader.batch(batch.header().height).unwrap().as_ref(), Some(batch));
        ids_of(batch).for_each(|(id, index)| assert_eq!(store.ids.get(id).unwrap(), Some(index)));
    }
}

/// Returns the store once it has done so, and a transaction of that batch.
fn rebuild_runs_without_first_batch(disk: &Disk) -> (Store, &'static Transaction) {
    let lost = &CHAIN[0].entries.transactions()[0];
    disk.flip_in(&lost.id().hash().0[..16]);
    disk.flip_in(lost.bytes());
    disk.files(".ids").iter().for_each(|run| fs::remove_file(run).unwrap());

    let store = open(disk, &CHAIN);
    let later = transaction(u64::MAX, last_expiry_ms(&CHAIN[0]) + 1);
    wait_until(|| matches!(store.ids.get(later.id()), Ok(None)));
    (store, lost)
}

#[test]
fn a_damaged_run_is_rebuilt_without_a_batch_that_nobody_can_repair() {
    let disk = Disk::new();
    append(&mut open(&disk, &[]), &CHAIN);
    let (store, lost) = rebuild_runs_without_first_batch(&disk);
    assert!(store.ids.get(lost.id()).is_err());
    offer(&store, &CHAIN[..1]);
    assert_eq!(store.ids.get(lost.id()).unwrap(), Some(0));
    drop(store);
    assert_eq!(open(&disk, &CHAIN).ids.get(lost.id()).unwrap(), Some(0));
}

/// Runs are written while some batches are lost. Ids that stayed in memory would need no run.
#[test]
fn the_ids_of_repaired_batches_join_the_runs_that_were_written_without_them() {
    let half = CHAIN.len() / 2;
    for lost in [0..3, 2..half, 0..CHAIN.len() - 1] {
        let disk = Disk::new();
        append(&mut open(&disk, &[]), &CHAIN[..lost.start]);
        let mut store = open(&disk, &CHAIN[..lost.end]);
        for batch in &CHAIN[lost.end..] {
            store.ids.add(batch.header(), &batch.entries);
            let records =
                vec![Record::Batch(uncertified(batch), Source::Inline), certificate(batch)];
            store.writer.commit(&write(records)).unwrap();
        }
        drop(store);
        let assert_has_all = |store: &Store| {
            for (id, index) in CHAIN.iter().flat_map(ids_of) {
                assert_eq!(store.ids.get(id).unwrap(), Some(index));
            }
        };
        let runs =
            || Vec::from_iter(disk.files(".ids").iter().flat_map(|it| fs::read(it).unwrap()));
        // A slot is two words of the hash, the second of the expiry, and the index.
        let (id, index) = CHAIN[lost.clone()].iter().flat_map(ids_of).next().unwrap();
        let slot_end = [id.expiry_ms() / 1_000, index].map(u64::to_be_bytes).concat();
        let is_in_a_run =
            || runs().chunks(32).any(|it| it[..16] != [0; 16] && it[16..] == slot_end);
        assert!(!is_in_a_run());

        let store = open(&disk, &CHAIN);
        offer(&store, &CHAIN[lost]);
        assert_has_all(&store);
        drop(store);
        assert!(is_in_a_run(), "the ids stay in memory");
        assert_has_all(&open(&disk, &CHAIN));
        disk.files(".ids").iter().for_each(|run| fs::remove_file(run).unwrap());
        assert_has_all(&open(&disk, &CHAIN));
    }
}

/// One long-lived transaction in a lost batch makes the store ask about every id for a lifetime.
#[test]
fn look_ups_keep_up_however_many_batches_are_lost() {
    const LOST: u64 = 200_000;
    let last_expiry_ms = |height: Height| Ok(if height.0 == LOST { 2 * LOST } else { height.0 });
    let outline = Outline { newest: Height(LOST), last_expiry_ms: Box::new(last_expiry_ms) };
    let disk = Disk::new();
    let opening = Opening::begin(disk.path(), &FIXTURE.committee, options()).unwrap();
    let store = opening.finish(Some(outline)).unwrap();
    let [unknown, absent] = [0, 1].map(|ms| transaction(0, 2 * LOST + ms));
    assert!(store.ids.get(unknown.id()).is_err());
    // These take a tenth of a second, or many minutes if each goes through the lost batches.
    let deadline = Instant::now() + Duration::from_secs(30);
    for _ in 0..LOST {
        assert_eq!(store.ids.get(absent.id()).unwrap(), None);
        assert!(Instant::now() < deadline);
    }
}

#[test]
fn an_old_manifest_does_not_vouch_for_a_run_that_was_rebuilt_without_a_batch() {
    let disk = Disk::new();
    append(&mut open(&disk, &[]), &CHAIN);
    let old = fs::read(disk.file("manifest")).unwrap();
    let (store, lost) = rebuild_runs_without_first_batch(&disk);
    drop(store);

    fs::write(disk.file("manifest"), old).unwrap();
    fs::remove_file(disk.file("manifest.copy")).unwrap();
    let store = open(&disk, &CHAIN);
    assert!(store.ids.get(lost.id()).is_err());
    offer(&store, &CHAIN[..1]);
    wait_until(|| store.ids.get(lost.id()).is_ok());
    assert_eq!(store.ids.get(lost.id()).unwrap(), Some(0));
}

/// The holes that are found in an old file of batches 1 to 3, of which `damaged` are damaged and
/// the last of those has been replaced, after `change`.
fn holes_found(damaged: Range<usize>, change: fn(&Disk)) -> Option<(Height, u8)> {
    // Each start begins a file, and the scrubber gets no further than the newest batch.
    let (disk, options) = (Disk::new(), Options { scrub_bytes_per_s: 1, ..Options::default() });
    let open = || Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap();
    CHAIN[..12].chunks(3).for_each(|batches| append(&mut open(), batches));
    for batch in &CHAIN[damaged.clone()] {
        disk.flip_in(batch.entries.transactions()[0].bytes());
    }
    offer(&open(), &CHAIN[damaged.end - 1..damaged.end]);
    change(&disk);
    let store = open();
    store.reader.find_holes();
    store.writer.repairer().wanted(Height(u64::MAX), 9)
}

/// As after a start that was stopped when it had filled the end of a hole.
#[test]
fn a_replaced_batch_does_not_hide_the_rest_of_a_hole() {
    assert_eq!(holes_found(1..3, |_| {}), Some((Height(2), 1)));
}

#[test]
fn a_copy_that_lacks_a_replacement_does_not_pass_as_whole() {
    let found = holes_found(1..2, |disk| fs::remove_file(&disk.files(".batch")[0]).unwrap());
    assert!(found.is_some(), "the copy passes as whole");
}

/// The first start is stopped before it has filled the hole.
#[test]
fn a_replacement_that_was_cut_short_is_missed_by_every_start() {
    let found = holes_found(1..2, |disk| {
        edit(&disk.files(".batch")[0], |bytes| bytes.truncate(100));
        let options = Options { scrub_bytes_per_s: 1, ..Options::default() };
        Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap();
    });
    assert_eq!(found, Some((Height(2), 1)));
}
