//! Writing the log to an archive, and pruning only what has been read back from there.
//!
//! ```text
//! the log on disk -> write chunks -> write rounds -> write the head
//!                                 -> once a chunk is due for pruning, read it back -> prune
//! ```
//!
//! It keeps no state of its own: after a restart the archive's head says where to go on. The rules
//! that it cites are in `docs/spec/archive.md`.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use larkspur_api::{Code, Refusal, uptime::Uptime};
use larkspur_archive::{Archive, Chunk, EncodedChunk, Fault, Head, Object};
use larkspur_proof::{Batch, Committees, Header, Height, Round, codec::Codec};
use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        gauge::ConstGauge,
    },
    registry::Registry,
};
use tokio::{sync::watch, task::JoinSet, time::sleep};

use crate::{error::Error, shared::Shared};

/// How many chunks are written at once, and how many are read back at once.
const CHUNKS_AT_ONCE: usize = 4;
/// After a failure it waits one poll interval, and twice as long after each further one, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// An archive, and how far the follower has got with it.
pub struct Archiving {
    archive: Archive,
    /// `None` until the archive is known to have a chunk.
    written: watch::Sender<Option<Head>>,
    failures: Counter,
}

/// Why one attempt failed.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("{0}")]
    Archive(#[from] larkspur_archive::Error),
    #[error("cannot read the follower's own log: {0}")]
    Log(#[from] Error),
    #[error("height {0} is not in the follower's log, and the ledger does not supply it: {1}")]
    Ledger(Height, Refusal),
    #[error("the batches for the archive do not verify: {0}")]
    Invalid(#[from] larkspur_proof::Error),
}

impl Archiving {
    pub fn new(archive: Archive) -> Self {
        let (written, failures) = Default::default();
        Self { archive, written, failures }
    }

    pub fn register_metrics(&self, shared: &Shared, registry: &mut Registry) {
        let (head, tip_ms) = (self.written.borrow().clone(), shared.tip.borrow().log_time_ms);
        let header = head.as_ref().map(|it| &it.certified.header);
        let lag_s = match header {
            Some(header) => tip_ms.saturating_sub(header.log_time_ms) / 1_000,
            None => Uptime::now().since(shared.started).as_secs(),
        };
        let registry = registry.sub_registry_with_prefix("archive");
        for (name, help, value) in [
            ("height", "The last batch in the archive", header.map_or(0, |it| it.height.0)),
            ("round", "The last round in the archive", head.as_ref().map_or(0, |it| it.round.0)),
            ("lag_seconds", "Log time from the last archived batch to the newest", lag_s),
            ("confirmed_height", "The last batch read back", shared.pruning.confirmed().0),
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
    let mut task = JoinSet::new();
    task.spawn(async move { Archiver { shared, archiving }.run().await });
    Ok(task.join_next().await.expect("it has a task")?)
}

struct Archiver {
    shared: Arc<Shared>,
    archiving: Arc<Archiving>,
}

impl Archiver {
    fn archive(&self) -> &Archive {
        &self.archiving.archive
    }

    async fn run(&self) -> Infallible {
        let head = self.until_done(|| self.read_head()).await;
        self.archiving.written.send_replace(head.clone());
        // The head's own chunk is compared again, so that no chunk is added to another chain.
        let first = Chunk::of(head.as_ref().map_or(Height(0), |it| it.certified.header.height));
        let round = head.map_or(Round(0), |it| it.round);
        tokio::select! {
            never = self.write_chunks(first) => never,
            never = self.write_rounds(round) => never,
            never = self.write_heads() => never,
            never = self.confirm_chunks() => never,
        }
    }

    /// Without a head, every chunk is compared or written, from the first.
    async fn read_head(&self) -> Result<Option<Head>, Failure> {
        match self.archive().head().await {
            Err(error) if error.fault.is_repairable() => Ok(None),
            head => Ok(Some(head?)),
        }
    }

    async fn write_chunks(&self, first: Chunk) -> Infallible {
        let write = |chunk: Chunk| async move {
            self.shared.tip_when(|tip| tip.height >= chunk.last()).await;
            let attempt = || async move {
                let encoded = self.encode(chunk).await?;
                self.archive().write_chunk(&encoded).await?;
                Ok(encoded.last().clone())
            };
            self.until_done(attempt).await
        };
        let first_alone = stream::once(write(first));
        let rest = chunks_from(first.next()).map(write).buffered(CHUNKS_AT_ONCE);
        let mut written = std::pin::pin!(first_alone.chain(rest));
        loop {
            let certified = written.next().await.expect("the chunks never end");
            self.archiving.written.send_modify(|head| {
                *head =
                    Some(Head { certified, round: head.as_ref().map_or(Round(0), |it| it.round) });
            });
        }
    }

    async fn write_rounds(&self, last: Round) -> Infallible {
        let resume = || async { Ok(self.archive().resume_rounds(last).await?) };
        let (mut round, mut history) = self.until_done(resume).await;
        loop {
            round = round.next();
            // A round that was read any sooner may be from a copy that has since been abandoned (G22c).
            self.written_when(|header| header.round() >= round).await;
            let before = &history;
            let attempt = || async move {
                let inbox = self.shared.ledger.rounds(round).next().await;
                let inbox = inbox.expect("the stream never ends");
                let written = self.archive().write_round(inbox, before.clone()).await;
                if let Err(error) = &written
                    && let (Object::Headers(chunk), true) =
                        (error.object, error.fault.is_repairable())
                {
                    self.confirm(chunk).await?;
                }
                Ok(written?)
            };
            history = self.until_done(attempt).await;
            self.archiving
                .written
                .send_modify(|head| head.iter_mut().for_each(|it| it.round = round));
        }
    }

    async fn write_heads(&self) -> Infallible {
        let mut written = self.archiving.written.subscribe();
        loop {
            // It fails only without a sender, and `self` has that.
            _ = written.changed().await;
            let Some(head) = written.borrow_and_update().clone() else { continue };
            self.until_done(|| async { Ok(self.archive().write_head(&head).await?) }).await;
        }
    }

    /// Reads each chunk back as late as it can, because a store may forget what it once showed.
    async fn confirm_chunks(&self) -> Infallible {
        self.shared.tip_when(|tip| tip.height > Height(0)).await;
        let oldest = self.shared.reader.heights().map_or(Height(0), |kept| *kept.start());
        let confirm = |chunk: Chunk| async move {
            self.written_when(|header| header.height >= chunk.last()).await;
            self.shared.tip_when(|tip| tip.height >= chunk.last()).await;
            let (last, expiry_ms) = self.until_done(|| self.own_header(chunk.last())).await;
            self.shared.pruning.until_expired(expiry_ms).await;
            self.shared.pruning.until_due(&last).await;
            self.until_done(|| self.confirm(chunk)).await;
            last
        };
        let mut confirmed = chunks_from(Chunk::of(oldest)).map(confirm).buffered(CHUNKS_AT_ONCE);
        loop {
            let last = confirmed.next().await.expect("the chunks never end");
            self.shared.pruning.confirm(&last);
        }
    }

    async fn confirm(&self, chunk: Chunk) -> Result<(), Failure> {
        Ok(self.archive().confirm_chunk(&self.encode(chunk).await?).await?)
    }

    async fn written_when(&self, far_enough: impl Fn(&Header) -> bool) {
        let is_reached =
            |head: &Option<Head>| head.as_ref().is_some_and(|it| far_enough(&it.certified.header));
        _ = self.archiving.written.subscribe().wait_for(is_reached).await;
    }

    /// With the latest expiry of the ids up to there.
    async fn own_header(&self, height: Height) -> Result<(Header, u64), Failure> {
        let read = move |Shared { reader, .. }: &Shared| {
            Ok(reader.header(height)?.zip(Some(reader.latest_expiry_ms(height)?)))
        };
        let header = self.shared.off_thread(read).await?;
        Ok(header.expect("a batch is not pruned before its chunk is confirmed"))
    }

    /// The ledger supplies the heights that the follower has skipped or pruned.
    async fn encode(&self, chunk: Chunk) -> Result<EncodedChunk, Failure> {
        let heights = (chunk.first().0..=chunk.last().0).map(Height);
        let read_own = move |shared: &Shared| {
            let newest_first =
                heights.rev().map_while(|it| shared.reader.batch_bytes(it).transpose());
            Ok(newest_first.collect::<Result<Vec<_>, _>>()?)
        };
        let own = self.shared.off_thread(read_own).await?;
        let (lacking, mut fetched) = (Chunk::LEN as usize - own.len(), Vec::new());
        while fetched.len() < lacking {
            let (from, before) = (chunk.first().plus(fetched.len() as u64), fetched.len());
            fetched.extend(self.fetch(from, lacking - before).await?);
        }
        let encode = move |known: &Committees| {
            fetched
                .iter()
                .try_for_each(|batch| batch.certified.verify(known.of(batch.header())?))?;
            let fetched = fetched.iter().map(|batch| Bytes::from(batch.to_bytes()));
            EncodedChunk::new(chunk, fetched.chain(own.into_iter().rev()).collect())
        };
        Ok(self.shared.off_thread(move |shared| Ok(encode(&shared.known()))).await??)
    }

    /// At least one batch from `from` on, and at most `count`.
    async fn fetch(&self, from: Height, count: usize) -> Result<Vec<Batch>, Failure> {
        let refusal =
            match self.shared.batches.read(from, count as u32).try_collect::<Vec<_>>().await {
                Ok(batches) if !batches.is_empty() => return Ok(batches),
                lacking => lacking.err().unwrap_or(Code::NotFound.into()),
            };
        let batches = crate::chain::batches_for_archive(&self.shared, from).take(count);
        let batches: Vec<_> = batches.take_until(sleep(LONGEST_PAUSE)).collect().await;
        if batches.is_empty() { Err(Failure::Ledger(from, refusal)) } else { Ok(batches) }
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
            let failure = match attempt().await {
                Ok(done) => return done,
                Err(failure) => failure,
            };
            self.archiving.failures.inc();
            tracing::warn!(%failure, "cannot archive, and will prune nothing that the archive lacks");
            if let Failure::Archive(larkspur_archive::Error {
                fault: Fault::Rival(rival), ..
            }) = failure
            {
                // That raises the alarm. If the disk fails, the next attempt meets the rival again.
                _ = self.shared.compare(rival.into()).await;
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}

fn chunks_from(first: Chunk) -> impl Stream<Item = Chunk> {
    stream::iter(first.0..).map(Chunk)
}
