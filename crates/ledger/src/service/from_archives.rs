//! What a running ledger takes from its archives: the rounds and batches that an old copy lacks (G22f),
//! and batches that await repair (G17). Members prune whatever an archive has, so nobody else may have them.

use std::{future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use larkspur_api::{Code, Refusal};
use larkspur_base::Batches;
use larkspur_proof::{Batch, Height};
use larkspur_store::Room;
use tokio::time::{sleep, timeout};

use super::{Ledger, writer::Command};
use crate::{
    disk::{LostRecord, LostRecords},
    stand_in::off_thread,
};

/// Between attempts that bring nothing. For repairs it doubles up to the second, as a batch may be gone for good.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];
const BATCHES_IN_A_READ: u32 = 256;
/// So many batches at most are written with one sync.
const BATCHES_IN_A_WRITE: u8 = 16;
/// Half of the reads that the archives allow at once, so that clients keep the rest.
const REPAIRS_AT_ONCE: usize = 4;
/// An archive that gives no batch for this long is asked afresh.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

impl Ledger {
    /// It never ends.
    pub(super) async fn take_from_archives(self: &Arc<Self>) {
        if !self.archives.is_empty() {
            tokio::join!(self.catch_up_from_archives(), self.repair_from_archives());
        }
        pending().await
    }

    async fn catch_up_from_archives(self: &Arc<Self>) {
        let (mut tip, mut last_failure) = (self.tip.clone(), None);
        loop {
            let before = tip.borrow().progress();
            // The archives may have batches without their rounds, which members then bring.
            _ = self.take_archived_round().await;
            if tip.borrow().wanted.is_some() {
                let failure = self.take_archived_batches().await.err();
                let failure = failure.filter(|it| it.code != Code::CatchingUp);
                if let Some(refusal) = failure.as_ref().filter(|_| failure != last_failure) {
                    tracing::info!(%refusal, "the ledger takes no more batches from its archives");
                }
                last_failure = failure;
            }
            if tip.borrow().progress() == before {
                sleep(PAUSES[0]).await;
            }
            // During the wait after a start, an archive is one more witness (G22b).
            if !self.witnesses.is_starting()
                && tip.wait_for(|tip| tip.wanted.is_some()).await.is_err()
            {
                return;
            }
        }
    }

    async fn take_archived_round(self: &Arc<Self>) -> Result<(), Refusal> {
        let tip = self.tip.borrow().clone();
        let open = tip.round().next();
        if open <= self.disowned_through {
            return Ok(());
        }
        let inbox = self.archives.read(|it| async move { it.round(open).await }).await?.inbox;
        let (ledger, header) = (self.clone(), inbox.round.header.clone());
        if off_thread(move || ledger.is_abandoned(&tip, &header)).await? {
            return Ok(());
        }
        self.ask(|to| Command::Archived(Box::new(inbox), to)).await
    }

    async fn take_archived_batches(self: &Arc<Self>) -> Result<(), Refusal> {
        let from = self.tip.borrow().posted.height.next();
        let open = self.tip.borrow().round().next();
        let settling = self.archives.read(|it| async move { it.round(open).await }).await.ok();
        // Those that this round settles go alone, as it has their digests.
        let settled = settling.as_ref().map(|it| it.header().settled_height).unwrap_or_default();
        let listed = settled.0.checked_sub(from.0);
        let count = listed.map_or(u64::MAX, |it| it + 1).min(BATCHES_IN_A_READ.into());
        let batches = self.archives.batches(settling.map(Arc::new)).read(from, count as u32);
        let mut reads = batches.ready_chunks(BATCHES_IN_A_WRITE.into());
        while let Some(reads) =
            timeout(READ_TIMEOUT, reads.next()).await.or(Err(Code::Unreachable))?
        {
            if self.batches.stores.room() <= Room::Short {
                return Err(Code::DiskFull.into());
            }
            let mut batches = Vec::new();
            let read = reads.into_iter().try_for_each(|read| {
                let batch = read?;
                if batch.header().height > settled && self.awaits_leavers(&batch) {
                    return Err(Refusal::from(Code::CatchingUp));
                }
                batches.push(batch);
                Ok(())
            });
            let taken = self.ask(|to| Command::Post(batches, to)).await?;
            taken?;
            read?;
        }
        Ok(())
    }

    async fn repair_from_archives(self: &Arc<Self>) {
        let (stores, mut pause) = (&self.batches.stores, PAUSES[0]);
        loop {
            sleep(pause).await;
            let has_all_records = self.repair_records().await;
            let mut below = Height(u64::MAX);
            while let Some((first, count)) = stores.wanted_below(below, BATCHES_IN_A_WRITE) {
                if let Err(refusal) = self.repair_from_archive(first, count).await {
                    tracing::debug!(%first, %refusal, "no archive repairs a batch");
                }
                below = first;
            }
            if let Some((height, _)) = stores.wanted_below(Height(u64::MAX), 1) {
                tracing::warn!(%height, "a batch awaits repair: asked each --archive, and the members");
            }
            let is_whole = has_all_records && stores.missing_batches() == 0;
            pause = if is_whole { PAUSES[0] } else { PAUSES[1].min(pause * 2) };
        }
    }

    /// Lost records (G19b): takes from the archives what reads have found in neither directory.
    /// Says whether they had it all.
    pub(super) async fn repair_records(&self) -> bool {
        let mut has_all = true;
        let mut search = LostRecords::of(&self.rounds, &self.batches);
        while let Ok((Some(lost), rest)) = off_thread(move || Ok((search.find()?, search))).await {
            search = rest;
            match self.repair_record(search.clone(), lost).await {
                Ok(()) => tracing::warn!(?lost, "repaired a record from an archive"),
                Err(refusal) => {
                    tracing::error!(?lost, %refusal, "no archive repairs a record");
                    search.pass_over();
                    has_all = false;
                }
            }
        }
        has_all
    }

    async fn repair_record(&self, files: LostRecords, lost: LostRecord) -> Result<(), Refusal> {
        match lost {
            LostRecord::Round(round) => {
                let found = self.archives.read(|it| async move { it.round(round).await }).await?;
                off_thread(move || Ok(files.repair_round(found.inbox)?)).await
            }
            LostRecord::Header(height, digest) => {
                let header = self.archives.header(height, digest).await?.header.clone();
                let lifetime_ms = self.committee().parameters().max_lifetime_ms.into();
                off_thread(move || Ok(files.repair_header(header, lifetime_ms)?)).await
            }
        }
    }

    /// Reads them side by side, and writes all that came with one sync.
    async fn repair_from_archive(
        self: &Arc<Self>,
        first: Height,
        count: u8,
    ) -> Result<(), Refusal> {
        let read = |nth: u8| self.clone().verified_from_archive(first.plus(nth.into()));
        let reads: Vec<_> =
            stream::iter(0..count).map(read).buffered(REPAIRS_AT_ONCE).collect().await;
        let failure = reads.iter().find_map(|it| it.as_ref().err().cloned());
        let (batches, ledger) = (Vec::from_iter(reads.into_iter().flatten()), self.clone());
        off_thread(move || Ok(ledger.batches.stores.repair(&batches)?)).await?;
        failure.map_or(Ok(()), Err)
    }

    async fn verified_from_archive(self: Arc<Self>, height: Height) -> Result<Batch, Refusal> {
        let ledger = self.clone();
        let digest = off_thread(move || Ok(ledger.batches.header(height)?.digest())).await?;
        let batch = self.archives.batch(height, digest).await?;
        off_thread(move || {
            self.verify(&batch.certified)?;
            Ok(batch)
        })
        .await
    }
}
