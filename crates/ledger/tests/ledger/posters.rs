//! Real posters, with some of the committee crashed or Byzantine. How soon they take over
//! depends on the schedule, and is tested there, without a clock.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{
    io,
    sync::{
        Arc, RwLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use axum::{Router, body::to_bytes, extract::Request};
use bytes::Bytes;
use larkspur_api::{server, v1};
use larkspur_ledger::{
    StandIn,
    poster::{self, Role, Source},
};
use larkspur_proof::{codec::Codec, fixtures::*, *};
use prost::Message;
use tokio::{
    net::TcpListener,
    runtime::Handle,
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use tonic::codegen::Service;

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

    fn copy_from(&self, other: &Self, batches: u64) {
        *self.0.write().unwrap() = other.0.read().unwrap()[..batches as usize].to_vec();
    }

    fn bytes(&self) -> u64 {
        self.0.read().unwrap().iter().map(|batch| batch.len() as u64).sum()
    }

    async fn settled(&self, ledger: &TestLedger) {
        let settled = async || ledger.metric("settled_height").await == self.newest().0;
        eventually("all that is certified settles", settled).await;
    }

    /// How many times over the log has been uploaded.
    async fn copies(&self, ledger: &TestLedger) -> f64 {
        ledger.metric("post_bytes_total").await as f64 / self.bytes() as f64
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
struct Corrupting(Certified);

impl Source for Corrupting {
    fn newest(&self) -> Height {
        self.0.newest()
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        let mut bytes = self.0.batch_bytes(height)?.unwrap_or_default().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        Ok(Some(bytes.into()))
    }
}

/// Members who see the whole log, but whose reads wait until the test has released that height.
#[derive(Clone)]
struct Held {
    log: Certified,
    released: watch::Receiver<Height>,
    held_reads: Arc<AtomicU64>,
}

impl Held {
    fn new(log: &Certified) -> (watch::Sender<Height>, Self) {
        let (release, released) = watch::channel(Height(0));
        (release, Self { log: log.clone(), released, held_reads: Arc::default() })
    }

    /// Waits until this many reads have had to wait, since the start.
    async fn until_held(&self, reads: u64) {
        eventually("the posters read on", async || self.held_reads.load(SeqCst) >= reads).await;
    }
}

impl Source for Held {
    fn newest(&self) -> Height {
        self.log.newest()
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        let mut released = self.released.clone();
        if height > *released.borrow() {
            self.held_reads.fetch_add(1, SeqCst);
            let wait = released.wait_for(|released| height <= *released);
            Handle::current().block_on(wait).map_err(io::Error::other)?;
        }
        self.log.batch_bytes(height)
    }
}

fn start<S: Source>(
    ledger: &TestLedger,
    members: impl Iterator<Item = u8>,
    source: impl Fn() -> S,
) -> JoinSet<std::convert::Infallible> {
    let run = |member| poster::run(ledger.base(), source(), Role::Member(MemberId(member)));
    members.map(run).collect()
}

/// Members poll in rotation (G14), so one after another takes over while the ledger is over a
/// second behind, each with all that it lacks. A busy machine can cause that, so the log waits for
/// a slow ledger, which keeps such posts small, and they are not counted. All else that is uploaded
/// twice is.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thirty_one_members_upload_the_log_about_once() {
    const BATCHES: u32 = 200;
    const MOST_UNPOSTED: u64 = 10;
    let (round, grace) = (Duration::from_secs(4), Duration::from_secs(1));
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
        rightful_posts += grown.elapsed().saturating_sub(grace).div_duration_f64(step).ceil();
    }
    certified.settled(&ledger).await;
    let copies = certified.copies(&ledger).await;
    let excused = rightful_posts * MOST_UNPOSTED as f64 / f64::from(BATCHES);
    assert!((1.0..1.5 + excused).contains(&copies), "{copies} copies, {excused} excused");
}

/// Before it yields to whoever is posting (G15), each poll may waste one post while the ledger is
/// behind, so a slow ledger is sent more. Here every rival polls exactly once for each half of the
/// backlog, however long that takes to clear.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backlog_is_cleared_by_one_member_while_all_see_it() {
    const RIVALS: u64 = 30;
    let (round, grace) = (Duration::from_secs(4), Duration::from_secs(1));
    let step = round / 33;
    let ledger = TestLedger::with(Fixture::new(31), round);
    let (backlog, mut log) = (Certified::default(), ledger.fixture.log());
    (0..201).for_each(|_| backlog.grow(&ledger, &mut log, 48));
    let (first, (release, late)) = (Certified::default(), Held::new(&backlog));
    let _first = start(&ledger, 0..1, || first.clone());
    let _rivals = start(&ledger, 1..31, || late.clone());
    late.until_held(RIVALS).await;
    for half in [1, 2] {
        first.copy_from(&backlog, 100 * half);
        first.settled(&ledger).await;
        let released = Instant::now();
        release.send_replace(first.newest());
        late.until_held(RIVALS * (half + 1)).await;
        // Members poll in rotation (G14). A slow machine only makes this longer.
        assert!(released.elapsed() >= step * (RIVALS as u32 - 1) + grace, "they look in rotation");
    }
    assert!(ledger.metric("repeated_batches_total").await >= 2 * RIVALS, "every rival posts");
    let wasted_bytes = ledger.metric("post_bytes_total").await - first.bytes();
    assert!(wasted_bytes <= 2 * RIVALS * 32 * step.as_micros() as u64, "{wasted_bytes} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_turn_ends_when_somebody_else_has_posted_it_all() {
    let ledger = TestLedger::with(Fixture::new(4), Duration::from_secs(1));
    let (backlog, mut log) = (Certified::default(), ledger.fixture.log());
    (0..201).for_each(|_| backlog.grow(&ledger, &mut log, 48));
    let (release, held) = Held::new(&backlog);
    release.send_replace(Height(20));
    let _poster = start(&ledger, 0..1, || held.clone());
    held.until_held(1).await;
    let all_but_one = backlog.0.read().unwrap()[..200].to_vec();
    for post in all_but_one.chunks(10) {
        ledger.post_bytes(post.to_vec()).await.unwrap();
    }
    let before_bytes = ledger.metric("post_bytes_total").await;
    release.send_replace(Height(200));
    held.until_held(2).await;
    // What may be unanswered, the post that crosses that line, and those that ended the turn.
    let wasted_bytes = ledger.metric("post_bytes_total").await - before_bytes;
    assert!(wasted_bytes <= (32 + 4 + 3 * 4) << 20, "{wasted_bytes} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_take_over_from_ten_neighbours_that_crash_or_corrupt_their_posts() {
    let ledger = TestLedger::with(Fixture::new(31), Duration::from_secs(1));
    let (certified, mut log) = (Certified::default(), ledger.fixture.log());
    let mut first_ten = start(&ledger, 0..10, || certified.clone());
    certified.grow(&ledger, &mut log, 1);
    certified.settled(&ledger).await;

    let _others = start(&ledger, 10..31, || certified.clone());
    first_ten.shutdown().await;
    certified.grow(&ledger, &mut log, 1);
    let _byzantine = start(&ledger, 0..10, || Corrupting(certified.clone()));
    certified.settled(&ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_non_member_posts_when_members_corrupt_their_posts_and_resumes_after_an_outage() {
    let mut ledger = TestLedger::with(Fixture::new(4), Duration::from_millis(500));
    let (certified, mut log) = (Certified::default(), ledger.fixture.log());
    let _byzantine = start(&ledger, 0..4, || Corrupting(certified.clone()));
    certified.grow(&ledger, &mut log, 1);
    eventually("a corrupt post is refused", async || {
        ledger.metric("refused_posts_total").await > 0
    })
    .await;
    assert_eq!(ledger.status().await.posted_height, 0);

    let outsider = tokio::spawn(poster::run(ledger.base(), certified.clone(), Role::NonMember));
    certified.settled(&ledger).await;
    ledger.stop();
    (0..300).for_each(|_| certified.grow(&ledger, &mut log, 0));
    ledger.start().unwrap();
    certified.settled(&ledger).await;
    outsider.abort();
}

/// Ten members each take an assignment before the others start. They go on asking, and post nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_post_only_what_is_assigned_and_take_over_from_ten_that_never_deliver() {
    const BATCHES: u64 = 200;
    let mut ledger = TestLedger::with(Fixture::new(31), Duration::from_secs(1));
    ledger.always_assigns = true;
    ledger.restart();
    let (backlog, mut log) = (Certified::default(), ledger.fixture.log());
    (0..BATCHES).for_each(|_| backlog.grow(&ledger, &mut log, 1));
    let base = |member| {
        ledger.base().authenticated(MemberId(member), SecretKey::from_seed(&Fixture::seed(member)))
    };
    let ((_release, stuck), role) = (Held::new(&backlog), |member| Role::Member(MemberId(member)));
    let _faulty =
        JoinSet::from_iter((0..10).map(|it| poster::run(base(it), stuck.clone(), role(it))));
    stuck.until_held(10).await;
    let _honest =
        JoinSet::from_iter((10..31).map(|it| poster::run(base(it), backlog.clone(), role(it))));
    backlog.settled(&ledger).await;
    let copies = backlog.copies(&ledger).await;
    let delivered = ledger.metric("assigned_batches_total").await - 10;
    assert!(copies * BATCHES as f64 <= delivered as f64, "{copies} copies of {delivered} batches");
}

/// What stands at the ledger's URL assigns heights at each ask, and answers no post.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_holds_few_posts_however_many_it_is_assigned() {
    const ASKS: u64 = 200;
    let (ledger, certified) = (TestLedger::new(), Certified::default());
    let mut log = ledger.fixture.log();
    (0..ASKS).for_each(|_| certified.grow(&ledger, &mut log, 0));
    let orders: [fn(u64) -> u64; 3] = [|_| 1, |ask| 1 + ask % ASKS, |ask| ASKS - ask % ASKS];
    for height_for in orders {
        let [asks, posts] = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
        let counts = (asks.clone(), posts.clone());
        let hoarder = Router::new().fallback(async move |request: Request| {
            let status = v1::LedgerStatus { round_ms: 300, assigning: true, ..Default::default() };
            if request.uri().path().ends_with("/Status") {
                return grpc_answer(&status);
            }
            let body = to_bytes(request.into_body(), usize::MAX).await.unwrap();
            if !v1::PostRequest::decode(&body[5..]).unwrap().batches.is_empty() {
                counts.1.fetch_add(1, SeqCst);
                std::future::pending::<()>().await;
            }
            grpc_answer(&v1::PostResponse {
                status: Some(status),
                assigned_from: height_for(counts.0.fetch_add(1, SeqCst)),
                assigned_count: u32::MAX,
                ..Default::default()
            })
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let base = StandIn::new(&url, ledger.fixture.committee.clone()).unwrap();
        let serving = server::serve(listener, hoarder, Default::default(), std::future::pending());
        tokio::select! {
            () = serving => unreachable!(),
            never = poster::run(base, certified.clone(), Role::Member(MemberId(0))) => match never {},
            () = eventually("it goes on asking", async || asks.load(SeqCst) >= ASKS) => {}
        }
        let posts = posts.load(SeqCst);
        assert!((1..=8).contains(&posts), "{posts} posts are unanswered");
    }
}

#[tokio::test]
async fn a_member_posts_again_after_a_false_answer_to_its_probe() {
    let (ledger, certified) = (TestLedger::new(), Certified::default());
    certified.grow(&ledger, &mut ledger.fixture.log(), 0);
    let posts = Arc::new(AtomicU64::new(0));
    let counted = posts.clone();
    let liar = Router::new().fallback(async move |request: Request| {
        if !request.uri().path().ends_with("/Post") {
            return grpc_answer(&v1::LedgerStatus { round_ms: 300, ..Default::default() });
        }
        counted.fetch_add(1, SeqCst);
        let (posted_height, round_ms) = (1 << 40, 1 << 40);
        let status = Some(v1::LedgerStatus { posted_height, round_ms, ..Default::default() });
        grpc_answer(&v1::PostResponse { status, ..Default::default() })
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let base = StandIn::new(&url, ledger.fixture.committee.clone()).unwrap();
    tokio::select! {
        () = server::serve(listener, liar, Default::default(), std::future::pending()) => unreachable!(),
        never = poster::run(base, certified, Role::Member(MemberId(0))) => match never {},
        () = eventually("it posts again", async || posts.load(SeqCst) > 1) => {}
    }
}

/// A client takes a status among the headers as it does one in trailers.
fn grpc_answer(message: &impl Message) -> ([(&'static str, &'static str); 2], Vec<u8>) {
    let length = (message.encoded_len() as u32).to_be_bytes();
    let body = [&[0][..], &length, &message.encode_to_vec()].concat();
    ([("content-type", "application/grpc"), ("grpc-status", "0")], body)
}

#[tokio::test]
async fn an_assigned_post_waits_for_longer_than_a_round_for_the_one_before() {
    let mut ledger = TestLedger::with(Fixture::new(4), Duration::from_millis(100));
    ledger.always_assigns = true;
    ledger.restart();
    let mut log = ledger.fixture.log();
    let [first, second] = [1, 2].map(|time_ms| vec![log.append(time_ms, vec![]).to_bytes().into()]);
    let member = ledger.base().authenticated(MemberId(0), SecretKey::from_seed(&Fixture::seed(0)));
    let overtaken = async {
        eventually("it arrives", async || ledger.metric("post_bytes_total").await > 0).await;
        let round = ledger.metric("round").await;
        eventually("rounds close", async || ledger.metric("round").await > round + 3).await;
        member.post(first).await
    };
    tokio::try_join!(member.post(second), overtaken).unwrap();
}

/// Polls are answered at once. The first post is never answered, and each later one takes 6 s
/// whatever its size, so small posts would clear the backlog only slowly.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn posts_are_large_after_the_ledgers_disk_has_hung_and_while_it_stays_slow() {
    let (ledger, certified) = (TestLedger::new(), Certified::default());
    let mut log = ledger.fixture.log();
    (0..48).for_each(|_| certified.grow(&ledger, &mut log, 16));

    let channel = larkspur_api::channel(&format!("http://{}", ledger.address())).unwrap();
    let (posts, largest) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicU64::new(0)));
    let largest_bytes = largest.clone();
    let slow_disk = Router::new().fallback(move |request: Request| async move {
        let ((head, body), mut channel) = (request.into_parts(), channel);
        let body = to_bytes(body, usize::MAX).await.unwrap();
        if head.uri.path().ends_with("/Post") {
            if posts.fetch_add(1, SeqCst) == 0 {
                std::future::pending::<()>().await;
            }
            largest_bytes.fetch_max(body.len() as u64, SeqCst);
            sleep(Duration::from_secs(6)).await;
        }
        let body = tonic::body::Body::new(axum::body::Body::from(body));
        std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        channel.call(Request::from_parts(head, body)).await.unwrap()
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let base = StandIn::new(&url, ledger.fixture.committee.clone()).unwrap();
    let base = base.authenticated(MemberId(0), SecretKey::from_seed(&Fixture::seed(0)));
    let posting = poster::run(base, certified.clone(), Role::Member(MemberId(0)));
    let mut tasks = JoinSet::new();
    tasks.spawn(async { axum::serve(listener, slow_disk).await.unwrap() });
    tasks.spawn(async { match posting.await {} });

    let cleared = async {
        while ledger.status().await.posted_height < certified.newest().0 {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(Duration::from_secs(300), cleared).await.expect("the backlog is posted");
    let largest = largest.load(SeqCst);
    assert!(largest > 3 << 20, "no post had more than {largest} bytes");
}
