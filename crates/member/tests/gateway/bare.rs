//! Feeds and look-ups on a log in which two batches of every three have a bare part (W28).

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use larkspur_api::{
    Code,
    budget::Budget,
    v1::{follow_request::From, follow_response::Item, lookup_request::By},
};
use larkspur_base::{Batches, Holders, WholeBatches, fetch::Run, peers};
use larkspur_chain::{PartialBatch, Record};
use larkspur_proof::{Batch, Entries, Height, codec::Codec, fixtures::in_bundles};
use tokio::time::{sleep, timeout};

use crate::{
    read::{Feed, id, lookup},
    rig::Rig,
};

const BATCHES: u64 = 30;

/// The other members. Each fetch takes 20 ms.
#[derive(Default)]
struct Others {
    log: parking_lot::Mutex<Vec<Batch>>,
    has_fewer_copies: AtomicBool,
    fetches: AtomicUsize,
    /// How many are under way, and the most that ever were.
    open: Arc<[AtomicUsize; 2]>,
}

impl Holders for Others {
    fn has_fewer_copies(&self, _: Height) -> bool {
        self.has_fewer_copies.load(SeqCst)
    }
}

impl Batches for Others {
    fn read(&self, from: Height, _: u32) -> Run {
        let (batch, open) = (self.log.lock().get(from.0 as usize - 1).cloned(), self.open.clone());
        self.fetches.fetch_add(1, SeqCst);
        let answer = async move {
            open[1].fetch_max(open[0].fetch_add(1, SeqCst) + 1, SeqCst);
            sleep(Duration::from_millis(20)).await;
            open[0].fetch_sub(1, SeqCst);
            Ok(batch.ok_or(Code::Pruned)?)
        };
        stream::once(answer).boxed()
    }
}

/// Batch 1 has one bare part of two, batch 2 has both bare, batch 3 is whole, and so on.
fn start() -> (Rig, Vec<Batch>, Arc<Others>) {
    let (mut rig, mut log) = (Rig::new(), Vec::new());
    for height in 1..=BATCHES {
        let entries = in_bundles(Entries::new(rig.transactions(4), Vec::new()), &["11", "101"]);
        let batch = rig.log.append_with(rig.log_time_ms + height, entries, |_| ());
        let mut stored = PartialBatch::whole(&rig.claim(batch.clone()));
        stored.retain(|part| height % 3 == 0 || (height % 3 == 1 && part == 0));
        rig.unsynced = vec![Record::partial(&stored), Record::Certificate(batch.certified.clone())];
        rig.sync();
        log.push(batch);
    }
    let others = Arc::new(Others { log: log.clone().into(), ..Others::default() });
    rig.restart(WholeBatches::new(rig.store.reader.clone(), others.clone()), Budget::adaptive());
    (rig, log, others)
}

fn first_slot(batch: &Batch) -> By {
    By::Position(batch.header().first.into())
}

async fn first_item(rig: &Rig, height: u64) -> Result<Item, Code> {
    Feed::open(rig, Some(From::Height(height)), false).await?.next().await
}

#[tokio::test]
async fn four_readers_get_the_whole_log_while_one_batch_is_fetched_at_a_time() {
    let (rig, log, others) = start();
    let read = async |from: u64| {
        let mut feed = Feed::open(&rig, Some(From::Height(from)), false).await.unwrap();
        for batch in &log[from as usize - 1..] {
            assert_eq!(feed.next().await, Ok(Item::Batch(batch.to_bytes().into())));
        }
    };
    join_all([1, 1, 9, 17].map(read)).await;
    assert_eq!(others.open[1].load(SeqCst), 1);
    assert_eq!(rig.store.writer.repairer().missing_batches(), 0, "a bare part is not damage");
}

#[tokio::test]
async fn with_fewer_copies_feeds_read_ahead_and_share_each_fetch_even_for_other_nodes() {
    let (rig, log, others) = start();
    others.has_fewer_copies.store(true, SeqCst);
    let read = async |from: u64| {
        let channel = peers::dial(format!("http://{}", rig.gateway.api_address())).await.unwrap();
        let mut feed = peers::feed(channel, Some(Height(from))).await.unwrap().boxed();
        for batch in &log[from as usize - 1..] {
            assert_eq!(feed.try_next().await, Ok(Some(batch.to_bytes().into())));
        }
    };
    join_all([1, 1, 1].map(read)).await;
    assert!((2..=6).contains(&others.open[1].load(SeqCst)));
    assert_eq!(others.fetches.load(SeqCst), 20, "each bare batch is fetched once");
}

#[tokio::test]
async fn every_entry_is_found_by_its_id_and_by_its_position() {
    let (rig, log, others) = start();
    for batch in &log {
        for (entry, transaction) in batch.entries.live() {
            let position = batch.header().first.plus(entry);
            for by in [id(transaction.id()), By::Position(position.into())] {
                assert_eq!(lookup(&rig, by).await, Ok((position, transaction.clone())));
            }
        }
    }
    assert_eq!(others.fetches.load(SeqCst), 20, "each bare batch is fetched once");
    let mut nearly = *log[1].entries.slot(0).unwrap().id();
    nearly.0[39] ^= 1;
    assert_eq!(lookup(&rig, id(&nearly)).await, Err(Code::NotFound));
}

#[tokio::test]
async fn a_client_is_sent_elsewhere_if_the_others_lack_the_batch_or_have_a_rival() {
    let (mut rig, log, others) = start();
    let mut fork = rig.fixture.log();
    let rivals = Vec::from_iter([1, 2].map(|ms| fork.append(ms, rig.transactions(4))));
    for held in [Vec::new(), rivals] {
        *others.log.lock() = held;
        assert_eq!(lookup(&rig, first_slot(&log[1])).await, Err(Code::CatchingUp));
        assert_eq!(first_item(&rig, 2).await, Err(Code::CatchingUp));
    }
    assert_eq!(others.fetches.load(SeqCst), 4);
}

#[tokio::test]
async fn nothing_is_fetched_for_headers_for_another_node_or_while_the_member_is_behind() {
    let (rig, log, others) = start();
    let mut headers = Feed::open(&rig, Some(From::Height(2)), true).await.unwrap();
    assert_eq!(headers.next().await, Ok(Item::CertifiedHeader(log[1].certified.to_bytes().into())));

    let channel = peers::dial(format!("http://{}", rig.gateway.api_address())).await.unwrap();
    let mut feed = peers::feed(channel, Some(Height(3))).await.unwrap().boxed();
    assert_eq!(feed.try_next().await, Ok(Some(log[2].to_bytes().into())));
    assert_eq!(feed.try_next().await.unwrap_err().code, Code::CatchingUp);

    rig.fall_behind();
    assert_eq!(lookup(&rig, first_slot(&log[1])).await, Err(Code::CatchingUp));
    assert_eq!(first_item(&rig, 2).await, Err(Code::CatchingUp));
    assert_eq!(others.fetches.load(SeqCst), 0);
}

/// A slow machine only makes the fetches fewer.
#[tokio::test]
async fn hanging_up_does_not_get_a_client_more_fetches() {
    let ((rig, log, others), began) = (start(), Instant::now());
    for batch in log.iter().cycle().take(100) {
        _ = timeout(Duration::from_millis(5), lookup(&rig, first_slot(batch))).await;
    }
    lookup(&rig, first_slot(&log[1])).await.unwrap();
    let fetches = others.fetches.load(SeqCst) as u128;
    assert!(fetches <= began.elapsed().as_millis() / 20, "{fetches}");
    assert_eq!(others.open[1].load(SeqCst), 1);
}
