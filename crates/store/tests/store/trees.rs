//! The trees that are kept for repeats (W25).

use std::fs;

use larkspur_proof::Batch;
use larkspur_store::Trees;

use crate::support::{Disk, FIXTURE, edit, transaction};

/// Batches of these sizes, a millisecond apart.
fn batches(counts: impl IntoIterator<Item = u64>) -> Vec<Batch> {
    let mut log = FIXTURE.log();
    let batch =
        |(count, ms)| log.append(ms, (0..count).map(|salt| transaction(salt, ms)).collect());
    counts.into_iter().zip(1..).map(batch).collect()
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

#[test]
fn every_entry_is_proved_in_any_order_and_after_a_restart() {
    let (disk, mut batches) = (Disk::new(), batches([1, 0, 63, 64, 65, 7, 129, 192, 257, 1_000]));
    let left_out = batches.remove(5);
    let trees = Trees::new(&disk.open().reader);
    batches.iter().rev().for_each(|batch| trees.add(batch).unwrap());
    let check = |trees: Trees| {
        batches.iter().for_each(|batch| assert_eq!(proved(&trees, batch), batch.header().count));
        assert_eq!(proved(&trees, &left_out), 0);
    };
    check(trees);
    check(Trees::new(&disk.open().reader));
}

#[test]
fn damage_anywhere_reads_as_absent_until_the_tree_is_added_again() {
    let (disk, batch) = (Disk::new(), batches([65]).remove(0));
    let store = disk.open();
    Trees::new(&store.reader).add(&batch).unwrap();
    let path = &disk.files(".trees")[0];
    let written = fs::read(path).unwrap();
    for at in (0..written.len()).filter(|&at| written[at] != 0).step_by(5) {
        edit(path, |bytes| bytes[at] ^= 1);
        assert!(proved(&Trees::new(&store.reader), &batch) < 65, "at {at}");
        edit(path, |bytes| bytes[at] ^= 1);
    }
    edit(path, |bytes| _ = bytes.pop());
    let trees = Trees::new(&store.reader);
    assert_eq!(proved(&trees, &batch), 64);
    trees.add(&batch).unwrap();
    assert_eq!(proved(&Trees::new(&store.reader), &batch), 65);
}

#[test]
fn the_trees_of_another_store_are_not_used() {
    let ([ours, theirs], batch) = ([Disk::new(), Disk::new()], batches([3]).remove(0));
    let store = ours.open();
    Trees::new(&theirs.open().reader).add(&batch).unwrap();
    fs::copy(&theirs.files(".trees")[0], ours.file("000000000000.trees")).unwrap();
    assert_eq!(proved(&Trees::new(&store.reader), &batch), 0);
}

#[test]
fn a_file_goes_once_all_its_batches_are_too_old() {
    let (disk, batches) = (Disk::new(), batches([1; 1_030]));
    let trees = Trees::new(&disk.open().reader);
    batches.iter().for_each(|batch| trees.add(batch).unwrap());
    for (keep_from_ms, files, kept) in [(1_024, 2, 1_030), (1_025, 1, 6)] {
        trees.prune(keep_from_ms).unwrap();
        assert_eq!(disk.files(".trees").len(), files);
        assert_eq!(batches.iter().map(|batch| proved(&trees, batch)).sum::<u32>(), kept);
    }
}
