//! Following the log. `reader` finds a source and leaves it when it fails; `lag` says when it is
//! overdue, and `failover` then tries a rival beside it; `staleness` learns how far the other sources
//! have got; `cursor` decides what may come next; `settlement` compares the ledger's rounds with what
//! was given; `proved` shows that a batch is settled; `width` decides over how many connections to
//! read, and `helpers` to which members; `source` opens them, and verifies what arrives.

mod cursor;
mod failover;
mod helpers;
mod item;
mod lag;
mod proved;
mod reader;
mod settlement;
mod source;
mod staleness;
mod width;

use std::{sync::Arc, time::Duration};

use larkspur_proof::{Batch, CertifiedHeader, FinalRound, Height, Position};
use tokio::{
    sync::{mpsc, watch},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::staleness::NewestSeen;
use self::{
    item::Item,
    reader::{Extent, Reader},
};
pub use self::{settlement::History, staleness::IN_SYNC_WITHIN};
use crate::{Client, Error, Excerpt, Senders};

/// How many updates are read ahead of the caller. Beyond it, the source is made to wait.
const READ_AHEAD: usize = 4;
/// How often a feed of the certified log asks the ledger for its newest round.
const ASK_LEDGER_EVERY: Duration = Duration::from_secs(10);

/// Where a feed starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the newest batch that any of f+1 sources has.
    Newest,
    /// At this height. To resume, give the one after the last that you handled.
    Height(Height),
    /// At the batch that holds this position, or else the first one after it.
    Position(Position),
}

/// What a feed gives. All of it has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update<T> {
    /// The batch straight after the one before.
    Batch(T),
    /// A newer round than any before. It comes after the last batch that it settles, and only once
    /// its digest has proved that the settled log is the one that this feed gives.
    Settled(Box<FinalRound>),
}

/// The log, with no gap and no repeat, however often its source has to change.
pub struct Feed<T> {
    updates: mpsc::Receiver<Result<Update<T>, Error>>,
    failure: Option<Error>,
    _reader: AbortOnDropHandle<()>,
}

impl<T> Feed<T> {
    /// The next update. It waits for as long as no source has one, and cancelling it loses
    /// nothing. An error ends the feed. It is a [`Contradiction`](crate::Contradiction), unless a
    /// settled feed lacks [an Ethereum node](crate::Options::ethereum).
    pub async fn next(&mut self) -> Result<Update<T>, Error> {
        match self.updates.recv().await {
            Some(update) => update.inspect_err(|error| self.failure = Some(error.clone())),
            None => Err(self.failure.clone().unwrap_or_else(Error::stream_ended)),
        }
    }
}

impl Client {
    /// The certified log, from a near member. What members have pruned comes from the ledger.
    pub fn follow(&self, start: Start) -> Feed<Batch> {
        self.feed(start, None, Extent::Certified, None)
    }

    /// [`Self::follow`], without the transactions.
    pub fn follow_headers(&self, start: Start) -> Feed<Arc<CertifiedHeader>> {
        self.feed(start, None, Extent::Certified, None)
    }

    /// [`Self::follow`], with only the entries of `senders`, and a proof of each. It saves bandwidth
    /// only with [`follower_urls`](crate::Options::follower_urls). A follower can leave an entry out
    /// unnoticed.
    pub fn follow_senders(&self, senders: Senders, start: Start) -> Feed<Excerpt> {
        self.feed(start, None, Extent::Certified, Some(senders))
    }

    /// The settled log, from the ledger alone. It gives a batch only once a signed round has proved it
    /// to be settled, for which it reads the headers up to that round first.
    pub fn follow_settled(&self, start: Start) -> Feed<Batch> {
        self.feed(start, None, Extent::Settled, None)
    }

    /// [`Self::follow`], from the batch after `history`. The feed also fails if the log has turned
    /// away from that history, which the ledger's rounds show even if no source serves it any more.
    pub fn resume(&self, history: History) -> Feed<Batch> {
        self.feed(Start::Height(history.last.height), Some(history), Extent::Certified, None)
    }

    /// [`Self::resume`], for the settled log.
    pub fn resume_settled(&self, history: History) -> Feed<Batch> {
        self.feed(Start::Height(history.last.height), Some(history), Extent::Settled, None)
    }

    fn feed<T: Item>(
        &self,
        start: Start,
        history: Option<History>,
        extent: Extent,
        senders: Option<Senders>,
    ) -> Feed<T> {
        let history = history.filter(|it| it.last.height > Height(0));
        // A reader that stops at a fork is often restarted, and must not run on for a while each time.
        let first_poll_after = if history.is_some() { Duration::ZERO } else { ASK_LEDGER_EVERY };
        let (sender, updates) = mpsc::channel(READ_AHEAD);
        let client = self.clone();
        self.network.watch_ledger();
        let reader = self.runtime.spawn(async move {
            let (shown, round) = watch::channel(None);
            if extent == Extent::Settled {
                return Reader::new(client, start, history, extent, senders, sender, round).run().await;
            }
            client.network.give_the_ledger_a_head_start().await;
            let start = match start {
                Start::Newest => client.survey_newest().await.map_or(start, Start::Height),
                _ => start,
            };
            tokio::select! {
                () = Reader::new(client.clone(), start, history, extent, senders, sender, round).run() => {}
                () = client.poll_ledger(first_poll_after, shown) => {}
            }
        });
        Feed { updates, failure: None, _reader: AbortOnDropHandle::new(reader) }
    }

    /// Sources on the losing side of a fork need not pass on the round that shows it.
    async fn poll_ledger(&self, mut pause: Duration, shown: watch::Sender<Option<FinalRound>>) {
        // On Ethereum this is the only way in which a feed learns of rounds.
        let contract = self.committee().file().ledger.contract();
        let round = contract.map(|it| Duration::from_secs(it.round_seconds.get().into()));
        let every = round.unwrap_or(Duration::MAX).min(ASK_LEDGER_EVERY);
        loop {
            sleep(std::mem::replace(&mut pause, every).min(every)).await;
            if let Ok(round) = self.newest_round_once().await {
                shown.send_replace(round);
            }
        }
    }
}
