//! The one reader of whole batches (W28). A node's store may have only the ids of some parts of a batch,
//! or a damaged copy. This then fetches the rest, so that posting, feeds and look-ups need not know who
//! has it. Callers that want the same batch share one fetch.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
};
use larkspur_api::{Code, Refusal, budget::Budget};
use larkspur_chain::PartialBatch;
use larkspur_proof::{Batch, CertifiedHeader, Height};
use larkspur_store::Reader;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::Batches;

/// How long all sources together have for one batch. A third of a hundred peers may be silent.
const FETCH_TIME: Duration = Duration::from_secs(20);
/// What a fetch costs at least, even if it fails. Peers charge as much for serving one.
const LEAST_FETCH_BYTES: usize = 64 << 10;
/// How many batches are fetched at once for readers, if their epoch has fewer copies. Otherwise it is
/// one, as a batch is then bare only at a member whose link is too slow.
const TURNS: u32 = 6;
/// A batch that has been fetched stays in memory this long, unless later ones need its room.
const KEPT_TIME: Duration = Duration::from_secs(4);
const KEPT_BYTES: usize = 128 << 20;
/// How often a reader at first looks whether the store has a batch that is already certified.
const STORE_POLL: Duration = Duration::from_millis(4);

/// Whoever else has the batches of a node's log. They need not be trusted.
pub trait Holders: Batches {
    /// Whether the epoch of this height keeps fewer copies than a quorum. Bare parts are then no sign of
    /// trouble, and no node may have the whole batch.
    fn has_fewer_copies(&self, _height: Height) -> bool {
        false
    }

    /// The batch of which the node has `own`. It never asks a node that would fetch it in turn.
    fn complete(&self, own: PartialBatch) -> BoxFuture<'static, Result<Batch, Refusal>> {
        first_of(self, own.header().height)
    }
}

fn first_of(
    store: &(impl Batches + ?Sized),
    height: Height,
) -> BoxFuture<'static, Result<Batch, Refusal>> {
    let mut copies = store.read(height, 1);
    async move { copies.next().await.ok_or(Code::NotFound)? }.boxed()
}

type Fetching = Shared<oneshot::Receiver<Result<Batch, Refusal>>>;

/// The fetches that are under way, or that have lately brought their batches. A backlog makes thousands.
#[derive(Default)]
struct Fetches {
    /// Turns bound how many are under way for readers, and the poster bounds its own.
    results: BTreeMap<Height, Fetching>,
    /// Those that have brought their batches, oldest first: when, and how many bytes.
    kept: VecDeque<(Height, Instant, usize)>,
    kept_bytes: usize,
}

impl Fetches {
    fn keep(&mut self, batch: &Batch) {
        let bytes = batch.data_bytes();
        self.kept.push_back((batch.header().height, Instant::now(), bytes));
        self.kept_bytes += bytes;
        self.make_room();
    }

    /// Drops the batches that are old, and the oldest that there is no room for.
    fn make_room(&mut self) {
        while let Some((height, _, bytes)) =
            self.kept.pop_front_if(|it| self.kept_bytes > KEPT_BYTES || it.1.elapsed() >= KEPT_TIME)
        {
            self.kept_bytes -= bytes;
            self.results.remove(&height);
        }
    }
}

/// The right to fetch one batch for a reader. It lasts until the budget has paid for that.
struct Turn(OwnedSemaphorePermit, Budget);

/// A node's own log, and whoever else has its batches. Clones share their fetches.
#[derive(Clone)]
pub struct WholeBatches {
    log: Reader,
    holders: Option<Arc<dyn Holders>>,
    fetches: Arc<Mutex<Fetches>>,
    turns: Arc<Semaphore>,
}

/// A log that is read only from its own disk.
impl From<Reader> for WholeBatches {
    fn from(log: Reader) -> Self {
        let turns = Arc::new(Semaphore::new(TURNS as usize));
        Self { log, holders: None, fetches: Arc::default(), turns }
    }
}

impl WholeBatches {
    /// A log whose missing payloads come from `holders`.
    pub fn new(log: Reader, holders: Arc<dyn Holders>) -> Self {
        Self { holders: Some(holders), ..log.into() }
    }

    /// The node's own store. Read that first.
    pub fn log(&self) -> &Reader {
        &self.log
    }

    /// See [`Holders::has_fewer_copies`].
    pub fn has_fewer_copies(&self, height: Height) -> bool {
        self.holders.as_ref().is_some_and(|it| it.has_fewer_copies(height))
    }

    /// The whole batch at a certified height of the node's own log, with the node's own certificate. The
    /// fetch begins at once, and goes on if the result is dropped.
    pub fn fetch(&self, height: Height) -> impl Future<Output = Result<Batch, Refusal>> + use<> {
        result_of(self.begin(height, None))
    }

    /// As [`Self::fetch`], for what can wait: only a few batches at a time, and no faster than `budget`
    /// allows. The link that brings them also brings the live traffic.
    pub async fn fetch_in_turn(&self, height: Height, budget: Budget) -> Result<Batch, Refusal> {
        let begun = self.fetches.lock().results.get(&height).cloned();
        if let Some(fetching) = begun {
            return result_of(fetching).await;
        }
        let turns = if self.has_fewer_copies(height) { 1 } else { TURNS };
        let turn = self.turns.clone().acquire_many_owned(turns).await;
        let turn = Turn(turn.map_err(|_| Code::ShuttingDown)?, budget);
        result_of(self.begin(height, Some(turn))).await
    }

    /// Begins to fetch a batch that a reader will soon want, if a turn is free and nobody waits for one.
    pub fn read_ahead(&self, height: Height, budget: Budget) {
        if self.has_fewer_copies(height)
            && let Ok(turn) = self.turns.clone().try_acquire_owned()
        {
            drop(self.begin(height, Some(Turn(turn, budget))));
        }
    }

    fn begin(&self, height: Height, turn: Option<Turn>) -> Fetching {
        let begin = || {
            let (answer, answered) = oneshot::channel();
            // A task of its own, so that a client cannot avoid the cost by hanging up.
            tokio::spawn(self.clone().run(height, turn, answer));
            answered.shared()
        };
        self.fetches.lock().results.entry(height).or_insert_with(begin).clone()
    }

    async fn run(
        self,
        height: Height,
        turn: Option<Turn>,
        answer: oneshot::Sender<Result<Batch, Refusal>>,
    ) {
        let fetched = timeout(FETCH_TIME, self.fetch_now(height)).await;
        let fetched = fetched.unwrap_or_else(|_| Err(Code::Unreachable.into()));
        let (is_kept, bytes) = (fetched.is_ok(), fetched.as_ref().map_or(0, |it| it.1));
        match &fetched {
            Ok((batch, _)) => self.fetches.lock().keep(batch),
            Err(_) => _ = self.fetches.lock().results.remove(&height),
        }
        _ = answer.send(fetched.map(|it| it.0));
        // The store must be free to close meanwhile.
        let Self { fetches, .. } = { self };
        if let Some(Turn(_permit, budget)) = turn {
            budget.pay_for_fetch(bytes.max(LEAST_FETCH_BYTES)).await;
        }
        if is_kept {
            sleep(KEPT_TIME).await;
            fetches.lock().make_room();
        }
    }

    /// Also says about how many bytes came from others.
    async fn fetch_now(&self, height: Height) -> Result<(Batch, usize), Refusal> {
        let holders = self.holders.as_ref().ok_or(Code::NotFound)?;
        until_stored(&self.log, height).await;
        let log = self.log.clone();
        let own = spawn_blocking(move || read_own(&log, height)).await;
        let (certified, partial) = own.map_err(|_| Code::ShuttingDown)??;
        let own_bytes = partial.as_ref().map_or(0, PartialBatch::data_bytes);
        let copy = match partial.as_ref().and_then(PartialBatch::to_batch) {
            Some(whole) => whole,
            None if let Some(partial) = partial => holders.complete(partial).await?,
            None => first_of(&**holders, height).await?,
        };
        if *copy.header() != certified.header {
            return Err(Refusal::new(Code::BadData, "a source sent the batch of another header"));
        }
        let fetched_bytes = copy.data_bytes().saturating_sub(own_bytes);
        Ok((Batch { certified, ..copy }, fetched_bytes))
    }
}

/// Waits until `log` has reached `height`. A batch is published a moment before its certificate is stored.
pub async fn until_stored(log: &Reader, height: Height) {
    let began = Instant::now();
    while log.heights().is_none_or(|stored| *stored.end() < height) {
        // A peer may ask for a height that is far off.
        sleep(STORE_POLL.max(began.elapsed() / 4)).await;
    }
}

/// The header, and the rest unless that is damaged.
fn read_own(
    log: &Reader,
    height: Height,
) -> Result<(Arc<CertifiedHeader>, Option<PartialBatch>), Refusal> {
    if let Ok(Some(partial)) = log.partial_batch(height) {
        return Ok((partial.certified().clone(), Some(partial)));
    }
    let unread = |error| Refusal::new(Code::Internal, format!("batch {height}: {error}"));
    Ok((log.certified_header(height).map_err(unread)?.ok_or(Code::Pruned)?, None))
}

async fn result_of(fetching: Fetching) -> Result<Batch, Refusal> {
    fetching.await.map_err(|_| Code::ShuttingDown)?
}
