//! Comparing what the ledger signed with the chain. A mismatch does not show which of the two is
//! at fault, so its alarm names nobody, and keeps both sides.

mod custody;
mod retractions;
mod supply;

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use larkspur_archive::Unneeded;
use larkspur_chain::slots;
use larkspur_proof::{Batch, CertifiedHeader, FinalRound, Height, Inbox, Round, codec::Codec};
use tokio::{sync::watch, time::sleep};

use crate::{catch_up::STALL, claims::Finding, config::Role, error::Error, shared::Shared};

impl Shared {
    /// Checks the newest settlement at once, which needs nothing of the committee.
    pub(crate) async fn poll_ledger(self: &Arc<Self>) -> Result<Infallible, Error> {
        let mut compared = Height(0);
        loop {
            sleep(self.config.poll_interval).await;
            let Ok(Some(round)) = self.ledger.newest_round().await else { continue };
            // Even if it is older: the newer one may be from an abandoned copy of the ledger (G22c).
            *self.final_round.write() = Some(round.clone());
            let height = round.header.settled_height;
            if height != compared
                && let Ok(settled) = self.archive.certified_in(height, &self.known()).await
                && let Finding::Consistent | Finding::Conflict(..) =
                    self.compare_when_reached(settled.into()).await?
            {
                compared = height;
            }
            self.until_repaired(move |shared| shared.check_settlement(&round)).await?;
        }
    }

    /// For a round in a source's status. It waits for no repair, as the next status has it again.
    pub(crate) async fn compare_round(self: &Arc<Self>, round: FinalRound) -> Result<(), Error> {
        self.client.give_the_ledger_a_head_start().await;
        if self.client.is_by_retired_key(&round) {
            return Ok(());
        }
        match self.off_thread(move |shared| shared.check_settlement(&round)).await {
            Err(Error::Log(error)) if error.is_damaged_or_unread() => Ok(()),
            outcome => outcome,
        }
    }

    /// Checks every round in full once the chain has absorbed it, and prunes what it settles.
    pub(crate) async fn check_absorbed_rounds(self: &Arc<Self>) -> Result<Infallible, Error> {
        let unneeded = watch::Sender::default();
        tokio::select! {
            biased;
            never = self.release(&unneeded) => Ok(never),
            never = self.prune() => Ok(never),
            never = self.yield_to_disk(&unneeded) => Ok(never),
            failed = self.alarms.restarting(|| self.check_each_round(&unneeded)) => failed,
        }
    }

    async fn check_each_round(
        self: &Arc<Self>,
        unneeded: &watch::Sender<Unneeded>,
    ) -> Result<Infallible, Error> {
        self.tip_when(|tip| tip.height > Height(0)).await;
        let oldest = self.until_repaired(|shared| {
            let oldest = shared.reader.heights().map_or(Height(0), |kept| *kept.start());
            Ok(shared.reader.certified_header(oldest)?)
        });
        let mut round = oldest.await?.map_or(Round(1), |it| it.header.round().max(Round(1)));
        loop {
            // A round that was read any sooner may be from a copy that has since been abandoned (G22c).
            self.tip_when(|tip| tip.round() >= round).await;
            self.awaited_round.store(round.0, Relaxed);
            let inbox = tokio::select! {
                inbox = self.inbox(round) => Some(inbox),
                () = self.until_needless(round) => None,
            };
            self.awaited_round.store(0, Relaxed);
            let Some(inbox) = inbox else {
                round = round.next();
                continue;
            };
            let (settled, closed_ms) =
                (inbox.round.header.settled_height, inbox.round.header.closed_ms);
            let check = move |shared: &Self| {
                shared.check_settlement(&inbox.round)?;
                shared.check_inbox(&inbox)
            };
            self.until_repaired(check).await?;
            self.checked_round.store(round.0, Relaxed);
            self.checked_closed_ms.store(closed_ms, Relaxed);
            // After an alarm, what the ledger has settled may not be this chain.
            if !self.alarms.cast_doubt() {
                let before_log_time_ms = self.retained_from_ms(&self.tip.borrow());
                // A post to the contract is made from the last settled batch's checkpoint (U4).
                let keeps_last =
                    self.config.role == Role::Watcher && self.config.ethereum.is_some();
                unneeded.send_replace(Unneeded {
                    settled: Height(settled.0.saturating_sub(keeps_last.into())),
                    before_log_time_ms,
                    before_expiry_ms: closed_ms,
                    ..Unneeded::default()
                });
            }
            round = round.next();
        }
    }

    /// Resolves after a while, if the log has a later round but not the start of this one's segment.
    /// There is then nothing to check this round against, so it must not hold up the later ones.
    async fn until_needless(self: &Arc<Self>, round: Round) {
        self.tip_when(|tip| tip.round() > round).await;
        loop {
            sleep(STALL).await;
            if let Ok(None) = self.off_thread(move |shared| shared.first_batch_of(round)).await {
                return;
            }
        }
    }

    /// Runs a check that reads the log. A damaged batch is fetched again meanwhile (W6), and a failed
    /// read may pass (W15), so the check is repeated until it meets neither.
    pub(crate) async fn until_repaired<T: Send + 'static>(
        self: &Arc<Self>,
        check: impl Fn(&Self) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        loop {
            match self.off_thread(check.clone()).await {
                Err(Error::Log(error)) if error.is_damaged_or_unread() => {
                    tracing::warn!(%error, "a check waits until a batch can be read");
                }
                outcome => return outcome,
            }
            sleep(self.config.poll_interval).await;
        }
    }

    /// The settled head must end its batch, and the settled root be the next header's history.
    fn check_settlement(&self, round: &FinalRound) -> Result<(), Error> {
        let (round_header, header_at) =
            (&round.header, |height| self.reader.certified_header(height));
        let (last, next) = (
            header_at(round_header.settled_height)?,
            header_at(round_header.settled_height.next())?,
        );
        if let Some(last) = &last
            && last.header.digest() == round_header.settled_digest
        {
            self.note_settled(&last.header)?;
        }
        let last = last.filter(|it| it.header.end() != round_header.settled_head);
        let next = next.filter(|it| it.header.history_root != round_header.settled_root);
        if let Some(certified) = last.or(next) {
            self.report_settlement(round, &certified);
        }
        Ok(())
    }

    pub(crate) fn report_settlement(&self, round: &FinalRound, certified: &CertifiedHeader) {
        let (number, height) = (round.header.round, certified.header.height);
        let summary = format!("round {number} settles a log that contradicts height {height}");
        let proof = [("round", round.to_bytes()), ("header", certified.to_bytes())];
        self.alarms.raise("ledger_settlement", summary, &proof);
    }

    /// A segment must name the round that opened it, and begin with just what that round forced.
    pub(crate) fn check_inbox(&self, inbox: &Inbox) -> Result<(), Error> {
        let round_header = &inbox.round.header;
        let Some(batch) = self.first_batch_of(round_header.round)? else { return Ok(()) };
        if slots::absorbs(&batch, round_header) {
            return Ok(());
        }
        let (number, height) = (round_header.round, batch.header().height);
        let summary = format!("height {height} does not absorb the ledger's round {number}");
        let proof = [("inbox", inbox.to_bytes()), ("batch", batch.to_bytes())];
        self.alarms.raise("ledger_inbox", summary, &proof);
        Ok(())
    }

    /// By bisection, as an empty batch has no position to look up. `None` if it is not kept.
    pub(crate) fn first_batch_of(&self, round: Round) -> Result<Option<Batch>, Error> {
        let Some(kept) = self.reader.heights() else { return Ok(None) };
        let (mut low, mut high) = (kept.start().0, kept.end().0);
        while low < high {
            let middle = low.midpoint(high);
            match self.reader.certified_header(Height(middle))? {
                Some(certified) if certified.header.round() >= round => high = middle,
                _ => low = middle + 1,
            }
        }
        // The oldest batch that is kept may be from the middle of its segment.
        let is_first =
            |batch: &Batch| low > kept.start().0 || low == 1 || batch.header().forced > 0;
        let batch = self.reader.batch(Height(low))?;
        Ok(batch.filter(|batch| batch.header().round() == round && is_first(batch)))
    }
}
