//! A follower writes the last copies of batches to its archive, so that their holders can let them go.

use std::time::Duration;

use futures::StreamExt;
use larkspur_archive::{Chunk, Object};
use larkspur_follower::{Begin, Role};
use larkspur_proof::Height;

use crate::{
    archive::{archive, archiving, fill, grow, settle_and_absorb, until_metric, until_whole},
    archive_losses::damage_at_the_ledger,
    archive_recovery::add_chunk,
    member::Script,
};

/// The follower's log begins at height 40, and nobody has height 35.
#[tokio::test]
async fn what_is_left_of_a_chunk_whose_headers_are_lost_is_archived_batch_by_batch() {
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
    stage.script(0..4, Script { chain: chain.batches.clone(), pruned: 37, ..Script::default() });
    for object in [Object::Batches(Chunk(1)), Object::Headers(Chunk(1))] {
        store.poke(object, None).await;
    }
    (stage.config.role, stage.config.retention) = (Role::Follower, Some(Duration::ZERO));
    stage.start();
    until_metric(&stage, "archive_confirmed_height", 64).await;
    let read = archive(&stage).batches(Height(36), 29).map(Result::unwrap);
    assert_eq!(read.collect::<Vec<_>>().await, chain.batches[35..64]);
    assert_eq!(archive(&stage).verified_chunk(Chunk(1)).await.unwrap_err().fault.kind(), "missing");
}

/// A scrub that is held up stands in for one that needs days for a pass.
#[tokio::test]
async fn the_chunk_that_a_leaver_waits_for_is_repaired_ahead_of_the_scrub() {
    let (mut stage, mut chain, store) = archiving().await;
    (stage.config.role, stage.config.retention) = (Role::Follower, None);
    stage.hand_over(grow(&mut chain, 63), 4..8).await;
    fill(archive(&stage), grow(&mut chain, 96)).await;
    stage.serve(0..8, &chain);
    stage.start();
    let joiners = chain.fixture.committee.file().members.iter().map(|it| it.url.as_str());
    stage.until_status("sources_answering", joiners.collect()).await;
    until_whole(&stage, 96).await;

    store.hang_next_read(Object::Batches(Chunk(0))).await;
    store.poke(Object::Batches(Chunk(1)), None).await;
    stage.script(0..1, Script { chain: chain.batches, awaited_height: 64, ..Script::default() });
    until_metric(&stage, "archive_repairs_total", 1).await;
    archive(&stage).verified_chunk(Chunk(1)).await.unwrap();
}
