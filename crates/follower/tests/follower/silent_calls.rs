//! A proxy before the ledger loses one streaming call, while it passes on pings and all other calls.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use axum::{Router, body::Body, extract::Request};
use futures::{StreamExt, future::join_all, stream};
use larkspur_client::{Client, Options, Start, Update};
use larkspur_ledger::StandIn;
use larkspur_proof::{Height, Round};
use tokio::net::TcpListener;
use tonic::codegen::Service;

use crate::stage::{Stage, eventually};

/// Gives `reader` the URL of a proxy that passes on no message of this call of `method`, counted from 0.
async fn read_despite(
    stage: &Stage,
    method: &'static str,
    call: usize,
    reader: impl AsyncFn(&str),
) {
    let mut channel = larkspur_api::channel(&stage.committee.file().ledger.url).unwrap();
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let proxy = Router::new().fallback(move |request: Request| async move {
        let is_lost =
            request.uri().path().ends_with(method) && counted.fetch_add(1, SeqCst) == call;
        std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        let answer = channel.call(request.map(tonic::body::Body::new)).await.unwrap();
        let silence = Body::from_stream(stream::pending::<std::io::Result<Vec<u8>>>());
        answer.map(|body| if is_lost { silence } else { Body::new(body) })
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, proxy).into_future());
    let read = async || {
        reader(&url).await;
        Some(())
    };
    eventually(&format!("it gets past call {call} of {method}"), read).await;
    assert!(calls.load(SeqCst) > call, "call {call} of {method} was never made");
}

fn client(stage: &Stage, url: &str) -> Client {
    let options = Options { ledger_url: Some(url.into()), ..Options::default() };
    Client::new(stage.committee.clone(), options).unwrap()
}

#[tokio::test]
async fn a_node_reads_rounds_again_after_a_silent_call() {
    let (stage, _) = Stage::new().await;
    let reader = async |url: &str| {
        let mut rounds = StandIn::new(url, stage.committee.clone()).unwrap().rounds(Round(1));
        assert_eq!(rounds.next().await.unwrap().round.header.round, Round(1));
    };
    read_despite(&stage, "/Rounds", 0, reader).await;
}

#[tokio::test]
async fn a_client_reads_rounds_again_after_a_silent_call() {
    let (stage, _) = Stage::new().await;
    let reader = async |url: &str| {
        let mut rounds = client(&stage, url).rounds(Round(1));
        assert_eq!(rounds.next().await.unwrap().round.header.round, Round(1));
    };
    read_despite(&stage, "/Rounds", 0, reader).await;
}

/// Its three calls are for the first header, the other headers, and the batches.
#[tokio::test]
async fn a_settled_feed_goes_on_after_a_silent_call() {
    let (stage, mut chain) = Stage::new().await;
    stage.settle(chain.add(0..1).add(1..2).add(2..3)).await;
    let reader = async |url: &str| {
        let mut feed = client(&stage, url).follow_settled(Start::Height(Height(1)));
        let mut batches = Vec::new();
        while batches.len() < chain.batches.len() {
            if let Update::Batch(batch) = feed.next().await.unwrap() {
                batches.push(batch);
            }
        }
        assert_eq!(batches, chain.batches);
    };
    join_all((0..3).map(|call| read_despite(&stage, "/Follow", call, &reader))).await;
}
