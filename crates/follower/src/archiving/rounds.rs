//! Writing the ledger's rounds (X5).

use std::convert::Infallible;

use futures::StreamExt;
use larkspur_archive::{Chunk, Error, Object};
use larkspur_chain::Checkpoint;
use larkspur_proof::{Height, Inbox, Round, merkle::History};
use tokio::time::timeout;

use super::{Archiver, Failure, Item, LONGEST_PAUSE, supply};

impl Archiver {
    pub(super) async fn write_rounds(&self, in_head: Round) -> Infallible {
        let archive = self.archive();
        let resume =
            || async { Ok(archive.resume_rounds(archive.last_round(in_head).await?).await?) };
        let (mut round, history) = self.until_done(resume).await;
        let mut history = Some(history);
        loop {
            self.archiving.progress.send_modify(|progress| progress.round = round);
            round = round.next();
            // A round that was read any sooner may be from a copy that has since been abandoned (G22c).
            self.written_when(|header| header.round() >= round).await;
            let before = &history;
            let attempt = || async move {
                let write = |inbox, before| archive.write_round(inbox, before);
                match self.store_round(round, before.clone(), write).await {
                    Err(failure) if failure.is_lasting() => {
                        self.note_lost(Item::Round(round), &failure);
                        Ok(None)
                    }
                    written => written.map(Some),
                }
            };
            history = self.until_done(attempt).await;
        }
    }

    /// Writes again a round that is missing or damaged.
    pub(super) async fn repair_round(&self, round: Round) -> Result<(), Failure> {
        let repair = |inbox, before| self.archive().confirm_round(inbox, before);
        self.store_round(round, None, repair).await
    }

    /// Calls `store` with the round and the tree before it, and repairs the headers that it needs.
    async fn store_round<T, F: Future<Output = Result<T, Error>>>(
        &self,
        round: Round,
        before: Option<History>,
        store: impl Fn(Inbox, History) -> F,
    ) -> Result<T, Failure> {
        let before = match before {
            Some(before) => before,
            None => self.history_after(Round(round.0 - 1)).await?,
        };
        let (inbox, mut repaired) = (self.inbox(round).await, None);
        let last = Chunk::of(inbox.round.header.settled_height);
        loop {
            match store(inbox.clone(), before.clone()).await {
                Err(Error { object: Object::Headers(chunk), fault })
                    if fault.is_repairable() && Some(chunk) > repaired =>
                {
                    self.progress_when(|it| {
                        let remaining = it.backfill.as_ref().map(|it| &it.remaining);
                        remaining.is_none_or(|it| last < it.start || chunk >= it.end)
                    })
                    .await;
                    self.confirm(chunk).await?;
                    repaired = Some(chunk);
                }
                stored => return Ok(stored?),
            }
        }
    }

    /// The tree of the headers that `round` settles. If the archive lacks that round, the checkpoint
    /// of the last of them has it, so one lost round costs no later one.
    async fn history_after(&self, round: Round) -> Result<History, Failure> {
        match self.archive().history_after(round).await {
            Err(error) if error.fault.is_repairable() => {}
            history => return Ok(history?),
        }
        let settled = self.inbox(round).await.round.header.settled_height;
        if settled == Height(0) {
            return Ok(History::default());
        }
        let last = supply::batches(&self.shared, settled, 1).await?.remove(0);
        let (header, known) = (last.header(), self.shared.known());
        let checkpoint = Checkpoint::of(known.nearest(header.epoch), header, &last.checkpoint);
        Ok(checkpoint.ok_or(Failure::NoHistory(round))?.chain(header.clone()).history().clone())
    }

    /// It does not start again after a failure, as a long round may be slow to read.
    async fn inbox(&self, round: Round) -> Inbox {
        let mut rounds = self.shared.ledger.rounds(round);
        loop {
            match timeout(LONGEST_PAUSE, rounds.next()).await {
                Ok(inbox) => return inbox.expect("the stream never ends"),
                Err(_) => self.report(&Failure::NoRound(round)),
            }
        }
    }
}
