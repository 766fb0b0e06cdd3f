//! A directory that lacks a long history is filled while the ledger serves (G23b).

use std::{fs, os::unix::fs::FileExt};

use larkspur_api::Code;
use larkspur_proof::{fixtures::Log, *};
use larkspur_store::fixtures::small_disk;

use crate::support::{Proven::*, *};

/// Of 1 MiB each. A start copies 128 MiB before it serves.
const LARGE_BATCHES: usize = 140;
const PAIRS: [[&str; 2]; 2] = [DIRS, [DIRS[1], DIRS[0]]];

struct Stage {
    ledger: TestLedger,
    log: Log,
    /// Batches of one small transaction each, after the large ones.
    small: Vec<Batch>,
}

impl Stage {
    /// A ledger that has settled the large batches and one small one.
    async fn new() -> Self {
        let mut stage = Self::unsettled(LARGE_BATCHES).await;
        stage.post().await;
        stage.ledger.close().await;
        stage
    }

    async fn unsettled(large_batches: usize) -> Self {
        let ledger = TestLedger::new();
        let mut stage = Self { log: ledger.fixture.log(), ledger, small: Vec::new() };
        for _ in 0..large_batches {
            let sign = |_| stage.ledger.draft(&[7; 64 << 10]).sign(&stage.ledger.fixture.sender);
            let batch =
                stage.log.append(stage.log.last.log_time_ms + 1, (0..16).map(sign).collect());
            stage.ledger.post(&[&batch]).await.unwrap();
        }
        stage
    }

    async fn post(&mut self) {
        let transactions = self.ledger.transactions::<1>().into();
        let batch = self.log.append(self.log.last.log_time_ms + 1, transactions);
        assert_eq!(self.ledger.post(&[&batch]).await, Ok(0));
        self.small.push(batch);
    }

    fn lose(&mut self, dir: &str) {
        self.ledger.stop();
        fs::remove_dir_all(self.ledger.file(dir)).unwrap();
    }

    /// The copying stops at this small batch, until somebody posts it again.
    fn damage(&self, dir: &str, small: usize) {
        let wanted = self.small[small].entries.transactions()[0].bytes();
        let files = fs::read_dir(self.ledger.file(dir).join("batches")).unwrap();
        let mut logs = Vec::from_iter(files.map(|it| it.unwrap().path()));
        logs.retain(|it| it.extension().is_some_and(|it| it == "log"));
        logs.sort();
        for path in logs.iter().rev() {
            let bytes = fs::read(path).unwrap();
            if let Some(at) = bytes.windows(wanted.len()).position(|it| it == wanted) {
                let (file, last) =
                    (fs::File::options().write(true).open(path), at + wanted.len() - 1);
                return file.unwrap().write_all_at(&[bytes[last] ^ 1], last as u64).unwrap();
            }
        }
        panic!("no log file has it");
    }

    /// The ledger takes a batch again only once it has found the damage, which a read makes sure of.
    async fn repair_first(&self) {
        assert_eq!(self.inclusion(0).await, Err(Code::Internal));
        self.ledger.post(&[&self.small[0]]).await.unwrap();
    }

    async fn inclusion(&self, small: usize) -> Result<Proven, Code> {
        self.ledger.inclusion(&self.small[small].entries.transactions()[0]).await
    }

    async fn assert_settled(&self, small: impl IntoIterator<Item = usize>) {
        for number in small {
            let position = at(0, (16 * LARGE_BATCHES + number) as u32);
            assert_eq!(self.inclusion(number).await, Ok(Settled(position)), "{number}");
        }
    }

    /// Closes rounds until one settles all that is posted.
    async fn settle(&self) {
        let settled = async || self.ledger.close().await.round.header.settled_height;
        eventually("it settles", async || settled().await == self.log.last.height).await;
    }

    async fn until_filled(&self, dir: &str) {
        eventually("it is filled", async || self.ledger.metric("damaged_batches").await == 0).await;
        eventually("`recent` goes", async || !self.ledger.file(dir).join("recent").exists()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_lost_directory_is_filled_beside_new_posts_and_then_stands_alone() {
    let mut stage = Stage::new().await;
    for [lost, _] in PAIRS {
        stage.lose(lost);
        stage.ledger.start().unwrap();
        for _ in 0..40 {
            stage.post().await;
        }
        stage.until_filled(lost).await;
        stage.post().await;
        stage.settle().await;
        stage.assert_settled(0..stage.small.len()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_ledger_answers_and_forces_before_the_copy_is_whole_and_says_so() {
    let (mut stage, [lost, other]) = (Stage::new().await, PAIRS[0]);
    stage.post().await;
    stage.settle().await;
    stage.lose(lost);
    stage.damage(other, 0);
    stage.ledger.start().unwrap();
    // The store that is behind does not have it, and must not be believed.
    stage.assert_settled([1]).await;
    let exit = TransactionDraft { via: Via::Ledger, ..stage.ledger.draft(b"exit") };
    stage.ledger.force(&exit.sign(&stage.ledger.fixture.sender)).await.unwrap();
    // It is not ready until `last-certificate` has been copied.
    eventually("its own files", async || stage.ledger.metric("missing_copies").await == 0).await;
    assert!(stage.ledger.admin("GET /readyz").await.contains("has yet to get"));
    assert!(stage.ledger.metric("damaged_batches").await > 0);
    assert_eq!(stage.ledger.metric("unscrubbed").await, 1);

    stage.repair_first().await;
    stage.until_filled(lost).await;
    stage.lose(other);
    stage.ledger.start().unwrap();
    stage.assert_settled(0..2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn what_settles_during_the_copy_outlasts_the_loss_of_the_other_directory_too() {
    let (mut stage, [lost, other]) = (Stage::new().await, PAIRS[1]);
    // One that is unsettled at the start, and one that comes later.
    stage.post().await;
    stage.lose(lost);
    stage.damage(other, 0);
    stage.ledger.start().unwrap();
    stage.post().await;
    stage.settle().await;
    stage.lose(other);
    stage.ledger.start().unwrap();
    stage.assert_settled(1..3).await;
    assert_eq!(stage.inclusion(0).await, Err(Code::Internal));
    let kept = fs::read_dir(stage.ledger.file(lost).join("recent")).map_or(0, Iterator::count);
    assert!(kept > 0, "it has deleted files of a window in which the stores lack a batch");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nothing_settles_until_what_was_unsettled_is_in_both_directories() {
    let (mut stage, [lost, _]) = (Stage::new().await, PAIRS[0]);
    let settled = stage.log.last.height;
    stage.post().await;
    stage.lose(lost);
    // It cannot make that folder.
    let obstacle = stage.ledger.file(lost).join("recent");
    fs::create_dir(stage.ledger.file(lost)).unwrap();
    std::os::unix::fs::symlink("nowhere", &obstacle).unwrap();
    stage.ledger.start().unwrap();
    let [forced] = stage.ledger.transactions();
    stage.ledger.force(&forced).await.unwrap();
    assert_eq!(stage.ledger.close().await.round.header.settled_height, settled);
    fs::remove_file(obstacle).unwrap();
    stage.settle().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_copying_takes_a_damaged_batch_from_recent_without_a_restart() {
    let (mut stage, [lost, other]) = (Stage::new().await, PAIRS[0]);
    stage.lose(lost);
    stage.damage(other, 0);
    stage.ledger.start().unwrap();
    stage.post().await;
    stage.settle().await;
    stage.damage(other, 1);
    stage.repair_first().await;
    stage.until_filled(lost).await;
    stage.assert_settled(0..2).await;
}

/// A start copies 128 MiB at once, and the other 92 go through `recent/`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn unsettled_batches_take_room_only_once_on_a_new_disk() {
    let Some(disk) = small_disk("size=280m") else { return };
    let mut stage = Stage::unsettled(220).await;
    stage.lose(DIRS[1]);
    (stage.ledger.dirs.mirror, stage.ledger.min_free_disk_bytes) = (disk.join("new"), 32 << 20);
    stage.ledger.start().unwrap();
    stage.settle().await;
    let is_filled = async || stage.ledger.metric("damaged_batches").await == 0;
    eventually("it is filled", is_filled).await;
    stage.post().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_restart_does_not_copy_the_unsettled_batches_again() {
    let (mut stage, [lost, other]) = (Stage::new().await, PAIRS[1]);
    // The copying stops before this, so it stays in `recent/`.
    stage.post().await;
    stage.lose(lost);
    stage.damage(other, 0);
    stage.ledger.start().unwrap();
    let recent = stage.ledger.file(lost).join("recent");
    let bytes = || {
        let files = fs::read_dir(&recent).into_iter().flatten();
        files.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    eventually("it is copied", async || bytes() > 0).await;
    stage.ledger.stop();
    let copied = bytes();
    // A start copies up to 128 MiB itself, so the store is emptied to be left behind again.
    fs::remove_dir_all(stage.ledger.file(lost).join("batches")).unwrap();
    stage.ledger.start().unwrap();
    stage.settle().await;
    assert_eq!(bytes(), copied);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the copying has stopped at the damaged batch")]
async fn known_issue_a_damaged_batch_stops_the_refill_of_the_other_directory() {
    let (mut stage, [lost, other]) = (Stage::new().await, PAIRS[0]);
    for _ in 0..8 {
        stage.post().await;
    }
    stage.settle().await;
    stage.lose(lost);
    stage.damage(other, 0);
    stage.ledger.start().unwrap();
    let lacking = async || stage.ledger.metric("damaged_batches").await;
    eventually("the large batches are copied", async || (1..=10).contains(&lacking().await)).await;
    // Each directory may count the damaged one.
    let goes_on = eventually("it goes on", async || lacking().await <= 2);
    let goes_on = tokio::time::timeout(std::time::Duration::from_secs(2), goes_on).await;
    assert!(goes_on.is_ok(), "the copying has stopped at the damaged batch");
}
