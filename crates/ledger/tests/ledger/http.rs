//! The HTTP/JSON API, as a browser sees it.

use std::{env, fs, net::Ipv4Addr};

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::json::base64;
use larkspur_proof::{codec::Codec, *};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
};

use crate::support::*;

async fn call(ledger: &TestLedger, request: &str, body: &str) -> (u16, Value) {
    let answer = http(ledger.address(), request, body).await;
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    assert!(head.contains("access-control-allow-origin: *"), "{head}");
    (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
}

async fn get(ledger: &TestLedger, path: &str) -> Value {
    call(ledger, &format!("GET /v1/{path}"), "").await.1
}

/// The status and the error code, if any, of the answer to a transaction.
pub async fn post(ledger: &TestLedger, path: &str, transaction: &Transaction) -> (u16, Value) {
    let body = json!({ "transaction": base64(transaction) }).to_string();
    let (status, answer) = call(ledger, &format!("POST /v1/{path}"), &body).await;
    (status, answer["code"].clone())
}

fn decode<T: Codec>(field: &Value) -> T {
    T::from_bytes(BASE64_STANDARD.decode(field.as_str().unwrap()).unwrap()).unwrap()
}

#[tokio::test]
async fn a_page_forces_a_transaction_and_follows_it_to_the_head() {
    let ledger = TestLedger::new();
    let ([forced], committee) = (ledger.transactions(), &ledger.fixture.committee);
    let body = json!({ "transaction": base64(&forced) }).to_string();
    let (_, accepted) = call(&ledger, "POST /v1/forced", &body).await;
    assert_eq!([&accepted["stage"], &accepted["position"]], ["accepted", "1:0"]);
    assert_eq!(decode::<ForcedReceipt>(&accepted["proof"]).verify(committee), Ok(at(1, 0)));
    assert_eq!(get(&ledger, "rounds/1").await["code"], "not_found");

    let inbox = ledger.close().await;
    assert_eq!(decode::<Inbox>(&get(&ledger, "rounds/1").await["inbox"]), inbox);
    let ahead = get(&ledger, &format!("transactions/{}", forced.id())).await;
    assert_eq!(ahead["stage"], "settled_ahead");
    assert_eq!(decode::<ForcedProof>(&ahead["proof"]).verify(committee), Ok(at(1, 0)));
    assert_eq!(get(&ledger, "status").await["settled_ahead"], 1);

    let batch = ledger.fixture.log().absorb(1, &inbox, vec![]);
    ledger.post(&[&batch]).await.unwrap();
    ledger.close().await;
    let settled = get(&ledger, "positions/1:0").await;
    assert_eq!([&settled["stage"], &settled["id"]], ["settled", &forced.id().to_string()]);
    assert_eq!(decode::<SettlementProof>(&settled["proof"]).verify(committee), Ok(at(1, 0)));
    assert_eq!(call(&ledger, "POST /v1/forced", &body).await, (200, settled));

    let mut socket = TcpStream::connect(ledger.address()).await.unwrap();
    socket.write_all(b"GET /v1/feed?position=0:0 HTTP/1.0\r\n\r\n").await.unwrap();
    let (mut lines, mut items) = (BufReader::new(socket).lines(), Vec::new());
    while items.len() < 2 {
        items.extend(serde_json::from_str::<Value>(&lines.next_line().await.unwrap().unwrap()));
    }
    assert_eq!([&items[0]["type"], &items[0]["settled_head"]], ["round", "1:1"]);
    assert_eq!(decode::<Batch>(&items[1]["batch"]), batch);
}

/// A page that has polled the ledger keeps its connection open, and the ledger has 2,000.
#[tokio::test]
async fn pages_that_keep_their_connections_do_not_keep_anyone_from_forcing() {
    let (ledger, mut pages) = (TestLedger::new(), Vec::new());
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    for number in 0..2_050 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::from_bits(0x7f01_0001 + number), 0).into()).unwrap();
        let mut page = BufReader::new(socket.connect(ledger.address()).await.unwrap());
        page.write_all(b"GET /v1/status HTTP/1.1\r\nhost: ledger\r\n\r\n").await.unwrap();
        let mut status = String::new();
        page.read_line(&mut status).await.unwrap();
        pages.push((page, status));
    }
    let [forced] = ledger.transactions();
    assert_eq!(post(&ledger, "forced", &forced).await, (200, Value::Null));
    assert!(pages.iter().all(|(_, status)| status.contains("200")));
    pages[0].0.read_to_end(&mut Vec::new()).await.expect("the longest idle one has been closed");
}

#[tokio::test]
async fn every_bad_request_gets_a_code() {
    let ledger = TestLedger::new();
    for (request, body, status, code) in [
        ("POST /v1/forced", "{", 400, "malformed"),
        ("POST /v1/forced", r#"{"transaction":"*"}"#, 400, "malformed"),
        ("POST /v1/forced", r#"{"transaction":"AAAA"}"#, 400, "malformed"),
        ("GET /v1/forced", "", 405, "wrong_method"),
        ("GET /v1/transactions/12", "", 400, "malformed"),
        ("GET /v1/positions/18446744073709551615:4294967295", "", 404, "not_found"),
        ("GET /v1/rounds/0", "", 404, "not_found"),
        ("GET /v1/feed?height=1&position=0:0", "", 400, "malformed"),
        ("POST /stall", "", 404, "unknown_path"),
    ] {
        let (found, answer) = call(&ledger, request, body).await;
        assert_eq!((found, answer["code"].as_str()), (status, Some(code)), "{request}");
    }
    let preflight = http(ledger.address(), "OPTIONS /v1/forced", "").await;
    assert!(preflight.contains("access-control-allow-headers: *"), "{preflight}");
    ledger.admin("GET /livez").await;
    ledger.admin("GET /readyz").await;
}

#[tokio::test]
async fn no_web_page_can_stall_the_ledger() {
    let ledger = TestLedger::new();
    let answer = http(ledger.admin_address(), "POST /stall", "").await;
    assert!(answer.starts_with("HTTP/1.0 404"), "{answer}");
    assert_eq!(ledger.metric("stalled").await, 0);
}

#[tokio::test]
async fn the_ledger_is_not_ready_while_its_rounds_do_not_close() {
    let is_stalled = async |ledger: &TestLedger| {
        let answer = http(ledger.admin_address(), "GET /readyz", "").await;
        answer.starts_with("HTTP/1.0 503") && answer.contains("stalled")
    };
    let mut ledger = TestLedger::new();
    ledger.admin("POST /stall").await;
    assert!(is_stalled(&ledger).await);
    ledger.admin("POST /resume").await;
    ledger.admin("GET /readyz").await;

    (ledger.round_length, ledger.signing_delay) = (std::time::Duration::from_millis(1), BY_HAND);
    ledger.restart();
    eventually("a round is overdue", async || is_stalled(&ledger).await).await;
}

#[tokio::test]
async fn the_committed_openapi_document_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/integrate/ledger-openapi.json");
    let ledger = TestLedger::new();
    let answer = http(ledger.address(), "GET /v1/openapi.json", "").await;
    let served = answer.split_once("\r\n\r\n").unwrap().1;
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(path, served).unwrap();
    }
    let committed = fs::read_to_string(path).unwrap();
    assert!(served == committed, "{path} is stale: run this test with UPDATE_DOCS=1");
}
