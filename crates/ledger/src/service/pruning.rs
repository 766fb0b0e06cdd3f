//! Pruning (G28), and serving what has been pruned from the archives.

use std::{
    future::pending,
    num::NonZero,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_archive::{Checks, Keeper, PruningGate, Retention, Unneeded};
use larkspur_chain::{ChainState, HistoryBound};
use larkspur_proof::{Batch, Digest, Header, Height, TxId};
use tokio::{task::spawn_blocking, time::sleep};

use super::Ledger;
use crate::disk::DiskError;

const PERIOD: Duration = Duration::from_millis(200);

/// When a ledger that has archives prunes a batch.
#[derive(Clone, Copy, Debug)]
pub struct Pruning {
    /// How many of the archives must have it.
    pub copies: NonZero<usize>,
    /// How old it must be, unless a disk is filling.
    pub retention_seconds: u64,
}

impl Ledger {
    /// It never ends.
    pub(super) fn prune(self: &Arc<Self>, pruning: Option<Pruning>) -> BoxFuture<'static, ()> {
        let Some(Pruning { copies, retention_seconds }) = pruning else { return pending().boxed() };
        let (ledger, gate) = (self.clone(), self.batches.stores.gate());
        let batches = self.batches.clone();
        let own_header = move |height| {
            let batches = batches.clone();
            // A store that is being filled cannot pass over what the other has pruned.
            let is_in_both = batches.stores.filled_to().is_none_or(|it| height <= it);
            spawn_blocking(move || batches.header(height).ok().filter(|_| is_in_both))
                .map(|it| it.ok().flatten())
        };
        let prune = async move {
            let (archives, copies) = (&ledger.archives, copies.get());
            let prove = gate.run(Checks { archives, copies, own_header });
            tokio::join!(prove, ledger.release_unneeded(&gate, retention_seconds));
        };
        prune.boxed()
    }

    fn release(&self, gate: &PruningGate, unneeded: Unneeded) {
        gate.release(unneeded);
        // The ids outlast their batches, as a round that is yet to be absorbed may repeat one (G5).
        let absorbed = Some(self.tip.borrow().settled_head().round).filter(|it| it.0 > 0);
        let absorbed = absorbed.and_then(|round| self.rounds.get(round).ok());
        let absorbed_ms = absorbed.map_or(0, |it| it.header.closed_ms);
        self.batches.stores.may_forget_before(absorbed_ms.min(unneeded.before_expiry_ms));
    }

    /// It never ends.
    async fn release_unneeded(self: &Arc<Self>, gate: &PruningGate, retention_seconds: u64) {
        let mut retention = Retention::new(retention_seconds, self.min_free_disk_bytes);
        loop {
            let ledger = self.clone();
            let look = move || (ledger.unneeded(&mut retention), retention);
            let Ok((unneeded, updated)) = spawn_blocking(look).await else {
                return pending().await;
            };
            retention = updated;
            self.archives.adopt(&self.committees());
            self.metrics.awaited_height.store(gate.awaited().0, Relaxed);
            unneeded.into_iter().flatten().for_each(|unneeded| self.release(gate, unneeded));
            sleep(PERIOD).await;
        }
    }

    /// What holds no id that the committee can still sequence or a sender can still force, and is older than the retention.
    fn unneeded(&self, retention: &mut Retention) -> Result<Option<Unneeded>, DiskError> {
        let (tip, committee) = (self.tip.borrow().clone(), self.committee());
        let Some(last) = tip.final_round.as_ref().filter(|_| !tip.is_provisional) else {
            return Ok(None);
        };
        // Members go by the last absorbed round. But a backlog lies in one segment, and may not fit the disk.
        let closed_ms = last.header.settled_log_time_ms.min(last.header.closed_ms);
        if closed_ms == 0 {
            return Ok(None);
        }
        let lifetime_ms = committee.parameters().max_lifetime_ms.into();
        self.batches.save_repeats(&self.rounds, &last.header, lifetime_ms, closed_ms)?;
        let bound = HistoryBound::new(
            &committee,
            &ChainState { closed_ms, ..ChainState::genesis(&committee) },
        );
        let oldest = self.batches.header(self.batches.stores.oldest()[0])?;
        let age_ms = closed_ms.saturating_sub(oldest.log_time_ms);
        let kept_ms = retention.update(self.batches.free_bytes()?, age_ms);
        Ok(Some(Unneeded {
            settled: tip.settled_height(),
            before_log_time_ms: bound.log_time_ms().min(closed_ms.saturating_sub(kept_ms)),
            before_expiry_ms: closed_ms,
            keeper: Keeper::Archives,
            is_urgent: retention.is_yielding(),
        }))
    }

    /// Fails if a pruned batch could have held `id`. Call it after looking the id up, as pruning may
    /// come in between. It goes by the stores alone, so no setting of this start can change the answer.
    pub(super) fn check_not_forgotten(&self, id: &TxId) -> Result<(), Refusal> {
        let known_from_ms = |last: Header| {
            HistoryBound::released_at_ms(self.committees().nearest(last.epoch), &last)
        };
        if id.expiry_ms() < self.batches.last_pruned()?.map_or(0, known_from_ms) {
            let why = "the ledger has pruned batches that could hold this id: ask by position, or \
                       ask a follower that keeps the whole log";
            return Err(Refusal::new(Code::Pruned, why));
        }
        Ok(())
    }

    /// Whether either store has pruned this batch. Does not block.
    pub(super) fn is_pruned(&self, height: Height) -> bool {
        self.batches.stores.oldest().iter().any(|&oldest| height < oldest)
    }

    pub(super) async fn digest(
        self: &Arc<Self>,
        connection: &Connection,
        height: Height,
    ) -> Result<Digest, Refusal> {
        self.blocking(connection, move |ledger| Ok(ledger.batches.digest(height)?)).await
    }

    pub(super) async fn archived_batch(
        self: &Arc<Self>,
        connection: &Connection,
        height: Height,
    ) -> Result<Batch, Refusal> {
        self.archives.batch(height, self.digest(connection, height).await?).await
    }
}
