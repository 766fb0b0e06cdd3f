//! This build on the files that releases since 0.2.0 wrote, which `testing/released/README.md` describes. Nothing
//! here serves or waits, so it does not matter how long ago that was.

use std::{fs, path::PathBuf, process::Command, sync::Arc, time::Duration};

use larkspur_archive::{Access, Archive, Location};
use larkspur_follower::Follower;
use larkspur_ledger::{Directories, Service, ServiceError, StandInBackend};
use larkspur_member::{Config, KeyRing};
use larkspur_proof::{Committee, Committees, Height, Plan, Round, codec::Codec};
use larkspur_protocol::{Checkpoint, Keys, Now, Replica, Setup, Verifier};
use larkspur_store::{Options, Store};
use serde_json::Value;
use tempfile::TempDir;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/released");
/// The first so many lines of `confirmed` are settled. The ledger was down for the others.
const SETTLED: usize = 43;
const REPEATS: &str = "012e8f59610000003c00000001000001a2fe6dc355705dfbeeffe9c1e7dcc98116f015\
                       6f4fa7c8e906f19cdcf8e65e3be4466885b500000000000003e80000000000000000";

struct Released {
    dir: TempDir,
    first: Arc<Committee>,
    known: Committees,
    /// Each transaction's id and position.
    confirmed: Vec<String>,
}

impl Released {
    fn unpack(release: &str) -> Self {
        let (dir, archive) = (TempDir::new().unwrap(), format!("{ARCHIVES}/{release}.tar.xz"));
        let tar = Command::new("tar").args(["-xf", &archive]).current_dir(&dir).status();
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
            // A member that derives a batch again after its upgrade must get the same header.
            let checkpoint = Checkpoint::from_bytes(batch.checkpoint.clone()).unwrap();
            assert_eq!(checkpoint.to_bytes(), batch.checkpoint);
            for (slot, transaction) in batch.entries.live() {
                let (id, index) = (transaction.id(), header.first_index + u64::from(slot));
                assert_eq!(store.ids.get(id).unwrap(), Some(index));
                found.push(format!("{id} {}", header.first.plus(slot)));
            }
        }
        assert_eq!(found, self.confirmed[..count]);
        assert_eq!(store.writer.repairer().damage_found(), 0);
    }

    fn open_ledger(&self, dir: &str) -> Service {
        Service::open(self.ledger_config(dir)).unwrap()
    }

    fn ledger_config(&self, dir: &str) -> larkspur_ledger::Config {
        larkspur_ledger::Config {
            committee: self.first.clone(),
            key: larkspur_ledger::load_ledger_key(
                &self.path("ledger/ledger.key"),
                std::sync::Arc::new(|_| unreachable!()),
            )
            .unwrap(),
            dirs: Directories::under(&self.path(dir)),
            round_length: Duration::from_secs(1),
            signing_delay: Duration::ZERO,
            disowned_through: Round(0),
            min_free_disk_bytes: 0,
            tls: None,
        }
    }

    /// The only file in `dir` whose name begins with `prefix`.
    fn find(&self, dir: &str, prefix: &str) -> PathBuf {
        let names = fs::read_dir(self.path(dir)).unwrap().map(|it| it.unwrap().file_name());
        let found = Vec::from_iter(names.filter(|it| it.to_str().unwrap().starts_with(prefix)));
        assert_eq!(found.len(), 1, "{dir}/{prefix}");
        self.path(dir).join(&found[0])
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

/// Makes a test of each function for each release.
macro_rules! for_each_release {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[tokio::test]
            async fn of_0_2_0() {
                super::$test(&super::Released::unpack("0.2.0"));
            }

            #[tokio::test]
            async fn of_4e01fe61() {
                super::$test(&super::Released::unpack("4e01fe61"));
            }
        }
    )*};
}

for_each_release!(
    each_member_starts_its_replica_in_the_second_epoch_with_the_whole_log,
    the_ledger_opens_and_both_of_its_stores_have_all_that_settled,
    the_follower_opens_with_the_whole_log,
    the_archive_and_the_files_that_users_keep_verify_from_the_first_committee_file,
    a_receipt_of_a_later_epoch_verifies_by_the_first_committee_file,
);

/// Member 1 has rotated its keys.
fn each_member_starts_its_replica_in_the_second_epoch_with_the_whole_log(released: &Released) {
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
            keys: Box::new(Keys {
                identity: keys.identity(),
                certifying: keys.certifying().unwrap(),
            }),
            verify: Box::new(Verifier::new(newest.clone(), [0; 32])),
            ids: Box::new(store.ids),
            recovered: store.recovered,
            is_first_start: false,
            seed: [0; 32],
        };
        Replica::new(setup, Now { steady_ms: 0, unix_ms }).unwrap();
    }
}

fn the_ledger_opens_and_both_of_its_stores_have_all_that_settled(released: &Released) {
    drop(released.open_ledger("ledger"));
    for dir in ["ledger/data/batches", "ledger/data-mirror/batches"] {
        let store = Store::open(released.path(dir), released.first.clone(), Options::default());
        released.assert_holds(&store.unwrap(), SETTLED);
    }
}

fn the_follower_opens_with_the_whole_log(released: &Released) {
    let (first, dir) = (released.first.clone(), released.path("follower"));
    let store = Store::open(dir.join("log"), first.clone(), Options::default()).unwrap();
    released.assert_holds(&store, released.confirmed.len());
    drop(store);
    let follower = Follower::open(larkspur_follower::Config::new(first, dir), &StandInBackend);
    assert!(follower.unwrap().alarms().borrow().is_empty());
}

fn the_archive_and_the_files_that_users_keep_verify_from_the_first_committee_file(
    released: &Released,
) {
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

fn a_receipt_of_a_later_epoch_verifies_by_the_first_committee_file(released: &Released) {
    let proofs = "--proof ordered.lksp --closing-proofs epochs.lkcp";
    released.run(&format!("receipt ordered.lkpc {proofs} --out new.json"));
    released.run("verify new.json receipt.json");
}

/// The ledger writes again what one directory lacks, from what it has decoded of the other's copy.
#[test]
fn a_backup_that_4e01fe61_restored_keeps_its_unplaced_rounds() {
    let released = Released::unpack("4e01fe61");
    let copies = ["data", "data-mirror"].map(|it| format!("ledger-restored/{it}/unplaced"));
    let [kept, lost] = copies.map(|it| released.path(&it));
    let written = fs::read(&kept).unwrap();
    fs::remove_file(&lost).unwrap();
    drop(released.open_ledger("ledger-restored"));
    assert_eq!([kept, lost].map(|it| fs::read(it).unwrap()), [written.clone(), written]);
}

/// The network wrote none, as that takes a committee that fails to absorb a round. These bytes list one id.
#[test]
fn the_repeats_of_4e01fe61_are_kept() {
    let released = Released::unpack("4e01fe61");
    let written = hex::decode(REPEATS).unwrap();
    fs::write(released.path("ledger/data/repeats"), &written).unwrap();
    drop(released.open_ledger("ledger"));
    assert_eq!(fs::read(released.path("ledger/data-mirror/repeats")).unwrap(), written);
}

#[test]
fn the_run_note_of_4e01fe61_tells_an_old_copy_of_the_ledger() {
    let released = Released::unpack("4e01fe61");
    let note = released.find("notes", "larkspur-ledger-");
    for (dir, is_old) in [("ledger", false), ("ledger-early", true)] {
        // A start that disowns too little fails, where any other would quietly begin to catch up.
        let config =
            larkspur_ledger::Config { disowned_through: Round(1), ..released.ledger_config(dir) };
        match Service::open(config).unwrap().with_run_note(&note).map(drop) {
            Err(ServiceError::NotDisowned(last)) => assert!(is_old && last > Round(30), "{last}"),
            started => assert!(started.is_ok() && !is_old, "{dir}: {started:?}"),
        }
    }
}

#[tokio::test]
async fn the_mark_that_a_follower_of_4e01fe61_made_counts_only_once_the_operator_has_replaced_it() {
    let released = Released::unpack("4e01fe61");
    let location = Location::Directory(released.path("archive"));
    let archive = Archive::open(&location, Access::Await, released.known.clone(), |_| None);
    let archive = archive.unwrap();
    assert!(archive.has_marker().await.unwrap());
    archive.require_mark().await.unwrap_err();
    larkspur_archive::mark(&released.path("archive")).unwrap();
    archive.require_mark().await.unwrap();
    fs::remove_file(released.path("archive/mounted")).unwrap();
    archive.require_mark().await.unwrap_err();
}
