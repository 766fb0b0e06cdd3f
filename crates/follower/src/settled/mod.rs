//! The settled log, served as the ledger serves it.
//!
//! ```text
//! the ledger's rounds -> check against the log (keeper.rs) -> `settled/` on disk (rounds.rs)
//! those, the log and the archives -> proofs.rs, feeds.rs -> the ledger's API (api.rs)
//! ```
//!
//! It shows a round only once all that the round settles has passed the ledger's own checks (G3 to
//! G5). So after an alarm it shows no later round, and goes on serving the earlier ones.

mod api;
mod batches;
mod cache;
mod earlier;
mod feeds;
mod freshness;
mod gaps;
mod keeper;
mod later_round;
mod proofs;
mod rebuild;
mod rounds;
mod search;
mod unchecked;

use std::{convert::Infallible, sync::Arc};

use futures::future::{self, FutureExt};
use larkspur_api::{Code, Refusal, server::Server};
use larkspur_archive::{Access, Archive, Archives, Location};
use larkspur_logserver::Host;
use larkspur_proof::{FinalRound, Height, RoundHeader};
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    sync::{Semaphore, watch},
};

use self::{batches::Span, cache::Cache, freshness::Freshness, rounds::Rounds};
use crate::{error::Error, shared::Shared};

struct Settled {
    shared: Arc<Shared>,
    rounds: Rounds,
    /// They supply what the follower has skipped or pruned.
    archives: Archives,
    /// Where their batches say that they lie, by chunk. A search believes this, and then checks its result.
    claimed_spans: Cache<u64, Arc<[Span]>>,
    newest: watch::Sender<Option<Newest>>,
    freshness: watch::Sender<Freshness>,
    /// The log's oldest height when it was last read, and the expiry from which no earlier batch has an id.
    indexed_from_ms: Mutex<(Height, u64)>,
    unchecked_reads: Semaphore,
}

/// The last round that has been checked and stored. The log reaches the last batch that it settles.
#[derive(Clone)]
struct Newest {
    round: FinalRound,
    /// How many forced transactions are final, and ahead of the settled head.
    settled_ahead: u64,
    /// The time since the round before, or 0 if that is not known.
    round_ms: u64,
}

pub async fn run(
    shared: Arc<Shared>,
    server: Server,
    listener: TcpListener,
) -> Result<Infallible, Error> {
    let config = &shared.config;
    let directory = Location::Directory(config.data.join("settled"));
    let own = Archive::new(directory.open(Access::Write, |_| None)?, config.committee.clone());
    let archives: Archives = config.archive.iter().chain(&config.read_archive).cloned().collect();
    _ = shared.own_rounds.set(own.clone());
    let mut rounds = Rounds::new(own, archives.clone());
    rounds.rebuilder = Some(rebuild::Rebuilder::new(shared.clone()));
    let (newest, freshness, indexed_from_ms) = Default::default();
    let settled = Arc::new(Settled {
        shared,
        rounds,
        archives,
        claimed_spans: Cache::new(batches::CACHED_SPANS_BYTES),
        newest,
        freshness,
        indexed_from_ms,
        unchecked_reads: Semaphore::new(unchecked::READS_AT_ONCE),
    });
    let serve = server.serve(listener, api::router(&settled), future::pending());
    tokio::select! {
        failed = settled.shared.alarms.restarting(|| settled.keep_rounds()) => failed,
        never = settled.compare_with_ledger() => match never {},
        never = serve.then(|()| future::pending()) => never,
    }
}

impl Settled {
    fn newest_round(&self) -> Option<FinalRound> {
        self.newest.borrow().as_ref().map(|newest| newest.round.clone())
    }

    /// Waits for a round that is `far_enough`. After an alarm none will come, so it then fails.
    async fn round_when(
        &self,
        far_enough: impl Fn(&RoundHeader) -> bool,
    ) -> Result<FinalRound, Refusal> {
        let (mut newest, mut alarms) = (self.newest.subscribe(), self.shared.alarms.subscribe());
        loop {
            if let Some(round) = self.newest_round().filter(|it| far_enough(&it.header)) {
                return Ok(round);
            }
            self.shared.check_serving()?;
            // They fail only without a sender, and `self` has both.
            tokio::select! {
                _ = newest.changed() => {}
                _ = alarms.changed() => {}
            }
        }
    }
}

/// Binary search for the first number from `low` on for which `holds` is true, or else `high`.
async fn first_where<F: Future<Output = Result<bool, Refusal>>>(
    (mut low, mut high): (u64, u64),
    holds: impl Fn(u64) -> F,
) -> Result<u64, Refusal> {
    while low < high {
        let middle = low.midpoint(high);
        if holds(middle).await? { high = middle } else { low = middle + 1 }
    }
    Ok(low)
}

/// `None` in place of the refusal `pruned`.
fn unless_pruned<T>(read: Result<T, Refusal>) -> Result<Option<T>, Refusal> {
    match read {
        Err(Refusal { code: Code::Pruned, .. }) => Ok(None),
        read => read.map(Some),
    }
}
