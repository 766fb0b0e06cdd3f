//! Files that are intact, but belong to another store, to another place, or to an earlier time.

use std::{fs, path::Path};

use larkspur_proof::{Batch, Height, MemberId};
use larkspur_store::{OpenError, Opening, Options, Store};
use proptest::{prelude::*, sample::Index};

use crate::{
    damage::{read_all, restore_from_peers},
    model::*,
    support::*,
};

fn open_as(disk: &Disk, member: u8) -> Result<Store, OpenError> {
    let options = Options { owner: Some(MemberId(member)), ..options() };
    Store::open(disk.path(), FIXTURE.committee.clone(), options)
}

/// A member's disk with every kind of file, whose runs are cut at the same places as any other's.
fn disk_of(member: u8, batches: &[Batch], state: &'static str) -> Disk {
    let disk = Disk::new();
    for batches in batches.chunks(4) {
        let options = Options { owner: Some(MemberId(member)), run_ids: usize::MAX, ..options() };
        append(&mut Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap(), batches);
        drop(disk.open());
    }
    let damaged = [&batches[1], &batches[2]];
    damaged.iter().for_each(|batch| disk.flip_in(batch.entries.transactions()[0].bytes()));
    let store = disk.open();
    damaged.iter().for_each(|it| assert!(store.reader.batch(it.header().height).is_err()));
    repair(&store, batches);
    store.writer.safety().save(0, state.into()).unwrap();
    disk
}

/// Puts `bytes` in the place of one file of a copy of `disk`. The store must notice, must give no
/// wrong answer, and must not destroy them.
fn survives(disk: &Disk, name: &Path, bytes: &[u8]) {
    let disk = disk.copy();
    fs::write(disk.path().join(name.file_name().unwrap()), bytes).unwrap();
    let store = open_as(&disk, 1).unwrap();
    assert_eq!(store.recovered.safety_state, Some("own".into()), "{name:?}");
    read_all(&store, 0);
    assert!(damage_found(&store) > 0, "{name:?}");
    assert!(disk.has_anywhere(bytes), "{name:?}");
    restore_from_peers(&disk, store, 0);
}

#[test]
fn any_one_file_of_another_store_is_noticed_and_gives_no_wrong_answer() {
    let own = disk_of(1, &CHAIN[..8], "own");
    let mut log = FIXTURE.log();
    let rival = |at: u64| log.append(at * 1000, vec![transaction(9000 + at, at * 1000)]);
    let rivals: Vec<_> = (1..=12).map(rival).collect();
    // Another member's, and one that this member had on another chain and wrote more to.
    for other in [disk_of(2, &CHAIN[..8], "another's"), disk_of(1, &rivals, "earlier")] {
        let mut files = other.contents();
        files.retain(|(_, path)| own.path().join(path.file_name().unwrap()).exists());
        files.retain(|(_, path)| path.extension() != Some("log".as_ref()) || is_used(&own, path));
        for suffix in [".ids", ".batch", ".log", ".end", ".copy", "safety.0"] {
            assert!(files.iter().any(|it| it.1.to_str().unwrap().ends_with(suffix)), "{suffix}");
        }
        files.iter().for_each(|(bytes, path)| survives(&own, path, bytes));
    }
}

/// Whether `disk`'s log file of this name is not the spare.
fn is_used(disk: &Disk, path: &Path) -> bool {
    path.file_name() <= disk.newest_log().file_name()
}

#[test]
fn a_file_under_the_name_of_its_neighbour_is_noticed_and_gives_no_wrong_answer() {
    let disk = disk_of(1, &CHAIN[..8], "own");
    for suffix in [".ids", ".batch", ".log"] {
        let files = disk.files(suffix);
        survives(&disk, &files[0], &fs::read(&files[1]).unwrap());
        survives(&disk, &files[1], &fs::read(&files[0]).unwrap());
    }
}

#[test]
fn a_run_that_is_misplaced_while_the_store_is_open_denies_no_id() {
    let [disk, other] = [1, 2].map(|member| disk_of(member, &CHAIN[..8], "own"));
    let store = disk.open();
    for (own, other) in disk.files(".ids").iter().zip(other.files(".ids")) {
        fs::copy(other, own).unwrap();
    }
    assert_eq!(read_all(&store, 0), 0);
}

#[test]
fn files_that_do_not_say_clearly_which_store_this_is_are_refused_and_nothing_is_touched() {
    let (own, earlier) = (disk_of(1, &CHAIN[..4], "own"), disk_of(1, &CHAIN[..8], "earlier"));
    let cases: [(&[&str], &[&str]); 4] = [
        (&["safety.0", "safety.1"], &[]),
        (&["manifest", "manifest.copy"], &[]),
        (&["safety.0"], &["safety.1"]),
        (&["manifest"], &["manifest.copy"]),
    ];
    for (misplaced, lost) in cases {
        let disk = own.copy();
        misplaced.iter().for_each(|it| _ = fs::copy(earlier.file(it), disk.file(it)).unwrap());
        lost.iter().for_each(|name| fs::remove_file(disk.file(name)).unwrap());
        let before = disk.contents();
        assert!(matches!(open_as(&disk, 1), Err(OpenError::Mixed(..))), "{misplaced:?}");
        assert!(disk.contents() == before);
    }
}

#[test]
fn a_safety_file_that_turns_up_after_it_was_lost_is_not_used() {
    let disk = Disk::new();
    let safety = disk.open().writer.safety();
    (0..20).for_each(|it| safety.save(0, vec![it].into()).unwrap());
    drop(safety);
    let lost = fs::read(disk.file("safety.0")).unwrap();
    ["safety.0", "safety.1"].iter().for_each(|it| fs::remove_file(disk.file(it)).unwrap());
    disk.open().writer.safety().save(0, "recovered".into()).unwrap();
    fs::write(disk.file("safety.0"), lost).unwrap();
    assert_eq!(disk.open().recovered.safety_state, Some("recovered".into()));
}

#[test]
fn a_stale_copy_of_the_manifest_does_not_bring_back_what_was_pruned() {
    let disk = Disk::with(&CHAIN);
    let stale = fs::read(disk.file("manifest")).unwrap();
    disk.open().reader.prune_unproved(Height(20), u64::MAX, u64::MAX);
    let heights = disk.open().reader.heights();
    fs::write(disk.file("manifest"), stale).unwrap();
    assert_eq!(disk.open().reader.heights(), heights);
}

#[test]
fn another_stores_log_file_is_kept_though_its_number_is_pruned() {
    let [disk, other] = [(); 2].map(|()| Disk::with(&CHAIN));
    let path = disk.files(".log").remove(0);
    let [own, foreign] = [&path, &other.files(".log")[0]].map(|it| fs::read(it).unwrap());
    disk.open().reader.prune_unproved(Height(20), u64::MAX, u64::MAX);
    assert!(!path.exists());
    for (bytes, is_kept) in [(own, false), (foreign, true)] {
        fs::write(&path, &bytes).unwrap();
        drop(disk.open());
        assert!(!path.exists());
        assert_eq!(disk.has_anywhere(&bytes), is_kept);
    }
}

#[test]
fn a_log_that_is_set_aside_does_not_replace_the_one_before() {
    let disk = Disk::new();
    let mut logs = Vec::new();
    for batches in CHAIN[..4].chunks(2) {
        append(&mut disk.open(), batches);
        logs.push(fs::read(disk.newest_log()).unwrap());
        Store::set_aside(disk.path()).unwrap();
    }
    assert!(logs.iter().all(|log| disk.has_anywhere(log)));
}

#[test]
fn a_log_that_its_owner_has_emptied_is_not_reported_as_damaged() {
    let damage_found = |store: Store| store.writer.repairer().damage_found();
    for is_discarded in [false, true] {
        let disk = Disk::new();
        append(&mut disk.open(), &CHAIN[..2]);
        let path = disk.path();
        if is_discarded { Store::discard(path) } else { Store::set_aside(path) }.unwrap();
        // This start is interrupted.
        drop(Opening::begin(path, &FIXTURE.committee, options()).unwrap());
        assert_eq!(damage_found(disk.open()), 0, "it reports damage that nobody caused");

        append(&mut disk.open(), &CHAIN[..2]);
        fs::write(disk.newest_log(), []).unwrap();
        assert_ne!(damage_found(disk.open()), 0);
    }
}

#[test]
fn a_start_keeps_the_frames_that_it_cuts_off() {
    let Played { disk, end_note_before, .. } = two_commits();
    let (mut log, path) = (fs::read(disk.newest_log()).unwrap(), disk.newest_log());
    let last = frame_headers(&log)[4];
    log[last + 100] ^= 1;
    fs::write(path, &log).unwrap();
    fs::write(disk.file("log.end"), end_note_before).unwrap();
    assert_eq!(disk.open().recovered.certified.as_ref().and_then(|it| it.whole()), CHAIN.first());
    assert!(disk.has_anywhere(&log[last..last + 4096]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// As a lost write or a careless restore leaves it. `log.end` is never synced, so it may be
    /// stale as well.
    #[test]
    fn any_stale_file_gives_no_wrong_answer(history in history(), stale: Index, is_note_stale: bool) {
        let Played { disk, mut after, .. } = play(&history);
        let mut earlier = disk.contents();
        let mut store = disk.open();
        for _ in 0..4 {
            after.commit(&mut store, &[Step::Body(0), Step::Batch, Step::Certificate], 100);
        }
        drop(store);
        if is_note_stale {
            let (note, path) = earlier.iter().find(|it| it.1.ends_with("log.end")).unwrap();
            fs::write(path, note).unwrap();
        }
        earlier.retain(|(bytes, path)| fs::read(path).ok().as_ref() != Some(bytes));
        let (bytes, path) = stale.get(&earlier);
        fs::write(path, bytes).unwrap();

        let store = disk.open();
        assert_eq!(store.recovered.safety_state, after.safety_state, "{path:?}");
        read_all(&store, after.settled);
        assert!(after.matches(&store).unwrap_or(false) || damage_found(&store) > 0, "{path:?}");
        restore_from_peers(&disk, store, after.settled);
    }
}
