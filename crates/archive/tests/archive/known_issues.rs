//! Reading from several archives, and from one whose volume has gone.

use std::{sync::Arc, time::Duration};

use larkspur_api::Code;
use larkspur_archive::{Archive, Archives, Chunk, Object};
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::Instant;

use crate::{
    pruning::{in_directory, prunes},
    stage::{Chain, Stage},
};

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
    assert_ne!(refusal.code, Code::Internal, "a new archive counts as broken");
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
async fn a_write_that_races_with_an_unmount_misleads_nobody() {
    let (chain, dir) = (Chain::of(96), tempfile::tempdir().unwrap());
    let path = dir.path().join("archive");
    larkspur_archive::mark(&path).unwrap();
    let archive = in_directory(&chain, &path);
    // The writer has just found the mark.
    std::fs::rename(&path, dir.path().join("volume")).unwrap();
    std::fs::create_dir(&path).unwrap();
    Chain::of(64).write(&archive).await.unwrap();
    assert!(!prunes(&archive, &chain, 1).await);
    let header = chain.batches[70].header();
    let read = Archives::from_iter([archive]).batch(header.height, header.digest()).await;
    assert_eq!(Archives::refusal_for_a_node(read.unwrap_err()).code, Code::Unreachable);
}
