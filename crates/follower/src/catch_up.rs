//! Reading the log from an archive, which is trusted no more than any other source.

use std::{future, pin::pin, sync::Arc, time::Duration};

use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::{Code, Refusal};
use larkspur_archive::{Archive, Chunk, Error, Fault, Object};
use larkspur_base::fetch::Run;
use larkspur_proof::{Batch, ClosingProof, Committee, Height, Round};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{archiving::supply, config::Upstream, shared::Shared};

/// How many certificates are checked at once.
const CHECKS_AT_ONCE: usize = 8;
/// How many chunks are checked at once.
const CHUNKS_AT_ONCE: usize = 4;
/// The upstream may be silent for this many poll intervals before `read_archive` is asked again.
const SILENT_POLLS: u32 = 10;
/// The same for the follower's own archive. That may hold the losing side of a fork, so it comes last.
pub const STALL: Duration = Duration::from_secs(10);
/// The pause between two warnings of one stall.
const WARNING_PAUSE: Duration = Duration::from_secs(60);

/// The archive's batches from `from` on, verified, up to the first that it lacks or has wrong. They
/// also end if the archive is silent while the upstream has the next.
pub fn batches<'a>(
    shared: &'a Shared,
    archive: &Archive,
    from: Height,
) -> impl Stream<Item = Batch> + use<'a> {
    let next = move |(mut run, height): (Run, Height)| async move {
        let read = tokio::select! {
            read = run.next() => read?,
            () = until_upstream_has(shared, height) => Err(Code::Unreachable.into()),
        };
        let batch = read.inspect_err(|refusal| match refusal.code {
            Code::NotFound => tracing::info!(%refusal, "the archive has no more"),
            _ => tracing::warn!(%refusal, "cannot read the archive, and turns to the upstream"),
        });
        Some((batch.ok()?, (run, height.next())))
    };
    stream::unfold((archived(shared, archive, from, u32::MAX), from), next).boxed()
}

async fn until_upstream_has(shared: &Shared, height: Height) {
    loop {
        sleep(shared.config.poll_interval * SILENT_POLLS).await;
        if supply::upstream_has(shared, height).await {
            return;
        }
    }
}

/// Resolves if, after a while, an archive has the next batch. Drop it when the
/// upstream gives one.
pub async fn until_archive_has(shared: &Shared, next: Height) -> &Archive {
    let config = &shared.config;
    // An archive's newest batches need not be settled.
    let own = config.archive.as_ref().filter(|_| config.upstream != Upstream::Ledger);
    let (other, silence) = (config.read_archive.as_ref(), config.poll_interval * SILENT_POLLS);
    tokio::select! {
        archive = poll(shared, other, next, silence) => archive,
        archive = poll(shared, own, next, STALL) => archive,
    }
}

/// The verified batches from `next` on that the follower at the ledger's URL has, settled or not: the
/// members may all have lost them (U8). It asks only after a while. Drop it when the upstream gives one.
/// The batches end after as long again, so that a slow follower cannot keep a node from the members.
pub async fn until_follower_has(shared: &Shared, next: Height) -> BoxStream<'static, Batch> {
    let follower = shared.ledger.certified_batches();
    let Some(follower) = follower.filter(|_| shared.config.upstream == Upstream::Members) else {
        return future::pending().await;
    };
    loop {
        sleep(STALL).await;
        let mut run = verified(shared, supply::timed(follower.read(next, u32::MAX)), None);
        if let Some(Ok(first)) = run.next().await
            && first.header().height == next
        {
            let rest = run.scan((), |(), batch| future::ready(batch.ok())).take_until(sleep(STALL));
            return stream::iter([first]).chain(rest).boxed();
        }
    }
}

async fn poll<'a>(
    shared: &Shared,
    archive: Option<&'a Archive>,
    next: Height,
    pause: Duration,
) -> &'a Archive {
    let Some(archive) = archive else { return future::pending().await };
    loop {
        sleep(pause).await;
        match archived(shared, archive, next, 1).next().await {
            Some(Ok(_)) => return archive,
            Some(Err(refusal)) if refusal.code != Code::NotFound => {
                tracing::warn!(%refusal, "an archive does not give the next batch");
            }
            _ => {}
        }
    }
}

/// Where an empty log begins if it is to be whole. A follower that has an archive goes back from its
/// end only as far as it would keep batches, and can get them. `None` if the archive does not answer.
pub async fn first_height(shared: &Shared) -> Option<Height> {
    let Some(archive) = &shared.config.archive else { return Some(Height(1)) };
    // Its volume may yet be mounted (X14).
    timeout(STALL, archive.is_present()).await.ok()?.ok()?.then_some(())?;
    let head = unless_unavailable(timeout(STALL, archive.head()).await.ok()?)?;
    let in_head = head.as_ref().map(|it| Chunk::of(it.certified.header.height));
    let Some(end) = archive.last_chunk(in_head).await.ok()? else { return Some(Height(1)) };
    let round = archive.last_round(head.map_or(Round(0), |it| it.round)).await.ok()?;
    let round = unless_unavailable(archive.round(round).await)?;
    let settled = round.map_or(Height(0), |it| it.header().settled_height);

    tracing::info!("the log is empty: checking how far back its archive can supply it");
    let read = |chunk| archive.verified_chunk(chunk).map(move |read| (chunk, read));
    let chunks = stream::iter((0..=end.0).rev()).map(Chunk).map(read).buffered(CHUNKS_AT_ONCE);
    let (mut chunks, mut needed_from_ms) = (pin!(chunks), None);
    while let Some((chunk, read)) = chunks.next().await {
        let Ok(batches) = read else {
            if is_supplied(shared, archive, chunk).await? {
                continue;
            }
            return Some(chunk.next().first());
        };
        let last = batches.last().expect("no chunk is empty").0.header();
        // Ids that expire within the retention may be up to a lifetime older.
        let lifetime_ms = shared.known().newest().parameters().max_lifetime_ms.into();
        let from_ms = shared.retained_from_ms(last).saturating_sub(lifetime_ms);
        if last.log_time_ms < *needed_from_ms.get_or_insert(from_ms) && last.height < settled {
            return Some(chunk.next().first());
        }
    }
    Some(Height(1))
}

/// Where an empty log begins that skips history, if the ledger has not said so for a while: at the last
/// batch that `read_archive` shows to be settled, or else at its first chunk after that which verifies.
pub async fn until_archive_shows_a_start(shared: &Shared) -> Height {
    let Some(archive) = &shared.config.read_archive else { return future::pending().await };
    loop {
        sleep(shared.config.poll_interval * SILENT_POLLS).await;
        archive.adopt(&shared.known());
        if let Some(start) = settled_start(archive).await {
            tracing::info!(%start, "the ledger is silent, so the archive shows where to begin");
            return start;
        }
    }
}

async fn settled_start(archive: &Archive) -> Option<Height> {
    let head = unless_unavailable(archive.head().await)?;
    let in_head = head.as_ref().map(|it| Chunk::of(it.certified.header.height));
    let end = archive.last_chunk(in_head).await.ok()??;
    let round = archive.last_round(head.map_or(Round(0), |it| it.round)).await.ok()?;
    let round = unless_unavailable(archive.round(round).await)?;
    let settled = round.map_or(Height(0), |it| it.header().settled_height);
    let mut start = None;
    for chunk in (Chunk::of(settled).min(end).0..=end.0).rev().map(Chunk) {
        if unless_unavailable(archive.verified_chunk(chunk).await)?.is_none() {
            break;
        }
        start = Some(settled.clamp(chunk.first(), chunk.last()));
    }
    start
}

/// Whether anybody has a chunk that the archive does not give. A log cannot grow backwards, so it waits
/// for those who may. `None` if the archive does not answer.
async fn is_supplied(shared: &Shared, archive: &Archive, chunk: Chunk) -> Option<bool> {
    let mut next_warning = Instant::now();
    loop {
        let epoch = shared.known().newest().epoch();
        let supplied = supply::batches(shared, chunk.first(), Chunk::LEN as usize).await;
        let Err(failure) = supplied else { return Some(true) };
        // The archive may have lost only the closing proof that the chunk needs.
        if shared.client.refresh_committees().await.is_ok_and(|it| it.newest().epoch() > epoch) {
            continue;
        }
        // A store that is down has lost nothing.
        archive.has(Object::Head).await.ok()?;
        // That follower may be this one, which would then wait for itself.
        if (failure.is_lasting || failure.awaits_follower) && !failure.awaits_thaw {
            tracing::warn!(%failure, "the log begins after a chunk that the archive has lost");
            return Some(false);
        }
        if Instant::now() >= next_warning {
            next_warning = Instant::now() + WARNING_PAUSE;
            let until = match failure.awaits_thaw {
                true => "that height is brought back from cold storage",
                false => "the ledger and the sources answer",
            };
            tracing::warn!(%failure, "the log cannot begin until {until}, unless it skips history");
        }
        sleep(shared.config.poll_interval).await;
    }
}

/// Resolves when it is worth calling [`first_height`] again.
pub async fn until_archive_answers(shared: &Shared) {
    let Some(archive) = &shared.config.archive else { return future::pending().await };
    loop {
        sleep(STALL).await;
        if archive.has(Object::Head).await.is_ok() {
            return;
        }
    }
}

/// `None` if the store failed, and `Some(None)` if the object is at fault.
fn unless_unavailable<T>(read: Result<T, Error>) -> Option<Option<T>> {
    match read {
        Err(error) if matches!(error.fault, Fault::Unavailable(_)) => None,
        read => Some(read.ok()),
    }
}

/// At most `count` of the archive's batches from `from` on, verified.
pub fn archived(
    shared: &Shared,
    archive: &Archive,
    from: Height,
    count: u32,
) -> BoxStream<'static, Result<Batch, Refusal>> {
    let batches = archive.batches(from, count).map_err(Error::of_source);
    verified(shared, batches.boxed(), Some(archive.clone()))
}

/// Checks the certificates of `batches`. `archive` supplies the closing proofs of earlier epochs.
pub fn verified(
    shared: &Shared,
    batches: BoxStream<'static, Result<Batch, Refusal>>,
    archive: Option<Archive>,
) -> BoxStream<'static, Result<Batch, Refusal>> {
    let client = shared.client.clone();
    // One batch at a time, as those after a closing one need its committee.
    let find_committee = move |batch: Batch| {
        let (client, archive) = (client.clone(), archive.clone());
        async move {
            if let Some(archive) = archive {
                for epoch in client.committees().newest().epoch()..batch.header().epoch {
                    client
                        .learn(archive.closing_proof(epoch).await.map_err(Error::of_source)?)
                        .await?;
                }
            }
            if let Some(proof) = ClosingProof::of(&batch) {
                client.learn(proof).await?;
            }
            Ok((client.committees().of(batch.header())?.clone(), batch))
        }
    };
    let verify = |found: Result<(Arc<Committee>, Batch), Refusal>| {
        let check = spawn_blocking(move || {
            let (committee, batch) = found?;
            batch.certified.verify(&committee)?;
            Ok(batch)
        });
        async { check.await.map_err(|_| Code::Internal)? }
    };
    // `try_buffered` would pass a failure on ahead of the good batches before it.
    batches.and_then(find_committee).map(verify).buffered(CHECKS_AT_ONCE).boxed()
}
