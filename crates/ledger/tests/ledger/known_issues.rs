//! Pruning, repair and restoring. `docs/known-issues.md` describes each bug that is open.

use std::{fs, num::NonZero, process::Command, time::Duration};

use larkspur_api::Code;
use larkspur_archive::{Access, Archive, Archives, Chunk, EncodedChunk, Head, Location, Object};
use larkspur_ledger::{DiskError, Service, ServiceError};
use larkspur_proof::{codec::Codec, fixtures::Log, *};
use larkspur_store::fixtures::{FailingReads, small_disk};
use tokio::time::{sleep, timeout};

use crate::{
    repair::{LOG_FILE, flip_in},
    support::{Proven::*, *},
};

const HOUR_MS: u64 = 3_600_000;

/// A ledger that has settled a log of an hour ago, and an archive that has all of that log.
struct Archived {
    ledger: TestLedger,
    archive: Archive,
    log: Log,
    /// The transaction at 0:0.
    first: Transaction,
}

impl Archived {
    /// Each batch has `per_batch` transactions of 64 KiB.
    async fn new(chunks: u64, per_batch: u64) -> Self {
        let ledger = TestLedger::new();
        let store = Location::Directory(ledger.file("archive")).open(Access::Write, |_| None);
        let archive = Archive::new(store.unwrap(), ledger.fixture.committee.clone());
        let (mut log, began_ms) = (ledger.fixture.log(), now_ms() - HOUR_MS);
        let batches = Vec::from_iter((began_ms..began_ms + chunks * Chunk::LEN).map(|expiry_ms| {
            let draft = || TransactionDraft { expiry_ms, ..ledger.draft(&[7; 64 << 10]) };
            let signed = (0..per_batch).map(|_| draft().sign(&ledger.fixture.sender));
            log.append(expiry_ms, signed.collect())
        }));
        for (number, chunk) in (0..).zip(batches.chunks(Chunk::LEN as usize)) {
            let encoded = chunk.iter().map(|it| it.to_bytes().into()).collect();
            archive.write_chunk(&EncodedChunk::new(Chunk(number), encoded).unwrap()).await.unwrap();
        }
        let certified = batches.last().unwrap().certified.clone();
        archive.write_head(&Head { certified, round: Round(0) }).await.unwrap();
        for batch in &batches {
            ledger.post(&[batch]).await.unwrap();
        }
        ledger.close().await;
        Self { ledger, archive, log, first: batches[0].entries.transactions()[0].clone() }
    }

    /// The same once the ledger no longer needs its first file, of 32 MiB.
    async fn due() -> Self {
        let mut it = Self::new(2, 10).await;
        let opener = it.log.absorb(now_ms(), &it.ledger.inbox(Round(1)).await, Vec::new());
        it.ledger.post(&[&opener]).await.unwrap();
        it.ledger.close().await;
        it
    }

    /// The same once it has pruned that.
    async fn pruned() -> Self {
        let mut it = Self::due().await;
        it.restart_with_the_archive();
        let is_pruned = async || it.ledger.copies(LOG_FILE).iter().all(|file| !file.exists());
        eventually("it prunes", is_pruned).await;
        it
    }

    fn restart_with_the_archive(&mut self) {
        self.ledger.archives = Archives::from_iter([self.archive.clone()]);
        self.ledger.restart();
    }

    async fn restore(&self) -> Result<Height, ServiceError> {
        Ok(Service::restore(
            self.ledger.config(),
            std::slice::from_ref(&self.archive),
            None,
            u32::MAX.into(),
        )
        .await?
        .height)
    }

    fn empty_both_directories(&mut self) {
        self.ledger.stop();
        for dir in DIRS.map(|dir| self.ledger.file(dir)) {
            fs::remove_dir_all(&dir).and_then(|()| fs::create_dir(&dir)).unwrap();
        }
    }
}

#[tokio::test]
async fn after_the_lifetime_is_raised_a_ledger_that_prunes_calls_no_new_id_pruned() {
    let Archived { ledger, mut log, .. } = Archived::pruned().await;
    let [unsent] = ledger.transactions();
    assert_eq!(ledger.inclusion(&unsent).await, Err(Code::NotFound));

    let lifetime_ms = 2 * HOUR_MS as u32;
    let next = ledger.fixture.successor(0..4, |it| it.parameters.max_lifetime_ms = lifetime_ms);
    ledger.post(&[&log.close(log.last.log_time_ms + 1, &next)]).await.unwrap();
    ledger.close().await;
    let answer = ledger.inclusion(&unsent).await;
    assert_ne!(answer, Err(Code::Pruned), "a new transaction is called pruned");
    assert_eq!(answer, Err(Code::NotFound));
}

#[tokio::test]
async fn a_pruned_transaction_is_proved_by_its_position_and_not_denied_by_its_id() {
    let Archived { ledger, first, .. } = Archived::pruned().await;
    assert_eq!(ledger.inclusion_at(at(0, 0)).await, Ok((*first.id(), Settled(at(0, 0)))));
    assert_eq!(ledger.inclusion(&first).await, Err(Code::Pruned));
}

#[tokio::test]
async fn the_ledger_repairs_a_batch_from_its_archive() {
    let mut it = Archived::new(1, 1).await;
    it.ledger.stop();
    flip_in(&it.ledger, it.first.bytes());
    it.restart_with_the_archive();
    let repaired = timeout(Duration::from_secs(10), async {
        while it.ledger.inclusion_at(at(0, 0)).await == Err(Code::Internal) {
            sleep(Duration::from_millis(100)).await;
        }
    });
    repaired.await.expect("the archive has the batch, and the ledger does not serve it");
    assert_eq!(it.ledger.inclusion(&it.first).await, Ok(Settled(at(0, 0))));
}

#[tokio::test]
async fn a_restore_takes_a_backup_whose_headers_were_copied_first() {
    let mut it = Archived::new(1, 1).await;
    let copied_first = fs::read(it.ledger.file("data/headers")).unwrap();
    for _ in 0..2 {
        let later = it.log.append(it.log.last.log_time_ms + 1, Vec::new());
        it.ledger.post(&[&later]).await.unwrap();
    }
    it.ledger.stop();
    it.ledger.copies("headers").iter().for_each(|file| fs::write(file, &copied_first).unwrap());
    let restored = it.restore().await.map_err(|error| error.to_string());
    assert!(restored.unwrap() >= Chunk(0).last());
}

/// It was killed after it had made `headers`, and before it had written that file's label.
#[tokio::test]
async fn a_restore_that_is_killed_at_once_can_be_run_again() {
    let mut it = Archived::new(1, 1).await;
    it.empty_both_directories();
    it.restore().await.unwrap();
    let mark = fs::read(it.ledger.file("data/catching-up")).unwrap();
    it.empty_both_directories();
    it.ledger.copies("catching-up").iter().for_each(|file| fs::write(file, &mark).unwrap());
    it.ledger.copies("batches").iter().for_each(|dir| fs::create_dir(dir).unwrap());
    fs::write(it.ledger.file("data/headers"), "").unwrap();

    let again = it.restore().await;
    let is_called_foreign = matches!(again, Err(ServiceError::Disk(DiskError::NotSetUp(_))));
    assert!(!is_called_foreign, "it calls its own directories foreign");
    assert_eq!(again.unwrap(), Chunk(0).last());
}

#[tokio::test]
async fn a_file_that_cannot_be_read_stops_no_start() {
    let Archived { mut ledger, first, .. } = Archived::new(1, 1).await;
    ledger.restart();
    ledger.stop();
    let reads = FailingReads::of(ledger.file("data").join(LOG_FILE), 0..u64::MAX);
    let started = ledger.start();
    assert!(reads.has_struck());
    started.expect("it does not start, though its other directory is whole");
    assert_eq!(ledger.inclusion(&first).await, Ok(Settled(at(0, 0))));
}

/// The archive's last chunk is a pipe, so each restore lasts until the test ends it.
#[tokio::test]
async fn a_restore_does_not_prune_a_backup_by_fewer_archives_than_the_ledger_may_need() {
    let mut it = Archived::due().await;
    it.ledger.stop();
    let certified = it.log.append(it.log.last.log_time_ms + 1, Vec::new()).certified;
    it.archive.write_head(&Head { certified, round: Round(0) }).await.unwrap();
    let pipe = it.ledger.file(&format!("archive/{}", Object::Headers(Chunk(2))));
    let is_pruned = async || it.ledger.copies(LOG_FILE).iter().any(|file| !file.exists());
    for copies in [0, 2, 1].map(NonZero::new) {
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let watch = async {
            let patience = Duration::from_secs(if copies == NonZero::new(1) { 40 } else { 3 });
            let pruned = timeout(patience, eventually("it prunes", is_pruned)).await;
            let writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
            fs::remove_file(&pipe).unwrap();
            (pruned.is_ok(), writer)
        };
        let archives = std::slice::from_ref(&it.archive);
        let (_, (has_pruned, _)) =
            tokio::join!(Service::restore(it.ledger.config(), archives, copies, 1), watch);
        assert_eq!(has_pruned, copies == NonZero::new(1), "{copies:?}");
    }
}

/// Neither a backup nor what an interrupted restore has left is empty. The last chunk is a pipe again.
#[tokio::test]
async fn a_restore_that_is_short_of_disk_prunes_directories_that_it_did_not_find_empty() {
    let mut it = Archived::due().await;
    it.ledger.stop();
    it.ledger.min_free_disk_bytes = u64::MAX;
    let certified = it.log.append(it.log.last.log_time_ms + 1, Vec::new()).certified;
    it.archive.write_head(&Head { certified, round: Round(0) }).await.unwrap();
    let pipe = it.ledger.file(&format!("archive/{}", Object::Headers(Chunk(2))));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let is_pruned = async || it.ledger.copies(LOG_FILE).iter().all(|file| !file.exists());
    let watch = async {
        let pruned = timeout(Duration::from_secs(40), eventually("it prunes", is_pruned)).await;
        let writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
        fs::remove_file(&pipe).unwrap();
        (pruned.is_ok(), writer)
    };
    let (_, (has_pruned, _)) = tokio::join!(it.restore(), watch);
    assert!(has_pruned);
}

/// The archive has 40 MiB, and the second disk has room for half of that until the ballast goes.
#[tokio::test]
async fn a_restore_waits_for_room() {
    let Some(disk) = small_disk("size=128m") else { return };
    let mut it = Archived::new(2, 10).await;
    it.empty_both_directories();
    (it.ledger.dirs.mirror, it.ledger.min_free_disk_bytes) = (disk.join("mirror"), 32 << 20);
    fs::write(disk.join("ballast"), vec![1; 88 << 20]).unwrap();
    let first_file = disk.join("mirror").join(LOG_FILE);
    let make_room = async {
        let has_begun = async || fs::metadata(&first_file).is_ok_and(|it| it.len() > 16 << 20);
        eventually("it takes what fits", has_begun).await;
        // Without the wait it would fail within this time.
        sleep(Duration::from_secs(2)).await;
        fs::remove_file(disk.join("ballast")).unwrap();
    };
    assert_eq!(tokio::join!(it.restore(), make_room).0.unwrap(), Chunk(1).last());
}

/// The backlog lies in one segment, so no batch absorbs a later round until all of it is posted.
#[tokio::test]
async fn a_backlog_that_is_larger_than_a_pruning_ledgers_disk_settles() {
    let mut it = Archived::new(2, 10).await;
    it.ledger.post(&[&it.log.append(now_ms() - HOUR_MS / 2, Vec::new())]).await.unwrap();
    it.ledger.close().await;
    it.ledger.min_free_disk_bytes = u64::MAX;
    it.restart_with_the_archive();
    let next = it.log.append(it.log.last.log_time_ms + 1, Vec::new());
    assert_eq!(it.ledger.post(&[&next]).await, Err(Code::DiskFull));
    let is_pruned = async || it.ledger.copies(LOG_FILE).iter().all(|file| !file.exists());
    eventually("it makes no room for the rest of the backlog", is_pruned).await;
}
