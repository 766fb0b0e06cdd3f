//! What a follower in the ledger's place says of settled batches that it has skipped or pruned.

use std::{fs, time::Duration};

use futures::StreamExt;
use larkspur_archive::{Access, Archive, Chunk, Location, Object, fixtures::FaultyStore};
use larkspur_chain::{ChainState, RecoveryNonce};
use larkspur_client::{Client, Code, Key};
use larkspur_proof::{Height, Round, Tc, codec::Codec};

use crate::{
    archive::{
        TWO_FILES, archive, archiving, fill, grow_large, settle_and_absorb, until_pruned,
        until_whole,
    },
    archive_recovery::add_chunk,
    settled::{assert_proves, until_shown},
    stage::{Chain, Stage},
};

/// Adds batches with true checkpoints, from which a log can begin.
fn grow_with_checkpoints(chain: &mut Chain, to: u64) -> &mut Chain {
    for before in chain.log.last.height.0..to {
        let mut state = ChainState::genesis(&chain.fixture.committee);
        (state.ballot.block.height, state.log_time_ms) = (Height(before + 1), before + 1);
        let (no_tc, no_nonces) = (None::<Tc>.to_bytes(), Vec::<RecoveryNonce>::new().to_bytes());
        let (history, expiry_ms) = (chain.log.history.to_bytes(), 200_000_u64);
        let checkpoint = [no_tc, state.to_bytes(), no_nonces, history, expiry_ms.to_bytes()];
        chain.log.checkpoint = checkpoint.concat().into();
        let payments = (before < 100).then(|| chain.fixture.transaction(before, expiry_ms));
        chain.batches.push(chain.log.append(before + 1, payments.into_iter().collect()));
    }
    chain
}

/// An archive gets a round only with the batch that absorbs it (X5).
#[tokio::test]
async fn a_wiped_watcher_proves_archived_batches_whose_round_is_not_archived_yet() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    let archive = Archive::new(FaultyStore::new(), stage.committee.clone());
    stage.settle(grow_with_checkpoints(&mut chain, 65)).await;
    fill(&archive, &chain).await;
    stage.config.read_archive = Some(archive);
    stage.serve(0..4, &chain);
    stage.start();
    until_shown(&client, Height(65)).await;
    for height in [65, 64, 40, 1, 33] {
        assert_proves(&client, &[chain.confirmed(height)]).await;
    }
}

/// A follower that begins at the last of four settled chunks. Its archive lacks one, and has no round.
async fn after_losing(lost: Chunk) -> (Stage, Chain, Client) {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    let store = FaultyStore::new();
    let archive = Archive::new(store.clone(), stage.committee.clone());
    stage.settle(grow_with_checkpoints(&mut chain, 128)).await;
    fill(&archive, &chain).await;
    for object in [Object::Batches(lost), Object::Headers(lost)] {
        store.poke(object, None).await;
    }
    stage.config.read_archive = Some(archive);
    stage.serve(0..4, &chain);
    stage.start();
    until_shown(&client, Height(128)).await;
    (stage, chain, client)
}

/// The root of an even chunk is a peak in the next batch's checkpoint.
#[tokio::test]
async fn batches_before_a_lost_chunk_keep_their_proofs_though_no_round_lists_them() {
    let (_stage, chain, client) = after_losing(Chunk(2)).await;
    for height in [97, 64, 40, 1, 33] {
        assert_proves(&client, &[chain.confirmed(height)]).await;
    }
    let lost = client.ledger_inclusion(Key::Position(chain.confirmed(70).position())).await;
    assert_eq!(lost.map_err(|it| it.code()), Err(Some(Code::Pruned)));
}

/// Nothing has the root of an odd chunk, which the paths of the chunk before it need.
#[tokio::test]
#[should_panic(expected = "an intact batch counts as pruned")]
async fn known_issue_a_lost_odd_chunk_and_its_round_hide_the_chunk_before() {
    let (_stage, chain, client) = after_losing(Chunk(1)).await;
    assert_proves(&client, &[chain.confirmed(70)]).await;
    let found = client.ledger_inclusion(Key::Position(chain.confirmed(10).position())).await;
    let code = found.err().and_then(|it| it.code());
    assert_ne!(code, Some(Code::Pruned), "an intact batch counts as pruned");
}

/// A search of an archive gives up after 128 chunks that it lacks.
#[tokio::test]
async fn without_an_archive_a_position_long_before_the_log_is_pruned() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    let last = Chunk(129).last();
    for post in grow_with_checkpoints(&mut chain, last.0).batches.chunks(128) {
        stage.ledger.post(post.iter().map(|it| it.to_bytes().into()).collect()).await.unwrap();
    }
    stage.until_settled(&chain).await;
    stage.serve(0..4, &chain);
    stage.start();
    until_shown(&client, last).await;
    let found = client.ledger_inclusion(Key::Position(chain.confirmed(50).position())).await;
    assert_eq!(found.map_err(|it| it.code()), Err(Some(Code::Pruned)));
}

#[tokio::test]
async fn a_follower_that_has_pruned_beyond_its_newest_round_says_that_it_is_behind() {
    const RETENTION_MS: u64 = 10_000_000;
    let (mut stage, mut chain, _) = archiving().await;
    let (client, _) = stage.serve_settled().await;
    stage.config.retention = Some(Duration::from_millis(RETENTION_MS));
    stage.start();
    stage.settle(chain.add(0..2)).await;
    let early = until_shown(&client, Height(1)).await.round;
    settle_and_absorb(&stage, grow_large(chain.add(2..4), TWO_FILES)).await;
    let whole = add_chunk(&mut chain);
    // The first file leaves the retention, and the expiry of its first transactions does not.
    let inbox = stage.ledger.rounds(chain.log.last.round().next()).next().await.unwrap();
    chain.batches.push(chain.log.absorb(RETENTION_MS + 100_000, &inbox, Vec::new()));
    stage.serve(0..4, &chain);
    until_whole(&stage, whole).await;
    until_pruned(&stage).await;

    // As when it was wiped, and its log has overtaken its rounds.
    stage.stop();
    stage.silence_ledger();
    let rounds = stage.watcher_file(&format!("settled/{}", Object::Round(Round(1))));
    fs::remove_dir_all(rounds.parent().unwrap()).unwrap();
    fs::create_dir(rounds.parent().unwrap()).unwrap();
    let own = Location::Directory(stage.watcher_file("settled")).open(Access::Write, |_| None);
    let own = Archive::new(own.unwrap(), stage.committee.clone());
    own.replace_round(&archive(&stage).round(early).await.unwrap()).await.unwrap();
    stage.start();
    assert_eq!(until_shown(&client, Height(1)).await.round, early);
    let found = client.ledger_inclusion(Key::Id(chain.confirmed(2).id)).await;
    assert_eq!(found.map_err(|it| it.code()), Err(Some(Code::Stalled)));
    assert!(client.ledger_inclusion(Key::Id(chain.confirmed(1).id)).await.unwrap().is_some());
}
