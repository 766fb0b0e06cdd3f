//! A committee, its ledger and a follower, whose log holds a batch that is dear to serve.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    net::SocketAddr,
    path::Path,
    process::Stdio,
    time::Duration,
};

use axum::body::Bytes;
use futures::future::join_all;
use larkspur_api::{token::Issuer, v1};
use larkspur_client::Client;
use larkspur_harness::cluster::{Cluster, Options};
use larkspur_proof::{Preconfirmation, SecretKey, Transaction, codec::Codec};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::{sleep, timeout},
};

use super::wire::{Link, Request, message};

/// What `docs/threat-model.md` states of each server, with its default limits.
pub const STATED_MEMORY_MIB: u64 = 2_048;
const LIGHT_CLIENT: [u8; 4] = [127, 0, 0, 2];
/// Only something that is stuck takes this long, however busy the machine is.
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    Member,
    Follower,
    Ledger,
    /// The port of a follower's `--ledger-listen`.
    FollowerAsLedger,
}

impl Server {
    pub fn method(self, name: &str) -> String {
        let service = match self {
            Self::Member | Self::Follower => "Member",
            Self::Ledger | Self::FollowerAsLedger => "Ledger",
        };
        format!("/larkspur.v1.{service}/{name}")
    }
}

pub struct Network {
    /// Of a transaction in a forced batch of 3 MiB, which has settled.
    pub large: Preconfirmation,
    /// Of a transaction in a small batch, which has settled.
    pub small: Preconfirmation,
    pub client: Client,
    /// With the addresses of its two ports.
    follower: (Child, SocketAddr, SocketAddr),
    cluster: Cluster,
}

fn address(url: &str) -> SocketAddr {
    url.trim_start_matches("http://").parse().unwrap()
}

fn sign(client: &Client, payload_bytes: usize) -> Transaction {
    let payload = vec![0; payload_bytes];
    client.draft(&payload, Duration::from_secs(280)).sign(&SecretKey::from_seed(&[1; 32]))
}

pub fn look_up(server: Server, transaction: &Preconfirmation) -> Request {
    let by = Some(v1::lookup_request::By::Id(transaction.id.to_bytes().into()));
    Request::grpc(&server.method("Lookup"), &v1::LookupRequest { by })
}

pub fn force(transaction: &Transaction) -> Request {
    let request = v1::ForceRequest { transaction: transaction.bytes().clone() };
    Request::grpc(&Server::Ledger.method("Force"), &request)
}

async fn insist(to: SocketAddr, request: &Request) -> Bytes {
    let (mut link, _connection) = Link::open(LIGHT_CLIENT, to).await.unwrap();
    let asking = async {
        loop {
            match link.ask(request).await {
                Ok(answer) => return answer,
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(TIMEOUT, asking).await.expect(&request.path)
}

/// Forces this many transactions together, and returns the pre-confirmation of the middle one.
async fn settle(client: &Client, count: usize, payload_bytes: usize) -> Preconfirmation {
    let file = client.committee().file();
    let (ledger, member) = (address(&file.ledger.url), address(&file.members[0].url));
    let transactions = Vec::from_iter((0..count).map(|_| sign(client, payload_bytes)));
    let round = async || client.ledger_status().await.unwrap().final_round.map(|it| it.header);
    let before = round().await;
    while round().await == before {
        sleep(Duration::from_millis(20)).await;
    }
    join_all(transactions.iter().map(async |it| insist(ledger, &force(it)).await)).await;
    let by = Some(v1::lookup_request::By::Id(transactions[count / 2].id().to_bytes().into()));
    let request = Request::grpc(&Server::Member.method("Lookup"), &v1::LookupRequest { by });
    let found: v1::LookupResponse = message(insist(member, &request).await);
    let proof = Preconfirmation::from_bytes(found.preconfirmation).unwrap();
    while round().await.is_none_or(|it| it.settled_height < proof.header().height) {
        sleep(Duration::from_millis(20)).await;
    }
    proof
}

async fn start_follower(binary: &Path, cluster: &Cluster) -> (Child, SocketAddr, SocketAddr) {
    let (layout, mut command) = (cluster.layout(), Command::new(binary));
    command.args(["--json", "follower", "--listen", "127.0.0.1:0", "--committee"]);
    command.arg(layout.committee()).arg("--data").arg(layout.dir().join("follower"));
    command.args(["--ledger-listen", "127.0.0.1:0"]);
    command.stderr(File::create(layout.dir().join("logs/follower.log")).unwrap());
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next_line().await;
    let started: serde_json::Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    let [own, as_ledger] = ["url", "ledger_url"].map(|it| address(started[it].as_str().unwrap()));
    (child, own, as_ledger)
}

impl Network {
    /// Members welcome anonymous clients, and know an issuer, so that they check tokens.
    pub async fn start(binary: &Path) -> Self {
        let issuers = format!("clients.issuers=[\"{}\"]", Issuer::from_seed(&[1; 32]).public());
        let options =
            Options { settings: vec![issuers.parse().unwrap()], ..Options::new(binary, 4) };
        let cluster = Cluster::start(&options).await.unwrap();
        let (follower, client) =
            (start_follower(binary, &cluster).await, cluster.client().unwrap());
        let settled = async { (settle(&client, 1, 100).await, settle(&client, 47, 65_536).await) };
        let (small, large) = timeout(TIMEOUT, settled).await.expect("they settle");
        insist(follower.1, &look_up(Server::Follower, &large)).await;
        insist(follower.2, &look_up(Server::FollowerAsLedger, &large)).await;
        Self { large, small, client, follower, cluster }
    }

    pub fn sign(&self, payload_bytes: usize) -> Transaction {
        sign(&self.client, payload_bytes)
    }

    pub fn address(&self, server: Server) -> SocketAddr {
        let file = self.cluster.committee().file();
        match server {
            Server::Member => address(&file.members[0].url),
            Server::Follower => self.follower.1,
            Server::FollowerAsLedger => self.follower.2,
            Server::Ledger => address(&file.ledger.url),
        }
    }

    /// The most that the server has ever had resident.
    pub fn peak_memory_mib(&self, server: Server) -> u64 {
        let dir = self.cluster.layout().dir().display();
        let argument = match server {
            Server::Member => format!("{dir}/member-0/"),
            Server::Follower | Server::FollowerAsLedger => format!("{dir}/follower\0"),
            Server::Ledger => format!("{dir}/ledger/"),
        };
        let process = fs::read_dir("/proc").unwrap().flatten().find(|process| {
            fs::read_to_string(process.path().join("cmdline"))
                .is_ok_and(|it| it.contains(&argument))
        });
        let status = fs::read_to_string(process.expect("it runs").path().join("status")).unwrap();
        let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        kib.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    }

    /// Every path in the server's router, which it logs as it starts.
    pub fn routes(&self, server: Server) -> BTreeSet<String> {
        let name = match server {
            Server::Member => "member-0",
            Server::Follower | Server::FollowerAsLedger => "follower",
            Server::Ledger => "ledger",
        };
        let log = self.cluster.layout().dir().join(format!("logs/{name}.log"));
        let (log, address) = (fs::read_to_string(log).unwrap(), self.address(server));
        let (_, paths) = log.split_once(&format!("address={address} paths=\"")).expect(&log);
        paths.split('"').next().unwrap().split(' ').map(String::from).collect()
    }

    /// What a light client does, on a new connection: it writes something, and asks for a proof.
    pub async fn serve_a_light_client(&self, server: Server) -> Result<(), String> {
        let visit = async {
            let (mut link, _connection) =
                Link::open(LIGHT_CLIENT, self.address(server)).await.unwrap();
            let transaction = self.sign(100);
            match server {
                Server::Member => {
                    let request = v1::SubmitRequest::of(vec![transaction.bytes().clone()]);
                    let answer =
                        link.ask(&Request::grpc(&server.method("Submit"), &request)).await?;
                    if let Some(refused) = message::<v1::SubmitResponse>(answer).refused.pop() {
                        return Err(refused.refusal.unwrap().code);
                    }
                }
                Server::Follower => {
                    link.ask(&Request::post("/v1/preconfirmations", self.small.to_bytes())).await?;
                }
                Server::Ledger => _ = link.ask(&force(&transaction)).await?,
                // It takes no writes.
                Server::FollowerAsLedger => {
                    let path = format!("/v1/settlements?heights={}", self.small.header().height);
                    link.ask(&Request::get(path)).await?;
                }
            }
            link.ask(&look_up(server, &self.small)).await.map(drop)
        };
        timeout(TIMEOUT, visit).await.map_err(|it| it.to_string())?
    }
}
