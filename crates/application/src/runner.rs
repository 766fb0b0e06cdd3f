//! Feeding the log to an application.

use std::{convert::Infallible, future::pending, iter};

use futures::FutureExt;
use larkspur_client::{
    Client, Contradiction, Feed, Start, Update,
    proof::{self, Batch, Header, Height},
};
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    application::{Application, BoxError},
    cursor::{Cursor, Head},
};

/// The most batches that share one commit, when they arrive faster than they are executed.
const MAX_BATCHES_PER_COMMIT: usize = 32;

/// How sure of a batch the runner must be before it executes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// A quorum has certified it. It will settle unless more than f members are Byzantine.
    Certified,
    /// The base ledger has settled it, which takes up to two rounds longer.
    Settled,
}

/// Three prefixes of the log, each at least as long as the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heads {
    /// What the application has committed and the base ledger has also settled.
    pub settled: Head,
    /// What the application has committed.
    pub executed: Head,
    /// The newest certified batch that the runner has heard of.
    pub certified: Head,
    /// The log time of the last executed batch, or 0 before the first. Give it to
    /// [`Client::staleness`] to learn how far behind the application is.
    pub executed_log_time_ms: u64,
}

/// Why a runner has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The application returned an error.
    #[error("the application failed: {0}")]
    Application(BoxError),
    /// The application's cursor does not belong to the client's committee.
    #[error("the application's state is of another network; start it on empty storage")]
    OtherNetwork(#[source] proof::Error),
    /// The log has another batch at the cursor's height than the one that was executed.
    #[error("batch {0} is not the one that the application executed: the log has forked")]
    Diverged(Height),
    /// Two things that the committee or the ledger signed contradict each other.
    #[error(transparent)]
    Contradiction(#[from] larkspur_client::Error),
}

/// Reads the log through a client, and drives one [`Application`].
pub struct Runner {
    client: Client,
    finality: Finality,
    heads: watch::Sender<Heads>,
}

impl Runner {
    /// A runner that reads from the client's followers or members, and from the ledger.
    pub fn new(client: Client, finality: Finality) -> Self {
        Self { client, finality, heads: watch::Sender::default() }
    }

    /// Changes after every commit, and whenever a newer batch is certified.
    pub fn heads(&self) -> watch::Receiver<Heads> {
        self.heads.subscribe()
    }

    /// Runs until it is dropped, the application fails or the log that it executes forks. While no
    /// source has the next batch it waits, and never executes anything beyond it.
    pub async fn run(self, application: impl Application) -> Result<Infallible, Error> {
        let track = async {
            let Err(fork) = self.track_certified().await;
            if self.finality == Finality::Certified {
                return Err(fork);
            }
            tracing::error!(%fork, "the certified log has forked; the settled one is not affected");
            pending().await
        };
        tokio::select! {
            biased;
            failed = self.execute(application) => failed,
            failed = track => failed,
        }
    }

    async fn execute(&self, application: impl Application) -> Result<Infallible, Error> {
        let saved = application.cursor().map_err(Error::Application)?;
        let (cursor, feed) = self.resume(saved).await?;
        let is_unsettled =
            self.finality == Finality::Certified && cursor.settled.height < cursor.last.height;
        tokio::select! {
            biased;
            Err(fork) = self.check_until_settled(cursor.clone()), if is_unsettled => Err(fork),
            Err(fork) = self.check_ledgers_round(), if is_unsettled => Err(fork),
            failed = self.execute_from(cursor, feed, application) => failed,
        }
    }

    async fn execute_from(
        &self,
        mut cursor: Cursor,
        mut feed: Feed<Batch>,
        mut application: impl Application,
    ) -> Result<Infallible, Error> {
        loop {
            let first = feed.next().await;
            let ready = iter::once(first).chain(iter::from_fn(|| feed.next().now_or_never()));
            let mut batches = Vec::new();
            for update in ready.take(MAX_BATCHES_PER_COMMIT) {
                batches.extend(advance(&mut cursor, update?));
            }
            let saved = cursor.clone();
            let work = spawn_blocking(move || {
                batches.into_iter().try_for_each(|batch| application.execute(&batch.into()))?;
                application.commit(&saved).map(|()| application)
            });
            let done = work.await.unwrap_or_else(|lost| Err(lost.into()));
            application = done.map_err(Error::Application)?;
            self.publish(&cursor);
        }
    }

    /// Returns a feed whose next batch follows the cursor. It reads the cursor's own batch again,
    /// because the feed checks each batch and round only against batches that it has given.
    async fn resume(&self, saved: Option<Cursor>) -> Result<(Cursor, Feed<Batch>), Error> {
        let committee = self.client.committee();
        let genesis = || Cursor { last: Header::genesis(committee), settled: Head::default() };
        let cursor = saved.unwrap_or_else(genesis);
        let (height, start) = (cursor.last.height, Start::Height(cursor.last.height));
        let mut feed = match self.finality {
            Finality::Certified => self.client.follow(start),
            Finality::Settled => self.client.follow_settled(start),
        };
        if height == Height(0) {
            return Ok((cursor, feed));
        }
        cursor.last.check(committee).map_err(Error::OtherNetwork)?;
        self.publish(&cursor);
        loop {
            match feed.next().await? {
                Update::Batch(batch) if *batch.header() == cursor.last => {
                    return Ok((cursor, feed));
                }
                Update::Batch(_) => return Err(Error::Diverged(height)),
                // A feed gives no round before its first batch.
                Update::Settled(_) => {}
            }
        }
    }

    /// Compares the ledger's rounds with what was executed, but not settled, before this start.
    /// The feed cannot: a round that settles another log may end before the feed began.
    async fn check_until_settled(&self, Cursor { last, settled }: Cursor) -> Result<(), Error> {
        let mut headers = self.client.follow_headers(Start::Height(settled.height.next()));
        loop {
            match headers.next().await? {
                Update::Batch(it) if it.header.height == last.height && it.header != last => {
                    return Err(Error::Diverged(last.height));
                }
                Update::Settled(it) if it.header.settled_height >= last.height => return Ok(()),
                _ => {}
            }
        }
    }

    /// A feed asks the ledger only after a while, and each restart would run on for that long.
    async fn check_ledgers_round(&self) -> Result<(), Error> {
        let status = self.client.ledger_status().await;
        let Some(round) = status.ok().and_then(|it| it.final_round) else { return Ok(()) };
        let height = round.header.settled_height;
        match self.client.follow_headers(Start::Height(height)).next().await? {
            Update::Batch(newest) if round.header.rules_out(&newest.header) => {
                let fork = Contradiction::SettledElsewhere { newest, round: Box::new(round) };
                Err(Error::Contradiction(fork.into()))
            }
            _ => Ok(()),
        }
    }

    fn publish(&self, cursor: &Cursor) {
        self.heads.send_modify(|heads| {
            (heads.settled, heads.executed) = (cursor.settled, cursor.executed());
            heads.certified = longer(heads.certified, heads.executed);
            heads.executed_log_time_ms = cursor.last.log_time_ms;
        });
    }

    /// A feed of its own, so that the certified head shows however far behind execution is.
    async fn track_certified(&self) -> Result<Infallible, Error> {
        let mut headers = self.client.follow_headers(Start::Newest);
        loop {
            if let Update::Batch(certified) = headers.next().await? {
                let head = Head::of(&certified.header);
                self.heads.send_modify(|heads| heads.certified = longer(heads.certified, head));
            }
        }
    }
}

/// Moves the cursor past an update, and returns the batch to execute if it is one.
fn advance(cursor: &mut Cursor, update: Update<Batch>) -> Option<Batch> {
    match update {
        Update::Batch(batch) => {
            cursor.last = batch.header().clone();
            Some(batch)
        }
        Update::Settled(round) => {
            let (height, position) = (round.header.settled_height, round.header.settled_head);
            // The feed gives a round only after the batches that it settles, and if they match it.
            cursor.settled = longer(cursor.settled, Head { height, position });
            None
        }
    }
}

fn longer(a: Head, b: Head) -> Head {
    if b.height > a.height { b } else { a }
}
