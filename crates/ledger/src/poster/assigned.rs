//! Striped posting (G15a): a member posts the heights that the ledger assigns to it.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use larkspur_api::{Refusal, tasks::Tasks};
use larkspur_proof::{Batch, Height};
use tokio::{
    task,
    time::{Instant, sleep},
};

use super::{Poster, Source, paced, read_if_needed};
use crate::StandIn;

/// A member pauses for n times this between asks, so the ledger gets at most 500 a second.
const ASK_SPACING: Duration = Duration::from_millis(2);
/// Four times a member's share of the ledger's window. Each holds one post in memory at a time.
const MAX_UNFINISHED: usize = 8;

impl<S: Source> Poster<S> {
    /// Returns when the ledger no longer assigns. Once a `cycle` it also makes repairs, as a poll does.
    pub(super) async fn post_as_assigned(&mut self, cycle: Duration) -> Result<(), Refusal> {
        let pause = ASK_SPACING * self.ledger.committee().size() as u32;
        let (mut unfinished, mut repaired) = (Unfinished::new(), Instant::now());
        while self.status.is_assigning {
            let offered = unfinished.highest_acceptable().min(self.source.newest());
            let heights;
            (self.status, heights) =
                self.ledger.ask_for_assignment(offered, unfinished.declined.pop_first()).await?;
            let heights = heights.start.max(Height(1))..heights.end.min(offered.next());
            if !heights.is_empty() {
                let first = heights.start;
                unfinished.start(first, post(self.ledger.clone(), self.source.clone(), heights));
            }
            if repaired.elapsed() >= cycle {
                self.repost_damaged().await?;
                repaired = Instant::now();
            }
            sleep(pause).await;
        }
        while unfinished.tasks.join_next().await.is_some() {}
        Ok(())
    }
}

/// The assignments that a member is delivering. Nobody signs the ledger's answers, so their number
/// is bounded here too.
struct Unfinished {
    tasks: Tasks<Result<Option<Height>, Refusal>>,
    first_heights: HashMap<task::Id, Height>,
    /// A height of each one that is yet to be given back. Each ask takes one away, and adds at most one.
    declined: BTreeSet<Height>,
}

impl Unfinished {
    fn new() -> Self {
        Self {
            tasks: Tasks::new(MAX_UNFINISHED),
            first_heights: HashMap::new(),
            declined: BTreeSet::new(),
        }
    }

    /// No height above this may be taken on now. The last place is kept for heights below all the
    /// others, as those wait at the ledger until somebody has taken over a late member's.
    fn highest_acceptable(&mut self) -> Height {
        while let Some(Ok((task, posted))) = self.tasks.try_join_next() {
            self.first_heights.remove(&task);
            match posted {
                Ok(declined) => self.declined.extend(declined),
                // The ledger assigns those heights to another member.
                Err(refusal) => tracing::debug!(%refusal, "cannot post"),
            }
        }
        match (self.tasks.room(), self.first_heights.values().min()) {
            (0, _) => Height(0),
            (1, Some(lowest)) => Height(lowest.0 - 1),
            _ => Height(u64::MAX),
        }
    }

    fn start(
        &mut self,
        first: Height,
        delivery: impl Future<Output = Result<Option<Height>, Refusal>> + Send + 'static,
    ) {
        self.first_heights.extend(self.tasks.try_spawn(delivery).map(|task| (task, first)));
    }
}

/// Returns the first height that this member cannot give whole, if any.
async fn post(
    ledger: StandIn,
    source: Arc<impl Source>,
    mut heights: Range<Height>,
) -> Result<Option<Height>, Refusal> {
    while !heights.is_empty() {
        let read = |limit_bytes| read_if_needed(&source, heights.clone(), limit_bytes);
        let batches = paced(&ledger, Batch::MAX_BYTES / 2, read).await.unwrap_or_default();
        if batches.is_empty() {
            return Ok(Some(heights.start));
        }
        heights.start = heights.start.plus(batches.len() as u64);
        ledger.post(batches).await?;
    }
    Ok(None)
}
