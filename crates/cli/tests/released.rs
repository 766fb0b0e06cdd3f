//! This build on the files that 0.2.0 wrote, which `testing/released/README.md` describes. Nothing
//! here serves or waits, so it does not matter how long ago that was.

use std::{fs, path::PathBuf, process::Command, sync::Arc, time::Duration};

use larkspur_follower::Follower;
use larkspur_ledger::{Directories, Service, StandInBackend};
use larkspur_member::{Config, KeyRing};
use larkspur_proof::{Committee, Committees, Height, Plan, Round, codec::Codec};
use larkspur_protocol::{Keys, Now, Replica, Setup, Verifier};
use larkspur_store::{Options, Store};
use serde_json::Value;
use tempfile::TempDir;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/released/0.2.0.tar.xz");
/// The first so many lines of `confirmed` are settled. The ledger was down for the others.
const SETTLED: usize = 43;

struct Released {
    dir: TempDir,
    first: Arc<Committee>,
    known: Committees,
    /// Each transaction's id and position.
    confirmed: Vec<String>,
}

impl Released {
    fn unpack() -> Self {
        let dir = TempDir::new().unwrap();
        let tar = Command::new("tar").args(["-xf", ARCHIVE]).current_dir(&dir).status();
        assert!(tar.unwrap().success());
        let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
        let first = Arc::new(Committee::from_json(&read("committee.json")).unwrap());
        let confirmed = Vec::from_iter(read("confirmed").lines().map(String::from));
        let mut known = Committees::from(first.clone());
        known.learn_file(fs::read(dir.path().join("epochs.lkcp")).unwrap()).unwrap();
        assert_eq!((known.newest().epoch(), confirmed.len()), (2, SETTLED + 20));
        Self { dir, first, known, confirmed }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// The store has the first `count` confirmations and no other, certified and in its index of ids.
    fn assert_holds(&self, store: &Store, count: usize) {
        let mut found = Vec::new();
        for height in 1..=store.reader.heights().unwrap().end().0 {
            let batch = store.reader.batch(Height(height)).unwrap().unwrap();
            let header = batch.header();
            batch.certified.verify(self.known.of(header).unwrap()).unwrap();
            for (slot, transaction) in batch.entries.live() {
                let (id, index) = (transaction.id(), header.first_index + u64::from(slot));
                assert_eq!(store.ids.get(id).unwrap(), Some(index));
                found.push(format!("{id} {}", header.first.plus(slot)));
            }
        }
        assert_eq!(found, self.confirmed[..count]);
        assert_eq!(store.writer.repairer().damage_found(), 0);
    }

    /// Runs a command that needs no network, and returns its lines.
    fn run(&self, arguments: &str) -> Vec<Value> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.env_clear().env("LARKSPUR_COMMITTEE", "committee.json").current_dir(&self.dir);
        let output = command.arg("--json").args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        lines.map(Result::unwrap).collect()
    }
}

/// Member 1 has rotated its keys.
#[test]
fn each_member_starts_its_replica_in_the_second_epoch_with_the_whole_log() {
    let released = Released::unpack();
    let (first, newest) = (&released.first, released.known.newest());
    for me in first.ids() {
        let config = Config::load(&released.path(&format!("member-{me}/member.toml"))).unwrap();
        let (options, mirror) = (Options { owner: Some(me), ..Options::default() }, &config.mirror);
        let store =
            Store::open_with_mirror(&config.data, mirror.as_deref(), first.clone(), options);
        let store = store.unwrap();
        released.assert_holds(&store, released.confirmed.len());
        // Each member's certificate of the closing header may have other signers.
        for file in store.reader.closing_proofs().unwrap() {
            let mut own = Committees::from(first.clone());
            own.learn_file(file).unwrap();
            assert_eq!(own.newest().file(), newest.file());
        }
        assert!(store.recovered.safety_state.is_some());

        let keys = KeyRing::load(&config).unwrap().seat_in(newest).unwrap().keys;
        let unix_ms = store.recovered.certified.as_ref().unwrap().header().log_time_ms;
        let setup = Setup {
            committees: released.known.clone(),
            me,
            tuning: config.tuning,
            keys: Box::new(Keys { identity: keys.identity(), certifying: keys.certifying() }),
            verify: Box::new(Verifier::new(newest.clone(), [0; 32])),
            ids: Box::new(store.ids),
            recovered: store.recovered,
            is_first_start: false,
            seed: [0; 32],
        };
        Replica::new(setup, Now { steady_ms: 0, unix_ms }).unwrap();
    }
}

#[test]
fn the_ledger_opens_and_both_of_its_stores_have_all_that_settled() {
    let released = Released::unpack();
    let config = larkspur_ledger::Config {
        committee: released.first.clone(),
        key: larkspur_ledger::load_key(&released.path("ledger/ledger.key")).unwrap(),
        dirs: Directories::under(&released.path("ledger")),
        round_length: Duration::from_secs(1),
        signing_delay: Duration::ZERO,
        disowned_through: Round(0),
        min_free_disk_bytes: 0,
        tls: None,
    };
    drop(Service::open(config).unwrap());
    for dir in ["ledger/data/batches", "ledger/data-mirror/batches"] {
        let store = Store::open(released.path(dir), released.first.clone(), Options::default());
        released.assert_holds(&store.unwrap(), SETTLED);
    }
}

#[tokio::test]
async fn the_follower_opens_with_the_whole_log() {
    let released = Released::unpack();
    let (first, dir) = (released.first.clone(), released.path("follower"));
    let store = Store::open(dir.join("log"), first.clone(), Options::default()).unwrap();
    released.assert_holds(&store, released.confirmed.len());
    drop(store);
    let follower = Follower::open(larkspur_follower::Config::new(first, dir), &StandInBackend);
    assert!(follower.unwrap().alarms().borrow().is_empty());
}

#[test]
fn the_archive_and_the_files_that_users_keep_verify_from_the_first_committee_file() {
    let released = Released::unpack();
    let report = released.run("archive verify archive --to 96").remove(0);
    let closed = released.known.last_closing().unwrap().header().height.0;
    assert!(report["settled_height"].as_u64() > Some(closed), "{report}");
    assert!(report["transactions"].as_u64() >= Some(SETTLED as u64), "{report}");
    let files = ["forced.lkfr", "first.lkpc", "ordered.lkpc", "ordered.lksp", "receipt.json"];
    for (file, line) in files.into_iter().zip([0, 1, 2, 2, 2]) {
        let proof = released.run(&format!("verify --closing-proofs epochs.lkcp {file}")).remove(0);
        let [id, position] = ["id", "position"].map(|key| proof[key].as_str().unwrap());
        assert_eq!(format!("{id} {position}"), released.confirmed[line], "{file}");
    }
    let plan = Plan::from_bytes(fs::read(released.path("plan.lkpl")).unwrap()).unwrap();
    assert_eq!(plan.verify(&released.first, 0).unwrap().file(), released.known.newest().file());
}

#[test]
fn a_receipt_of_a_later_epoch_verifies_by_the_first_committee_file() {
    let released = Released::unpack();
    let proofs = "--proof ordered.lksp --closing-proofs epochs.lkcp";
    released.run(&format!("receipt ordered.lkpc {proofs} --out new.json"));
    released.run("verify new.json receipt.json");
}
