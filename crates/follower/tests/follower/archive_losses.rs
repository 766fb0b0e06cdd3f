//! What an archive has lost for good costs nothing else.

use std::{fs, os::unix::fs::FileExt, time::Duration};

use futures::StreamExt;
use larkspur_archive::{
    Archive, Chunk, Object,
    fixtures::{Behaviour, FaultyStore},
};
use larkspur_client::{Code, Key};
use larkspur_follower::{Begin, Role};
use larkspur_proof::{Height, Round};

use crate::{
    archive::{
        archive, archiving, fill, grow, grow_large, settle_and_absorb, until_metric, until_pruned,
        until_whole,
    },
    archive_recovery::{add_chunk, wipe},
    member::Script,
    stage::{Stage, eventually},
};

#[tokio::test]
async fn lost_headers_and_rounds_hide_no_position_of_other_objects() {
    let (mut stage, mut chain, store) = archiving().await;
    let (client, _) = stage.serve_settled().await;
    for height in [40, 80, 120, 160, 180, 200] {
        stage.settle(grow(&mut chain, height)).await;
    }
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, 270)).await;
    let whole = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    let last_round = until_whole(&stage, whole).await.round;
    until_pruned(&stage).await;
    let look_up = async |height: usize| {
        let held = chain.confirmed(height);
        let found = client.ledger_inclusion(Key::Position(held.position())).await;
        found.map(|it| it.is_some_and(|it| *it.id() == held.id)).map_err(|it| it.code())
    };
    let is_serving = async || look_up(270).await.ok().filter(|&it| it);
    eventually("it serves", is_serving).await;

    store.behave(Behaviour::ReadOnly);
    for lost in (0..6).map(Chunk) {
        let good = store.peek(Object::Headers(lost)).await;
        store.poke(Object::Headers(lost), None).await;
        for height in (0..6).flat_map(|chunk| [1, 9, 32].map(|row| 32 * chunk + row)) {
            let is_lost = Chunk::of(Height(height as u64)) == lost;
            let expected = if is_lost { Err(Some(Code::Pruned)) } else { Ok(true) };
            assert_eq!(look_up(height).await, expected, "height {height} without {lost:?}");
        }
        store.poke(Object::Headers(lost), good).await;
    }

    stage.stop();
    for round in (1..last_round.0).map(Round) {
        fs::remove_file(stage.watcher_file(&format!("settled/{}", Object::Round(round)))).unwrap();
        if archive(&stage).round(round).await.unwrap().digest_at(Height(1)).is_none() {
            store.poke(Object::Round(round), None).await;
        }
    }
    stage.start();
    eventually("it serves", is_serving).await;
    assert_eq!(look_up(1).await, Ok(true));
    assert_eq!(look_up(41).await, Err(Some(Code::Pruned)));
}

/// The follower's log begins at height 40, and nobody has the batches before.
#[tokio::test]
async fn a_log_that_begins_in_a_lost_chunk_is_archived_as_far_as_it_goes_and_then_pruned() {
    let (mut stage, mut chain, store) = archiving().await;
    (stage.config.begin, stage.config.retention) = (Begin::Settled, None);
    let payment = chain.fixture.transaction(0, 35_000);
    (0..34).for_each(|_| _ = chain.add(0..0));
    chain.batches.push(chain.log.append(35_000, vec![payment.clone()]));
    (35..40).for_each(|_| _ = chain.add(0..0));
    stage.settle(&chain).await;
    stage.start();
    stage.until_height(Height(40)).await;
    add_chunk(&mut chain);
    settle_and_absorb(&stage, &mut chain).await;
    let whole = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    until_whole(&stage, whole).await;

    stage.stop();
    damage_at_the_ledger(&stage, payment.bytes());
    stage.script(0..4, Script { chain: chain.batches.clone(), pruned: 39, ..Script::default() });
    store.poke(Object::Batches(Chunk(1)), None).await;
    (stage.config.role, stage.config.retention) = (Role::Follower, Some(Duration::ZERO));
    stage.start();
    until_metric(&stage, "archive_confirmed_height", 64).await;
    let read = archive(&stage).batches(Height(36), 29).map(Result::unwrap);
    assert_eq!(read.collect::<Vec<_>>().await, chain.batches[35..64]);
    let fault = archive(&stage).verified_chunk(Chunk(1)).await.unwrap_err().fault;
    assert_eq!(fault.kind(), "damaged");
    until_metric(&stage, "archive_unrepaired", 1).await;
}

/// Overwrites `part` of a batch in both of the ledger's stores. That stands in for pruning.
pub fn damage_at_the_ledger(stage: &Stage, part: &[u8]) {
    for dir in ["ledger", "ledger-mirror"] {
        let log = stage.config.data.with_file_name(dir).join("batches/000000000001.log");
        let at = fs::read(&log).unwrap().windows(part.len()).position(|it| it == part).unwrap();
        let file = fs::File::options().write(true).open(log).unwrap();
        file.write_all_at(&vec![0; part.len()], at as u64).unwrap();
    }
}

#[tokio::test]
async fn a_round_that_is_lost_with_a_chunk_that_it_settles_holds_up_no_pruning() {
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

    // No node has the first batch any more.
    wipe(&mut stage);
    damage_at_the_ledger(&stage, payment.bytes());
    stage.script(0..4, Script { chain: chain.batches, pruned: 32, ..Script::default() });
    for object in [Object::Batches(Chunk(0)), Object::Headers(Chunk(0)), Object::Round(round)] {
        store.poke(object, None).await;
    }
    (stage.config.role, stage.config.retention) = (Role::Follower, Some(Duration::ZERO));
    stage.start();
    stage.until_status("checked_round", chain.log.last.round().0.into()).await;
    until_metric(&stage, "archive_unrepaired", 1).await;
    until_metric(&stage, "archive_confirmed_height", absorbed_by.0).await;
}

/// A scrub that is held up stands in for one that needs days for a pass.
#[tokio::test]
async fn the_chunk_that_a_node_waits_for_is_repaired_ahead_of_the_scrub() {
    let (mut stage, mut chain, store) = archiving().await;
    (stage.config.role, stage.config.retention) = (Role::Follower, None);
    stage.serve(0..4, grow(&mut chain, 96));
    stage.start();
    until_whole(&stage, 96).await;
    store.hang_next_read(Object::Batches(Chunk(0))).await;
    for lost in [Object::Batches(Chunk(1)), Object::Headers(Chunk(2))] {
        store.poke(lost, None).await;
    }
    stage.script(3..4, Script { chain: chain.batches, awaited_height: 64, ..Script::default() });
    until_metric(&stage, "archive_repairs_total", 2).await;
    until_whole(&stage, 96).await;
}

#[tokio::test]
async fn a_round_that_was_written_without_lost_headers_is_completed_once_they_are_back() {
    let (mut stage, mut chain, store) = archiving().await;
    stage.config.retention = None;
    stage.start();
    settle_and_absorb(&stage, grow(&mut chain, 40)).await;
    settle_and_absorb(&stage, &mut chain).await;
    let whole = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    let last_round = until_whole(&stage, whole).await.round;

    wipe(&mut stage);
    damage_at_the_ledger(&stage, chain.batches[0].entries.transactions()[0].bytes());
    stage.script(0..4, Script { chain: chain.batches, pruned: 32, ..Script::default() });
    let mut copies = Vec::new();
    for object in [Object::Batches(Chunk(0)), Object::Headers(Chunk(0))] {
        copies.push((object, store.peek(object).await));
        store.poke(object, None).await;
    }
    let mut settling = last_round;
    while archive(&stage).round(settling).await.unwrap().digest_at(Height(1)).is_none() {
        settling = Round(settling.0 - 1);
    }
    let (object, good) = (Object::Round(settling), store.peek(Object::Round(settling)).await);
    store.poke(object, None).await;
    stage.config.role = Role::Follower;
    stage.start();
    assert_ne!(
        Some(eventually("a part is written", async || store.peek(object).await).await),
        good
    );

    stage.start();
    until_metric(&stage, "archive_unrepaired", 2).await;
    for (object, bytes) in copies {
        store.poke(object, bytes).await;
    }
    eventually("it is completed", async || (store.peek(object).await == good).then_some(())).await;
    let is_done = async || (stage.metric("archive_unrepaired").await == 0).then_some(());
    eventually("nothing is reported as lost", is_done).await;
    until_whole(&stage, whole).await;
}

#[tokio::test]
async fn two_archives_that_each_lack_half_of_a_chunk_repair_each_other() {
    let halves = [Object::Batches(Chunk(0)), Object::Headers(Chunk(0))];
    for (ours, theirs) in [(halves[0], halves[1]), (halves[1], halves[0])] {
        let ((mut stage, mut chain, store), other) = (archiving().await, FaultyStore::new());
        let read_archive = Archive::new(other.clone(), stage.committee.clone());
        for archive in [archive(&stage), &read_archive] {
            fill(archive, grow(&mut chain, 64)).await;
        }
        store.poke(ours, None).await;
        other.poke(theirs, None).await;
        stage.script(0..4, Script { chain: chain.batches, pruned: 32, ..Script::default() });
        (stage.config.role, stage.config.read_archive) = (Role::Follower, Some(read_archive));
        stage.start();
        eventually("a repair", async || archive(&stage).verified_chunk(Chunk(0)).await.ok()).await;
    }
}
