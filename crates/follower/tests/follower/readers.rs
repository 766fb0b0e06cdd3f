//! What a follower serves to its readers, and whom it reads from.

use std::time::{Duration, SystemTime};

use larkspur_api::{Code, Refusal, v1};
use larkspur_chain::{ChainState, RecoveryNonce};
use larkspur_client::{Client, IN_SYNC_WITHIN, Options, Start, Update};
use larkspur_follower::{Begin, Config, Follower, Role, Upstream};
use larkspur_proof::{Batch, Height, Preconfirmation, Tc, TransactionDraft, Via, codec::Codec};
use serde_json::Value;
use tokio::{net::TcpListener, time::timeout};

use crate::stage::{Chain, Stage, eventually};

async fn follower_stage() -> (Stage, Chain) {
    let (mut stage, chain) = Stage::new().await;
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);
    (stage, chain)
}

/// Reads `count` batches from height 1, from the follower at `url`.
async fn read(stage: &Stage, url: String, count: usize) -> Vec<Batch> {
    let options = Options { follower_urls: vec![url], ..Options::default() };
    let client = Client::new(stage.committee.clone(), options).unwrap();
    let (mut feed, mut batches) = (client.follow(Start::Height(Height(1))), Vec::new());
    while batches.len() < count {
        let update = timeout(Duration::from_secs(90), feed.next()).await.unwrap();
        if let Update::Batch(batch) = update.unwrap() {
            batches.push(batch);
        }
    }
    batches
}

async fn open_feed(stage: &Stage) -> Result<tonic::Streaming<v1::FollowResponse>, Refusal> {
    let from = Some(v1::follow_request::From::Height(1));
    let mut follower = larkspur_api::member_client(&stage.url()).unwrap();
    Ok(follower.follow(v1::FollowRequest::of(from, false)).await?.into_inner())
}

async fn get(stage: &Stage, path: &str) -> Value {
    serde_json::from_slice(&stage.http(&format!("GET {path}"), b"").await.1).unwrap()
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test]
async fn it_serves_its_log_again_after_a_restart_and_takes_no_transactions() {
    let (mut stage, mut ours) = follower_stage().await;
    stage.serve(0..4, ours.add(0..2).add(2..4));
    stage.start();
    stage.until_height(Height(2)).await;
    stage.start();
    stage.serve(0..4, ours.add(4..5));
    assert_eq!(read(&stage, stage.url(), 3).await, ours.batches);

    let expected = ours.confirmed(2);
    let found = get(&stage, &format!("/v1/transactions/{}", expected.id)).await;
    let found = larkspur_api::json::from_base64(found["preconfirmation"].as_str().unwrap());
    let found = Preconfirmation::from_bytes(found.unwrap()).unwrap();
    assert_eq!(found.verify(&stage.committee), Ok(expected.position()));
    assert!(stage.http("GET /", b"").await.1.starts_with(b"<!doctype html>"));

    for request in ["POST /v1/transactions", "POST /v1/submissions"] {
        let (_, body) = stage.http(request, b"").await;
        assert_eq!(serde_json::from_slice::<Value>(&body).unwrap()["code"], "read_only");
    }
}

/// Its newest batch is ahead of its clock, as if that were slow.
#[tokio::test]
async fn it_is_not_in_sync_while_a_source_proves_that_it_is_behind() {
    let (mut stage, mut ours) = follower_stage().await;
    ours.log.last.log_time_ms = now_ms() + 3_600_000;
    stage.serve(0..4, ours.add(0..0));
    stage.start();
    stage.until_status("refusing", Value::Null).await;
    for _ in 0..10 {
        ours.add(0..0);
    }
    // A feed that is already open would bring it the batches.
    stage.until_height(Height(1)).await;
    stage.stop();
    stage.show(0..4, &ours);
    stage.start();
    stage.until_status("staleness_ms", 10_000.into()).await;
    assert_eq!(stage.http("GET /readyz", b"").await.0, 503);
}

#[tokio::test]
async fn a_follower_follows_a_follower() {
    let (mut stage, mut ours) = follower_stage().await;
    stage.serve(0..4, ours.add(0..2).add(2..4));
    stage.start();
    stage.until_height(Height(2)).await;
    // The members now refuse feeds, so the first follower is the only source.
    stage.show(0..4, &ours);

    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await);
    let (listener, upstream) = (listener.unwrap(), Upstream::Servers(vec![stage.url()]));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let config = Config { upstream, ..Config::new(stage.committee.clone(), dir.path().into()) };
    tokio::spawn(Follower::open(config, &larkspur_ledger::StandInBackend).unwrap().run(listener));
    assert_eq!(read(&stage, url.clone(), 2).await, ours.batches);
    stage.serve(0..4, ours.add(4..5));
    assert_eq!(read(&stage, url, 3).await, ours.batches);
}

#[tokio::test]
async fn a_follower_of_the_ledger_holds_only_what_is_settled() {
    let (mut stage, mut ours) = follower_stage().await;
    stage.config.upstream = Upstream::Ledger;
    stage.settle(ours.add(0..2)).await;
    stage.serve(0..4, ours.clone().add(2..4));
    stage.start();
    let mut feed = open_feed(&stage).await.unwrap();
    stage.until_height(Height(1)).await;
    stage.settle(ours.add(10..12)).await;
    // One feed lasts through the wait for the next round.
    let mut batches = Vec::new();
    while batches.len() < 2 {
        if let Some(v1::follow_response::Item::Batch(bytes)) =
            feed.message().await.unwrap().unwrap().item
        {
            batches.push(Batch::from_bytes(bytes).unwrap());
        }
    }
    assert_eq!(batches, ours.batches);
}

/// The ledger always has one more batch to give, and is always one behind the members.
#[tokio::test]
async fn a_follower_that_fell_back_to_the_ledger_returns_to_the_members() {
    let (mut stage, mut ours) = follower_stage().await;
    stage.show(0..4, ours.add(0..0));
    stage.settle(&ours).await;
    stage.start();
    stage.until_height(Height(1)).await;
    eventually("it has a batch that is not settled", async || {
        let settled = ours.clone();
        stage.serve(0..4, ours.add(0..0));
        let newest = settled.batches.last().unwrap().to_bytes().into();
        stage.ledger.post(vec![newest]).await.unwrap();
        stage.until_settled(&settled).await;
        (stage.status().await["height"] == ours.batches.len()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn after_a_fork_it_serves_the_evidence_and_nothing_else() {
    let (mut stage, mut ours) = follower_stage().await;
    let mut theirs = ours.add(0..2).fork();
    stage.serve(0..4, ours.add(2..4));
    stage.start();
    stage.until_height(Height(2)).await;
    let path = format!("/v1/transactions/{}", ours.confirmed(2).id);
    assert_eq!(get(&stage, &path).await["height"], 2);

    stage.show(3..4, theirs.add(10..12));
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
    for _ in ["now", "after a restart"] {
        assert_eq!(get(&stage, &path).await["code"], "fork");
        assert_eq!(open_feed(&stage).await.unwrap_err().code, Code::Fork);
        assert_eq!(stage.http("GET /readyz", b"").await, (503, b"fork\n".to_vec()));
        stage.start();
    }
}

#[tokio::test]
async fn it_says_not_found_only_when_it_is_in_sync_and_could_have_seen_the_id() {
    let (mut stage, mut ours) = follower_stage().await;
    stage.config.begin = Begin::Settled;
    let (start_ms, fixture) = (now_ms() - 400_000, ours.fixture.clone());
    let early = fixture.transaction(0, start_ms + 299_000);
    ours.batches.push(ours.log.append(start_ms, vec![early.clone()]));
    stage.settle(ours.add(0..0)).await;
    stage.serve(0..4, &ours);
    stage.start();
    stage.until_height(Height(2)).await;
    let path = |id| format!("/v1/transactions/{id}");
    let absent = path(*fixture.transaction(1, now_ms() + 200_000).id());
    let code = get(&stage, &absent).await["code"].take();
    assert!(code == "stalled" || code == "catching_up", "{code}");

    // A log time ahead of the clock keeps it in sync however slowly this test runs.
    ours.batches.push(ours.log.append(now_ms() + 100_000, Vec::new()));
    stage.serve(0..4, &ours);
    stage.until_height(Height(3)).await;
    assert_eq!(get(&stage, &absent).await["code"], "not_found");
    assert_eq!(get(&stage, &path(*early.id())).await["code"], "pruned");
}

#[tokio::test]
async fn it_denies_nothing_until_it_has_a_batch_from_after_its_start() {
    let (mut stage, mut ours) = follower_stage().await;
    ours.batches.push(ours.log.append(now_ms() - 1, Vec::new()));
    stage.serve(0..4, &ours);
    stage.start();
    stage.until_height(Height(1)).await;
    let id = *ours.fixture.transaction(1, now_ms() + 200_000).id();
    let code = get(&stage, &format!("/v1/transactions/{id}")).await["code"].take();
    assert!(code == "stalled" || code == "catching_up", "{code}");
}

/// A leader may put log time 2 s ahead (V7), so this batch may be from before the start.
#[tokio::test]
async fn a_log_time_just_after_its_start_does_not_prove_that_it_has_caught_up() {
    let (mut stage, mut ours) = follower_stage().await;
    ours.batches.push(ours.log.append(now_ms() + 1_900, Vec::new()));
    stage.serve(0..4, &ours);
    stage.start();
    stage.until_height(Height(1)).await;
    let id = *ours.fixture.transaction(1, now_ms() + 200_000).id();
    let code = get(&stage, &format!("/v1/transactions/{id}")).await["code"].take();
    assert!(code == "stalled" || code == "catching_up", "{code}");
}

/// An hour passes by the steady clock and none by the wall clock, as when one that was an hour ahead
/// at the start is put right. So a batch from just before the start's wall time is from well after it.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn it_is_in_sync_once_a_clock_that_was_ahead_at_its_start_is_put_right() {
    let (mut stage, mut ours) = follower_stage().await;
    let id = *ours.fixture.transaction(1, now_ms() + 200_000).id();
    // On a busy machine the batch may be stale before it is asked about.
    let code = eventually("a batch is fresh", async || {
        stage.stop();
        let log_time_ms = now_ms() - 1;
        ours.batches.push(ours.log.append(log_time_ms, Vec::new()));
        stage.serve(0..4, &ours);
        stage.start_and(|| larkspur_api::uptime::fixtures::suspend(Duration::from_secs(3_600)));
        stage.until_height(Height(ours.batches.len() as u64)).await;
        let code = get(&stage, &format!("/v1/transactions/{id}")).await["code"].take();
        (Duration::from_millis(now_ms() - log_time_ms) < IN_SYNC_WITHIN).then_some(code)
    });
    assert_eq!(code.await, "not_found");
}

/// The log is several times what the sockets and the windows of HTTP/2 can hold.
#[tokio::test]
async fn readers_that_stop_reading_hold_up_no_other_and_miss_nothing() {
    let (mut stage, mut ours) = follower_stage().await;
    let (network, payload) = (stage.committee.network(), &vec![7; 65_000][..]);
    for height in 1..=80 {
        let sign = |salt| {
            TransactionDraft { network, via: Via::Either, expiry_ms: 200_000, salt, payload }
                .sign(&ours.fixture.sender)
        };
        let transactions = (height * 16..(height + 1) * 16).map(sign).collect();
        ours.batches.push(ours.log.append(height * 1_000, transactions));
    }
    stage.serve(0..4, &Chain { batches: ours.batches[..40].to_vec(), ..ours.clone() });
    stage.start();
    stage.until_height(Height(40)).await;
    let mut stopped = Vec::new();
    for _ in 0..4 {
        stopped.push(open_feed(&stage).await.unwrap());
    }
    assert!(read(&stage, stage.url(), 40).await == ours.batches[..40]);
    // Nor do they hold up what the follower takes in.
    stage.serve(0..4, &ours);
    stage.until_height(Height(80)).await;
    assert!(read(&stage, stage.url(), 80).await == ours.batches);

    let mut expected = ours.batches.iter().map(Codec::to_bytes).peekable();
    while expected.peek().is_some() {
        if let Some(v1::follow_response::Item::Batch(bytes)) =
            stopped[0].message().await.unwrap().unwrap().item
        {
            assert!(bytes == expected.next().unwrap());
        }
    }
}

#[tokio::test]
async fn a_feed_with_a_stride_has_only_its_own_batches() {
    let (mut stage, mut ours) = follower_stage().await;
    stage.serve(0..4, ours.add(0..1).add(1..2).add(2..3).add(3..4));
    stage.start();
    stage.until_height(Height(4)).await;
    let from = Some(v1::follow_request::From::Height(2));
    let request = v1::FollowRequest { from, headers_only: false, stride: 2 };
    let mut follower = larkspur_api::member_client(&stage.url()).unwrap();
    let mut feed = follower.follow(request).await.unwrap().into_inner();
    let mut heights = Vec::new();
    while heights.len() < 2 {
        let item = feed.message().await.unwrap().unwrap().item;
        if let Some(v1::follow_response::Item::Batch(batch)) = item {
            heights.push(Batch::from_bytes(batch).unwrap().header().height.0);
        }
    }
    assert_eq!(heights, [2, 4]);
}

#[test]
fn only_a_watcher_prunes_by_default() {
    let committee = larkspur_proof::fixtures::Fixture::new(4).committee;
    assert_eq!(Config::new(committee.clone(), "data".into()).retention, None);
    assert!(Config::watcher(committee, "data".into()).retention.is_some());
}

/// As after pruning, its log begins with a recent batch that is not the first.
#[tokio::test]
async fn a_fresh_id_is_not_called_pruned_if_every_earlier_id_has_expired() {
    let (mut stage, mut ours) = follower_stage().await;
    stage.config.begin = Begin::Settled;
    let (start_ms, fixture) = (now_ms() - 10_000, ours.fixture.clone());
    let expired = fixture.transaction(0, start_ms + 1);
    ours.batches.push(ours.log.append(start_ms, vec![expired.clone()]));
    let mut state = ChainState::genesis(&fixture.committee);
    (state.ballot.block.height, state.log_time_ms) = (Height(2), start_ms + 2);
    let (no_tc, no_nonces) = (None::<Tc>.to_bytes(), Vec::<RecoveryNonce>::new().to_bytes());
    let (history, earlier_expiry_ms) = (ours.log.history.to_bytes(), start_ms + 1);
    let checkpoint = [no_tc, state.to_bytes(), no_nonces, history, earlier_expiry_ms.to_bytes()];
    ours.log.checkpoint = checkpoint.concat().into();
    ours.batches.push(ours.log.append(start_ms + 2, Vec::new()));
    stage.settle(&ours).await;
    // A log time ahead of the clock keeps it in sync however slowly this test runs.
    ours.batches.push(ours.log.append(now_ms() + 100_000, Vec::new()));
    stage.serve(0..4, &ours);

    let fresh = fixture.transaction(1, now_ms() + 30_000);
    for _ in ["at first", "after a restart"] {
        stage.start();
        stage.until_height(Height(3)).await;
        let code = async |id| get(&stage, &format!("/v1/transactions/{id}")).await["code"].take();
        assert_eq!(code(fresh.id()).await, "not_found");
        assert_eq!(code(expired.id()).await, "pruned");
    }
}
