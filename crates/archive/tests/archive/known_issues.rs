//! Reading from several archives, and open bugs.

use std::{sync::Arc, time::Duration};

use larkspur_archive::{Access, Archive, Archives, Chunk, Location, Object};
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::Instant;

use crate::stage::{Chain, Stage};

/// In simulated time. Even an idle log grows by a batch a second.
#[tokio::test(start_paused = true)]
async fn an_archive_that_hangs_does_not_hide_the_next() {
    let chain = Chain::of(32);
    let config =
        ThrottleConfig { wait_get_per_call: Duration::from_hours(1), ..Default::default() };
    let hung = Arc::new(ThrottledStore::new(InMemory::new(), config));
    let hung = Archive::new(hung, chain.fixture.committee.clone());
    let archives = Archives::from_iter([hung, Stage::with(&chain).await.archive]);
    let began = Instant::now();
    for batch in &chain.batches {
        let read = archives.batch(batch.header().height, batch.header().digest()).await;
        assert_eq!(read.as_ref(), Ok(batch));
    }
    assert!(began.elapsed().as_secs() < 32, "every read waits for the archive that hangs");
}

#[tokio::test]
async fn a_read_of_what_an_archive_without_a_head_lacks_says_internal() {
    let chain = Chain::of(64);
    let archive = Stage::empty(&chain).archive;
    archive.write_chunk(&chain.chunk(0)).await.unwrap();
    let (archives, header) = (Archives::from_iter([archive]), chain.batches[40].header());
    let refusal = archives.batch(header.height, header.digest()).await.unwrap_err();
    assert_ne!(refusal.code, larkspur_api::Code::Internal, "a new archive counts as broken");
}

#[tokio::test]
async fn two_archives_that_each_lack_half_of_a_chunk_give_it_together() {
    let chain = Chain::of(32);
    let [first, second] = [Stage::with(&chain).await, Stage::with(&chain).await];
    first.store.poke(Object::Batches(Chunk(0)), None).await;
    second.store.poke(Object::Headers(Chunk(0)), Some("rotten".into())).await;
    let archives = Archives::from_iter([first.archive, second.archive]);
    let header = chain.batches[0].header();
    let read = archives.batch(header.height, header.digest()).await;
    assert!(read.is_ok(), "the two halves are not put together");
}

#[tokio::test]
#[should_panic(expected = "a chunk is left under the mount point")]
async fn known_issue_a_write_that_races_with_an_unmount_lands_under_the_mount_point() {
    let (chain, dir) = (Chain::of(64), tempfile::tempdir().unwrap());
    let path = dir.path().join("archive");
    let store = Location::Directory(path.clone()).open(Access::Write, |_| None).unwrap();
    let archive = Archive::new(store, chain.fixture.committee.clone());
    archive.mark_present().await.unwrap();
    // The writer has just found its marker.
    std::fs::rename(&path, dir.path().join("volume")).unwrap();
    std::fs::create_dir(&path).unwrap();
    _ = archive.write_chunk(&chain.chunk(1)).await;
    assert!(!path.join("headers").exists(), "a chunk is left under the mount point");
}
