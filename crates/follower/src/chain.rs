//! Keeping one chain, with its data.
//!
//! ```text
//! the SDK's feed -> check and publish -> write and sync
//! ```
//!
//! The feed verifies each batch's certificate and data. A batch is published to readers before it
//! is synced: a follower signs nothing, so a crash only makes it fetch the same batch again.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use bytes::Bytes;
use larkspur_chain::{Discontinuity, IdIndex, Record, Source, UncertifiedBatch, Write};
use larkspur_client::{Contradiction, Start, Update};
use larkspur_proof::{Batch, CertifiedHeader, Claim, Evidence, Height, TxId, codec::Codec};
use larkspur_store::{Ids, Writer};
use tokio::{sync::mpsc, task::spawn_blocking, time::sleep};

use crate::{
    config::{Begin, Upstream},
    error::Error,
    shared::Shared,
    validator::Validator,
};

/// The most batches that wait for the disk. Beyond it, the follower stops reading its source.
const MAX_UNWRITTEN: usize = 32;
/// The most batches that share one sync.
const MAX_BATCHES_A_WRITE: usize = 8;

/// After a fork it keeps to its own side, and reads on if a source is on that side too.
pub async fn follow(
    shared: &Arc<Shared>,
    writer: Writer,
    ids: Ids,
    mut validator: Validator,
) -> Result<Infallible, Error> {
    let (sender, unwritten) = mpsc::channel(MAX_UNWRITTEN);
    let read = async {
        loop {
            if let Some(rival) = read_feed(shared, &mut validator, &ids, &sender).await? {
                let published = shared.log.head().height;
                shared.tip_when(|tip| tip.height >= published).await;
                shared.compare(rival.into()).await?;
            }
            sleep(shared.config.poll_interval).await;
        }
    };
    tokio::select! {
        failed = read => failed,
        failed = write(shared, writer, unwritten) => failed,
    }
}

/// Publishes batches until the feed ends. Returns the header that did not follow, if one ended it.
async fn read_feed(
    shared: &Arc<Shared>,
    validator: &mut Validator,
    ids: &Ids,
    unwritten: &mpsc::Sender<Batch>,
) -> Result<Option<Arc<CertifiedHeader>>, Error> {
    let start = Start::Height(next_height(shared).await);
    let mut feed = match shared.config.upstream {
        Upstream::Ledger => shared.client.follow_settled(start),
        Upstream::Members | Upstream::Servers(_) => shared.client.follow(start),
    };
    loop {
        match feed.next().await {
            Ok(Update::Settled(round)) => shared.note_round(&round),
            Ok(Update::Batch(batch)) => {
                match validator.extend(&shared.config.committee, &batch) {
                    Ok(()) => {}
                    Err(Discontinuity::Link) => return Ok(Some(batch.certified)),
                    Err(Discontinuity::History) => {
                        shared
                            .off_thread(move |shared| shared.report_false_history(&batch))
                            .await?;
                        return Ok(None);
                    }
                }
                let mut ids = ids.clone();
                let publish =
                    move |shared: &Shared| shared.publish(&batch, &mut ids).map(|()| batch);
                // The receiver lives as long as this task.
                _ = unwritten.send(shared.off_thread(publish).await?).await;
            }
            Err(larkspur_client::Error::Contradiction(ref contradiction))
                if let Contradiction::Fork { later, .. } = &**contradiction =>
            {
                return Ok(Some(later.clone()));
            }
            Err(_) => return Ok(None),
        }
    }
}

async fn next_height(shared: &Shared) -> Height {
    let last = shared.log.head().height;
    if last > Height(0) || shared.config.begin == Begin::First {
        return last.next();
    }
    loop {
        match shared.ledger.status().await {
            Ok(status) => return status.final_round.map_or(last, |it| it.header.settled_height),
            Err(refusal) => tracing::warn!(%refusal, "cannot start until the ledger answers"),
        }
        sleep(shared.config.poll_interval).await;
    }
}

async fn write(
    shared: &Shared,
    mut writer: Writer,
    mut unwritten: mpsc::Receiver<Batch>,
) -> Result<Infallible, Error> {
    loop {
        let mut batches = Vec::new();
        unwritten.recv_many(&mut batches, MAX_BATCHES_A_WRITE).await;
        let newest = batches.last().expect("the sender outlives this task").header().clone();
        let records = batches.into_iter().flat_map(records).collect();
        let (write, log) = (Write { records, safety_state: Bytes::new() }, shared.log.clone());
        let commit = move || {
            writer.commit(&write)?;
            log.trim(log.head().height);
            Ok::<_, Error>(writer)
        };
        writer = spawn_blocking(commit).await??;
        shared.tip.send_replace(newest);
    }
}

fn records(Batch { certified, checkpoint, entries }: Batch) -> [Record; 2] {
    let batch = UncertifiedBatch { header: certified.header.clone(), checkpoint, entries };
    [Record::Batch(batch, Source::Inline), Record::Certificate(certified)]
}

impl Shared {
    /// Showing this to others takes the whole chain, so the alarm has no portable evidence.
    fn report_false_history(&self, batch: &Batch) -> Result<(), Error> {
        let summary = format!("batch {} commits to a false history", batch.header().height);
        let proof = [("header", batch.certified.to_bytes())];
        self.alarms.raise("false_history", summary, Vec::new(), &proof)
    }

    /// Evidence of a duplicate goes to disk before its batch does, because a restart does not look
    /// at the batch again. The alarm also keeps readers from seeing it.
    fn publish(&self, batch: &Batch, ids: &mut Ids) -> Result<(), Error> {
        self.note_oldest(batch);
        // One duplicate is proof enough, and each costs a read and two certificates' checks.
        let mut proven = false;
        for (entry, transaction) in batch.entries.live() {
            let (id, index) =
                (transaction.id(), batch.header().first_index.saturating_add(entry.into()));
            if !ids.claim(id, index)?
                && !proven
                && let Some(earlier) = self.earlier(id, ids, batch)?
                && let Some(later) = batch.preconfirmation(entry)
            {
                proven = self.report_conflict(Evidence::new(earlier, later.into()))?.is_some();
            }
        }
        // Look-ups take an id to be known until a round has closed after its expiry.
        let closed_ms = self.checked_closed_ms.load(Relaxed);
        ids.may_forget_before(self.retained_from_ms(batch.header()).min(closed_ms));
        self.log.push(batch.clone());
        *self.published_at.lock() = Some(Instant::now());
        Ok(())
    }

    /// The entry that first had `id`, unless it has been pruned.
    fn earlier(&self, id: &TxId, ids: &Ids, newest: &Batch) -> Result<Option<Claim>, Error> {
        let Some(index) = ids.get(id)? else { return Ok(None) };
        let entry_of = |batch: &Batch| {
            let entry = index.checked_sub(batch.header().first_index)?.try_into().ok()?;
            batch.preconfirmation(entry).map(Claim::from)
        };
        Ok(entry_of(newest).or_else(|| entry_of(&self.log.batch_with_index(index).ok()?)))
    }

    /// Only the first call counts. No earlier batch has an id that outlives this batch's log time by
    /// more than the network's longest lifetime.
    pub(crate) fn note_oldest(&self, oldest: &Batch) {
        let (header, limits) = (oldest.header(), self.config.committee.parameters());
        self.unseen_ids_before_ms.get_or_init(|| match header.first_index {
            0 => 0,
            _ => header.log_time_ms.saturating_add(u64::from(limits.max_lifetime_ms) + 1),
        });
    }
}
