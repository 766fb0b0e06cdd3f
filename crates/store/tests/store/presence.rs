//! Files that go missing while the store is open and idle (W21). The scrubber's first pass is over
//! long before, and its next is ten minutes away.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use larkspur_proof::Height;
use larkspur_store::{Error, Options, Store, fixtures::FailingReads};

use crate::{mirror::*, support::*};

/// The ways to lose a file.
const LOSSES: [fn(&Path); 3] = [
    |path| fs::remove_file(path).unwrap(),
    |path| fs::write(path, []).unwrap(),
    |path| fs::rename(path, path.with_file_name("moved")).unwrap(),
];

/// A mirrored store with 12 batches, of which the third is a replacement, and a body beyond them.
fn running(disks: &[Disk; 2]) -> Store {
    let mut store = try_open(&disks[0], &disks[1]).unwrap();
    append(&mut store, &CHAIN[..12]);
    write_bodies(&mut store, [99]);
    disks.iter().for_each(|disk| disk.flip_in(CHAIN[2].entries.transactions()[0].bytes()));
    assert!(store.reader.batch(Height(3)).is_err());
    repair(&store, &CHAIN[2..3]);
    wait_until(|| store.reader.unmirrored_batches() == 0);
    store
}

fn await_repair(store: &Store, disk: &Disk) {
    let is_back = |name| fs::metadata(disk.file(name)).is_ok_and(|it| it.len() > 0);
    wait_until(|| is_back("000000000001.log") && store.reader.unmirrored_batches() == 0);
}

fn assert_has_everything(disk: &Disk, side: usize) {
    let mut disks = [Disk::new(), Disk::new()];
    disks[side] = snapshot(disk);
    let store = try_open(&disks[0], &disks[1]).unwrap();
    let batches = (1..=12).map(|height| store.reader.batch(Height(height)).unwrap().unwrap());
    assert_eq!(Vec::from_iter(batches), CHAIN[..12]);
    assert_eq!(store.recovered.safety_state, Some("promised".into()));
    assert_eq!(Vec::from_iter(store.recovered.bodies.iter().map(|it| it.height)), [Height(99)]);
}

#[test]
fn either_directory_gets_back_every_file_that_it_loses() {
    for (lose, side) in LOSSES.into_iter().flat_map(|lose| [(lose, 0), (lose, 1)]) {
        let disks = [Disk::new(), Disk::new()];
        let store = running(&disks);
        let (found, mut files) = (damage_found(&store), files_of(&disks[side]));
        files.retain(|path| path.extension().is_none_or(|it| it != "next" && it != "ids"));
        // The first log file goes last, so that its return shows a check that has seen all the rest.
        files.iter().rev().for_each(|path| lose(path));
        await_repair(&store, &disks[side]);
        assert!(damage_found(&store) > found);
        wait_until(|| {
            disks[side].file("log.end").exists() && disks[side].file("manifest").exists()
        });
        assert_has_everything(&disks[side], side);
    }
}

/// Returns once a whole check has run. A check restores `log.end`, then the manifests, and then
/// looks at the log.
fn await_check(disk: &Disk) {
    for name in ["manifest.copy", "log.end"] {
        fs::remove_file(disk.file(name)).unwrap();
        wait_until(|| disk.file(name).exists());
    }
}

/// Puts old files back as `cp` does, so that each keeps its inode. Log files are preallocated, so they
/// keep their length too. `edit` leaves out the moment at which `cp` has truncated a file.
fn overwrite(disk: &Disk, old: &Disk, suffix: &str) {
    for path in files_of(old).iter().filter(|it| it.to_str().unwrap().ends_with(suffix)) {
        let target = disk.path().join(path.file_name().unwrap());
        edit(&target, |bytes| *bytes = fs::read(path).unwrap());
    }
}

/// The old copy is of the newest file, with or without later frames, or of one that is finished since.
#[test]
fn a_log_file_that_is_overwritten_by_an_older_copy_is_restored() {
    let cases = [(1 << 20, false), (1 << 20, true), (20 << 10, false)];
    for ((file_bytes, goes_on), side) in cases.into_iter().zip([1, 0, 1]) {
        let disks = [Disk::new(), Disk::new()];
        let (committee, options) = (FIXTURE.committee.clone(), Options { file_bytes, ..options() });
        let mut store =
            Store::open_with_mirror(disks[0].path(), Some(disks[1].path()), committee, options)
                .unwrap();
        write_bodies(&mut store, [1]);
        await_check(&disks[side]);
        let old = snapshot(&disks[side]);
        (2..=9).for_each(|height| write_bodies(&mut store, [height]));
        await_check(&disks[side]);
        overwrite(&disks[side], &old, "1.log");
        let last = if goes_on { 10 } else { 9 };
        write_bodies(&mut store, 10..=last);
        await_check(&disks[side]);
        wait_until(|| store.reader.unmirrored_batches() == 0);

        let mut left = [Disk::new(), Disk::new()];
        left[side] = snapshot(&disks[side]);
        let all = Vec::from_iter(1..=last);
        assert_eq!(bodies_of(&left[0], &left[1]), all, "{file_bytes} {goes_on}");
    }
}

/// The ledger's other store, or peers, then supply them.
#[test]
fn the_batches_that_an_older_copy_lacks_are_marked_for_repair_if_there_is_no_mirror() {
    for file_bytes in [1 << 20, 20 << 10] {
        let (disk, mut log) = (Disk::new(), FIXTURE.log());
        let batches = Vec::from_iter((1..=12).map(|ms| log.append(ms, Vec::new())));
        let options = Options { file_bytes, ..options() };
        let mut store = Store::open(disk.path(), FIXTURE.committee.clone(), options).unwrap();
        fetch(&mut store, &batches[..1]);
        await_check(&disk);
        let old = snapshot(&disk);
        batches[1..].chunks(1).for_each(|batch| fetch(&mut store, batch));
        await_check(&disk);
        overwrite(&disk, &old, "1.log");
        await_check(&disk);
        let repairer = store.writer.repairer();
        assert!(repairer.wants(Height(2)) && !repairer.wants(Height(1)), "{file_bytes}");
    }
}

/// A member that has timed out of a view writes a state and no frame, and may then write nothing more.
#[test]
fn a_safety_file_and_manifests_that_are_overwritten_by_older_copies_are_restored() {
    for side in 0..2 {
        let disks = [Disk::new(), Disk::new()];
        let store = try_open(&disks[0], &disks[1]).unwrap();
        store.writer.safety().save(1, "older".into()).unwrap();
        drop(store);
        let before_the_start = snapshot(&disks[side]);
        let store = try_open(&disks[0], &disks[1]).unwrap();
        let old = snapshot(&disks[side]);
        store.writer.safety().save(1, "newest".into()).unwrap();
        overwrite(&disks[side], &old, &format!("safety.{side}"));
        overwrite(&disks[side], &before_the_start, "manifest");
        let manifest = |disk: &Disk| fs::read(disk.file("manifest")).unwrap();
        wait_until(|| manifest(&disks[0]) == manifest(&disks[1]));
        // A safety file is read only by a check that follows one with no write between.
        await_check(&disks[1 - side]);
        await_check(&disks[1 - side]);

        let mut left = [Disk::new(), Disk::new()];
        left[side] = snapshot(&disks[side]);
        let state = try_open(&left[0], &left[1]).unwrap().recovered.safety_state;
        assert_eq!(state, Some("newest".into()));
    }
}

/// Its batches were fetched again, so both directories have all that there is to have.
#[test]
fn a_first_log_file_that_neither_directory_has_does_not_count_as_unmirrored() {
    let (data, mirror) = (Disk::with(&CHAIN[..12]), Disk::new());
    fs::remove_file(data.file("000000000001.log")).unwrap();
    let store = try_open(&data, &mirror).unwrap();
    store.reader.find_holes();
    repair(&store, &CHAIN[..12]);
    wait_until(|| store.reader.unmirrored_batches() == 0);
    assert_eq!(copies_in(&snapshot(&mirror), 12), CHAIN[..12]);
}

/// A commit comes across the loss first, and has the log copied before the next check is due.
#[test]
fn an_emptied_mirror_is_never_reported_as_whole() {
    for commits in [true, false] {
        let (data, mirror) = (Disk::new(), Disk::new());
        // A flush of ids would write the manifests again.
        let (committee, options) =
            (FIXTURE.committee.clone(), Options { run_ids: 999, ..options() });
        let mut store =
            Store::open_with_mirror(data.path(), Some(mirror.path()), committee, options).unwrap();
        fetch(&mut store, &CHAIN[..3]);
        files_of(&mirror).iter().for_each(|path| fs::remove_file(path).unwrap());
        if commits {
            write_bodies(&mut store, [99]);
        }
        wait_until(|| store.reader.unmirrored_batches() == 0);
        assert_eq!(copies_in(&snapshot(&mirror), 3), CHAIN[..3], "commits: {commits}");
    }
}

/// The writer never rests, so the background cannot take its place.
#[test]
fn a_busy_writer_restores_its_own_files_and_does_not_hold_up_the_background() {
    let disks = [Disk::new(), Disk::new()];
    let mut store = running(&disks);
    let names = ["log.end", "manifest", "000000000001.log"];
    names.iter().for_each(|name| fs::remove_file(disks[1].file(name)).unwrap());
    let began = std::time::Instant::now();
    while !names.iter().all(|name| disks[1].file(name).exists()) {
        store.writer.commit(&write(Vec::new())).unwrap();
        assert!(began.elapsed().as_secs() < 60, "the files were never restored");
    }
}

#[test]
fn a_directory_that_is_moved_away_is_made_again_and_locked() {
    for side in 0..2 {
        let (disks, elsewhere) = ([Disk::new(), Disk::new()], Disk::new());
        let mut store = running(&disks);
        fs::rename(disks[side].path(), elsewhere.file("moved")).unwrap();
        await_repair(&store, &disks[side]);
        assert_has_everything(&disks[side], side);
        assert!(matches!(disks[side].try_open(), Err(larkspur_store::OpenError::Locked(_))));
        write_bodies(&mut store, [100]);
    }
}

#[test]
fn another_store_in_the_place_of_the_mirror_stops_the_writer_and_is_left_alone() {
    let (disks, other, elsewhere) =
        ([Disk::new(), Disk::new()], Disk::with(&CHAIN[..3]), Disk::new());
    let mut store = running(&disks);
    let exchange = rustix::fs::RenameFlags::EXCHANGE;
    fs::rename(other.path(), elsewhere.file("other")).unwrap();
    let cwd = rustix::fs::CWD;
    let before = fs::read(elsewhere.file("other/safety.1")).unwrap();
    rustix::fs::renameat_with(cwd, elsewhere.file("other"), cwd, disks[1].path(), exchange)
        .unwrap();
    let failure = store.writer.commit(&write(Vec::new()));
    assert!(matches!(failure, Err(Error::Io { .. })), "{failure:?}");
    drop(store);
    assert!(fs::read(disks[1].file("safety.1")).unwrap() == before);
    assert_eq!(disks[1].open().reader.heights(), Some(Height(1)..=Height(3)));
}

/// Its source cannot be read, so the copy stays missing for as long as the test likes.
#[test]
fn a_missing_copy_is_counted_until_it_is_back() {
    let disks = [Disk::new(), Disk::new()];
    let store = running(&disks);
    let failing =
        larkspur_store::fixtures::FailingReads::of(disks[0].file("000000000001.log"), 0..u64::MAX);
    fs::remove_file(disks[1].file("000000000001.log")).unwrap();
    wait_until(|| store.reader.unmirrored_batches() > 0);
    wait_until(|| failing.has_struck());
    assert!(store.reader.unmirrored_batches() > 0);
    drop(failing);
    await_repair(&store, &disks[1]);
    assert_has_everything(&disks[1], 1);
}

/// As a follower's store, a member's without a mirror, or either of the ledger's.
#[test]
fn a_store_without_a_mirror_restores_its_small_files() {
    for (lose, names) in LOSSES.into_iter().zip([[0, 1], [1, 0], [0, 0]]) {
        let disk = Disk::new();
        let mut store = disk.open();
        append(&mut store, &CHAIN[..3]);
        let pairs = [["manifest", "manifest.copy"], ["safety.0", "safety.1"]];
        let [lost, kept] = [0, 1].map(|other| [0, 1].map(|pair| pairs[pair][names[pair] ^ other]));
        lost.iter().for_each(|name| lose(&disk.file(name)));
        let is_back = |name: &&str| fs::metadata(disk.file(name)).is_ok_and(|it| it.len() > 0);
        wait_until(|| lost.iter().all(is_back));

        let copy = snapshot(&disk);
        kept.iter().for_each(|name| fs::remove_file(copy.file(name)).unwrap());
        let store = copy.open();
        assert_eq!(store.recovered.safety_state, Some("promised".into()));
        assert_eq!(store.reader.heights(), Some(Height(1)..=Height(3)));
    }
}

/// The newest file too, and a replacement. The ledger's other store, or peers, then supply them.
#[test]
fn the_batches_of_a_file_that_no_directory_has_are_marked_for_repair() {
    for lose in LOSSES {
        let disk = Disk::new();
        let mut store = disk.open();
        append(&mut store, &CHAIN[..12]);
        let repairer = store.writer.repairer();
        disk.files(".log").iter().for_each(|path| lose(path));
        wait_until(|| repairer.missing_batches() == 12);
        repair(&store, &CHAIN[..12]);
        assert_eq!(repairer.missing_batches(), 0);
        lose(&disk.files(".batch")[4]);
        wait_until(|| repairer.wants(Height(5)));
    }
}

#[test]
fn closing_proofs_are_back_in_either_directory_once_the_gauge_is_0() {
    for (lose, side) in LOSSES.into_iter().zip([1, 0, 1]) {
        let disks = [Disk::new(), Disk::new()];
        let store = running(&disks);
        store.reader.save_closing_proofs(b"proofs").unwrap();
        lose(&disks[side].file("closing-proofs"));
        wait_until(|| store.reader.unmirrored_batches() == 0);
        assert_eq!(store.reader.closing_proofs().unwrap(), [b"proofs"; 2]);
        edit(&disks[side].file("closing-proofs"), |bytes| bytes[0] ^= 1);
        wait_until(|| store.reader.closing_proofs().unwrap() == [b"proofs"; 2]);
    }
}

/// Only a new file leaves a bad sector behind.
#[test]
fn a_member_replaces_a_log_file_that_it_cannot_read() {
    let disks = [Disk::new(), Disk::new()];
    drop(running(&disks));
    let options = Options { scrub_period: Duration::ZERO, ..options() };
    let ([data, mirror], committee) = (disks.each_ref().map(Disk::path), FIXTURE.committee.clone());
    let store = Store::open_with_mirror(data, Some(mirror), committee, options).unwrap();
    wait_until(|| store.reader.unmirrored_batches() == 0);
    let path = disks[1].file("000000000002.log");
    let (file, failing) = (fs::File::open(&path).unwrap(), FailingReads::of(&path, 0..u64::MAX));
    wait_until(|| failing.has_struck());
    wait_until(|| file.metadata().unwrap().ino() != fs::metadata(&path).unwrap().ino());
}

/// Only the scrubber reads the mirror while the data directory is intact.
#[test]
fn a_file_that_the_scrubber_cannot_read_in_the_mirror_counts_as_unmirrored() {
    let disks = [Disk::new(), Disk::new()];
    drop(running(&disks));
    let options = Options { scrub_period: Duration::ZERO, ..options() };
    let ([data, mirror], committee) = (disks.each_ref().map(Disk::path), FIXTURE.committee.clone());
    let store = Store::open_with_mirror(data, Some(mirror), committee, options).unwrap();
    for name in ["000000000003.batch", "000000000002.log"] {
        wait_until(|| store.reader.unmirrored_batches() == 0);
        let _failing = FailingReads::of(disks[1].file(name), 0..u64::MAX);
        wait_until(|| store.reader.unmirrored_batches() > 0);
    }
}

#[test]
fn a_start_goes_on_with_any_one_file_that_has_a_bad_sector() {
    let intact = [Disk::new(), Disk::new()];
    drop(running(&intact));
    let open = |disks: &[Disk; 2]| {
        Store::open_with_mirror(
            disks[0].path(),
            Some(disks[1].path()),
            FIXTURE.committee.clone(),
            options(),
        )
    };
    let found = |Store { reader, recovered, .. }: Store| {
        let heights = reader.heights().unwrap();
        let read = |height| reader.batch_bytes(Height(height)).unwrap();
        (
            Vec::from_iter((heights.start().0..=heights.end().0).map(read)),
            recovered.safety_state,
            recovered.uncertified,
        )
    };
    let whole = found(open(&intact.each_ref().map(Disk::copy)).unwrap());
    for side in 0..2 {
        for entry in fs::read_dir(intact[side].path()).unwrap() {
            let (disks, name) = (intact.each_ref().map(Disk::copy), entry.unwrap().file_name());
            let _failing = FailingReads::until_replaced(disks[side].path().join(&name));
            let store = open(&disks).unwrap_or_else(|error| panic!("{side}: {error}"));
            assert!(found(store) == whole, "{side}: {name:?}");
        }
    }
}

#[test]
fn a_log_file_that_cannot_be_read_stays_if_the_mirror_lacks_its_frames() {
    let disks = [Disk::new(), Disk::new()];
    drop(running(&disks));
    let path = disks[0].newest_log();
    let before = fs::read(&path).unwrap();
    edit(&disks[1].newest_log(), |bytes| bytes.fill(0));
    let _failing = FailingReads::until_replaced(&path);
    let ([data, mirror], committee) = (disks.each_ref().map(Disk::path), FIXTURE.committee.clone());
    assert!(Store::open_with_mirror(data, Some(mirror), committee, options()).is_err());
    assert!(fs::read(&path).unwrap() == before);
}
