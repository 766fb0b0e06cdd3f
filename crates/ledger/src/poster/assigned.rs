//! Striped posting (G15a): a member posts the heights that the ledger assigns to it.

use std::{ops::Range, sync::Arc, time::Duration};

use larkspur_api::Refusal;
use larkspur_proof::{Batch, Height};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Poster, Source, read};
use crate::StandIn;

/// A member pauses for n times this between asks, so the ledger gets at most 500 a second.
const ASK_SPACING: Duration = Duration::from_millis(2);

impl<S: Source> Poster<S> {
    /// Returns when the ledger no longer assigns. Once a `cycle` it also makes repairs, as a poll does.
    pub(super) async fn post_as_assigned(&mut self, cycle: Duration) -> Result<(), Refusal> {
        let pause = ASK_SPACING * self.ledger.committee().size() as u32;
        let (mut posts, mut repaired) = (JoinSet::new(), Instant::now());
        while self.status.is_assigning {
            let heights;
            (self.status, heights) = self.ledger.ask_for_assignment(self.source.newest()).await?;
            if !heights.is_empty() {
                posts.spawn(post(self.ledger.clone(), self.source.clone(), heights));
            }
            while let Some(Ok(posted)) = posts.try_join_next() {
                // The ledger assigns those heights to another member.
                _ = posted.inspect_err(|refusal| tracing::debug!(%refusal, "cannot post"));
            }
            if repaired.elapsed() >= cycle {
                self.repost_damaged().await?;
                repaired = Instant::now();
            }
            sleep(pause).await;
        }
        while posts.join_next().await.is_some() {}
        Ok(())
    }
}

async fn post(
    ledger: StandIn,
    source: Arc<impl Source>,
    mut heights: Range<Height>,
) -> Result<(), Refusal> {
    while !heights.is_empty() {
        let batches = read(source.clone(), heights.clone(), Batch::MAX_BYTES / 2).await?;
        if batches.is_empty() {
            break;
        }
        heights.start = heights.start.plus(batches.len() as u64);
        ledger.post(batches).await?;
    }
    Ok(())
}
