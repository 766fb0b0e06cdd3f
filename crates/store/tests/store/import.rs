//! Directories that the release with format version 6 wrote, and the import of its mirror (W22).
//! `testing/released/README.md` says what they hold.

use std::{
    fs,
    path::Path,
    process::Command,
    sync::{Arc, LazyLock},
};

use larkspur_chain::{Contents, Log, UncertifiedBatch};
use larkspur_proof::{Batch, Committee, Height, MemberId};
use larkspur_store::{OpenError, Options, Store, fixtures::FailingReads};

use crate::{
    mirror::{fetch, snapshot},
    support::*,
};

const ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/released/df182bc1.tar.xz");

/// Member 0's directories, and what it had confirmed.
struct Released {
    committee: Arc<Committee>,
    /// A line for each transaction: its id and its position.
    confirmed: String,
    /// Each file's name and bytes, without the zeros that a log file was preallocated with.
    data: Files,
    early_data: Files,
    mirror: Files,
}

type Files = Vec<(String, Vec<u8>)>;

static RELEASED: LazyLock<Released> = LazyLock::new(|| {
    let dir = Disk::new();
    let mut tar = Command::new("tar");
    tar.args(["-xf", ARCHIVE, "./member-0", "./confirmed"]).current_dir(dir.path());
    assert!(tar.status().unwrap().success());
    let read = |name| fs::read_to_string(dir.file(name)).unwrap();
    let files = |name: &str| {
        let paths = fs::read_dir(dir.file("member-0").join(name)).unwrap();
        let paths = paths.map(|it| it.unwrap().path()).filter(|it| it.is_file());
        Vec::from_iter(paths.map(|path| {
            let mut bytes = fs::read(&path).unwrap();
            if path.extension().is_some_and(|it| it == "log") {
                let used =
                    bytes.chunks(4096).rposition(|it| it != [0; 4096]).map_or(0, |it| it + 1);
                bytes.truncate((used + 1) * 4096);
            }
            (path.file_name().unwrap().to_str().unwrap().to_owned(), bytes)
        }))
    };
    Released {
        committee: Arc::new(Committee::from_json(&read("member-0/committee.json")).unwrap()),
        confirmed: read("confirmed"),
        data: files("data"),
        early_data: files("data-early"),
        mirror: files("mirror"),
    }
});

/// The whole log, as the data directory alone has it.
static BATCHES: LazyLock<Vec<Batch>> = LazyLock::new(|| {
    let data = disk_of(&RELEASED.data);
    let store = Store::open(data.path(), RELEASED.committee.clone(), options()).unwrap();
    logged(&store)
});

fn put(files: &Files, dir: &Path) {
    files.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
}

fn disk_of(files: &Files) -> Disk {
    let disk = Disk::new();
    put(files, disk.path());
    disk
}

fn open(data: &Disk, mirror: &Path) -> Result<Store, OpenError> {
    let options = Options { owner: Some(MemberId(0)), file_bytes: 256 << 10, ..options() };
    Store::open_with_mirror(data.path(), Some(mirror), RELEASED.committee.clone(), options)
}

fn logged(store: &Store) -> Vec<Batch> {
    let newest = store.reader.heights().map_or(0, |it| it.end().0);
    (1..=newest).map(|height| store.reader.batch(Height(height)).unwrap().unwrap()).collect()
}

/// The ledger has the batches up to here, and only members have the rest.
fn settled() -> usize {
    let names = RELEASED.mirror.iter().filter_map(|it| it.0.strip_suffix(".unposted"));
    names.map(|it| it.parse::<usize>().unwrap()).min().unwrap() - 1
}

/// What a member does: it fetches what its log lacks, and only the settled part from the ledger.
fn catch_up(store: &mut Store, height: usize) {
    let copy = |store: &Store, batch: &Batch| match batch.header().height {
        height if height.0 <= settled() as u64 => batch.clone(),
        height => store.reader.mirrored_batch(height).expect("the batch is lost"),
    };
    let repairer = store.writer.repairer();
    for batch in BATCHES.iter().rev().filter(|it| repairer.wants(it.header().height)) {
        assert!(repairer.repair(&copy(store, batch)).unwrap());
    }
    let held = store.reader.heights().map_or(0, |it| it.end().0 as usize);
    let uncertified = std::mem::take(&mut store.recovered.uncertified).len();
    for batch in &BATCHES[held..held + uncertified] {
        store.writer.commit(&write(vec![certificate(&copy(store, batch))])).unwrap();
    }
    for some in BATCHES[(held + uncertified).min(height)..height].chunks(16) {
        let copies = Vec::from_iter(some.iter().map(|batch| copy(store, batch)));
        fetch(store, &copies);
    }
}

fn has_old_files(mirror: &Disk) -> bool {
    let is_old = |name: &str| name != "safety.1" && mirror.file(name).exists();
    RELEASED.mirror.iter().any(|(name, _)| is_old(name))
}

/// Finishes the import. Then the old files must be gone, and each directory alone must have all.
fn finish(mut store: Store, data: &Disk, mirror: &Disk) {
    catch_up(&mut store, BATCHES.len());
    wait_until(|| store.reader.unmirrored_batches() == 0 && !has_old_files(mirror));
    drop(store);
    for [data, mirror] in [[snapshot(data), Disk::new()], [Disk::new(), snapshot(mirror)]] {
        let store = open(&data, mirror.path()).unwrap();
        assert!(logged(&store) == *BATCHES && store.recovered.safety_state.is_some());
    }
}

#[test]
fn the_released_directories_open_whole() {
    let (data, mirror) = (disk_of(&RELEASED.data), disk_of(&RELEASED.mirror));
    let store = open(&data, mirror.path()).unwrap();
    let batches = logged(&store);
    let entries = batches.iter().flat_map(|batch| {
        let position = |slot| batch.header().first.plus(slot);
        batch.entries.live().map(move |(slot, tx)| format!("{} {}", tx.id(), position(slot)))
    });
    assert_eq!(Vec::from_iter(entries), Vec::from_iter(RELEASED.confirmed.lines()));
    assert!(batches.len() > settled() + 300);
    assert!(batches.iter().all(|it| it.certified.verify(&RELEASED.committee).is_ok()));
    for (id, index) in batches.iter().flat_map(ids_of) {
        assert_eq!(store.ids.get(id).unwrap(), Some(index));
    }
    assert!(!store.openings(Height(0)).unwrap().kept().lock().unwrap().links().is_empty());
    assert_eq!(damage_found(&store), 0);
    finish(store, &data, &mirror);
}

/// The old mirror is the only copy of 300 batches, and of the bodies that its member voted for.
#[test]
fn a_mirror_is_imported_though_data_was_lost_or_rolled_back_before_the_upgrade() {
    let state = open(&disk_of(&RELEASED.data), disk_of(&RELEASED.mirror).path());
    let state = state.unwrap().recovered.safety_state;
    for data in [Disk::new(), disk_of(&RELEASED.early_data)] {
        let mirror = disk_of(&RELEASED.mirror);
        let store = open(&data, mirror.path()).unwrap();
        assert_eq!(store.recovered.safety_state, state);
        let held = store.reader.heights().map_or(0, |it| it.end().0);
        let heights = Vec::from_iter(store.recovered.bodies.iter().map(|it| it.height.0));
        assert!((held + 1..=BATCHES.len() as u64).all(|it| heights.contains(&it)), "{heights:?}");
        drop(store);

        // However often it starts, it gives up nothing that the log lacks, and says so.
        let store = open(&data, mirror.path()).unwrap();
        assert_eq!(store.recovered.bodies.len(), heights.len());
        assert!(store.reader.unmirrored_batches() >= 300);
        finish(store, &data, &mirror);
    }
}

#[test]
fn data_may_be_lost_again_at_any_stage_of_the_import() {
    let mirror = disk_of(&RELEASED.mirror);
    for height in [0, 3, 40, 41, 200] {
        let data = Disk::new();
        let mut store = open(&data, mirror.path()).unwrap();
        catch_up(&mut store, height);
    }
    assert!(mirror.files(".unposted").len() < 300, "the import had not begun");
    let data = Disk::new();
    finish(open(&data, mirror.path()).unwrap(), &data, &mirror);
}

/// Until the new mirror is whole, a kill leaves the old files with some of the new. Then `data` is lost.
#[test]
fn a_kill_may_leave_any_of_the_new_files_beside_the_old() {
    let (data, done) = (disk_of(&RELEASED.data), disk_of(&RELEASED.mirror));
    drop(open(&data, done.path()).unwrap());
    // In the order in which a start writes them.
    let new = [
        "manifest",
        "manifest.copy",
        "000000000001.log",
        "safety.1",
        "log.end",
        "000000000002.log",
    ];
    for written in 0..=new.len() {
        let (data, mirror) = (Disk::new(), disk_of(&RELEASED.mirror));
        for name in &new[..written] {
            fs::copy(done.file(name), mirror.file(name)).unwrap();
        }
        finish(open(&data, mirror.path()).unwrap(), &data, &mirror);
    }
}

/// The log has a second file that cannot be read, so the mirror never gets it.
#[test]
fn no_old_file_goes_before_the_new_mirror_is_whole() {
    let (data, mirror) = (disk_of(&RELEASED.data), disk_of(&RELEASED.mirror));
    // Starts without the mirror leave the first file behind, so that the background must copy it.
    for _ in 0..2 {
        drop(Store::open(data.path(), RELEASED.committee.clone(), options()).unwrap());
    }
    let has_all = || RELEASED.mirror.iter().all(|(name, _)| mirror.file(name).exists());
    let mut interrupted = 0;
    for from in 0.. {
        let failing = FailingReads::of(data.file("000000000002.log"), from..u64::MAX);
        let (store, copy) = (open(&data, mirror.path()), mirror.file("000000000002.log"));
        wait_until(|| failing.has_struck() || copy.exists());
        // Closing it waits for one more pass of the background.
        let has_started = store.map(drop).is_ok();
        if copy.exists() {
            break;
        }
        assert!(has_all(), "after {from} reads");
        interrupted += usize::from(has_started);
    }
    assert!(interrupted > 0, "the background was never held up");
    finish(open(&data, mirror.path()).unwrap(), &data, &mirror);
}

#[test]
fn a_batch_that_is_damaged_in_the_log_keeps_its_old_copy_until_it_is_repaired() {
    let (data, mirror) = (disk_of(&RELEASED.data), disk_of(&RELEASED.mirror));
    data.flip_in(b"not posted 100");
    let store = open(&data, mirror.path()).unwrap();
    wait_until(|| mirror.files(".unposted").len() == 1);
    assert!(store.reader.unmirrored_batches() > 0);
    finish(store, &data, &mirror);
}

/// Clients choose most of a body's bytes, so nothing after a bad record is believed. It is kept, though.
#[test]
fn a_damaged_file_of_bodies_is_read_up_to_the_damage_and_then_set_aside() {
    let (data, mirror) = (Disk::new(), disk_of(&RELEASED.mirror));
    let path = mirror.files(".bodies").remove(0);
    edit(&path, |bytes| {
        let at = bytes.windows(14).position(|it| it == b"not posted 100").unwrap();
        bytes[at] ^= 1;
    });
    let damaged = fs::read(&path).unwrap();
    let store = open(&data, mirror.path()).unwrap();
    let has = |text: &[u8]| {
        let bodies = store.recovered.bodies.iter().map(|it| it.parts.concat());
        bodies.into_iter().any(|body| body.windows(text.len()).any(|it| it == text))
    };
    assert!(has(b"not posted 99") && !has(b"not posted 101") && has(b"not posted 300"));
    finish(store, &data, &mirror);
    assert!(mirror.has_anywhere(&damaged));
}

/// A client has put a true record inside a body. That body's record is torn, or zeroed at its end, or
/// one flipped bit makes it seem to end where the false one begins.
#[test]
fn a_record_inside_a_damaged_body_is_not_imported() {
    let record = |height: u64, body: &[u8]| {
        let committee = RELEASED.committee.fingerprint().0;
        let length = body.len() as u64;
        let bytes = [&committee[..], &height.to_be_bytes(), &[0; 32], &length.to_be_bytes(), body];
        let bytes = bytes.concat();
        [&bytes[..], &crc32fast::hash(&bytes).to_be_bytes()].concat()
    };
    let mut payload = [&[0; 4], &record(9, b"false")[..]].concat();
    payload.resize(256, 0);
    let outer = record(1, &payload);
    let torn = &outer[..outer.len() - 7];
    let mut shortened = outer.clone();
    shortened[78] ^= 1;
    let cases =
        [(outer.clone(), 1), (torn.into(), 0), ([torn, &[0; 7]].concat(), 0), (shortened, 0)];
    for (file, expected) in cases {
        let (data, mirror) = (Disk::new(), disk_of(&RELEASED.mirror));
        mirror.files(".bodies").iter().for_each(|path| fs::remove_file(path).unwrap());
        fs::write(mirror.file("000000000001.bodies"), file).unwrap();
        let bodies = open(&data, mirror.path()).unwrap().recovered.bodies;
        assert!(bodies.len() == expected && bodies.iter().all(|it| it.height == Height(1)));
    }
}

#[test]
fn a_mirror_without_room_for_the_log_is_refused_and_stays_as_the_release_left_it() {
    let Some(mirror) = larkspur_store::fixtures::small_disk("size=3m") else { return };
    put(&RELEASED.mirror, &mirror);
    let data = disk_of(&RELEASED.data);
    let refusal = open(&data, &mirror).map(drop).unwrap_err();
    assert!(matches!(&refusal, OpenError::NoRoom { path, .. } if *path == mirror), "{refusal}");
    for (files, dir) in [(&RELEASED.data, data.path()), (&RELEASED.mirror, &mirror)] {
        assert!(files.iter().all(|(name, bytes)| fs::read(dir.join(name)).unwrap() == *bytes));
        assert_eq!(fs::read_dir(dir).unwrap().count(), files.len());
    }
}

/// A client may hold an early certificate for a block that the release never committed (S7). The log
/// is cut after each of its first frames, which leaves such blocks.
#[test]
fn blocks_that_the_release_left_unfinished_become_the_batches_that_it_would_have_derived() {
    let committee = &RELEASED.committee;
    let (name, whole) = RELEASED.data.iter().find(|it| it.0 == "000000000001.log").unwrap();
    let mut derived = Vec::new();
    for &end in frame_headers(whole).iter().step_by(2).skip(1).take(90) {
        let data = disk_of(&RELEASED.data);
        fs::write(data.file(name), &whole[..end]).unwrap();
        let Store { ids, recovered, .. } =
            Store::open(data.path(), committee.clone(), options()).unwrap();
        let (log, state) =
            Log::new(committee.clone(), Box::new(ids), recovered.certified, recovered.uncertified)
                .unwrap();
        for body in recovered.bodies.iter().filter(|it| it.height == log.last().height.next()) {
            let contents = Contents::from_body(body).unwrap();
            let after = Arc::new(state.after(committee, contents.block()).unwrap());
            let batch =
                log.deriver(Vec::new()).derive(&contents, after, contents.block().lanes()).unwrap();
            let expected = &BATCHES[body.height.0 as usize - 1];
            assert_eq!(batch.with_payloads(&contents).0, UncertifiedBatch::of(expected).into());
            derived.push((expected.header().count, expected.header().forced));
        }
    }
    assert!([(0, 0), (1, 0), (1, 1)].iter().all(|kind| derived.contains(kind)), "{derived:?}");
}
