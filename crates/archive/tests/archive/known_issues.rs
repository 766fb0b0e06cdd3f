//! Open bugs of reading from several archives. `docs/known-issues.md` describes each.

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
