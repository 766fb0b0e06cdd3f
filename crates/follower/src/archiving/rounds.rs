//! Writing the ledger's rounds (X5).

use std::{convert::Infallible, pin::pin, time::Duration};

use larkspur_archive::{Chunk, Error, Fault, Object};
use larkspur_chain::Checkpoint;
use larkspur_proof::{Height, Inbox, Round, RoundHeader, merkle::History};
use tokio::time::timeout;

use super::{Archiver, Failure, Item};

/// A round that the ledger does not supply is reported this often.
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// A repair of a round gives up after this long, so that the scrub goes on with other objects.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(120);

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

    /// Reads a round, and checks that it lists every header that the round before does not settle.
    pub(super) async fn check_round(&self, round: Round) -> Result<(), Error> {
        let unlisted = self.archive().round(round).await?.before.count();
        let is_partial = match self.archive().round(Round(round.0 - 1)).await {
            _ if round == Round(1) => unlisted > 0,
            Ok(previous) => unlisted > previous.header().settled_height.0,
            // The scrub reports that one, and comes back to this one.
            Err(_) => false,
        };
        if is_partial {
            return Err(Error { object: Object::Round(round), fault: Fault::partial_round() });
        }
        Ok(())
    }

    /// Writes again a round that is missing, damaged or partial.
    pub(super) async fn repair_round(&self, round: Round) -> Result<(), Failure> {
        let repair = |inbox, before| self.archive().confirm_round(inbox, before);
        let repaired = timeout(REPAIR_TIMEOUT, self.store_round(round, None, repair)).await;
        repaired.map_err(|_| Failure::NoRound(round))?
    }

    /// Calls `store` with the round and the tree before it, and repairs the headers that it needs. If
    /// nobody has those, the tree reaches beyond them, so that the round lists only later ones (X11).
    async fn store_round<T, F: Future<Output = Result<T, Error>>>(
        &self,
        round: Round,
        before: Option<History>,
        store: impl Fn(Inbox, History) -> F,
    ) -> Result<T, Failure> {
        // The scrub then completes it as soon as it can.
        let note_partial = |why| self.note_lost(Item::Round(round), &why);
        let mut before = match before {
            Some(before) => before,
            None => match self.history_after(Round(round.0 - 1)).await {
                Err(failure) if failure.is_lasting() => {
                    note_partial(failure);
                    self.history_after(round).await?
                }
                before => before?,
            },
        };
        let (inbox, mut repaired) = (self.inbox(round).await, None);
        let settled = inbox.round.header.settled_height;
        let last = Chunk::of(settled);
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
                    match self.confirm(chunk).await {
                        Err(failure) if failure.is_lasting() => {
                            note_partial(failure);
                            let next = chunk.next().first().min(settled);
                            before = match self.history_through(next, round).await {
                                Err(it) if it.is_lasting() => self.history_after(round).await?,
                                before => before?,
                            };
                        }
                        confirmed => confirmed?,
                    }
                    repaired = Some(chunk);
                }
                stored => return Ok(stored?),
            }
        }
    }

    /// The tree of the headers that `round` settles. If the archive lacks that round, the next one or the
    /// checkpoint of the last of them has it, so one lost round costs no later one.
    async fn history_after(&self, round: Round) -> Result<History, Failure> {
        match self.archive().history_after(round).await {
            Err(error) if error.fault.is_repairable() => {}
            history => return Ok(history?),
        }
        let RoundHeader { settled_height: settled, settled_root, .. } =
            self.inbox(round).await.round.header;
        if settled == Height(0) {
            return Ok(History::default());
        }
        match self.archive().round(round.next()).await {
            Ok(next) if next.before.root() == settled_root => Ok(next.before),
            _ => self.history_through(settled, round).await,
        }
    }

    /// The tree of the headers up to `height`, which `round` settles.
    async fn history_through(&self, height: Height, round: Round) -> Result<History, Failure> {
        let last = self.batch(height).await?;
        let (header, known) = (last.header(), self.shared.known());
        let checkpoint = Checkpoint::of(known.nearest(header.epoch), header, &last.checkpoint);
        Ok(checkpoint.ok_or(Failure::NoHistory(round))?.chain(header.clone()).history().clone())
    }

    /// It does not start again after a failure, as a long round may be slow to read.
    async fn inbox(&self, round: Round) -> Inbox {
        let mut read = pin!(self.shared.inbox(round));
        loop {
            match timeout(REPORT_INTERVAL, &mut read).await {
                Ok(inbox) => return inbox,
                Err(_) => self.report(&Failure::NoRound(round)),
            }
        }
    }
}
