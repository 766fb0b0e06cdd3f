//! The trees that prove one entry without a read of its batch (W25).

use std::fs;

use larkspur_chain::IdIndex;
use larkspur_proof::{Batch, Height, Position, Round, codec::Codec};
use larkspur_store::{ProvedEntry, Store, Trees};

use crate::support::{CHAIN, Disk, FIXTURE, append, edit, repair, transaction, wait_until};

/// Batches of these sizes, a millisecond apart.
fn batches(counts: impl IntoIterator<Item = u64>) -> Vec<Batch> {
    let mut log = FIXTURE.log();
    let batch =
        |(count, ms)| log.append(ms, (0..count).map(|salt| transaction(salt, ms * 1000)).collect());
    counts.into_iter().zip(1..).map(batch).collect()
}

/// The trees of `store`, once it has those of `batches`.
fn with_trees(store: &Store, batches: &[Batch]) -> Trees {
    let trees = Trees::new(&store.reader);
    batches.iter().rev().for_each(|batch| trees.add(batch).unwrap());
    trees
}

/// How many of a batch's entries have a subtree. Each must give the batch's own proof.
fn proved(trees: &Trees, batch: &Batch) -> u32 {
    let header = batch.header();
    let subtrees = (0..header.count)
        .filter_map(|entry| Some((entry, trees.subtree(header.first_index + u64::from(entry))?)));
    let checked = subtrees.inspect(|(entry, subtree)| {
        assert_eq!(subtree.certified, batch.certified);
        assert_eq!(subtree.path(*entry), batch.entries.tree().path(*entry as usize));
    });
    checked.count() as u32
}

#[track_caller]
fn assert_found(trees: &Trees, batch: &Batch, entry: u32) {
    let (header, expected) = (batch.header(), ProvedEntry::of(batch, entry));
    assert_eq!(trees.entry(header.first_index + u64::from(entry)).unwrap(), expected);
    assert_eq!(trees.entry_at(header.first.plus(entry)).unwrap(), expected);
}

#[test]
fn every_entry_is_proved_in_any_order_and_after_a_restart() {
    let mut batches = batches([1, 0, 63, 64, 65, 7, 129, 192, 257, 1_000]);
    let (disk, left_out) = (Disk::with(&batches), batches.remove(5));
    let check = |trees: Trees| {
        batches.iter().for_each(|batch| assert_eq!(proved(&trees, batch), batch.header().count));
        assert_eq!(proved(&trees, &left_out), 0);
    };
    check(with_trees(&disk.open(), &batches));
    check(Trees::new(&disk.open().reader));
}

#[test]
fn a_look_up_stores_the_tree_that_it_lacked() {
    let disk = Disk::with(&CHAIN);
    let store = disk.open();
    let trees = Trees::new(&store.reader);
    for batch in CHAIN.iter() {
        (0..batch.header().count).for_each(|entry| assert_found(&trees, batch, entry));
        assert_eq!(proved(&trees, batch), batch.header().count);
    }
    let last = CHAIN[39].header();
    assert_eq!(trees.entry(last.end_index()).unwrap(), None);
    assert_eq!(trees.entry_at(last.end()).unwrap(), None);
    assert_eq!(trees.entry_at(Position { round: Round(1), offset: 0 }).unwrap(), None);
}

#[test]
fn a_damaged_transaction_is_never_served_and_costs_no_other() {
    let batches = batches([70, 3]);
    let victim = &batches[0].entries.transactions()[40];
    // In the salt, and in the signature, which no id covers.
    for at in [55, victim.bytes().len() - 1] {
        let disk = Disk::with(&batches);
        let store = disk.open();
        let trees = with_trees(&store, &batches);
        // Or else the scrubber may find the damage first.
        wait_until(|| store.writer.repairer().is_scrubbed());
        for path in disk.files(".log") {
            let file = fs::read(&path).unwrap();
            let found = file.windows(victim.bytes().len()).position(|it| it == victim.bytes());
            found.inspect(|start| edit(&path, |bytes| bytes[start + at] ^= 1));
        }
        assert_found(&trees, &batches[0], 41);
        assert_eq!(store.writer.repairer().missing_batches(), 0);
        assert!(trees.entry(40).is_err());
        assert_eq!(store.writer.repairer().missing_batches(), 1);

        repair(&store, &batches);
        assert_found(&trees, &batches[0], 40);
        // The tree now points into the replacement, of which only that transaction is read.
        edit(&disk.files(".batch")[0], |bytes| bytes[100] ^= 1);
        assert_found(&trees, &batches[0], 40);
    }
}

#[test]
fn damage_anywhere_reads_as_absent_until_the_tree_is_added_again() {
    let batches = batches([65]);
    let (disk, batch) = (Disk::with(&batches), &batches[0]);
    let store = disk.open();
    let trees = with_trees(&store, &batches);
    let path = &disk.files(".trees")[0];
    let written = fs::read(path).unwrap();
    for at in (0..written.len()).filter(|&at| written[at] != 0).step_by(5) {
        edit(path, |bytes| bytes[at] ^= 1);
        assert!(proved(&trees, batch) < 65, "at {at}");
        edit(path, |bytes| bytes[at] ^= 1);
    }
    edit(path, |bytes| _ = bytes.pop());
    assert_eq!(proved(&trees, batch), 64);
    trees.add(batch).unwrap();
    assert_eq!(proved(&trees, batch), 65);
}

#[test]
fn the_trees_of_another_store_are_not_used() {
    let batches = batches([3]);
    let [ours, theirs] = [Disk::with(&batches), Disk::with(&batches)];
    let store = ours.open();
    with_trees(&theirs.open(), &batches);
    fs::copy(&theirs.files(".trees")[0], ours.file("000000000000.trees")).unwrap();
    assert_eq!(proved(&Trees::new(&store.reader), &batches[0]), 0);
}

#[test]
fn the_trees_of_a_log_that_was_cut_off_do_not_answer_for_its_successor() {
    let (lost, next) = (batches([5, 5]), batches([5, 6]));
    let disk = Disk::with(&lost);
    with_trees(&disk.open(), &lost);
    Store::set_aside(disk.path()).unwrap();
    let mut store = disk.open();
    append(&mut store, &next);
    assert_found(&Trees::new(&store.reader), &next[1], 0);
}

#[test]
fn a_batch_may_span_two_files_and_a_file_goes_with_its_last_batch() {
    let mut log = FIXTURE.log();
    log.last.first_index = (1 << 18) - 100;
    let batch =
        |ms: u64| log.append(ms * 1000, (0..70).map(|it| transaction(it, ms * 1000)).collect());
    let batches = Vec::from_iter((1..=12).map(batch));
    let disk = Disk::with(&batches);
    let store = disk.open();
    let trees = with_trees(&store, &batches);
    assert_eq!((disk.files(".trees").len(), proved(&trees, &batches[1])), (2, 70));

    store.ids.may_forget_before(6_000);
    store.reader.prune_unproved(Height(12), 6_000, 6_000);
    wait_until(|| disk.files(".trees").len() == 1);
    assert_eq!((proved(&trees, &batches[1]), proved(&trees, &batches[6])), (0, 70));
}

fn tree_bytes(disk: &Disk) -> u64 {
    disk.files(".trees").iter().map(|path| fs::metadata(path).unwrap().len()).sum()
}

/// Such a certificate has over 10 kB. The file's table of pointers takes 1 MiB.
#[test]
fn an_ml_dsa_tree_is_written_once_and_has_its_certificate_once() {
    let mut log = FIXTURE.with_ml_dsa().log();
    let batch = log.append(1, (0..1_000).map(|salt| transaction(salt, 1_000)).collect());
    let disk = Disk::with(std::slice::from_ref(&batch));
    let store = disk.open();
    let trees = with_trees(&store, std::slice::from_ref(&batch));
    let written = tree_bytes(&disk);
    (0..1_000).step_by(50).for_each(|entry| assert_found(&trees, &batch, entry));
    assert_eq!(tree_bytes(&disk), written, "look-ups have written");
    assert_eq!(proved(&trees, &batch), 1_000);
    let expected = (1 << 20) + 57 * 1_000 + batch.certified.to_bytes().len() as u64;
    assert!(written <= expected, "{written} bytes");
}

/// Look-ups that all found a tree missing each go on to add it.
#[test]
fn a_tree_that_is_stored_is_not_added_again() {
    let batches = batches([200]);
    let disk = Disk::with(&batches);
    let store = disk.open();
    with_trees(&store, &batches);
    let written = tree_bytes(&disk);
    with_trees(&store, &batches);
    assert_eq!(tree_bytes(&disk), written);
}
