//! Batches that the follower's log lacks, or has damaged, from whoever has them.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryFutureExt, TryStreamExt};
use larkspur_api::{
    Code, Refusal,
    v1::{HeaderRequest, forensics_client::ForensicsClient},
};
use larkspur_archive::Archives;
use larkspur_base::{
    Batches,
    fetch::{Refusals, Run},
    peers,
};
use larkspur_proof::{Batch, CertifiedHeader, Digest, Height, codec::Codec};
use tokio::{task::spawn_blocking, time::timeout};

use crate::{catch_up, config::Upstream, shared::Shared};

/// How long a source has for each batch. An archive has its own timeouts, which go by size.
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a member, a follower or an archive has for one header.
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);

const LEDGER: &str = "the ledger";
const OWN_ARCHIVE: &str = "--archive";
const OTHER_ARCHIVE: &str = "--read-archive";

/// Nobody gave a batch.
#[derive(Debug, thiserror::Error)]
#[error("nobody supplies height {height}: {refusals}")]
pub struct Unsupplied {
    height: Height,
    refusals: Refusals,
    /// The ledger and the archives answered, and most sources said that they have pruned it.
    pub is_lasting: bool,
    /// The same, but a follower is in the ledger's place, and said that it is behind.
    pub awaits_follower: bool,
    /// The follower's own archive has lost it, and the ledger's or the other has it in cold storage.
    pub awaits_thaw: bool,
}

impl Unsupplied {
    fn new(shared: &Shared, height: Height, refusals: Refusals) -> Self {
        let said = |name: &str, codes: &[Code]| {
            refusals.code_of(name).is_some_and(|code| codes.contains(&code))
        };
        let urls = &shared.sources.read().urls;
        let pruned = urls.iter().filter(|url| said(url, &[Code::Pruned])).count();
        let is_gone = (urls.is_empty() || pruned * 2 > urls.len())
            && ![OWN_ARCHIVE, OTHER_ARCHIVE].iter().any(|name| said(name, &[Code::Unreachable]));
        let is_lasting =
            is_gone && said(LEDGER, &[Code::Pruned, Code::NotFound, Code::Internal, Code::BadData]);
        let awaits_follower = is_gone
            && shared.config.committee.file().ledger.contract().is_some()
            && said(LEDGER, &[Code::CatchingUp, Code::Stalled]);
        let is_cold = |name| refusals.0.iter().any(|it| it.0 == name && Archives::is_cold(&it.1));
        let awaits_thaw = !is_cold(OWN_ARCHIVE) && (is_cold(LEDGER) || is_cold(OTHER_ARCHIVE));
        Self { height, refusals, is_lasting, awaits_follower, awaits_thaw }
    }
}

/// Exactly `count` verified batches from `from` on. A certificate does not show that a batch is of
/// this chain, as retired keys may leak. So a source whose batch leads elsewhere is left out.
pub async fn batches(
    shared: &Shared,
    from: Height,
    count: usize,
) -> Result<Vec<Batch>, Unsupplied> {
    let (mut found, mut excluded) = (Vec::new(), BTreeSet::new());
    while found.len() < count {
        let (next, rest) = (from.plus(found.len() as u64), count - found.len());
        let (name, mut run) = run(shared, next, rest as u32, |it| !excluded.contains(it)).await?;
        while let Some(Ok(batch)) = run.next().await
            && batch.header().height == from.plus(found.len() as u64)
        {
            found.push((name.clone(), batch));
        }
        if found.len() == count
            && let Some(stray) = stray_source(shared, &found).await
        {
            excluded.insert(stray);
            found.clear();
        }
    }
    Ok(found.into_iter().map(|(_, batch)| batch).collect())
}

/// The source of the last batch that is not its successor's parent. The ledger has no losing side of
/// a fork, so it is never that.
async fn stray_source(shared: &Shared, found: &[(String, Batch)]) -> Option<String> {
    let (name, last) = found.last()?;
    let mut expected = match name.as_str() {
        LEDGER => None,
        _ => parent_of(shared, last.header().height.next()).await,
    };
    for (name, batch) in found.iter().rev() {
        if name != LEDGER && expected.is_some_and(|it| it != batch.header().digest()) {
            return Some(name.clone());
        }
        expected = Some(batch.header().parent);
    }
    None
}

/// By the follower's log, or else by its archive.
async fn parent_of(shared: &Shared, height: Height) -> Option<Digest> {
    let log = shared.reader.clone();
    if let Ok(Ok(Some(own))) = spawn_blocking(move || log.header(height)).await {
        return Some(own.parent);
    }
    let archived = timeout(HEADER_TIMEOUT, shared.config.archive.as_ref()?.header(height)).await;
    Some(archived.ok()?.ok()?.header.parent)
}

/// Whether the follower's feed could give this batch.
pub async fn upstream_has(shared: &Shared, height: Height) -> bool {
    let sources = shared.sources.read().clone();
    let is_upstream = |name: &str| name == LEDGER || sources.urls.iter().any(|url| url == name);
    run(shared, height, 1, is_upstream).await.is_ok()
}

/// At most `count` verified batches, from the first source that has the one at `from`.
pub async fn run(
    shared: &Shared,
    from: Height,
    count: u32,
    may_ask: impl Fn(&str) -> bool,
) -> Result<(String, Run), Unsupplied> {
    let mut runs = runs(shared, from, count);
    runs.retain(|run| may_ask(&run.0));
    let found = shared.fetcher.run(runs, from, Duration::MAX).await;
    found.map_err(|refusals| Unsupplied::new(shared, from, refusals))
}

/// The ledger, the upstream's servers, the archives, and then any other members, such as leavers.
fn runs(shared: &Shared, from: Height, count: u32) -> Vec<(String, Run)> {
    let (config, mut upstream) = (&shared.config, shared.sources.read().urls.clone());
    let mut others = Vec::from_iter(peers::holders(&shared.known(), from));
    others.retain(|url| config.upstream != Upstream::Ledger && !upstream.contains(url));
    // In a random order, so that a faulty one can only delay a repair.
    let order = RandomState::new();
    for urls in [&mut upstream, &mut others] {
        urls.sort_by_key(|url| order.hash_one(url));
    }

    let verified = |run| catch_up::verified(shared, timed(run), None);
    let of_peer = |url: String| (url.clone(), verified(peer_run(url, from, count)));
    let mut runs = vec![(LEDGER.to_owned(), verified(shared.batches.read(from, count)))];
    runs.extend(upstream.into_iter().map(of_peer));
    // Damage to one batch of its own archive's chunk leaves the others readable.
    if let Some(own) = &config.archive {
        runs.push((OWN_ARCHIVE.to_owned(), catch_up::archived(shared, own, from, count)));
    }
    if let Some(other) = config.read_archive.clone() {
        let run = other.batches(from, count).or_else(move |error| {
            let other = other.clone();
            async move { Err(other.unless_absent(error).await.of_source()) }
        });
        let run = catch_up::verified(shared, run.boxed(), config.read_archive.clone());
        runs.push((OTHER_ARCHIVE.to_owned(), run));
    }
    runs.extend(others.into_iter().map(of_peer));
    runs
}

fn peer_run(url: String, from: Height, count: u32) -> Run {
    let feed = async move {
        let peer = peers::dial(url).await?;
        // A feed waits for a batch that the peer does not have yet, so first ask for its header.
        let mut forensics = ForensicsClient::new(peer.clone());
        let header = forensics.header(HeaderRequest { height: from.0, with_checkpoint: false });
        let header = timeout(HEADER_TIMEOUT, header).await.map_err(|_| Code::Unreachable)??;
        if CertifiedHeader::from_bytes(header.into_inner().certified_header)?.header.height != from
        {
            return Err(Code::NotFound.into());
        }
        peers::feed(peer, Some(from)).await
    };
    let decode = |bytes| async {
        Ok(spawn_blocking(|| Batch::from_bytes(bytes)).await.map_err(|_| Code::ShuttingDown)??)
    };
    feed.try_flatten_stream().take(count as usize).and_then(decode).boxed()
}

/// Ends a run with a failure at the first batch that is late.
pub fn timed(run: Run) -> Run {
    let next = async |mut run: Run| {
        let batch = timeout(BATCH_TIMEOUT, run.try_next()).await.map_err(|_| Code::Unreachable)?;
        Ok(batch?.map(|batch| (batch, run)))
    };
    futures::stream::try_unfold(run, next).boxed()
}

/// Every source as one, for the repair of the log.
pub struct Anyone(pub Arc<Shared>);

impl Batches for Anyone {
    fn read(&self, from: Height, count: u32) -> Run {
        let shared = self.0.clone();
        let run = async move {
            match run(&shared, from, count, |_| true).await {
                Ok((_, run)) => Ok(run),
                Err(failure) => Err(Refusal::new(Code::NotFound, failure.refusals.to_string())),
            }
        };
        run.try_flatten_stream().boxed()
    }
}
