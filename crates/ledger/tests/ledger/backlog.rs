//! A ledger that prunes batches before the log has absorbed the rounds that may repeat their ids (G28).

use std::{fs, time::Duration};

use larkspur_api::Code;
use larkspur_archive::{Access, Archive, Archives, Chunk, EncodedChunk, Head, Location, Object};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use tokio::time::sleep;

use crate::{archives::archive_in, repair::LOG_FILE, support::*};

const LIFETIME_MS: u32 = 20_000;

/// The payment is forced and sequenced. Its batch is pruned, and then each directory is replaced in turn.
#[tokio::test]
async fn a_slot_is_void_though_both_indexes_were_rebuilt_after_its_batch_was_pruned() {
    let mut ledger = TestLedger::with(Fixture::with_lifetime(4, LIFETIME_MS), BY_HAND);
    let (mut log, began_ms) = (ledger.fixture.log(), now_ms());
    let expiry_ms = began_ms + u64::from(LIFETIME_MS) - 100;
    let [paid, only_forced] = [1, 2].map(|salt| ledger.fixture.transaction(salt, expiry_ms));
    ledger.force(&paid).await.unwrap();
    ledger.force(&only_forced).await.unwrap();

    let mut chunk = vec![log.append(began_ms, vec![paid.clone()])];
    chunk.extend((1..Chunk::LEN).map(|later| log.append(began_ms + later, Vec::new())));
    ledger.post(&Vec::from_iter(&chunk)).await.unwrap();
    let store = Location::Directory(ledger.file("archive")).open(Access::Write, |_| None);
    let archive = Archive::new(store.unwrap(), ledger.fixture.committee.clone());
    let encoded = chunk.iter().map(|it| it.to_bytes().into()).collect();
    archive.write_chunk(&EncodedChunk::new(Chunk(0), encoded).unwrap()).await.unwrap();
    let certified = chunk.last().unwrap().certified.clone();
    archive.write_head(&Head { certified, round: Round(0) }).await.unwrap();
    ledger.archives = Archives::from_iter([archive]);
    // Each start begins a log file, and only whole files are pruned.
    for _ in 0..5 {
        ledger.restart();
        ledger.post(&[&log.append(log.last.log_time_ms + 600_000, Vec::new())]).await.unwrap();
    }
    let inbox = ledger.close().await;
    eventually("it prunes", async || {
        ledger.close().await;
        sleep(Duration::from_secs(1)).await;
        ledger.copies(LOG_FILE).iter().all(|file| !file.exists())
    })
    .await;

    // Without an archive it does not look for such ids again, so the starts must pass them on.
    ledger.archives = Archives::from_iter([]);
    for dir in DIRS {
        ledger.stop();
        fs::remove_dir_all(ledger.file(dir)).unwrap();
        ledger.start().unwrap();
    }
    assert_eq!(ledger.inclusion(&only_forced).await, Ok(Proven::SettledAhead(at(1, 1))));
    let found = ledger.inclusion(&paid).await;
    let absorbing = log.absorb(log.last.log_time_ms + 1, &inbox, vec![0]);
    assert_eq!((found, ledger.post(&[&absorbing]).await), (Err(Code::Pruned), Ok(0)));
}

/// Half of that chunk is pruned, so the writer can store only remnants of it (X18).
#[tokio::test]
async fn a_restarted_ledger_prunes_on_though_the_archive_has_lost_the_chunk_in_which_it_begins() {
    prunes_on(true).await;
}

/// The archive's writer can still put the later half in its place (X12).
#[tokio::test]
async fn if_that_chunk_still_has_its_headers_the_ledger_first_waits_for_the_batches_that_it_holds()
{
    prunes_on(false).await;
}

async fn prunes_on(loses_headers: bool) {
    let mut ledger = TestLedger::new();
    let (archive, mut log) = (archive_in(&ledger, "archive"), ledger.fixture.log());
    let hours_ago = |hours: u64| now_ms() - hours * 3_600_000;
    let mut batches = Vec::new();
    for (chunk, from_ms) in [(Chunk(0), hours_ago(3)), (Chunk(1), hours_ago(2))] {
        let new = Vec::from_iter((0..Chunk::LEN).map(|ms| log.append(from_ms + ms, Vec::new())));
        let encoded = new.iter().map(|it| it.to_bytes().into()).collect();
        archive.write_chunk(&EncodedChunk::new(chunk, encoded).unwrap()).await.unwrap();
        batches.extend(new);
    }
    batches.extend((0..64).map(|_| log.append(log.last.log_time_ms + 1, Vec::new())));
    ledger.archives = Archives::from_iter([archive.clone()]);
    for file in [0..16, 16..64, 64..80, 80..96, 96..112, 112..128] {
        ledger.post(&Vec::from_iter(&batches[file])).await.unwrap();
        ledger.restart();
    }
    ledger.close().await;
    let lacks = |ledger: &TestLedger, name| ledger.copies(name).iter().all(|file| !file.exists());
    eventually("it prunes", async || lacks(&ledger, LOG_FILE)).await;

    let headers = loses_headers.then_some(Object::Headers(Chunk(0)));
    for object in headers.into_iter().chain([Object::Batches(Chunk(0))]) {
        fs::remove_file(ledger.file(&format!("archive/{object}"))).unwrap();
    }
    ledger.restart();
    assert_eq!(ledger.metric("oldest_height").await, 17);
    ledger.post(&[&log.append(hours_ago(1), Vec::new())]).await.unwrap();
    ledger.close().await;
    eventually("it waits", async || ledger.status().await.awaited_height == 32).await;
    assert_eq!(ledger.metric("oldest_height").await, 17);
    archive.salvage(Chunk(0), batches[16..32].to_vec()).await.unwrap();
    eventually("it prunes on", async || ledger.metric("oldest_height").await == 65).await;
}
