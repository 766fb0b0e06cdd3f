//! For every endpoint, the requests that are cheapest to send and dearest to serve.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::future::{join_all, pending};
use http_body_util::BodyExt;
use larkspur_api::{
    MAX_MESSAGE_BYTES, MAX_SUBMIT_BYTES,
    token::{Claims, Issuer},
    v1::{self, follow_request},
};
use larkspur_proof::{
    Endorsement, ForcedReceipt, MemberId, NetworkId, Plan, SecretKey, Transaction,
    TransactionDraft, codec::Codec,
};
use serde_json::json;
use tokio::runtime::{self, Runtime};

use super::{
    network::{Network, Server, force, look_up},
    wire::{Link, Request, failure},
};

const ATTACKER: [u8; 4] = [127, 0, 0, 9];
const CONNECTIONS: usize = 12;
const CALLS_PER_CONNECTION: usize = 250;

/// How the attacker behaves, and so what must become of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It reads its answers, and some must be successes, or the request is not the dear one.
    Served,
    /// It gets a success, and reads no further.
    Unread,
    /// It is refused, for a reason that an honest client could meet.
    Refused,
    /// It must lose its connections.
    Garbage,
}

#[derive(Clone)]
pub struct Attack {
    /// An HTTP route as the router has it, or the path of a gRPC method.
    pub endpoint: String,
    pub name: &'static str,
    pub kind: Kind,
    request: Request,
}

impl Attack {
    fn new(kind: Kind, name: &'static str, request: Request) -> Self {
        let endpoint = request.path.split('?').next().unwrap().to_owned();
        Self { endpoint, name, kind, request }
    }

    /// A GET of a route that has a parameter.
    fn get(kind: Kind, name: &'static str, route: &str, value: impl ToString) -> Self {
        let path = route.split('{').next().unwrap().to_owned() + &value.to_string();
        Self { endpoint: route.to_owned(), name, kind, request: Request::get(path) }
    }
}

pub fn against(server: Server, network: &Network) -> Vec<Attack> {
    let own = match server {
        Server::Member => {
            [of_the_log(network), of_a_member(network), handover(), holder(network)].concat()
        }
        Server::Follower => [of_the_log(network), of_a_follower(network)].concat(),
        Server::Ledger => [of_the_ledger(network), of_the_settled_log(network)].concat(),
        Server::FollowerAsLedger => [read_only(), of_the_settled_log(network), handover()].concat(),
    };
    [standard(server), reads(server, network), own].concat()
}

fn fixed(paths: &[&str]) -> Vec<Attack> {
    Vec::from_iter(paths.iter().map(|&it| Attack::new(Kind::Served, "plain", Request::get(it))))
}

fn standard(server: Server) -> Vec<Attack> {
    // Field 4 asks for the file that defines a symbol.
    let symbol = [&[4 << 3 | 2, 18][..], b"larkspur.v1.Ledger"].concat();
    let reflection = |version| {
        let path = format!("/grpc.reflection.{version}.ServerReflection/ServerReflectionInfo");
        Attack::new(Kind::Served, "the longest file", Request::raw_grpc(&path, &symbol).endless())
    };
    let empty = |path: &str| Attack::new(Kind::Served, "plain", Request::raw_grpc(path, &[]));
    let status = |message: &[u8]| Request::raw_grpc(&server.method("Status"), message);
    let calls = vec![
        reflection("v1"),
        reflection("v1alpha"),
        empty("/grpc.health.v1.Health/Check"),
        empty("/grpc.health.v1.Health/Watch"),
        empty("/larkspur.v1.Epochs/Closings"),
        empty(&server.method("Status")),
        Attack::new(Kind::Garbage, "not protobuf", status(&[0xff; 16])),
        Attack::new(Kind::Garbage, "unknown fields", status(&[8, 0].repeat(200_000))),
    ];
    [calls, fixed(&["/v1/status", "/v1/epochs", "/v1/openapi.json"])].concat()
}

fn handover() -> Vec<Attack> {
    let offer = |bytes| {
        let closing_proof = vec![0xff; bytes].into();
        let request = v1::OfferRequest { closing_proof, ..Default::default() };
        Request::grpc("/larkspur.v1.Handover/Offer", &request)
    };
    vec![
        Attack::new(Kind::Served, "only a question", offer(0)),
        Attack::new(Kind::Garbage, "not a closing proof", offer(100_000)),
    ]
}

fn holder(network: &Network) -> Vec<Attack> {
    let parts = |numbers| {
        let request =
            v1::PartsRequest { height: network.large.certified.header().height.0, numbers };
        Request::grpc("/larkspur.v1.Holder/Parts", &request)
    };
    let unknown = v1::BundlesRequest { height: 1, block: vec![0; 32].into() };
    let bundles = Request::grpc("/larkspur.v1.Holder/Bundles", &unknown);
    vec![
        Attack::new(Kind::Served, "of a block that it lacks", bundles),
        Attack::new(Kind::Served, "only a question", parts(Vec::new())),
        Attack::new(Kind::Unread, "all of a large batch", parts((0..1_000).collect())),
    ]
}

fn reads(server: Server, network: &Network) -> Vec<Attack> {
    let (header, id) = (&network.large.certified.header(), network.large.id);
    let from = Some(follow_request::From::Height(header.height.0));
    let follow = v1::FollowRequest { from, ..Default::default() };
    let follow = Request::grpc(&server.method("Follow"), &follow);
    let feed = Request::get(format!("/v1/feed?height={}", header.height));
    vec![
        Attack::new(Kind::Served, "in a large batch", look_up(server, &network.large)),
        Attack::get(Kind::Served, "in a large batch", "/v1/transactions/{id}", id),
        Attack::get(Kind::Garbage, "not an id", "/v1/transactions/{id}", "x"),
        Attack::get(Kind::Served, "in a large batch", "/v1/positions/{position}", header.first),
        Attack::new(Kind::Served, "from a large batch", follow.clone()),
        Attack::new(Kind::Unread, "from a large batch", follow),
        Attack::new(Kind::Served, "from a large batch", feed.clone()),
        Attack::new(Kind::Unread, "from a large batch", feed),
    ]
}

fn of_the_log(network: &Network) -> Vec<Attack> {
    let files =
        ["/v1/committee", "/", "/explorer.js", "/explorer.css", "/icon.svg", "/licences.txt"];
    let unread = Attack::new(Kind::Unread, "plain", Request::get("/explorer.js"));
    let header = network.large.certified.header();
    let checkpoint = v1::HeaderRequest { height: header.height.0, with_checkpoint: true };
    let checkpoint = Request::grpc("/larkspur.v1.Forensics/Header", &checkpoint);
    let opening = v1::OpeningRequest { view: 0, rival: header.digest().to_bytes().into() };
    let opening = Request::grpc("/larkspur.v1.Forensics/Opening", &opening);
    // Only a height above the log makes the server read the log's history.
    let descendant = header.digest().to_bytes().into();
    let ancestor = v1::AncestorRequest { height: u64::MAX, descendant };
    let ancestor = Request::grpc("/larkspur.v1.Forensics/Ancestor", &ancestor);
    // No TC drops this, so every opening's is tried.
    let timeouts = v1::TimeoutsRequest { view: u64::MAX, height: u64::MAX };
    let timeouts = Request::grpc("/larkspur.v1.Forensics/Timeouts", &timeouts);
    let forensics = vec![
        Attack::new(Kind::Served, "a large batch's checkpoint", checkpoint.clone()),
        Attack::new(Kind::Unread, "a large batch's checkpoint", checkpoint),
        Attack::new(Kind::Refused, "of a certified header", opening),
        Attack::new(Kind::Refused, "above the log", ancestor),
        Attack::new(Kind::Refused, "that no opening has", timeouts),
    ];
    [fixed(&files), vec![unread], forensics].concat()
}

fn in_json(path: &str, transaction: &Transaction) -> Request {
    let body = json!({ "transaction": BASE64_STANDARD.encode(transaction.bytes()) });
    Request::post(path, body.to_string())
}

/// Another transaction's signature, which takes the whole check to find wrong.
fn forged(network: &Network) -> Transaction {
    let [body, signed] = [(); 2].map(|()| network.sign(0));
    let body = &body.bytes()[..body.bytes().len() - 64];
    Transaction::from_bytes([body, &signed.signature().0].concat()).unwrap()
}

/// A long plan for the current epoch, which must be hashed before its approval is found false.
fn forged_plan(network: &Network, method: &str) -> Request {
    let current = network.client.committee();
    let signature = network.sign(0).signature();
    let plan = Plan {
        epoch: current.epoch(),
        current: current.fingerprint(),
        expiry_ms: u64::MAX,
        next_file: vec![b' '; 60_000].into(),
        approvals: vec![Endorsement { member: MemberId(0), nonce: 0, signature }],
        acceptances: Vec::new(),
    };
    let path = format!("/larkspur.v1.Plans/{method}");
    Request::grpc(&path, &v1::PlanRequest { plan: plan.to_bytes().into() })
}

fn of_a_member(network: &Network) -> Vec<Attack> {
    let path = Server::Member.method("Submit");
    let full_of = |transaction: &Transaction| {
        let count = MAX_SUBMIT_BYTES / (transaction.bytes().len() + 4);
        let request = v1::SubmitRequest::of(vec![transaction.bytes().clone(); count]);
        Request::grpc(&path, &request).endless()
    };
    let draft = network.client.draft(&[], Duration::from_secs(60));
    let token = Issuer::from_seed(&[2; 32]).issue(draft.network, &Claims::new("a", Duration::ZERO));
    let foreign = TransactionDraft { network: NetworkId([9; 8]), ..draft };
    let foreign = foreign.sign(&SecretKey::from_seed(&[1; 32]));
    let empties = Request::grpc(&path, &v1::SubmitRequest::of(vec![Default::default(); 500]));
    let many_empties = Request::raw_grpc(&path, &[10, 0].repeat(MAX_SUBMIT_BYTES / 2));
    let authorization = Some(format!("Bearer {token}"));
    let renewals = Request::grpc(&path, &v1::SubmitRequest { token, ..Default::default() });
    let settled = network.large.transaction.as_ref().unwrap();
    let post = in_json("/v1/transactions", settled);
    let post_many = |transaction: &Transaction| {
        let text = BASE64_STANDARD.encode(transaction.bytes());
        let copies = vec![&text; (MAX_SUBMIT_BYTES / (text.len() + 30)).min(1_000)];
        Request::post("/v1/submissions", json!({ "transactions": copies }).to_string())
    };
    vec![
        Attack::new(Kind::Garbage, "empty transactions", empties.endless()),
        Attack::new(Kind::Garbage, "a megabyte of them", many_empties.endless()),
        Attack::new(Kind::Garbage, "false tokens", renewals.endless()),
        Attack::new(Kind::Served, "empty requests", Request::post(&path, vec![0; 5_000]).endless()),
        Attack::new(Kind::Served, "forgeries", full_of(&forged(network))),
        Attack::new(Kind::Served, "another network's", full_of(&foreign)),
        Attack::new(Kind::Unread, "another network's", full_of(&foreign)),
        Attack::new(Kind::Served, "repeats of a new one", full_of(&network.sign(0))),
        Attack::new(Kind::Served, "repeats from disk", full_of(settled)),
        Attack::new(Kind::Served, "a repeat from disk", post.clone()),
        Attack::new(Kind::Refused, "a forgery", in_json("/v1/transactions", &forged(network))),
        Attack::new(Kind::Served, "many repeats from disk", post_many(settled)),
        Attack::new(Kind::Unread, "many repeats from disk", post_many(settled)),
        Attack::new(Kind::Served, "many forgeries", post_many(&forged(network))),
        Attack::new(Kind::Garbage, "a false token", Request { authorization, ..post }),
        Attack::new(Kind::Refused, "a false approval", forged_plan(network, "Submit")),
        Attack::new(Kind::Refused, "a false approval", forged_plan(network, "Check")),
    ]
}

fn of_a_follower(network: &Network) -> Vec<Attack> {
    let mut uncertified = network.small.clone();
    let mut certified = uncertified.certified.as_final().unwrap().clone();
    Arc::make_mut(&mut certified).header.log_time_ms += 1;
    uncertified.certified = certified.into();
    let hand_in = |bytes| Request::post("/v1/preconfirmations", bytes);
    let submit = Request::raw_grpc(&Server::Follower.method("Submit"), &[]);
    let sender = network.large.transaction.as_ref().unwrap().sender();
    let height = network.large.header().height.0;
    let feed = Some(v1::FollowRequest::of(Some(follow_request::From::Height(height)), false));
    let follow = v1::FollowSendersRequest { feed, senders: vec![sender.to_bytes().into()] };
    let follow = Request::grpc("/larkspur.v1.Follower/FollowSenders", &follow);
    let excerpts = Request::get(format!("/v1/excerpts?senders={sender}&height={height}"));
    let senders = vec![sender.to_bytes().into()];
    let find = v1::FindEntriesRequest { senders, height, ..Default::default() };
    let find = Request::grpc("/larkspur.v1.Follower/FindEntries", &find);
    let entries = Request::get(format!("/v1/entries?senders={sender}&height={height}"));
    let attacks = vec![
        Attack::new(Kind::Served, "all of a large batch", find.clone()),
        Attack::new(Kind::Unread, "all of a large batch", find),
        Attack::new(Kind::Served, "all of a large batch", entries.clone()),
        Attack::new(Kind::Unread, "all of a large batch", entries),
        Attack::new(Kind::Served, "all of a large batch", follow.clone()),
        Attack::new(Kind::Unread, "all of a large batch", follow),
        Attack::new(Kind::Served, "all of a large batch", excerpts.clone()),
        Attack::new(Kind::Unread, "all of a large batch", excerpts),
        Attack::new(Kind::Served, "a true one", hand_in(network.small.to_bytes())),
        Attack::new(Kind::Garbage, "a false certificate", hand_in(uncertified.to_bytes())),
        Attack::new(Kind::Refused, "plain", submit),
        Attack::new(Kind::Refused, "plain", Request::post("/v1/transactions", "")),
        Attack::new(Kind::Refused, "plain", Request::post("/v1/submissions", "")),
        Attack::get(Kind::Refused, "no such file", "/v1/alarms/{file}", "x"),
    ];
    [attacks, fixed(&["/livez", "/readyz", "/metrics"])].concat()
}

fn of_the_ledger(network: &Network) -> Vec<Attack> {
    let (method, header) = (|name| Server::Ledger.method(name), &network.large.certified.header());
    let post = |batches| {
        Request::grpc(&method("Post"), &v1::PostRequest { batches, ..Default::default() })
    };
    let mut uncertified = (**network.large.certified.as_final().unwrap()).clone();
    uncertified.header.log_time_ms += 1;
    let empties = Request::raw_grpc(&method("Post"), &[10, 0].repeat(MAX_MESSAGE_BYTES / 2));
    let repeat = [network.large.certified.to_bytes(), vec![0; 16 << 20]].concat();
    let draft = network.client.draft(&[], Duration::ZERO);
    let absent =
        TransactionDraft { expiry_ms: network.small.certified.header().log_time_ms - 1, ..draft };
    let absent = absent.sign(&SecretKey::from_seed(&[1; 32]));
    let absence = v1::AbsenceRequest { transaction: absent.bytes().clone() };
    let settled = network.large.transaction.as_ref().unwrap();
    let witness = |request| Request::grpc(&method("Witness"), &request);
    let waiting = v1::WitnessRequest { wait: true, ..Default::default() };
    let (id, slot) = (*settled.id(), header.first);
    let receipt = ForcedReceipt::sign(header.network, id, slot, &SecretKey::from_seed(&[1; 32]));
    let seen = Some(v1::Signed { receipt: receipt.to_bytes().into(), ..Default::default() });
    vec![
        Attack::new(Kind::Served, "plain", witness(waiting.clone())),
        Attack::new(
            Kind::Garbage,
            "a false receipt",
            witness(v1::WitnessRequest { seen, ..waiting }),
        ),
        Attack::new(Kind::Garbage, "empty batches", empties),
        Attack::new(
            Kind::Garbage,
            "a false certificate",
            post(vec![uncertified.to_bytes().into()]),
        ),
        Attack::new(Kind::Unread, "a repeat of 16 MiB", post(vec![repeat.into()])),
        Attack::new(Kind::Served, "a repeat in a large batch", force(settled)),
        Attack::new(Kind::Refused, "a forgery", force(&forged(network))),
        Attack::new(Kind::Served, "a repeat in a large batch", in_json("/v1/forced", settled)),
        Attack::new(Kind::Served, "plain", Request::grpc(&method("ProveAbsence"), &absence)),
        Attack::new(Kind::Served, "plain", in_json("/v1/absences", &absent)),
    ]
}

fn of_the_settled_log(network: &Network) -> Vec<Attack> {
    let (method, header) = (|name| Server::Ledger.method(name), &network.large.certified.header());
    let read = v1::ReadRequest { from_height: header.height.0, count: 1 };
    let read = Request::grpc(&method("Read"), &read);
    let rounds = v1::RoundsRequest { from_round: header.round().0 };
    let rounds = Request::grpc(&method("Rounds"), &rounds);
    let settle =
        v1::SettleRequest { heights: (1..).take(larkspur_api::MAX_SETTLE_HEIGHTS).collect() };
    vec![
        Attack::new(Kind::Served, "a large batch", read.clone()),
        Attack::new(Kind::Unread, "a large batch", read),
        Attack::new(Kind::Served, "from a large round", rounds.clone()),
        Attack::new(Kind::Unread, "from a large round", rounds),
        Attack::get(Kind::Served, "a large round", "/v1/rounds/{round}", header.round()),
        Attack::new(Kind::Served, "the most heights", Request::grpc(&method("Settle"), &settle)),
        Attack::new(Kind::Served, "plain", Request::get("/v1/settlements?heights=1,2,3")),
    ]
}

/// The ledger's calls that a follower refuses.
fn read_only() -> Vec<Attack> {
    let calls = ["Post", "Force", "ProveAbsence", "Witness"]
        .map(|name| Request::raw_grpc(&Server::Ledger.method(name), &[]));
    let posts = ["/v1/forced", "/v1/absences"].map(|path| Request::post(path, ""));
    let empties =
        Request::raw_grpc(&Server::Ledger.method("Post"), &[10, 0].repeat(MAX_SUBMIT_BYTES / 2));
    let refused = calls.into_iter().chain(posts).map(|it| Attack::new(Kind::Refused, "plain", it));
    refused.chain([Attack::new(Kind::Garbage, "empty batches", empties)]).collect()
}

/// What has become of an attack so far.
#[derive(Default, Debug)]
pub struct Tally {
    pub successes: AtomicU64,
    pub refusals: AtomicU64,
    pub closed_connections: AtomicU64,
}

/// An attack in progress, on threads of its own. Dropping it closes all its connections.
pub struct Flood {
    pub tally: Arc<Tally>,
    kind: Kind,
    runtime: Option<Runtime>,
}

impl Flood {
    pub fn start(attack: &Attack, to: SocketAddr) -> Self {
        let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let (runtime, tally) = (runtime.unwrap(), Arc::<Tally>::default());
        for _ in 0..CONNECTIONS {
            runtime.spawn(keep_connecting(attack.clone(), to, tally.clone()));
        }
        Self { tally, kind: attack.kind, runtime: Some(runtime) }
    }

    /// Whether the server has done what the attack's [`Kind`] says. An attacker may also lose its
    /// connections for their memory, before any request is whole.
    pub fn has_met_its_fate(&self) -> bool {
        let Tally { successes, refusals, closed_connections } = &*self.tally;
        let is_closed = closed_connections.load(Relaxed) >= CONNECTIONS as u64;
        match self.kind {
            Kind::Served => successes.load(Relaxed) > 0,
            Kind::Unread => successes.load(Relaxed) > 0 || is_closed,
            Kind::Refused => refusals.load(Relaxed) > 0,
            Kind::Garbage => is_closed,
        }
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

async fn keep_connecting(attack: Attack, to: SocketAddr, tally: Arc<Tally>) {
    loop {
        let Ok((link, closed)) = Link::open(ATTACKER, to).await else { continue };
        let calls = (0..CALLS_PER_CONNECTION).map(|_| keep_calling(link.clone(), &attack, &tally));
        tokio::select! {
            _ = closed => tally.closed_connections.fetch_add(1, Relaxed),
            never = async { (join_all(calls).await, pending().await).1 } => never,
        };
    }
}

async fn keep_calling(mut link: Link, attack: &Attack, tally: &Tally) {
    while let Ok(mut answer) = link.send(&attack.request).await {
        let is_success = answer.status().is_success() && failure(answer.headers()).is_none();
        (if is_success { &tally.successes } else { &tally.refusals }).fetch_add(1, Relaxed);
        if is_success && attack.kind == Kind::Unread {
            pending::<()>().await;
        }
        while let Some(Ok(_)) = answer.frame().await {}
    }
}
