//! Listing the headers that the follower's first round settles before its log begins. An archive has
//! them long before it has that round (X5).

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use larkspur_api::{Code, Refusal};
use larkspur_archive::{Archive, Archives, Chunk, SettlingRound};
use larkspur_chain::Checkpoint;
use larkspur_proof::{Digest, Height, codec::Codec};
use tokio::task::spawn_blocking;

use crate::{error::Error, shared::Shared};

/// Half of the reads that the archives allow, so that other clients get their turn.
pub const CHUNKS_AT_ONCE: usize = 4;

/// `round`, which lists only later headers, with all from `from` on. It fails with `pruned` if
/// neither the log nor an archive has them.
pub async fn listing_from(
    shared: &Arc<Shared>,
    archives: &Archives,
    round: &SettlingRound,
    from: Height,
) -> Result<SettlingRound, Refusal> {
    let last = Height(round.before.count());
    if from > last || last.0 - from.0 >= SettlingRound::MAX_DIGESTS {
        return Err(Code::Pruned.into());
    }
    let (own_first, mut digests) = shared
        .off_thread(move |it| Ok((it.reader.batch(from)?, it.digests_back_from(last, from)?)))
        .await?;
    // Backwards, as an archive is likeliest to lack the newest.
    let archived = from..=Height(last.0 - digests.len() as u64);
    if !archived.is_empty() {
        let read =
            |chunk| archives.read(move |it: Archive| async move { it.headers(Chunk(chunk)).await });
        let chunks = stream::iter((Chunk::of(from).0..=Chunk::of(*archived.end()).0).rev());
        let mut chunks = chunks.map(read).buffered(CHUNKS_AT_ONCE);
        while let Some(headers) = chunks.try_next().await? {
            let headers = headers.iter().rev().filter(|it| archived.contains(&it.height));
            digests.extend(headers.map(|it| it.digest()));
        }
    }
    digests.reverse();
    let mut first = match own_first {
        Some(batch) => batch,
        None => archives.batch(from, *digests.first().ok_or(Code::Internal)?).await?,
    };
    let checkpoint = Checkpoint::read(&mut first.checkpoint).map_err(|_| Code::Pruned)?;
    digests.extend(&round.digests);
    let listed =
        SettlingRound { inbox: round.inbox.clone(), before: checkpoint.history().clone(), digests };
    let check = || Some(listed).filter(SettlingRound::is_consistent);
    let checked = spawn_blocking(check).await.map_err(Error::from)?;
    checked
        .ok_or_else(|| Refusal::new(Code::Internal, "an archive has headers that are not settled"))
}

impl Shared {
    /// The digests of the log's headers from `last` down to `first`, as far as it has them.
    fn digests_back_from(&self, last: Height, first: Height) -> Result<Vec<Digest>, Error> {
        let headers = (first.0..=last.0).rev().map(|it| self.reader.header(Height(it)));
        let digests = headers.map_while(Result::transpose).map(|it| Ok(it?.digest()));
        digests.collect()
    }
}
