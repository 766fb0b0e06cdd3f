//! Freshness (R7): a denial waits for a question to a quorum that was asked after its request came.
//!
//! No age of an earlier answer will do, as a paused virtual machine wakes with its clocks where they
//! were. This is Raft's read index, with a quorum in the leader's place.

use std::time::Duration;

use larkspur_api::uptime::Uptime;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

pub(super) struct Freshness {
    /// Wakes the replica, so that it asks.
    pub(super) wanted: Notify,
    /// All that was certified by then has been published.
    complete_at: watch::Sender<Option<Uptime>>,
    longest_wait: Duration,
}

impl Freshness {
    pub(super) fn new(longest_wait: Duration) -> Self {
        Self { wanted: Notify::new(), complete_at: watch::Sender::default(), longest_wait }
    }

    pub(super) fn note_complete_at(&self, at: Uptime) {
        self.complete_at.send_if_modified(|known| known.replace(at) != Some(at));
    }

    /// Waits until all that is certified by now has been published, and says whether it has.
    pub(super) async fn confirm(&self) -> bool {
        let (now, mut complete_at) = (Some(Uptime::now()), self.complete_at.subscribe());
        self.wanted.notify_one();
        timeout(self.longest_wait, complete_at.wait_for(|at| *at > now)).await.is_ok()
    }
}
