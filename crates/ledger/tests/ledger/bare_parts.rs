//! Posting by members whose stores have only the ids of some batches (W28).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use larkspur_base::{Batches, WholeBatches, fetch::Run};
use larkspur_chain::{PartialBatch, Record, Write};
use larkspur_ledger::poster::{self, Role};
use larkspur_proof::{fixtures::*, *};
use larkspur_store::Store;
use tempfile::TempDir;

use crate::support::*;

const BATCHES: u64 = 60;

/// The whole log, at other members.
struct Peers {
    log: Vec<Batch>,
    fetches: AtomicU64,
}

impl Batches for Peers {
    fn read(&self, from: Height, _: u32) -> Run {
        self.fetches.fetch_add(1, SeqCst);
        stream::iter([Ok(self.log[from.0 as usize - 1].clone())]).boxed()
    }
}

fn peers(ledger: &TestLedger) -> Arc<Peers> {
    let mut log = ledger.fixture.log();
    let batch = |height| {
        let transaction = ledger.draft(&[0; 64]).sign(&ledger.fixture.sender);
        let entries = in_bundles(Entries::new(vec![transaction], Vec::new()), &["1"]);
        log.append_with(height, entries, |_| ())
    };
    Arc::new(Peers { log: (1..=BATCHES).map(batch).collect(), fetches: 0.into() })
}

/// A member's store, in which the batches of some heights are bare.
fn store(ledger: &TestLedger, log: &[Batch], is_bare: impl Fn(u64) -> bool) -> (Store, TempDir) {
    let (dir, committee) = (tempfile::tempdir().unwrap(), ledger.fixture.committee.clone());
    let mut store = Store::open(dir.path(), committee, Default::default()).unwrap();
    let records = log.iter().flat_map(|batch| {
        let mut stored = PartialBatch::whole(batch);
        stored.retain(|_| !is_bare(batch.header().height.0));
        [Record::partial(&stored), Record::Certificate(batch.certified.clone())]
    });
    let write = Write { records: records.collect(), safety_state: Default::default() };
    store.writer.commit(&write).unwrap();
    (store, dir)
}

async fn until_all_is_posted(ledger: &TestLedger) {
    eventually("all is posted", async || ledger.status().await.posted_height == BATCHES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_takes_over_fetches_what_it_has_only_bare() {
    let ledger = TestLedger::with(Fixture::new(4), Duration::from_secs(1));
    let peers = peers(&ledger);
    let (store, _dir) = store(&ledger, &peers.log, |height| height % 5 != 0);
    let log = WholeBatches::new(store.reader.clone(), peers.clone());
    tokio::select! {
        never = poster::run(ledger.base(), log, Role::Member(MemberId(0))) => match never {},
        () = until_all_is_posted(&ledger) => {}
    }
    assert_eq!(peers.fetches.load(SeqCst), BATCHES * 4 / 5);
}

/// Each batch is whole at only f+1 members, and every assignment has heights that its member lacks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_decline_what_they_have_only_bare_and_fetch_nothing() {
    let mut ledger = TestLedger::with(Fixture::new(4), Duration::from_secs(1));
    ledger.always_assigns = true;
    ledger.restart();
    let peers = peers(&ledger);
    let is_bare = |member: u8, height: u64| (height / 3 + u64::from(member)) % 4 < 2;
    let stores = [0, 1, 2, 3].map(|it| (it, store(&ledger, &peers.log, |at| is_bare(it, at))));
    let posters = stores.iter().map(|(member, (store, _))| {
        let key = SecretKey::from_seed(&Fixture::seed(*member));
        let log = WholeBatches::new(store.reader.clone(), peers.clone());
        let base = ledger.base().authenticated(MemberId(*member), key);
        poster::run(base, log, Role::Member(MemberId(*member)))
    });
    tokio::select! {
        _ = futures::future::join_all(posters) => unreachable!(),
        () = until_all_is_posted(&ledger) => {}
    }
    assert_eq!(peers.fetches.load(SeqCst), 0);
    assert!(ledger.metric("declined_assignments_total").await > 0);
}
