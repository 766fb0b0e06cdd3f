//! What the read API needs to know about the process that it runs in.

use std::sync::Arc;

use futures::future::BoxFuture;
use larkspur_api::{Code, Refusal, server::Feeds};
use larkspur_base::WholeBatches;
use larkspur_proof::{Committees, FinalRound};

use crate::log::Log;

/// A member or a follower.
pub trait Host: Send + Sync + 'static {
    /// The committees whose log it serves.
    fn committees(&self) -> Arc<Committees>;

    /// What it has published.
    fn log(&self) -> &Arc<Log>;

    /// The limit on its feeds.
    fn feeds(&self) -> &Feeds;

    /// What limits the feeds that are so far behind that they read from its disk.
    fn budget(&self) -> larkspur_api::budget::Budget {
        Default::default()
    }

    /// Where it gets a batch that its own disk cannot give whole, if anywhere.
    fn whole_batches(&self) -> Option<&WholeBatches> {
        None
    }

    /// The newest final round of the ledger that it knows.
    fn final_round(&self) -> Option<FinalRound>;

    /// Why its log may be shorter than the committee's, so that absence from it proves nothing.
    fn behind(&self) -> Option<Code>;

    /// Waits until its log is shown to have all that is certified by now, if it can have that shown.
    fn confirm_fresh(&self) -> BoxFuture<'_, Result<(), Code>> {
        Box::pin(async { Ok(()) })
    }

    /// Why it opens no feed now.
    fn refuses_feeds(&self) -> Option<Code>;

    /// Why a feed that has sent the whole log must end instead of waiting for more.
    fn ends_idle_feeds(&self) -> Option<Code> {
        self.behind()
    }

    /// Fails if nothing of its log may be served any more.
    fn check_serving(&self) -> Result<(), Refusal> {
        Ok(())
    }

    /// An id that expires before this may be in a batch from before its log began.
    fn unseen_ids_before_ms(&self) -> u64 {
        0
    }
}
