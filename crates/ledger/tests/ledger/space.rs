//! A ledger whose disk is at its last block (W32).

use std::fs;

use larkspur_api::Code;
use larkspur_store::fixtures::{fill, small_disk};

use crate::support::{Proven::*, *};

#[tokio::test]
async fn a_ledger_on_a_disk_at_its_last_block_says_so_starts_again_and_resumes() {
    let Some(disk) = small_disk("size=64m") else { return };
    let mut ledger = TestLedger::new();
    let ([posted, early, late], mut log) = (ledger.transactions(), ledger.fixture.log());
    ledger.post(&[&log.append(1, vec![posted.clone()])]).await.unwrap();
    (ledger.dirs.mirror, ledger.min_free_disk_bytes) = (disk.join("mirror"), 16 << 20);
    ledger.restart();
    assert_eq!(ledger.force(&early).await, Ok(Receipt(at(1, 0))));

    eventually("it has two copies", async || ledger.metric("missing_copies").await == 0).await;

    let next = log.append(2, Vec::new());
    for _ in 0..3 {
        fill(&disk);
        assert_eq!(ledger.force(&late).await, Err(Code::DiskFull));
        assert_eq!(ledger.post(&[&next]).await, Err(Code::DiskFull));
        let answer = http(ledger.admin_address(), "GET /readyz", "").await;
        assert!(answer.contains("disk_full"), "{answer}");
        ledger.restart();
    }

    fs::remove_file(disk.join("ballast")).unwrap();
    assert_eq!(ledger.post(&[&next]).await, Ok(0));
    assert_eq!(ledger.force(&late).await, Ok(Receipt(at(1, 1))));
    assert_eq!(ledger.close().await.round.header.forced, 2);
    assert_eq!(ledger.inclusion(&posted).await, Ok(Settled(at(0, 0))));
}
