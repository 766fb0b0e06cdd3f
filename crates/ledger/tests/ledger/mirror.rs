//! Either directory restores the other (G23), and either store of batches repairs the other (G24).
//! No test here has a poster or a witness to help.

use std::{fs, os::unix::fs::FileExt, path::Path, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{Code, v1};
use larkspur_ledger::{DiskError, ServiceError};
use larkspur_proof::{fixtures::Log, *};
use larkspur_store::{Store, fixtures::FailingReads};
use tokio::time::timeout;

use crate::{
    repair::LOG_FILE,
    restart::edit,
    snapshot::Snapshot,
    support::{Proven::*, *},
};

/// A ledger, and all that it has acknowledged.
struct Stage {
    ledger: TestLedger,
    log: Log,
    posted: Vec<Transaction>,
    receipts: Vec<(Transaction, Proven)>,
    rounds: Vec<Inbox>,
}

impl Stage {
    async fn new() -> Self {
        let ledger = TestLedger::new();
        let (log, (posted, receipts, rounds)) = (ledger.fixture.log(), Default::default());
        let mut stage = Self { ledger, log, posted, receipts, rounds };
        stage.play_round().await;
        stage
    }

    async fn post(&mut self) {
        let [transaction] = self.ledger.transactions();
        let batch = self.log.append(self.log.last.log_time_ms + 1, vec![transaction.clone()]);
        assert_eq!(self.ledger.post(&[&batch]).await, Ok(0));
        self.posted.push(transaction);
    }

    async fn force(&mut self) {
        let [transaction] = self.ledger.transactions();
        let receipt = self.ledger.force(&transaction).await.unwrap();
        assert!(self.receipts.iter().all(|(_, given)| *given != receipt), "{receipt:?} twice");
        self.receipts.push((transaction, receipt));
    }

    /// Settles two batches and a forced transaction, and leaves a receipt in the open round.
    async fn play_round(&mut self) {
        self.post().await;
        self.post().await;
        self.force().await;
        self.rounds.push(self.ledger.close().await);
        self.force().await;
    }

    async fn assert_nothing_is_lost(&self) {
        let last = self.ledger.base().status().await.unwrap().final_round;
        assert_eq!(last.as_ref(), self.rounds.last().map(|inbox| &inbox.round));
        for inbox in &self.rounds {
            assert_eq!(&self.ledger.inbox(inbox.round.header.round).await, inbox);
        }
        for (transaction, receipt) in &self.receipts {
            assert_eq!(self.ledger.force(transaction).await, Ok(*receipt));
        }
        for (offset, transaction) in (0..).zip(&self.posted) {
            assert_eq!(self.ledger.force(transaction).await, Ok(Settled(at(0, offset))));
        }
    }

    fn remove(&mut self, dir: &str) {
        self.ledger.stop();
        fs::remove_dir_all(self.ledger.file(dir)).unwrap();
    }

    /// Flips a bit of the posted transaction with this index, in one directory's first log file.
    fn flip(&self, dir: &str, index: usize) {
        let transaction = &self.posted[index];
        edit(&self.ledger, &format!("{dir}/{LOG_FILE}"), |bytes| {
            let at = start_of(transaction, bytes);
            bytes[at + transaction.bytes().len() - 1] ^= 1;
        });
    }

    async fn await_replacement(&self, dir: &str, height: u64) {
        let path = self.ledger.file(&format!("{dir}/batches/{height:012}.batch"));
        eventually("the batch is repaired", async || path.exists()).await;
    }
}

fn start_of(transaction: &Transaction, file: &[u8]) -> usize {
    let part = transaction.bytes();
    file.windows(part.len()).position(|window| window == part).unwrap()
}

/// Each directory, with the other.
const PAIRS: [[&str; 2]; 2] = [DIRS, [DIRS[1], DIRS[0]]];

/// The ledger is idle, so no write comes across the loss. Then the other directory is lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_running_ledger_restores_any_copy_that_is_deleted_moved_or_emptied() {
    const FILES: [&str; 7] = [
        "forced",
        "rounds",
        "headers",
        "last-certificate",
        LOG_FILE,
        "batches/safety.0",
        "batches/manifest",
    ];
    let losses: [fn(&Path); 4] = [
        |dir| FILES.iter().for_each(|name| fs::remove_file(dir.join(name)).unwrap()),
        |dir| FILES.iter().for_each(|name| fs::write(dir.join(name), []).unwrap()),
        |dir| FILES.iter().for_each(|name| fs::rename(dir.join(name), dir.join("moved")).unwrap()),
        |dir| fs::rename(dir, dir.with_file_name("moved")).unwrap(),
    ];
    for (lose, [dir, other]) in losses.into_iter().zip(PAIRS.into_iter().cycle()) {
        let mut stage = Stage::new().await;
        lose(&stage.ledger.file(dir));
        for height in [1, 2] {
            stage.await_replacement(dir, height).await;
        }
        for name in FILES.into_iter().filter(|&name| name != LOG_FILE) {
            let [lost, kept] = [dir, other].map(|dir| stage.ledger.file(dir).join(name));
            let bytes = |path: &Path| fs::metadata(path).map_or(0, |it| it.len());
            let is_back = async || {
                bytes(&lost) > 0 && (name.starts_with("batches") || bytes(&lost) == bytes(&kept))
            };
            eventually(name, is_back).await;
        }
        eventually("it is whole", async || stage.ledger.metric("missing_copies").await == 0).await;
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
    }
}

/// Repairs are written in groups, and these are two full ones and a part of a third.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_long_run_of_lost_batches_is_restored_by_a_running_ledger_and_by_a_start() {
    let (mut stage, [dir, other], newest) = (Stage::new().await, DIRS, 70);
    while stage.posted.len() < newest - 2 {
        stage.post().await;
    }
    stage.play_round().await;
    fs::remove_file(stage.ledger.file(dir).join(LOG_FILE)).unwrap();
    for height in 1..=newest {
        stage.await_replacement(dir, height as u64).await;
    }
    stage.ledger.stop();
    for height in 1..newest {
        fs::remove_file(stage.ledger.file(&format!("{dir}/batches/{height:012}.batch"))).unwrap();
    }
    stage.ledger.start().unwrap();
    stage.remove(other);
    stage.ledger.start().unwrap();
    stage.assert_nothing_is_lost().await;
}

/// `cp` keeps each file's inode, and the length of a log file. Clients go on reading the newest round.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_running_ledger_restores_copies_that_are_overwritten_by_older_ones() {
    for [dir, other] in PAIRS {
        let mut stage = Stage::new().await;
        let names = ["forced", "rounds", "headers", "last-certificate", LOG_FILE];
        let paths = names.map(|name| stage.ledger.file(dir).join(name));
        let old = paths.each_ref().map(|path| fs::read(path).unwrap());
        for _ in 0..2 {
            stage.play_round().await;
        }
        for (name, old) in names.into_iter().zip(old) {
            let file = fs::File::options().write(true).open(stage.ledger.file(dir).join(name));
            let file = file.unwrap();
            file.write_all_at(&old, 0).and_then(|()| file.set_len(old.len() as u64)).unwrap();
        }
        stage.ledger.inbox(stage.rounds[2].round.header.round).await;
        for height in 3..=6 {
            stage.await_replacement(dir, height).await;
        }
        eventually("it is whole", async || stage.ledger.metric("missing_copies").await == 0).await;
        let certificate = |dir| fs::read(stage.ledger.file(dir).join("last-certificate")).unwrap();
        eventually("the certificate is back", async || certificate(dir) == certificate(other))
            .await;
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
    }
}

/// No start reads an old batch, and the scrubber comes to it last.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_gauges_are_not_0_while_damage_from_before_the_start_is_unknown() {
    for [dir, other] in PAIRS {
        let mut stage = Stage::new().await;
        for _ in 0..3 {
            stage.ledger.stop();
            stage.ledger.start().unwrap();
            stage.play_round().await;
        }
        for _ in 0..200 {
            stage.post().await;
        }
        stage.rounds.push(stage.ledger.close().await);
        stage.ledger.stop();
        stage.flip(dir, 0);
        stage.ledger.start().unwrap();
        for gauge in ["unscrubbed", "damaged_batches"] {
            eventually(gauge, async || stage.ledger.metric(gauge).await == 0).await;
        }
        assert!(stage.ledger.file(dir).join("batches/000000000001.batch").exists());
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
    }
}

/// An append restores the ledger's own files at once, so the store alone must hold the gauges up.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_gauges_are_not_0_while_an_emptied_store_lacks_batches() {
    for [dir, other] in PAIRS {
        let mut stage = Stage::new().await;
        await_gauges(&stage).await;
        fs::rename(stage.ledger.file(dir).join("batches"), stage.ledger.file("moved")).unwrap();
        await_gauges(&stage).await;
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
    }
}

async fn await_gauges(stage: &Stage) {
    for gauge in ["unscrubbed", "damaged_batches", "missing_copies"] {
        eventually(gauge, async || stage.ledger.metric(gauge).await == 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_small_file_that_one_directory_lacks_counts_as_a_missing_copy() {
    let stage = Stage::new().await;
    let [path, obstacle] =
        ["data/last-certificate", "data/last-certificate.next"].map(|it| stage.ledger.file(it));
    fs::create_dir(&obstacle).and_then(|()| fs::remove_file(&path)).unwrap();
    eventually("it counts", async || stage.ledger.metric("missing_copies").await == 1).await;
    fs::remove_dir(obstacle).unwrap();
    await_gauges(&stage).await;
    assert!(path.exists());
}

/// A directory under the name of the temporary file holds up the repair until the round has closed.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_round_settles_a_batch_that_only_one_directory_lacks() {
    let mut stage = Stage::new().await;
    stage.post().await;
    fs::create_dir(stage.ledger.file("data/batches/000000000003.batch.next")).unwrap();
    fs::remove_file(stage.ledger.file("data").join(LOG_FILE)).unwrap();
    eventually("it notices", async || stage.ledger.metric("damaged_batches").await > 0).await;
    let settled = stage.ledger.close().await.round.header.settled_height;
    assert_eq!(settled.0, 3, "a posted batch has missed its round");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_receipt_rests_on_one_copy() {
    for [dir, other] in PAIRS {
        let mut stage = Stage::new().await;
        fs::remove_file(stage.ledger.file(dir).join("forced")).unwrap();
        stage.force().await;
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
    }
}

/// A directory under the name of the temporary file keeps the ledger from writing it again.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_ledger_that_cannot_restore_a_copy_says_so_and_signs_nothing() {
    let mut stage = Stage::new().await;
    assert_eq!(stage.ledger.metric("missing_copies").await, 0);
    stage.ledger.admin("GET /readyz").await;
    let (path, obstacle) =
        (stage.ledger.file("data/forced"), stage.ledger.file("data/forced.next"));
    fs::create_dir(obstacle).and_then(|()| fs::remove_file(path)).unwrap();

    assert_eq!(stage.ledger.metric("missing_copies").await, 1);
    let answer = http(stage.ledger.admin_address(), "GET /readyz", "").await;
    assert!(answer.contains("a copy of one of the ledger's files is missing"), "{answer}");
    let [transaction] = stage.ledger.transactions();
    assert!(stage.ledger.force(&transaction).await.is_err());
    assert!(matches!(stage.ledger.failure().await, ServiceError::Disk(DiskError::Io(..))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_directory_that_is_old_empty_or_missing_is_restored_before_any_answer() {
    let losses: [fn(&mut Stage, &str, &Snapshot); 4] = [
        |stage, dir, old| old.put_back_only(&mut stage.ledger, dir),
        |stage, dir, _| stage.remove(dir),
        |stage, dir, _| {
            stage.remove(dir);
            fs::create_dir(stage.ledger.file(dir)).unwrap();
        },
        |stage, dir, _| stage.remove(&format!("{dir}/batches")),
    ];
    for ([lost, other], lose) in PAIRS.into_iter().flat_map(|dirs| losses.map(|it| (dirs, it))) {
        let mut stage = Stage::new().await;
        let old = Snapshot::of(&stage.ledger);
        stage.play_round().await;
        lose(&mut stage, lost, &old);
        stage.ledger.start().unwrap();
        // The restore is complete as soon as it has started.
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
        stage.play_round().await;
        stage.assert_nothing_is_lost().await;
    }
}

/// A copy of a running ledger can lack files, the ends of files, and any part of those that were
/// being written. Each start begins a file, so the ninth is the newest, and the first is old.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_holes_in_a_copy_are_filled_before_any_answer() {
    let holes: [fn(&mut Stage, &str); 3] = [
        |stage, dir| fs::remove_file(stage.ledger.file(&format!("{dir}/{LOG_FILE}"))).unwrap(),
        |stage, dir| {
            edit(&stage.ledger, &format!("{dir}/{LOG_FILE}"), |bytes| {
                let from = start_of(&stage.posted[0], bytes);
                bytes[from..].fill(0);
            });
        },
        |stage, dir| {
            edit(&stage.ledger, &format!("{dir}/batches/{:012}.log", 8), |bytes| {
                let at = start_of(&stage.posted[14], bytes);
                bytes[at..at + 8].fill(0);
            });
        },
    ];
    for ([copy, other], make) in PAIRS.into_iter().flat_map(|dirs| holes.map(|it| (dirs, it))) {
        let mut stage = Stage::new().await;
        for _ in 0..8 {
            stage.ledger.restart();
            stage.post().await;
            stage.post().await;
        }
        stage.rounds.push(stage.ledger.close().await);
        stage.ledger.stop();
        make(&mut stage, copy);
        stage.ledger.start().unwrap();
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
    }
}

/// The copy was interrupted, and has the damaged batch in an old file without its replacement.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_replacement_that_a_copy_lacks_is_restored_before_any_answer() {
    let mut stage = Stage::new().await;
    stage.ledger.stop();
    stage.flip("data-mirror", 0);
    stage.ledger.start().unwrap();
    stage.await_replacement("data-mirror", 1).await;
    // The scrubber takes half a second for these, and only then comes to the first batch.
    for _ in 0..4 {
        stage.ledger.restart();
        let empty = |_| stage.log.append(stage.log.last.log_time_ms + 1, Vec::new());
        let batches = Vec::from_iter((0..256).map(empty));
        stage.ledger.post(&Vec::from_iter(&batches)).await.unwrap();
    }
    stage.ledger.stop();
    fs::remove_file(stage.ledger.file("data-mirror/batches/000000000001.batch")).unwrap();
    stage.ledger.start().unwrap();
    stage.remove("data");
    stage.ledger.start().unwrap();
    stage.assert_nothing_is_lost().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_copy_that_lacks_only_a_receipt_does_not_give_its_slot_again() {
    for dir in DIRS {
        let mut stage = Stage::new().await;
        let old = Snapshot::of(&stage.ledger);
        stage.force().await;
        old.put_back_only(&mut stage.ledger, dir);
        stage.ledger.start().unwrap();
        stage.force().await;
        stage.assert_nothing_is_lost().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_directories_may_be_swapped_but_must_be_two() {
    let mut stage = Stage::new().await;
    for _ in 0..2 {
        let dirs = &mut stage.ledger.dirs;
        std::mem::swap(&mut dirs.data, &mut dirs.mirror);
        stage.ledger.restart();
        stage.play_round().await;
        stage.assert_nothing_is_lost().await;
    }
    stage.remove("data-mirror");
    std::os::unix::fs::symlink("data", stage.ledger.file("data-mirror")).unwrap();
    assert!(matches!(stage.ledger.start(), Err(ServiceError::Disk(DiskError::SameDirectory(_)))));
}

#[test]
fn neither_directory_serves_a_second_ledger() {
    let mut ledger = TestLedger::new();
    let in_use = ledger.dirs.clone();
    for (data, mirror) in [(in_use.data, ledger.file("new")), (ledger.file("new"), in_use.mirror)] {
        (ledger.dirs.data, ledger.dirs.mirror) = (data, mirror);
        assert!(matches!(ledger.start(), Err(ServiceError::Disk(DiskError::Open(_)))));
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Forces the transaction with this index. Each has another size.
    Force(usize),
    Close,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directories_that_have_diverged_are_refused_and_left_as_they_are() {
    use Step::*;
    let histories: [[&[Step]; 2]; 5] = [
        [&[Force(0)], &[Force(1)]],
        [&[Force(0), Force(2)], &[Force(1), Close, Force(2), Close, Close]],
        [&[Close], &[Close, Close, Close]],
        // In these, each file of one directory is a prefix of the other's.
        [&[Force(0)], &[Close]],
        [&[Force(0)], &[Close, Force(0)]],
    ];
    for (turn, histories) in histories.into_iter().enumerate() {
        let Stage { mut ledger, .. } = Stage::new().await;
        let forced = [1, 50, 9].map(|len| ledger.draft(&vec![7; len]).sign(&ledger.fixture.sender));
        let (common, mut ends) = (Snapshot::of(&ledger), Vec::new());
        for history in histories {
            common.put_back(&mut ledger);
            ledger.start().unwrap();
            for step in history {
                match step {
                    Force(index) => drop(ledger.force(&forced[*index]).await.unwrap()),
                    Close => drop(ledger.close().await),
                }
            }
            ledger.stop();
            ends.push(Snapshot::of(&ledger));
        }
        ends[0].put_back_only(&mut ledger, DIRS[turn % 2]);
        let before = Snapshot::of(&ledger);
        let refused = ledger.start();
        assert!(
            matches!(refused, Err(ServiceError::Disk(DiskError::Diverged(..)))),
            "{histories:?}"
        );
        assert!(Snapshot::of(&ledger) == before, "{histories:?}");
    }
}

/// Plays `steps`, and gives the files as they are then, but with the commit points from before.
/// It leaves the ledger running as it was before.
async fn uncommitted(ledger: &mut TestLedger, steps: &[Step]) -> Snapshot {
    let mut files = Snapshot::of(ledger);
    let before = files.clone();
    for step in steps {
        match step {
            Step::Force(_) => drop(ledger.force(&ledger.transactions::<1>()[0]).await.unwrap()),
            Step::Close => drop(ledger.close().await),
        }
    }
    files.0.extend(Snapshot::of(ledger).0.into_iter().filter(|it| !it.0.contains("batches")));
    before.put_back(ledger);
    ledger.start().unwrap();
    files
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_record_that_never_left_is_set_aside_if_the_other_directory_went_on_without_it() {
    use Step::*;
    let since = [Some(Close), Some(Force(1)), None];
    for (turn, (lost, since)) in
        since.into_iter().flat_map(|it| [(Close, it), (Force(0), it)]).enumerate()
    {
        let ([late, other], mut stage) = (PAIRS[turn / 2 % 2], Stage::new().await);
        let interrupted = uncommitted(&mut stage.ledger, &[lost]).await;
        match since {
            Some(Close) => stage.rounds.push(stage.ledger.close().await),
            Some(Force(_)) => stage.force().await,
            None => stage.post().await,
        }
        let current = Snapshot::of(&stage.ledger);
        interrupted.put_back_only(&mut stage.ledger, late);
        stage.ledger.start().unwrap_or_else(|error| panic!("{lost:?}, {since:?}: {error}"));
        let restored = Snapshot::of(&stage.ledger);
        for name in ["rounds", "forced"] {
            let (late, other) = (format!("{late}/{name}"), format!("{other}/{name}"));
            assert!(restored.0[&late] == current.0[&other], "{lost:?}, {since:?}: {name}");
        }
        assert_eq!(fs::read_dir(stage.ledger.file(late).join("set-aside")).unwrap().count(), 1);
        stage.play_round().await;
        stage.assert_nothing_is_lost().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rival_records_of_which_neither_left_are_both_set_aside() {
    for step in [Step::Force(0), Step::Close] {
        let mut stage = Stage::new().await;
        let first = uncommitted(&mut stage.ledger, &[step]).await;
        let second = uncommitted(&mut stage.ledger, &[step]).await;
        first.put_back_only(&mut stage.ledger, DIRS[0]);
        second.put_back_only(&mut stage.ledger, DIRS[1]);
        stage.ledger.start().unwrap_or_else(|error| panic!("{step:?}: {error}"));
        for dir in stage.ledger.copies("set-aside") {
            assert_eq!(fs::read_dir(dir).unwrap().count(), 1, "{step:?}");
        }
        stage.play_round().await;
        stage.assert_nothing_is_lost().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_record_beyond_the_commit_point_leaves_only_once_a_wait_for_witnesses_is_over() {
    for step in [Step::Force(0), Step::Close] {
        let mut ledger = TestLedger::new();
        let [earlier] = ledger.transactions();
        ledger.force(&earlier).await.unwrap();
        uncommitted(&mut ledger, &[step]).await.put_back(&mut ledger);
        ledger.signing_delay = BY_HAND;
        for start in 0..2 {
            ledger.restart();
            let witness =
                async { drop(ledger.client().witness(v1::WitnessRequest::default()).await) };
            let mut answers = FuturesUnordered::from_iter([
                witness.boxed_local(),
                ledger.inclusion(&earlier).map(drop).boxed_local(),
                ledger.inclusion_at(at(1, 0)).map(drop).boxed_local(),
                ledger.inbox(Round(1)).map(drop).boxed_local(),
            ]);
            let answer = timeout(Duration::from_millis(500), answers.next()).await;
            assert!(answer.is_err(), "{step:?}: start {start} answered too soon");
        }
        // What has left is committed, so no later start waits for it.
        for signing_delay in [Duration::ZERO, BY_HAND] {
            ledger.signing_delay = signing_delay;
            ledger.restart();
            timeout(Duration::from_secs(45), ledger.inclusion(&earlier)).await.unwrap().unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn two_records_beyond_a_commit_point_may_have_left_and_so_can_diverge() {
    use Step::*;
    for steps in [[Force(0), Force(1)], [Force(0), Close], [Close, Close]] {
        let mut stage = Stage::new().await;
        let stale_point = uncommitted(&mut stage.ledger, &steps).await;
        stage.play_round().await;
        stale_point.put_back_only(&mut stage.ledger, "data");
        let (before, refused) = (Snapshot::of(&stage.ledger), stage.ledger.start());
        assert!(matches!(refused, Err(ServiceError::Disk(DiskError::Diverged(..)))), "{steps:?}");
        assert!(Snapshot::of(&stage.ledger) == before, "{steps:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_receipt_beyond_a_stale_commit_point_is_kept_if_the_other_directory_is_merely_old() {
    let mut stage = Stage::new().await;
    let older = Snapshot::of(&stage.ledger);
    stage.post().await;
    let old = Snapshot::of(&stage.ledger);
    stage.force().await;
    let mut stale_point = Snapshot::of(&stage.ledger);
    stale_point.0.extend(older.0.into_iter().filter(|it| it.0.contains("batches")));
    stale_point.put_back_only(&mut stage.ledger, "data");
    old.put_back_only(&mut stage.ledger, "data-mirror");
    stage.ledger.start().unwrap();
    stage.play_round().await;
    stage.assert_nothing_is_lost().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_interrupted_restore_continues_and_its_directory_does_not_start_alone() {
    let mut stage = Stage::new().await;
    let old = Snapshot::of(&stage.ledger);
    stage.play_round().await;
    // Each start fails one read later than the one before, until one has no read left to fail.
    for reads in (0..).step_by(3) {
        old.put_back_only(&mut stage.ledger, "data-mirror");
        let failing =
            FailingReads::of(stage.ledger.file(&format!("data/{LOG_FILE}")), reads..u64::MAX);
        let started = stage.ledger.start();
        drop(failing);
        if started.is_ok() {
            break;
        }
        let mirror = |files: &Snapshot| files.0["data-mirror/batches/safety.0"].clone();
        if mirror(&Snapshot::of(&stage.ledger)) != mirror(&old) {
            let data = std::mem::replace(
                &mut stage.ledger.dirs.data,
                stage.ledger.dirs.mirror.with_extension("new"),
            );
            assert!(matches!(stage.ledger.start(), Err(ServiceError::Disk(DiskError::Damaged(_)))));
            stage.ledger.dirs.data = data;
            stage.ledger.start().unwrap();
            stage.remove("data");
            stage.ledger.start().unwrap();
            return stage.assert_nothing_is_lost().await;
        }
    }
    panic!("no restore was interrupted");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_bad_bit_in_one_copy_of_a_settled_batch_costs_no_answer_and_is_repaired() {
    for [damaged, other] in PAIRS {
        let mut stage = Stage::new().await;
        stage.ledger.stop();
        stage.flip(damaged, 0);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
        stage.await_replacement(damaged, 1).await;
        stage.remove(other);
        stage.ledger.start().unwrap();
        stage.assert_nothing_is_lost().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn each_store_repairs_the_other_although_nobody_reads() {
    let mut stage = Stage::new().await;
    stage.ledger.stop();
    stage.flip("data", 0);
    stage.flip("data-mirror", 1);
    stage.ledger.start().unwrap();
    stage.await_replacement("data", 1).await;
    stage.await_replacement("data-mirror", 2).await;
    stage.assert_nothing_is_lost().await;
}

/// The stores' own scrubbers would come to it only in their next pass, ten minutes later.
#[tokio::test]
async fn an_interrupted_start_without_either_store_does_not_lower_the_posted_height() {
    let mut stage = Stage::new().await;
    stage.post().await;
    let posted = stage.ledger.status().await.posted_height;
    DIRS.iter().for_each(|dir| stage.remove(&format!("{dir}/batches")));
    fs::create_dir(stage.ledger.file("data/batches")).unwrap();
    // The start fails here, after it has made the stores.
    let obstacle = stage.ledger.file("data/header-tree");
    fs::remove_file(&obstacle).and_then(|()| fs::create_dir(&obstacle)).unwrap();
    assert!(stage.ledger.start().is_err());
    fs::remove_dir(obstacle).unwrap();
    stage.ledger.start().unwrap();
    assert_eq!(stage.ledger.status().await.posted_height, posted);
}

#[tokio::test]
async fn a_new_batch_is_read_back_from_each_store_at_once() {
    for dir in DIRS {
        let mut stage = Stage::new().await;
        // A start begins a new log file, so no pass over the earlier batches reads this one.
        stage.ledger.restart();
        let log_file = stage.ledger.file(dir).join("batches/000000000002.log");
        let failing = FailingReads::of(log_file, 0..u64::MAX);
        stage.post().await;
        eventually("it is read back", async || failing.has_struck()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_restore_passes_over_a_batch_that_is_damaged_in_the_only_copy() {
    for [lost, other] in PAIRS {
        let mut stage = Stage::new().await;
        stage.play_round().await;
        stage.play_round().await;
        stage.remove(lost);
        [0, 2, 3].into_iter().for_each(|index| stage.flip(other, index));
        stage.ledger.start().unwrap();
        stage.remove(other);
        stage.ledger.start().unwrap();
        assert_eq!(stage.ledger.metric("damaged_batches").await, 3);
        for (offset, transaction) in (0..).zip(&stage.posted) {
            let settled = Some(Settled(at(0, offset))).filter(|_| ![0, 2, 3].contains(&offset));
            assert_eq!(stage.ledger.inclusion(transaction).await, settled.ok_or(Code::Internal));
        }
    }
}

/// A stopped ledger whose first batch members may have pruned. It has rotted in `dir`, unseen.
async fn with_rot_in_an_old_batch(dir: &str) -> Stage {
    let mut stage = Stage::new().await;
    let mut later = vec![stage.log.absorb(now_ms(), &stage.rounds[0], Vec::new())];
    let lookback = stage.ledger.fixture.committee.lookback();
    later.extend((0..lookback).map(|_| stage.log.append(stage.log.last.log_time_ms + 1, vec![])));
    for batches in later.chunks(100) {
        stage.ledger.post(&Vec::from_iter(batches)).await.unwrap();
    }
    stage.ledger.close().await;
    stage.ledger.restart();
    stage.ledger.stop();
    stage.flip(dir, 0);
    stage
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_directory_is_not_replaced_while_it_has_the_last_intact_copy_of_a_batch() {
    for [stays, moves] in PAIRS {
        let mut stage = with_rot_in_an_old_batch(stays).await;
        let [path, unplugged] = [moves, "unplugged"].map(|name| stage.ledger.file(name));
        fs::rename(&path, &unplugged).unwrap();
        for _ in 0..2 {
            let refusal =
                stage.ledger.start().expect_err("it went on without the batch").to_string();
            assert!(refusal.contains("batch 1 is not intact"), "{refusal}");
        }
        fs::remove_dir_all(&path).and_then(|()| fs::rename(&unplugged, &path)).unwrap();
        stage.ledger.start().unwrap();
        stage.await_replacement(stays, 1).await;
        stage.remove(moves);
        stage.ledger.start().unwrap();
        assert_eq!(stage.ledger.inclusion(&stage.posted[0]).await, Ok(Settled(at(0, 0))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_directory_is_not_replaced_while_it_has_the_last_intact_copy_of_a_record() {
    for (file, [stays, moves]) in ["rounds", "forced", "headers"].iter().zip(PAIRS.iter().cycle()) {
        let mut stage = Stage::new().await;
        for _ in 0..3 {
            let inbox = stage.rounds.last().unwrap();
            let batch = stage.log.absorb(stage.log.last.log_time_ms + 1, inbox, Vec::new());
            stage.ledger.post(&[&batch]).await.unwrap();
            stage.rounds.push(stage.ledger.close().await);
        }
        stage.ledger.stop();
        // This byte is in the payload of the first record.
        edit(&stage.ledger, &format!("{stays}/{file}"), |bytes| bytes[40] ^= 1);
        // A header has one more copy, in its batch.
        stage.flip(stays, 0);
        let [path, unplugged] = [moves, "unplugged"].map(|name| stage.ledger.file(name));
        fs::rename(&path, &unplugged).unwrap();
        for _ in 0..2 {
            let refusal = stage.ledger.start().expect_err(file).to_string();
            assert!(refusal.contains("may have its last copy"), "{refusal}");
        }
        fs::remove_dir_all(&path).and_then(|()| fs::rename(&unplugged, &path)).unwrap();
        stage.ledger.start().unwrap();
        await_gauges(&stage).await;
        stage.remove(moves);
        stage.ledger.start().unwrap();
        assert_eq!(stage.ledger.inbox(Round(1)).await, stage.rounds[0]);
        assert_eq!(stage.ledger.inclusion(&stage.posted[0]).await, Ok(Settled(at(0, 0))));
    }
}

/// A stopped ledger whose first log file has only batches that members may have pruned.
async fn with_an_old_log_file() -> Stage {
    let mut stage = Stage::new().await;
    // Each start begins a log file, so the first has only the batches so far.
    stage.ledger.restart();
    let mut later = vec![stage.log.absorb(now_ms(), &stage.rounds[0], Vec::new())];
    let lookback = stage.ledger.fixture.committee.lookback();
    later.extend((0..lookback).map(|_| stage.log.append(stage.log.last.log_time_ms + 1, vec![])));
    for batches in later.chunks(later.len().div_ceil(4).min(100)) {
        stage.ledger.post(&Vec::from_iter(batches)).await.unwrap();
        stage.ledger.restart();
    }
    stage.ledger.close().await;
    stage.ledger.stop();
    stage
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_interrupted_copy_with_the_newest_batch_does_not_replace_a_last_intact_copy() {
    for [stays, moves] in PAIRS {
        let mut stage = with_an_old_log_file().await;
        let copy = Snapshot::of(&stage.ledger);
        fs::rename(stage.ledger.file(moves), stage.ledger.file("unplugged")).unwrap();
        copy.put_back_only(&mut stage.ledger, moves);
        fs::remove_file(stage.ledger.file(moves).join(LOG_FILE)).unwrap();
        stage.flip(stays, 0);
        for _ in 0..2 {
            let refusal =
                stage.ledger.start().expect_err("it went on without the batch").to_string();
            assert!(refusal.contains("batch 1 is not intact"), "{refusal}");
        }
        // Once the operator has given the batch up, no restart asks again.
        fs::write(stage.ledger.file(stays).join("other-directory-lost"), []).unwrap();
        stage.ledger.start().unwrap();
        stage.ledger.restart();
    }
}

/// Replaces `moves` by a copy, with zeros in the file `name` where the other directory has rotted. The start
/// must refuse, and the ledger then runs with the original again.
fn try_a_copy_with_zeros(
    ledger: &mut TestLedger,
    moves: &str,
    name: &str,
    at: impl Fn(&[u8]) -> usize,
) {
    let (copy, original) = (Snapshot::of(ledger), ledger.file("unplugged"));
    fs::rename(ledger.file(moves), &original).unwrap();
    copy.put_back_only(ledger, moves);
    for dir in DIRS {
        edit(ledger, &format!("{dir}/{name}"), |bytes| {
            let at = at(bytes);
            bytes[at..at + 64].fill(0);
        });
    }
    let started = ledger.start();
    let is_refused = matches!(started, Err(ServiceError::Disk(DiskError::LastCopy(..))));
    assert!(is_refused, "it gives up the last copy in {name}: {started:?}");
    fs::remove_dir_all(ledger.file(moves)).unwrap();
    fs::rename(original, ledger.file(moves)).unwrap();
    ledger.start().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_copy_with_zeros_within_an_old_file_does_not_replace_the_last_copy_of_a_batch() {
    for moves in DIRS {
        let Stage { mut ledger, posted, .. } = with_an_old_log_file().await;
        try_a_copy_with_zeros(&mut ledger, moves, LOG_FILE, |it| start_of(&posted[0], it));
        assert_eq!(ledger.inclusion(&posted[0]).await, Ok(Settled(at(0, 0))));
    }
}

/// Only a start that reads everything finds this header, and writes it again from its batch (G19a).
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_upgrade_in_the_directories_of_set_up_does_not_read_everything() {
    let Stage { mut ledger, .. } = with_an_old_log_file().await;
    let byte = |ledger: &TestLedger| fs::read(ledger.file("data/headers")).unwrap()[40];
    let intact = byte(&ledger);
    DIRS.iter().for_each(|dir| edit(&ledger, &format!("{dir}/headers"), |bytes| bytes[40] ^= 1));
    ledger.copies("pairing").iter().for_each(|file| fs::remove_file(file).unwrap());
    ledger.start().unwrap();
    let born = fs::metadata(ledger.file(DIRS[0])).unwrap().created();
    assert_eq!(byte(&ledger) != intact, born.is_ok_and(|it| it > std::time::UNIX_EPOCH));
    ledger.copies("pairing").iter().for_each(|file| fs::write(file, []).unwrap());
    ledger.restart();
    assert_eq!(byte(&ledger), intact);
}

/// Version 0.2.0 wrote no `pairing`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_move_together_with_the_upgrade_takes_a_copy_with_zeros() {
    let Stage { mut ledger, posted, .. } = with_an_old_log_file().await;
    ledger.copies("pairing").iter().for_each(|file| fs::remove_file(file).unwrap());
    try_a_copy_with_zeros(&mut ledger, DIRS[1], LOG_FILE, |it| start_of(&posted[0], it));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_copy_with_zeros_within_an_old_round_does_not_replace_its_last_copy() {
    const LIFETIME_MS: u32 = 20_000;
    let mut ledger = TestLedger::with(fixtures::Fixture::with_lifetime(4, LIFETIME_MS), BY_HAND);
    let forced = ledger.fixture.transaction(1, now_ms() + u64::from(LIFETIME_MS) - 100);
    ledger.force(&forced).await.unwrap();
    let first = ledger.close().await;
    // Every start reads the rounds of the last lifetime, and may search as many again.
    let mut old_ms = 0;
    for _ in 0..16 {
        old_ms = ledger.close().await.round.header.closed_ms;
    }
    let since_ms = old_ms + u64::from(LIFETIME_MS) + 1_000;
    eventually("a lifetime passes", async || now_ms() > since_ms).await;
    ledger.close().await;
    for (name, moves) in ["forced", "rounds"].into_iter().zip(DIRS) {
        ledger.stop();
        try_a_copy_with_zeros(&mut ledger, moves, name, |_| 40);
        assert_eq!(ledger.inbox(Round(1)).await, first);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_start_goes_on_with_a_bad_sector_in_any_one_file_of_a_store() {
    let mut stage = Stage::new().await;
    stage.ledger.restart();
    stage.play_round().await;
    stage.ledger.stop();
    let (intact, mut refusals) = (Snapshot::of(&stage.ledger), Vec::new());
    let stores = stage.ledger.copies("batches").map(|store| fs::read_dir(store).unwrap());
    for file in Vec::from_iter(stores.into_iter().flatten().map(|it| it.unwrap().path())) {
        intact.put_back(&mut stage.ledger);
        let _failing = FailingReads::until_replaced(&file);
        match stage.ledger.start() {
            Ok(()) => stage.assert_nothing_is_lost().await,
            Err(refusal) => refusals.push((file, refusal)),
        }
    }
    assert!(refusals.is_empty(), "{refusals:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn headers_that_have_rotted_in_the_only_directory_are_written_again_from_their_batches() {
    for [stays, lost] in PAIRS {
        let mut stage = Stage::new().await;
        stage.play_round().await;
        stage.remove(lost);
        edit(&stage.ledger, &format!("{stays}/headers"), |bytes| bytes[40..552].fill(0));
        stage.ledger.start().unwrap();
        await_gauges(&stage).await;
        stage.assert_nothing_is_lost().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn on_the_operators_word_the_ledger_goes_on_without_a_header_and_its_batch() {
    let [lost, stays] = DIRS;
    let mut stage = with_rot_in_an_old_batch(stays).await;
    stage.remove(lost);
    edit(&stage.ledger, &format!("{stays}/headers"), |bytes| bytes[40] ^= 1);
    assert!(matches!(stage.ledger.start(), Err(ServiceError::Disk(DiskError::LastCopy(..)))));
    fs::write(stage.ledger.file(stays).join("other-directory-lost"), []).unwrap();
    stage.ledger.start().unwrap();
    assert_eq!(stage.ledger.inclusion(&stage.posted[1]).await, Ok(Settled(at(0, 1))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_copy_with_a_hole_does_not_replace_the_last_intact_copy_of_a_batch() {
    let [stays, moves] = DIRS;
    let mut stage = with_an_old_log_file().await;
    let copy = Snapshot::of(&stage.ledger);
    stage.ledger.start().unwrap();
    stage.post().await;
    copy.put_back_only(&mut stage.ledger, moves);
    fs::remove_file(stage.ledger.file(moves).join(LOG_FILE)).unwrap();
    stage.flip(stays, 0);
    for _ in 0..2 {
        let refusal = stage.ledger.start().expect_err("it went on without the batch").to_string();
        assert!(refusal.contains("batch 1 is not intact"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_directory_is_not_replaced_while_the_other_has_no_batch_at_all() {
    let [stays, moves] = DIRS;
    let mut stage = with_rot_in_an_old_batch(stays).await;
    stage.remove(moves);
    stage.remove(&format!("{stays}/batches"));
    fs::create_dir(stage.ledger.file(stays).join("batches")).unwrap();
    for _ in 0..2 {
        assert!(matches!(stage.ledger.start(), Err(ServiceError::Disk(DiskError::LastCopy(..)))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_copy_that_has_only_the_batches_is_not_filled_from_a_rotten_file() {
    for name in ["headers", "rounds", "forced"] {
        let ([stays, copy], mut stage) = (DIRS, Stage::new().await);
        stage.play_round().await;
        stage.play_round().await;
        for inbox in &stage.rounds {
            stage.ledger.post(&[&stage.log.absorb(now_ms(), inbox, Vec::new())]).await.unwrap();
        }
        stage.ledger.close().await;
        stage.ledger.stop();
        fs::remove_file(stage.ledger.file(copy).join(name)).unwrap();
        edit(&stage.ledger, &format!("{stays}/{name}"), |bytes| bytes[40] ^= 1);
        // A header has one more copy, in its batch.
        [stays, copy].iter().for_each(|dir| stage.flip(dir, 0));
        let started = stage.ledger.start();
        assert!(
            matches!(started, Err(ServiceError::Disk(DiskError::LastCopy(..)))),
            "{name}: {started:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_operator_can_say_for_one_start_that_the_other_directory_is_lost() {
    let [stays, lost] = DIRS;
    let mut stage = with_rot_in_an_old_batch(stays).await;
    stage.remove(lost);
    let mark = stage.ledger.file(stays).join("other-directory-lost");
    fs::write(&mark, []).unwrap();
    stage.ledger.start().unwrap();
    assert!(!mark.exists());
    stage.ledger.restart();
    assert_eq!(stage.ledger.inclusion(&stage.posted[0]).await, Err(Code::Internal));
    assert_eq!(stage.ledger.inclusion(&stage.posted[1]).await, Ok(Settled(at(0, 1))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_file_that_cannot_be_read_stays_if_it_has_a_last_copy() {
    let [failing, rotten] = DIRS;
    let mut stage = with_an_old_log_file().await;
    stage.flip(rotten, 0);
    let reads = FailingReads::of(stage.ledger.file(failing).join(LOG_FILE), 0..u64::MAX);
    assert!(stage.ledger.start().is_err());
    drop(reads);
    stage.ledger.start().unwrap();
    let is_found = async || stage.ledger.inclusion(&stage.posted[0]).await == Ok(Settled(at(0, 0)));
    eventually("the batch is served", is_found).await;
}

/// The payment is forced and sequenced, and its batch is pruned before the log absorbs that round, as in a
/// backlog (G28). One directory is then lost, so only the other's index knows the id.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_slot_is_void_though_the_batch_of_its_transaction_has_been_pruned() {
    let mut ledger = TestLedger::new();
    let (mut log, [paid]) = (ledger.fixture.log(), ledger.transactions());
    ledger.force(&paid).await.unwrap();
    ledger.post(&[&log.append(now_ms(), vec![paid.clone()])]).await.unwrap();
    // Each start begins a log file, and only whole files are pruned.
    for _ in 0..5 {
        ledger.restart();
        ledger.post(&[&log.append(log.last.log_time_ms + 600_000, Vec::new())]).await.unwrap();
    }
    let inbox = ledger.close().await;
    ledger.stop();
    let (path, committee) = (ledger.file("data-mirror/batches"), ledger.fixture.committee.clone());
    let store = Store::open(path, committee, Default::default()).unwrap();
    store.reader.prune_unproved(Height(3), u64::MAX, u64::MAX);
    eventually("it prunes", async || *store.reader.heights().unwrap().start() > Height(1)).await;
    drop(store);
    fs::remove_dir_all(ledger.file("data")).unwrap();
    ledger.start().unwrap();
    assert_eq!(ledger.inclusion(&paid).await, Err(Code::Pruned));
    let absorbing = log.absorb(log.last.log_time_ms + 1, &inbox, vec![0]);
    assert_eq!(ledger.post(&[&absorbing]).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_old_directory_of_a_pruning_ledger_needs_no_room_for_two_stores() {
    let mut ledger = TestLedger::new();
    let (mut log, mut old) = (ledger.fixture.log(), None);
    // Each start begins a log file, and only whole files are pruned.
    for second in 1..=6 {
        ledger.restart();
        ledger.post(&[&log.append(second * 10_000, Vec::new())]).await.unwrap();
        ledger.close().await;
        ledger.stop();
        old.get_or_insert_with(|| Snapshot::of(&ledger));
    }
    let committee = ledger.fixture.committee.clone();
    let store = Store::open(ledger.file("data/batches"), committee, Default::default()).unwrap();
    store.reader.prune_unproved(Height(3), u64::MAX, u64::MAX);
    eventually("it prunes", async || *store.reader.heights().unwrap().start() > Height(2)).await;
    drop(store);
    old.unwrap().put_back_only(&mut ledger, "data-mirror");
    ledger.start().unwrap();
    let is_kept = ledger.file("data-mirror/batches/set-aside/1/000000000002.log").exists();
    assert!(!is_kept, "the pruned batches still take room");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_start_that_was_killed_while_it_deleted_a_pruned_store_can_be_repeated() {
    let mut ledger = TestLedger::new();
    let (mut log, mut copies) = (ledger.fixture.log(), Vec::new());
    for second in 1..=8 {
        ledger.restart();
        ledger.post(&[&log.append(second * 10_000, Vec::new())]).await.unwrap();
        ledger.close().await;
        ledger.stop();
        copies.push(Snapshot::of(&ledger));
    }
    let committee = ledger.fixture.committee.clone();
    let store = Store::open(ledger.file("data/batches"), committee, Default::default()).unwrap();
    store.reader.prune_unproved(Height(5), u64::MAX, u64::MAX);
    eventually("it prunes", async || *store.reader.heights().unwrap().start() > Height(4)).await;
    drop(store);
    copies[2].put_back_only(&mut ledger, "data-mirror");
    let before = Snapshot::of(&ledger);
    let files = fs::read_dir(ledger.file("data-mirror/batches")).unwrap().map(Result::unwrap);
    let numbered = files.filter(|it| it.file_name().to_string_lossy().starts_with('0'));
    let mut numbered = Vec::from_iter(numbered.map(|it| it.path()));
    numbered.sort_by_key(|it| (it.extension().is_none_or(|it| it != "log"), it.clone()));
    for deleted in 1..=numbered.len() {
        before.put_back(&mut ledger);
        numbered[..deleted].iter().for_each(|file| fs::remove_file(file).unwrap());
        ledger.start().unwrap_or_else(|error| panic!("without {deleted} files: {error}"));
        assert_eq!(ledger.metric("posted_height").await, 8);
    }
}

#[test]
fn a_directory_with_both_copies_in_it_is_refused_and_left_as_it_is() {
    let mut ledger = TestLedger::new();
    ledger.stop();
    fs::remove_dir_all(ledger.file("data-mirror")).unwrap();
    fs::rename(ledger.file("data/rounds"), ledger.file("data/rounds.0")).unwrap();
    assert!(matches!(ledger.start(), Err(ServiceError::Disk(DiskError::OldFormat(_)))));
    assert!(!ledger.file("data/rounds").exists() && !ledger.file("data-mirror").exists());
}

#[test]
fn directories_of_version_4_are_refused_as_that_and_left_as_they_are() {
    let mut ledger = TestLedger::new();
    ledger.stop();
    for file in ["headers", "forced", "rounds"] {
        crate::restart::edit_both(&ledger, file, |label| {
            label[4] = 4;
            let checksum = crc32fast::hash(&label[..22]);
            label[22..].copy_from_slice(&checksum.to_be_bytes());
        });
    }
    let (before, refused) = (Snapshot::of(&ledger), ledger.start());
    assert!(matches!(refused, Err(ServiceError::Disk(DiskError::Version(_, 4)))));
    assert!(Snapshot::of(&ledger) == before);
}
