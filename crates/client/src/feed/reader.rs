//! The task behind a feed: it reads from one source until that fails, and then finds another.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{Code, Refusal, stripes::Message, v1::follow_request::From};
use larkspur_proof::{Batch, CertifiedHeader, FinalRound, Height, Round, codec::Codec};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout},
};

use super::{
    IN_SYNC_WITHIN, Start, Update,
    cursor::{Cursor, Step},
    lag::Lag,
    settlement::Settlement,
    source::{self, Source, Verified},
    width::Width,
};
use crate::{Client, Error};

/// How far a source may fall behind log time while we wait for it.
const LAG_LIMIT: Duration = IN_SYNC_WITHIN;
/// The limit doubles, up to this, after each pass over the sources that ends in a timeout and no
/// batch, in case the slow link is our own.
/// The next batch puts it back, if there is another source to turn to.
const MAX_LAG_LIMIT: Duration = Duration::from_secs(40);
/// The pause after a pass in which no source had the next batch.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// What a feed delivers: whole batches, or only their headers.
pub trait Item: Codec + Send + 'static {
    const HEADERS_ONLY: bool;
    fn certified(&mut self) -> &mut Arc<CertifiedHeader>;
}

impl Item for Batch {
    const HEADERS_ONLY: bool = false;

    fn certified(&mut self) -> &mut Arc<CertifiedHeader> {
        &mut self.certified
    }
}

impl Item for Arc<CertifiedHeader> {
    const HEADERS_ONLY: bool = true;

    fn certified(&mut self) -> &mut Self {
        self
    }
}

/// Whether a feed delivers all certified batches, or only settled ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    Certified,
    Settled,
}

/// Why a source's feed is opened again.
enum Reopen {
    /// The cursor asks to go back to this height.
    Back(Height),
    /// It needs another number of connections.
    Resized,
}

pub struct Reader<T> {
    client: Client,
    extent: Extent,
    cursor: Cursor,
    updates: mpsc::Sender<Result<Update<T>, Error>>,
    settlement: Settlement,
    /// The newest round that the ledger itself has shown.
    ledgers_round: watch::Receiver<Option<FinalRound>>,
    /// The newest round received, and the last batch that it settles.
    settled: (Round, Height),
    settled_log_time_ms: u64,
    width: Width,
    /// The servers that have failed in this pass.
    failed: BTreeSet<usize>,
    /// The last failure of a server since the feed advanced, for the warning.
    server_failure: Option<Error>,
    lag_limit: Duration,
    /// Whether it has warned that others are ahead, since it was last in sync.
    has_warned_stale: bool,
}

impl<T: Item> Reader<T> {
    pub fn new(
        client: Client,
        start: Start,
        extent: Extent,
        updates: mpsc::Sender<Result<Update<T>, Error>>,
        ledgers_round: watch::Receiver<Option<FinalRound>>,
    ) -> Self {
        let (cursor, failed) = (Cursor::new(start), BTreeSet::new());
        Self {
            client,
            extent,
            cursor,
            updates,
            settlement: Settlement::default(),
            ledgers_round,
            settled: Default::default(),
            settled_log_time_ms: 0,
            width: Width::new(Instant::now()),
            failed,
            server_failure: None,
            lag_limit: LAG_LIMIT,
            has_warned_stale: false,
        }
    }

    pub async fn run(mut self) {
        let (mut pruned, mut timed_out, mut has_warned) = (false, false, false);
        let mut pass_began_at = self.cursor.log_time_ms();
        loop {
            let wants_server = self.extent == Extent::Certified && !pruned;
            let server = if wants_server { self.nearest_server().await } else { None };
            let source = server.map_or(Source::Ledger, Source::Server);
            let before = self.cursor.log_time_ms();
            let error = self.read_from(source).await;
            if let Error::Contradiction(_) = error {
                _ = self.updates.send(Err(error)).await;
                return;
            }
            tracing::debug!(?source, %error, "the feed leaves its source");
            pruned = server.is_some() && error.code() == Some(Code::Pruned);
            timed_out |= error == Error::timed_out();
            let advanced = self.cursor.log_time_ms() != before;
            if advanced {
                (self.lag_limit, timed_out, has_warned) = (LAG_LIMIT, false, false);
                self.server_failure = None;
            }
            if let Some(server) = server {
                self.failed.insert(server);
                self.server_failure = Some(error);
            } else if self.extent == Extent::Certified && !wants_server {
                // One server's `pruned` led here. The pass goes on, or that server could win the
                // feed back with one batch each time.
            } else if self.cursor.log_time_ms() != pass_began_at {
                pass_began_at = self.cursor.log_time_ms();
                self.failed.clear();
            } else {
                if !std::mem::replace(&mut has_warned, true) {
                    let server = self.server_failure.as_ref().map(tracing::field::display);
                    tracing::warn!(server, ledger = %error, "no source has the next batch; still trying");
                }
                if std::mem::take(&mut timed_out) {
                    self.lag_limit = MAX_LAG_LIMIT.min(self.lag_limit * 2);
                }
                self.failed.clear();
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// The first to say that it is in sync, or else the first that claims to have the next batch.
    async fn nearest_server(&mut self) -> Option<usize> {
        let client = &self.client;
        let candidates = client.network.feed_sources.iter().enumerate();
        let mut answers: FuturesUnordered<_> = candidates
            .filter(|(index, _)| !self.failed.contains(index))
            .map(|(index, server)| client.unverified_status(server).map(move |it| (index, it)))
            .collect();
        let mut out_of_sync = None;
        while let Some((index, status)) = answers.next().await {
            let status = match status {
                Ok(status) => status,
                Err(error) => {
                    self.server_failure = Some(error);
                    continue;
                }
            };
            if status.refusing.is_none() {
                return Some(index);
            }
            let newest = CertifiedHeader::from_bytes(status.certified_header);
            if newest.is_ok_and(|newest| Some(newest.header.height) >= self.cursor.next_height()) {
                out_of_sync = out_of_sync.or(Some(index));
            }
        }
        out_of_sync
    }

    /// Delivers what a source has until it fails, and returns the failure.
    async fn read_from(&mut self, source: Source) -> Error {
        let (mut lag, mut has_gone_back) = (Lag::new(self.lag_limit), false);
        let mut from = self.cursor.request();
        loop {
            let (connections, first) = (self.width.connections(), self.cursor.next_height());
            let ended = self.read(source, from, &mut lag).await;
            from = self.cursor.request();
            match ended {
                Ok(Reopen::Resized) => {}
                // A source that sends us back twice started too late.
                Ok(Reopen::Back(_)) if has_gone_back => return Error::UNRELATED_PROOF,
                Ok(Reopen::Back(height)) => {
                    (lag, has_gone_back) = (Lag::new(self.lag_limit), true);
                    from = Some(From::Height(height.0));
                }
                Err(error) if connections == 1 => return error,
                Err(error) if error == Error::timed_out() => {
                    // Stripes share our own link, so on a slow one none may finish a batch in time.
                    if self.cursor.next_height() < first.map(|it| it.plus(connections as u64)) {
                        self.width.back_off(Instant::now());
                    }
                    return error;
                }
                Err(error)
                    if matches!(error.code(), Some(Code::Overloaded | Code::Unreachable)) =>
                {
                    self.width.back_off(Instant::now());
                }
                Err(error) => return error,
            }
        }
    }

    /// Reads until the source fails, or until the feed must be opened in another way.
    async fn read(
        &mut self,
        source: Source,
        from: Option<From>,
        lag: &mut Lag,
    ) -> Result<Reopen, Error> {
        let connections = self.width.connections();
        let opening = source::open(self.client.clone(), source, from, connections);
        let mut stripes = self.wait(source, lag, opening).await??;
        let mut rounds_sent = vec![Round(0); connections];
        while self.width.connections() == connections {
            let message = match self.extent {
                Extent::Certified => self.wait(source, lag, stripes.next()).await??,
                // The settled log stands still for a whole round.
                Extent::Settled => stripes.next().await?,
            };
            let before = self.cursor.log_time_ms();
            match message {
                Message::Round { stripe, bytes } => {
                    let round = FinalRound::from_bytes(bytes)?;
                    rounds_sent[stripe] = self.take_round(round, rounds_sent[stripe]).await?;
                }
                Message::Batch(verifying) => {
                    if let Step::Back(height) = self.take_batch(verifying.finish().await?).await? {
                        return Ok(Reopen::Back(height));
                    }
                }
            }
            if let Some(after) = self.cursor.log_time_ms() {
                if before != Some(after) && self.has_rivals(source) {
                    self.lag_limit = LAG_LIMIT;
                    lag.narrow(LAG_LIMIT);
                }
                lag.credit(before.map_or(LAG_LIMIT, |it| Duration::from_millis(after - it)));
                self.has_warned_stale &= self.client.staleness(after) > IN_SYNC_WITHIN;
            }
            // The ledger is up to a round behind the members, so it only fills in for them.
            let has_all_settled = self.cursor.next_height() > Some(self.settled.1);
            if source == Source::Ledger && self.extent == Extent::Certified && has_all_settled {
                return Err(Refusal::new(Code::NotFound, "the next batch is not settled").into());
            }
        }
        Ok(Reopen::Resized)
    }

    fn has_rivals(&self, source: Source) -> bool {
        source != Source::Ledger && self.client.network.feed_sources.len() > 1
    }

    /// Waits for a source for as long as `lag` allows, and charges it that time.
    async fn wait<R>(
        &mut self,
        source: Source,
        lag: &mut Lag,
        answer: impl Future<Output = R>,
    ) -> Result<R, Error> {
        let certified = self.client.network.newest_seen.borrow().height;
        if self.has_rivals(source)
            && let Some(next) = self.cursor.next_height()
        {
            lag.update_target(next, certified);
        }
        if !lag.left().is_zero() {
            let asked_at = Instant::now();
            let answer = timeout(lag.left(), answer).await;
            lag.charge(asked_at.elapsed());
            if let Ok(answer) = answer {
                return Ok(answer);
            }
        }
        if lag.has_missed_target() && !std::mem::replace(&mut self.has_warned_stale, true) {
            let staleness = self.cursor.log_time_ms().map(|it| self.client.staleness(it));
            tracing::warn!(?source, ?staleness, %certified, "others are ahead; trying another source");
        }
        Err(Error::timed_out())
    }

    /// Returns the round's number. It must be above the one that this source sent before: only
    /// waiting counts as lag, so a source could otherwise hold the feed by repeating one round.
    async fn take_round(&mut self, round: FinalRound, before: Round) -> Result<Round, Error> {
        let number = round.header.round;
        if number <= before {
            return Err(Error::UNRELATED_PROOF);
        }
        round.verify(self.client.committee())?;
        if number > self.settled.0 {
            self.settled = (number, round.header.settled_height);
            self.settled_log_time_ms = round.header.settled_log_time_ms;
            self.settlement.add_round(round)?;
            self.deliver_proved_rounds().await?;
        }
        Ok(number)
    }

    async fn take_batch(
        &mut self,
        Verified { mut item, bytes }: Verified<T>,
    ) -> Result<Step, Error> {
        let certified = item.certified();
        let (round, height) = self.settled;
        // Whoever has a batch of a segment knows the round that opened it, or soon will.
        let withholds_rounds = certified.header.round() > round.next();
        if withholds_rounds || (self.extent == Extent::Settled && certified.header.height > height)
        {
            let message = "the source sent a batch without the round that it belongs to";
            return Err(Refusal::new(Code::Stalled, message).into());
        }
        let step = self.cursor.advance(certified)?;
        if !matches!(step, Step::Back(_)) {
            self.settlement.add_header(certified)?;
            self.ledgers_round.borrow().iter().try_for_each(|it| self.settlement.check(it))?;
            let log_time_ms = certified.header.log_time_ms;
            self.width.note_batch(bytes, log_time_ms, self.behind(log_time_ms), Instant::now());
        }
        if step == Step::Deliver {
            self.deliver(Update::Batch(item)).await;
        }
        self.deliver_proved_rounds().await?;
        Ok(step)
    }

    /// How much log time is left to read after a batch, or zero if that leaves the feed in sync.
    fn behind(&self, log_time_ms: u64) -> Duration {
        match self.extent {
            Extent::Certified => self.client.staleness(log_time_ms).saturating_sub(IN_SYNC_WITHIN),
            Extent::Settled => {
                Duration::from_millis(self.settled_log_time_ms.saturating_sub(log_time_ms))
            }
        }
    }

    async fn deliver_proved_rounds(&mut self) -> Result<(), Error> {
        while let Some(round) = self.settlement.next_proved()? {
            self.deliver(Update::Settled(Box::new(round))).await;
        }
        Ok(())
    }

    async fn deliver(&self, update: Update<T>) {
        // If the feed has been dropped, this task is being aborted.
        _ = self.updates.send(Ok(update)).await;
    }
}
