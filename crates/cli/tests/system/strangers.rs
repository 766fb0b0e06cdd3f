//! Anonymous clients that try to exhaust a member or the ledger, from one address or from many.
//!
//! Linux gives every address in 127/8 to the loopback device, so each can be a client's source.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{convert::Infallible, fs, net::Ipv4Addr, time::Duration};

use axum::{body::Bytes, http::Request};
use futures::{StreamExt, future::join_all, stream};
use larkspur_api::{
    Code, Refusal,
    v1::{self, ledger_client::LedgerClient, member_client::MemberClient},
};
use larkspur_harness::{cluster::Options, faults::Action};
use larkspur_proof::{MemberId, Transaction};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep},
};
use tonic::transport::{Channel, Endpoint};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tower::ServiceExt;

use crate::stage::{POLL, Stage, committee_of, until, within};

const POST: &str = "/larkspur.v1.Ledger/Post";
const FORCE: &str = "/larkspur.v1.Ledger/Force";
const SUBMIT: &str = "/larkspur.v1.Member/Submit";
/// The most calls that a server allows on one connection.
const CALLS_PER_CONNECTION: usize = 256;

/// A new connection from the stranger with this number.
fn connect(url: &str, stranger: u32) -> Channel {
    let source = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + stranger);
    let endpoint =
        Endpoint::from_shared(url.to_owned()).unwrap().local_address(Some(source.into()));
    // Pings keep the server from closing it as idle.
    endpoint
        .http2_keep_alive_interval(Duration::from_secs(10))
        .keep_alive_while_idle(true)
        .connect_lazy()
}

fn ledger_url(stage: &Stage) -> String {
    stage.cluster.committee().file().ledger.url.clone()
}

fn member_url(stage: &Stage) -> String {
    stage.cluster.committee().file().members[0].url.clone()
}

/// Keeps `calls` calls open that send `start` and then nothing, and reopens any that ends.
fn hold_calls(url: &str, stranger: u32, path: &str, calls: usize, start: &[u8]) -> JoinSet<()> {
    let (mut tasks, start) = (JoinSet::new(), Bytes::copy_from_slice(start));
    for calls in Vec::from_iter(0..calls).chunks(CALLS_PER_CONNECTION) {
        let channel = connect(url, stranger);
        for _ in calls {
            let (channel, start, uri) = (channel.clone(), start.clone(), format!("{url}{path}"));
            tasks.spawn(async move {
                loop {
                    // The last byte comes later, so that it lands in whatever has been allocated.
                    let first = start.slice(..start.len().saturating_sub(1));
                    let last = start.slice(first.len()..);
                    let last = async { (sleep(Duration::from_millis(300)).await, last).1 };
                    let chunks = stream::iter([first]).chain(stream::once(last));
                    let chunks = chunks.chain(stream::pending()).map(Ok::<_, Infallible>);
                    let body = tonic::body::Body::new(axum::body::Body::from_stream(chunks));
                    let request = Request::post(&uri).header("content-type", "application/grpc");
                    if let Ok(response) = channel.clone().oneshot(request.body(body).unwrap()).await
                    {
                        let body = axum::body::Body::new(response.into_body());
                        _ = axum::body::to_bytes(body, usize::MAX).await;
                    }
                    sleep(Duration::from_millis(200)).await;
                }
            });
        }
    }
    tasks
}

/// The virtual and the resident size, in MiB, of the process whose arguments include `word`.
fn memory_mib(stage: &Stage, word: &str) -> [u64; 2] {
    let dir = stage.cluster.layout().dir().display().to_string();
    let process = fs::read_dir("/proc").unwrap().flatten().find(|process| {
        let arguments = fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
        arguments.contains(&format!("{dir}/")) && arguments.contains(word)
    });
    let status = fs::read_to_string(process.unwrap().path().join("status")).unwrap();
    ["VmSize:", "VmRSS:"].map(|key| {
        let kib = status.lines().find_map(|line| line.strip_prefix(key)).unwrap();
        kib.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    })
}

async fn force(channel: &Channel, transaction: &Transaction) -> Result<(), Code> {
    let request = v1::ForceRequest { transaction: transaction.bytes().clone() };
    let forced = LedgerClient::new(channel.clone()).force(request).await;
    forced.map(drop).map_err(|status| Refusal::from(status).code)
}

/// Each attack claims 4 GiB or more. Whether claimed memory becomes resident depends on the
/// kernel's use of huge pages, so the virtual size is checked too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn memory_follows_the_bytes_received_and_not_the_length_claimed() {
    let stage = Stage::start_with_cores(committee_of(4)).await;
    for (process, url, path, claimed) in [
        ("member-0/", member_url(&stage), SUBMIT, 1u32 << 20),
        ("\0ledger\0", ledger_url(&stage), FORCE, 17 << 20),
        ("\0ledger\0", ledger_url(&stage), POST, 17 << 20),
    ] {
        let before = memory_mib(&stage, process);
        let start = [&[0][..], &claimed.to_be_bytes(), &[10]].concat();
        let (_calls, began) = (hold_calls(&url, 0, path, 4_096, &start), Instant::now());
        while began.elapsed() < Duration::from_secs(3) {
            let [virtual_mib, resident_mib] = memory_mib(&stage, process);
            assert!(virtual_mib < before[0] + 2_560, "{path}: {virtual_mib} after {before:?}");
            assert!(resident_mib < before[1] + 512, "{path}: {resident_mib} after {before:?}");
            sleep(POLL).await;
        }
    }
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sixteen_addresses_with_idle_calls_stop_neither_settlement_nor_forcing() {
    let stage = Stage::start_with_cores(committee_of(4)).await;
    let url = ledger_url(&stage);
    for (path, calls) in [(POST, 48), (FORCE, 1_024)] {
        let hold = |stranger| hold_calls(&url, stranger, path, calls, &[]);
        let _calls = Vec::from_iter((0..16).map(hold));
        for _ in 0..4 {
            let height = stage.till.confirm(1).await[0].certified.header().height;
            let settled = stage.round_once("it settles", |round| round.settled_height >= height);
            // Each idle call used to last 30 s, after which an honest one could slip in.
            tokio::time::timeout(Duration::from_secs(25), settled).await.expect(path);
            assert_eq!(force(&connect(&url, 16), &stage.till.sign(1, 10)[0]).await, Ok(()));
        }
    }
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn addresses_that_take_all_they_can_of_the_inbox_leave_room_for_a_newcomer() {
    // No round closes during the test.
    let stage =
        Stage::start_with_cores(Options { round: Duration::from_secs(600), ..committee_of(4) })
            .await;
    let url = ledger_url(&stage);
    for stranger in 0..16 {
        let channel = connect(&url, stranger);
        for payload_bytes in [65_536, 4_096, 256, 0] {
            let refusal = loop {
                if let Err(code) = force(&channel, &stage.till.sign(1, payload_bytes)[0]).await {
                    break code;
                }
            };
            assert_eq!(refusal, Code::InboxFull);
        }
        let newcomer = connect(&url, 100 + stranger);
        assert_eq!(force(&newcomer, &stage.till.sign(1, 4_096)[0]).await, Ok(()), "{stranger}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn addresses_that_take_every_feed_make_way_for_a_newcomer() {
    let stage = Stage::start_with_cores(committee_of(4)).await;
    let (member, ledger) = (member_url(&stage), ledger_url(&stage));
    for url in [&member, &ledger] {
        let open = async |channel: Channel| {
            let request = v1::FollowRequest::of(None, true);
            match url == &member {
                true => MemberClient::new(channel).follow(request).await,
                false => LedgerClient::new(channel).follow(request).await,
            }
        };
        let mut feeds = Vec::new();
        for stranger in 0..16 {
            let (channel, before) = (connect(url, stranger), feeds.len());
            while let Ok(feed) = open(channel.clone()).await {
                feeds.push(feed.into_inner());
            }
            assert!(feeds.len() >= before + 4, "{url} kept stranger {stranger} from its share");
        }
        let endings = feeds.into_iter().map(|feed| {
            Box::pin(async { feed.filter_map(async |item| item.err()).boxed().next().await })
        });
        let ending = within("a feed ends", futures::future::select_all(endings)).await.0;
        assert_eq!(Refusal::from(ending.unwrap()).code, Code::Overloaded);
    }
    stage.finish().await;
}

#[tokio::test]
async fn a_member_and_the_ledger_answer_a_grpc_health_probe() {
    let stage = Stage::start_with_cores(committee_of(4)).await;
    for url in [member_url(&stage), ledger_url(&stage)] {
        until("it says SERVING", async || {
            let mut client = HealthClient::new(connect(&url, 0));
            let answer = client.check(HealthCheckRequest::default()).await.unwrap();
            answer.get_ref().status() == ServingStatus::Serving
        })
        .await;
    }
}

/// Fair shares cannot help here, as there are as many addresses as feeds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_follows_the_ledger_while_the_public_holds_every_feed_of_rounds() {
    let (mut stage, member) = (Stage::start_with_cores(committee_of(4)).await, MemberId(1));
    let url = ledger_url(&stage);
    stage.hit(Action::Kill, member).await;
    let open = async |stranger| {
        let request = v1::RoundsRequest { from_round: u64::MAX };
        LedgerClient::new(connect(&url, stranger)).rounds(request).await
    };
    let _feeds = join_all((0..600).map(open)).await;
    let mut late = Vec::new();
    until("the public's feeds are all taken", async || {
        late.push(open(600 + late.len() as u32).await);
        late.last().unwrap().is_err()
    })
    .await;
    let closed = stage.round().await.round;
    stage.hit(Action::Restart, member).await;
    let has_newer = |status: &larkspur_client::MemberStatus| {
        status.final_round.as_ref().is_some_and(|round| round.header.round > closed)
    };
    stage.status_once(member, "learns of a newer round", has_newer).await;
}

/// The HTTP/2 library warns of each answer to a PING that it never sent.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_cannot_fill_the_log() {
    let stage = Stage::start_with_cores(committee_of(4)).await;
    let url = member_url(&stage);
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let answers = b"\0\0\x08\x06\x01\0\0\0\0unwanted".repeat(2_000);
    socket.write_all(&[&start[..], &answers].concat()).await.unwrap();
    socket.shutdown().await.unwrap();
    within("the member has read them", socket.read_to_end(&mut Vec::new())).await.unwrap();
    let lines = stage.log(MemberId(0)).lines().count();
    assert!(lines < 1_000, "{lines} lines");
    stage.finish().await;
}
