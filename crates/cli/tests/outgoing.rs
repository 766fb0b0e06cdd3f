//! Our HTTP clients, against Ethereum nodes and object stores that misbehave. All are on loopback.

use std::{
    fs,
    net::SocketAddr,
    num::NonZero,
    path::Path,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc::sync_channel,
    },
    time::{Duration, Instant},
};

use axum::{
    Router,
    http::StatusCode,
    response::{IntoResponse, Redirect},
};
use larkspur_api::dial::{self, NameServer};
use larkspur_ethereum::{Ethereum, contract_for};
use larkspur_proof::{Committee, fixtures::Fixture};
use tokio::{net::TcpListener, process::Command, runtime, task::spawn_blocking, time::timeout};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::aws_lc_rs},
};

/// Only something that is stuck takes this long. A call to an Ethereum node is given up after 20 s.
const TIMEOUT: Duration = Duration::from_secs(90);

/// A network whose members and ledger are all at `address`.
fn on_ethereum(address: SocketAddr) -> Fixture {
    let (fixture, url) = (Fixture::new(4), format!("http://{address}"));
    let mut file = fixture.committee.file().clone();
    file.members.iter_mut().for_each(|it| it.url = url.clone());
    file.ledger.url = url;
    let fixture = Fixture { committee: Committee::new(file).unwrap().into(), ..fixture }.on_chain();
    fixture.with_contract(contract_for(
        &fixture.committee,
        NonZero::<u32>::MIN,
        NonZero::<u32>::MIN,
    ))
}

fn larkspur(dir: &Path, fixture: &Fixture, arguments: &str) -> Command {
    fs::write(dir.join("committee.json"), fixture.json()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.args(arguments.split_whitespace()).current_dir(dir).kill_on_drop(true);
    command.env_clear().env("LARKSPUR_COMMITTEE", "committee.json").stdout(Stdio::null());
    command
}

/// Gives one answer to every request, and counts them.
async fn serve(
    answer: impl IntoResponse + Clone + Send + Sync + 'static,
) -> (SocketAddr, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, requests) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
    let counted = requests.clone();
    let router = Router::new().fallback(async move || {
        counted.fetch_add(1, SeqCst);
        answer
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    (address, requests)
}

/// A member has two such threads for its peers' reads, so a slow look-up must not take one.
#[test]
fn the_name_of_an_ethereum_node_is_looked_up_without_a_blocking_thread() {
    let runtime =
        runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let (_release, released) = sync_channel::<()>(0);
        spawn_blocking(move || released.recv());
        let (address, requests) = serve(StatusCode::FORBIDDEN).await;
        let url = format!("http://localhost:{}", address.port());
        let error =
            Ethereum::new(&url, on_ethereum(address).committee).unwrap().check().await.unwrap_err();
        assert!(requests.load(SeqCst) > 0, "{error}");
    });
}

/// The server offers HTTP/2, keeps its connections up, and answers nothing.
#[tokio::test]
async fn a_stalled_connection_to_an_ethereum_node_is_given_up() {
    let (dir, listener) =
        (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(dir.path().join("roots"), made.cert.pem()).unwrap();
    let key = made.signing_key.serialize_der().try_into().unwrap();
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut config = config.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let acceptor = TlsAcceptor::from(Arc::new(config));

    let fixture = on_ethereum(serve(StatusCode::FORBIDDEN).await.0);
    let arguments = format!(
        "follower --data follower --listen 127.0.0.1:0 --max-connections 9 --ethereum-url https://{}",
        listener.local_addr().unwrap()
    );
    let mut follower =
        larkspur(dir.path(), &fixture, &arguments).env("SSL_CERT_FILE", "roots").spawn().unwrap();
    let (mut stalled, mut first_at) = (Vec::new(), None);
    let connects_again = async {
        loop {
            stalled.push(acceptor.accept(listener.accept().await.unwrap().0).await.unwrap());
            // The first calls are made together, each on a connection of its own.
            if first_at.get_or_insert_with(Instant::now).elapsed() > Duration::from_secs(10) {
                break;
            }
        }
    };
    tokio::select! {
        ended = timeout(TIMEOUT, connects_again) => ended.expect("it keeps the stalled connection"),
        status = follower.wait() => panic!("the follower has stopped: {status:?}"),
    }
}

#[tokio::test]
async fn an_object_store_cannot_redirect_its_client_and_no_variable_names_a_proxy() {
    let dir = tempfile::tempdir().unwrap();
    for names_a_proxy in [false, true] {
        let (elsewhere, strays) = serve(StatusCode::NOT_FOUND).await;
        let (store, requests) = serve(Redirect::temporary(&format!("http://{elsewhere}/"))).await;
        let mut verify = larkspur(dir.path(), &Fixture::new(4), "archive verify s3://log --to 64");
        verify.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")]);
        verify.env("AWS_ENDPOINT_URL", format!("http://{store}"));
        verify.envs(names_a_proxy.then(|| ("http_proxy", format!("http://{elsewhere}"))));
        let status = timeout(TIMEOUT, verify.status()).await.unwrap().unwrap();
        assert_eq!(strays.load(SeqCst), 0, "a request went elsewhere");
        assert!(requests.load(SeqCst) > 0);
        assert_eq!(status.code(), Some(1));
    }
}

/// It is one test, as a process has one set of name servers.
#[tokio::test]
async fn a_slow_name_is_waited_for_and_an_address_that_hangs_does_not_hide_the_next() {
    let slow = NameServer::taking(Duration::from_millis(1_250)).await;
    let fast = NameServer::start().await;
    dial::set_name_servers(vec![fast.address, slow.address]);
    let port = serve(StatusCode::OK).await.0.port();
    let _hung = TcpListener::bind(("127.0.0.46", port)).await.unwrap();
    slow.set("slow.test", &["127.0.0.1"]);
    fast.set("balanced.test", &["127.0.0.46", "127.0.0.1"]);

    let client = larkspur_http::client("http", TIMEOUT).unwrap();
    client.get(format!("http://slow.test:{port}")).send().await.expect("it gave up on the name");
    let client = larkspur_http::client("http", Duration::from_secs(1)).unwrap();
    let url = format!("http://balanced.test:{port}");
    let answered = async { while client.get(&url).send().await.is_err() {} };
    timeout(TIMEOUT / 3, answered).await.expect("it keeps to the address that hangs");
}
