//! Measures how fast a backlog of the log crosses a long round trip, for each kind of reader and
//! for a poster. A ledger, a follower and the readers share this process. It prints one JSON line.
//!
//! `cargo run --release -p larkspur-harness --example readers -- --help`

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{
    future::pending,
    io,
    net::SocketAddr,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use larkspur_archive::{Access, Archive, Chunk, Location};
use larkspur_client::{Client, Feed, Options, Start, Update};
use larkspur_follower::{Follower, Upstream};
use larkspur_harness::{check, proxy};
use larkspur_ledger::{
    Service, StandIn,
    poster::{self, Role, Source},
};
use larkspur_proof::{
    Batch, Height, MemberId, TransactionDraft, Via, codec::Codec, fixtures::Fixture,
};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES_PER_S: u64 = 50;
const TRANSACTION_BYTES: u64 = 382;
const MEMBERS: usize = 31;
/// A member that catches up asks for this many runs at once, each of this many batches.
const CATCH_UP: (usize, u32) = (8, 16);
const POLL: Duration = Duration::from_millis(10);
const FIRST: Start = Start::Height(Height(1));

#[derive(Parser, Serialize)]
struct Args {
    /// Transactions a second in the log, which decides the size of its batches
    #[arg(long, default_value_t = 400_000)]
    rate: u64,
    /// The size of the log. It is held in memory, and written four times under TMPDIR
    #[arg(long, default_value_t = 800)]
    megabytes: u64,
    #[arg(long, default_value_t = 80)]
    round_trip_ms: u64,
    /// What one connection carries in a round trip. The default is what real machines gave
    #[arg(long, default_value_t = 2_048)]
    tcp_window_kib: usize,
    /// A reader is stopped after this long, and judged by what it has read
    #[arg(long, default_value_t = 4)]
    seconds: u64,
}

/// The encoded batches, from height 1.
#[derive(Clone)]
struct Log(Arc<[Bytes]>);

impl Source for Log {
    fn newest(&self) -> Height {
        Height(self.0.len() as u64)
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        Ok(self.0.get(height.0 as usize - 1).cloned())
    }
}

struct Bench {
    args: Args,
    fixture: Fixture,
    log: Log,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (bench, dir) = (Bench::new(Args::parse()), tempfile::tempdir()?);
    let plain = [bench.plain_sender(1).await?, bench.plain_sender(16).await?];

    let (ledger, admin) = bench.start_ledger(&dir.path().join("ledger")).await?;
    let (far_ledger, _proxy) = bench.distant(ledger)?;
    let posts = bench.post(&far_ledger, &url(ledger)).await?;
    close_round(admin).await?;
    let settled_feed = bench.read(bench.client(&far_ledger, vec![])?.follow_settled(FIRST)).await?;
    let catch_up = bench.catch_up(&far_ledger).await?;
    let check = bench.check(&far_ledger).await?;

    let (follower, _running, archiving) = bench.start_follower(dir.path(), ledger).await?;
    let (far_follower, _proxy) = bench.distant(follower)?;
    // This ledger cannot be reached, so that the feed has no other source.
    let feed = |sources| bench.client("http://127.0.0.1:1", vec![far_follower.clone(); sources]);
    let one_source = bench.read(feed(1)?.follow(FIRST)).await?;
    // A reader that is far behind gives its sources equal turns.
    let four_sources = bench.read(feed(4)?.follow(FIRST)).await?;

    let megabytes_per_s = json!({
        "plain_1": plain[0], "plain_16": plain[1], "posts": posts, "settled_feed": settled_feed,
        "catch_up": catch_up, "check": check, "archiving": archiving,
        "one_source": one_source, "four_sources": four_sources,
    });
    println!("{}", json!({ "args": bench.args, "megabytes_per_s": megabytes_per_s }));
    Ok(())
}

impl Bench {
    fn new(args: Args) -> Self {
        let (fixture, count) = (Fixture::new(MEMBERS), args.rate / BATCHES_PER_S);
        let (mut log, network) = (fixture.log(), fixture.committee.network());
        let batch = |height: u64| {
            let time_ms = height * 1_000 / BATCHES_PER_S;
            let (expiry_ms, payload) = (time_ms + 60_000, &[0; 256]);
            let draft = TransactionDraft { network, via: Via::Either, expiry_ms, salt: 0, payload };
            let signed = |salt| TransactionDraft { salt, ..draft }.sign(&fixture.sender);
            log.append(time_ms, (0..count).into_par_iter().map(signed).collect()).to_bytes().into()
        };
        let heights = 1..=args.megabytes * 1_000_000 / (count * TRANSACTION_BYTES);
        Self { log: Log(heights.map(batch).collect()), args, fixture }
    }

    fn limit(&self) -> Duration {
        Duration::from_secs(self.args.seconds)
    }

    /// The rate of a transfer of this many batches.
    fn megabytes_per_s(&self, batches: u64, began: Instant) -> u64 {
        megabytes_per_s(batches * self.log.0[0].len() as u64, began)
    }

    fn distant(&self, to: SocketAddr) -> Result<(String, proxy::Proxy)> {
        let round_trip = Duration::from_millis(self.args.round_trip_ms);
        let (address, proxy) = proxy::distant(to, round_trip, self.args.tcp_window_kib << 10)?;
        Ok((url(address), proxy))
    }

    fn base(&self, url: &str) -> Result<StandIn> {
        let ledger = StandIn::new(url, self.fixture.committee.clone())?;
        Ok(ledger.authenticated(MemberId(0), self.fixture.identities[0].clone()))
    }

    fn client(&self, ledger_url: &str, follower_urls: Vec<String>) -> Result<Client> {
        let ledger_url = Some(ledger_url.into());
        let options = Options { ledger_url, follower_urls, ..Options::default() };
        Ok(Client::new(self.fixture.committee.clone(), options)?)
    }

    /// What the proxy itself carries.
    async fn plain_sender(&self, connections: usize) -> Result<u64> {
        let (listener, address) = listen().await?;
        let ((far, _proxy), mut senders) = (self.distant(address)?, JoinSet::new());
        let mut receivers = Vec::new();
        for _ in 0..connections {
            receivers.push(TcpStream::connect(far.trim_start_matches("http://")).await?);
            let (mut socket, bytes) = (listener.accept().await?.0, self.log.0[0].clone());
            senders.spawn(async move { while socket.write_all(&bytes).await.is_ok() {} });
        }
        let began = Instant::now();
        let receive = |mut socket: TcpStream| async move {
            let (mut buffer, mut bytes) = (vec![0; 1 << 20], 0);
            while began.elapsed() < Duration::from_secs(1) {
                bytes += socket.read(&mut buffer).await? as u64;
            }
            Ok::<_, io::Error>(bytes)
        };
        let received = JoinSet::from_iter(receivers.into_iter().map(receive)).join_all().await;
        Ok(megabytes_per_s(received.into_iter().sum::<Result<_, _>>()?, began))
    }

    /// Returns the addresses of its API and of its admin port.
    async fn start_ledger(&self, data: &Path) -> Result<(SocketAddr, SocketAddr)> {
        let dirs = larkspur_ledger::Directories::under(data);
        larkspur_ledger::create_directories(&dirs, &self.fixture.ledger.public())?;
        let service = Service::open(larkspur_ledger::Config {
            committee: self.fixture.committee.clone(),
            key: self.fixture.ledger.clone().into(),
            dirs,
            round_length: Duration::from_secs(3_600),
            signing_delay: Duration::ZERO,
            disowned_through: Default::default(),
            min_free_disk_bytes: 0,
            tls: None,
        })?;
        let ((api, address), (admin, admin_address)) = (listen().await?, listen().await?);
        tokio::spawn(service.with_test_controls(true).serve(api, Some(admin), pending()));
        Ok((address, admin_address))
    }

    /// Times a member's poster from the answer to its probe. What it leaves is posted nearby.
    async fn post(&self, far_url: &str, near_url: &str) -> Result<u64> {
        let (near, last) = (self.base(near_url)?, self.log.newest());
        let run = poster::run(self.base(far_url)?, self.log.clone(), Role::Member(MemberId(0)));
        let (poster, mut probed) = (AbortOnDropHandle::new(tokio::spawn(run)), Height(0));
        while probed == Height(0) {
            sleep(POLL).await;
            probed = near.status().await?.posted_height;
        }
        let (began, mut posted) = (Instant::now(), probed);
        while posted < last && began.elapsed() < self.limit() {
            sleep(POLL).await;
            posted = near.status().await?.posted_height;
        }
        let rate = self.megabytes_per_s(posted.0 - probed.0, began);
        drop(poster);
        let rest = self.log.0[posted.0 as usize..].chunks((4 << 20) / self.log.0[0].len() + 1);
        let posts = stream::iter(rest).map(|batches| near.post(batches.to_vec())).buffered(4);
        posts.try_for_each(async |_| Ok(())).await?;
        Ok(rate)
    }

    /// Times one of the SDK's feeds, which verify every batch.
    async fn read(&self, mut feed: Feed<Batch>) -> Result<u64> {
        let (began, mut height) = (Instant::now(), Height(0));
        let read = async {
            while height < self.log.newest() {
                if let Update::Batch(batch) = feed.next().await? {
                    height = batch.header().height;
                }
            }
            anyhow::Ok(())
        };
        timeout(self.limit(), read).await.unwrap_or(Ok(()))?;
        Ok(self.megabytes_per_s(height.0, began))
    }

    /// Reads as a member that catches up does, but without its replica and its disk.
    async fn catch_up(&self, url: &str) -> Result<u64> {
        let ((runs_ahead, run), ledger) = (CATCH_UP, self.base(url)?);
        let read = |from| {
            let batches = ledger.unverified_batches(Height(from), run);
            AbortOnDropHandle::new(tokio::spawn(batches.try_fold(0, async |sum, _| Ok(sum + 1))))
        };
        let starts = stream::iter((1..=self.log.newest().0).step_by(run as usize));
        let (began, mut batches) = (Instant::now(), 0);
        // A run that has begun is waited for, since runs end in groups.
        let starts = starts.take_while(|_| std::future::ready(began.elapsed() < self.limit()));
        let mut runs = starts.map(read).buffered(runs_ahead);
        while let Some(count) = runs.next().await {
            batches += count??;
        }
        Ok(self.megabytes_per_s(batches, began))
    }

    /// Times `larkspur check`, which verifies every sender's signature too, on half of the log.
    async fn check(&self, url: &str) -> Result<u64> {
        let (log, half) = (check::Log::new(self.fixture.committee.clone()), self.log.0.len() / 2);
        let began = Instant::now();
        check::read_batches(url, log, Height(half as u64)).await?;
        Ok(self.megabytes_per_s(half as u64, began))
    }

    /// A follower that has the whole log, and the rate at which it has read, stored and archived that from
    /// the near ledger. It serves feeds with the same code as a member.
    async fn start_follower(
        &self,
        dir: &Path,
        ledger: SocketAddr,
    ) -> Result<(SocketAddr, AbortOnDropHandle<()>, u64)> {
        let mut file = self.fixture.committee.file().clone();
        file.ledger.url = url(ledger);
        let committee = Arc::new(larkspur_proof::Committee::new(file)?);
        let objects = Location::Directory(dir.join("archive")).open(Access::Write, |_| None)?;
        let (archive, began) = (Archive::new(objects, committee.clone()), Instant::now());
        let config = larkspur_follower::Config {
            archive: Some(archive.clone()),
            upstream: Upstream::Ledger,
            ..larkspur_follower::Config::new(committee, dir.join("follower"))
        };
        let (follower, (listener, address)) =
            (Follower::open(config, &larkspur_ledger::StandInBackend)?, listen().await?);
        let running = tokio::spawn(async { drop(follower.run(listener).await) });
        let client = self.client(&url(ledger), vec![url(address)])?;
        let mut last = client.follow_headers(Start::Height(self.log.newest()));
        timeout(Duration::from_secs(120), last.next()).await.context("the follower is stuck")??;
        let chunks = self.log.newest().0 / Chunk::LEN;
        while archive.last_chunk(None).await?.map_or(0, |it| it.0 + 1) < chunks {
            sleep(POLL).await;
        }
        let rate = self.megabytes_per_s(chunks * Chunk::LEN, began);
        Ok((address, AbortOnDropHandle::new(running), rate))
    }
}

async fn close_round(admin: SocketAddr) -> Result<()> {
    for path in ["/stall", "/resume"] {
        let (mut socket, mut answer) = (TcpStream::connect(admin).await?, String::new());
        socket.write_all(format!("POST {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        socket.read_to_string(&mut answer).await?;
        ensure!(answer.starts_with("HTTP/1.0 2"), "{path}: {answer}");
    }
    Ok(())
}

async fn listen() -> io::Result<(TcpListener, SocketAddr)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    listener.local_addr().map(|address| (listener, address))
}

fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}

fn megabytes_per_s(bytes: u64, began: Instant) -> u64 {
    (bytes as f64 / 1e6 / began.elapsed().as_secs_f64()) as u64
}
