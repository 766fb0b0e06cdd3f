//! The file of openings (A4).

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use larkspur_chain::{ChainLink, UncertifiedBatch};
use larkspur_proof::{Batch, Header, Height, View, codec::Codec, fixtures::Fixture};
use larkspur_store::{OpeningsFile, fixtures::FailingReads};

use crate::{
    mirror,
    support::{Disk, damage_found, wait_until},
};

/// Batches that each open a view, with the largest checkpoint.
fn openings(count: u64) -> Vec<(Batch, ChainLink)> {
    let fixture = Fixture::new(4);
    let (mut log, mut parent) = (fixture.log(), Header::genesis(&fixture.committee));
    log.checkpoint = vec![0; Batch::MAX_CHECKPOINT_BYTES - 1].into();
    let open = |view| {
        let batch = log.open(View(view), None, view, Vec::new());
        let parent = std::mem::replace(&mut parent, batch.header().clone());
        let link = ChainLink::new(&UncertifiedBatch::of(&batch), &parent);
        (batch, link)
    };
    (1..=count).map(open).collect()
}

fn has(file: &OpeningsFile, batch: &Batch) -> bool {
    let header = batch.header();
    file.kept().lock().unwrap().find(View(header.view.0 - 1), &header.digest()).is_some()
}

#[test]
fn a_torn_link_hides_neither_those_before_it_nor_those_saved_after_the_restart() {
    let (dir, all) = (tempfile::tempdir().unwrap(), openings(3));
    let path = dir.path().join("openings");
    for (at, (_, link)) in all.iter().enumerate() {
        let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
        let whole_first_copy = fs::read(&path).unwrap().len() + link.to_bytes().len();
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
        if at == 1 {
            let bytes = fs::read(&path).unwrap();
            fs::write(&path, &bytes[..whole_first_copy - 9]).unwrap();
        }
    }
    let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
    assert_eq!(Vec::from_iter(all.iter().map(|(it, _)| has(&file, it))), [true, false, true]);
}

#[test]
fn the_file_stays_small_though_one_opening_is_always_uncertified() {
    let (dir, all) = (tempfile::tempdir().unwrap(), openings(100));
    let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
    for (certified, (batch, link)) in (0..).map(Height).zip(&all) {
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
        file.forget_up_to(certified).unwrap();
        assert!(has(&OpeningsFile::open(dir.path(), certified).unwrap(), batch));
        assert!(fs::metadata(dir.path().join("openings")).unwrap().len() < 2 << 20);
    }
    assert!(!has(&file, &all[98].0));
}

#[test]
fn a_mirror_has_the_openings_too_and_either_directory_restores_the_other() {
    let (mut disks, all) = ([Disk::new(), Disk::new()], openings(4));
    for (saved, (_, link)) in all.iter().enumerate() {
        let store = mirror::try_open(&disks[0], &disks[1]).unwrap();
        let file = store.openings(Height(0)).unwrap();
        assert!(all[..saved].iter().all(|(batch, _)| has(&file, batch)), "after {saved} losses");
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
        drop(store);
        disks[saved % 2] = Disk::new();
    }
}

#[test]
fn a_running_store_writes_a_missing_copy_of_the_openings_again() {
    let (disks, all) = ([Disk::new(), Disk::new()], openings(3));
    let store = mirror::try_open(&disks[0], &disks[1]).unwrap();
    let file = store.openings(Height(0)).unwrap();
    for (saved, (_, link)) in all.iter().enumerate() {
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
        fs::remove_file(disks[saved % 2].file("openings")).unwrap();
        wait_until(|| damage_found(&store) > saved as u64);
    }
    for disk in &disks {
        let alone = OpeningsFile::open(disk.path(), Height(0)).unwrap();
        assert!(all.iter().all(|(batch, _)| has(&alone, batch)));
    }
}

/// Saves each of three openings on its own, and returns them with the bytes of the file.
fn saved_in(dir: &Path) -> (Vec<Batch>, Vec<u8>) {
    let (file, all) = (OpeningsFile::open(dir, Height(0)).unwrap(), openings(3));
    for (_, link) in &all {
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
    }
    (all.into_iter().map(|(batch, _)| batch).collect(), fs::read(dir.join("openings")).unwrap())
}

#[test]
fn a_failed_read_of_the_openings_stops_the_start_and_loses_none() {
    let dir = tempfile::tempdir().unwrap();
    let ((_, bytes), path) = (saved_in(dir.path()), dir.path().join("openings"));
    let _failing = FailingReads::of(&path, 0..1);
    assert!(OpeningsFile::open(dir.path(), Height(0)).is_err());
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[test]
fn no_bad_bit_or_lost_block_costs_an_opening_and_the_start_destroys_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let ((batches, intact), path) = (saved_in(dir.path()), dir.path().join("openings"));
    let with = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = intact.clone();
        change(&mut bytes);
        fs::write(&path, &bytes).unwrap();
        let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
        assert!(batches.iter().all(|batch| has(&file, batch)), "an opening is lost");
        assert!(fs::read(&path).unwrap().starts_with(&bytes));
    };
    for at in (0..12).chain((12..intact.len()).step_by(intact.len() / 20)) {
        with(&|bytes| bytes[at] ^= 1);
        with(&|bytes| bytes[at / 4096 * 4096..].iter_mut().take(4096).for_each(|it| *it = 0));
    }
}

/// A leader chooses the 2 KiB of recovery nonces in its checkpoint. Here it fills them with what a
/// member has written: a record of a link, and a record of something that is no link.
#[test]
fn a_record_that_a_leader_hides_in_a_checkpoint_is_not_found_after_damage_or_a_torn_write() {
    let (fixture, elsewhere) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let opening_with = |view, checkpoint: Vec<u8>| {
        let mut log = fixture.log();
        log.checkpoint = checkpoint.into();
        let batch = log.open(View(view), None, view, Vec::new());
        (ChainLink::new(&UncertifiedBatch::of(&batch), &Header::genesis(&fixture.committee)), batch)
    };
    let saved = |dir: &Path, link| {
        let file = OpeningsFile::open(dir, Height(0)).unwrap();
        file.add(&[link]);
        file.save().unwrap();
        fs::read(dir.join("openings")).unwrap()
    };
    let (link, hidden) = opening_with(1, Vec::new());
    let bytes = saved(elsewhere.path(), link);
    let record = bytes[..(bytes.len() - 4096) / 2].to_vec();
    let mut no_link = [&b"LKO1"[..], &32_u32.to_be_bytes(), &[0; 32]].concat();
    no_link.extend(crc32fast::hash(&no_link).to_be_bytes());

    for planted in [no_link, record] {
        let (dir, (link, batch)) = (tempfile::tempdir().unwrap(), opening_with(2, planted));
        let intact = saved(dir.path(), link);
        let (damaged, torn) = ([&[0], &intact[1..]].concat(), intact[..intact.len() - 1].to_vec());
        for bytes in [damaged, torn] {
            fs::write(dir.path().join("openings"), bytes).unwrap();
            let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
            assert!(has(&file, &batch) && !has(&file, &hidden));
        }
    }
}

#[test]
fn a_record_without_a_mask_is_still_read() {
    let (dir, (batch, link)) = (tempfile::tempdir().unwrap(), openings(1).remove(0));
    let link = link.to_bytes();
    let mut record = [&b"LKO1"[..], &(link.len() as u32).to_be_bytes(), &link].concat();
    record.extend(crc32fast::hash(&record).to_be_bytes());
    fs::write(dir.path().join("openings"), record).unwrap();
    assert!(has(&OpeningsFile::open(dir.path(), Height(0)).unwrap(), &batch));
}

#[test]
fn openings_are_saved_on_a_disk_that_has_filled_since_the_start() {
    let (dir, all) = (tempfile::tempdir().unwrap(), openings(40));
    let (file, path) = (OpeningsFile::open(dir.path(), Height(0)).unwrap(), dir.path());
    let reserved = fs::metadata(path.join("openings")).unwrap().blocks() * 512;
    assert!(reserved >= 4 << 20, "no room is reserved");
    for (certified, (_, link)) in (0..).map(Height).zip(&all) {
        _ = std::os::unix::fs::symlink("/dev/full", path.join("openings.next"));
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
        file.forget_up_to(certified).unwrap();
    }
    assert!(fs::metadata(path.join("openings")).unwrap().len() > 2 << 20);
    assert!(has(&OpeningsFile::open(path, Height(0)).unwrap(), &all[39].0));
}
