//! The task behind a feed: it reads from one source until that fails, and then finds another.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{
    Code, Refusal,
    v1::{self, follow_request::From, follow_response},
};
use larkspur_proof::{Batch, CertifiedHeader, FinalRound, Height, Round, codec::Codec};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use tonic::{Response, Streaming};

use super::{
    IN_SYNC_WITHIN, Start, Update,
    cursor::{Cursor, Step},
    lag::Lag,
    settlement::Settlement,
};
use crate::{Client, Error, certificates::off_thread};

/// How far a source may fall behind log time while we wait for it.
const LAG_LIMIT: Duration = IN_SYNC_WITHIN;
/// The limit doubles, up to this, after each pass over the sources that ends in a timeout and no
/// batch, in case the slow link is our own.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    /// A member or a follower, by its index among the feed sources.
    Server(usize),
    Ledger,
}

pub struct Reader<T> {
    client: Client,
    extent: Extent,
    cursor: Cursor,
    updates: mpsc::Sender<Result<Update<T>, Error>>,
    settlement: Settlement,
    /// The newest round received, and the last batch that it settles.
    settled: (Round, Height),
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
    ) -> Self {
        let (cursor, failed) = (Cursor::new(start), BTreeSet::new());
        Self {
            client,
            extent,
            cursor,
            updates,
            settlement: Settlement::default(),
            settled: Default::default(),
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
            } else if self.cursor.log_time_ms() != pass_began_at {
                pass_began_at = self.cursor.log_time_ms();
                self.failed.clear();
            } else if wants_server || self.extent == Extent::Settled {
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
        let back = match self.read(source, self.cursor.request()).await {
            Ok(height) => self.read(source, Some(From::Height(height.0))).await,
            Err(error) => return error,
        };
        // A source that sends us back twice started too late.
        back.err().unwrap_or(Error::UNRELATED_PROOF)
    }

    /// Reads until the source fails, or until the cursor asks to go back to a height.
    async fn read(&mut self, source: Source, from: Option<From>) -> Result<Height, Error> {
        let (mut lag, mut round_sent) = (Lag::new(self.lag_limit), Round(0));
        let opening = Self::call(self.client.clone(), source, from);
        let mut call = self.wait(source, &mut lag, opening).await??.into_inner();
        loop {
            let response = match self.extent {
                Extent::Certified => self.wait(source, &mut lag, call.message()).await??,
                // The settled log stands still for a whole round.
                Extent::Settled => call.message().await?,
            };
            let before = self.cursor.log_time_ms();
            match response.and_then(|response| response.item).ok_or_else(Error::stream_ended)? {
                follow_response::Item::FinalRound(bytes) => {
                    round_sent =
                        self.take_round(FinalRound::from_bytes(bytes)?, round_sent).await?;
                }
                follow_response::Item::Batch(bytes)
                | follow_response::Item::CertifiedHeader(bytes) => {
                    let item = off_thread(|| T::from_bytes(bytes)).await?;
                    if let Step::Back(height) = self.take_batch(item).await? {
                        return Ok(height);
                    }
                }
            }
            if let Some(after) = self.cursor.log_time_ms() {
                lag.credit(before.map_or(LAG_LIMIT, |it| Duration::from_millis(after - it)));
                self.has_warned_stale &= self.client.staleness(after) > IN_SYNC_WITHIN;
            }
            // The ledger is up to a round behind the members, so it only fills in for them.
            let has_all_settled = self.cursor.next_height() > Some(self.settled.1);
            if source == Source::Ledger && self.extent == Extent::Certified && has_all_settled {
                return Err(Refusal::new(Code::NotFound, "the next batch is not settled").into());
            }
        }
    }

    /// Waits for a source for as long as `lag` allows, and charges it that time.
    async fn wait<R>(
        &mut self,
        source: Source,
        lag: &mut Lag,
        answer: impl Future<Output = R>,
    ) -> Result<R, Error> {
        let certified = self.client.network.newest_seen.borrow().height;
        let has_rivals = source != Source::Ledger && self.client.network.feed_sources.len() > 1;
        if has_rivals && let Some(next) = self.cursor.next_height() {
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

    async fn call(
        client: Client,
        source: Source,
        from: Option<From>,
    ) -> tonic::Result<Response<Streaming<v1::FollowResponse>>> {
        let request = v1::FollowRequest { from, headers_only: T::HEADERS_ONLY };
        match source {
            Source::Server(it) => client.network.feed_sources[it].clone().follow(request).await,
            Source::Ledger => client.network.ledger.clone().follow(request).await,
        }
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
            self.settlement.add_round(round)?;
            self.deliver_proved_rounds().await?;
        }
        Ok(number)
    }

    async fn take_batch(&mut self, mut item: T) -> Result<Step, Error> {
        let certified = item.certified();
        *certified = self.client.network.certificates.adopt_final(certified.clone()).await?;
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
        }
        if step == Step::Deliver {
            self.deliver(Update::Batch(item)).await;
        }
        self.deliver_proved_rounds().await?;
        Ok(step)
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
