//! The task behind a feed: it reads from one source until that fails, and then finds another.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{
    Code, Refusal,
    v1::{self, follow_request::From, follow_response},
};
use larkspur_proof::{
    Batch, CertifiedHeader, FinalRound, Height, MemberId, MemberSet, Round, codec::Codec,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use tonic::Streaming;

use super::{
    Start, Update,
    cursor::{Cursor, Step},
};
use crate::{Client, Error, certificates::off_thread, error::answer, ledger::POLL_EVERY};

/// How far a source may fall behind log time while we wait for it. An idle committee still
/// certifies a batch every second, so this tells a stalled source, and one that drips, from a good one.
const PATIENCE: Duration = Duration::from_millis(2_500);
/// Each fruitless pass over all sources doubles it, in case our own link is what is slow.
const MAX_PATIENCE: Duration = Duration::from_secs(40);

/// What a feed can carry.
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

/// How far along the log a feed goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Certified,
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    Member(MemberId),
    Ledger,
}

pub struct Reader<T> {
    client: Client,
    reach: Reach,
    cursor: Cursor,
    updates: mpsc::Sender<Result<Update<T>, Error>>,
    /// The newest round given, and the last batch that it settles.
    settled: (Round, Height),
    /// The members that have failed in this pass over the committee.
    left: MemberSet,
    patience: Duration,
}

impl<T: Item> Reader<T> {
    pub fn new(
        client: Client,
        start: Start,
        reach: Reach,
        updates: mpsc::Sender<Result<Update<T>, Error>>,
    ) -> Self {
        let (cursor, left) = (Cursor::new(start), MemberSet::default());
        Self {
            client,
            reach,
            cursor,
            updates,
            settled: Default::default(),
            left,
            patience: PATIENCE,
        }
    }

    pub async fn run(mut self) {
        let mut pruned = false;
        loop {
            let wants_member = self.reach == Reach::Certified && !pruned;
            let member = if wants_member { self.nearest_member().await } else { None };
            let source = member.map_or(Source::Ledger, Source::Member);
            let before = self.cursor.log_time_ms();
            let error = self.read_from(source).await;
            if let Error::Contradiction(_) = error {
                _ = self.updates.send(Err(error)).await;
                return;
            }
            tracing::debug!(?source, %error, "the feed leaves its source");
            pruned = member.is_some() && error.code() == Some(Code::Pruned);
            let advanced = self.cursor.log_time_ms() != before;
            if advanced {
                self.patience = PATIENCE;
            }
            if let Some(member) = member {
                self.left.insert(member);
            } else if advanced {
                self.left = MemberSet::default();
            } else if wants_member || self.reach == Reach::Settled {
                self.start_over(&error).await;
            }
        }
    }

    /// Every source has failed.
    async fn start_over(&mut self, ledger_error: &Error) {
        if self.patience == PATIENCE {
            tracing::warn!(%ledger_error, "no source has the feed's next batch; still trying");
        }
        (self.left, self.patience) = (MemberSet::default(), MAX_PATIENCE.min(self.patience * 2));
        sleep(POLL_EVERY).await;
    }

    /// The first to say that it is well, or else the first to answer at all.
    async fn nearest_member(&self) -> Option<MemberId> {
        let candidates =
            self.client.committee().ids().filter(|&member| !self.left.contains(member));
        let ask =
            |member| self.client.unverified_status(member).map(move |status| (member, status));
        let mut answers: FuturesUnordered<_> = candidates.map(ask).collect();
        let mut unwell = None;
        while let Some((member, status)) = answers.next().await {
            match status.map(|status| status.refusing) {
                Ok(None) => return Some(member),
                Ok(Some(_)) => unwell = unwell.or(Some(member)),
                Err(_) => {}
            }
        }
        unwell
    }

    /// Gives all that a source has, and returns why it is of no more use.
    async fn read_from(&mut self, source: Source) -> Error {
        let back = match self.read(source, self.cursor.request()).await {
            Ok(height) => self.read(source, Some(From::Height(height.0))).await,
            Err(error) => return error,
        };
        // A source that sends us back twice started too late.
        back.err().unwrap_or(Error::BESIDE_THE_POINT)
    }

    /// Reads until the source fails, or until the cursor asks to go back to a height.
    async fn read(&mut self, source: Source, from: Option<From>) -> Result<Height, Error> {
        let mut call = self.call(source, from).await?;
        let (mut patience, mut round_sent) = (self.patience, Round(0));
        loop {
            // The settled log stands still for a whole round.
            let limit = if self.reach == Reach::Settled { Duration::MAX } else { patience };
            let asked_at = Instant::now();
            let response =
                timeout(limit, call.message()).await.map_err(|_| Error::timed_out())??;
            patience = patience.saturating_sub(asked_at.elapsed());
            let before = self.cursor.log_time_ms();
            match response.and_then(|response| response.item).ok_or_else(Error::hung_up)? {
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
                let gained =
                    before.map_or(PATIENCE, |before| Duration::from_millis(after - before));
                patience = self.patience.min(patience.saturating_add(gained));
            }
            if patience.is_zero() && self.reach == Reach::Certified {
                return Err(Error::timed_out());
            }
        }
    }

    async fn call(
        &self,
        source: Source,
        from: Option<From>,
    ) -> Result<Streaming<v1::FollowResponse>, Error> {
        let (network, limit) = (&self.client.network, self.patience);
        let request = v1::FollowRequest { from, headers_only: T::HEADERS_ONLY };
        match source {
            Source::Member(member) => {
                answer(limit, network.members[member.index()].clone().follow(request)).await
            }
            Source::Ledger => answer(limit, network.ledger.clone().follow(request)).await,
        }
    }

    /// Returns the round's number. It must be above the one that this source sent before: only
    /// waiting uses up our patience, so a source could hold us by sending one round without pause.
    async fn take_round(&mut self, round: FinalRound, before: Round) -> Result<Round, Error> {
        let number = round.header.round;
        if number <= before {
            return Err(Error::BESIDE_THE_POINT);
        }
        round.verify(self.client.committee())?;
        if number > self.settled.0 {
            self.settled = (number, round.header.settled_height);
            self.give(Update::Settled(Box::new(round))).await;
        }
        Ok(number)
    }

    async fn take_batch(&mut self, mut item: T) -> Result<Step, Error> {
        let certified = item.certified();
        *certified = self.client.network.certificates.adopt(certified.clone()).await?;
        let (round, height) = self.settled;
        // Whoever has a batch of a segment knows the round that opened it, or soon will.
        let withholds_rounds = certified.header.round() > round.next();
        if withholds_rounds || (self.reach == Reach::Settled && certified.header.height > height) {
            let message = "the source sent a batch without the round that it belongs to";
            return Err(Refusal::new(Code::Stalled, message).into());
        }
        let step = self.cursor.advance(certified)?;
        if step == Step::Give {
            self.give(Update::Batch(item)).await;
        }
        Ok(step)
    }

    async fn give(&self, update: Update<T>) {
        // If the feed has been dropped, this task is being aborted.
        _ = self.updates.send(Ok(update)).await;
    }
}
