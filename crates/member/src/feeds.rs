//! Certified batches from the members' public feeds, or else from the ledger. A member reads them
//! where its links cannot help: in standby, and for an epoch whose members may all have left.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{
    StreamExt, TryFutureExt,
    future::join_all,
    stream::{self, BoxStream},
};
use larkspur_api::{Code, Refusal};
use larkspur_base::{BaseLedger, Batches, peers};
use larkspur_proof::{Batch, Committees, Header, Height, codec::Codec};
use larkspur_protocol::{Authenticator, Verified, Verifier};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout},
};

/// How many batches are decoded and verified at once.
const CHECKS_AT_ONCE: usize = 16;
/// A source whose batches are not recent gives way after this long, as it may be slow on purpose.
const TURN: Duration = Duration::from_secs(5);
/// The wait for one batch doubles up to this while no source is quick enough: the link may be slow.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

type Feed = BoxStream<'static, Result<Verified<Batch>, Refusal>>;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Source {
    Member(String),
    Ledger,
}

/// Everyone who may hold batches. None of them is trusted.
#[derive(Clone)]
pub struct Feeds {
    known: Arc<Committees>,
    ledger: Arc<dyn Batches>,
    /// The longest time between two batches of a working committee.
    quiet: Duration,
    /// The source that is tried first, and how long any has for one batch.
    learnt: Arc<Mutex<(Option<Source>, Duration)>>,
}

impl Feeds {
    pub fn new(known: Arc<Committees>, ledger: Arc<dyn Batches>, quiet: Duration) -> Self {
        Self { known, ledger, quiet, learnt: Arc::new(Mutex::new((None, quiet))) }
    }

    /// Whether this may be a working committee's newest header, by this machine's clock.
    pub fn is_recent(&self, header: &Header) -> bool {
        age(header) <= self.quiet
    }

    /// A batch that is shown to be near the end of the log, from which an empty one searches for its
    /// start (N10). That it is the highest to verify shows nothing: the rest may be of a later epoch.
    pub async fn newest(&self, ledger: &dyn BaseLedger) -> Option<Verified<Batch>> {
        let (wait, committee) = (self.learnt.lock().1, self.known.newest());
        let first = async |source: Source, from| {
            timeout(wait, self.open(&source, from, 1).next()).await.ok().flatten()
        };
        let members = committee.file().members.iter().map(|it| Source::Member(it.url.clone()));
        let shown = join_all(members.map(|member| first(member, None))).await;
        let may_be_later =
            shown.iter().flatten().any(|it| matches!(it, Err(it) if it.code == Code::BadData));
        let highest = shown.into_iter().flatten().flatten().max_by_key(|it| it.header().height);
        // It fetches a lifetime of the log in any case.
        let lifetime = Duration::from_millis(committee.parameters().max_lifetime_ms.into());
        if let Some(batch) = highest.filter(|it| age(it.header()) <= lifetime.max(self.quiet)) {
            return Some(batch);
        }
        // An Ethereum node may be any distance behind.
        if may_be_later || committee.file().ledger.contract().is_some() {
            return None;
        }
        let round = timeout(wait, ledger.newest_round()).await.ok()?.ok()?;
        let settled = round.map_or(Height(0), |round| round.header.settled_height).max(Height(1));
        first(Source::Ledger, Some(settled)).await?.ok().filter(|it| it.header().height == settled)
    }

    /// Up to `count` batches from `from` on. It ends early once every source has failed to give the next.
    pub fn follow(&self, from: Height, count: u32) -> BoxStream<'static, Verified<Batch>> {
        let untried = self.sources(from);
        let reading = Reading { feeds: self.clone(), next: from, count, untried, turn: None };
        stream::unfold(reading, async |mut it| Some((it.next_batch().await?, it))).boxed()
    }

    /// The ledger, and the members that may hold `height`. The last is tried first.
    fn sources(&self, height: Height) -> Vec<Source> {
        let urls = peers::holders(&self.known, height);
        let mut sources = Vec::from_iter(urls.into_iter().map(Source::Member));
        sources.shuffle(&mut rand::rng());
        // If one member has pruned a batch, so have most.
        sources.insert(sources.len().saturating_sub(2), Source::Ledger);
        let favourite = self.learnt.lock().0.clone();
        sources.sort_by_key(|source| Some(source) == favourite.as_ref());
        sources
    }

    /// One source's batches from `from` on, or from its newest.
    fn open(&self, source: &Source, from: Option<Height>, count: u32) -> Feed {
        let Source::Member(url) = source.clone() else {
            return self.verified(self.ledger.read(from.unwrap_or_default(), count), Ok);
        };
        let encoded =
            peers::dial(url).and_then(move |it| peers::feed(it, from)).try_flatten_stream();
        self.verified(encoded.take(count as usize).boxed(), Batch::from_bytes)
    }

    fn verified<T: Send + 'static>(
        &self,
        items: BoxStream<'static, Result<T, Refusal>>,
        decode: fn(T) -> Result<Batch, larkspur_proof::Error>,
    ) -> Feed {
        let known = self.known.clone();
        let verify = move |item: Result<T, Refusal>| {
            let known = Committees::clone(&known);
            let check = spawn_blocking(move || {
                let verifier = Box::new(Verifier::new(known.newest().clone(), rand::random()));
                let batch = Authenticator::new(known, verifier).batch(decode(item?)?);
                batch.ok_or_else(|| Refusal::new(Code::BadData, "no known committee certified it"))
            });
            async { check.await.map_err(|_| Code::ShuttingDown)? }
        };
        items.map(verify).buffered(CHECKS_AT_ONCE).boxed()
    }
}

/// A header from the future shows only that the clock is slow, and may be of any age.
fn age(header: &Header) -> Duration {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    now.abs_diff(Duration::from_millis(header.log_time_ms))
}

/// For a replica, whose peers need not hold the batches of earlier epochs (N6).
impl Batches for Feeds {
    fn read(&self, from: Height, count: u32) -> BoxStream<'static, Result<Batch, Refusal>> {
        if self.known.last_closing().is_none_or(|closing| closing.header().height < from) {
            return self.ledger.read(from, count);
        }
        let members = Vec::from_iter(peers::holders(&self.known, from)).join(", ");
        let asked = format!("asked the ledger, any archives, {members}");
        let failure = stream::iter([Err(Refusal::new(Code::NotFound, asked))]);
        let batches = self.follow(from, count).map(|batch| Ok(Batch::clone(&batch)));
        batches.chain(failure).take(count as usize).boxed()
    }
}

struct Reading {
    feeds: Feeds,
    next: Height,
    count: u32,
    /// The sources that have not been asked for `next`.
    untried: Vec<Source>,
    turn: Option<Turn>,
}

/// The source that is being read.
struct Turn {
    source: Source,
    feed: Feed,
    from: Height,
    began: Instant,
}

impl Reading {
    async fn next_batch(&mut self) -> Option<Verified<Batch>> {
        let (wait, mut has_timed_out) = (self.feeds.learnt.lock().1, false);
        while let Some(mut turn) = self.turn.take().or_else(|| self.next_turn()) {
            match timeout(wait, turn.feed.next()).await {
                Ok(Some(Ok(batch))) if batch.header().height == self.next => {
                    self.advance(turn, batch.header());
                    return Some(batch);
                }
                Ok(Some(Err(refusal))) => {
                    tracing::debug!(source = ?turn.source, %refusal, "cannot read a feed");
                }
                Ok(_) => {}
                // The ledger is silent about what it has not settled.
                Err(_) => has_timed_out |= turn.source != Source::Ledger || turn.from == self.next,
            }
            self.end(&turn);
        }
        if has_timed_out {
            self.feeds.learnt.lock().1 = (2 * wait).min(LONGEST_WAIT).max(wait);
        }
        None
    }

    fn next_turn(&mut self) -> Option<Turn> {
        let source = self.untried.pop().filter(|_| self.count > 0)?;
        let feed = self.feeds.open(&source, Some(self.next), self.count);
        Some(Turn { source, feed, from: self.next, began: Instant::now() })
    }

    fn advance(&mut self, turn: Turn, header: &Header) {
        (self.next, self.count) = (self.next.next(), self.count - 1);
        let (is_recent, mut learnt) = (self.feeds.is_recent(header), self.feeds.learnt.lock());
        *learnt = (Some(turn.source.clone()), if is_recent { self.feeds.quiet } else { learnt.1 });
        drop(learnt);
        // The ledger is always behind the members.
        let keeps_up = is_recent && turn.source != Source::Ledger;
        if self.count > 0 && (keeps_up || (!is_recent && turn.began.elapsed() < TURN)) {
            self.turn = Some(turn);
        } else {
            self.end(&turn);
        }
    }

    /// If the turn has brought a batch, every other source may have the next one.
    fn end(&mut self, turn: &Turn) {
        if turn.from < self.next {
            self.untried = self.feeds.sources(self.next);
            self.untried.sort_by_key(|source| *source != turn.source);
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Committee, fixtures::Fixture};

    use super::*;

    struct Ledger(Vec<Batch>);

    impl Batches for Ledger {
        fn read(&self, from: Height, _: u32) -> BoxStream<'static, Result<Batch, Refusal>> {
            stream::iter(self.0.clone()).skip(from.0 as usize - 1).map(Ok).boxed()
        }
    }

    #[test]
    fn a_slow_clock_does_not_make_every_batch_recent() {
        let (fixture, quiet) = (Fixture::new(4), Duration::from_secs(600));
        let known = Arc::new(fixture.committee.clone().into());
        let (feeds, mut log) = (Feeds::new(known, Arc::new(Ledger(vec![])), quiet), fixture.log());
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let times_ms = [now_ms - 3_600_000, now_ms, now_ms + 3_600_000];
        let are_recent = times_ms.map(|ms| feeds.is_recent(log.append(ms, vec![]).header()));
        assert_eq!(are_recent, [false, true, false]);
    }

    #[tokio::test]
    async fn a_feed_ends_at_a_batch_that_is_forged_or_of_another_height() {
        let fixture = Fixture::new(4);
        let (mut file, mut log) = (fixture.committee.file().clone(), fixture.log());
        file.members.iter_mut().for_each(|member| member.url = "no URL".into());
        let known = Arc::new(Committees::from(Committee::new(file).unwrap()));
        let [first, second, third] =
            [1, 2, 3].map(|it| log.append(it, vec![fixture.transaction(it, 9)]));
        let mut forged = second.clone();
        Arc::make_mut(&mut forged.certified).certificate = first.certified.certificate.clone();
        let swapped = Batch { entries: first.entries.clone(), ..second.clone() };
        for (served, count) in [(second, 3), (forged, 1), (swapped, 1), (third.clone(), 1)] {
            let ledger = Arc::new(Ledger(vec![first.clone(), served, third.clone()]));
            let feeds = Feeds::new(known.clone(), ledger, LONGEST_WAIT);
            assert_eq!(feeds.follow(Height(1), 9).count().await, count);
        }
    }
}
