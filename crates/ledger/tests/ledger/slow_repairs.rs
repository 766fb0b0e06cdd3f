//! Posting while the ledger's old batches are repaired (G17). `docs/known-issues.md` describes the open bug.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use larkspur_api::Code;
use larkspur_ledger::poster::{self, Role, Source};
use larkspur_proof::{codec::Codec, *};
use tokio::time::timeout;

use crate::{repair::flip_in, support::*};

/// A member's log. Reading its first batch takes for as long as the test holds the other clone of the flag,
/// which says that the read has begun.
struct SlowWithTheFirst(Vec<Batch>, Arc<AtomicBool>);

impl Source for SlowWithTheFirst {
    fn newest(&self) -> Height {
        Height(self.0.len() as u64)
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        while height == Height(1) && Arc::strong_count(&self.1) > 1 {
            self.1.store(true, SeqCst);
            thread::sleep(Duration::from_millis(5));
        }
        Ok(self.0.get(height.0 as usize - 1).map(|batch| batch.to_bytes().into()))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the new batch waits behind a repair")]
async fn known_issue_new_posts_wait_behind_the_repair_of_old_batches() {
    let mut ledger = TestLedger::new();
    let (mut log, paid) = (ledger.fixture.log(), ledger.transactions::<3>());
    let batches = Vec::from_iter((1..).zip(&paid).map(|(ms, it)| log.append(ms, vec![it.clone()])));
    for batch in &batches[..2] {
        ledger.post(&[batch]).await.unwrap();
    }
    ledger.close().await;
    ledger.stop();
    flip_in(&ledger, paid[0].bytes());
    ledger.start().unwrap();
    assert_eq!(ledger.inclusion(&paid[0]).await, Err(Code::Internal));

    let is_repairing = Arc::new(AtomicBool::new(false));
    let source = SlowWithTheFirst(batches.clone(), is_repairing.clone());
    tokio::spawn(poster::run(ledger.base(), source, Role::Member(MemberId(0))));
    eventually("the repair begins", async || is_repairing.load(SeqCst)).await;
    let posted = eventually("it posts", async || ledger.status().await.posted_height == 3);
    let posted = timeout(Duration::from_secs(2), posted).await;
    // The ledger itself takes it meanwhile.
    ledger.post(&[&batches[2]]).await.unwrap();
    assert!(posted.is_ok(), "the new batch waits behind a repair");
}
