//! Four scripted members, a ledger, and a watcher on a runtime of its own, so that stopping it
//! leaves nothing but its files.

use std::{
    future::pending,
    net::SocketAddr,
    ops::Range,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use larkspur_api::{
    server,
    v1::{forensics_server::ForensicsServer, member_server::MemberServer},
};
use larkspur_archive::{Archive, fixtures::FaultyStore};
use larkspur_follower::{Alarm, Config, Follower};
use larkspur_ledger::{Pruning, Service, StandIn};
use larkspur_proof::{
    Batch, Committee, Evidence, FinalRound, Height, Preconfirmation, Round,
    codec::Codec,
    fixtures::{Fixture, Log},
};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{oneshot, watch},
    time::{sleep, timeout},
};
use tonic::service::Routes;

use crate::member::{Script, Scripted};

/// A log that members 0, 1 and 2 certify, and that remembers its batches.
#[derive(Clone)]
pub struct Chain {
    pub fixture: Fixture,
    pub log: Log,
    pub batches: Vec<Batch>,
}

impl Chain {
    /// Adds a batch with a transaction for each salt.
    pub fn add(&mut self, salts: Range<u64>) -> &mut Self {
        let transactions = salts.map(|salt| self.fixture.transaction(salt, 200_000)).collect();
        self.batches.push(self.log.append(self.log.last.log_time_ms + 1_000, transactions));
        self
    }

    /// The same so far, and from here on certified by members 1, 2 and 3.
    pub fn fork(&self) -> Self {
        let mut fork = self.clone();
        fork.log.signers = vec![1, 2, 3];
        fork
    }

    /// The pre-confirmation of the first entry at `height`.
    pub fn confirmed(&self, height: usize) -> Preconfirmation {
        self.batches[height - 1].preconfirmation(0).unwrap()
    }
}

pub struct Stage {
    pub committee: Arc<Committee>,
    pub ledger: StandIn,
    /// What the next start uses. At first it is a watcher's.
    pub config: Config,
    scripts: Vec<watch::Sender<Script>>,
    /// Kept across restarts, so that nobody else can take the port.
    listener: std::net::TcpListener,
    /// For the watcher's own copy of the ledger's API.
    settled_listener: Option<std::net::TcpListener>,
    ledger_listener: std::net::TcpListener,
    /// Dropping it stops the ledger.
    stop_ledger: oneshot::Sender<()>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    dir: TempDir,
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

fn run_member(listener: TcpListener, committee: &Committee) -> watch::Sender<Script> {
    let (sender, script) = watch::channel(Script::default());
    let scripted = Scripted { fingerprint: committee.fingerprint(), script };
    let routes = Routes::new(MemberServer::new(scripted.clone()));
    let router = routes.add_service(ForensicsServer::new(scripted)).into_axum_router();
    tokio::spawn(server::serve(listener, router, Default::default(), pending()));
    sender
}

/// Runs a ledger on new directories, until the result is dropped.
fn run_ledger(
    committee: &Arc<Committee>,
    dir: &Path,
    listener: &std::net::TcpListener,
    disowned_through: Round,
    archive: Option<Archive>,
) -> oneshot::Sender<()> {
    let (dirs, key) = (larkspur_ledger::Directories::new(dir.into(), None), Fixture::new(4).ledger);
    larkspur_ledger::create_directories(&dirs, &key.public()).unwrap();
    let service = Service::open(larkspur_ledger::Config {
        committee: committee.clone(),
        key: key.into(),
        dirs,
        round_length: Duration::from_millis(200),
        signing_delay: Duration::ZERO,
        disowned_through,
        min_free_disk_bytes: 0,
        tls: None,
    });
    let mut service = service.unwrap();
    if let Some(archive) = archive {
        let pruning = Pruning { copies: std::num::NonZero::<usize>::MIN, retention_seconds: 3_600 };
        service = service.with_archives([archive].into_iter().collect(), pruning);
    }
    let api = TcpListener::from_std(listener.try_clone().unwrap()).unwrap();
    let (stop, stopped) = oneshot::channel();
    tokio::spawn(service.serve(api, None, async { _ = stopped.await }));
    stop
}

impl Stage {
    /// The watcher is not started yet, and no member has a batch.
    pub async fn new() -> (Self, Chain) {
        Self::with_ledger_archive(None).await
    }

    pub async fn with_ledger_archive(store: Option<Arc<FaultyStore>>) -> (Self, Chain) {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let (mut file, mut scripts) = (fixture.committee.file().clone(), Vec::new());
        for member in &mut file.members {
            let listener;
            (listener, member.url) = listen().await;
            scripts.push(run_member(listener, &fixture.committee));
        }
        let api;
        (api, file.ledger.url) = listen().await;
        let committee = Arc::new(Committee::new(file).unwrap());
        let ledger_listener = api.into_std().unwrap();
        let archive = store.map(|it| Archive::new(it, committee.clone()));
        let stop_ledger =
            run_ledger(&committee, &dir.path().join("ledger"), &ledger_listener, Round(0), archive);
        let ledger = StandIn::new(&committee.file().ledger.url, committee.clone()).unwrap();
        let listener = listen().await.0.into_std().unwrap();
        let config = Config::watcher(committee.clone(), dir.path().join("watcher"));
        let stage = Self {
            committee,
            ledger,
            config,
            scripts,
            listener,
            settled_listener: None,
            ledger_listener,
            stop_ledger,
            running: None,
            dir,
        };
        (stage, Chain { log: fixture.log(), fixture, batches: Vec::new() })
    }

    /// Closes the epoch of `chain`, and starts its successors, which must have the next numbers here.
    pub async fn hand_over(&mut self, chain: &mut Chain, members: Range<u8>) {
        let listeners = futures::future::join_all(members.clone().map(|_| listen())).await;
        let next = chain.fixture.successor(members, |file| {
            file.ledger = self.committee.file().ledger.clone();
            file.members.iter_mut().zip(&listeners).for_each(|(it, (_, url))| it.url = url.clone());
        });
        self.scripts.extend(listeners.into_iter().map(|(it, _)| run_member(it, &next.committee)));
        chain.batches.push(chain.log.close(chain.log.last.log_time_ms + 1_000, &next));
        chain.fixture = next;
    }

    /// Starts the watcher, after stopping it if it runs.
    pub fn start(&mut self) {
        self.start_and(|| ());
    }

    /// The same, but runs `opened` on the watcher's thread before it serves anything.
    pub fn start_and(&mut self, opened: fn()) {
        self.stop();
        let config = Config { poll_interval: Duration::from_millis(50), ..self.config.clone() };
        let (listener, (stop, stopped)) = (self.listener.try_clone().unwrap(), oneshot::channel());
        let settled = self.settled_listener.as_ref().map(|it| it.try_clone().unwrap());
        let run = async move {
            let watcher = Follower::open(config, &larkspur_ledger::StandInBackend).unwrap();
            opened();
            let settled =
                settled.map(|it| watcher.serve_ledger(TcpListener::from_std(it).unwrap()));
            tokio::select! {
                Some(Err(error)) = futures::future::OptionFuture::from(settled) => panic!("{error}"),
                _ = stopped => {}
                Err(error) = watcher.run(TcpListener::from_std(listener).unwrap()) => panic!("{error}"),
            }
        };
        let runtime =
            || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        self.running = Some((stop, thread::spawn(move || runtime().block_on(run))));
    }

    /// From its next start, the watcher serves the ledger's API. Gives a client that asks it.
    pub async fn serve_settled(&mut self) -> (larkspur_client::Client, String) {
        let (listener, url) = listen().await;
        self.settled_listener = Some(listener.into_std().unwrap());
        let options =
            larkspur_client::Options { ledger_url: Some(url.clone()), ..Default::default() };
        (larkspur_client::Client::new(self.committee.clone(), options).unwrap(), url)
    }

    /// Abandons the ledger for another, which signs every round anew and disowns those of the first.
    pub fn replace_ledger(&mut self) {
        let dir = self.dir.path().join("other-ledger");
        self.stop_ledger =
            run_ledger(&self.committee, &dir, &self.ledger_listener, Round(u64::MAX), None);
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.listener.local_addr().unwrap())
    }

    pub fn stop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().unwrap();
        }
    }

    pub fn serve(&self, members: Range<usize>, chain: &Chain) {
        self.script(members, Script { chain: chain.batches.clone(), ..Script::default() });
    }

    /// These members show only the newest header of `chain`.
    pub fn show(&self, members: Range<usize>, chain: &Chain) {
        self.script(
            members,
            Script { chain: chain.batches.clone(), withholds: true, ..Script::default() },
        );
    }

    pub fn script(&self, members: Range<usize>, script: Script) {
        self.scripts[members].iter().for_each(|sender| drop(sender.send_replace(script.clone())));
    }

    /// Posts all of `chain` to the ledger, and waits until it is settled.
    pub async fn settle(&self, chain: &Chain) {
        let batches = chain.batches.iter().map(|batch| batch.to_bytes().into());
        self.ledger.post(batches.collect()).await.unwrap();
        self.until_settled(chain).await;
    }

    pub async fn until_settled(&self, chain: &Chain) {
        eventually("the chain settles", async || {
            let round = self.ledger.status().await.unwrap().final_round?;
            (round.header.settled_root == chain.log.history.root()).then_some(())
        })
        .await;
    }

    /// Settles one side of a fork, and returns the round that did. The other side is longer, and
    /// only its digests show that it has lost.
    pub async fn settle_a_rival_of(&self, losing: &mut Chain) -> FinalRound {
        let mut winning = losing.add(0..2).fork();
        losing.add(2..4).add(4..5).add(5..6).add(6..7);
        self.settle(winning.add(10..12)).await;
        self.ledger.status().await.unwrap().final_round.unwrap()
    }

    /// From here on, the ledger takes connections and answers nothing.
    pub fn silence_ledger(&mut self) {
        self.stop_ledger = oneshot::channel().0;
    }

    /// One exchange with the watcher: `request` is like `GET /path`.
    pub async fn http(&self, request: &str, body: &[u8]) -> (u16, Vec<u8>) {
        let address: SocketAddr = self.listener.local_addr().unwrap();
        let (mut socket, mut answer) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        let head = format!("{request} HTTP/1.0\r\nContent-Length: {}\r\n\r\n", body.len());
        socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        socket.read_to_end(&mut answer).await.unwrap();
        let body_at = answer.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
        (str::from_utf8(&answer[9..12]).unwrap().parse().unwrap(), answer.split_off(body_at))
    }

    pub async fn hand_in(&self, proof: &Preconfirmation) -> (u16, Value) {
        let (status, body) = self.http("POST /v1/preconfirmations", &proof.to_bytes()).await;
        (status, serde_json::from_slice(&body).unwrap())
    }

    pub async fn status(&self) -> Value {
        serde_json::from_slice(&self.http("GET /v1/status", b"").await.1).unwrap()
    }

    pub async fn until_status(&self, key: &str, value: Value) {
        eventually(key, async || (self.status().await[key] == value).then_some(())).await;
    }

    pub async fn until_height(&self, Height(height): Height) {
        self.until_status("height", height.into()).await;
    }

    pub async fn alarms(&self) -> Vec<Alarm> {
        serde_json::from_value(self.status().await["alarms"].take()).unwrap()
    }

    pub async fn until_alarm(&self, kind: &str) -> Alarm {
        eventually(kind, async || self.alarms().await.into_iter().find(|it| it.kind == kind)).await
    }

    pub async fn file<T: Codec>(&self, name: &str) -> T {
        T::from_bytes(self.http(&format!("GET /v1/alarms/{name}"), b"").await.1).unwrap()
    }

    /// Waits for an alarm of this kind, and returns whom its evidence names when verified anew.
    pub async fn until_evidence(&self, kind: &str) -> Vec<u8> {
        let alarm = self.until_alarm(kind).await;
        let verdict = self.file::<Evidence>(&alarm.files[0]).await.verify(&self.committee).unwrap();
        assert_eq!(verdict.conflict.kind(), kind);
        assert_eq!(Vec::from_iter(verdict.culprits.iter()), alarm.culprits);
        alarm.culprits.iter().map(|member| member.0).collect()
    }

    pub async fn metric(&self, name: &str) -> u64 {
        let metrics = String::from_utf8(self.http("GET /metrics", b"").await.1).unwrap();
        let name = format!("larkspur_{}_{name} ", self.config.role.name());
        metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
    }

    pub fn watcher_file(&self, name: &str) -> std::path::PathBuf {
        self.dir.path().join("watcher").join(name)
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        if !thread::panicking() {
            self.stop();
        }
    }
}

pub async fn eventually<T>(what: &str, mut found: impl AsyncFnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            match found().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(Duration::from_secs(90), wait).await.expect(what)
}
