//! Writing the log to an archive, and pruning only what has been read back from there.
//!
//! ```text
//! the log on disk -> write chunks (chunks.rs) -> write rounds (rounds.rs) -> write the head
//!                                             -> once a chunk is due, read it back -> prune
//! any other copy (supply.rs) -> write older chunks, and repair what the scrub finds (scrub.rs)
//! ```
//!
//! New objects never wait for old ones (X11). After a restart, the archive itself shows where to go
//! on. The rules that it cites are in `docs/spec/archive.md`.

mod chunks;
mod rounds;
mod scrub;
pub mod supply;
mod volume;

use std::{
    collections::BTreeSet,
    convert::Infallible,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use larkspur_api::{tasks::Tasks, uptime::Uptime};
use larkspur_archive::{Archive, Chunk, Fault, Head, Object};
use larkspur_proof::{CertifiedHeader, ClosingProof, FinalRound, Header, Height, Round};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        gauge::ConstGauge,
    },
    registry::Registry,
};
use tokio::{
    sync::{RwLock, watch},
    time::sleep,
};

use self::{scrub::Item, supply::Unsupplied};
use crate::{config::Upstream, error::Error, shared::Shared};

/// After a failure it waits one poll interval, and twice as long after each further one, up to this many.
const LONGEST_PAUSE_POLLS: u32 = 30;

/// An archive, and how far the follower has got with it.
pub struct Archiving {
    archive: Archive,
    /// The last height that has been read back (X4).
    confirmed: AtomicU64,
    progress: watch::Sender<Progress>,
    /// What the archive lacks, and could not be written again.
    lost: Mutex<BTreeSet<Item>>,
    failures: Counter,
}

#[derive(Clone, Default)]
struct Progress {
    /// The last header of the newest chunk that is known to be written.
    newest: Option<Arc<CertifiedHeader>>,
    /// Present while chunks before that one may never have been written.
    backfill: Option<Backfill>,
    round: Round,
}

#[derive(Clone)]
struct Backfill {
    remaining: Range<Chunk>,
    /// The last header of a chunk before those. The head stays there, so that a restart resumes.
    reached: Option<Arc<CertifiedHeader>>,
}

impl Progress {
    fn head(&self) -> Option<Head> {
        let certified = self.backfill.as_ref().map_or(&self.newest, |it| &it.reached).clone()?;
        Some(Head { round: self.round.min(certified.header.round()), certified })
    }

    fn awaits_backfill(&self, chunk: Chunk) -> bool {
        self.backfill.as_ref().is_some_and(|it| it.remaining.contains(&chunk))
    }
}

/// Why one attempt failed.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("{0}")]
    Archive(#[from] larkspur_archive::Error),
    #[error("a disk fails: {0}")]
    Log(#[from] Error),
    #[error(
        "{0} is missing. Mount its volume, or run `larkspur archive mark` to write the archive there"
    )]
    Unmounted(PathBuf),
    #[error("{0}")]
    Unsupplied(#[from] Unsupplied),
    #[error("the ledger does not supply round {0}")]
    NoRound(Round),
    #[error("nothing gives the tree of the headers that round {0} settles")]
    NoHistory(Round),
    #[error("the batches for the archive do not verify: {0}")]
    Invalid(#[from] larkspur_proof::Error),
}

impl Failure {
    /// Whether waiting is unlikely to help.
    fn is_lasting(&self) -> bool {
        match self {
            Self::Archive(error) => matches!(error.fault, Fault::Cold),
            Self::Unsupplied(unsupplied) => unsupplied.is_lasting,
            Self::NoHistory(_) => true,
            Self::Log(_) | Self::Unmounted(_) | Self::NoRound(_) | Self::Invalid(_) => false,
        }
    }
}

impl Archiving {
    pub fn new(archive: Archive) -> Self {
        let (confirmed, progress, lost, failures) = Default::default();
        Self { archive, confirmed, progress, lost, failures }
    }

    pub fn confirmed(&self) -> Height {
        Height(self.confirmed.load(Relaxed))
    }

    pub fn register_metrics(&self, shared: &Shared, registry: &mut Registry) {
        let Progress { newest, round, .. } = self.progress.borrow().clone();
        let header = newest.as_ref().map(|it| &it.header);
        // The follower's own log may be what stands still.
        let (shown_ms, has_chunk) = match shared.config.upstream {
            Upstream::Ledger => shared.final_round.read().clone().map_or(
                (0, false),
                |FinalRound { header, .. }| {
                    (header.settled_log_time_ms, header.settled_height >= Chunk(0).last())
                },
            ),
            _ => {
                let shown = shared.shown.lock();
                (
                    shown.values().map(|it| it.certified.header().log_time_ms).max().unwrap_or(0),
                    true,
                )
            }
        };
        let now_ms = shown_ms.max(shared.tip.borrow().log_time_ms);
        let lag_s = match header {
            Some(header) => now_ms.saturating_sub(header.log_time_ms) / 1_000,
            None if has_chunk => Uptime::now().since(shared.started).as_secs(),
            None => 0,
        };
        let lag_rounds = header.map_or(0, |it| it.round().0.saturating_sub(round.0));
        let lost = self.lost.lock().len() as u64;
        let registry = registry.sub_registry_with_prefix("archive");
        for (name, help, value) in [
            ("height", "The last batch in the archive", header.map_or(0, |it| it.height.0)),
            ("round", "The last round in the archive", round.0),
            ("lag_seconds", "Log time from the last archived batch to the newest", lag_s),
            ("lag_rounds", "Rounds that archived batches absorb, and are not archived", lag_rounds),
            ("confirmed_height", "The last batch read back", self.confirmed().0),
            ("unrepaired", "Chunks and rounds that it lacks, and cannot get", lost),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let repairs = ConstCounter::new(self.archive.repairs());
        registry.register("repairs", "Missing or damaged objects written again", repairs);
        registry.register("failures", "Attempts that failed", self.failures.clone());
    }
}

/// Outlasts any failure of the archive. It is a task of its own, so that moving whole chunks does
/// not delay the chain.
pub async fn run(shared: Arc<Shared>, archiving: Arc<Archiving>) -> Result<Infallible, Error> {
    let (mut task, (repairing, checking_volume, is_marked)) = (Tasks::new(1), Default::default());
    task.try_spawn(async move {
        let archiver = Archiver { shared, archiving, repairing, checking_volume, is_marked };
        let mut marked = archiver.is_marked.subscribe();
        tokio::select! {
            never = archiver.run() => return never,
            _ = marked.wait_for(|&it| it) => {}
        }
        // The mark may have come with a volume, which hides all that has been written so far.
        archiver.archiving.lost.lock().clear();
        archiver.run().await
    });
    Ok(task.join_next().await.expect("it has a task")?)
}

struct Archiver {
    shared: Arc<Shared>,
    archiving: Arc<Archiving>,
    /// The scrub repairs alone, so that no two tasks repair and count one loss.
    repairing: RwLock<()>,
    checking_volume: tokio::sync::Mutex<()>,
    /// Whether it has found its directory's mark since the start.
    is_marked: watch::Sender<bool>,
}

impl Archiver {
    fn archive(&self) -> &Archive {
        &self.archiving.archive
    }

    async fn run(&self) -> Infallible {
        self.until_done(|| async { Ok(self.archive().mark_bucket().await?) }).await;
        if let Err(error) = self.archive().require_mark().await {
            tracing::warn!(%error, "writes the archive, but nobody prunes by it");
        }
        let head = self.until_done(|| self.read_head()).await;
        let (newest, round) = head.map_or((None, Round(0)), |it| (Some(it.certified), it.round));
        self.archiving.progress.send_replace(Progress { newest, backfill: None, round });
        let end = self.last_chunk().await;
        tokio::select! {
            never = self.write_after(end, round) => never,
            // A log that is behind the archive's end may not fit the disk, so this does not wait for it.
            never = self.confirm_chunks(end) => never,
        }
    }

    /// Goes on from the archive's last chunk and round, once the follower's log has reached them.
    async fn write_after(&self, end: Option<Chunk>, round: Round) -> Infallible {
        let first_new = self.resume_chunks(end).await;
        tokio::select! {
            never = self.write_chunks(first_new) => never,
            never = self.backfill() => never,
            never = self.write_rounds(round) => never,
            never = self.write_heads() => never,
            never = self.scrub() => never,
            never = self.scrub_closings() => never,
            never = self.scrub_awaited() => never,
            never = self.retry_lost() => never,
        }
    }

    async fn read_head(&self) -> Result<Option<Head>, Failure> {
        match self.archive().head().await {
            Err(error) if error.fault.is_repairable() => Ok(None),
            head => Ok(Some(head?)),
        }
    }

    async fn write_heads(&self) -> Infallible {
        let mut written = None;
        loop {
            self.progress_when(|it| it.head().is_some() && it.head() != written).await;
            let head = self.archiving.progress.borrow().head().expect("a head stays");
            self.until_done(|| async { Ok(self.archive().write_head(&head).await?) }).await;
            written = Some(head);
        }
    }

    async fn progress_when(&self, far_enough: impl FnMut(&Progress) -> bool) {
        // It fails only without a sender, and `self` has that.
        _ = self.archiving.progress.subscribe().wait_for(far_enough).await;
    }

    async fn written_when(&self, far_enough: impl Fn(&Header) -> bool) {
        self.progress_when(|it| it.newest.as_ref().is_some_and(|it| far_enough(&it.header))).await;
    }

    /// Repeats `attempt` until it succeeds. After an alarm it waits while the follower's chain
    /// may not be the one that settles.
    async fn until_done<T, F>(&self, attempt: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let mut pause = self.shared.config.poll_interval;
        loop {
            self.shared.alarms.until_decided().await;
            self.archive().adopt(&self.shared.known());
            let guarded = async {
                self.check_volume().await?;
                attempt().await
            };
            let failure = match guarded.await {
                Ok(done) => return done,
                Err(failure) => failure,
            };
            self.report(&failure);
            if let Some(closing) = self.closing_that_mends(&failure) {
                match self.archive().confirm_closing(&closing).await {
                    // The next attempt may need the next epoch's.
                    Ok(()) => pause = self.shared.config.poll_interval,
                    Err(error) => self.report(&error.into()),
                }
            }
            if let Failure::Archive(larkspur_archive::Error {
                fault: Fault::Rival(rival), ..
            }) = failure
            {
                // That raises the alarm. If the disk fails, the next attempt meets the rival again.
                _ = self.shared.compare(rival.into()).await;
            }
            sleep(pause).await;
            pause = (self.shared.config.poll_interval * LONGEST_PAUSE_POLLS).min(pause * 2);
        }
    }

    /// The follower's own copy, if the attempt failed because the archive has lost a closing proof.
    fn closing_that_mends(&self, failure: &Failure) -> Option<ClosingProof> {
        let Failure::Archive(error) = failure else { return None };
        let Object::Epoch(epoch) = error.object else { return None };
        self.own_closing(epoch).filter(|_| error.fault.is_repairable())
    }

    fn own_closing(&self, epoch: u64) -> Option<ClosingProof> {
        let known = self.shared.known();
        known.closings_from(epoch).first().filter(|it| it.header().epoch == epoch).cloned()
    }

    fn report(&self, failure: &Failure) {
        self.archiving.failures.inc();
        tracing::warn!(%failure, "cannot archive, and will prune nothing that the archive lacks");
    }
}
