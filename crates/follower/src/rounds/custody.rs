//! Which settled batches a follower may skip or prune (X13).

use std::{convert::Infallible, sync::Arc, time::Duration};

use larkspur_archive::{Archive, Archives, Checks, Chunk, Custody, Keeper, Object, Unneeded};
use larkspur_chain::Kept;
use larkspur_proof::Height;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{config::Upstream, shared::Shared};

/// How long an archive has to show where it ends.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// An archive whose head has not moved for this long is not being filled in.
const STANDSTILL: Duration = Duration::from_secs(10);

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
        // The members' logs alone count here, as the gate reads any archive to prune by.
        let mut custody = Custody::new(&self.config.committee, Archives::from_iter([]), 1);
        let (mut changes, mut lag) = (unneeded.subscribe(), None::<Lag>);
        loop {
            // It fails only without a sender.
            _ = changes.changed().await;
            let mut unneeded = *changes.borrow_and_update();
            let archive = self.archive_to_prune_by();
            let may_be_outdated = self.config.archive.is_none()
                && (lag.is_some() || self.pruning.awaited() > Height(0));
            if self.config.retention.is_some() && (archive.is_none() || may_be_outdated) {
                let kept = custody.check(self.known().newest(), None).await;
                if let (Some(archive), Kept::UpTo(pruned)) = (archive, kept) {
                    lag = Lag::find(archive, pruned, lag).await;
                }
                if archive.is_none() || lag.is_some_and(Lag::is_lasting) {
                    unneeded.settled = kept.of_settled(unneeded.settled);
                    unneeded.keeper = Keeper::Others(kept);
                }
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

/// An archive that ends before the last batch that the members have pruned.
#[derive(Clone, Copy)]
struct Lag {
    head: Height,
    since: Instant,
}

impl Lag {
    /// Looks at the archive again. `before` is what the last look found.
    async fn find(archive: &Archive, pruned: Height, before: Option<Self>) -> Option<Self> {
        let look = async {
            let head = archive.head().await.ok()?.certified.header.height;
            // A writer's head may wait far behind its newest chunks (X11).
            let has_chunk = archive.has(Object::Headers(Chunk::of(pruned))).await.ok()?;
            (head < pruned && !has_chunk).then_some(head)
        };
        let head = timeout(ARCHIVE_TIMEOUT, look).await.ok()??;
        before.filter(|it| it.head == head).or(Some(Self { head, since: Instant::now() }))
    }

    /// Whether the archive is an old copy, or is retired. Then the members have pruned by another, and
    /// what it lacks is not lost. One that replaces a lost archive lags too, but its head moves.
    fn is_lasting(self) -> bool {
        self.since.elapsed() >= STANDSTILL
    }
}
