//! Which settled batches a follower may skip or prune (X13).

use std::{convert::Infallible, sync::Arc};

use larkspur_archive::{Archive, Archives, Checks, Custody, Keeper, Unneeded};
use larkspur_chain::Kept;
use larkspur_proof::Height;
use tokio::sync::watch;

use crate::{config::Upstream, shared::Shared};

impl Shared {
    fn custody(&self) -> Custody {
        let archives = self.config.read_archive.iter().chain(&self.config.archive);
        Custody::new(&self.config.committee, archives.cloned().collect(), 1)
    }

    /// Where an empty log begins that needs nothing before `settled`. `None` if it cannot tell yet.
    pub(crate) async fn latest_start(&self, settled: Height) -> Option<Height> {
        // Only members are bound to hold what is not kept, so its own sources may lack that.
        if self.config.upstream != Upstream::Members {
            return Some(settled);
        }
        if let Some(start) = Kept::at_start(&self.config.committee).start(settled) {
            return Some(start);
        }
        // The members that it knows of may all have left.
        _ = self.client.refresh_committees().await;
        let start = self.custody().check(self.known().newest(), None).await.start(settled);
        if start.is_none() {
            tracing::warn!("cannot start until more members say which batches they hold");
        }
        start
    }

    /// Passes on what is `unneeded`, and who keeps it.
    pub(crate) async fn release(&self, unneeded: &watch::Sender<Unneeded>) -> Infallible {
        let (mut custody, mut changes) = (self.custody(), unneeded.subscribe());
        loop {
            // It fails only without a sender.
            _ = changes.changed().await;
            let mut unneeded = *changes.borrow_and_update();
            if self.config.retention.is_some() && self.archive_to_prune_by().is_none() {
                let kept = custody.check(self.known().newest(), None).await;
                unneeded.settled = kept.of_settled(unneeded.settled);
                unneeded.keeper = Keeper::Others(kept);
            }
            self.pruning.release(unneeded);
        }
    }

    /// The archive from which the gate reads each chunk back (X10): its own, or else on Ethereum the one
    /// that it reads.
    fn archive_to_prune_by(&self) -> Option<&Archive> {
        let has_stand_in = Kept::at_start(&self.config.committee) == Kept::Settled;
        self.config.archive.as_ref().or(self.config.read_archive.as_ref().filter(|_| !has_stand_in))
    }

    /// Prunes what is released. A writer first repairs the chunk, and confirms it (X4).
    pub(crate) async fn prune(self: &Arc<Self>) -> Infallible {
        let archives: &Archives = &self.archive_to_prune_by().into_iter().cloned().collect();
        let own_header = async |height| {
            if self.archiving.as_ref().is_some_and(|it| height > it.confirmed()) {
                return None;
            }
            archives.adopt(&self.known());
            self.off_thread(move |it| Ok(it.reader.header(height)?)).await.ok()?
        };
        self.pruning.run(Checks { archives, copies: 1, own_header }).await
    }
}
