//! A ledger on a runtime of its own, so that stopping it leaves nothing but its files.

use std::{
    net::{SocketAddr, TcpListener},
    num::NonZero,
    path::PathBuf,
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::StreamExt;
use larkspur_api::{
    Channel, Code, Refusal, ledger_client,
    v1::{self, force_response::Outcome, ledger_client::LedgerClient, lookup_request::By},
};
use larkspur_archive::Archives;
use larkspur_ledger::{Config, Directories, Pruning, Service, ServiceError, StandIn, Waits};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::oneshot,
};

/// So long that a round closes only when a test says so.
pub const BY_HAND: Duration = Duration::from_secs(3_600);

/// The ledger's two directories, as [`TestLedger::file`] takes them.
pub const DIRS: [&str; 2] = ["data", "data-mirror"];

/// A verified answer of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proven {
    Settled(Position),
    SettledAhead(Position),
    Receipt(Position),
    Posted(Position),
}

type Serving = JoinHandle<Result<(), ServiceError>>;

pub struct TestLedger {
    pub fixture: Fixture,
    /// What its next start signs with.
    pub key: LedgerSecret,
    pub round_length: Duration,
    pub signing_delay: Duration,
    pub waits: Waits,
    pub disowned_through: Round,
    pub min_free_disk_bytes: u64,
    pub always_assigns: bool,
    /// Otherwise each start is as on another machine.
    pub keeps_run_note: bool,
    pub archives: Archives,
    pub dirs: Directories,
    dir: tempfile::TempDir,
    /// Kept across restarts, so that nobody else can take the ports.
    listeners: [TcpListener; 2],
    running: Option<(oneshot::Sender<()>, Serving)>,
}

impl TestLedger {
    pub fn new() -> Self {
        Self::with(Fixture::new(4), BY_HAND)
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        Self::with(Fixture::with(4, NetworkId(*b"fixture1"), parameters), BY_HAND)
    }

    pub fn with(fixture: Fixture, round_length: Duration) -> Self {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let dir = tempfile::tempdir().unwrap();
        let dirs = Directories::under(dir.path());
        larkspur_ledger::create_directories(&dirs, &fixture.ledger.public()).unwrap();
        let mut ledger = Self {
            key: fixture.ledger.clone().into(),
            fixture,
            round_length,
            signing_delay: Duration::ZERO,
            waits: Waits { release: Duration::from_millis(500), all_members: Duration::ZERO },
            disowned_through: Round(0),
            min_free_disk_bytes: 0,
            always_assigns: false,
            keeps_run_note: false,
            archives: Archives::from_iter([]),
            dirs,
            dir,
            listeners,
            running: None,
        };
        ledger.start().unwrap();
        ledger
    }

    pub fn config(&self) -> Config {
        Config {
            committee: self.fixture.committee.clone(),
            key: self.key.clone(),
            dirs: self.dirs.clone(),
            round_length: self.round_length,
            signing_delay: self.signing_delay,
            disowned_through: self.disowned_through,
            min_free_disk_bytes: self.min_free_disk_bytes,
            tls: None,
        }
    }

    pub fn open(&self) -> Result<Service, ServiceError> {
        let pruning = Pruning { copies: NonZero::<usize>::MIN, retention_seconds: 1 };
        let mut service = Service::open(self.config())?.with_waits(self.waits);
        if self.keeps_run_note {
            service = service.with_run_note(&self.file("run-note"))?;
        }
        Ok(service.with_archives(self.archives.clone(), pruning))
    }

    pub fn start(&mut self) -> Result<(), ServiceError> {
        let service = self.open()?.always_assigning(self.always_assigns);
        let listeners = self.listeners.each_ref().map(|listener| listener.try_clone().unwrap());
        let (stop, stopped) = oneshot::channel();
        let serve = async move {
            let [api, admin] = listeners.map(|listener| {
                listener.set_nonblocking(true).unwrap();
                tokio::net::TcpListener::from_std(listener).unwrap()
            });
            service
                .with_test_controls(true)
                .serve(api, Some(admin), async { _ = stopped.await })
                .await
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        self.running = Some((stop, thread::spawn(move || runtime.block_on(serve))));
        Ok(())
    }

    pub fn stop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().unwrap().unwrap();
        }
    }

    /// Waits until it stops by itself, and says why.
    pub async fn failure(&mut self) -> ServiceError {
        let (_stop, thread) = self.running.take().unwrap();
        eventually("it stops", async || thread.is_finished()).await;
        thread.join().unwrap().unwrap_err()
    }

    pub fn restart(&mut self) {
        self.stop();
        self.start().unwrap();
    }

    /// `name` begins with one of [`DIRS`], as in `data/rounds`.
    pub fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// The file of this name in each directory.
    pub fn copies(&self, name: &str) -> [PathBuf; 2] {
        DIRS.map(|dir| self.file(dir).join(name))
    }

    pub fn address(&self) -> SocketAddr {
        self.listeners[0].local_addr().unwrap()
    }

    pub fn client(&self) -> LedgerClient<Channel> {
        ledger_client(&format!("http://{}", self.address())).unwrap()
    }

    pub fn base(&self) -> StandIn {
        let url = format!("http://{}", self.address());
        StandIn::new(&url, self.fixture.committee.clone()).unwrap()
    }

    pub fn admin_address(&self) -> SocketAddr {
        self.listeners[1].local_addr().unwrap()
    }

    pub async fn admin(&self, request: &str) -> String {
        let answer = exchange(self.admin_address(), format!("{request} HTTP/1.0\r\n\r\n")).await;
        assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
        answer
    }

    pub async fn metric(&self, name: &str) -> u64 {
        let (metrics, name) =
            (self.admin("GET /metrics").await, format!("larkspur_ledger_{name} "));
        metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
    }

    /// Closes one round now.
    pub async fn close(&self) -> Inbox {
        self.admin("POST /stall").await;
        self.admin("POST /resume").await;
        self.inbox(self.base().status().await.unwrap().final_round.unwrap().header.round).await
    }

    pub async fn inbox(&self, round: Round) -> Inbox {
        self.base().rounds(round).next().await.unwrap()
    }

    pub async fn status(&self) -> v1::LedgerStatus {
        self.client().status(v1::LedgerStatusRequest {}).await.unwrap().into_inner()
    }

    /// Returns how many were repeats.
    pub async fn post(&self, batches: &[&Batch]) -> Result<u32, Code> {
        self.post_bytes(batches.iter().map(|batch| batch.to_bytes().into()).collect()).await
    }

    pub async fn post_bytes(&self, batches: Vec<Bytes>) -> Result<u32, Code> {
        self.base().post(batches).await.map(|posted| posted.repeats).map_err(|refusal| refusal.code)
    }

    pub async fn force(&self, transaction: &Transaction) -> Result<Proven, Code> {
        let request = v1::ForceRequest { transaction: transaction.bytes().clone() };
        let proof = match self.client().force(request).await.map_err(code)?.into_inner().outcome {
            Some(Outcome::Receipt(bytes)) => v1::standing::Proof::Receipt(bytes),
            Some(Outcome::SettlementProof(bytes)) => v1::standing::Proof::SettlementProof(bytes),
            None => panic!("an answer without an outcome"),
        };
        let (id, proven) = self.verify(proof);
        assert_eq!(id, *transaction.id());
        Ok(proven)
    }

    pub async fn inclusion(&self, transaction: &Transaction) -> Result<Proven, Code> {
        let (id, proven) = self.look_up(By::Id(transaction.id().to_bytes().into())).await?;
        assert_eq!(id, *transaction.id());
        Ok(proven)
    }

    pub async fn inclusion_at(&self, position: Position) -> Result<(TxId, Proven), Code> {
        self.look_up(By::Position(position.into())).await
    }

    pub async fn look_up(&self, by: By) -> Result<(TxId, Proven), Code> {
        let answer =
            self.client().lookup(v1::LookupRequest { by: Some(by) }).await.map_err(code)?;
        Ok(self.verify(answer.into_inner().proof.unwrap()))
    }

    fn verify(&self, proof: v1::standing::Proof) -> (TxId, Proven) {
        use v1::standing::Proof;
        macro_rules! verified {
            ($format:ident, $bytes:ident, $proven:ident) => {{
                let proof = $format::from_bytes($bytes).unwrap();
                (proof.id, Proven::$proven(proof.verify(&self.fixture.committee).unwrap()))
            }};
        }
        match proof {
            Proof::SettlementProof(bytes) => verified!(SettlementProof, bytes, Settled),
            Proof::ForcedProof(bytes) => verified!(ForcedProof, bytes, SettledAhead),
            Proof::Receipt(bytes) => verified!(ForcedReceipt, bytes, Receipt),
            Proof::Preconfirmation(bytes) => verified!(Preconfirmation, bytes, Posted),
        }
    }

    /// Different transactions that outlive any test.
    pub fn transactions<const N: usize>(&self) -> [Transaction; N] {
        std::array::from_fn(|_| self.fixture.transaction(rand::random(), now_ms() + 240_000))
    }

    /// A transaction that outlives any test.
    pub fn draft<'a>(&self, payload: &'a [u8]) -> TransactionDraft<'a> {
        let (network, expiry_ms) = (self.fixture.committee.network(), now_ms() + 240_000);
        TransactionDraft { network, via: Via::Either, expiry_ms, salt: rand::random(), payload }
    }
}

impl Drop for TestLedger {
    fn drop(&mut self) {
        self.stop();
    }
}

/// One HTTP exchange, as from a web page: `request` is like `GET /path`. Returns the whole answer, head and body.
pub async fn http(address: SocketAddr, request: &str, body: &str) -> String {
    let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    let request =
        format!("{request} HTTP/1.0\r\nOrigin: http://shop.example\r\n{head}\r\n\r\n{body}");
    exchange(address, request).await
}

async fn exchange(address: SocketAddr, request: String) -> String {
    let (mut socket, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut answer).await.unwrap();
    answer
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(45), wait).await.expect(what);
}

pub fn code(status: tonic::Status) -> Code {
    Refusal::from(status).code
}

pub fn at(round: u64, offset: u32) -> Position {
    Position { round: Round(round), offset }
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}
