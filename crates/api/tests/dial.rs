//! Dialling by name. Every name server and every address here is on loopback.

use std::{
    future, io,
    net::{SocketAddr, UdpSocket},
    sync::LazyLock,
    time::Duration,
};

use axum::Router;
use larkspur_api::{
    Code, Refusal,
    dial::{self, NameServer, first_to_connect},
    member_client, server, v1,
};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    time::{sleep, timeout},
};

/// Only something that is stuck takes this long.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The process's name servers: a dead one, one that knows no name, and then the one that is returned.
fn names() -> NameServer {
    static SERVERS: LazyLock<(NameServer, UdpSocket, Runtime)> = LazyLock::new(|| {
        let start = || {
            let (runtime, dead) =
                (Runtime::new().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
            let [ignorant, server] = [(); 2].map(|()| runtime.block_on(NameServer::start()));
            dial::set_name_servers(vec![
                dead.local_addr().unwrap(),
                ignorant.address,
                server.address,
            ]);
            (server, dead, runtime)
        };
        std::thread::spawn(start).join().unwrap()
    });
    SERVERS.0.clone()
}

/// The address that would be dialled first.
async fn chosen(address: &str, turn: usize) -> io::Result<String> {
    first_to_connect(address, turn, async |it: SocketAddr| Ok(it.to_string())).await
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, polling).await.unwrap();
}

/// A server that refuses every call as `not_found`, which shows that it was reached.
async fn serve() -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    let refuse = async || tonic::Status::from(Code::NotFound).into_http::<axum::body::Body>();
    let router = Router::new().fallback(refuse);
    tokio::spawn(server::serve(listener, router, Default::default(), future::pending()));
    port
}

async fn call(url: &str) -> Refusal {
    member_client(url).unwrap().status(v1::StatusRequest {}).await.unwrap_err().into()
}

#[test]
fn a_channel_connects_by_name_while_every_blocking_thread_is_busy() {
    names().set("busy.test", &["127.0.0.1"]);
    let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let (_release, released) = std::sync::mpsc::sync_channel::<()>(0);
        tokio::task::spawn_blocking(move || released.recv());
        let url = format!("http://busy.test:{}", serve().await);
        until(async || call(&url).await.code == Code::NotFound).await;
    });
}

#[tokio::test]
async fn the_last_good_answer_is_used_until_another_comes() {
    names().set("moving.test", &["127.0.0.2"]);
    until(async || chosen("moving.test:7", 0).await.is_ok()).await;
    names().silence("moving.test");
    until(async || {
        assert_eq!(chosen("moving.test:7", 0).await.unwrap(), "127.0.0.2:7");
        names().ignored("moving.test") > 0
    })
    .await;
    assert_eq!(chosen("moving.test:7", 0).await.unwrap(), "127.0.0.2:7");
    names().set("moving.test", &["127.0.0.3"]);
    until(async || chosen("moving.test:7", 0).await.unwrap() == "127.0.0.3:7").await;
}

#[tokio::test]
async fn an_answer_that_comes_after_its_caller_has_gone_serves_the_next() {
    names().silence("late.test");
    let refusal = call("http://late.test:7").await;
    assert_eq!(refusal.message, "cannot look up late.test: no name server has answered");
    names().set("late.test", &["127.0.0.2"]);
    // None of these waits for an answer.
    until(async || matches!(timeout(Duration::ZERO, chosen("late.test:7", 0)).await, Ok(Ok(_))))
        .await;
}

#[tokio::test]
async fn every_address_is_tried_and_each_turn_begins_at_another() {
    names().set("many.test", &["127.0.0.2", "127.0.0.3", "127.0.0.4", "::1"]);
    until(async || chosen("many.test:7", 0).await.is_ok()).await;
    for (turn, first) in ["127.0.0.2:7", "[::1]:7", "127.0.0.3:7", "127.0.0.4:7"].iter().enumerate()
    {
        assert_eq!(chosen("many.test:7", turn).await.unwrap(), *first);
    }
    let only_the_last_works = async |address: SocketAddr| match &*address.to_string() {
        "127.0.0.4:7" => Ok(()),
        "[::1]:7" => Err(io::ErrorKind::NetworkUnreachable.into()),
        _ => future::pending().await,
    };
    let connecting = first_to_connect("many.test:7", 0, only_the_last_works);
    timeout(TIMEOUT, connecting).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_failure_names_each_address_and_its_cause() {
    names().set("closed.test", &["127.0.0.2", "127.0.0.3"]);
    let (port, failed) = (serve().await, async |address: &str| {
        first_to_connect(address, 0, TcpStream::connect).await.unwrap_err().to_string()
    });
    until(async || chosen("closed.test:7", 0).await.is_ok()).await;
    let said = failed(&format!("closed.test:{port}")).await;
    for ip in ["127.0.0.2", "127.0.0.3"] {
        assert!(said.contains(&format!("{ip}:{port}: Connection refused")), "{said}");
    }
    assert_eq!(failed("closed.test").await, "\"closed.test\" is not like host:port");
}

#[tokio::test]
async fn localhost_needs_no_name_server() {
    names().silence("localhost");
    assert_eq!(call(&format!("http://localhost:{}", serve().await)).await.code, Code::NotFound);
    assert_eq!(names().ignored("localhost"), 0);
}
