//! A follower starts beside an archive that is damaged, or is not there.

use std::{
    fs,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use larkspur_archive::{Archive, Chunk, Object, fixtures::FaultyStore};
use larkspur_follower::Role;
use larkspur_proof::{ClosingProof, Height};

use crate::{
    archive::{
        TWO_FILES, archive, archiving, fill, grow, grow_large, has_first_file, settle_and_absorb,
        until_metric, until_more_failures, until_pruned, until_whole, use_directory,
    },
    archive_recovery::{add_chunk, wipe},
    member::Script,
    stage::{Chain, Stage, eventually},
};

/// The follower keeps everything. It does not post, so the ledger has no batch.
async fn keeping() -> (Stage, Chain, Arc<FaultyStore>) {
    let (mut stage, chain, store) = archiving().await;
    (stage.config.role, stage.config.retention) = (Role::Follower, None);
    (stage, chain, store)
}

#[tokio::test]
async fn a_wiped_follower_repairs_the_closing_proof_that_the_archives_end_needs() {
    let (mut stage, mut ours, store) = keeping().await;
    stage.hand_over(grow(&mut ours, 10), 4..8).await;
    // Scripted members serve no closing proofs, and the ledger does.
    stage.settle(&ours).await;
    // The same headers, with other signers.
    fill(archive(&stage), grow(&mut ours.fork(), 64)).await;
    store.poke(Object::Epoch(1), Some("rotten".into())).await;
    stage.serve(0..8, grow(&mut ours, 100));
    stage.start();
    until_whole(&stage, 96).await;
    assert_eq!(stage.status().await["oldest_height"], 1);
}

/// Members 0 to 3 hand over in the first chunk, whose batches nobody has any more.
pub async fn with_a_lost_closing_batch() -> (Stage, Chain, Arc<FaultyStore>) {
    let (mut stage, mut chain, store) = keeping().await;
    stage.hand_over(grow(&mut chain, 31), 4..8).await;
    fill(archive(&stage), grow(&mut chain, 100)).await;
    store.poke(Object::Batches(Chunk(0)), None).await;
    stage.script(0..8, Script { chain: chain.batches.clone(), pruned: 32, ..Script::default() });
    stage.config.read_archive = stage.config.archive.clone();
    stage.start();
    let joiners = chain.fixture.committee.file().members.iter().map(|it| it.url.as_str());
    stage.until_status("sources_answering", joiners.collect()).await;
    until_metric(&stage, "archive_unrepaired", 1).await;
    (stage, chain, store)
}

#[tokio::test]
async fn a_lost_closing_proof_is_written_again_though_nobody_has_its_batch() {
    let (mut stage, chain, store) = with_a_lost_closing_batch().await;
    for restarts in [false, true] {
        if restarts {
            stage.stop();
        }
        store.poke(Object::Epoch(1), None).await;
        if restarts {
            // A new process remembers no committee of the archive's.
            stage.config.archive = Some(Archive::new(store.clone(), stage.committee.clone()));
            stage.start();
        }
        let read = async || archive(&stage).closing_proof(1).await.ok();
        let written = eventually("the closing proof is back", read).await;
        assert_eq!(Some(written), ClosingProof::of(&chain.batches[31]));
    }
}

#[tokio::test]
async fn a_wiped_follower_gives_up_no_history_that_its_sources_may_yet_supply() {
    let (mut stage, mut chain, store) = keeping().await;
    fill(archive(&stage), grow(&mut chain, 100)).await;
    store.poke(Object::Batches(Chunk(1)), None).await;
    let starting = Script::default();
    stage.script(0..4, starting.clone());
    stage.start();
    let refused = || starting.asked.lock().unwrap().iter().filter(|&&it| it == 33).count();
    eventually("it asks for the lost chunk", async || (refused() >= 4).then_some(())).await;
    stage.serve(0..4, &chain);
    stage.until_height(Height(100)).await;
    assert_eq!(stage.status().await["oldest_height"], 1);
    until_whole(&stage, 96).await;
}

#[tokio::test]
async fn a_follower_fills_a_directory_but_prunes_by_it_only_once_it_is_marked() {
    let ((mut stage, mut chain, _), dir) = (archiving().await, tempfile::tempdir().unwrap());
    use_directory(&mut stage, dir.path());
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, TWO_FILES)).await;
    let whole = add_chunk(&mut chain);
    stage.serve(0..4, &chain);
    until_whole(&stage, whole).await;
    until_more_failures(&stage).await;
    assert!(has_first_file(&stage) && !dir.path().join(Archive::MARKER).exists());
    assert_eq!(stage.metric("archive_confirmed_height").await, 0);
    larkspur_archive::mark(dir.path()).unwrap();
    until_pruned(&stage).await;
}

#[tokio::test]
async fn a_wiped_follower_marks_nothing_under_a_mount_point_and_goes_on_with_the_true_archive() {
    let ((mut stage, mut chain, _), dir) = (keeping().await, tempfile::tempdir().unwrap());
    let [path, volume, hidden] = ["archive", "volume", "hidden"].map(|it| dir.path().join(it));
    larkspur_archive::mark(&path).unwrap();
    use_directory(&mut stage, &path);
    stage.serve(0..4, grow(&mut chain, 32));
    stage.start();
    until_whole(&stage, 32).await;

    wipe(&mut stage);
    fs::rename(&path, &volume).and_then(|()| fs::create_dir(&path)).unwrap();
    stage.serve(0..4, grow(&mut chain, 96));
    stage.start();
    until_whole(&stage, 96).await;
    assert!(!archive(&stage).is_present().await.unwrap(), "nodes would prune by it");
    fs::rename(&path, hidden).and_then(|()| fs::rename(volume, &path)).unwrap();
    stage.serve(0..4, grow(&mut chain, 128));
    until_whole(&stage, 128).await;
}

#[tokio::test]
async fn new_chunks_do_not_wait_for_a_closing_proof_that_the_follower_has_itself() {
    let (mut stage, mut chain, store) = keeping().await;
    stage.hand_over(grow(&mut chain, 10), 4..8).await;
    stage.serve(0..8, grow(&mut chain, 70));
    stage.start();
    until_whole(&stage, 64).await;
    stage.stop();
    store.withhold(Object::Epoch(1));
    stage.config.archive = Some(Archive::new(store.clone(), stage.committee.clone()));
    stage.serve(0..8, grow(&mut chain, 100));
    stage.start();
    until_metric(&stage, "archive_height", 96).await;
}

#[tokio::test]
async fn an_archive_of_what_is_settled_is_not_behind_before_a_chunk_is_settled() {
    let (mut stage, mut chain, _) = keeping().await;
    stage.config.upstream = larkspur_follower::Upstream::Ledger;
    stage.start();
    stage.settle(grow(&mut chain, 10)).await;
    stage.until_height(Height(10)).await;
    // Rounds take 200 ms, and the lag is in whole seconds.
    let round = async || stage.ledger.status().await.unwrap().final_round.unwrap().header.round.0;
    let later = round().await + 10;
    eventually("rounds pass", async || (round().await > later).then_some(())).await;
    assert_eq!(stage.metric("archive_lag_seconds").await, 0);
}

#[tokio::test]
async fn a_wiped_follower_finds_its_start_in_an_archive_that_is_mounted_late() {
    let ((mut stage, mut chain, _), dir) = (keeping().await, tempfile::tempdir().unwrap());
    let [path, volume] = ["archive", "volume"].map(|it| dir.path().join(it));
    larkspur_archive::mark(&path).unwrap();
    use_directory(&mut stage, &path);
    fill(archive(&stage), grow(&mut chain, 100)).await;
    fs::remove_file(path.join(Object::Batches(Chunk(0)).to_string())).unwrap();
    fs::rename(&path, &volume).and_then(|()| fs::create_dir(&path)).unwrap();
    let members = Script { chain: chain.batches, pruned: 32, ..Script::default() };
    stage.script(0..4, members.clone());
    stage.start();
    let has_chosen = || members.feeds.load(Relaxed) > 0;
    eventually("it asks for the first batch", async || has_chosen().then_some(())).await;
    fs::rename(volume, path).unwrap();
    stage.until_height(Height(100)).await;
    assert_eq!(stage.status().await["oldest_height"], 33);
}
