//! Whatever happens to its files, the application starts, and executing the rest of the log gives
//! the true state.

use std::{
    fs,
    path::{Path, PathBuf},
};

use larkspur_proof::{Height, TxId};

use super::*;
use crate::directory::Directory;

const COMMITS: u64 = 12;
const KEYSPACES: [&str; 4] = ["balances", "receipts", "state_hashes", "meta"];

/// A stopped copy that has executed one deposit of a cent in each commit.
struct Stopped {
    dir: TempDir,
    ids: Vec<TxId>,
}

impl Stopped {
    /// These keyspaces were flushed halfway, so the journal is not their only copy.
    fn new(flushed: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let database = Directory::lock(dir.path()).unwrap().open().unwrap();
        let mut rig = Rig::new();
        rig.payments = Payments::open(database.clone(), account(ISSUER)).unwrap();
        let mut ids = Vec::new();
        for commit in 1..=COMMITS {
            rig.execute(&[deposit(1, ADA)]);
            ids.push(rig.payments.changes.receipts[0].0);
            rig.commit();
            if commit == COMMITS / 2 {
                flushed.iter().for_each(|name| database.flush(name));
            }
        }
        Self { dir, ids }
    }

    fn path(&self, name: &str) -> PathBuf {
        Directory::lock(self.dir.path()).unwrap().database_path().join(name)
    }

    /// The journal is allocated ahead, so this leaves out the zeros at its end.
    fn change_journal(&self, change: impl FnOnce(&mut Vec<u8>)) {
        let mut journal = fs::read(self.path("0.jnl")).unwrap();
        journal.truncate(1 << 20);
        journal.truncate(journal.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        change(&mut journal);
        fs::write(self.path("0.jnl"), journal).unwrap();
    }

    /// Starts it, checks that its state is exactly that of its cursor, and returns the height.
    fn restart(&self) -> u64 {
        let database = Directory::lock(self.dir.path()).unwrap().open().expect("it must start");
        let state = database.snapshot();
        let height = state.cursor().unwrap().map_or(0, |it| it.executed().height.0);
        assert_eq!(state.balance(&account(ADA)).unwrap(), height, "a cent for each batch");
        for (at, id) in (1..).zip(&self.ids) {
            assert_eq!(state.receipt(id).unwrap().is_some(), at <= height, "receipt {at}");
            assert_eq!(state.state_hash(Height(at)).unwrap().is_some(), at <= height, "hash {at}");
        }
        height
    }

    fn was_set_aside(&self) -> bool {
        self.dir.path().join("damaged").exists()
    }
}

/// Where each commit begins in a journal. Each ends with fjall's magic bytes.
fn commit_offsets(journal: &[u8]) -> Vec<usize> {
    let ends = journal.windows(4).enumerate().filter(|(_, bytes)| bytes == b"FJL\x03");
    [0].into_iter().chain(ends.map(|(at, _)| at + 4)).collect()
}

fn only_file(dir: &Path, prefix: &str) -> PathBuf {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with(prefix)).max().unwrap()
}

#[test]
fn a_sound_database_is_kept_even_if_its_last_commit_was_cut_short() {
    let copy = Stopped::new(&["balances"]);
    assert_eq!([copy.restart(), copy.restart(), copy.restart(), copy.restart()], [COMMITS; 4]);
    let copy = Stopped::new(&KEYSPACES);
    copy.change_journal(|journal| journal.truncate(journal.len() - 100));
    assert_eq!(copy.restart(), COMMITS - 1);
    assert!(!copy.was_set_aside());
}

#[test]
fn a_bad_block_that_takes_commits_from_only_some_keyspaces_is_noticed() {
    let all_but = |name| KEYSPACES.into_iter().filter(|it| *it != name).collect::<Vec<_>>();
    for flushed in KEYSPACES.into_iter().flat_map(|name| [vec![name], all_but(name)]) {
        let copy = Stopped::new(&flushed);
        copy.change_journal(|journal| {
            let at = commit_offsets(journal)[3];
            journal[at..][..4096].fill(0);
        });
        assert_eq!((copy.restart(), copy.was_set_aside()), (0, true), "{flushed:?}");
    }
}

/// This is what a bad block in an older journal does.
#[test]
fn commits_that_are_lost_before_later_ones_are_noticed() {
    let copy = Stopped::new(&[]);
    copy.change_journal(|journal| {
        let offsets = commit_offsets(journal);
        journal.drain(offsets[3]..offsets[5]);
    });
    assert_eq!((copy.restart(), copy.was_set_aside()), (0, true));
}

#[test]
fn it_starts_after_a_torn_commit() {
    let copy = Stopped::new(&[]);
    copy.change_journal(|journal| {
        let at = journal.len() - 1200;
        journal[at..][..512].fill(0);
    });
    assert!(copy.restart() < COMMITS);
}

#[test]
fn it_starts_after_a_kill_during_its_first_start() {
    let copy = Stopped { dir: tempfile::tempdir().unwrap(), ids: Vec::new() };
    fs::create_dir_all(copy.path("keyspaces")).unwrap();
    fs::write(copy.path("0.jnl"), []).unwrap();
    assert_eq!(copy.restart(), 0);
}

#[test]
fn a_lost_keyspace_or_a_bad_manifest_is_noticed() {
    for keyspace in 0..=KEYSPACES.len() {
        let copy = Stopped::new(&KEYSPACES);
        fs::remove_dir_all(copy.path(&format!("keyspaces/{keyspace}"))).unwrap();
        assert_eq!(copy.restart(), 0, "keyspace {keyspace}");
    }
    let copy = Stopped::new(&KEYSPACES);
    let manifest = only_file(&copy.path("keyspaces/2"), "v");
    let mut bytes = fs::read(&manifest).unwrap();
    bytes[20] ^= 1;
    fs::write(manifest, bytes).unwrap();
    assert_eq!((copy.restart(), copy.was_set_aside()), (0, true));
}

#[test]
fn a_bad_block_that_is_met_while_running_is_reported_to_the_next_start() {
    let copy = Stopped::new(&["receipts"]);
    let table = only_file(&copy.path("keyspaces/2/tables"), "");
    let directory = Directory::lock(copy.dir.path()).unwrap();
    let database = directory.open().unwrap();
    // Enough receipts that the first block is not one that has been read already.
    let mut rig = Rig::new();
    rig.payments = Payments::open(database.clone(), account(ISSUER)).unwrap();
    rig.execute(&vec![deposit(1, BO); 500]);
    rig.commit();
    database.flush("receipts");
    let newer = only_file(table.parent().unwrap(), "");
    let mut bytes = fs::read(&newer).unwrap();
    bytes[100] ^= 1;
    fs::write(newer, bytes).unwrap();

    directory.report_damage(database.find_damage().expect("it must be found")).unwrap();
    drop((rig, database, directory));
    assert_eq!((copy.restart(), copy.was_set_aside()), (0, true));
}

#[test]
fn a_database_that_kills_every_start_is_set_aside() {
    let copy = Stopped::new(&[]);
    fs::write(copy.path("unfinished-starts"), [0; 2]).unwrap();
    assert_eq!(copy.restart(), COMMITS);
    fs::write(copy.path("unfinished-starts"), [0; 3]).unwrap();
    assert_eq!(copy.restart(), 0);
}

#[test]
fn a_directory_that_is_in_use_or_of_version_1_is_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = || Directory::lock(dir.path()).err().unwrap().to_string();
    let held = Directory::lock(dir.path()).unwrap();
    assert!(refusal().contains("another copy"));
    drop(held);
    fs::create_dir(dir.path().join("keyspaces")).unwrap();
    assert!(refusal().contains("version 1"));

    let full = fjall::Error::Io(rustix::io::Errno::NOSPC.into());
    assert!(!crate::database::is_damage(&full), "a full disk is no damage");
}
