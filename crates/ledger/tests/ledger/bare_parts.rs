//! Posting by members whose stores have only the ids of some batches (W28).

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use larkspur_base::{Batches, Holders, WholeBatches, fetch::Run};
use larkspur_chain::{PartialBatch, Record, Write};
use larkspur_ledger::poster::{self, Role};
use larkspur_proof::{fixtures::*, *};
use larkspur_store::Store;
use tempfile::TempDir;
use tokio::sync::watch;

use crate::support::*;

const BATCHES: u64 = 60;

/// The whole log, at other members.
struct Peers {
    log: Vec<Batch>,
    has_fewer_copies: bool,
    fetches: AtomicU64,
    /// How many are under way, and the most that ever were.
    open: Arc<[AtomicU64; 2]>,
}

impl Holders for Peers {
    fn has_fewer_copies(&self, _: Height) -> bool {
        self.has_fewer_copies
    }
}

impl Batches for Peers {
    fn read(&self, from: Height, _: u32) -> Run {
        self.fetches.fetch_add(1, SeqCst);
        let (batch, open) = (self.log[from.0 as usize - 1].clone(), self.open.clone());
        let answer = async move {
            open[1].fetch_max(open[0].fetch_add(1, SeqCst) + 1, SeqCst);
            tokio::time::sleep(Duration::from_millis(50)).await;
            open[0].fetch_sub(1, SeqCst);
            Ok(batch)
        };
        stream::once(answer).boxed()
    }
}

fn peers(ledger: &TestLedger, has_fewer_copies: bool) -> Arc<Peers> {
    Arc::new(peers_with(ledger, BATCHES, has_fewer_copies))
}

fn peers_with(ledger: &TestLedger, batches: u64, has_fewer_copies: bool) -> Peers {
    let mut log = ledger.fixture.log();
    let batch = |height| {
        let transaction = ledger.draft(&[0; 64]).sign(&ledger.fixture.sender);
        let entries = in_bundles(Entries::new(vec![transaction], Vec::new()), &["1"]);
        log.append_with(height, entries, |_| ())
    };
    let (log, (fetches, open)) = ((1..=batches).map(batch).collect(), Default::default());
    Peers { log, has_fewer_copies, fetches, open }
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

async fn until_posted(ledger: &TestLedger, height: u64) {
    eventually("all is posted", async || ledger.status().await.posted_height == height).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_takes_over_fetches_what_it_has_only_bare() {
    let ledger = TestLedger::with(Fixture::new(4), Duration::from_secs(1));
    let peers = peers(&ledger, false);
    let (store, _dir) = store(&ledger, &peers.log, |height| height % 5 != 0);
    let log = WholeBatches::new(store.reader.clone(), peers.clone());
    tokio::select! {
        never = poster::run(ledger.base(), log, Role::Member(MemberId(0))) => match never {},
        () = until_posted(&ledger, BATCHES) => {}
    }
    assert_eq!(peers.fetches.load(SeqCst), BATCHES * 4 / 5);
    assert!((9..=48).contains(&peers.open[1].load(SeqCst)), "it reads ahead, within a bound");
}

/// Peers that answer for a batch only once the poster has asked for as many after it as came before it, or
/// for a hundred.
struct DistantPeers {
    log: Vec<Batch>,
    highest_asked: watch::Sender<u64>,
}

impl Holders for DistantPeers {}

impl Batches for DistantPeers {
    fn read(&self, from: Height, _: u32) -> Run {
        self.highest_asked.send_modify(|it| *it = from.0.max(*it));
        let due = (from.0 + (from.0 - 1).min(100)).min(self.log.len() as u64);
        let (batch, mut asked) =
            (self.log[from.0 as usize - 1].clone(), self.highest_asked.subscribe());
        stream::once(
            async move { asked.wait_for(|&it| it >= due).await.map(|_| Ok(batch)).unwrap() },
        )
        .boxed()
    }
}

/// A fetch takes two round trips across a continent and the holders' reads, or 200 ms. So a hundred at a
/// time are 500 a second, and the backlog of an outage is posted in a fifteenth of its length.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_batches_that_a_poster_gathers_at_once_double_up_to_a_hundred() {
    const BACKLOG: u64 = 840;
    // A post waits for those before it for a round at most.
    let ledger = TestLedger::with(Fixture::new(4), Duration::from_secs(60));
    let log = peers_with(&ledger, BACKLOG, true).log;
    let (store, _dir) = store(&ledger, &log, |_| true);
    let peers = Arc::new(DistantPeers { log, highest_asked: watch::Sender::new(0) });
    let log = WholeBatches::new(store.reader.clone(), peers);
    tokio::select! {
        never = poster::run(ledger.base(), log, Role::Member(MemberId(0))) => match never {},
        () = until_posted(&ledger, BACKLOG) => {}
    }
}

/// Peers that answer after 200 ms, and count the fetches that begin within a round of the first.
struct TimedPeers {
    log: Vec<Batch>,
    round_ends: OnceLock<Instant>,
    fetches_in_time: AtomicU64,
}

impl TimedPeers {
    const ROUND: Duration = Duration::from_secs(3);
}

impl Holders for TimedPeers {
    fn has_fewer_copies(&self, _: Height) -> bool {
        true
    }
}

impl Batches for TimedPeers {
    fn read(&self, from: Height, _: u32) -> Run {
        let round_ends = self.round_ends.get_or_init(|| Instant::now() + Self::ROUND);
        self.fetches_in_time.fetch_add((Instant::now() < *round_ends).into(), SeqCst);
        let batch = self.log[from.0 as usize - 1].clone();
        let answer = async move {
            tokio::time::sleep(Duration::from_millis(200)).await;
            Ok(batch)
        };
        stream::once(answer).boxed()
    }
}

/// The backlog is that of 77 s without a ledger. To settle within two rounds, it must be posted in one.
/// A poster begins at most 128 fetches in 200 ms, so no machine is fast enough.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the backlog is not posted yet")]
async fn known_issue_a_backlog_of_partial_batches_is_posted_slowly() {
    const BACKLOG: u64 = 2_400;
    let ledger = TestLedger::with(Fixture::new(4), TimedPeers::ROUND);
    let log = peers_with(&ledger, BACKLOG, true).log;
    let (store, _dir) = store(&ledger, &log, |_| true);
    let (round_ends, fetches_in_time) = Default::default();
    let peers = Arc::new(TimedPeers { log, round_ends, fetches_in_time });
    let log = WholeBatches::new(store.reader.clone(), peers.clone());
    let fetched = async {
        eventually("posting has begun", async || ledger.status().await.posted_height > 0).await;
        tokio::time::sleep(TimedPeers::ROUND).await;
        peers.fetches_in_time.load(SeqCst)
    };
    tokio::select! {
        never = poster::run(ledger.base(), log, Role::Member(MemberId(0))) => match never {},
        fetches = fetched => assert!(fetches >= BACKLOG, "the backlog is not posted yet: {fetches}"),
    }
}

/// Returns how many batches were fetched, and how many assignments declined.
async fn post_as_assigned(has_fewer_copies: bool, is_bare: fn(u8, u64) -> bool) -> (u64, u64) {
    let mut ledger = TestLedger::with(Fixture::new(4), Duration::from_secs(1));
    ledger.always_assigns = true;
    ledger.restart();
    let peers = peers(&ledger, has_fewer_copies);
    let stores = [0, 1, 2, 3].map(|it| (it, store(&ledger, &peers.log, |at| is_bare(it, at))));
    let posters = stores.iter().map(|(member, (store, _))| {
        let key = SecretKey::from_seed(&Fixture::seed(*member));
        let log = WholeBatches::new(store.reader.clone(), peers.clone());
        let base = ledger.base().authenticated(MemberId(*member), key);
        poster::run(base, log, Role::Member(MemberId(*member)))
    });
    tokio::select! {
        _ = futures::future::join_all(posters) => unreachable!(),
        () = until_posted(&ledger, BATCHES) => {}
    }
    (peers.fetches.load(SeqCst), ledger.metric("declined_assignments_total").await)
}

/// Each batch is whole at only f+1 members, and every assignment has heights that its member lacks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_decline_what_they_have_only_bare_and_fetch_nothing() {
    let is_bare = |member: u8, height: u64| (height / 3 + u64::from(member)) % 4 < 2;
    let (fetches, declines) = post_as_assigned(false, is_bare).await;
    assert!(fetches == 0 && declines > 0, "{fetches} and {declines}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_fewer_copies_members_gather_what_they_are_assigned() {
    let (fetches, declines) = post_as_assigned(true, |_, _| true).await;
    assert!(fetches >= BATCHES && declines == 0, "{fetches} and {declines}");
}
