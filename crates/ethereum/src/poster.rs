//! A watcher's posts (U4): one certified header a round, which also closes that round.

use std::{
    convert::Infallible,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use alloy::{primitives::U256, providers::Provider, sol_types::SolCall};
use larkspur_base::Gauge;
use larkspur_store::Reader;
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Error, Ethereum,
    contract::Settlement,
    monitor::Trouble,
    sender::{Sender, WEI_PER_GWEI},
    unsettled::Unsettled,
};

/// What the poster last saw.
#[derive(Default)]
pub struct Figures {
    balance_gwei: AtomicU64,
    settled_log_seconds: AtomicU64,
    is_failing: AtomicU64,
}

impl Figures {
    pub fn gauges(&self) -> Vec<Gauge> {
        let gauge =
            |name, help, value: &AtomicU64| Gauge { name, help, value: value.load(Relaxed) };
        vec![
            gauge("poster_balance_gwei", "What the poster's account has left", &self.balance_gwei),
            gauge("poster_failing", "1 while the poster cannot read or send", &self.is_failing),
            gauge(
                "poster_settled_timestamp_seconds",
                "Log time of the last batch that is settled in a finalized block",
                &self.settled_log_seconds,
            ),
        ]
    }
}

/// It fails only if there is no account.
pub async fn run(node: Ethereum, log: Reader, figures: Arc<Figures>) -> Result<Infallible, Error> {
    let unsettled = Arc::new(Mutex::new(Unsettled::new(log)));
    let mut poster =
        Poster { node: &node, sender: Sender::new(&node)?, unsettled, delays: RandomState::new() };
    let (mut posting, mut measuring) = (Trouble::default(), Trouble::default());
    loop {
        let posted = posting.note("post to Ethereum", poster.step().await);
        figures.is_failing.store(posted.is_none().into(), Relaxed);
        measuring.note("read the poster's figures", measure(&node, &figures).await);
        sleep(node.pause()).await;
    }
}

async fn measure(node: &Ethereum, figures: &Figures) -> Result<(), Error> {
    if let Some(account) = &node.account {
        let wei = node.provider.get_balance(account.signer.address()).await?;
        figures.balance_gwei.store((wei / U256::from(WEI_PER_GWEI)).saturating_to(), Relaxed);
    }
    let newest = node.newest_at(node.finalized().await?).await?;
    let settled_ms = newest.map_or(0, |round| round.settled_log_time_ms);
    figures.settled_log_seconds.store(settled_ms / 1_000, Relaxed);
    Ok(())
}

struct Poster<'a> {
    node: &'a Ethereum,
    sender: Sender<'a>,
    unsettled: Arc<Mutex<Unsettled>>,
    /// Gives each round a delay of this poster's own, so that two posters seldom both pay.
    delays: RandomState,
}

impl Poster<'_> {
    async fn step(&mut self) -> Result<(), Error> {
        let (node, head) = (self.node, self.node.latest().await?);
        let (open, settled, posted) = tokio::try_join!(
            node.call(head, Settlement::openRoundCall),
            node.call(head, Settlement::settledCall),
            node.call(head, Settlement::postedCall),
        )?;
        let round_seconds = node.round_length().as_secs();
        let delay_seconds = self.delays.hash_one(open.round) % (round_seconds / 20 + 1);
        let is_due =
            head.unix_seconds.saturating_sub(delay_seconds) >= open.dueSeconds.saturating_to();
        // Others may close every round before this poster does, and post nothing.
        let stale_ms =
            posted.logTimeMs.saturating_add(round_seconds * 1_500 + delay_seconds * 1_000);
        let unsettled = self.unsettled.clone();
        let post = spawn_blocking(move || {
            let mut unsettled = unsettled.lock();
            let newest = unsettled.newest_after(&settled)?.filter(|newest| {
                let header = &newest.header;
                header.height.0 > posted.height
                    && (is_due || header.closes_epoch() || header.log_time_ms >= stale_ms)
            });
            newest.map(|newest| unsettled.post_of(&newest)).transpose()
        });
        let post = post.await.map_err(|error| Error::Log(error.to_string()))?;
        // Forced transactions need the close, even if this log cannot be posted.
        let close = || is_due.then(|| Settlement::closeCall.abi_encode());
        if let Some(call) = post.clone().ok().flatten().or_else(close)
            && self.sender.offer(head, node.address(), call).await?
        {
            tracing::debug!(round = open.round, "sent a transaction to Ethereum");
        }
        post.map(drop)
    }
}
