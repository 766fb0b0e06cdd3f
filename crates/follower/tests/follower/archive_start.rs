//! A follower starts beside an archive that is damaged, or is not there.

use std::{
    fs,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use larkspur_archive::{Access, Archive, Chunk, Location, Object, fixtures::FaultyStore};
use larkspur_follower::{Begin, Role};
use larkspur_proof::{ClosingProof, Height};

use crate::{
    archive::{archive, archiving, fill, grow, until_metric, until_whole},
    archive_losses::damage_at_the_ledger,
    archive_recovery::wipe,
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

/// 0.2.0 left a log, and neither a marker nor a record of one.
#[tokio::test]
async fn a_follower_with_a_log_marks_only_a_directory_that_holds_an_archive() {
    let ((mut stage, mut chain, _), volume) = (keeping().await, tempfile::tempdir().unwrap());
    stage.serve(0..4, grow(&mut chain, 40));
    stage.start();
    until_whole(&stage, 32).await;
    stage.config.archive_directory = Some(volume.path().into());
    stage.start();
    let is_marked = || volume.path().join("mounted").exists();
    let has_tried = async || is_marked() || stage.metric("archive_failures_total").await > 0;
    eventually("it looks at the directory", async || has_tried().await.then_some(())).await;
    assert!(!is_marked());

    fs::create_dir(volume.path().join("headers")).unwrap();
    stage.serve(0..4, grow(&mut chain, 64));
    until_whole(&stage, 64).await;
    assert!(is_marked());
}

#[tokio::test]
async fn a_wiped_follower_begins_no_archive_in_an_empty_directory_once_the_log_is_pruned() {
    let ((mut stage, mut chain, store), volume) = (keeping().await, tempfile::tempdir().unwrap());
    stage.config.archive_directory = Some(volume.path().into());
    // As a write that raced with the unmount leaves it.
    let stray = volume.path().join(Object::Headers(Chunk(1)).to_string());
    fs::create_dir_all(stray.parent().unwrap()).and_then(|()| fs::write(stray, "")).unwrap();
    let batches = grow(&mut chain, 70).batches.clone();
    stage.script(0..4, Script { chain: batches, pruned: 32, withholds: true, ..Script::default() });
    stage.start();
    let marker = volume.path().join("mounted");
    let has_tried = async || marker.exists() || stage.metric("archive_failures_total").await > 0;
    eventually("it looks at the directory", async || has_tried().await.then_some(())).await;
    assert!(!marker.exists() && store.peek(Object::Batches(Chunk(1))).await.is_none());

    fill(archive(&stage), &chain).await;
    fs::write(marker, "").unwrap();
    stage.serve(0..4, grow(&mut chain, 96));
    until_whole(&stage, 96).await;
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
    let store = Location::Directory(path.clone()).open(Access::Write, |_| None).unwrap();
    stage.config.archive = Some(Archive::new(store, stage.committee.clone()));
    stage.config.archive_directory = Some(path.clone());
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

#[tokio::test]
async fn a_follower_dates_a_new_archive_by_the_ledgers_newest_round() {
    let ((mut stage, mut chain, _), volume) = (keeping().await, tempfile::tempdir().unwrap());
    stage.config.archive_directory = Some(volume.path().into());
    stage.settle(grow(&mut chain, 32)).await;
    let newest = async |stage: &Stage| {
        stage.ledger.status().await.unwrap().final_round.unwrap().header.round.0
    };
    let before = newest(&stage).await;
    stage.serve(0..4, &chain);
    let path = volume.path().join("mounted");
    // A ledger that stalls for seconds rightly leaves a marker without a date.
    let dated = async || {
        stage.start();
        let marker = eventually("a marker", async || fs::read_to_string(&path).ok()).await;
        wipe(&mut stage);
        fs::remove_file(&path).unwrap();
        Some(marker.trim().split_once(' ')?.1.parse().unwrap())
    };
    let round = eventually("a marker with a date", dated).await;
    assert!((before..=newest(&stage).await).contains(&round));
}

#[tokio::test]
async fn a_follower_that_was_killed_before_it_made_its_archive_makes_it_at_its_next_start() {
    let ((mut stage, mut chain, _), volume) = (keeping().await, tempfile::tempdir().unwrap());
    stage.config.archive_directory = Some(volume.path().into());
    let marker = volume.path().join("mounted");
    stage.serve(0..4, grow(&mut chain, 8));
    stage.start();
    stage.until_height(Height(8)).await;
    eventually("a marker", async || marker.exists().then_some(())).await;
    stage.stop();
    // As it is while it waits for the marker's date.
    fs::remove_file(&marker).unwrap();
    fs::write(stage.watcher_file("archive-marker"), "").unwrap();
    stage.start();
    let has_failed = async || stage.metric("archive_failures_total").await > 0;
    eventually("it looks", async || (marker.exists() || has_failed().await).then_some(())).await;
    assert!(marker.exists(), "it takes its new archive for one that is not mounted");
}

#[tokio::test]
async fn so_does_one_that_stored_batches_before_it_had_seen_the_archives_directory() {
    let ((mut stage, mut chain, _), dir) = (keeping().await, tempfile::tempdir().unwrap());
    let volume = dir.path().join("volume");
    stage.config.archive_directory = Some(volume.clone());
    // So the archiver gets nowhere in the first run, as if it had been slow to start.
    fs::write(&volume, "").unwrap();
    stage.serve(0..4, grow(&mut chain, 8));
    stage.start();
    until_metric(&stage, "height", 8).await;
    stage.stop();
    fs::remove_file(&volume).and_then(|()| fs::create_dir(&volume)).unwrap();
    stage.start();
    let is_marked = || volume.join("mounted").exists();
    let has_tried = async || is_marked() || stage.metric("archive_failures_total").await > 0;
    eventually("it looks at the directory", async || has_tried().await.then_some(())).await;
    assert!(is_marked(), "it takes its new archive for one that is not mounted");
}

#[tokio::test]
async fn a_stray_chunk_never_becomes_the_operators_word() {
    let ((mut stage, mut chain, _), volume) = (keeping().await, tempfile::tempdir().unwrap());
    stage.config.archive_directory = Some(volume.path().into());
    stage.config.begin = Begin::Settled;
    let stray = volume.path().join(Object::Headers(Chunk(1)).to_string());
    fs::create_dir_all(stray.parent().unwrap()).and_then(|()| fs::write(stray, "")).unwrap();
    let marker = volume.path().join("mounted");
    let has_tried = async |stage: &Stage| {
        (marker.exists() || stage.metric("archive_failures_total").await > 0).then_some(())
    };
    // Nobody has the first batch.
    stage.settle(grow(&mut chain, 70)).await;
    damage_at_the_ledger(&stage, chain.batches[0].entries.transactions()[0].bytes());
    stage.script(0..4, Script { chain: chain.batches, pruned: 32, ..Script::default() });
    for start in 0..2 {
        stage.start();
        stage.until_height(Height(70)).await;
        eventually("it looks at the directory", async || has_tried(&stage).await).await;
        assert!(!marker.exists(), "start {start} takes a stray chunk for an archive");
    }

    // Now it cannot be told from a follower of 0.2.0.
    stage.stop();
    _ = fs::remove_file(stage.watcher_file("archive-marker"));
    stage.start();
    let written = eventually("a marker", async || fs::read_to_string(&marker).ok()).await;
    assert!(written.starts_with("upgraded-") && !written.contains(' '), "{written:?}");
}
