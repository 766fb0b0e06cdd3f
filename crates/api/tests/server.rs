//! The limits that the server enforces for any router, and the standard services.
//!
//! Linux gives every address in 127/8 to the loopback device, so each can be a client's source.

use std::{
    convert::Infallible,
    future,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Router, body::Body, http::Request, routing::get};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use larkspur_api::{
    Code, Refusal, member_token,
    server::{Limits, Options, Reserved, Server, health_and_reflection},
};
use larkspur_proof::{MemberId, SecretKey, fixtures::Fixture};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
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
    let members = Some(Reserved { committee: committee.clone(), limits: TWO_CONNECTIONS });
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
    assert_eq!(names, [SERVICE, "grpc.health.v1.Health"]);
}
