//! Both ends of the gRPC and HTTP interfaces, and a link between members, over real sockets.

mod client;
mod ethereum;
mod fake_server;
mod follower;
mod ledger;
mod ledger_readers;
mod link;
mod member;
mod watcher;

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpStream},
    time::{Duration, SystemTime},
};

use larkspur_api::v1::{self, follow_request::From, lookup_request::By};
use larkspur_proof::{Transaction, codec::Codec};

pub use self::{
    client::CLIENT,
    ethereum::ETHEREUM_NODE,
    follower::SETTLED_API,
    ledger::{LEDGER_API, Ledger},
    ledger_readers::LEDGER_READERS,
    link::LINK,
    member::MEMBER_API,
    watcher::{WATCHER_API, WATCHER_FILES},
};
use crate::{Target, sample::SAMPLE};

/// Nothing listens there.
const NOWHERE: &str = "http://127.0.0.1:1";

/// A feed never ends, so an answer with no length is taken as whole once it pauses for this long.
const PAUSE: Duration = Duration::from_millis(3);

/// Each request goes to a member's admin port, and to the ledger's.
pub const ADMIN_API: Target = Target {
    name: "admin_api",
    seeds: || {
        let lines = ["GET /livez", "GET /readyz", "GET /metrics", "POST /stall", "POST /resume"];
        lines.map(|line| format!("{line}\taccept: */*\n").into()).into()
    },
    run: |input| is_served(member::GATEWAY.admin, input) | is_served(ledger::LEDGER.0.admin, input),
};

/// Sends a request, given as a method and a path, headers that each follow a tab, a line feed and
/// a body. Returns the status of the answer, or 400 for a gRPC call refused outright. gRPC
/// handlers do not mind which version of HTTP carries their frames.
pub fn ask(server: SocketAddr, request: &[u8]) -> Option<u16> {
    ask_for_body(server, request, &mut Vec::new())
}

/// The same, which also appends the body to `answer`.
fn ask_for_body(server: SocketAddr, request: &[u8], answer: &mut Vec<u8>) -> Option<u16> {
    let (line, body) = request.split_at(request.iter().position(|&byte| byte == b'\n')?);
    let body = &body[1..];
    let kind = if line.starts_with(b"POST /larkspur") { "grpc" } else { "json" };
    let mut fields = line.split(|&byte| byte == b'\t');
    let first = [fields.next()?, b" HTTP/1.1\r\nhost: fuzz\r\nconnection: close"].concat();
    let last = format!("content-type: application/{kind}\r\ncontent-length: {}", body.len());
    // The server would wait for the rest of a body that the input says is longer.
    let is_about_length = |field: &[u8]| field.to_ascii_lowercase().starts_with(b"transfer-enc");
    let fields = fields.filter(|field| !field.is_empty() && !is_about_length(field));
    let lines = [&first[..]].into_iter().chain(fields).chain([last.as_bytes(), b"", body]);
    let mut socket = TcpStream::connect(server).ok()?;
    // An orderly close would keep its port for a minute, and the ports would run out.
    socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO)).ok()?;
    socket.write_all(&Vec::from_iter(lines).join(&b"\r\n"[..])).ok()?;
    let mut reader = BufReader::new(&socket);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    socket.set_read_timeout(length.is_none().then_some(PAUSE)).ok()?;
    _ = reader.take(length.unwrap_or(u64::MAX)).read_to_end(answer);
    if head.iter().any(|line| line.starts_with("grpc-status")) {
        return Some(400);
    }
    head.first()?.split(' ').nth(1)?.parse().ok()
}

/// As [`ask`], of a server with a sound disk, which has no reason to fail or to stop.
fn is_served(server: SocketAddr, request: &[u8]) -> bool {
    let status = ask(server, request);
    assert_ne!(status, Some(500));
    assert!(status.is_some() || ask(server, b"GET /\n").is_some(), "the server has stopped");
    status == Some(200)
}

/// A message as gRPC frames it.
fn frame(message: &impl prost::Message) -> Vec<u8> {
    let bytes = message.encode_to_vec();
    [&[0][..], &(bytes.len() as u32).to_be_bytes(), &bytes].concat()
}

fn grpc(method: &str, message: &impl prost::Message) -> Vec<u8> {
    let headers = "grpc-encoding: identity\tgrpc-accept-encoding: gzip\tgrpc-timeout: 9S";
    [format!("POST /larkspur.v1.{method}\t{headers}\n").into(), frame(message)].concat()
}

fn post_json(path: &str, transaction: &Transaction) -> Vec<u8> {
    let body = serde_json::json!({ "transaction": larkspur_api::json::base64(transaction) });
    format!("POST {path}\n{body}").into()
}

/// The requests that members and the ledger both take.
fn reads(service: &str) -> Vec<Vec<u8>> {
    let (id, position) = (SAMPLE.transactions[0].id(), SAMPLE.batches[0].header().first);
    let paths = [
        format!("transactions/{id}"),
        format!("positions/{position}"),
        format!("feed?position={position}"),
        "feed?height=1&headers_only=true".into(),
        "status".into(),
    ];
    let lookups = [By::Id(id.to_bytes().into()), By::Position(position.into())]
        .map(|by| grpc(&format!("{service}/Lookup"), &v1::LookupRequest { by: Some(by) }));
    let follows = [From::Height(1), From::Position(position.into())].map(|from| {
        let request = v1::FollowRequest::of(Some(from), false);
        grpc(&format!("{service}/Follow"), &request)
    });
    let gets = paths.map(|path| format!("GET /v1/{path}\torigin: http://a\n").into());
    [&gets[..], &lookups, &follows, &[grpc(&format!("{service}/Status"), &())]].concat()
}

/// Servers admit by their own clocks.
fn unexpired(salt: u64) -> Transaction {
    let now = SystemTime::UNIX_EPOCH.elapsed().expect("the clock is set");
    SAMPLE.fixture.transaction(salt, now.as_millis() as u64 + 290_000)
}
