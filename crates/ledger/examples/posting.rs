//! Measures posting: a ledger and a committee's posters in one process, over loopback with a delay.
//!
//! `cargo run --release -p larkspur-ledger --example posting -- --help`

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use clap::Parser;
use futures::{FutureExt, future::Either};
use larkspur_api::{
    Code,
    stripes::{Message, Stripes},
    v1::{self, follow_request::From},
};
use larkspur_ledger::{
    Config, Service, StandIn,
    poster::{self, Role, Source},
};
use larkspur_proof::{
    Height, MemberId, SecretKey, Signature, TransactionDraft, Via, codec::Codec, fixtures::Fixture,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, tcp},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{sleep, sleep_until},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES_PER_S: u32 = 50;
const MEMBERS: u8 = 31;

#[derive(Parser)]
struct Args {
    /// Transactions a second, each of 382 bytes
    #[arg(long, default_value_t = 250_000)]
    rate: u32,
    /// How long the committee certifies. The whole log is held in memory
    #[arg(long, default_value_t = 15)]
    seconds: u32,
    /// Seconds of batches that are already certified at the start
    #[arg(long, default_value_t = 0)]
    backlog_seconds: u32,
    /// Between the posters and the ledger
    #[arg(long, default_value_t = 70)]
    round_trip_ms: u64,
    /// How long a round lasts
    #[arg(long, default_value_t = 60_000)]
    round_ms: u64,
    /// This many neighbours are dead, and each second the next ones instead
    #[arg(long, default_value_t = 0)]
    dead: u8,
    /// The posters show no member's token, so they get no assignments and post one at a time
    #[arg(long)]
    anonymous: bool,
    /// The feed is read over this many connections
    #[arg(long, default_value_t = 1)]
    stripes: usize,
    /// It is read while the batches are posted, and not afterwards. Choose a short round
    #[arg(long)]
    follow_at_once: bool,
}

/// A log made beforehand, which comes to light at the committee's pace.
#[derive(Clone)]
struct Certified {
    batches: Arc<[Bytes]>,
    backlog: u64,
    started: Arc<OnceLock<Instant>>,
}

impl Certified {
    fn new(fixture: &Fixture, args: &Args) -> Self {
        let (mut log, network) = (fixture.log(), fixture.committee.network());
        let batch = |height: u32| {
            let time_ms = u64::from(height * 1_000 / BATCHES_PER_S);
            let (expiry_ms, payload) = (time_ms + 60_000, &[0; 256]);
            let draft = TransactionDraft { network, via: Via::Either, expiry_ms, salt: 0, payload };
            // The ledger takes the certificate's word for senders' signatures.
            let unsigned = |salt: u32| {
                TransactionDraft { salt: salt.into(), ..draft }
                    .sign_with(fixture.ledger.public(), |_| Signature([0; 64]))
            };
            log.append(time_ms, (0..args.rate / BATCHES_PER_S).map(unsigned).collect())
                .to_bytes()
                .into()
        };
        let heights = 1..=(args.seconds + args.backlog_seconds) * BATCHES_PER_S;
        let backlog = (args.backlog_seconds * BATCHES_PER_S).into();
        Self { batches: heights.map(batch).collect(), backlog, started: Arc::default() }
    }

    fn elapsed(&self) -> Duration {
        self.started.get_or_init(Instant::now).elapsed()
    }

    fn megabytes(&self) -> f64 {
        self.batches.iter().map(Bytes::len).sum::<usize>() as f64 / 1e6
    }
}

impl Source for Certified {
    fn newest(&self) -> Height {
        let since = (self.elapsed() * BATCHES_PER_S).as_secs();
        Height((self.backlog + since).min(self.batches.len() as u64))
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        Ok(self.batches.get(height.0 as usize - 1).cloned())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, fixture, dir) = (Args::parse(), Fixture::new(MEMBERS.into()), tempfile::tempdir()?);
    let certified = Certified::new(&fixture, &args);
    let dirs = larkspur_ledger::Directories::under(dir.path());
    larkspur_ledger::create_directories(&dirs, &fixture.ledger.public())?;
    let open = || {
        Service::open(Config {
            committee: fixture.committee.clone(),
            key: fixture.ledger.clone().into(),
            dirs: dirs.clone(),
            round_length: Duration::from_millis(args.round_ms),
            signing_delay: Duration::ZERO,
            disowned_through: Default::default(),
            min_free_disk_bytes: 0,
            tls: None,
        })
    };
    let (api, admin, delayed) = (listen().await?, listen().await?, listen().await?);
    let (direct, admin_address) = (api.local_addr()?, admin.local_addr()?);
    let (stop, stopped) = oneshot::channel::<()>();
    let serving = tokio::spawn(
        open()?.with_test_controls(true).serve(api, Some(admin), async { _ = stopped.await }),
    );
    let url = format!("http://{}", delayed.local_addr()?);
    tokio::spawn(delay(delayed, direct, Duration::from_millis(args.round_trip_ms) / 2));

    let connect = |member| {
        let identity = SecretKey::from_seed(&Fixture::seed(member));
        let ledger = StandIn::new(&url, fixture.committee.clone());
        ledger.map(
            |it| if args.anonymous { it } else { it.authenticated(MemberId(member), identity) },
        )
    };
    let handles = (0..MEMBERS).map(connect).collect::<Result<_, _>>()?;
    let posters = tokio::spawn(run_posters(handles, certified.clone(), args.dead));
    let following = follow(direct, certified.clone(), args.stripes);
    let following = match args.follow_at_once {
        true => Either::Left(tokio::spawn(following).map(|joined| joined?)),
        false => Either::Right(following),
    };
    watch(&StandIn::new(&format!("http://{direct}"), fixture.committee.clone())?, &certified)
        .await?;
    posters.abort();
    let metrics = http(admin_address, "GET /metrics").await?;
    let sent =
        metrics.lines().find_map(|line| line.strip_prefix("larkspur_ledger_post_bytes_total "));
    let copies = sent.context("no such metric")?.parse::<f64>()? / 1e6 / certified.megabytes();
    println!("uploaded {copies:.2} copies");

    http(admin_address, "POST /stall").await?;
    http(admin_address, "POST /resume").await?;
    following.await?;
    drop(stop);
    serving.await??;
    let started = Instant::now();
    open()?;
    println!("opened again in {:.2?}", started.elapsed());
    Ok(())
}

/// Each second the dead come back, and as many others die, without a word to anyone.
async fn run_posters(handles: Vec<StandIn>, certified: Certified, dead: u8) {
    let (mut running, mut tasks) = (vec![None; handles.len()], JoinSet::new());
    for first_dead in (0..MEMBERS).cycle().step_by(dead.max(1).into()) {
        for (member, task) in (0..).zip(&mut running) {
            if (member + MEMBERS - first_dead) % MEMBERS < dead {
                task.take().iter().for_each(tokio::task::AbortHandle::abort);
            } else if task.is_none() {
                let (ledger, role) =
                    (handles[usize::from(member)].clone(), Role::Member(MemberId(member)));
                *task = Some(tasks.spawn(poster::run(ledger, certified.clone(), role)));
            }
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// Waits until all is posted, and prints how far behind the ledger was.
async fn watch(ledger: &StandIn, certified: &Certified) -> Result<()> {
    let mut lags_ms = Vec::new();
    loop {
        let posted = ledger.status().await?.posted_height.0;
        if posted == certified.batches.len() as u64 {
            break;
        }
        lags_ms.push((certified.newest().0 - posted) * 1_000 / u64::from(BATCHES_PER_S));
        sleep(Duration::from_millis(20)).await;
    }
    lags_ms.sort_unstable();
    let (megabytes, seconds) = (certified.megabytes(), certified.elapsed().as_secs_f64());
    println!("posted {megabytes:.0} MB in {seconds:.1} s: {:.0} MB/s", megabytes / seconds);
    println!(
        "behind by {} ms at the median, {} at most",
        lags_ms[lags_ms.len() / 2],
        lags_ms[lags_ms.len() - 1]
    );
    Ok(())
}

async fn follow(address: SocketAddr, certified: Certified, stripes: usize) -> Result<()> {
    let (request, started) = (v1::FollowRequest::of(Some(From::Height(1)), false), Instant::now());
    let call = |_, request| {
        let ledger = larkspur_api::ledger_client(&format!("http://{address}"));
        async move { Ok(ledger.map_err(|_| Code::Unreachable)?.follow(request).await?) }
    };
    let (mut feed, mut posted) =
        (Stripes::open(request, stripes, call, |it| it), certified.batches.iter());
    while posted.len() > 0 {
        if let Message::Batch(served) = feed.next().await? {
            anyhow::ensure!(posted.next() == Some(&served), "served another batch");
        }
    }
    println!("followed at {:.0} MB/s", certified.megabytes() / started.elapsed().as_secs_f64());
    Ok(())
}

async fn listen() -> io::Result<TcpListener> {
    TcpListener::bind("127.0.0.1:0").await
}

async fn http(address: SocketAddr, request: &str) -> Result<String> {
    let (mut socket, mut answer) = (TcpStream::connect(address).await?, String::new());
    socket.write_all(format!("{request} HTTP/1.0\r\n\r\n").as_bytes()).await?;
    socket.read_to_string(&mut answer).await?;
    Ok(answer)
}

/// Delays bytes, and nothing else: TCP's own windows see only loopback.
async fn delay(listener: TcpListener, to: SocketAddr, one_way: Duration) -> io::Result<()> {
    loop {
        let (near, far) = (listener.accept().await?.0, TcpStream::connect(to).await?);
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
        tokio::spawn(checkpoint(near_in, far_out, one_way));
        tokio::spawn(checkpoint(far_in, near_out, one_way));
    }
}

async fn checkpoint(mut from: tcp::OwnedReadHalf, mut to: tcp::OwnedWriteHalf, delay: Duration) {
    let (sender, mut under_way) = mpsc::channel(1_024);
    let read = async move {
        let mut chunk = BytesMut::with_capacity(1 << 20);
        while from.read_buf(&mut chunk).await.is_ok_and(|bytes| bytes > 0) {
            _ = sender.send((Instant::now() + delay, chunk.split())).await;
            chunk.reserve(256 << 10);
        }
    };
    let write = async move {
        while let Some((due, chunk)) = under_way.recv().await {
            sleep_until(due.into()).await;
            _ = to.write_all(&chunk).await;
        }
    };
    tokio::join!(read, write);
}
