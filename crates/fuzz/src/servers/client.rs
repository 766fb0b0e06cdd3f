//! The SDK, against members and a ledger that answer anything. It may believe only what is true.

use std::{convert::Infallible, future, sync::LazyLock, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{HeaderMap, HeaderName, HeaderValue, header::CONTENT_TYPE},
};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use larkspur_api::{
    server,
    v1::{self, follow_response::Item, force_response, standing::Proof},
};
use larkspur_client::{Client, Key, Options, Outcome, Standing, Start, Update};
use larkspur_proof::{Height, MemberId, codec::Codec};
use tokio::{net::TcpListener, runtime, time::timeout};

use super::frame;
use crate::{
    Target,
    sample::{SAMPLE, committee},
};

const SUBMIT: u8 = 0;
const LOOKUP: u8 = 1;
const MEMBER_STATUS: u8 = 2;
const FOLLOW: u8 = 3;
const FORCE: u8 = 4;
const STANDING: u8 = 5;
const LEDGER_STATUS: u8 = 6;

/// The first byte chooses a call, and the rest is the body of every answer.
pub const CLIENT: Target = Target {
    name: "client",
    seeds,
    run: |input| {
        let Some((kind, answer)) = input.split_first() else { return false };
        // The SDK waits for a better answer for as long as it is let, which only seeds deserve.
        let is_seed = SEEDS.iter().any(|seed| seed == input);
        let patience = Duration::from_millis(if is_seed { 30_000 } else { 20 });
        let runtime = runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("it can start").block_on(async {
            let client = served_with(kind % 7, Bytes::copy_from_slice(answer)).await;
            timeout(patience, call(&client, kind % 7)).await.unwrap_or(false)
        })
    },
};

static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(seeds);

fn bytes(value: &impl Codec) -> Bytes {
    value.to_bytes().into()
}

fn status() -> v1::MemberStatus {
    v1::MemberStatus {
        fingerprint: bytes(&committee().fingerprint()),
        certified_header: bytes(&SAMPLE.batches[2].certified),
        final_round: bytes(&SAMPLE.inboxes[1].round),
        connected: vec![1, 2],
        ..Default::default()
    }
}

/// Good answers about the transaction that the sample forces.
fn seeds() -> Vec<Vec<u8>> {
    let (batch, round) = (&SAMPLE.batches[1], bytes(&SAMPLE.inboxes[1].round));
    let mut proof = batch.preconfirmation(0).expect("it has an entry");
    proof.transaction = Some(SAMPLE.transactions[3].clone());
    let confirmed = v1::ConfirmedInBatch {
        certified_header: bytes(&batch.certified),
        entries: vec![v1::Confirmed { number: 0, entry: 0, path: bytes(&proof.path) }],
    };
    let feed = SAMPLE.batches.iter().map(|batch| Item::Batch(bytes(batch)));
    let feed = feed.flat_map(|item| frame(&v1::FollowResponse { item: Some(item) })).collect();
    let receipt = force_response::Outcome::Receipt(bytes(&SAMPLE.receipt()));
    let standing = |proof| (STANDING, frame(&v1::Standing { proof: Some(proof) }));
    let answers = [
        (SUBMIT, frame(&v1::SubmitResponse { confirmed: vec![confirmed], refused: Vec::new() })),
        (LOOKUP, frame(&v1::LookupResponse { preconfirmation: bytes(&proof) })),
        (MEMBER_STATUS, frame(&status())),
        (FOLLOW, feed),
        (FORCE, frame(&v1::ForceResponse { outcome: Some(receipt) })),
        standing(Proof::SettlementProof(bytes(&SAMPLE.settlement_proof()))),
        standing(Proof::ForcedProof(bytes(&SAMPLE.forced_proof()))),
        (LEDGER_STATUS, frame(&v1::LedgerStatus { final_round: round, ..Default::default() })),
    ];
    answers.map(|(kind, answer)| [vec![kind], answer].concat()).into()
}

async fn served_with(kind: u8, answer: Bytes) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    // As in `ask`. Accepted sockets inherit it.
    socket2::SockRef::from(&listener).set_linger(Some(Duration::ZERO)).expect("it is a socket");
    let url = format!("http://{}", listener.local_addr().expect("it is bound"));
    let router = Router::new().fallback(async move |request: Request| {
        // Other calls to members start with this one, and go no further unless it is right.
        let is_greeting = kind != MEMBER_STATUS && request.uri().path().ends_with("Member/Status");
        let answer = if is_greeting { frame(&status()).into() } else { answer };
        request.into_body().frame().await;
        let ok = (HeaderName::from_static("grpc-status"), HeaderValue::from_static("0"));
        let trailers = future::ready(Some(Ok::<_, Infallible>(HeaderMap::from_iter([ok]))));
        ([(CONTENT_TYPE, "application/grpc")], Body::new(Full::new(answer).with_trailers(trailers)))
    });
    tokio::spawn(server::serve(listener, router, server::Options::default(), future::pending()));
    let member_urls = committee().ids().map(|member| (member, url.clone())).collect();
    let options = Options { member_urls, ledger_url: Some(url), ..Options::default() };
    Client::new(committee().clone(), options).expect("the URL is good")
}

/// Says whether the client believed the answer.
async fn call(client: &Client, kind: u8) -> bool {
    let transaction = &SAMPLE.transactions[3];
    let (id, key) = (transaction.id(), Key::Id(*transaction.id()));
    let position = match kind {
        SUBMIT => match client.submit(transaction.clone()).await {
            Outcome::Confirmed(proof) => Some(proof.position()),
            _ => None,
        },
        LOOKUP => client.lookup(key).await.ok().flatten().map(|proof| proof.position()),
        FORCE => client.force(transaction).await.ok().map(|forced| forced.position()),
        STANDING => {
            client.ledger_standing(key).await.ok().flatten().as_ref().map(Standing::position)
        }
        MEMBER_STATUS => return client.member_status(MemberId(0)).await.is_ok(),
        FOLLOW => return follows(client).await,
        _ => return client.ledger_status().await.is_ok(),
    };
    position.inspect(|&position| SAMPLE.assert_placed(id, position)).is_some()
}

async fn follows(client: &Client) -> bool {
    let mut feed = client.follow(Start::Height(Height(1)));
    for expected in &SAMPLE.batches {
        let Ok(Update::Batch(batch)) = feed.next().await else { return false };
        assert_eq!(batch.header(), expected.header());
    }
    true
}
