//! A search of the index of senders is whole, or fails.

use std::{fs, time::UNIX_EPOCH};

use larkspur_client::{Client, Code, Error, Options, Query, Senders};
use larkspur_follower::{Begin, Role, Upstream};
use larkspur_proof::{Committee, Height, fixtures::Fixture};

use crate::stage::{Chain, Stage, eventually};

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// A follower that has indexed three payments, with log times of 1, 2 and 3 s.
async fn with_three_payments(upstream: Upstream) -> (Stage, Chain, Client) {
    let (mut stage, mut chain) = Stage::new().await;
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);
    (stage.config.upstream, stage.config.retention) = (upstream, None);
    stage.serve(0..4, chain.add(0..1).add(1..2).add(2..3));
    stage.settle(&chain).await;
    stage.start();
    stage.until_status("indexed_height", 3.into()).await;
    let client = client_of(&stage);
    (stage, chain, client)
}

fn client_of(stage: &Stage) -> Client {
    let options = Options { follower_urls: vec![stage.url()], ..Options::default() };
    Client::new(stage.committee.clone(), options).unwrap()
}

fn query(until_ms: u64) -> Query {
    Query { until_ms, ..Query::of(Senders::new([Fixture::new(4).sender.public()]).unwrap()) }
}

async fn count(client: &Client, until_ms: u64) -> Result<usize, Error> {
    let (mut pages, mut count) = (client.find_entries(query(until_ms)), 0);
    while let Some(page) = pages.next().await? {
        count += page.excerpts.iter().flat_map(|it| it.positions()).count();
    }
    Ok(count)
}

/// The follower itself must refuse, as a client of the HTTP API may check nothing.
async fn assert_refuses(stage: &Stage, until_ms: u64) {
    let sender = Fixture::new(4).sender.public();
    let request = format!("GET /v1/entries?senders={sender}&until_ms={until_ms}");
    let (status, body) = stage.http(&request, b"").await;
    let body = String::from_utf8(body).unwrap();
    assert!(status == 503 && body.contains("catching_up"), "until {until_ms}: {body:.200}");
}

#[tokio::test]
async fn a_follower_refuses_a_span_that_its_log_does_not_reach() {
    let (stage, _, client) = with_three_payments(Upstream::Members).await;
    assert_eq!(count(&client, 3_001).await.unwrap(), 3);
    let (_, _, height) = tokio::join!(
        assert_refuses(&stage, 3_002),
        assert_refuses(&stage, u64::MAX),
        client.height_at(4_000)
    );
    assert_eq!(height.unwrap_err().code(), Some(Code::CatchingUp));
}

#[tokio::test]
async fn a_search_up_to_the_present_has_a_payment_of_a_moment_ago() {
    let (stage, mut chain, client) = with_three_payments(Upstream::Members).await;
    chain.batches.push(chain.log.append(now_ms() - 100, Vec::new()));
    stage.serve(0..4, &chain);
    stage.until_status("indexed_height", 4.into()).await;
    // The follower is in sync, but no member has given it this batch yet.
    let payment = chain.fixture.transaction(3, now_ms() + 60_000);
    chain.batches.push(chain.log.append(now_ms() - 50, vec![payment]));
    assert_refuses(&stage, u64::MAX).await;

    let heartbeats = eventually("it never ends", async || {
        chain.batches.push(chain.log.append(now_ms(), Vec::new()));
        stage.serve(0..4, &chain);
        None::<()>
    });
    tokio::select! {
        () = heartbeats => {}
        found = eventually("an answer", async || count(&client, u64::MAX).await.ok()) => {
            assert_eq!(found, 4);
        }
    }
}

#[tokio::test]
async fn a_follower_of_the_settled_log_answers_up_to_the_present_only_once_that_has_settled() {
    let (stage, mut chain, client) = with_three_payments(Upstream::Ledger).await;
    assert_eq!(count(&client, 3_001).await.unwrap(), 3);
    // It has all that has settled, but members may have confirmed more.
    tokio::join!(assert_refuses(&stage, 4_000), assert_refuses(&stage, u64::MAX));

    chain.add(3..4);
    chain.batches.push(chain.log.append(now_ms() + 200_000, Vec::new()));
    stage.settle(&chain).await;
    stage.until_status("indexed_height", 5.into()).await;
    assert_eq!(count(&client, u64::MAX).await.unwrap(), 4);
}

#[tokio::test]
async fn no_page_passes_over_history_while_a_follower_stores_its_first_batch() {
    let (mut stage, mut chain) = Stage::new().await;
    (0..5).for_each(|salt| _ = chain.add(salt..salt + 1));
    stage.settle(&chain).await;
    stage.serve(0..4, &chain);
    let request = format!("GET /v1/entries?senders={}", chain.fixture.sender.public());
    for _ in 0..5 {
        stage.start();
        loop {
            let body = String::from_utf8(stage.http(&request, b"").await.1).unwrap();
            if body.contains("\"pruned\"") {
                break;
            }
            assert!(body.contains("\"catching_up\""), "{body:.200}");
        }
        stage.stop();
        fs::remove_dir_all(stage.watcher_file("")).unwrap();
    }
}

#[tokio::test]
async fn a_client_takes_no_empty_page_from_a_follower_of_another_committee() {
    let (stage, _, _) = with_three_payments(Upstream::Members).await;
    let mut file = Fixture::new(7).committee.file().clone();
    file.ledger.url = "http://127.0.0.1:0".into();
    file.members.iter_mut().for_each(|it| it.url.clone_from(&file.ledger.url));
    let options = Options { follower_urls: vec![stage.url()], ..Options::default() };
    let stranger = Client::new(Committee::new(file).unwrap().into(), options).unwrap();
    let nothing = Query { from: Height(4), ..query(3_001) };
    assert!(client_of(&stage).find_entries(nothing.clone()).next().await.is_ok());
    let answer = stranger.find_entries(nothing).next().await;
    assert!(matches!(answer, Err(Error::FalseProof(_))), "{answer:?}");
}
