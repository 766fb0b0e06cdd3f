//! Open bugs of the archive that a follower writes.

use std::{fs, os::unix::fs::FileExt, time::Duration};

use larkspur_archive::{Access, Archive, Chunk, Location, Object, fixtures::FaultyStore};
use larkspur_follower::Role;
use larkspur_proof::Height;
use tokio::time::timeout;

use super::PATIENCE;
use crate::{
    archive::{archiving, grow, settle_and_absorb, until_metric, until_more_failures, until_whole},
    archive_recovery::{add_chunk, wipe},
    archive_start::with_a_lost_closing_batch,
    member::Script,
    stage::eventually,
};

#[tokio::test]
#[should_panic(expected = "half of the archive passes for all of it")]
async fn known_issue_a_copy_of_an_archive_that_was_cut_short_verifies() {
    let ((mut stage, mut chain, store), copy) = (archiving().await, FaultyStore::new());
    stage.serve(0..4, grow(&mut chain, 32));
    stage.start();
    until_whole(&stage, 32).await;
    for object in [Object::Head, Object::Batches(Chunk(0)), Object::Headers(Chunk(0))] {
        copy.poke(object, store.peek(object).await).await;
    }
    stage.serve(0..4, grow(&mut chain, 64));
    until_whole(&stage, 64).await;
    let copy = Archive::new(copy, stage.committee.clone());
    let faults = async |to| copy.verify(Height(1), to, |_| ()).await.unwrap().faults;
    assert!(faults(Some(Height(64))).await > 0);
    assert!(faults(None).await > 0, "half of the archive passes for all of it");
}

#[tokio::test]
#[should_panic(expected = "it writes a new archive under the mount point")]
async fn known_issue_a_wiped_follower_makes_an_archive_that_is_not_mounted_anew() {
    let dir = tempfile::tempdir().unwrap();
    let ((mut stage, mut chain, _), path) = (archiving().await, dir.path().join("archive"));
    let store = Location::Directory(path.clone()).open(Access::Write, |_| None).unwrap();
    stage.config.archive = Some(Archive::new(store, stage.committee.clone()));
    stage.config.archive_directory = Some(path.clone());
    stage.serve(0..4, grow(&mut chain, 32));
    stage.start();
    until_whole(&stage, 32).await;

    wipe(&mut stage);
    fs::rename(&path, dir.path().join("volume")).and_then(|()| fs::create_dir(&path)).unwrap();
    stage.start();
    tokio::select! {
        () = until_more_failures(&stage) => {}
        _ = until_whole(&stage, 32) => panic!("it writes a new archive under the mount point"),
    }
}

/// The ledger still has the round, and the headers whose digests its object lists.
#[tokio::test]
#[should_panic(expected = "the lost round holds up all pruning")]
async fn known_issue_a_round_that_is_lost_with_a_chunk_that_it_settles_stops_pruning() {
    let (mut stage, mut chain, store) = archiving().await;
    stage.config.retention = None;
    stage.start();
    let payment = chain.fixture.transaction(0, 1_000);
    chain.batches.push(chain.log.append(1_000, vec![payment.clone()]));
    // The first chunk settles alone and in one post, whenever rounds close.
    (1..Chunk::LEN).for_each(|_| _ = chain.add(0..0));
    stage.settle(&chain).await;
    settle_and_absorb(&stage, &mut chain).await;
    let (round, absorbed_by) = (chain.log.last.round(), chain.log.last.height);
    add_chunk(&mut chain);
    settle_and_absorb(&stage, &mut chain).await;
    let whole = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    until_whole(&stage, whole).await;

    // No node has the first batch any more. At the ledger, damage stands in for pruning.
    let logs = ["ledger", "ledger-mirror"].map(|it| format!("../{it}/batches/000000000001.log"));
    let logs = logs.map(|it| stage.watcher_file(&it).canonicalize().unwrap());
    wipe(&mut stage);
    for log in logs {
        let part = payment.bytes();
        let at = fs::read(&log).unwrap().windows(part.len()).position(|it| it == part).unwrap();
        let file = fs::File::options().write(true).open(log).unwrap();
        file.write_all_at(&vec![0; part.len()], at as u64).unwrap();
    }
    stage.script(0..4, Script { chain: chain.batches, pruned: 32, ..Script::default() });
    for object in [Object::Batches(Chunk(0)), Object::Headers(Chunk(0)), Object::Round(round)] {
        store.poke(object, None).await;
    }
    (stage.config.role, stage.config.retention) = (Role::Follower, Some(Duration::ZERO));
    stage.start();
    stage.until_status("checked_round", chain.log.last.round().0.into()).await;
    until_metric(&stage, "archive_unrepaired", 1).await;
    let confirmed = until_metric(&stage, "archive_confirmed_height", absorbed_by.0);
    timeout(PATIENCE, confirmed).await.expect("the lost round holds up all pruning");
}

#[tokio::test]
#[should_panic(expected = "an alert ignores a watcher's archive")]
async fn known_issue_no_alert_covers_an_archive_that_a_watcher_writes() {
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
