//! A follower whose disk is smaller than the log that it must catch up with (W32).

use std::{fs, path::Path, process::Command};

use larkspur_archive::{
    Archive, Chunk, Object,
    fixtures::{Behaviour, FaultyStore},
};
use larkspur_follower::Begin;
use larkspur_store::fixtures::{fill, small_disk};
use serde_json::json;

use crate::{
    archive::{archive, archiving, grow, grow_large, settle_and_absorb},
    stage::{Chain, Stage, eventually},
};

const DISK: &str = "size=176m";
/// Of 1 MiB each.
const LARGE_BATCHES: u64 = 6 * Chunk::LEN;

fn move_to(stage: &mut Stage, disk: &Path) {
    stage.stop();
    (stage.config.data, stage.config.min_free_disk_bytes) = (disk.join("data"), 16 << 20);
}

/// Grows the log beyond the small disk, in rounds of half a chunk, and has the follower archive it.
async fn archive_a_long_log(stage: &Stage, chain: &mut Chain) {
    // The batches that absorb rounds are empty, and a slow machine has more of them.
    for _ in 0..LARGE_BATCHES / (Chunk::LEN / 2) {
        let height = chain.log.last.height.0 + Chunk::LEN / 2;
        settle_and_absorb(stage, grow_large(chain, height)).await;
    }
    until_archived(stage, chain).await;
}

async fn until_archived(stage: &Stage, chain: &Chain) {
    stage.until_height(chain.log.last.height).await;
    let last = Object::Headers(Chunk(Chunk::of(chain.log.last.height).0 - 1));
    let is_archived = async || archive(stage).has(last).await.ok()?.then_some(());
    eventually("it is archived", is_archived).await;
}

async fn until_it_says_disk_full(stage: &Stage) {
    let says_so = async || stage.status().await["refusing"]["code"] == json!("disk_full");
    eventually("it says disk_full", async || says_so().await.then_some(())).await;
}

#[tokio::test]
async fn a_follower_on_an_old_disk_prunes_before_it_has_reached_its_archives_end() {
    let Some(disk) = small_disk(DISK) else { return };
    let (mut stage, mut chain, _) = archiving().await;
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, 1)).await;
    stage.stop();
    let copy = Command::new("cp").arg("-a").args([&stage.config.data, &disk.join("data")]).status();
    assert!(copy.unwrap().success());
    stage.start();
    archive_a_long_log(&stage, &mut chain).await;

    move_to(&mut stage, &disk);
    stage.start();
    stage.until_height(chain.log.last.height).await;
}

#[tokio::test]
async fn the_follower_of_a_new_archive_waits_for_it() {
    let Some(disk) = small_disk(DISK) else { return };
    let (mut stage, mut chain, _) = archiving().await;
    stage.start();
    archive_a_long_log(&stage, &mut chain).await;

    move_to(&mut stage, &disk);
    let store = FaultyStore::new();
    store.behave(Behaviour::ReadOnly);
    stage.config.archive = Some(Archive::new(store.clone(), stage.committee.clone()));
    stage.start();
    until_it_says_disk_full(&stage).await;
    store.behave(Behaviour::Honest);
    until_archived(&stage, &chain).await;
}

/// No batch absorbs the round that settles it, and all of it is within the retention.
#[tokio::test]
async fn a_watcher_gets_through_a_settled_backlog_that_is_larger_than_its_disk() {
    let Some(disk) = small_disk(DISK) else { return };
    let (mut stage, mut chain) = Stage::new().await;
    move_to(&mut stage, &disk);
    stage.config.begin = Begin::First;
    stage.serve(0..4, grow_large(&mut chain, LARGE_BATCHES));
    stage.start();
    stage.until_height(chain.log.last.height).await;
    stage.until_settled(&chain).await;
}

#[tokio::test]
async fn a_follower_on_a_disk_at_its_last_block_says_so_starts_again_and_resumes() {
    let Some(disk) = small_disk(DISK) else { return };
    let (mut stage, mut chain) = Stage::new().await;
    move_to(&mut stage, &disk);
    stage.serve_settled().await;
    stage.start();
    settle_and_absorb(&stage, grow(&mut chain, 3)).await;
    stage.stop();

    fill(&disk);
    stage.start();
    stage.until_height(chain.log.last.height).await;
    // The start has given back the unused part of its files.
    fill(&disk);
    stage.serve(0..4, grow(&mut chain, 100));
    until_it_says_disk_full(&stage).await;
    fs::remove_file(disk.join("ballast")).unwrap();
    stage.until_height(chain.log.last.height).await;
}
