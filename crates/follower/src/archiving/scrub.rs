//! The scrub: reading the whole archive again and again, and repairing it from any other copy (X12).

use std::{
    collections::BTreeSet,
    convert::Infallible,
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use larkspur_api::v1::{self, ledger_client::LedgerClient, member_client::MemberClient};
use larkspur_archive::{Chunk, Fault, Object};
use larkspur_base::peers::{self, dial};
use larkspur_proof::{Height, Round};
use tokio::time::{sleep, timeout};

use super::{Archiver, Failure, chunks::is_rival};
use crate::config::Upstream;

/// What the scrub reads in one poll interval, which is a second.
const BYTES_PER_POLL: u64 = 8 << 20;
/// A smaller chunk, or a round, counts as this much, as stores also charge for each request.
const LEAST_BYTES: u64 = 1 << 20;
/// The pause before each pass, in poll intervals.
const PAUSE_POLLS: u32 = 10;
/// The most losses that are remembered. Others are logged, and tried again, once in each pass.
const MAX_LOST: usize = 1_000;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// What is checked and repaired as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    Epoch(u64),
    Chunk(Chunk),
    Round(Round),
}

impl Archiver {
    pub(super) async fn scrub(&self) -> Infallible {
        loop {
            sleep(self.shared.config.poll_interval * PAUSE_POLLS).await;
            let progress = self.archiving.progress.borrow().clone();
            let Some(newest) = &progress.newest else { continue };
            let chunks = Chunk::of(newest.header.height).next().0;
            let items = chunks + progress.round.0;
            // From a random place, or a follower that restarts often would never reach the end.
            let first = RandomState::new().hash_one(items) % items;
            for number in (first..items).chain(0..first) {
                match number.checked_sub(chunks) {
                    Some(before) => self.scrub_one(Item::Round(Round(before).next())).await,
                    None if progress.awaits_backfill(Chunk(number)) => {}
                    None => self.scrub_one(Item::Chunk(Chunk(number))).await,
                }
            }
        }
    }

    /// Nobody can verify a chunk without the closing proofs before it, so those do not wait for a pass.
    pub(super) async fn scrub_closings(&self) -> Infallible {
        loop {
            sleep(self.shared.config.poll_interval * PAUSE_POLLS).await;
            let (progress, known) = (self.archiving.progress.borrow().clone(), self.shared.known());
            let Some(newest) = &progress.newest else { continue };
            for closing in known.closings_from(known.pinned().epoch()) {
                let (epoch, height) = (closing.header().epoch, closing.header().height);
                if height <= newest.header.height && !progress.awaits_backfill(Chunk::of(height)) {
                    self.scrub_one(Item::Epoch(epoch)).await;
                    sleep(self.shared.config.poll_interval).await;
                }
            }
        }
    }

    /// A node that cannot prune does not wait for a pass, which may take days. Losses come in runs, so
    /// this goes on from each node's chunk for as long as it repairs something.
    pub(super) async fn scrub_awaited(&self) -> Infallible {
        loop {
            sleep(self.shared.config.poll_interval * PAUSE_POLLS).await;
            let progress = self.archiving.progress.borrow().clone();
            let written = progress.newest.as_ref().map(|it| Chunk::of(it.header.height));
            for first in self.awaited().await {
                let mut chunk = first;
                while Some(chunk) <= written && !progress.awaits_backfill(chunk) {
                    let repairs = self.archive().repairs();
                    self.scrub_one(Item::Chunk(chunk)).await;
                    let lacking = self.archive().check_rounds_from(chunk.first()).await;
                    match lacking.map_err(|error| error.object) {
                        Err(Object::Round(round)) => self.scrub_one(Item::Round(round)).await,
                        _ => chunk = chunk.next(),
                    }
                    if self.archive().repairs() == repairs {
                        break;
                    }
                }
            }
        }
    }

    /// The chunks that the follower, the ledger, the sources and any other members, such as leavers, wait for.
    async fn awaited(&self) -> BTreeSet<Chunk> {
        let of_source = |url: String| async move {
            let mut source = MemberClient::new(dial(url).await.ok()?);
            Some(source.status(v1::StatusRequest {}).await.ok()?.get_ref().awaited_height)
        };
        let url = self.shared.config.committee.file().ledger.url.clone();
        let of_ledger = async move {
            let mut ledger = LedgerClient::new(dial(url).await.ok()?);
            Some(ledger.status(v1::LedgerStatusRequest {}).await.ok()?.get_ref().awaited_height)
        };
        let mut urls = BTreeSet::from_iter(self.shared.sources.read().urls.clone());
        if self.shared.config.upstream != Upstream::Ledger {
            urls.extend(peers::holders(&self.shared.known(), Height(0)));
        }
        let calls = urls.into_iter().map(|url| of_source(url).boxed()).chain([of_ledger.boxed()]);
        let answers = join_all(Vec::from_iter(calls.map(|it| timeout(STATUS_TIMEOUT, it)))).await;
        answers
            .into_iter()
            .flatten()
            .flatten()
            .chain([self.shared.pruning.awaited().0])
            .filter(|&it| it > 0)
            .map(Height)
            .map(Chunk::of)
            .collect()
    }

    /// A copy may come back long before the scrub does.
    pub(super) async fn retry_lost(&self) -> Infallible {
        loop {
            sleep(self.shared.config.poll_interval * PAUSE_POLLS).await;
            let lost = self.archiving.lost.lock().clone();
            for item in lost {
                self.scrub_one(item).await;
                sleep(self.shared.config.poll_interval).await;
            }
        }
    }

    /// Checks it, repairs it if it can, and then pauses in proportion to its size.
    async fn scrub_one(&self, item: Item) {
        let attempt = || async {
            let mut checked = self.check_and_repair(item).await;
            // One request that fails is no loss.
            if matches!(&checked, Err(Failure::Archive(it)) if matches!(it.fault, Fault::Unavailable(_)))
            {
                checked = self.check_and_repair(item).await;
            }
            match checked {
                Ok(bytes) => {
                    self.archiving.lost.lock().remove(&item);
                    Ok(bytes)
                }
                Err(failure) if is_rival(&failure) => Err(failure),
                Err(failure) if self.closing_that_mends(&failure).is_some() => Err(failure),
                Err(failure) => {
                    // This fails if the whole store is down, which says nothing of the item.
                    self.archive().has(Object::Head).await?;
                    self.note_lost(item, &failure);
                    Ok(0)
                }
            }
        };
        let bytes = self.until_done(attempt).await.max(LEAST_BYTES);
        sleep(self.shared.config.poll_interval.mul_f64(bytes as f64 / BYTES_PER_POLL as f64)).await;
    }

    /// Returns the length of the batches that were good.
    async fn check_and_repair(&self, item: Item) -> Result<u64, Failure> {
        let checked = match item {
            Item::Epoch(epoch) => self.archive().closing_proof(epoch).await.map(|_| 0),
            Item::Chunk(chunk) => {
                let batches = self.archive().verified_chunk(chunk).await;
                batches.map(|it| it.iter().map(|&(_, bytes)| u64::from(bytes)).sum())
            }
            Item::Round(round) => self.check_round(round).await.map(|()| 0),
        };
        let failure = match checked {
            Err(error) if error.fault.is_repairable() => Failure::from(error),
            checked => return Ok(checked?),
        };
        match item {
            // `until_done` writes closing proofs.
            Item::Epoch(_) => return Err(failure),
            _ if self.closing_that_mends(&failure).is_some() => return Err(failure),
            Item::Chunk(chunk) => {
                let _alone = self.repairing.write().await;
                self.confirm(chunk).await?;
            }
            Item::Round(round) => {
                self.repair_round(round).await?;
                self.check_round(round).await?;
            }
        }
        Ok(0)
    }

    pub(super) fn note_lost(&self, item: Item, failure: &Failure) {
        let mut lost = self.archiving.lost.lock();
        // The bucket's owner chose that, and nothing is lost.
        if matches!(failure, Failure::Archive(error) if matches!(error.fault, Fault::Cold))
            && matches!(item, Item::Chunk(_))
        {
            lost.remove(&item);
            return;
        }
        if lost.contains(&item) {
            return;
        }
        if lost.len() < MAX_LOST {
            lost.insert(item);
        }
        let object = match item {
            Item::Epoch(epoch) => Object::Epoch(epoch),
            Item::Chunk(chunk) => Object::Batches(chunk),
            Item::Round(round) => Object::Round(round),
        };
        tracing::error!(%object, %failure, "cannot repair the archive, and goes on with the rest");
    }
}
