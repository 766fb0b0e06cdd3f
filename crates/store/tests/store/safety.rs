//! The safety state outlives any damage to the log, and is never silently rolled back.

use std::{fs, thread};

use bytes::Bytes;
use larkspur_chain::{Record, Write};
use larkspur_proof::Height;

use crate::{model::*, support::*};

const FILES: [&str; 2] = ["safety.0", "safety.1"];
const SLOT_BYTES: usize = 20 << 10;

/// A log that is cut at the end of a frame looks exactly like one whose writer crashed there.
#[test]
fn a_log_cut_short_at_any_frame_is_reported_and_keeps_the_newest_safety_state() {
    for frame in 0..3 {
        let Played { disk, after, .. } = two_commits();
        edit(&disk.newest_log(), |bytes| bytes.truncate(frame_headers(bytes)[2 * frame]));
        let store = disk.open();
        assert_eq!(store.recovered.safety_state, after.safety_state);
        assert_eq!(
            store.recovered.certified.as_ref().and_then(|it| it.whole()),
            CHAIN[..frame.saturating_sub(1)].last()
        );
        assert!(damage_found(&store) > 0);
    }
}

#[test]
fn the_safety_state_alone_shows_that_a_log_was_cut_before_its_last_frame() {
    let Played { disk, after, .. } = two_commits();
    // A power loss may leave the note of the log's end this far behind.
    edit(&disk.file("log.end"), |note| {
        note[24..32].copy_from_slice(&4096_u64.to_be_bytes());
        let checksum = crc32fast::hash(&note[..32]);
        note[32..].copy_from_slice(&checksum.to_be_bytes());
    });
    edit(&disk.newest_log(), |bytes| bytes.truncate(frame_headers(bytes)[2]));
    let store = disk.open();
    assert_eq!(store.recovered.safety_state, after.safety_state);
    assert_eq!(damage_found(&store), 1);
}

#[test]
fn the_safety_state_outlives_the_whole_log_and_both_manifests() {
    for suffixes in [&[".log"][..], &["manifest", ".copy"], &[".log", ".ids", "manifest", ".copy"]]
    {
        let disk = Disk::with(&CHAIN[..20]);
        let lost = suffixes.iter().flat_map(|suffix| disk.files(suffix));
        lost.for_each(|path| fs::remove_file(path).unwrap());
        let mut store = disk.open();
        assert_eq!(store.recovered.safety_state, Some(write(Vec::new()).safety_state));
        assert_eq!(store.reader.heights(), None);
        assert!(damage_found(&store) > 0);
        append(&mut store, &CHAIN[10..]);
        drop(store);
        assert_eq!(disk.open().reader.heights(), Some(Height(11)..=Height(40)));
    }
}

#[test]
fn either_safety_file_is_enough_and_the_other_is_written_again() {
    let Played { disk, after, .. } = two_commits();
    let harms: [fn(&mut Vec<u8>); 3] = [Vec::clear, |it| it.fill(0), |it| it.truncate(SLOT_BYTES)];
    for (harm, name) in harms.into_iter().flat_map(|harm| FILES.map(|name| (harm, name))) {
        edit(&disk.file(name), harm);
        let store = disk.open();
        assert_eq!(store.recovered.safety_state, after.safety_state);
        assert_eq!(damage_found(&store), 1);
    }
}

/// Only a file that has missed a write of the running store has gone back.
#[test]
fn a_start_that_is_stopped_between_the_two_files_leaves_no_damage() {
    let Played { disk, after, .. } = two_commits();
    let second = fs::read(disk.file(FILES[1])).unwrap();
    for _ in 0..3 {
        let store = disk.open();
        assert_eq!((&store.recovered.safety_state, damage_found(&store)), (&after.safety_state, 0));
        drop(store);
        fs::write(disk.file(FILES[1]), &second).unwrap();
    }
    disk.open().writer.safety().save(0, "later".into()).unwrap();
    fs::write(disk.file(FILES[1]), &second).unwrap();
    let store = disk.open();
    assert_eq!((&store.recovered.safety_state, damage_found(&store)), (&Some("later".into()), 1));
}

#[test]
fn damage_to_different_sectors_of_the_two_files_loses_nothing() {
    let (disk, state) = (Disk::new(), Bytes::from(vec![7; 2_000]));
    disk.open().writer.safety().save(0, state.clone()).unwrap();
    for (sector, name) in FILES.into_iter().enumerate() {
        edit(&disk.file(name), |it| {
            [0, SLOT_BYTES].into_iter().for_each(|at| it[at + sector * 512] ^= 1)
        });
    }
    assert_eq!(disk.open().recovered.safety_state, Some(state));
}

/// The other slot is intact in both files, and holds the state before the last signature.
#[test]
fn an_older_state_is_not_used_when_both_copies_of_the_newest_are_damaged() {
    let harms: [fn(&mut [u8]); 2] = [|slot| slot[40] ^= 1, |slot| slot[..4096].fill(0)];
    for harm in harms {
        let disk = Disk::with(&CHAIN[..3]);
        let safety = disk.open().writer.safety();
        ["older", "newest"].into_iter().for_each(|state| safety.save(0, state.into()).unwrap());
        drop(safety);
        for name in FILES {
            edit(&disk.file(name), |bytes| {
                let newest = if bytes[..8] > bytes[SLOT_BYTES..][..8] { 0 } else { SLOT_BYTES };
                harm(&mut bytes[newest..]);
            });
        }
        for is_first in [true, false] {
            let store = disk.open();
            assert_eq!(store.recovered.safety_state, None);
            assert_eq!(
                store.recovered.certified.as_ref().and_then(|it| it.whole()),
                Some(&CHAIN[2])
            );
            assert_eq!(damage_found(&store) > 0, is_first);
        }
    }
}

#[test]
fn safety_files_that_are_put_back_from_a_backup_are_not_used() {
    let disk = Disk::with(&CHAIN[..1]);
    let backup = fs::read(disk.file(FILES[0])).unwrap();
    append(&mut disk.open(), &CHAIN[1..2]);
    fs::write(disk.file(FILES[0]), &backup).unwrap();
    assert!(disk.open().recovered.safety_state.is_some());

    FILES.into_iter().for_each(|name| fs::write(disk.file(name), &backup).unwrap());
    let store = disk.open();
    assert_eq!(store.recovered.safety_state, None);
    assert_eq!(store.recovered.certified.as_ref().and_then(|it| it.whole()), Some(&CHAIN[1]));
}

#[test]
fn a_safety_file_that_is_deleted_while_in_use_is_written_again() {
    let disk = Disk::new();
    let mut store = disk.open();
    FILES.into_iter().for_each(|name| fs::remove_file(disk.file(name)).unwrap());
    append(&mut store, &CHAIN[..1]);
    drop(store);
    assert!(disk.open().recovered.safety_state.is_some());
}

#[test]
fn a_commit_without_records_leaves_the_log_alone() {
    let disk = Disk::new();
    let mut store = disk.open();
    let log = || fs::read(disk.file("000000000001.log")).unwrap();
    let before = log();
    store.writer.commit(&write(Vec::new())).unwrap();
    assert!(log() == before);
}

#[test]
fn the_safety_state_can_be_saved_while_a_commit_is_under_way() {
    let disk = Disk::new();
    let mut store = disk.open();
    let safety = store.writer.safety();
    thread::scope(|scope| {
        scope.spawn(|| {
            for batch in CHAIN.iter() {
                let records = vec![Record::Body(body(batch).0)];
                store
                    .writer
                    .commit(&Write { records, safety_state: "with a body".into() })
                    .unwrap();
            }
        });
        (0..40).for_each(|_| safety.save(0, "alone".into()).unwrap());
    });
    safety.save(0, "last".into()).unwrap();
    drop((store, safety));
    let recovered = disk.open().recovered;
    assert_eq!((recovered.safety_state.unwrap(), recovered.bodies.len()), ("last".into(), 40));
}

#[test]
fn an_older_safety_state_that_comes_late_does_not_replace_a_newer_one() {
    let disk = Disk::new();
    let mut store = disk.open();
    store.writer.safety().save(2, "newer".into()).unwrap();
    let records = vec![Record::Body(body(&CHAIN[0]).0)];
    store.writer.commit_version(1, &Write { records, safety_state: "older".into() }).unwrap();
    drop(store);
    let recovered = disk.open().recovered;
    assert_eq!((recovered.safety_state.unwrap(), recovered.bodies.len()), ("newer".into(), 1));
}

/// A second replica on one open store would otherwise vote with nothing on disk.
#[test]
fn an_owner_that_counts_its_syncs_from_1_again_is_refused() {
    for earlier in [vec![500], vec![1, 2], vec![2, 1]] {
        let disk = Disk::new();
        let safety = disk.open().writer.safety();
        earlier.iter().for_each(|&version| safety.save(version, "first".into()).unwrap());
        let error = safety.save(1, "second".into()).unwrap_err().to_string();
        assert!(error.contains("a sync's number went back"), "{error}");
    }
}
