//! Whoever else may have a batch of this member's log, or parts of it (W28): other members, the ledger
//! and the archives. Repair and the reader of whole batches both ask here.

mod gather;
#[cfg(test)]
mod known_issues;
mod public;
mod requests;
mod stragglers;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, select_ok},
    stream,
};
use larkspur_api::{Code, Refusal};
use larkspur_base::{
    Batches,
    fetch::{AnyOf, Fetcher, Run},
    peers,
};
use larkspur_chain::{HeldBatch, PartialBatch};
use larkspur_proof::{Batch, CertifiedHeader, Committees, Height};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{task::spawn_blocking, time::timeout};
use tokio_util::sync::CancellationToken;

use self::{
    gather::{Demotions, Holder, Members, gather},
    public::AtUrl,
    requests::Peer,
};
pub use self::{public::router, requests::LinkRequests};

/// If this many peers lack a batch, most have probably pruned it, so the ledger is asked before the rest.
const PEERS_BEFORE_LEDGER: usize = 2;
/// How long members have for the bare parts of a batch before the ledger is asked for all of it too.
const PARTS_BEFORE_LEDGER: Duration = Duration::from_secs(1);
/// And for a batch of a closed epoch, before members are asked for its block.
const PARTS_BEFORE_STRAGGLERS: Duration = Duration::from_secs(2);
/// How many batches of a run have their parts gathered at once.
const GATHERED_AT_ONCE: usize = 4;

/// It outlasts epochs, as the client API does.
#[derive(Default)]
pub struct Holders {
    fetcher: Fetcher,
    sources: Mutex<Option<Arc<Sources>>>,
}

/// The sources of one epoch.
pub struct Epoch {
    pub known: Arc<Committees>,
    /// It has no links in standby.
    pub links: Arc<LinkRequests>,
    /// The ledger and the archives.
    pub settled: Arc<dyn Batches>,
    /// Those, and for a batch of an earlier epoch, members' feeds.
    pub others: Arc<dyn Batches>,
}

struct Sources {
    epoch: Epoch,
    demotions: Demotions,
    /// The members of every epoch.
    by_url: BTreeMap<String, AtUrl>,
}

impl Holders {
    pub fn enter(&self, epoch: Epoch) {
        let urls = peers::holders(&epoch.known, Height(0)).into_iter();
        let by_url = urls.map(|url| (url.clone(), AtUrl::new(url))).collect();
        let demotions = Demotions::default();
        *self.sources.lock() = Some(Arc::new(Sources { epoch, demotions, by_url }));
    }
}

impl Sources {
    fn has_fewer_copies(&self, height: Height) -> bool {
        peers::committees_from(&self.epoch.known, height)[0].has_fewer_copies()
    }

    /// The members that may have parts of a batch: those that it has a link to, and the others.
    fn members(&self, height: Height) -> (Members, Members) {
        let Epoch { known, links, .. } = &self.epoch;
        let (mut linked, mut urls) = (Members::new(), peers::holders(known, height));
        for peer in links.linked() {
            linked.push(Arc::new(Peer(links.clone(), peer)));
            known.newest().member(peer).into_iter().for_each(|it| _ = urls.remove(&it.url));
        }
        let at_url = |url| -> Arc<dyn Holder> { Arc::new(self.by_url[&url].clone()) };
        (linked, urls.into_iter().map(at_url).collect())
    }

    /// Members may have pruned the batch, so the ledger is asked too if they fail, or are slow.
    async fn complete(self: Arc<Self>, own: PartialBatch) -> Result<Batch, Refusal> {
        let (header, ended) = (own.header().clone(), CancellationToken::new());
        let from_members = async {
            let _ending = ended.clone().drop_guard();
            gather(own.clone(), self.members(header.height), &self.demotions).await
        };
        let from_ledger = async {
            _ = timeout(PARTS_BEFORE_LEDGER, ended.cancelled()).await;
            let copy = self.epoch.settled.read(header.height, 1).next().await;
            let copy = copy.ok_or(Code::NotFound)??;
            (*copy.header() == header).then_some(copy).ok_or(Refusal::from(Code::BadData))
        };
        let with_stragglers = async {
            let known = &self.epoch.known;
            if header.epoch == known.newest().epoch() {
                return Err(Code::NotFound.into());
            }
            _ = timeout(PARTS_BEFORE_STRAGGLERS, ended.cancelled()).await;
            let (committee, urls) =
                (known.nearest(header.epoch), peers::holders(known, header.height));
            let members = urls.iter().map(|url| self.by_url[url].clone()).collect();
            let more = stragglers::fill(own.clone(), committee, members).await?;
            gather(more, self.members(header.height), &self.demotions).await
        };
        Ok(select_ok([from_members.boxed(), with_stragglers.boxed(), from_ledger.boxed()]).await?.0)
    }

    async fn verify(self: Arc<Self>, certified: Arc<CertifiedHeader>) -> Result<(), Refusal> {
        let verify = move || certified.verify(self.epoch.known.of(&certified.header)?);
        let verified = spawn_blocking(verify).await.map_err(|_| Code::ShuttingDown)?;
        verified.map_err(|_| Code::BadData.into())
    }
}

impl larkspur_base::Holders for Holders {
    fn has_fewer_copies(&self, height: Height) -> bool {
        self.sources.lock().as_ref().is_some_and(|it| it.has_fewer_copies(height))
    }

    fn complete(&self, own: PartialBatch) -> BoxFuture<'static, Result<Batch, Refusal>> {
        let sources = self.sources.lock().clone();
        async { sources.ok_or(Code::CatchingUp)?.complete(own).await }.boxed()
    }
}

/// Peers are asked in random order, so that Byzantine members can only delay a read.
impl Batches for Holders {
    fn read(&self, from: Height, count: u32) -> Run {
        let Some(sources) = self.sources.lock().clone() else {
            return stream::iter([Err(Code::CatchingUp.into())]).boxed();
        };
        let named = |name: String, peer| -> (_, Arc<dyn Batches>) {
            (name, Arc::new(Source { all: sources.clone(), peer }))
        };
        let links = &sources.epoch.links;
        let peers = links.linked().map(|peer| Peer(links.clone(), peer));
        let mut named_sources = Vec::from_iter(peers.map(|peer| named(peer.name(), Some(peer))));
        named_sources.shuffle(&mut rand::rng());
        let others = named("the ledger and any archives".into(), None);
        named_sources.insert(PEERS_BEFORE_LEDGER.min(named_sources.len()), others);
        AnyOf(self.fetcher.clone(), named_sources).read(from, count)
    }
}

/// One peer, or else [`Epoch::others`].
#[derive(Clone)]
struct Source {
    all: Arc<Sources>,
    peer: Option<Peer>,
}

/// A run ends at a false certificate, which would otherwise hide the next source. With fewer copies, a
/// peer is asked only for bare parts, and the payloads are then gathered from all.
impl Batches for Source {
    fn read(&self, from: Height, count: u32) -> Run {
        let (Self { all, peer }, sources) = (self.clone(), self.all.clone());
        let ask = async move {
            let (count_in_run, bare_parts) =
                (count.try_into().unwrap_or(u8::MAX), all.has_fewer_copies(from));
            match peer {
                Some(peer) => peer.batches(from, count_in_run, bare_parts).map(Ok).boxed(),
                None => all.epoch.others.read(from, count).map_ok(HeldBatch::from).boxed(),
            }
        };
        let make_whole = move |batch: HeldBatch| {
            let sources = sources.clone();
            async move {
                sources.clone().verify(batch.certified().clone()).await?;
                let certified = batch.certified().clone();
                match batch {
                    HeldBatch::Whole(batch) => Ok(batch),
                    HeldBatch::Partial(it) => {
                        Ok(Batch { certified, ..sources.complete(it).await? })
                    }
                }
            }
        };
        // A source is asked only once its turn has come.
        stream::once(ask).flatten().map_ok(make_whole).try_buffered(GATHERED_AT_ONCE).boxed()
    }
}

#[cfg(test)]
mod tests;
