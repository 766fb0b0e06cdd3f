//! A stream has heartbeats only if it asks, is owed an answer, and its member is in touch.

use std::time::Duration;

use larkspur_api::{HEARTBEAT_INTERVAL, HEARTBEATS_HEADER, v1};
use larkspur_proof::{MemberId, Transaction};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};
use tonic::Streaming;

use crate::rig::{Rig, soon};

type Call = (mpsc::Sender<v1::SubmitRequest>, Streaming<v1::SubmitResponse>);

async fn submit(rig: &Rig, transaction: &Transaction, wants_heartbeats: bool) -> Call {
    let (requests, mut queued) = mpsc::channel(1);
    requests.send(v1::SubmitRequest::of(vec![transaction.bytes().clone()])).await.unwrap();
    let mut call = tonic::Request::new(futures::stream::poll_fn(move |it| queued.poll_recv(it)));
    if wants_heartbeats {
        call.metadata_mut().insert(HEARTBEATS_HEADER, "1".parse().unwrap());
    }
    (requests, rig.client().submit(call).await.unwrap().into_inner())
}

async fn is_quiet((_, responses): &mut Call) -> bool {
    timeout(5 * HEARTBEAT_INTERVAL, responses.message()).await.is_err()
}

#[tokio::test]
async fn only_a_member_that_hears_f_peers_sends_heartbeats_and_only_while_it_owes_an_answer() {
    let mut rig = Rig::with(7, |_| ());
    let sent = rig.transactions(2);
    let mut asking = submit(&rig, &sent[0], true).await;
    let mut plain = submit(&rig, &sent[1], false).await;
    rig.take(2).await;
    // Dated ahead, so that it lasts for the whole test.
    let lasting = Instant::now() + Duration::from_secs(3_600);
    rig.gateway.heard_from(MemberId(0), lasting);
    rig.gateway.heard_from(MemberId(1), Instant::now() - Duration::from_millis(100));
    assert!(is_quiet(&mut asking).await);

    let began = Instant::now();
    rig.gateway.heard_from(MemberId(1), lasting);
    for _ in 0..3 {
        assert_eq!(soon(asking.1.message()).await.unwrap(), Some(v1::SubmitResponse::default()));
    }
    assert!(began.elapsed() >= 2 * HEARTBEAT_INTERVAL);
    assert!(is_quiet(&mut plain).await);

    rig.certify(&sent);
    while soon(asking.1.message()).await.unwrap().unwrap().confirmed.is_empty() {}
    assert!(is_quiet(&mut asking).await);
}
