//! A node's archives together. Any of them may be down, behind or wrong.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream, stream::BoxStream};
use larkspur_api::{Code, Refusal};
use larkspur_base::{
    Batches,
    fetch::{AnyOf, Fetcher},
};
use larkspur_proof::{Batch, CertifiedHeader, Digest, Header, Height, Round};
use tokio::{sync::Semaphore, time::timeout};

use crate::{Archive, Chunk, Error, Fault, Object, SettlingRound, error::About};

/// Each may hold a batch or a round in memory. Further reads wait in turn.
const READS_AT_ONCE: usize = 8;
/// For that wait, and again for each archive's answer. Clients wait for 30 s.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Any number of archives of one network, in the order in which they are asked.
#[derive(Clone, Debug)]
pub struct Archives {
    pub(crate) all: Arc<[Archive]>,
    turns: Arc<Semaphore>,
    fetcher: Fetcher,
}

impl FromIterator<Archive> for Archives {
    fn from_iter<T: IntoIterator<Item = Archive>>(archives: T) -> Self {
        Self {
            all: Archive::sharing_headers(&Vec::from_iter(archives)).into(),
            turns: Semaphore::new(READS_AT_ONCE).into(),
            fetcher: Fetcher::default(),
        }
    }
}

impl Archives {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// A store that asks the `ledger`, and then each archive.
    pub fn behind(&self, ledger: Arc<dyn Batches>) -> Arc<dyn Batches> {
        let mut stores = self.batches(None);
        stores.1.insert(0, ("the ledger".into(), ledger));
        Arc::new(stores)
    }

    /// A store that asks each archive. One may hold the losing side of a fork, so each batch must have
    /// the digest that `settling` lists for it, if any.
    pub fn batches(&self, settling: Option<Arc<SettlingRound>>) -> AnyOf {
        AnyOf(self.fetcher.clone(), self.each(|it| Arc::new(Certified(it, settling.clone())) as _))
    }

    /// With names that clients may see, which a location is not.
    fn each<T>(&self, make: impl Fn(Archive) -> T) -> Vec<(String, T)> {
        let numbered = self.all.iter().cloned().enumerate();
        numbered.map(|(number, it)| (format!("archive {number}"), make(it))).collect()
    }

    /// For a client: what any archive gives. It fails with `pruned` if all say that they lack it.
    pub async fn read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn(Archive) -> F,
    ) -> Result<T, Refusal> {
        let _turn = timeout(TIMEOUT, self.turns.acquire()).await.map_err(|_| Code::Overloaded)?;
        let calls = self.each(|archive| answer(archive.clone(), read(archive)));
        match self.fetcher.first(calls, TIMEOUT).await {
            Ok((_, found)) => Ok(found),
            Err(all) if all.0.iter().all(|it| it.1.code == Code::Pruned) => {
                Err(Code::Pruned.into())
            }
            Err(refusals) => {
                tracing::debug!(%refusals, "no archive gives an object");
                let is_down = refusals.0.iter().any(|it| it.1.code == Code::Unreachable);
                let cold = refusals.0.into_iter().map(|it| it.1).find(Self::is_cold);
                Err(if is_down { outage() } else { cold.unwrap_or(Code::Internal.into()) })
            }
        }
    }

    /// What a node is told that fetches batches. It takes `internal` for damage, and may then give
    /// them up, so an outage of an archive becomes `unreachable`.
    pub fn refusal_for_a_node(refusal: Refusal) -> Refusal {
        if refusal == outage() { Refusal { code: Code::Unreachable, ..refusal } } else { refusal }
    }

    /// Whether a refusal, of this node or another, says that an archive has the object in cold storage.
    pub fn is_cold(refusal: &Refusal) -> bool {
        refusal.code == Code::Internal && refusal.message.ends_with(&Fault::Cold.to_string())
    }

    /// The rounds that any of them has, among those that share a directory with `near`. Without `near`,
    /// a round for each directory. It fails unless all answer, as a caller takes the rest for pruned.
    pub async fn list_rounds(&self, near: Option<Round>) -> Result<BTreeSet<Round>, Refusal> {
        let _turn = timeout(TIMEOUT, self.turns.acquire()).await.map_err(|_| Code::Overloaded)?;
        let lists = try_join_all(Vec::from_iter(self.all.iter().map(|it| it.list_rounds(near))));
        Ok(timeout(TIMEOUT, lists).await.map_err(|_| outage())??.into_iter().flatten().collect())
    }

    /// [`Self::read`]s the batch at `height` whose header has this digest.
    pub async fn batch(&self, height: Height, digest: Digest) -> Result<Batch, Refusal> {
        let read = |archive: Archive| async move {
            let batch = archive.batches(height, 1).next().await.expect("one was asked for")?;
            require_digest(batch.header(), digest).map(|()| batch)
        };
        self.read(read).await
    }

    /// The same, for its header alone.
    pub async fn header(
        &self,
        height: Height,
        digest: Digest,
    ) -> Result<Arc<CertifiedHeader>, Refusal> {
        let read = |archive: Archive| async move {
            let certified = archive.header(height).await?;
            require_digest(&certified.header, digest).map(|()| certified)
        };
        self.read(read).await
    }

    /// Adds to a round the digests that were too many for its object, from `headers/`. If it fails or is
    /// dropped, the next call goes on from there. **The caller must check the result.**
    pub async fn list_digests(&self, round: &mut SettlingRound) -> Result<(), Refusal> {
        let listed = Height(round.before.count() + round.digests.len() as u64);
        let heights = listed.next()..=round.header().settled_height;
        let read = |chunk| self.read(move |it: Archive| async move { it.rows(Chunk(chunk)).await });
        let chunks = stream::iter(Chunk::of(*heights.start()).0..=Chunk::of(*heights.end()).0);
        let mut chunks = chunks.map(read).buffered(READS_AT_ONCE);
        while let Some(rows) = chunks.try_next().await? {
            let headers = rows.iter().map(|row| &row.certified.header);
            round
                .digests
                .extend(headers.filter(|it| heights.contains(&it.height)).map(Header::digest));
        }
        Ok(())
    }
}

fn outage() -> Refusal {
    Refusal::new(Code::Internal, "an archive that may have it cannot be reached")
}

async fn answer<T>(
    archive: Archive,
    read: impl Future<Output = Result<T, Error>>,
) -> Result<T, Refusal> {
    let error = match read.await {
        Ok(found) => return Ok(found),
        Err(error) => archive.unless_absent(error).await,
    };
    match error.fault {
        Fault::Missing => return Err(Code::Pruned.into()),
        Fault::Unavailable(_) => {}
        _ => tracing::warn!(%error, "cannot read an object for a client"),
    }
    Err(error.of_source())
}

impl Error {
    /// As one source's answer to a fetch, in which an outage must not look like a loss.
    pub fn of_source(self) -> Refusal {
        match self.fault {
            Fault::Unavailable(_) => Refusal { code: Code::Unreachable, ..self.into() },
            _ => self.into(),
        }
    }
}

pub(crate) fn require_digest(header: &Header, settled: Digest) -> Result<(), Error> {
    if header.digest() == settled {
        return Ok(());
    }
    let why = format!("another header is settled at height {}", header.height);
    Err(Fault::Foreign(why).of(Object::Headers(Chunk::of(header.height))))
}

/// Checks certificates though its caller does too, or an archive with false ones would hide the next.
struct Certified(Archive, Option<Arc<SettlingRound>>);

impl Batches for Certified {
    fn read(&self, from: Height, count: u32) -> BoxStream<'static, Result<Batch, Refusal>> {
        let (archive, settling) = (self.0.clone(), self.1.clone());
        let verify = move |batch: Batch| {
            let (archive, certified) = (archive.clone(), batch.certified.clone());
            let settled = settling.as_ref().and_then(|it| it.digest_at(certified.header.height));
            async move {
                settled.map_or(Ok(()), |digest| require_digest(&certified.header, digest))?;
                archive.learn_committee(certified.header.epoch).await?;
                let object = Object::Headers(Chunk::of(certified.header.height));
                let verified =
                    archive.off_thread(move |it| it.verify_certificate(&certified)).await;
                verified.map(|()| batch).map_err(Fault::foreign).about(object)
            }
        };
        self.0.batches(from, count).and_then(verify).map_err(Error::of_source).boxed()
    }
}
