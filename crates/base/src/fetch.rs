//! Getting a piece of history from whoever has it: the ledger, an archive, a member or a follower.
//!
//! Sources are asked in the caller's order. The next is asked as soon as one fails, or beside it if
//! it is slow. A source that was slow or broken goes last for a while, so it delays one read only.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    stream::{self, BoxStream, FuturesUnordered},
};
use larkspur_api::{Code, Refusal};
use larkspur_proof::{Batch, Height};
use tokio::time::{Instant, timeout};

use crate::Batches;

/// A source that hangs must leave the others most of the 2 s that a repair allows.
const HEDGE_AFTER: Duration = Duration::from_millis(400);
/// How long a slow or broken source goes last.
const DEMOTION: Duration = Duration::from_secs(30);

/// Consecutive batches from one source.
pub type Run = BoxStream<'static, Result<Batch, Refusal>>;

/// Remembers which sources answer, by their names. Clones share that.
#[derive(Clone, Debug, Default)]
pub struct Fetcher {
    demoted_at: Arc<Mutex<BTreeMap<String, Instant>>>,
}

/// Whom a fetch has asked in vain, and what each said.
#[derive(Debug, Default)]
pub struct Refusals(pub Vec<(String, Refusal)>);

impl Refusals {
    /// What the source of this name said, if it was asked.
    pub fn code_of(&self, name: &str) -> Option<Code> {
        self.0.iter().find(|it| it.0 == name).map(|it| it.1.code)
    }
}

/// It has only names and codes, as a message is its source's own text.
impl fmt::Display for Refusals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let answers = self.0.iter().map(|(name, refusal)| format!("{name} ({})", refusal.code));
        write!(f, "asked {}", Vec::from_iter(answers).join(", "))
    }
}

impl Fetcher {
    /// The first answer to these named calls, with the name of its source. A call must do nothing
    /// until it is polled, and must fail unless its answer verifies, or it would hide a good one.
    pub async fn first<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        mut calls: Vec<(String, F)>,
        patience: Duration,
    ) -> Result<(String, T), Refusals> {
        let demoted = self.demoted().clone();
        calls.sort_by_key(|call| demoted.get(&call.0).copied());
        let (mut calls, mut open) = (calls.into_iter(), FuturesUnordered::new());
        let (mut refusals, mut newest) = (Refusals::default(), None);
        loop {
            if let Some((name, call)) = calls.next() {
                newest = Some(name.clone());
                open.push(timeout(patience, call).map(move |answer| (name, answer)));
            }
            let (name, answer) = match timeout(HEDGE_AFTER, open.next()).await {
                Ok(Some(answered)) => answered,
                Ok(None) => return Err(refusals),
                Err(_) => {
                    self.demoted().extend(newest.take().map(|name| (name, Instant::now())));
                    continue;
                }
            };
            newest.take_if(|it| *it == name);
            match answer.unwrap_or_else(|_| Err(Code::Unreachable.into())) {
                Ok(found) => {
                    self.demoted().remove(&name);
                    return Ok((name, found));
                }
                Err(refusal) => {
                    if refusal.code == Code::Unreachable {
                        self.demoted().insert(name.clone(), Instant::now());
                    }
                    refusals.0.push((name, refusal));
                }
            }
        }
    }

    /// The first of these runs that begins with the batch at `from`.
    pub async fn run(
        &self,
        runs: Vec<(String, Run)>,
        from: Height,
        patience: Duration,
    ) -> Result<(String, Run), Refusals> {
        let mut calls = Vec::new();
        for (name, run) in runs {
            calls.push((name, begin(run, from).boxed()));
        }
        self.first(calls, patience).boxed().await
    }

    fn demoted(&self) -> MutexGuard<'_, BTreeMap<String, Instant>> {
        let mut demoted = self.demoted_at.lock().expect("nothing panics under this lock");
        demoted.retain(|_, at| at.elapsed() < DEMOTION);
        demoted
    }
}

async fn begin(mut run: Run, from: Height) -> Result<Run, Refusal> {
    let first = run.next().await.ok_or(Code::NotFound)??;
    if first.header().height != from.max(Height(1)) {
        return Err(Refusal::new(Code::BadData, "the source sent another height"));
    }
    Ok(stream::iter([Ok(first)]).chain(run).boxed())
}

/// Several named stores of batches as one. A refusal's message says what each answered.
pub struct AnyOf(pub Fetcher, pub Vec<(String, Arc<dyn Batches>)>);

impl Batches for AnyOf {
    fn read(&self, from: Height, count: u32) -> Run {
        let runs = self.1.iter().map(|(name, store)| (name.clone(), store.read(from, count)));
        let (fetcher, runs) = (self.0.clone(), Vec::from_iter(runs));
        let run = async move {
            match fetcher.run(runs, from, Duration::MAX).await {
                Ok((_, run)) => Ok(run),
                Err(refusals) => {
                    let code = refusals.0.last().map_or(Code::NotFound, |it| it.1.code);
                    Err(Refusal::new(code, refusals.to_string()))
                }
            }
        };
        run.try_flatten_stream().boxed()
    }
}
