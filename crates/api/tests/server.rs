//! The limits that the server enforces for any router, and the standard services.
//!
//! Linux gives every address in 127/8 to the loopback device, so each can be a client's source.

use std::{
    convert::Infallible,
    future,
    net::{IpAddr, SocketAddr},
    ops::Range,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Extension, Router, body::Body, http::Request, routing::get};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use larkspur_api::{
    Code, Refusal, member_token,
    server::{
        Callers, Connection, Limits, Listening, OVERFLOW_CONNECTIONS, Options, Reserved, Server,
        health_and_reflection, serve_admin,
    },
};
use larkspur_proof::{MemberId, SecretKey, fixtures::Fixture};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Semaphore, mpsc, oneshot},
    time::{sleep, timeout},
};
use tonic::transport::{Channel, Endpoint};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};
use tower::ServiceExt;

const SERVICE: &str = "larkspur.v1.Member";
const TWO_CONNECTIONS: Limits = Limits { connections: 2, buffered_bytes: 1 << 20, threads: 2 };

async fn start(router: Router, options: Options) -> (Server, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (server, address) = (Server::new(options), listener.local_addr().unwrap());
    tokio::spawn(server.clone().serve(listener, router, future::pending()));
    (server, address.to_string())
}

fn connect(address: &str, host: u8) -> Channel {
    let endpoint = Endpoint::from_shared(format!("http://{address}")).unwrap();
    endpoint.local_address(Some([127, 0, 0, host].into())).connect_lazy()
}

async fn check(channel: &Channel, token: Option<String>) -> Result<(), Code> {
    let mut request = tonic::Request::new(HealthCheckRequest::default());
    if let Some(token) = token {
        request.metadata_mut().insert("authorization", token.parse().unwrap());
    }
    let answer = HealthClient::new(channel.clone()).check(request).await;
    answer.map(drop).map_err(|status| Refusal::from(status).code)
}

async fn until(mut holds: impl FnMut() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(40), wait).await.expect("it never happened");
}

/// Starts a gRPC call that sends `chunks` and never ends.
fn send(address: &str, chunks: impl Stream<Item = Vec<u8>> + Send + 'static) {
    let body = Body::from_stream(chunks.chain(stream::pending()).map(Ok::<_, Infallible>));
    let request = Request::post(format!("http://{address}/{SERVICE}/Submit"));
    tokio::spawn(connect(address, 1).oneshot(request.body(tonic::body::Body::new(body)).unwrap()));
}

fn framed(length: u32) -> Vec<u8> {
    [&[0][..], &length.to_be_bytes(), &vec![7; length as usize]].concat()
}

#[tokio::test]
async fn a_handler_sees_only_whole_messages_however_they_are_split() {
    let (seen, mut chunks) = mpsc::channel::<Bytes>(16);
    let router = Router::new().fallback(async move |body: Body| {
        body.into_data_stream().for_each(async |it| _ = seen.send(it.unwrap()).await).await;
    });
    let (server, address) = start(router, Options::default()).await;
    let whole = [framed(0), framed(3), framed(100_000), framed(1)];
    let bytes = [&whole.concat(), &framed(1 << 20)[..200_000]].concat();
    let pieces = [&bytes[..2], &bytes[2..7], &bytes[7..50_000], &bytes[50_000..]];
    send(&address, stream::iter(pieces.map(Vec::from)));
    for message in whole {
        assert_eq!(chunks.recv().await.unwrap(), message);
    }
    until(|| server.usage().buffered_bytes >= 200_000).await;
    assert!(server.usage().buffered_bytes <= 400_000 && chunks.is_empty());
}

#[tokio::test]
async fn a_stream_that_its_handler_does_not_read_is_charged_for_its_window() {
    let router = Router::new().fallback(async |_unread: Body| future::pending::<()>().await);
    let (server, address) = start(router, Options::default()).await;
    send(&address, stream::repeat(framed(10_000)));
    until(|| server.usage().buffered_bytes >= 1 << 20).await;
}

#[tokio::test]
async fn a_connection_beyond_the_limit_is_told_so_and_disturbs_no_other() {
    let router = health_and_reflection(SERVICE, || true).route("/", get("hello"));
    let (_, address) =
        start(router, Options { limits: TWO_CONNECTIONS, ..Options::default() }).await;
    let mut admitted = Vec::new();
    for _ in 0..2 {
        admitted.push(TcpStream::connect(&address).await.unwrap());
    }
    assert_eq!(check(&connect(&address, 1), None).await, Err(Code::Overloaded));
    let ask = async |mut socket: TcpStream, header| {
        let (request, mut answer) = (format!("GET / HTTP/1.1\r\n{header}\r\n"), String::new());
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        answer
    };
    let answer = ask(TcpStream::connect(&address).await.unwrap(), "").await;
    assert!(answer.starts_with("HTTP/1.1 429") && answer.contains("retry-after: 1"), "{answer}");
    for socket in admitted {
        assert!(ask(socket, "connection: close\r\n").await.ends_with("hello"));
    }
}

#[tokio::test]
async fn a_member_is_admitted_when_the_public_holds_every_connection() {
    let committee = Fixture::new(4).committee;
    let committees = tokio::sync::watch::channel(std::sync::Arc::new(committee.clone().into())).1;
    let members = Some(Reserved { committees, limits: |_| TWO_CONNECTIONS });
    let options = Options { limits: TWO_CONNECTIONS, members, ..Options::default() };
    let (server, address) = start(health_and_reflection(SERVICE, || true), options).await;
    let public = [connect(&address, 2), connect(&address, 3)];
    for channel in &public {
        assert_eq!(check(channel, None).await, Ok(()));
    }
    let token = |member, key| {
        let key = SecretKey::from_seed(&Fixture::seed(key));
        Some(member_token::sign(&committee, MemberId(member), &key))
    };
    assert_eq!(check(&connect(&address, 4), token(0, 9)).await, Err(Code::Overloaded));
    // A Byzantine member takes all of the reserve, and must give an honest one its share.
    let byzantine = [connect(&address, 4), connect(&address, 5)];
    for channel in &byzantine {
        assert_eq!(check(channel, token(0, 0)).await, Ok(()));
    }
    assert_eq!(check(&connect(&address, 6), token(0, 0)).await, Err(Code::Overloaded));
    assert_eq!(check(&connect(&address, 7), token(1, 1)).await, Ok(()));
    assert_eq!(server.usage().connections, 2);
}

#[tokio::test]
async fn the_reserve_of_a_running_server_grows_with_the_committee() {
    use larkspur_proof::{ClosingProof, Committee, Committees};

    let first = Fixture::new(4);
    let mut known = Committees::from(first.committee.clone());
    let (newest, committees) = tokio::sync::watch::channel(Arc::new(known.clone()));
    let limits = |it: &Committee| Limits::for_connections(it.size());
    let options = Options { members: Some(Reserved { committees, limits }), ..Options::default() };
    let (_server, address) = start(health_and_reflection(SERVICE, || true), options).await;
    let mut open = Vec::new();
    let mut assert_admits = async |count, committee: &Committee| {
        let key = SecretKey::from_seed(&Fixture::seed(0));
        let token = || Some(member_token::sign(committee, MemberId(0), &key));
        while open.len() < count {
            open.push(connect(&address, 2));
            assert_eq!(check(open.last().unwrap(), token()).await, Ok(()));
        }
        assert_eq!(check(&connect(&address, 2), token()).await, Err(Code::Overloaded));
    };
    assert_admits(4, &first.committee).await;
    let closing = first.log().close(1, &first.successor(0..7, |_| ()));
    known.learn(&ClosingProof::of(&closing).unwrap()).unwrap();
    newest.send_replace(Arc::new(known.clone()));
    assert_admits(7, known.newest()).await;
}

#[tokio::test]
async fn health_follows_readiness() {
    let is_ready = Arc::new(AtomicBool::new(false));
    let read = is_ready.clone();
    let router = health_and_reflection(SERVICE, move || read.load(Relaxed));
    let mut client = HealthClient::new(connect(&start(router, Options::default()).await.1, 1));
    let of = |service: &str| HealthCheckRequest { service: service.to_owned() };
    let mut changes = client.watch(of("")).await.unwrap().into_inner();
    assert_eq!(changes.message().await.unwrap().unwrap().status(), ServingStatus::NotServing);
    is_ready.store(true, Relaxed);
    assert_eq!(changes.message().await.unwrap().unwrap().status(), ServingStatus::Serving);
    assert_eq!(client.check(of(SERVICE)).await.unwrap().get_ref().status(), ServingStatus::Serving);
    assert_eq!(client.check(of("another")).await.unwrap_err().code(), tonic::Code::NotFound);
}

#[tokio::test]
async fn reflection_lists_only_what_is_served_and_describes_it() {
    let (_, address) = start(health_and_reflection(SERVICE, || true), Options::default()).await;
    let requests = [
        MessageRequest::ListServices(String::new()),
        MessageRequest::FileContainingSymbol(SERVICE.to_owned()),
        MessageRequest::FileByFilename("larkspur/v1/common.proto".to_owned()),
    ];
    let requests = requests
        .map(|it| ServerReflectionRequest { host: String::new(), message_request: Some(it) });
    let mut client = ServerReflectionClient::new(connect(&address, 1));
    let answers = client.server_reflection_info(stream::iter(requests)).await.unwrap().into_inner();
    let answers: Vec<_> = answers.map(|it| it.unwrap().message_response.unwrap()).collect().await;
    use MessageResponse::{FileDescriptorResponse as File, ListServicesResponse as List};
    let [List(list), File(_), File(_)] = &answers[..] else { panic!("{answers:?}") };
    let names = Vec::from_iter(list.service.iter().map(|service| &service.name));
    assert_eq!(names, [SERVICE, "larkspur.v1.Epochs", "grpc.health.v1.Health"]);
}

async fn get_from(channel: Channel, path: &str) -> axum::response::Response<tonic::body::Body> {
    channel.oneshot(Request::get(path).body(Default::default()).unwrap()).await.unwrap()
}

/// Client and server share this test's one thread, so the order does not depend on the machine.
#[tokio::test]
async fn a_light_address_passes_the_calls_of_one_that_has_used_its_time() {
    const CALLS: usize = 1_000;
    let (gate, served) = (Arc::new(Semaphore::new(0)), Arc::new(AtomicUsize::new(0)));
    let (arrived, opened, counted) = (Arc::new(AtomicUsize::new(0)), gate.clone(), served.clone());
    let waiting = arrived.clone();
    let dear = async move || {
        arrived.fetch_add(1, Relaxed);
        _ = opened.acquire().await;
        std::thread::sleep(Duration::from_millis(1));
        counted.fetch_add(1, Relaxed);
    };
    let router = Router::new().route("/dear", get(dear)).route("/light", get(""));
    let (_, address) = start(router, Options::default()).await;
    for channel in (0..CALLS / 20).map(|_| connect(&address, 1)) {
        (0..20).for_each(|_| _ = tokio::spawn(get_from(channel.clone(), "/dear")));
    }
    until(|| waiting.load(Relaxed) == CALLS).await;
    gate.close();
    get_from(connect(&address, 2), "/light").await;
    assert!(served.load(Relaxed) < CALLS / 10, "{served:?} were served first");
}

#[tokio::test]
async fn one_address_cannot_keep_every_thread_busy_even_by_hanging_up() {
    let server = Server::new(Options::default());
    let connection =
        |id, host| server.detached_connection(id, ([10, 0, 0, host], 1).into()).unwrap();
    let started = Arc::new(AtomicUsize::new(0));
    let (release, released) = std::sync::mpsc::sync_channel::<()>(0);
    let released = Arc::new(std::sync::Mutex::new(released));
    for id in 0..10 {
        let (started, released) = (started.clone(), released.clone());
        let job = move || {
            started.fetch_add(1, Relaxed);
            Ok(released.lock().unwrap().recv())
        };
        _ = timeout(Duration::from_millis(10), connection(id, 1).work(job)).await;
    }
    let light = connection(10, 2);
    timeout(Duration::from_secs(40), light.work(|| Ok(()))).await.unwrap().unwrap();
    assert!(started.load(Relaxed) <= 1);
    drop(release);
}

#[tokio::test]
async fn a_health_check_is_answered_while_the_clients_thread_is_stuck() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, router) = (listener.local_addr().unwrap(), Router::new().route("/", get("ok")));
    let mut admin = pin!(serve_admin(listener, router, future::pending()));
    assert!(futures::poll!(&mut admin).is_pending());
    // These calls block the only thread of this test's runtime.
    let mut socket = std::net::TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
    std::io::Write::write_all(&mut socket, b"GET / HTTP/1.0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(socket).unwrap().ends_with("ok"));
}

#[tokio::test]
async fn garbage_ends_a_connection_and_another_refusal_does_not() {
    let refuse = |code| get(async move || Refusal::from(code));
    let router = Router::new()
        .route("/missing", refuse(Code::NotFound))
        .route("/garbage", refuse(Code::Malformed));
    let mut socket = TcpStream::connect(start(router, Options::default()).await.1).await.unwrap();
    let requests =
        ["missing", "missing", "garbage"].map(|it| format!("GET /{it} HTTP/1.1\r\n\r\n"));
    socket.write_all(requests.concat().as_bytes()).await.unwrap();
    let mut answers = String::new();
    timeout(Duration::from_secs(40), socket.read_to_string(&mut answers)).await.unwrap().unwrap();
    let statuses = Vec::from_iter(answers.split("HTTP/1.1 ").skip(1).map(|it| &it[..3]));
    assert_eq!(statuses, ["404", "404", "400"]);
}

#[tokio::test]
async fn a_call_that_is_cancelled_in_the_middle_of_a_message_is_no_garbage() {
    let id = async |Extension(connection): Extension<Connection>| [("id", connection.id)];
    let router = health_and_reflection(SERVICE, || true).route("/id", get(id));
    let channel = connect(&start(router, Options::default()).await.1, 1);
    let half = tonic::body::Body::new(Body::from(framed(100)[..50].to_vec()));
    let request = Request::post("/grpc.health.v1.Health/Check").body(half).unwrap();
    let answer = channel.clone().oneshot(request).await.unwrap();
    assert_eq!(answer.headers()["larkspur-code"], "malformed");
    for _ in 0..10 {
        assert_eq!(get_from(channel.clone(), "/id").await.headers()["id"], "0");
    }
}

#[tokio::test]
async fn a_message_that_would_decode_to_many_times_its_size_reaches_no_handler() {
    let (seen, mut outcomes) = mpsc::channel(16);
    let router = Router::new().fallback(async move |body: Body| {
        body.into_data_stream().for_each(async |it| _ = seen.send(it.is_ok()).await).await;
    });
    let (_, address) = start(router, Options::default()).await;
    let fields = |bytes: u8| {
        let message = [&[10, bytes][..], &vec![0; bytes.into()]].concat().repeat(8_000);
        [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat()
    };
    send(&address, stream::iter([fields(126), fields(0)]));
    assert_eq!([outcomes.recv().await, outcomes.recv().await], [Some(true), Some(false)]);
}

/// `tonic` keeps the buffer in which it encoded a feed's last message.
#[tokio::test]
async fn a_feed_is_charged_for_its_last_message_until_it_has_made_the_next() {
    let (next, items) = mpsc::channel::<Bytes>(1);
    let items = Arc::new(std::sync::Mutex::new(Some(items)));
    let feed = async move || {
        let mut items = items.lock().unwrap().take().unwrap();
        Body::from_stream(stream::poll_fn(move |it| items.poll_recv(it)).map(Ok::<_, Infallible>))
    };
    let (server, address) = start(Router::new().route("/", get(feed)), Options::default()).await;
    let mut feed =
        Body::new(get_from(connect(&address, 1), "/").await.into_body()).into_data_stream();
    for (bytes, charged) in [(3 << 20, 3 << 20..4 << 20), (1, 0..1 << 20)] {
        next.send(vec![0; bytes].into()).await.unwrap();
        let mut read = 0;
        while read < bytes {
            read += feed.next().await.unwrap().unwrap().len();
        }
        assert!(charged.contains(&server.usage().buffered_bytes));
    }
}

#[tokio::test]
async fn a_connection_stays_charged_for_the_most_calls_that_it_has_had_at_once() {
    let all_there = Arc::new(tokio::sync::Barrier::new(200));
    let router = Router::new().route("/", get(async move || _ = all_there.wait().await));
    let (server, address) = start(router, Options::default()).await;
    let channel = connect(&address, 1);
    futures::future::join_all((0..200).map(|_| get_from(channel.clone(), "/"))).await;
    until(|| (200 << 10..1 << 20).contains(&server.usage().buffered_bytes)).await;
}

const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The HEADERS frame of a connection's call with this number: a GET of `path`, with more `fields`.
fn call(number: u32, flags: u8, path: &str, fields: &[u8]) -> Vec<u8> {
    let block = [b"\x82\x86\x04", &[path.len() as u8][..], path.as_bytes(), fields].concat();
    frame(1, flags, 2 * number + 1, &block)
}

/// Sends HTTP/2 frames, and reads nothing.
async fn send_frames(address: &str, frames: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let preface = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[])].concat();
    socket.write_all(&[&preface, frames].concat()).await.unwrap();
    socket
}

/// Makes `count` calls one after another, so that the table of calls stays small.
async fn charge_after_calls(count: u32, frames: impl Fn(u32) -> Vec<u8>, head: usize) -> usize {
    let (served, mut calls) = mpsc::channel(1);
    let answer = async move || (served.send(()).await.unwrap(), [("a", "<".repeat(head))]).1;
    let (server, address) = start(Router::new().fallback(answer), Options::default()).await;
    let mut socket = send_frames(&address, &[]).await;
    socket.set_nodelay(true).unwrap();
    for number in 0..count {
        socket.write_all(&frames(number)).await.unwrap();
        calls.recv().await.unwrap();
    }
    server.usage().buffered_bytes
}

#[tokio::test]
async fn a_connection_is_not_charged_for_ordinary_calls_that_have_ended() {
    let (server, address) =
        start(health_and_reflection(SERVICE, || true), Options::default()).await;
    let channel = connect(&address, 1);
    for _ in 0..1_000 {
        assert_eq!(check(&channel, None).await, Ok(()));
    }
    assert!(server.usage().buffered_bytes <= 8 << 10, "{:?}", server.usage());
}

#[tokio::test]
async fn many_short_headers_are_charged_for_their_decoded_size() {
    let (server, address) = start(Router::new(), Options::default()).await;
    let fields = Vec::from_iter((100..500).flat_map(|it| format!("\0\x03{it}\0").into_bytes()));
    let _socket = send_frames(&address, &call(0, END_HEADERS, "/", &fields)).await;
    until(|| server.usage().buffered_bytes >= 400 * 100).await;
}

#[tokio::test]
async fn calls_that_are_answered_before_their_requests_end_stay_charged() {
    let frames = |number| call(number, END_HEADERS, "/grpc.Unfinished", &[]);
    assert!(charge_after_calls(1_000, frames, 0).await >= 900 * 512);
}

/// The kernel takes some megabytes of them.
#[tokio::test]
async fn the_heads_of_responses_that_are_not_read_are_charged() {
    let frames = |number| call(number, END_HEADERS | END_STREAM, "/", &[]);
    assert!(charge_after_calls(250, frames, 100_000).await >= 100 * 100_000);
}

#[tokio::test]
async fn calls_that_break_the_rules_of_http2_end_their_connection() {
    let (_, address) = start(Router::new(), Options::default()).await;
    let forbidden = |number| call(number, END_HEADERS, "/", b"\0\x0aconnection\x01x");
    let mut socket = send_frames(&address, &Vec::from_iter((0..100).flat_map(forbidden))).await;
    _ = timeout(Duration::from_secs(40), socket.read_to_end(&mut Vec::new())).await.unwrap();
}

#[tokio::test]
async fn an_address_that_keeps_connecting_is_turned_away_without_the_clients_thread() {
    let options = Options { limits: TWO_CONNECTIONS, ..Options::default() };
    let (_, address) = start(health_and_reflection(SERVICE, || true), options).await;
    assert_eq!(check(&connect(&address, 2), None).await, Ok(()));
    // These calls block the only thread of this test's runtime.
    let connect = |_| std::net::TcpStream::connect(&address).unwrap();
    let sockets = Vec::from_iter((0..OVERFLOW_CONNECTIONS + 100).map(connect));
    sockets[50].set_read_timeout(Some(Duration::from_secs(40))).unwrap();
    let answer = std::io::read_to_string(&sockets[50]).unwrap();
    assert!(answer.starts_with("HTTP/1.1 429") && answer.contains(r#""code":"overloaded""#));
}

/// Nobody is charged for the kernel's memory, and the links between members need it too.
#[tokio::test]
async fn the_kernel_holds_little_for_a_client_that_does_not_read() {
    let taken = Arc::new(AtomicUsize::new(0));
    let counter = taken.clone();
    let endless = async move || {
        Body::from_stream(stream::repeat_with(move || {
            counter.fetch_add(4 << 10, Relaxed);
            Ok::<_, Infallible>(vec![0; 4 << 10])
        }))
    };
    let (_server, address) = start(Router::new().fallback(endless), Options::default()).await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let mut socket = socket.connect(address.parse().unwrap()).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    until(|| taken.load(Relaxed) > 0).await;
    sleep(Duration::from_secs(1)).await;
    assert!(taken.load(Relaxed) < 1 << 20, "{taken:?} bytes have left the handler");
}

/// What the first surplus client reads, if it sends `before` and `after` the others come.
async fn answer_when_256_more_wait(before: &[u8], after: &[u8]) -> Vec<u8> {
    let options = Options { limits: TWO_CONNECTIONS, ..Options::default() };
    let (_, address) = start(Router::new().route("/", get("hello")), options).await;
    let mut sockets = Vec::new();
    for at in 0..TWO_CONNECTIONS.connections + 1 + OVERFLOW_CONNECTIONS {
        sockets.push(TcpStream::connect(&address).await.unwrap());
        if at == TWO_CONNECTIONS.connections && !before.is_empty() {
            sockets[at].write_all(before).await.unwrap();
            _ = sockets[at].read_u8().await;
        }
    }
    // Connections are accepted in order, so the server has seen them all once it answers one more.
    assert_eq!(check(&connect(&address, 1), None).await, Err(Code::Overloaded));
    let (mut first_surplus, mut answer) = (sockets.remove(TWO_CONNECTIONS.connections), Vec::new());
    _ = first_surplus.write_all(after).await;
    _ = first_surplus.read_to_end(&mut answer).await;
    answer
}

#[tokio::test]
async fn a_surplus_connection_is_answered_in_http1_when_256_more_wait() {
    let answer = answer_when_256_more_wait(b"", b"GET / HTTP/1.1\r\n\r\n").await;
    assert!(answer.starts_with(b"HTTP/1.1 429"), "it was closed with no answer");
}

#[tokio::test]
async fn a_surplus_connection_in_http2_is_closed_unanswered_when_256_more_wait() {
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let answer = answer_when_256_more_wait(preface, &call(0, END_HEADERS | 1, "/", b"")).await;
    assert!(answer.windows(10).any(|it| it == b"overloaded"), "it was closed with no answer");
}

/// Whether the kernel has room for a connection. It sends a byte, so that it still counts as open.
async fn connects(from: IpAddr, to: SocketAddr) -> bool {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((from, 0).into()).unwrap();
    let Ok(socket) = timeout(Duration::from_millis(1_500), socket.connect(to)).await else {
        return false;
    };
    socket.unwrap().write_u8(0).await.is_ok()
}

/// A port whose queue these hosts have filled, by connecting twice as fast as it accepts.
/// Every port listens in this way.
async fn flooded_port(hosts: Range<u8>) -> (Listening, Callers, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (give, given) = oneshot::channel();
    let listening = Listening::start(listener, async |callers| _ = give.send(callers));
    let callers = given.await.unwrap();
    for (count, host) in (0..20_000).zip(hosts.cycle()) {
        if !connects([127, 0, 0, host].into(), address).await {
            break;
        }
        if count % 2 == 1 {
            callers.next().await;
        }
    }
    (listening, callers, address)
}

#[tokio::test]
async fn one_address_that_connects_fast_does_not_keep_others_from_connecting() {
    let (_listening, callers, address) = flooded_port(2..3).await;
    let other = IpAddr::from([127, 0, 0, 3]);
    assert!(connects(other, address).await, "another address could not connect");
    assert!(TcpListener::bind(address).await.is_err(), "a second server can take the port");
    for _ in 0..1_000 {
        if callers.next().await.1.ip() == other {
            return;
        }
        // The listener's thread may have yet to notice the other connection.
        sleep(Duration::from_millis(10)).await;
    }
    panic!("it waits behind the first address's connections");
}

#[tokio::test]
async fn nor_do_four_addresses() {
    let (_listening, _callers, address) = flooded_port(4..8).await;
    assert!(connects([127, 0, 0, 3].into(), address).await, "another address could not connect");
}

/// None of these makes a sixteenth of the connections.
#[tokio::test]
#[should_panic(expected = "another address could not connect")]
async fn known_issue_many_addresses_that_connect_fast_keep_others_from_connecting() {
    let (_listening, _callers, address) = flooded_port(20..60).await;
    assert!(connects([127, 0, 0, 3].into(), address).await, "another address could not connect");
}

#[tokio::test]
async fn a_quiet_feed_ends_when_its_http1_reader_leaves() {
    let (held, mut dropped) = mpsc::channel::<()>(1);
    let held = Arc::new(parking_lot::Mutex::new(Some(held)));
    let router = Router::new().fallback(async move || {
        let held = held.lock().take();
        let quiet = stream::pending::<Result<Bytes, Infallible>>();
        (
            larkspur_api::server::FEED_HEADERS,
            Body::from_stream(quiet.inspect(move |_| _ = held.is_some())),
        )
    });
    let (_server, address) = start(router, Options::default()).await;
    let (mut reader, mut head) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    reader.write_all(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n").await.unwrap();
    while !head.ends_with(b"\r\n\r\n") {
        assert_ne!(reader.read_buf(&mut head).await.unwrap(), 0);
    }
    drop(reader);
    let ended = timeout(Duration::from_secs(3), dropped.recv()).await;
    assert!(ended.is_ok(), "a reader that has left still has its feed");
}
