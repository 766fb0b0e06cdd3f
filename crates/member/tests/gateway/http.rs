//! The HTTP/JSON API, TLS, and the admin port.

use std::{env, fs, net::SocketAddr};

use axum::http::{Request, Response, request};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use larkspur_api::{
    Code,
    token::{Claims, Issuer},
    v1::member_client::MemberClient,
};
use larkspur_member::{TlsFiles, gateway};
use larkspur_proof::{Batch, Committee, Preconfirmation, Transaction, codec::Codec};
use larkspur_protocol::PeerSpeed;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};

use crate::rig::{Rig, Stream, at, forged, soon};

async fn call(to: SocketAddr, method: &str, path: &str, body: String) -> Response<Incoming> {
    send(to, Request::builder().method(method).uri(path), body).await
}

async fn send(to: SocketAddr, request: request::Builder, body: String) -> Response<Incoming> {
    let socket = TokioIo::new(TcpStream::connect(to).await.unwrap());
    let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let request = request.header("origin", "https://shop.test");
    soon(sender.send_request(request.body(Full::<Bytes>::from(body)).unwrap())).await.unwrap()
}

async fn text(response: Response<Incoming>) -> (u16, String) {
    let status = response.status().as_u16();
    let body = soon(response.into_body().collect()).await.unwrap().to_bytes();
    (status, String::from_utf8(body.into()).unwrap())
}

async fn json(response: Response<Incoming>) -> (u16, Value) {
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    let (status, body) = text(response).await;
    (status, serde_json::from_str(&body).unwrap())
}

async fn get(rig: &Rig, path: &str) -> (u16, Value) {
    json(call(rig.gateway.api_address(), "GET", path, String::new()).await).await
}

async fn post(to: SocketAddr, body: String) -> (u16, Value) {
    json(call(to, "POST", "/v1/transactions", body).await).await
}

async fn admin(rig: &Rig, path: &str) -> (u16, String) {
    text(call(rig.gateway.admin_address(), "GET", path, String::new()).await).await
}

pub async fn gauge(rig: &Rig, name: &str) -> u64 {
    let (_, metrics) = admin(rig, "/metrics").await;
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.expect(name).parse::<f64>().unwrap().ceil() as u64
}

fn body(transaction: &Transaction) -> String {
    json!({ "transaction": BASE64_STANDARD.encode(transaction.bytes()) }).to_string()
}

fn decode<T: Codec>(field: &Value) -> T {
    T::from_bytes(BASE64_STANDARD.decode(field.as_str().unwrap()).unwrap()).unwrap()
}

#[tokio::test]
async fn one_post_returns_a_file_that_verifies_and_can_be_looked_up() {
    let mut rig = Rig::new();
    let sent = rig.transactions(2);
    let posting = tokio::spawn(post(rig.gateway.api_address(), body(&sent[1])));
    assert_eq!(rig.take(1).await, sent[1..]);
    rig.certify(&sent);
    let (status, answer) = posting.await.unwrap();
    assert_eq!((status, &answer["position"]), (200, &json!("0:1")));

    let committee = Committee::from_json(&get(&rig, "/v1/committee").await.1.to_string()).unwrap();
    let file: Preconfirmation = decode(&answer["preconfirmation"]);
    assert_eq!(file.verify(&committee), Ok(at(0, 1)));
    assert_eq!(file.transaction.as_ref(), Some(&sent[1]));
    assert_eq!(get(&rig, &format!("/v1/transactions/{}", sent[1].id())).await.1, answer);
    assert_eq!(get(&rig, "/v1/positions/0:1").await.1, answer);
    assert_eq!(get(&rig, "/v1/status").await.1["certified"]["height"], 1);
}

async fn post_many(to: SocketAddr, transactions: Vec<Vec<u8>>) -> (u16, Value) {
    let transactions = Vec::from_iter(transactions.iter().map(|it| BASE64_STANDARD.encode(it)));
    let body = json!({ "transactions": transactions, "certificate": "final" });
    json(call(to, "POST", "/v1/submissions", body.to_string()).await).await
}

#[tokio::test]
async fn a_post_of_many_answers_each_in_the_order_sent() {
    let mut rig = Rig::new();
    let (to, sent) = (rig.gateway.api_address(), rig.transactions(999));
    let mut listed = Vec::from_iter(sent.iter().map(Codec::to_bytes));
    listed.insert(40, b"not a transaction".to_vec());
    for refused in [Vec::new(), [&listed[..], &listed[..1]].concat()] {
        assert_eq!(post_many(to, refused).await.1["code"], "malformed");
    }
    let posting = tokio::spawn(post_many(to, listed));
    assert_eq!(rig.take(999).await.len(), 999);
    rig.certify(&sent[500..]);
    rig.certify(&sent[..500]);
    let (200, Value::Array(mut answers)) = posting.await.unwrap() else { panic!("no list") };
    assert_eq!(answers.remove(40)["code"], "malformed");
    let committee = Committee::from_json(&get(&rig, "/v1/committee").await.1.to_string()).unwrap();
    let mut verifier = larkspur_proof::Verifier::new(committee);
    assert_eq!(answers.len(), sent.len());
    for (number, answer) in answers.iter().enumerate() {
        let file: Preconfirmation = decode(&answer["preconfirmation"]);
        assert_eq!(verifier.verify(&file), Ok(at(0, (number as u32 + 499) % 999)));
        assert_eq!(file.transaction.as_ref(), Some(&sent[number]));
    }
}

#[tokio::test]
async fn a_repeat_with_a_damaged_signature_gets_a_proof_that_verifies() {
    let mut rig = Rig::new();
    let (to, sent) = (rig.gateway.api_address(), rig.transactions(1));
    rig.certify(&sent);
    rig.pass_ms(1).await;
    let (_, answers) = post_many(to, vec![forged(&sent[0]).to_bytes(), sent[0].to_bytes()]).await;
    let committee = rig.fixture.committee.clone();
    for (number, inside) in [(0, None), (1, Some(&sent[0]))] {
        let file: Preconfirmation = decode(&answers[number]["preconfirmation"]);
        assert_eq!((file.verify(&committee), file.transaction.as_ref()), (Ok(at(0, 0)), inside));
    }
}

#[tokio::test]
async fn a_post_that_asks_for_heartbeats_gets_its_answer() {
    let mut rig = Rig::new();
    let sent = rig.transactions(1);
    let request = Request::post("/v1/transactions").header(larkspur_api::HEARTBEATS_HEADER, "1");
    let posting = tokio::spawn(send(rig.gateway.api_address(), request, body(&sent[0])));
    rig.take(1).await;
    for peer in [1, 2, 3, 1, 2, 3] {
        rig.gateway.heard_from(larkspur_proof::MemberId(peer), tokio::time::Instant::now());
        tokio::time::sleep(larkspur_api::HEARTBEAT_INTERVAL).await;
    }
    rig.certify(&sent);
    assert_eq!(posting.await.unwrap().status(), 200);
}

#[tokio::test]
async fn a_post_gets_an_early_certificate_unless_it_asks_for_a_final_one() {
    let mut rig = Rig::new();
    let (to, sent) = (rig.gateway.api_address(), rig.transactions(1));
    let transaction = BASE64_STANDARD.encode(sent[0].bytes());
    let for_final = json!({ "transaction": transaction, "certificate": "final" }).to_string();
    let [early, late] = [body(&sent[0]), for_final].map(|body| tokio::spawn(post(to, body)));
    rig.take(2).await;
    let batch = rig.certify_early(&sent);
    let early = early.await.unwrap().1;
    rig.commit(batch);
    for (answer, kind) in [(early, "early"), (late.await.unwrap().1, "final")] {
        let file: Preconfirmation = decode(&answer["preconfirmation"]);
        assert_eq!(file.verify(&rig.fixture.committee), Ok(at(0, 0)));
        assert_eq!((file.kind().to_string(), &answer["certificate"]), (kind.into(), &json!(kind)));
    }
}

#[tokio::test]
async fn a_grpc_call_to_the_wrong_kind_of_server_is_refused_in_grpc() {
    let rig = Rig::new();
    let url = format!("http://{}", rig.gateway.api_address());
    let mut ledger = larkspur_api::ledger_client(&url).unwrap();
    let status = ledger.follow(larkspur_api::v1::FollowRequest::default()).await.unwrap_err();
    assert_eq!(larkspur_api::Refusal::from(status).code, Code::UnknownPath);
}

#[tokio::test]
async fn every_failure_has_a_stable_code_in_json() {
    let mut rig = Rig::new();
    let (to, sent) = (rig.gateway.api_address(), rig.transactions(1));
    let mut failures = vec![
        (post(to, "{".into()).await, Code::Malformed),
        (post(to, r#"{"transaction":"!"}"#.into()).await, Code::Malformed),
        (post(to, " ".repeat((1 << 20) + 1)).await, Code::Oversized),
        (post(to, body(&forged(&sent[0]))).await, Code::BadSignature),
        (get(&rig, "/v1/transactions/%ff").await, Code::Malformed),
        (get(&rig, "/v1/positions/7").await, Code::Malformed),
        (get(&rig, "/v1/positions/7:7").await, Code::NotFound),
        (get(&rig, "/v1/feed?heigth=1").await, Code::Malformed),
        (get(&rig, "/v1/transactions").await, Code::WrongMethod),
        (get(&rig, "/metrics").await, Code::UnknownPath),
    ];
    rig.refuse(Some(Code::Stalled));
    failures.push((post(to, body(&sent[0])).await, Code::Stalled));
    for ((status, error), code) in failures {
        assert_eq!((status, &error["code"]), (code.http_status().as_u16(), &json!(code.name())));
    }
    let preflight = call(to, "OPTIONS", "/v1/transactions", String::new()).await;
    assert_eq!(preflight.headers()["access-control-allow-methods"], "*");
}

#[tokio::test]
async fn the_feed_is_one_json_object_a_line_and_says_why_it_ends() {
    let mut rig = Rig::new();
    let sent = rig.transactions(2);
    let batches = [rig.certify(&sent[..1]), rig.certify(&sent[1..])];
    let open = async |path| call(rig.gateway.api_address(), "GET", path, String::new()).await;
    let feeds =
        [open("/v1/feed?height=1").await, open("/v1/feed?position=0:1&headers_only=true").await];
    rig.refuse(Some(Code::Stalled));
    let mut lines = Vec::<Value>::new();
    for feed in feeds {
        let (_, body) = text(feed).await;
        lines.extend(body.lines().map(|line| line.parse::<Value>().unwrap()));
    }
    let kinds: Vec<_> = lines.iter().map(|line| &line["type"]).collect();
    assert_eq!(kinds, ["batch", "batch", "error", "batch", "error"]);
    assert_eq!([decode::<Batch>(&lines[0]["batch"]), decode(&lines[1]["batch"])], batches);
    assert_eq!(lines[2]["code"], "stalled");
    assert_eq!(batches[1].certified, decode(&lines[3]["certified_header"]));
    assert_eq!(lines[3].get("batch"), None);
}

#[tokio::test]
async fn the_committed_openapi_document_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/integrate/openapi.json");
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(path, gateway::openapi_json()).unwrap();
    }
    let committed: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let served = get(&Rig::new(), "/v1/openapi.json").await.1;
    assert!(served == committed, "{path} is stale: run this test with UPDATE_DOCS=1");
}

#[tokio::test]
async fn a_member_that_lags_is_not_ready() {
    let rig = Rig::new();
    rig.fall_behind();
    assert_eq!(admin(&rig, "/readyz").await, (503, "stalled\n".into()));
    assert_eq!(gauge(&rig, "larkspur_ready").await, 0);
}

#[tokio::test]
async fn a_member_that_abstains_is_not_ready_and_takes_transactions() {
    let mut rig = Rig::new();
    rig.status.send_modify(|status| status.abstaining = true);
    assert_eq!(admin(&rig, "/readyz").await, (503, "abstaining\n".into()));
    assert_eq!(gauge(&rig, "larkspur_ready").await, 0);
    // This has a transaction confirmed.
    rig.pass_ms(0).await;
}

#[tokio::test]
async fn the_status_and_the_metrics_name_slow_members() {
    let rig = Rig::new();
    let near = PeerSpeed { round_trip_ms: Some(0), ..PeerSpeed::default() };
    let far = PeerSpeed { round_trip_ms: Some(201), is_slow: true, ..near };
    let leader = PeerSpeed { led_slowly: true, slow_terms: 2, late_ms: 5, ..near };
    rig.status.send_modify(|it| it.speeds = [PeerSpeed::default(), near, far, leader].into());
    let status = get(&rig, "/v1/status").await.1;
    assert_eq!(status["round_trips_ms"], json!([0, 1, 201, 1]));
    assert_eq!((&status["slow_peers"], &status["slow_leaders"]), (&json!([2]), &json!([3])));
    let metrics = admin(&rig, "/metrics").await.1;
    for (name, member, value) in [
        ("round_trip_seconds", 2, 0.201),
        ("slow", 1, 0.0),
        ("slow", 2, 1.0),
        ("lateness_seconds", 3, 0.005),
        ("slow_terms_total", 3, 2.0),
    ] {
        let peer = &rig.fixture.committee.file().members[member].name;
        let series = format!("larkspur_peer_{name}{{peer=\"{peer}\"}} ");
        let found = metrics.lines().find_map(|line| line.strip_prefix(&series)?.parse().ok());
        assert_eq!(found, Some(value), "{series}");
    }
}

#[tokio::test]
async fn the_admin_port_tells_liveness_from_readiness_and_counts() {
    let mut rig = Rig::new();
    assert_eq!(admin(&rig, "/readyz").await.0, 200);
    rig.pass_ms(0).await;
    rig.absorb(&[], Vec::new());
    let expected =
        [("confirmation_latency_seconds_count", 1), ("certified_height", 2), ("settled_height", 1)];
    for (name, value) in expected {
        assert_eq!(gauge(&rig, &format!("larkspur_{name}")).await, value, "{name}");
    }
    rig.status.send_modify(|status| status.voting = false);
    assert_eq!(admin(&rig, "/readyz").await, (503, "catching_up\n".into()));
    rig.refuse(Some(Code::DiskFull));
    assert_eq!(admin(&rig, "/readyz").await, (503, "disk_full\n".into()));
    assert_eq!(admin(&rig, "/livez").await.0, 200);
}

#[tokio::test]
async fn with_a_certificate_it_speaks_tls_and_nothing_else() {
    let dir = tempfile::tempdir().unwrap();
    let files = TlsFiles { certificate: dir.path().join("cert"), key: dir.path().join("key") };
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(&files.certificate, made.cert.pem()).unwrap();
    fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
    let mut rig = Rig::with(4, |config| config.tls = Some(files));

    let trust = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(made.cert.pem()));
    let endpoint = Endpoint::from_shared(format!("https://{}", rig.gateway.api_address())).unwrap();
    let channel = endpoint.tls_config(trust).unwrap().connect_lazy();
    let client = MemberClient::new(larkspur_api::Channel::from(channel));
    let mut stream = Stream::open(client, &rig.fixture).await;
    let sent = rig.transactions(1);
    rig.certify(&sent);
    stream.send(&sent).await;
    assert_eq!(stream.outcomes().await, [Ok(at(0, 0))]);
    assert!(rig.client().status(larkspur_api::v1::StatusRequest {}).await.is_err());
}

#[tokio::test]
async fn a_post_shows_its_token_in_a_header_that_any_web_page_may_send() {
    let issuer = Issuer::from_seed(&[1; 32]);
    let mut rig = Rig::with(4, |config| {
        (config.clients.issuers, config.clients.anonymous_rate) = (vec![issuer.public()], Some(0));
    });
    let (to, sent) = (rig.gateway.api_address(), rig.transactions(1));
    rig.certify(&sent);
    let (status, answer) = post(to, body(&sent[0])).await;
    assert_eq!((status, &answer["code"]), (401, &json!("token_missing")));

    let claims = Claims::new("acme", std::time::Duration::from_secs(600));
    let bearer = format!("Bearer {}", issuer.issue(rig.fixture.committee.network(), &claims));
    let request = Request::post("/v1/transactions").header("authorization", bearer);
    assert_eq!(send(to, request, body(&sent[0])).await.status(), 200);
    let preflight = Request::options("/v1/transactions")
        .header("access-control-request-method", "POST")
        .header("access-control-request-headers", "authorization");
    let allowed = send(to, preflight, String::new()).await;
    assert_eq!(allowed.headers()["access-control-allow-headers"], "authorization");
}
