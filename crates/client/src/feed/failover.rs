//! Replacing a source that is silent or slow.
//!
//! A reader cannot tell a slow source from a slow link of its own, except by trying another source.
//! So an [overdue](Lag) source is not left. A *rival* is read beside it for a short *trial*, and
//! takes its place only by delivering the next batch first, or by sending several times as fast.
//! A wrong suspicion costs some bandwidth, and never a batch that is under way.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use larkspur_api::{MAX_MESSAGE_BYTES, stripes::Message, tasks::Tasks};
use larkspur_proof::Height;
use tokio::time::{Instant, sleep};

use super::{
    cursor::Cursor,
    item::Item,
    lag::{Lag, PIECE_BYTES, TRIAL},
    source::{Call, Opened, Source, Verifying},
};
use crate::{Client, Error};

/// How often a feed that waits looks at its source's progress.
const TICK: Duration = Duration::from_millis(25);
/// How often another server is asked for its newest header, and how often if the source is silent.
const POLL_EVERY: Duration = Duration::from_millis(500);
const POLL_IN_SILENCE_EVERY: Duration = Duration::from_millis(125);
/// More than silent servers can hold open until they time out. A poll beyond these is skipped.
const MAX_POLLS: usize = 128;
/// A rival that has failed is replaced after this long.
const RIVAL_PAUSE: Duration = Duration::from_millis(200);
/// To win without a whole batch, a rival must send this many times the source's bytes.
const OUTPACE_FACTOR: u64 = 4;

/// A rival has won. It is no [`Error`], as a server's refusal can equal any of those that we make.
pub struct Overtaken;

pub struct Failover<T> {
    lag: Lag,
    client: Client,
    trial: Option<Trial<T>>,
    candidates: BTreeMap<Source, Candidate>,
    /// Those that have sent more without a batch than any batch takes. Their bytes win no trial.
    padders: BTreeSet<Source>,
    polls: Tasks<(usize, Height)>,
    polled_at: Instant,
}

#[derive(Clone, Copy, Default)]
struct Candidate {
    /// The height of the newest header that it has proved since its last turn.
    shown: Height,
    last_turn: Option<Instant>,
    /// Whether it has had a turn since the feed last advanced.
    was_tried: bool,
}

struct Trial<T> {
    /// `None` once it has failed.
    rival: Option<Rival<T>>,
    ends_at: Instant,
    /// What the feed's own source has sent meanwhile.
    source_bytes: u64,
}

impl<T: Item> Failover<T> {
    pub fn new(client: Client) -> Self {
        let (lag, trial, candidates, padders) = Default::default();
        let polls = Tasks::new(MAX_POLLS);
        Self { lag, client, trial, candidates, padders, polls, polled_at: Instant::now() }
    }

    /// The feed turns to `source`.
    pub fn begin(&mut self, source: Source) {
        self.lag = Lag::default();
        self.note_turn(source);
    }

    /// The feed has advanced by this much log time.
    pub fn advance(&mut self, log_time: Duration) {
        self.lag.credit(log_time);
        self.begin_pass();
    }

    fn begin_pass(&mut self) {
        self.candidates.values_mut().for_each(|it| it.was_tried = false);
    }

    /// Holds this much waiting against the source.
    pub fn charge(&mut self, waited: Duration, cursor: &Cursor) {
        self.lag.charge(waited, self.is_owed(cursor));
    }

    fn is_owed(&self, cursor: &Cursor) -> bool {
        cursor.next_height().is_some_and(|next| next <= self.client.newest_height())
    }

    /// The rival, if any, to go on with after the source has failed or lost.
    pub fn take_rival(&mut self) -> Option<Opened<T>> {
        Some(self.trial.take()?.rival?.into_opened())
    }

    /// The next message of `opened`, or its failure, unless a rival wins first.
    pub async fn next(
        &mut self,
        opened: &mut Opened<T>,
        cursor: &Cursor,
    ) -> Result<Result<Message<Verifying<T>>, Error>, Overtaken> {
        let next = cursor.next_height();
        loop {
            let is_owed = self.is_owed(cursor);
            self.lag.charge(Duration::ZERO, is_owed);
            self.poll_another(opened.call.source);
            self.review_trial(opened, cursor)?;
            let asked_at = Instant::now();
            let message = tokio::select! {
                message = opened.next() => Some(message),
                () = overtakes(&mut self.trial, next) => return Err(Overtaken),
                () = sleep(TICK) => None,
            };
            self.lag.charge(asked_at.elapsed(), is_owed);
            if let bytes @ 1.. = opened.new_bytes() {
                self.lag.note_bytes(bytes);
                self.trial.iter_mut().for_each(|trial| trial.source_bytes += bytes);
            }
            if let Some(message) = message {
                return Ok(message);
            }
        }
    }

    /// Keeps a trial going for as long as the source is overdue. Fails if a rival has outpaced it.
    fn review_trial(&mut self, opened: &Opened<T>, cursor: &Cursor) -> Result<(), Overtaken> {
        if let Some(trial) = self.trial.as_mut().filter(|it| it.ends_at <= Instant::now()) {
            if self.lag.unverified_bytes > (opened.call.connections * MAX_MESSAGE_BYTES) as u64 {
                self.padders.insert(opened.call.source);
                trial.source_bytes = 0;
            }
            let lead = if self.lag.is_stalled() { 0 } else { PIECE_BYTES };
            let rival =
                trial.rival.as_mut().filter(|it| !self.padders.contains(&it.opened.call.source));
            let rival_bytes = rival.map_or(0, |it| it.opened.new_bytes());
            if rival_bytes > OUTPACE_FACTOR * trial.source_bytes + lead {
                return Err(Overtaken);
            }
            if trial.source_bytes > 0 && !self.lag.is_stalled() {
                self.lag.rest();
            }
            self.trial = None;
        }
        if !self.lag.is_overdue() {
            self.trial = None;
        } else if self.trial.is_none() {
            let source = self.choose_rival(opened.call.source, cursor.next_height());
            tracing::debug!(source = ?opened.call.source, rival = ?source, "the feed tries a rival");
            // A cancelled call leaves what is queued on its connection to drain through our link. A
            // new connection can be closed, but its handshake would delay leaving a silent source.
            let is_apart = !self.lag.is_silent();
            let mut call = Call { source, from: cursor.request(), is_apart, ..opened.call.clone() };
            call.candidates.retain(|it| Some(it) != opened.helper_in_turn());
            let opened = Opened::new(&self.client, call);
            let rival = Some(Rival { opened, round: None, batch: None });
            self.trial = Some(Trial { rival, ends_at: Instant::now() + TRIAL, source_bytes: 0 });
        }
        Ok(())
    }

    /// Sources take turns. Those that have proved to have the next batch go first.
    fn choose_rival(&mut self, current: Source, next: Option<Height>) -> Source {
        let servers = (0..self.client.network.roster().feed_sources().len()).map(Source::Server);
        let rank = |source: &Source| {
            let it = self.candidates.get(source).copied().unwrap_or_default();
            (it.was_tried, Some(it.shown) < next, it.last_turn)
        };
        let others = servers.chain([Source::Ledger]).filter(|&it| it != current);
        let rival = others.min_by_key(rank).unwrap_or(Source::Ledger);
        if let (true, ..) = rank(&rival) {
            self.client.network.suspect_a_change();
            self.begin_pass();
        }
        self.note_turn(rival);
        rival
    }

    fn note_turn(&mut self, source: Source) {
        let last_turn = Some(Instant::now());
        self.candidates.insert(source, Candidate { shown: Height(0), last_turn, was_tried: true });
    }

    /// Asks a random other server how far it has got, if that is due.
    fn poll_another(&mut self, current: Source) {
        while let Some(Ok((_, (server, shown)))) = self.polls.try_join_next() {
            self.candidates.entry(Source::Server(server)).or_default().shown = shown;
        }
        let every = if self.lag.is_silent() { POLL_IN_SILENCE_EVERY } else { POLL_EVERY };
        if self.polled_at.elapsed() < every {
            return;
        }
        self.polled_at = Instant::now();
        let count = self.client.network.roster().feed_sources().len();
        if count > 1 {
            let server = match current {
                Source::Server(current) => (current + rand::random_range(1..count)) % count,
                Source::Ledger => rand::random_range(0..count),
            };
            let client = self.client.clone();
            self.polls
                .try_spawn(async move { (server, client.poll(server).await.unwrap_or_default()) });
        }
    }
}

/// Ends once the trial's rival has the batch at `next`, verified.
async fn overtakes<T: Item>(trial: &mut Option<Trial<T>>, next: Option<Height>) {
    if let Some(trial) = trial
        && let Some(rival) = &mut trial.rival
    {
        let Err(error) = rival.reach(next).await else { return };
        tracing::debug!(rival = ?rival.opened.call.source, %error, "the feed's rival has failed");
        (trial.rival, trial.ends_at) = (None, trial.ends_at.min(Instant::now() + RIVAL_PAUSE));
    }
    pending().await
}

/// A source on trial, with its latest round and batch, which the feed needs if it wins.
struct Rival<T> {
    opened: Opened<T>,
    round: Option<Message<Verifying<T>>>,
    batch: Option<Verifying<T>>,
}

impl<T: Item> Rival<T> {
    /// Skips the batches that the feed already has. Cancelling it loses nothing.
    async fn reach(&mut self, next: Option<Height>) -> Result<(), Error> {
        loop {
            let Some(verifying) = &mut self.batch else {
                match self.opened.next().await? {
                    Message::Batch(verifying) => self.batch = Some(verifying),
                    round => self.round = Some(round),
                }
                continue;
            };
            let mut verified = verifying.await?;
            let height = verified.item.certified().header.height;
            match next.unwrap_or(height) {
                next if height < next => self.batch = None,
                next if height > next => return Err(Error::UNRELATED_PROOF),
                _ => {
                    self.batch = Some(std::future::ready(Ok(verified)).boxed());
                    return Ok(());
                }
            }
        }
    }

    fn into_opened(self) -> Opened<T> {
        let Self { mut opened, round, batch } = self;
        let unread = round.into_iter().chain(batch.map(Message::Batch)).map(Ok);
        opened.messages = stream::iter(unread).chain(opened.messages).boxed();
        opened
    }
}
