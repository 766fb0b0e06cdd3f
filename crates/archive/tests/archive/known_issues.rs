//! Reading from several archives.

use std::{sync::Arc, time::Duration};

use larkspur_archive::{Archive, Archives};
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
