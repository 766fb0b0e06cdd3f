//! Restoring beyond batches that no archive can give any more. If the ledger could have pruned them
//! (G28), it needs only their headers.

use futures::StreamExt;
use larkspur_archive::{Archive, Chunk, Error, Fault, Object};
use larkspur_chain::HistoryBound;
use larkspur_proof::{Batch, Committees, Header, Round};
use tokio::task::spawn_blocking;

use super::{
    feed::{foreign, require_settled, verify_and_learn},
    sources::Sources,
};
use crate::{
    disk::Skipping,
    service::{Config, ServiceError},
};

/// So many headers are written with one sync.
const HEADERS_IN_A_WRITE: usize = 16_384;

/// Whether archives have the headers of the next batch, and none has its data at hand.
pub(super) fn is_loss(error: &ServiceError) -> bool {
    matches!(
        error,
        ServiceError::Archive(Error {
            object: Object::Batches(_),
            fault: Fault::Missing | Fault::Damaged(_) | Fault::Cold
        })
    )
}

/// Takes the closed directories from `posted` to the next chunk that an archive has. Returns false if the
/// ledger still needs the ids in between.
pub(super) async fn pass_over(
    config: &Config,
    sources: &Sources,
    posted: &Header,
    mut known: Committees,
) -> Result<bool, ServiceError> {
    let Some((archive, first)) = next_intact(sources, posted).await? else { return Ok(false) };
    let sources = sources.with([&[archive], &sources.archives[..]].concat());
    let last_round = sources.first(|it| it.round(sources.round)).await?.inbox.round;
    let closed_ms = match last_round.header.settled_head.round {
        Round(0) => 0,
        absorbed => sources.first(|it| it.round(absorbed)).await?.header().closed_ms,
    };
    for epoch in known.newest().epoch()..first.header().epoch {
        let proof = sources.first(|it| it.closing_proof(epoch)).await?;
        known.learn(&proof).map_err(|error| foreign(proof.header(), error))?;
    }
    verify_and_learn(&first, &mut known)?;
    if closed_ms < HistoryBound::released_at_ms(known.newest(), first.header()) {
        return Ok(false);
    }

    let (from, to) = (posted.height.next(), first.header().height);
    tracing::warn!(%from, %to, "no archive gives these batches, so the ledger takes them as pruned");
    let (dirs, committee) = (config.dirs.clone(), config.committee.clone());
    let mut skipping =
        spawn_blocking(move || Skipping::begin(dirs, committee, &known, last_round)).await??;
    let (mut last, mut headers) = (posted.clone(), Vec::new());
    while last.height < to {
        headers.extend(
            sources
                .first(|it| headers_after(it, &last))
                .await?
                .into_iter()
                .filter(|it| it.height <= to),
        );
        last = headers.last().expect("a chunk has its last height").clone();
        if headers.len() >= HEADERS_IN_A_WRITE || last.height == to {
            let headers = std::mem::take(&mut headers);
            skipping =
                spawn_blocking(move || skipping.append(headers).map(|()| skipping)).await??;
        }
    }
    // Each header names the one before, so the settled one vouches for them all.
    if last != *first.header() {
        return Err(foreign(&last, "another header is settled").into());
    }
    spawn_blocking(move || skipping.finish(first)).await??;
    Ok(true)
}

/// The next settled batch that begins a chunk and can be read, with the archive that has it.
async fn next_intact(
    sources: &Sources,
    posted: &Header,
) -> Result<Option<(Archive, Batch)>, ServiceError> {
    let mut round = sources.first(|it| it.round(posted.round().next())).await;
    for height in (Chunk::of(posted.height.next()).next().0..).map(|it| Chunk(it).first()) {
        while let Ok(before) = &round
            && before.header().settled_height < height
        {
            let next = before.header().round.next();
            round = sources.first(|it| it.round(next)).await;
        }
        let Ok(round) = &round else { break };
        let read = |archive: Archive| async move {
            let batch = archive.batches(height, 1).next().await.expect("one was asked for")?;
            require_settled(&archive, batch.header(), round).await.map(|()| (archive, batch))
        };
        let found = sources.first(|it| read(it.clone())).await.map_err(ServiceError::from);
        if !found.as_ref().is_err_and(is_loss) {
            return found.map(Some);
        }
    }
    Ok(None)
}

/// The headers that follow `last`, to the end of their chunk.
async fn headers_after(archive: &Archive, last: &Header) -> Result<Vec<Header>, Error> {
    let mut headers = archive.headers(Chunk::of(last.height.next())).await?;
    headers.retain(|it| it.height > last.height);
    for (header, before) in headers.iter().zip([last].into_iter().chain(&headers)) {
        if !header.follows(before) {
            return Err(foreign(header, "it does not continue the ledger's log"));
        }
    }
    Ok(headers)
}
