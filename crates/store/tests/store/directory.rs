//! Whose directory it is, who may open it, and what happens when it fails.

use std::{env, fs, process::Command};

use larkspur_chain::Record;
use larkspur_proof::{Height, MemberId, fixtures::Fixture};
use larkspur_store::{Error, OpenError, Options, Store};

use crate::support::*;

#[test]
fn only_a_created_store_starts_with_a_safety_state() {
    let disk = Disk::new();
    Store::create(disk.path(), &FIXTURE.committee, "may vote".into()).unwrap();
    assert_eq!(disk.open().recovered.safety_state.unwrap(), "may vote");
    let again = Store::create(disk.path(), &FIXTURE.committee, "again".into());
    assert!(matches!(again, Err(OpenError::NotEmpty(_))));

    let missing = disk.path().join("not/there");
    for _ in 0..2 {
        let store = Store::open(&missing, FIXTURE.committee.clone(), Options::default()).unwrap();
        assert_eq!(store.recovered.safety_state, None);
    }
}

#[test]
fn a_creation_that_was_cut_short_opens_as_an_empty_disk() {
    let disk = Disk::new();
    Store::create(disk.path(), &FIXTURE.committee, "may vote".into()).unwrap();
    disk.files("safety.0")
        .iter()
        .chain(&disk.files("safety.1"))
        .for_each(|it| edit(it, Vec::clear));
    assert_eq!(disk.open().recovered.safety_state, None);
}

#[test]
fn a_second_process_is_turned_away() {
    const HELD: &str = "LARKSPUR_TEST_HELD_DIRECTORY";
    if let Some(held) = env::var_os(HELD) {
        let refused = Store::open(held, FIXTURE.committee.clone(), Options::default());
        return println!("{}", refused.err().unwrap());
    }
    let disk = Disk::new();
    let reader = disk.open().reader;
    let mut this_test = Command::new(env::current_exe().unwrap());
    this_test.args(["a_second_process_is_turned_away", "--nocapture"]).env(HELD, disk.path());
    let said = String::from_utf8(this_test.output().unwrap().stdout).unwrap();
    assert!(said.contains("is in use by another process"), "{said}");
    assert!(matches!(Store::set_aside(disk.path()), Err(OpenError::Locked(_))));
    drop(reader);
    disk.open();
}

#[test]
fn a_store_is_refused_to_all_but_the_first_member_that_opened_it() {
    let disk = Disk::new();
    Store::create(disk.path(), &FIXTURE.committee, "may vote".into()).unwrap();
    let open = |member| {
        let options = Options { owner: Some(MemberId(member)), ..Options::default() };
        Store::open(disk.path(), FIXTURE.committee.clone(), options)
    };
    append(&mut open(2).unwrap(), &CHAIN[..5]);
    assert!(matches!(open(1), Err(OpenError::Owner { found: MemberId(2), .. })));
    open(2).unwrap();
}

#[test]
fn a_member_takes_a_founding_disk_and_no_other_store_without_an_owner_whichever_files_are_left() {
    for lost in [&[][..], &["manifest", "manifest.copy"], &["safety.0", "safety.1"]] {
        let (founding, followers) = (Disk::new(), Disk::with(&CHAIN[..5]));
        Store::create(founding.path(), &FIXTURE.committee, "may vote".into()).unwrap();
        for disk in [&founding, &followers] {
            lost.iter().for_each(|name| fs::remove_file(disk.file(name)).unwrap());
        }
        let options = Options { owner: Some(MemberId(2)), ..Options::default() };
        let open = |disk: &Disk| Store::open(disk.path(), FIXTURE.committee.clone(), options);
        open(&founding).unwrap();
        let before = followers.contents();
        assert!(matches!(open(&followers), Err(OpenError::Foreign(..))));
        assert!(followers.contents() == before);
    }
}

#[test]
fn another_committee_is_refused_and_nothing_is_touched() {
    let disk = Disk::with(&CHAIN[..5]);
    let before = disk.contents();
    let opened = Store::open(disk.path(), Fixture::new(7).committee, Options::default());
    assert!(matches!(opened, Err(OpenError::Committee { .. })));
    assert!(disk.contents() == before);
}

#[test]
fn another_version_is_refused_and_nothing_is_touched() {
    // Version 5 belongs to a network whose ledger has no witnesses.
    for other in [5, 9] {
        let disk = Disk::with(&CHAIN[..5]);
        edit(&disk.path().join("manifest"), |bytes| {
            *bytes = [&b"LKST"[..], &[other], b" and whatever that version keeps here"].concat();
            bytes.extend(crc32fast::hash(bytes).to_be_bytes());
        });
        let (before, opened) = (disk.contents(), disk.try_open());
        assert!(matches!(opened, Err(OpenError::Version { found, expected: 8 }) if found == other));
        assert!(disk.contents() == before);
    }
}

/// A member drops damaged records by itself, and an upgrade reaches every member.
#[test]
fn intact_records_of_another_version_are_not_taken_for_damage() {
    let (disk, (mut body, source)) = (Disk::new(), body(&CHAIN[0]));
    body.parts[1] = [&[2], &body.parts[1][1..]].concat().into();
    let records = vec![Record::Body(body), Record::Batch(uncertified(&CHAIN[0]), source)];
    disk.open().writer.commit(&write(records)).unwrap();
    let before = disk.contents();
    assert!(matches!(disk.try_open(), Err(OpenError::Unreadable(_))));
    assert!(disk.contents() == before);
}

#[test]
fn the_safety_files_of_another_member_are_refused() {
    let (disk, other) = (Disk::new(), Disk::new());
    let open = |disk: &Disk, member| {
        let options = Options { owner: Some(MemberId(member)), ..Options::default() };
        Store::open(disk.path(), FIXTURE.committee.clone(), options).map(drop)
    };
    open(&disk, 1).and(open(&other, 2)).unwrap();
    for name in ["safety.0", "safety.1"] {
        fs::copy(other.file(name), disk.file(name)).unwrap();
    }
    assert!(matches!(open(&disk, 1), Err(OpenError::Owner { found: MemberId(2), .. })));
}

#[cfg(target_os = "linux")]
mod full_disk {
    use std::os::unix::fs::symlink;

    use super::*;

    fn commit_until_it_fails(store: &mut Store) -> Error {
        let record = || Record::Body(body(&CHAIN[0]).0);
        wait_until(|| store.writer.commit(&write(vec![record()])).is_err());
        store.writer.commit(&write(Vec::new())).unwrap_err()
    }

    #[test]
    fn a_failed_append_ends_the_writer_and_loses_nothing_committed() {
        let disk = Disk::with(&CHAIN[..1]);
        let mut store = disk.open();
        let number = disk.files(".log").len() + 3;
        let unwritable = disk.path().join(format!("{number:012}.log"));
        symlink("/dev/full", &unwritable).unwrap();
        assert!(
            commit_until_it_fails(&mut store).to_string().contains(unwritable.to_str().unwrap())
        );
        fs::remove_file(unwritable).unwrap();
        assert!(store.writer.commit(&write(Vec::new())).is_err());
        drop(store);
        assert_eq!(
            disk.open().recovered.certified.as_ref().and_then(|it| it.whole()),
            CHAIN.first()
        );
    }

    #[test]
    fn a_full_disk_in_the_background_ends_the_writer_and_prunes_nothing() {
        let disk = Disk::with(&CHAIN);
        let mut store = disk.open();
        wait_until(|| symlink("/dev/full", disk.file("manifest.next")).is_ok());
        store.reader.prune_unproved(Height(40), u64::MAX, u64::MAX);
        assert!(matches!(commit_until_it_fails(&mut store), Error::Full(_)));
        drop(store);
        assert!(!disk.file("manifest.next").exists());
        assert_eq!(disk.open().reader.heights(), Some(Height(1)..=Height(40)));
    }
}
