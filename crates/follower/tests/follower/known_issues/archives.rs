//! Open bugs of the archive that a follower writes.

use larkspur_archive::{Chunk, Object};

use crate::{
    archive::{archiving, grow, settle_and_absorb, until_metric, until_whole},
    archive_recovery::{add_chunk, prune_amid_a_chunk},
    archive_start::with_a_lost_closing_batch,
    stage::eventually,
};

#[tokio::test]
async fn the_alerts_cover_an_archive_that_a_watcher_writes() {
    let (mut stage, ..) = archiving().await;
    stage.start();
    let metrics = String::from_utf8(stage.http("GET /metrics", b"").await.1).unwrap();
    let prefix =
        metrics.lines().find_map(|it| it.strip_prefix("larkspur_")?.split_once("_archive_"));
    let role = prefix.unwrap().0;
    let alerts = include_str!("../../../../../deploy/prometheus/alerts.yml").lines();
    let is_on_archive =
        |it: &&str| ["expr:", "follower", "_archive_"].iter().all(|part| it.contains(part));
    for rule in alerts.filter(is_on_archive) {
        assert!(rule.contains(role), "an alert ignores a watcher's archive: {rule}");
    }
}

#[tokio::test]
async fn the_scrub_asks_members_that_are_leaving() {
    let (mut stage, chain, store) = with_a_lost_closing_batch().await;
    stage.stop();
    stage.serve(0..4, &chain);
    stage.start();
    let repaired = eventually("a repair", async || store.peek(Object::Batches(Chunk(0))).await);
    repaired.await;
}

#[tokio::test]
async fn an_archive_without_its_first_chunk_starts_a_follower_by_itself() {
    let (mut stage, mut chain, store) = archiving().await;
    crate::archive::fill(crate::archive::archive(&stage), grow(&mut chain, 96)).await;
    store.poke(Object::Batches(Chunk(0)), None).await;
    stage.config.read_archive = stage.config.archive.take();
    stage.config.begin = larkspur_follower::Begin::Settled;
    stage.silence_ledger();
    stage.start();
    let begun = stage.until_height(chain.log.last.height);
    tokio::time::timeout(super::PATIENCE, begun).await.expect("it waits for the ledger");
}

#[tokio::test]
#[should_panic(expected = "it waits for the chunk that it has pruned in part")]
async fn known_issue_a_restarted_follower_waits_for_a_chunk_that_it_has_pruned_in_part() {
    let (mut stage, mut chain, store) = archiving().await;
    let first = prune_amid_a_chunk(&mut stage, &mut chain).await;
    let whole = add_chunk(&mut chain);
    settle_and_absorb(&stage, &mut chain).await;
    let written = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    until_whole(&stage, written).await;
    until_metric(&stage, "archive_confirmed_height", whole).await;
    stage.stop();
    store.withhold(Object::Batches(first));
    stage.start();
    let goes_on = async || stage.metric("archive_confirmed_height").await >= whole;
    let has_tried = async || goes_on().await || stage.metric("archive_failures_total").await > 8;
    eventually("it reads back", async || has_tried().await.then_some(())).await;
    assert!(goes_on().await, "it waits for the chunk that it has pruned in part");
}
