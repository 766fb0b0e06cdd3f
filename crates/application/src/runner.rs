//! Feeding the log to an application.

use std::{convert::Infallible, future::pending, iter, ops::Range, time::Duration};

use futures::FutureExt;
use larkspur_client::{
    Client, Contradiction, Feed, History, Start, Update,
    proof::{self, Batch, Header, Height},
};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    application::{Application, BoxError},
    cursor::{Cursor, Head},
};

/// The most batches that share one commit, when they arrive faster than they are executed.
const MAX_BATCHES_PER_COMMIT: usize = 32;
/// How long the sources have to serve what the application did not save, and how much of that
/// time each header wins back.
const PATIENCE: Duration = Duration::from_secs(10);
const CREDIT: Duration = Duration::from_millis(100);

/// How sure of a batch the runner must be before it executes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// A quorum has certified it. It will settle unless more than f members are Byzantine.
    Certified,
    /// A signed round of the base ledger proves that it is settled, which takes up to two rounds longer.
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
    /// The application returned an error, or lacks a digest that no source can replace.
    #[error("the application failed: {0}")]
    Application(BoxError),
    /// The application's cursor does not belong to the client's committee.
    #[error("the application's state is of another network; start it on empty storage")]
    OtherNetwork(#[source] proof::Error),
    /// The client's committee file cannot verify the batches from the application's cursor on.
    #[error(
        "the application's state is in epoch {0}: keep it, and give the committee file of epoch {0} or earlier"
    )]
    LaterCommittee(u64),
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
    ///
    /// With [`Finality::Settled`], a saved state counts as executed only once it is known to be settled,
    /// as a runner of the other kind may have made it. Answer nothing from it until then.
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
        let (cursor, history) = self.restore(saved, &application)?;
        let (oldest, last) = (cursor.oldest_digest_needed(), cursor.last.clone());
        let lacks_digests = oldest.plus(history.earlier.len() as u64) < last.height;
        // The last header names its parent.
        let unsaved =
            oldest..Height(last.height.0.saturating_sub(history.earlier.len().max(1) as u64));
        let (feed, must_check) = match self.finality {
            Finality::Certified => (self.client.resume(history), lacks_digests),
            Finality::Settled => (self.client.resume_settled(history), false),
        };
        tokio::select! {
            biased;
            Err(fork) = self.check_unsaved(unsaved, last), if must_check => Err(fork),
            failed = self.execute_from(cursor, feed, application) => failed,
        }
    }

    async fn execute_from(
        &self,
        mut cursor: Cursor,
        mut feed: Feed<Batch>,
        mut application: impl Application,
    ) -> Result<Infallible, Error> {
        let resumed_at = cursor.last.height;
        loop {
            let first = feed.next().await;
            let ready = iter::once(first).chain(iter::from_fn(|| feed.next().now_or_never()));
            let mut batches = Vec::new();
            for update in ready.take(MAX_BATCHES_PER_COMMIT) {
                let update = update.map_err(|error| explain(error, resumed_at))?;
                batches.extend(advance(&mut cursor, update));
            }
            let saved = cursor.clone();
            let work = spawn_blocking(move || {
                batches.into_iter().try_for_each(|batch| application.execute(&batch.into()))?;
                application.commit(&saved).map(|()| application)
            });
            let done = work.await.unwrap_or_else(|lost| Err(lost.into()));
            application = done.map_err(Error::Application)?;
            // A new batch is as final as is needed, and so is all before it.
            if cursor.last.height > resumed_at || self.is_final_enough(&cursor) {
                self.publish(&cursor);
            }
        }
    }

    fn is_final_enough(&self, saved: &Cursor) -> bool {
        self.finality == Finality::Certified || saved.settled.height >= saved.last.height
    }

    /// Returns the cursor, and what a feed needs to compare the ledger's rounds with what was executed.
    fn restore(
        &self,
        saved: Option<Cursor>,
        application: &impl Application,
    ) -> Result<(Cursor, History), Error> {
        let committee = self.client.committee();
        let genesis = || Cursor { last: Header::genesis(committee), settled: Head::default() };
        let ours = saved.as_ref().filter(|it| it.last.height > Height(0)).map(|it| &it.last);
        let epoch = ours.map_or(1, |it| it.epoch);
        if epoch < committee.epoch() && ours.is_none_or(|it| it.network == committee.network()) {
            return Err(Error::LaterCommittee(epoch));
        }
        let cursor = saved.unwrap_or_else(genesis);
        if cursor.last.height > Height(0) {
            // The feed finds the closing proofs for a later epoch, and then verifies the header.
            let flaw = cursor.last.check(committee).err().filter(|it| !it.needs_closing_proofs());
            flaw.map_or(Ok(()), |flaw| Err(Error::OtherNetwork(flaw)))?;
            if self.is_final_enough(&cursor) {
                self.publish(&cursor);
            }
        }
        let history = history(&cursor, application).map_err(Error::Application)?;
        Ok((cursor, history))
    }

    /// Reads the digests that the application did not save from the sources, and compares the ledger's
    /// rounds with them until `last` is settled. The runner's own feed cannot judge a round that ends
    /// before its oldest digest, and the winning side of a fork may never get further.
    async fn check_unsaved(&self, unsaved: Range<Height>, last: Header) -> Result<(), Error> {
        let (mut headers, mut earlier) =
            (self.client.follow_headers(Start::Height(unsaved.start)), vec![]);
        let (height, mut due) = (last.height, Instant::now() + PATIENCE);
        loop {
            let Ok(update) = timeout_at(due, headers.next()).await else {
                self.require_comparable(&unsaved).await?;
                due = Instant::now() + PATIENCE;
                continue;
            };
            match update? {
                Update::Batch(it) if it.header.height < height => {
                    earlier.push(it.header.digest());
                    due = (due + CREDIT).min(Instant::now() + PATIENCE);
                }
                Update::Batch(it) if it.header != last => return Err(Error::Diverged(height)),
                Update::Batch(_) => break,
                Update::Settled(_) => {}
            }
        }
        drop(headers);
        let mut feed = self.client.resume(History { last, earlier });
        loop {
            if let Update::Settled(round) = feed.next().await.map_err(|it| explain(it, height))?
                && round.header.settled_height >= height
            {
                return Ok(());
            }
        }
    }

    /// Fails if the settled log ends at a batch whose digest is lost. A fork there looks like an outage.
    async fn require_comparable(&self, unsaved: &Range<Height>) -> Result<(), Error> {
        if let Ok(Ok(status)) = timeout(PATIENCE, self.client.ledger_status()).await
            && let Some(settled) = status.final_round.map(|it| it.header.settled_height)
            && unsaved.contains(&settled)
        {
            let why = format!(
                "`digest_at` lacks batch {settled}, and no source serves those after it, so the state \
                 cannot be compared with the settled log. Start again once a source is back"
            );
            return Err(Error::Application(why.into()));
        }
        Ok(())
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

/// What the application has executed, as far back as it is unsettled and its digests were saved.
fn history(cursor: &Cursor, application: &impl Application) -> Result<History, BoxError> {
    let (last, mut earlier) = (cursor.last.clone(), Vec::new());
    for height in (cursor.oldest_digest_needed().0..last.height.0).rev() {
        let Some(digest) = application.digest_at(Height(height))? else { break };
        earlier.push(digest);
    }
    // Otherwise a mistake in saving them would be reported as a fork.
    if earlier.first().is_some_and(|digest| *digest != last.parent) {
        return Err("`digest_at` does not give what `Batch::digest` gave at that height".into());
    }
    earlier.reverse();
    Ok(History { last, earlier })
}

fn explain(error: larkspur_client::Error, resumed_at: Height) -> Error {
    if let larkspur_client::Error::Contradiction(contradiction) = &error
        && matches!(**contradiction, Contradiction::Diverged { height, .. } if height == resumed_at)
    {
        return Error::Diverged(resumed_at);
    }
    error.into()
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
