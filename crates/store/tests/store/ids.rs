//! Ids, as they move from memory to runs, through restarts, and out.

use std::fs;

use larkspur_chain::{BareEntries, IdIndex, Record, Source};
use larkspur_proof::{Batch, Entries, Height, Position, Round, Transaction, fixtures::Log};
use larkspur_store::{Error, Options, Store};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::support::*;

fn assert_known(store: &mut Store, batches: &[Batch]) {
    for (id, index) in batches.iter().flat_map(ids_of) {
        assert_eq!(store.ids.get(id).unwrap(), Some(index));
        assert_eq!(store.ids.claim(id, 0), Ok(false));
    }
}

/// The first batch of the next segment.
fn forced(log: &mut Log, transactions: Vec<Transaction>, voids: Vec<u32>) -> Batch {
    let first = Position { round: Round(log.last.round().0 + 1), offset: 0 };
    log.append_with(log.last.log_time_ms + 1000, Entries::new(transactions, voids), |header| {
        (header.first, header.forced) = (first, header.count);
    })
}

fn idle(log: &mut Log, batches: usize) -> Vec<Batch> {
    (0..batches).map(|_| log.append(log.last.log_time_ms + 1000, Vec::new())).collect()
}

/// A disk on which 2,000 ids, many pages of them, have expired and are only in a run.
fn flushed() -> (Disk, Log, Vec<Batch>) {
    let mut log = FIXTURE.log();
    let mut batches = vec![log.append(1000, (0..2000).map(|n| transaction(n, 1000 + n)).collect())];
    batches.extend(idle(&mut log, 10));
    let disk = Disk::with(&batches);
    assert!(!disk.files(".ids").is_empty());
    (disk, log, batches)
}

#[test]
fn an_id_is_known_at_every_moment_of_its_move_to_disk() {
    let disk = Disk::new();
    let mut store = disk.open();
    for end in 1..=CHAIN.len() {
        append(&mut store, &CHAIN[end - 1..end]);
        assert_known(&mut store, &CHAIN[..end]);
    }
    drop(store);
    assert_known(&mut disk.open(), &CHAIN);
}

#[test]
fn a_run_has_its_ids_and_no_others() {
    let (disk, _, batches) = flushed();
    let mut store = disk.open();
    assert_known(&mut store, &batches);
    for salt in 2000..4000 {
        assert_eq!(store.ids.get(transaction(salt, salt - 1000).id()).unwrap(), None);
    }
}

#[test]
fn many_ids_at_once_are_found_in_memory_and_in_runs_and_looking_claims_none() {
    let (disk, log, _) = flushed();
    let (store, first_index) = (disk.open(), log.last.end_index());
    let (in_run, late, live) =
        (transaction(5, 1005), transaction(9999, 1005), transaction(0, 99_000));
    let ids = [in_run.id(), late.id(), live.id()];
    assert_eq!(store.ids.are_known(&ids), Ok(vec![true, false, false]));

    let entries = Entries::new(vec![in_run.clone(), late.clone(), live.clone()], vec![0]);
    assert_eq!(store.ids.claim_all(first_index, &BareEntries::of(&entries)), Ok(true));
    assert_eq!(store.ids.are_known(&ids), Ok(vec![true; 3]));
    assert_eq!(store.ids.get(live.id()).unwrap(), Some(first_index + 2));
    for known in [in_run, late, live] {
        assert_eq!(
            store.ids.claim_all(0, &BareEntries::of(&Entries::new(vec![known], Vec::new()))),
            Ok(false)
        );
    }
}

#[test]
fn a_forced_id_joins_a_flushed_second_and_a_void_slot_changes_nothing() {
    let (disk, mut log, mut batches) = flushed();
    batches.push(forced(&mut log, vec![transaction(5, 1005), transaction(9999, 1005)], vec![0]));
    append(&mut disk.open(), &batches[11..]);
    assert_known(&mut disk.open(), &batches);

    let mut store = disk.open();
    append(&mut store, &idle(&mut log, 10));
    store.reader.prune_unproved(log.last.height, u64::MAX, u64::MAX);
    drop(store);
    let mut store = disk.open();
    assert_eq!(store.reader.batch(Height(12)).unwrap(), None);
    assert_known(&mut store, &batches);
}

#[test]
fn a_claim_whose_batch_was_never_committed_is_gone_after_a_restart() {
    let (disk, mut log, _) = flushed();
    let runs = disk.files(".ids").len();
    let last = log.append(20_000, vec![transaction(7777, 20_000)]);
    let later = log.append(30_000, Vec::new());
    let from_the_future = transaction(9999, 1500);

    let mut store = disk.open();
    assert_eq!(store.ids.claim(from_the_future.id(), log.last.end_index()), Ok(true));
    append(&mut store, &[last, later]);
    drop(store);
    assert!(disk.files(".ids").len() > runs);
    assert_eq!(disk.open().ids.get(from_the_future.id()).unwrap(), None);
}

#[test]
fn ids_go_only_when_permission_to_forget_is_durable_and_their_batches_are_pruned() {
    let (disk, mut log, batches) = flushed();
    let mut next =
        || [log.append(log.last.log_time_ms + 1, vec![transaction(log.last.log_time_ms, 99_000)])];

    let mut store = disk.open();
    store.ids.may_forget_before(10_000);
    append(&mut store, &next());
    drop(store);
    assert_known(&mut disk.open(), &batches);

    let store = disk.open();
    store.reader.prune_unproved(Height(11), u64::MAX, u64::MAX);
    store.ids.may_forget_before(10_000);
    drop(store);
    let mut store = disk.open();
    assert_eq!(store.reader.batch(Height(1)).unwrap(), None);
    assert_known(&mut store, &batches);

    store.ids.may_forget_before(2999);
    append(&mut store, &next());
    drop(store);
    let mut store = disk.open();
    assert_eq!(store.ids.get(transaction(1999, 2999).id()).unwrap(), Some(1999));

    store.ids.may_forget_before(3000);
    append(&mut store, &next());
    drop(store);
    assert!(disk.files(".ids").is_empty());
    assert_eq!(disk.open().ids.get(transaction(1999, 2999).id()).unwrap(), None);
}

/// As a watcher does it. The newest permission is then never the durable one.
#[test]
fn ids_go_though_every_commit_is_followed_by_new_permission_to_forget() {
    let (disk, mut log, _) = flushed();
    let mut store = disk.open();
    store.reader.prune_unproved(Height(11), u64::MAX, u64::MAX);
    wait_until(|| {
        let log_time_ms = log.last.log_time_ms + 1;
        let batch = log.append(log_time_ms, vec![transaction(log_time_ms, u64::MAX)]);
        claim(&mut store, &batch);
        let records = vec![Record::Batch(uncertified(&batch), Source::Inline), certificate(&batch)];
        store.writer.commit(&write(records)).unwrap();
        store.ids.may_forget_before(log_time_ms);
        store.ids.get(transaction(1999, 2999).id()).unwrap().is_none()
    });
}

fn damage_runs(disk: &Disk) {
    for run in disk.files(".ids") {
        edit(&run, |bytes| bytes.chunks_mut(4096).for_each(|page| page[40] ^= 1));
    }
}

#[test]
fn a_damaged_or_lost_run_is_rebuilt_exactly() {
    let (disk, _, batches) = flushed();
    let runs = || disk.files(".ids").iter().map(|it| fs::read(it).unwrap()).collect::<Vec<_>>();
    let intact = runs();
    damage_runs(&disk);
    assert_known(&mut disk.open(), &batches);
    assert!(runs() == intact);

    disk.files(".ids").iter().for_each(|run| fs::remove_file(run).unwrap());
    assert!(disk.open().ids.is_complete());
    assert!(runs() == intact);
}

#[test]
fn a_run_whose_batches_are_partly_pruned_is_rebuilt_from_the_rest() {
    let disk = Disk::new();
    let options = Options { run_ids: 100, ..options() };
    append(&mut Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap(), &CHAIN);
    disk.open().reader.prune_unproved(Height(10), u64::MAX, u64::MAX);
    damage_runs(&disk);
    let mut store = disk.open();
    assert_known(&mut store, &CHAIN[10..]);
    assert!(damage_found(&store) > 0);
}

#[test]
fn a_run_whose_batch_is_damaged_too_denies_no_id_and_waits_for_the_repair() {
    let (disk, _, batches) = flushed();
    let id = *transaction(5, 1005).id();
    damage_runs(&disk);
    disk.flip_in(&id.hash().0[..16]);
    // Without its transactions, the list of ids cannot be recomputed.
    disk.flip_in(transaction(5, 1005).bytes());
    assert!(disk.open().ids.claim(&id, 2000).is_err());

    let mut store = disk.open();
    assert!(!store.ids.is_complete());
    assert!(matches!(store.ids.get(&id), Err(Error::Damaged(_))));
    repair(&store, &batches);
    wait_until(|| store.ids.is_complete());
    assert_known(&mut store, &batches);
}

#[test]
fn a_batch_whose_unexpired_ids_are_damaged_denies_no_id_and_waits_for_the_repair() {
    let mut log = FIXTURE.log();
    let mut batches = vec![log.append(1000, vec![transaction(1, 99_000)])];
    batches.extend(idle(&mut log, 10));
    let (disk, id) = (Disk::with(&batches), *transaction(1, 99_000).id());
    disk.flip_in(&id.hash().0[..16]);
    // Without its transactions, the list of ids cannot be recomputed.
    disk.flip_in(transaction(1, 99_000).bytes());

    let mut store = disk.open();
    assert!(!store.ids.is_complete());
    assert!(store.ids.claim(&id, 1).is_err());
    assert!(matches!(store.ids.get(&id), Err(Error::Damaged(_))));
    repair(&store, &batches);
    assert!(store.ids.is_complete());
    assert_known(&mut store, &batches);
    drop(store);
    assert_known(&mut disk.open(), &batches);
}

/// A member neither votes nor serves while it may lack an id that can still be claimed (R9).
#[test]
fn a_member_does_not_wait_for_a_damaged_batch_whose_ids_may_be_forgotten() {
    let (mut log, old) = (FIXTURE.log(), transaction(1, 5_000));
    let mut batches = vec![log.append(1000, vec![old.clone()])];
    batches.extend(idle(&mut log, 2));
    let disk = Disk::with(&batches);
    disk.flip_in(&old.id().hash().0[..16]);
    disk.flip_in(old.bytes());

    let mut store = disk.open();
    append(&mut store, &idle(&mut log, 20));
    store.ids.may_forget_before(20_000);
    append(&mut store, &[log.append(30_000, vec![transaction(2, 99_000)])]);
    drop(store);
    let store = disk.open();
    store.ids.may_forget_before(20_000);
    assert!(store.ids.is_complete_from(20_000), "it waits for ids that it may forget");
    assert_eq!([5_999, 6_000].map(|ms| store.ids.is_complete_from(ms)), [false, true]);
    assert!(store.ids.claim(old.id(), 2).is_err(), "it denies an id that it cannot read");

    // Pruning waits only while one of those ids could be claimed again.
    store.reader.prune_unproved(Height(20), u64::MAX, 5_999);
    drop(store);
    let store = disk.open();
    assert_eq!(*store.reader.heights().unwrap().start(), Height(1));
    store.reader.prune_unproved(Height(20), u64::MAX, 6_000);
    wait_until(|| store.ids.is_complete());
    assert!(*store.reader.heights().unwrap().start() > Height(1));
    assert_eq!(store.writer.repairer().missing_batches(), 0);
}

/// The run also has an id that the ledger may still force, so it must be rebuilt without the batch.
#[test]
fn a_damaged_run_does_not_wait_for_a_damaged_batch_whose_ids_may_be_forgotten() {
    let (mut log, old, recent) = (FIXTURE.log(), transaction(1, 1_000), transaction(2, 3_000));
    let mut batches = vec![log.append(1_000, vec![old.clone()])];
    batches.push(log.append(1_001, (2..2_000).map(|salt| transaction(salt, 3_000)).collect()));
    batches.push(log.append(9_000, Vec::new()));
    batches.extend(idle(&mut log, 10));
    let disk = Disk::with(&batches);
    assert_eq!(disk.files(".ids").len(), 1);
    damage_runs(&disk);
    disk.flip_in(&old.id().hash().0[..16]);
    disk.flip_in(old.bytes());

    let mut store = disk.open();
    assert_ne!(store.ids.claim(recent.id(), 0), Ok(true));
    wait_until(|| store.ids.is_complete_from(2_000));
    assert_known(&mut store, &batches[1..]);
    assert!(!store.ids.is_complete_from(1_999) && store.ids.claim(old.id(), 0).is_err());
}

/// Damages the ids and a transaction of one of these batches, or deletes its file. It does nothing if
/// that batch is empty, pruned or damaged already.
fn damage_a_batch(disk: &Disk, batches: &[Batch], rng: &mut StdRng) {
    let Some(victim) = batches.choose(rng).unwrap().entries.transactions().first() else { return };
    let hash = victim.id().hash();
    let parts = [&hash.0[..16], victim.bytes()];
    let is_in =
        |file: &[u8]| parts.iter().all(|part| file.windows(part.len()).any(|it| it == *part));
    match disk.files(".log").into_iter().find(|path| is_in(&fs::read(path).unwrap())) {
        Some(path) if path != disk.newest_log() && rng.random_bool(0.3) => {
            fs::remove_file(path).unwrap();
        }
        Some(_) => parts.iter().for_each(|part| disk.flip_in(part)),
        None => {}
    }
}

/// Damage is repaired only while the index asks for that (R9), so old damage stays until it is pruned.
#[test]
fn no_mix_of_damage_and_pruning_hides_an_id_that_can_still_be_claimed() {
    let (mut went_on_despite_damage, mut has_pruned) = (false, false);
    for seed in 0..20 {
        let (disk, rng) = (Disk::with(&CHAIN[..8]), &mut StdRng::seed_from_u64(seed));
        let mut closed_ms = 0;
        for end in (8..CHAIN.len()).step_by(4) {
            let written = &CHAIN[..end];
            damage_a_batch(&disk, &written[end - 8..end - 1], rng);
            if rng.random_bool(0.6) {
                damage_runs(&disk);
            }
            let mut store = disk.open();
            closed_ms = rng.random_range(closed_ms..=end as u64 * 1_000);
            store.ids.may_forget_before(closed_ms);
            if rng.random_bool(0.5) {
                store.reader.prune_unproved(Height(end as u64), u64::MAX, closed_ms);
            }
            let oldest = || *store.reader.heights().unwrap().start();
            for batch in written {
                for (id, _) in ids_of(batch).filter(|(id, _)| matches!(store.ids.get(id), Ok(None)))
                {
                    let is_forgotten =
                        id.expiry_ms() < closed_ms && batch.header().height < oldest();
                    assert!(is_forgotten, "seed {seed} denies {id}");
                }
            }
            wait_until(|| {
                let may_grow = store.ids.is_complete_from(closed_ms);
                if !may_grow {
                    repair(&store, written);
                }
                may_grow
            });
            let ids = written.iter().flat_map(ids_of);
            for (id, index) in ids.filter(|(id, _)| id.expiry_ms() >= closed_ms) {
                assert_eq!(store.ids.get(id).ok(), Some(Some(index)), "seed {seed}, batch {end}");
            }
            went_on_despite_damage |= !store.ids.is_complete();
            has_pruned |= oldest() > Height(1);
            append(&mut store, &CHAIN[end..end + 4]);
        }
    }
    assert!(went_on_despite_damage && has_pruned);
}

/// The list is recomputed from the transactions, so not even a repair is needed.
#[test]
fn a_bad_bit_in_a_list_of_ids_alone_denies_no_id() {
    let mut log = FIXTURE.log();
    let mut unexpired = vec![log.append(1000, vec![transaction(5, 99_000)])];
    unexpired.extend(idle(&mut log, 10));
    let (with_run, _, expired) = flushed();
    damage_runs(&with_run);
    for (disk, batches) in [(with_run, expired), (Disk::with(&unexpired), unexpired)] {
        disk.flip_in(&batches[0].entries.transactions()[0].id().hash().0[..16]);
        let mut store = disk.open();
        assert!(store.ids.is_complete());
        assert_known(&mut store, &batches);
        assert!(store.writer.repairer().wants(Height(1)));
    }
}

#[test]
fn unknown_ids_hold_up_neither_later_ids_nor_runs_and_are_never_denied() {
    let mut log = FIXTURE.log();
    let mut batch = |second: u64| {
        log.append(second * 1000, (0..100).map(|n| transaction(n, second * 1000)).collect())
    };
    let batches: Vec<_> = (1..=12).map(&mut batch).collect();
    let disk = Disk::new();
    let options = Options { run_ids: usize::MAX, ..options() };
    append(
        &mut Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap(),
        &batches[..2],
    );
    let lost = transaction(99, 1000);
    disk.flip_in(&lost.id().hash().0[..16]);
    disk.flip_in(lost.bytes());

    append(&mut disk.open(), &batches[2..]);
    assert!(!disk.files(".ids").is_empty());
    damage_runs(&disk);
    let mut store = disk.open();
    assert_known(&mut store, &batches[1..]);
    assert!(matches!(store.ids.get(lost.id()), Err(Error::Damaged(_))));
    assert!(store.ids.claim(transaction(1000, 1999).id(), 0).is_err());

    repair(&store, &batches);
    assert_known(&mut store, &batches);
    drop(store);
    assert_known(&mut disk.open(), &batches);
    damage_runs(&disk);
    assert_known(&mut disk.open(), &batches);
}

/// Signed order (S6) asks only for ids that expire at or after log time.
#[test]
fn whole_ids_are_told_from_mistyped_ones_after_a_restart_and_after_a_repair() {
    let mut log = FIXTURE.log();
    let batches = [1, 2, 3].map(|salt| log.append(salt, vec![transaction(salt, 9_000)]));
    let assert_told = |store: &Store| {
        for (id, _) in batches.iter().flat_map(ids_of) {
            for byte in [7, 24, 39] {
                let mut mistyped = *id;
                mistyped.0[byte] ^= 1;
                assert_eq!(store.ids.are_known(&[id, &mistyped]), Ok(vec![true, true]));
                assert_eq!(store.ids.are_known_whole(&[id, &mistyped]), Ok(vec![true, false]));
            }
        }
    };
    let disk = Disk::new();
    let mut store = disk.open();
    append(&mut store, &batches);
    assert_told(&store);
    drop(store);
    assert_told(&disk.open());

    let (first, lost) = (&batches[0], batches[0].entries.slot(0).unwrap());
    disk.flip_in(&lost.id().0);
    disk.flip_in(lost.bytes());
    let store = disk.open();
    assert!(store.ids.are_known_whole(&[lost.id()]).is_err());
    assert!(store.writer.repairer().repair(first).unwrap());
    assert_told(&store);
    drop(store);
    assert_told(&disk.open());
}
