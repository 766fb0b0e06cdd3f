//! Real posters, with some of the committee dead or lying. How soon they step in is a matter of
//! the schedule, and is tested there, without a clock.

use std::{
    io,
    sync::{Arc, RwLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use larkspur_ledger::poster::{self, Seat, Source};
use larkspur_proof::{codec::Codec, fixtures::*, *};
use tokio::{task::JoinSet, time::sleep};

use crate::support::*;

/// The certified log, as all members have it.
#[derive(Clone, Default)]
struct Certified(Arc<RwLock<Vec<Bytes>>>);

impl Certified {
    /// Certifies a batch of about `transactions` times 16 KiB.
    fn grow(&self, ledger: &TestLedger, log: &mut Log, transactions: usize) {
        let sign = |_| ledger.draft(&[0; 16 << 10]).sign(&ledger.fixture.sender);
        let batch = log.append(log.last.log_time_ms + 1, (0..transactions).map(sign).collect());
        self.0.write().unwrap().push(batch.to_bytes().into());
    }

    async fn settled(&self, ledger: &TestLedger) {
        let settled = async || ledger.metric("settled_height").await == self.newest().0;
        eventually("all that is certified settles", settled).await;
    }

    /// How many times over the log has been uploaded.
    async fn copies(&self, ledger: &TestLedger) -> f64 {
        let bytes: usize = self.0.read().unwrap().iter().map(Bytes::len).sum();
        ledger.metric("post_bytes_total").await as f64 / bytes as f64
    }
}

impl Source for Certified {
    fn newest(&self) -> Height {
        Height(self.0.read().unwrap().len() as u64)
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        Ok(self.0.read().unwrap().get(height.0 as usize - 1).cloned())
    }
}

/// A member that posts on time, but with the last byte of every batch changed.
struct Liar(Certified);

impl Source for Liar {
    fn newest(&self) -> Height {
        self.0.newest()
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        let mut bytes = self.0.batch_bytes(height)?.unwrap_or_default().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        Ok(Some(bytes.into()))
    }
}

fn start<S: Source>(
    ledger: &TestLedger,
    members: impl Iterator<Item = u8>,
    source: impl Fn() -> S,
) -> JoinSet<std::convert::Infallible> {
    let run = |member| poster::run(ledger.base(), source(), Seat::Member(MemberId(member)));
    members.map(run).collect()
}

/// G14 has one member after another step in while the ledger is over a second behind, each with all
/// that it lacks. A busy machine can cause that, so the log waits for a slow ledger, which keeps
/// such posts small, and they are not counted. All else that is uploaded twice is.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thirty_one_members_upload_the_log_about_once() {
    const BATCHES: u32 = 200;
    const MOST_UNPOSTED: u64 = 10;
    let (round, patience) = (Duration::from_secs(4), Duration::from_secs(1));
    let step = round / 33;
    let ledger = TestLedger::with(Fixture::new(31), round);
    let (certified, mut log) = (Certified::default(), ledger.fixture.log());
    let _posters = start(&ledger, 0..31, || certified.clone());
    let mut rightful_posts = 0.0;
    for _ in 0..BATCHES {
        certified.grow(&ledger, &mut log, 4);
        let (grown, newest) = (Instant::now(), certified.newest().0);
        sleep(Duration::from_millis(20)).await;
        let has_room = async || ledger.status().await.posted_height + MOST_UNPOSTED > newest;
        eventually("the ledger keeps up", has_room).await;
        rightful_posts += grown.elapsed().saturating_sub(patience).div_duration_f64(step).ceil();
    }
    certified.settled(&ledger).await;
    let copies = certified.copies(&ledger).await;
    let excused = rightful_posts * MOST_UNPOSTED as f64 / f64::from(BATCHES);
    assert!((1.0..1.5 + excused).contains(&copies), "{copies} copies, {excused} excused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backlog_is_cleared_by_one_member_while_all_see_it() {
    let ledger = TestLedger::with(Fixture::new(31), Duration::from_secs(4));
    let (certified, mut log) = (Certified::default(), ledger.fixture.log());
    (0..200).for_each(|_| certified.grow(&ledger, &mut log, 48));
    let _posters = start(&ledger, 0..31, || certified.clone());
    certified.settled(&ledger).await;
    let copies = certified.copies(&ledger).await;
    assert!((1.0..3.0).contains(&copies), "{copies} copies");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_take_over_from_ten_neighbours_who_die_or_lie() {
    let ledger = TestLedger::with(Fixture::new(31), Duration::from_secs(1));
    let (certified, mut log) = (Certified::default(), ledger.fixture.log());
    let mut first_ten = start(&ledger, 0..10, || certified.clone());
    certified.grow(&ledger, &mut log, 1);
    certified.settled(&ledger).await;

    let _others = start(&ledger, 10..31, || certified.clone());
    first_ten.shutdown().await;
    certified.grow(&ledger, &mut log, 1);
    let _liars = start(&ledger, 0..10, || Liar(certified.clone()));
    certified.settled(&ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outsider_posts_when_members_only_lie_and_resumes_after_an_outage() {
    let mut ledger = TestLedger::with(Fixture::new(4), Duration::from_millis(500));
    let (certified, mut log) = (Certified::default(), ledger.fixture.log());
    let _liars = start(&ledger, 0..4, || Liar(certified.clone()));
    certified.grow(&ledger, &mut log, 1);
    eventually("a lie is refused", async || ledger.metric("refused_posts_total").await > 0).await;
    assert_eq!(ledger.status().await.posted_height, 0);

    let outsider = tokio::spawn(poster::run(ledger.base(), certified.clone(), Seat::Outsider));
    certified.settled(&ledger).await;
    ledger.stop();
    (0..300).for_each(|_| certified.grow(&ledger, &mut log, 0));
    ledger.start().unwrap();
    certified.settled(&ledger).await;
    outsider.abort();
}
