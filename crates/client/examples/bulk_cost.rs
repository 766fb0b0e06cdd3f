//! Measures what the bulk path costs the client, against 31 members that only replay answers.
//!
//! `cargo run --release -p larkspur-client --example bulk_cost [RATE]`. Linux only.

use std::{
    collections::{BTreeMap, HashMap},
    env, fs,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::BoxStream};
use larkspur_api::v1::{self, member_server::MemberServer};
use larkspur_client::{Client, Options, Outcome, Route, Submission};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use tokio::{net::TcpListener, runtime::Builder, time::sleep_until};
use tonic::{Request, Response, Result, Status, Streaming, service::Routes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECONDS: usize = 4;
const BATCHES_PER_S: usize = 50;
const CLIENT_THREADS: &str = "client";

/// Knows where every transaction is, and says so at once.
#[derive(Clone)]
struct Replayer {
    fingerprint: Digest,
    places: Arc<HashMap<TxId, (Batch, u32)>>,
}

impl Replayer {
    fn answer(&self, first: u64, request: v1::SubmitRequest) -> v1::SubmitResponse {
        let mut by_height = BTreeMap::new();
        for (number, bytes) in (first..).zip(request.transactions) {
            let transaction = Transaction::from_bytes(bytes).expect("the client is honest");
            let (batch, entry) = &self.places[transaction.id()];
            let group = by_height.entry(batch.header().height).or_insert_with(|| {
                let certified_header = batch.certified.to_bytes().into();
                v1::ConfirmedInBatch { certified_header, entries: Vec::new() }
            });
            let path = batch.entries.tree().path(*entry as usize).to_bytes().into();
            group.entries.push(v1::Confirmed { number, entry: *entry, path });
        }
        v1::SubmitResponse { confirmed: by_height.into_values().collect(), refused: Vec::new() }
    }
}

#[tonic::async_trait]
impl v1::member_server::Member for Replayer {
    type SubmitStream = BoxStream<'static, Result<v1::SubmitResponse>>;
    type FollowStream = BoxStream<'static, Result<v1::FollowResponse>>;

    async fn submit(
        &self,
        request: Request<Streaming<v1::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>> {
        let (replayer, mut next) = (self.clone(), 0);
        let answers = request.into_inner().map(move |request| {
            let (request, first) = (request?, next);
            next += request.transactions.len() as u64;
            Ok(replayer.answer(first, request))
        });
        Ok(Response::new(answers.boxed()))
    }

    async fn status(&self, _: Request<v1::StatusRequest>) -> Result<Response<v1::MemberStatus>> {
        let fingerprint = self.fingerprint.to_bytes().into();
        Ok(Response::new(v1::MemberStatus { fingerprint, ..Default::default() }))
    }

    async fn lookup(&self, _: Request<v1::LookupRequest>) -> Result<Response<v1::LookupResponse>> {
        Err(Status::unimplemented("it only takes submissions"))
    }

    async fn follow(&self, _: Request<v1::FollowRequest>) -> Result<Response<Self::FollowStream>> {
        Err(Status::unimplemented("it only takes submissions"))
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let rate: usize = env::args().nth(1).map_or(Ok(250_000), |rate| rate.parse())?;
    let fixture = Fixture::new(31);
    let (network, sender) = (fixture.committee.network(), fixture.sender.public());
    // A client does not check its own signatures, so these need none.
    let unsigned = |salt| {
        TransactionDraft { network, via: Via::Either, expiry_ms: 60_000, salt, payload: &[0; 256] }
            .sign_with(sender, |_| Signature([0; 64]))
    };
    let transactions: Vec<_> = (0..(rate * SECONDS) as u64).map(unsigned).collect();
    let (mut log, mut places) = (fixture.log(), HashMap::new());
    for (chunk, log_time_ms) in transactions.chunks(rate / BATCHES_PER_S).zip(1..) {
        let batch = log.append(log_time_ms, chunk.to_vec());
        places.extend(chunk.iter().zip(0..).map(|(it, entry)| (*it.id(), (batch.clone(), entry))));
    }

    let replayer = Replayer { fingerprint: fixture.committee.fingerprint(), places: places.into() };
    let (members, mut options) = (runtime("members", 4)?, Options::default());
    for member in fixture.committee.ids() {
        let listener = members.block_on(TcpListener::bind("127.0.0.1:0"))?;
        options.member_urls.insert(member, format!("http://{}", listener.local_addr()?));
        let router = Routes::new(MemberServer::new(replayer.clone())).into_axum_router();
        let forever = std::future::pending();
        members.spawn(larkspur_api::server::serve(listener, router, Default::default(), forever));
    }
    let clients = runtime(CLIENT_THREADS, 4)?;
    options.ledger_url = options.member_urls.values().next().cloned();
    let client = clients.block_on(async { Client::new(fixture.committee.clone(), options) })?;
    let mut latencies =
        clients.block_on(clients.spawn(play(client, transactions, rate / 1_000)))?;
    latencies.sort_unstable();
    let (p50, p99) = (latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100]);
    let cpu = client_cpu()?.div_f64(latencies.len() as f64);
    println!("{rate} a second: {cpu:.1?} of CPU a transaction, p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

/// Submits `per_ms` in each millisecond, and returns the latencies from when each was due.
async fn play(client: Client, transactions: Vec<Transaction>, per_ms: usize) -> Vec<Duration> {
    client.ready().await;
    let ((submitter, mut answers), started_at) = (client.bulk(), Instant::now());
    tokio::spawn(async move {
        for (due, token) in transactions.chunks(per_ms).zip(0..) {
            sleep_until((started_at + Duration::from_millis(token)).into()).await;
            let submission = |transaction| Submission { transaction, token, route: Route::Nearest };
            submitter.submit(due.iter().cloned().map(submission).collect()).await;
        }
    });
    let mut latencies = Vec::new();
    while let Some(answers) = answers.next().await {
        for answer in answers {
            assert!(matches!(answer.outcome, Outcome::Confirmed(_)), "{answer:?}");
            latencies.push(answer.at - started_at - Duration::from_millis(answer.token));
        }
    }
    latencies
}

fn runtime(name: &str, threads: usize) -> std::io::Result<tokio::runtime::Runtime> {
    Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()
}

/// The CPU time of all the client's threads, in the kernel too.
fn client_cpu() -> Result<Duration, Box<dyn std::error::Error>> {
    let mut total = Duration::ZERO;
    for thread in fs::read_dir("/proc/self/task")? {
        let thread = thread?.path();
        if fs::read_to_string(thread.join("comm"))?.trim() == CLIENT_THREADS {
            let counts = fs::read_to_string(thread.join("schedstat"))?;
            total += Duration::from_nanos(counts.split(' ').next().unwrap_or_default().parse()?);
        }
    }
    Ok(total)
}
