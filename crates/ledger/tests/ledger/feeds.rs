//! The feeds of rounds and of the settled log.

use futures::{StreamExt, TryStreamExt};
use larkspur_api::{
    Code,
    v1::{self, follow_request::From, follow_response::Item},
};
use larkspur_ledger::StandIn;
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};

use crate::support::*;

async fn follow(ledger: &TestLedger, from: Option<From>) -> tonic::Streaming<v1::FollowResponse> {
    let request = v1::FollowRequest::of(from, true);
    ledger.client().follow(request).await.unwrap().into_inner()
}

async fn next(feed: &mut tonic::Streaming<v1::FollowResponse>) -> String {
    match feed.message().await.unwrap().unwrap().item.unwrap() {
        Item::FinalRound(bytes) => {
            format!("round {}", FinalRound::from_bytes(bytes).unwrap().header.round)
        }
        Item::CertifiedHeader(bytes) => {
            format!("header {}", CertifiedHeader::from_bytes(bytes).unwrap().header.height)
        }
        Item::Batch(_) => "a batch".to_owned(),
        Item::BatchPart(_) => "a part".to_owned(),
    }
}

#[tokio::test]
async fn the_log_feed_starts_anywhere_and_shows_only_what_is_settled() {
    let ledger = TestLedger::new();
    let ([a, b, c], mut log) = (ledger.transactions(), ledger.fixture.log());
    let mut batches =
        vec![log.append(10, vec![a]), log.append(20, vec![]), log.append(30, vec![b])];
    ledger.post(&batches.iter().collect::<Vec<_>>()).await.unwrap();
    let first = ledger.close().await;
    batches.extend([log.absorb(40, &first, vec![]), log.append(50, vec![c])]);
    ledger.post(&[&batches[3], &batches[4]]).await.unwrap();

    let mut newest = follow(&ledger, None).await;
    let mut settled = follow(&ledger, Some(From::Position(at(0, 1).into()))).await;
    let mut beyond = follow(&ledger, Some(From::Position(at(0, 9).into()))).await;
    assert_eq!([next(&mut newest).await, next(&mut newest).await], ["round 1", "header 3"]);
    assert_eq!([next(&mut settled).await, next(&mut settled).await], ["round 1", "header 3"]);
    assert_eq!(next(&mut beyond).await, "round 1");
    ledger.close().await;
    assert_eq!([next(&mut newest).await, next(&mut newest).await], ["round 2", "header 4"]);
    assert_eq!([next(&mut beyond).await, next(&mut beyond).await], ["round 2", "header 4"]);
}

#[tokio::test]
async fn a_read_ends_at_its_count_or_at_the_settled_head() {
    let ledger = TestLedger::new();
    let mut log = ledger.fixture.log();
    let batches = [10, 20, 30, 40].map(|log_time_ms| log.append(log_time_ms, vec![]));
    ledger.post(&[&batches[0], &batches[1], &batches[2]]).await.unwrap();
    ledger.close().await;
    ledger.post(&[&batches[3]]).await.unwrap();

    let stretches = [(1, 2, 0..2), (2, u32::MAX, 1..3), (4, 1, 0..0), (u64::MAX, 9, 0..0)];
    for (from_height, count, expected) in stretches {
        let call = ledger.client().read(v1::ReadRequest { from_height, count }).await.unwrap();
        let decode = |read: v1::ReadResponse| Batch::from_bytes(read.batch).unwrap();
        let served: Vec<_> = call.into_inner().map_ok(decode).try_collect().await.unwrap();
        assert_eq!(served, batches[expected]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_round_feed_outlasts_a_restart_without_a_gap() {
    let mut ledger = TestLedger::new();
    let mut rounds = ledger.base().rounds(Round(1));
    let first = ledger.close().await;
    assert_eq!(rounds.next().await, Some(first));
    ledger.restart();
    let later = [ledger.close().await, ledger.close().await];
    assert_eq!(rounds.take(2).collect::<Vec<_>>().await, later);
}

#[tokio::test]
async fn the_publics_feeds_are_bounded_and_a_member_catches_up_regardless() {
    let ledger = TestLedger::new();
    let (mut client, mut feeds) = (ledger.client(), Vec::new());
    let refusal = loop {
        match client.follow(v1::FollowRequest::default()).await {
            Ok(feed) => feeds.push(feed),
            Err(status) => break code(status),
        }
    };
    assert_eq!((refusal, feeds.len()), (Code::Overloaded, 128));
    let member = ledger.base().authenticated(MemberId(1), SecretKey::from_seed(&Fixture::seed(1)));
    let catch_up = async |base: StandIn| {
        let batches = base.unverified_batches(Height(1), 1).try_collect::<Vec<_>>().await;
        batches.map_err(|refusal| refusal.code)
    };
    assert_eq!(catch_up(ledger.base()).await, Err(Code::Overloaded));
    assert_eq!(catch_up(member).await, Ok(Vec::new()));
    drop(feeds);
    let admitted = async || client.follow(v1::FollowRequest::default()).await.is_ok();
    eventually("a follower is admitted again", admitted).await;
}

#[tokio::test]
async fn a_feed_with_a_stride_has_every_round_and_only_its_own_batches() {
    let ledger = TestLedger::new();
    let mut log = ledger.fixture.log();
    let batches: Vec<_> = (1..=6).map(|time_ms| log.append(time_ms, vec![])).collect();
    ledger.post(&batches.iter().collect::<Vec<_>>()).await.unwrap();
    ledger.close().await;
    let request = v1::FollowRequest { from: Some(From::Height(2)), headers_only: true, stride: 3 };
    let mut feed = ledger.client().follow(request).await.unwrap().into_inner();
    for expected in ["round 1", "header 2", "header 5"] {
        assert_eq!(next(&mut feed).await, expected);
    }
    ledger.close().await;
    assert_eq!(next(&mut feed).await, "round 2");
}
