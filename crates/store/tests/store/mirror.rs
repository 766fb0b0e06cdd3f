//! The second copy of the safety state on another disk (W18), of the newest bodies (W19), and of the
//! batches that are not settled (W20).

use std::{
    env, fs,
    io::{self, Write},
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use bytes::Bytes;
use larkspur_chain::{Body, MIRROR_LAG_BATCHES, MIRRORED_BODIES, Record, Source};
use larkspur_proof::{Batch, Digest, Height, MemberId, TransactionDraft, Via, codec::Codec};
use larkspur_store::{OpenError, Options, Store};

use crate::support::*;

fn try_open(data: &Disk, mirror: &Disk) -> Result<Store, OpenError> {
    Store::open_with_mirror(data.path(), Some(mirror.path()), FIXTURE.committee.clone(), options())
}

fn state_of(data: &Disk, mirror: &Disk) -> Option<Bytes> {
    try_open(data, mirror).unwrap().recovered.safety_state
}

/// Copies of both disks after each of these states was saved.
fn history(states: &[&'static str]) -> Vec<[Disk; 2]> {
    let (data, mirror) = (Disk::new(), Disk::new());
    append(&mut try_open(&data, &mirror).unwrap(), &CHAIN[..1]);
    let store = try_open(&data, &mirror).unwrap();
    let safety = store.writer.safety();
    drop(store);
    let save = |&state: &&'static str| {
        safety.save(0, state.into()).unwrap();
        [data.copy(), mirror.copy()]
    };
    states.iter().map(save).collect()
}

#[test]
fn the_newer_copy_wins_if_either_disk_is_old_empty_or_missing() {
    let history = history(&["a", "b", "c", "d", "newest"]);
    let (newest, older) = history.split_last().unwrap();
    for bad in 0..2 {
        let missing = Disk::new();
        fs::remove_dir(missing.path()).unwrap();
        for disk in older.iter().map(|it| it[bad].copy()).chain([Disk::new(), missing]) {
            let mut disks = newest.each_ref().map(Disk::copy);
            disks[bad] = disk;
            assert_eq!(state_of(&disks[0], &disks[1]), Some("newest".into()));
            // That start has restored the bad one, so the other may fail next.
            disks[1 - bad] = older[0][1 - bad].copy();
            assert_eq!(state_of(&disks[0], &disks[1]), Some("newest".into()));
        }
    }
}

#[test]
fn an_old_log_goes_on_under_the_newer_safety_state() {
    let (data, mirror) = (Disk::new(), Disk::new());
    append(&mut try_open(&data, &mirror).unwrap(), &CHAIN[..3]);
    let old = data.copy();
    let mut store = try_open(&data, &mirror).unwrap();
    append(&mut store, &CHAIN[3..20]);
    store.writer.safety().save(1, "newest".into()).unwrap();
    drop(store);

    let mut store = try_open(&old, &mirror).unwrap();
    assert_eq!(store.recovered.safety_state, Some("newest".into()));
    assert_eq!(store.reader.heights(), Some(Height(1)..=Height(3)));
    append(&mut store, &CHAIN[3..10]);
    drop(store);
    let store = try_open(&old, &mirror).unwrap();
    assert_eq!((store.reader.heights(), damage_found(&store)), (Some(Height(1)..=Height(10)), 0));
}

#[test]
fn a_new_mirror_takes_the_second_file_over_and_can_be_given_up() {
    let (data, mirror) = (Disk::with(&CHAIN[..1]), Disk::new());
    fs::remove_file(data.file("safety.0")).unwrap();
    assert_eq!(state_of(&data, &mirror), Some("promised".into()));
    assert!(mirror.file("safety.1").exists() && !data.file("safety.1").exists());
    assert_eq!(data.open().recovered.safety_state, Some("promised".into()));
}

/// The data may be an old copy from before both disks were emptied.
#[test]
fn a_mirror_of_another_store_is_refused_and_left_alone() {
    let [[data, _], [_, mirror]] = [(); 2].map(|()| history(&["signed"]).remove(0));
    let before = mirror.contents();
    assert!(matches!(try_open(&data, &mirror), Err(OpenError::Mixed(..))));
    assert!(mirror.contents() == before);
    assert!(matches!(try_open(&data, &data), Err(OpenError::OwnMirror(_))));
}

#[test]
fn another_members_mirror_is_refused_beside_empty_data() {
    let mirror = Disk::new();
    let open = |member| {
        let (data, committee) = (Disk::new(), FIXTURE.committee.clone());
        let options = Options { owner: Some(MemberId(member)), ..options() };
        Store::open_with_mirror(data.path(), Some(mirror.path()), committee, options).map(drop)
    };
    open(0).unwrap();
    assert!(matches!(open(1), Err(OpenError::Owner { .. })));
}

fn write_bodies(store: &mut Store, heights: impl IntoIterator<Item = u64>) {
    let body = |height: u64| {
        let parts = vec![format!("body {height}").into()];
        Record::Body(Body { height: Height(height), key: Digest::ZERO, parts })
    };
    store.writer.commit(&write(heights.into_iter().map(body).collect())).unwrap();
}

fn bodies_of(data: &Disk, mirror: &Disk) -> Vec<u64> {
    let bodies = try_open(data, mirror).unwrap().recovered.bodies;
    let is_intact = |it: &Body| it.parts.concat() == format!("body {}", it.height.0).as_bytes();
    assert!(bodies.iter().all(is_intact));
    bodies.iter().map(|it| it.height.0).collect()
}

#[test]
fn a_lost_log_gets_the_newest_bodies_back_and_the_mirror_does_not_grow() {
    let (data, mirror, file) = (Disk::new(), Disk::new(), MIRRORED_BODIES as u64);
    for nth in 0..7 {
        write_bodies(
            &mut try_open(&data, &mirror).unwrap(),
            nth * file / 2 + 1..=(nth + 1) * file / 2,
        );
    }
    assert_eq!(mirror.files(".bodies").len(), 2);
    let (empty, newest) = (Disk::new(), Vec::from_iter(2 * file + 1..=7 * file / 2));
    assert_eq!(bodies_of(&empty, &mirror), newest);
    // They are in the log again, so the mirror may fail next.
    assert_eq!(bodies_of(&empty, &Disk::new()), newest);
}

#[test]
fn a_torn_or_damaged_copy_costs_only_the_rest_of_its_file() {
    let (data, mirror) = (Disk::new(), Disk::new());
    write_bodies(&mut try_open(&data, &mirror).unwrap(), 1..=2);
    let length = fs::read(&mirror.files(".bodies")[0]).unwrap().len();
    for (at, is_torn) in (length / 2..length).step_by(7).flat_map(|at| [(at, true), (at, false)]) {
        let (data, mirror) = (data.copy(), mirror.copy());
        edit(
            &mirror.files(".bodies")[0],
            |it| if is_torn { it.truncate(at) } else { it[at] ^= 0x80 },
        );
        let alone = mirror.copy();
        write_bodies(&mut try_open(&Disk::new(), &alone).unwrap(), [3]);
        assert_eq!(bodies_of(&Disk::new(), &alone), [1, 3], "at {at}");
        // A log that still has the rest gives it back.
        write_bodies(&mut try_open(&data, &mirror).unwrap(), [3]);
        assert_eq!(bodies_of(&Disk::new(), &mirror), [1, 2, 3], "at {at}");
    }
}

/// A mirror with three bodies, in which `damage` has changed the second record, and that file's bytes.
fn mirror_with_a_damaged_record(damage: impl FnOnce(&mut [u8])) -> (Disk, Vec<u8>) {
    let (data, mirror) = (Disk::new(), Disk::new());
    write_bodies(&mut try_open(&data, &mirror).unwrap(), 1..=3);
    let path = &mirror.files(".bodies")[0];
    let record = fs::read(path).unwrap().len() / 3;
    edit(path, |it| damage(&mut it[record..2 * record]));
    (mirror, fs::read(path).unwrap())
}

/// Damage to a record's body, and to all of it.
const DAMAGES: [fn(&mut [u8]); 2] = [|it| it[it.len() - 6] ^= 1, |it| it.fill(0)];

#[test]
fn a_start_sets_aside_what_it_cuts_off_the_mirrors_bodies() {
    for damage in DAMAGES {
        let (data, (mirror, bytes)) = (Disk::new(), mirror_with_a_damaged_record(damage));
        drop(try_open(&data, &mirror).unwrap());
        assert!(data.has_anywhere(&bytes[bytes.len() / 3..]), "the start has destroyed a body");
    }
}

#[test]
#[should_panic(expected = "an intact body was not restored")]
fn known_issue_a_damaged_record_hides_the_later_bodies_of_its_file() {
    let restored = DAMAGES.map(|damage| {
        let (mirror, _) = mirror_with_a_damaged_record(damage);
        write_bodies(&mut try_open(&Disk::new(), &mirror).unwrap(), [4]);
        bodies_of(&Disk::new(), &mirror)
    });
    assert_eq!(restored, [[1, 3, 4]; 2], "an intact body was not restored");
}

/// Clients choose most of a body's bytes, so a start must not search it for records.
#[test]
fn a_record_inside_a_torn_or_damaged_body_is_not_restored() {
    let (data, mirror) = (Disk::new(), Disk::new());
    let mut store = try_open(&data, &mirror).unwrap();
    write_bodies(&mut store, [9]);
    let path = &mirror.files(".bodies")[0];
    let forged = fs::read(path).unwrap();
    let parts = vec![forged.clone().into(), "end".into()];
    let body = Body { height: Height(1), key: Digest::ZERO, parts };
    store.writer.commit(&write(vec![Record::Body(body)])).unwrap();
    drop(store);
    let outer = fs::read(path).unwrap().split_off(forged.len());
    let kept = &outer[..outer.len() - 7];
    for end in [&[][..], &[0; 7]] {
        fs::write(path, [kept, end].concat()).unwrap();
        assert!(bodies_of(&Disk::new(), &mirror).is_empty());
    }
}

/// One flipped bit makes a record seem to end where a client has put a false one.
#[test]
fn a_damaged_length_does_not_lead_to_a_record_inside_the_body() {
    let (data, mirror) = (Disk::new(), Disk::new());
    let mut store = try_open(&data, &mirror).unwrap();
    write_bodies(&mut store, [9]);
    let path = &mirror.files(".bodies")[0];
    let forged = fs::read(path).unwrap();
    // With a length of 0 in place of 256, the first four bytes are taken for the checksum.
    let mut payload = [&[0; 4], &forged[..]].concat();
    payload.resize(256, 0);
    let body = Body { height: Height(1), key: Digest::ZERO, parts: vec![payload.into()] };
    store.writer.commit(&write(vec![Record::Body(body)])).unwrap();
    drop(store);
    let mut outer = fs::read(path).unwrap().split_off(forged.len());
    assert_eq!(outer[72..80], 256_u64.to_be_bytes());
    outer[78] ^= 1;
    fs::write(path, outer).unwrap();
    assert_eq!(bodies_of(&Disk::new(), &mirror), [0; 0], "a false record was restored");
}

/// Body 1 has the highest QC and no certificate, and each failed view adds a vote for another child of it.
#[test]
#[should_panic(expected = "rivals have pushed their parent out")]
fn known_issue_rival_blocks_push_an_uncertified_one_out_of_the_mirror() {
    let (data, mirror) = (Disk::new(), Disk::new());
    let mut store = try_open(&data, &mirror).unwrap();
    write_bodies(&mut store, [1]);
    let rival = |view| {
        let key = Digest::from_bytes(Bytes::from(format!("{view:032}"))).unwrap();
        Record::Body(Body { height: Height(2), key, parts: vec!["body 2".into()] })
    };
    let rivals = Vec::from_iter((0..2 * MIRRORED_BODIES).map(rival));
    for some in rivals.chunks(MIRRORED_BODIES) {
        store.writer.commit(&write(some.to_vec())).unwrap();
    }
    write_bodies(&mut store, [2]);
    drop(store);
    assert!(bodies_of(&Disk::new(), &mirror).contains(&1), "rivals have pushed their parent out");
}

#[test]
fn a_new_or_old_mirror_gets_the_newest_bodies_of_the_log_once() {
    let (data, mirror, file) = (Disk::new(), Disk::new(), MIRRORED_BODIES as u64);
    write_bodies(&mut try_open(&data, &mirror).unwrap(), 1..=100);
    let old = mirror.copy();
    write_bodies(&mut try_open(&data, &mirror).unwrap(), 101..=file + 50);
    for (mirror, first) in [(old, 1), (Disk::new(), 51)] {
        let data = data.copy();
        (0..2).for_each(|_| drop(try_open(&data, &mirror).unwrap()));
        assert_eq!(bodies_of(&Disk::new(), &mirror), Vec::from_iter(first..=file + 50));
    }
}

#[test]
fn a_mirror_keeps_as_many_large_bodies_as_small_ones() {
    let (data, mirror) = (Disk::new(), Disk::new());
    let (mut store, parts) = (try_open(&data, &mirror).unwrap(), vec![vec![1; 2 << 20].into()]);
    for height in (1..=130).map(Height) {
        let body = Body { height, key: Digest::ZERO, parts: parts.clone() };
        store.writer.commit(&write(vec![Record::Body(body)])).unwrap();
    }
    drop((store, data));
    assert_eq!(try_open(&Disk::new(), &mirror).unwrap().recovered.bodies.len(), 130);
}

#[test]
fn an_old_log_pushes_nothing_out_of_the_mirror() {
    let (data, mirror, file) = (Disk::new(), Disk::new(), MIRRORED_BODIES as u64);
    write_bodies(&mut try_open(&data, &mirror).unwrap(), 1..=file);
    let old = data.copy();
    for heights in [file + 1..=2 * file, 2 * file + 1..=2 * file + 100] {
        write_bodies(&mut try_open(&data, &mirror).unwrap(), heights);
    }
    let copies = || mirror.files(".bodies").iter().map(|it| fs::read(it).unwrap()).collect();
    let before: Vec<_> = copies();
    for _ in 0..2 {
        drop(try_open(&old, &mirror).unwrap());
        assert!(copies() == before, "the start changed the mirror's bodies");
    }
    assert_eq!(bodies_of(&Disk::new(), &mirror), Vec::from_iter(file + 1..=2 * file + 100));
}

#[test]
fn a_start_repairs_the_older_file_of_a_mirror() {
    let (data, mirror, file) = (Disk::new(), Disk::new(), MIRRORED_BODIES as u64);
    for heights in [1..=file, file + 1..=file + 10] {
        write_bodies(&mut try_open(&data, &mirror).unwrap(), heights);
    }
    let older = mirror.files(".bodies").into_iter().max_by_key(|it| fs::read(it).unwrap().len());
    fs::remove_file(older.unwrap()).unwrap();
    drop(try_open(&data, &mirror).unwrap());
    let kept = bodies_of(&Disk::new(), &mirror);
    assert!(kept.contains(&(file + 10)));
    assert!(kept.contains(&file), "the mirror still lacks a body");
}

#[test]
fn damage_to_the_older_file_is_reported_once_and_its_repair_pushes_nothing_out() {
    let (data, mirror, file) = (Disk::new(), Disk::new(), MIRRORED_BODIES as u64);
    for heights in [1..=file, file + 1..=file + 200] {
        write_bodies(&mut try_open(&data, &mirror).unwrap(), heights);
    }
    edit(&mirror.files(".bodies")[0], |it| it[0] ^= 1);
    for expected in [1, 0] {
        assert_eq!(damage_found(&try_open(&data, &mirror).unwrap()), expected);
    }
    assert_eq!(bodies_of(&Disk::new(), &mirror), Vec::from_iter(201..=file + 200));
}

/// Writes batches as a member that fetches them does, with no bodies.
fn fetch(store: &mut Store, batches: &[Batch]) {
    batches.iter().for_each(|batch| claim(store, batch));
    let records = |batch| [Record::Batch(uncertified(batch), Source::Inline), certificate(batch)];
    store.writer.commit(&write(batches.iter().flat_map(records).collect())).unwrap();
}

/// What a member that has lost its log finds in the mirror.
fn copies_in(mirror: &Disk, last: u64) -> Vec<Batch> {
    let data = Disk::new();
    let store = try_open(&data, mirror).unwrap();
    (1..=last).filter_map(|height| store.reader.mirrored_batch(Height(height))).collect()
}

fn empty_batches(count: u64) -> Vec<Batch> {
    let mut log = FIXTURE.log();
    (1..=count).map(|ms| log.append(ms, Vec::new())).collect()
}

#[test]
fn a_mirror_keeps_derived_and_fetched_batches_until_they_are_settled() {
    let (data, mirror) = (Disk::new(), Disk::new());
    let mut store = try_open(&data, &mirror).unwrap();
    append(&mut store, &CHAIN[..10]);
    fetch(&mut store, &CHAIN[10..20]);
    drop(store);
    assert_eq!(copies_in(&mirror.copy(), 40), CHAIN[..20]);

    // An old copy of the ledger has less, and then the batches are needed again.
    for settled in [15, 5] {
        let store = try_open(&data, &mirror).unwrap();
        store.reader.note_settled(Height(settled));
        drop(store);
        drop(try_open(&data, &mirror).unwrap());
        assert_eq!(copies_in(&mirror.copy(), 40), CHAIN[settled as usize..20]);
    }
}

#[test]
fn a_commit_does_not_leave_the_mirror_far_behind() {
    let (data, mirror, batches) = (Disk::new(), Disk::new(), empty_batches(MIRROR_LAG_BATCHES));
    let mut store = try_open(&data, &mirror).unwrap();
    fetch(&mut store, &batches);
    assert_eq!(mirror.files(".unposted").len(), batches.len());
}

#[test]
fn a_new_or_damaged_mirror_gets_the_whole_backlog_and_an_old_log_takes_nothing_away() {
    let (data, mirror, batches) = (Disk::new(), Disk::new(), empty_batches(300));
    fetch(&mut data.open(), &batches[..10]);
    let old = data.copy();
    fetch(&mut data.open(), &batches[10..]);
    for damaged in [0, 1] {
        let store = try_open(&data, &mirror).unwrap();
        assert!(store.reader.mirrored_batch(Height(301 - MIRRORED_BODIES as u64)).is_some());
        wait_until(|| store.reader.unmirrored_batches() == 0);
        assert_eq!(damage_found(&store), damaged);
        drop(store);
        assert_eq!(copies_in(&mirror.copy(), 300), batches);
        let files = mirror.files(".unposted");
        fs::copy(&files[1], &files[0]).unwrap();
        fs::remove_file(&files[200]).unwrap();
    }
    let before = mirror.files(".unposted");
    drop(try_open(&old, &mirror).unwrap());
    assert_eq!(mirror.files(".unposted"), before);
}

/// Runs the calling test again in a process that has a file system of its own, with these `limits`,
/// and returns a mirror on that. It returns `None` to the first process. Not every host allows this.
/// There the test fails if `CI` is set, and otherwise passes with a warning.
fn small_mirror(limits: &str) -> Option<PathBuf> {
    if let Some(mirror) = env::var_os("SMALL_MIRROR") {
        return Some(mirror.into());
    }
    let mirror = Disk::new();
    let on_it = || {
        let script = format!("mount -t tmpfs -o {limits} mirror \"$SMALL_MIRROR\" && exec \"$@\"");
        let mut command = Command::new("unshare");
        command.args(["-rm", "sh", "-c", &script, "-"]).env("SMALL_MIRROR", mirror.path());
        command
    };
    if on_it().arg("true").status().is_ok_and(|it| it.success()) {
        let name = thread::current().name().unwrap().to_owned();
        let test = on_it().arg(env::current_exe().unwrap()).args(["--exact", &name]).status();
        assert!(test.unwrap().success());
    } else {
        let warning = "NOTHING WAS TESTED: this host refuses a mount under `unshare -rm`";
        assert!(env::var_os("CI").is_none(), "{warning}");
        // The harness would hide what `eprintln!` prints.
        io::stderr().write_all(format!("{warning}\n").as_bytes()).unwrap();
    }
    None
}

fn open_on(data: &Disk, mirror: &Path) -> Result<Store, OpenError> {
    Store::open_with_mirror(data.path(), Some(mirror), FIXTURE.committee.clone(), options())
}

fn copied_heights(store: &Store, last: u64) -> Vec<u64> {
    (1..=last).filter(|&it| store.reader.mirrored_batch(Height(it)).is_some()).collect()
}

#[test]
fn copies_do_not_take_the_last_inodes_and_those_count_as_room() {
    let Some(mirror) = small_mirror("size=4g,nr_inodes=200") else { return };
    let (data, batches) = (Disk::new(), empty_batches(320));
    for some in batches.chunks(MIRROR_LAG_BATCHES as usize) {
        fetch(&mut open_on(&data, &mirror).unwrap(), some);
    }
    let store = open_on(&data, &mirror).unwrap();
    assert!(store.reader.free_bytes().unwrap() < 512 << 20);
    let copies = copied_heights(&store, 320).len() as u64;
    assert!(copies >= 128);
    assert!(store.reader.unmirrored_batches() >= 320 - copies);
}

/// The copies have left 256 MiB, and then the blocks grow.
#[test]
fn copies_give_way_to_bodies() {
    let Some(mirror) = small_mirror("size=280m") else { return };
    let (data, mut log, payload) = (Disk::new(), FIXTURE.log(), vec![0; 60_000]);
    let large = |salt| {
        let (network, via, expiry_ms) = (FIXTURE.committee.network(), Via::Either, 1_000_000);
        TransactionDraft { network, via, expiry_ms, salt, payload: &payload }.sign(&FIXTURE.sender)
    };
    let batch = |ms| log.append(ms, (ms * 6..ms * 6 + 6).map(large).collect());
    let mut store = open_on(&data, &mirror).unwrap();
    fetch(&mut store, &Vec::from_iter((1..=MIRROR_LAG_BATCHES).map(batch)));
    assert_eq!(store.reader.unmirrored_batches(), 0);

    let parts = vec![Bytes::from(vec![0; 2 << 20])];
    for height in (100..235).map(Height) {
        let body = Body { height, key: Digest::ZERO, parts: parts.clone() };
        store.writer.commit(&write(vec![Record::Body(body)])).unwrap();
    }
    wait_until(|| store.reader.unmirrored_batches() == MIRROR_LAG_BATCHES);
}

#[test]
fn a_start_on_a_full_mirror_gives_up_the_newest_copies_but_none_that_the_log_lacks() {
    let Some(mirror) = small_mirror("size=4g,nr_inodes=300") else { return };
    let (data, batches) = (Disk::new(), empty_batches(200));
    fetch(&mut open_on(&data, &mirror).unwrap(), &batches[..150]);
    let old = data.copy();
    fetch(&mut open_on(&data, &mirror).unwrap(), &batches[150..]);
    let mut ballast = 0;
    while fs::write(mirror.join(format!("ballast-{ballast}")), []).is_ok() {
        ballast += 1;
    }

    let kept = copied_heights(&open_on(&old, &mirror).unwrap(), 200);
    let is_kept = |height| kept.contains(&height);
    assert!((1..=64).chain(151..=200).all(is_kept), "{kept:?}");
}

/// 120 batches are posted and 30 are not. The member restarts while the ledger is down, and
/// something else has filled the mirror.
#[test]
fn posted_copies_give_way_before_unposted_ones() {
    let Some(mirror) = small_mirror("size=4g,nr_inodes=300") else { return };
    let data = Disk::new();
    let mut store = open_on(&data, &mirror).unwrap();
    fetch(&mut store, &empty_batches(150));
    store.reader.note_posted(Height(120));
    drop(store);
    assert_eq!(copied_heights(&open_on(&data, &mirror).unwrap(), 150).len(), 150);
    let mut ballast = 0;
    while fs::write(mirror.join(format!("ballast-{ballast}")), []).is_ok() {
        ballast += 1;
    }

    let kept = copied_heights(&open_on(&data, &mirror).unwrap(), 150);
    assert!((121..=150).all(|it| kept.contains(&it)), "an unposted copy is gone: {kept:?}");
}

#[test]
fn unposted_batches_push_posted_copies_out_of_a_full_mirror() {
    let Some(mirror) = small_mirror("size=4g,nr_inodes=200") else { return };
    let (data, batches) = (Disk::new(), empty_batches(264));
    let mut store = open_on(&data, &mirror).unwrap();
    fetch(&mut store, &batches[..200]);
    assert!(store.reader.unmirrored_batches() > 0);
    store.reader.note_posted(Height(200));
    fetch(&mut store, &batches[200..]);
    let kept = copied_heights(&store, 264);
    assert!((201..=264).all(|it| kept.contains(&it)), "an unposted copy is lacking: {kept:?}");
}

/// `small_mirror` for a test that is expected to fail with `message`. The second process succeeds
/// only if it has failed with that, and then the first must do the same. On a host that refuses the
/// mount it does so too, after the warning.
fn small_mirror_for_a_failure(limits: &str, message: &str) -> PathBuf {
    small_mirror(limits).unwrap_or_else(|| panic!("{message} (left to the second process)"))
}

/// Takes every inode that is left, and returns the files that hold them.
fn fill(mirror: &Path) -> Vec<PathBuf> {
    let paths = (0..).map(|number| mirror.join(format!("ballast-{number}")));
    paths.take_while(|path| fs::write(path, []).is_ok()).collect()
}

/// The ledger had all 150 batches, and has gone back to an old copy with 6.
#[test]
fn a_full_mirror_keeps_the_oldest_batches_that_an_old_copy_of_the_ledger_lacks() {
    let Some(mirror) = small_mirror("size=4g,nr_inodes=300") else { return };
    let data = Disk::new();
    fetch(&mut open_on(&data, &mirror).unwrap(), &empty_batches(150));
    for posted in [150, 6] {
        open_on(&data, &mirror).unwrap().reader.note_posted(Height(posted));
    }
    assert_eq!(copied_heights(&open_on(&data, &mirror).unwrap(), 150).len(), 150);
    fill(&mirror);

    let kept = copied_heights(&open_on(&data, &mirror).unwrap(), 150);
    assert!(kept.len() < 144, "no unposted copy had to give way");
    assert!((7..=56).all(|it| kept.contains(&it)), "the oldest unposted copies are gone: {kept:?}");
}

/// The mirror has overflowed with posted batches. Its note of the posted height is not synced, so a
/// power cut can empty it, and the ledger is down.
#[test]
fn a_lost_note_of_the_posted_height_costs_a_full_mirror_no_unposted_copies() {
    let Some(mirror) = small_mirror("size=4g,nr_inodes=200") else { return };
    let (data, batches) = (Disk::new(), empty_batches(256));
    let mut store = open_on(&data, &mirror).unwrap();
    for (posted, some) in (0..).step_by(64).zip(batches.chunks(64)) {
        store.reader.note_posted(Height(posted));
        fetch(&mut store, some);
    }
    drop(store);
    fs::write(mirror.join("signed-posted"), []).unwrap();

    drop(open_on(&data, &mirror).unwrap());
    let kept = copied_heights(&open_on(&data, &mirror).unwrap(), 256);
    assert!((193..=256).all(|it| kept.contains(&it)), "an unposted copy is gone: {kept:?}");
}

/// The mirror overflows with posted batches, and only then does the ledger go back to a copy with 6.
#[test]
#[should_panic(expected = "the oldest batches are lacking")]
fn known_issue_a_mirror_that_has_overflowed_does_not_follow_the_ledger_back() {
    let message = "the oldest batches are lacking";
    let mirror = small_mirror_for_a_failure("size=4g,nr_inodes=200", message);
    let (data, batches) = (Disk::new(), empty_batches(256));
    let mut store = open_on(&data, &mirror).unwrap();
    for (posted, some) in (0..).step_by(64).zip(batches.chunks(64)) {
        store.reader.note_posted(Height(posted));
        fetch(&mut store, some);
    }
    assert!(store.reader.mirrored_batch(Height(7)).is_none(), "the mirror has not overflowed");
    store.reader.note_posted(Height(6));
    drop(store);

    // A start makes a pass.
    drop(open_on(&data, &mirror).unwrap());
    let kept = copied_heights(&open_on(&data, &mirror).unwrap(), 256);
    assert!((7..=106).all(|it| kept.contains(&it)), "{message}: {kept:?}");
}

#[test]
#[should_panic(expected = "the start has failed: Disk(Full(")]
fn known_issue_a_start_fails_on_a_full_mirror_if_the_log_has_none_of_its_copies() {
    let message = "the start has failed: Disk(Full(";
    let mirror = small_mirror_for_a_failure("size=4g,nr_inodes=300", message);
    fetch(&mut open_on(&Disk::new(), &mirror).unwrap(), &empty_batches(150));
    let ballast = fill(&mirror);

    let data = Disk::new();
    let start = || open_on(&data, &mirror).map(|store| copied_heights(&store, 150).len());
    let on_the_full_mirror = start();
    // Only room was lacking, and no copy has been lost.
    ballast.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(start().unwrap(), 150);
    on_the_full_mirror.expect("the start has failed");
}

/// A quota fails writes while the disk reports room. So does a small file system that is mounted over
/// the mirror once that is open, as the store asks its first handle for the room.
#[test]
#[should_panic(expected = "the copies have not given way: Full(")]
fn known_issue_copies_do_not_give_way_under_a_quota() {
    let message = "the copies have not given way: Full(";
    let mirror = small_mirror_for_a_failure("size=4g", message);
    let data = Disk::new();
    let mut store = open_on(&data, &mirror).unwrap();
    let quota = ["-t", "tmpfs", "-o", "nr_inodes=100", "quota"];
    assert!(Command::new("mount").args(quota).arg(&mirror).status().unwrap().success());
    fetch(&mut store, &empty_batches(150));
    write_bodies(&mut store, 200..200 + MIRRORED_BODIES as u64);

    let body = Body { height: Height(1_000), key: Digest::ZERO, parts: vec!["body".into()] };
    store.writer.commit(&write(vec![Record::Body(body)])).expect("the copies have not given way");
}

#[test]
fn a_false_posted_height_costs_a_mirror_that_has_room_no_copies() {
    let (data, mirror, batches) = (Disk::new(), Disk::new(), empty_batches(20));
    for some in batches.chunks(10) {
        let mut store = try_open(&data, &mirror).unwrap();
        store.reader.note_posted(Height(u64::MAX));
        fetch(&mut store, some);
    }
    assert_eq!(copies_in(&mirror, 20), batches);
}

/// The start and the writer make the same pass over the copies, and must not wait for deletions.
/// Here those fail, as the copy is a directory, so the start would fail if it tried one.
#[test]
fn only_the_background_deletes_settled_copies() {
    let (data, mirror) = (Disk::new(), Disk::new());
    let mut store = try_open(&data, &mirror).unwrap();
    fetch(&mut store, &empty_batches(MIRROR_LAG_BATCHES));
    let oldest = mirror.files(".unposted").remove(0);
    store.reader.note_settled(Height(10));
    drop(store);
    fs::create_dir(oldest).unwrap();
    assert!(try_open(&data, &mirror).is_ok(), "the pass deleted a copy");
}
