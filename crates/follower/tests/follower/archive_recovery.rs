//! A follower goes on with its archive after either of them has lost data.

use std::{fs, sync::Arc, time::Duration};

use futures::StreamExt;
use larkspur_archive::{
    Archive, Chunk, Object,
    fixtures::{Behaviour, FaultyStore},
};
use larkspur_follower::Role;
use larkspur_proof::{Height, Round};

use crate::{
    archive::{
        archive, archiving, fill, grow, grow_large, has_first_file, settle_and_absorb,
        until_metric, until_more_failures, until_pruned, until_whole,
    },
    member::Script,
    stage::{Chain, Stage, eventually},
};

pub fn wipe(stage: &mut Stage) {
    stage.stop();
    fs::remove_dir_all(&stage.config.data).unwrap();
}

/// Adds empty batches up to the end of the next chunk, and returns that height.
pub fn add_chunk(chain: &mut Chain) -> u64 {
    let whole = Chunk::of(chain.log.last.height).next().last();
    while chain.log.last.height < whole {
        chain.add(0..0);
    }
    whole.0
}

#[tokio::test]
async fn a_wiped_follower_reads_its_own_archive_if_nobody_else_serves_the_log() {
    let (mut stage, mut chain, _) = archiving().await;
    stage.silence_ledger();
    stage.serve(0..4, grow(&mut chain, 70));
    stage.start();
    until_whole(&stage, 64).await;
    wipe(&mut stage);
    stage.show(0..4, grow(&mut chain, 100));
    stage.start();
    stage.until_height(Height(64)).await;
    // It is stuck there, and its lag goes by what the members show.
    until_metric(&stage, "archive_lag_seconds", 36).await;
}

#[tokio::test]
async fn without_a_head_new_chunks_do_not_wait_for_an_old_one_that_nobody_supplies() {
    let (mut stage, mut chain, store) = pruned().await;
    stage.stop();
    let relayed_round = stage.ledger.status().await.unwrap().final_round;
    stage.silence_ledger();
    store.poke(Object::Batches(Chunk(0)), None).await;
    store.poke(Object::Head, None).await;
    let whole = add_chunk(&mut chain);
    let chain = chain.batches;
    stage.script(0..4, Script { chain, pruned: 64, relayed_round, ..Script::default() });
    stage.start();
    until_metric(&stage, "archive_height", whole).await;
    assert!(store.peek(Object::Headers(Chunk::of(Height(whole)))).await.is_some());
}

#[tokio::test]
async fn a_wiped_follower_begins_after_the_last_chunk_that_nobody_supplies() {
    let (mut stage, mut chain, store) = archiving().await;
    // It does not post, so the ledger has no batch.
    (stage.config.role, stage.config.retention) = (Role::Follower, None);
    stage.serve(0..4, grow(&mut chain, 130));
    stage.start();
    until_whole(&stage, 128).await;
    wipe(&mut stage);
    let object = Object::Batches(Chunk(1));
    let zeros = vec![0; store.peek(object).await.unwrap().len()];
    store.poke(object, Some(zeros.into())).await;
    let chain = chain.batches;
    stage.script(0..4, Script { chain, pruned: 128, withholds: true, ..Script::default() });
    stage.start();
    stage.until_height(Height(128)).await;
    assert_eq!(stage.status().await["oldest_height"], 65);
}

#[tokio::test]
async fn a_wiped_follower_does_not_fetch_what_it_would_prune_at_once() {
    let (mut stage, mut chain, _) = archiving().await;
    stage.config.retention = Some(Duration::from_secs(1));
    let lifetime_ms = u64::from(stage.committee.parameters().max_lifetime_ms);
    let add_empty = |chain: &mut Chain, after_ms| {
        chain.batches.push(chain.log.append(chain.log.last.log_time_ms + after_ms, Vec::new()));
    };
    add_empty(grow(&mut chain, 70), 2 * lifetime_ms);
    stage.start();
    settle_and_absorb(&stage, &mut chain).await;
    (0..Chunk::LEN).for_each(|_| add_empty(&mut chain, 1));
    stage.serve(0..4, &chain);
    until_whole(&stage, chain.log.last.height.0 / Chunk::LEN * Chunk::LEN).await;
    wipe(&mut stage);
    stage.start();
    stage.until_height(chain.log.last.height).await;
    assert_eq!(stage.status().await["oldest_height"], 65);
}

/// The follower has read the first two chunks back and pruned the first.
async fn pruned() -> (Stage, Chain, Arc<FaultyStore>) {
    let (mut stage, mut chain, store) = archiving().await;
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, crate::archive::TWO_FILES)).await;
    until_pruned(&stage).await;
    until_metric(&stage, "archive_confirmed_height", 64).await;
    let whole = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    until_whole(&stage, whole).await;
    (stage, chain, store)
}

/// Takes each object away or spoils it, and waits until all are as they were.
async fn assert_repaired(store: &FaultyStore, faults: &[(Object, Option<&'static str>)]) {
    let mut good = Vec::new();
    for &(object, bytes) in faults {
        good.push((object, store.peek(object).await.unwrap()));
        store.poke(object, bytes.map(Into::into)).await;
    }
    for (object, bytes) in good {
        let is_back = async || store.peek(object).await.filter(|it| *it == bytes);
        eventually(&format!("{object} is repaired"), is_back).await;
    }
}

#[tokio::test]
async fn what_is_lost_after_it_was_read_back_and_pruned_is_repaired_from_the_ledger() {
    let (stage, _, store) = pruned().await;
    let faults = [
        (Object::Batches(Chunk(0)), Some("rotten")),
        (Object::Headers(Chunk(1)), None),
        (Object::Round(Round(1)), None),
    ];
    assert_repaired(&store, &faults).await;
    until_metric(&stage, "archive_repairs_total", 3).await;
}

/// A follower whose log begins at height 65, and whose first two chunks nobody has. Also gives a whole
/// copy of its archive.
async fn with_lost_chunks() -> (Stage, Chain, Archive) {
    let (mut stage, mut chain, store) = archiving().await;
    (stage.config.role, stage.config.retention) = (Role::Follower, None);
    let copy = Archive::new(FaultyStore::new(), stage.committee.clone());
    fill(&copy, grow(&mut chain, 100)).await;
    fill(archive(&stage), &chain).await;
    store.poke(Object::Batches(Chunk(0)), None).await;
    store.poke(Object::Headers(Chunk(1)), Some("rotten".into())).await;
    let batches = chain.batches.clone();
    stage.script(0..4, Script { chain: batches, pruned: 96, withholds: true, ..Script::default() });
    stage.start();
    until_metric(&stage, "archive_unrepaired", 2).await;
    let head = async || archive(&stage).head().await.ok();
    assert_eq!(eventually("the head passes them", head).await.certified.header.height, Height(96));
    (stage, chain, copy)
}

async fn until_all_repaired(stage: &Stage) {
    let is_done = async || (stage.metric("archive_unrepaired").await == 0).then_some(());
    until_metric(stage, "archive_repairs_total", 2).await;
    eventually("nothing is reported as lost", is_done).await;
    until_whole(stage, 96).await;
}

#[tokio::test]
async fn lost_chunks_are_reported_until_one_member_comes_back_with_them() {
    let (stage, chain, _) = with_lost_chunks().await;
    stage.serve(2..3, &chain);
    until_all_repaired(&stage).await;
}

#[tokio::test]
async fn lost_chunks_are_repaired_from_another_archive() {
    let (mut stage, _, copy) = with_lost_chunks().await;
    stage.config.read_archive = Some(copy);
    stage.start();
    until_all_repaired(&stage).await;
}

#[tokio::test]
async fn a_chunk_is_not_pruned_until_the_rounds_that_it_absorbs_have_been_read_back() {
    let (mut stage, mut chain, store) = archiving().await;
    let inbox = stage.ledger.rounds(Round(1)).next().await.unwrap();
    chain.batches.push(chain.log.absorb(1_000, &inbox, Vec::new()));
    add_chunk(&mut chain);
    // It keeps everything until the round has rotted.
    stage.config.retention = None;
    stage.start();
    settle_and_absorb(&stage, &mut chain).await;
    let whole = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    until_whole(&stage, whole).await;
    stage.stop();
    store.poke(Object::Round(Round(1)), Some("rotten".into())).await;
    store.behave(Behaviour::ReadOnly);
    stage.config.retention = Some(Duration::ZERO);
    stage.start();
    stage.until_status("checked_round", chain.log.last.round().0.into()).await;
    until_more_failures(&stage).await;
    assert_eq!(stage.metric("archive_confirmed_height").await, 0);

    store.behave(Behaviour::Honest);
    until_metric(&stage, "archive_confirmed_height", 32).await;
    assert_eq!(archive(&stage).round(Round(1)).await.unwrap().inbox, inbox);
}

/// The first chunk is read back long before its file is due. Then the archive loses it.
#[tokio::test]
async fn a_chunk_that_is_lost_after_it_was_read_back_is_repaired_before_its_file_goes() {
    let (mut stage, mut chain, store) = archiving().await;
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, 8)).await;
    for _ in 0..2 {
        add_chunk(&mut chain);
        settle_and_absorb(&stage, &mut chain).await;
    }
    until_metric(&stage, "archive_confirmed_height", 32).await;
    let (lost, good) = (Object::Batches(Chunk(0)), store.peek(Object::Batches(Chunk(0))).await);
    store.withhold(lost);
    store.poke(lost, None).await;
    let end = chain.log.last.height.0 + crate::archive::TWO_FILES;
    settle_and_absorb(&stage, grow_large(&mut chain, end)).await;
    add_chunk(&mut chain);
    settle_and_absorb(&stage, &mut chain).await;
    until_metric(&stage, "archive_confirmed_height", end).await;
    // So that the store has had two passes in which to prune.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(has_first_file(&stage), "it has pruned the last copy");
    store.withhold(Object::Epoch(9));
    until_pruned(&stage).await;
    assert_eq!(store.peek(lost).await, good);
}

/// Starts the follower, and returns the chunk that it has pruned in part.
pub async fn prune_amid_a_chunk(stage: &mut Stage, chain: &mut Chain) -> Chunk {
    stage.start();
    // So the first file ends amid the second chunk, however the writes are grouped.
    let chain = (0..5).fold(chain, |chain, _| chain.add(0..0));
    settle_and_absorb(stage, grow_large(chain, crate::archive::TWO_FILES + 5)).await;
    let oldest = async || stage.status().await["oldest_height"].as_u64().filter(|&it| it > 1);
    let oldest = Height(eventually("it prunes", oldest).await);
    assert!(oldest > Chunk::of(oldest).first());
    Chunk::of(oldest)
}

#[tokio::test]
async fn a_chunk_that_is_pruned_in_part_is_not_read_back_again() {
    let (mut stage, mut chain, store) = archiving().await;
    let first = prune_amid_a_chunk(&mut stage, &mut chain).await;
    let whole = add_chunk(&mut chain);
    store.withhold(Object::Batches(first));
    settle_and_absorb(&stage, &mut chain).await;
    add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    until_metric(&stage, "archive_confirmed_height", whole).await;
}
